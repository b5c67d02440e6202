"""A farm's real program and the live signal: when it charges on bold, and what its status says."""

import asyncio
import math
import threading
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from lowmere.cli.farm_text import account_text
from lowmere.core.grid.arrays import pack
from lowmere.core.limits.bids import STEPS, Bids
from lowmere.core.limits.scales import BID_SPAN
from lowmere.core.limits.settings import HOLDING_LEVEL
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.farm.state import Clocks
from lowmere.core.protocol.messages import Ping, Pong, Signal, to_farm
from lowmere.core.protocol.outcome import sign
from lowmere.core.protocol.signal import LIFE_S, RESYNC_S, sign_signal
from lowmere.farm import withheld
from lowmere.farm.control_loop import COMMAND_TIMEOUT_S
from lowmere.farm.summary import FarmSummary
from tests.farm.rig import KEY, NOW, SITE, USUAL_KW, Rig, flat
from tests.hostile.mutate import encoded_mutant, mutant, tries
from tests.open_bugs import still_open

FENCE, OWNER_AHEAD_S = 7, 1e6  # of the farm, in uptime
FIRM_KW, BOLD_KW = 10.0, 40.0  # of charging


def has_bid(rig, round):
    """Puts bids of BOLD_KW at every price on the farm's record, as answering that round's check would."""
    bid_kw, trust = pack(np.full((STEPS, BID_SPAN), BOLD_KW)), rig.program.round_client.machine.trust
    bids = Bids(NOW + 4 * (round - 1), bid_kw, pack(np.full(BID_SPAN, USUAL_KW)), SITE.battery.kw)
    trust.saved = replace(trust.saved, bids=trust.saved.bids | {round: bids})


async def under_a_bold_version(rig, firm_kw=FIRM_KW):
    """Boots a farm into the cheap hours of round 2, in which it is awarded BOLD_KW."""
    rig.stored_kwh = 0.0
    await rig.boot()
    rig.publish(allowance=firm_kw / 200)
    first, now = rig.program.round_client.machine.outcome, NOW + 4
    rig.open(2)
    has_bid(rig, 2)
    policy = replace(first.policy, allowances=replace(first.policy.allowances, headroom=flat(BOLD_KW / 200)))
    limit = replace(first.limit, issued=now, cleared=pack(np.full(BID_SPAN, 4.5)))
    outcome = replace(first, round=2, version=2, start_s=first.start_s + 3600, policy=policy, limit=limit)
    rig.program.round_client.hear(sign(outcome, KEY))


@pytest.fixture
async def rig(tmp_path):
    await under_a_bold_version(rig := Rig(tmp_path))
    await rig.run(15)
    return rig


def signed(rig, level=1.0, key=KEY, feeder_id="feeder", **changes):
    return sign_signal(
        feeder_id, replace(Signal(2, 2, FENCE, rig.time_s + OWNER_AHEAD_S, level), **changes), key
    )


def hear(rig, signal, ping_s=0.0):
    """Answers the farm's ping, if it sends one, as an owner would after `ping_s`. Returns that ping."""
    if ping := rig.program.round_client.hear(signal):
        rig.time_s += ping_s
        assert not rig.program.round_client.hear(Pong(ping.uptime_s, FENCE, rig.time_s + OWNER_AHEAD_S))
    return ping


async def limit(rig):
    await rig.run(3)
    return (await rig.program.describe()).limit


async def test_it_charges_on_bold_under_a_signal_and_is_on_firm_within_30_s_of_the_last(rig):
    assert rig.battery_kw == pytest.approx(FIRM_KW, abs=0.1)
    assert (await limit(rig)).why == "no live signal has come"
    hear(rig, signed(rig, 0.9))
    await rig.run(24)
    assert rig.battery_kw == pytest.approx(0.9 * BOLD_KW, rel=0.02)
    live = await rig.program.describe()
    assert live.ceiling_kw == pytest.approx(USUAL_KW + BOLD_KW, abs=0.1)
    text = account_text(FarmSummary("dairy", "feeder", "running", False, [], live, None, [], []))
    assert "bold limit: the live signal is fresh; the feeder allows 90% of the planned charging" in text
    await rig.run(6)
    assert rig.battery_kw <= FIRM_KW
    assert "lapsed" in (await limit(rig)).why


