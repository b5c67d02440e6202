"""Reading an OpenADR 3.0 or 3.1 event."""

import math
from collections import defaultdict
from collections.abc import Iterator
from datetime import datetime, tzinfo
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta, Struct

from lowmere.core.grid.cap_schedule import Direction
from lowmere.replica.openadr.events import MOST_LIMITS, Kind, Limit, Request, Unusable
from lowmere.replica.openadr.times import end_after, has_ended, parse_time

# By payload type: the kind of limit, its direction, and whether it is a default.
KINDS: dict[str, tuple[Kind, Direction, bool]] = {
    "IMPORT_CAPACITY_LIMIT": ("power", "import", False),
    "EXPORT_CAPACITY_LIMIT": ("power", "export", False),
    "IMPORT_CAPACITY_SUBSCRIPTION": ("power", "import", True),
    "EXPORT_CAPACITY_SUBSCRIPTION": ("power", "export", True),
    "SIMPLE": ("level", "import", False),
}
NOT_PLACES = "PROGRAM_NAME", "EVENT_NAME"  # types of target
RESOURCE = "RESOURCE_NAME"  # another
AT_ONCE = "0001-01-01", "0000-00-00"  # starts that mean now, or just after the interval before
DAY_S = 86_400
REPEATED_DAYS = 7  # ahead, for which the caps of an event that repeats are stored, if so many limits fit


class _Values(Struct):
    type: str
    values: list[Any]


class _Period(Struct):
    start: str | None = None
    duration: str | None = None


class _Interval(Struct, rename="camel"):
    payloads: list[_Values]
    interval_period: _Period | None = None


class _Descriptor(Struct, rename="camel"):
    payload_type: str
    units: str | None = None


class _Body(Struct, rename="camel"):
    created_date_time: str | None = None
    modification_date_time: str | None = None
    duration: str | None = None  # Its intervals are cut short or repeated to fill this.
    priority: Annotated[int, Meta(ge=0)] | None = None
    targets: list[str | _Values] | None = None
    payload_descriptors: list[_Descriptor] | None = None
    interval_period: _Period | None = None
    intervals: list[_Interval] | None = None


class _Span(NamedTuple):
    start_s: float
    end_s: float
    zone: tzinfo | None  # in which its start was written
    payloads: list[_Values]


def read_event(text: bytes, ven_name: str, now_s: float) -> Request:
    """What an event asks of the client with this name. Raises Unusable or a ValidationError."""
    body = msgspec.json.decode(text, type=_Body)
    timings = _timings(body)
    readings = [_limits_from(body, spans, now_s) for spans in timings]
    limits = list(dict.fromkeys(limit for found, _ in readings for limit in found))
    resources, others = list[str](), defaultdict[str, list[str]](list)
    for target in body.targets or ():
        if isinstance(target, str):
            (others[""] if target == ven_name else resources).append(target)
        elif target.type not in NOT_PLACES:
            (resources if target.type == RESOURCE else others[target.type]).extend(map(str, target.values))
    if ven_name not in (clients := others.pop("VEN_NAME", [])):
        resources += clients
    unread = max((unread for _, unread in readings), default="")
    priority = math.inf if body.priority is None else body.priority
    until_s = min((_end_s(body, spans) for spans in timings), default=math.inf)
    return Request(resources, limits, "targets", "values", unread, list(others.values()), priority, until_s)


def end_of(text: bytes) -> float:
    """When an event ends. One that can't be read never does, so that its fault is told."""
    try:
        body = msgspec.json.decode(text, type=_Body)
        return max((_end_s(body, spans) for spans in _timings(body)), default=-math.inf)
    except (Unusable, msgspec.ValidationError):
        return math.inf


def _timings(body: _Body) -> list[list[_Span]]:
    """The event's intervals, unless it has none.

    The standard leaves open whether a start of "now" is when an event was made or changed, so both hold.
    """
    at_once = [body.created_date_time, body.modification_date_time or body.created_date_time]
    is_dated = body.interval_period and _time(body.interval_period.start)
    return [
        spans
        for each in dict.fromkeys(at_once[: 1 if is_dated else 2])
        if (spans := list(_spans(body, each)))
    ]


