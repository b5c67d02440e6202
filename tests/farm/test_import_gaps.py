"""In every layout, days for which one part of a farm's flow has no figures are gaps, and not zeros."""

from datetime import UTC, datetime, timedelta

import pytest
from pytest import approx

from lowmere.core.grid.time import INTERVAL_S
from lowmere.errors import UserError
from lowmere.farm.meter_files.means import read_meter_file
from lowmere.farm.meter_files.rows import ImportOptions
from lowmere.farm.meter_files.suppliers import NEM_TIME

HOURS = range(7 * 24)
TIMES = [datetime(2024, 1, 8, tzinfo=NEM_TIME) + timedelta(hours=n) for n in HOURS]
USE = [20 + n * 7 % 5 for n in HOURS]
SUN = [max(60 - 12 * abs(n % 24 - 12), 0) for n in HOURS]
NET = [use - sun for use, sun in zip(USE, SUN, strict=True)]
IMPORT, EXPORT = [max(kw, 0) for kw in NET], [max(-kw, 0) for kw in NET]
CHARGE = [30 * (n % 24 in (2, 3)) for n in HOURS]


def lacking(values, days, mark=""):
    return [mark if n // 24 in days else value for n, value in enumerate(values)]


def columns(**named):
    return [["Time", *(f"{name} kWh" for name in named)], *zip(TIMES, *named.values(), strict=True)]


def home_assistant(**sensors):
    rows = ([f"sensor.{kind}", kind, "kWh", *values] for kind, values in sensors.items())
    return [["entity_id", "type", "unit", *TIMES], *rows]


def nem12(**channels):
    lines = [[100, "NEM12", 202402010000, "FROM", "TO"]]
    for name, values in channels.items():
        lines.append([200, 6001234567, "".join(channels), 1, name, "N1", "M1", "kWh", 30, ""])
        for first in HOURS[::24]:
            if values[first] != "":
                halves = [kw / 2 for kw in values[first : first + 24] for _ in range(2)]
                lines.append([300, f"{TIMES[first]:%Y%m%d}", *halves, "A", "", "", 20240201000000, ""])
    return [*lines, [900]]


def esb(**ways):
    lines = [["MPRN", "Read Value", "Read Type", "Read Date and End Time"]]
    for way, values in ways.items():
        for half in range(2 * len(HOURS)):
            end = (TIMES[0] + timedelta(minutes=30 * half + 30)).astimezone(UTC)
            if (kw := values[half // 2]) != "":
                lines.append([1, kw, f"Active {way} Interval (kW)", f"{end:%d-%m-%Y %H:%M}"])
    return lines


def read(folder, lines, **options):
    (path := folder / "meter.csv").write_text("\n".join(",".join(map(str, each)) for each in lines))
    readings = read_meter_file(path, ImportOptions(**options), 1000).readings
    first = TIMES[0].timestamp() // INTERVAL_S
    return {int(at - first) // 4: demand - solar for at, (demand, solar) in readings.items()}


LAYOUTS = {
    "a battery in Home Assistant": lambda days: home_assistant(
        grid_consumption=[kw + charge for kw, charge in zip(IMPORT, CHARGE, strict=True)],
        grid_return=EXPORT,
        battery_in=lacking(CHARGE, days),
    ),
    "export in Home Assistant": lambda days: home_assistant(
        grid_consumption=IMPORT, grid_return=lacking(EXPORT, days, "unavailable"), solar_production=SUN
    ),
    "a circuit in NEM12": lambda days: nem12(
        E1=lacking([0.9 * kw for kw in IMPORT], days), E2=[0.1 * kw for kw in IMPORT], B1=EXPORT
    ),
    "export in NEM12": lambda days: nem12(E1=IMPORT, B1=lacking(EXPORT, days)),
    "export from ESB": lambda days: esb(Import=IMPORT, Export=lacking(EXPORT, days)),
    "a column of export": lambda days: columns(Import=IMPORT, Export=lacking(EXPORT, days, "N/A")),
}


@pytest.mark.parametrize("days", [(), (2, 3, 4)])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_just_the_days_that_have_every_part_are_stored(tmp_path, layout, days):
    expected = {n: NET[n] for n in HOURS if n // 24 not in days}
    assert read(tmp_path, LAYOUTS[layout](days)) == approx(expected, abs=0.01)


def test_before_exports_first_figure_only_the_hours_that_import_are_stored(tmp_path):
    found = read(tmp_path, LAYOUTS["a column of export"]((0, 1, 2)))
    assert found == approx({n: NET[n] for n in HOURS if n >= 72 or IMPORT[n]}, abs=0.01)


def test_a_meter_that_leaves_no_export_empty_loses_no_hour_without_import(tmp_path):
    lines = columns(Import=IMPORT, Export=[0.5 if n == 12 else "" for n in HOURS])
    assert list(read(tmp_path, lines)) == list(HOURS)


@pytest.mark.parametrize("days", [(0, 1, 2), (1, 2, 3, 4, 5, 6)])
def test_a_battery_that_is_unavailable_is_never_taken_for_an_idle_one(tmp_path, days):
    drawn = [kw + charge for kw, charge in zip(USE, CHARGE, strict=True)]
    lines = home_assistant(grid_consumption=drawn, battery_in=lacking(CHARGE, days, "unavailable"))
    assert read(tmp_path, lines) == approx({n: USE[n] for n in HOURS if n // 24 not in days}, abs=0.01)


def test_meters_that_fail_on_different_days_are_not_taken_for_day_and_night_rates(tmp_path):
    lines = columns(Parlour=lacking(USE, (1, 2)), Yard=lacking(USE, (4, 5)))
    found = read(tmp_path, lines, demand_columns=("Parlour kWh", "Yard kWh"))
    assert found == approx({n: 2 * USE[n] for n in HOURS if n // 24 in (0, 3, 6)}, abs=0.01)


def test_a_column_of_import_that_is_given_as_demand_beside_solar_is_asked_about(tmp_path):
    with pytest.raises(UserError, match="count twice"):
        read(
            tmp_path,
            columns(Import=IMPORT, Solar=SUN),
            demand_columns=("Import kWh",),
            solar_columns=("Solar kWh",),
        )


def absent(values, hours, mark=""):
    return [mark if n in hours else value for n, value in enumerate(values)]


def with_sensor(lines, kind, values):
    return [*lines, ["sensor.second", kind, "kWh", *values]]


LOSSES = {  # the file, and hours that must still be stored
    "one of two arrays": (
        with_sensor(
            home_assistant(
                grid_consumption=IMPORT, grid_return=EXPORT, solar_production=[kw / 4 for kw in SUN]
            ),
            "solar_production",
            lacking([0.75 * kw for kw in SUN], (3, 4), "unavailable"),
        ),
        range(60),
    ),
    "solar for a day": (columns(Import=IMPORT, Export=EXPORT, Solar=absent(SUN, range(81, 93))), range(81)),
    "a battery for its peak": (
        home_assistant(
            grid_consumption=[kw + charge for kw, charge in zip(USE, CHARGE, strict=True)],
            battery_in=absent(CHARGE, range(73, 78)),
        ),
        range(74),
    ),
    "a meter that was replaced": (
        with_sensor(
            home_assistant(grid_consumption=absent(USE, HOURS[50:])),
            "grid_consumption",
            absent(USE, HOURS[:50]),
        ),
        HOURS,
    ),
    "a solar sensor that was replaced": (
        with_sensor(
            home_assistant(
                grid_consumption=IMPORT, grid_return=EXPORT, solar_production=absent(SUN, HOURS[60:])
            ),
            "solar_production",
            absent(SUN, HOURS[:60]),
        ),
        HOURS,
    ),
    "export that began late": (
        columns(
            Import=USE[:120] + IMPORT[120:],
            Export=lacking(EXPORT, (0, 1, 2, 3, 4, 6)),
            Solar=[0] * 120 + SUN[120:],
        ),
        range(144),
    ),
}


@pytest.mark.parametrize("loss", LOSSES)
def test_a_sensor_that_is_lost_is_not_taken_for_0(tmp_path, loss):
    lines, kept = LOSSES[loss]
    hours = list(read(tmp_path, lines))
    readings = list(read_meter_file(tmp_path / "meter.csv", ImportOptions(), 1000).readings.values())
    assert [demand for demand, _ in readings[::4]] == approx([USE[n] for n in hours]) and set(kept) <= set(
        hours
    )


@pytest.mark.parametrize("name", ["Consumption", "Usage", "Total consumption", "Metered load"])
@pytest.mark.parametrize("panels", [1, 1 / 6])
@pytest.mark.parametrize("is_import", [False, True])
def test_a_consumption_beside_solar_is_asked_about_and_then_read_as_stated(tmp_path, name, panels, is_import):
    sun = [panels * kw for kw in SUN]
    net = [use - kw for use, kw in zip(USE, sun, strict=True)]
    figures = [max(kw, 0) for kw in net] if is_import else USE
    lines = columns(**{name: figures}, Export=[max(-kw, 0) for kw in net], Generation=sun)
    for insist in False, True:
        with pytest.raises(UserError, match=f"--demand-column '{name} kWh' .* --import-column '{name} kWh'"):
            read(tmp_path, lines, insist=insist)
    stated = {"import_columns" if is_import else "demand_columns": (f"{name} kWh",)}
    assert list(read(tmp_path, lines, **stated).values()) == approx(net, abs=0.01)


@pytest.mark.parametrize(
    "named",
    [
        {"Load": USE, "Export": EXPORT, "Solar": SUN},
        {"Grid consumption": IMPORT, "Export": EXPORT, "Solar": SUN},
        {"Grid consumption": IMPORT, "Export": EXPORT},
        {"Consumption": USE, "Import": IMPORT, "Export": EXPORT, "Solar": SUN},
    ],
    ids=", ".join,
)
def test_a_column_that_is_plainly_demand_or_import_needs_no_option(tmp_path, named):
    assert list(read(tmp_path, columns(**named)).values()) == approx(NET, abs=0.01)


def test_a_consumption_beside_columns_with_no_figures_needs_no_option(tmp_path):
    lines = columns(Consumption=USE, Export=[0] * len(HOURS), Solar=[""] * len(HOURS))
    assert list(read(tmp_path, lines).values()) == approx(USE, abs=0.01)


def test_an_import_beside_solar_with_no_export_is_read_only_if_the_farm_is_said_to_use_it_all(tmp_path):
    drawn = [use - kw / 6 for use, kw in zip(USE, SUN, strict=True)]
    lines, stated = columns(Usage=drawn, Solar=[kw / 6 for kw in SUN]), {"import_columns": ("Usage kWh",)}
    with pytest.raises(UserError, match="import and solar, but no export"):
        read(tmp_path, lines, **stated)
    assert list(read(tmp_path, lines, **stated, insist=True).values()) == approx(drawn, abs=0.01)


def test_a_meter_that_begins_days_after_another_was_lost_is_not_its_replacement(tmp_path):
    lines = home_assistant(grid_consumption=absent(USE, HOURS[50:]), grid_return=[0] * len(HOURS))
    assert not read(
        tmp_path, with_sensor(lines, "grid_consumption", absent([kw / 10 for kw in USE], HOURS[:120]))
    )


def test_days_that_are_left_out_at_the_end_are_named(tmp_path):
    read(tmp_path, columns(Import=IMPORT, Export=EXPORT, Solar=absent(SUN, HOURS[96:])))
    assert "left out" in read_meter_file(tmp_path / "meter.csv", ImportOptions(), 1000).ignored


def warnings(folder):
    return read_meter_file(folder / "meter.csv", ImportOptions(), 1000).ignored


def test_the_true_demand_of_a_farm_that_works_by_night_is_read_beside_its_solar(tmp_path):
    use = [(6 if kw else 35) + n * 3 % 7 / 10 for n, kw in enumerate(SUN)]
    found = read(tmp_path, columns(Demand=use, Solar=SUN))
    assert list(found.values()) == approx([kw - SUN[n] for n, kw in enumerate(use)], abs=0.01)
    assert not warnings(tmp_path)


def in_turn(kind, values, *spans):
    """A file in which one sensor of this type after another has the values, each for a span of hours."""
    is_solar = kind == "solar_production"
    lines = home_assistant(grid_consumption=IMPORT, grid_return=EXPORT) if is_solar else home_assistant()
    for span in spans:
        lines = with_sensor(lines, kind, absent(values, set(HOURS) - set(span), "unavailable"))
    return lines


@pytest.mark.parametrize(("kind", "values"), [("solar_production", SUN), ("grid_consumption", USE)])
@pytest.mark.parametrize(
    "spans",
    [
        (HOURS[:48], HOURS[120:]),
        (HOURS[:24], HOURS[72:96], HOURS[144:]),
        (HOURS[:48], HOURS[48:120], HOURS[120:]),
    ],
)
def test_the_days_after_an_inverter_or_a_meter_was_replaced_are_read(tmp_path, kind, values, spans):
    found = read(tmp_path, in_turn(kind, values, *spans))
    net = NET if kind == "solar_production" else USE
    assert found == approx({n: net[n] for span in spans for n in span}, abs=0.01)
    assert warnings(tmp_path).count("replacement") == len(spans) - 1


def test_a_replacement_that_was_set_up_days_before_it_counted_is_read(tmp_path):
    lines = in_turn("solar_production", SUN, HOURS[:96])
    lines = with_sensor(lines, "solar_production", [""] * 24 + [0] * 72 + SUN[96:])
    assert list(read(tmp_path, lines).values()) == approx(NET, abs=0.01)


@pytest.mark.parametrize(("kind", "values"), [("solar_production", SUN), ("grid_consumption", USE)])
def test_the_zeros_of_a_replacement_that_does_not_count_yet_are_a_gap(tmp_path, kind, values):
    lines = with_sensor(in_turn(kind, values, HOURS[:72]), kind, [""] * 24 + [0] * 96 + values[120:])
    assert {*HOURS[:72], *HOURS[128:]} <= read(tmp_path, lines).keys() <= {*HOURS[:72], *HOURS[120:]}


def test_the_replacement_of_one_array_does_not_stand_in_for_another_that_was_lost(tmp_path):
    lines = in_turn("solar_production", [kw / 2 for kw in SUN], HOURS[:48], HOURS[:120], HOURS[120:])
    assert list(read(tmp_path, lines)) == list(HOURS[:48]) and "last 119 hours" in warnings(tmp_path)


def test_days_that_are_left_out_at_the_start_are_named(tmp_path):
    read(tmp_path, in_turn("grid_consumption", USE, HOURS, HOURS[96:]))
    assert "first 96 hours" in warnings(tmp_path)
