"""A meter's file with a row for each time: which columns hold what, and in which unit.

What the options don't say is worked out from the columns' names. Where that could go two ways, the file is
refused, and the message names the option that settles it.
"""

import math
import re
from collections.abc import Iterator, Sequence
from datetime import UTC, tzinfo
from itertools import islice, pairwise

from lowmere.farm.meter_files.rows import (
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
from lowmere.runtime.tables.table import Table, column_key, is_row_of_units
from lowmere.runtime.tables.times import TimeReader, zone_named

_QUANTITY_WORDS = {
    "demand": {"demand", "load", "consumption", "usage", "use"},
    "solar": {"solar", "pv", "generation", "production"},
    "import": {"import", "imports", "imported"},
    "export": {"export", "exports", "exported"},
}
# A column is guessed only if its name has no other words: `Heat pump load` is not the farm's demand.
_PLAIN_WORDS = {
    *UNITS,
    *("total", "active", "real", "energy", "power", "electricity", "electric", "site", "farm", "home"),
    *("interval", "average", "avg", "mean", "meter", "metered", "value", "in", "min", "hourly", "half"),
}
_GRID_WORDS = {"grid", "from", "to", "the"}
_MORE_PLAIN_WORDS = {
    "demand": set[str](),
    "solar": {"ac", "inverter", "output", *_QUANTITY_WORDS["export"]},
    "import": _GRID_WORDS | _QUANTITY_WORDS["demand"],
    "export": _GRID_WORDS | _QUANTITY_WORDS["solar"],
}
_SYNONYMS = {
    "import": "(grid|import|imported)_(consumption|usage|use)|(consumption|usage|use)_from_(the_)?grid",
    "export": "feed_?in",
    "end": "ending|end(time|date)",
    "start": "starting|beginning|start(time|date)",
}
_OTHER_WORDS = {"price", "cost", "rate", "tariff", "reactive", "kvar", "kvarh", "self"}
_TIME_WORDS = {"time", "timestamp", "datetime", "date", "start", "end"}
# Not the start of `kW h`, `kW-h` or `w/o`.
_NAMED_UNIT = re.compile(r"(?<![a-z])k?wh?(?![a-z]|[^a-z0-9]+(?:h|hrs?|hours?)(?![a-z])|/ *[a-z])")
_CLOCK = re.compile("[0-9]{1,2}:[0-9]{2}(:[0-9]{2})?( ?[AaPp][Mm])?")
_MIDNIGHT = re.compile("[ T]0?0:00(:00)?$")
SAMPLE_ROWS = 2000  # that are searched for signs of a misread


def likeness(names: Sequence[str], options: ImportOptions) -> int:
    """How much a line is like the columns' names, and not a title above them."""
    given = {column_key(name) for name in (options.time_column, *options.demand_columns) if name}
    words = [_words(name) for name in names]
    has_time = any(each & _TIME_WORDS for each in words)
    has_figure = any(each & set(UNITS).union(*_QUANTITY_WORDS.values()) for each in words)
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
        raise BadMeterFile(f"the columns {_listed([names[each] for each in units])} must have one unit")
    rows = MeterRows(
        (units[main[0]], units[(solar or main)[0]]),
        bool(solar),
        _is_stamped_at_end(table.header[times[-1]], options.stamped_at_end),
        _zone(table.header[times[-1]], options.timezone),
    )
    rows.doubt = _misread(table, names, sample, main, {*times, *units}, units[main[0]])
    if "import" in found and any(_words(name) & {"battery", "batteries"} for name in names):
        rows.doubt = "its import and export seem to include the battery's flows, and demand must not"
    ends_its_date = rows.stamped_at_end and _has_midnight_under_the_day_before(sample, times)

    def body() -> Iterator[tuple[int, list[str]]]:
        return islice(table.rows(), has_units_row, None)

    def stamp(cells: list[str]) -> str:
        text = " ".join([cells[column] for column in times])
        return _MIDNIGHT.sub(" 24:00", text) if ends_its_date else text

    def total(quantity: str, cells: list[str]) -> float:
        parts = [reading(table, cells[column], units[column]) for column in found[quantity]]
        return parts[0] if len(parts) == 1 else sum([each for each in parts if each == each] or [math.nan])

    time_of = TimeReader(lambda: (stamp(cells) for _, cells in body()), options.time_format)
    for number, cells in body():
        try:
            sun = total("solar", cells) if "solar" in found else None
            if "import" in found:
                exported = total("export", cells) if "export" in found else 0.0
                rows.add(number, time_of(stamp(cells)), *net_of_grid(total("import", cells), exported, sun))
            else:
                rows.add(number, time_of(stamp(cells)), total("demand", cells), sun or 0.0)
        except ValueError as error:
            if is_total(cells, stamp(cells)):
                continue
            hint = "; --time-format takes other forms" * bool(
                re.search("is not a time|month first", str(error))
            )
            raise unreadable(f"row {number}", error, hint) from None
    return rows


def _words(name: str) -> set[str]:
    key = column_key(name)
    for word, others in _SYNONYMS.items():
        key = re.sub(f"(?<![^_])({others})(?![^_])", word, key)
    return set(key.split("_"))


def _is_plain(name: str, quantity: str) -> bool:
    """Whether a name says nothing but that the column holds this quantity."""
    others = _words(name) - _PLAIN_WORDS - _QUANTITY_WORDS[quantity] - _MORE_PLAIN_WORDS[quantity]
    return all(word.isdigit() for word in others)


def _refuse_wild_guess(header: list[str], found: dict[str, list[int]], options: ImportOptions) -> None:
    given = {"demand": options.demand_columns, "solar": options.solar_column}
    for quantity, (column, *_) in found.items():
        if not (given.get(quantity) or _is_plain(header[column], quantity)):
            raise BadMeterFile(
                f"`{header[column]}` may not be the farm's {quantity}; say what to read with "
                f"--demand-column, and --solar-column if there is any. The header has {_listed(header)}"
            )


def _zone(column: str, given: str | None) -> tzinfo | None:
    if "utc" not in _words(column) or re.search("[-+] ?[0-9]", column):
        return zone_named(given)
    if given and not given.upper().endswith(("UTC", "GMT")):
        raise UnfitOption(f"--timezone is {given}, but the name `{column}` gives UTC; drop it", "--timezone")
    return UTC


def _has_midnight_under_the_day_before(sample: list[list[str]], times: list[int]) -> bool:
    """Whether 00:00 is next to 23:xx of its own date, as where a row has a date and an end time."""
    stamps = (" ".join(cells[column] for column in times) for cells in sample)
    return any(
        (found := _MIDNIGHT.search(early)) and late.startswith(f"{early[: found.start() + 1]}23:")
        for early, late in map(sorted, pairwise(stamps))
    )


def _listed(names: Sequence[str]) -> str:
    return ", ".join(names[:30])[:300] or "none"


def _with_units(header: list[str], first: list[str]) -> tuple[list[str], bool]:
    """The columns' names, each with its unit if the first row holds those, and whether it does."""
    if first and is_row_of_units(first):
        return [f"{name} {cell}" for name, cell in zip(header, first, strict=True)], True
    return header, False


def _column_named(header: Sequence[str], name: str) -> int:
    found = [index for index, each in enumerate(header) if column_key(each) == column_key(name)]
    if len(found) != 1:
        raise BadMeterFile(f"the header must name one column `{name}`, but has {_listed(header)}")
    return found[0]


def _time_columns(header: list[str], first: list[str], given: str | None) -> list[int]:
    """The column of times; or two, if the date and the time of day are apart."""
    found = [index for index, name in enumerate(header) if _words(name) & _TIME_WORDS]
    found = [index for index in found if not _words(header[index]) & {"zone", *UNITS}]
    if any("start" in _words(header[index]) for index in found):
        found = [index for index in found if "end" not in _words(header[index])]
    clocks = [index for index in found if first and _CLOCK.fullmatch(first[index])]
    dates = [index for index in found if index not in clocks]
    if given or "time" in map(column_key, header):
        column = _column_named(header, given or "time")
        if first and _CLOCK.fullmatch(first[column]):
            clocks = [column]
        else:
            dates, clocks = [column], [] if first and re.search(":|^[0-9]{10,}$", first[column]) else clocks
    if len(dates) != 1 or len(clocks) > 1:
        raise BadMeterFile(f"give the column of times with --time-column; the header has {_listed(header)}")
    return dates + clocks


def _is_stamped_at_end(column: str, given: bool | None) -> bool:
    named = [word == "end" for word in _words(column) & {"start", "end"}]
    if len(named) == 1 and given not in (None, named[0]):
        raise UnfitOption(
            f"--stamp gives one end of a row, but the name `{column}` gives the other", "--stamp"
        )
    return named == [True] if given is None else given


def _quantity_columns(header: list[str], times: list[int], options: ImportOptions) -> dict[str, list[int]]:
    """The columns to read: demand and perhaps solar; or else import, and perhaps export and solar."""
    keys = [column_key(name) for name in header]

    def find(quantity: str) -> dict[str, list[int]]:
        found = [
            index
            for index, words in enumerate(map(_words, header))
            if words & _QUANTITY_WORDS[quantity] and not words & _OTHER_WORDS and index not in times
        ]
        if len(found) > 1:
            option = "--solar-column" if quantity == "solar" else "--demand-column"
            names = _listed([header[index] for index in found])
            raise BadMeterFile(f"the columns {names} could each be the {quantity}; choose with {option}")
        return {quantity: found} if found else {}

    given = options.demand_columns or (["demand_kw"] if "demand_kw" in keys else [])
    if solar_column := options.solar_column or ("solar_kw" if "solar_kw" in keys else None):
        solar = {"solar": [_column_named(header, solar_column)]}
    elif given:  # Beside a column that the user chose, which may be net of the sun, none is guessed.
        plain = [name for name in header if _named_unit(name) and _is_plain(name, "solar")]
        plain = [name for name in plain if _words(name) & _QUANTITY_WORDS["solar"]]
        is_clear = len(plain) == 1 and not options.demand_columns
        solar = {"solar": [header.index(plain[0])]} if is_clear else {}
    else:
        solar = find("solar")
    if given:
        return {"demand": [_column_named(header, name) for name in given]} | solar
    demand, imports, exports = find("demand"), find("import"), find("export")
    if demand and (solar or not exports) and demand["demand"] != solar.get("solar"):
        return demand | solar
    if not imports and not (demand and exports):
        raise BadMeterFile(
            f"no column is named like demand_kw, so give --demand-column; the header has {_listed(header)}"
        )
    if solar and not exports:
        raise BadMeterFile("it has import and solar, but no export, so the farm's demand can't be worked out")
    # Beside an export, a supplier's "consumption" is what was imported.
    return (imports or {"import": demand["demand"]}) | exports | solar


def _named_unit(name: str) -> str | None:
    found = _NAMED_UNIT.findall(name.lower())
    return found[0] if len(set(found)) == 1 else None


def _units(names: list[str], columns: list[int], given: str | None) -> dict[int, str]:
    """Each column's unit: the one in its name, or else the one given."""
    units = {column: _named_unit(names[column]) or (given or "").lower() for column in columns}
    for column, unit in units.items():
        if unit not in UNITS:
            raise BadMeterFile(f"give the unit of `{names[column]}` with --unit: kW, kWh, W or Wh")
    if given and given.lower() not in units.values():
        name = names[columns[0]]
        raise UnfitOption(
            f"--unit is {given}, but the name `{name}` gives another; drop it, or rename that", "--unit"
        )
    return units


def _misread(
    table: Table, names: list[str], sample: list[list[str]], main: list[int], used: set[int], unit: str
) -> str:
    """What an unused column shows to be wrong with the reading of the main ones, if anything."""

    def is_positive(cell: str) -> bool:
        return bool(re.fullmatch("[0-9.,]*[1-9][0-9.,]*", cell))

    is_read = [any(is_positive(cells[column]) for column in main) for cells in sample]
    for column, name in enumerate(names):
        if column in used:
            continue
        cells = [row[column] for row in sample]
        said = {_named_unit(cell) for cell in cells if len(cell) < 50} - {None}
        if said - {unit} and all(map(_named_unit, cells)):
            return f"the column `{name}` gives another unit than {unit}"
        is_rest = column - 1 in main and table.delimiter == "," and len(set(cells)) > 2
        if (
            is_rest
            and not _named_unit(name)
            and all((row[column - 1] + row[column]).isdigit() for row in sample)
        ):
            return (
                f"the whole numbers in `{name}` may be the decimals of `{names[column - 1]}`, after a comma"
            )
        overlaps = [was_read for was_read, cell in zip(is_read, cells, strict=True) if is_positive(cell)]
        is_generated = _words(name) & (_QUANTITY_WORDS["solar"] | _QUANTITY_WORDS["export"])
        if _named_unit(name) == unit and not is_generated and 2 * sum(overlaps) < len(overlaps):
            return (
                f"`{name}` has use where `{names[main[0]]}` has none, as with day and night rates; "
                "to add them up, give --demand-column once for each"
            )
    return ""
