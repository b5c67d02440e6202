"""A logout outlives a rollback and a restart, and a restore logs everyone out. Only the store is a model."""

import copy
from pathlib import Path

from lowmere.replica.api.logouts import Logouts
from lowmere.replica.outside_copy import OutsideCopy
from lowmere.replica.start_gate import catch_up
from lowmere.store import layout
from lowmere.store.client import Get, under
from lowmere.store.restore import restore
from tests.deployment.test_sudden_caps import NOW_S, backup_of, founded
from tests.hostile.api import Member
from tests.store.test_catching_up import CLOCK, with_copies


async def as_read_from(store, file: Path) -> Logouts:
    (logouts := Logouts(file)).take(*await store.read(under(layout.LOGOUTS), Get(layout.GAP)))
    return logouts


async def test_a_logout_outlives_a_rollback(tmp_path):
    (config,), store = with_copies(tmp_path), (await founded()).client
    logouts, image = await as_read_from(store, tmp_path / "logouts"), copy.deepcopy(store)
    cookie = logouts.stamp("anna") + "nonce"
    logouts.add("anna")
    await logouts.store(store)
    await OutsideCopy(config, store, CLOCK).catch_up()
    await catch_up(config, image, CLOCK, 0)
    assert (await as_read_from(image, tmp_path / "elsewhere")).has_ended("anna", cookie)


async def test_each_restore_logs_everyone_out(tmp_path):
    call, file = await founded(), tmp_path / "logouts"
    for _ in range(2):
        cookie = (logouts := await as_read_from(call.client, file)).stamp("anna") + "nonce"
        assert not logouts.has_ended("anna", cookie)
        await restore(call.client, await backup_of(call), "me", NOW_S, force=False)
        assert (await as_read_from(call.client, file)).has_ended("anna", cookie)


async def test_a_logout_with_no_quorum_is_stored_after_a_restart(tmp_path):
    member, file = Member(store := (await founded()).client), tmp_path / "logouts"
    cookie = (logouts := await as_read_from(store, file)).stamp("anna") + "nonce"
    member.is_out = True
    logouts.add("anna")
    await logouts.store(member)
    restarted = await as_read_from(store, file)
    assert restarted.has_ended("anna", cookie)
    await restarted.store(store)
    elsewhere = await as_read_from(store, tmp_path / "elsewhere")
    assert elsewhere.has_ended("anna", cookie) and not elsewhere.has_ended("bert", cookie)
    assert not Logouts(file).unstored
