"""Seeded synthetic fleets. Every feeder, of any size, is scaled so that idle batteries keep under its
cap and uncoordinated ones break it."""

import dataclasses
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Battery, Feeder, Site
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.lab.fleet import dairy, switched_loads
from lowmere.lab.fleet.folder import HISTORY, Fleet, with_connections
from lowmere.runtime.tables import cells

FIRST_INTERVAL = cells.interval("2025-04-07")
HISTORY_DAYS = HISTORY // DAY
SHARE_KW = 50.0  # 900 farms on 45 MW.
PEAK_DEMAND_OF_CAP = 0.72
SPIKY_PEAK_DEMAND_OF_CAP = 0.9
BATTERY_POWER_OF_CAP = 1.15
DRIFT_GROWTH = 0.25  # By the last day. It leaves the peak at 0.9 of the cap at most.
DRIFT_DELAY_H = 2.0
FEEDER_SKEW = 0.73  # Sizes fall as rank ** -skew; this gives the largest of 110 a tenth of the farms.
_FARMS_AT_ONCE = 256  # Keeps the working arrays small.


def generate(
    sites: int = 900,
    feeders: int = 1,
    days: int = 21,
    seed: int = 0,
    *,
    market: bool = False,
    drift: bool = False,
    spiky: bool = False,
    meter: bool = False,
) -> Fleet:
    """A fleet for `days`, which include the 7 of history.

    With `drift`, load then grows and evening milking gets later. With `spiky`, most load switches on and off
    and follows the weather, and shares go by the size of the herd. With `meter`, every feeder has one.
    """
    if not 1 <= feeders <= sites:
        raise ValueError(f"{sites} sites can't fill {feeders} feeders")
    if days <= HISTORY_DAYS:
        raise ValueError(f"a fleet needs more than its {HISTORY_DAYS} days of history")
    weather_rng, market_rng, *feeder_rngs = np.random.default_rng(seed).spawn(2 + feeders)
    sky = dairy.sky(weather_rng, days)
    shared = None
    if spiky:
        shared = switched_loads.cold(weather_rng, days), switched_loads.switch_hours(weather_rng, days)
    drifted = drift * (np.arange(days) + 1.0 - HISTORY_DAYS).clip(0) / (days - HISTORY_DAYS)
    demand_kw, solar_kw = np.empty((2, sites, days * DAY))
    bounds = np.cumsum([0, *feeder_sizes(sites, feeders)])

    def make(index: int) -> Feeder:
        rows, rng = slice(bounds[index], bounds[index + 1]), feeder_rngs[index]
        cows = rng.lognormal(np.log(150), 0.85, rows.stop - rows.start).clip(25, 3000)
        _fill_demand(rng, cows, drifted, shared, demand_kw[rows])
        _fill_solar(rng, demand_kw[rows, :HISTORY].mean(axis=1), sky, solar_kw[rows])
        _lose_readings(rng, demand_kw[rows], solar_kw[rows])
        shares_kw = np.floor(4 * SHARE_KW * cows / cows.mean()) / 4 if spiky else np.full(len(cows), SHARE_KW)
        return replace(_feeder(rng, f"feeder-{index:03}", cows, shares_kw, rows.start), metered=meter)

    with ThreadPoolExecutor(8) as pool:
        made = tuple(pool.map(make, range(feeders)))
    site_ids = tuple(site.site_id for feeder in made for site in feeder.sites)
    prices = _market_prices(market_rng, sky) if market else _window_prices(days)
    return with_connections(
        Fleet(made, site_ids, FIRST_INTERVAL, demand_kw, solar_kw, *prices, currency="EUR")
    )


def starting_at(fleet: Fleet, hour: int) -> Fleet:
    """The fleet without the first hours of its traces, so that its first round is at that hour of the day."""
    kept = slice(hour * INTERVALS_PER_HOUR, None)
    return dataclasses.replace(
        fleet,
        first_interval=fleet.first_interval + kept.start,
        demand_kw=fleet.demand_kw[:, kept],
        solar_kw=fleet.solar_kw[:, kept],
        import_price=fleet.import_price[kept],
        export_price=fleet.export_price[kept],
    )


def modest_faults(seed: int) -> dict[str, object]:
    """A faults file for an ordinary bad day. It fits a cluster of any size."""
    return {
        "seed": seed,
        "sites": {"late": 0.04, "reconnect": 0.03, "duplicate": 0.03, "stale_base": 0.01},
        "events": [
            {"round": 4, "do": "kill", "replica": "owner", "phase": "check"},
            {"round": 9, "do": "pause", "replica": "store_leader", "phase": "publish"},
            {"round": 13, "do": "cut_off", "sites": 0.1, "rounds": 4},
            {"round": 18, "do": "lie", "sites": 0.02, "rounds": 6},
        ],
    }


