"""Reading an OpenADR 3.0 or 3.1 event."""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from datetime import datetime, tzinfo
from typing import Annotated, Any, NamedTuple

import msgspec
from msgspec import Meta, Struct

from lowmere.core.grid.cap_schedule import Direction
from lowmere.replica.openadr.events import MOST_LIMITS, Kind, Limit, Request, Unusable, refuse_too_many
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
OF_REPORTS = "REPORT_PAYLOAD_DESCRIPTOR"
AT_ONCE = "0001-01-01", "0000-01-01", "0000-00-00"  # starts that mean now, or just after the interval before
DAY_S = 86_400
REPEATED_DAYS = 7  # ahead, for which the caps of an event that repeats are stored, if so many limits fit
MOST_REPEATED = 10 * MOST_LIMITS  # of one type, once an event's repeats for two days are written out


class _Values(Struct):
    type: str
    values: list[Any]


class _Period(Struct):
    start: str | None = None
    duration: str | None = None

    @property
    def starts_at_once(self) -> bool:
        return (self.start or "").startswith(AT_ONCE)

    @property
    def cancels(self) -> bool:
        """Whether it has the least start and length, which is the standard's way to cancel."""
        return self.starts_at_once and _is_zero(self.duration)


class _Interval(Struct, rename="camel"):
    payloads: list[_Values]
    interval_period: _Period | None = None


class _Descriptor(Struct, rename="camel"):
    payload_type: Any = None
    units: Any = None
    object_type: Any = None


class _Described(Struct, rename="camel"):
    """A programme or an event."""

    payload_descriptors: list[_Descriptor] | None = None

    def units_of(self, payload_type: str) -> list[str]:
        return [
            str(each.units)
            for each in self.payload_descriptors or ()
            if each.payload_type == payload_type and each.units and each.object_type != OF_REPORTS
        ]


class _Body(_Described, rename="camel"):
    created_date_time: Any = None  # These two are read only for a start of "now".
    modification_date_time: Any = None
    duration: str | None = None
    priority: Annotated[int, Meta(ge=0)] | None = None
    targets: list[str | _Values] | None = None
    interval_period: _Period | None = None
    intervals: list[_Interval] | None = None

    @property
    def length(self) -> str | None:
        """The length that its intervals are cut short or repeated to fill."""
        return _stated(self.duration)


class _Targeted(Struct):
    targets: list[str | _Values] | None = None


class _Span(NamedTuple):
    start_s: float
    end_s: float
    zone: tzinfo | None  # in which its start was written
    payloads: list[_Values]


def read_event(
    text: bytes, ven_name: str, now_s: float, parts: Sequence[bytes] = (), programme: bytes = b"{}"
) -> Request:
    """What an event asks of the client with this name. Raises Unusable or a ValidationError.

    `parts` are the event as other requests showed it, since a server shows only the targets that were named.
    The `programme` gives any units that the event leaves out.
    """
    body, usual = msgspec.json.decode(text, type=_Body), msgspec.json.decode(programme, type=_Described)
    units = {each: body.units_of(each) or usual.units_of(each) for each in KINDS}
    timings = _timings(body)
    readings = [_limits_from(body, units, spans, now_s) for spans in timings]
    limits = list(dict.fromkeys(limit for found, _ in readings for limit in found))
    resources, others = list[str](), defaultdict[str, list[str]](list)
    shown = [body.targets, *(msgspec.json.decode(each, type=_Targeted).targets for each in parts)]
    for target in (target for targets in shown for target in targets or ()):
        if isinstance(target, str):
            (others[""] if target == ven_name else resources).append(target)
        elif target.type not in NOT_PLACES:
            (resources if target.type == RESOURCE else others[target.type]).extend(map(str, target.values))
    if ven_name not in (clients := others.pop("VEN_NAME", [])):
        resources += clients
    unread = max((unread for _, unread in readings), default="")
    priority = math.inf if body.priority is None else body.priority
    until_s = min((_end_s(body, spans) for spans in timings), default=math.inf)
    resources = list(dict.fromkeys(resources))
    return Request(resources, limits, "targets", "values", unread, list(others.values()), priority, until_s)


def end_of(text: bytes) -> float:
    """When an event ends. One that can't be read never does, so that its fault is told."""
    try:
        body = msgspec.json.decode(text, type=_Body)
        return max((_end_s(body, spans) for spans in _timings(body)), default=-math.inf)
    except (Unusable, msgspec.ValidationError):
        return math.inf


def lacks_units(text: bytes) -> bool:
    """Whether an event states a power with no unit, which its programme may then give."""
    try:
        body = msgspec.json.decode(text, type=_Body)
    except msgspec.ValidationError:
        return False
    types = {payload.type for each in body.intervals or () for payload in each.payloads}
    return any(KINDS[each][0] == "power" and not body.units_of(each) for each in types & KINDS.keys())


