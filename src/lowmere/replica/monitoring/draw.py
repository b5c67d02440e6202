"""A feeder's measured draw and its signal, as people and Prometheus are shown them."""

from msgspec import Struct

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.bounded import Verdict
from lowmere.core.live.meter_monitor import MeterFault
from lowmere.core.live.status import ConstraintStatus, Source


class MeasuredMean(Struct, frozen=True):
    """The mean draw in one interval, and the cap in it."""

    start_s: float
    mean_kw: float
    cap_kw: float
    disputed_kw: float = 0.0  # how far the true mean may be below `mean_kw`
    is_breach: bool = False
    verdict: Verdict = "may_be_over"


class CapBreach(Struct, frozen=True):
    """An interval whose mean was, or may have been, over one of a feeder's caps."""

    name: str  # of the cap: `import`, `export` or `branch ID`
    start_s: float
    mean_kw: float
    cap_kw: float
    least_kw: float  # that the true mean can be
    verdict: Verdict


class Reserved(Struct, frozen=True):
    """Room under the cap that is kept for one kind of load that can't be seen."""

    name: str
    label: str
    kw: float


class DrawNow(Struct, frozen=True):
    """A feeder at this moment. The draw's figures are None while there is no fresh reading."""

    source: Source
    draw_kw: float | None  # Export is negative.
    age_s: float | None  # of the latest reading
    is_doubted: bool  # The meters have been found to read low.
    mean_kw: float | None  # in this interval so far
    cap_kw: float
    unused_kw: float | None  # the cap less the draw, or 0
    over_cap_s: float  # for how long the draw has been over the cap, without a break
    meters: dict[str, MeterFault | None]
    absent_farms: int  # from the farms' sum
    reserves: tuple[Reserved, ...]
    why_no_signal: str  # empty while one is sent
    cut: float | None  # the part of their charging that the last signal took back
    level: float | None  # the part that it left; or below 0, the part of batteries' kW that it asked for
    increment_kw: float | None  # the headroom that it shared out
    discharge_kw: float | None  # that it asked for
    response_s: float  # that the signal allows for batteries to answer it
    firm_only: bool  # No award is released, so farms have only their fallback allowance.
    # What all batteries may charge in this interval; None if a lower cap or an order has voided it.
    firm_room_kw: float | None  # by their fallback allowances
    bold_room_kw: float | None  # by their awards
    is_mean: bool = False  # `draw_kw` is the last whole interval's mean, as viewers are shown it.
    constraints: tuple[ConstraintStatus, ...] = ()  # its branches and its export cap
    caps: tuple[ConstraintStatus, ...] = ()  # its own import cap, and then those
    why_charging_waits: str = ""  # a sentence, while room is kept free for time that was not measured


class LiveDraw(Struct, frozen=True):
    """What is known of a feeder's draw. Breaches and alarms outlast the owner that found them."""

    now: DrawNow | None  # None with no word from the present owner in the last few seconds
    breaches: tuple[MeasuredMean, ...]  # in the last hour
    alarms: tuple[Alarm, ...]  # which page someone
    notices: tuple[Alarm, ...]
    overload: Alarm | None = None  # the first of `overloads`
    export_breaches: tuple[MeasuredMean, ...] = ()  # in the last hour, against the feeder's own cap
    last_mean_kw: float | None = None  # of the interval that ended last
    other_breaches: tuple[Alarm, ...] = ()  # of branches' caps and the export cap, in the last hour
    overloads: tuple[Alarm, ...] = ()  # for each cap that its flow was last known to have been over for long
    cap_breaches: tuple[CapBreach, ...] = ()  # of every cap in the last hour; the certain first, newest first

    @property
    def import_breach_count(self) -> int:
        """Against its own cap and its branches'."""
        return len(self.breaches) + sum(each.kind == AlarmKind.CAP_BREACHED for each in self.other_breaches)

    @property
    def export_breach_count(self) -> int:
        """Against its export cap, or with none, its own cap."""
        return len(self.export_breaches) + sum(
            each.kind == AlarmKind.EXPORT_OVER_CAP for each in self.other_breaches
        )
