"""The first half of a round: farms' updates are taken once each, stored in batches, and sealed (P2)."""

import math
from collections.abc import Callable

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import (
    Reason,
    Receipt,
    Update,
)
from lowmere.core.protocol.owner.outbox import Outbox
from lowmere.core.protocol.records import (
    Accepted,
    RoundLog,
    Sealed,
)
from lowmere.learning.update import LocalUpdate, flaw

BATCH_S = 0.25  # Updates are stored in batches this far apart: a transaction costs far more than an update.


class Uploads:
    """The updates that are not yet stored, and the answers to all updates."""

    def __init__(self, outbox: Outbox, note_repeat: Callable[[str], None]) -> None:
        self._outbox, self._note_repeat = outbox, note_repeat
        self._unstored: dict[str, LocalUpdate] = {}  # taken, but not yet accepted
        # Not taken, but rejected only once the seal is stored: until then the next owner might take them.
        self._unanswered: dict[str, Update] = {}
        self.batch_due_s = self._all_in_s = math.inf

    def take(
        self,
        now: float,
        site_id: str,
        update: Update,
        log: RoundLog | None,
        open_to: frozenset[str],
        parameter_count: int,
    ) -> Reason | None:
        """Take an update for the round of `log`. Returns the reason if it is rejected.

        `open_to` is the roster while updates are being collected, and otherwise empty.
        """
        self._unanswered.pop(site_id, None)  # A rejection names no update, so it must be of the last.
        if flaw(update.contribution, parameter_count):
            return "non_finite"
        if log is None or update.base_version != log.opened.base_version:
            return "stale"
        if site_id in log.contributions:
            if not _is_same(update.contribution, log.contributions[site_id]):
                return "duplicate"
            self._note_repeat(site_id)
            self._outbox.send([site_id], Receipt(update.round, update.digest()))
        elif log.sealed:
            return "late"
        elif site_id in self._unstored and _is_same(update.contribution, self._unstored[site_id]):
            self._note_repeat(site_id)  # The first one's receipt will answer it too.
        elif site_id in self._unstored or not open_to:
            self._unanswered[site_id] = update
        else:
            self._unstored[site_id] = update.contribution
            self.batch_due_s = min(self.batch_due_s, now + BATCH_S)
            if self.all_in(log, open_to):
                self._all_in_s = now
        return None

    def all_in(self, log: RoundLog, roster: frozenset[str]) -> bool:
        """Whether every farm has uploaded. A count won't do: an earlier owner may have had another roster."""
        stored, unstored = log.contributions, self._unstored
        return len(stored) + len(unstored) >= len(roster) and roster <= stored.keys() | unstored.keys()

    def accept(self, log: RoundLog) -> Accepted:
        """The entry for the updates that are waiting."""
        self.batch_due_s = math.inf
        return Accepted(log.opened.round, dict(self._unstored))

    def seal(self, log: RoundLog) -> Accepted | Sealed:
        """The entry for the last updates, and then the one that ends them."""
        return self.accept(log) if self._unstored else self.sealing(log)

    def sealing(self, log: RoundLog) -> Sealed:
        """The entry that ends the updates. Any that are waiting must be stored before it."""
        return Sealed(log.opened.round, min(log.opened.deadline_s, self._all_in_s))

    def accepted(self, log: RoundLog, entry: Accepted) -> None:
        """Send the receipts for a batch that is stored."""
        for site_id, contribution in entry.contributions.items():
            del self._unstored[site_id]
            update = Update(entry.round, log.opened.base_version, contribution)
            self._outbox.send([site_id], Receipt(entry.round, update.digest()))

    def sealed(self) -> dict[str, Update]:
        """The updates that can be answered, now that the seal is stored."""
        unanswered, self._unanswered, self._all_in_s = self._unanswered, {}, math.inf
        return unanswered


def _is_same(one: LocalUpdate, other: LocalUpdate) -> bool:
    """Whether they have the same bytes, which are what a receipt names. `==` takes -0.0 for 0.0."""
    return encode(one) == encode(other)
