"""How an owner takes in what the operator has stored: orders, the roster, meters, prices and caps."""

from collections.abc import Callable
from functools import partial

from lowmere.core.protocol.owner.round import RoundMachine
from lowmere.replica.coordinator.clock_check import ClockCheck
from lowmere.replica.coordinator.roster_sync import RosterSync
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store.catalogue import read_prices_and_caps
from lowmere.store.client import Client
from lowmere.store.credentials import Meters, read_meters
from lowmere.store.feeder_log import FeederLog, persist


class OperatorChanges:
    """Reads them for one owner. Use it only between entries, so each is made and stored under one order."""

    def __init__(
        self,
        feeder_id: str,
        client: Client,
        log: FeederLog,
        roster_sync: RosterSync,
        clock: ClockCheck,
        follow_meters: Callable[[Meters], None],
        flush: Callable[[RoundMachine], None],
    ) -> None:
        """`flush` sends what the machine then has to say."""
        self.are_unread = False
        self._feeder_id, self._client, self._log, self._roster_sync = feeder_id, client, log, roster_sync
        self._clock, self._follow_meters, self._flush = clock, follow_meters, flush

    async def take(self, machine: RoundMachine) -> None:
        """Act on all that has changed, until nothing is unread."""
        while self.are_unread:
            await self.take_orders(machine)
            await persist(self._roster_sync.refresh)
            await self.take_meters()
            await self.take_prices_and_caps(machine)

    async def take_orders(self, machine: RoundMachine) -> None:
        """Give the machine the overrides."""
        self.are_unread = False
        machine.set_overrides(orders := await self._log.orders())
        if guard := self._clock.guard:
            guard.confirmed_s = orders.clock_confirmed_s
        self._flush(machine)

    async def take_meters(self) -> None:
        """Give the live loop the feeder's meters."""
        self._follow_meters(await persist(partial(read_meters, self._client, self._feeder_id)))

    async def take_prices_and_caps(self, machine: RoundMachine) -> None:
        """Give the machine the operator's feeder, prices and caps as they are now, without a round."""
        first, _ = self._outlook_intervals(machine)
        book, caps = await persist(partial(read_prices_and_caps, self._client, self._feeder_id, first))
        register = self._roster_sync.register
        feeder = register.feeder if register else machine.config.feeder
        first, now = self._outlook_intervals(machine)
        machine.revise(feeder, book.outlook(first, feeder, caps, known_at=now))
        self._flush(machine)

    def _outlook_intervals(self, machine: RoundMachine) -> tuple[int, int]:
        """The first interval of the round that is running, or the present one if none is; and the present."""
        now_s, outlook = self._clock.read().feeder_s, machine.outlook
        now, is_running = int(now_s // INTERVAL_S), machine.round == machine.config.settings.round_at(now_s)
        return outlook.now if outlook and is_running else now, now
