"""Every column of a meter's file is read, named as ignored, or refused with its cause."""

import random
from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import pytest
from pytest import approx

from lowmere.errors import UserError
from lowmere.farm.meter_files.means import read_meter_file
from lowmere.farm.meter_files.rows import ImportOptions

HOUR = timedelta(hours=1)
TIMES = [datetime(2024, 10, 25, tzinfo=UTC) + n * HOUR for n in range(96)]  # across a change of the clocks
USE = [random.Random(n).randrange(40, 90) / 4 for n in range(96)]
SUN = [max(6.5 - abs(time.hour - 12), 0) for time in TIMES]


@pytest.fixture
def read(tmp_path):
    def read(lines, **options):
        (path := tmp_path / "meter.csv").write_text("\n".join(",".join(map(str, each)) for each in lines))
        return read_meter_file(path, ImportOptions(**options), 1000)

    return read


def table(names, *columns):
    return [["Time", *names], *zip(TIMES, *columns, strict=True)]


def hourly(found):
    return [list(each) for each in zip(*list(found.readings.values())[::4], strict=True)]


@pytest.mark.parametrize("is_chosen", [False, True])
@pytest.mark.parametrize("main", ["Demand (kW)", "Consumption (kW)", "Import (kW)"])
@pytest.mark.parametrize(
    "other",
    ["Solar (kW)", "PV", "PV1 (kW)", "Soalr (kW)", "Export (kW)", "Exprot (kW)", "Roof PV (kW)", "Feed-in"],
)
def test_a_column_like_solar_or_export_is_read_or_refused(read, main, other, is_chosen):
    try:
        found = read(table([main, other], USE, SUN), demand_columns=(main,) * is_chosen)
    except UserError as error:
        assert other in str(error) or "import and solar, but no export" in str(error)
    else:
        assert hourly(found)[1] == approx(SUN)


def test_solar_is_read_beside_a_chosen_column_that_is_named_as_demand(read):
    lines = table(["Consumption (kWh)", "Consumption heat pump (kWh)", "Solar (kWh)"], USE, [1.5] * 96, SUN)
    found = read(lines, demand_columns=("Consumption (kWh)",))
    assert hourly(found) == [approx(USE), approx(SUN)] and "Consumption heat pump (kWh)" in found.ignored


def test_numbered_solar_arrays_add_up(read):
    found = read(table(["Demand (kW)", "Solar 1 (kW)", "Solar 2 (kW)"], USE, SUN, SUN))
    assert hourly(found)[1] == approx([2 * kw for kw in SUN]) and not found.ignored


def test_other_columns_and_empty_ones_are_named_as_ignored(read):
    found = read(table(["Demand (kW)", "Voltage", "PV"], USE, [230.5] * 96, [0] * 96))
    assert hourly(found)[0] == approx(USE) and found.ignored.endswith(": Voltage, PV.")


def test_a_batterys_flows_are_not_taken_for_demand(read):
    with pytest.raises(UserError, match=r"`Discharge \(kWh\)` shows"):
        read(table(["Import (kWh)", "Export (kWh)", "Charge (kWh)", "Discharge (kWh)"], USE, SUN, SUN, SUN))


@pytest.mark.parametrize(
    ("names", "form"),
    [
        ("Start,End", "{0:%FT%R%z},{1:%FT%R%z}"),
        ("Start,End", "{0:%F %R},{1:%F %R}"),
        ("Date,Start time,End time", "{0:%F},{0:%R},{1:%R}"),
        ("Date,Start time,End time", "{0:%F},{0:%R},{0:%H}:59"),
    ],
)
def test_a_row_whose_end_is_not_the_next_rows_start_is_refused(read, names, form):
    def line(start, end, kwh, form=form):
        return [form.format(*(each.astimezone(ZoneInfo("Europe/Dublin")) for each in (start, end))), kwh]

    lines = [[names, "Usage (kWh)"], *map(line, TIMES, (each + HOUR for each in TIMES), USE)]
    assert hourly(read(lines, timezone="Europe/Dublin"))[0] == approx(USE)
    lines[31:34] = [line(TIMES[30], TIMES[33], 50, form.replace("{0:%H}:59", "{1:%R}"))]
    with pytest.raises(UserError, match="row 32 ends 180 minutes after its start"):
        read(lines, timezone="Europe/Dublin")


def download(times, **sensors):
    return [
        ["entity_id", "type", "unit", *times],
        *(["s", kind, "kWh", *kwh] for kind, kwh in sensors.items()),
    ]


def by_day(kwh, days):
    return [
        each if n // 24 not in days else "" if n % 24 else sum(kwh[n : n + 24]) for n, each in enumerate(kwh)
    ]


