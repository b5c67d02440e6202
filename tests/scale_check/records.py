"""The tables that a run's processes write, and that its figures are worked out from.

Times are Unix times. `farm` is a row of the fleet. Any kind of farm that fills these tables can be measured.
"""

import zlib
from array import array
from functools import cache
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

Columns = dict[str, np.ndarray]

PACKED = {"compression": "zstd", "use_dictionary": False, "use_byte_stream_split": True}
TABLES = {
    "feeders": "feeder farms cap_kw",
    "farms": "farm feeder has_battery is_whole began_s",
    "away": "farm from_s until_s",  # when an injected fault has a farm off the live loop
    "signals": "farm at_s lapses_s",
    "messages": "farm kind at_s",  # of its sessions, both ways; and "Dialled" and "Connected"
    "opened": "feeder round due_s",  # each deadline that a farm was told
    "saved": "farm round version digest at_s",
    "draws": "farm round draw_kw battery_kw",  # a round's means
    # A report is named by its stock of pads and its tick.
    "reports": "report farm fence tick at_s kw dither low_kw high_kw",
    "entries": "feeder at_s reports",  # each sum that a keeper was asked for, and how many reports it counts
    "counted": "report",  # those reports, entry after entry
    "stalls": "at_s late_s queued_s",  # of a process of farms: its timers, and its sessions' messages
    "ready": "at_s",  # when one could begin to start its farms
    "traffic": "at_s bytes cpu_s",  # so far: on the lines of one process's farms, with headers; and its CPU
    "sums": "feeder measured_s stored_s kw",  # as the store showed them
    "rounds": "feeder round version digest counted checked due_s",  # likewise; version 0 was refused
    "changes": "at_s took_s",  # an operator's
    "statuses": "at_s took_s",  # likewise
    "capped": "farm at_s",  # when it heard of the emergency cap
    "owned": "began_s at_s",  # when a replica started, and when it first saw an owner for every feeder
}


@cache
def kind_number(name: str) -> int:
    """What stands for a kind of message in the records."""
    return zlib.crc32(name.encode())


class Records:
    """One process's rows, in memory until it ends."""

    def __init__(self) -> None:
        self._values = {table: array("d") for table in TABLES}

    def add(self, table: str, *row: float) -> None:
        self._values[table].extend(row)

    def add_rows(self, table: str, rows: np.ndarray) -> None:
        self._values[table].frombytes(rows.astype(np.float64).tobytes())

    def write(self, out: Path, name: str) -> None:
        for table, values in self._values.items():
            if values:
                names = TABLES[table].split()
                columns = dict(zip(names, np.frombuffer(values).reshape(-1, len(names)).T, strict=True))
                columns = {name: _rounded(name, column) for name, column in columns.items()}
                pq.write_table(pa.table(columns), out / f"{table}-{name}.parquet", **PACKED)


def _rounded(name: str, column: np.ndarray) -> np.ndarray:
    """Times to about a millisecond, which halves the files."""
    return np.round(column * 1024) / 1024 if name.endswith("_s") else column


def read_records(out: Path) -> dict[str, Columns]:
    """Every table, from all the files under `out`."""
    tables = {}
    for table, names in TABLES.items():
        parts = [pq.read_table(path) for path in sorted(out.rglob(f"{table}-*.parquet"))]
        tables[table] = {
            name: np.concatenate([np.zeros(0), *(part[name].to_numpy() for part in parts)])
            for name in names.split()
        }
    return tables


def where(columns: Columns, chosen: np.ndarray) -> Columns:
    """The rows that a mask or an index chooses."""
    return {name: values[chosen] for name, values in columns.items()}
