"""The part of a battery that a plan may use, and the day that a plan expects."""

from typing import NamedTuple

import numpy as np

from lowmere.core.control.planner import BatteryParams, Plan, planned_power_kw
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import Site


class Forecast(NamedTuple):
    """What a farm expects in each of the DAY intervals from now."""

    import_price: Floats
    load_kw: Floats
    battery_kw: Floats
    import_limit_kw: Floats


def has_battery(site: Site) -> bool:
    """Whether the site has a battery to run. One that is all backup must still be filled."""
    return site.installed and site.battery.kwh > 0 and site.battery.kw > 0


def above_backup_kwh(site: Site, stored_kwh: float) -> float:
    """What is stored above the backup."""
    return min(max(float(stored_kwh) - site.backup_kwh, 0.0), float(site.usable_kwh))


def day_ahead(site: Site, plan: Plan, stored_kwh: float) -> Forecast:
    """The mean over the scenarios of a plan that has values for all DAY steps."""
    battery_kw = _power_kw(site, plan, stored_kwh).mean(0)
    return Forecast(plan.inputs.import_price, plan.net_kw.mean(0), battery_kw, plan.inputs.import_limit_kw)


def planned_charging_kw(site: Site, plan: Plan, stored_kwh: float) -> Floats:
    """By interval, the mean over such a plan's scenarios of the battery's charging."""
    charging_kw: Floats = np.maximum(_power_kw(site, plan, stored_kwh), 0).mean(0)
    return charging_kw


def _power_kw(site: Site, plan: Plan, stored_kwh: float) -> Floats:
    battery, usable_kwh = BatteryParams.of(site), above_backup_kwh(site, stored_kwh)
    power_kw: Floats = planned_power_kw(plan.values, plan.net_kw, plan.inputs, battery, usable_kwh)
    return power_kw
