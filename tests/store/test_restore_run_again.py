"""A restore that was killed and run again must tell the operator what the first would have."""

import contextlib
import itertools

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.replica.api.enrolment import revoke_farm
from lowmere.store.audit import AuditEvent, change
from lowmere.store.client import Get
from lowmere.store.layout import GAP
from lowmere.store.recovery_marker import RecoveryMarker, marker_in
from lowmere.store.restore import restore
from tests.deployment.test_sudden_caps import NOW_S, backup_of, founded
from tests.hostile.api import Member
from tests.schedules.etcd import Etcd


async def killed_at(last, store, backup, force):
    """What the restore did, if it ended before that request."""
    dying, count = Member(store), itertools.count()

    async def die(_):
        if next(count) == last:
            raise InterruptedError

    dying.before = die
    with contextlib.suppress(InterruptedError):
        return await restore(dying, backup, "me", NOW_S, force=force)


@pytest.mark.parametrize("days_later", [0, 8])
@pytest.mark.parametrize("is_lost", [False, True])
async def test_it_says_whether_later_revocations_are_lost_wherever_it_was_killed(is_lost, days_later):
    for last in itertools.count():
        backup = await backup_of(call := await founded())
        await revoke_farm(call, "farm-0")
        store = Etcd() if is_lost else call.client
        done = await killed_at(last, store, backup, force=False)
        again_s = NOW_S + days_later * 86400
        assert (done or await restore(store, backup, "me", again_s, force=False)).whole == is_lost, last
        if done:
            break
    assert last > 5


async def test_so_it_does_if_the_store_had_a_change_of_its_own():
    for last in itertools.count():
        await revoke_farm(call := await founded(), "farm-0")
        backup, store = await backup_of(call), (await founded()).client
        await change(store, "me", AuditEvent("changed the empty store"), [], [])
        if await killed_at(last, store, backup, force=True):
            break
        assert (await restore(store, backup, "me", NOW_S, force=True)).whole, last
    assert last > 5


@pytest.mark.parametrize("before", [RecoveryMarker(), RecoveryMarker(10, no_rises_until_s=NOW_S + 5)])
async def test_one_that_finds_nothing_lost_skips_no_round_and_keeps_an_earlier_gap(before):
    backup = await backup_of(call := await founded())
    await revoke_farm(call, "farm-0")
    call.client.put(GAP, encode(before))
    await restore(call.client, backup, "me", NOW_S + 7200, force=False)
    assert marker_in(*await call.client.read(Get(GAP))) == before
