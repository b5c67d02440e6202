"""A start while the outside copy's storage is slow, or hangs. Only the store is a model."""

import asyncio
import os
import threading
import time

import pytest

from lowmere.replica import copy_place
from lowmere.replica.outside_copy import OutsideCopy, with_a_witness
from lowmere.replica.start_gate import catch_up
from lowmere.runtime.threads import DaemonThreads
from lowmere.store import backup
from tests.deployment.test_sudden_caps import founded
from tests.schedules.etcd import Etcd
from tests.store.test_catching_up import CLOCK, state_of, with_copies


async def test_a_replica_starts_though_its_share_takes_minutes_to_give_the_copy(tmp_path, monkeypatch):
    config, store = with_copies(tmp_path, 3)[0], (await founded()).client
    await OutsideCopy(config, store, CLOCK).catch_up()
    monkeypatch.setattr(backup, "BLOCK_BYTES", (tmp_path / "a").stat().st_size // 8)

    def slow_read(path, on_block):
        return backup.read_file(path, lambda has_more: time.sleep(15) or on_block(has_more))

    monkeypatch.setattr(copy_place, "read_file", slow_read)
    await catch_up(config, empty := Etcd(), CLOCK, 0)
    assert await state_of(empty) == await state_of(store)


async def test_a_lone_replica_gets_as_far_as_saying_why_it_waits_for_a_hung_share(tmp_path, monkeypatch):
    (config,), is_back = with_copies(tmp_path), threading.Event()

    def hanging(call):
        def hang(path, **options):
            if str(path) == config.outside_copy:
                is_back.wait()
            return call(path, **options)

        return hang

    monkeypatch.setattr(copy_place, "RESOLVE_S", 0.01)
    for name in "stat", "lstat":
        monkeypatch.setattr(os, name, hanging(getattr(os, name)))
    try:
        assert DaemonThreads().submit(with_a_witness, config).result(60) == config
        with pytest.raises(TimeoutError, match="its storage did not answer"):
            await asyncio.wait_for(catch_up(config, Etcd(), CLOCK, 0), 60)
    finally:
        is_back.set()
