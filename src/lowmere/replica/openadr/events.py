"""OpenADR events of any version, and the limits that they put on each place. Nothing here does I/O."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Literal, NamedTuple

import msgspec
import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.cap_schedule import Direction
from lowmere.core.grid.plausibility import temporary_cap_doubts
from lowmere.core.grid.site import MAX_AMOUNT
from lowmere.replica.api.new_caps import LEAST_CAP_KW
from lowmere.replica.config import OpenAdrConfig
from lowmere.replica.openadr.targets import Network, Place

MOST_LIMITS = 2000  # in one signal or type of payload, as the event states them
DEADLINE_S = USUAL_POLL_S = 10.0

# The most kW that may flow; a fraction of the usual cap; or a level from 0 to 3.
Kind = Literal["power", "fraction", "level"]


class Limit(NamedTuple):
    """One value of an event, and when it holds."""

    kind: Kind
    start_s: float
    end_s: float
    value: float
    has_unit: bool
    resources: tuple[str, ...] = ()  # if it is for only some of the event's
    direction: Direction = "import"
    is_default: bool = False  # It holds only at times for which no other limit is given.


class Request(NamedTuple):
    """What an event asks for."""

    resources: Sequence[str] = ()  # With none, it is for every feeder.
    limits: Sequence[Limit] = ()
    resources_field: str = ""  # as its version calls them, for messages
    value_field: str = ""
    unread: str = ""  # a sentence about any part of it that states no cap in a known way
    # Such as areas, by type. Those of a type count as resources if one of them names a place.
    other_targets: Sequence[Sequence[str]] = ()
    priority: float = math.inf  # The lowest number comes first.
    sure_until_s: float = math.inf  # Later, it holds by only one reading of its start.


class Unusable(Exception):
    """The event can't be made into caps. The message says why."""


class Event(NamedTuple):
    """One event in the server's list."""

    event_id: str
    read: Callable[[float], Request]  # given the time
    modification: int = 0
    wants_answer: bool = False
    digest: bytes = b""  # If given, an event with the same one reads the same for the rest of the UTC day.


class ServerFailure(Exception):
    """The server could not be reached, or its answer could not be used."""


class EventList(NamedTuple):
    """All the events that the server has for this client. Any other is cancelled."""

    request_id: str
    events: list[Event]
    doubt: str = ""  # why it may lack some. It then cancels none.


@dataclass(frozen=True, eq=False, slots=True)
class Series:
    """One event's limits on one place, in one direction."""

    event_id: str
    place: Place
    direction: Direction
    rank: tuple[bool, float]  # At each time, only the series of the lowest rank hold.
    spans: Floats  # in rows: the start and the end in s, and the kW
    overrides_until_s: float  # From then on it only lowers. A level or a fraction never does more.


class Reading(NamedTuple):
    """What an event asks for. With a `problem`, there may be more that it meant."""

    series: list[Series]
    problem: str = ""
    is_read: bool = True  # If not, a limit of its is not known, so the caps that it had before stay.


def reading_of(event: Event, network: Network, config: OpenAdrConfig, now_s: float) -> Reading:
    """The limits that an event puts on each place."""
    spans = defaultdict[tuple[Place, Direction, bool, float], list[tuple[float, float, float]]](list)
    try:
        request = event.read(now_s)
        problem, is_placed, bad_value = request.unread, False, ""
        for limits in _alike(_usable(request.limits, config)):
            places, unknown = _targeted(first := limits[0], request, network)
            problem, is_placed = problem or unknown, is_placed or bool(places)
            until_s = request.sure_until_s if first.kind == "power" else -math.inf
            for place in places:
                if obstacle := _obstacle(place, first.direction):
                    problem = problem or obstacle
                    continue
                found, flaw = _spans(limits, request.value_field, place, config)
                spans[place, first.direction, first.is_default, until_s] += found
                bad_value, lowest_kw = bad_value or flaw, min((kw for *_, kw in found), default=None)
                if lowest_kw is not None:  # It is stored all the same, since most of it may be held.
                    problem = problem or place.holders.why_unheld(first.direction, lowest_kw).rstrip(".")
    except (Unusable, msgspec.ValidationError) as error:
        return Reading([], str(error).replace("`$.", "`"), is_read=False)
    series = [
        Series(event.event_id, place, direction, (is_default, request.priority), np.array(own), until_s)
        for (place, direction, is_default, until_s), own in spans.items()
        if own
    ]
    is_lifted = bool(request.limits) and all(
        each.kind == "level" and not each.value for each in request.limits
    )
    return Reading(series, bad_value or problem, not bad_value and (is_placed or is_lifted or not problem))


