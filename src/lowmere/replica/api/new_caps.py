"""An operator's request for a temporary cap, and the checks that it must pass."""

import math
from collections.abc import Iterator, Mapping
from datetime import datetime
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.core.grid.cap_schedule import CapSchedule, Direction
from lowmere.core.grid.plausibility import Doubt, temporary_cap_doubts
from lowmere.core.grid.site import Amount, Feeder
from lowmere.core.grid.time import CAP_STEP_S, NO_END
from lowmere.core.protocol.caps import AT_ONCE, TemporaryCap, target_problem, usual_cap_kw
from lowmere.errors import UserError
from lowmere.replica.api.cap_holders import holders_of
from lowmere.replica.api.routes import NotFound
from lowmere.replica.owner.status_records.farm_reports import Report
from lowmere.runtime.clock import INTERVAL_S

Time = Annotated[datetime, Meta(tz=True)]
LEAST_CAP_KW = 1.0  # A cap of 0 on summed import is taken as this, since shares and signals are parts of it.
LAST_YEAR = 9999  # A time in it means "never", and may not fit the calendar in UTC.


class NewTemporaryCap(Struct, frozen=True, forbid_unknown_fields=True):
    """A lower cap for a feeder, a branch or one site, for a time. It has `cap_kw` or a `schedule`."""

    cap_kw: Amount | None = None  # 0 on a feeder's or a branch's import is 1 kW
    start: Time | None = None  # None: now
    end: Time | None = None  # None: until it is cancelled
    branch_id: str = ""  # empty: the whole feeder, or one site
    site_id: str = ""
    direction: Direction = "import"
    schedule: CapSchedule | None = None  # It replaces any other schedule of the same target.

    @property
    def caps_kw(self) -> list[float]:
        """Each figure that it has."""
        if self.schedule and self.cap_kw is None:
            return [period.cap_kw for period in self.schedule.periods]
        if self.cap_kw is None or self.schedule:
            raise UserError("give either `cap_kw` or `schedule`")
        return [self.cap_kw]


def checked(new: NewTemporaryCap, feeder: Feeder, now_s: float, timezone: str) -> TemporaryCap:
    """The cap to store. One that is to start by now gets no start, since our clock may be ahead."""
    if problem := target_problem(feeder, new.direction, new.branch_id, new.site_id):
        raise (UserError if problem.field == "direction" else NotFound)(problem.sentence)
    start_s = new.start.timestamp() if new.start else now_s
    end_s = new.end.timestamp() if new.end and new.end.year < LAST_YEAR else NO_END * INTERVAL_S
    if new.start and new.start.year == LAST_YEAR:
        raise UserError(f"`start` is {new.start}, but must be before the year {LAST_YEAR}")
    if end_s <= max(start_s, now_s):
        raise UserError(f"`end` is {new.end}, but the cap must end after it starts, and in the future")
    cap = TemporaryCap.between(
        start_s if start_s // CAP_STEP_S > now_s // CAP_STEP_S else AT_ONCE,
        math.ceil(end_s / CAP_STEP_S) * CAP_STEP_S,
        min(new.caps_kw),
        announced=int(now_s // INTERVAL_S) - 1,  # An owner's clock may lag.
    )
    cap = replace(cap, branch_id=new.branch_id, site_id=new.site_id, direction=new.direction)
    _refuse_unless_lower(cap, feeder)
    least_kw = LEAST_CAP_KW if cap.is_checked_by_rounds else 0.0
    if not new.schedule:
        return replace(cap, cap_kw=cap.cap_kw or least_kw)
    periods = tuple(replace(each, cap_kw=each.cap_kw or least_kw) for each in new.schedule.periods)
    schedule = CapSchedule(periods, new.schedule.timezone or timezone)
    return replace(cap, cap_kw=min(each.cap_kw for each in periods), schedule=schedule)


def _refuse_unless_lower(cap: TemporaryCap, feeder: Feeder) -> None:
    """A site's or a branch's connections are only as listed, so a cap over those is no mistake."""
    if cap.site_id or (cap.branch_id and cap.direction == "export"):
        return
    if cap.cap_kw >= (usual_kw := usual_cap_kw(feeder, *cap.target)):
        whose, command = ("branch's", "set-branch") if cap.branch_id else ("feeder's", "set-cap")
        command = "set-export-cap" if cap.direction == "export" else command
        raise UserError(
            f"`cap_kw`: found {cap.cap_kw:.10g}, but the cap must be below the {whose} {usual_kw:g} kW; "
            f"or use `lowmere feeders {command}`"
        )


def doubts(new: NewTemporaryCap, feeder: Feeder, unable: Mapping[str, Report]) -> Iterator[Doubt]:
    """Figures in a wrong unit, and farms that can't hold the cap."""
    usual_kw = usual_cap_kw(feeder, new.direction, new.branch_id, new.site_id)
    for cap_kw in dict.fromkeys([min(new.caps_kw), max(new.caps_kw)] if usual_kw else []):
        yield from temporary_cap_doubts(cap_kw, usual_kw)
    holders = holders_of(feeder, new.branch_id, new.site_id, unable)
    if sentence := holders.why_unheld(new.direction, min(new.caps_kw)):
        yield Doubt("site_id" if new.site_id else "branch_id" if new.branch_id else "cap_kw", sentence)
