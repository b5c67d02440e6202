"""A meter's CSV history, as quarter-hour means. Anything doubtful is refused, naming the row."""

import codecs
import csv
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from itertools import groupby, pairwise
from pathlib import Path
from statistics import fmean, median
from typing import NamedTuple
from zoneinfo import ZoneInfo

from lowmere.core.grid.history import MAX_READING_KW
from lowmere.errors import UserError
from lowmere.farm.database import ENOUGH_S, Readings
from lowmere.runtime.clock import INTERVAL_S

HOUR_S = LONGEST_STEP_S = 3600
CHANGED_STEP_ROWS = 8  # so many rows, evenly but differently spaced, are a new step and not a run of gaps
LONGEST_PREAMBLE = 30  # lines before the columns' names
JITTER_S = 5  # a time this near to a whole minute is meant for it
REGISTER_ROWS = 24  # fewer are too few to tell a running total
# Real use falls about as often as it rises. A total falls only when it is reset: daily, or every hour.
RISES_PER_RESET = 4
LEAST_MEAN = 1e-4  # of the highest likely demand. A mean below it has lost a factor of a thousand.
STANDBY_KW = 1.0  # that a solar inverter may draw at night
_UNITS = ("kw", "kwh", "w", "wh")
# Not the start of `kW h`, `kW-h` or `w/o`.
_NAMED_UNIT = re.compile(r"(?<![a-z])k?wh?(?![a-z]|[^a-z0-9]+(?:h|hrs?|hours?)(?![a-z])|/ *[a-z])")
_GAPS = ("", "-", "nan", "na", "n/a", "null")


class FileLayout(NamedTuple):
    """How a meter's CSV file is laid out, as the options of `lowmere farm import` give it."""

    time_column: str = "time"
    demand_column: str = "demand_kw"
    solar_column: str | None = None  # solar_kw if there is one
    unit: str | None = None  # of the columns whose names don't say
    timezone: str | None = None  # of times that have no offset
    time_format: str | None = None  # as for strptime; by default ISO 8601
    stamped_at_end: bool = False


class MeterFile(NamedTuple):
    """A file's quarter-hour means, and the time between its rows."""

    readings: Readings
    step_s: float
    has_solar: bool


class _Row(NamedTuple):
    number: int
    time: datetime
    values: list[float]  # demand, and solar if there is a column for it; NaN in a gap


class _Bad(Exception):
    pass


def read_meter_file(path: Path, layout: FileLayout, peak_kw: float) -> MeterFile:
    """The readings in a CSV file. Raises UserError for anything doubtful, such as a row above `peak_kw`."""
    try:
        header, delimiter, body = _table(_lines(path), layout.time_column)
        solar = layout.solar_column or ("solar_kw" if "solar_kw" in map(str.lower, header) else None)
        names = [layout.demand_column, *([solar] if solar else [])]
        columns = [_column(header, name) for name in (layout.time_column, *names)]
        units = _units(names, layout.unit)
        rows = [_row(number, cells, len(header), columns, layout, delimiter, units) for number, cells in body]
        placed = _steadied(sorted(_placed(rows, layout.timezone), key=lambda each: each[0]))
        step_s = _step_s(placed)
        for index, name in enumerate(names):
            _refuse_register(name, [(time_s, row.values[index]) for time_s, row in placed])
        readings = _means(placed, step_s, units, layout.stamped_at_end, peak_kw)
        _refuse_unlikely(readings, peak_kw)
        return MeterFile(readings, step_s, bool(solar))
    except (OSError, csv.Error, _Bad) as error:
        raise UserError(f"{path}: {error}; nothing was imported") from None


def _lines(path: Path) -> list[str]:
    data = path.read_bytes()
    is_wide = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
    text = data.decode("utf-16" if is_wide else "utf-8-sig", errors="replace")
    if "\0" in text:
        raise _Bad("it is not plain text; save it as CSV in UTF-8")
    return text.splitlines() or [""]


