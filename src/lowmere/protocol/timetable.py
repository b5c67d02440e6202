"""When a cluster's rounds start. A farm is told as it joins, and checks messages against it."""

from typing import NamedTuple

from lowmere.grid.time import MAX_SKEW_S


class Timetable(NamedTuple):
    epoch_s: float  # when round 1 starts
    round_s: float

    def start_of(self, round: int) -> float:
        return self.epoch_s + (round - 1) * self.round_s

    def earliest_round(self, now_s: float) -> int:
        """The lowest round that can be in progress, if `now_s` is within the allowed skew of true."""
        return self.round_at(now_s - MAX_SKEW_S)

    def latest_round(self, now_s: float) -> int:
        """The highest such round. Any later one is from the future."""
        return self.round_at(now_s + MAX_SKEW_S)

    def round_at(self, unix_s: float) -> int:
        return int((unix_s - self.epoch_s) // self.round_s) + 1
