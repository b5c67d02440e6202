"""Finding a meter's or a solar inverter's figure whose unit or sign has changed. Pure: samples go in.

A gateway's update can turn W into kW, or reverse a sign. Each finding here lasts only while the figure
itself shows it, so none needs a trial to end. A figure that is found false is returned as missing.
cross_check.py finds the changes that only a step of the battery shows.
"""

import math
from collections import deque
from itertools import islice
from typing import NamedTuple

from lowmere.core.control.battery_response import LEAST_KW
from lowmere.core.control.export import SOLAR_LATE_S
from lowmere.core.control.health import Condition, Finding, least_step_kw, present
from lowmere.core.control.meter_validator import LAG_S, NEGATIVE, explain
from lowmere.core.control.setpoint_step import KILO, TRAILS_S, matches
from lowmere.core.grid.samples import NIGHT_DRAW_KW, Sample
from lowmere.core.grid.site import MOST_CONNECTIONS, Site

SIZES = 4.0  # times the larger of a farm's share and its battery's kW: more than it is likely to draw
ERROR = 0.1  # of the solar's and the battery's power, which may be measured before the inverter's losses
KEPT_S = SOLAR_LATE_S + LAG_S  # for which sound figures can be out of step
DRIFT_KW = 1.0  # by which a steady load may change between samples
GLITCHES = 3  # impossible figures in KEPT_S, which a sound meter may give
_UNIT = "is its `unit` in [driver] W where the device gives kW?"


class _Onset(NamedTuple):
    """The last sample before a figure became 1,000 times smaller, or the first that looked so."""

    sample: Sample
    proved_s: float = math.inf  # from when that counts as a fault
    is_regulated: bool = (
        False  # The solar inverter holds the meter near 0, and has taken up a battery's move.
    )


