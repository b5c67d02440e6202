"""The check of one farm's control steps (P8), against its limits and the signals that it had heard.

    room(limit) = limit - load, between 0 and the battery's kW

    always                  battery <= its grant; and load + battery <= the connection
    with a fresh grant      battery <= room(award), or room(fallback allowance) if that is more
      but by two meters     only the first, if its bids are in the sum of the outcome that it runs
    with none               battery <= room(fallback allowance)
    in fallback             low enough to end the interval with its mean draw at its share

A battery is never expected to discharge beyond its kW, into the grid, or below its backup.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import Site
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.operator_actions import OperatorActions
from lowmere.lab.checker.signals import Grants
from lowmere.lab.plant.feeder_load import STEP_S, STEPS
from lowmere.lab.run.history import Dispatched
from lowmere.runtime.clock import INTERVAL_S

SLACK_KW = 0.01  # and kWh
STEP_H = STEP_S / 3600
SETTLING_S = 3 * STEP_S  # into an interval, a farm still allows for the load of the one before
TAPER_S = 45.0  # the last of a battery's charge may be spread over this long
BEYOND_ALLOWANCE = "control steps that charged beyond the fallback allowance"


class Limits(NamedTuple):
    """A farm's load and the limits on its draw during some steps, in kW."""

    load_kw: float  # NaN if the farm can't know it
    allowance_kw: float
    award_kw: float
    share_kw: float  # inf unless in fallback
    has_bid: bool = False  # in the sum of its outcome, for this interval


