"""Reading OpenADR 2.0b events from XML that has passed the standard's schema. Every ID stays text."""

import math
from collections.abc import Iterator
from functools import partial
from itertools import chain
from xml.etree.ElementTree import Element

from lowmere.replica.openadr.events import Event, EventList, Kind, Limit, Request, Unusable, refuse_too_many
from lowmere.replica.openadr.times import end_after, has_ended, in_words, parse_time

KINDS: dict[tuple[str, str], Kind] = {  # by a signal's name and type
    ("LOAD_DISPATCH", "setpoint"): "power",
    ("LOAD_CONTROL", "x-loadControlCapacity"): "fraction",
    ("SIMPLE", "level"): "level",
}
KW_PER_UNIT = {"none": 1e-3, "k": 1.0, "M": 1e3, "G": 1e6}  # by the SI scale code of a power in W
# Any other element of a signal is its unit.
SIGNAL_ELEMENTS = "intervals", "eiTarget", "signalName", "signalType", "signalID", "currentValue"


def tag_of(element: Element) -> str:
    """An element's name, without its namespace."""
    return element.tag.rpartition("}")[2]


def elements_at(element: Element, path: str) -> list[Element]:
    """The elements at a path such as `intervals/interval`, in any namespace."""
    return element.findall("/".join(f"{{*}}{name}" for name in path.split("/")))


def text_at(element: Element, path: str) -> str:
    """The text of the first element at this path; empty if there is none."""
    return next(((each.text or "").strip() for each in elements_at(element, path)), "")


def read_list(message: Element) -> EventList:
    """The events of an `oadrDistributeEvent`."""
    events = [
        Event(
            text_at(event, "eventDescriptor/eventID"),
            partial(read_event, event),
            int(text_at(event, "eventDescriptor/modificationNumber")),
            text_at(listed, "oadrResponseRequired") == "always",
        )
        for listed in elements_at(message, "oadrEvent")
        for event in elements_at(listed, "eiEvent")
    ]
    return EventList(text_at(message, "requestID"), events)


def read_event(event: Element, now_s: float) -> Request:
    """What an event asks for: nothing if it is a test, or is over. Raises Unusable or a ValidationError."""
    is_test = text_at(event, "eventDescriptor/testEvent").lower() not in ("", "false", "0")
    if is_test or text_at(event, "eventDescriptor/eventStatus") in ("cancelled", "completed"):
        return Request()
    (period,) = elements_at(event, "eiActivePeriod/properties")
    signals = elements_at(event, "eiEventSignals/eiEventSignal")
    active = _span(period, math.nan, "")
    spans = [list(_spans(period, each)) for each in signals]
    if all(has_ended(end_s, now_s) for _, end_s in chain([active], *spans)):
        return Request()
    by_signal = [list(_limits(period, each)) for each in signals if _name(each) in KINDS]
    refuse_too_many(by_signal)
    limits = list(chain(*by_signal))
    unread = _unknown_signals(signals) or _mismatch(active, spans)
    return Request(_resources(event), limits, "resourceID", "signalPayload", unread)


def _unknown_signals(signals: list[Element]) -> str:
    found = ", ".join(" ".join(name) for name in map(_name, signals) if name not in KINDS)
    expected = " or ".join(map(" ".join, KINDS))
    return found and f"`signalName` and `signalType`: found {found}; expected {expected}"


def _mismatch(active: tuple[float, float], spans: list[list[tuple[float, float]]]) -> str:
    """A sentence if the active period is not that of the signals' intervals, with or without their gaps."""
    covered = min(start_s for start_s, _ in chain(*spans)), max(end_s for _, end_s in chain(*spans))
    ends_s = [covered[1], *(covered[0] + sum(end_s - start_s for start_s, end_s in each) for each in spans)]
    is_same = partial(math.isclose, rel_tol=0, abs_tol=1)
    if is_same(active[0], covered[0]) and any(is_same(active[1], end_s) for end_s in ends_s):
        return ""
    return f"`eiActivePeriod`: found {in_words(*active)}; expected its intervals' {in_words(*covered)}"


def _resources(targeted: Element) -> tuple[str, ...]:
    return tuple((each.text or "").strip() for each in elements_at(targeted, "eiTarget/resourceID"))


def _name(signal: Element) -> tuple[str, str]:
    return text_at(signal, "signalName").upper(), text_at(signal, "signalType")


def _span(timed: Element, usual_start_s: float, usual_duration: str) -> tuple[float, float]:
    """The start and end of an active period or an interval. No length is no end."""
    start = text_at(timed, "dtstart/date-time")
    start_s = parse_time(start).timestamp() if start else usual_start_s
    duration = text_at(timed, "duration/duration") or usual_duration
    end_s = start_s if duration in ("P", "PT") else end_after(start_s, duration)
    return start_s, end_s if end_s > start_s else math.inf


def _spans(period: Element, signal: Element) -> Iterator[tuple[float, float]]:
    """The start and end of each of a signal's intervals. One with no start follows the last."""
    next_s, _ = _span(period, math.nan, "")
    for interval in elements_at(signal, "intervals/interval"):
        start_s, end_s = _span(interval, next_s, text_at(period, "duration/duration"))
        yield start_s, end_s
        next_s = end_s if end_s < math.inf else start_s


def _limits(period: Element, signal: Element) -> Iterator[Limit]:
    kind = KINDS[_name(signal)]
    unit = next((each for each in elements_at(signal, "*") if tag_of(each) not in SIGNAL_ELEMENTS), None)
    scale = _kw_per_unit(unit) if kind == "power" and unit is not None else 1.0
    for interval, span in zip(elements_at(signal, "intervals/interval"), _spans(period, signal), strict=True):
        if len(values := elements_at(interval, "signalPayload/payloadFloat/value")) != 1:
            raise Unusable(f"`signalPayload`: found {len(values)} numbers in an interval; expected one")
        yield Limit(kind, *span, scale * float(values[0].text or ""), unit is not None, _resources(signal))


def _kw_per_unit(unit: Element) -> float:
    scale = text_at(unit, "siScaleCode") or "none"
    if tag_of(unit) != "powerReal" or scale not in KW_PER_UNIT:
        found = f"{tag_of(unit)} with scale {scale}"
        raise Unusable(f"`itemBase`: found {found}; expected powerReal in W, kW, MW or GW")
    return KW_PER_UNIT[scale]
