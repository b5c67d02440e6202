"""A meter's CSV history, as quarter-hour means. Anything doubtful is refused, naming the row."""

import csv
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime
from itertools import groupby, pairwise
from pathlib import Path
from typing import NamedTuple
from zoneinfo import ZoneInfo

from lowmere.battery.readings import MAX_READING_KW
from lowmere.clock import INTERVAL_S
from lowmere.errors import UserError
from lowmere.farm.logbook import ENOUGH_S, Readings

LONGEST_STEP_S = 3600
CHANGED_STEP_ROWS = 8  # so many rows, evenly but differently spaced, are a new step and not a run of gaps
_UNITS = ("kw", "kwh", "w", "wh")
_GAPS = ("", "-", "nan", "na", "n/a", "null")


class Layout(NamedTuple):
    time_column: str = "time"
    demand_column: str = "demand_kw"
    solar_column: str | None = None  # solar_kw if there is one
    unit: str | None = None  # by default, from each column's name
    timezone: str | None = None  # of times that have no offset
    time_format: str | None = None  # as for strptime; by default ISO 8601
    stamped_at_end: bool = False


class MeterFile(NamedTuple):
    readings: Readings
    step_s: float
    has_solar: bool


class _Row(NamedTuple):
    number: int
    time: datetime
    values: list[float]  # demand, and solar if there is a column for it; NaN in a gap


class _Bad(Exception):
    pass


def read_meter_file(path: Path, layout: Layout) -> MeterFile:
    try:
        lines = path.read_text("utf-8-sig", errors="replace").splitlines() or [""]
        table = csv.reader(lines, delimiter=max(",;\t", key=lines[0].count))
        header = [name.strip() for name in next(table)]
        solar = layout.solar_column or ("solar_kw" if "solar_kw" in header else None)
        names = [layout.demand_column, *([solar] if solar else [])]
        columns = [_column(header, name) for name in (layout.time_column, *names)]
        units = [_unit(name, layout.unit) for name in names]
        rows = [
            _row(table.line_num, cells, len(header), columns, layout, table.dialect.delimiter)
            for cells in table
            if "".join(cells).strip()
        ]
        placed = sorted(_placed(rows, layout.timezone), key=lambda each: each[0])
        step_s = _step_s(placed)
        return MeterFile(_means(placed, step_s, units, layout.stamped_at_end), step_s, bool(solar))
    except (OSError, csv.Error, _Bad) as error:
        raise UserError(f"{path}: {error}; nothing was imported") from None


def _column(header: list[str], name: str) -> int:
    if header.count(name) != 1:
        raise _Bad(
            f"the first row must name one column `{name}`, but has {', '.join(header)[:300] or 'none'}"
        )
    return header.index(name)


def _unit(column: str, given: str | None) -> str:
    named = [word for word in re.findall("[a-z]+", column.lower()) if word in _UNITS]
    unit = given.lower() if given else named[0] if len(named) == 1 else None
    if unit not in _UNITS:
        raise _Bad(f"give the unit of `{column}` with --unit: kW, kWh, W or Wh")
    return unit


def _row(
    number: int, cells: list[str], width: int, columns: list[int], layout: Layout, delimiter: str
) -> _Row:
    if len(cells) <= max(columns) or "".join(cells[width:]).strip():
        raise _Bad(f"row {number} has {len(cells)} cells, and the first row {width}")
    stamp, *texts = (cells[column].strip() for column in columns)
    try:
        form = layout.time_format
        time = datetime.strptime(stamp, form) if form else datetime.fromisoformat(stamp)
    except (ValueError, re.error):
        wanted = layout.time_format or "2026-10-25T17:30; --time-format takes others"
        raise _Bad(f"row {number}: {stamp!r} is not a time like {wanted}") from None
    if not 1971 <= time.year < 3000:
        raise _Bad(f"row {number}: {stamp!r} is in the year {time.year}")
    return _Row(number, time, [_number(number, text, delimiter) for text in texts])


