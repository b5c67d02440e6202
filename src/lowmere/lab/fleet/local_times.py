"""Giving the times of an imported tariff.csv and caps.csv their offsets, since a fleet folder assumes UTC."""

import csv
from collections.abc import Mapping
from datetime import UTC, datetime, tzinfo
from functools import partial
from pathlib import Path

from lowmere.provision.review import CAP_COLUMNS
from lowmere.provision.tariff_file import TARIFF_COLUMNS, read_tariff
from lowmere.runtime.tables import cells
from lowmere.runtime.tables.table import Table, column_key

CAP_TIMES = "start", "end", "announced"


def state_offsets(folder: Path, zone: tzinfo | None) -> None:
    """Rewrites both files' times in UTC. One with no offset is in `zone`, and is refused if that is None."""
    if (path := folder / "tariff.csv").exists():
        prices = (row for rows in read_tariff(path, zone).tariffs.values() for row in rows.values())
        times = {each.row: {"time": cells.time_of(each.interval)} for each in prices}
        _rewrite(cells.read_table(path, TARIFF_COLUMNS), times)
    if (path := folder / "caps.csv").exists():
        table = cells.read_table(path, CAP_COLUMNS)
        unix_s = partial(cells.unix_s, read=cells.time_reader(table, *CAP_TIMES), zone=zone)
        times = {
            row.number: {name: str(datetime.fromtimestamp(row.text(name, unix_s), UTC)) for name in CAP_TIMES}
            for row in cells.rows_of(table)
        }
        _rewrite(table, times)


def _rewrite(table: Table, changes: Mapping[int, dict[str, str]]) -> None:
    """Writes only the changed rows, each on its old line, so that later messages name the user's rows."""
    lines = {table.header_row: table.header}
    keys = list(map(column_key, table.header))
    for number, old in table.rows():
        if number in changes:
            lines[number] = [changes[number].get(*each) for each in zip(keys, old, strict=True)]
    with table.path.open("w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file, delimiter=table.delimiter)
        writer.writerows(lines.get(number, ()) for number in range(1, max(lines) + 1))
