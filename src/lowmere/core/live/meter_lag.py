"""Finds a delay that a feeder's meters share and don't state, as behind a gateway that dates old values anew.

Each change in the batteries' summed charging shows in the meters once that delay has passed. So every delay
is scored by the changes that the two have in common at that distance. journal/decisions/gain-check.md has the
trials.

Sound meters are often ahead of the sum, since farms' figures are late. Probes repeat, so that also looks like
a delay of one probe less the lead. Leads are therefore scored too, and a delay must clearly beat them all.
"""

import math
from collections import deque
from itertools import pairwise

from msgspec import Struct, field

from lowmere.core.secagg.live.values import TICK_S, SumReading

MOST_TICKS = 12
LEAD_TICKS = 3  # Sound meters can be this far ahead of the sum.
DELAYS = range(-LEAD_TICKS, MOST_TICKS + 1)
LEAST_MOVE = 0.02  # of the cap: a smaller change is mostly noise
PLAIN_MOVE = 0.1  # of the cap: a larger change counts no more, since load may match it by chance
LEAST_SCORE = 3.0  # in such changes
CLEARING_SCORE = 0.5  # with no delay: what a probe of half the charging gives
FADE = 0.98  # of the scores, at each tick


class MeterLag(Struct, dict=True, omit_defaults=True):
    """The hidden delay that a feeder's meters are taken to have."""

    ticks: int = 0
    # By delay; negative if the meters move the other way.
    scores: dict[int, float] = field(default_factory=lambda: dict.fromkeys(DELAYS, 0.0))
    scored_tick: int = 0

    def __post_init__(self) -> None:
        self._sums: deque[SumReading] = deque(maxlen=MOST_TICKS + 2)  # newest first, with no tick missing
        self._meter_kw: deque[float] = deque(maxlen=LEAD_TICKS + 2)  # at the same ticks

    @property
    def hidden_s(self) -> float:
        """By how much the meters' readings are older than they say."""
        return self.ticks * TICK_S

    @property
    def allowed_s(self) -> float:
        """The delay that the loop allows for. It rounds up, since a few seconds too little make it swing."""
        behind = self.scores[1] - max(self.scores[-1], 0.0)
        return self.hidden_s + TICK_S * bool(self.ticks or behind > max(1.0, self.scores[0] / 3))

    @property
    def is_in_doubt(self) -> bool:
        """Whether the changes so far point to another delay, though too few of them to be sure."""
        return self._stands_out(1.0) is not None

    def spread(self, cut: float) -> float:
        """The cut that compounds to this one, when every signal repeats it until the meters show it."""
        return float(1 - (1 - cut) ** (1 / (1 + self.ticks))) if self.ticks else cut

    def match(self, reading: SumReading, meter_kw: float, cap_kw: float) -> SumReading | None:
        """Take a tick's sum and the meters' reading. Returns the sum of the moment that the meters show."""
        sums, meters_kw = self._sums, self._meter_kw
        if sums and reading.tick != sums[0].tick + 1:
            sums.clear()
            meters_kw.clear()
        sums.appendleft(reading)
        meters_kw.appendleft(meter_kw)
        moves = [(later - earlier) / cap_kw for later, earlier in pairwise(meters_kw)]
        if max(map(abs, moves), default=0.0) > LEAST_MOVE:
            charges = [(later.total_kw - earlier.total_kw) / cap_kw for later, earlier in pairwise(sums)]
            self._score(reading.tick, moves, charges)
            self._judge()
        return sums[self.ticks] if self.ticks < len(sums) else None

    def _score(self, tick: int, moves: list[float], charges: list[float]) -> None:
        """Add what the newest change of each has in common with the other's changes, newest first."""
        fade, self.scored_tick = FADE ** abs(tick - self.scored_tick), tick
        self.scores = {ticks: fade * score for ticks, score in self.scores.items()}
        for ticks in range(1 - len(moves), len(charges)):
            moved, charged = moves[max(-ticks, 0)], charges[max(ticks, 0)]
            if abs(moved) > LEAST_MOVE:
                common = min(abs(moved), abs(charged), PLAIN_MOVE) / PLAIN_MOVE
                self.scores[ticks] += math.copysign(common**2, moved * charged)

    @property
    def _believed(self) -> range:
        """The delay with its neighbours; or with no delay, the leads."""
        ticks = self.ticks
        return range(max(ticks - 1, 1), min(ticks + 1, MOST_TICKS) + 1) if ticks else range(-LEAD_TICKS, 1)

    def _stands_out(self, least_score: float) -> int | None:
        """The best delay, if it has this score and clearly beats the one that is believed. A lead is 0."""
        scores = self.scores
        best = max(scores, key=scores.__getitem__)
        # Reversed meters score under 0 at their own delay. At a lead, that shows only the loop's answer.
        rival = max(abs(scores[each]) if each >= 0 and best > 0 else scores[each] for each in self._believed)
        return max(best, 0) if scores[best] > max(least_score, 2 * rival) else None

    def _judge(self) -> None:
        if self._stands_out(CLEARING_SCORE) == 0:
            self.ticks = 0
        elif ticks := self._stands_out(LEAST_SCORE):
            self.ticks = ticks
        elif self.ticks:  # The first few changes can put it a tick out.
            self.ticks = max(self._believed, key=self.scores.__getitem__)
