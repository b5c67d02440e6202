"""The control loop hands the controller's limit on solar to the driver."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.control.grant import HeardSignal
from lowmere.core.control.step import IDLE, Bounds
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import DAY
from lowmere.core.limits.gaps import unmeasured_kw
from lowmere.core.protocol.farm.local import gaps
from lowmere.core.protocol.messages import NewRoundInputs
from tests.farm.rig import NOW, SITE, Rig
from tests.farm.test_signal import with_an_award


async def test_a_limit_is_sent_with_each_command_lifted_with_no_cap_and_reported_if_refused(tmp_path):
    async def limit_solar(*figures):
        sent.append(figures)
        if len(sent) > 3:
            raise OSError("does not answer")

    rig, sent = Rig(tmp_path), []
    rig.can_curtail, rig.limit_solar = True, limit_solar
    await rig.boot()
    await rig.run(3)
    client, turn = rig.program.round_client, rig.program.round_client.turn
    client.turn = lambda sample: turn(sample)._replace(solar_limit_kw=None, solar_fallback_kw=math.inf)
    await rig.run(3)
    client.turn = lambda sample: turn(sample)._replace(solar_limit_kw=30.0, solar_fallback_kw=5.0)
    await rig.run(3)
    assert sent[0] == (20, 0, 15), "with no outcome yet, solar may only cover the demand"
    assert sent[1:] == [(math.inf, math.inf, 15), (30, 5, 15)] and not rig.program.loop.troubles
    await rig.run(3)
    assert rig.program.loop.troubles == {"solar": "it took no limit: does not answer"}


@pytest.mark.parametrize(("grid_kw", "parts"), [(20, []), (-20, ["solar"])])
async def test_a_silent_inverter_that_takes_no_limit_is_a_fault_only_if_the_farm_exports(
    tmp_path, grid_kw, parts
):
    async def asleep(*_):
        raise OSError("does not answer")

    rig = Rig(tmp_path)
    rig.can_curtail, rig.limit_solar, rig.load_kw = True, asleep, grid_kw
    rig.spoil = lambda sample: sample._replace(solar_kw=math.nan, trouble="does not answer")
    await rig.boot()
    await rig.run(30)
    assert list(rig.program.loop.troubles) == parts and not rig.program.loop.battery.inverter.took_limit


async def at_night(folder, by_day, night_kw=20.0, export_share=0.5, shadow=False):
    """The update of a farm whose inverter is silent. With no answer `by_day`, it has booted since dusk."""
    rig = Rig(folder, shadow=shadow)
    rig.can_curtail, rig.limit_solar, rig.export_share = True, lambda *figures: answer(*figures), export_share
    await rig.boot()
    rig.program.loop.battery.history.observe(NOW - 50, 20.0, 5.0)
    rig.publish(1)
    answer, rig.spoil = by_day, lambda sample: sample._replace(grid_kw=sample.grid_kw - 15, solar_kw=15.0)
    await rig.run(9 * bool(by_day))
    answer, rig.spoil = refuse, lambda sample: sample._replace(solar_kw=math.nan, trouble="does not answer")
    await rig.run(9, load_kw=night_kw)
    return rig.open(2).contribution


@pytest.mark.parametrize("has_booted", [False, True])
async def test_a_sleeping_inverter_is_reserved_for_and_has_no_sun_to_raise_an_alarm(tmp_path, has_booted):
    update = await at_night(tmp_path, None if has_booted else obey)
    assert update.curtails is not True and not update.has_sun


@pytest.mark.parametrize(
    "case", ["refused by day", "silent while it exports", "shadow mode", "no export cap"]
)
async def test_no_other_farm_hides_its_sun_at_night(tmp_path, case):
    update = await at_night(
        tmp_path,
        refuse if case == "refused by day" else obey,
        night_kw=-90.0 if case == "silent while it exports" else 20.0,
        export_share=None if case == "no export cap" else 0.5,
        shadow=case == "shadow mode",
    )
    assert update.curtails is not True and update.has_sun


async def test_a_share_that_may_have_gone_to_others_is_not_used_until_the_next_outcome(tmp_path):
    await (rig := Rig(tmp_path)).boot()
    rig.export_share = 0.5
    rig.publish(1)
    share_kw = rig.program.loop.battery.export_share_kw
    await rig.boot()
    battery = rig.program.loop.battery
    assert battery.export_share_kw == 0 < share_kw, "its disk may be an old one"
    rig.publish(2)
    for checked_in, expected_kw in (3, share_kw), (4, 0):
        saved = battery._trust.saved
        battery._trust.saved = replace(saved, check_answer=(checked_in, *saved.check_answer[1:]))
        assert battery.export_share_kw == expected_kw
    rig.publish(4)
    assert battery.export_share_kw == share_kw


async def test_sun_that_returns_after_curtailment_does_not_add_to_the_award(tmp_path):
    def awarded_30_kw(interval, active):
        demand_kw, solar_kw = battery.history.at(interval)
        return IDLE._replace(bounds=Bounds(0.0, demand_kw - solar_kw + 30.0))

    await (rig := Rig(tmp_path)).boot()
    rig.open(1)
    battery = rig.program.loop.battery
    battery.can_curtail, battery._step_inputs = True, awarded_30_kw
    for solar_kw in [20.0] * 10 + [35.0] * 3:
        rig.time_s += 3
        command = rig.program.round_client.turn(DeviceSample(20 - solar_kw, solar_kw, 0.0, 20.0))
        assert command.bounds.award_kw - (20 - solar_kw) == pytest.approx(30)


async def test_a_farm_with_a_hybrid_is_not_asked_whether_it_has_panels(tmp_path):
    rig = Rig(tmp_path)
    for more, is_asked in ({}, True), ({"hybrid": {}}, False):
        rig.config = replace(rig.config, driver={"kind": "sunspec", **more})
        await rig.boot()
        assert ("config" in (await rig.program.describe()).troubles) == is_asked


async def obey(*_):
    pass


async def refuse(*_):
    raise OSError("does not answer")


@pytest.mark.parametrize(("share", "cap_kw", "is_kept"), [(0.5, 300.0, 0), (0.5, 900.0, 1), (None, 900.0, 0)])
async def test_a_share_is_given_up_at_once_under_an_export_cap_that_no_round_has_checked(
    tmp_path, share, cap_kw, is_kept
):
    rig = Rig(tmp_path)
    rig.can_curtail, rig.limit_solar, rig.export_share = True, obey, share
    await rig.boot()
    rig.publish(1)
    client = rig.program.round_client
    client.hear(NewRoundInputs(replace(client.machine.limits.outlook, export_cap_kw=cap_kw)))
    await rig.run(3)
    assert (rig.program.loop.command.solar_limit_kw > rig.load_kw) == is_kept


@pytest.mark.parametrize("flaw", [None, "shadow mode", "no limit in its driver", "refused", "ignored"])
async def test_a_farm_declares_that_it_curtails_only_while_its_inverter_obeys(tmp_path, flaw):
    rig = Rig(tmp_path, shadow=flaw == "shadow mode")
    rig.can_curtail, rig.limit_solar = flaw != "no limit in its driver", refuse if flaw == "refused" else obey
    if flaw == "ignored":
        rig.spoil = lambda sample: sample._replace(grid_kw=sample.grid_kw - 60, solar_kw=60.0)
    await rig.boot()
    await rig.run(90)
    assert (rig.open(1).contribution.curtails is True) == (flaw is None)


async def test_a_farm_that_has_not_stated_its_solar_charges_nothing_and_counts_at_its_connection(tmp_path):
    rig = Rig(tmp_path)
    rig.config = replace(rig.config, driver={"kind": "mqtt"})
    await rig.boot()
    rig.publish()
    await rig.run(9)
    assert rig.battery_kw == 0
    assert unmeasured_kw([gaps(rig.program.loop.battery, NOW)]) == pytest.approx(SITE.connection_kw[0])


async def test_solar_still_covers_the_farms_own_load_while_its_battery_is_silent(tmp_path):
    rig = Rig(tmp_path)
    rig.can_curtail, rig.limit_solar = True, obey
    rig.spoil = lambda sample: sample._replace(battery_kw=math.nan)
    await rig.boot()
    await rig.run(9)
    assert rig.program.loop.command.solar_limit_kw == rig.load_kw


async def test_a_farm_with_no_export_and_no_solar_limit_is_sent_none_and_reports_no_fault(tmp_path):
    await (rig := Rig(tmp_path)).boot()
    rig.export_share, trust = 0.5, rig.program.loop.battery._trust
    rig.publish(1)
    trust.site = replace(trust.site, export_kw=0.0)
    await rig.run(3)
    assert not rig.program.loop.troubles


@pytest.mark.parametrize(("export_price", "limit_kw"), [(-0.1, 20), (0.0, math.inf)])
async def test_a_real_farm_limits_its_solar_to_its_demand_while_export_costs_money(
    tmp_path, export_price, limit_kw
):
    async def limit_solar(*figures):
        sent.append(figures)

    def with_sun(sample):
        solar_kw = min(60.0, sent[-1][0]) if sent else 60.0
        return sample._replace(grid_kw=sample.grid_kw - solar_kw, solar_kw=solar_kw)

    rig, sent = Rig(tmp_path), []
    rig.can_curtail, rig.limit_solar, rig.spoil = True, limit_solar, with_sun
    await with_an_award(rig)
    rig.stored_kwh, client = SITE.battery.kwh, rig.program.round_client
    outlook = client.machine.limits.outlook
    client.hear(NewRoundInputs(replace(outlook, export_price=pack(np.full(3 * DAY, export_price)))))
    for _ in range(4):
        client.machine.battery.signal.held = HeardSignal(rig.time_s, increment=1.0)
        await rig.run(9)
    assert sent[-1][:2] == (pytest.approx(limit_kw), math.inf) and not rig.program.loop.troubles
    await rig.run(30)
    assert sent[-1][0] == math.inf
