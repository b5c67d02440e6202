"""A meter's file with a row for each time: which columns hold what, and in which unit.

What the options don't say is worked out from the columns' names. Where that could go two ways, the file is
refused, and the message names the option that settles it.
"""

import contextlib
import math
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from datetime import datetime, timedelta, tzinfo
from itertools import islice, pairwise

from lowmere.farm.meter_files.names import (
    OTHER_WORDS,
    QUANTITY_WORDS,
    TIME_WORDS,
    is_plain,
    named_unit,
    named_zone,
    names_demand,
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
    is_total,
    net_of_grid,
    reading,
    unreadable,
)
from lowmere.farm.meter_files.unread import columns_with_figures, misread, missed_flow
from lowmere.runtime.tables.table import Table, column_key, is_row_of_units
from lowmere.runtime.tables.times import TimeReader, zone_named

_CLOCK = re.compile("[0-9]{1,2}:[0-9]{2}(:[0-9]{2})?( ?[AaPp][Mm])?")
_MIDNIGHT = re.compile("[ T]0?0:00(:00)?$")
SAMPLE_ROWS = 2000  # that are searched for signs of a misread


def likeness(names: Sequence[str], options: ImportOptions) -> int:
    """How much a line is like the columns' names, and not a title above them."""
    given = {column_key(name) for name in (options.time_column, *options.demand_columns) if name}
    words = [words_of(name) for name in names]
    has_time = any(each & TIME_WORDS for each in words)
    has_figure = any(each & set(UNITS).union(*QUANTITY_WORDS.values()) for each in words)
    is_whole = all(len(name) < 50 for name in names) and len(names) > 1
    return 4 * len(given & set(map(column_key, names))) + is_whole * (1 + has_time + has_figure)


def read_columns(table: Table, options: ImportOptions) -> MeterRows:
    """The table's rows. Raises BadMeterFile."""
    sample = [cells for _, cells in islice(table.rows(), SAMPLE_ROWS)]
    names, has_units_row = _with_units(table.header, sample[0] if sample else [])
    sample = sample[has_units_row:]
    times = _time_columns(table.header, sample[0] if sample else [], options.time_column)
    found = _quantity_columns(table.header, times, options)
    _refuse_wild_guess(table.header, found, options)
    units = _units(names, [column for columns in found.values() for column in columns], options.unit)
    main = found.get("demand") or found["import"]
    solar = found.get("solar", []) + found.get("export", [])
    if len({units[column] for column in main + solar * ("import" in found)}) > 1:
        raise BadMeterFile(f"the columns {listed([names[each] for each in units])} must have one unit")
    stated_zone, given_zone = _stated_zone(table, names, times, has_units_row), zone_named(options.timezone)
    rows = MeterRows(
        (units[main[0]], units[(solar or main)[0]]),
        bool(solar),
        _is_stamped_at_end(table.header[times[-1]], options.stamped_at_end),
        stated_zone or given_zone,
    )
    rows.is_demand_stated, rows.taken_for_import = "demand" in found, _taken_for_import(names, found)
    ends = [] if rows.stamped_at_end else _end_columns(table.header, sample[0] if sample else [], times)
    unread = [column for column, name in enumerate(names) if column not in {*times, *ends, *units}]
    rows.ignored = [names[column] for column in unread if names[column].strip()]
    doubts = {column: doubt for column in unread if (doubt := missed_flow(names[column], found))}
    in_use = sorted(columns_with_figures((cells for _, cells in table.rows()), doubts))
    rows.doubt = (
        doubts[in_use[0]] if in_use else misread(table, names, sample, main, {*times, *units}, units[main[0]])
    )
    if found.keys() == {"demand", "solar"} and words_of(names[main[0]]) & QUANTITY_WORDS["import"]:
        rows.doubt = rows.doubt or (
            f"`{names[main[0]]}` may be net of `{names[solar[0]]}`, which would then count twice; give a "
            "column with all that the farm used, or add one for export"
        )
    ends_its_date = rows.stamped_at_end and _has_midnight_under_the_day_before(sample, times)

    def body() -> Iterator[tuple[int, list[str]]]:
        return islice(table.rows(), has_units_row, None)

    def stamp(cells: list[str], columns: list[int] = times) -> str:
        text = " ".join([cells[column] for column in columns])
        return _MIDNIGHT.sub(" 24:00", text) if ends_its_date else text

    needs_every_part = len(main) > 1 and not _take_turns((cells for _, cells in body()), main)

    def total(quantity: str, number: int, cells: list[str]) -> float:
        parts = {column: reading(table, cells[column], units[column]) for column in found[quantity]}
        for column in parts.keys() & solar:
            rows.note_flow(quantity, number, parts[column], column)
        is_lost = any(cells[column].lower() in LOST for column in main + found.get("export", []))
        is_needed = needs_every_part and found[quantity] is main
        figures = [each for each in parts.values() if each == each or is_needed]
        return sum(figures) if figures and not is_lost else math.nan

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
            if is_total(cells, stamp(cells)):
                continue
            hint = "; --time-format takes other forms" * bool(
                re.search("is not a time|month first", str(error))
            )
            raise unreadable(f"row {number}", error, hint) from None
    _refuse_other_zone(rows, stated_zone, given_zone)
    return rows


