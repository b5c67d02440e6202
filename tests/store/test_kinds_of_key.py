"""Every kind of stored setting is audited, copied, compared and restored alike. Only the store is a model.

The kinds are read from the layout, so a new one is tested as a setting until it is listed here as another.
"""

import ast
import copy
from pathlib import Path

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import encode
from lowmere.replica import api
from lowmere.replica.outside_copy import OutsideCopy
from lowmere.replica.start_gate import catch_up
from lowmere.store import layout
from lowmere.store.audit import AuditEvent
from lowmere.store.client import Delete, Put
from lowmere.store.follower import WORKING
from lowmere.store.restore import TURNED_BACK, restore
from tests.deployment.test_sudden_caps import NOW_S, backup_of, founded
from tests.protocol.world import SETTINGS
from tests.store.test_catching_up import CLOCK, with_copies

# No copy holds these, so nothing that was confirmed may rest on them alone.
MAY_BE_LOST = (
    "digest epochs fetch-errors gap live log notice openadr owners progress report-counts reports roll "
    "workers notes notes/alarms notes/asked notes/clock notes/coming notes/copies notes/disputed "
    "notes/held notes/lacking notes/lasting notes/logouts notes/moved notes/named notes/pages"
)
# What replicas record by themselves. A restore deletes none of it.
RECORDS = (
    "changes disputes draws evidence given-up head segments tip unreviewed unsigned upgraded versions votes"
)
ONLY_RISES = "replica-list"


def kind_of(key: str) -> str:
    names = key.removeprefix(layout.ROOT).strip("/").split("/")
    return "/".join(names[: 1 + key.startswith(layout.NOTES)])


def one_key_of_each_kind() -> dict[str, str]:
    feeder = layout.FeederKeys("new")
    named = [*vars(layout).values(), *vars(feeder).values(), feeder.entry(0)]
    keys = (each for each in named if isinstance(each, str) and each.startswith(layout.ROOT))
    return {kind_of(key): key + "new" * key.endswith("/") for key in keys if key != layout.ROOT}


KEYS = one_key_of_each_kind()
SETTING_KINDS = sorted(KEYS.keys() - {*MAY_BE_LOST.split(), *RECORDS.split()})
LATER_VALUES = {"settings": encode(replace(SETTINGS, evidence_rounds=9)), "feeders": encode({"feeder": 1})}


def test_only_what_may_be_lost_is_left_out_of_the_copies():
    assert {kind for kind, key in KEYS.items() if key.startswith(WORKING)} == set(MAY_BE_LOST.split())
    assert {"holidays", "caps", "operators", "orders", "roster"} <= set(SETTING_KINDS)


def test_a_restore_turns_back_only_the_tariffs_and_caps_that_it_tells_of():
    assert set(map(kind_of, TURNED_BACK)) == {"tariff", "tariff-terms", "caps"}


@pytest.mark.parametrize("kind", SETTING_KINDS)
async def test_a_setting_and_its_deletion_outlive_a_rollback(tmp_path, kind):
    (config,), call, key = with_copies(tmp_path), await founded(), KEYS[kind]
    writes = [Put(key, LATER_VALUES.get(kind, b"later"))]
    for write in writes if kind in (*LATER_VALUES, ONLY_RISES) else [*writes, Delete(key)]:
        image = copy.deepcopy(call.client)
        call.conditions.clear()
        await call.commit(AuditEvent("changed"), write)
        await OutsideCopy(config, call.client, CLOCK).catch_up()
        await catch_up(config, image, CLOCK, 0)
        assert (image.items[key].value if key in image.items else None) == getattr(write, "value", None)


@pytest.mark.parametrize("is_in_backup", [False, True])
@pytest.mark.parametrize("kind", sorted(set(SETTING_KINDS) - {"tariff", "tariff-terms", "caps"}))
async def test_a_restore_into_a_running_cluster_keeps_a_later_setting(kind, is_in_backup):
    call, key, later = await founded(), KEYS[kind], LATER_VALUES.get(kind, b"later")
    if is_in_backup and key not in call.client.items:
        call.client.put(key, b"earlier")
    backup = await backup_of(call)
    await call.commit(AuditEvent("changed"), Put(key, later))
    await restore(call.client, backup, "me", NOW_S, force=False)
    assert call.client.items[key].value == later


def test_the_api_writes_nothing_but_turns_without_an_audit_entry():
    def only_reads(call: ast.Call) -> bool:
        branches = call.args[1:3]
        is_listed = all(isinstance(each, ast.List | ast.Tuple) for each in branches)
        return is_listed and all(
            ast.unparse(each).startswith(("Get(", "under(")) for branch in branches for each in branch.elts
        )

    writing = {
        file.name
        for file in Path(api.__file__).parent.glob("*.py")
        for node in ast.walk(ast.parse(file.read_text()))
        if isinstance(node, ast.Call) and ast.unparse(node.func).endswith(".txn") and not only_reads(node)
    }
    assert writing == {"turns.py"}
