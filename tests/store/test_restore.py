"""Backups and restores against a real etcd, with writes and failures between their transactions."""

import asyncio
import contextlib
import itertools
import os
import time
from types import SimpleNamespace

import pytest

from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.protocol.codec import encode
from lowmere.errors import UserError
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.run.store_records import last_change_revision, read_operations
from lowmere.replica.api import enrolment, farms, overrides, routes
from lowmere.replica.api.routes import Conflict, RequestContext
from lowmere.replica.ownership import heartbeat
from lowmere.replica.ownership.heartbeat import Heartbeat
from lowmere.replica.ownership.placement import WorkerId
from lowmere.store import audit, layout, pages
from lowmere.store import restore as restoring
from lowmere.store.audit import AuditEvent, change
from lowmere.store.backup import Backup, read_store
from lowmere.store.catalogue import Bootstrap, found
from lowmere.store.client import (
    MAX_REQUEST_BYTES,
    Client,
    Delete,
    Get,
    Put,
    RevisionIs,
    under,
)
from lowmere.store.credentials import SHARE_RELEASE_S, read_register
from lowmere.store.feeder_log import overrides_in
from lowmere.store.recovery_marker import RecoveryMarker, marker_in
from lowmere.store.restore import restore
from tests.protocol.world import SETTINGS, World
from tests.store.cluster import new_cluster

pytestmark = pytest.mark.cluster

KEYS, NOW_S = layout.FeederKeys("feeder"), SETTINGS.start_of(9) + 60
FEEDER = Feeder("f", 100, tuple(Site(name, 50, Battery(100, 50, 0.95, 0)) for name in "ab"))


class Killed(Exception):
    pass


class Meddled(Client):
    """Calls `after` each time that a transaction has been done."""

    def __init__(self, real: Client, after) -> None:
        self._real, self._after = real, after

    async def txn(self, *arguments, **options):
        result = await self._real.txn(*arguments, **options)
        await self._after()
        return result

    async def watch_events(self, *request):
        await self._real.watch_events(*request)


@pytest.fixture
async def client(tmp_path):
    async with new_cluster(tmp_path, 1) as cluster:
        cluster.start(0)
        await cluster.voting()
        patient = Client(cluster.peers[0].client_url, cluster.tls.client(), deadline_s=60)
        yield patient
        await patient.close()


@pytest.fixture(scope="module")
def heads() -> dict[int, bytes]:
    world = World()
    return {round: encode(world.play(round) and world.head) for round in (1, 2)}


async def fill(client: Client, head: bytes) -> Backup:
    values = {layout.SETTINGS: encode(SETTINGS), layout.FEEDERS: encode({"feeder": 12}), KEYS.head: head}
    values |= dict.fromkeys((KEYS.roster, KEYS.caps, KEYS.version(1), layout.ROOT + "a later kind"), b"old")
    await change(client, "someone", AuditEvent("began"), [], [Put(*pair) for pair in values.items()])
    return Backup("test", SETTINGS.start_of(2), await read_store(client))


async def wipe(client: Client) -> None:
    await client.txn((), [Delete(layout.ROOT, under(layout.ROOT).end)])


async def gap_of(client: Client) -> RecoveryMarker:
    return marker_in(*await client.read(Get(layout.GAP)))


async def test_a_backup_is_of_one_moment(client, heads, monkeypatch):
    await fill(client, heads[1])
    await client.txn((), [Put(KEYS.version(number), b"old") for number in range(2, 6)])
    moments, numbers = [await read_store(client)], itertools.count(6)

    async def go_on() -> None:
        """It writes behind the reader and ahead of it, and deletes what may or may not have been read."""
        number = next(numbers)
        writes = [Put(key, b"%d" % number) for key in (KEYS.caps, KEYS.roster, KEYS.version(number))]
        await change(client, "someone", AuditEvent("more"), [], [*writes, Delete(KEYS.version(number - 5))])
        moments.append(await read_store(client))

    monkeypatch.setattr(pages, "PAGE_KEYS", 2)
    assert await read_store(Meddled(client, go_on)) in moments[1:]


@pytest.mark.parametrize("is_founded", [False, True])
async def test_a_restore_that_is_killed_anywhere_holds_the_rounds_and_can_be_run_again(
    client, heads, monkeypatch, is_founded
):
    backup = await fill(client, heads[1])
    monkeypatch.setattr(restoring, "BATCH_KEYS", 1)
    for last in itertools.count():
        await wipe(client)
        if is_founded:
            founding = {layout.SETTINGS: encode(SETTINGS), layout.FEEDERS: encode({}), KEYS.roster: b"first"}
            await client.txn((), [Put(*pair) for pair in founding.items()])
        before, count = await read_store(client), itertools.count()

        async def die(count=count, last=last) -> None:
            if next(count) == last:
                raise Killed

        with contextlib.suppress(Killed):
            await restore(Meddled(client, die), backup, "someone", NOW_S, force=False)
            break
        left = await read_store(client)
        assert (await gap_of(client)).is_restoring or left == before or backup.values.items() <= left.items()
        await restore(client, backup, "someone", NOW_S, force=False)
        assert backup.values.items() <= (await read_store(client)).items()
        assert await gap_of(client) == RecoveryMarker(10, no_rises_until_s=NOW_S + SHARE_RELEASE_S)
    assert last > len(backup.values)


