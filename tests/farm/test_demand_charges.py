"""A real farm with a demand charge: its peak, its restarts and its statement."""

import csv
import math
import sqlite3
from datetime import date

import numpy as np
import pytest
from msgspec.structs import replace
from pytest import approx

from lowmere.core.grid.billing import DemandCharge, DemandTariff, month_of
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs
from lowmere.farm.farmer_view import days_of_month, peaks_of_month
from lowmere.farm.page import render
from lowmere.farm.summary import summarise_farm
from tests.farm.rig import NOW, USUAL_KW, Rig, flat

ZONE = "Pacific/Auckland"
OCTOBER = month_of(NOW, ZONE)


class BilledRig(Rig):
    """Its rounds have demand charges, and cheap hours in which it would like to charge at full power."""

    charges = (DemandCharge(price_per_kw=100.0),)

    async def boot(self):
        self.spoil = lambda sample: sample._replace(grid_kw=sample.grid_kw + 0.01 * math.sin(self.time_s))
        await super().boot()
        client, hear = self.program.round_client, self.program.round_client.hear

        def with_charges(message):
            if hasattr(message, "outlook"):
                demand = DemandTariff(ZONE, self.charges)
                message = replace(message, outlook=replace(message.outlook, demand=demand))
            return hear(message)

        client.hear = with_charges
        self.publish()

    async def quarter_hour(self, *loads) -> float:
        """The mean draw of a quarter-hour with these seconds and kW."""
        self.draws_kw.clear()
        for seconds, load_kw in loads or [(900, USUAL_KW)]:
            await self.run(3, load_kw)
            await self.program.loop.recall()
            await self.run(seconds - 3)
        return float(np.mean(self.draws_kw))


async def billed(folder, peak_kw=40.0, at=OCTOBER.start, **changes) -> BilledRig:
    rig = BilledRig(folder)
    vars(rig).update(changes)
    rig.logbook.add_history({at: (peak_kw, 0.0)}, replace=True)
    await rig.boot()
    await rig.program.loop.recall()
    return rig


@pytest.mark.parametrize(
    ("changes", "draw_kw"),
    [
        ({}, 40),
        ({"at": OCTOBER.start - 1}, USUAL_KW),
        ({"charges": (DemandCharge(price_per_kw=100.0, least_kw=50),)}, 50),
        ({"charges": (DemandCharge(price_per_kw=100.0, start="17:00", end="19:00"),)}, 60),
        ({"charges": (DemandCharge(price_per_kw=100.0, months=(6, 7)),)}, 60),
        ({"charges": (DemandCharge(price_per_kw=0.01),), "headroom": flat(1)}, 60),
    ],
    ids=["this month's peak", "last month's", "least kW", "other hours", "other months", "a new peak pays"],
)
async def test_it_charges_up_to_what_the_month_is_billed_for_unless_more_pays(tmp_path, changes, draw_kw):
    rig = await billed(tmp_path, **changes)
    assert await rig.quarter_hour() == approx(draw_kw, rel=0.02 if draw_kw > USUAL_KW else 0.2)


@pytest.mark.parametrize("jump_s", [60, 450, 780, 870])
async def test_a_jump_in_load_within_a_quarter_hour_sets_no_new_peak(tmp_path, jump_s):
    rig = await billed(tmp_path, stored_kwh=100.0)
    assert 39 < await rig.quarter_hour((jump_s, USUAL_KW), (900 - jump_s, 65.0)) <= 40


