"""However its controller ends, and in whatever state, every kind of device is left within every limit.

A stop closes the driver. A kill does nothing more, as in a power cut. A hang comes after each write in turn,
as the controller enters the state. A battery that has a programme of its own then charges all that it may.
"""

import itertools
import math
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.control.grant import HeardSignal
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import SiteLimit
from lowmere.core.limits.envelope import SafetyLimits
from lowmere.core.limits.scales import CLOSED
from lowmere.core.protocol.farm.curtailment import export_share
from lowmere.core.protocol.messages import FallBack, NewRoundInputs, SiteConfig
from lowmere.core.protocol.outcome import Outcome, sign
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.devices.batteries import DriverContext, open_driver
from lowmere.farm.control_loop import COMMAND_TIMEOUT_S, SAMPLE_S
from lowmere.farm.going_live import Pass
from tests.devices.sunspec import HybridFarm
from tests.drivers.faulty_devices import Curtailed, Gateway, Profiled, SunSpec
from tests.drivers.test_faults import DEVICES, listed_for
from tests.farm.rig import KEY, NOW, SITE, Rig, flat
from tests.farm.test_signal import award
from tests.limits.coop import FEEDER, Coop, steady_kw
from tests.open_bugs import still_open

pytestmark = pytest.mark.slow

BATTERIES = DEVICES | {"mqtt": partial(Gateway, "")}
HAVE_GRID_SWITCHES = "huawei-luna", "124"
INVERTERS = {
    "704": partial(Curtailed, 704, "works"),
    "704 with no timer": partial(Curtailed, 704, "missing"),
    "123": partial(Curtailed, 123, "works"),
    "mqtt": partial(Gateway, '{"power": $power, "fallback": $fallback, "expires_s": $expires_s}'),
    "mqtt with no timer": partial(Gateway, '{"power": $power}'),
}
LATER_LIMIT_KW = 10.0
NO_FIRM_CAP = still_open("its switch has no timer, and an unattended charge could pass an unannounced cut")
SHARE_OF_NOTHING = still_open("its fallback is a share of 0 under any cap that the shares don't fit")


async def booted(kind, site, folder, patch, passed=None):
    rig = Rig(folder, site=site)
    rig.passed = passed
    device = kind(rig, patch, folder)
    rig.driver = open_driver(device.table, DriverContext(site, folder, False, rig))
    await rig.boot()
    return device


async def run(device, seconds, has_grants=False, **signal):
    rig = device.rig
    for _ in range(round(seconds / SAMPLE_S)):
        if has_grants:
            rig.program.loop.battery.signal.held = HeardSignal(rig.time_s, increment=1.0, **signal)
        await rig.program.loop.turn()
        rig.time_s += SAMPLE_S


def revise(rig, **changes):
    client = rig.program.round_client
    client.hear(NewRoundInputs(replace(client.machine.limits.outlook, **changes), 2))


def later_limit(direction, kw):
    return (SiteLimit(((SITE.site_id, 1.0),), direction, ((NOW + 200, NOW + 204, kw),)),)


async def each_ending(start, enter):
    """Yields each ending's name, and a device whose controller ended so after `enter`."""
    for ending in "stop", "kill":
        await enter(device := await start())
        if ending == "stop":
            await device.rig.program.stop()
        yield ending, device
    for writes in range(1, 9):
        (device := await start()).writes_left = writes
        await enter(device)
        yield f"hang after {writes} writes", device


@pytest.mark.parametrize(
    "state", ["idle", "discharging", "room for all", "a full evening", "a small connection", "a later limit"]
)
@pytest.mark.parametrize("name", BATTERIES)
async def test_a_battery_is_left_within_every_limit(name, state, tmp_path, monkeypatch):
    site, folders = listed_for(name), (tmp_path / str(count) for count in itertools.count())
    site = replace(site, import_kw=60.0) if state == "a small connection" else site

    async def start():
        device = await booted(BATTERIES[name], site, next(folders), monkeypatch)
        device.percent = 50
        await run(device, 6)
        return device

    async def enter(device):
        rig = device.rig
        if state != "idle":
            rig.publish(allowance=np.where((np.arange(DAY) == 72) & (state == "a full evening"), CLOSED, 0.2))
        if state == "discharging":
            device.load_kw = 45.0
            rig.program.round_client.hear(FallBack(1))
        elif state == "a later limit":
            revise(rig, site_limits=later_limit("import", 65.0))
        await run(device, 30)
        if device.writes_left == math.inf:
            is_held = state == "idle" or (name == "124" and state != "room for all")
            assert np.sign(round(device.battery_kw)) == (-1 if state == "discharging" else not is_held)

    async for ending, device in each_ending(start, enter):
        assert ending != "stop" or device.battery_kw == 0
        device.own_kw = site.battery.kw
        device.rig.time_s += max(COMMAND_TIMEOUT_S, site.timeout_s or 0)
        may_charge = state == "room for all" and name in HAVE_GRID_SWITCHES and ending != "stop"
        assert 0 <= device.battery_kw <= site.battery.kw * may_charge, ending