@pytest.mark.parametrize("level", [0.9, -0.5])
async def test_no_command_that_rests_on_a_signal_would_outlive_it_if_the_computer_died(rig, level):
    rig.stored_kwh, issued_s, ends_s = 50.0, rig.time_s, []
    hear(rig, signed(rig, level))
    while (now_s := rig.time_s) < issued_s + LIFE_S:
        await rig.run(3)
        ends_s.append(now_s + rig.commands[-1][1])
        assert ends_s[-1] > rig.time_s, "it runs out before the next one"
    assert max(ends_s) <= issued_s + 30
    await rig.run(3)
    assert rig.commands[-1][1] == COMMAND_TIMEOUT_S


async def test_what_a_lapsed_signal_withheld_outlasts_its_hour_until_a_later_round_is_heard(tmp_path):
    await under_a_bold_version(rig := Rig(tmp_path))
    await rig.run(3450)
    hear(rig, signed(rig, 0.05))
    await rig.run(60)
    left_kw = rig.battery_kw
    assert 0 < left_kw < FIRM_KW / 2
    await rig.run(90)
    rig.open(3)
    await rig.run(60)
    assert rig.battery_kw == pytest.approx(left_kw)
    last = rig.program.round_client.machine.outcome
    limit = replace(last.limit, issued=last.limit.issued + 4, cleared=b"")
    rig.program.round_client.hear(sign(replace(last, round=3, start_s=last.start_s + 3600, limit=limit), KEY))
    await rig.run(15)
    assert rig.battery_kw == pytest.approx(FIRM_KW, abs=0.1)


@pytest.mark.parametrize(("level", "expected_kw"), [(0.8, 0.0), (1.0, FIRM_KW)])
async def test_a_farm_that_was_idle_under_a_signal_that_held_charging_back_does_not_start(
    rig, level, expected_kw
):
    rig.stored_kwh = SITE.battery.kwh
    await rig.run(60)
    hear(rig, signed(rig, level))
    await rig.run(15)
    assert rig.battery_kw <= 0
    rig.stored_kwh = SITE.battery.kwh
    await rig.run(45)
    rig.stored_kwh = 0.0  # Now it wants to charge, as if power had turned cheap.
    await rig.run(60)
    assert rig.battery_kw == pytest.approx(expected_kw, abs=0.1)
    await hear_round_3(rig)
    assert rig.battery_kw == pytest.approx(FIRM_KW, abs=0.1)


@pytest.mark.parametrize("level", [0.8, 1.0])
@pytest.mark.parametrize("grid_kw", [float("nan"), 1e5], ids=["silent", "impossible"])
async def test_nor_does_one_whose_own_meter_had_failed_under_it(rig, grid_kw, level):
    whole, rig.spoil = rig.spoil, lambda sample: sample._replace(grid_kw=grid_kw)
    hear(rig, signed(rig, level))
    await rig.run(60)
    rig.spoil = whole
    await rig.run(60)
    assert rig.battery_kw == 0 if level < 1 else rig.battery_kw > FIRM_KW / 2


async def test_a_level_of_1_ends_that_hold_though_the_meter_is_still_silent(rig):
    whole, rig.spoil = rig.spoil, lambda sample: sample._replace(grid_kw=float("nan"))
    for level in 0.8, 1.0:
        hear(rig, signed(rig, level))
        await rig.run(60)
    rig.spoil = whole
    await rig.run(60)
    assert rig.battery_kw > FIRM_KW / 2


