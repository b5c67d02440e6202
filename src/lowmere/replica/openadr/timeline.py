"""A feeder's caps, from all events' limits on it: priorities and defaults are settled before they are stored.

So the rest of Lowmere has one rule, that the lowest cap holds, and a default needs no server to come back.
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import groupby

from msgspec.structs import replace

from lowmere.core.grid.time import CAP_STEP_S, INTERVAL_S
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.replica.openadr.events import Series

FEWEST_PACKED = 6  # limits of a quarter-hour or less, that are stored as one cap with steps
MOST_STEPS_EACH = 12  # that such a cap may have for each of them, counting gaps
MOST_STEPS = 100_000  # on a feeder. They are stored with each round, at about 30 bytes each.
FEWEST_AHEAD = 9  # steps that a cap keeps, however many caps there are

Span = tuple[float, float, float]  # the start and the end in s, and the kW


def caps_from(series: Sequence[Series]) -> list[TemporaryCap]:
    """The caps that hold, not yet `announced`."""
    by_target, caps = defaultdict[object, list[Series]](list), list[TemporaryCap]()
    for each in series:
        by_target[each.place, each.direction].append(each)
    for each, spans in (pair for same in by_target.values() for pair in _by_rank(same)):
        target = {"branch_id": each.place.branch_id, "site_id": each.place.site_id}
        own = _packed(spans)
        caps += [replace(cap, event_id=each.event_id, direction=each.direction, **target) for cap in own]
    return caps


def _by_rank(series: Sequence[Series]) -> Iterator[tuple[Series, list[Span]]]:
    """Each series, with the parts of its spans that none of a lower rank overrides."""
    covered: list[tuple[float, float]] = []
    for _, equals in groupby(sorted(series, key=lambda each: each.rank), lambda each: each.rank):
        times = list(covered)
        for each in equals:
            spans: list[Span] = each.spans.tolist()
            yield each, [part for span in spans for part in _outside(span, covered)] if covered else spans
            until_s = each.overrides_until_s
            times += [(start_s, min(end_s, until_s)) for start_s, end_s, _ in spans if start_s < until_s]
        covered = _joined(times)


def _joined(times: list[tuple[float, float]]) -> list[tuple[float, float]]:
    joined: list[tuple[float, float]] = []
    for start_s, end_s in sorted(times):
        if joined and start_s <= joined[-1][1]:
            joined[-1] = joined[-1][0], max(joined[-1][1], end_s)
        else:
            joined.append((start_s, end_s))
    return joined


def _outside(span: Span, covered: list[tuple[float, float]]) -> Iterator[Span]:
    """The parts of a span between these times, which are sorted and apart."""
    start_s, end_s, kw = span
    for first_s, last_s in covered[bisect_right(covered, start_s, key=lambda times: times[1]) :]:
        if end_s <= first_s:
            break
        if start_s < first_s:
            yield start_s, first_s, kw
        start_s = last_s
    if start_s < end_s:
        yield start_s, end_s, kw


def _packed(spans: list[Span]) -> list[TemporaryCap]:
    """A cap for each span, but one for all the short ones if there are many in a row."""
    short = [span for span in spans if span[1] - span[0] <= INTERVAL_S]
    if len(short) >= FEWEST_PACKED:
        starts_s, ends_s, kws = zip(*short, strict=True)
        whole = TemporaryCap.between(min(starts_s), max(ends_s), min(kws), 0)
        if len(steps := whole.steps) <= MOST_STEPS_EACH * len(short):
            steps_kw: list[float | None] = [None] * len(steps)
            for start_s, end_s, kw in sorted(short, key=lambda span: -span[2]):  # The lowest comes last.
                first, end = int(start_s // CAP_STEP_S), math.ceil(end_s / CAP_STEP_S)
                steps_kw[first - steps.start : end - steps.start] = [kw] * (end - first)
            others = (TemporaryCap.between(*span, 0) for span in spans if span[1] - span[0] > INTERVAL_S)
            return [replace(whole, steps_kw=tuple(steps_kw)), *others]
    return [TemporaryCap.between(*span, 0) for span in spans]


def within_budget(caps: list[TemporaryCap], now: int) -> list[TemporaryCap]:
    """The caps, with no more than MOST_STEPS from interval `now`. Each holds at its lowest after its part."""
    if sum(len(cap.steps_kw) for cap in caps) <= MOST_STEPS:
        return caps
    first = now * INTERVAL_S // CAP_STEP_S
    end = first + max(MOST_STEPS // sum(bool(cap.steps_kw) for cap in caps), FEWEST_AHEAD)
    kept = [cap for cap in caps if not cap.steps_kw]
    for cap in (each for each in caps if each.steps_kw):
        if near := _part(cap, first, end):
            kept.append(near)
        if far := _part(cap, end, cap.steps.stop):
            kept.append(replace(far, steps_kw=()))
    return kept


def _part(cap: TemporaryCap, first: int, end: int) -> TemporaryCap | None:
    """A cap's steps between these; None if it has no figure in any."""
    first, end = max(first, cap.steps.start), min(end, cap.steps.stop)
    steps_kw = cap.steps_kw[first - cap.steps.start : max(end - cap.steps.start, 0)]
    if (lowest_kw := min((kw for kw in steps_kw if kw is not None), default=None)) is None:
        return None
    part = TemporaryCap.between(first * CAP_STEP_S, end * CAP_STEP_S, lowest_kw, 0)
    target = {"branch_id": cap.branch_id, "site_id": cap.site_id, "direction": cap.direction}
    return replace(part, event_id=cap.event_id, steps_kw=steps_kw, **target)
