"""The layer above every driver: what it sends after a command has failed, or while one is late."""

import asyncio
import math
from contextlib import suppress

import numpy as np
import pytest

from lowmere.devices.batteries import DeviceSample, guard
from tests.drivers.test_kinds import SetClock


class Inverter(SetClock):
    """A driver with only the three methods that every one has, and its clock."""

    any_request_renews = True

    def __init__(self):
        self.calls, self.refuses, self.may_answer = [], False, asyncio.Event()
        self.may_answer.set()
        self.guarded = guard.GuardedDriver(self, False, self)

    async def command(self, battery_kw, hold_s):
        self.calls.append((battery_kw, hold_s))
        await self.may_answer.wait()
        if self.refuses:
            raise OSError("busy")

    async def read(self):
        self.calls.append("read")
        return DeviceSample(None, 0, np.float32(50), 80)

    async def close(self):
        self.calls.append("closed")


async def test_after_a_failure_only_stops_are_sent_until_one_is_confirmed():
    inverter = Inverter()
    inverter.refuses = True
    for _ in range(3):
        with pytest.raises(OSError, match="busy"):
            await inverter.guarded.command(50, 15)
    inverter.refuses = False
    await inverter.guarded.command(40, 15)
    assert inverter.calls == [(50, 15), *[(0, 1)] * 4, (40, 15)]


async def test_commands_do_not_queue_behind_a_late_one_and_a_stop_follows_it(monkeypatch):
    monkeypatch.setattr(guard, "PATIENCE_S", 0.01)
    (inverter := Inverter()).may_answer.clear()
    for inverter.seconds in range(0, 30, 3):
        with pytest.raises(TimeoutError):
            await inverter.guarded.command(50, 15)
    monkeypatch.undo()
    inverter.may_answer.set()
    await inverter.guarded.close()
    assert inverter.calls == [(50, 15), (0, 1), "closed"]


async def test_a_setpoint_whose_grant_is_ending_is_lowered_before_its_timer_is_lengthened():
    inverter = Inverter()
    await inverter.guarded.command(50, 4)
    await inverter.guarded.command(10, 15)
    assert inverter.calls == [(50, 4), (10, 4), (10, 15)]


async def test_a_battery_that_runs_on_and_takes_no_zero_is_sent_nothing_until_its_timer_has_run_out():
    inverter = Inverter()
    await inverter.guarded.command(50, 15)
    inverter.refuses, asked_s = True, []
    for inverter.seconds in range(3, 30, 3):
        inverter.calls.clear()
        for request in inverter.guarded.read, lambda: inverter.guarded.command(50, 15):
            with suppress(OSError):
                await request()
        asked_s += [inverter.seconds] * bool(inverter.calls)
    assert asked_s == [3, 6, 24, 27]


async def test_figures_of_any_type_become_floats():
    sample = await Inverter().guarded.read()
    assert math.isnan(sample.grid_kw) and {type(each) for each in sample[:4]} == {float}


async def test_a_reading_that_waited_while_the_controller_was_paused_is_refused():
    class Paused(Inverter):
        def uptime_s(self):
            return 60.0 * len(self.calls)

    with pytest.raises(TimeoutError, match="60 s"):
        await Paused().guarded.read()