async def test_a_slow_clock_does_not_date_that_hold_before_its_round(rig):
    hear(rig, signed(rig, 0.8))
    now_s, uptime_s = rig.program.round_client.moment()
    battery = rig.program.loop.battery
    battery.turn(Clocks(now_s - 7200, uptime_s), rig.program.loop.sample, clock_trouble="it is slow")
    rig.time_s += 60  # The signal lapses before the clock is set.
    await rig.run(60)
    assert rig.battery_kw == 0


@pytest.mark.parametrize("loses_power", [False, True])
async def test_nor_does_one_that_is_within_the_allowed_skew(tmp_path, loses_power):
    await under_a_bold_version(rig := Rig(tmp_path))
    rig.program.loop._clock = rig.program.round_client._clock = slow = SimpleNamespace(uptime_s=rig.uptime_s)
    slow.now_s = lambda: rig.time_s - 100
    hear(rig, signed(rig, 0.0))
    await rig.run(15)
    if loses_power:
        await restart_and_hear_the_same_outcome(rig)
    await rig.run(200)
    assert rig.battery_kw == 0
    await hear_round_3(rig)
    await rig.run(120)
    assert rig.battery_kw > 0


async def test_giving_charge_back_under_a_firm_only_signal_does_not_end_the_hold(rig):
    for level in [1.0] * 14 + [0.1]:
        hear(rig, signed(rig, level))
        await rig.run(15)
    hear(rig, signed(rig, 0.03, firm_only=True))
    await rig.run(15)
    assert rig.battery_kw < 0
    await rig.run(900)
    assert rig.battery_kw <= 0.03 * FIRM_KW


async def test_what_a_lapsed_signal_withheld_outlasts_a_restart_of_the_program(rig):
    hear(rig, signed(rig, 0.05))
    await rig.run(60)
    left_kw, outcome = rig.battery_kw, rig.program.round_client.machine.trust.saved.outcome
    await rig.boot()
    rig.open(2)
    has_bid(rig, 2)
    rig.program.round_client.hear(outcome)  # The owner is there, but its meters are silent.
    await rig.run(30)
    assert rig.battery_kw <= left_kw + 0.1


async def restart_and_hear_the_same_outcome(rig: Rig) -> None:
    outcome = rig.program.round_client.machine.trust.saved.outcome
    await rig.boot()
    rig.open(2)
    has_bid(rig, 2)
    rig.program.round_client.hear(outcome)
    await rig.run(30)


def leaving(part):
    """The level that lets a farm add this part of its firm charging after a lapse."""
    return HOLDING_LEVEL + part * (1 - HOLDING_LEVEL)


async def test_a_farm_that_was_idle_takes_the_part_that_the_signal_left_also_after_a_restart(rig):
    whole, rig.spoil = rig.spoil, lambda sample: sample._replace(grid_kw=float("nan"))
    hear(rig, signed(rig, leaving(0.4)))
    await rig.run(60)
    rig.spoil = whole
    await rig.run(60)
    assert rig.battery_kw == pytest.approx(0.4 * FIRM_KW, abs=0.1)
    await restart_and_hear_the_same_outcome(rig)
    assert rig.battery_kw == pytest.approx(0.4 * FIRM_KW, abs=0.1)
    await hear_round_3(rig)
    assert rig.battery_kw == pytest.approx(FIRM_KW, abs=0.1)


async def test_a_farm_whose_load_is_light_takes_that_part_of_its_usual_room(rig):
    await rig.run(30, load_kw=USUAL_KW - 15)
    whole, rig.spoil = rig.spoil, lambda sample: sample._replace(grid_kw=float("nan"))
    hear(rig, signed(rig, leaving(0.4)))
    await rig.run(60)
    rig.spoil = whole
    await rig.run(60)
    assert rig.battery_kw == pytest.approx(0.4 * FIRM_KW, abs=0.1)


