"""The logbook's part in demand charges: each month's tariff, the draws, and what the battery saved."""

import sqlite3
from typing import NamedTuple

import msgspec
import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.billing import DemandTariff, demand_cost, month_of
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs
from lowmere.farm.measured import ENOUGH_S, unbillable_intervals
from lowmere.runtime.clock import INTERVAL_S

# It is made when it is first needed, since a logbook of this format may lack it.
_TABLE = "CREATE TABLE IF NOT EXISTS demand_tariffs (first INTEGER PRIMARY KEY, stop, tariff)"
# The load goes on through the seconds that were not measured, but the battery is then idle.
_MEASURED = f"""SELECT interval, demand_kw - solar_kw,
    demand_kw - solar_kw + battery_kw * (shadow = ?) * min(covered_s / {float(INTERVAL_S)}, 1)
    FROM measured WHERE interval >= ? AND interval < ? AND covered_s >= ?"""
_LATEST = "SELECT max(interval) FROM measured WHERE interval NOT IN (SELECT interval FROM unconfirmed)"
_IMPORTED = """SELECT interval, demand_kw - solar_kw, demand_kw - solar_kw
    FROM imported WHERE interval >= ? AND interval < ?"""


class BilledPeak(NamedTuple):
    """One demand charge in one month, so far."""

    peak_kw: float  # that is billed, as far as the farm can tell
    idle_peak_kw: float  # the same with an idle battery
    saving: float


def note_tariff(database: sqlite3.Connection, outlook: RoundInputs) -> None:
    """Keep the demand charges of the outlook's month. The last heard in a month hold for all of it."""
    database.execute(_TABLE)
    database.execute("DELETE FROM demand_tariffs WHERE first <= ?1 AND ?1 < stop", [outlook.now])
    if outlook.demand:
        month = month_of(outlook.now, outlook.demand.timezone)
        row = month.start, month.stop, msgspec.json.encode(outlook.demand).decode()
        database.execute("INSERT OR REPLACE INTO demand_tariffs VALUES (?, ?, ?)", row)


def draws_kw(database: sqlite3.Connection, span: range, shadow: bool) -> Floats:
    """The draw with an idle battery and with this one, in two rows; NaN where there is no sound reading.

    The battery counts as idle wherever the farm was not in the mode that `shadow` names.
    """
    found_kw, doubted = np.full((2, len(span)), np.nan), unbillable_intervals(database, span.start, span.stop)
    measured = database.execute(_MEASURED, [shadow, span.start, span.stop, ENOUGH_S])
    imported = database.execute(_IMPORTED, [span.start, span.stop]).fetchall()
    for rows in imported, [row for row in measured if row[0] not in doubted]:
        table = np.array(rows, float).reshape(-1, 3)
        found_kw[:, table[:, 0].astype(int) - span.start] = table[:, 1:].T
    return found_kw


def billed_peaks(database: sqlite3.Connection, during: range, shadow: bool) -> list[BilledPeak]:
    """Each demand charge of each month whose middle is among these intervals."""
    if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'demand_tariffs'").fetchone():
        return []
    query = "SELECT * FROM demand_tariffs WHERE (first + stop) / 2 BETWEEN ? AND ? ORDER BY first"
    peaks, ((latest,),) = [], database.execute(_LATEST)
    for first, stop, tariff in database.execute(query, [during.start, during.stop - 1]).fetchall():
        found_kw = draws_kw(database, month := range(first, stop), shadow)
        idle_kw, draw_kw = _with_gaps_filled(found_kw, (latest or first) - first)
        for period in msgspec.json.decode(tariff, type=DemandTariff).periods(month):
            saving = float((demand_cost(idle_kw, [period]) - demand_cost(draw_kw, [period])).sum())
            peaks.append(BilledPeak(period.billed_kw(draw_kw), period.billed_kw(idle_kw), saving))
    return peaks


def _with_gaps_filled(found_kw: Floats, past: int) -> Floats:
    """A month's `draws_kw`, with the usual load for that time of day in each gap of its `past` intervals.

    The supplier's meter runs while the controller is off, and the battery then shaves nothing.
    """
    count = found_kw.shape[1]
    days_kw = np.append(found_kw[0], np.full(-count % DAY, np.nan)).reshape(-1, DAY)
    is_read, usual_kw = ~np.isnan(days_kw).all(0), np.full(DAY, np.nan)
    usual_kw[is_read] = np.nanmedian(days_kw[:, is_read], 0)
    return np.where(np.isnan(found_kw) & (np.arange(count) < past), np.resize(usual_kw, count), found_kw)
