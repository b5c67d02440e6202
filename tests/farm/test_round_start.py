"""A farm that is charging as a round starts."""

import time
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY
from lowmere.core.protocol.messages import Rejected, SiteConfig
from lowmere.farm import round_client
from lowmere.runtime.clock import WallClock
from tests.farm.rig import CEILING_KW, NOW, SITE, Rig, flat

PRICES = np.where(np.arange(DAY) < 12, 0.1 + np.arange(DAY) / 1000, 0.3)


async def charging(tmp_path, skew_s=0.0):
    """30 s before round 2, by the farm's clock."""
    rig = Rig(tmp_path)
    await rig.boot()
    rig.open(1, prices=PRICES, skew_s=skew_s)
    rig.hear_outcome(1)
    rig.time_s = (NOW + 4) * 900 - 30.0
    await rig.run(30)
    assert rig.draws_kw[-1] == pytest.approx(CEILING_KW, abs=0.1)
    rig.draws_kw.clear()
    return rig


@pytest.mark.parametrize(("late_s", "skew_s"), [(3, 0), (24, 0), (75, 60)])
async def test_it_goes_on_while_the_opening_is_on_its_way(tmp_path, late_s, skew_s):
    rig = await charging(tmp_path, skew_s)
    await rig.run(late_s)
    rig.open(2, prices=PRICES, skew_s=skew_s)
    await rig.run(30)
    assert min(rig.draws_kw) > 0.98 * CEILING_KW


async def test_if_no_opening_comes_it_keeps_to_the_fallback_allowance(tmp_path):
    rig = await charging(tmp_path)
    await rig.run(900)
    assert max(rig.draws_kw) <= CEILING_KW + 0.01


@pytest.mark.parametrize(("checked_part", "most_kw"), [(1.0, 0.75 * SITE.share_kw), (0.75, CEILING_KW)])
async def test_a_temporary_cap_cuts_it_only_if_the_last_round_did_not_know(tmp_path, checked_part, most_kw):
    rig = await charging(tmp_path)
    machine = rig.program.round_client.machine
    limit = replace(machine.outcome.limit, share_scale=flat(checked_part))
    machine.trust.outcome = replace(machine.outcome, limit=limit)
    rig.open(2, cap_kw=750, prices=PRICES)
    await rig.run(30)
    assert max(rig.draws_kw) == pytest.approx(most_kw, abs=0.5)


@pytest.mark.parametrize("is_clock_fast", [False, True])
async def test_an_opening_that_waited_through_a_pause_is_no_proof_of_a_wrong_clock(
    tmp_path, monkeypatch, is_clock_fast
):
    rig, hang_ups = await charging(tmp_path), []
    client, time_s, uptime_s = rig.program.round_client, time.time, WallClock.uptime_s
    monkeypatch.setattr(client.link, "hang_up", lambda: hang_ups.append(True))
    client.hello()
    monkeypatch.setattr(round_client, "time", SimpleNamespace(time=lambda: time_s() + 135, monotonic=time_s))
    monkeypatch.setattr(WallClock, "uptime_s", lambda clock: uptime_s(clock) + 135)
    rig.open(2, prices=PRICES)  # It was sent 135 s ago.
    assert hang_ups and not client.clock_is_wrong
    client.hello()
    rig.open(2, prices=PRICES, skew_s=0 if is_clock_fast else -135)
    assert client.clock_is_wrong == is_clock_fast and len(hang_ups) == 1


async def test_an_opening_that_waited_on_a_full_link_is_answered_with_no_new_handshake(tmp_path, monkeypatch):
    rig, hang_ups = await charging(tmp_path), []
    client = rig.program.round_client
    monkeypatch.setattr(client.link, "hang_up", lambda: hang_ups.append(True))
    client._fresh_until_s = 0.0  # It greeted long ago.
    for round, waited_s in (2, 50), (3, 75):
        rig.open(round, prices=PRICES, skew_s=waited_s)
        assert not hang_ups and abs(client.skew_s) < 30


async def test_under_an_unchecked_cap_the_fallback_allowance_binds_where_the_share_is_higher(tmp_path):
    rig = await charging(tmp_path)
    rig.program.round_client.hear(SiteConfig(replace(SITE, share_kw=100), 0, 1))
    rig.open(2, cap_kw=750, prices=PRICES)
    await rig.run(30)
    assert max(rig.draws_kw) == pytest.approx(CEILING_KW, abs=0.5)


async def test_a_slow_clock_that_was_slewed_right_is_believed_after_a_new_greeting(tmp_path, monkeypatch):
    rig, hang_ups = await charging(tmp_path), []
    client = rig.program.round_client
    monkeypatch.setattr(client.link, "hang_up", lambda: hang_ups.append(client.hello()))
    rig.open(2, prices=PRICES, skew_s=-135)
    assert client.clock_is_wrong
    client._fresh_until_s = 0.0
    for _ in range(2):  # The second answers the greeting.
        rig.open(3, prices=PRICES)
    assert len(hang_ups) == 1 and not client.clock_is_wrong


async def test_a_farm_that_is_turned_away_for_good_stops_charging(tmp_path):
    rig = await charging(tmp_path)
    rig.program.round_client.link._take_refusal("a", Rejected(0, "unknown", "not on the roster", True))
    await rig.run(30)
    assert rig.battery_kw <= 0