@pytest.mark.parametrize("state", ["no limit", "export costs", "a later cap", "export costs before a cap"])
@pytest.mark.parametrize("name", INVERTERS)
async def test_solar_is_left_at_its_fallback(name, state, tmp_path, monkeypatch):
    folders, has_cap = (tmp_path / str(count) for count in itertools.count()), "cap" in state

    async def start():
        device = await booted(INVERTERS[name], SITE, next(folders), monkeypatch)
        device.percent, device.load_kw = 100, 5.0
        device.rig.publish()
        award(device.rig, 2)
        if has_cap:
            revise(device.rig, site_limits=later_limit("export", LATER_LIMIT_KW))
        await run(device, 9)
        return device

    async def enter(device):
        if "costs" in state:
            revise(device.rig, export_price=pack(np.full(3 * DAY, -0.1)))
        await run(device, 36, has_grants=True)
        can_lapse = "no timer" not in name and not (name == "123" and has_cap)
        if device.writes_left == math.inf and can_lapse:
            assert device.solar_kw == pytest.approx(5 if "costs" in state else device.sun_kw, abs=1)

    async for ending, device in each_ending(start, enter):
        device.rig.time_s += COMMAND_TIMEOUT_S * (ending != "stop")
        least_kw, most_kw = (0.9 * LATER_LIMIT_KW, LATER_LIMIT_KW) if has_cap else (device.sun_kw,) * 2
        assert least_kw <= device.solar_kw <= most_kw, ending


class Hybrid(SunSpec):
    """Panels and battery behind one inverter of 50 kW, with model 123's limit on its whole output."""

    def __init__(self, rig, patch, folder):
        super().__init__(HybridFarm, rig, patch, folder)
        self.table = {key: value for key, value in self.table.items() if key != "solar"}
        self.table |= {"curtail": True, "hybrid": {"charge_module": 3, "discharge_module": 4}}


@pytest.mark.parametrize(("is_held_to_share", "discharge_kw"), [(False, 9.8), (True, 15)])
async def test_a_hybrid_with_no_timer_discharges_beyond_its_fallback_only_to_keep_to_its_share(
    is_held_to_share, discharge_kw, tmp_path, monkeypatch
):
    device = await discharging_hybrid(is_held_to_share, tmp_path, monkeypatch)
    assert device.battery_kw == pytest.approx(-discharge_kw, abs=1) and not device.rig.program.loop.troubles
    assert is_held_to_share or device.farm.most_output_kw <= LATER_LIMIT_KW
    await device.rig.program.stop()
    assert device.farm.most_output_kw <= LATER_LIMIT_KW


@still_open("its limit has no timer, and is raised for the discharge that a limit on import needs")
async def test_a_hybrid_with_no_timer_is_left_at_its_fallback_if_its_computer_fails_while_it_holds_its_share(
    tmp_path, monkeypatch
):
    device = await discharging_hybrid(True, tmp_path, monkeypatch)
    device.rig.time_s += COMMAND_TIMEOUT_S
    assert device.farm.most_output_kw <= LATER_LIMIT_KW


async def discharging_hybrid(is_held_to_share, folder, patch):
    """It is night, and power is dear. The farm uses 45 kW, and has a share of 30."""
    device = await booted(Hybrid, SITE, folder, patch)
    device.percent, device.load_kw = 90, 45.0
    device.rig.publish(prices=np.where(np.arange(DAY) < 8, 0.2 if is_held_to_share else 0.9, 0.3))
    revise(device.rig, site_limits=later_limit("export", LATER_LIMIT_KW))
    if is_held_to_share:
        device.rig.program.round_client.hear(FallBack(1))
    await run(device, 60)
    return device


@pytest.mark.parametrize("name", ["mqtt", "huawei-luna", pytest.param("124", marks=NO_FIRM_CAP)])
async def test_a_battery_charges_by_its_award_on_a_feeder_with_no_firm_cap(name, tmp_path, monkeypatch):
    device = await awarded_with_no_firm_cap(name, tmp_path, monkeypatch)
    assert device.battery_kw > 5 and not device.rig.program.loop.remark
    device.own_kw = SITE.battery.kw
    device.rig.time_s += 60  # Its computer has failed.
    assert device.battery_kw == 0


