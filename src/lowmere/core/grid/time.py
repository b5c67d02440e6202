"""Intervals, rounds and the allowed clock skew. Unlike `lowmere.runtime.clock`, this never reads the time."""

from datetime import UTC, datetime
from typing import NamedTuple

INTERVAL_S = 900
# Machines whose clocks differ by more than this don't trust each other's idea of the time of day.
MAX_SKEW_S = 120.0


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
