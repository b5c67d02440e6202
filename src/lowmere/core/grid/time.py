"""Intervals, rounds, local time and the allowed clock skew. Nothing here reads a clock."""

from datetime import UTC, datetime
from typing import NamedTuple
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

INTERVAL_S = 900
CAP_STEP_S = 300  # Caps may change this often. Rounds, shares and plans go by the lowest in each interval.
CAP_STEPS = INTERVAL_S // CAP_STEP_S  # in an interval
NO_END = 2**31  # as the interval in which a cap ends
# Machines whose clocks differ by more than this don't trust each other's idea of the time of day.
MAX_SKEW_S = 120.0
_LAST_INTERVAL = 2**28  # in the year 9625


class Timetable(NamedTuple):
    """When a cluster's rounds start, in Unix seconds. A farm checks messages against it."""

    epoch_s: float  # when round 1 starts
    round_s: float

    def start_of(self, round: int) -> float:
        """When this round starts."""
        return self.epoch_s + (round - 1) * self.round_s

    def checked_by(self, round: int) -> float:
        """When this round's outcome can be counted on to have reached the farms."""
        return self.start_of(round) + self.round_s / 4

    def earliest_round(self, now_s: float) -> int:
        """The lowest round that can be in progress, if `now_s` is within the allowed skew of true."""
        return self.round_at(now_s - MAX_SKEW_S)

    def latest_round(self, now_s: float) -> int:
        """The highest such round. Any later one is from the future."""
        return self.round_at(now_s + MAX_SKEW_S)

    def round_at(self, unix_s: float) -> int:
        """The round that is in progress at this time."""
        return int((unix_s - self.epoch_s) // self.round_s) + 1


def time_at(interval: int) -> datetime:
    """The start of an interval, in UTC. Intervals count from the Unix epoch."""
    return datetime.fromtimestamp(interval * INTERVAL_S, UTC)


def checked_timezone(name: str) -> str:
    """The name, if it is a time zone's in the IANA database; else ValueError."""
    try:
        if name not in ("localtime", "posixrules"):  # These differ from one machine to the next.
            return ZoneInfo(name).key
    except (ZoneInfoNotFoundError, ValueError, OSError):
        pass
    raise ValueError(f"found {name[:80]!r}; expected a time zone such as Europe/Dublin or UTC")


def local_time(unix_s: float, timezone: str) -> datetime:
    """What a clock in that time zone shows at this time."""
    return datetime.fromtimestamp(unix_s, ZoneInfo(timezone))


def local_time_at(interval: int, timezone: str) -> datetime:
    """The start of an interval in that time zone. One that no `datetime` can hold counts as the nearest."""
    return local_time(min(max(interval, 0), _LAST_INTERVAL) * INTERVAL_S, timezone)