async def test_and_no_more_than_that_room_if_the_signal_found_that_all_of_it_fits(rig):
    rig.stored_kwh = SITE.battery.kwh
    await rig.run(60, load_kw=USUAL_KW - 15)
    hear(rig, signed(rig))
    await rig.run(60)
    rig.stored_kwh = 0.0
    await rig.run(60)
    assert rig.battery_kw <= FIRM_KW + 0.1


@pytest.mark.parametrize("dies_after_s", [15, 60], ids=["under the signal", "after the lapse"])
async def test_that_outlasts_a_power_cut_is_told_and_ends_with_a_later_round(rig, dies_after_s):
    rig.stored_kwh = SITE.battery.kwh
    await rig.run(60, load_kw=USUAL_KW - 15)
    hear(rig, signed(rig))
    await rig.run(dies_after_s)
    rig.stored_kwh = 0.0
    await restart_and_hear_the_same_outcome(rig)
    assert rig.battery_kw == pytest.approx(FIRM_KW, abs=0.1) and (await rig.program.describe()).hold
    await hear_round_3(rig)
    assert rig.battery_kw == pytest.approx(FIRM_KW + 15, abs=0.1)


async def test_that_room_does_not_shrink_with_the_load_where_the_award_is_under_the_firm_limit(tmp_path):
    await under_a_bold_version(rig := Rig(tmp_path), firm_kw=2 * BOLD_KW)
    rig.stored_kwh = SITE.battery.kwh
    await rig.run(60, load_kw=USUAL_KW - 15)
    hear(rig, signed(rig))
    await rig.run(60)
    rig.stored_kwh = 0.0
    await rig.run(60)
    assert rig.battery_kw == pytest.approx(BOLD_KW, abs=0.1)


@pytest.mark.parametrize(("level", "expected_kw"), [(1.0, FIRM_KW + 15), (leaving(0.4), 0.4 * FIRM_KW)])
async def test_only_a_level_of_1_that_is_heard_as_the_next_round_begins_ends_with_that_round(
    rig, level, expected_kw
):
    await rig.run(3525)
    rig.stored_kwh = SITE.battery.kwh
    await rig.run(54, load_kw=USUAL_KW - 15)
    hear(rig, signed(rig, level))
    await rig.run(12)
    await hear_round_3(rig)
    rig.stored_kwh = 0.0
    await rig.run(60)
    assert rig.battery_kw == pytest.approx(expected_kw, abs=0.1)


async def test_such_a_level_withholds_nothing_while_it_is_fresh(rig):
    charging_kw = []
    for level in 1.0, leaving(0.01):
        hear(rig, signed(rig, level))
        await rig.run(21)
        charging_kw.append(rig.battery_kw)
    assert charging_kw[1] == pytest.approx(charging_kw[0], rel=1e-4)


async def test_a_farm_keeps_charging_that_rose_under_the_signals_once_it_has_lasted(rig):
    for level in [0.05] * 4 + [0.2] * 5:
        hear(rig, signed(rig, level))
        await rig.run(15)
    await rig.run(60)
    assert rig.battery_kw == pytest.approx(0.2 * BOLD_KW, rel=0.05)


async def test_a_program_that_is_stopped_under_a_live_signal_keeps_what_it_withheld(rig):
    hear(rig, signed(rig, 0.05))
    await rig.run(15)
    left_kw = rig.battery_kw
    await rig.program.loop.stop()
    await restart_and_hear_the_same_outcome(rig)
    assert 0 < rig.battery_kw <= left_kw + 0.1


@pytest.mark.parametrize(("died_after_s", "slow_s"), [(15, 0), (60, 600)], ids=["live", "slow clock"])
async def test_so_does_one_whose_computer_loses_power(rig, died_after_s, slow_s):
    hear(rig, signed(rig, 0.05))
    await rig.run(died_after_s)
    left_kw, outcome = rig.battery_kw, rig.program.round_client.machine.trust.saved.outcome
    rig.time_s -= slow_s
    await rig.boot()
    rig.time_s += slow_s
    rig.open(2)
    has_bid(rig, 2)
    rig.program.round_client.hear(outcome)
    await rig.run(30)
    assert rig.battery_kw <= left_kw + 0.1


