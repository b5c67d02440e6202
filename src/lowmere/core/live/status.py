"""What the live loop tells the operator. It is stored, so it holds nothing of any one farm."""

from typing import Literal

from msgspec import Struct

from lowmere.alarms import Alarm
from lowmere.core.live.meter_monitor import MeterFault

Source = Literal["meters", "farms"]  # of the draw: the higher feeder meter, or the farms' live sum

# The reserves that only the live loop knows of, as `limits.reserve.RESERVE_WORDS` has the others.
LIVE_RESERVE_WORDS = {
    "live_grants_kw": "Absent farms' grants, until they lapse",
    "beyond_listings_kw": "Load reported beyond listed connections",
    "above_ranges_kw": "Large farms' connections, while the export cap is near",
    "meter_excess_kw": "What a meter reads above all that",
}


class ConstraintStatus(Struct, frozen=True):
    """A branch's cap or the export cap, at this moment."""

    kind: Literal["branch", "export"]
    branch_id: str
    cap_kw: float
    kw: float | None = None  # the branch's draw, or the export; None with no fresh reading
    binds: bool = False  # It has no room left, so it is what holds farms back.
    reserved_kw: float = 0.0  # of the cap, for what the reading can't show


class LiveStatus(Struct, frozen=True):
    """The feeder at this moment. Fields with defaults are not in the records of earlier releases."""

    draw_kw: float | None  # import is positive; None with no fresh reading
    measured_s: float | None
    mean_kw: float | None  # in this interval so far
    cap_kw: float
    why_no_signal: str  # empty while one is sent
    meters: dict[str, MeterFault | None]  # every meter that has been heard, and its fault
    alarms: tuple[Alarm, ...]  # about the meters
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
    constraints: tuple[ConstraintStatus, ...] = ()  # besides the feeder's own cap
