"""The logbook's measured rows. Each is the sum of its parts, so that no record ever replaces another.

A part is what one run of the controller measured in one pass through the interval. A row holds only what was
measured. What the cap check assumes on top of that is kept apart, and is added when its readings are read.
"""

import sqlite3
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from lowmere.core.control.tracking import Flows, IntervalMean
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.samples import Sample
from lowmere.core.grid.site import DAY
from lowmere.runtime.clock import INTERVAL_S, MAX_SKEW_S

ENOUGH_S = INTERVAL_S / 2  # of an interval, for its mean to count as a reading
KEPT_PARTS = 60 * DAY
_SAMPLE_GAP_S = 5.0  # A part's first sample stands for the time before it.

Readings = dict[int, tuple[float, float]]  # interval: demand and solar in kW

# They are made at a write, since a logbook of this format may lack them. `unconfirmed` has the intervals that
# were dated by the farm's clock alone. A part's powers are in kW times seconds. `unproved` has the parts so
# marked, and `grid_sound` those of them that are in doubt only for their solar.
TABLES = (
    "CREATE TABLE IF NOT EXISTS unconfirmed (interval INTEGER PRIMARY KEY)",
    """CREATE TABLE IF NOT EXISTS parts (interval, began_s, run, covered_s, demand, solar, battery, saving,
    assumed_demand, assumed_solar, UNIQUE (interval, began_s, run))""",
    "CREATE TABLE IF NOT EXISTS unproved (interval, began_s, run, UNIQUE (interval, began_s, run))",
    "CREATE TABLE IF NOT EXISTS grid_sound (interval, began_s, run, UNIQUE (interval, began_s, run))",
)


class IntervalRecord(NamedTuple):
    """One part of an interval: its measured means, and the battery's charge at its last sample."""

    means: IntervalMean
    stored_kwh: float
    shadow: bool  # Taken in shadow mode, so the battery's power and the saving are simulated.
    is_clock_confirmed: bool = True  # by the coordinator's, when it was taken
    # On top of the means: the sun behind a silent inverter, and what an uncommanded battery charged.
    assumed: Flows = Flows()
    run: str = ""  # of the controller. A computer with no clock battery may start at the same time twice.
    is_unproved: bool = False  # A figure may have been misread, so the cap check must not count on it.
    is_grid_sound: bool = False  # It is unproved only for its solar, so its draw is still billed.

    @property
    def key(self) -> tuple[int, float, str]:
        """What tells it from every other part."""
        return self.means.interval, self.means.began_s, self.run

    @property
    def is_billable(self) -> bool:
        """Whether its draw from the grid is known."""
        return self.is_grid_sound or not self.is_unproved

    @property
    def reading(self) -> tuple[float, float]:
        """Its demand and solar, as the cap check counts them."""
        mean = self.means.mean
        return mean.demand_kw + self.assumed.demand_kw, mean.solar_kw + self.assumed.solar_kw


class PartRecorder:
    """Tells what was measured in this run from the control step's means, which may be resumed or assumed."""

    def __init__(self, resumed: IntervalMean | None = None) -> None:
        self._start = self._last = resumed or IntervalMean(-1, 0.0)
        self._began_s: float | None = None
        self.sampled_s = 0.0  # for which the last sample stands
        self._measured = np.zeros(2)  # demand and solar, in kW times seconds

    def part(self, now_s: float, means: IntervalMean, sample: Sample) -> tuple[IntervalMean, Flows]:
        """The part so far and what is assumed on top of it, given the means that `sample` has just joined."""
        if means[:2] != self._last[:2]:
            self._start = self._last = IntervalMean(*means[:2])
            self._began_s, self._measured = None, np.zeros(2)
        self._began_s = now_s if self._began_s is None else self._began_s
        sampled_kw = np.array([sample.demand_kw, sample.solar_kw])
        self.sampled_s = means.covered_s - self._last.covered_s
        self._measured += self.sampled_s * sampled_kw
        self._last = means
        covered_s, *energies, saving = (_totals(means) - _totals(self._start)).tolist()
        counted_kw = np.divide(energies, covered_s) if covered_s else np.array(means.mean)
        measured_kw = self._measured / covered_s if covered_s else sampled_kw
        mean = Flows(*np.append(measured_kw, counted_kw[2]).tolist())
        assumed = Flows(*(counted_kw[:2] - measured_kw).round(6).tolist())
        return IntervalMean(means.interval, self._began_s, covered_s, mean, saving), assumed


