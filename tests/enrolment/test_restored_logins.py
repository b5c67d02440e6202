"""A backup from before a theft's confirmation brings back none of the thief's logins (P7)."""

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.replica_list import verify_list
from lowmere.core.secagg.mask_keys import public_key
from lowmere.provision.keys import CoopKeys
from lowmere.store import layout
from lowmere.store.after_theft import add_login_if_none, for_review
from lowmere.store.credentials import login_digest, new_operator, read_operators, token_sha256
from lowmere.store.restore import restore
from tests.deployment.test_sudden_caps import NOW_S, backup_of, founded
from tests.schedules.etcd import Etcd

THIEF, OWNER, CALLER = (new_operator(name, "operator")[0] for name in ("thief", "owner", "caller"))


async def restored(logins: bytes, confirmed_by: str, caller=None) -> Etcd:
    keys, backup = CoopKeys.create(), await backup_of(await founded())
    listed = verify_list(keys.first_list("a"), key := public_key(keys.signing))
    listed = replace(listed, charge_from_s=NOW_S, confirmed_by=confirmed_by)
    backup = replace(backup, values=backup.values | {layout.OPERATORS: logins})
    backup = for_review(backup, listed, key, force=True, caller=caller)
    await restore(store := Etcd(), backup, "me", NOW_S, force=True)
    return store


async def test_only_the_login_that_confirmed_comes_back():
    store = await restored(encode([THIEF, OWNER]), token_sha256(OWNER.token_sha256))
    assert not await add_login_if_none(store, "me")
    assert (await read_operators(store))[0] == (OWNER,)


@pytest.mark.parametrize("logins", [encode([THIEF]), b"junk"], ids=["the thief's alone", "unreadable"])
@pytest.mark.parametrize("confirmed_by", ["", token_sha256(OWNER.token_sha256)], ids=["unknown", "known"])
async def test_without_that_login_only_whoever_restores_can_log_in(logins, confirmed_by):
    assert (await read_operators(await restored(logins, confirmed_by, CALLER)))[0] == (CALLER,)
    token = await add_login_if_none(store := await restored(logins, confirmed_by), "me")
    assert [each.token_sha256 for each in (await read_operators(store))[0]] == [login_digest(token)]