async def test_a_restore_fences_owners_and_keeps_what_is_newer(client, heads):
    backup = await fill(client, heads[1])
    newer = {KEYS.head: heads[2], KEYS.roster: b"new", KEYS.version(2): b"new", layout.tariff(9): b"new"}
    await change(client, "someone", AuditEvent("later"), [], [Put(*pair) for pair in newer.items()])
    fence = (await client.txn((), [Put(KEYS.owner, b"seat"), Put(KEYS.caps, b"new")])).revision
    done = await restore(client, backup, "someone", SETTINGS.start_of(10) - 200, force=False)
    assert done.first_round == 11  # An owner whose clock is fast may have begun round 10.
    assert not (await client.txn([RevisionIs(KEYS.owner, fence)], ())).succeeded
    assert (backup.values | newer).items() <= (await read_store(client)).items()


async def test_changes_that_only_the_store_has_are_not_undone_unasked(client, heads):
    backup = await fill(client, heads[1])
    await wipe(client)
    await change(client, "someone", AuditEvent("revoked a farm"), [], [Put(KEYS.roster, b"new")])
    before = await read_store(client)
    with pytest.raises(UserError, match="revoked a farm"):
        await restore(client, backup, "someone", NOW_S, force=False)
    assert (await read_store(client), await gap_of(client)) == (before, RecoveryMarker())
    await restore(client, backup, "someone", NOW_S, force=True)
    assert (before | backup.values).items() <= (await read_store(client)).items()


async def test_a_restore_that_is_overtaken_writes_no_more(client, heads):
    backup = await fill(client, heads[1])
    other = Backup("test", backup.taken_s, backup.values | {KEYS.caps: b"other"})
    await wipe(client)

    async def overtake() -> None:
        if (await gap_of(client)).is_restoring:
            await restore(client, other, "another", NOW_S, force=False)

    with pytest.raises(UserError, match="overtook"):
        await restore(Meddled(client, overtake), backup, "someone", NOW_S, force=False)
    assert other.values.items() <= (await read_store(client)).items()


