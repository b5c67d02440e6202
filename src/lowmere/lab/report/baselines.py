"""What the same batteries would do with no coordinator.

Every six hours a farm plans on the mean of its last seven days, with the prices known by then.
"""

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.lab.fleet.folder import HISTORY, Fleet
from lowmere.lab.report.perfect_foresight import follow
from lowmere.lab.run.accounting import Accounting
from lowmere.lab.run.scenario import NOTICE

REPLAN = 6 * INTERVALS_PER_HOUR
AHEAD = DAY + REPLAN
PART_STEPS = 50


def planning_alone(accounts: Accounting, part: float = 1.0) -> Floats:
    """Battery kW by site and interval, with each farm inside its share as far as its battery can keep it.

    With a `part` below 1, a farm also charges only while its draw is under that part of its share.
    """
    fleet, share_kw = accounts.fleet, np.empty(accounts.load_kw.shape)
    for feeder, rows, cap_kw in zip(fleet.feeders, accounts.rows, accounts.cap_kw, strict=True):
        share_kw[rows] = np.outer([site.share_kw for site in feeder.sites], cap_kw / feeder.cap_kw)
    for held in accounts.caps(0 * share_kw):  # A branch's temporary cap scales its farms' shares too.
        (feeder,) = (each for each in fleet.feeders if each.feeder_id == held.feeder_id)
        for branch in (each for each in feeder.branches if held.name == f"branch {each.branch_id}"):
            for site in feeder.on_branch(branch).sites:
                row, scale = fleet.row(site.site_id), (held.cap_kw / branch.cap_kw).clip(max=1)
                share_kw[row] = np.minimum(share_kw[row], site.share_kw * scale)
        if held.name.startswith("site "):
            row = fleet.row(held.name.removeprefix("site "))
            share_kw[row] = np.minimum(share_kw[row], held.cap_kw)
    if part == 1:
        return _dispatch(accounts, share_kw, accounts.import_kw)
    nominal_kw = np.array([fleet.site(site_id).share_kw for site_id in fleet.site_ids])
    return _dispatch(accounts, share_kw, np.minimum(accounts.import_kw, part * nominal_kw))


def safe_part(fleet: Fleet) -> float:
    """The part of their shares in which farms can plan alone with no breach, found by bisection.

    Whole shares are not always safe: a farm with an empty battery draws what it must, while others charge.
    A fixed limit is set once, so it must hold to the end of the fleet's traces, however short the run. Only
    hindsight can know the part, which favours this rival. It is 0 if no other that was tried is safe.
    """
    accounts = Accounting(fleet, fleet.rounds * INTERVALS_PER_HOUR)

    def is_safe(steps: int) -> bool:
        return not accounts.breaches(accounts.limited(planning_alone(accounts, steps / PART_STEPS)))

    safe, unsafe = (PART_STEPS, PART_STEPS + 1) if is_safe(PART_STEPS) else (0, PART_STEPS)
    while unsafe - safe > 1:
        middle = (safe + unsafe) // 2
        safe, unsafe = (middle, unsafe) if is_safe(middle) else (safe, middle)
    return safe / PART_STEPS


def uncoordinated(accounts: Accounting) -> Floats:
    """Battery kW by site and interval, if each farm minds only its bill, connection and backup."""
    return _dispatch(accounts, np.full(accounts.load_kw.shape, np.inf), accounts.import_kw)


def _dispatch(accounts: Accounting, ceiling_kw: Floats, import_kw: Floats) -> Floats:
    fleet, battery_kw = accounts.fleet, np.zeros(accounts.load_kw.shape)
    batteries, stored_kwh = accounts.batteries.copy(), accounts.batteries[:, 0] / 2 - accounts.backup_kwh
    batteries[:, 0] -= accounts.backup_kwh
    priced = min(len(fleet.tariff(each).import_price) for each in fleet.tariff_ids)
    for now in range(0, accounts.intervals, REPLAN):
        ahead, span = np.arange(AHEAD), slice(now, now + REPLAN)
        usual_kw = accounts.traced_kw[:, now : now + HISTORY].reshape(len(stored_kwh), -1, DAY).mean(1)
        priced_until = ((fleet.first_interval + HISTORY + now + NOTICE) // DAY + 1) * DAY
        unknown = min(priced_until - fleet.first_interval, priced)
        # A price that is not known yet is the last known one at that time of day.
        times = np.minimum(HISTORY + now + ahead, unknown - DAY + (HISTORY + now + ahead - unknown) % DAY)
        forecast = usual_kw[:, ahead % DAY], *fleet.prices(times)
        ceilings_kw = ceiling_kw.take(now + ahead, axis=1, mode="clip")
        readings_kw = np.where(accounts.metered[:, span], accounts.load_kw[:, span], np.nan)
        battery_kw[:, span] = follow(*forecast, ceilings_kw, import_kw, readings_kw, batteries, stored_kwh)
    return battery_kw
