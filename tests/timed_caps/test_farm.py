"""A farm's program under its own timed limits, when its computer, its clock or its set-up fails it."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import ChargeLimit, SiteLimit
from lowmere.core.protocol.messages import NewRoundInputs
from tests.farm.rig import NOW, SITE, Rig


async def limited(
    folder, first, direction="export", shadow=False, can_curtail=True, lacks_timer=False, export_share=None
):
    """A farm with a limit of 10 kW for an hour from interval `first`, and what its inverter is sent."""

    async def limit_solar(limit_kw, fallback_kw, hold_s):
        sent.append((limit_kw, fallback_kw))

    rig, sent = Rig(folder, shadow=shadow), []
    rig.can_curtail, rig.limit_solar = can_curtail, limit_solar
    rig.lacks_solar_timer, rig.export_share = lacks_timer, export_share
    await rig.boot()
    rig.publish(1)
    client, own = (
        rig.program.round_client,
        SiteLimit(((SITE.site_id, 1.0),), direction, ((first, first + 4, 10),)),
    )
    client.hear(NewRoundInputs(replace(client.machine.limits.outlook, site_limits=(own,)), 2))
    await rig.run(6)
    return rig, sent


async def test_an_inverter_falls_back_to_a_limit_that_is_about_to_begin_in_case_its_controller_stops(
    tmp_path,
):
    _, sent = await limited(tmp_path, NOW + 1, lacks_timer=True)
    assert sent[-1] == (math.inf, pytest.approx(9.8))


@pytest.mark.parametrize("ahead", [2, 90])
async def test_an_inverter_falls_back_to_a_limit_that_begins_later(tmp_path, ahead):
    _, sent = await limited(tmp_path, NOW + ahead)
    assert sent[-1][0] == math.inf and sent[-1][1] <= 10


@pytest.mark.parametrize(("ahead", "lacks_timer"), [(1, True), (2, True), (90, True), (2, False)])
async def test_an_inverter_with_no_timer_is_held_under_a_later_limit_and_the_farm_says_so(
    tmp_path, ahead, lacks_timer
):
    rig, sent = await limited(tmp_path, NOW + ahead, lacks_timer=lacks_timer)
    assert sent[-1][1] <= 10
    assert ("timer" in rig.program._flags()) == ("no timer" in rig.program.loop.remark) == lacks_timer
    assert not rig.program._faults()


async def test_an_inverter_with_no_timer_is_held_under_a_later_cap_on_the_feeders_export(tmp_path):
    rig, sent = await limited(tmp_path, NOW - 8, lacks_timer=True, export_share=0.5)
    assert sent[-1][1] > 0 and not rig.program._flags()
    client = rig.program.round_client
    client.hear(
        NewRoundInputs(replace(client.machine.limits.outlook, export_caps=((NOW + 8, NOW + 9, 0),)), 3)
    )
    await rig.run(6)
    assert sent[-1][1] == 0 and "timer" in rig.program._flags()


async def test_a_farm_with_a_wrong_clock_keeps_to_its_lowest_limit_on_export(tmp_path):
    rig, sent = await limited(tmp_path, NOW + 40)
    assert sent[-1][0] == math.inf
    rig.open(2, skew_s=600)
    await rig.run(6)
    assert "clock" in rig.program.loop.troubles and max(sent[-1]) <= 10


@pytest.mark.parametrize(
    ("direction", "set_up", "is_fault"),
    [
        ("import", {"shadow": True}, True),
        ("export", {"shadow": True}, True),
        ("export", {"can_curtail": False}, True),
        ("import", {"can_curtail": False}, False),
        ("export", {}, False),
    ],
)
async def test_a_limit_that_nothing_will_hold_is_a_fault_beforehand(tmp_path, direction, set_up, is_fault):
    rig, _ = await limited(tmp_path, NOW + 40, direction, **set_up)
    assert ("limit" in rig.program._faults()) == is_fault


async def test_a_farm_that_drops_a_revoked_replicas_words_does_not_export_past_its_own_limit(tmp_path):
    rig, sent = await limited(tmp_path, NOW)
    assert max(sent[-1]) < math.inf
    held, machine = sent[-1], rig.program.round_client.machine
    machine.trust.forget_unsigned(rig.program.round_client.moment())
    await rig.run(6)
    assert sent[-1][0] <= held[0] and sent[-1][1] <= held[1]


@pytest.mark.parametrize("keeps_full", [False, True])
async def test_a_farm_that_drops_a_revoked_replicas_words_does_not_charge_past_its_own_limit(
    tmp_path, keeps_full
):
    rig, _ = await limited(tmp_path, NOW, "import")
    client = rig.program.round_client
    client.machine.battery.keeps_full = keeps_full
    client.machine.trust.forget_unsigned(client.moment())
    for _ in range(10):
        await rig.run(3)
        assert rig.program.loop.command.setpoint_kw <= 0


def hears(rig, skew_s, **limits):
    """Its clock is so far ahead of the coordinator's, and it hears these caps."""
    rig.open(1, skew_s=skew_s)
    client = rig.program.round_client
    client.hear(NewRoundInputs(replace(client.machine.limits.outlook, **limits), 2))


def own_limit(direction, start, end, kw):
    return (SiteLimit(((SITE.site_id, 1.0),), direction, ((start, end, kw),)),)


async def test_a_farm_discharges_under_its_own_limit_though_it_drew_less_earlier_in_the_interval(tmp_path):
    rig, _ = await limited(tmp_path, NOW, "import")
    rig.stored_kwh = 200.0
    await rig.run(300, load_kw=2.0)
    await rig.run(60, load_kw=14.0)
    assert rig.draws_kw[-10:] == pytest.approx([10] * 10, abs=0.1)


async def test_a_fast_clock_does_not_lift_a_limit_on_export_early(tmp_path):
    rig, sent = await limited(tmp_path, NOW - 8)
    hears(rig, 100, site_limits=own_limit("export", NOW, NOW + 1 / 3, 10))
    await rig.run(390)
    assert sent[-1][0] < math.inf and sent[-1][1] <= 10
    await rig.run(12)
    assert sent[-1][0] == math.inf


@pytest.mark.parametrize(
    ("limits", "start_s"),
    [
        ({"site_limits": own_limit("import", NOW + 1 / 3, NOW + 4, 30)}, 300),
        (
            {"charge_limits": (ChargeLimit("pole", "", 99, ((NOW + 1, NOW + 4, 0),), (("dairy", 30, 1),)),)},
            900,
        ),
        ({"cap_kw": pack(np.where(np.arange(DAY) == 1, 500.0, 1000.0))}, 900),
    ],
    ids=["its own", "of a branch with no sum", "of the feeder"],
)
async def test_a_slow_clock_does_not_delay_a_limit_on_import(tmp_path, limits, start_s):
    rig, _ = await limited(tmp_path, NOW - 8)
    hears(rig, -100, **limits)
    rig.program.loop.battery.keeps_full = True
    await rig.run(start_s - 112)
    assert rig.draws_kw[-1] > 40
    await rig.run(12)
    assert rig.draws_kw[-1] <= 30.01