def _taken_for_import(names: list[str], found: dict[str, list[int]]) -> tuple[str, str] | None:
    """The names of a column that is the import only because export is beside it, and of that export."""
    if found.keys() != {"import", "export"}:
        return None
    name, export = names[found["import"][0]], names[found["export"][0]]
    return None if words_of(name) & QUANTITY_WORDS["import"] else (name, export)


def _take_turns(rows: Iterable[list[str]], columns: list[int]) -> bool:
    """Whether each column is often the only one with a figure and they seldom meet, as with day and night."""
    used, alone, met = Counter[int](), Counter[int](), 0
    for cells in rows:
        used.update(found := columns_with_figures([cells], columns))
        alone.update(found if len(found) == 1 else ())
        met += len(found) > 1
    return met <= OFTEN * alone.total() and all(alone[each] >= OFTEN * used[each] for each in columns)


def _refuse_wild_guess(header: list[str], found: dict[str, list[int]], options: ImportOptions) -> None:
    given = {
        "demand": options.demand_columns,
        "import": options.demand_columns,
        "solar": options.solar_column,
    }
    for quantity, (column, *_) in found.items():
        if not (given.get(quantity) or is_plain(header[column], quantity)):
            raise BadMeterFile(
                f"`{header[column]}` may not be the farm's {quantity}; say what to read with "
                f"--demand-column, and --solar-column if there is any. The header has {listed(header)}"
            )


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


def listed(names: Sequence[str]) -> str:
    """Columns' names, for a message."""
    return ", ".join(names[:30])[:300] or "none"


def _with_units(header: list[str], first: list[str]) -> tuple[list[str], bool]:
    """The columns' names, each with its unit if the first row holds those, and whether it does."""
    if first and is_row_of_units(first):
        return [f"{name} {cell}" for name, cell in zip(header, first, strict=True)], True
    return header, False


def _column_named(header: Sequence[str], name: str) -> int:
    found = [index for index, each in enumerate(header) if column_key(each) == column_key(name)]
    if len(found) != 1:
        raise BadMeterFile(f"the header must name one column `{name}`, but has {listed(header)}")
    return found[0]


def _time_columns(header: list[str], first: list[str], given: str | None) -> list[int]:
    """The column of times; or two, if the date and the time of day are apart."""
    found = [index for index, name in enumerate(header) if words_of(name) & TIME_WORDS]
    found = [index for index in found if not words_of(header[index]) & {"zone", *UNITS}]
    if any("start" in words_of(header[index]) for index in found):
        found = [index for index in found if "end" not in words_of(header[index])]
    clocks = [index for index in found if first and _CLOCK.fullmatch(first[index])]
    dates = [index for index in found if index not in clocks]
    if given or "time" in map(column_key, header):
        column = _column_named(header, given or "time")
        if first and _CLOCK.fullmatch(first[column]):
            clocks = [column]
        else:
            dates, clocks = [column], [] if first and re.search(":|^[0-9]{10,}$", first[column]) else clocks
    if len(dates) != 1 or len(clocks) > 1:
        raise BadMeterFile(f"give the column of times with --time-column; the header has {listed(header)}")
    return dates + clocks


