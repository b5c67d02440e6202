"""A thief with a copy of one replica's folder, against real replicas and farms (P7).

The tests share a cluster, and each that revokes steals the folder of another replica.
"""

import asyncio
import contextlib
import time
from collections import defaultdict
from datetime import timedelta
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from lowmere.client.session import Session
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.messages import (
    SUM_FORMAT,
    Ack,
    FallBack,
    Hello,
    Open,
    OwnerChanged,
    Query,
    Rejected,
    Renew,
    Rotate,
    SiteConfig,
    SiteConfigAck,
    Unmask,
    Welcome,
)
from lowmere.core.protocol.outcome import Outcome, policy_sha256, sign
from lowmere.core.protocol.signal import sign_signal
from lowmere.core.protocol.signal_messages import STEPS_PER_S, WHOLE, Signal
from lowmere.devices.batteries import DeviceSample
from lowmere.farm import app
from lowmere.farm.app import FarmApp
from lowmere.farm.config import read_farm_config
from lowmere.farm.database import FarmDatabase
from lowmere.lab.cluster.ports import claim_ports
from lowmere.meter import joining
from lowmere.provision.keys import CoopKeys
from lowmere.runtime.clock import WallClock
from lowmere.runtime.pki.authority import load_key, write_certificate
from lowmere.store.client import Get
from lowmere.store.layout import FeederKeys
from tests.deployment.coop import eventually, in_background, until
from tests.enrolment.test_rotation import joined_feeder, publishes
from tests.enrolment.thief import Thief, forged
from tests.farm.rig import flat
from tests.meter.test_cluster import refusal

pytestmark = pytest.mark.cluster
REPLICAS, FEEDERS = 3, ["names"]
LAST = 2**31 - 1
PATIENCE_S = 300


class IdleBattery:
    async def read(self):
        return DeviceSample(20.0, 0.0, 0.0, 50.0)

    async def command(self, battery_kw, hold_s):
        pass

    async def close(self):
        pass


