"""Public holidays, from a file to the inputs of a round."""

import dataclasses
from datetime import date

import pytest
from msgspec import UNSET

from lowmere import research
from lowmere.core.grid.holidays import date_of, day_of
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.summing import outlook_digest
from lowmere.errors import UserError
from lowmere.provision.holidays_file import read_holidays
from lowmere.replica.api.holidays import list_holidays, set_holidays
from lowmere.store.catalogue import read_price_book
from tests.deployment.coop import FEEDER
from tests.deployment.test_sudden_caps import NOW_S, founded

NOW = int(NOW_S // 900)
TODAY = NOW // DAY


async def outlook_of(call):
    return (await read_price_book(call.client, range(TODAY, TODAY + 1))).outlook(NOW, FEEDER, ())


async def test_farms_are_told_of_the_near_holidays_and_the_check_is_of_the_same_inputs():
    before = await outlook_of(call := await founded())
    dates = [date_of(TODAY + days) for days in (-30, -8, 1, 300)]
    await set_holidays(call, [*reversed(dates), dates[0]])
    assert await list_holidays(call) == dates
    outlook = await outlook_of(call)
    assert before.holidays is UNSET and outlook.for_farm(FEEDER.sites[0].site_id).holidays == (
        TODAY - 8,
        TODAY + 1,
    )
    assert outlook_digest(outlook) == outlook_digest(before)


def test_a_fleet_keeps_its_holidays(tmp_path):
    fleet = dataclasses.replace(research.generate_fleet(8, 8), holidays=(day_of(date(2027, 3, 17)),))
    research.write_fleet(fleet, tmp_path)
    assert read_holidays(tmp_path / "holidays.csv") == [date(2027, 3, 17)]
    assert research.read_fleet(tmp_path).holidays == fleet.holidays


def test_a_holiday_that_is_no_date_is_named(tmp_path):
    (path := tmp_path / "holidays.csv").write_text("date,name\n2027-03-17,St Patrick\n01/05/2027,May Day\n")
    with pytest.raises(
        UserError,
        match=r"holidays\.csv, row 3, column date: '01/05/2027' may have the day or the month first",
    ):
        read_holidays(path)


@pytest.mark.parametrize(
    "cell", ["25/12/2027", "12/25/2027", "25.12.2027", "2027-12-25 00:00:00", "25-Dec-27", "46746"]
)
def test_a_holiday_is_read_as_a_spreadsheet_saves_it(tmp_path, cell):
    (path := tmp_path / "holidays.csv").write_text(f"date\n{cell}\n")
    assert read_holidays(path) == [date(2027, 12, 25)]


def test_a_holiday_that_may_have_its_day_or_month_first_goes_by_the_others_or_is_refused(tmp_path):
    (path := tmp_path / "holidays.csv").write_text("date\n03/05/2027\n25/12/2027\n")
    assert read_holidays(path) == [date(2027, 5, 3), date(2027, 12, 25)]
    path.write_text("date\n03/05/2027\n")
    with pytest.raises(UserError, match="day or the month first"):
        read_holidays(path)
