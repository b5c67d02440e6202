"""OpenADR events of any version, and the temporary caps that they mean. Nothing here does I/O."""

import math
from collections.abc import Callable, Mapping, Sequence
from typing import Literal, NamedTuple

import msgspec

from lowmere.core.grid.plausibility import temporary_cap_doubts
from lowmere.core.grid.site import MAX_AMOUNT
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.replica.api.new_caps import LEAST_CAP_KW, NO_END
from lowmere.replica.config import OpenAdrConfig
from lowmere.runtime.clock import INTERVAL_S

MOST_LIMITS = 2000  # in one event
DEADLINE_S = USUAL_POLL_S = 10.0

# The most kW that may be drawn; a fraction of the feeder's usual cap; or a level from 0 to 3.
Kind = Literal["power", "fraction", "level"]


class Limit(NamedTuple):
    """One value of an event, and when it holds."""

    kind: Kind
    start_s: float
    end_s: float
    value: float
    has_unit: bool
    resources: tuple[str, ...] = ()  # if it is for only some of the event's


class Request(NamedTuple):
    """What an event asks for."""

    resources: Sequence[str] = ()  # With none, it is for every feeder.
    limits: Sequence[Limit] = ()
    resources_field: str = ""  # as its version calls them, for messages
    value_field: str = ""
    unread: str = ""  # a sentence about any part of it that states no cap in a known way
    # Such as areas, by type. Those of a type count as resources if one of them names a feeder.
    other_targets: Sequence[Sequence[str]] = ()


class Unusable(Exception):
    """The event can't be made into caps. The message says why."""


class Event(NamedTuple):
    """One event in the server's list."""

    event_id: str
    read: Callable[[float], Request]  # given the time
    modification: int = 0
    wants_answer: bool = False


class ServerFailure(Exception):
    """The server could not be reached, or its answer could not be used."""


class EventList(NamedTuple):
    """All the events that the server has for this client. Any other is cancelled."""

    request_id: str
    events: list[Event]
    doubt: str = ""  # why it may lack some. It then cancels none.


class EventCaps(NamedTuple):
    """What an event asks for. With a `problem`, there may be more that it meant."""

    caps: dict[str, list[TemporaryCap]]  # by feeder; not yet `announced`
    problem: str = ""
    is_read: bool = True  # If not, a limit of its is not known, so the caps that it had before stay.


def caps_of(event: Event, usual_kw: Mapping[str, float], config: OpenAdrConfig, now_s: float) -> EventCaps:
    """The caps that an event asks for, widened to quarter-hours. `usual_kw` is each feeder's own cap."""
    try:
        request, caps = event.read(now_s), dict[str, list[TemporaryCap]]()
        problem, is_placed, bad_value = request.unread, False, ""
        for limit in _usable(request.limits, config):
            feeders, unknown = _targeted(limit, request, list(usual_kw), config)
            problem, is_placed = problem or unknown, is_placed or bool(feeders)
            for name in feeders:
                try:
                    cap_kw = _cap_kw(limit, request.value_field, usual_kw[name], config)
                except Unusable as error:
                    bad_value = bad_value or str(error)
                    continue
                if limit.kind == "power" or cap_kw < usual_kw[name]:  # The usual cap may rise past a power.
                    caps.setdefault(name, []).append(_widened(limit, cap_kw, event.event_id))
    except (Unusable, msgspec.ValidationError) as error:
        return EventCaps({}, str(error).replace("`$.", "`"), is_read=False)
    is_lifted = bool(request.limits) and all(
        each.kind == "level" and not each.value for each in request.limits
    )
    return EventCaps(caps, bad_value or problem, not bad_value and (is_placed or is_lifted or not problem))


def _usable(limits: Sequence[Limit], config: OpenAdrConfig) -> list[Limit]:
    """Servers send a level as a summary of exact figures, so it counts only if they leave a gap in it."""
    if len(limits) > MOST_LIMITS:
        raise Unusable(f"it has more than {MOST_LIMITS} intervals")
    lasting = [each for each in limits if each.end_s > each.start_s]
    exact = [each for each in lasting if each.kind != "level"]
    levels = [
        each for each in lasting if each.kind == "level" and each.value and not _is_covered(each, exact)
    ]
    if levels and not config.simple_levels:
        raise Unusable("it has only a SIMPLE level, and `openadr.simple_levels` is not set")
    return exact + levels


def _is_covered(level: Limit, exact: list[Limit]) -> bool:
    until_s = level.start_s
    for each in sorted(exact, key=lambda each: each.start_s):
        if each.start_s <= until_s and each.resources in ((), level.resources):
            until_s = max(until_s, each.end_s)
    return until_s >= level.end_s


def _widened(limit: Limit, cap_kw: float, event_id: str) -> TemporaryCap:
    start, end = int(limit.start_s // INTERVAL_S), math.ceil(min(limit.end_s / INTERVAL_S, NO_END))
    return TemporaryCap(start, end, cap_kw, 0, event_id, widened_s=max(end * INTERVAL_S - limit.end_s, 0.0))


def _targeted(
    limit: Limit, request: Request, known: list[str], config: OpenAdrConfig
) -> tuple[list[str], str]:
    """The feeders that a limit is for, and a sentence about any resource that is not one."""
    field = request.resources_field
    places = (
        kind for kind in request.other_targets if any(config.resources.get(e, e) in known for e in kind)
    )
    named = [each for kind in places for each in kind]
    if not (resources := limit.resources or [*request.resources, *named]):
        if len(known) > 1 and limit.kind == "power":
            raise Unusable(f"`{field}` is missing, so its power may be for any of {len(known)} feeders")
        return known, ""
    feeders = {each: config.resources.get(each, each) for each in resources}
    unknown = ", ".join(each for each, feeder_id in feeders.items() if feeder_id not in known)
    problem = unknown and f"`{field}`: found {unknown}; expected a feeder, or one in `openadr.resources`"
    return [each for each in known if each in feeders.values()], problem


def _cap_kw(limit: Limit, field: str, usual_kw: float, config: OpenAdrConfig) -> float:
    if not 0 <= (value := limit.value) < math.inf:
        raise Unusable(f"`{field}`: found {value:g}; expected 0 or more, since an event caps only import")
    if limit.kind == "power":
        cap_kw = value
        if not limit.has_unit and (doubt := next(temporary_cap_doubts(cap_kw, usual_kw), None)):
            raise Unusable(f"`{field}` has no unit, so it is taken as kW: {doubt.sentence}")
    elif limit.kind == "fraction":
        if value > 1:
            raise Unusable(f"`{field}`: found {value:g}; expected a fraction from 0 to 1")
        cap_kw = value * usual_kw
    elif value in (0, 1, 2, 3):
        cap_kw = (1.0, *(config.simple_levels or ()))[int(value)] * usual_kw
    else:
        raise Unusable(f"`{field}`: found {value:g}; expected a level of 0, 1, 2 or 3")
    return min(max(cap_kw, LEAST_CAP_KW), MAX_AMOUNT)
