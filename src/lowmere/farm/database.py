"""A farm's logbook: its readings, and every message that it sends, in one SQLite file that stays there.

Imported readings have a table of their own, so an import can't touch what was measured.
"""

import contextlib
import itertools
import math
import os
import sqlite3
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any, Literal, NamedTuple, TypeVar

import msgspec

from lowmere.core.control.tracking import Flows, IntervalMean
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import EQUAL_KW, STUCK
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.grid.tariff import RoundInputs
from lowmere.errors import UserError
from lowmere.farm import held_back
from lowmere.farm.demand_charges import BilledPeak, billed_peaks, draws_kw, note_tariff
from lowmere.farm.measured import (
    ENOUGH_S,
    KEPT_PARTS,
    TABLES,
    IntervalRecord,
    Readings,
    add_part,
    unproved_intervals,
    with_assumptions,
)
from lowmere.farm.repricing import GuessedSaving, correct, reprice
from lowmere.runtime.files import write_atomically

FORMAT = 2
# Old rows are dropped by their count, not by their age, so that a wrong clock deletes nothing.
KEPT_READINGS = 5 * 366 * DAY
KEPT_MESSAGES = 100_000  # two months
LOCK_WAIT_S = 5.0

S = TypeVar("S", bound=msgspec.Struct)

# A damaged file can give a value of any type, and text that is not UTF-8.
_DAMAGE = (sqlite3.Error, ValueError, TypeError, IndexError, MemoryError, msgspec.DecodeError)
_SCHEMA = f"""
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS measured (interval INTEGER PRIMARY KEY, began_s, covered_s,
    demand_kw, solar_kw, battery_kw, saving, stored_kwh, shadow);
CREATE TABLE IF NOT EXISTS imported (interval INTEGER PRIMARY KEY, demand_kw, solar_kw);
CREATE TABLE IF NOT EXISTS sent (number INTEGER PRIMARY KEY, time_s, address, kind, size_bytes, contents);
PRAGMA user_version = {FORMAT};
COMMIT;
"""
# A message that was set aside comes after the last in the table that was sent before it.
_EVERY_SENT = """CREATE TEMP VIEW every_sent AS SELECT * FROM sent UNION ALL
    SELECT coalesce((SELECT max(number) FROM sent WHERE time_s <= aside.time_s), 0) + 0.5, * FROM aside
    WHERE (time_s, kind) NOT IN (SELECT time_s, kind FROM sent)"""


class SentMessage(msgspec.Struct, frozen=True):
    """A message that the farm sent, with its fields in plain form; or a tally, which counts `messages`."""

    time_s: float
    address: str
    kind: str
    size_bytes: int
    contents: dict[str, Any]


class Total(msgspec.Struct, frozen=True):
    """How much the farm has sent of one kind of message."""

    kind: str
    messages: int
    size_bytes: int
    since_s: float


class Account(NamedTuple):
    """The totals of a span of time, as far as it was measured."""

    saving: float  # in money, against an idle battery and after wear
    demand_kwh: float
    solar_kwh: float
    charged_kwh: float  # This and the next are net of each other within a quarter-hour.
    discharged_kwh: float
    measured_h: float


class Imported(msgspec.Struct, frozen=True):
    """What an import did, in counts of intervals."""

    added: int
    replaced: int
    unchanged: int
    already_measured: int


