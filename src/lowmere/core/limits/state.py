"""What the cap check remembers from one outcome to the next."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.envelope import SafetyLimits
from lowmere.core.limits.scales import CLOSED, FALLBACK_LIFE
from lowmere.core.live.reconciliation import Reconciliation

CUT_OFF_AFTER = 2  # sums missed in a row. One alone is an ordinary dropped connection
MOST_CUT_OFF = 2048  # farms that an outcome lists, at four bytes each; any more are reserved for in full
# Outcomes whose `SafetyLimits` a farm may hold without being in fallback. It must be at least CONTACT_ROUNDS
# in protocol/farm/active_limits.py.
LIMITS_IN_USE = 4
_ALL_CLOSED = pack(np.full(DAY, CLOSED))


class Jump(msgspec.Struct, frozen=True):
    """A large rise in one farm's reported peak."""

    interval: int
    from_kw: float


class Departure(msgspec.Struct, frozen=True):
    """Farms whose readings left the sum in one round and are still out of it, and what it lost with them."""

    site_ids: tuple[str, ...]
    highest_kw: bytes  # by slot, of their own highest demands
    rise_kw: float  # of the last hour's rise
    seen_kw: bytes = b""  # how far the sum, or its swing, fell; other farms may have hidden the rest


class Cohort(msgspec.Struct, frozen=True):
    """Departures whose farms were once all in the same sum. Its swing bounds what they can hide together."""

    site_ids: tuple[str, ...]  # those that are still out of the sum
    swing_kw: bytes  # by slot, the highest `CheckState.swing_kw` before any of them left
    summed: bytes = b""  # the `site_tag` of each farm in that sum. Only the newest cohort needs them


class HeldBattery(msgspec.Struct, frozen=True):
    """The largest figures that a farm may still go by, though its listed battery has been lowered."""

    kwh: float
    kw: float
    until: int  # interval


class CheckState(msgspec.Struct, frozen=True):
    """The reported peaks, recent misses, and the allowances that farms may still hold."""

    peaks: dict[str, bytes] = {}  # the last plausible report of each farm
    search_centre: bytes = b""  # a packed `SearchCentre`: where the last check met the cap; empty at first
    worst_shift: bytes = b""  # by slot, the design event that added most: on time (0), late (1) or early (2)
    misses_kw: bytes = b""  # by slot, how far the draw was above its prediction when that hour last passed
    rise_kw: float = 0.0  # the latest of those
    worst_days_kw: bytes = b""  # by slot, what the week's worst day added to the mean when it was last near
    highest_kw: bytes = b""  # by slot, the last sum of farms' own highest demands
    departures: tuple[Departure, ...] = ()
    ever_summed: bytes = b""  # the `site_tag` of each farm that some sum has held
    without_readings: tuple[str, ...] = ()  # farms with `peaks` whose last update had none: a lost disk
    allowances: tuple[bytes, ...] = ()  # of the last LIMITS_IN_USE limits
    daily_fallbacks: dict[int, bytes] = {}  # the highest of each day whose limits a farm may still hold
    jumps: dict[str, Jump] = {}  # of the last day, by farm
    # Only on a metered feeder.
    unsold_kw: bytes = b""  # by slot, the inequality's left side with no bid awarded; empty before a sum
    usual_price: bytes = b""  # as in `SafetyLimits`
    live_rows: bytes = b""  # what the live loop needs from the last check: `FeedbackInputs`, packed
    reconciliation: Reconciliation = Reconciliation()
    forecasts_kw: tuple[bytes, ...] = ()  # of the last few sums: mean load and recent rise, by slot
    uninstalled_load: bytes = b""  # `Uninstalled.measured`
    sums_missed: dict[str, int] = {}  # in a row, by each of the farms that missed the last
    swing_kw: bytes = b""  # by slot, how far `highest_kw` was above the same farms' mean demand
    cohorts: tuple[Cohort, ...] = ()
    batteries: dict[str, tuple[float, float]] = {}  # kWh and kW as last listed, of each farm that was heard
    held_batteries: dict[str, HeldBattery] = {}
    is_span_estimated: bool = False  # in `live_rows`, since the last round had no sum
    silent: tuple[str, ...] = ()  # only until a round is decided: the farms that sent it no update

    def worst_shifts(self) -> NDArray[np.intp]:
        """`worst_shift` as an array."""
        return (unpack(self.worst_shift) if self.worst_shift else np.zeros(DAY)).astype(np.intp)

    def recent_allowance(self) -> Floats:
        """The most that a farm which is not in fallback can hold."""
        return _highest(_ALL_CLOSED, *self.allowances)

    def any_fallback(self) -> Floats:
        """The highest fallback allowance that a farm can hold."""
        return _highest(_ALL_CLOSED, *self.daily_fallbacks.values())

    def having_missed(self, sums: int) -> list[str]:
        """The farms that have missed at least so many sums in a row."""
        return [site_id for site_id, missed in self.sums_missed.items() if missed >= sums]

    def stale_allowance(self) -> Floats:
        """The most that a farm which answers this round's check can hold, if it then misses the outcome.

        That is the last outcome's allowance. If it missed that one too, it is on an earlier one's fallback.
        """
        last = _highest(_ALL_CLOSED, *self.allowances[-1:])
        return np.maximum(last, np.minimum(self.any_fallback(), self.recent_allowance()))

    def any_allowance(self) -> Floats:
        """The most that any farm can hold, however long it has been silent."""
        return np.maximum(self.recent_allowance(), self.any_fallback())

    def after(self, limit: SafetyLimits) -> "CheckState":
        """The state once `limit` has been issued."""
        today, oldest = limit.issued // DAY, (limit.issued - FALLBACK_LIFE) // DAY
        fallbacks = {day: highest for day, highest in self.daily_fallbacks.items() if oldest <= day < today}
        # A later day is from a clock that has since been set back. It counts as today, so that it expires.
        latest = [highest for day, highest in self.daily_fallbacks.items() if day >= today]
        fallbacks[today] = pack(_highest(_ALL_CLOSED, *latest, limit.fallback_allowance))
        return msgspec.structs.replace(
            self,
            allowances=(*self.allowances, limit.allowance)[-LIMITS_IN_USE:],
            daily_fallbacks=fallbacks,
            silent=(),
        )


def _highest(*allowances: bytes) -> Floats:
    highest: Floats = np.max([unpack(allowance) for allowance in allowances], axis=0)
    return highest


def load_state(data: bytes) -> CheckState:
    """The state from its stored bytes; a new one if they are empty."""
    return msgspec.msgpack.decode(data, type=CheckState) if data else CheckState()


def dump_state(state: CheckState) -> bytes:
    """The state's stored bytes."""
    return msgspec.msgpack.encode(state)
