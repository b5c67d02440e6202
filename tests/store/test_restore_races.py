"""Changes while a restore runs, after a forced one, and through a replica with a wrong clock."""

import asyncio
import contextlib
import itertools
import time

import pytest

from lowmere.admin.api import enrolment, farms, routes
from lowmere.admin.api.routes import Conflict, RequestContext
from lowmere.coordinator import heartbeat
from lowmere.coordinator.placement import WorkerId
from lowmere.errors import UserError
from lowmere.grid.site import Battery, Feeder, Site
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.protocol.codec import encode
from lowmere.store import layout
from lowmere.store.backup import Backup, read_store
from lowmere.store.catalogue import Bootstrap, found
from lowmere.store.client import Put
from lowmere.store.credentials import read_register
from lowmere.store.restore import restore
from tests.protocol.world import SETTINGS
from tests.store.test_restore import NOW_S, Meddled, client, gap_of, wipe  # noqa: F401

pytestmark = pytest.mark.cluster

FEEDER = Feeder("f", 100, tuple(Site(name, 50, Battery(100, 50, 0.95, 0)) for name in "ab"))


@pytest.fixture
def call(client) -> RequestContext:  # noqa: F811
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
