"""Reading a meter's file that has a row for each time: its units, its zone, and its rows."""

import contextlib
import math
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from datetime import datetime, timedelta, tzinfo
from itertools import islice, pairwise

from lowmere.farm.meter_files.choosing import Columns, end_columns, listed, quantity_columns, time_columns
from lowmere.farm.meter_files.names import (
    QUANTITY_WORDS,
    TIME_WORDS,
    is_plain_time,
    named_sides,
    named_unit,
    named_zone,
    words_of,
)
from lowmere.farm.meter_files.rows import (
    LOST,
    OFTEN,
    UNITS,
    BadMeterFile,
    ImportOptions,
    MeterRows,
    UnfitOption,
    net_of_grid,
    reading,
    unreadable,
)
from lowmere.farm.meter_files.unread import columns_with_figures, misread, missed_flow
from lowmere.runtime.tables.table import Table, column_key, is_row_of_units
from lowmere.runtime.tables.times import TimeReader, zone_named

_MIDNIGHT = re.compile("[ T]0?0:00(:00)?$")
SAMPLE_ROWS = 2000  # that are searched for signs of a misread


def likeness(names: Sequence[str], options: ImportOptions) -> int:
    """How much a line is like the columns' names, and not a title above them."""
    given = {column_key(name) for _, name in options.columns() if not name.isdigit()}
    words = [words_of(name) for name in names]
    has_time = any(each & TIME_WORDS for each in words)
    has_figure = any(each & set(UNITS).union(*QUANTITY_WORDS.values()) for each in words)
    is_whole = all(len(name) < 50 for name in names) and len(names) > 1
    is_full = all(name[:1] and not name[0].isdigit() for name in names[:3])
    return 8 * len(given & set(map(column_key, names))) + is_whole * (
        2 * (1 + has_time + has_figure) + is_full
    )


def read_columns(table: Table, options: ImportOptions) -> MeterRows:
    """The table's rows. Raises BadMeterFile."""
    sample = [cells for _, cells in islice(table.rows(), SAMPLE_ROWS)]
    names, has_units_row = _with_units(table.header, sample[0] if sample else [])
    sample = sample[has_units_row:]
    first = sample[0] if sample else []

    def body() -> Iterator[tuple[int, list[str]]]:
        return islice(table.rows(), has_units_row, None)

    def is_used(column: int) -> bool:
        return bool(columns_with_figures((cells for _, cells in body()), [column]))

    times = time_columns(table.header, first, options.time_columns)
    found = quantity_columns(table.header, times, options, is_used)
    units = _units(names, [column for columns in found.values() for column in columns], options.unit)
    main = found.get("demand") or found["import"]
    solar = found.get("solar", []) + found.get("export", [])
    if len({units[column] for column in main + solar * ("import" in found)}) > 1:
        raise BadMeterFile(f"the columns {listed([names[each] for each in units])} must have one unit")
    stated_zone, given_zone = _stated_zone(table, names, times, has_units_row), zone_named(options.timezone)
    at_end = _is_stamped_at_end(table.header, sample, times, options.stamped_at_end)
    rows = MeterRows(
        (units[main[0]], units[(solar or main)[0]]), bool(solar), bool(at_end), stated_zone or given_zone
    )
    rows.is_stamp_assumed = at_end is None
    rows.unclear_times = [names[each] for each in times if not is_plain_time(names[each])]
    ends = [] if at_end else end_columns(table.header, first, times)
    unread = [column for column, name in enumerate(names) if column not in {*times, *ends, *units}]
    rows.ignored = [names[column] for column in unread if names[column].strip()]
    doubts = {column: doubt for column in unread if (doubt := missed_flow(names[column], found))}
    in_use = sorted(columns_with_figures((cells for _, cells in table.rows()), doubts))
    rows.doubt = (
        doubts[in_use[0]] if in_use else misread(table, names, sample, main, {*times, *units}, units[main[0]])
    )
    rows.doubt = rows.doubt or _lacks_export(names, found, is_used)
    ends_its_date = rows.stamped_at_end and _has_midnight_under_the_day_before(sample, times)

    def stamp(cells: list[str], columns: list[int] = times) -> str:
        text = " ".join([cells[column] for column in columns])
        return _MIDNIGHT.sub(" 24:00", text) if ends_its_date else text

    needs_every_part = len(main) > 1 and not _take_turns((cells for _, cells in body()), main)
    total = _adder(table, rows, found, units, needs_every_part)
    time_of = TimeReader(lambda: (stamp(cells) for _, cells in body()), options.time_format)
    for number, cells in body():
        try:
            time, sun = time_of(stamp(cells)), total("solar", number, cells) if "solar" in found else None
            if ends:
                with contextlib.suppress(ValueError):  # An end that can't be read contradicts nothing.
                    end = time_of(stamp(cells, ends))
                    rows.state_length(number, time, end + timedelta(days=end < time - timedelta(hours=12)))
            if "import" in found:
                exported = total("export", number, cells) if "export" in found else 0.0
                rows.add(number, time, *net_of_grid(total("import", number, cells), exported, sun))
            else:
                rows.add(number, time, total("demand", number, cells), sun or 0.0)
        except ValueError as error:
            if table.is_series_total(number, cells, stamp(cells)):
                continue
            hint = "; --time-format takes other forms" * bool(
                re.search("is not a time|month first", str(error))
            )
            raise unreadable(f"row {number}", error, hint) from None
    _refuse_other_zone(rows, stated_zone, given_zone)
    return rows