class RescaleWatch:
    """Give it each sample. Its `findings` say which figures are false or in doubt."""

    def __init__(self, is_live: bool) -> None:
        self._is_live = is_live
        self.findings: list[Finding] = []  # of the last sample
        self._is_in_doubt = False  # whether the last sample may be false, though no fault is proved yet
        self._is_out_of_step = False  # whether demand was lately below zero, as a late figure can make it
        self._recent: deque[Sample] = deque()
        self._changes: deque[Sample] = deque(maxlen=3)  # the meter's last figures, without repeats
        self._finest_kw = math.inf  # the meter's smallest figure so far, other than 0
        self._changed_s = math.inf  # when the meter's figure last did
        # The last whole sample, and the last with a solar figure. A gateway is silent during its update.
        self._last: Sample | None = None
        self._last_with_solar: Sample | None = None
        self._is_often_impossible = False  # the meter's figure, of late
        self._faint_meter: _Onset | None = None
        self._faint_solar: _Onset | None = None

    def checked(self, sample: Sample, site: Site) -> Sample:
        """Take a sample. It is returned without a figure that is false."""
        now_s, self.findings, self._is_in_doubt, self._is_out_of_step = sample.taken_s, [], False, False
        while len(self._recent) > 1 and self._recent[1].taken_s <= now_s - KEPT_S:
            self._recent.popleft()
        if self._recent and self._recent[-1].taken_s < now_s - LAG_S:
            self._recent.clear()
        if math.isfinite(sum(sample[:3])):
            self._watch_meter(now_s, sample, site)
            self._watch_solar(now_s, sample, site)
            self._recent.append(sample)
            self._last = sample
            most_kw = MOST_CONNECTIONS * max(site.connection_kw)
            self._is_often_impossible = sum(abs(each.grid_kw) > most_kw for each in self._recent) > GLITCHES
            # The noise of a meter that is 1,000 times too large now and then passes for a load.
            self._is_in_doubt |= self._is_often_impossible and abs(sample.grid_kw) <= most_kw
        if trouble := self._solar_trouble(now_s, sample, site):
            self.findings.append(Finding(Condition.SOLAR_FALSE, trouble))
            sample = sample.without_solar()._replace(trouble=trouble)
        if trouble := self._meter_trouble(now_s, sample, site):
            self.findings.append(Finding(Condition.METER_FALSE, trouble))
            sample = sample._replace(grid_kw=math.nan, trouble=trouble)
        self.findings += present(
            {
                Condition.METER_WILD: self._is_often_impossible,
                # Stopping the discharge moves a sound meter out of this doubt, and proves any other's fault.
                Condition.METER_FAINT: bool(self._faint_meter),
                Condition.UNIT_IN_DOUBT: self._is_in_doubt,
                Condition.OUT_OF_STEP: self._is_out_of_step,
            }
        )
        return sample

    def _watch_meter(self, now_s: float, sample: Sample, site: Site) -> None:
        """Under a battery that holds it near 0, only a meter's noise shows that it has shrunk."""
        grid_kw, step_kw, last = sample.grid_kw, least_step_kw(site.battery.kw), self._last or sample
        if all(grid_kw != each.grid_kw for each in self._changes):
            self._changes.append(sample)
        if grid_kw != last.grid_kw or not self._recent:
            self._changed_s = now_s
        # A coarse meter reads 0 in either unit, and then gives a figure that it could not have given before.
        is_finer = not last.grid_kw and step_kw / KILO < -grid_kw < self._finest_kw / 2
        self._finest_kw = min(self._finest_kw, abs(grid_kw) or math.inf)
        if abs(grid_kw) > (faint_kw := faint_grid_kw(site)):
            self._faint_meter = None
            return
        if not self._recent:  # In the silence, the battery has stopped.
            last = last._replace(grid_kw=_load_kw(last) + sample.battery_kw, battery_kw=sample.battery_kw)
        is_quiet = _is_quiet(self._changes, step_kw)
        is_held = bool(grid_kw) and now_s > self._changed_s + TRAILS_S  # A coarse meter has no noise.
        is_batterys = abs(sample.battery_kw - last.battery_kw) > abs(last.grid_kw) / 2
        has_shrunk = _has_shrunk(last.grid_kw, grid_kw, step_kw) and not is_batterys
        # A battery whose own figure is a few percent out holds the meter a little off 0.
        was_near = (
            bool(grid_kw) and abs(last.grid_kw) > faint_kw and abs(KILO * grid_kw - last.grid_kw) < DRIFT_KW
        )
        # A battery that is not commanded may hold the meter near 0 by itself, and can't be used as a test.
        is_suspect = self._is_live and (is_quiet or is_finer or was_near or (is_held and grid_kw < 0))
        if not self._faint_meter and (is_suspect or has_shrunk):
            first = self._recent[0] if self._recent else last
            is_unmoved = all(abs(each.grid_kw) <= faint_kw for each in self._recent)
            has_missed_move = is_unmoved and abs(first.battery_kw) - abs(sample.battery_kw) > step_kw
            self._faint_meter = _Onset(first if has_missed_move else last)
        if self._faint_meter:
            self._faint_meter = _judged(self._faint_meter, now_s, sample, site, is_quiet or is_held)
        if onset := self._faint_meter:
            is_running = abs(sample.battery_kw) > step_kw and not onset.is_regulated
            self._is_in_doubt = abs(onset.sample.grid_kw) > step_kw or is_running

    def _watch_solar(self, now_s: float, sample: Sample, site: Site) -> None:
        """When the sun truly goes, the meter shows that too, if a little before or after."""
        if not sample.has_solar:
            return
        last, onset = self._last_with_solar or sample, self._faint_solar
        self._last_with_solar = sample
        if not onset and _has_shrunk(last.solar_kw, sample.solar_kw, least_step_kw(site.battery.kw)):
            earliest = sorted(islice(self._recent, 5), key=_load_kw) or [last]
            onset = _Onset(earliest[len(earliest) // 2]._replace(solar_kw=last.solar_kw), now_s + LAG_S)
        if onset and now_s < onset.proved_s:
            was, half_kw = onset.sample, onset.sample.solar_kw / 2
            most_kw = max([sample.grid_kw, *(each.grid_kw for each in self._recent)])
            is_shown = min(_load_kw(sample) - _load_kw(was), most_kw - was.grid_kw) > half_kw
            onset, self._is_in_doubt = None if is_shown else onset, self._is_in_doubt or not is_shown
            if onset and not self._recent:  # After a silence, no figure is still to catch up.
                onset = onset._replace(proved_s=now_s)
        self._faint_solar = onset if sample.solar_kw <= faint_solar_kw(site) else None

    def _solar_trouble(self, now_s: float, sample: Sample, site: Site) -> str:
        # What is impossible in either sign is the validator's.
        if NIGHT_DRAW_KW < -sample.solar_kw <= MOST_CONNECTIONS * max(site.connection_kw):
            return f"solar reads {sample.solar_kw:.1f} kW: reverse its sign"
        if (onset := self._faint_solar) and now_s >= onset.proved_s:
            return f"solar fell 1,000 times from {onset.sample.solar_kw:.1f} kW, unseen by the meter: {_UNIT}"
        return ""

    def _meter_trouble(self, now_s: float, sample: Sample, site: Site) -> str:
        if self._faint_meter and now_s >= self._faint_meter.proved_s:
            return f"it reads only {sample.grid_kw:.3f} kW, whatever the farm draws: {_UNIT}"
        if not sample.has_solar or not math.isfinite(sample.demand_kw):
            return ""
        step_kw = least_step_kw(site.battery.kw)
        # A battery holds the meter near 0, where its noise, made 1,000 times larger, would pass for load.
        self._is_in_doubt |= sample.grid_kw > 2 * site.import_kw and any(
            each.grid_kw < site.import_kw and abs(each.battery_kw) > step_kw for each in self._recent
        )
        lately = [each for each in self._recent if each.taken_s >= now_s - SOLAR_LATE_S]
        is_lasting = self._recent[0].taken_s <= now_s - SOLAR_LATE_S
        solar_kw = max(each.solar_kw for each in lately)
        is_lasting &= (most_demand_kw := max(map(_load_kw, lately)) + solar_kw) < 0
        is_negative = min(each.demand_kw for each in lately) < -step_kw
        self._is_out_of_step = is_negative and not (is_lasting or sample.trouble)
        error_kw = step_kw + ERROR * (abs(solar_kw) + abs(sample.battery_kw))
        return explain(NEGATIVE, sample, site) if is_lasting and most_demand_kw < -error_kw else ""


def _judged(onset: _Onset, now_s: float, sample: Sample, site: Site, is_quiet: bool) -> _Onset | None:
    """A doubt of the meter, after one more sample in which it reads almost 0. None if that is explained."""
    was, least_kw = onset.sample, max(3 * faint_grid_kw(site), LEAST_KW)
    battery_kw, solar_kw = sample.battery_kw - was.battery_kw, sample.solar_kw - was.solar_kw
    if abs(was.grid_kw) > least_step_kw(site.battery.kw):
        if now_s < onset.proved_s and matches(solar_kw - battery_kw, was.grid_kw):  # a late figure
            return None
        if is_quiet:
            return onset._replace(proved_s=min(onset.proved_s, now_s))
    elif abs(battery_kw) <= least_kw:  # Only what the sun does as the battery moves counts.
        return onset._replace(sample=was._replace(solar_kw=sample.solar_kw))
    elif now_s < onset.proved_s + SOLAR_LATE_S and matches(solar_kw, battery_kw):
        return _Onset(sample, is_regulated=True)
    if min(abs(battery_kw - solar_kw), abs(was.battery_kw) - abs(sample.battery_kw)) > least_kw:
        return onset._replace(proved_s=min(onset.proved_s, now_s + TRAILS_S))
    return onset


def _is_quiet(changes: deque[Sample], step_kw: float) -> bool:
    """Whether three figures of the meter, made 1,000 times larger, would be a steady draw or load."""
    draws_kw = [KILO * each.grid_kw for each in changes]
    loads_kw = [KILO * each.grid_kw - each.battery_kw for each in changes]
    return len(changes) == 3 and any(max(kw) - min(kw) < step_kw for kw in (draws_kw, loads_kw))


def _has_shrunk(was_kw: float, now_kw: float, least_kw: float) -> bool:
    return abs(was_kw) > least_kw and matches(KILO * now_kw, was_kw)


def _load_kw(sample: Sample) -> float:
    return sample.grid_kw - sample.battery_kw


def faint_grid_kw(site: Site) -> float:
    """The most that a meter is likely to read if it is 1,000 times too small."""
    return min(2 * max(site.connection_kw), SIZES * max(site.share_kw, site.battery.kw)) / KILO


def faint_solar_kw(site: Site) -> float:
    """A thousandth of the most solar that the farm could export, store and use."""
    return (sum(site.connection_kw) + site.battery.kw) / KILO
