"""Lowers the level before it meets a larger span, under which the same level would release more (SIG-4).

The span is the kW that level 1 releases. An outcome, a second meter or the next interval can raise it. Then

    level * new span <= the kW that the reading surely shows released + the headroom in that reading

and only a reading that shows the change may raise the level, or the same headroom would be released again.
"""

import math

from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.regulator import Regulator

LOOK_AHEAD_S = 25.0  # for which farms may go by a signal, so it must fit an interval that starts within that


class SpanGuard:
    """Follows the span for one regulator."""

    def __init__(self, span_kw: float) -> None:
        """`span_kw` is the span that the regulator's first level was made for."""
        self._fitted_kw, self._fitted_s = span_kw, -math.inf  # the span that the level fits, and its last fit
        self._shown_kw = 0.0  # the least span that a reading may show
        self._coming = -math.inf, 0.0  # the interval that the last call looked ahead to, and its span then

    def fit(
        self,
        regulator: Regulator,
        now_s: float,
        measured_s: float,
        spans_kw: tuple[float, float],
        spare_kw: float,
    ) -> None:
        """Call it at each tick. `spans_kw` is the span now, and in LOOK_AHEAD_S; `spare_kw` the headroom."""
        (span_kw, coming_kw), (interval, was_kw) = spans_kw, self._coming
        if interval == now_s // INTERVAL_S:  # Farms went by that from its start, whatever has come since.
            self._fitted_kw, self._shown_kw = min(self._fitted_kw, was_kw), min(self._shown_kw, was_kw)
        self._coming = (now_s + LOOK_AHEAD_S) // INTERVAL_S, coming_kw
        widest_kw, is_coming = max(spans_kw), coming_kw > span_kw
        shown_s = (self._coming[0] * INTERVAL_S if is_coming else now_s) + regulator.response_s
        # Until that interval begins its part of the headroom lies unused, and load may take it.
        if widest_kw > self._fitted_kw or (is_coming and measured_s >= self._fitted_s + regulator.response_s):
            most_kw = min(regulator.levels_shown(measured_s)) * self._shown_kw + spare_kw
            regulator.hold(max(most_kw, 0.0) / max(widest_kw, 1.0), shown_s)
            self._fitted_s = now_s
        elif is_coming:
            regulator.hold(1.0, shown_s)
        self._fitted_kw = widest_kw
        self._shown_kw = min(self._shown_kw, span_kw) if regulator.is_held(measured_s) else span_kw
