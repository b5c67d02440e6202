"""The checks of a real farm's devices, run in order on each sample. A simulated farm's devices need none."""

import math
from typing import NamedTuple

from lowmere.core.control.battery_response import BatteryResponse
from lowmere.core.control.cross_check import CrossCheck
from lowmere.core.control.dispatch import has_battery
from lowmere.core.control.health import Condition, Finding, Health, Trust, present
from lowmere.core.control.misreadings import Doubts, MisreadingWatch
from lowmere.core.control.rescaled import RescaleWatch
from lowmere.core.grid.history import MeterHistory
from lowmere.core.grid.samples import Sample
from lowmere.core.grid.site import MOST_CONNECTIONS, RESPONSE_STEP_S, USUAL_TIMEOUT_S, Site

# From a command until a meter whose readings have no time must show it. Any longer, and they may be old.
UNDATED_ANSWER_S = 15


class Devices(NamedTuple):
    """What the farm's config and `lowmere farm check` have shown of its devices."""

    is_shadow: bool  # If so, nothing is commanded.
    is_battery_tried: bool  # by the check, which may have seen only a meter
    has_own_programme: bool  # The check saw the battery run after a command had run out.
    has_undated_meter: bool  # whose readings may have been delayed unseen
    timeout_s: float = 0.0  # for which the battery runs on with no command, by the check or the driver
    needs_grid_switch: bool = False  # The check saw it refuse a charge with that switch off.


class DeviceChecks:
    """Give it each sample. Its `findings` are for the `Health` table."""

    def __init__(self, devices: Devices, health: Health, response: BatteryResponse) -> None:
        self._devices, self._health, self._response = devices, health, response
        self._rescale_watch = RescaleWatch(is_live=not devices.is_shadow)
        self.cross_check = CrossCheck(health, response.commands)
        self._misreadings = MisreadingWatch(health)
        self.listing_trouble = ""  # why the driver can't run the farm as it is listed

    def believed(self, sample: Sample, site: Site) -> Sample:
        """Take a sample. It is returned without any figure that is false."""
        sample = self._rescale_watch.checked(sample, site)
        if self._devices.is_shadow:
            return sample
        for condition, sentence, *_ in self._rescale_watch.findings:
            if condition is Condition.METER_FALSE and self._health.trust is Trust.SUSPECT:
                self.cross_check.stop(sample.taken_s, Finding(Condition.METER_DISPROVED, sentence))
        return self.cross_check.checked(sample, site.battery.kw, self._response.assumed_s)

    def findings(self, sample: Sample, site: Site, history: MeterHistory, interval: int) -> list[Finding]:
        """All that is wrong or in doubt, given the sample that was last believed."""
        found = self._rescale_watch.findings + self.cross_check.findings()
        found += present(
            {
                Condition.METER_IN_WATTS: _is_in_watts(sample.grid_kw, site, history, interval),
                Condition.POWER_MAY_BE_HIDDEN: self._response.may_hide_power(sample.taken_s, site),
            }
        )
        response_s = self._response.measured_s or 0
        if self._devices.has_undated_meter and response_s > UNDATED_ANSWER_S + RESPONSE_STEP_S:
            sentence = (  # Only a move of the battery can show that the delay has ended.
                f"a command takes {response_s:g} s to show, so readings may be old, and the battery "
                "charges at a tenth of its power: make the gateway prompt, or give `driver.grid.time_path`"
            )
            found.append(Finding(Condition.METER_LATE, sentence))
        if has_battery(site) and not self._devices.is_battery_tried:
            sentence = "only the co-op lists it: put it in farm.toml, and run `lowmere farm check`"
            found.append(Finding(Condition.UNTRIED, sentence))
        if self.listing_trouble:
            found.append(Finding(Condition.LISTING_REFUSED, self.listing_trouble))
        if has_battery(site) and (sentence := unlisted_timeout(self._devices.timeout_s, site)):
            found.append(Finding(Condition.TIMEOUT_UNLISTED, sentence))
        return found

    def doubts(self, sample: Sample, site: Site, history: MeterHistory, interval: int) -> Doubts | None:
        """How the demand of a sample that was believed may still be wrong. None if it is a gap."""
        if any(each.part and each.is_gap for each in self._health.found) or Condition.STOPPED in self._health:
            self._misreadings = MisreadingWatch(self._health)  # Nothing from before a fault can be proved.
        if self._health.is_gap:
            return None
        is_followed = self.cross_check.followed_s == sample.taken_s
        return self._misreadings.sampled(sample, site, lambda: history.week_before(interval), is_followed)


def unlisted_timeout(timeout_s: float, site: Site) -> str:
    """Why a battery with this timeout may not run, as the site is listed; empty if it may."""
    if timeout_s <= (listed_s := USUAL_TIMEOUT_S + site.overrun_s):
        return ""
    return (
        f"its timeout is {timeout_s:g} s, but the co-op allows for {listed_s:g} s: ask the operator to run "
        f"`lowmere farms change {site.site_id} --timeout-s {timeout_s:g}`"
    )


def _is_in_watts(grid_kw: float, site: Site, history: MeterHistory, interval: int) -> bool:
    """Whether the meter is far beyond both the connection and the week's readings.

    With no such readings the listing may be what is wrong, and the cap check must hear of the load (P3).
    """
    if math.isnan(grid_kw) or grid_kw <= MOST_CONNECTIONS * max(site.connection_kw):
        return False
    week = history.week_before(interval)
    return bool(week.is_sound.any() and grid_kw > MOST_CONNECTIONS * week.demand_kw[week.is_sound].max())
