"""Caps that repeat by day and month: their spans, and the file that they are loaded from."""

import random
from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from lowmere.core.grid.cap_schedule import MAX_PERIODS, CapSchedule, Period, lowest_kw
from lowmere.core.grid.local_hours import QUARTERS, WEEKDAYS
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.caps import AT_ONCE, TemporaryCap, cap_in_force_kw
from lowmere.errors import UserError
from lowmere.operator import Client
from lowmere.provision.caps_file import read_caps
from lowmere.runtime.tables.cells import BadInput
from tests.seeding import drawn

NO_END = 2**31


def interval_of(text):
    return int(datetime.fromisoformat(text).timestamp()) // 900


def holds(period, time):
    clock = f"{time:%H:%M}"
    if period.start < period.end:
        is_in_hours = period.start <= clock < period.end
    else:
        is_in_hours = not period.end <= clock < period.start
    is_its_day = WEEKDAYS[time.weekday()] in (period.days or WEEKDAYS)
    return is_in_hours and is_its_day and time.month in (period.months or [time.month])


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("start", ["2027-03-26T13:15Z", "2027-10-29T02:00Z", "2027-04-01T00:00Z"])
def test_the_lowest_period_holds_by_the_local_clock_through_changes_of_month_and_of_the_clocks(seed, start):
    rng = random.Random(drawn(seed))
    zone = rng.choice(["Europe/Dublin", "Australia/Adelaide", "UTC"])
    periods = tuple(
        Period(
            *rng.sample(QUARTERS[:-1], 2),
            rng.choice([None, tuple(rng.sample(WEEKDAYS, 4))]),
            rng.choice([None, tuple(rng.sample(range(1, 13), 6))]),
            cap_kw=float(rng.randrange(100)),
        )
        for _ in range(5)
    )
    first, count = interval_of(start), 7 * DAY
    times = [datetime.fromtimestamp(900 * (first + n), ZoneInfo(zone)) for n in range(count)]
    expected = [min((each.cap_kw for each in periods if holds(each, t)), default=np.inf) for t in times]
    assert (
        lowest_kw(CapSchedule(periods, zone).spans(first, first + count), first, count).tolist() == expected
    )


def test_a_farm_that_hears_no_more_of_a_schedule_keeps_to_its_lowest_cap():
    schedule = CapSchedule((Period("10:00", "15:00", cap_kw=30), Period("17:00", "19:00", cap_kw=10)), "UTC")
    cap, now = TemporaryCap(AT_ONCE, NO_END, 10, 0, schedule=schedule), interval_of("2027-06-01T00:00Z")
    kw = lowest_kw(cap.spans(now, now + DAY), now, 3 * DAY)
    assert kw[[39, 40, 59, 60, 68]].tolist() == [np.inf, 30, 30, np.inf, 10] and set(kw[DAY:]) == {10}
    assert [cap_in_force_kw(now + slot, 50, [cap]) for slot in (39, 40, 68)] == [50, 30, 10]


@pytest.fixture
def read(tmp_path):
    def read(text, feeder="north", zone=UTC):
        (path := tmp_path / "caps.csv").write_text(text, encoding="utf-8")
        return read_caps(path, feeder, zone)

    return read


WINTER_EVENINGS = Period("17:00", "24:00", WEEKDAYS[:5], (1, 2, 11, 12), cap_kw=1500.5)


@pytest.mark.parametrize(
    "text",
    [
        "months,days,start,end,cap_kw\nnov-feb,mon-fri,17:00,24:00,1500.5",
        'months,days,start,end,cap_kw\n"11, 12, 1, 2",weekdays,17:00:00,00:00:00,1500.5 kW',
        "Winter\n\nMonths;Days;Start;End;Cap (kW)\n\nNovember to Feb;Mo Tu We Th Fr;5 PM;23:59;1500,5",
        "\ufeffMONTHS\tDAYS\tSTART\tEND\tCAP_KW\tDirection\r\n11\u20132\tMon - Fri\t17\t\t1500.5\tImport\r\n",
    ],
)
def test_a_schedule_reads_alike_however_it_is_typed(read, text):
    ((request,),) = read(text).values()
    assert request["schedule"]["periods"] == [WINTER_EVENINGS] and request["direction"] == "import"


@pytest.mark.parametrize(
    ("typed", "hours"),
    [
        ("10:14,14:59", ("10:10", "15:00")),
        ("10:05,10:10", ("10:05", "10:10")),
        ("23:59,06:01", ("23:55", "06:05")),
        ("10:10,10:05", ("10:10", "10:05")),
        ("10:09,10:06", ("00:00", "24:00")),
        ("24:00,00:00", ("00:00", "24:00")),
    ],
)
def test_times_of_day_are_widened_to_steps_of_five_minutes(read, typed, hours):
    ((request,),) = read(f"start,end,cap_kw\n{typed},5").values()
    assert request["schedule"]["periods"] == [Period(*hours, cap_kw=5)]


