"""A change in any cell of a meter's file changes what is read or said, or has the file refused."""

import contextlib
from itertools import product

import pytest

from lowmere.errors import UserError
from tests.farm.test_import_unread import HOUR, SUN, TIMES, USE, read, table  # noqa: F401
from tests.fields import changed

ESB = "MPRN", "Meter Serial Number", "Read Value", "Read Type", "Read Date and End Time"
FILES = {
    "solar": table(["Demand (kWh)", "Solar (kWh)", "Volts"], USE, SUN, [230] * 96),
    "export": table(["End", "Import (kW)", "Export (kW)"], [time + HOUR for time in TIMES], USE, SUN),
    "esb": [
        ESB,
        *(
            (10000000001, 7, kw, f"Active {way} Interval (kW)", f"{time:%d-%m-%Y %H:%M}")
            for time, used, sun in zip(TIMES[:40], USE, SUN, strict=False)
            for way, kw in (("Import", used), ("Export", sun))
        ),
    ],
}


@pytest.mark.parametrize("name", FILES)
def test_each_cell_is_used_or_its_column_is_named(read, name):  # noqa: F811
    lines = FILES[name]
    was, unused = read(lines), set()
    for row, column in product((1, 13, 26, -1), range(len(lines[0]))):
        other = [list(line) for line in lines]
        other[row][column] = changed(str(other[row][column]))
        with contextlib.suppress(UserError):
            unused |= {lines[0][column]} if read(other) == was else set()
    unnamed = {each for each in unused if each not in str(was)}
    assert unnamed <= {"Meter Serial Number"}  # A meter may be replaced.