def _end_s(body: _Body, spans: list[_Span]) -> float:
    if not body.duration:
        return max(span.end_s for span in spans)
    first_s, _, zone, _ = min(spans, key=lambda span: span.start_s)
    return end_after(first_s, body.duration, zone)


def _limits_from(body: _Body, spans: list[_Span], now_s: float) -> tuple[list[Limit], str]:
    """An event's limits in these intervals, and a sentence on any payloads that state none."""
    first_s, last_s = min(span.start_s for span in spans), max(span.end_s for span in spans)
    if has_ended(end_s := _end_s(body, spans), now_s):
        return [], ""
    units = {each.payload_type: each.units for each in body.payload_descriptors or ()}
    limits = [limit for span in spans for limit in _limits(units, span)]
    payloads = (each for span in spans for each in span.payloads)
    found = ", ".join(sorted({each.type for each in payloads if each.type not in KINDS or not each.values}))
    unread = found and f"`payloads`: found {found}; expected values of {', '.join(KINDS)}"
    if limits and body.duration:
        limits = _repeated(limits, first_s, last_s - first_s, end_s, now_s)
    return limits, unread


def _spans(body: _Body, at_once: str | None) -> Iterator[_Span]:
    """Each interval that lasts at all. One with no start follows the last."""
    usual = body.interval_period or _Period()
    written = _time(usual.start) or _time(at_once)
    end_s = written.timestamp() if written else None
    for interval in body.intervals or ():
        own = interval.interval_period or _Period()
        start_s, duration = end_s, own.duration or usual.duration
        if start := _time(own.start):
            written, start_s = start, start.timestamp()
        if not (written and start_s and duration):
            raise Unusable("`intervalPeriod`: an interval has no start, or no duration")
        if (end_s := end_after(start_s, duration, written.tzinfo)) > start_s:
            yield _Span(start_s, end_s, written.tzinfo, interval.payloads)


def _limits(units: dict[str, str | None], span: _Span) -> Iterator[Limit]:
    """An interval's limits. Several values divide it evenly."""
    start_s, end_s, _, payloads = span
    for payload in (each for each in payloads if each.type in KINDS):
        (kind, direction, is_default), unit = KINDS[payload.type], units.get(payload.type)
        if kind == "power" and unit and unit.upper() != "KW":
            raise Unusable(f"`units`: found {unit}; expected KW")
        values = msgspec.convert(payload.values, list[float])
        starts_s = [
            start_s + (part and (end_s - start_s) * part / len(values)) for part in range(len(values))
        ]
        for value, from_s, to_s in zip(values, starts_s, [*starts_s[1:], end_s], strict=False):
            yield Limit(kind, from_s, to_s, value, bool(unit), (), direction, is_default)


def _repeated(limits: list[Limit], first_s: float, cycle_s: float, end_s: float, now_s: float) -> list[Limit]:
    """The limits again in each cycle until `end_s`, but for cycles that are over or far ahead."""
    days_that_fit = min((MOST_LIMITS // len(limits) - 1) * cycle_s / DAY_S, 1 + REPEATED_DAYS)
    until_s = min(end_s, (now_s // DAY_S + max(2, days_that_fit // 1)) * DAY_S)
    cycles = range(
        max(int((now_s - first_s) // cycle_s), 0), max(math.ceil((until_s - first_s) / cycle_s), 1)
    )
    shifts_s = [cycle and cycle * cycle_s for cycle in cycles[: MOST_LIMITS // len(limits) + 1]]
    return [
        each._replace(start_s=each.start_s + shift_s, end_s=min(each.end_s + shift_s, end_s))
        for shift_s in shifts_s
        for each in limits
    ]


def _time(text: str | None) -> datetime | None:
    return None if not text or text.startswith(AT_ONCE) else parse_time(text)