def test_a_download_of_days_totals_is_refused(read):
    with pytest.raises(UserError, match="total of the empty cells or zeros beside it"):
        read(download(TIMES, grid_consumption=by_day(USE, range(4))))


@pytest.mark.parametrize("days", [[0], [1, 2], [3]])
def test_a_days_total_in_home_assistants_download_is_not_taken_for_an_hours(read, days):
    found = read(download(TIMES, grid_consumption=by_day(USE, days)))
    assert hourly(found)[0] == approx([kw for n, kw in enumerate(USE) if n // 24 not in days])
    assert f"{len(days)} figure(s) hold the energy of a gap" in found.ignored


def test_a_gap_and_empty_nights_in_home_assistants_download_are_read(read):
    lines = download(
        TIMES,
        grid_consumption=[*USE[:90], "", "", "", *USE[93:]],
        solar_production=[kwh or "" for kwh in SUN],
    )
    assert hourly(read(lines))[1] == approx(SUN[:90] + SUN[93:])


def test_an_hourly_sensor_among_five_minute_columns_covers_its_hour(read):
    times = [time + n * HOUR / 12 for time in TIMES for n in range(12)]
    grid = [each for kwh in USE for each in [kwh / 12] * 12]
    found = read(
        download(
            times, grid_consumption=grid, solar_production=[each for kwh in SUN for each in [kwh, *[""] * 11]]
        )
    )
    assert hourly(found) == [approx([sum(each) for each in zip(USE, SUN, strict=True)]), approx(SUN)]


@pytest.mark.parametrize("gap", ["", "unavailable"])
def test_a_gap_in_one_of_the_columns_that_add_up_is_a_gap(read, gap):
    found = read(
        table(["house_kw", "parlour_kw"], USE, [*USE[:70], *[gap] * 26]),
        demand_columns=("house_kw", "parlour_kw"),
    )
    assert hourly(found)[0] == approx([2 * kw for kw in USE[:70]])


def test_day_and_night_rates_that_take_turns_have_no_gaps(read):
    day, night = (
        [kw if bool(sun) == is_day else "" for kw, sun in zip(USE, SUN, strict=True)]
        for is_day in (True, False)
    )
    assert hourly(read(table(["day_kw", "night_kw"], day, night), demand_columns=("day_kw", "night_kw")))[
        0
    ] == approx(USE)


@pytest.mark.parametrize("lost", [range(0), range(35, 38), range(43, 96)], ids=["nights", "a noon", "days"])
def test_demand_is_a_gap_where_it_needs_a_solar_figure_that_is_missing_by_day(read, lost):
    solar = [kw if kw and n not in lost else "unavailable" for n, kw in enumerate(SUN)]
    found = read(table(["import_kw", "export_kw", "solar_kw"], USE, [0] * 96, solar))
    assert hourly(found)[0] == approx([USE[n] + SUN[n] for n in range(96) if n not in lost])


@pytest.mark.parametrize("first", [0, 500])
@pytest.mark.parametrize("count", range(3, 11))
def test_a_running_total_of_a_few_rows_is_not_taken_for_readings(read, count, first):
    lines = table(["Usage (kWh)"], totals := [first + 10 * n for n in range(96)])[: count + 1]
    with pytest.raises(UserError, match=r"running total.*--insist"):
        read(lines)
    assert hourly(read(lines, insist=True))[0] == approx(totals[:count])


@pytest.mark.parametrize(("name", "count"), [("Usage (kWh)", 2), ("demand_kw", 2), ("demand_kw", 8)])
def test_one_rise_or_a_short_rise_in_power_is_read_with_a_warning(read, name, count):
    assert "running total" in read(table([name], [20 + n for n in range(96)])[: count + 1]).ignored
    assert not read(table([name], [20 - n % 2 for n in range(96)])[: count + 1]).ignored


def test_an_array_that_is_built_later_leaves_the_first_ones_sun(read):
    found = read(table(["demand_kw", "PV 1 (kW)", "PV 2 (kW)"], USE, SUN, [""] * 48 + SUN[48:]))
    assert hourly(found)[1] == approx(SUN[:48] + [2 * kw for kw in SUN[48:]])


@pytest.mark.parametrize("names", [["demand_kw", "solar_kw"], ["import_kw", "export_kw"]])
def test_days_with_no_figure_for_solar_or_export_are_gaps(read, names):
    assert len(hourly(read(table(names, USE, SUN[:24] + [""] * 48 + SUN[72:])))[0]) == 48


def test_rates_of_import_that_meet_in_a_row_add_up_beside_export_and_solar(read):
    day, night = (
        [10 if (t.hour > 7) == by_day or t.hour == 7 else "N/A" for t in TIMES] for by_day in (1, 0)
    )
    names = "Import day (kW)", "Import night (kW)", "Export (kW)", "Solar (kW)", "Report ID"
    found = read(
        table(names, day, night, [0] * 96, SUN, ["r17"] * 96),
        demand_columns=names[:2],
        solar_columns=names[3:4],
    )
    assert hourly(found)[0] == approx([10 + 10 * (n % 24 == 7) + SUN[n] for n in range(96)])


def test_a_figure_that_is_unavailable_is_never_taken_for_an_idle_column(read):
    early, late = ["unavailable"] * 30 + USE[30:], USE[:66] + ["unavailable"] * 30
    found = read(table(["house_kw", "parlour_kw"], early, late), demand_columns=("house_kw", "parlour_kw"))
    assert hourly(found)[0] == approx([2 * kw for kw in USE[30:66]])
    assert hourly(read(table(["import_kw", "export_kw"], USE, early)))[0] == approx(USE[30:])


def test_one_zero_among_empty_exports_makes_no_gaps_of_them(read):
    exports = ["0.00", *(3 if kw > 4 else "" for kw in SUN[1:])]
    assert hourly(read(table(["import_kw", "export_kw"], USE, exports)))[0] == approx(USE)


def starts_at(found):
    return datetime.fromtimestamp(900 * min(found.readings), UTC)


@pytest.mark.parametrize(
    ("names", "zone", "ahead_h"),
    [
        (["Time (GMT)"], [], 0),
        (["Time (GMT/UTC)"], [], 0),
        (["GMT reading time"], [], 0),
        (["Date and time (UTC+00:00)"], [], 0),
        (["Time (UTC+02:00)"], [], 2),
        (["Time GMT-0330"], [], -3.5),
        (["Time", "Time zone"], ["UTC"], 0),
    ],
)
def test_a_zone_that_the_file_states_is_used_and_not_overruled(read, names, zone, ahead_h):
    rows = [[f"{time + ahead_h * HOUR:%F %R}", *zone, kw] for time, kw in zip(TIMES, USE, strict=True)]
    lines = [[*names, "Load kW"], *rows]
    assert starts_at(read(lines)) == TIMES[0]
    with pytest.raises(UserError, match="--timezone is Europe/Dublin"):
        read(lines, timezone="Europe/Dublin")


@pytest.mark.parametrize(
    ("name", "first"), [("Time (GMT/BST)", 0), ("Time (UTC+00:00) London", 0), ("Time (GMT)", 60)]
)
def test_a_zone_that_the_file_does_not_contradict_is_taken(read, name, first):
    local = (time.astimezone(ZoneInfo("Europe/London")) for time in TIMES)
    rows = [[f"{time:%F %R}", kw] for time, kw in zip(local, USE, strict=True)][first:]
    assert starts_at(read([[name, "Load kW"], *rows], timezone="Europe/London")) == TIMES[first]


@pytest.mark.parametrize(
    ("names", "form"),
    [
        ("Date,Time to", "{0:%F},{1:%R}"),
        ("Period ended (time)", "{1:%F %R}"),
        ("Date,Time from,Time to", "{0:%F},{0:%R},{1:%R}"),
    ],
)
def test_a_column_that_names_the_end_of_its_rows_dates_them_by_their_end(read, names, form):
    rows = [[form.format(time, time + HOUR), kw] for time, kw in zip(TIMES, USE, strict=True)]
    found = read([[names, "Load kW"], *rows], timezone="UTC")
    assert starts_at(found) == TIMES[0] and hourly(found)[0] == approx(USE, abs=0.01)


@pytest.mark.parametrize(
    ("name", "is_chosen"), [("demand_kw", False), ("Total consumption kW", False), ("Load kW", True)]
)
def test_all_that_the_farm_used_is_not_taken_for_its_import_beside_export(read, name, is_chosen):
    net, options = (
        [kw - 8 * sun for kw, sun in zip(USE, SUN, strict=True)],
        {"demand_columns": (name,) * is_chosen},
    )
    drawn, exported = [max(kw, 0) for kw in net], [max(-kw, 0) for kw in net]
    with pytest.raises(UserError, match=r"all that the farm used.*--import-column"):
        read(table([name, "Export kW"], USE, exported), **options)
    found = read(table([name, "Export kW"], drawn, exported), import_columns=(name,))
    assert hourly(found) == [approx(drawn, abs=0.01), approx(exported)]


@pytest.mark.parametrize(("name", "is_stated"), [("Import kW", False), ("Consumption kW", True)])
def test_an_import_that_shares_its_hours_with_export_is_read(read, name, is_stated):
    """The load runs for half of each hour, and the sun is exported in the other half."""
    drawn = [kw - 1.5 * sun for kw, sun in zip(USE, SUN, strict=True)]
    lines = table([name, "Export kW"], drawn, [1.5 * sun for sun in SUN])
    assert hourly(read(lines, import_columns=(name,) * is_stated))[0] == approx(drawn, abs=0.01)
