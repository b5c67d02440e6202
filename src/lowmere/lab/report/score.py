"""Scores of a run and of its rivals: all that a report says.

Breaches and savings count over the whole run, and the optimum over the span that `scored` gives.
"""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace

import numpy as np
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY
from lowmere.core.limits.reserve import floors_kw
from lowmere.errors import UserError
from lowmere.lab.report.baselines import planning_alone, safe_part, uncoordinated
from lowmere.lab.report.optimum import optimum
from lowmere.lab.report.run import MeterTotals, Run, totals
from lowmere.lab.report.with_meters import meters_worth
from lowmere.lab.run.accounting import Accounting, Held, Powers
from lowmere.lab.run.scenario import first_interval_of
from lowmere.runtime.clock import INTERVAL_S

WORSE_OFF = -1.0  # a smaller loss is rounding
SHORT_RUN = 4 * DAY  # intervals


@dataclass(frozen=True, eq=False)
class Score:
    """One dispatch's peak, breaches and savings, and the optimum to set them against."""

    powers: Powers
    draw_kw: Floats  # feeder x interval
    peak_over_cap: float
    breaches: int
    saving_by_farm: Floats  # over the whole run
    saving: Floats  # by interval of the scored span, as if all sun were sold
    optimum: Floats  # likewise
    caps: list[Held]  # the feeders' own first

    @property
    def farms_worse_off(self) -> int:
        """How many farms paid more than they would have with an idle battery."""
        return int((self.saving_by_farm < WORSE_OFF).sum())

    @property
    def of_optimum(self) -> float | None:
        """The saving as a part of the optimum; None where there was nothing to save."""
        best = float(self.optimum.sum())
        return float(self.saving.sum()) / best if best > -WORSE_OFF else None