@pytest.mark.parametrize("column", ["site", "farm_id", "type", "from", "date"])
def test_a_column_that_would_be_ignored_and_so_widen_a_cap_is_refused(tmp_path, column):
    (path := tmp_path / "caps.csv").write_text(f"{column},cap_kw,notes\nx,200,asked by telephone")
    with pytest.raises(UserError, match=f"column {column}: this column is unknown") as raised:
        Client().caps.load(path, feeder="north")
    assert "column notes" not in str(raised.value)


def test_rows_make_one_schedule_for_each_target_and_rows_with_dates_stay_apart(read):
    found = read(
        "feeder_id,site_id,direction,start,end,cap_kw\n"
        "north,,export,10:00,15:00,300\nnorth,a,export,10:00,15:00,5\nnorth,,export,12:00,13:00,200\n"
        "south,,,2027-06-01 17:00,2027-06-01 19:00,400",
        feeder="",
        zone=ZoneInfo("Europe/Dublin"),
    )
    assert [(each["site_id"], len(each["schedule"]["periods"])) for each in found["north"]] == [
        ("", 2),
        ("a", 1),
    ]
    assert found["south"][0]["start"] == datetime(2027, 6, 1, 16, tzinfo=UTC)


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("start,end,cap_kw\n10:65,11:00,5", "row 2, column start: .*time of day"),
        ("start,end,cap_kw\n0.25,0.50,5", "row 2, column start: .*time of day"),
        ("start,end,cap_kw\n10:00,25:00,5", "row 2, column end"),
        ("start,end,cap_kw\n10:00,10:00,5", "row 2, column end: .*another time"),
        ("start,end,cap_kw\n10:00,11:00,-5", "row 2, column cap_kw"),
        ("start,end,cap_kw\n10:00,2027-06-01T19:00Z,5", "row 2, column start"),
        ("days,cap_kw\nmon,5\nt,5", "row 3, column days: found 't'"),
        ("days,cap_kw\n1-5,5", "row 2, column days"),
        ("months,cap_kw\n13,5", "row 2, column months"),
        ("months,cap_kw\nju,5", "row 2, column months"),
        ("direction,cap_kw\nboth,5", "row 2, column direction"),
        ("feeder_id,cap_kw\nsouth,5", "row 2, column feeder_id"),
        ("days,start,cap_kw\nmon,2027-06-01T19:00Z,5", "row 2, column days: .*doesn't repeat"),
        ("start,end,kw\n10:00,11:00,5", "column cap_kw"),
        ("start,cap_kw\n", "no caps|no rows"),
        pytest.param("cap_kw,days\n" + "5,mon\n" * (MAX_PERIODS + 1), "at most 2,500 rows", id="too long"),
    ],
)
def test_a_bad_row_is_named(read, text, words):
    with pytest.raises(BadInput, match=f"caps.csv.*({words})"):
        read(text)


@pytest.mark.parametrize("months", ["9-Apr", "04. Sep", "Apr-09", "4/9", "4. 9.", "4-sep-27", "4月9日"])
def test_months_that_a_spreadsheet_made_into_a_date_are_refused(read, months):
    with pytest.raises(BadInput, match="row 2, column months"):
        read(f"months,cap_kw\n{months},600")


@pytest.mark.parametrize("months", ["4-9", "4.-9.", "4 to 9", "4 5 6 7 8 and 9", "apr/may/jun-sep"])
def test_months_may_be_all_numbers_or_all_names(read, months):
    (cap,) = read(f"months,cap_kw\n{months},600")["north"]
    assert cap["schedule"]["periods"][0].months == (4, 5, 6, 7, 8, 9)


@pytest.mark.parametrize(
    "rows",
    [
        ",,1,,,600\n,,2,,,550\n,,3,,,500",
        ",,1,,,500\n,,2,,,500\n,,3,,,500",
        ",,,7,9,500\n,,,17,19,500",
        ",ash,,,,50\n,max,,,,50",
    ],
)
def test_a_last_cap_whose_figures_happen_to_add_up_is_not_taken_for_a_total(read, rows):
    caps = read(f"feeder_id,site_id,months,start,end,cap_kw\n{rows}")["north"]
    assert sum(len(each["schedule"]["periods"]) for each in caps) == len(rows.splitlines())
