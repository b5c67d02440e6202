"""The most that any dispatch could save under the cap, with perfect foresight and all data in one place.
Each battery keeps to its farm's connection and its backup.

    optimum <= sum over farms of (best saving with a toll on each kWh drawn) + toll . headroom

holds for any tolls that are not negative (weak duality), so the figure is an upper bound, and a score
against it is never flattered. HiGHS finds the tolls on a feeder whose batteries are pooled into a few
large ones. Where a feeder has no more batteries than pools, the bound is the exact optimum.

A farm with demand charges gets a linear program of its own, with a variable for each period's peak.
"""

import math
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from os import cpu_count

import highspy
import numpy as np
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.billing import DemandTariff, demand_cost
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.lab.report.perfect_foresight import plan
from lowmere.lab.run.accounting import Accounting

POOLS = 12
_ROUNDING_KWH = 1e-6


def optimum(
    accounts: Accounting, battery_kw: Floats, span: slice, pools: int = POOLS, cycled_kw: Floats | None = None
) -> Floats:
    """Saving in each interval of `span`, between this dispatch's own first and last charge.

    The sum is the bound. How it falls over time is the pooled plan's.
    """
    ends_kwh = np.column_stack(
        [accounts.stored_kwh(battery_kw, after, cycled_kw) for after in (span.start, span.stop)]
    )
    added_kw = (accounts.draw_kw(battery_kw) - accounts.idle_kw)[:, span]

    def of_feeder(feeder: int) -> Floats:
        return _feeder_optimum(accounts, feeder, ends_kwh, added_kw[feeder], span, pools)

    with ThreadPoolExecutor(min(cpu_count() or 1, 8)) as threads:
        return sum(threads.map(of_feeder, range(len(accounts.rows))), np.zeros(span.stop - span.start))


def _feeder_optimum(
    accounts: Accounting, feeder: int, ends_kwh: Floats, added_kw: Floats, span: slice, pools: int
) -> Floats:
    rows = accounts.rows[feeder]
    rows = rows[(accounts.batteries[rows, :2] > 0).all(1)]
    headroom_kw = (accounts.cap_kw[feeder] - accounts.idle_kw[feeder])[span].clip(min=0)
    if not len(rows):
        return np.zeros(len(headroom_kw))
    pooled = partial(_pooled, accounts, _pools(accounts, rows, pools), ends_kwh, span)
    if (solved := pooled(headroom_kw)) is None:
        # Only by breaching the cap could the last charge be reached, so the optimum gets the same room.
        headroom_kw = np.maximum(headroom_kw, added_kw)
        solved = pooled(headroom_kw)
    toll, saving = solved or np.zeros((2, len(headroom_kw)))  # No tolls at all still give a bound.
    no_ceiling = np.full(len(toll), np.inf)
    bound = float(toll @ headroom_kw) / INTERVALS_PER_HOUR
    for row, floor_kwh in zip(rows, _floors_kwh(accounts, rows, ends_kwh), strict=True):
        if accounts.demand_tariffs[row]:
            bound += _with_demand_charges(accounts, row, ends_kwh, span, toll)
            continue
        battery = accounts.batteries[row] - [floor_kwh, 0, 0, 0]
        prices = accounts.import_price[row, span] + toll, accounts.export_price[row, span] + toll
        limits_kw = no_ceiling, accounts.import_kw[row]
        bound += plan(accounts.load_kw[row, span], *prices, *limits_kw, battery, *ends_kwh[row] - floor_kwh)[
            0
        ]
    return saving + (bound - float(saving.sum())) / len(saving)


def _with_demand_charges(
    accounts: Accounting, row: int, ends_kwh: Floats, span: slice, toll: Floats
) -> float:
    """One farm's best saving, less the tolls."""
    highs, steps = _program(np.full(len(toll), np.inf)), len(toll)
    costs = _add_pool(highs, accounts, np.array([row]), ends_kwh, span)
    tolled = (costs[:3] + np.outer([1, 1, -1], toll)).ravel()
    highs.changeColsCost(3 * steps, np.arange(3 * steps), tolled)
    _add_peaks(highs, accounts, np.array([row]), span, 0)
    highs.run()
    if highs.getModelStatus() != highspy.HighsModelStatus.kOptimal:
        # The dispatch ended with more than this farm's connection lets it store, so the end is left free.
        highs.changeColBounds(4 * steps - 1, 0.0, np.inf)
        highs.run()
    idle = demand_cost(accounts.load_kw[row, span], accounts.demand_periods(row, span)).sum()
    return float(idle - highs.getObjectiveValue() / INTERVALS_PER_HOUR)


def _add_peaks(
    highs: highspy.Highs, accounts: Accounting, rows: NDArray[np.int64], span: slice, first: int
) -> None:
    """A column for each peak of the pool whose columns start at `first`, and rows to keep draws under it."""
    load_kw = accounts.load_kw[rows, span].sum(0)
    for price_per_kw, least_kw, holds in accounts.demand_periods(rows[0], span):
        steps, peak = np.flatnonzero(holds), highs.getNumCol()
        highs.addCol(price_per_kw * INTERVALS_PER_HOUR, least_kw * len(rows), np.inf, 0, [], [])
        flows = [first + block * len(holds) + steps for block in range(3)]
        columns, count = np.column_stack([*flows, np.full(len(steps), peak)]).ravel(), len(steps)
        entries = 4 * np.arange(count), columns, np.tile([1, 1, -1, -1], count)
        highs.addRows(count, np.full(count, -np.inf), -load_kw[steps], 4 * count, *entries)


