"""Which columns of a meter's file hold its times and its flows.

What the options don't say is worked out from the columns' names. Where that could go two ways, the file is
refused, and the message names the option that settles it.
"""

import contextlib
import re
from collections.abc import Callable, Sequence

from lowmere.farm.meter_files.names import (
    OTHER_WORDS,
    QUANTITY_WORDS,
    TIME_WORDS,
    is_plain,
    is_surely_demand,
    named_unit,
    names_demand,
    words_of,
)
from lowmere.farm.meter_files.rows import UNITS, BadMeterFile, ImportOptions
from lowmere.runtime.tables.table import column_key

CLOCK = re.compile("[0-9]{1,2}:[0-9]{2}(:[0-9]{2})?( ?[AaPp][Mm])?")
_PART_OF_A_DAY = re.compile("0([.,][0-9]+)?")  # a spreadsheet's time of day
Columns = dict[str, list[int]]  # by quantity: the columns that add up to it


def listed(names: Sequence[str]) -> str:
    """Columns' names, for a message."""
    return ", ".join(names[:30])[:300] or "none"


def columns_called(header: Sequence[str], name: str) -> list[int]:
    """The columns that have this name; or else the one that has this number, counting from 1."""
    found = [index for index, each in enumerate(header) if column_key(each) == column_key(name)]
    return found or [index for index in range(len(header)) if name == str(index + 1)]


def _column_called(header: Sequence[str], name: str) -> int:
    if len(found := columns_called(header, name)) > 1:
        numbers = listed([str(index + 1) for index in found])
        raise BadMeterFile(f"the columns {numbers} are all called `{name}`; give the option one's number")
    if not found:
        raise BadMeterFile(
            f"the header must name one column `{name}`, but has {listed(header)}. If that is not the "
            "header, give --header-row"
        )
    return found[0]


def time_columns(header: list[str], first: list[str], given: Sequence[str]) -> list[int]:
    """The column of times; or two, if the date and the time of day are apart. `first` is the first row."""

    def is_clock(column: int) -> bool:
        return bool(first and (CLOCK.fullmatch(first[column]) or _PART_OF_A_DAY.fullmatch(first[column])))

    if len(given) > 2:
        raise BadMeterFile("give --time-column once, or twice if the date and the time of day are apart")
    if len(given) == 2:
        return sorted((_column_called(header, name) for name in given), key=is_clock)
    found = [index for index, name in enumerate(header) if words_of(name) & TIME_WORDS]
    found = [index for index in found if not words_of(header[index]) & {"zone", *UNITS}]
    if any("start" in words_of(header[index]) for index in found):
        found = [index for index in found if "end" not in words_of(header[index])]
    clocks, dates = list(filter(is_clock, found)), [index for index in found if not is_clock(index)]
    if given or "time" in map(column_key, header):
        if is_clock(column := _column_called(header, given[0] if given else "time")):
            clocks = [column]
        else:
            dates, clocks = [column], [] if first and _has_time_of_day(first[column]) else clocks
    lacks_clock = not clocks and any(map(CLOCK.fullmatch, first))
    if len(dates) != 1 or len(clocks) > 1 or (lacks_clock and not _has_time_of_day(first[dates[0]])):
        raise BadMeterFile(
            "give the column of times with --time-column, or give that twice if the date and the time of "
            f"day are apart; the header has {listed(header)}"
        )
    return dates + clocks


def _has_time_of_day(cell: str) -> bool:
    return bool(re.search(":|^[0-9]{10,}$|^[0-9]{5}[.,][0-9]+$", cell))


def end_columns(header: list[str], first: list[str], times: list[int]) -> list[int]:
    """The columns that give the end of a row whose start is in `times`; none if it has no clear end."""
    found = [n for n, name in enumerate(header) if words_of(name) & TIME_WORDS >= {"end"} and n not in times]
    found = [n for n in found if first and not words_of(header[n]) & {*UNITS, "reading", "read"}]
    clocks = [n for n in found if CLOCK.fullmatch(first[n])]
    dates = [n for n in found if n not in clocks] or times[:-1]
    return dates + clocks if found and len(dates) == 1 and len(clocks) == len(times) - 1 else []