def _end_columns(header: list[str], first: list[str], times: list[int]) -> list[int]:
    """The columns that give the end of a row whose start is in `times`; none if it has no clear end."""
    found = [n for n, name in enumerate(header) if words_of(name) & TIME_WORDS >= {"end"} and n not in times]
    found = [n for n in found if first and not words_of(header[n]) & {*UNITS, "reading", "read"}]
    clocks = [n for n in found if _CLOCK.fullmatch(first[n])]
    dates = [n for n in found if n not in clocks] or times[:-1]
    return dates + clocks if found and len(dates) == 1 and len(clocks) == len(times) - 1 else []


def _is_stamped_at_end(column: str, given: bool | None) -> bool:
    named = [word == "end" for word in words_of(column) & {"start", "end"}]
    if len(named) == 1 and given not in (None, named[0]):
        raise UnfitOption(
            f"--stamp gives one end of a row, but the name `{column}` gives the other", "--stamp"
        )
    return named == [True] if given is None else given


def _quantity_columns(header: list[str], times: list[int], options: ImportOptions) -> dict[str, list[int]]:
    """The columns to read: demand and perhaps solar; or else import, and perhaps export and solar."""
    keys = [column_key(name) for name in header]

    given = options.demand_columns or (["demand_kw"] if "demand_kw" in keys else [])
    chosen = [_column_named(header, name) for name in given]
    is_demand = all(names_demand(header[column]) for column in chosen)
    is_import = all(words_of(header[column]) & QUANTITY_WORDS["import"] for column in chosen)

    def find(quantity: str) -> dict[str, list[int]]:
        found = [
            index
            for index, words in enumerate(map(words_of, header))
            if words & QUANTITY_WORDS[quantity] and not words & OTHER_WORDS and index not in times + chosen
        ]
        are_arrays = quantity == "solar" and _are_numbered([keys[index] for index in found])
        if len(found) > 1 and not are_arrays:
            option = "--solar-column" if quantity == "solar" else "--demand-column"
            names = listed([header[index] for index in found])
            raise BadMeterFile(f"the columns {names} could each be the {quantity}; choose with {option}")
        return {quantity: found} if found else {}

    def find_plain(quantity: str) -> dict[str, list[int]]:
        """What is unclear beside a chosen column stays unread, and `missed_flow` then asks about it."""
        with contextlib.suppress(BadMeterFile):
            names = [header[column] for column in find(quantity).get(quantity, ())]
            if all(is_plain(name, quantity) and named_unit(name) for name in names):
                return find(quantity)
        return {}

    if solar_column := options.solar_column or ("solar_kw" if "solar_kw" in keys else None):
        solar = {"solar": [_column_named(header, solar_column)]}
    elif given:  # A column whose name does not say that it is demand may be net of the sun.
        solar = find_plain("solar") if is_demand else {}
    else:
        solar = find("solar")
    if given:
        exports = {} if solar and not is_import else find_plain("export")
        return {"import" if exports else "demand": chosen} | solar | exports
    demand, imports, exports = find("demand"), find("import"), find("export")
    if demand and (solar or not exports) and demand["demand"] != solar.get("solar"):
        return demand | solar
    if not imports and not (demand and exports):
        raise BadMeterFile(
            f"no column is named like demand_kw, so give --demand-column; the header has {listed(header)}"
        )
    if solar and not exports:
        raise BadMeterFile("it has import and solar, but no export, so the farm's demand can't be worked out")
    # Beside an export, a supplier's "consumption" is what was imported.
    return (imports or {"import": demand["demand"]}) | exports | solar


def _are_numbered(keys: list[str]) -> bool:
    """Whether names differ only by their numbers, as those of one farm's solar arrays do."""
    return (
        len(set(keys)) == len(keys)
        and len({re.sub("(?<![0-9])[0-9](?![0-9]|_?min)", "0", key) for key in keys}) == 1
    )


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