async def test_110_feeders_that_fit_in_no_one_transaction(client, heads):
    sizes = {f"feeder {number}": 900 for number in range(110)}
    values = {layout.SETTINGS: encode(SETTINGS), layout.FEEDERS: encode(sizes)}
    for keys in map(layout.FeederKeys, sizes):
        values |= {keys.head: heads[2], keys.roster: os.urandom(MAX_REQUEST_BYTES // 100)}
        values |= {keys.version(number): os.urandom(32) for number in range(81)}
    await restore(client, Backup("test", NOW_S, values), "someone", NOW_S, force=False)
    assert values.items() <= (await read_store(client)).items()


# Changes while a restore runs, after a forced one, and through a replica with a wrong clock.


@pytest.fixture
def call(client) -> RequestContext:
    return RequestContext("me", client, None, SimulatedClock(NOW_S), None)


async def lose_a_change(call: RequestContext) -> Backup:
    """Returns a backup that has it."""
    await wipe(call.client)
    await found(call.client, Bootstrap(SETTINGS, (FEEDER,)))
    await farms.change_farm(call, "a", farms.FarmChange(40))
    backup = Backup("test", NOW_S, await read_store(call.client))
    await wipe(call.client)
    await found(call.client, Bootstrap(SETTINGS, (FEEDER,)))
    return backup


async def test_a_revocation_at_any_moment_of_a_restore_is_refused_or_kept(call, monkeypatch):
    monkeypatch.setattr(routes, "RESTORE_LOOKS", 1)  # The restore stands still while we wait for it.
    answers = []
    for moment in itertools.count():
        backup, count = await lose_a_change(call), itertools.count()

        async def revoke(count=count, moment=moment) -> None:
            if next(count) == moment:
                answers.append(False)
                with contextlib.suppress(Conflict):
                    answers[-1] = bool(await enrolment.revoke_farm(call, "b"))

        with contextlib.suppress(UserError):
            await restore(Meddled(call.client, revoke), backup, "me", NOW_S, force=False)
        if len(answers) == moment:
            break
        assert (await read_register(call.client, "f")).of("b").revoked == answers[-1], moment
    assert set(answers) == {True, False}


async def test_a_change_waits_for_a_restore_and_is_then_made(call):
    backup, waiting = await lose_a_change(call), []

    async def revoke_once_it_has_begun() -> None:
        if not waiting and (await gap_of(call.client)).is_restoring:
            waiting.append(asyncio.create_task(enrolment.revoke_farm(call, "b")))
            assert not (await asyncio.wait(waiting, timeout=0.5))[0]

    await restore(Meddled(call.client, revoke_once_it_has_begun), backup, "me", NOW_S, force=False)
    await waiting[0]
    register = await read_register(call.client, "f")
    assert (register.of("b").revoked, register.sites["a"].share_kw) == (True, 40)


async def test_a_feeder_that_a_forced_restore_undid_can_be_added_again(call):
    backup = await lose_a_change(call)
    await farms.add_feeder(call, farms.NewFeeder("g", 10))
    await restore(call.client, backup, "me", NOW_S, force=True)
    await asyncio.wait_for(farms.add_feeder(call, farms.NewFeeder("g", 20)), 60)
    assert (await read_register(call.client, "g")).feeder.cap_kw == 20


@pytest.mark.parametrize(
    ("ahead_s", "is_sound"), [((0, 0, 600), True), ((0, 600, 600), False), ((0,), False)]
)
async def test_a_clock_is_sound_if_most_replicas_beats_agree_with_it(call, monkeypatch, ahead_s, is_sound):
    monkeypatch.setattr(heartbeat, "CLOCK_LOOKS", 1)
    for name, each_s in zip("abc", ahead_s, strict=False):
        beat = heartbeat.Heartbeat(WorkerId(name, 0, name, name), time.time() + each_s)
        await call.client.txn((), [Put(f"{layout.WORKERS}{name}/0", encode(beat))])
    with contextlib.nullcontext() if is_sound else pytest.raises(heartbeat.WrongClock):
        await heartbeat.check_clock(call.client, replicas=3)


@pytest.mark.parametrize("stopped", ["", "abc"], ids=["never started", "stopped long ago"])
async def test_the_clock_is_not_blamed_while_workers_have_yet_to_start(call, monkeypatch, stopped):
    monkeypatch.setattr(heartbeat, "CLOCK_LOOKS", 2)
    await beat(call.client, stopped, time.time() - 600)
    with pytest.raises(heartbeat.WrongClock, match="workers of only 0 of 3 replicas are running"):
        await heartbeat.check_clock(call.client, replicas=3)


@pytest.mark.parametrize("behind_s", [0, 600])
async def test_a_restore_waits_for_workers_to_start_and_then_judges_the_clock(call, monkeypatch, behind_s):
    looks = itertools.count(1)

    async def sleep(_):
        if next(looks) > heartbeat.CLOCK_LOOKS + 1:
            await beat(call.client, "abc", time.time() - behind_s)

    monkeypatch.setattr(heartbeat, "asyncio", SimpleNamespace(sleep=sleep))
    is_blamed = pytest.raises(heartbeat.WrongClock, match="agree with this machine's clock")
    with is_blamed if behind_s else contextlib.nullcontext():
        await heartbeat.check_clock(call.client, replicas=3, start_s=600)


async def beat(client, names, wall_s):
    for name in names:
        stored = encode(heartbeat.Heartbeat(WorkerId(name, 0, name, name), wall_s))
        await client.txn((), [Put(f"{layout.WORKERS}{name}/0", stored)])


# The order of changes, and the rounds that a simulation files them under, when clocks are wrong.


async def test_changes_keep_their_order_and_their_rounds_whatever_the_clock(client, monkeypatch):
    await wipe(client)
    ended = {}
    for round, error_s in enumerate([0, 86400, -600, 0], 1):
        monkeypatch.setattr(audit, "time", SimpleNamespace(time=lambda s=error_s: time.time() + s))
        await audit.change(client, "me", AuditEvent(str(round)), [], [])
        ended[round] = await last_change_revision(client)
    assert [each.what for each in await audit.read_changes(client, 10)] == list("4321")
    operations = await read_operations(client, [], (), ended)
    assert [(each.change.what, each.round) for each in operations] == [(str(n), n) for n in range(1, 5)]


async def test_stopped_replicas_last_beats_date_no_change(client):
    await wipe(client)
    for name in "ab":
        beat = Heartbeat(WorkerId(name, 0, name, name), time.time() - 86400)
        await client.txn((), [Put(f"{layout.WORKERS}{name}/0", encode(beat))])
    began_s = time.time()
    await audit.change(client, "me", AuditEvent("something"), [], [])
    assert (await audit.read_changes(client, 1))[0].time_s >= began_s


async def test_changes_made_at_once_are_listed_in_the_order_of_storing(client):
    await asyncio.gather(*(change(client, "me", AuditEvent(str(n)), [], []) for n in range(40)))
    (items,) = await client.read(under(layout.CHANGES))
    revisions = [each.revision for each in items]
    assert len(revisions) == 40 and revisions == sorted(revisions)


async def test_1000_feeders_can_be_sent_to_their_shares_and_resumed_at_once(client, call):
    sizes = {f"feeder {number}": 100 for number in range(1000)}
    await client.txn((), [Put(layout.SETTINGS, encode(SETTINGS)), Put(layout.FEEDERS, encode(sizes))])
    for order, is_to_share in (overrides.to_share, True), (overrides.resume, False):
        await order(call, overrides.FeederSelection())
        (stored,) = await client.read(under(layout.ORDERS))
        assert [overrides_in([each]).to_share for each in stored] == [is_to_share] * len(sizes)
