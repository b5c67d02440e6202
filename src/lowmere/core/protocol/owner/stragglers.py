"""How long a check waits for its last farms. Nothing here bears on safety: the rest are reserved for."""

import math
from collections.abc import Collection, Container, Set

NEARLY_ALL = 0.9  # of the farms that were asked; or all but one
LINGER_S = 0.75  # after that, at least. journal/decisions/the-last-farm.md has what other figures cost.
TAIL = 0.25  # and at least this part of the time that they took, since a large feeder's answers queue up
LAST_FEW, FARMS_FOR_ONE = 0.02, 20  # The last few are this part; or one for so many farms, and at most two.
# They get the time for TCP to resend a lost packet: this, and so many times the quickest answer's time.
BRIEF_S, TRIPS = 0.25, 1.5
SLACK, FADING = 1.5, 0.8  # A farm's worst lag is allowed for with this margin, and fades so with each check.
MOST_NEWLY_SLOW = 3  # More in one check are taken for a shared stall, until they are slow in the next too.


class Stragglers:
    """Ends the wait soon after nearly all farms have answered, but waits on for those known to be slow.

    A silent farm so holds nobody up, and one on a slow line is left out only until its lag has been seen.
    """

    def __init__(self) -> None:
        self._lags_s: dict[str, float] = {}  # by which a farm's draws have come after nearly all others
        self._latest_s: dict[str, float] = {}  # the same, in the last check alone
        self._were_slow: set[str] = set()  # in the check before that
        self._check = 0, 0  # the last one's round and attempt
        self._asked_s, self._first_s, self._nearly_all_s = 0.0, math.inf, math.inf
        self._asked_again_s: dict[str, float] = {}  # by farm that has connected since

    def begin(self, now: float, round: int, attempt: int) -> None:
        """Note that a check has been sent."""
        self._check, self._asked_s, self._nearly_all_s = (round, attempt), now, math.inf
        self._first_s, self._asked_again_s = math.inf, {}
        latest_s, known = self._latest_s, self._lags_s.keys() | self._were_slow
        heard = self._lags_s.keys() & (latest_s.keys() | self._were_slow)  # The others have fallen silent.
        lags_s = {farm: FADING * self._lags_s[farm] for farm in heard if SLACK * self._lags_s[farm] > BRIEF_S}
        is_shared = len(latest_s.keys() - known) > MOST_NEWLY_SLOW
        for farm in latest_s.keys() & known if is_shared else latest_s:
            lags_s[farm] = max(latest_s[farm], lags_s.get(farm, 0.0))
        self._lags_s, self._latest_s, self._were_slow = lags_s, {}, set(latest_s)

    def asked_again(self, now: float, site_id: str) -> None:
        """Note that the check has been sent to a farm on a new connection."""
        self._asked_again_s[site_id] = now

    def answered(self, now: float, site_id: str, round: int, attempt: int, longest_s: float) -> None:
        """Note a farm's draw, even if it is too late. A lag over `longest_s` is not worth waiting for."""
        if (round, attempt) != self._check:
            return
        self._first_s = min(self._first_s, now)
        if SLACK * (lag_s := now - self._nearly_all_s) <= BRIEF_S:
            self._lags_s.pop(site_id, None)
        elif lag_s < longest_s:
            self._latest_s.setdefault(site_id, lag_s)

    def closes_s(
        self,
        now: float,
        answered: int,
        missing: Collection[str],
        present: Container[str],
        gone: Set[str] = frozenset(),
    ) -> float:
        """When to stop waiting for the `missing` farms; inf until nearly all have answered.

        Those that are `gone` are not counted, and get only the time in which a prompt answer would come.
        """
        expected = len(missing) - sum(site_id in missing for site_id in gone)
        if not is_nearly_all(expected, asked := answered + expected):
            self._nearly_all_s = math.inf
            return math.inf
        nearly_all_s = self._nearly_all_s = min(self._nearly_all_s, now)
        closes_s, quickest_s = (
            lingered_s(self._asked_s, nearly_all_s),
            min(self._first_s, now) - self._asked_s,
        )
        spread_s = max(TRIPS * quickest_s, TAIL * (nearly_all_s - self._asked_s))
        if not (awaited := set(missing) - gone):
            return min(closes_s, nearly_all_s + spread_s)
        is_few = expected <= max(LAST_FEW * asked, min(asked // FARMS_FOR_ONE, 2))
        if is_few and all(site_id in present for site_id in awaited):  # One that is connecting needs longer.
            since_s = max(nearly_all_s, *(self._asked_again_s.get(each, 0.0) for each in awaited))
            closes_s = min(closes_s, since_s + BRIEF_S + spread_s)
        lag_s = max((lag_s for site_id, lag_s in self._lags_s.items() if site_id in awaited), default=0.0)
        return max(closes_s, nearly_all_s + SLACK * lag_s)


def is_nearly_all(missing: int, expected: int) -> bool:
    """Whether so few farms are missing that they are not waited for in full."""
    return missing <= max((1 - NEARLY_ALL) * expected, 1)


def lingered_s(asked_s: float, enough_s: float) -> float:
    """When to give up on the last answers to a question, if enough of them had come by `enough_s`."""
    return enough_s + max(LINGER_S, TAIL * (enough_s - asked_s))