def _floors_kwh(accounts: Accounting, rows: NDArray[np.int64], ends_kwh: Floats) -> Floats:
    """The least that each battery may hold: its backup, unless the dispatch began or ended below that."""
    floors_kwh: Floats = np.minimum(accounts.backup_kwh[rows], ends_kwh[rows].min(1))
    return floors_kwh


def _pools(accounts: Accounting, rows: NDArray[np.int64], pools: int) -> list[NDArray[np.int64]]:
    """Like with like: by tariff, and then by how many hours of its own farm's imports a battery holds."""
    hours = accounts.batteries[rows, 0] / (accounts.load_kw[rows].clip(min=0).mean(1) + 1e-9)
    rows = rows[hours.argsort()]
    kinds = [(accounts.tariff_ids[row], _demand_price_class(accounts.demand_tariffs[row])) for row in rows]
    by_tariff = (rows[[kind == each for kind in kinds]] for each in sorted(set(kinds)))
    return [
        pool
        for alike in by_tariff
        for pool in np.array_split(alike, min(math.ceil(pools * len(alike) / len(rows)), len(alike)))
    ]


def _demand_price_class(tariff: DemandTariff | None) -> int:
    """Prices within a factor of two share a class, or each farm's own price would make a pool."""
    price_per_kw = sum(charge.price_per_kw for charge in tariff.charges) if tariff else 0.0
    return math.frexp(price_per_kw)[1] if price_per_kw else -(2**31)


def _program(headroom_kw: Floats) -> highspy.Highs:
    """A linear program whose first rows are the cap's."""
    highs = highspy.Highs()
    highs.setOptionValue("output_flag", False)
    _add_rows(highs, np.full(len(headroom_kw), -np.inf), headroom_kw)
    return highs


def _pooled(
    accounts: Accounting, pools: list[NDArray[np.int64]], ends_kwh: Floats, span: slice, headroom_kw: Floats
) -> tuple[Floats, Floats] | None:
    """The toll per kWh and the saving, by interval, if there is a solution."""
    steps, highs = len(headroom_kw), _program(headroom_kw)
    highs.setOptionValue("solver", "ipm")
    highs.setOptionValue("run_crossover", "off")
    costs = np.concatenate([_add_pool(highs, accounts, rows, ends_kwh, span) for rows in pools])
    for number, rows in enumerate(pools):
        _add_peaks(highs, accounts, rows, span, 4 * steps * number)
    highs.run()
    if highs.getModelStatus() != highspy.HighsModelStatus.kOptimal:
        return None
    solution = highs.getSolution()
    toll = (-np.array(solution.row_dual[:steps])).clip(min=0)
    return toll, -(costs * np.reshape(solution.col_value[: costs.size], costs.shape)).sum(
        0
    ) / INTERVALS_PER_HOUR


def _add_pool(
    highs: highspy.Highs, accounts: Accounting, rows: NDArray[np.int64], ends_kwh: Floats, span: slice
) -> Floats:
    """Columns per interval: kW from surplus, kW from the grid, kW discharged, kWh stored. Returns the costs.

    stored(t) - stored(t-1) = (surplus + grid) * efficiency / 4 - discharged / efficiency / 4
    """
    load_kw, (kwh, kw, efficiencies, wears) = accounts.load_kw[rows, span], accounts.batteries[rows].T
    efficiency, wear = np.average(efficiencies, weights=kwh), np.average(wears, weights=kwh)
    bought, sold = accounts.import_price[rows[0], span], accounts.export_price[rows[0], span]
    steps = load_kw.shape[1]
    room_kw = (accounts.import_kw[rows, None] - load_kw).clip(0, kw[:, None]).sum(0)
    surplus_kw, load_kw = (-load_kw).clip(0, kw[:, None]).sum(0), load_kw.clip(0, kw[:, None]).sum(0)
    first_kwh, last_kwh = ends_kwh[rows].sum(0)
    start, none = np.zeros(steps), np.zeros(steps)
    floor_kwh = np.full(steps, _floors_kwh(accounts, rows, ends_kwh).sum())
    start[0], floor_kwh[-1] = first_kwh, max(last_kwh - _ROUNDING_KWH, 0)
    cap, balance = np.arange(steps), highs.getNumRow() + np.arange(steps)
    # One more row takes the last interval's stored energy, and is free.
    _add_rows(highs, np.append(start, -np.inf), np.append(start, np.inf))
    kwh_in, kwh_out = efficiency / INTERVALS_PER_HOUR, 1 / efficiency / INTERVALS_PER_HOUR
    blocks = [
        (sold, none, surplus_kw, (cap, balance), (1, -kwh_in)),
        (bought, none, room_kw - surplus_kw, (cap, balance), (1, -kwh_in)),
        (wear - bought, none, load_kw, (cap, balance), (-1, kwh_out)),
        (none, floor_kwh, np.full(steps, kwh.sum()), (balance, balance + 1), (1, -1)),
    ]
    for cost, lower, upper, places, values in blocks:
        entries = 2 * np.arange(steps), np.column_stack(places).ravel(), np.tile(values, steps)
        highs.addCols(steps, cost, lower, np.maximum(upper, lower), 2 * steps, *entries)
    return np.array([block[0] for block in blocks])


def _add_rows(highs: highspy.Highs, lower: Floats, upper: Floats) -> None:
    highs.addRows(len(lower), lower, upper, 0, np.zeros(len(lower), np.int32), [], [])
