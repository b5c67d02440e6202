"""How long a check waits for its last farms. Nothing here bears on safety: the rest are reserved for."""

import math
from collections.abc import Collection

NEARLY_ALL = 0.9  # of the farms that were asked; or all but one
LINGER_S = 0.75  # after that, at least. journal/the-last-farm.md has what other figures cost.
TAIL = 0.25  # and at least this part of the time that they took, since a large feeder's answers queue up
SLACK, FADING = 1.5, 0.8  # A farm's worst lag is allowed for with this margin, and fades so with each check.


class Stragglers:
    """Ends the wait soon after nearly all farms have answered, but waits on for those known to be slow.

    A silent farm so holds nobody up, and one on a slow line is left out only until its lag has been seen.
    """

    def __init__(self) -> None:
        self._lags_s: dict[str, float] = {}  # by which a farm's draws have come after nearly all others
        self._check = 0, 0  # the last one's round and attempt
        self._asked_s, self._nearly_all_s = 0.0, math.inf

    def begin(self, now: float, round: int, attempt: int) -> None:
        """Note that a check has been sent."""
        self._check, self._asked_s, self._nearly_all_s = (round, attempt), now, math.inf
        self._lags_s = {
            farm: FADING * lag_s for farm, lag_s in self._lags_s.items() if SLACK * lag_s > LINGER_S
        }

    def answered(self, now: float, site_id: str, round: int, attempt: int, longest_s: float) -> None:
        """Note a farm's draw, even if it is too late. A lag over `longest_s` is not worth waiting for."""
        if (round, attempt) == self._check and 0 < (lag_s := now - self._nearly_all_s) < longest_s:
            self._lags_s[site_id] = max(lag_s / FADING, self._lags_s.get(site_id, 0.0))

    def closes_s(self, now: float, answered: int, missing: Collection[str]) -> float:
        """When to stop waiting for the `missing` farms; inf until nearly all have answered."""
        if len(missing) > max((1 - NEARLY_ALL) * (answered + len(missing)), 1):
            self._nearly_all_s = math.inf
            return math.inf
        self._nearly_all_s = min(self._nearly_all_s, now)
        lag_s = max((lag_s for site_id, lag_s in self._lags_s.items() if site_id in missing), default=0.0)
        return max(lingered_s(self._asked_s, self._nearly_all_s), self._nearly_all_s + SLACK * lag_s)


def lingered_s(asked_s: float, enough_s: float) -> float:
    """When to give up on the last answers to a question, if enough of them had come by `enough_s`."""
    return enough_s + max(LINGER_S, TAIL * (enough_s - asked_s))
