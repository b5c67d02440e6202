"""The batteries that may be missing from a reading since their farms are away, and that can come back.

A farm that has lost its connection may have stopped, or may keep to its last signal. Once back, it takes the
level of the moment. So the room that it would take is no headroom for the others (SIG-4). Each farm counts
for its listed battery and no more, so one that comes and goes can't hold the level down (P7).
A farm that reports a fault which stops its battery counts as away too, for as long as it does.
"""

import math
from collections.abc import Container, Iterable
from typing import NamedTuple

from lowmere.core.grid.site import Feeder

SETTLING_S = 30.0  # within which a farm that has left is off its last signal, and one that is back is steered
MENDED_FOR_S = 40.0  # by the time that a farm reports a fault's end: its `CLEARED_AFTER_S`
STOPPING = frozenset({"meter", "solar", "battery", "setpoint", "clock", "control"})  # of its faults


class Away(NamedTuple):
    """The batteries' kW at farms that are not following the level."""

    least_kw: float = 0.0  # at those that have been away for a while
    most_kw: float = 0.0  # and also at those that have only just left, or only just come back


NOBODY_AWAY = Away()


class Absences:
    """Follows which farms are connected. Until it is told, they all are."""

    def __init__(self) -> None:
        self._battery_kw: dict[str, float] = {}
        self._away: set[str] | None = None  # at the last call
        self._expected: dict[str, int] = {}  # those that were seen to leave, and the outcomes since
        self._changed_s: dict[str, float] = {}  # when each farm was last seen to leave or come back
        self._stopped: set[str] = set()  # by their own last reports
        self._awarded: set[str] = set()  # those of them that were connected at the last call
        self._left_s: dict[str, float] = {}  # when each farm was last seen with no connection
        self._unseen: set[str] = set()  # those that have been away since the first call
        self._inherited_kw, self._inherited_outcomes = 0.0, 0  # that the last owner expected back

    def begin(self, feeder: Feeder) -> None:
        """Take up a round's roster."""
        self._battery_kw = {site.site_id: site.battery.kw for site in feeder.sites if site.installed}

    def inherit(self, expected_kw: float) -> None:
        """Take the last owner's `expected_kw`. It stands for farms that this one has yet to see."""
        self._inherited_kw, self._inherited_outcomes = expected_kw, 0

    def report(self, site_id: str, faults: Iterable[str]) -> None:
        """Take the parts in which a farm reports a fault."""
        if STOPPING.isdisjoint(faults):
            self._stopped.discard(site_id)
        else:
            self._stopped.add(site_id)

    def note(self, now_s: float, connected: Container[str]) -> None:
        """Take the farms that are connected now.

        One that is away from the first call has SETTLING_S to find this owner. After that it is expected only
        as far as the last owner expected any.
        """
        away = {site_id for site_id in self._battery_kw if site_id not in connected} | self._stopped
        awarded = {site_id for site_id in self._stopped if site_id in connected}  # They miss no round.
        self._unseen = (away if self._away is None else self._unseen & away) - awarded
        self._expected |= dict.fromkeys(awarded, 0)
        self._changed_s |= dict.fromkeys(away ^ (self._away or set()), now_s)
        # A farm reports a fault only once it has lasted, and its end likewise, so it has been steered since.
        # But one that has just restarted reports at once.
        self._left_s |= {each: now_s for each in self._battery_kw if each not in connected}
        back, self._awarded = self._awarded - away, awarded
        mended = {each for each in back if now_s - self._left_s.get(each, -math.inf) > SETTLING_S}
        self._changed_s |= dict.fromkeys(self._stopped, -math.inf)
        self._changed_s |= dict.fromkeys(mended, now_s - MENDED_FOR_S - SETTLING_S)
        if self._away is not None:
            self._expected |= dict.fromkeys(away - self._away, 0)
        self._away, self._expected = away, {each: n for each, n in self._expected.items() if each in away}

    def note_outcome(self) -> None:
        """Stop expecting farms that have missed this whole round. It has awarded them nothing."""
        self._expected = {site_id: 1 for site_id, outcomes in self._expected.items() if not outcomes}
        self._inherited_kw *= not self._inherited_outcomes
        self._inherited_outcomes += 1

    @property
    def expected_kw(self) -> float:
        """The batteries' kW at farms that have left, and are expected back."""
        seen_kw = sum(self._battery_kw.get(site_id, 0.0) for site_id in self._expected)
        unseen = self._battery_kw if self._away is None else self._unseen
        return seen_kw + min(self._inherited_kw, sum(self._battery_kw.get(each, 0.0) for each in unseen))

    def away(self, shown_s: float) -> Away:
        """Who is missing from a reading that shows the commands given to batteries by `shown_s`."""
        least_kw = unsettled_kw = unseen_kw = 0.0
        for site_id, kw in self._battery_kw.items():
            if shown_s < self._changed_s.get(site_id, -math.inf) + SETTLING_S:
                unsettled_kw += kw
            elif site_id in self._expected:
                least_kw += kw
            elif site_id in self._unseen:
                unseen_kw += kw
        least_kw += min(self._inherited_kw, unseen_kw)
        return Away(least_kw, least_kw + unsettled_kw)