def refuse_too_many(signals: Iterable[Sequence[Limit]]) -> None:
    """Raises Unusable if any signal of an event has more than MOST_LIMITS."""
    if any(len(each) > MOST_LIMITS for each in signals):
        raise Unusable(f"it has more than {MOST_LIMITS} intervals")


def _usable(limits: Sequence[Limit], config: OpenAdrConfig) -> list[Limit]:
    """Servers send a level as a summary of exact figures, so it counts only if they leave a gap in it."""
    lasting = [each for each in limits if each.end_s > each.start_s]
    exact = [each for each in lasting if each.kind != "level"]
    imports = [each for each in exact if each.direction == "import" and not each.is_default]
    levels = [
        each for each in lasting if each.kind == "level" and each.value and not _is_covered(each, imports)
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


def _alike(limits: Sequence[Limit]) -> Iterator[list[Limit]]:
    """The limits, in groups that differ only in their times and values."""
    groups = defaultdict[object, list[Limit]](list)
    for each in limits:
        groups[each.kind, each.resources, each.direction, each.is_default].append(each)
    yield from groups.values()


def _targeted(limit: Limit, request: Request, network: Network) -> tuple[list[Place], str]:
    """The places that a limit is for, and a sentence about any resource that is not one."""
    field = request.resources_field
    named = [each for kind in request.other_targets if any(map(network.named, kind)) for each in kind]
    if not (resources := limit.resources or [*request.resources, *named]):
        if (count := len(network.feeders)) > 1 and limit.kind == "power":
            raise Unusable(f"`{field}` is missing, so its power may be for any of {count} feeders")
        return network.feeders, ""
    found = {each: network.named(each) for each in resources}
    unknown = ", ".join(each for each, places in found.items() if len(places) != 1)
    expected = "the id of one feeder, branch or site, or a name in `openadr.resources`"
    places = dict.fromkeys(places[0] for places in found.values() if len(places) == 1)
    return list(places), unknown and f"`{field}`: found {unknown}; expected {expected}"


def _obstacle(place: Place, direction: Direction) -> str:
    """Why no such cap can be stored; empty if one can."""
    if place.usual_kw(direction) is None:
        return (
            f"feeder {place.name} has no export cap to lower; set one with `lowmere feeders set-export-cap`"
        )
    if not place.is_installed:
        return f"site {place.name} has no controller, so nothing would hold its limit"
    return ""


def _spans(
    limits: Sequence[Limit], field: str, place: Place, config: OpenAdrConfig
) -> tuple[list[tuple[float, float, float]], str]:
    """Those of these like limits that are caps on this place, and a sentence about any bad value."""
    spans, flaw, direction = list[tuple[float, float, float]](), "", limits[0].direction
    usual_kw = place.usual_kw(direction) or 0.0
    least_kw = LEAST_CAP_KW if direction == "import" and not place.site_id else 0.0
    for limit in limits:
        try:
            cap_kw = min(max(_cap_kw(limit, field, usual_kw, config), least_kw), MAX_AMOUNT)
        except Unusable as error:
            flaw = flaw or str(error)
            continue
        if limit.kind == "power" or cap_kw < usual_kw:  # The usual cap may rise past a power.
            spans.append((limit.start_s, limit.end_s, cap_kw))
    return spans, flaw


def _cap_kw(limit: Limit, field: str, usual_kw: float, config: OpenAdrConfig) -> float:
    if not 0 <= (value := limit.value) < math.inf:
        raise Unusable(f"`{field}`: found {value:g}; expected a limit of 0 or more")
    if limit.kind == "power":
        if not limit.has_unit and usual_kw and (doubt := next(temporary_cap_doubts(value, usual_kw), None)):
            raise Unusable(f"`{field}` has no unit, so it is taken as kW: {doubt.sentence}")
        return value
    if limit.kind == "fraction":
        if value > 1:
            raise Unusable(f"`{field}`: found {value:g}; expected a fraction from 0 to 1")
        return value * usual_kw
    if value not in (0, 1, 2, 3):
        raise Unusable(f"`{field}`: found {value:g}; expected a level of 0, 1, 2 or 3")
    return (1.0, *(config.simple_levels or ()))[int(value)] * usual_kw
