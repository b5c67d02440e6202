"""Times and lengths of time, as every version of OpenADR writes them."""

import math
from datetime import UTC, datetime, tzinfo
from functools import lru_cache

import msgspec
from isodate import parse_duration

from lowmere.replica.openadr.events import Unusable
from lowmere.runtime.clock import INTERVAL_S

_length_of = lru_cache(maxsize=256)(parse_duration)  # Most of an event's intervals have the same.


def parse_time(text: str) -> datetime:
    """An RFC 3339 time, with its offset. Raises Unusable or a ValidationError."""
    if not (time := msgspec.convert(text, datetime)).tzinfo:
        raise Unusable(f"`start`: found {text}; expected a time with its offset")
    return time


def end_after(start_s: float, duration: str, zone: tzinfo | None = UTC) -> float:
    """The end of an ISO 8601 duration from `start_s`, with months by the date in `zone`. Raises Unusable."""
    try:
        if start_s == math.inf or getattr(length := _length_of(duration), "years", 0) >= 1000:
            return math.inf  # The standard writes it as P9999Y.
        end_s: float = (datetime.fromtimestamp(start_s, zone) + length).timestamp()
    except (ValueError, OverflowError):
        end_s = -math.inf
    if end_s < start_s:
        raise Unusable(f"`duration`: found {duration}; expected a length of time, such as PT15M")
    return end_s


def has_ended(end_s: float, now_s: float) -> bool:
    """Whether an event with this end can no longer cap any quarter-hour."""
    return end_s <= now_s - now_s % INTERVAL_S


def in_words(start_s: float, end_s: float) -> str:
    """A span of time, for a message."""
    start = f"{datetime.fromtimestamp(start_s, UTC):%F %T}"
    if end_s == math.inf:
        return f"{start} UTC with no end"
    return f"{start} to {datetime.fromtimestamp(end_s, UTC):%F %T} UTC"
