"""`lowmere farm check` on sound installations that leave it little room, and on their faulty twins."""

import math
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from lowmere.farm.commissioning_readings import Failed, Undecided
from tests.farm.test_check import SITE, Installation, checked


class ZeroExport(Installation):
    discharge = 1.0  # multiplies a negative setpoint

    def true_kw(self, ago_s=0.0):
        kw = super().true_kw(ago_s)
        return kw if kw > 0 else max(self.discharge * kw, -self.load_kw(self.time_s - ago_s))


class Draining(Installation):
    """Its charge moves, and its reserve ends at `top_kwh`. A higher one is clamped, or else refused."""

    top_kwh, clamps, rounds = 200.0, True, float

    def __init__(self, true_kwh, **changes):
        super().__init__(**changes)
        self.true_kwh = self.least_kwh = self.stored_kwh = true_kwh

    async def sleep_until(self, unix_s):
        while self.time_s < unix_s:
            self.true_kwh = min(self.true_kwh + self.true_kw() / 3600, 200.0)
            self.time_s += 1
        self.stored_kwh = 2.0 * self.rounds(self.true_kwh / 2)
        self.least_kwh = min(self.least_kwh, self.true_kwh)

    async def command(self, battery_kw, hold_s):
        is_held = self.holds_reserve and self.true_kwh <= self.reserve_kwh + 0.02
        self.commands.appendleft((self.time_s, max(battery_kw, 0.0) if is_held else battery_kw, hold_s))

    async def set_reserve(self, backup_kwh):
        if self.clamps or backup_kwh <= self.top_kwh:
            self.reserve_kwh = min(backup_kwh, self.top_kwh)
        return self.reserve_kwh


@pytest.mark.parametrize("lags", [{}, {"delay_s": 9, "meter_lag_s": 5}])
@pytest.mark.parametrize("load_kw", [0.6, 1, 1.5, 2, 3, 8, 20, 45])
async def test_a_site_that_may_not_export_passes_under_any_load(load_kw, lags):
    said = await checked(ZeroExport(load_kw=lambda _: load_kw, **lags))
    for step in (
        "discharge  told",
        "holds the meter at 0",
        "reserve    it",
        "charge     told",
        "timeout    it",
    ):
        assert step in said


@pytest.mark.parametrize("load_kw", [1, 8])
@pytest.mark.parametrize(
    "fault",
    [{"discharge": 1000}, {"discharge": 0.001}, {"battery": -1}, {"holds_reserve": False}, {"timeout_s": 60}],
    ids=str,
)
async def test_a_site_that_may_not_export_hides_no_fault_behind_that(load_kw, fault):
    with pytest.raises(Failed):
        await checked(ZeroExport(load_kw=lambda _: load_kw, **fault))


async def test_a_site_that_may_not_export_and_has_no_load_is_told_to_switch_one_on():
    with pytest.raises(Undecided, match="switch on a load"):
        await checked(ZeroExport(load_kw=lambda _: 0.1))


async def test_a_load_that_ends_on_a_site_that_may_not_export_is_not_taken_for_its_reserve():
    site = ZeroExport(holds_reserve=False, load_kw=lambda _: 8.0 * (site.reserve_kwh < 100))
    with pytest.raises(Undecided, match="load"):
        await checked(site)


@pytest.mark.parametrize("rounds", [float, round, math.floor, math.ceil])
@pytest.mark.parametrize("clamps", [True, False])
@pytest.mark.parametrize("backup_kwh", [40.0, 76.0])
async def test_a_reserve_that_ends_below_the_charge_is_tried_by_discharging_to_it(backup_kwh, clamps, rounds):
    site, changes = replace(SITE, backup_kwh=backup_kwh), {"top_kwh": 80, "clamps": clamps, "rounds": rounds}
    assert "reserve    it" in await checked(sound := Draining(92.0, **changes), site)
    assert sound.reserve_kwh == backup_kwh <= sound.least_kwh
    with pytest.raises(Failed, match="keeps no reserve"):
        await checked(faulty := Draining(92.0, holds_reserve=False, **changes), site)
    assert faulty.reserve_kwh == backup_kwh and faulty.least_kwh > 76 >= backup_kwh


async def test_a_reserve_that_can_only_be_read_is_tried_where_the_installer_set_it():
    installation = Draining(150.0, reserve_kwh=80.0, set_reserve=AsyncMock(return_value=80.0))
    assert "reserve    it" in await checked(installation, ask=lambda question: "Go on?" in question)
    assert installation.least_kwh == pytest.approx(80, abs=0.1)


async def test_hours_of_discharge_to_a_reserve_are_not_begun_unasked():
    with pytest.raises(Undecided, match="at a terminal"):
        await checked(installation := Draining(180.0, top_kwh=80))
    assert installation.least_kwh > 179 and installation.reserve_kwh == 40


