import contextlib
import json
import sqlite3
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from pytest import approx
from typer.testing import CliRunner

from lowmere.cli.farm import farm
from lowmere.core.control.tracking import Flows, IntervalMean
from lowmere.core.grid.history import WEEK, MeterHistory
from lowmere.errors import UserError
from lowmere.farm import database
from lowmere.farm.database import FarmDatabase, IntervalRecord, SentMessage
from tests.farm.rig import farm_toml

DUBLIN = ZoneInfo("Europe/Dublin")
START = datetime(2024, 6, 1, tzinfo=UTC)
FIRST = int(START.timestamp() // 900)


class Importer:
    def __init__(self, folder) -> None:
        self._config, self._csv = farm_toml(folder), folder / "meter.csv"
        self.logbook = FarmDatabase(self._config.with_name("data"))

    def __call__(
        self, rows: str, *options: str, header: str = "time,demand_kw", encoding: str = "utf-8"
    ) -> dict:
        self._csv.write_text(f"{header}\n{rows}", encoding)
        arguments = ["import", str(self._config), str(self._csv), "--json", *options]
        result = CliRunner().invoke(farm, arguments, catch_exceptions=False)
        self.warnings = result.stderr
        return json.loads(result.stdout)

    def demand_kw(self, first: int = FIRST) -> dict[int, float]:
        return {interval - first: kw[0] for interval, kw in self.logbook.readings(0, 2**40).items()}


@pytest.fixture
def load(tmp_path):
    return Importer(tmp_path)


def rows(values, minutes=15, start=START, stamp=datetime.isoformat) -> str:
    times = (start + timedelta(minutes=minutes * index) for index in range(len(values)))
    return "\n".join(f"{stamp(time)},{value}" for time, value in zip(times, values, strict=True))


@pytest.mark.parametrize(
    ("values", "minutes", "options", "expected_kw"),
    [
        ([1, 2], 15, [], [1, 2]),
        ([5, 10], 30, ["--unit", "kWh"], [10, 10, 20, 20]),
        ([5000, 7000], 60, ["--unit", "Wh"], [5] * 4 + [7] * 4),
        ([1000, 2000, 6000], 5, ["--unit", "W"], [3]),
        ([3, 6, 9], 10, [], [4, 8]),
    ],
)
def test_units_and_steps(load, values, minutes, options, expected_kw):
    name = "use" if options else "demand_kw"
    load(rows(values, minutes), "--demand-column", name, *options, header=f"time,{name}")
    assert load.demand_kw() == approx(dict(enumerate(expected_kw)))


@pytest.mark.parametrize(
    ("minutes", "equal_rows", "is_stuck"),
    [
        (60, 1, False),
        (60, 3, False),
        (30, 2, False),
        (60, 4, True),
        (15, 5, True),
        (15, 4, True),
        (15, 8, True),
    ],
)
def test_imported_hours_are_not_taken_for_a_stuck_meter(load, minutes, equal_rows, is_stuck):
    """Once a quarter-hour was measured, that would replace them all, and so cancel a rise in it."""
    demand_kw = [14 + row * 7 % 11 for row in range((WEEK - 4) * 15 // minutes)]
    demand_kw[4 : 4 + equal_rows] = [9] * equal_rows
    load(rows(demand_kw, minutes))
    history = MeterHistory(unknown_kw=50.0)
    history.record(FIRST, *np.transpose(list(load.logbook.readings(FIRST, FIRST + WEEK).values())))
    history.record(FIRST + WEEK - 4, np.array([60.0, 61, 60, 62]), np.zeros(4))
    week = history.week_before(FIRST + WEEK)
    assert (~week.is_sound).sum() == is_stuck * equal_rows * minutes // 15
    assert week.demand_kw[:-1].max() < 25


def test_a_meter_that_stuck_for_an_hour_after_two_equal_readings_is_not_believed(load):
    demand_kw = [14 + row * 7 % 11 for row in range(WEEK)]
    demand_kw[2:8] = [30, 30, 9, 9, 9, 9]
    load(rows(demand_kw, 15))
    history = MeterHistory(unknown_kw=50.0)
    history.record(FIRST, *np.transpose(list(load.logbook.readings(FIRST, FIRST + WEEK).values())))
    assert not history.week_before(FIRST + WEEK).is_sound[0, 4:8].any()


def test_another_countrys_file_stamped_at_the_end_and_newest_first(load):
    text = "01.06.2024 03:00;0,5;4,5\n01.06.2024 02:30;1;3"
    columns = ["--time-column", "Zeit", "--demand-column", "Last (kWh)", "--solar-column", "PV (kWh)"]
    times = ["--timezone", "Europe/Berlin", "--time-format", "%d.%m.%Y %H:%M", "--stamp", "end"]
    load(text, *columns, *times, header="\ufeffZeit;PV (kWh);Last (kWh)")
    assert load.logbook.readings(0, 2**40) == dict(enumerate([(6, 2), (6, 2), (9, 1), (9, 1)], FIRST))


@pytest.mark.parametrize("day", [(2024, 3, 31), (2024, 10, 27)], ids=["forward", "back"])
@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("form", ["%F %R", "%FT%R%z"])
def test_a_change_of_the_clocks_loses_and_doubles_nothing(load, day, order, form):
    start = datetime(*day, tzinfo=UTC)
    lines = rows(range(16), start=start, stamp=lambda time: time.astimezone(DUBLIN).strftime(form))
    load("\n".join(lines.splitlines()[::order]), "--timezone", "Europe/Dublin", "--insist")
    assert load.demand_kw(int(start.timestamp() // 900)) == {index: index for index in range(16)}


def test_gaps_stay_gaps_and_the_future_is_left_out(load):
    done = load(rows([1, "", "NaN", 4]) + "\n\n2024-06-01T01:30Z,7\n2900-01-01T00:00Z,9")
    assert load.demand_kw() == {0: 1, 3: 4, 6: 7}
    assert (done["added"], done["missing"], done["in_future"]) == (3, 4, 1)


def test_hourly_readings_among_empty_rows_are_no_running_total(load):
    load(rows([each for hour in range(48) for each in (5 + hour * 7 % 11, "", "", "")]))
    assert len(load.demand_kw()) == 48


def test_an_hourly_total_with_most_values_missing_is_refused(load):
    six_hours = [3, 6, 4, "", 2, "", "", 7, "", 5, "", ""]
    with contextlib.suppress(UserError):
        load(rows(six_hours * 28, 30))
    assert not load.demand_kw()


GOOD = rows([1, 2, 3, 4]) + "\n"


@pytest.mark.parametrize(
    ("text", "options", "complaint"),
    [
        (GOOD + "2024-06-01T01:00Z,lots", [], "row 6: 'lots' is not a number"),
        (GOOD + "tomorrow,1", [], "row 6: 'tomorrow' is not a time"),
        (GOOD + "2024-06-01T01:00Z", [], "row 6, .* has 1 cells"),
        (GOOD + "2024-06-01T01:00Z,1,5", [], "row 6, .* has 3 cells"),
        (GOOD + "2024-06-01T01:00Z,-3", [], "row 6: demand is below zero"),
        (GOOD + "2024-06-01T01:00Z,inf", [], "row 6: no farm has"),
        (GOOD + "2024-06-01T01:00,1", [], "row 6: .* give --timezone"),
        (GOOD + "2024-06-01T01:15+01:00,1", [], "rows 3 and 6 are both for"),
        (GOOD + "2024-06-01T00:50Z,1", [], "row 6 is 5 minutes after row 5"),
        (GOOD + "2024-03-31T01:30,1", ["--timezone", "Europe/Dublin"], "row 6: the clocks skipped"),
        (rows([1, 2], 1440), [], "too coarse"),
        (GOOD, ["--timezone", "Mars"], "Mars is unknown"),
        (GOOD, ["--unit", "MW"], "--unit"),
        (GOOD, ["--solar-column", "pv"], "`pv`, but has time, demand_kw"),
        (rows(range(5, 200, 2)), [], "running total"),
        (rows([2 * (row % 96 + 1) for row in range(300)]), [], "running total"),
        (rows([min(max(row % 24 - 8, 0), 7) for row in range(168)], 60), [], "running total"),
        (rows([1, 2, 3, 4] * 48), [], "running total"),
        (rows([1, 2] * 48, 30), [], "running total"),
        (rows([1, 2, 3, 4] * 24 + ["", 2, 3, 4] * 2), [], "running total"),
        (rows([1, 2, 3, ""] * 48), [], "running total"),
        (rows(["", 2, 3, 4] * 48), [], "running total"),
        (rows([10 * (row // 8) for row in range(96)]), [], "running total"),
        (GOOD, ["--unit", "kWh"], "--unit is kWh, but the name `demand_kw` gives another"),
        (rows([20_000, 19_000]), [], "row 2: 20000 kW is far beyond .* --peak-kw"),
        (rows([0] * 9), [], "zero throughout"),
        ("a\0b", [], "not plain text"),
        (rows(["", ""]), [], "no readings"),
        ("", [], "at least two rows"),
    ],
)
def test_a_bad_file_is_refused_whole_and_the_row_is_named(load, text, options, complaint):
    with pytest.raises(UserError, match=complaint):
        load(text, *options)
    assert not load.demand_kw()


@pytest.mark.parametrize(
    ("header", "text", "complaint"),
    [
        ("time,demand_kw,solar_kw", rows(["20,-15", "21,0"]), "solar is mostly below zero"),
        ("time;demand_w", "2024-06-01T00:00Z;20,000\n2024-06-01T00:15Z;950", "row 2: .* thousands"),
        ("time,demand_w,status", rows(["8,000,", "8,100,"]), "row 2, .* has 4 cells"),
        ("time,demand_w,status", rows(["8,000", "8,100"]), "mean demand is only 0.008 kW"),
        ("time,demand_w,status", rows(["8,000", "950"]), "row 3, .* has 2 cells"),
        ("time,Usage w solar", GOOD, "mean demand is only"),
        ("time,demand_kw,note", rows(["1,", "2,", '3,"est', "4,"]), "row 4: has a stray quote"),
        *(
            (f"time,{name}", GOOD, "give the unit")
            for name in ("Usage (kW h)", "Usage kW-h", "Usage kW·h", "Usage w/o solar")
        ),
        ("Meter 7\n\ntime,demand_kw", rows([1, "lots"]), "row 5: 'lots'"),
    ],
)
def test_a_misleading_column_is_refused(load, header, text, complaint):
    with pytest.raises(UserError, match=complaint):
        load(text, "--demand-column", header.replace(";", ",").split(",")[1], header=header)
    assert not load.demand_kw()


@pytest.mark.parametrize("figure", ["20.000", "+20.000"])
def test_so_are_watts_that_may_have_a_thousands_point_between_tabs(load, figure):
    text = rows([figure, "950"]).replace(",", "\t")
    with pytest.raises(UserError, match=r"row 2: .* thousands"):
        load(text, "--demand-column", "demand_w", header="time\tdemand_w")


@pytest.mark.parametrize(
    ("values", "minutes"),
    [(([5] * 24 + [40] * 8 + [5] * 16) * 14, 15), ([5, 9, 7, 4, 8, 3] * 8, 60), ([5, 9, 7, 4] * 48, 15)],
    ids=["on the hour", "hourly rows", "an hourly timer"],
)
def test_a_regular_load_is_no_running_total(load, values, minutes):
    assert load(rows(values, minutes))["added"] == len(values) * minutes // 15


@pytest.mark.parametrize(
    ("header", "values"),
    [("time,demand_kw", range(5, 45, 2)), ("time,demand_kw,status", ["8,5", "7,2", "9,1"])],
    ids=["a short running total", "a decimal comma"],
)
def test_a_file_that_only_its_maker_can_tell_is_wrong_is_refused(load, header, values):
    with contextlib.suppress(UserError):
        load(rows(values), header=header)
    assert not load.demand_kw()


def test_a_unit_that_is_given_is_only_for_the_columns_whose_names_have_none(load):
    load(rows(["2,3", "1,4"]), "--demand-column", "Usage", "--unit", "kWh", header="time,Usage,solar_kw")
    assert load.logbook.readings(0, 2**40) == dict(enumerate([(8, 3), (4, 4)], FIRST))


def test_a_farm_far_larger_than_its_share_can_say_so(load):
    load(rows([2000, 1900]), "--peak-kw", "2500")
    assert load.demand_kw() == {0: 2000, 1: 1900}


@pytest.mark.parametrize("name", ["solar_kw", "Solar_kW"])
def test_solar_is_found_in_any_case_and_a_blank_is_no_sun(load, name):
    load(rows(["20,", "21,5", "22,-0.1"]), header=f"time,demand_kw,{name}")
    assert load.logbook.readings(0, 2**40) == dict(enumerate([(20, 0), (21, 5), (22, -0.1)], FIRST))


@pytest.mark.parametrize(
    ("stamp", "oddity"),
    [
        (datetime.isoformat, {"encoding": "utf-16"}),
        (datetime.isoformat, {"header": "Meter 7; times in UTC\ntime,demand_kw"}),
        (lambda time: "2024-05-31T24:00Z" if time == START else time.isoformat(), {}),
        (lambda time: int(time.timestamp()), {}),
        (lambda time: int(time.timestamp() * 1000), {}),
        (lambda time: time + timedelta(seconds={15: 1, 30: -1}.get(time.minute, 0)), {}),
    ],
    ids=["UTF-16", "preamble", "24:00", "Unix", "Unix ms", "jitter"],
)
def test_a_harmless_oddity_is_accepted(load, stamp, oddity):
    load(rows([1, 2, 3, 4, 5], stamp=stamp), **oddity)
    assert load.demand_kw() == dict(enumerate([1, 2, 3, 4, 5]))


def test_an_import_never_overwrites_what_was_measured_and_an_earlier_import_only_when_told(load):
    tallies = [IntervalMean(FIRST, 0, 900, Flows(50)), IntervalMean(FIRST + 1, 0, 60, Flows(60))]
    load.logbook.write([IntervalRecord(means, 0, False) for means in tallies], [])
    assert load(rows([1, 2]))["already_measured"] == 1
    assert load(rows([1, 2]))["unchanged"] == 1
    with pytest.raises(UserError, match="--replace"):
        load(rows([1, 3, 4]))
    assert load.demand_kw() == {0: 50, 1: 2}
    assert load(rows([1, 3, 4]), "--replace")["replaced"] == 1
    assert load.demand_kw() == {0: 50, 1: 3, 2: 4}


def test_the_logbook_keeps_only_its_newest_rows(load, monkeypatch):
    monkeypatch.setattr(database, "KEPT_READINGS", 10)
    monkeypatch.setattr(database, "KEPT_MESSAGES", 3)
    entries = [
        IntervalRecord(IntervalMean(FIRST - back, 0, 900, Flows(1)), 0, False) for back in range(30, -1, -1)
    ]
    load.logbook.write(entries, [SentMessage(time_s, "a:1", "Ping", 1, {}) for time_s in range(9)])
    assert list(load.demand_kw()) == list(range(-9, 1))
    assert [sent.time_s for sent in load.logbook.messages(None)] == [6, 7, 8]


def quarters(load, first: int = FIRST) -> list[tuple[float, float]]:
    found = load.logbook.readings(0, 2**40)
    assert list(found) == list(range(first, first + len(found)))
    return [approx(each, abs=1e-4) for each in found.values()]


@pytest.mark.parametrize("stamp", ["start", "end"])
def test_a_meter_may_change_its_step(load, stamp):
    late = timedelta(minutes=30 if stamp == "end" else 0)
    halves = rows([5, 2, 6, 1, 4, 3], 30, START + late)
    fourths = rows([2, 1, 3, 1, 2, 1], 15, START + timedelta(hours=3) + late / 2)
    load(f"{halves}\n{fourths}", "--stamp", stamp, header="time,Usage (kWh)")
    expected_kw = [10, 10, 4, 4, 12, 12, 2, 2, 8, 8, 6, 6, 8, 4, 12, 4, 8, 4]
    assert quarters(load) == [(kw, 0) for kw in expected_kw]


def test_a_few_alternate_missing_rows_are_gaps_and_not_a_longer_step(load):
    lines = rows([1 + row * 7 % 5 for row in range(40)]).splitlines()
    load("\n".join(lines[:10] + lines[10:30:2] + lines[30:]), header="time,Usage (kWh)")
    assert load.demand_kw() == {
        row: 4 + row * 7 % 5 * 4 for row in range(40) if not 10 < row < 30 or row % 2 == 0
    }


ESB_HEADER = "MPRN,Meter Serial Number,Read Value,Read Type,Read Date and End Time"


def test_an_esb_download_needs_no_options_through_a_change_of_the_clocks(load):
    ends = ["00:30", "01:00", "01:30", "01:00", "01:30", "02:00"]
    lines = [
        f"1,2,{kwh},Active {way} Interval (kWh),27-10-2024 {end}"
        for end, *both in zip(ends, [3, 1, 4, 0, 5, 2], [0, 0, 0, 2, 0, 0], strict=True)
        for way, kwh in zip(("Import", "Export"), both, strict=True)
    ]
    load("\n".join(reversed(lines)), header=ESB_HEADER)
    first = int(datetime(2024, 10, 26, 23, tzinfo=UTC).timestamp() // 900)
    assert quarters(load, first)[::2] == [(6, 0), (2, 0), (8, 0), (0, 4), (10, 0), (4, 0)]
    with pytest.raises(UserError, match="--unit is kW, but the rows give another"):
        load("\n".join(lines), "--unit", "kW", header=ESB_HEADER)


def test_an_esb_download_may_have_a_row_of_units(load):
    lines = (
        f"1,2,{kw},Active Import Interval (kW),01-06-2024 {end}" for kw, end in ((8, "01:30"), (4, "02:00"))
    )
    load("\n".join(["[id],,[kW],,", *lines]), header=ESB_HEADER)
    assert quarters(load)[::2] == [(8, 0), (4, 0)]


def test_a_nem12_file_is_in_market_time_and_its_export_counts(load):
    def channel(name, values):
        return f"200,N1,E1B1,{name},{name},N1,7,KWH,30,\n300,20240601,{','.join(map(str, values))},A,,,,"

    imports, exports = [1 + row * 7 % 5 for row in range(48)], [row * 5 % 3 for row in range(48)]
    load(f"{channel('E1', imports)}\n{channel('B1', exports)}\n900", header="100,NEM12,202406020000,A,B")
    assert quarters(load, FIRST - 40)[::2] == [(2 * a, 2 * b) for a, b in zip(imports, exports, strict=True)]


@pytest.mark.parametrize("separator", [";", "; "])
def test_a_nem12_file_saved_by_a_spreadsheet_loses_no_reading(load, separator):
    def text(first):
        values = ";".join([first, *(f"{1 + row * 7 % 5},5" for row in range(1, 48))])
        return f"200;N1;E1;E1;E1;N1;7;KWH;30;\n  \n300;20240601;{values};A;;;;\n900".replace(";", separator)

    load(text("1,500"), header="100;NEM12;202406020000;A;B")
    assert quarters(load, FIRST - 40)[::2] == [(3 + 2 * (row * 7 % 5), 0) for row in range(48)]
    with pytest.raises(UserError, match=r"row 4: .*'about 1'"):
        load(text("about 1"), header="100;NEM12;202406020000;A;B")


def test_a_columns_unit_may_be_repeated_under_it_and_in_its_cells(load):
    load(",kWh\n2024-06-01T00:00Z,9 kWh\n2024-06-01T01:00Z,4 kWh", header="time,Usage (kWh)")
    assert quarters(load, FIRST)[::4] == [(9, 0), (4, 0)]


def test_home_assistants_download_may_end_its_lines_with_a_comma(load):
    header = "entity_id,type,unit,2024-06-01T00:00Z,2024-06-01T01:00Z,"
    load("sensor.x,grid_consumption,kWh,9,4,", header=header)
    assert quarters(load, FIRST)[::4] == [(9, 0), (4, 0)]


def test_home_assistants_energy_download_leaves_the_battery_out(load):
    sensors = (
        "grid_consumption,kWh,9,0",
        "grid_return,kWh,0,2",
        "solar_production,kWh,1,8",
        "battery_in,kWh,4,1",
    )
    text = "\n".join(f"sensor.x,{each}" for each in (*sensors, "gas_consumption,m3,70,70"))
    load(text, header="entity_id,type,unit,2024-06-01T00:00:00.000Z,2024-06-01T01:00:00.000Z")
    assert quarters(load)[::4] == [(6, 1), (5, 8)]


@pytest.mark.parametrize(
    ("header", "text", "options"),
    [
        ("DATE,START TIME,END TIME,USAGE (kWh)", "2024-06-01,0:00,0:14,2\n2024-06-01,0:15,0:29,1", []),
        ("Interval end,Load kW", "2024-06-01 00:15,8\n2024-06-01 00:30,4", []),
        ("Date;Consumption\n[dd.MM.yyyy];[Wh]", "01.06.2024 00:00;2000\n01.06.2024 00:15;1000", []),
        ("time,Import kW,Export kW", "1 Jun 2024 12:00 AM,8,0\n1 Jun 2024 12:15 AM,4,", []),
        ("time,demand_kw", "2024-06-01 00:00,8\n2024-06-01 00:15,4\n2024-06-01 00:00,8", []),
        (
            "time,Night kWh,Day kWh",
            "2024-06-01 00:00,2,0\n2024-06-01 00:15,,1",
            ["--demand-column", "Night kWh", "--demand-column", "Day kWh"],
        ),
    ],
    ids=[
        "date and time apart",
        "end in the name",
        "a row of units",
        "two directions",
        "a repeat",
        "two rates",
    ],
)
def test_a_suppliers_layout_is_worked_out_from_its_names(load, header, text, options):
    load(text, "--timezone", "UTC", *options, header=header)
    assert quarters(load) == [(8, 0), (4, 0)]


@pytest.mark.parametrize(
    ("header", "values", "options", "complaint"),
    [
        ("time,Night kWh,Day kWh", ["2,0", "0,1"], ["--demand-column", "Day kWh"], "day and night rates"),
        ("time,Value,Unit", ["2,kWh", "1,kWh"], ["--demand-column", "Value", "--unit", "kW"], "another unit"),
        ("End time,demand_kw", [2, 1], ["--stamp", "start"], "the name `End time` gives the other"),
    ],
)
def test_a_file_that_contradicts_the_options_is_refused(load, header, values, options, complaint):
    with pytest.raises(UserError, match=complaint):
        load(rows(values), *options, header=header)
    assert not load.demand_kw()


def test_hourly_imports_in_a_logbook_of_format_1_are_still_not_taken_for_stuck(load):
    load(rows([5, 9, 7], 60))
    expected = load.logbook.readings(0, 2**40)
    with contextlib.closing(sqlite3.connect(load.logbook.path)) as old:
        old.executescript("UPDATE imported SET demand_kw = round(demand_kw); PRAGMA user_version = 1")
    assert load.logbook.readings(0, 2**40) == expected


@pytest.mark.parametrize(
    ("header", "values", "complaint"),
    [
        ("time,Total kW,Heat pump load kW", ["9,2", "8,1"], "`Heat pump load kW` may not be"),
        ("time,Electricity kWh,Gas consumption kWh", ["2,9", "1,8"], "`Gas consumption kWh` may not be"),
        ("time,kWh,Max demand kW", ["1,9", "1,8"], "`Max demand kW` may not be"),
        ("time,Load kW,Solar irradiance (W m-2)", ["9,600", "8,700"], "may not be the farm's solar"),
        ("time,Import kW,Export kW,Solar kW", ["0,-4,6", "1,-1,6"], "row 2: export is below zero"),
        ("time,Import kW,Export kW,Battery charge kW", ["9,0,5", "8,0,5"], "include the battery's"),
        ("Time (UTC),Load kW", [9, 8], "--timezone is Europe/Dublin, but the name"),
    ],
)
def test_a_column_that_may_hold_something_else_is_not_guessed(load, header, values, complaint):
    with pytest.raises(UserError, match=complaint):
        load(rows(values), "--timezone", "Europe/Dublin", header=header)


@pytest.mark.parametrize(
    ("header", "text"),
    [
        ("Time,Grid consumption (kW),Grid feed-in (kW),PV generation (kW)", rows(["5,0,3", "2,1,3"])),
        ("Time,Demand (kW),PV (kW)", rows(["8,3", "4,3"])),
        ("Time (period ending),Load kW,PV kW", rows(["8,3", "4,3"], start=START + timedelta(minutes=15))),
        ("Time (UTC),Load kW,PV kW", "2024-06-01 00:00,8,3\n2024-06-01 00:15,4,3"),
        ("time,local time,demand_kw,solar_kw", rows(["01:00,8,3", "01:15,4,3"])),
    ],
)
def test_a_portals_names_are_understood(load, header, text):
    load(text, header=header)
    assert quarters(load) == [(8, 3), (4, 3)]


@pytest.mark.parametrize("order", [1, -1])
@pytest.mark.parametrize("midnights_date", ["2024-05-31", "2024-06-01"])
def test_a_days_last_row_may_end_at_midnight_under_either_date(load, midnights_date, order):
    lines = ["2024-05-31,23:45,8", f"{midnights_date},00:00,4", "2024-06-01,00:15,6"]
    load("\n".join(lines[::order]), "--timezone", "UTC", header="Date,End time,Load kW")
    assert quarters(load, FIRST - 2) == [(8, 0), (4, 0), (6, 0)]


def test_a_rows_span_is_not_taken_for_an_offset(load):
    def span(time):
        return f"{time:%Y-%m-%d %H:%M}-{time + timedelta(minutes=15):%H:%M}"

    with pytest.raises(UserError, match="yet another offset"):
        load(rows([1, 2] * 4, stamp=span))


def test_a_file_with_no_header_in_its_first_lines_is_refused(load):
    with pytest.raises(UserError, match="names no columns"):
        load(GOOD, header="\n" * 31 + "time,demand_kw")