def scored(accounts: Accounting) -> slice:
    """What is set against the optimum: a run's second half, after the learning, or all of a short run.

    Half of a short run may hold no cheap hours, so a dispatch that missed them would score as well as any.
    Nor can a month's peak be split in two, so with demand charges the whole run counts.
    """
    is_whole = accounts.intervals < SHORT_RUN or any(accounts.demand_tariffs)
    return slice(0 if is_whole else accounts.intervals // 2, accounts.intervals)


def score(accounts: Accounting, powers: Powers, *, span: slice | None = None) -> Score:
    """The score of a dispatch. `span` is what to set against the optimum."""
    draw_kw, late = accounts.draw_kw(powers.added_kw), span or scored(accounts)
    return Score(
        powers=powers,
        draw_kw=draw_kw,
        peak_over_cap=float(accounts.over_cap(draw_kw).max()),
        breaches=accounts.breaches(powers),
        caps=accounts.caps(powers.added_kw),
        saving_by_farm=accounts.savings(powers).sum(1),
        saving=accounts.savings_if_all_sun_were_sold(powers)[:, late].sum(0),
        optimum=optimum(accounts, powers.battery_kw, late, cycled_kw=powers.cycled_kw),
    )


@dataclass(frozen=True, eq=False)
class Findings:
    """A run, with its own score and those of the rivals that need no coordinator."""

    run: Run
    accounts: Accounting
    lowmere: Score
    fixed: Score  # of farms that plan alone, and charge within `fixed_part` of their shares
    fixed_part: float
    alone: Powers  # with whole shares
    uncoordinated: Powers
    reserves_kw: dict[str, Floats]  # by name: feeder x interval
    overstated_kw: dict[str, Floats]  # likewise: what the measured draw has in it beyond the farms' own
    # What one meter on each feeder, and two, would add in the `settled` span; empty unless asked for.
    meters_worth: Mapping[int, float] = field(default_factory=dict)

    @property
    def settled(self) -> slice:
        """The whole days after the first, which batteries begin and end alike. A short run has none."""
        return slice(DAY, max(self.accounts.intervals // DAY, 1) * DAY)

    @property
    def can_value_meters(self) -> bool:
        """Whether it has a settled day. In the first, more room buys more charge, and shows as a loss."""
        return self.accounts.intervals >= 2 * DAY

    def with_meters_valued(self, on_round: Callable[[int, int], None] = lambda *_: None) -> "Findings":
        """These findings with `meters_worth`, which takes a study for each number of meters."""
        if self.reserves_kw and not self.can_value_meters:
            raise UserError("--value-meters needs a run of two days or more, since batteries start half full")
        worth = meters_worth(self.run, self.settled, on_round) if self.reserves_kw else {}
        return replace(self, meters_worth=worth)

    @property
    def times(self) -> NDArray[np.datetime64]:
        """The start of each interval, and the end of the last."""
        intervals = first_interval_of(self.run.fleet, 1) + np.arange(self.accounts.intervals + 1)
        return (intervals * INTERVAL_S).astype("datetime64[s]")

    @property
    def uncoordinated_kw(self) -> Floats:
        """The feeders' draw with uncoordinated batteries: feeder x interval."""
        return self.accounts.draw_kw(self.uncoordinated.added_kw)

    @property
    def fixed_name(self) -> str:
        """What to call the rival, which is called safe only if it had no breach."""
        return "Fixed limits that breach the cap" if self.fixed.breaches else "Safe fixed limits"

    @property
    def tightest(self) -> tuple[int, int]:
        """The feeder and interval of the worst breach, or else where draw or load pressed the cap hardest."""
        accounts, draw_kw = self.accounts, self.lowmere.draw_kw
        strain = accounts.over_cap(np.maximum(draw_kw, accounts.idle_kw))
        breached = np.array([each.breached for each in self.lowmere.caps[: len(strain)]])
        return divmod(int((strain * breached if breached.any() else strain).argmax()), accounts.intervals)

    @property
    def meters(self) -> dict[int, MeterTotals]:
        """The totals of each feeder that has a meter or a live sum, by its number in the fleet."""
        is_read = [np.isfinite(each).any() for each in self.run.measured.draw_kw]
        numbers = [n for n, feeder in enumerate(self.run.fleet.feeders) if feeder.metered or is_read[n]]
        return {each: totals(self.run.measured, each, self.accounts.cap_kw[each]) for each in numbers}

    @property
    def tightest_metered(self) -> tuple[int, int]:
        """The feeder and the interval in which the measured draw was the largest part of the cap."""
        strain = np.nan_to_num(self.accounts.over_cap(self.run.measured.draw_kw), nan=-1e9)
        feeder = max(self.meters, key=lambda each: strain[each].max())
        return feeder, int(strain[feeder].argmax())


def examine(run: Run) -> Findings:
    """Scores a run and its rivals."""
    accounts = run.accounts()
    lowmere, part = score(accounts, run.powers), safe_part(run.fleet)
    alone, free = (accounts.limited(each(accounts)) for each in (planning_alone, uncoordinated))
    fixed = score(accounts, accounts.limited(planning_alone(accounts, part)))
    reserves_kw, overstated_kw = dict(run.measured.reserves_kw), _floors_kw(run, accounts)
    if "losses_kw" in reserves_kw:
        overstated_kw["losses_kw"] = reserves_kw.pop("losses_kw")
    return Findings(run, accounts, lowmere, fixed, part, alone, free, reserves_kw, overstated_kw)


def _floors_kw(run: Run, accounts: Accounting) -> dict[str, Floats]:
    """What the floors of farms' ranges added to the live sums. No owner can know that, but the traces do."""
    if not run.measured.reserves_kw:
        return {}
    draw_kw, lifted_kw = accounts.load_kw + run.battery_kw + run.curtailed_kw, np.zeros(accounts.cap_kw.shape)
    for number, feeder in enumerate(run.fleet.feeders):
        if not feeder.has_two_meters:
            rows = [run.fleet.row(site.site_id) for site in feeder.installed_sites]
            lifted_kw[number] = (floors_kw(feeder)[:, None] - draw_kw[rows]).clip(min=0).sum(0)
    return {"floors_kw": lifted_kw}
