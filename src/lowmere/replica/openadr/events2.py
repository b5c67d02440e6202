"""Reading an OpenADR 2.0b event, as OpenLEADR has parsed it."""

import math
from collections.abc import Iterator
from datetime import datetime, timedelta
from typing import Any

import msgspec
from msgspec import Struct

from lowmere.replica.openadr.events import Kind, Limit, Request, Unusable

KINDS: dict[tuple[str, str], Kind] = {  # by a signal's name and type
    ("LOAD_DISPATCH", "setpoint"): "power",
    ("LOAD_CONTROL", "x-loadControlCapacity"): "fraction",
    ("SIMPLE", "level"): "level",
}
KW_PER_UNIT = {"none": 1e-3, "k": 1.0, "M": 1e3, "G": 1e6}  # by the SI scale code of a power in W


class _Interval(Struct):
    signal_payload: float
    duration: timedelta | None = None


class _Measurement(Struct):
    name: str
    scale: str = "none"


class _Signal(Struct):
    signal_name: str
    signal_type: str
    intervals: list[_Interval]
    measurement: _Measurement | None = None
    targets: list[dict[str, Any]] = []


class _Signals(Struct):
    """The form that an event's signals take when it also has a baseline."""

    event_signals: list[_Signal]


class _Period(Struct):
    dtstart: datetime
    duration: timedelta


class _Descriptor(Struct):
    event_status: str
    test_event: bool = False


class _Body(Struct):
    event_descriptor: _Descriptor
    active_period: _Period
    event_signals: list[_Signal] | _Signals
    targets: list[dict[str, Any]] = []


def read_event(parsed: object, now_s: float) -> Request:
    """What an event asks for: nothing if it is a test, or is over. Raises Unusable or a ValidationError."""
    body = msgspec.convert(parsed, _Body, strict=False)
    if body.event_descriptor.test_event or body.event_descriptor.event_status in ("cancelled", "completed"):
        return Request()
    signals = body.event_signals
    signals = signals.event_signals if isinstance(signals, _Signals) else signals
    found = ", ".join(" ".join(name) for name in map(_name, signals) if name not in KINDS)
    unread = (
        found
        and f"`signalName` and `signalType`: found {found}; expected {' or '.join(map(' '.join, KINDS))}"
    )
    limits = [
        limit for each in signals if _name(each) in KINDS for limit in _limits(body.active_period, each)
    ]
    return Request(_resources(body.targets), limits, "resourceID", "signalPayload", unread)


def _resources(targets: list[dict[str, Any]]) -> tuple[str, ...]:
    return tuple(str(each["resource_id"]) for each in targets if "resource_id" in each)


def _name(signal: _Signal) -> tuple[str, str]:
    return signal.signal_name.upper(), signal.signal_type


def _limits(period: _Period, signal: _Signal) -> Iterator[Limit]:
    """One for each of the signal's intervals. No length is no end."""
    kind, start_s = KINDS[_name(signal)], period.dtstart.timestamp()
    scale = _kw_per_unit(signal.measurement) if kind == "power" else 1.0
    for each in signal.intervals:
        length_s = (period.duration if each.duration is None else each.duration).total_seconds()
        if length_s < 0:
            raise Unusable(f"`duration`: found {length_s:g} s; expected 0 or more")
        end_s = start_s + (length_s or math.inf)
        yield Limit(
            kind,
            start_s,
            end_s,
            scale * each.signal_payload,
            bool(signal.measurement),
            _resources(signal.targets),
        )
        start_s += length_s


def _kw_per_unit(measurement: _Measurement | None) -> float:
    if measurement is None:
        return 1.0
    if measurement.name != "powerReal" or measurement.scale not in KW_PER_UNIT:
        found = f"{measurement.name} with scale {measurement.scale}"
        raise Unusable(f"`itemBase`: found {found}; expected powerReal in W, kW, MW or GW")
    return KW_PER_UNIT[measurement.scale]
