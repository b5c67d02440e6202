"""Everything that a feeder's meter and a worker say to each other. Its certificate says which meter it is.

A meter's wall clock may be wrong, and a message may sit in a buffer. So a reading is dated by the worker's
own uptime, which is in every message from the worker: see `reading_at`.
"""

import copy
import math
from typing import Annotated, ClassVar, cast

from msgspec import Meta

from lowmere.core.grid.time import INTERVAL_S, MAX_SKEW_S
from lowmere.core.live.checking_meters import Answer
from lowmere.core.protocol.codec import Message, decode
from lowmere.core.protocol.messages import Address

MEMORY_S = 600.0  # A clock's lead is remembered for between one and two times this, once its stamps are right
RIGHT_S = 5.0  # to within this
SET_BACK_AFTER = 3  # stamps that go on from an earlier time. No delay does that, so the clock has been set.
EXCESS_STEP = 0.02  # of the cap
MOST_EXCESS_STEPS = 100


class FeederReading(Message, frozen=True):
    """The feeder's draw; import is positive."""

    taken_s: float  # the earliest that it can have been measured, on the worker's uptime
    kw: float

    def __post_init__(self) -> None:
        if not (math.isfinite(self.taken_s) and math.isfinite(self.kw)):
            raise ValueError(f"`taken_s` is {self.taken_s} and `kw` is {self.kw}, but both must be finite")


class Excess(Message, frozen=True):
    """A meter's answer to `Compare`: see `answer_to`."""

    steps: Annotated[int, Meta(ge=0, le=MOST_EXCESS_STEPS)]
    vouches: bool | None = None  # whether it reads at most `unguarded_kw`; None if that was not asked
    over_cap: Annotated[int, Meta(ge=-1, le=1)] = 0  # 1 if it reads over the import cap; -1, the export cap
    steps_under: Annotated[int, Meta(ge=0, le=MOST_EXCESS_STEPS)] = 0  # as `steps`, under `least_kw`


class PastMean(Message, frozen=True):
    """A meter's answer to `AskMean`."""

    covered_s: Annotated[float, Meta(ge=0, le=2 * INTERVAL_S)]  # by its readings
    kw: float

    def __post_init__(self) -> None:
        if math.isnan(self.kw):
            raise ValueError("`kw` is nan, but must be a number")


class MeterPing(Message, frozen=True):
    """Keeps a connection that carries no readings alive."""


class RenewMeter(Message, frozen=True):
    """Asks for a new certificate for the same key."""


class Directions(Message, frozen=True):
    """Tells a meter where to send readings. It is sent on admission, and whenever it changes."""

    FORMAT: ClassVar[int] = 2  # A meter's first message from a worker, so an earlier meter stops at it.

    uptime_s: float
    wants_readings: bool  # It owns the feeder, and holds no sum of the farms' draws.
    workers: tuple[Address, ...]  # to stay connected to: the owner, its standby, and one of each replica


class Compare(Message, frozen=True):
    """Asks a meter, after each live sum of draws, whether it reads more than the owner allows for.

    The meter keeps its reading to itself: less that sum, it would show a farm that is missing from the sum.
    """

    allowed_kw: float  # the draw by the sum, with every reserve
    cap_kw: Annotated[float, Meta(gt=0)]
    unguarded_kw: float | None = None  # the most that it should read if no farm hides load
    branch_id: str = ""  # whose meters are asked; empty for those at the feeder's head
    caps_kw: tuple[float, float | None] | None = None  # in force now: on import, and any on export
    least_kw: float | None = None  # that the draw can be by the sum

    def __post_init__(self) -> None:
        if not math.isfinite(self.allowed_kw + self.cap_kw):
            raise ValueError(
                f"`allowed_kw` is {self.allowed_kw} and `cap_kw` is {self.cap_kw}; both must be finite"
            )

    def meaning_of(self, excess: Excess, sum_kw: float | None) -> Answer:
        """What a meter's answer says, given any sum that this question followed."""
        cap_kw = self.caps_kw[excess.over_cap < 0] if self.caps_kw else None
        if sum_kw is None:
            return Answer(0.0, None, excess.over_cap, cap_kw or 0.0, is_about_a_sum=False)
        over_sum_kw = self.allowed_kw + excess.steps * EXCESS_STEP * self.cap_kw - sum_kw
        answer = Answer(over_sum_kw if excess.steps else 0.0, excess.vouches, excess.over_cap, cap_kw or 0.0)
        if not excess.steps_under or self.least_kw is None:
            return answer
        read_kw = self.least_kw - excess.steps_under * EXCESS_STEP * self.cap_kw
        return answer._replace(under_sum_kw=float(sum_kw - read_kw))


class AskMean(Message, frozen=True):
    """Asks a meter that steers its feeder for the mean of its readings, after some reached no owner."""

    since_s: float  # on the worker's uptime


class MeterReceipt(Message, frozen=True):
    """The answer to each reading and ping."""

    uptime_s: float
    is_taken: bool  # by the feeder's owner


class MeterRenewed(Message, frozen=True):
    """The answer to `RenewMeter`."""

    certificate: bytes  # PEM, followed by its authority's


