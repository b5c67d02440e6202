"""A farm's real program and the live signal: when it charges by its award, and what its status says."""

import asyncio
import math
import shutil
from pathlib import Path

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from lowmere.cli.farm_text import account_text
from lowmere.core.grid.arrays import pack
from lowmere.core.limits.bids import STEPS, Bids
from lowmere.core.limits.scales import BID_SPAN
from lowmere.core.live.decide import PAUSE_S
from lowmere.core.live.interface import Decision
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.messages import Pong, Signal, to_farm
from lowmere.core.protocol.outcome import sign
from lowmere.core.protocol.signal import LIFE_S, sign_signal, signal_of
from lowmere.farm.control_loop import COMMAND_TIMEOUT_S
from lowmere.farm.summary import FarmSummary
from tests.farm.rig import KEY, NOW, SITE, USUAL_KW, Rig
from tests.hostile.mutate import encoded_mutant, mutant, tries

FENCE, OWNER_AHEAD_S = 7, 1e6  # of the farm, in uptime
ALLOWANCE_KW, AWARD_KW = 10.0, 40.0  # of charging
ALL = Decision(0.0, 1.0, 0.0, 23.0, 5.0, 0.0, True)  # by the live sum, so it releases only the award
FULL = {"cut": 1.0, "increment": 0.0, "pause_s": PAUSE_S}  # as when load alone fills the feeder


def award(rig, round):
    """Opens a round, and gives the farm an outcome in which its bids are awarded AWARD_KW."""
    rig.open(round)
    now, trust = NOW + 4 * (round - 1), rig.program.round_client.machine.trust
    bid_kw, last = pack(np.full((STEPS, BID_SPAN), AWARD_KW)), trust.outcome
    bids = Bids(now, bid_kw, pack(np.full(BID_SPAN, USUAL_KW)), SITE.battery.kw)
    trust.saved = replace(trust.saved, bids=trust.saved.bids | {round: bids})
    limit = replace(last.limit, issued=now, cleared=pack(np.full(BID_SPAN, 4.5)))
    rig.program.round_client.hear(
        sign(replace(last, round=round, version=round, start_s=now * 900, limit=limit), KEY)
    )


async def with_an_award(rig, allowance_kw=ALLOWANCE_KW):
    """Boots a farm into the cheap hours of round 2."""
    rig.stored_kwh = 0.0
    await rig.boot()
    rig.publish(allowance=allowance_kw / 200)
    award(rig, 2)


@pytest.fixture
async def rig(tmp_path):
    await with_an_award(rig := Rig(tmp_path))
    await rig.run(15)
    return rig


def signed(rig, key=KEY, feeder_id="feeder", fence=FENCE, age_s=0.0, binding=None, **fields):
    return sign_signal(
        feeder_id, signal_of(ALL._replace(**fields), fence, rig.time_s - age_s + OWNER_AHEAD_S, binding), key
    )


def hear(rig, signal, trip_s=0.0):
    """Gives the farm a signal, in reply to a datagram that took `trip_s` to reach the owner."""
    sent_s, rig.time_s = rig.time_s, rig.time_s + trip_s
    assert not rig.program.round_client.hear(Pong(sent_s, FENCE, rig.time_s + OWNER_AHEAD_S))
    return rig.program.round_client.hear(signal)


async def limit(rig):
    await rig.run(3)
    return (await rig.program.describe()).limit


async def test_it_charges_beyond_its_award_in_room_that_two_meters_have_just_measured(rig):
    hear(rig, signed(rig, reading_age_s=5.0))
    await rig.run(24)
    live = await rig.program.describe()
    assert 1.1 * AWARD_KW < rig.battery_kw <= live.ceiling_kw - USUAL_KW
    await rig.run(6)
    assert rig.battery_kw <= ALLOWANCE_KW + 0.1