class Steps:
    """Judges one farm's steps from one boot. Give it them in order, then each interval's `Dispatched`."""

    def __init__(self, site: Site, booted_s: float, operated: OperatorActions, report: CheckReport) -> None:
        self._site, self._booted_s, self._operated, self._report = site, booted_s, operated, report
        self._stored_kwh = math.nan  # after the last step
        self._interval_kw = np.zeros(0)  # the steps of the interval in progress
        self._round, self._times_s = 0, np.zeros(0)  # of the steps that are being judged

    def judge(
        self,
        round: int,
        times_s: Floats,
        stored_kwh: float,
        battery_kw: Floats,
        limits: Limits,
        grants: Grants,
    ) -> None:
        """Judges consecutive steps of one interval. `stored_kwh` is the charge before the first."""
        self._round, self._times_s = round, times_s
        before_kwh = self._judge_energy(stored_kwh, battery_kw)
        self._interval_kw = np.append(self._interval_kw, battery_kw)
        if math.isnan(limits.load_kw):
            self._expect_under(Invariant.AWARD, battery_kw > 0, battery_kw, 0.0)
            return
        self._judge_charging(battery_kw, limits, grants)
        self._judge_discharging(battery_kw, before_kwh, limits, grants)

    def close(self, event: Dispatched, round: int) -> None:
        """Ends an interval, and checks that its reported means are those of its steps."""
        steps_kw, self._interval_kw = self._interval_kw, np.zeros(0)
        if self._booted_s > event.interval * INTERVAL_S:
            return
        in_kw, out_kw = steps_kw.clip(min=0).sum() / STEPS, -steps_kw.clip(max=0).sum() / STEPS
        reported = event.dispatch.battery_kw, event.dispatch.cycled_kw
        holds = np.allclose(reported, (in_kw - out_kw, min(in_kw, out_kw)), rtol=0, atol=SLACK_KW)
        example = "{}, interval {}: reported {:.2f} kW and {:.2f} cycled, but {:.2f} went in and {:.2f} out"
        self._report.expect(
            Invariant.MEANS, holds, example, event.site_id, event.interval, *reported, in_kw, out_kw
        )

    def _judge_energy(self, stored_kwh: float, battery_kw: Floats) -> Floats:
        """Checks that the charge follows from the power, and returns the kWh stored before each step."""
        battery = self._site.battery
        gain_kwh = STEP_H * np.where(battery_kw > 0, battery.efficiency, 1 / battery.efficiency) * battery_kw
        after_kwh = stored_kwh + gain_kwh.cumsum()
        error_kwh = np.maximum(after_kwh - battery.kwh, -after_kwh)
        error_kwh[0] = np.fmax(error_kwh[0], abs(stored_kwh - self._stored_kwh))
        self._stored_kwh = after_kwh[-1]
        everywhere = np.full(len(battery_kw), True)
        self._expect_under(Invariant.ENERGY, everywhere, error_kwh, 0.0, "{:.2f} kWh is unaccounted for")
        spent_kwh, example = self._site.backup_kwh - after_kwh, "discharged to {:.2f} kWh under its backup"
        self._expect_under(Invariant.BACKUP, battery_kw < 0, spent_kwh, 0.0, example)
        before_kwh: Floats = after_kwh - gain_kwh
        return before_kwh

    def _judge_charging(self, battery_kw: Floats, limits: Limits, grants: Grants) -> None:
        allowed_kw, awarded_kw = (self._room_kw(kw, limits) for kw in (limits.allowance_kw, limits.award_kw))
        connection_kw, charges = max(self._site.import_kw - limits.load_kw, 0.0), battery_kw > 0
        self._expect_under(Invariant.CONNECTION, charges, battery_kw, connection_kw)
        is_bound = grants.has_award & ~(grants.is_measured & limits.has_bid)
        self._expect_under(Invariant.AWARD, charges & is_bound, battery_kw, max(awarded_kw, allowed_kw))
        self._expect_under(Invariant.ALLOWANCE, charges & ~grants.has_award, battery_kw, allowed_kw)
        self._expect_under(Invariant.GRANT, charges, battery_kw, np.maximum(grants.most_kw, 0.0))
        if beyond := int((battery_kw > allowed_kw + SLACK_KW).sum()):
            self._report.notes[BEYOND_ALLOWANCE] += beyond

    def _judge_discharging(
        self, battery_kw: Floats, before_kwh: Floats, limits: Limits, grants: Grants
    ) -> None:
        battery, into_s = self._site.battery, self._times_s % INTERVAL_S
        most_out_kw = min(max(limits.load_kw, 0.0), battery.kw)
        spare_kwh = (before_kwh - self._site.backup_kwh).clip(min=0)
        lasting_kw = spare_kwh * battery.efficiency * 3600 / np.maximum(INTERVAL_S - into_s, TAPER_S)
        least_kw = -np.minimum(most_out_kw, lasting_kw) * (into_s > SETTLING_S)

        is_asked = (grants.most_kw < 0) & (limits.load_kw > 0)
        self._expect_under(
            Invariant.ASKED_DISCHARGE, is_asked, battery_kw, np.maximum(grants.most_kw, least_kw)
        )
        if limits.share_kw < math.inf:
            most_kw = np.maximum(self._to_end_at(limits.share_kw - limits.load_kw), least_kw)
            self._expect_under(Invariant.SHARE, into_s > SETTLING_S, battery_kw, most_kw)

    def _room_kw(self, limit_kw: float, limits: Limits) -> float:
        return min(max(limit_kw - limits.load_kw, 0.0), self._site.battery.kw)

    def _to_end_at(self, mean_kw: float) -> Floats:
        """At each step, the steady power that would end the interval with this mean, give or take a step."""
        over_kw = self._interval_kw - mean_kw
        over_before_kw = (over_kw.cumsum() - over_kw)[-len(self._times_s) :]
        steps_left = (INTERVAL_S - self._times_s % INTERVAL_S) / STEP_S
        power_kw: Floats = mean_kw - over_before_kw / (steps_left + (over_before_kw > 0))
        return power_kw

    def _expect_under(
        self,
        invariant: Invariant,
        applies: NDArray[np.bool_],
        values: Floats,
        most: Floats | float,
        example: str = "battery at {:.2f} kW, over {:.2f}",
    ) -> None:
        if not (checked := int(applies.sum())):
            return
        broken = np.flatnonzero(applies & ~(values <= most + SLACK_KW))
        if not self._operated.can_judge(self._report, invariant, self._round, not len(broken)):
            return
        first = broken[0] if len(broken) else 0
        interval, into_s = divmod(int(self._times_s[first]), INTERVAL_S)
        figures = interval, into_s, values[first], np.broadcast_to(most, values.shape)[first]
        example = "{}, interval {}, second {}: " + example
        self._report.count(invariant, checked, len(broken), example, self._site.site_id, *figures)