def _number(row: int, text: str, delimiter: str) -> float:
    try:
        decimal = text.replace(",", ".") if delimiter == ";" else text
        return math.nan if text.lower() in _GAPS else float(decimal)
    except ValueError:
        raise _Bad(f"row {row}: {text!r} is not a number; leave the cell empty for a gap") from None


def _placed(rows: list[_Row], timezone: str | None) -> Iterator[tuple[float, _Row]]:
    """Each row with its Unix time. When the clocks go back, the order of rows tells the two hours apart."""
    try:
        zone = ZoneInfo(timezone) if timezone else None
    except (KeyError, ValueError, OSError):
        raise _Bad(f"--timezone {timezone} is unknown; one that is known is Europe/Dublin") from None
    if rows and rows[0].time.replace(tzinfo=None) > rows[-1].time.replace(tzinfo=None):
        rows = rows[::-1]
    last_s = -math.inf
    for row in rows:
        if row.time.tzinfo:
            last_s = row.time.timestamp()
        elif not zone:
            raise _Bad(
                f"row {row.number}: {row.time} has no offset, so give --timezone (UTC, Europe/Dublin...)"
            )
        else:
            first, second = (row.time.replace(tzinfo=zone, fold=fold).astimezone(UTC) for fold in (0, 1))
            if first > second:  # The clocks skipped this time. Some meters fill it with blanks or zeros.
                if any(value > 0 for value in row.values):
                    raise _Bad(
                        f"row {row.number}: the clocks skipped {row.time} in {zone}; is the file in UTC?"
                    )
                continue
            last_s = (first if first.timestamp() > last_s else second).timestamp()
        yield last_s, row


def _step_s(placed: list[tuple[float, _Row]]) -> float:
    steps = [(late_s - early_s, early, late) for (early_s, early), (late_s, late) in pairwise(placed)]
    if not steps:
        raise _Bad("it needs at least two rows of readings")
    [(step_s, _)] = Counter(seconds for seconds, _, _ in steps).most_common(1)
    for seconds, run in groupby(steps, lambda step: step[0]):
        (_, early, late), *others = run
        if seconds == 0:
            raise _Bad(f"rows {early.number} and {late.number} are both for {late.time}")
        if seconds < step_s or (seconds > step_s and len(others) >= CHANGED_STEP_ROWS):
            raise _Bad(
                f"row {late.number} is {seconds / 60:g} minutes after row {early.number}, but most are "
                f"{step_s / 60:g} apart; a file must keep to one step"
            )
    if step_s > LONGEST_STEP_S:
        raise _Bad(f"its rows are {step_s / 60:g} minutes apart, and more than 60 is too coarse")
    return step_s


def _means(
    placed: list[tuple[float, _Row]], step_s: float, units: list[str], stamped_at_end: bool
) -> Readings:
    scales = [(1 if unit[0] == "k" else 1e-3) * (3600 / step_s if unit[-1] == "h" else 1) for unit in units]
    parts = defaultdict(list)
    for time_s, row in placed:
        demand_kw, solar_kw, *_ = (
            *(value * scale for value, scale in zip(row.values, scales, strict=True)),
            0.0,
        )
        if math.isnan(demand_kw) or math.isnan(solar_kw):
            continue
        if demand_kw < 0:
            raise _Bad(
                f"row {row.number}: demand is below zero; it must be all that the farm used, sun included"
            )
        if (most_kw := max(demand_kw, abs(solar_kw))) > MAX_READING_KW:
            raise _Bad(f"row {row.number}: no farm has {most_kw:g} kW; is the unit right?")
        start_s = time_s - step_s * stamped_at_end
        for interval in range(int(start_s // INTERVAL_S), math.ceil((start_s + step_s) / INTERVAL_S)):
            seconds = min(start_s + step_s, (interval + 1) * INTERVAL_S) - max(start_s, interval * INTERVAL_S)
            parts[interval].append((seconds, seconds * demand_kw, seconds * solar_kw))
    sums = {interval: [sum(column) for column in zip(*each, strict=True)] for interval, each in parts.items()}
    return {
        interval: (demand / seconds, solar / seconds)
        for interval, (seconds, demand, solar) in sums.items()
        if seconds >= ENOUGH_S
    }
