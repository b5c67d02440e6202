"""One feeder's live loop in a study: all its farms' control steps, its live sum or meters, and its owner.

At every step:

    farms    take a sample and the last signal that they heard, and set their batteries
    sum      adds up those samples, with the real ranges, rounding, carrying and noise, but with no pads
    meters   read the draw; beside a sum of draws, they only say how they compare with it
    owner    decides the next signal, which its recipients hear unless they are deaf or away
"""

from collections.abc import Mapping

import numpy as np

from lowmere.core.control.grant import NO_SIGNAL
from lowmere.core.control.tracking import new_states
from lowmere.core.grid.arrays import Bools, Floats
from lowmere.core.grid.site import INTERVALS_PER_HOUR, Feeder
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.state import load_state
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.interface import RoundChecked, RoundNews
from lowmere.core.live.status import LiveStatus
from lowmere.core.protocol.live_sum.absences import Absences
from lowmere.core.protocol.messages import Absence, Pong
from lowmere.core.protocol.meter_messages import Compare, answer_to
from lowmere.core.protocol.signal import SignalReceiver, signal_of
from lowmere.core.secagg.live.values import PlainSum, Quantity, SumReading
from lowmere.lab.fleet.faults import Faults, SiteFaults
from lowmere.lab.plant.farm_faults import Spoiler
from lowmere.lab.plant.feeder_load import STEP_S, STEPS, FeederLoad
from lowmere.lab.plant.feeder_meter import SimulatedMeters, meter_names
from lowmere.lab.plant.live_noise import live_sum_rng
from lowmere.lab.plant.signal_log import SignalRow, signal_row
from lowmere.lab.plant.site import CURTAILED, DEMAND, DOUBTED, POWER, SOLAR, battery_lag_s, step_sites

_ROUND_STEPS = INTERVALS_PER_HOUR * STEPS


