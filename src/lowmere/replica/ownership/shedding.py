"""Which feeders a worker stops serving when their ticks alone need more time than it has.

Otherwise every tick would be late, and every grant would lapse. A shed feeder's farms keep to their fallback
allowances. Its rounds go on, and it is served again as soon as there is room.
"""

import contextlib
from collections.abc import Callable, Iterator, Mapping

from lowmere.core.secagg.live.values import TICK_S

# The part of a worker's time that taking datagrams may fill. Links, timers and the store need the rest.
MOST_LOAD = 0.6
SHED_TO, RESTORED_TO = 0.75 * MOST_LOAD, 0.9 * MOST_LOAD


class Shedding:
    """One worker's choice. It does no I/O."""

    def __init__(self, uptime_s: Callable[[], float]) -> None:
        self.shed: frozenset[str] = frozenset()
        self._uptime_s, self._since_s, self._busy_s = uptime_s, uptime_s(), 0.0
        self._taken = 0  # datagrams since then
        self._was_over = False  # in the last period. One alone may be a takeover, or a pause.

    @contextlib.contextmanager
    def timing(self, datagrams: int) -> Iterator[None]:
        """Take so many datagrams within this."""
        began_s = self._uptime_s()
        yield
        self._busy_s += self._uptime_s() - began_s
        self._taken += datagrams

    def review(self, read_sizes: Callable[[], Mapping[str, int]]) -> bool:
        """Choose `shed` again, once a tick, from the feeders that it owns. Returns whether it did.

        The first feeder is always kept.
        """
        if (now_s := self._uptime_s()) < self._since_s + TICK_S:
            return False
        sizes = read_sizes()
        load, per_tick = (
            self._busy_s / (now_s - self._since_s),
            self._taken * TICK_S / (now_s - self._since_s),
        )
        self._since_s, self._busy_s, self._taken = now_s, 0.0, 0
        served = sorted(sizes.keys() - self.shed)
        farms, is_over = sum(sizes[each] for each in served), load > MOST_LOAD
        if is_over and self._was_over:
            # A worker that is falling behind has taken fewer than one datagram a farm.
            room = min(farms, per_tick) * SHED_TO / load - sum(sizes[each] for each in served[:1])
            self.shed = frozenset(sizes) - {*served[:1]} - _fitting(served[1:], sizes, room)
            is_over = False  # It is next busy with what has queued up, which calls for no more shedding.
        elif self.shed:
            waiting = sorted(self.shed & sizes.keys())
            room = farms * (RESTORED_TO / load - 1) if load and farms else sum(sizes.values())
            self.shed = frozenset(waiting) - _fitting(waiting, sizes, room)
        self._was_over = is_over
        return True


def _fitting(feeder_ids: list[str], sizes: Mapping[str, int], farms: float) -> set[str]:
    """Each of these feeders, in order, for which there is still room among so many farms."""
    fitting = set()
    for feeder_id in feeder_ids:
        if sizes[feeder_id] <= farms:
            farms -= sizes[feeder_id]
            fitting.add(feeder_id)
    return fitting
