"""How an owner takes in what the operator has stored: orders, the roster, meters, prices and caps."""

from collections.abc import Callable

from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.owner.round import RoundMachine
from lowmere.replica.owner.clock_check import ClockCheck
from lowmere.replica.owner.editions import Editions
from lowmere.replica.owner.roster_sync import RosterSync
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store.catalogue import price_and_cap_reads, prices_and_caps_in
from lowmere.store.client import Get, Item
from lowmere.store.credentials import Meters, meters_in
from lowmere.store.feeder_log import FeederLog, persist
from lowmere.store.layout import FeederKeys


class OperatorChanges:
    """Reads them for one owner. Use it only between entries, so each is made and stored under one order."""

    def __init__(
        self,
        feeder_id: str,
        log: FeederLog,
        roster_sync: RosterSync,
        editions: Editions,
        clock: ClockCheck,
        follow_meters: Callable[[Meters], None],
        flush: Callable[[RoundMachine], None],
    ) -> None:
        """`flush` sends what the machine then has to say."""
        self.are_unread = False
        self._feeder_id, self._log, self._roster_sync = feeder_id, log, roster_sync
        self._basis: object = None  # all that the last revision rested on
        self._editions = editions
        self._read: tuple[list[list[Item]], Overrides] | None = None  # the last prices, caps and orders
        self._clock, self._follow_meters, self._flush = clock, follow_meters, flush

    async def take(self, machine: RoundMachine) -> None:
        """Act on all that has changed. Any change wakes every owner, so another feeder's costs one read."""
        self.are_unread, register = False, self._roster_sync.register
        first, _ = self._outlook_intervals(machine)
        gets = [Get(FeederKeys(self._feeder_id).meters), *price_and_cap_reads(self._feeder_id, first)]
        same_register = register.unchanged() if register else ()
        orders, is_same_register, (meters, *prices) = await self._log.orders_with(same_register, gets)
        self._obey(machine, orders)
        if not (register and is_same_register):
            await persist(self._roster_sync.refresh)
        self._follow_meters(meters_in(self._feeder_id, meters))
        self._read = prices, orders
        self.revise(machine)

    async def take_orders(self, machine: RoundMachine) -> None:
        """Give the machine the overrides."""
        self._obey(machine, await self._log.orders())

    def _obey(self, machine: RoundMachine, orders: Overrides) -> None:
        machine.set_overrides(orders)
        if guard := self._clock.guard:
            guard.confirmed_s = orders.clock_confirmed_s
        self._flush(machine)

    def revise(self, machine: RoundMachine) -> None:
        """Give the machine the operator's feeder, prices and caps as they were last read, without a round."""
        assert self._read
        (prices, orders), register = self._read, self._roster_sync.register
        first, now = self._outlook_intervals(machine)
        is_new_edition = self._editions.follow(b"".join(item.value for item in prices[0]), orders)
        basis = prices, register and register.revisions[0], first, now, machine.round
        if basis == self._basis and not is_new_edition:
            return
        self._basis, (book, caps) = basis, prices_and_caps_in(prices)
        feeder = register.feeder if register else machine.config.feeder
        machine.revise(feeder, book.outlook(first, feeder, caps, known_at=now), is_new_edition=is_new_edition)
        self._flush(machine)

    def _outlook_intervals(self, machine: RoundMachine) -> tuple[int, int]:
        """The first interval of the round that is running, or the present one if none is; and the present."""
        now_s, outlook = self._clock.read().feeder_s, machine.outlook
        now, is_running = int(now_s // INTERVAL_S), machine.round == machine.config.settings.round_at(now_s)
        return outlook.now if outlook and is_running else now, now
