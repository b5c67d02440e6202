"""What owners write down for the operator, and what is made of it, on a model of the store."""

import asyncio
import random
import time
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lowmere.cli.status import _feeder_lines
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import HealthReport
from lowmere.core.protocol.settings import Prices, Timings
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.provision.folders import Server, write_replica
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.replica.monitoring.diagnosis import find_alarms
from lowmere.replica.monitoring.monitor import Monitor
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.replica.owner.status_records.farm_reports import (
    SOFTWARE,
    Report,
    count_reports,
    read_reports,
)
from lowmere.replica.owner.status_records.progress import ProgressRecorder
from lowmere.replica.ownership.heartbeat import FailureDetector, Heartbeat
from lowmere.replica.ownership.placement import WorkerId
from lowmere.replica.signer.signing import Signer, read_credentials
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store import layout
from lowmere.store.catalogue import Bootstrap, found
from lowmere.store.client import Get, Put, StoreUnavailable
from lowmere.store.etcd.status import Status, SupervisorClient
from lowmere.store.notices import notice_of
from lowmere.store.recovery_marker import RecoveryMarker
from lowmere.store.votes import read_head
from tests.coordinator.test_worker import OWNER_KEY, SETTINGS
from tests.schedules import workload
from tests.schedules.etcd import Etcd
from tests.schedules.nodes import Disk

ROSTER = workload.roster(random.Random(0))
FARMS = tuple(sorted(site.site_id for site in ROSTER.sites))
QUICK = replace(SETTINGS, timings=Timings(upload_window_s=0.01, grace_s=0.01, beat_s=60), evidence_rounds=50)
WORKER_IDS = [WorkerId(name, 0, f"{name}:1", name) for name in "abc"]
DEAD, WELL = HealthReport("1.0", ("meter", "battery", "meter")), HealthReport("1.0", ())


class Store(Etcd):
    def __init__(self):
        super().__init__()
        self.operations = []

    async def txn(self, conditions, then, otherwise=(), deadline_s=1.0):
        self.operations += then
        return self.apply(conditions, then, otherwise)

    async def count(self, key, end):
        return len(self.apply((), [Get(key, end)], ()).items[0])

    def beat(self, worker, error_s=0.0):
        self.put(f"{layout.WORKERS}{worker.replica}/0", encode(Heartbeat(worker, time.time() + error_s)))


class Scene:
    """Real owners that no farm reaches, so every round is refused."""

    def __init__(self, store, config):
        self.store, self.clock, self.tasks = store, SimulatedClock(QUICK.epoch_s), []
        self.config = config
        self.monitor = Monitor(config, self.clock)
        self.own = read_credentials(config)
        self.tasks.append(asyncio.create_task(Signer(store, self.clock, Disk(), lambda: self.own, int).run()))

    async def take_over(self):
        fence = self.store.put(OWNER_KEY, encode(WORKER_IDS[0]))
        self.owner = Owner(ROSTER.feeder_id, fence, self.store, self.own, self.clock, None)
        self.recorder = ProgressRecorder(self.store, self.owner)
        self.tasks.append(asyncio.create_task(self.owner.run()))
        await self.owner.loaded.wait()

    async def decide(self, round):
        self.clock.set(QUICK.start_of(round))
        while self.owner.machine.decided_round < round:
            await asyncio.sleep(0.001)

    async def feeder(self):
        return (await self.monitor.health()).feeders[0]

    async def in_fallback(self):
        feeder = await self.feeder()
        detail = await self.monitor.detail(feeder)
        assert feeder == replace(detail.feeder, last=feeder.last)
        return detail.in_fallback


@pytest.fixture
def roster():
    return ROSTER


@pytest.fixture
async def scene(monkeypatch, tmp_path, roster):
    store, server, founding = Store(), Server("a", LOOPBACK, 1, 1), Bootstrap(QUICK, (roster,))
    path = write_replica(tmp_path / "a", CoopKeys.create(), founding, server, [server], LOOPBACK)

    async def survey(*_):
        return {"a": Status("a", "", "voting")}

    monkeypatch.setattr(SupervisorClient, "survey", survey)
    monkeypatch.setattr("lowmere.replica.monitoring.monitor.Client", lambda *_: store)
    monkeypatch.setattr("lowmere.replica.monitoring.monitor.FRESH_S", -1)
    await found(store, founding)
    store.beat(WORKER_IDS[0])
    scene = Scene(store, read_replica_config(path))
    await scene.take_over()
    await scene.decide(1)
    yield scene
    for task in scene.tasks:
        task.cancel()
    await asyncio.gather(*scene.tasks, scene.monitor.close(), return_exceptions=True)