@pytest.mark.parametrize("name", HAVE_GRID_SWITCHES)
async def test_a_battery_that_needs_its_switch_and_lacks_a_firm_cap_says_so(name, tmp_path, monkeypatch):
    passed = Pass("", needs_grid_switch=name != "124")
    device = await awarded_with_no_firm_cap(name, tmp_path, monkeypatch, passed)
    assert "`firm_cap_kw`" in device.rig.program.loop.remark and not device.battery_kw


async def awarded_with_no_firm_cap(name, folder, patch, passed=None):
    """Any cut may then come unannounced, so rounds issue a fallback allowance of 0."""
    device = await booted(BATTERIES[name], listed_for(name), folder, patch, passed)
    device.percent = 50
    await run(device, 6)
    device.rig.open(1)
    limit = SafetyLimits(NOW, 1000.0, 0.0, flat(1), flat(0), headroom=flat(1))
    outcome = Outcome("feeder", 1, NOW * 900, 3600, 1, replace(STARTING_POLICY, allowance=flat(0)), limit)
    device.rig.program.round_client.hear(sign(outcome, KEY))
    await run(device, 30, has_grants=True, releases_awards=True)
    return device


async def under_a_later_cap(name, cap_kw, folder, patch):
    """A real round deals a cap of 20,000 kW to 40 farms, whose connections add up to 16,000."""
    coop = Coop(replace(FEEDER, export_cap_kw=20_000.0), steady_kw(), steady_kw(80.0)).run(hours=2)
    dealt = replace(coop.held[0][1], issued=NOW)
    device = await booted(INVERTERS[name], SITE, folder, patch)
    device.percent, device.load_kw = 100, 5.0
    device.rig.open(1)
    outcome = Outcome("feeder", 1, NOW * 900, 3600, 1, STARTING_POLICY, dealt)
    device.rig.program.round_client.hear(sign(outcome, KEY))
    revise(device.rig, export_caps=((NOW + 200, NOW + 204, cap_kw),))
    await run(device, 30)
    return device


@pytest.mark.parametrize("name", INVERTERS)
async def test_a_later_cap_that_no_farm_could_reach_takes_no_solar(name, tmp_path, monkeypatch):
    device = await under_a_later_cap(name, 17_000.0, tmp_path, monkeypatch)
    assert device.solar_kw == pytest.approx(device.sun_kw, abs=1)


@pytest.mark.parametrize("name", INVERTERS)
async def test_a_later_cap_that_the_shares_dont_fit_is_kept_if_the_computer_fails(
    name, tmp_path, monkeypatch
):
    device = await under_a_later_cap(name, 1000.0, tmp_path, monkeypatch)
    device.rig.time_s += COMMAND_TIMEOUT_S
    assert device.solar_kw < 1


@pytest.mark.parametrize(
    "is_checked", [False, pytest.param(True, marks=still_open("a farm keeps only its last check's figures"))]
)
async def test_a_share_does_not_grow_with_a_connection_until_an_outcome(is_checked, tmp_path, monkeypatch):
    client = (await under_a_later_cap("704", 17_000.0, tmp_path, monkeypatch)).rig.program.round_client
    trust, shares_kw = client.machine.trust, []
    trust.saved = replace(trust.saved, drawn_as=replace(trust.site, export_kw=20.0))
    for edition, export_kw in enumerate((20.0, 30.0, 10.0), 1):
        client.hear(SiteConfig(replace(trust.listed, export_kw=export_kw), 1, edition))
        if is_checked:
            trust.saved = replace(trust.saved, drawn_as=trust.site)
        shares_kw.append(export_share(trust, trust.saved.revised, True, NOW, (NOW, NOW + 204)).share_kw)
    assert shares_kw == [20.0, 20.0, 10.0]


@pytest.mark.parametrize("name", ["704", pytest.param("123", marks=SHARE_OF_NOTHING)])
async def test_a_later_cap_of_half_the_shares_leaves_some_solar(name, tmp_path, monkeypatch):
    assert (await under_a_later_cap(name, 8000.0, tmp_path, monkeypatch)).solar_kw > 5


@still_open("no register that Lowmere writes can bar its own programme from the grid")
async def test_a_programme_with_no_known_switch_is_left_within_the_connection(tmp_path, monkeypatch):
    class SwitchedOnByHand(Profiled):
        @property
        def battery_kw(self):
            return self.set_kw if self.rig.time_s < self.until_s else self.own_kw

    site = replace(SITE, import_kw=60.0)
    device = await booted(partial(SwitchedOnByHand, "acme.toml"), site, tmp_path, monkeypatch)
    await run(device, 30)
    await device.rig.program.stop()
    device.own_kw = site.battery.kw
    device.rig.time_s += 120
    assert device.demand_kw + device.battery_kw <= site.import_kw
