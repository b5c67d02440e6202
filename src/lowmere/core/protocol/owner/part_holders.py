"""Which farms an owner may count on to hold their parts of branches' caps on export.

An open connection proves nothing: a farm's computer may have hung, or its line been cut. So each message
with parts is numbered, and a farm that has not acknowledged its newest within ACKNOWLEDGE_S counts as away
until it does. `limits/branch_parts.py` then takes its connection off the cap, unless the caps that it is
known to hold are no higher. The others are not cut meanwhile, or every change of a cap would cost them solar.
"""

import math
from collections.abc import Iterable

ACKNOWLEDGE_S = 5.0
REVIEW_GAP_S = 3.0  # between two partings that farms cause, since each is sent to all of them


class PartHolders:
    """The acknowledgements that are awaited, and when the caps must next be parted again."""

    def __init__(self) -> None:
        self.unable: set[str] = set()  # The farms that report that they can't limit their solar.
        self._number = 0
        self._awaited: dict[str, int] = {}  # by farm: the number of its newest message, until it answers
        self._asked: list[str] = []  # the farms whose time to answer starts at the next `review`
        self._deadlines_s: dict[str, float] = {}  # earliest first
        self._overdue: set[str] = set()
        self._has_changed, self._parted_s = False, -math.inf

    def answering(self, connected: Iterable[str]) -> set[str]:
        """Those of these farms that are not overdue."""
        return set(connected) - self._overdue

    def ask(self, site_ids: Iterable[str]) -> int:
        """The number for a message that gives these farms their parts."""
        self._number += 1
        for site_id in site_ids:
            self._asked += [site_id] * (site_id not in self._awaited)
            self._awaited[site_id] = self._number
        return self._number

    def acknowledged(self, site_id: str, number: int) -> None:
        """Note that the message with this number is on a farm's disk."""
        if self._awaited.get(site_id) == number:
            del self._awaited[site_id]
            self._deadlines_s.pop(site_id, None)
            self._has_changed |= site_id in self._overdue
            self._overdue.discard(site_id)

    def reported(self, site_id: str, is_unable: bool) -> None:
        """Take what a farm's health report says of its solar."""
        self._has_changed |= is_unable != (site_id in self.unable)
        (self.unable.add if is_unable else self.unable.discard)(site_id)

    def note_change(self) -> None:
        """Have the caps parted again soon, as when a farm has connected."""
        self._has_changed = True

    def review(self, now: float) -> bool:
        """Whether to part the caps again now. Call it after any input, and by `due_s`."""
        for site_id in (each for each in self._asked if each in self._awaited):
            self._deadlines_s.setdefault(site_id, now + ACKNOWLEDGE_S)
        self._asked = []
        while self._deadlines_s and self._deadlines_s[site_id := next(iter(self._deadlines_s))] <= now:
            del self._deadlines_s[site_id]
            self._overdue.add(site_id)
            self._has_changed = True
        if not self._has_changed or self._parted_s <= now < self._parted_s + REVIEW_GAP_S:
            return False
        self._has_changed, self._parted_s = False, now
        return True

    @property
    def due_s(self) -> float:
        """When `review` is next due, if nothing happens before."""
        deadline_s = -math.inf if self._asked else next(iter(self._deadlines_s.values()), math.inf)
        return min(deadline_s, self._parted_s + REVIEW_GAP_S if self._has_changed else math.inf)