async def test_rounds_that_were_never_run_are_not_refusals(scene):
    for round in 2, 9:
        await scene.decide(round)
    health = await scene.monitor.health()
    assert (health.feeders[0].refusals, health.feeders[0].last.round) == (3, 9)
    started = replace(health, feeders=(replace(health.feeders[0], awaits_farms=False),))
    assert any(
        "3 rounds in a row were refused" in each.text for each in find_alarms(started, RecoveryMarker())
    )


async def test_a_look_is_one_read_and_a_new_cap_has_no_roster_read_again(scene, monkeypatch):
    async def txn(conditions, then, *_):
        reads.append(then)
        return scene.store.apply(conditions, then, ())

    async def change(key, value):
        scene.store.apply((), [put := Put(key, encode(value)), notice_of([put])], ())
        reads.clear()
        return await scene.feeder()

    while not (await scene.feeder()).last.is_signed:
        await asyncio.sleep(0.1)
    for task in scene.tasks:
        task.cancel()
    scene.tasks.append(asyncio.create_task(scene.monitor.keep_up()))
    keys, reads, now = layout.FeederKeys(ROSTER.feeder_id), [], int(scene.clock.now_s() // INTERVAL_S)
    await asyncio.sleep(0.1)
    await change(keys.caps, ())
    monkeypatch.setattr(scene.store, "txn", txn)
    assert (await change(keys.caps, (TemporaryCap(now, now + 1, 1.0, now),))).cap_kw == 1
    assert len(reads) == 1 and not any(each.key == layout.ROSTERS for each in reads[0])
    assert (await change(keys.roster, replace(ROSTER, cap_kw=9999.0))).nominal_cap_kw == 9999


async def test_a_silent_replica_is_an_alarm_while_the_others_compare_their_copies(scene, monkeypatch):
    async def survey(*_):
        return {name: Status(name, "", "voting", copy_doubt="comparing") for name in "ab"}

    monkeypatch.setattr(SupervisorClient, "survey", survey)
    peers = [SimpleNamespace(name=name) for name in "abc"]
    monkeypatch.setattr("lowmere.replica.monitoring.monitor.current_peers", lambda _: peers)
    health = await scene.monitor.health()
    assert [each.kind for each in health.alarms] == ["restore_unfinished", "replica_not_voting"]
    assert health.problems[1].startswith("c: No answer") and not health.running


async def test_a_feeder_that_no_farm_has_joined_yet_raises_nothing(scene):
    for round in 2, 3, 4, 5:
        await scene.decide(round)
    health = await scene.monitor.health()
    assert health.feeders[0].awaits_farms and not health.alarms
    assert not [each for each in health.notices if each.feeder_id]


async def test_a_feeder_whose_owner_decides_nothing_is_not_running(scene, monkeypatch):
    assert (await scene.monitor.health()).running
    later = SimpleNamespace(time=lambda: time.time() + 2 * QUICK.round_s + 200, monotonic=time.monotonic)
    monkeypatch.setattr("lowmere.replica.monitoring.last_decisions.time", later)
    health = await scene.monitor.health()
    assert not health.running and "rounds are not being decided" in health.problems[0]


async def test_an_outcome_that_every_replica_refused_to_sign_is_an_alarm(scene, monkeypatch):
    monkeypatch.setattr("lowmere.core.protocol.signer._doubt", lambda *_: "it will not")
    monkeypatch.setattr("lowmere.replica.monitoring.monitor.VOTE_S", 0)
    await scene.decide(2)
    health = await scene.monitor.health()
    assert not health.running and [each.kind for each in health.alarms] == ["round_unsigned"]


@pytest.mark.parametrize(("mark", "words"), [(b"", "left UNSIGNED"), (layout.SIGNATURES_LOST, "UNKNOWN")])
async def test_a_round_whose_signatures_were_lost_is_not_called_unsigned(scene, monkeypatch, mark, words):
    async def given_up(*arguments):
        return (await read_head(*arguments))._replace(is_signed=False, is_given_up=True)

    monkeypatch.setattr("lowmere.replica.monitoring.last_decisions.read_head", given_up)
    scene.store.put(layout.FeederKeys(ROSTER.feeder_id).unsigned(1), mark)
    (line,) = [each for each in _feeder_lines(await scene.feeder(), False) if "round 1 was" in each]
    assert words in line


async def test_large_records_are_read_once_and_callers_share_a_look(scene, monkeypatch):
    await scene.feeder()
    scene.store.operations.clear()
    await scene.feeder()
    kinds = {each.key.split("/")[2] for each in scene.store.operations}
    assert kinds and not kinds & {"evidence", "head", "roster", "roll", "tariff"}
    monkeypatch.setattr("lowmere.replica.monitoring.monitor.FRESH_S", 600)
    scene.store.operations.clear()
    await asyncio.gather(scene.feeder(), scene.feeder())
    assert not scene.store.operations


async def test_fallback_is_known_across_a_failover_and_comes_with_no_owner_at_all(scene):
    gone, never, *others = FARMS
    scene.owner.acknowledged |= dict.fromkeys([gone, *others], 2)
    await scene.decide(3)
    scene.owner.acknowledged |= dict.fromkeys(others, 3)
    await scene.recorder.record()
    await scene.take_over()
    await scene.recorder.record()
    for round, more, fallen in (3, 0.99, (never,)), (4, 0, (gone, never)), (5, 0, FARMS):
        scene.clock._now_s = QUICK.start_of(round) + more * QUICK.round_s  # Without waking the owner.
        assert await scene.in_fallback() == fallen


async def test_farms_are_not_in_fallback_just_because_the_owner_has_yet_to_record_their_answers(scene):
    await scene.decide(2)
    scene.owner.acknowledged |= dict.fromkeys(FARMS, 1)
    await scene.recorder.record()
    scene.owner.acknowledged |= dict.fromkeys(FARMS, 2)
    await scene.decide(3)
    assert await scene.in_fallback() == ()
    await scene.decide(5)
    assert await scene.in_fallback() == FARMS


async def test_farms_that_hold_a_round_from_the_future_are_in_fallback(scene):
    await scene.decide(2)
    scene.owner.acknowledged |= dict.fromkeys(FARMS, 2)
    await scene.recorder.record()
    assert await scene.in_fallback() == ()
    scene.clock._now_s = QUICK.start_of(2) - 30 * 86400  # The clocks have been set right.
    assert await scene.in_fallback() == FARMS


async def test_a_round_from_the_future_is_dated_so_whichever_clock_saw_it_end(scene):
    scene.clock._now_s = QUICK.start_of(1) - 30 * 86400
    assert (await scene.feeder()).last.age_s == -30 * 86400


async def test_a_farm_that_acknowledges_a_round_to_come_puts_no_other_behind(scene):
    scene.owner.acknowledged |= dict.fromkeys(FARMS, 1) | {FARMS[0]: 2**31 - 1}
    await scene.recorder.record()
    assert await scene.in_fallback() == ()


async def test_only_changes_are_written_and_only_by_the_present_owner(scene):
    await scene.recorder.record()
    assert (await scene.feeder()).silent == len(FARMS)
    scene.store.operations.clear()
    await scene.recorder.record()
    assert not any(isinstance(each, Put) for each in scene.store.operations)
    await scene.decide(2)
    await scene.recorder.record()
    assert (await scene.feeder()).progress.round == 2
    scene.store.put(OWNER_KEY, encode(WORKER_IDS[1]))
    scene.owner.acknowledged |= dict.fromkeys(FARMS, 1)
    await scene.recorder.record()
    assert await scene.in_fallback() == FARMS


async def test_the_tariff_reaches_as_far_as_its_first_gap(scene):
    today = int(scene.clock.now_s() // INTERVAL_S) // DAY
    assert (await scene.monitor.health()).tariff_until_s is None
    for day, prices in enumerate([[1] * DAY, [1] * 10 + [float("nan")] + [1] * 85, [1] * DAY], today):
        scene.store.put(layout.tariff(day), encode(Prices(day * DAY, pack(prices), pack(prices), 0)))
    scene.store.put(layout.NOTICE, b"")
    assert (await scene.monitor.health()).tariff_until_s == ((today + 1) * DAY + 10) * INTERVAL_S


@pytest.mark.parametrize(
    ("error_s", "beats", "is_live"),
    [(0, True, True), (-60, True, True), (-600, True, False), (-60, False, False)],
)
async def test_a_reader_tells_a_slow_clock_from_a_wrong_one_and_from_death(
    monkeypatch, error_s, beats, is_live
):
    store, waits, (*others, doubtful) = Store(), [], WORKER_IDS

    async def sleep(wait_s):
        waits.append(wait_s)
        for worker in WORKER_IDS if beats else others:
            store.beat(worker, error_s * (worker == doubtful))

    clock = SimpleNamespace(time=time.time, monotonic=lambda: sum(waits))
    monkeypatch.setattr("lowmere.replica.ownership.heartbeat.time", clock)
    monkeypatch.setattr("lowmere.replica.ownership.heartbeat.asyncio", SimpleNamespace(sleep=sleep))
    for worker in WORKER_IDS:
        store.beat(worker, error_s * (worker == doubtful))
    detector = FailureDetector()
    assert await detector.read_live(store, 5) == {*(WORKER_IDS if is_live else others)}
    assert len(waits) == (0 if not error_s else 1 if beats else 5)
    waited = len(waits)
    assert await detector.read_live(store, 5) == {*(WORKER_IDS if is_live else others)}
    assert len(waits) == waited


# How owners keep farms' health reports, on a model of the store.


@pytest.fixture
def prompt(scene, monkeypatch):
    monkeypatch.setattr("lowmere.replica.owner.status_records.farm_reports.WRITE_EVERY_S", 0)
    return scene


async def faults_after(scene, reports):
    scene.owner.new_reports |= reports
    await scene.recorder.record()
    stored = await read_reports(scene.store, ROSTER.feeder_id)
    return {site_id: report.faults for site_id, report in stored.items() if report.faults}


async def test_a_new_owner_keeps_the_reports_of_absent_farms_and_the_old_one_can_change_none(prompt):
    await faults_after(prompt, dict.fromkeys(FARMS[:2], DEAD))
    await prompt.take_over()
    assert await faults_after(prompt, {FARMS[1]: WELL}) == {FARMS[0]: ("battery", "meter")}
    assert (await prompt.feeder()).reports.faults == {"battery": 1, "meter": 1}
    prompt.store.put(OWNER_KEY, encode(WORKER_IDS[1]))
    assert FARMS[0] in await faults_after(prompt, {FARMS[0]: WELL})


async def test_a_new_owner_allows_for_the_slow_batteries_that_the_last_one_heard_of(prompt):
    await faults_after(prompt, dict.fromkeys(FARMS, HealthReport("1.0", (), 35)))
    await prompt.take_over()
    responses = prompt.owner.live_loop.responses
    responses.begin(ROSTER)
    assert responses.allowed_s == ROSTER.response_s
    await faults_after(prompt, {})
    assert responses.allowed_s == 35


@pytest.mark.parametrize("is_applied", [False, True])
async def test_a_write_that_times_out_is_put_right(prompt, monkeypatch, is_applied):
    await faults_after(prompt, {FARMS[0]: WELL})

    async def time_out(*arguments):
        if is_applied:
            prompt.store.apply(*arguments, ())
        raise StoreUnavailable("timed out")

    with monkeypatch.context() as patch, pytest.raises(StoreUnavailable):
        patch.setattr(prompt.store, "txn", time_out)
        await faults_after(prompt, {FARMS[0]: DEAD})
    assert bool(await faults_after(prompt, {FARMS[0]: WELL} if is_applied else {})) != is_applied


async def test_sound_farms_whose_inverters_have_no_timers_raise_a_notice_and_no_fault(prompt):
    await faults_after(prompt, dict.fromkeys(FARMS, HealthReport(SOFTWARE, ("timer",))))
    found = [each.kind for each in find_alarms(await prompt.monitor.health(), RecoveryMarker())]
    assert "farms_not_curtailing" in found and not {"farm_fault", "many_farm_faults"} & set(found)


async def test_a_revoked_farms_report_is_dropped(prompt):
    assert await faults_after(prompt, {FARMS[0]: DEAD})
    register = prompt.owner.roster_sync.register
    await prompt.store.txn((), [register.put({FARMS[0]: replace(register.of(FARMS[0]), revoked=True)})])
    await prompt.owner.roster_sync.refresh()
    assert not await faults_after(prompt, {})


async def test_a_farm_that_keeps_changing_its_report_causes_no_more_writes(prompt, monkeypatch):
    monkeypatch.setattr("lowmere.replica.owner.status_records.farm_reports.WRITE_EVERY_S", 600)
    for number in range(50):
        await faults_after(prompt, {FARMS[0]: HealthReport(str(number), ())})
    assert sum(isinstance(each, Put) and "/reports/" in each.key for each in prompt.store.operations) == 1


def test_invented_versions_are_counted_together_and_never_crowd_out_the_owners():
    reports = {f"farm-{n}": Report(f"9.{n // 2}", ()) for n in range(100)} | {"honest": Report(SOFTWARE, ())}
    counts = count_reports(reports).software
    assert (len(counts), counts[SOFTWARE], counts["(other)"]) == (6, 1, 92)


async def test_a_feeder_that_has_published_and_has_no_farm_left_is_an_alarm(scene):
    await scene.recorder.record()
    health = await scene.monitor.health()
    for in_touch, kinds in (0, ["no_farm_in_touch"]), (1, []):
        feeder = replace(health.feeders[0], version=1, silent=len(FARMS) - in_touch, in_fallback=len(FARMS))
        found = find_alarms(replace(health, feeders=(feeder,)), RecoveryMarker())
        assert [each.kind for each in found if each.kind.pages] == kinds