class MeterRefused(Message, frozen=True):
    """Says why a meter is shut out. It is the last message on its connection."""

    reason: str


FromMeter = FeederReading | Excess | PastMean | MeterPing | RenewMeter
ToMeter = Directions | Compare | AskMean | MeterReceipt | MeterRenewed | MeterRefused


def excess_steps(meter_kw: float, compare: Compare) -> int:
    """By how many EXCESS_STEPs of the cap a reading is over what is allowed for, rounded up."""
    return _steps(meter_kw - compare.allowed_kw, compare.cap_kw)


def _steps(kw: float, cap_kw: float) -> int:
    return math.ceil(min(kw / cap_kw / EXCESS_STEP, MOST_EXCESS_STEPS)) if kw > 0 else 0


def answer_to(compare: Compare, *readings_kw: float) -> Excess:
    """All that a meter tells while replicas hold a sum of draws: only what all these readings show."""
    meter_kw, highest_kw = min(readings_kw), max(readings_kw)
    vouches = None if compare.unguarded_kw is None else bool(meter_kw <= compare.unguarded_kw)
    import_kw, export_kw = compare.caps_kw or (math.inf, None)
    over_cap = int(meter_kw > import_kw) - int(export_kw is not None and -highest_kw > export_kw)
    under_kw = 0.0 if compare.least_kw is None else compare.least_kw - highest_kw
    return Excess(excess_steps(meter_kw, compare), vouches, over_cap, _steps(under_kw, compare.cap_kw))


def reading_at(taken_s: float, kw: float, heard_s: float, worker_s: float) -> FeederReading:
    """A reading on a worker's uptime. `taken_s` and `heard_s` are on the meter's.

    The worker's uptime was `worker_s` no later than `heard_s`, when the meter heard so. A delay in either
    direction therefore makes a reading look older than it is, and never newer.
    """
    return FeederReading(worker_s + (taken_s - heard_s), kw)


class StampedAges:
    """Works out the age of one source's readings, which are stamped by a clock that may be wrong.

    A slow clock makes its readings look old. A fast one shows itself by a stamp from the future, and its lead
    is then added to every age, so that it can't hide a delay. But a lead that our own clock has since been
    set forward by was our error, and is not added.
    """

    def __init__(self) -> None:
        # In each stretch of MEMORY_S: the greatest lead over our wall clock, and over our uptime.
        self._leads_s: dict[int, tuple[float, float]] = {}
        self._newest_s, self._last_s, self._behind = -math.inf, -math.inf, 0

    def age_s(self, uptime_s: float, now_s: float, stamp_s: float) -> float:
        """How old a reading that arrives at Unix time `now_s` is."""
        self._behind = self._behind + 1 if self._last_s < stamp_s < self._newest_s else 0
        if self._behind == SET_BACK_AFTER:
            self._leads_s, self._newest_s = {}, stamp_s
        self._last_s, self._newest_s = stamp_s, max(self._newest_s, stamp_s)
        stretch, lead_s = int(uptime_s // MEMORY_S), stamp_s - now_s
        none_s = -math.inf, -math.inf
        kept_s = next(reversed(self._leads_s.values()), none_s) if abs(lead_s) > RIGHT_S else none_s
        over_wall_s, over_uptime_s = self._leads_s.get(stretch, kept_s)
        self._leads_s[stretch] = max(over_wall_s, lead_s), max(over_uptime_s, stamp_s - uptime_s)
        self._leads_s = dict(sorted(self._leads_s.items())[-2:])  # so that a silence forgets nothing
        leads_s = (min(wall_s, up_s - (now_s - uptime_s)) for wall_s, up_s in self._leads_s.values())
        return max(0.0, lead_s, *leads_s) - lead_s


class PostedAges:
    """As `StampedAges`, for a source whose readings are refused if they are too far ahead.

    A delay would bring such a clock's readings within range, so its lead counts all the same. But only until
    a stamp goes back, which no delay does: the clock has then been set right, or that one stamp was wrong.
    """

    def __init__(self) -> None:
        self._of_accepted, self._of_all, self._last_stamp_s = StampedAges(), StampedAges(), -math.inf

    def age_s(self, uptime_s: float, now_s: float, stamp_s: float) -> float | None:
        """How old a reading that arrives at Unix time `now_s` is; None if it must be refused."""
        if stamp_s < self._last_stamp_s:
            self._of_all = copy.deepcopy(self._of_accepted)
        age_s, self._last_stamp_s = self._of_all.age_s(uptime_s, now_s, stamp_s), stamp_s
        if stamp_s > now_s + MAX_SKEW_S:
            return None
        self._of_accepted.age_s(uptime_s, now_s, stamp_s)
        return age_s


def from_meter(data: bytes) -> FromMeter:
    """A meter's message, decoded. Raises Malformed."""
    return decode(data, cast(type[FromMeter], FromMeter))


def to_meter(data: bytes) -> ToMeter:
    """A message for a meter, decoded. Raises Malformed."""
    return decode(data, cast(type[ToMeter], ToMeter))