async def test_the_peak_that_it_could_not_shave_outlasts_a_restart_and_is_on_the_statement(tmp_path):
    rig = await billed(tmp_path, stored_kwh=100.0)
    month_so_far = range(OCTOBER.start + 1, NOW)
    rig.logbook.add_history({each: (USUAL_KW + each % 2 / 100, 0.0) for each in month_so_far}, replace=True)
    assert await rig.quarter_hour((900, 100.0)) == approx(50, abs=1.5)
    peak_kw = float(np.mean(rig.draws_kw))
    await rig.quarter_hour((30, USUAL_KW))
    await rig.program.describe()
    rig.time_s, rig.battery_kw = (NOW + 2) * 900.0, 0.0
    await rig.boot()
    assert 0.97 * peak_kw < await rig.quarter_hour() <= peak_kw

    live, month = await rig.program.describe(), date(2024, 10, 1)
    figures = days_of_month(live, rig.logbook, month), peaks_of_month(live, rig.logbook, month)
    day, charge, total = csv.DictReader(render.statement("dairy", live, *figures).splitlines())
    assert [float(charge[key]) for key in ("peak_kw", "idle_peak_kw")] == approx([peak_kw, 100], abs=0.5)
    assert float(charge["saving"]) == approx(100 * (100 - peak_kw), rel=0.01)
    saving = approx(float(day["saving"]) + float(charge["saving"]), abs=0.02)
    assert float(total["saving"]) == saving == (view := await rig.program.view()).months[month].saving
    assert summarise_farm(rig.config, rig.time_s, 0).saving.in_all == saving
    assert "with an idle battery. The month's saving" in render.home("dairy", view)


@pytest.mark.parametrize(
    ("off", "billed_kw"),
    [
        (range(0), 50),
        (range(3 * DAY + 10, 3 * DAY + 60), 50),
        (range(3 * DAY + 60, 3 * DAY + 80), 100),
        (range(2 * DAY), 100),
        (range(9 * DAY, len(OCTOBER)), 100),
    ],
    ids=["never", "between milkings", "over a milking", "until it was installed", "until next month"],
)
def test_no_saving_is_claimed_on_a_peak_that_came_while_the_controller_was_off(tmp_path, off, billed_kw):
    logbook, last = Rig(tmp_path).logbook, max(10 * DAY, off.stop)
    demand = DemandTariff(ZONE, (DemandCharge(price_per_kw=10.0),))
    logbook.write([], [], outlook=RoundInputs(NOW, NOW, b"", b"", 1.0, b"", demand=demand))
    with sqlite3.connect(logbook.path) as database:
        database.execute("DELETE FROM imported")
        for step in set(range(last + 1)).difference(off):
            row = OCTOBER.start + step, *((100, -50) if step % DAY == 70 else (20, 0))
            database.execute("INSERT INTO measured VALUES (?, 0, 900, ?, 0, ?, 0, 0, 0)", row)
    (peak,) = logbook.peaks(OCTOBER, shadow=False)
    assert (peak.peak_kw, peak.idle_peak_kw, peak.saving) == approx((billed_kw, 100, 10 * (100 - billed_kw)))


async def test_the_farmer_is_told_when_the_peak_holds_the_battery_back_or_makes_it_discharge(tmp_path):
    rig = await billed(tmp_path, stored_kwh=100.0)
    await rig.run(30)
    assert "held back, as more would raise the month's demand charge" in (await rig.program.describe()).reason
    await rig.run(30, load_kw=65.0)
    assert (await rig.program.describe()).reason.startswith("Discharging to hold down the peak")


async def test_keep_full_charges_past_the_peak(tmp_path):
    rig = await billed(tmp_path)
    rig.program.loop.battery.keeps_full = True
    assert await rig.quarter_hour() > 55


async def test_a_logbook_of_the_last_release_has_no_demand_charges_and_gives_its_draws(tmp_path):
    rig = Rig(tmp_path)
    with sqlite3.connect(rig.logbook.path) as database:
        database.execute("INSERT INTO measured VALUES (?, 0, 900, 30, 5, 10, 0, 0, 0)", [NOW])
    assert rig.logbook.peaks(range(NOW + 31 * DAY), shadow=False) == []
    assert rig.logbook.draws_kw(range(NOW - 1, NOW + 2), False) == approx([20, 35, np.nan], 1e-3, nan_ok=True)
