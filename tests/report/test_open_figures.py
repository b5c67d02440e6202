"""Figures of the report that are still wrong."""

import dataclasses
import re

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere import research
from lowmere.core.grid.billing import DemandCharge, DemandTariff, demand_cost
from lowmere.core.grid.local_hours import WEEKDAYS
from lowmere.core.grid.site import DAY, Battery, Branch
from lowmere.lab.report.headlines import answers
from lowmere.lab.report.page import page
from lowmere.lab.report.run import read_run
from lowmere.lab.report.score import examine
from lowmere.lab.report.year import yearly
from tests.open_bugs import still_open
from tests.sim.test_constraints import branched, sunny

pytestmark = pytest.mark.slow


def examined(fleet, folder):
    research.study(fleet, rounds=3, processes=1, out=folder)
    return examine(read_run(folder, fleet))


@still_open("each dispatch has an idle baseline of its own")
def test_two_savings_under_an_export_cap_differ_as_their_bills_do(tmp_path):
    found = examined(sunny(), tmp_path)
    bills = [
        0.1 * (found.accounts.load_kw + each.powers.added_kw).sum() / 4
        + found.accounts.wear(each.powers).sum()
        for each in (found.lowmere, found.fixed)
    ]
    lead = found.lowmere.saving_by_farm.sum() - found.fixed.saving_by_farm.sum()
    assert lead == pytest.approx(bills[1] - bills[0], abs=0.01)


@still_open("a run's part of a demand charge is spread over its hours, and then scaled by days")
def test_a_years_demand_charge_does_not_depend_on_a_runs_first_weekday():
    tariff = DemandTariff("UTC", (DemandCharge("16:00", "19:00", WEEKDAYS[:5], price_per_kw=10.0),))
    spans = [range((20_000 + day) * DAY, (20_004 + day) * DAY) for day in range(7)]
    years = [
        yearly(demand_cost(np.ones(len(span)), tariff.periods(span, pro_rata=True))).likely for span in spans
    ]
    assert years == pytest.approx([120] * 7, rel=0.05)


@still_open("export is given as a part of the import cap")
def test_export_under_its_own_cap_is_not_set_against_the_import_cap(tmp_path):
    assert "limits only import" not in answers(examined(sunny(), tmp_path))[0].detail


@still_open("each cap's hours in breach are added up")
def test_an_hour_in_breach_of_two_caps_counts_once(tmp_path):
    (feeder,) = (fleet := branched()).feeders
    (mill,) = feeder.branches
    nested = replace(mill, parent_id="spur"), Branch("spur", mill.cap_kw)
    found = examined(dataclasses.replace(fleet, feeders=(replace(feeder, branches=nested),)), tmp_path)
    breached = np.any([each.breached for each in found.accounts.caps(found.uncoordinated.added_kw)], 0)
    assert float(re.search(r"in breach for ([\d.]+) h", answers(found)[0].detail)[1]) == breached.sum() / 4


@still_open("the report has no word on demand charges")
def test_the_report_says_that_its_savings_include_demand_charges(tmp_path):
    fleet = branched()
    found = examined(dataclasses.replace(fleet, demand_prices=dict.fromkeys(fleet.site_ids, 12.0)), tmp_path)
    assert "demand charge" in page(found, "run").lower()


@still_open("farms with no battery are counted among those that saved more or less")
def test_no_more_farms_saved_more_or_less_than_have_a_battery(tmp_path):
    (feeder,) = (fleet := sunny()).feeders
    bare = (replace(site, battery=Battery(0.0, 0.0, 0.95, 0.0)) for site in feeder.sites[:16])
    fleet = dataclasses.replace(fleet, feeders=(replace(feeder, sites=(*bare, *feeder.sites[16:])),))
    fleet.import_price[:] = 100 * branched().import_price  # so that batteries charge, for large gains
    fleet.export_price[:] = 1.0
    said = r"(\d+) of the (\d+) farms with a battery saved more, and (\d+) less"
    more, batteries, less = map(int, re.search(said, page(examined(fleet, tmp_path), "run")).groups())
    assert more + less <= batteries


@still_open("only the three fullest of the other caps get a figure")
def test_the_report_gives_a_figure_for_every_cap(tmp_path):
    (feeder,) = (fleet := branched()).feeders
    names = "spur", "lane", "hill"
    sites = [replace(site, branch_id=site.branch_id or names[n % 3]) for n, site in enumerate(feeder.sites)]
    branches = *feeder.branches, *(Branch(name, 400.0) for name in names)
    fleet = dataclasses.replace(fleet, feeders=(replace(feeder, sites=tuple(sites), branches=branches),))
    text = page(examined(fleet, tmp_path), "run")
    assert [each.branch_id for each in branches if f"branch {each.branch_id}" not in text] == []


@still_open("the advice is the same for any run that has a reserve")
def test_a_report_on_two_meters_does_not_advise_fitting_one(tmp_path):
    assert "One meter at a feeder's head" not in page(examined(branched(metered=True), tmp_path), "run")