def _table(lines: list[str], time_column: str) -> tuple[list[str], str, list[tuple[int, list[str]]]]:
    """The columns' names, the delimiter, and the numbered rows. Lines before the names are passed over."""

    def delimiter_of(line: str) -> str:
        return max(",;\t", key=line.count)

    def names_in(line: str) -> list[str]:
        return [name.strip() for name in next(csv.reader([line], delimiter=delimiter_of(line)))]

    early = enumerate(lines[:LONGEST_PREAMBLE])
    first = next((index for index, line in early if time_column.lower() in names_in(line.lower())), 0)
    delimiter, numbered = delimiter_of(lines[first]), enumerate(lines[first + 1 :], first + 2)
    body = [(number, _cells(number, line, delimiter)) for number, line in numbered]
    return names_in(lines[first]), delimiter, [row for row in body if "".join(row[1]).strip()]


def _cells(number: int, line: str, delimiter: str) -> list[str]:
    """Each line is read alone, or a stray quote would swallow the rows after it."""
    try:
        return next(csv.reader([line], delimiter=delimiter, strict=True))
    except csv.Error as error:
        raise _Bad(f"row {number} has a stray quote, or is not CSV ({error})") from None


def _column(header: list[str], name: str) -> int:
    found = [index for index, each in enumerate(header) if each.lower() == name.lower()]
    if len(found) != 1:
        raise _Bad(
            f"the first row must name one column `{name}`, but has {', '.join(header)[:300] or 'none'}"
        )
    return found[0]


def _units(columns: list[str], given: str | None) -> list[str]:
    """Each column's unit: the one in its name, or else the one given."""
    found = [_NAMED_UNIT.findall(column.lower()) for column in columns]
    named = [each[0] if len(each) == 1 else None for each in found]
    units = [unit or (given or "").lower() for unit in named]
    for column, unit in zip(columns, units, strict=True):
        if unit not in _UNITS:
            raise _Bad(f"give the unit of `{column}` with --unit: kW, kWh, W or Wh")
    if given and given.lower() not in units:
        raise _Bad(
            f"--unit is {given}, but the name `{columns[0]}` gives another; drop it, or rename the column"
        )
    return units


def _row(
    number: int,
    cells: list[str],
    width: int,
    columns: list[int],
    layout: FileLayout,
    delimiter: str,
    units: list[str],
) -> _Row:
    # Between commas, a cell may be the rest of a number, which only the count of cells can show.
    is_uneven = delimiter == "," and len(cells) != width
    if len(cells) <= max(columns) or "".join(cells[width:]).strip() or is_uneven:
        raise _Bad(f"row {number} has {len(cells)} cells, and the first row {width}")
    stamp, *texts = (cells[column].strip() for column in columns)
    try:
        time = _time(stamp, layout.time_format)
    except (ValueError, OverflowError, re.error):
        wanted = layout.time_format or "2026-10-25T17:30; --time-format takes others"
        raise _Bad(f"row {number}: {stamp!r} is not a time like {wanted}") from None
    if not 1971 <= time.year < 3000:
        raise _Bad(f"row {number}: {stamp!r} is in the year {time.year}")
    values = [_number(number, text, delimiter, unit) for text, unit in zip(texts, units, strict=True)]
    return _Row(number, time, values)


def _time(stamp: str, form: str | None) -> datetime:
    if form in (None, "%s") and re.fullmatch("[0-9]{10}|[0-9]{13}", stamp):  # Unix seconds or milliseconds
        return datetime.fromtimestamp(int(stamp[:10]), UTC)
    stamp, days = re.subn(r"(?<=[ T])24(?=:00)", "00", stamp)
    return (datetime.strptime(stamp, form) if form else datetime.fromisoformat(stamp)) + timedelta(days)


def _number(row: int, text: str, delimiter: str, unit: str) -> float:
    if delimiter != "," and unit[0] == "w" and re.fullmatch("[-+]?[1-9][0-9]{0,2}[,.][0-9]{3}", text):
        raise _Bad(f"row {row}: {text!r} may be thousands or a decimal; write watts as whole numbers")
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