@contextlib.asynccontextmanager
async def running(coop, *farms):
    """Whole farm programs, with a week of readings. Yields their controllers."""
    now = int(time.time() // INTERVAL_S)
    week = {each: (20 + (-1) ** each / 1000, 0.0) for each in range(now - 8 * DAY, now)}
    for farm in farms:
        FarmDatabase(Path(farm.data_dir)).add_history(week, False)
    programs = [FarmApp(farm, lambda site: IdleBattery(), WallClock()) for farm in farms]
    async with in_background(*(each.run() for each in programs)) as tasks:
        await until(lambda: not any(each.round_client.machine.trust.rebooted for each in programs))
        yield [each.round_client for each in programs]
        assert not any(task.done() for task in tasks)


@pytest.fixture
def junk():
    """A thousand replicas' addresses, at which nothing listens."""
    with claim_ports() as port:
        yield tuple((f"127.1.{number // 250}.{number % 250 + 1}:{port}",) for number in range(1000))


def steal(coop, name):
    return Thief(coop.configs[name], coop.folder / f"thief-{time.monotonic_ns()}")


@contextlib.contextmanager
def owners_paused(coop):
    """Stops every worker, so that the thief need not race the true owner. The signers go on."""
    processes = []
    for pid in (pid for each in coop.replicas.values() for pid in each.group.pids()):
        with contextlib.suppress(psutil.NoSuchProcess):
            if (process := psutil.Process(pid)).name() == "lowmere-worker":
                process.suspend()
                processes.append(process)
    try:
        yield
    finally:
        for process in processes:
            process.resume()


async def revoke(coop, name):
    """Replaces the replica at its old address, and waits for the new one. Charging is then on hold."""

    def replace_it():
        coop.replicas[name].stop()
        eventually(lambda: coop.run("replicas", "replace", name, "--stolen").returncode == 0)
        coop.replicas[name].start()
        coop.ask("replicas", "list", "--wait=120")

    await asyncio.to_thread(replace_it)


async def confirm(coop, controllers):
    """Ends the hold, under which every farm's allowance is closed, and so the same."""
    review = await asyncio.to_thread(coop.ask, "replicas", "confirm")
    await asyncio.to_thread(coop.ask, "replicas", "confirm", "--digest", review["digest"])
    await until(lambda: not any(each.machine.limits.is_charging_held for each in controllers))


def send_to(thief, controller):
    """As when the farm dials the replica whose folder was stolen, and the thief answers before any other.

    Returns a future of the farm's trouble once that handshake has ended.
    """
    link, trouble = controller.link, asyncio.Future()

    async def dial_the_thief_alone():
        del link._try_next
        link._next = []
        link._dials.close()
        link._dials.start(thief.address, PATIENCE_S)
        (dial,) = link._dials._dials
        await until(lambda: dial.connection or dial.task.done())
        trouble.set_result(link.trouble)
        await link._try_next()

    link._try_next = dial_the_thief_alone
    link.hang_up()
    return trouble


async def test_no_version_gets_two_policies(coop):
    farms, thief, policies = joined_feeder(coop, "fork"), steal(coop, "r0"), defaultdict(set)
    timetable = farms["fork-0"].identity().timetable

    def note(outcome):
        policies[outcome.version].add(policy_sha256(outcome.policy))

    async with running(coop, *farms.values()) as controllers, thief.listening(), thief.store() as store:
        await publishes(coop, controllers)
        for controller in controllers:
            controller.instructions._on_saved = note

        # With its own key alone, offered twice, and with honest signatures of another outcome.
        victim = controllers[0]
        true, signatures = victim.machine.outcome, victim.machine.trust.saved.outcome.signatures
        alone = sign(forged(true, timetable, true.round + 20, 0.5), thief.own.key, thief.own.key)
        borrowed = replace(alone, signatures=signatures + alone.signatures[:1])
        thief.script = lambda hello: [Welcome(1, 1.0), alone, borrowed, SiteConfig(hello.site, 0, 1)]
        send_to(thief, victim)
        await until(lambda: SiteConfigAck(1) in thief.heard)
        assert "not signed" in victim.outcome_trouble
        assert not any(isinstance(each, Ack) for each in thief.heard)
        victim.link._next = []
        victim.link.hang_up()

        # Through the store, ahead of the true owner: two policies for one round, and one for an old version.
        stolen = []
        async with asyncio.timeout(PATIENCE_S):
            while len(stolen) < 3:
                with owners_paused(coop):
                    round = timetable.round_at(time.time()) + 2
                    tries = [
                        (round, 0.1, 0),
                        (round, 0.2, 0),
                        (round + 1, 0.3, round),
                        (round + 2, 0.4, true.version),
                        (round + 3, 0.6, 0),  # It is signed as it begins, so the woken owner runs it too.
                    ]
                    for each in tries:
                        if signed := await thief.have_signed(store, forged(true, timetable, *each)):
                            stolen.append(signed)
                await publishes(coop, controllers)
        for outcome in true, *(decode(each.body, Outcome) for each in stolen):
            note(outcome)
        await publishes(coop, controllers)
    assert {version: each for version, each in policies.items() if len(each) > 1} == {}


async def test_a_false_start_gives_no_version_a_second_policy(coop):
    farms, thief = joined_feeder(coop, "start"), steal(coop, "r0")
    timetable = farms["start-0"].identity().timetable
    async with running(coop, *farms.values()) as controllers, thief.store() as store:
        await publishes(coop, controllers)
        true, tries = controllers[0].machine.outcome, 0
        async with asyncio.timeout(PATIENCE_S):
            while tries < 3:
                await publishes(coop, controllers)  # so that the last signed version is a later one
                with owners_paused(coop):
                    round = timetable.round_at(time.time()) + 2
                    false = forged(true, timetable, round, 0.5)
                    false = replace(false, round=true.version, version=true.version)
                    if basis := await thief.have_signed(store, false):
                        fork = forged(true, timetable, round + 1, 0.5, true.version)
                        assert not await thief.have_signed(store, fork, basis)
                        tries += 1
        await publishes(coop, controllers)


async def test_nothing_that_it_told_a_farm_outlasts_its_revocation(coop, junk, monkeypatch):
    monkeypatch.setattr(app, "ASK_FOR_LISTS_S", 2.0)
    welcomes, take = [], Session._take_welcome
    monkeypatch.setattr(
        Session, "_take_welcome", lambda link, at, one: welcomes.append(one) or take(link, at, one)
    )
    farms, thief = joined_feeder(coop, "told"), steal(coop, "r1")
    captive, misled, asleep, *others = farms.values()
    timetable, authority = captive.identity().timetable, CoopKeys.load(coop.folder / "coop/keys").farms
    async with thief.store() as store, running(coop, *others) as honest:
        await publishes(coop, honest)
        ((owner,),) = await store.read(Get(FeederKeys("told").owner))
        true = honest[0].machine.outcome

        def lies(hello):
            round = timetable.latest_round(time.time()) - 1
            now = int(timetable.start_of(round) // INTERVAL_S)
            outlook = RoundInputs(now, now, flat(-9.0), flat(-9.0), 1e9, flat(1e9))
            battery = replace(hello.site.battery, kwh=1e6)
            site = replace(hello.site, share_kw=1e6, import_kw=1e6, backup_kwh=99.0, battery=battery)
            signal = Signal(owner.revision, 2**48 - 1, 0, WHOLE, 0, 0, 0, 0, releases_awards=True)
            is_misled = hello.card.site_id == misled.site.site_id
            return [
                Welcome(1, 86400.0, junk),
                Open(round, 0, outlook, 1e18, 1e12, None),
                FallBack(LAST),
                sign_signal("told", signal, thief.own.key),
                sign(forged(true, timetable, LAST, 0.5), thief.own.key),
                Query(LAST, LAST, b"", bytes(1), 1e3, 1, 0, (), (), b""),
                Unmask(LAST, LAST, (), 8, SUM_FORMAT, 0),
                Rotate(hello.card.key),
                SiteConfig(site, LAST, LAST),
                # Last, since a farm with so little patience may leave before it has heard the rest.
                *[Welcome(1, 1e-9, junk)] * is_misled,
            ]

        thief.script = lies
        async with thief.listening():
            async with running(coop, asleep) as (controller,):
                send_to(thief, controller)
                await until(lambda: controller.machine.site.share_kw == 1e6)

            async with running(coop, captive, misled) as victims:
                for controller in victims:
                    send_to(thief, controller)
                await until(lambda: all(each.machine.site.share_kw == 1e6 for each in victims))
                await until(lambda: any(each.patience_s == 1e-9 for each in welcomes))
                thief.script = lambda hello: [OwnerChanged()]
                send_to(thief, victims[1])
                await until(lambda: victims[1].link.owner != thief.address)
                assert victims[0].link.owner == thief.address and victims[0].machine.limits.is_sent_to_share
                await revoke(coop, "r1")
                await is_as_if_untouched(coop, victims, honest, farms)
                await confirm(coop, [*victims, *honest])
                await is_as_if_untouched(coop, victims, honest, farms)

            # It was cut off all the while, and meets the thief again before any other.
            ageing = authority.sign(
                asleep.site.site_id, load_key(Path(asleep.tls.key)).public_key(), life=timedelta(days=9)
            )
            write_certificate(Path(asleep.tls.certificate), ageing)
            thief.script, thief.heard = lies, []
            by_the_thief = replace(asleep, replicas=(thief.address,))
            alone = asyncio.create_task(FarmApp(by_the_thief, lambda _: IdleBattery(), WallClock()).run())
            await until(lambda: {Hello, Renew} <= set(map(type, thief.heard)))
            await asyncio.sleep(1)
            alone.cancel()
            await asyncio.wait([alone])
            async with running(coop, asleep) as woken:
                await is_as_if_untouched(coop, woken, honest, farms)
                thief.heard = []
                assert "not in replica list" in await asyncio.wait_for(send_to(thief, woken[0]), PATIENCE_S)
                assert thief.heard == []


def limits_and_bids(machine, moment):
    """All that it obeys. Its bids also carry its own plan for the day, which limits nothing."""
    active = machine.limits.active_limits(moment)
    return active._replace(bids=active.bids and replace(active.bids, planned_kw=b""))


async def is_as_if_untouched(coop, victims, honest, farms):
    await until(lambda: all(each.machine.trust.replicas.number > 1 for each in victims))
    await publishes(coop, [*victims, *honest])
    for victim in victims:
        machine, reference = victim.machine, honest[0].machine
        await until(
            lambda a=victim, b=reference: (
                limits_and_bids(a.machine, a.moment()) == limits_and_bids(b, a.moment())
            )
        )
        assert not machine.limits.is_sent_to_share and not victim.clock_is_wrong
        await until(lambda a=victim: not a.machine.limits.in_fallback(a.moment()))  # A round may be slow.
        assert machine.site == farms[machine.site.site_id].site == machine.trust.saved.site
        assert (
            max(machine.trust.saved.keeper_answer[0], machine.trust.saved.refitted_round)
            <= machine.heard_round + 1
        )
        # The true owner's signals are there by now. The thief's, from the future, would shut them out.
        assert max(machine.battery.signal._newest.values(), default=0) <= STEPS_PER_S * WallClock().uptime_s()
        assert set(victim.link.addresses.all()) == set(honest[0].link.addresses.all())
        assert victim.link._limits.patience_s == honest[0].link._limits.patience_s


async def test_rounds_go_on_after_it_has_had_the_last_round_of_all_signed(coop):
    farms, thief = joined_feeder(coop, "future"), steal(coop, "r2")
    timetable = farms["future-0"].identity().timetable
    async with running(coop, *farms.values()) as controllers:
        await publishes(coop, controllers)
        async with asyncio.timeout(PATIENCE_S), thief.store() as store:
            with owners_paused(coop):
                while True:
                    round = timetable.round_at(time.time()) + 2
                    outcome = forged(controllers[0].machine.outcome, timetable, round, 0.5)
                    if await thief.have_signed(store, replace(outcome, round=LAST, version=LAST)):
                        break
        await publishes(coop, controllers)
        await revoke(coop, "r2")
        await publishes(coop, controllers)
        assert all(each.machine.version < LAST for each in controllers)


async def test_its_certificates_get_nobody_in_as_a_farm_or_a_meter(coop):
    farm, thief = coop.join("names-1"), steal(coop, "r0")
    meter = joining.join(coop.ask("meters", "add", "names", "main")["token"], coop.folder / "meter")
    coop.ask("meters", "add", "names", "unjoined")
    card = farm.identity().card  # Every replica has seen it.
    for is_revoked in False, True:
        if is_revoked:
            await revoke(coop, "r0")
        for name in "names-1", "names-2", "nobody":
            impostor = replace(farm, tls=thief.certify(name))
            for first in Hello(card, True), Hello(replace(card, site_id=name), True), Renew(card):
                assert isinstance(await coop.greeting(impostor, first), Rejected)
        for name, feeder_id, reason in (
            ("main", "names", "not the key"),
            ("unjoined", "names", "not the key"),
            ("nobody", "names", "has no meter"),
            ("main", "nowhere", "has no meter"),
        ):
            assert reason in await refusal(meter.replicas, thief.certify(name, feeder_id))
        assert await coop.admits(read_farm_config(coop.folder / "names-1/farm.toml"))
