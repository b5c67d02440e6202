"""A farm's word on the time, and the owner that hears it, when a time server sets every clock ahead."""

import time

import pytest

from lowmere.core.protocol.settings import Settings
from lowmere.replica.monitoring.diagnosis import clock_problem
from lowmere.replica.owner.feeder_owner import read_clocks
from lowmere.replica.owner.status_records.progress import FeederProgress
from lowmere.replica.ownership.clock_guard import ClockGuard, JumpDetector
from lowmere.runtime.clock import WallClock
from lowmere.store.recovery_marker import RecoveryMarker
from tests.farm.rig import NOW, Rig

MONTH_S = 30 * 86400


@pytest.fixture
async def rig(tmp_path):
    rig = Rig(tmp_path)
    await rig.boot()
    rig.publish(1)
    return rig


def set_clocks(monkeypatch, rig, by_s):
    before = time.time
    monkeypatch.setattr(time, "time", lambda: before() + by_s)
    rig.time_s += by_s


async def reboot(monkeypatch, rig, tmp_path):
    """The machine, and not only its program."""
    (boot_id := tmp_path / "boot_id").write_text("another")
    monkeypatch.setattr("lowmere.farm.usual_boot.BOOT_ID", boot_id)
    await rig.boot()


def would_open(rig) -> bool:
    """Whether an owner that has just started, and so has seen no jump, opens a round on this farm's word."""
    guard = ClockGuard(JumpDetector(read_clocks(rig)))
    guard.heard("dairy", rig.program.round_client.hello().wall_s, time.monotonic())
    return not guard.doubt(read_clocks(rig), Settings(NOW * 900), 1, {"dairy"})


async def test_rounds_are_not_skipped_when_every_clock_has_jumped(monkeypatch, rig):
    set_clocks(monkeypatch, rig, MONTH_S)
    assert not would_open(rig)
    rig.open(1)  # as an owner repeats it, with the time by its own clock
    assert not would_open(rig)


async def test_they_are_after_a_real_outage(rig):
    rig.time_s += MONTH_S
    assert would_open(rig)


async def test_and_after_one_in_which_only_the_farms_programs_were_stopped(monkeypatch, rig):
    uptime_s = WallClock.uptime_s
    monkeypatch.setattr(WallClock, "uptime_s", lambda clock: uptime_s(clock) + MONTH_S)
    set_clocks(monkeypatch, rig, MONTH_S)
    await rig.boot()
    assert would_open(rig)


async def test_and_after_one_in_which_the_farms_were_switched_off(monkeypatch, rig, tmp_path):
    set_clocks(monkeypatch, rig, MONTH_S)
    await reboot(monkeypatch, rig, tmp_path)
    assert would_open(rig)


async def test_a_wrong_time_that_every_machine_boots_with_is_believed_and_named_once_it_is_set_right(
    monkeypatch, rig, tmp_path
):
    """A clock with no witness is outside the fault model: see docs/limits.md. It looks like an outage."""
    settings, true_s = Settings(NOW * 900), rig.time_s
    set_clocks(monkeypatch, rig, MONTH_S)
    await reboot(monkeypatch, rig, tmp_path)
    assert would_open(rig)
    early, progress = settings.round_at(rig.time_s), FeederProgress(None, 0, 0, {})
    assert "run `lowmere skip-rounds`" in clock_problem(
        settings, true_s, early, early, RecoveryMarker(), progress
    )


async def test_a_farm_vouches_for_a_new_time_once_a_round_has_opened_by_it(monkeypatch, rig):
    set_clocks(monkeypatch, rig, MONTH_S)
    rig.open(1 + MONTH_S // 3600)  # after `lowmere confirm-clock`
    assert would_open(rig)


async def test_a_clock_that_was_set_back_for_a_while_is_vouched_for_again(monkeypatch, rig):
    set_clocks(monkeypatch, rig, -MONTH_S)
    rig.program.round_client.hear(rig.program.round_client._open)
    set_clocks(monkeypatch, rig, MONTH_S)
    rig.time_s += 5 * 3600
    assert would_open(rig)


async def test_a_farm_that_boots_with_the_time_of_a_power_cut_vouches_once_that_is_set(
    monkeypatch, rig, tmp_path
):
    await reboot(monkeypatch, rig, tmp_path)
    rig.open(1, skew_s=-5 * 3600)  # the last round, as an owner with the right time repeats it
    set_clocks(monkeypatch, rig, 5 * 3600)
    assert would_open(rig)


async def test_nor_when_the_farms_have_restarted_too(monkeypatch, rig):
    set_clocks(monkeypatch, rig, MONTH_S)
    await rig.boot()
    assert not would_open(rig)