def _adder(
    table: Table, rows: MeterRows, found: Columns, units: dict[int, str], needs_every_part: bool
) -> Callable[[str, int, list[str]], float]:
    """A function that adds up a quantity's columns in one numbered row, and notes each in `rows`."""
    main = found.get("demand") or found["import"]
    metered = main + found.get("export", [])

    def total(quantity: str, number: int, cells: list[str]) -> float:
        figures = []
        for column in found[quantity]:
            figure = reading(table, cells[column], units[column])
            rows.note_flow(quantity, number, figure, column)
            if figure == figure or (needs_every_part and found[quantity] is main):
                figures.append(figure)
        for column in metered:
            if cells[column].lower() in LOST:
                return math.nan
        return sum(figures) if figures else math.nan

    return total


def _lacks_export(names: list[str], found: Columns, is_used: Callable[[int], bool]) -> str:
    """A sentence if there is an import and solar, but nothing to say how much of that solar was used."""
    if "solar" not in found or "export" in found or not any(map(is_used, found["solar"])):
        return ""
    name, solar = names[(found.get("import") or found["demand"])[0]], names[found["solar"][0]]
    if "import" in found:
        return f"it has import and solar, but no export, so all of `{solar}` would count as used on the farm"
    if not words_of(name) & QUANTITY_WORDS["import"]:
        return ""
    return f"`{name}` may be net of `{solar}`, which would then count twice; give it with --import-column"


def _take_turns(rows: Iterable[list[str]], columns: list[int]) -> bool:
    """Whether each column is often the only one with a figure and they seldom meet, as with day and night."""
    used, alone, met = Counter[int](), Counter[int](), 0
    for cells in rows:
        used.update(found := columns_with_figures([cells], columns))
        alone.update(found if len(found) == 1 else ())
        met += len(found) > 1
    return met <= OFTEN * alone.total() and all(alone[each] >= OFTEN * used[each] for each in columns)


def _stated_zone(table: Table, names: list[str], times: list[int], has_units_row: bool) -> tzinfo | None:
    """The offset in the name of a column of times, or in every cell of a column of zones."""
    texts = [names[column] for column in reversed(times)]
    for column, name in enumerate(table.header):
        if column_key(name) in ("time_zone", "timezone", "tz"):
            found = {cells[column] for _, cells in islice(table.rows(), has_units_row, None)} - {""}
            texts += found if len(found) == 1 else []
    return next(filter(None, map(named_zone, texts)), None)


def _refuse_other_zone(rows: MeterRows, stated: tzinfo | None, given: tzinfo | None) -> None:
    if not (stated and given):
        return
    if any(datetime.fromtimestamp(s, given).utcoffset() != stated.utcoffset(None) for s in rows.values[1::5]):
        raise UnfitOption(
            f"--timezone is {given}, but the name of a column, or its cells, give {stated}; drop it, or "
            "rename that column if the times are local",
            "--timezone",
        )


def _has_midnight_under_the_day_before(sample: list[list[str]], times: list[int]) -> bool:
    """Whether 00:00 is next to 23:xx of its own date, as where a row has a date and an end time."""
    stamps = (" ".join(cells[column] for column in times) for cells in sample)
    return any(
        (found := _MIDNIGHT.search(early)) and late.startswith(f"{early[: found.start() + 1]}23:")
        for early, late in map(sorted, pairwise(stamps))
    )


def _with_units(header: list[str], first: list[str]) -> tuple[list[str], bool]:
    """The columns' names, each with its unit if the first row holds those, and whether it does."""
    if first and is_row_of_units(first):
        return [f"{name} {cell}" for name, cell in zip(header, first, strict=True)], True
    return header, False


def _is_stamped_at_end(
    header: list[str], sample: list[list[str]], times: list[int], given: bool | None
) -> bool | None:
    """Whether each row's time is its end: as given, or named, or shown by another column. None if unknown."""
    name = header[times[-1]]
    if len(sides := named_sides(name) or named_sides(header[times[0]])) == 1:
        if given not in (None, is_end := sides == {"end"}):
            raise UnfitOption(
                f"--stamp gives one end of a row, but the name `{name}` gives the other", "--stamp"
            )
        return is_end
    if given is not None or len(sample) < 3:
        return given
    # Where each row ends as the next starts, one column repeats another a row later, or earlier.
    ours = [cells[times[-1]] for cells in sample]
    for column in set(range(len(header))) - set(times):
        theirs = [cells[column] for cells in sample]
        for early, late in (ours, theirs), (theirs, ours):
            if 2 * sum(map(str.__eq__, early[1:], late)) > len(sample) and ours != theirs:
                return _is_oldest_first(ours) == (late is ours)
    return None


def _is_oldest_first(stamps: list[str]) -> bool:
    """Whether most times, in whatever form, have higher figures than the one before."""
    figures = [list(map(int, re.findall("[0-9]{1,20}", stamp))) for stamp in stamps]
    return 2 * sum(early < late for early, late in pairwise(figures)) >= len(stamps) - 1


def _units(names: list[str], columns: list[int], given: str | None) -> dict[int, str]:
    """Each column's unit: the one in its name, or else the one given."""
    units = {column: named_unit(names[column]) or (given or "").lower() for column in columns}
    for column, unit in units.items():
        if unit not in UNITS:
            raise BadMeterFile(f"give the unit of `{names[column]}` with --unit: kW, kWh, W or Wh")
    if given and given.lower() not in units.values():
        name = names[columns[0]]
        raise UnfitOption(
            f"--unit is {given}, but the name `{name}` gives another; drop it, or rename that", "--unit"
        )
    return units