def quantity_columns(
    header: list[str], times: list[int], options: ImportOptions, is_used: Callable[[int], bool]
) -> Columns:
    """The columns to read: demand and perhaps solar; or else import, and perhaps export and solar.

    `is_used` says whether a column has any figure but 0.
    """
    stated = {
        quantity: [_column_called(header, name) for name in names]
        for quantity, names in options.by_quantity().items()
        if names
    }
    taken = [*times, *(column for columns in stated.values() for column in columns)]
    for column in {column for column in taken if taken.count(column) > 1}:
        raise BadMeterFile(f"`{header[column]}` is given for two things; give each column once")
    for quantity in "demand", "solar":  # Lowmere's own names
        if (own := columns_called(header, f"{quantity}_kw")) and own[0] not in taken:
            stated.setdefault(quantity, [_column_called(header, f"{quantity}_kw")])
            taken += own
    is_chosen = bool(stated.keys() & {"demand", "import"})
    found = (_beside_chosen if is_chosen else _guessed)(header, stated, taken, is_used)
    for quantity, (column, *_) in found.items():
        if column not in taken and not is_plain(header[column], quantity):
            raise BadMeterFile(
                f"`{header[column]}` may not be the farm's {quantity}; say what to read with "
                f"--demand-column or --import-column, and --solar-column and --export-column if there are "
                f"any. The header has {listed(header)}"
            )
    if found.keys() == {"demand", "export"} and is_used(found["export"][0]):
        name, export = header[found["demand"][0]], header[found["export"][0]]
        raise BadMeterFile(
            f"if `{name}` is all that the farm used, then beside `{export}` it needs the panels' output too; "
            "give that with --solar-column. If it is what came from the grid, give it with --import-column"
        )
    return {key: each for key, each in found.items() if key != "export" or "import" in found}


def _beside_chosen(header: list[str], stated: Columns, taken: list[int], _: object) -> Columns:
    """The stated columns, and those beside them that are plain. `missed_flow` asks about unclear ones."""

    def plain(quantity: str) -> Columns:
        with contextlib.suppress(BadMeterFile):
            found = _named_like(quantity, header, taken)
            names = [header[column] for column in found.get(quantity, ())]
            if all(is_plain(name, quantity) and named_unit(name) for name in names):
                return found
        return {}

    found = plain("export") | stated
    names = [header[column] for column in found.get("demand", ())]
    if "export" in found and names and all(words_of(name) & QUANTITY_WORDS["import"] for name in names):
        found.setdefault("import", found.pop("demand"))
    if "import" in found or all(map(names_demand, names)):  # Any other column may be net of the sun.
        found = plain("solar") | found
    if found.keys() >= {"demand", "import"}:
        del found["import" if "solar" in found else "demand"]
    return found


def _guessed(header: list[str], stated: Columns, taken: list[int], is_used: Callable[[int], bool]) -> Columns:
    """The columns, by their names, where no option says which is the demand or the import."""

    def find(quantity: str) -> Columns:
        return {quantity: stated[quantity]} if quantity in stated else _named_like(quantity, header, taken)

    solar, exports, demand, imports = map(find, ("solar", "export", "demand", "import"))
    if demand.get("demand") in (solar.get("solar"), imports.get("import")):
        demand = {}
    if not (demand or imports):
        raise BadMeterFile(
            "no column is named like demand_kw; give --demand-column for all that the farm used, or "
            f"--import-column for what came from the grid. The header has {listed(header)}"
        )
    if imports:  # A consumption beside it is something else, and so the demand.
        return demand | solar if demand and (solar or not exports) else imports | exports | solar
    beside = [
        header[column] for columns in (solar | exports).values() for column in columns if is_used(column)
    ]
    if beside and not is_surely_demand(name := header[demand["demand"][0]]):
        raise BadMeterFile(
            f"beside `{beside[0]}`, `{name}` may be all that the farm used, or only what came from the grid; "
            f"give --demand-column {name!r} for the first, or --import-column {name!r} for the second, "
            "or rename it Demand or Import"
        )
    return demand | solar | exports


def _named_like(quantity: str, header: list[str], taken: list[int]) -> Columns:
    found = [
        index
        for index, words in enumerate(map(words_of, header))
        if words & QUANTITY_WORDS[quantity] and not words & OTHER_WORDS and index not in taken
    ]
    names = [header[index] for index in found]
    if len(found) > 1 and not (quantity == "solar" and _are_numbered(list(map(column_key, names)))):
        raise BadMeterFile(
            f"the columns {listed(names)} could each be the {quantity}; choose with --{quantity}-column"
        )
    return {quantity: found} if found else {}


def _are_numbered(keys: list[str]) -> bool:
    """Whether names differ only by their numbers, as those of one farm's solar arrays do."""
    return (
        len(set(keys)) == len(keys)
        and len({re.sub("(?<![0-9])[0-9](?![0-9]|_?min)", "0", key) for key in keys}) == 1
    )