async def test_a_restart_does_not_bring_back_a_hold_that_a_signal_has_ended(rig):
    hear(rig, signed(rig, 0.05))
    await rig.run(60)
    hear(rig, signed(rig))
    await rig.run(60)
    await restart_and_hear_the_same_outcome(rig)
    assert rig.battery_kw == pytest.approx(FIRM_KW, abs=0.1)


async def test_a_hold_outlasts_turns_that_are_taken_before_a_slow_clock_is_set(rig):
    hear(rig, signed(rig, 0.05))
    await rig.run(60)
    left_kw = rig.battery_kw
    rig.time_s -= 86_400
    await rig.boot()
    await rig.run(30)
    rig.time_s += 86_400
    await restart_and_hear_the_same_outcome(rig)
    assert rig.battery_kw == pytest.approx(left_kw)


async def hear_round_3(rig: Rig) -> None:
    last = rig.program.round_client.machine.outcome
    rig.open(3)
    limit = replace(last.limit, issued=last.limit.issued + 4, cleared=b"")
    rig.program.round_client.hear(sign(replace(last, round=3, start_s=last.start_s + 3600, limit=limit), KEY))
    await rig.run(30)


@pytest.mark.parametrize("ended_by", ["a signal", "a later round"])
@pytest.mark.parametrize("kept", [None, b"", b'{"at_s": 1e12}', b'{"at_s": 1e9, "left_kw": "none"}'])
async def test_a_hold_that_is_not_known_withholds_everything_but_ends_like_any_other(rig, kept, ended_by):
    hear(rig, signed(rig, 0.05))
    await rig.run(15)
    if kept is not None:
        (Path(rig.config.data_dir) / "withheld.json").write_bytes(kept)
    await restart_and_hear_the_same_outcome(rig)
    assert rig.battery_kw == 0
    if ended_by == "a signal":
        hear(rig, signed(rig))
        await rig.run(900)
    else:
        await hear_round_3(rig)
    assert rig.battery_kw == pytest.approx(FIRM_KW, abs=0.1)


async def boot_with_no_record_of_round_2(rig: Rig, is_metered: bool) -> None:
    """That round sold nothing, as with one meter. So the farm needs no bids to use its firm limit."""
    last = rig.program.round_client.machine.outcome
    policy = replace(last.policy, allowances=replace(last.policy.allowances, headroom=flat(0.2) * is_metered))
    for path in Path(rig.config.data_dir).iterdir():
        if not path.name.startswith("logbook"):
            path.unlink()
    await rig.boot()
    rig.open(2)
    rig.program.round_client.hear(
        sign(replace(last, policy=policy, limit=replace(last.limit, cleared=b"")), KEY)
    )
    await rig.run(30)


@pytest.mark.parametrize("ended_by", ["a signal", "a later round"])
async def test_a_farm_that_has_lost_its_disk_does_not_release_what_the_signal_withheld(rig, ended_by):
    hear(rig, signed(rig, 0.05))
    await rig.run(60)
    await boot_with_no_record_of_round_2(rig, is_metered=True)
    assert rig.battery_kw == 0
    if ended_by == "a signal":
        hear(rig, signed(rig))
        await rig.run(60)
    else:
        await hear_round_3(rig)
    assert rig.battery_kw == pytest.approx(FIRM_KW, abs=0.1)


async def test_with_no_feeder_meter_it_has_no_hold_to_lose(rig):
    await boot_with_no_record_of_round_2(rig, is_metered=False)
    assert rig.battery_kw == pytest.approx(FIRM_KW, abs=0.1)


