"""How a changed share or battery travels, with each message and transaction in the test's hands."""

import asyncio
import os

import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.protocol.farm.state import SiteReading
from lowmere.core.protocol.messages import Hello, SiteConfig, SiteConfigAck, to_farm
from lowmere.core.secagg.mask_keys import Invitation, mask_public_key, public_key
from lowmere.devices.batteries.reloading import ReloadingDriver
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.replica.api.farms import FarmChange, change_farm
from lowmere.replica.api.routes import Conflict, RequestContext
from lowmere.replica.owner.roster_sync import RosterSync
from lowmere.store.catalogue import Bootstrap, found
from lowmere.store.credentials import SHARE_RELEASE_S, read_register
from tests.enrolment.granted import granted_kw, roomy_world
from tests.protocol.world import ENROLMENT, FIRST, SETTINGS, World
from tests.schedules.etcd import Etcd

A, B = (Site(name, 50, Battery(100, 50, 0.95, 0)) for name in "ab")
ONE = "farm-03"


class Scene(Etcd):
    """The store, and farm a's connection."""

    site_id, fingerprint = "a", b""

    def __init__(self) -> None:
        super().__init__()
        self.heard, self.clock = [], SimulatedClock(0)

    def write(self, framed: bytes) -> None:
        self.heard.append(to_farm(framed[4 if framed[1] == 126 else 2 :]))  # after the frame's header

    async def set_share(self, site_id: str, share_kw: float) -> None:
        await change_farm(RequestContext("me", self, None, self.clock, None), site_id, FarmChange(share_kw))

    async def held_kw(self) -> float:
        for _ in range(10):
            await asyncio.sleep(0)
        return (await read_register(self, "f")).of("a").held_kw


@pytest.fixture
async def scene():
    await found(scene := Scene(), Bootstrap(SETTINGS, (Feeder("f", 100, (A, B)),)))
    return scene


async def test_changes_that_race_are_decided_again_on_what_the_other_stored(scene, monkeypatch):
    """Each of the two shares fits under the cap, but not both."""

    async def slow_txn(conditions, then, otherwise=(), deadline_s=None):
        await asyncio.sleep(0)
        return scene.apply(conditions, then, otherwise)

    await scene.set_share("a", 20)
    scene.clock.set(SHARE_RELEASE_S + 1)
    monkeypatch.setattr(scene, "txn", slow_txn)
    first, second = await asyncio.gather(
        scene.set_share("a", 40), scene.set_share("b", 70), return_exceptions=True
    )
    assert first is None and isinstance(second, Conflict)
    assert [site.share_kw for site in (await read_register(scene, "f")).feeder.sites] == [40, 50]


async def test_a_change_of_anything_but_the_share_is_dated(scene):
    dates_s = []
    for now_s, change in enumerate(
        [{"share_kw": 40}, {"battery_kw": 0}, {"battery_kw": 50}, {"share_kw": 30}]
    ):
        scene.clock.set(now_s + 1)
        await change_farm(
            RequestContext("me", scene, None, scene.clock, None), "a", FarmChange(**change), True
        )
        dates_s.append((await read_register(scene, "f")).of("a").refitted_s)
    assert dates_s == [0, 2, 3, 3]


async def test_an_unconfirmed_share_is_free_only_once_its_farm_can_no_longer_charge(scene):
    await scene.set_share("a", 10)
    scene.clock.set(7 * 24 * 3600 + 300)  # A fallback lasts a week.
    with pytest.raises(Conflict):
        await scene.set_share("b", 90)
    scene.clock.set(7 * 24 * 3600 + 3600)
    await scene.set_share("b", 90)


@pytest.mark.parametrize("owner_has_heard", [False, True])
async def test_a_late_confirmation_of_an_earlier_cut_frees_nothing(scene, owner_has_heard):
    roster_sync = RosterSync(scene, "f", {"a": scene})
    freeing = asyncio.create_task(roster_sync.free_shares())
    await scene.set_share("a", 10)
    await roster_sync.refresh()
    await scene.set_share("a", 50)  # It may hear this from another owner.
    await scene.set_share("a", 10)
    if owner_has_heard:
        await roster_sync.refresh()
    roster_sync.confirmed("a", SiteConfigAck(scene.heard[0].edition))
    assert await scene.held_kw() == 50
    roster_sync.confirmed("a", SiteConfigAck(scene.heard[1].edition))
    assert await scene.held_kw() == 0
    freeing.cancel()


async def test_an_owner_that_is_behind_does_not_give_a_farm_its_old_share_back(scene):
    roster_sync, hello = RosterSync(scene, "f", {}), Hello(None, False, replace(A, share_kw=10))
    await roster_sync.refresh()
    await scene.set_share("a", 10)
    await roster_sync.catch_up(scene, hello)
    roster_sync.greet(scene, hello)
    assert [listing.site.share_kw for listing in scene.heard] == [10]