@pytest.mark.parametrize("fault", ["stops early", "stuck gauge"])
async def test_a_discharge_that_is_not_seen_to_reach_the_reserve_does_not_pass(fault):
    class Faulty(Draining):
        async def command(self, battery_kw, hold_s):
            await super().command(
                0.0 if fault == "stops early" and self.true_kwh < 88 else battery_kw, hold_s
            )

    rounds = (lambda _: 46) if fault == "stuck gauge" else float
    with pytest.raises((Failed, Undecided)):
        await checked(installation := Faulty(92.0, top_kwh=80, holds_reserve=False, rounds=rounds))
    assert installation.least_kwh > 72


@pytest.mark.parametrize("rounds", [float, round, math.floor])
@pytest.mark.parametrize("backup_kwh", [190.0, 194.0, 196.0, 197.0])
async def test_a_full_battery_that_is_nearly_all_backup_passes_and_keeps_it(backup_kwh, rounds):
    site = replace(SITE, backup_kwh=backup_kwh, import_kw=70.0)  # with room for the inverter to refill it
    assert "reserve    it" in await checked(installation := Draining(200.0, rounds=rounds), site)
    assert installation.least_kwh >= backup_kwh == installation.reserve_kwh
    with pytest.raises(Failed, match="keeps no reserve"):
        await checked(Draining(200.0, rounds=rounds, holds_reserve=False), site)


@pytest.mark.parametrize("report_late_s", [0, 8])
@pytest.mark.parametrize("step_kwh", [10.0, 20.0])
async def test_a_reserve_that_is_rounded_up_past_the_charge_is_lowered_at_once(step_kwh, report_late_s):
    class Coarse(Draining):
        def true_kw(self, ago_s=0.0):
            return 50.0 if self.reserve_kwh > self.true_kwh + 0.1 else super().true_kw(ago_s)

        async def sleep_until(self, unix_s):
            draws_kw.append(self.load_kw(self.time_s) + self.true_kw())
            await super().sleep_until(unix_s)

        async def set_reserve(self, backup_kwh):
            self.reserve_kwh = step_kwh * math.ceil(backup_kwh / step_kwh)
            reports.append((self.time_s + report_late_s, self.reserve_kwh))
            return next(kwh for at_s, kwh in reversed(reports) if at_s <= self.time_s)

    draws_kw, reports = [], [(0.0, 40.0)]
    assert "reserve    it" in await checked(Coarse(103.0, load_kw=lambda _: 30.0))
    assert sum(kw > SITE.import_kw for kw in draws_kw) <= bool(report_late_s), "samples, of a second each"


async def test_a_backup_that_leaves_too_little_to_try_is_told_to_take_the_whole_battery():
    with pytest.raises(Undecided, match="backup_kwh"):
        await checked(Draining(200.0), replace(SITE, backup_kwh=199.95))


@pytest.mark.parametrize("load_kw", [5.0, 19.0, 20.0, 30.0, 40.0])
@pytest.mark.parametrize("stored_kwh", [100.0, 101.4])
async def test_an_inverter_that_refills_its_reserve_stays_within_the_connection_and_adds_no_draw(
    load_kw, stored_kwh
):
    class Refilling(Draining):
        def true_kw(self, ago_s=0.0):
            return 50.0 if self.reserve_kwh > self.true_kwh + 0.1 else super().true_kw(ago_s)

        async def sleep_until(self, unix_s):
            draws_kw.append(self.load_kw(self.time_s) + self.true_kw())
            await super().sleep_until(unix_s)

    draws_kw, installation = [], Refilling(stored_kwh, load_kw=lambda _: load_kw)
    assert "reserve    it" in await checked(installation)
    assert max(draws_kw) <= SITE.import_kw and installation.true_kwh <= stored_kwh


@pytest.mark.parametrize("rounds", [float, round, math.floor, math.ceil])
@pytest.mark.parametrize("top_kwh", [80, 82, 84, 86])
async def test_an_ignored_reserve_that_ends_near_the_backup_costs_none_of_it(top_kwh, rounds):
    installation = Draining(92.0, top_kwh=top_kwh, holds_reserve=False, rounds=rounds)
    with pytest.raises((Failed, Undecided), match="keeps no|neared" if top_kwh > 82 else "could spend"):
        await checked(installation, replace(SITE, backup_kwh=80.0))
    assert installation.least_kwh >= 80


@pytest.mark.parametrize("percent", [28, 55, 56, 57])
async def test_a_reserve_at_the_charge_passes_behind_a_gauge_in_whole_percent(percent):
    installation = Draining(2 * percent + 1.4, rounds=math.floor, load_kw=lambda _: 30.0)
    assert "reserve    it" in await checked(installation)


@pytest.mark.parametrize("load_kw", [15.0, 30.0])
@pytest.mark.parametrize("stored_kwh", [42.2, 42.6, 43.8, 44.5, 47])
async def test_a_reserve_that_is_ignored_costs_none_of_a_backup_just_below(stored_kwh, load_kw):
    installation = Draining(stored_kwh, holds_reserve=False, load_kw=lambda _: load_kw)
    with pytest.raises((Failed, Undecided)):
        await checked(installation)
    assert installation.least_kwh >= SITE.backup_kwh