def add_part(database: sqlite3.Connection, record: IntervalRecord) -> None:
    """Add a part to its row, in place of any earlier state of the same part."""
    part, key = record.means, record.key
    query = "SELECT covered_s, demand, solar, battery, saving FROM parts"
    earlier = database.execute(f"{query} WHERE interval = ? AND began_s = ? AND run = ?", key).fetchone()
    row = database.execute("SELECT * FROM measured WHERE interval = ?", key[:1]).fetchone()
    if row and not earlier and not _follows(part, covered_s=row[2]):
        # The clock has passed this interval twice. Only the coordinator's word shows the first to be wrong.
        is_surer = record.is_clock_confirmed and part.covered_s >= ENOUGH_S
        if not (
            is_surer and database.execute("DELETE FROM unconfirmed WHERE interval = ?", key[:1]).rowcount
        ):
            return
        database.execute("DELETE FROM parts WHERE interval = ?", key[:1])
        database.execute("DELETE FROM unproved WHERE interval = ?", key[:1])
        row = None
    began_s, shadow, totals = part.began_s, record.shadow, _totals(part)
    if row:
        held = _totals(IntervalMean(row[0], row[1], row[2], Flows(*row[3:6]), row[6]))
        began_s, shadow, totals = row[1], shadow and bool(row[8]), totals - (earlier or 0)
        if row[8] != record.shadow:  # A simulated battery and its saving give way to a real one.
            (totals if record.shadow else held)[3:] = 0
        totals += held
    mean = (totals[1:4] / totals[0]).tolist() if row and totals[0] else part.mean
    values = part.interval, began_s, totals[0], *mean, totals[4], record.stored_kwh, shadow
    database.execute("INSERT OR REPLACE INTO measured VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?)", values)
    assumed = (kw * part.covered_s for kw in record.assumed[:2])
    database.execute(
        "INSERT OR REPLACE INTO parts VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)", (*key, *_totals(part), *assumed)
    )
    marks = {"unproved": record.is_unproved, "grid_sound": record.is_grid_sound}
    for table, is_marked in marks.items():
        if is_marked:
            database.execute(f"INSERT OR IGNORE INTO {table} VALUES (?, ?, ?)", key)
        else:
            database.execute(f"DELETE FROM {table} WHERE interval = ? AND began_s = ? AND run = ?", key)
    if record.is_clock_confirmed:
        database.execute("DELETE FROM unconfirmed WHERE interval = ?", key[:1])
    elif not row:
        database.execute("INSERT OR IGNORE INTO unconfirmed VALUES (?)", key[:1])


def unproved_intervals(database: sqlite3.Connection, first: int, end: int) -> set[int]:
    """The intervals from `first` until before `end` that have an unproved part."""
    if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'unproved'").fetchone():
        return set()
    query = "SELECT interval FROM unproved WHERE interval >= ? AND interval < ?"
    return {interval for (interval,) in database.execute(query, (first, end))}


def unbillable_intervals(database: sqlite3.Connection, first: int, end: int) -> set[int]:
    """Those of the `unproved_intervals` in which the grid figure itself is in doubt."""
    if not database.execute("SELECT 1 FROM sqlite_master WHERE name = 'grid_sound'").fetchone():
        return unproved_intervals(database, first, end)
    query = "SELECT * FROM unproved WHERE interval >= ? AND interval < ? EXCEPT SELECT * FROM grid_sound"
    return {interval for interval, *_ in database.execute(query, (first, end))}


def with_assumptions(database: sqlite3.Connection, measured: Readings, known: Readings) -> Readings:
    """The `measured` readings as the cap check counts them. `known` has the week before them too."""
    if not (measured and database.execute("SELECT 1 FROM sqlite_master WHERE name = 'parts'").fetchone()):
        return measured
    query = """SELECT interval, total(assumed_demand - assumed_solar) / measured.covered_s,
        total(assumed_solar) / measured.covered_s FROM parts JOIN measured USING (interval)
        WHERE interval BETWEEN ? AND ? AND measured.covered_s >= ? AND assumed_demand > 0 GROUP BY interval"""
    readings = dict(measured)
    for interval, charging_kw, sun_kw in database.execute(query, (min(measured), max(measured), ENOUGH_S)):
        unseen_kw, (demand_kw, solar_kw) = _faded_kw(sun_kw, interval, known), measured[interval]
        readings[interval] = demand_kw + charging_kw + unseen_kw, solar_kw + unseen_kw
    return readings


def _faded_kw(assumed_kw: float, interval: int, known: Mapping[int, tuple[float, float]]) -> float:
    """Assumed sun, cut to the most that was seen at that time of day in the week before.

    Otherwise each guess would feed the next, and an inverter that sleeps would keep June's dusk all winter.
    One that has shown no sun for a whole day has told nothing new, so its guess stands.
    """

    def most_kw(intervals: range) -> float:
        return max(known.get(each, (0.0, 0.0))[1] for each in intervals)

    if assumed_kw and most_kw(range(interval - DAY, interval)) > 0:
        return min(assumed_kw, most_kw(range(interval - 7 * DAY, interval, DAY)))
    return assumed_kw


def _follows(part: IntervalMean, covered_s: float) -> bool:
    """Whether a row that covers so long can have been measured before the part began."""
    slack_s = MAX_SKEW_S if covered_s < ENOUGH_S else _SAMPLE_GAP_S
    return covered_s <= part.began_s - part.interval * INTERVAL_S + slack_s


def _totals(means: IntervalMean) -> Floats:
    """The seconds, the three powers times those seconds, and the saving."""
    return np.array([means.covered_s, *np.multiply(means.mean, means.covered_s), means.saving], float)
