"""The feedback controller that turns the feeder's measured draw into the live signal's level.

The level is one number for all farms. From 1 down to 0 it scales their charging, and from 0 down to -1 it
asks their batteries to take on that part of their load. The cap applies to an interval's mean, so

    aim    = (1 - margin) * cap
    target = aim - max(mean so far - aim, 0) * covered / left
    effect <- effect + gain * (target - draw - what earlier levels have yet to change)

where `effect` is the level in kW: times the bold charging above 0, and FULL_DISCHARGE * cap below.
Taking off what is still on its way (a Smith predictor) keeps the loop stable with slow batteries. Only a
bound on their delay is known, so of all the delays up to that, the one that asks for the least change counts.
What a level releases to farms that are away is still on its way too, for however long they stay away.
"""

import math
from collections import deque

from lowmere.core.grid.site import MAX_RESPONSE_S
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits import settings
from lowmere.core.live.absences import NOBODY_AWAY, Away

PERIOD_S = 5.0  # between levels


def margin(lag_s: float) -> float:
    """The part of the cap kept for a meter's error, and a step in load that waits `lag_s` for an answer."""
    return settings.METER_ERROR + settings.MARGIN_PER_S * max(lag_s, 2 * PERIOD_S)


class Regulator:
    """Computes the level every PERIOD_S. It remembers only the levels that may still be taking effect."""

    def __init__(self, response_s: float, first_level: float) -> None:
        """`response_s` is the time from a level's being sent until batteries have answered. It may change."""
        self.level, self.response_s = first_level, response_s
        self._sent = deque([(-math.inf, first_level)])
        self._over_since_s, self._over_kw = math.inf, 0.0
        self._last_kw = math.inf
        self._held_until_s = -math.inf

    def hold(self, most: float, until_s: float) -> None:
        """Bring the level down to `most` if it is higher. Only a reading after `until_s` may raise it."""
        self._held_until_s, self.level = max(self._held_until_s, until_s), min(self.level, most)
        self._sent = deque((sent_s, min(level, most)) for sent_s, level in self._sent)

    def is_held(self, measured_s: float) -> bool:
        """Whether a reading is too early to raise the level."""
        return measured_s <= self._held_until_s

    def next_level(
        self,
        now_s: float,
        reading: tuple[float, float],
        so_far: tuple[float, float],
        cap_kw: float,
        span_kw: float,
        idle_kw: float,
        most_rise_kw: float = math.inf,
        away: Away = NOBODY_AWAY,
    ) -> float:
        """The next level, from -1 to 1.

        `reading` is the time and kW of the latest reading, and `so_far` the seconds that readings cover in
        this interval, and their mean kW. `span_kw` is what batteries could charge under the bold allowance,
        and `idle_kw` the feeder's expected draw without them. It releases at most `most_rise_kw` more.
        """
        (measured_s, draw_kw), (covered_s, mean_kw) = reading, so_far
        cap_kw, lag_s = max(cap_kw, 1.0), now_s - measured_s + self.response_s
        up_kw, down_kw = (
            max(span_kw, settings.SMALL_DRAW * cap_kw),
            settings.FULL_DISCHARGE * max(cap_kw, draw_kw),
        )
        aim_kw = (1 - margin(lag_s)) * cap_kw
        left_s = max(INTERVAL_S - now_s % INTERVAL_S, settings.LEAST_LEFT_S)
        target_kw = aim_kw - max(mean_kw - aim_kw, 0.0) * covered_s / left_s

        # After a sudden load, taking back charging that nobody uses would cut nothing.
        if self._last_kw <= cap_kw and draw_kw > (1 + margin(lag_s)) * cap_kw:
            used = max(self._last_kw - idle_kw, 0.0) / up_kw
            if self.level > used:
                self.level, self._sent = used, deque([(-math.inf, used)])
        self._last_kw, most = draw_kw, self.level if draw_kw > cap_kw or self.is_held(measured_s) else 1.0
        while len(self._sent) > 1 and self._sent[1][0] <= measured_s - MAX_RESPONSE_S:
            self._sent.popleft()
        levels = self.level, *self.levels_shown(measured_s)
        effect_kw, *shown_kw = (each * (up_kw if each > 0 else down_kw) for each in levels)
        seen_kw = shown_kw[0]
        # The draw may show any of those levels. Move only as far as is right whichever it shows.
        least_kw, most_kw = (
            each - max(each, 0.0) * min(away_kw / up_kw, 1.0) + target_kw - draw_kw
            for each, away_kw in ((min(shown_kw), away.most_kw), (max(shown_kw), away.least_kw))
        )
        gain = 1.0 if draw_kw > cap_kw else settings.GAIN
        effect_kw += min(gain * (min(max(effect_kw, least_kw), most_kw) - effect_kw), most_rise_kw)
        if self._cuts_have_failed(now_s, draw_kw - cap_kw, lag_s):
            effect_kw = min(effect_kw, min(seen_kw, 0.0) + min(target_kw - draw_kw, 0.0))
        self.level = min(effect_kw / up_kw if effect_kw > 0 else max(effect_kw / down_kw, -1.0), most)
        self._sent.append((now_s, self.level))
        return self.level

    def levels_shown(self, measured_s: float) -> list[float]:
        """The levels that a reading may show, oldest first: batteries take from PERIOD_S to `response_s`."""
        shown: list[float] = []
        for sent_s, level in self._sent:
            if sent_s <= measured_s - self.response_s:
                shown = [level]
            elif sent_s <= measured_s - PERIOD_S or not shown:
                shown.append(level)
        return shown

    def _cuts_have_failed(self, now_s: float, over_kw: float, lag_s: float) -> bool:
        """Whether the feeder has stayed well over its cap through a cut, as when nobody was charging."""
        if over_kw <= 0 or over_kw < self._over_kw / 2:
            self._over_since_s, self._over_kw = math.inf, 0.0
        if over_kw > 0 and self._over_since_s == math.inf:
            self._over_since_s, self._over_kw = now_s, over_kw
        return now_s - self._over_since_s >= lag_s + PERIOD_S
