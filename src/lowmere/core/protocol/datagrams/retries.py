"""Which replicas a farm sends each report to, and when it repeats one. It is a pure machine.

While answers come, a report goes by one path: the best that has lately answered. UDP to the replica that
holds the farm's TLS connection is best, then that connection, then UDP to any other replica. Once an answer
is overdue, the report is repeated over the connection and to the others, until the grant would have lapsed.
Retries come out of a budget, so that they can't multiply an overload. Those that bring a signal at once
are refunded: they have mended a loss, and steady loss would otherwise leave nothing for a failure.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

from lowmere.core.control.grant import LIFE_S
from lowmere.core.live.regulator import PERIOD_S

RETRY_AFTER_S = 12.0, 14.5, 17.0, 22.0, 24.0  # from the last answer. The next report falls in the long gap.
REPLICAS_PER_RETRY = 2  # so that two retries reach all of five
LATELY_S = 3.0  # A path that has answered within this time is the only one that a retry needs.
REFUND_S = 1.0  # within which a signal must follow a retry
LOST_AFTER_S = 0.5  # A report is lost if an answer that comes so long after it is to an earlier one.
# Retries that an answered report earns, and that can be saved up. The loss of two replicas takes about 12.
EARNED, MOST_SAVED = 0.5, 15.0
EAGER_PROBES, PROBE_EVERY = 2, 6  # Better paths are tried with so many reports, and then with one in so many.


class Path(NamedTuple):
    """A way to a replica."""

    address: str
    is_tls: bool = False


class Retries:
    """One farm's choice of paths. Times are its uptime."""

    def __init__(self) -> None:
        self._addresses: list[str] = []  # in the order in which they are next tried
        self._home = ""  # the address of the TLS connection
        self._answered_s: dict[Path, float] = {}
        self._signalled_s = self._waiting_since_s = self._reported_s = self._kept_s = -math.inf
        self._attempts = len(RETRY_AFTER_S)  # of this wait
        self._repeat_s = math.inf  # of a report that was lost
        self._may_repeat = False  # Each only once: on a slow path, every answer is to an earlier report.
        self._saved = MOST_SAVED
        self._last_retry = -math.inf, 0  # when it was made, and what it took from the budget
        self._detours = 0  # reports in a row that could not go by the best path

    @property
    def due_s(self) -> float:
        """When `retry` is next to be called."""
        waits_s = RETRY_AFTER_S[self._attempts :]
        return min(self._repeat_s, self._waiting_since_s + waits_s[0] if waits_s else math.inf)

    def is_answered(self, now_s: float) -> bool:
        """Whether an owner has answered in the last tick, by any path."""
        return now_s < self._waiting_since_s + RETRY_AFTER_S[0]

    def needs_no_connection(self, now_s: float) -> bool:
        """Whether UDP has lately worked, and there are replicas enough to outlast the loss of two."""
        lately = (path for path, at_s in self._answered_s.items() if now_s < at_s + LIFE_S)
        return len(self._addresses) > REPLICAS_PER_RETRY and not all(path.is_tls for path in lately)

    def use(self, addresses: Sequence[str]) -> None:
        """Send to these replicas. Each farm should give them in an order of its own."""
        self._addresses = list(addresses)
        self._answered_s = {path: s for path, s in self._answered_s.items() if path.address in addresses}

    def connected(self, now_s: float, home: str) -> list[Path]:
        """Note the TLS connection's address, or none. Returns the paths on which to repeat the report now."""
        self._home, self._detours = home, 0
        self._answered_s = {path: s for path, s in self._answered_s.items() if not path.is_tls}
        return [] if self._best_since(now_s - RETRY_AFTER_S[0]) else self._home_paths()

    def report(self, now_s: float) -> list[Path]:
        """The paths of a new report."""
        self._reported_s, self._repeat_s, self._may_repeat = now_s, math.inf, True
        home, best = self._home_paths(), self._best_since(now_s - RETRY_AFTER_S[0])
        better = home[: home.index(best)] if best in home else home
        self._detours = self._detours + 1 if better else 0
        if best:
            self._saved = min(self._saved + EARNED, MOST_SAVED)
            is_probing = self._detours <= EAGER_PROBES or self._detours % PROBE_EVERY == 0
            return [best, *self._afford(now_s, better * is_probing)]
        if now_s < self._waiting_since_s + LIFE_S:
            paths = [*home[1:], *self._next(REPLICAS_PER_RETRY + 1)]
            return paths[:1] + self._afford(now_s, paths[1:])
        last = max(self._answered_s, key=self._answered_s.__getitem__, default=None)
        if last and last.is_tls:  # UDP is blocked.
            return [last]
        return home[1:] if home and self._detours % 2 else self._next(1)

    def retry(self, now_s: float) -> list[Path]:
        """The paths on which to repeat the last report, once `due_s` has come."""
        best, connection = self._best_since(now_s - LATELY_S), self._home_paths()[1:]
        if now_s >= self._repeat_s:
            self._repeat_s, self._may_repeat = math.inf, False
            paths = list(dict.fromkeys([*connection, *filter(None, [best])]))
            return paths if len(paths) < 2 else paths[:1] + self._afford(now_s, paths[1:])
        is_first = not self._attempts
        self._attempts = sum(now_s >= self._waiting_since_s + wait_s for wait_s in RETRY_AFTER_S)
        if now_s >= self._waiting_since_s + LIFE_S:  # The program was paused.
            return []
        # A reply shows only that the way back works: it may be to an earlier report.
        others = [best] if best else self._next(REPLICAS_PER_RETRY)
        saved, paths = self._saved, self._afford(now_s, list(dict.fromkeys(connection * is_first + others)))
        self._last_retry = now_s, round(saved - self._saved)
        return paths

    def for_a_question(self, now_s: float) -> list[Path]:
        """The paths of a question that a reply has prompted."""
        best = self._best_since(now_s - RETRY_AFTER_S[0])
        return list(dict.fromkeys([*filter(None, [best]), *self._home_paths()[1:]]))

    def heard(self, now_s: float, path: Path) -> None:
        """Note any reply."""
        self._answered_s[path] = now_s

    def answered(self, now_s: float, path: Path, *, is_signal: bool, is_current: bool) -> None:
        """Note a new signal, or word that there is none. `is_current` is whether the owner has our report.

        A farm that holds a grant goes on asking until it gets a signal.
        """
        is_lost = self._may_repeat and not is_current
        self._repeat_s = max(now_s, self._reported_s + LOST_AFTER_S) if is_lost else math.inf
        if is_signal:
            self._signalled_s, (retried_s, spent) = now_s, self._last_retry
            self._saved = min(self._saved + spent * (now_s < retried_s + REFUND_S), MOST_SAVED)
            self._last_retry = -math.inf, 0
        if is_signal or now_s >= self._signalled_s + LIFE_S:
            self._waiting_since_s, self._attempts = now_s, 0
            self._addresses.sort(key=path.address.__eq__)

    def keeps(self, now_s: float) -> None:
        """Note that the farm has answered as a keeper. Its feeder needs it, so it then retries for free."""
        self._kept_s = now_s

    def for_an_answer(self, asked_by: Path, *, is_repeat: bool) -> list[Path]:
        """The paths of a keeper's answer. If it is asked again, its first was lost."""
        return list(dict.fromkeys([asked_by, *self._home_paths()[1:] * is_repeat]))

    def _home_paths(self) -> list[Path]:
        return [Path(self._home), Path(self._home, True)] if self._home in self._addresses else []

    def _best_since(self, since_s: float) -> Path | None:
        paths = *self._home_paths(), *map(Path, reversed(self._addresses))
        return next((path for path in paths if self._answered_s.get(path, -math.inf) > since_s), None)

    def _next(self, count: int) -> list[Path]:
        chosen = self._addresses[:count]
        self._addresses = self._addresses[count:] + chosen
        return list(map(Path, chosen))

    def _afford(self, now_s: float, paths: list[Path]) -> list[Path]:
        if now_s > self._kept_s + LIFE_S + PERIOD_S:
            paths = paths[: int(self._saved)]
            self._saved -= len(paths)
        return paths
