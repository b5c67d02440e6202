"""What the live loop tells the operator. It is stored, so it holds no one farm's figures."""

from typing import Final, Literal

from msgspec import Struct

from lowmere.alarms import Alarm
from lowmere.core.grid.bounded import Verdict
from lowmere.core.live.meter_monitor import MeterFault

Source = Literal["meters", "farms"]  # of the draw: the higher feeder meter, or the farms' live sum
ConstraintKind = Literal["import", "branch", "export"]
IMPORT: Final = "import"
EXPORT: Final = "export"

# The reserves that only the live loop knows of, as `limits.reserve.RESERVE_WORDS` has the others.
LIVE_RESERVE_WORDS = {
    "live_grants_kw": "Absent farms' grants, until they lapse",
    "beyond_listings_kw": "Load reported beyond listed connections",
    "doubted_kw": "Usual load of farms whose meters seem dead",
    "meter_excess_kw": "What a meter reads above all that",
}


class ConstraintStatus(Struct, frozen=True):
    """One cap at this moment: on the feeder's import, on a branch's, or on the feeder's export."""

    kind: ConstraintKind
    branch_id: str
    cap_kw: float
    kw: float | None = None  # the flow that it caps, as measured; None with no fresh reading
    binds: bool = False  # It has no room left, so it is what holds farms back.
    reserved_kw: float = 0.0  # of the cap, for what the reading can't show
    least_kw: float | None = None  # that the flow can truly be
    most_kw: float | None = None
    # Where only a sum's noise leaves it in doubt: the most that its mean can be, over so many last seconds.
    mean_most_kw: float | None = None
    mean_s: float = 0.0
    verdict: Verdict = "not_measured"  # the worse of that on the flow now, and on this interval's mean
    last_verdict: Verdict = "not_measured"  # on the mean of the interval that ended last
    doubt: str = ""  # the chief reason why the least and the most are apart
    over_cap_s: float = 0.0  # for how long `kw` has been over the cap, without a break
    source: Source = "meters"  # of `kw`
    # This interval's measured mean so far; at its end, if `kw` lasts until then; and the cap on that.
    interval_mean_kw: float | None = None
    projected_kw: float | None = None
    projected_cap_kw: float | None = None
    heading_over_s: float = 0.0  # for how long both of those means have been over the cap, without a break
    verdict_on: Literal["flow", "mean"] = "flow"  # `mean` if that is worse than the flow now
    noise_kw: float = 0.0  # the standard deviation of `kw`, if it is a sum's
    # Time in this interval that nothing measured, and the room that is kept free until its end for that.
    unmeasured_s: float = 0.0
    held_back_kw: float = 0.0

    @property
    def name(self) -> str:
        """As in the month's proof."""
        return constraint_name(self.kind, self.branch_id)


def constraint_name(kind: ConstraintKind, branch_id: str) -> str:
    """`import`, `export`, `branch ID` or `export branch ID`."""
    return "export " * (kind == EXPORT) + f"branch {branch_id}" if branch_id else kind


class LiveStatus(Struct, frozen=True):
    """The feeder at this moment. Fields with defaults are not in the records of earlier releases."""

    draw_kw: float | None  # import is positive; None with no fresh reading
    measured_s: float | None
    mean_kw: float | None  # in this interval so far
    cap_kw: float
    why_no_signal: str  # empty while one is sent
    meters: dict[str, MeterFault | None]  # every meter that has been heard, and its fault
    alarms: tuple[Alarm, ...]  # about the meters, and farms beyond their connections
    is_doubted: bool  # The meters have been found to read low, so their reading is corrected.
    over_cap_s: float = 0.0  # for how long the draw has been over the cap, without a break
    response_s: float = 0.0  # that the signal allows for batteries to answer it
    notices: tuple[Alarm, ...] = ()  # about the batteries and the live sum
    source: Source = "meters"
    cut: float | None = None  # the part of their charging that the last signal took back; None with no signal
    increment_kw: float = 0.0  # the headroom that it shared out
    discharge_kw: float = 0.0  # that it asked for, on top of what batteries were giving
    discharge: float = 0.0  # the same, as a part of each battery's kW
    releases_awards: bool = False
    sold_kw: float = 0.0  # the room that the last round sold in this interval
    reserves_kw: dict[str, float] = {}  # by name; none with two meters
    allowance_kw: float = 0.0  # the most that all batteries may charge in this interval with no grant
    absent_farms: int = 0  # from the live sum of draws
    constraints: tuple[ConstraintStatus, ...] = ()  # its import cap, then its branches', then its export cap
