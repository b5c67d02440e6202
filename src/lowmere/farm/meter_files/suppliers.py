"""Layouts that need no options: ESB Networks' download, Australia's NEM12, and Home Assistant's energy."""

import csv
import math
import re
import unicodedata
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from datetime import datetime, timedelta, timezone

from lowmere.farm.meter_files.home_assistant import read_home_assistant
from lowmere.farm.meter_files.rows import (
    BadMeterFile,
    ImportOptions,
    MeterRows,
    UnfitOption,
    net_of_grid,
    one_unit,
    reading,
    unreadable,
)
from lowmere.runtime.tables.numbers import plain_number
from lowmere.runtime.tables.table import Table, column_key, is_row_of_units, is_total, shortened
from lowmere.runtime.tables.times import TimeReader, zone_named

ESB_COLUMNS = ("mprn", "read_value", "read_type", "read_date_and_end_time")
_ESB_READ_TYPE = re.compile(r"active (import|export) interval \((kwh?)\)")
NEM_TIME = timezone(timedelta(hours=10))  # The market's, in every state and season.

Reader = Callable[[Table, ImportOptions], MeterRows]


def reader_for(names: Sequence[str]) -> Reader | None:
    """The reader of the layout that begins with this line, if it is one of these."""
    keys = [column_key(name) for name in names[:10]]
    if set(ESB_COLUMNS) <= set(keys):
        return _read_esb
    if keys[:2] == ["100", "nem12"]:
        return _read_nem12
    return read_home_assistant if keys[:3] == ["entity_id", "type", "unit"] else None


def _read_esb(table: Table, options: ImportOptions) -> MeterRows:
    """Each half-hour has an import row and perhaps an export row, in Irish time."""
    columns = [list(map(column_key, table.header)).index(name) for name in ESB_COLUMNS]
    zone, given = zone_named("Europe/Dublin"), zone_named(options.timezone)
    seasons = (datetime(datetime.now().year, month, 1, tzinfo=zone) for month in (1, 7))
    if given and any(each.utcoffset() != given.utcoffset(each) for each in seasons):
        problem = f"--timezone is {options.timezone}, but ESB Networks' files are in Irish time; drop it"
        raise UnfitOption(problem, "--timezone")
    time_of = TimeReader(form=options.time_format, is_day_first=True)
    meters, units = set[str](), set[str]()
    seen = Counter[tuple[str, datetime]]()  # The hour before the clocks go back comes twice.
    found: dict[tuple[datetime, int], dict[str, float]] = {}
    try:
        for number, cells in table.rows():
            mprn, text, read_type, stamp = (cells[column] for column in columns)
            if is_total(cells, stamp) or (not found and is_row_of_units(cells)):
                continue
            if len(meters := meters | {mprn}) > 1:
                raise ValueError(f"it is for MPRN {shortened(mprn)}, but earlier rows are for another")
            if not (kind := _ESB_READ_TYPE.fullmatch(" ".join(read_type.lower().split()))):
                raise ValueError(
                    f"the Read Type is {shortened(read_type)!r}, not an Active Import or Export Interval; "
                    "download the 30-minute readings, not the daily ones"
                )
            units.add(kind[2])
            seen[kind[1], time := time_of(stamp)] += 1
            values = found.setdefault((time, seen[kind[1], time]), {"row": number})
            values[kind[1]] = reading(table, text, kind[2])
        has_export = any(direction == "export" for direction, _ in seen)
        rows = MeterRows(one_unit(units, options), has_export, True, zone)
        for (time, _), values in found.items():
            number, exported = int(values["row"]), values.get("export", math.nan if has_export else 0.0)
            rows.note_flow("import", number, values.get("import", math.nan))
            rows.note_flow("export", number, exported)
            rows.add(number, time, *net_of_grid(values.get("import", math.nan), exported, None))
    except ValueError as error:
        raise unreadable(f"row {number}", error) from None
    return rows


def _nem12_records(table: Table) -> Iterator[list[str]]:
    """The records with plain figures, since nemreader takes any other spelling for a missing reading."""
    lines = csv.reader(table.text.splitlines()[table.header_row :], delimiter=table.delimiter)
    count = 0

    def plain(text: str) -> str:
        text = unicodedata.normalize("NFKC", text)
        mark = "." if "." in text else "," if table.delimiter == ";" else None
        return text and str(float(plain_number(text, mark)))

    for number, raw in enumerate(lines, table.header_row + 1):
        if not any(cells := [cell.strip() for cell in raw]):
            continue
        try:
            if cells[0] == "200":
                count = 24 * 60 // int(cells[8])
            elif cells[0] == "300":
                cells[2 : 2 + count] = [plain(text) for text in cells[2 : 2 + count]]
        except (ValueError, IndexError, ZeroDivisionError) as error:
            raise ValueError(f"row {number}: {error}") from None
        yield cells


def _read_nem12(table: Table, options: ImportOptions) -> MeterRows:
    """Channels E1, E2... are imports, and B1... exports. A row of the file is a day, so none is named."""
    from nemreader.nem_reader import parse_nem12_rows

    try:
        meters = parse_nem12_rows(list(_nem12_records(table))).readings
    except Exception as error:  # It raises whatever a bad row leads to.
        raise BadMeterFile(f"it is not valid NEM12 ({shortened(str(error))})") from None
    if len(meters) != 1:
        raise BadMeterFile(f"it has the readings of {len(meters)} NMIs; expected one")
    units, lengths = set[str](), defaultdict(set)
    found: dict[datetime, dict[str, float]] = defaultdict(dict)
    for channel, readings in next(iter(meters.values())).items():
        for each in readings if channel[:1] in ("E", "B") else ():
            units.add(each.uom.lower())
            lengths[each.t_start.date()].add(each.t_end - each.t_start)
            is_null = each.read_value is None or (each.quality_method or "").startswith("N")
            found[each.t_start][channel] = math.nan if is_null else each.read_value
    if mixed := [day for day, steps in lengths.items() if len(steps) > 1]:
        raise BadMeterFile(f"its channels have intervals of different lengths on {mixed[0]}")
    has_export = any(channel[0] == "B" for values in found.values() for channel in values)
    rows = MeterRows(one_unit(units, options), has_export, False, NEM_TIME)
    ends = {channel: time for time, values in sorted(found.items()) for channel in values}
    fitted = set[str]()  # A channel is needed from its first reading to its last.
    for number, (time, values) in enumerate(sorted(found.items()), 1):
        fitted = {channel for channel in fitted | values.keys() if time <= ends[channel]}
        imports, exports = (
            [values.get(each, math.nan) for each in sorted(fitted) if each[0] == way] for way in "EB"
        )
        rows.note_flow("import", number, sum(imports or [math.nan]))
        rows.note_flow("export", number, sum(exports))
        rows.add(number, time, *net_of_grid(sum(imports or [math.nan]), sum(exports), None))
    return rows
