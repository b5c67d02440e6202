"""A saving that was booked at a guessed price, at none, or at one that is later corrected, is put right."""

import math
import sqlite3
from collections.abc import Sequence
from typing import NamedTuple

from msgspec.structs import replace

from lowmere.core.control.planner import Targets
from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.samples import Sample
from lowmere.core.grid.tariff import RoundInputs, prices

_TABLE = "CREATE TABLE IF NOT EXISTS guessed (interval INTEGER PRIMARY KEY, unbought_kwh, unsold_kwh, booked)"
_ADD = """INSERT INTO guessed VALUES (?1, ?2, ?3, ?4) ON CONFLICT (interval) DO UPDATE
    SET unbought_kwh = unbought_kwh + ?2, unsold_kwh = unsold_kwh + ?3, booked = booked + ?4"""
_STATED = """CREATE TABLE IF NOT EXISTS stated
    (interval, unbought_kwh, unsold_kwh, booked, tariff_id, UNIQUE (interval, tariff_id))"""
_ADD_STATED = """INSERT INTO stated VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT (interval, tariff_id) DO UPDATE
    SET unbought_kwh = unbought_kwh + ?2, unsold_kwh = unsold_kwh + ?3, booked = booked + ?4"""
# The repeating prices that a loaded one overrode when it was first seen; null if there were none.
_OVERRIDDEN = """CREATE TABLE IF NOT EXISTS overridden
    (interval, tariff_id, import_price, export_price, UNIQUE (interval, tariff_id))"""
_ADD_OVERRIDDEN = "INSERT OR IGNORE INTO overridden VALUES (?, ?, ?, ?)"
_GET_OVERRIDDEN = """SELECT import_price, export_price FROM overridden
    WHERE interval = ? AND tariff_id = ? AND import_price IS NOT NULL"""


class GuessedSaving(NamedTuple):
    """The import and the export that a live battery took away, and the money that was booked for them."""

    interval: int
    unbought_kwh: float = 0.0
    unsold_kwh: float = 0.0
    booked: float = 0.0
    tariff_id: str | None = None  # that stated the price; None for a guess

    def plus(self, sample: Sample, seconds: float, targets: Targets) -> "GuessedSaving":
        """With a sample that stands for so long, at the prices in `targets`."""
        idle_kw, hours = sample.grid_kw - sample.battery_kw, seconds / 3600
        unbought_kwh = (max(idle_kw, 0.0) - max(sample.grid_kw, 0.0)) * hours
        unsold_kwh = (max(-idle_kw, 0.0) - max(-sample.grid_kw, 0.0)) * hours
        booked = unbought_kwh * targets.import_price - unsold_kwh * targets.export_price
        return GuessedSaving(
            self.interval,
            self.unbought_kwh + unbought_kwh,
            self.unsold_kwh + unsold_kwh,
            self.booked + booked,
            self.tariff_id,
        )


def true_prices(outlook: RoundInputs | None, interval: int) -> tuple[float, float] | None:
    """An interval's import and export price, if the co-op has stated them."""
    if not (outlook and (found := prices(outlook, interval, 1))):
        return None
    given, place = unpack(outlook.import_price), interval - outlook.first
    is_stated = outlook.repeating or (0 <= place < len(given) and math.isfinite(given[place]))
    return (float(found[0][0]), float(found[1][0])) if is_stated else None


def reprice(
    database: sqlite3.Connection, guesses: Sequence[GuessedSaving], outlook: RoundInputs | None
) -> None:
    """Keep new guesses, and settle all those whose prices the outlook has."""
    database.execute(_TABLE)
    database.executemany(_ADD, [each[:4] for each in guesses if each.tariff_id is None])
    for interval, unbought_kwh, unsold_kwh, booked in database.execute("SELECT * FROM guessed").fetchall():
        if true := true_prices(outlook, interval):
            error = booked - (unbought_kwh * true[0] - unsold_kwh * true[1])
            database.execute("UPDATE measured SET saving = saving - ? WHERE interval = ?", (error, interval))
            database.execute("DELETE FROM guessed WHERE interval = ?", [interval])


def correct(
    database: sqlite3.Connection,
    savings: Sequence[GuessedSaving],
    outlook: RoundInputs | None,
    tariff_id: str,
) -> None:
    """Follow a tariff's loaded prices as they are corrected or unloaded, but no other tariff or new rates."""
    database.execute(_STATED)
    database.execute(_OVERRIDDEN)
    database.executemany(_ADD_STATED, [each for each in savings if each.tariff_id is not None])
    if not outlook:
        return
    loaded, rates = replace(outlook, repeating=None), replace(outlook, import_price=b"", export_price=b"")
    rows = database.execute("SELECT rowid, * FROM stated WHERE tariff_id = ?", [tariff_id]).fetchall()
    for row, interval, unbought_kwh, unsold_kwh, booked, _ in rows:
        if true := true_prices(loaded, interval):
            database.execute(
                _ADD_OVERRIDDEN, (interval, tariff_id, *(true_prices(rates, interval) or [None] * 2))
            )
        elif outlook.repeating and interval >= outlook.first:
            true = database.execute(_GET_OVERRIDDEN, (interval, tariff_id)).fetchone()
        if true and abs(error := booked - (unbought_kwh * true[0] - unsold_kwh * true[1])) > 1e-9:
            database.execute("UPDATE measured SET saving = saving - ? WHERE interval = ?", (error, interval))
            database.execute("UPDATE stated SET booked = booked - ? WHERE rowid = ?", (error, row))
