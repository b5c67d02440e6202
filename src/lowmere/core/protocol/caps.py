"""Temporary caps as the operator set them, and what a round makes of them.

a cap on             is held by
a feeder's import    the hourly check, farms' shares, and the live loop
a branch's import    the same; or if it has no sum, its farms, each by a limit on its charging
a feeder's export    the live loop. Farms have no export shares meanwhile, and export only by its leases
a branch's export    its farms, each to a part of the cap in proportion to its export connection
one site             that farm, at each sample
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import ClassVar

import numpy as np
from msgspec import UNSET, Struct
from msgspec.structs import replace

from lowmere.core.grid.cap_schedule import (
    CapSchedule,
    CapSpan,
    Direction,
    Target,
    WholeSpan,
    in_whole_intervals,
    spans_of,
    time_of_step,
)
from lowmere.core.grid.plausibility import Doubt
from lowmere.core.grid.site import Feeder
from lowmere.core.grid.tariff import LATER_HORIZON, RoundInputs, SiteLimit, packed_steps
from lowmere.core.grid.time import CAP_STEP_S, CAP_STEPS, INTERVAL_S, NO_END
from lowmere.core.limits.export_parts import export_limit

AT_ONCE = 0  # as a cap's `start`: it holds from when it was stored, whatever any clock says


class TemporaryCap(Struct, frozen=True, omit_defaults=True):
    """A cap from interval `start` up to but not including `end`. Nobody acts on it before `announced`.

    Its other fields only narrow that, so whatever overlooks them is too strict, and never too loose.
    """

    FORMAT: ClassVar[int] = 5

    start: int
    end: int
    cap_kw: float  # with a schedule or steps, the lowest in those
    announced: int
    event_id: str = ""  # of the network operator's OpenADR event; empty if an operator set it
    branch_id: str = ""  # of the branch that it caps; empty for the whole feeder, or for one site
    widened_s: float = 0.0  # by which `end` is later than it was asked to be
    site_id: str = ""  # of the one site that it caps
    direction: Direction = "import"
    schedule: CapSchedule | None = None
    skipped_steps: int = 0  # of 5 minutes, in interval `start`, before it begins
    steps_kw: tuple[float | None, ...] = ()  # its figure in each step, if that changes; None for no cap
    set_s: int = 0  # when it was set, if it starts `AT_ONCE`. It is only for show, and 0.7.0 kept none.

    @classmethod
    def between(cls, start_s: float, end_s: float, cap_kw: float, announced: int) -> "TemporaryCap":
        """A cap on the feeder's import that is widened to steps of 5 minutes."""
        start, skipped = divmod(int(start_s // CAP_STEP_S), CAP_STEPS)
        end = math.ceil(min(end_s / INTERVAL_S, NO_END))
        widened_s = float(max(end * INTERVAL_S - end_s, 0.0))
        return cls(start, end, cap_kw, announced, widened_s=widened_s, skipped_steps=skipped)

    @property
    def steps(self) -> range:
        """The 5-minute steps in which it holds, counted from the Unix epoch."""
        end = CAP_STEPS * self.end - int(self.widened_s // CAP_STEP_S)
        return range(CAP_STEPS * self.start + self.skipped_steps, end)

    @property
    def target(self) -> Target:
        """What it caps: the direction, the branch and the site."""
        return self.direction, self.branch_id, self.site_id

    @property
    def is_checked_by_rounds(self) -> bool:
        """Whether it caps a feeder's or a branch's import."""
        return self.direction == "import" and not self.site_id

    def as_of(self, now: int) -> "TemporaryCap":
        """The cap with its start, as seen in interval `now`. The clock that stored it may have been fast."""
        if self.start != AT_ONCE:
            return self
        return replace(self, start=min(self.announced + 1, now), announced=min(self.announced, now))

    def kw_in(self, step: int) -> float:
        """Its figure in one 5-minute step; inf if it has none."""
        if step not in (steps := self.steps):
            return math.inf
        if self.schedule:
            return self.schedule.kw_in(step)
        kw = self.steps_kw[step - steps.start] if self.steps_kw else self.cap_kw
        return math.inf if kw is None else kw

    def spans(self, first: int, end: int) -> list[CapSpan]:
        """Those of its spans that overlap the intervals from `first` to `end`.

        After that a schedule counts at its lowest, so a farm that hears no more of it still keeps it.
        """
        if self.end <= first or end <= self.start:
            return []
        steps = self.steps
        if self.steps_kw:
            lowest = max(CAP_STEPS * first - steps.start, 0)
            steps_kw = np.array([np.inf if kw is None else kw for kw in self.steps_kw[lowest:]])
            return spans_of(steps_kw, steps.start + lowest)
        start, stop = time_of_step(steps.start), time_of_step(steps.stop)
        if not self.schedule:
            return [(start, stop, float(self.cap_kw))]
        known = self.schedule.spans(max(first, self.start), min(end, self.end))
        known += [(end, self.end, float(self.cap_kw))] * (end < self.end)
        return [(max(a, start), min(b, stop), kw) for a, b, kw in known if start < b and a < stop]


FEEDERS_IMPORT: Target = "import", "", ""


def target_problem(feeder: Feeder, direction: Direction, branch_id: str, site_id: str) -> Doubt | None:
    """Why a cap on this target can't be held at all."""
    if branch_id and site_id:
        return Doubt("site_id", "a cap is on a branch or on a site; give only one of them")
    if branch_id and all(branch.branch_id != branch_id for branch in feeder.branches):
        return Doubt("branch_id", f"feeder {feeder.feeder_id} has no branch {branch_id[:80]}")
    if site_id and all(site.site_id != site_id for site in feeder.sites):
        return Doubt("site_id", f"feeder {feeder.feeder_id} has no site {site_id[:80]}")
    if direction == "export" and not (branch_id or site_id) and feeder.export_cap_kw is None:
        how = "`lowmere feeders set-export-cap`, or `export_cap_kw` in feeders.csv"
        return Doubt("direction", f"feeder {feeder.feeder_id} has no export cap to lower; set one with {how}")
    return None


def usual_cap_kw(feeder: Feeder, direction: Direction, branch_id: str, site_id: str) -> float:
    """A target's cap while it has no temporary one. With none of its own, that is its connections."""
    own = next((each for each in feeder.branches if each.branch_id == branch_id), feeder)
    if not site_id and (cap_kw := own.export_cap_kw if direction == "export" else own.cap_kw) is not None:
        return cap_kw
    sites = (site for site in feeder.sites_under(branch_id) if site_id in ("", site.site_id))
    return sum(site.connection_kw[direction == "export"] for site in sites) * bool(site_id or branch_id)


def cap_in_force_kw(now: int, cap_kw: float, caps: Iterable[TemporaryCap], branch_id: str = "") -> float:
    """The lowest of a feeder's or a branch's own cap on import and the temporary ones in interval `now`."""
    steps = range(CAP_STEPS * now, CAP_STEPS * (now + 1))
    own = (cap for cap in _known(caps, now) if cap.target == ("import", branch_id, ""))
    return min([cap_kw, *(cap.kw_in(step) for cap in own for step in steps)])


def lowest_by_target_kw(step: int, caps: Iterable[TemporaryCap]) -> dict[Target, float]:
    """The lowest temporary cap on each target that has one in this 5-minute step."""
    lowest_kw: dict[Target, float] = {}
    for cap in _known(caps, step // CAP_STEPS):
        if (kw := cap.kw_in(step)) < lowest_kw.get(cap.target, math.inf):
            lowest_kw[cap.target] = kw
    return lowest_kw


def with_import_caps(outlook: RoundInputs, caps: Iterable[TemporaryCap], known_at: int) -> RoundInputs:
    """The outlook under the feeder's and its branches' caps on import, as known in interval `known_at`."""
    end, exact = outlook.now + LATER_HORIZON, defaultdict[str, list[CapSpan]](list)
    spans = list[tuple[str, WholeSpan]]()
    for cap in (each for each in _known(caps, known_at) if each.is_checked_by_rounds):
        own = [span for span in cap.as_of(known_at).spans(outlook.now, end) if span[0] < end]
        exact[cap.branch_id] += own
        spans += [(cap.branch_id, span) for span in in_whole_intervals(own)]
    stepped = ((branch_id, packed_steps(own, outlook.now)) for branch_id, own in exact.items())
    outlook = replace(
        outlook,
        branch_caps=tuple((branch_id, span) for branch_id, span in spans if branch_id),
        stepped_caps=tuple(each for each in stepped if each[1]) or UNSET,
    )
    return outlook.under(span for branch_id, span in spans if not branch_id)


def with_other_caps(
    outlook: RoundInputs, feeder: Feeder, caps: Iterable[TemporaryCap], known_at: int
) -> RoundInputs:
    """The outlook with the caps on export and on single sites, as known in interval `known_at`."""
    export_caps, site_limits = list[CapSpan](), list[SiteLimit]()
    on_branches = defaultdict[str, list[CapSpan]](list)
    for branch in feeder.branches:
        if branch.export_cap_kw is not None:
            on_branches[branch.branch_id].append((0, NO_END, float(branch.export_cap_kw)))
    for cap in (each for each in _known(caps, known_at) if not each.is_checked_by_rounds):
        if not (spans := cap.spans(outlook.now, outlook.now + LATER_HORIZON)):
            continue
        if cap.site_id:
            site_limits.append(SiteLimit(((cap.site_id, 1.0),), cap.direction, tuple(spans)))
        elif cap.branch_id:
            on_branches[cap.branch_id] += spans
        elif feeder.export_cap_kw is not None:
            export_caps += spans
    site_limits += [export_limit(feeder, *each) for each in on_branches.items()]
    return replace(outlook, export_caps=tuple(export_caps) or UNSET, site_limits=tuple(site_limits) or UNSET)


def _known(caps: Iterable[TemporaryCap], now: int) -> Iterator[TemporaryCap]:
    return (cap for cap in caps if cap.as_of(now).announced <= now)
