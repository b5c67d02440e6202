"""The columns of a meter's file that are not read, and what they show to be wrong with those that are."""

import re
from collections.abc import Collection, Iterable
from difflib import get_close_matches

from lowmere.farm.meter_files.names import OTHER_WORDS, QUANTITY_WORDS, named_unit, words_of
from lowmere.runtime.tables.table import Table

_BATTERY_WORDS = {"battery", "batteries", "bess", "powerwall", "discharge", "discharged", "discharging"}


def columns_with_figures(rows: Iterable[list[str]], columns: Collection[int]) -> set[int]:
    """Those of these columns that have a figure other than 0 in some row."""
    blank = set(columns)
    for cells in rows:
        if not (blank := {column for column in blank if not re.search("[1-9]", cells[column])}):
            break
    return set(columns) - blank


def missed_flow(name: str, read: Collection[str]) -> str:
    """A sentence if an unread column seems to hold a flow that the quantities which are `read` leave out."""
    if (words := words_of(name)) & OTHER_WORDS:
        return ""
    if "import" in read and words & _BATTERY_WORDS:
        return f"`{name}` shows that its import and export include the battery's flows, and demand must not"
    if "solar" not in read and _resembles(name, "solar"):
        return f"`{name}` may be the farm's solar, and would be left out; to read it, give --solar-column"
    if not {"solar", "export"} & set(read) and _resembles(name, "export"):
        return f"`{name}` may be the farm's export, and would be left out; to read it, give --export-column"
    return ""


def _resembles(name: str, quantity: str) -> bool:
    """Whether a name has a word for the quantity; or, with a unit of power or energy, a misspelt one."""
    words, likeness = words_of(name), 0.8 if named_unit(name) else 1.0
    return any(
        get_close_matches(word.rstrip("0123456789"), QUANTITY_WORDS[quantity], 1, likeness) for word in words
    )


def misread(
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
        said = {named_unit(cell) for cell in cells if len(cell) < 50} - {None}
        if said - {unit} and all(map(named_unit, cells)):
            return f"the column `{name}` gives another unit than {unit}"
        is_rest = column - 1 in main and table.delimiter == "," and len(set(cells)) > 2
        if (
            is_rest
            and not named_unit(name)
            and all((row[column - 1] + row[column]).isdigit() for row in sample)
        ):
            return (
                f"the whole numbers in `{name}` may be the decimals of `{names[column - 1]}`, after a comma"
            )
        overlaps = [was_read for was_read, cell in zip(is_read, cells, strict=True) if is_positive(cell)]
        is_generated = words_of(name) & (QUANTITY_WORDS["solar"] | QUANTITY_WORDS["export"])
        if named_unit(name) == unit and not is_generated and 2 * sum(overlaps) < len(overlaps):
            return (
                f"`{name}` has use where `{names[main[0]]}` has none, as with day and night rates; "
                "to add them up, give --demand-column once for each"
            )
    return ""
