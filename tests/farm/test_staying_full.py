"""Refilling a backup, and keeping a battery full, whatever the prices, the listing and the link do."""

import math

import numpy as np
import pytest
from msgspec.structs import replace
from pytest import approx

from lowmere.core.grid.site import stricter_of
from lowmere.core.protocol.messages import FallBack
from lowmere.farm.keep_full import set_keep_full
from tests.farm.rig import CHEAP_FIRST, SITE, Rig
from tests.farm.test_farmer import keep_full
from tests.farm.test_records import booted

FLAT, NO_PRICES = np.full(96, 0.25), np.full(96, np.nan)


async def with_a_backup(folder, monkeypatch, backup_kwh, stored_kwh, prices):
    monkeypatch.setattr("tests.farm.rig.SITE", replace(SITE, backup_kwh=backup_kwh))
    rig = await booted(folder)
    rig.stored_kwh = stored_kwh
    rig.publish(prices=prices)
    return rig


@pytest.mark.parametrize("prices", [FLAT, NO_PRICES], ids=["flat", "no prices"])
@pytest.mark.parametrize(("backup_kwh", "stored_kwh"), [(10.0, 7.0), (3.0, 0.0), (40.0, 30.0)])
async def test_a_used_backup_is_refilled_to_the_end(tmp_path, monkeypatch, backup_kwh, stored_kwh, prices):
    rig = await with_a_backup(tmp_path, monkeypatch, backup_kwh, stored_kwh, prices)
    await rig.run(1800)
    assert rig.stored_kwh == approx(backup_kwh, abs=0.05)


async def test_a_coarse_gauge_does_not_make_a_battery_cycle_at_its_backup(tmp_path, monkeypatch):
    rig = await with_a_backup(tmp_path, monkeypatch, 9.0, 12.0, 0.4 - CHEAP_FIRST)
    jitter = rig.spoil
    rig.spoil = lambda sample: jitter(sample)._replace(stored_kwh=2.0 * math.floor(sample.stored_kwh / 2))
    await rig.run(7200, load_kw=5)
    assert rig.stored_kwh < 10 and max(kw for kw, _ in rig.commands) == 0


def test_a_listing_with_a_battery_smaller_than_the_backup_takes_nothing_from_it():
    listed = replace(SITE, battery=replace(SITE.battery, kwh=20.0, kw=10.0))
    site = stricter_of(listed, replace(SITE, backup_kwh=50.0))
    assert (site.backup_kwh, site.battery.kwh, site.battery.kw) == (50, 200, 10)


@pytest.mark.parametrize("how", ["restart", "fallback"])
async def test_keep_full_gives_back_no_charge_in_fallback_while_the_load_is_within_the_share(tmp_path, how):
    await keep_full(rig := Rig(tmp_path), 3600)
    rig.publish()
    await rig.run(450)
    await rig.program.describe()
    if how == "restart":
        await keep_full(rig, 3600)
    else:
        rig.program.round_client.hear(FallBack(1))
    await rig.run(300)
    assert min(kw for kw, _ in rig.commands) >= 0 and max(rig.draws_kw[-100:]) <= SITE.share_kw


async def test_the_page_does_not_put_a_discharge_from_before_keep_full_down_to_a_limit(tmp_path):
    rig = await booted(tmp_path)
    rig.stored_kwh = 150.0
    rig.publish(prices=0.4 - CHEAP_FIRST)
    await rig.run(30)
    set_keep_full(rig.logbook.path.parent, rig.time_s, rig.time_s + 3600)
    assert (await rig.program.view()).live.reason == "Starting to fill."


async def test_the_page_says_in_plain_words_that_the_coop_is_out_of_reach(tmp_path):
    await keep_full(rig := Rig(tmp_path), 3600)
    rig.program.round_client.link.trouble = "Cannot connect to host ssl:<ssl.SSLContext object>"
    await rig.run(3)
    view = await rig.program.view()
    assert "can't reach the co-op" in view.live.reason and "SSLContext" not in str(view.problems)