class LiveFeeder:
    """Joins the real `FeederLoop` to its farms' compiled steps. Arrays are by installed farm."""

    def __init__(self, feeder: Feeder, faults: Faults, load: FeederLoad, noise_kw: float, seed: int) -> None:
        """`noise_kw` is the live sum's, and `seed` the study's."""
        self.controller, self._feeder, self._load = FeederLoop(), feeder, load
        self.sites = feeder.installed_sites
        self.is_steered = True  # Otherwise it is only measured, and farms keep to their fallback allowances.
        self._meters = SimulatedMeters(feeder, faults, load)
        self._noise_kw, self._rng = noise_kw, live_sum_rng(seed, feeder.feeder_id)
        self._sum: PlainSum | None = None
        self._absences = Absences()
        self._peak_kw = np.zeros(len(self.sites))  # as declared. A real farm knows it from its receipts.
        self._last_kw: dict[str, float] = {}  # by meter. Like a real one, it answers by that reading too.
        self._began_s = float(load.first_interval * INTERVAL_S - STEP_S)  # as a simulation's clock does
        self.to_tell: list[tuple[str, Absence]] = []  # until the study delivers them
        # Each rounds and dates one of a tick's signals, for all the farms that get it.
        self._receivers = [SignalReceiver(feeder.feeder_id, ()) for _ in range(feeder.section_count)]
        self._heard = np.tile(np.array(NO_SIGNAL, float), (len(self.sites), 1))
        self.states = new_states(len(self.sites))
        self.states["response_s"] = response_s = STEP_S + battery_lag_s(feeder, faults)
        self._on_branches = {
            branch.branch_id: (
                SimulatedMeters(feeder, faults, load, branch),
                np.array([branch.branch_id in feeder.tree.path(site.branch_id) for site in self.sites]),
            )
            for branch in feeder.summed_branches
            if branch.meters
        }
        places = {
            name: branch.branch_id for branch in feeder.branches for name in meter_names(feeder, branch)
        }
        self.controller.enrol(dict.fromkeys(meter_names(feeder), "") | places)
        for site in self.sites:
            self.controller.responses.report(site.site_id, response_s)
        self.begin({site.site_id: SiteFaults() for site in self.sites})

    def follow(self, *news: RoundNews) -> None:
        """Take what the round machine has to tell, oldest first."""
        self.controller.follow(*news)
        for each in news:
            if isinstance(each, RoundChecked):
                peaks_kw = load_state(each.merge_state).highest_kw
                self._peak_kw = np.array([peaks_kw.get(site.site_id, 0.0) for site in self.sites])

    def begin(self, faults: Mapping[str, SiteFaults]) -> None:
        """Take a round's faults."""
        farms = [faults[site.site_id] for site in self.sites]
        self._is_linked: Bools = np.tile([not farm.cut_off for farm in farms], (_ROUND_STEPS, 1))  # by step
        for row, farm in enumerate(farms):
            if farm.away_from_s is not None:
                self._is_linked[:, row] = [not farm.is_away(STEP_S * step) for step in range(_ROUND_STEPS)]
        self._can_hear = self._is_linked & [not farm.deaf for farm in farms]
        self._spoilers = [(row, Spoiler(farm.spoil)) for row, farm in enumerate(farms) if farm.spoil]

    def run_interval(self, interval: int, rows: Floats) -> SignalRow:
        """Step the farms' `rows`, which `SimulatedSite.plan` gave, through an interval."""
        first_step = (interval - self._load.first_interval) % INTERVALS_PER_HOUR * STEPS
        self.controller.begin(self._began_s)
        statuses = [
            self._step(float(interval * INTERVAL_S + step * STEP_S), first_step + step, rows)
            for step in range(STEPS)
        ]
        self.to_tell += self._absences.so_far((interval + 1) * INTERVAL_S, self._absences.lacked_since_s)
        return signal_row(statuses)

    def _step(self, now_s: float, step: int, rows: Floats) -> LiveStatus:
        controller, is_linked = self.controller, self._is_linked[step]
        is_draw = controller.quantity == Quantity.DRAW
        battery_kw, reports_kw = step_sites(self.states, rows, self._heard, now_s, is_linked, is_draw)
        summed, readings = (
            self._take_sum(now_s, reports_kw, rows[:, DOUBTED] > 0),
            self._meters.read(now_s, battery_kw),
        )
        for meter_id, measured_s, kw in readings:
            controller.read(now_s, meter_id, measured_s, kw)
        is_due = self.is_steered and controller.is_due(now_s)
        decisions = controller.decisions(now_s, is_linked) if is_due else ()
        for receiver, (recipients, decision) in zip(self._receivers, decisions, strict=False):
            receiver.take(now_s, signal_of(decision, 0, now_s))
            receiver.synchronised(Pong(now_s, 0, now_s))
            self._heard[recipients & self._can_hear[step]] = receiver.held
        if is_draw and summed and controller.meters_branch:
            self._compare(now_s, summed, readings, rows)
        return controller.status(now_s)

    def _compare(
        self, now_s: float, summed: SumReading, at_head: list[tuple[str, float, float]], rows: Floats
    ) -> None:
        readings = {"": at_head}
        draws_kw = rows[:, DEMAND] - rows[:, SOLAR] + rows[:, CURTAILED] + rows[:, POWER]
        for branch_id, (meters, farms) in self._on_branches.items():
            readings[branch_id] = meters.read(now_s, float(np.nansum(draws_kw[farms])))
        for question, total_kw in self.controller.questions(now_s, summed):
            compare = Compare(*question)
            for meter_id, _, kw in readings.get(question.branch_id, ()):
                last_kw, self._last_kw[meter_id] = self._last_kw.get(meter_id, kw), kw
                answer = compare.meaning_of(answer_to(compare, last_kw, kw), total_kw)
                self.controller.read_excess(now_s, answer, meter_id)

    def _take_sum(self, now_s: float, reports_kw: Floats, is_doubted: Bools) -> SumReading | None:
        ranges = self.controller.ranges
        assert ranges
        self._sum = self._sum or PlainSum(ranges, self._noise_kw, self._rng)
        self._sum.ranges = ranges
        for row, spoiler in self._spoilers:
            reports_kw[row] = spoiler.live_kw(reports_kw[row], self.sites[row], self._feeder.cap_kw)
        reading = self._sum.tick(
            int(now_s) // STEP_S, now_s, reports_kw, None, self.states["shown_kw"], is_doubted, self._peak_kw
        )
        if now_s <= self._began_s + STEP_S:  # A real owner's pads are first used one tick later.
            return None
        if reading:
            step_kw = self._load.unreported_kw(now_s) * (ranges.quantity == Quantity.DRAW)
            reading = reading._replace(total_kw=reading.total_kw + step_kw)
            self.controller.read_sum(now_s, reading)
            for site_id, absence in self._absences.note(self.controller.site_ids, reading):
                self.to_tell.append((site_id, absence))
                self._absences.acknowledge(site_id, absence.end_s)
        return reading
