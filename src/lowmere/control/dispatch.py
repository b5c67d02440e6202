"""From a plan to the battery's power, for a battery that keeps a backup."""

from typing import NamedTuple

from lowmere.control.planner import BatteryParams, Plan, best_move, mean_power_kw
from lowmere.grid.arrays import Floats
from lowmere.grid.site import INTERVALS_PER_HOUR, Site

# Of the battery: a backup that is short by less is not refilled, or a coarse gauge would make it cycle.
REFILL_SLACK = 0.02


class Forecast(NamedTuple):
    """What a farm expects in each of the DAY intervals from now."""

    import_price: Floats
    load_kw: Floats
    battery_kw: Floats
    import_limit_kw: Floats


def has_battery(site: Site) -> bool:
    """Whether the site has any battery to run above its backup."""
    return site.usable_kwh > 0 and site.battery.kw > 0


def above_backup_kwh(site: Site, stored_kwh: float) -> float:
    """What is stored above the backup."""
    return min(max(float(stored_kwh) - site.backup_kwh, 0.0), float(site.usable_kwh))


def move_kw(site: Site, plan: Plan, stored_kwh: float, net_kw: float, left: float) -> float:
    """The plan's kW for the part of the interval that is `left`. A low backup is refilled first."""
    # Moving some energy in part of an interval takes the power that moves more of it in a whole one.
    battery = BatteryParams.of(site)._replace(kwh=site.usable_kwh / left)
    power_kw = best_move(
        plan.values[0], above_backup_kwh(site, stored_kwh) / left, net_kw, plan.inputs, 0, battery
    )
    short_kwh = site.backup_kwh - REFILL_SLACK * site.battery.kwh - max(stored_kwh, 0.0)
    if short_kwh > 0:
        refill_kw = short_kwh * INTERVALS_PER_HOUR / battery.efficiency / left
        power_kw = max(power_kw, min(refill_kw, battery.kw, plan.inputs.import_limit_kw[0] - net_kw))
    return float(power_kw)


def day_ahead(site: Site, plan: Plan, stored_kwh: float) -> Forecast:
    """The mean over the scenarios of a plan that has values for all DAY steps."""
    battery, usable_kwh = BatteryParams.of(site), above_backup_kwh(site, stored_kwh)
    battery_kw = mean_power_kw(plan.values, plan.net_kw, plan.inputs, battery, usable_kwh)
    return Forecast(plan.inputs.import_price, plan.net_kw.mean(0), battery_kw, plan.inputs.import_limit_kw)