def _timings(body: _Body) -> list[list[_Span]]:
    """The event's intervals, unless it has none or is cancelled.

    The standard leaves open whether a start of "now" is when an event was made or changed, so both hold.
    """
    usual, periods = (
        body.interval_period or _Period(),
        [each.interval_period for each in body.intervals or ()],
    )
    cancelled = [each for each in periods if each and each.cancels]
    if usual.cancels or len(cancelled) == len(periods):
        return []
    if start := _time((periods[0] or _Period()).start) or _time(usual.start):
        starts = [start]
    else:
        times = body.created_date_time, body.modification_date_time or body.created_date_time
        starts = list(dict.fromkeys(filter(None, (_time(each and str(each)) for each in times))))
    if not starts:
        raise Unusable("`intervalPeriod`: it has no start")
    if cancelled or (not start and _is_zero(body.duration)):
        raise Unusable(
            "`duration`: a length of zero may cancel it, or be the default; give a start or a length"
        )
    return [list(_spans(body, each)) for each in starts]


def _end_s(body: _Body, spans: list[_Span]) -> float:
    if not body.length:
        return max(span.end_s for span in spans)
    first_s, _, zone, _ = min(spans, key=lambda span: span.start_s)
    return end_after(first_s, body.length, zone)


def _limits_from(
    body: _Body, units: dict[str, list[str]], spans: list[_Span], now_s: float
) -> tuple[list[Limit], str]:
    """An event's limits in these intervals, and a sentence on any payloads that state none."""
    first_s, last_s = min(span.start_s for span in spans), max(span.end_s for span in spans)
    if has_ended(end_s := _end_s(body, spans), now_s):
        return [], ""
    by_type = defaultdict[str, list[Limit]](list)
    for span in spans:
        for payload in (each for each in span.payloads if each.type in KINDS and each.values):
            by_type[payload.type] += _limits(payload, units[payload.type], span)
    refuse_too_many(by_type.values())
    payloads = (each for span in spans for each in span.payloads)
    found = ", ".join(sorted({each.type for each in payloads if each.type not in KINDS or not each.values}))
    unread = found and f"`payloads`: found {found}; expected values of {', '.join(KINDS)}"
    if body.length:
        by_type.update(
            {name: _repeated(own, first_s, last_s - first_s, end_s, now_s) for name, own in by_type.items()}
        )
    limits = [limit for own in by_type.values() for limit in own]
    if end_s == math.inf and any(each.start_s == math.inf for each in limits):
        unread = unread or "`duration`: a value follows one that has no end, so it never begins"
    return limits, unread


def _spans(body: _Body, written: datetime) -> Iterator[_Span]:
    """Each interval, from this start. One with no start follows the last, and one of no length has no end."""
    usual, end_s = body.interval_period or _Period(), written.timestamp()
    for interval in body.intervals or ():
        own, start_s = interval.interval_period or _Period(), end_s
        if start := _time(own.start):
            written, start_s = start, start.timestamp()
        if not (own.duration or usual.duration):
            raise Unusable("`intervalPeriod`: an interval has no duration")
        length = _stated(own.duration) or _stated(usual.duration)
        end_s = end_after(start_s, length, written.tzinfo) if length else math.inf
        yield _Span(start_s, end_s, written.tzinfo, interval.payloads)


def _limits(payload: _Values, units: list[str], span: _Span) -> Iterator[Limit]:
    """A payload's limits. Several values divide its interval evenly."""
    (kind, direction, is_default), (start_s, end_s, *_) = KINDS[payload.type], span
    if kind == "power" and (other := next((each for each in units if each.upper() != "KW"), "")):
        raise Unusable(f"`units`: found {other}; expected KW")
    values = msgspec.convert(payload.values, list[float])
    length_s = end_s - start_s if end_s < math.inf else math.inf
    starts_s = [start_s + (part and length_s * part / len(values)) for part in range(len(values))]
    for value, from_s, to_s in zip(values, starts_s, [*starts_s[1:], end_s], strict=True):
        yield Limit(kind, from_s, to_s, value, bool(units), (), direction, is_default)


def _repeated(limits: list[Limit], first_s: float, cycle_s: float, end_s: float, now_s: float) -> list[Limit]:
    """The limits again in each cycle until `end_s`, but for cycles that are over or far ahead."""
    days_that_fit = min((MOST_LIMITS // len(limits) - 1) * cycle_s / DAY_S, 1 + REPEATED_DAYS)
    until_s = min(end_s, (now_s // DAY_S + max(2, days_that_fit // 1)) * DAY_S)
    cycles = range(
        max(int((now_s - first_s) // cycle_s), 0), max(math.ceil((until_s - first_s) / cycle_s), 1)
    )
    if len(cycles) * len(limits) > MOST_REPEATED:
        raise Unusable(f"its repeats make more than {MOST_REPEATED} intervals in two days")
    shifts_s = [cycle and cycle * cycle_s for cycle in cycles]
    return [
        each._replace(start_s=each.start_s + shift_s, end_s=min(each.end_s + shift_s, end_s))
        for shift_s in shifts_s
        for each in limits
    ]


def _is_zero(duration: str | None) -> bool:
    return bool(duration) and end_after(0.0, duration or "") == 0


def _stated(duration: str | None) -> str | None:
    """A length, unless it is the schema's default of zero, which some servers fill in."""
    return None if _is_zero(duration) else duration


def _time(text: str | None) -> datetime | None:
    return None if not text or text.startswith(AT_ONCE) else parse_time(text)
