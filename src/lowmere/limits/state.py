"""What the cap check remembers from one outcome to the next."""

import msgspec
import numpy as np

from lowmere.feedback.reconciliation import Reconciliation
from lowmere.grid.arrays import Floats, pack, unpack
from lowmere.grid.site import DAY
from lowmere.limits.envelope import SafetyLimits
from lowmere.limits.scales import CLOSED, FALLBACK_LIFE

LIMITS_IN_USE = 4  # a farm that missed more outcomes than this is in fallback
_ALL_CLOSED = pack(np.full(DAY, CLOSED))


class Jump(msgspec.Struct, frozen=True):
    """A large rise in one farm's reported peak."""

    interval: int
    from_kw: float


class CheckState(msgspec.Struct, frozen=True):
    """The reported peaks, recent misses, and the allowances that farms may still hold."""

    peaks: dict[str, bytes] = {}  # the last plausible report of each farm
    search_centre: bytes = b""  # the rows of `SearchCentre`; empty before a first sum
    # Shift x slot: what the design event last added with routines on time, late and early. A slot's values
    # are dropped when it passes, so each shift is tried again on its new readings in the next three rounds.
    event_adds_kw: bytes = b""
    misses_kw: bytes = b""  # by slot, how far the draw was above its prediction when that hour last passed
    allowances: tuple[bytes, ...] = ()  # of the last LIMITS_IN_USE limits
    # The highest fallback allowances of this period of FALLBACK_LIFE and of the one before.
    period: int = 0
    fallback_highs: tuple[bytes, bytes] = (_ALL_CLOSED, _ALL_CLOSED)
    jumps: dict[str, Jump] = {}  # of the last day, by farm
    # Only on a metered feeder.
    bold_centre: bytes = b""  # as `search_centre`, for the bold allowance
    live_rows: bytes = b""  # the arrays of `FeedbackInputs`
    reconciliation: Reconciliation = Reconciliation()
    forecasts_kw: tuple[bytes, ...] = ()  # of the last few sums: mean load and recent rise, by slot

    def event_adds(self) -> Floats:
        """`event_adds_kw` as an array; infinite where that shift has yet to be tried."""
        return (
            unpack(self.event_adds_kw).reshape(-1, DAY) if self.event_adds_kw else np.full((3, DAY), np.inf)
        )

    def recent_allowance(self) -> Floats:
        """The most that a farm which is not in fallback can hold."""
        return _highest(_ALL_CLOSED, *self.allowances)

    def any_allowance(self) -> Floats:
        """The most that any farm can hold, however long it has been silent."""
        return _highest(*self.allowances, *self.fallback_highs)

    def after(self, limit: SafetyLimits) -> "CheckState":
        """The state once `limit` has been issued."""
        period, (this, last) = limit.issued // FALLBACK_LIFE, self.fallback_highs
        if period > self.period:
            this, last = _ALL_CLOSED, this
        return msgspec.structs.replace(
            self,
            allowances=(*self.allowances, limit.allowance)[-LIMITS_IN_USE:],
            period=max(period, self.period),
            fallback_highs=(pack(_highest(this, limit.fallback_allowance)), last),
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