def _steadied(placed: list[tuple[float, _Row]]) -> list[tuple[float, _Row]]:
    steps_s = [late_s - early_s for (early_s, _), (late_s, _) in pairwise(placed)]
    if not steps_s or median(steps_s) < 60 - JITTER_S:
        return placed
    minutes = ((round(time_s / 60) * 60, time_s, row) for time_s, row in placed)
    return [
        (whole_s if abs(whole_s - time_s) <= JITTER_S else time_s, row) for whole_s, time_s, row in minutes
    ]


def _refuse_register(column: str, values: list[tuple[float, float]]) -> None:
    """`values` are with their times."""
    known = pairwise((time_s, value) for time_s, value in values if not math.isnan(value))
    rises = [(from_s, to_s, late - early) for (from_s, early), (to_s, late) in known]
    if len(rises) < REGISTER_ROWS:
        return
    gaps_s = sorted(to_s - from_s for from_s, to_s, _ in rises)  # A column may have fewer values than rows.
    step_s = min(median(gaps_s), gaps_s[REGISTER_ROWS - 1])  # That many short ones are enough to tell.
    ups = sum(rise > 0 for *_, rise in rises)
    falls = [(from_s, to_s) for from_s, to_s, rise in rises if rise < 0]
    falls_most_hours = step_s < HOUR_S and 2 * len(falls) > len(rises) * step_s / HOUR_S
    is_reset_hourly = falls_most_hours and any(  # A fall across a gap may have come at any minute in it.
        all((to_s - reset_s) % HOUR_S < to_s - from_s for from_s, to_s in falls)
        for reset_s in {to_s % HOUR_S for _, to_s in falls}
    )
    if is_reset_hourly or ups >= RISES_PER_RESET * max(len(falls), 1):
        raise _Bad(
            f"`{column}` falls seldom or only once an hour, like a meter's running total; "
            "give each row's own use"
        )


def _refuse_unlikely(readings: Readings, peak_kw: float) -> None:
    if readings and not any(demand_kw for demand_kw, _ in readings.values()):
        raise _Bad("demand is zero throughout; is it the right column?")
    if readings and 0 < (mean_kw := fmean(kw for kw, _ in readings.values())) < LEAST_MEAN * peak_kw:
        raise _Bad(
            f"the mean demand is only {mean_kw:.2g} kW. Are the unit and the commas right? If the farm does "
            "use so little, give its highest demand with --peak-kw"
        )
    solar = [solar_kw for _, solar_kw in readings.values()]
    if sum(solar) < 0 and min(solar) < -STANDBY_KW:
        raise _Bad("solar is mostly below zero; the panels' output must be positive")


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
    placed: list[tuple[float, _Row]], step_s: float, units: list[str], stamped_at_end: bool, peak_kw: float
) -> Readings:
    scales = [(1 if unit[0] == "k" else 1e-3) * (3600 / step_s if unit[-1] == "h" else 1) for unit in units]
    parts = defaultdict(list)
    for time_s, row in placed:
        demand_kw, solar_kw, *_ = (
            *(value * scale for value, scale in zip(row.values, scales, strict=True)),
            0.0,
        )
        if math.isnan(demand_kw):
            continue
        solar_kw = 0.0 if math.isnan(solar_kw) else solar_kw  # Inverters sleep at night.
        if demand_kw < 0:
            raise _Bad(
                f"row {row.number}: demand is below zero; it must be all that the farm used, sun included"
            )
        if (most_kw := max(demand_kw, abs(solar_kw))) > MAX_READING_KW:
            raise _Bad(f"row {row.number}: no farm has {most_kw:g} kW; is the unit right?")
        if most_kw > peak_kw:
            raise _Bad(
                f"row {row.number}: {most_kw:g} kW is far beyond this farm's share and battery; is the unit "
                f"right? If the farm does pass {peak_kw:g} kW, give --peak-kw"
            )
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
