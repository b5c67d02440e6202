"""What an owner has granted lately: increments that readings can't show yet, and grants still live."""

import numba
import numpy as np

from lowmere.core.grid.arrays import Bools, Floats
from lowmere.core.grid.site import MAX_RESPONSE_S
from lowmere.core.secagg.live.values import LATE_TICKS, NOT_COUNTED, TICK_S, Quantity, SumReading

GRANT_LIFE_S = 30.0  # from a signal's issue, until no command that is sent rests on it (P8)
OVERLAP_S = 3.0  # for which the last owner may still send, on its last proof from the store
SAMPLE_AGE_S = 3.0  # of the sample that a farm reports in a tick
MOST_RISE = 2.0  # times its kW: a battery can go from full discharge to full charge
_KEPT = int((MAX_RESPONSE_S + GRANT_LIFE_S) / 2)  # increments: signals that give one are over 2 s apart


def rounding_s(now_s: float, taken_s: float) -> float:
    """What a signal adds to a reading's age. Both ends count increments from that much earlier."""
    return (taken_s - now_s) % 1


class Ledger:
    """An owner's account of its own signals. It starts by assuming the worst of the last owner's."""

    def __init__(self, now_s: float, battery_kw: Floats, overrun_s: Floats | float = 0.0) -> None:
        """`battery_kw` is by farm, and so is `overrun_s`, by which its battery may outlast a grant."""
        self._overrun_s = overrun_s
        self._battery_kw, self.total_kw = np.ascontiguousarray(battery_kw), float(battery_kw.sum())
        self._increments = np.full((_KEPT, 2), -np.inf)  # a ring: when each was issued, and its size
        self._increments[0], self._count = (now_s + OVERLAP_S, MOST_RISE), 1
        self._signalled_s = np.full(len(battery_kw), now_s + OVERLAP_S)
        self._late_s = 0.0

    def note(self, now_s: float, increment: float, recipients: Bools, late_s: float = 0.0) -> None:
        """Record a signal. The slowest battery may act on a grant `late_s` beyond the response time."""
        self._late_s = late_s
        np.maximum(self._signalled_s, now_s, out=self._signalled_s, where=recipients)
        if increment:
            self._increments[self._count % _KEPT] = now_s, increment
            self._count += 1

    def unseen_kw(self, taken_s: float, response_s: float) -> float:
        """The increments that a reading of all farms can't show, if it was taken at this time."""
        return float(_issued_after(self._increments, taken_s - response_s) * self.total_kw)

    def account(
        self, reading: SumReading, response_s: float, room_kw: Floats
    ) -> tuple[float, float, float, float]:
        """What a sum of draws leaves to allow for. `room_kw` is from each farm's bound to its connection.

        In kW: the increments that it can't show; the batteries of the farms that are present; what absent
        farms' grants may add to their bounds; and the least that those add to the total.
        """
        signalled_s = self._signalled_s + self._late_s + self._overrun_s
        arrays = reading.age, reading.least_kw, self._battery_kw, room_kw, signalled_s, self._increments
        return _account(reading.taken_s - response_s, *arrays)  # type: ignore[no-any-return]


@numba.njit(cache=True)
def _issued_after(increments, time_s):  # type: ignore[no-untyped-def]
    total = 0.0
    for row in range(len(increments)):
        if increments[row, 0] > time_s:
            total += increments[row, 1]
    return min(total, MOST_RISE)


@numba.njit(cache=True)
def _account(shown_s, age, least_kw, battery_kw, room_kw, signalled_s, increments):  # type: ignore[no-untyped-def]
    unseen = np.empty(LATE_TICKS + 1)
    for ticks in range(len(unseen)):
        unseen[ticks] = _issued_after(increments, shown_s - SAMPLE_AGE_S - ticks * TICK_S)
    unseen_kw = present_kw = granted_kw = carried_least_kw = 0.0
    for farm in range(len(age)):
        if age[farm] <= LATE_TICKS:
            unseen_kw += unseen[age[farm]] * battery_kw[farm]
            present_kw += battery_kw[farm]
            continue
        if shown_s < signalled_s[farm] + GRANT_LIFE_S:
            granted_kw += min(battery_kw[farm], max(room_kw[farm], 0.0))
        if age[farm] != NOT_COUNTED:
            carried_least_kw += least_kw[farm]
    return unseen_kw, present_kw, granted_kw, carried_least_kw


def warm_up_ledger() -> None:
    """Compile its loops, or load them from the cache, so that the first signal does not wait for that."""
    ledger, none = Ledger(0.0, np.zeros(1)), np.zeros(1)
    ledger.unseen_kw(0.0, 0.0)
    ledger.account(
        SumReading(Quantity.DRAW, 0, 0.0, 0.0, 0.0, np.zeros(1, np.uint8), none, none > 0), 0.0, none
    )