@pytest.mark.parametrize(
    ("level", "told"),
    [
        (0.0, "0.0 kW until"),
        (0.05, "2.0 kW until"),
        (leaving(0.4), "kW and 40% of its firm charging"),
        (1.0, ""),
    ],
)
async def test_the_status_tells_of_a_hold_for_as_long_as_it_binds(rig, level, told):
    async def text():
        live = await rig.program.describe()
        return account_text(FarmSummary("dairy", "feeder", "running", False, [], live, None, [], []))

    hear(rig, signed(rig, level))
    await rig.run(15)
    assert "held to" not in await text()
    await rig.run(45)
    assert told in await text() and ("charging is held to" in await text()) == bool(told)
    await hear_round_3(rig)
    assert "held to" not in await text()


async def test_a_power_cut_just_into_a_round_keeps_the_hold_through_that_rounds_outcome(rig):
    await rig.run(3570)
    hear(rig, signed(rig, 0.05))
    await rig.run(21)  # The round began 6 s ago, so its check may not see what the signal saw.
    await restart_and_hear_the_same_outcome(rig)
    await hear_round_3(rig)
    assert rig.battery_kw == 0


async def test_a_live_signal_is_written_once_in_an_interval_however_it_changes(rig, monkeypatch):
    writes = []
    monkeypatch.setattr(withheld, "write_atomically", lambda path, data: writes.append(data))
    for level in [0.05, 1.0, 0.5, -0.5] * 70:
        hear(rig, signed(rig, level))
        await rig.run(3)
    assert len(writes) == 1


async def test_a_write_that_failed_is_tried_again(rig):
    (blocker := Path(rig.config.data_dir) / "withheld.new").mkdir()
    hear(rig, signed(rig, 0.05))
    await rig.run(6)
    blocker.rmdir()
    await rig.run(6)
    await restart_and_hear_the_same_outcome(rig)
    assert rig.battery_kw == 0


async def test_a_restart_on_a_disk_that_is_still_full_does_not_release_the_hold(rig):
    (Path(rig.config.data_dir) / "withheld.new").mkdir()
    hear(rig, signed(rig, 0.0))
    await rig.run(60)
    await restart_and_hear_the_same_outcome(rig)
    assert rig.battery_kw == 0
    await hear_round_3(rig)
    assert rig.battery_kw == pytest.approx(FIRM_KW, abs=0.1)


@still_open("a full disk is mended while the farm is stopped")
async def test_nor_does_a_restart_on_a_disk_that_was_mended_meanwhile(rig):
    (in_the_way := Path(rig.config.data_dir) / "withheld.new").mkdir()
    hear(rig, signed(rig, 0.0))
    await rig.run(60)
    in_the_way.rmdir()
    await restart_and_hear_the_same_outcome(rig)
    assert rig.battery_kw == 0


async def test_a_disk_that_hangs_does_not_stop_the_turns(rig, monkeypatch):
    is_back = threading.Event()
    monkeypatch.setattr(withheld, "write_atomically", lambda path, data: is_back.wait(60))
    hear(rig, signed(rig, 0.05))
    try:
        async with asyncio.timeout(30):
            await rig.run(15)
    finally:
        is_back.set()
    assert 0 < rig.battery_kw < FIRM_KW / 2


async def test_a_withdrawal_acts_at_once_and_a_replay_does_not_undo_it(rig):
    hear(rig, earlier := signed(rig))
    assert (await limit(rig)).kind == "bold"
    hear(rig, signed(rig, None))
    hear(rig, earlier)
    assert "withdrew" in (await limit(rig)).why and rig.battery_kw <= FIRM_KW + 0.1


@pytest.mark.parametrize(
    ("changes", "why"),
    [
        ({"key": Ed25519PrivateKey.generate()}, "not signed by this cluster"),
        ({"feeder_id": "another"}, "not signed by this cluster"),
        ({"level": 1.5}, "`level` is 1.5"),
        ({"level": math.nan}, "`level` is nan"),
        ({"round": 1, "version": 1}, "is for round 1"),
        ({"fence": FENCE - 1}, "can't be dated"),
        ({"issued_s": 0.0}, "lapsed"),
    ],
)
async def test_a_signal_that_is_forged_old_or_another_owners_releases_nothing(rig, changes, why):
    hear(rig, signed(rig, **changes))
    assert why in (await limit(rig)).why and rig.battery_kw <= FIRM_KW + 0.1