def feeder_sizes(sites: int, feeders: int) -> list[int]:
    """Uneven, but each large enough for a secure sum if there are farms enough."""
    least = min(MIN_SUM, sites // feeders)
    weights = np.arange(1, feeders + 1) ** -FEEDER_SKEW
    sizes = [least + int(extra) for extra in (sites - least * feeders) * weights / weights.sum()]
    sizes[0] += sites - sum(sizes)
    return sizes


def _fill_demand(
    rng: np.random.Generator,
    cows: Floats,
    drifted: Floats,
    shared: tuple[Floats, Floats] | None,
    demand_kw: Floats,
) -> None:
    """`drifted` runs, day by day, from 0 to 1. `shared` is a spiky fleet's cold and its switch hours."""
    for start in range(0, len(cows), _FARMS_AT_ONCE):
        some = slice(start, start + _FARMS_AT_ONCE)
        per_cow = dairy.demand_kw_per_cow(rng, len(cows[some]), DRIFT_DELAY_H * drifted)
        if shared:
            per_cow = switched_loads.demand_kw_per_cow(rng, per_cow, *shared)
        demand_kw[some] = cows[some, None] * per_cow
    growth = np.repeat(1 + DRIFT_GROWTH * drifted, DAY)
    peak_of_cap = SPIKY_PEAK_DEMAND_OF_CAP / growth.max() if shared else PEAK_DEMAND_OF_CAP
    scale = peak_of_cap * SHARE_KW * len(cows) / demand_kw.sum(axis=0).max()
    demand_kw *= scale * growth
    demand_kw.round(2, out=demand_kw)


def _fill_solar(rng: np.random.Generator, mean_demand_kw: Floats, sky: Floats, solar_kw: Floats) -> None:
    farms = len(mean_demand_kw)
    panels_kw = mean_demand_kw * rng.uniform(1, 3.5, farms) * (rng.random(farms) < 0.65)
    rng.random(out=solar_kw)  # Each farm's own patch of cloud: 10% either way.
    solar_kw += 4.5
    solar_kw *= sky / 5
    solar_kw *= panels_kw[:, None]
    solar_kw.round(2, out=solar_kw)


def _lose_readings(rng: np.random.Generator, demand_kw: Floats, solar_kw: Floats) -> None:
    """Each meter drops out about once in 50 days, for up to two hours."""
    farms, length = demand_kw.shape
    for _ in range(rng.poisson(demand_kw.size / (50 * DAY))):
        farm, start = rng.integers(farms), rng.integers(length)
        gap = slice(start, start + rng.integers(1, 9))
        demand_kw[farm, gap] = solar_kw[farm, gap] = np.nan


def _feeder(
    rng: np.random.Generator, feeder_id: str, cows: Floats, shares_kw: Floats, first_number: int
) -> Feeder:
    farms = len(cows)
    power_kw = cows * rng.uniform(0.6, 1.4, farms)
    power_kw[rng.choice(farms, farms // 12, replace=False)] = 0
    power_kw = (power_kw * BATTERY_POWER_OF_CAP * SHARE_KW * farms / power_kw.sum()).round(1)
    size_kwh = (power_kw * rng.choice([2.0, 2.5, 3.0], farms)).round(1)
    efficiency, wear = rng.uniform(0.93, 0.97, farms).round(3), rng.uniform(0.02, 0.04, farms).round(3)
    batteries = np.column_stack([size_kwh, power_kw, efficiency, wear]).tolist()
    sites = tuple(
        Site(f"farm-{first_number + row:06}", float(shares_kw[row]), Battery(*battery))
        for row, battery in enumerate(batteries)
    )
    return Feeder(feeder_id, SHARE_KW * farms, sites, losses=0.0)


def _window_prices(days: int) -> tuple[Floats, Floats]:
    """Dear at tea time, and cheap from 20:00 to midnight, when every battery wants to charge at once."""
    hour = np.arange(days * DAY) % DAY / 4
    import_price = np.select([hour >= 20, (hour >= 16) & (hour < 19)], [0.10, 0.36], 0.26)
    return import_price, np.full(days * DAY, 0.06)


def _market_prices(rng: np.random.Generator, sky: Floats) -> tuple[Floats, Floats]:
    """Hourly day-ahead prices with two daily humps. Sun and wind push them down, at times below zero."""
    days = len(sky) // DAY
    hour = np.arange(len(sky)) % DAY / 4
    humps = 0.07 * np.exp(-(((hour - 7.5) / 2) ** 2)) + 0.15 * np.exp(-(((hour - 18) / 2.2) ** 2))
    wind = 0.04 * dairy.wander(rng, days, DAY) + 0.012 * dairy.wander(rng, days, 8)
    wholesale = np.repeat((0.09 + humps - 0.24 * sky - wind).reshape(-1, 4).mean(axis=1), 4)
    return (wholesale + 0.03).round(4), (wholesale - 0.01).round(4)