async def test_it_charges_by_its_award_under_a_signal_and_by_its_allowance_within_30_s_of_the_last(rig):
    assert rig.battery_kw == pytest.approx(ALLOWANCE_KW, abs=0.1)
    assert (await limit(rig)).why == "no live signal has come"
    hear(rig, signed(rig))
    await rig.run(24)
    assert rig.battery_kw == pytest.approx(AWARD_KW, rel=0.02)
    live = await rig.program.describe()
    assert live.ceiling_kw == pytest.approx(USUAL_KW + AWARD_KW, abs=0.1)
    text = account_text(FarmSummary("dairy", "feeder", "running", False, [], live, None, [], []))
    assert "the live signal is fresh" in text and "grant    may charge" in text
    await rig.run(6)
    assert rig.battery_kw <= ALLOWANCE_KW + 0.01
    assert "lapsed" in (await limit(rig)).why


@pytest.mark.parametrize("fields", [{}, FULL | {"discharge": 0.2}])
async def test_no_command_that_rests_on_a_signal_would_outlive_it_if_the_computer_died(rig, fields):
    rig.stored_kwh, issued_s, ends_s = 50.0, rig.time_s, []
    hear(rig, signed(rig, **fields))
    while (now_s := rig.time_s) < issued_s + LIFE_S:
        await rig.run(3)
        ends_s.append(now_s + rig.commands[-1][1])
        assert ends_s[-1] > rig.time_s, "it runs out before the next one"
    assert max(ends_s) <= issued_s + 30
    await rig.run(3)
    assert rig.commands[-1][1] == COMMAND_TIMEOUT_S


async def test_a_new_outcome_neither_drops_a_grant_nor_raises_it(rig):
    rig.time_s = (NOW + 8) * 900.0 - 9
    await rig.run(3)
    hear(rig, signed(rig, increment=0.3))
    await rig.run(6)
    granted_kw, since = rig.battery_kw, len(rig.commands)
    rig.open(3)
    await rig.run(6)
    award(rig, 3)
    await rig.run(9)
    assert ALLOWANCE_KW < granted_kw < AWARD_KW
    assert [kw for kw, _ in rig.commands[since:]] == pytest.approx([granted_kw] * 5, abs=0.1)


@pytest.mark.parametrize("grid_kw", [USUAL_KW, math.nan], ids=["sound", "its own meter had failed"])
async def test_a_signal_that_is_lost_just_before_an_outcome_releases_nothing_that_it_withheld(rig, grid_kw):
    rig.time_s = (NOW + 8) * 900.0 - 30
    hear(rig, signed(rig, **FULL))
    sound, rig.spoil = rig.spoil, lambda sample: sample._replace(grid_kw=sample.grid_kw - USUAL_KW + grid_kw)
    await rig.run(60)
    rig.spoil, since = sound, len(rig.commands)
    award(rig, 3)
    await rig.run(900)
    assert max(kw for kw, _ in rig.commands[since:]) == 0


@pytest.mark.parametrize("disk", ["as it was", "from before the signal", "empty"])
async def test_a_restart_brings_no_grant_back_whatever_the_disk_holds(rig, disk, tmp_path):
    data = Path(rig.config.data_dir)
    hear(rig, signed(rig))
    await rig.run(9)
    shutil.copytree(data, tmp_path / "earlier")
    outcome = rig.program.round_client.machine.outcome
    hear(rig, signed(rig, **FULL))
    await rig.run(3)
    if disk != "as it was":
        shutil.rmtree(data)
        shutil.copytree(tmp_path / "earlier", data) if disk != "empty" else data.mkdir()
    await rig.boot(has_climbed=False)
    since = len(rig.commands)
    rig.open(2)
    rig.program.round_client.hear(sign(outcome, KEY))
    for _ in range(12):  # The owner's next signal comes within 10 s.
        await rig.run(12)
        hear(rig, signed(rig, **FULL))
    assert max(kw for kw, _ in rig.commands[since:]) == 0


async def test_a_replay_does_not_undo_a_cut(rig):
    hear(rig, earlier := signed(rig))
    assert (await limit(rig)).kind == "bold"
    hear(rig, signed(rig, **FULL))
    await rig.run(3)
    hear(rig, earlier)
    await rig.run(3)
    assert rig.battery_kw == 0