class FarmDatabase:
    """The logbook's file. Each method is one transaction; OSError means it is full, locked or damaged."""

    def __init__(self, folder: Path) -> None:
        self.path, self._aside = folder / "logbook.sqlite", folder / "sent-aside"

    def write(
        self,
        entries: Iterable[IntervalRecord],
        messages: Sequence[SentMessage],
        guesses: Sequence[GuessedSaving] = (),
        outlook: RoundInputs | None = None,
        batch: str = "",
        tariff_id: str = "",
        held: Sequence[held_back.HeldInterval] = (),
    ) -> None:
        """Add measured intervals and sent messages, and drop the oldest beyond what is kept."""
        with self._open(write=True) as database:
            for table in TABLES:
                database.execute(table)
            database.execute("CREATE TABLE IF NOT EXISTS last_batch (name)")
            database.execute("INSERT OR REPLACE INTO last_batch (rowid, name) VALUES (1, ?)", [batch])
            for entry in entries:
                add_part(database, entry)
                if entry.means.interval % DAY == 0:
                    _prune(database, "measured")
                    _prune(database, "unconfirmed")
                    _prune(database, "unproved")
                    _prune(database, "grid_sound")
                    _prune(database, "parts", KEPT_PARTS)
            reprice(database, guesses, outlook)
            _prune(database, "guessed", 7 * DAY)
            correct(database, guesses, outlook, tariff_id)
            _prune(database, "stated", 7 * DAY)
            _prune(database, "overridden", 7 * DAY)
            if outlook:
                note_tariff(database, outlook)
            if held:
                held_back.add_rows(database, held)
            for sent in messages:
                database.execute("INSERT INTO sent VALUES (NULL, ?, ?, ?, ?, ?)", _row(sent))
            database.execute(
                "DELETE FROM sent WHERE number <= (SELECT max(number) FROM sent) - ?", [KEPT_MESSAGES]
            )
        with contextlib.suppress(OSError):  # One that is left is still listed only once.
            for sent in messages:
                self._path_of(sent).unlink(missing_ok=True)

    def last_batch(self) -> str:
        """The name that the last `write` was given; empty if that can't be read."""
        with contextlib.suppress(OSError), self._open() as database:
            return str(database.execute("SELECT name FROM last_batch").fetchone()[0])
        return ""

    def set_aside(self, sent: SentMessage) -> None:
        """Keep a message in a file of its own until `write` has it. It is listed meanwhile."""
        self._aside.mkdir(mode=0o700, exist_ok=True)
        write_atomically(self._path_of(sent), msgspec.json.encode(sent))

    def _path_of(self, sent: SentMessage) -> Path:
        return self._aside / f"{sent.time_s}-{sent.kind}.json"

    def _add_those_aside(self, database: sqlite3.Connection, pending: Iterable[SentMessage]) -> None:
        """Make the view `every_sent`: the table, and what is pending or set aside, and has not reached it."""
        columns = "time_s, address, kind, size_bytes, contents"
        database.execute(f"CREATE TEMP TABLE aside ({columns}, UNIQUE (time_s, kind) ON CONFLICT IGNORE)")
        database.executemany("INSERT INTO aside VALUES (?, ?, ?, ?, ?)", map(_row, pending))
        for path in self._aside.glob("*.json"):
            with contextlib.suppress(FileNotFoundError):
                sent = msgspec.json.decode(path.read_bytes(), type=SentMessage)
                database.execute("INSERT INTO aside VALUES (?, ?, ?, ?, ?)", _row(sent))
        database.execute(_EVERY_SENT)

    def add_history(self, readings: Mapping[int, tuple[float, float]], replace: bool) -> Imported:
        """Import demand and solar kW by interval. Only with `replace` may they differ from earlier ones."""
        with self._open(write=True) as database:
            span = min(readings), max(readings) + 1
            measured, earlier = _measured(database, *span), _imported(database, *span)
            new = {interval: kw for interval, kw in readings.items() if interval not in measured}
            again = new.keys() & earlier.keys()
            differing = sum(math.dist(new[interval], earlier[interval]) > 3 * EQUAL_KW for interval in again)
            if differing and not replace:
                raise UserError(
                    f"{differing} quarter-hours differ from an earlier import, so nothing was imported; "
                    "give --replace to overwrite those"
                )
            rows = ((interval, *kw) for interval, kw in new.items())
            database.executemany("INSERT OR REPLACE INTO imported VALUES (?, ?, ?)", rows)
            _prune(database, "imported")
        return Imported(len(new) - len(again), differing, len(again) - differing, len(readings) - len(new))

    def readings(self, first: int, end: int) -> Readings:
        """Demand and solar kW from interval `first` until before `end`: as the cap check counts them."""
        with self._open() as database:
            known = _imported(database, first - 7 * DAY, end) | _measured(database, first - 7 * DAY, end)
            measured = with_assumptions(database, _measured(database, first, end), known)
            return _imported(database, first, end) | measured

    def unproved(self, first: int, end: int) -> set[int]:
        """The intervals that were measured, but are left out of `readings` until they are proved."""
        with self._open() as database:
            return unproved_intervals(database, first, end) - _imported(database, first, end).keys()

    def positive(self, column: Literal["demand_kw", "solar_kw"], first: int) -> tuple[int, float]:
        """In how many measured intervals from `first` on a power was over 0, and its highest mean."""
        with self._open() as database:
            query = f"SELECT count(*), max({column}) FROM measured WHERE interval >= ? AND {column} > 0"
            count, highest_kw = database.execute(query, [first]).fetchone()
            return count, float(highest_kw or 0.0)

    def mark_of_imports(self) -> bytes:
        """Bytes that change when the imported readings do."""
        sums = "count(*), total(interval * demand_kw), total(interval * solar_kw)"
        with self._open() as database:
            return repr(database.execute(f"SELECT {sums} FROM imported").fetchone()).encode()

    def last_entries(self, interval: int, count: int) -> list[IntervalRecord]:
        """The latest `count` records of this interval and earlier ones, newest first."""
        with self._open() as database:
            query = "SELECT * FROM measured WHERE interval <= ? ORDER BY interval DESC LIMIT ?"
            return [
                IntervalRecord(
                    IntervalMean(row[0], row[1], row[2], Flows(*row[3:6]), row[6]), row[7], bool(row[8])
                )
                for row in _numbers(database.execute(query, [interval, count]))
            ]

    def saving(self, first: int, shadow: bool) -> float:
        """The money saved on energy from interval `first` on, in shadow mode or out of it."""
        with self._open() as database:
            query = "SELECT total(saving) FROM measured WHERE interval >= ? AND shadow = ?"
            return float(database.execute(query, [first, shadow]).fetchone()[0])

    def draws_kw(self, span: range, shadow: bool) -> Floats:
        """The mean draw in each of these intervals; NaN where it is not known."""
        with self._open() as database:
            draw_kw: Floats = draws_kw(database, span, shadow)[1]
            return draw_kw

    def peaks(self, during: range, shadow: bool) -> list[BilledPeak]:
        """The demand charges of each month whose middle is among these intervals."""
        with self._open() as database:
            return billed_peaks(database, during, shadow)

    def accounts(self, edges: Sequence[int], shadow: bool) -> list[Account]:
        """The totals from each of these intervals until the next, in shadow mode or out of it."""
        rates = "demand_kw", "solar_kw", "max(battery_kw, 0)", "max(-battery_kw, 0)", "1"
        totals = ", ".join(f"total({rate} * covered_s) / 3600" for rate in rates)
        query = f"SELECT total(saving), {totals} FROM measured WHERE interval >= ? AND interval < ?"
        with self._open() as database:
            return [
                Account(*database.execute(f"{query} AND shadow = ?", [*span, shadow]).fetchone())
                for span in itertools.pairwise(edges)
            ]

    def held_spans(self, first: int, end: int) -> list[held_back.HeldSpan]:
        """When a limit held the battery back, from interval `first` until `end`; newest first."""
        with self._open() as database:
            return held_back.read_spans(database, first, end)

    def messages(self, count: int | None, pending: Iterable[SentMessage] = ()) -> list[SentMessage]:
        """The last `count` sent messages other than pings and tallies, or if None every one; oldest first."""
        with self._open() as database:
            self._add_those_aside(database, pending)
            query = "SELECT * FROM every_sent WHERE ?1 IS NULL OR kind NOT IN"
            query += " ('Ping', 'TickReport', 'EntryAnswer', 'Report', 'TickAnswer')"
            query += " ORDER BY number DESC, time_s DESC"
            rows = database.execute(f"{query} LIMIT coalesce(?1, -1)", [count]).fetchall()
            return [_built(SentMessage, *row[1:-1], msgspec.json.decode(row[-1])) for row in reversed(rows)]

    def totals(self, pending: Iterable[SentMessage] = ()) -> list[Total]:
        """What has been sent, by kind of message."""
        with self._open() as database:
            self._add_those_aside(database, pending)
            messages = "sum(coalesce(json_extract(contents, '$.messages'), 1))"
            query = f"SELECT kind, {messages}, sum(size_bytes), min(time_s) FROM every_sent GROUP BY kind"
            return [_built(Total, *row) for row in database.execute(query)]

    @contextlib.contextmanager
    def _open(self, write: bool = False) -> Iterator[sqlite3.Connection]:
        """A connection for each use, so that no failure outlasts its cause. Reading creates nothing."""
        if write and not self.path.exists():
            self.path.parent.mkdir(parents=True, exist_ok=True)
            os.close(os.open(self.path, os.O_CREAT, 0o600))
        name = self.path if self.path.exists() else ":memory:"
        try:
            with contextlib.closing(
                sqlite3.connect(name, timeout=LOCK_WAIT_S, isolation_level=None)
            ) as database:
                # By default the journal's removal is not synced, so a power cut could undo the last commit.
                database.execute("PRAGMA synchronous = EXTRA")
                (found,) = database.execute("PRAGMA user_version").fetchone()
                if found == 0:
                    database.executescript(_SCHEMA)
                elif found == 1:
                    _migrate_from_1(database)
                elif found != FORMAT:
                    raise OSError(f"{self.path} has format {found}; this program reads format {FORMAT}")
                database.execute("BEGIN IMMEDIATE" if write else "BEGIN")
                yield database
                database.execute("COMMIT")
        except _DAMAGE as error:
            raise OSError(f"{self.path}: {error}") from None


