"""Open bugs where the disks that could tell the truth are all gone, or silent."""

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, change
from lowmere.store.backup import Backup, read_store
from lowmere.store.client import Put
from lowmere.store.etcd.start_policy import Action
from lowmere.store.restore import restore
from tests.open_bugs import still_open
from tests.protocol.world import SETTINGS
from tests.schedules.etcd import Etcd
from tests.store.test_gate import doing, replica


@still_open("either disk may be an old one, and the silent one hold the last write")
def test_two_of_three_restart_the_store_without_the_third():
    assert doing(Action.START, replica("a", 9), replica("b", 9), size=3) == "ab"


@still_open("it is the disk of a replica that did nothing more")
def test_a_lone_replica_does_not_start_on_a_disk_that_was_rolled_back():
    confirmed, rolled_back = replica("a", 9, size=1), replica("a", 5, size=1)
    assert (doing(Action.START, confirmed), doing(Action.START, rolled_back)) == ("a", "")


@pytest.mark.parametrize("kept", [b"before", pytest.param(b"after", marks=still_open("no copy is left"))])
async def test_a_confirmed_change_survives_the_loss_of_every_disk(kept):
    lost, new, caps = Etcd(), Etcd(), layout.FeederKeys("feeder").caps
    lost.put(layout.SETTINGS, encode(SETTINGS)), lost.put(layout.FEEDERS, encode({"feeder": 12}))
    await change(lost, "someone", AuditEvent("a cap"), [], [Put(caps, b"before")])
    backup = Backup("test", SETTINGS.start_of(2), await read_store(lost))
    if kept == b"after":
        await change(lost, "someone", AuditEvent("a cap"), [], [Put(caps, kept)])
    await restore(new, backup, "someone", SETTINGS.start_of(9), force=False)
    assert new.items[caps].value == kept