@pytest.mark.parametrize(
    ("changes", "why"),
    [
        ({"key": Ed25519PrivateKey.generate()}, "not signed by this cluster"),
        ({"feeder_id": "another"}, "not signed by this cluster"),
        ({"fence": FENCE - 1}, "can't be dated"),
        ({"age_s": 100.0}, "lapsed"),
        ({"releases_awards": False}, "only one reports"),
    ],
)
async def test_a_signal_that_is_forged_old_or_another_owners_releases_no_award(rig, changes, why):
    hear(rig, signed(rig, **changes))
    assert why in (await limit(rig)).why and rig.battery_kw <= ALLOWANCE_KW + 0.1


async def test_forged_signals_are_logged_once(rig, caplog):
    for _ in range(100):
        assert not hear(rig, replace(signed(rig), cut=5))
    assert len(caplog.records) == 1


@pytest.mark.parametrize("why", ["its clock is wrong", "it could not answer the last check"])
async def test_a_farm_with_a_wrong_clock_or_no_answer_to_the_check_ignores_its_award(rig, why):
    if "clock" in why:
        rig.open(2, skew_s=600)
    else:
        rig.program.round_client.machine.limits.check_refusal = "too few keepers"
    hear(rig, signed(rig))
    found = await limit(rig)
    assert (found.kind, found.why) == ("firm", why) and rig.battery_kw <= 0


async def test_a_signal_wakes_the_live_loop(rig, monkeypatch):
    monkeypatch.setattr("lowmere.farm.control_loop.SAMPLE_S", 1e9)
    rig.stored_kwh = 50.0
    running = asyncio.create_task(rig.program.loop.run())
    await asyncio.sleep(0)
    hear(rig, signed(rig, **FULL, discharge=0.2))
    async with asyncio.timeout(20):
        while rig.battery_kw > 0:
            await asyncio.sleep(0.01)
    running.cancel()
    assert rig.battery_kw == pytest.approx(-0.2 * SITE.battery.kw, abs=0.1)


async def test_one_slow_trip_does_not_keep_later_signals_from_counting(rig):
    hear(rig, signed(rig), trip_s=LIFE_S + 5)
    for _ in range(2):
        rig.time_s += 5
        hear(rig, signed(rig))
    assert (await limit(rig)).kind == "bold"


async def test_no_mutant_of_a_signal_counts_and_nothing_an_owner_signs_outlives_its_time(
    rig, record_property
):
    controller = rig.program.round_client
    for rng in tries("signals", 2000, record_property):
        hear(rig, signed(rig))
        rig.time_s += LIFE_S
        original = signed(rig)
        try:
            message = to_farm(encoded_mutant(rng, original, 0.1))
        except Malformed:
            continue
        if isinstance(message, Signal) and message != original:
            hear(rig, message)
            assert not controller.machine.battery.fresh_signal(rig.time_s)
    for rng in tries("signed signals", 2000, record_property):
        try:
            pong = decode(encode(mutant(rng, Pong(rig.time_s, FENCE, rig.time_s + OWNER_AHEAD_S))), Pong)
            signal = decode(encode(mutant(rng, signed(rig))), Signal)
        except Malformed:
            continue
        controller.hear(pong), controller.hear(sign_signal("feeder", signal, KEY))
        rig.time_s += LIFE_S + 0.01
        assert not controller.machine.battery.fresh_signal(rig.time_s)


@pytest.mark.parametrize("has_room_again", [False, True])
async def test_a_restart_does_not_end_the_pause_that_a_full_feeder_set(rig, has_room_again):
    hear(rig, signed(rig, **FULL))
    await rig.run(3)
    if has_room_again:
        hear(rig, signed(rig))
        award(rig, 2)
    await rig.boot(has_climbed=False)
    award(rig, 2)
    await rig.run(120)
    assert (rig.battery_kw > 0) == has_room_again


async def test_saving_a_pause_is_no_proof_of_contact(rig):
    trust = rig.program.round_client.machine.trust
    heard_s = trust.heard_uptime_s
    hear(rig, signed(rig, **FULL))
    assert trust.saved.pause_s and trust.heard_uptime_s == heard_s