async def test_forged_signals_are_logged_once(rig, caplog):
    for _ in range(100):
        assert not hear(rig, replace(signed(rig), level=0.5))
    assert len(caplog.records) == 1


@pytest.mark.parametrize("why", ["its clock is wrong", "it could not answer the last check"])
async def test_a_farm_with_a_wrong_clock_or_no_answer_to_the_check_ignores_bold(rig, why):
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
    hear(rig, signed(rig, -0.5))
    async with asyncio.timeout(20):
        while rig.battery_kw > 0:
            await asyncio.sleep(0.01)
    running.cancel()
    assert rig.battery_kw == pytest.approx(-USUAL_KW / 2, abs=0.1)


async def test_signals_are_answered_only_by_a_ping_every_ten_minutes(rig):
    replies = []
    for _ in range(720):
        rig.time_s += 5
        replies.append(hear(rig, signed(rig)))
    pings = [each for each in replies if each]
    assert len(pings) == 3600 / RESYNC_S and all(isinstance(each, Ping) for each in pings)


async def test_one_slow_ping_does_not_keep_later_signals_from_counting(rig):
    hear(rig, signed(rig), ping_s=LIFE_S + 5)
    for _ in range(2):
        rig.time_s += 5
        hear(rig, signed(rig))
    assert (await limit(rig)).kind == "bold"


async def test_no_mutant_of_a_signal_counts_and_nothing_an_owner_signs_outlives_its_time(
    rig, record_property
):
    controller, original = rig.program.round_client, signed(rig)
    for rng in tries("signals", 2000, record_property):
        rig.time_s += LIFE_S
        original = signed(rig)
        hear(rig, signed(rig, None, issued_s=original.issued_s - 1))
        try:
            message = to_farm(encoded_mutant(rng, original, 0.1))
        except Malformed:
            continue
        if isinstance(message, Signal) and message != original:
            hear(rig, message)
            assert math.isnan(controller.machine.battery.signal_level(controller.moment()))
    for rng in tries("signed signals", 2000, record_property):
        try:
            pong = decode(encode(mutant(rng, Pong(rig.time_s, FENCE, rig.time_s + OWNER_AHEAD_S))), Pong)
            signal = decode(encode(mutant(rng, signed(rig))), Signal)
        except Malformed:
            continue
        controller.hear(pong), controller.hear(sign_signal("feeder", signal, KEY))
        assert not abs(controller.machine.battery.signal_level(controller.moment())) > 1
        rig.time_s += LIFE_S
        assert math.isnan(controller.machine.battery.signal_level(controller.moment()))


@pytest.mark.parametrize("signal_follows", [True, False])
async def test_a_new_outcome_takes_the_battery_to_firm_only_if_its_signal_does_not_follow(
    rig, signal_follows
):
    hear(rig, signed(rig, 0.0))
    await rig.run(3)
    rig.open(3)
    has_bid(rig, 3)
    second, start = rig.program.round_client.machine.outcome, len(rig.commands)
    limit = replace(second.limit, issued=second.limit.issued + 4)
    rig.time_s += 15  # past the hold at an interval's start
    hear(rig, signed(rig, 0.0))
    rig.program.round_client.hear(
        sign(replace(second, round=3, version=3, start_s=second.start_s + 3600, limit=limit), KEY)
    )
    turn = asyncio.create_task(rig.run(3))
    for _ in range(100):  # The loop goes as far as it can before the signal is read.
        await asyncio.sleep(0)
    if signal_follows:
        hear(rig, signed(rig, 0.0, round=3, version=3))
    await turn
    assert (rig.commands[start][0] > 0) != signal_follows
