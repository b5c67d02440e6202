"""Ways of holding the allowance, against a load that moves by the minute.

Each farm's quarter-hours keep their means, but within them machines switch on and off every few minutes.
"""

import argparse
import multiprocessing
from collections import deque
from functools import partial

import numpy as np

from benchmarks.arguments import parser_for
from lowmere.control import step as realtime
from lowmere.control import tracking
from lowmere.farm.control_loop import SAMPLE_S
from lowmere.grid.arrays import pack
from lowmere.grid.site import DAY, stored_after
from lowmere.lab.fleet.folder import HISTORY, Fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.run.scenario import tariff_days
from lowmere.limits.envelope import SafetyLimits
from lowmere.protocol.farm import local
from lowmere.protocol.farm.local import ActiveLimits, StandaloneFarm
from lowmere.protocol.policy import STARTING_POLICY
from lowmere.protocol.settings import outlook_at

SAMPLES = round(900 / SAMPLE_S)
WAYS = {  # the samples by which the meter lags; the battery's figure, if below 0
    "simulated (steady load)": 0,
    "set once": 0,
    "back off only": 0,
    "live": 0,
    "live, meter 6 s late": 2,
    "live, battery 6 s late": -2,
}


def by_sample(mean_kw: float, rng: np.random.Generator, swing: float, samples: int = SAMPLES) -> np.ndarray:
    is_on = (rng.integers(2) + (rng.random(15) < 0.25).cumsum()) % 2
    factors = np.repeat(1 + swing * (2 * is_on - 1), samples // 15)
    return mean_kw * factors / factors.mean()


def run_farm(fleet: Fleet, given: argparse.Namespace, way: str, row: int) -> np.ndarray:
    """For each interval: kW that charging put over the ceiling, kW exported, the saving, the share."""
    site, rng = fleet.site(fleet.site_ids[row]), np.random.default_rng([given.seed, row])
    lag, state = WAYS[way], tracking.new_states(1)[0]
    farm, battery, tariff = StandaloneFarm.of(site), site.battery, tariff_days(fleet)
    farm.history.record(fleet.first_interval, fleet.demand_kw[row, :HISTORY], fleet.solar_kw[row, :HISTORY])
    allowance, ones = pack(np.full(DAY, given.allowance)), np.ones(DAY)
    stored_kwh, power_kw, results = battery.kwh / 2, 0.0, []
    meter_kw, figures_kw = deque(maxlen=max(lag, 0) + 1), deque(maxlen=max(-lag, 0) + 1)
    for column in range(HISTORY, HISTORY + given.days * DAY):
        interval, solar_kw = fleet.first_interval + column, fleet.solar_kw[row, column]
        limit = SafetyLimits(interval, allowance, allowance, pack(ones), pack(0 * ones))
        active = ActiveLimits(STARTING_POLICY, limit, outlook_at(interval, 1, tariff, ()), False)
        demands_kw = by_sample(fleet.demand_kw[row, column], rng, given.swing * (way != next(iter(WAYS))))
        loads_kw, powers_kw = demands_kw - solar_kw, np.empty(SAMPLES)
        farm.history.observe(interval, demands_kw[0], solar_kw)
        first = local.step_inputs(farm, interval, active)
        if not first.battery.kw:  # a gap in the trace, or no battery
            results.append((0, 0, 0, site.share_kw))
            continue
        if way in list(WAYS)[:2]:
            powers_kw[:] = power_kw = local.steady_step(first, interval, demands_kw[0], solar_kw, stored_kwh)
            stored_kwh = stored_after(battery, stored_kwh, power_kw)
        for step in range(SAMPLES * (way not in list(WAYS)[:2])):
            meter_kw.append(loads_kw[max(step - 1, 0)] + power_kw)
            figures_kw.append(power_kw)
            flows_kw = meter_kw[0] - figures_kw[0] + solar_kw, solar_kw, figures_kw[0], power_kw
            sample = tracking.ControlSample(
                *map(float, (interval * 900 + step * SAMPLE_S, *flows_kw, stored_kwh))
            )
            farm.history.observe(interval, *tracking.with_sample(state, sample)[0][:2])
            if way == "back off only":
                state["mean"][tracking.BATTERY] = 0.0
            inputs = local.step_inputs(farm, interval, active)
            powers_kw[step] = power_kw = realtime.step(state, sample, inputs, realtime.NO_SIGNAL)
            stored_kwh = stored_after(battery, stored_kwh, power_kw / SAMPLES)
        farm.history.observe(interval, demands_kw.mean(), solar_kw)
        draws_kw = np.array([loads_kw, loads_kw + powers_kw])
        prices = np.where(draws_kw > 0, fleet.import_price[column], fleet.export_price[column])
        idle, run = (prices * draws_kw).mean(1)
        saving = (idle - run + battery.wear_per_kwh * powers_kw.clip(max=0).mean()) / 4
        over_kw = (loads_kw + powers_kw).mean() - max(first.bounds.firm_kw, loads_kw.mean())
        exported_kw = (-powers_kw - loads_kw.clip(0)).clip(0).mean()
        results.append((max(over_kw, 0), exported_kw, saving, site.share_kw))
    return np.array(results)


def main(given: argparse.Namespace) -> None:
    fleet = generate(given.farms, 1, days=HISTORY // DAY + given.days + 1, seed=given.seed)
    print(
        f"{'':<26}{'intervals over':>15}{'worst farm':>12}{'worst sum':>11}{'exported kWh':>14}{'saving':>8}"
    )
    with multiprocessing.Pool(given.processes) as pool:
        for way in WAYS:
            results = pool.map(partial(run_farm, fleet, given, way), range(given.farms))
            over_kw, exported_kw, saving, share_kw = np.moveaxis(results, -1, 0)
            print(
                f"{way:<26}{(over_kw > 0.01 * share_kw).mean():>15.1%}{(over_kw / share_kw).max():>12.1%}"
                f"{(over_kw.sum(0) / share_kw.sum(0)).max():>11.2%}{exported_kw.sum() / 4:>14.0f}"
                f"{saving.sum():>8.1f}"
            )
    print("Over: the mean draw above both the ceiling and the load, as a part of the share; counted from 1%.")


if __name__ == "__main__":
    parser = parser_for("live_meter", __doc__)
    parser.add_argument("--farms", type=int, default=12)
    parser.add_argument("--days", type=int, default=2)
    parser.add_argument("--allowance", type=float, default=0.1, help="kW for each kWh of need")
    parser.add_argument("--swing", type=float, default=0.4, help="of the load, either way")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0)
    main(parser.parse_args())
