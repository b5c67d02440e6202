"""OpenADR events, and the temporary caps that they mean. Nothing here does I/O."""

import math
from collections.abc import Iterator, Mapping, Sequence
from datetime import datetime, timedelta
from typing import Any, NamedTuple

import msgspec
from msgspec import Struct

from lowmere.core.grid.plausibility import temporary_cap_doubts
from lowmere.core.protocol.settings import TemporaryCap
from lowmere.replica.api.caps import NO_END
from lowmere.replica.coordinator.config import OpenAdrConfig
from lowmere.runtime.clock import INTERVAL_S

SETPOINT = "LOAD_DISPATCH", "setpoint"  # the most that may be drawn
FRACTION = "LOAD_CONTROL", "x-loadControlCapacity"  # of the feeder's usual cap
LEVEL = "SIMPLE", "level"  # 0 to 3
KW_PER_UNIT = {"none": 1e-3, "k": 1.0, "M": 1e3, "G": 1e6}  # by the SI scale code of a power in W
LEAST_CAP_KW = 1.0  # A cap of 0 is taken as this, since shares and signals are fractions of the cap.


class Event(NamedTuple):
    """One event in the server's list."""

    event_id: str
    modification: int
    wants_answer: bool
    body: Mapping[str, Any]  # as OpenLEADR parsed it


class EventCaps(NamedTuple):
    """What an event asks for. With a `problem`, there may be more that it meant."""

    caps: dict[str, list[TemporaryCap]]  # by feeder; not yet `announced`
    problem: str = ""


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


class _Unusable(Exception):
    """The event can't be made into caps. The message says why."""


def caps_of(event: Event, usual_kw: Mapping[str, float], config: OpenAdrConfig) -> EventCaps:
    """The caps that an event asks for. `usual_kw` is each feeder's own cap.

    A test, and an event that is cancelled or complete, ask for none.
    """
    try:
        body = msgspec.convert(event.body, _Body, strict=False)
        descriptor = body.event_descriptor
        if descriptor.test_event or descriptor.event_status in ("cancelled", "completed"):
            return EventCaps({})
        signals = _usable_signals(body, config)
        feeders, problem = _targeted(body, signals, list(usual_kw), config)
        caps = {
            feeder_id: [
                TemporaryCap(start, end, cap_kw, 0, event.event_id)
                for signal in signals
                for start, end, value in _spans(body.active_period, signal.intervals)
                if (cap_kw := _cap_kw(signal, value, usual_kw[feeder_id], config)) < usual_kw[feeder_id]
            ]
            for feeder_id in feeders
        }
    except (_Unusable, msgspec.ValidationError) as error:
        return EventCaps({}, str(error).replace("`$.", "`"))
    return EventCaps(caps, problem)


def _kind(signal: _Signal) -> tuple[str, str]:
    return signal.signal_name.upper(), signal.signal_type


def _usable_signals(body: _Body, config: OpenAdrConfig) -> list[_Signal]:
    """The signals that state a cap. A SIMPLE level counts only alone, since servers send it as a summary."""
    signals = body.event_signals
    signals = signals.event_signals if isinstance(signals, _Signals) else signals
    if exact := [each for each in signals if _kind(each) in (SETPOINT, FRACTION)]:
        return exact
    if not (levels := [each for each in signals if _kind(each) == LEVEL]):
        found = ", ".join(" ".join(_kind(each)) for each in signals)
        expected = " or ".join(" ".join(each) for each in (SETPOINT, FRACTION, LEVEL))
        raise _Unusable(f"`signalName` and `signalType`: found {found}; expected {expected}")
    if not config.simple_levels:
        raise _Unusable("it has only a SIMPLE level, and `openadr.simple_levels` is not set")
    return levels


def _targeted(
    body: _Body, signals: Sequence[_Signal], known: list[str], config: OpenAdrConfig
) -> tuple[list[str], str]:
    """The feeders that an event is for, and a sentence about any resource that is not one."""
    resources = [str(each["resource_id"]) for each in body.targets if "resource_id" in each]
    if not resources:
        if len(known) > 1 and any(_kind(each) == SETPOINT for each in signals):
            raise _Unusable(f"`resourceID` is missing, so its power may be for any of {len(known)} feeders")
        return known, ""
    feeders = {each: config.resources.get(each, each) for each in resources}
    unknown = ", ".join(each for each, feeder_id in feeders.items() if feeder_id not in known)
    problem = unknown and f"`resourceID`: found {unknown}; expected a feeder, or one in `openadr.resources`"
    return [each for each in known if each in feeders.values()], problem


def _spans(period: _Period, intervals: Sequence[_Interval]) -> Iterator[tuple[int, int, float]]:
    """Each interval's start and end, widened to quarters of an hour, and its value. No length is no end."""
    start_s = period.dtstart.timestamp()
    for each in intervals:
        length_s = (period.duration if each.duration is None else each.duration).total_seconds()
        if length_s < 0:
            raise _Unusable(f"`duration`: found {length_s:g} s; expected 0 or more")
        end = math.ceil((start_s + length_s) / INTERVAL_S) if length_s else NO_END
        yield int(start_s // INTERVAL_S), min(end, NO_END), each.signal_payload
        start_s += length_s


def _cap_kw(signal: _Signal, value: float, usual_kw: float, config: OpenAdrConfig) -> float:
    if not 0 <= value < math.inf:
        raise _Unusable(f"`signalPayload`: found {value:g}; expected 0 or more, since only import is capped")
    if _kind(signal) == SETPOINT:
        cap_kw = value * _kw_per_unit(signal.measurement)
        if not signal.measurement and (doubt := next(temporary_cap_doubts(cap_kw, usual_kw), None)):
            raise _Unusable(f"`signalPayload` has no unit, so it is taken as kW: {doubt.sentence}")
    elif _kind(signal) == FRACTION:
        if value > 1:
            raise _Unusable(f"`signalPayload`: found {value:g}; expected a fraction from 0 to 1")
        cap_kw = value * usual_kw
    elif value in (0, 1, 2, 3):
        cap_kw = (1.0, *(config.simple_levels or ()))[int(value)] * usual_kw
    else:
        raise _Unusable(f"`signalPayload`: found {value:g}; expected a level of 0, 1, 2 or 3")
    return max(cap_kw, LEAST_CAP_KW)


def _kw_per_unit(measurement: _Measurement | None) -> float:
    if measurement is None:
        return 1.0
    if measurement.name != "powerReal" or measurement.scale not in KW_PER_UNIT:
        found = f"{measurement.name} with scale {measurement.scale}"
        raise _Unusable(f"`itemBase`: found {found}; expected powerReal in W, kW, MW or GW")
    return KW_PER_UNIT[measurement.scale]
