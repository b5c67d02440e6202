"""The part of a battery that a plan may use, and the day that a plan expects."""

from typing import NamedTuple

import numpy as np

from lowmere.core.control.planner import BatteryParams, Plan, follow
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import INTERVALS_PER_HOUR, Site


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
    battery_kw = planned_power_kw(site, plan, stored_kwh).mean(0)
    return Forecast(plan.inputs.import_price, plan.net_kw.mean(0), battery_kw, plan.inputs.import_limit_kw)


def planned_power_kw(site: Site, plan: Plan, stored_kwh: float) -> Floats:
    """The battery's kW under such a plan, scenario x interval."""
    battery, usable_kwh = BatteryParams.of(site), above_backup_kwh(site, stored_kwh)
    power_kw: Floats = follow(plan.values, plan.net_kw, plan.inputs, battery, usable_kwh)[0]
    return power_kw


def room_taken_kw(plan: Plan, power_kw: Floats, usual_kw: Floats) -> Floats:
    """By interval, the room that a plan takes: its charging, and its load above the `usual_kw`.

    The load counts for no more than the charging, so where nothing is charged it says nothing of the load.
    """
    charging_kw, rise_kw = np.maximum(power_kw, 0).mean(0), plan.net_kw.mean(0) - usual_kw
    taken_kw: Floats = charging_kw + np.minimum(np.maximum(rise_kw, -charging_kw), charging_kw)
    return taken_kw


def planned_saving(site: Site, plan: Plan, power_kw: Floats) -> float:
    """What the day's planned discharge saves, if its energy costs the day's lowest import price."""
    battery, price = site.battery, plan.inputs.import_price
    margin = np.maximum(price - battery.wear_per_kwh - price.min() / battery.efficiency**2, 0)
    return float(np.maximum(-power_kw, 0).mean(0) @ margin) / INTERVALS_PER_HOUR
