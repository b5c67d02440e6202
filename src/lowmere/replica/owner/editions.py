"""An owner's side of editions: it names each, knows which farms hold it, and gives it to those that ask."""

import hashlib

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.editions.messages import Edition, EditionNamed, EditionWanted, GreetNow
from lowmere.core.protocol.editions.pieces import Orders, pieces_of
from lowmere.core.protocol.live_sum.messages import EntryAnswer, HeardReport
from lowmere.core.protocol.messages import NewRoundInputs
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.owner.by_tariff import by_tariff
from lowmere.core.protocol.owner.round import RoundMachine
from lowmere.core.secagg.live.values import TICK_S
from lowmere.replica.owner.datagram_link import DatagramLink
from lowmere.replica.owner.roster_sync import RosterSync
from lowmere.runtime.clock import Clock
from lowmere.store.credentials import Register

OVERDUE_S = TICK_S + 2  # One report may have crossed the edition on its way, but the next has not.


class Editions:
    """One owner's editions."""

    def __init__(self, fence: int, clock: Clock, datagrams: DatagramLink, roster_sync: RosterSync) -> None:
        self.current = Edition(fence, 0, 0)
        self.acknowledged: dict[str, int] = {}  # the digest in each farm's last report. 0.7.0's have none.
        self._clock, self._datagrams, self._roster_sync = clock, datagrams, roster_sync
        self._behind_s: dict[str, float] = {}  # by farm: the uptime since which it has reported another
        self._listings: tuple[Register | None, bytes] = None, b""  # with their hash

    def follow(self, caps: bytes, orders: Overrides) -> bool:
        """Go by these stored caps and orders, and the register. Returns whether that is a new edition.

        If so, every farm with a session must at once be sent its `NewRoundInputs`.
        """
        if (register := self._roster_sync.register) is not self._listings[0]:
            self._listings = register, _hash_of_listings(register)
        whole = encode((caps, orders.to_share, orders.share_through, self._listings[1]))
        digest = int.from_bytes(hashlib.sha256(whole).digest()[:4]) or 1  # A farm that holds none says 0.
        if digest == self.current.digest:
            return False
        self.current = Edition(self.current.fence, self.current.serial + 1, digest)
        self._datagrams.tell(self.acknowledged, EditionNamed(self.current))
        return True

    def lacking(self) -> set[str]:
        """The farms that are overdue with the present edition, and so take no grant."""
        since_s = self._clock.uptime_s() - OVERDUE_S
        return {site_id for site_id, behind_s in self._behind_s.items() if behind_s < since_s}

    def note_reports(self, reports: list[HeardReport]) -> None:
        """Note which edition each farm holds, and name the present one to those that lack it."""
        behind, digest = [], self.current.digest
        for site_id, report, _ in reports:
            if report.edition is None:
                continue
            self.acknowledged[site_id] = report.edition
            if report.edition != digest:
                self._behind_s.setdefault(site_id, self._clock.uptime_s())
                behind.append(site_id)
            elif self._behind_s:
                self._behind_s.pop(site_id, None)
        if behind:
            self._datagrams.tell(behind, EditionNamed(self.current))

    def answer(
        self, machine: RoundMachine, heard: list[tuple[str, EntryAnswer | EditionWanted]]
    ) -> list[tuple[str, EntryAnswer]]:
        """Answer the farms that ask for the edition. Returns the other messages, which are keepers'."""
        if wanted := {site_id: each for site_id, each in heard if isinstance(each, EditionWanted)}:
            self._answer(machine, wanted)
        return [(site_id, each) for site_id, each in heard if isinstance(each, EntryAnswer)]

    def greeted(self, site_id: str) -> None:
        """Stop naming a farm, since its new session brings the edition."""
        self._behind_s.pop(site_id, None)

    def _answer(self, machine: RoundMachine, wanted: dict[str, EditionWanted]) -> None:
        if not (orders := machine.orders(self.current)):
            return
        is_listed = self._roster_sync.holds_listing
        listed = [
            site_id for site_id, each in wanted.items() if is_listed(site_id, each.site, each.refitted_s)
        ]
        self._datagrams.tell(sorted(wanted.keys() - listed), GreetNow())
        for site_ids, inputs in by_tariff(listed, orders.inputs):
            assert isinstance(inputs, NewRoundInputs)
            for message in pieces_of(Orders(orders.fall_back, inputs)) or [GreetNow()]:
                self._datagrams.tell(site_ids, message)


def _hash_of_listings(register: Register | None) -> bytes:
    """The whole roster is in it, so no farm can guess another's limit from a digest."""
    if not register:
        return b""
    refits = [(name, each.refitted_s) for name, each in register.enrolments.items() if each.refitted_s]
    return hashlib.sha256(encode((register.feeder, register.asked_kw, refits))).digest()
