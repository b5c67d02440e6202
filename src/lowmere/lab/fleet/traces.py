"""traces.parquet, in batches: a large fleet's has too many rows to hold twice. Rows count from 1."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.runtime.clock import INTERVAL_S
from lowmere.runtime.tables import cells
from lowmere.runtime.tables.cells import BadInput, bad_cell

COLUMNS = ["site_id", "time", "demand_kw", "solar_kw"]
BATCH_ROWS = 1 << 20
_TICKS_PER_S = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}
_LAST_INTERVAL = cells.interval("9998-12-31T23:45")


@dataclass(frozen=True, order=True)
class Mark:
    """An interval, and a row that holds it."""

    interval: int
    row: int


def read_span(path: Path) -> tuple[Mark, Mark]:
    """The first and the last interval of the traces."""
    ends = []
    for batch in _batches(path, ["time"]):
        intervals = batch.intervals()
        for at in (intervals.argmin(), intervals.argmax()):
            ends.append(Mark(int(intervals[at]), batch.first_row + int(at)))
    if not ends:
        raise bad_cell(path, 1, "time", "the file has no rows")
    return min(ends), max(ends)


def read_traces(path: Path, site_ids: Sequence[str], span: range) -> tuple[Floats, Floats]:
    """Demand and solar by site and interval, NaN where a reading is missing."""
    places = {site_id: place for place, site_id in enumerate(site_ids)}
    demand_kw, solar_kw = (np.full((len(site_ids), len(span)), np.nan) for _ in range(2))
    seen = np.zeros(demand_kw.size, bool)
    for batch in _batches(path, COLUMNS):
        offsets = batch.places(places) * len(span) + (batch.intervals() - span.start)
        batch.reject(seen[offsets] | _repeats(offsets), "time", "the site already has a row for this time")
        seen[offsets] = True
        demand_kw.reshape(-1)[offsets] = batch.readings("demand_kw")
        solar_kw.reshape(-1)[offsets] = batch.readings("solar_kw")
    return demand_kw, solar_kw


def write_traces(
    path: Path, site_ids: Sequence[str], first_interval: int, demand_kw: Floats, solar_kw: Floats
) -> None:
    """Writes demand and solar in kW, each as site x interval."""
    length = demand_kw.shape[1]
    times_ms = (first_interval + np.arange(length)) * INTERVAL_S * 1000
    types = [pa.string(), pa.timestamp("ms", "UTC"), pa.float64(), pa.float64()]
    schema = pa.schema(zip(COLUMNS, types, strict=True))
    step = max(1, BATCH_ROWS // length)
    with pq.ParquetWriter(path, schema) as writer:
        for start in range(0, len(site_ids), step):
            some = slice(start, start + step)
            ids = pa.array(site_ids[some], pa.string())
            columns = [
                ids.take(np.repeat(np.arange(len(ids)), length)),
                np.tile(times_ms, len(ids)),
                demand_kw[some].ravel(),
                solar_kw[some].ravel(),
            ]
            writer.write_table(pa.table(columns, schema=schema))


@dataclass(frozen=True)
class _Batch:
    path: Path
    first_row: int
    columns: Any  # pyarrow.RecordBatch

    def reject(self, wrong: NDArray[np.bool_], column: str, problem: object) -> None:
        if wrong.any():
            raise bad_cell(self.path, self.first_row + int(wrong.argmax()), column, problem)

    def places(self, places: Mapping[str, int]) -> NDArray[np.int64]:
        def place(site_id: str) -> int:
            if (site_id := site_id.strip()) not in places:
                raise ValueError(f"{site_id!r} is not in sites.csv")
            return places[site_id]

        return self._parse("site_id", place).astype(np.int64)

    def intervals(self) -> NDArray[np.int64]:
        column = self.columns["time"]
        if pa.types.is_timestamp(column.type) and not column.null_count:
            ticks = column.cast(pa.int64()).to_numpy()
            intervals, rest = np.divmod(ticks, INTERVAL_S * _TICKS_PER_S[column.type.unit])
            self.reject(rest != 0, "time", "the time is not the start of a 15-minute interval")
        else:
            intervals = self._parse("time", cells.interval)
        self.reject((intervals < 0) | (intervals > _LAST_INTERVAL), "time", "the year is not 1970 to 9998")
        return np.asarray(intervals, np.int64)

    def readings(self, name: str) -> Floats:
        column = self.columns[name]
        if not (pa.types.is_floating(column.type) or pa.types.is_integer(column.type)):
            return self._parse(name, _reading)
        values = np.asarray(column.to_numpy(zero_copy_only=False), np.float64)
        self.reject(np.isinf(values), name, "the reading is infinite; a missing one is NaN")
        return values

    def _parse(self, name: str, parse: Callable[[str], float]) -> Floats:
        """Parses each distinct value once, as text. A null is the empty text."""
        try:
            encoded = self.columns[name].cast(pa.string()).fill_null("").dictionary_encode()
        except pa.ArrowException:
            problem = f"values of type {self.columns[name].type} can't be used here"
            raise bad_cell(self.path, self.first_row, name, problem) from None
        codes = encoded.indices.to_numpy()
        values = np.empty(len(encoded.dictionary))
        for code, text in enumerate(encoded.dictionary.to_pylist()):
            try:
                values[code] = parse(text)
            except ValueError as error:
                self.reject(codes == code, name, error)
        return np.asarray(values[codes])


def _batches(path: Path, columns: list[str]) -> Iterator[_Batch]:
    first_row = 1
    try:
        with pq.ParquetFile(path, pre_buffer=False) as file:
            cells.require_columns(str(path), file.schema_arrow.names, COLUMNS)
            for batch in file.iter_batches(BATCH_ROWS, columns=columns):
                yield _Batch(path, first_row, batch)
                first_row += len(batch)
    except (OSError, UnicodeDecodeError, pa.ArrowException) as error:
        raise BadInput(f"{path}: can't be read as Parquet ({' '.join(str(error).split())})") from None


def _reading(text: str) -> float:
    return math.nan if text.lower() in ("", "nan") else cells.finite(text)


def _repeats(values: NDArray[np.int64]) -> NDArray[np.bool_]:
    """Which values have come before."""
    order = np.argsort(values, kind="stable")
    repeats = np.zeros(len(values), bool)
    repeats[order[1:][np.diff(values[order]) == 0]] = True
    return repeats