def test_a_listing_that_could_not_be_saved_is_saved_with_the_next_outcome():
    world = roomy_world()
    world.play(1)
    world.farms[ONE].received(world.moment, SiteConfig(replace(world.sites[ONE], share_kw=7), 1, 1))
    world.play(2)
    assert (world.boot(ONE).heard_round, world.boot(ONE).site.share_kw) == (2, 7)


def test_a_new_battery_does_not_charge_under_a_limit_that_was_made_for_the_old():
    def charges() -> bool:
        interval = FIRST + 4 * (world.round - 1)
        return granted_kw(world.farms[ONE], world.moment, interval, SiteReading(20, 0, 0)) > 0

    world = roomy_world()
    world.play(1)
    world.play(2)
    assert charges()
    world.tell(ONE, SiteConfig(replace(world.sites[ONE], battery=Battery(200, 100, 0.95, 0.03)), 2, 1))
    assert not charges()
    world.play(3)
    assert charges()


@pytest.mark.parametrize("change", [{"import_kw": 500}, {"backup_kwh": 1}])
def test_a_changed_connection_or_backup_waits_for_an_outcome_too(change):
    world = roomy_world()
    world.play(1)
    world.tell(ONE, SiteConfig(replace(world.sites[ONE], **change), 1, 1))
    assert granted_kw(world.farms[ONE], world.moment, FIRST, SiteReading(20, 0, 0)) == 0


def installed(world: World, **figures: float) -> Site:
    """As when the installer edits farm.toml, and restarts the controller."""
    world.sites[ONE] = replace(world.sites[ONE], **figures)
    world.farms[ONE] = world.boot(ONE)
    return world.sites[ONE]


def draw_kw(world: World) -> float:
    interval = FIRST + 4 * (world.round - 1)
    return 20 + granted_kw(world.farms[ONE], world.moment, interval, SiteReading(20, 0, 0))


def test_a_listing_lifts_no_fuse_limit_and_the_farm_stays_in_the_sum():
    world = World(import_kw=48, export_kw=10)
    listed = world.sites[ONE]
    installed(world, import_kw=24, backup_kwh=30)
    world.tell(ONE, SiteConfig(listed, 0, 1))
    for round in 1, 2, 3:
        evidence = world.play(round)
        assert ONE in evidence.checked and not evidence.named
    assert draw_kw(world) == pytest.approx(24)
    assert (world.boot(ONE).site.import_kw, world.boot(ONE).site.backup_kwh) == (24, 30)

    outcome = world.farms[ONE].trust.saved.outcome
    installed(world, import_kw=48)
    world.tell(ONE, outcome)
    assert not world.farms[ONE].trust.rebooted and draw_kw(world) == 20  # It was checked with the lower.
    world.play(4)
    assert draw_kw(world) > 24


@pytest.mark.parametrize(
    ("battery_kwh", "backup_kwh", "kept_kwh"), [(100, 0, 30), (100, 40, 40), (200, 30, 60), (20, 0, 30)]
)
def test_a_listing_takes_nothing_from_the_installed_backup(battery_kwh, backup_kwh, kept_kwh):
    world = roomy_world()
    site = installed(world, backup_kwh=30, battery=Battery(100, 50, 0.95, 0))
    battery = replace(site.battery, kwh=battery_kwh)
    world.tell(ONE, SiteConfig(replace(site, battery=battery, backup_kwh=backup_kwh), 0, 1))
    assert world.farms[ONE].site.backup_kwh == kept_kwh


async def test_a_new_battery_gets_a_new_driver():
    class Half:
        def __init__(self, site):
            self.kwh = site.battery.kwh / 2

        async def read(self):
            return self.kwh

        async def close(self):
            raise OSError("it has been unplugged")

    world = roomy_world()
    driver = ReloadingDriver(Half, world.farms[ONE])
    assert await driver.read() == 50
    world.tell(ONE, SiteConfig(replace(world.sites[ONE], battery=Battery(400, 200, 0.95, 0.03)), 0, 1))
    assert await driver.read() == 200


def test_an_invitation_signs_cards_for_its_own_farm_only():
    invitation, key = Invitation.create(ENROLMENT, "a", "f", os.urandom(32)), mask_public_key(bytes(32))
    assert invitation.card(key).is_signed_by(public_key(ENROLMENT))
    for change in {"site_id": "b"}, {"feeder_id": "g"}, {"private_key": os.urandom(32)}:
        assert not replace(invitation, **change).card(key).is_signed_by(public_key(ENROLMENT))