def _row(sent: SentMessage) -> tuple[object, ...]:
    return *msgspec.structs.astuple(sent)[:-1], msgspec.json.encode(sent.contents).decode()


def _measured(database: sqlite3.Connection, first: int, end: int) -> Readings:
    query = "SELECT interval, demand_kw, solar_kw FROM measured WHERE interval >= ? AND interval < ?"
    rows = database.execute(f"{query} AND covered_s >= {ENOUGH_S}", [first, end])
    unproved = unproved_intervals(database, first, end)
    return {
        interval: (demand, solar) for interval, demand, solar in _numbers(rows) if interval not in unproved
    }


def _imported(database: sqlite3.Connection, first: int, end: int) -> Readings:
    rows = database.execute("SELECT * FROM imported WHERE interval >= ? AND interval < ?", [first, end])
    return {interval: (demand_kw, solar_kw) for interval, demand_kw, solar_kw in _numbers(rows)}


def _migrate_from_1(database: sqlite3.Connection) -> None:
    """Moves apart by a hair the imports that hourly rows made equal, as an import now does.

    Format 1 did not keep the rows' step. A run between single readings is taken for a stuck meter's.
    """
    database.execute("BEGIN IMMEDIATE")
    imported = _imported(database, 0, 2**40)
    groups = itertools.groupby(sorted(imported), lambda interval: imported[interval][0])
    runs = [[], *(list(group) for _, group in groups), []]
    for before, run, after in zip(runs, runs[1:], runs[2:], strict=False):
        demand_kw = imported[run[0]][0]
        hours, rest = divmod(len(run), INTERVALS_PER_HOUR)
        if demand_kw > 0 and hours < STUCK and not rest and max(len(before), len(after)) > 1:
            moved = ((demand_kw + 2 * EQUAL_KW, interval) for interval in run[1::2])
            database.executemany("UPDATE imported SET demand_kw = ? WHERE interval = ?", moved)
    database.execute(f"PRAGMA user_version = {FORMAT}")
    database.execute("COMMIT")


def _numbers(rows: Iterable[Any]) -> list[Any]:
    """The rows. Raises TypeError or ValueError unless every value is a finite number."""
    rows = list(rows)
    if not all(math.isfinite(value) for row in rows for value in row):
        raise ValueError("a reading is not finite")
    return rows


def _built(kind: type[S], *values: object) -> S:
    """The struct with these values. Raises ValueError if one has the wrong type."""
    return msgspec.convert(dict(zip(kind.__struct_fields__, values, strict=True)), kind)


def _prune(database: sqlite3.Connection, table: str, kept: int = 0) -> None:
    kept = kept or KEPT_READINGS
    newest_surplus = f"SELECT interval FROM {table} ORDER BY interval DESC LIMIT 1 OFFSET {kept}"
    database.execute(f"DELETE FROM {table} WHERE interval <= ({newest_surplus})")
