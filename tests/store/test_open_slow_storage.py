"""Slow disks and shares that still hold up a start, or an outcome."""

import asyncio
import contextlib
import os
import threading
import time

from lowmere.replica import copy_place
from lowmere.replica.outside_copy import OutsideCopy, with_a_witness
from lowmere.replica.start_gate import agreed_lead_s, catch_up
from lowmere.runtime.threads import in_daemon_thread
from lowmere.store.backup import read_file
from lowmere.store.etcd.start_policy import Observation, decide
from lowmere.store.etcd.steps import Action
from tests.deployment.test_sudden_caps import founded
from tests.open_bugs import still_open
from tests.store.test_catching_up import CLOCK, with_copies
from tests.store.test_gate import replica


@still_open("the whole read has 20 s, and is then thrown away")
async def test_a_replica_starts_though_its_share_takes_half_a_minute_to_give_the_copy(tmp_path, monkeypatch):
    config, store = with_copies(tmp_path, 3)[0], (await founded()).client
    await OutsideCopy(config, store, CLOCK).catch_up()
    monkeypatch.setattr(copy_place, "read_file", lambda path: time.sleep(30) or read_file(path))
    compared = 0
    for _ in range(5):
        with contextlib.suppress(TimeoutError):
            await catch_up(config, store, CLOCK, 0)
            compared += 1
    await asyncio.sleep(30)  # for the reads that were given up
    assert compared


@still_open("it resolves the copy's path, with no time limit, before its log or its supervisor says anything")
async def test_a_lone_replica_gets_as_far_as_saying_why_it_waits_for_a_hung_share(tmp_path, monkeypatch):
    (config,), is_back, lstat = with_copies(tmp_path), threading.Event(), os.lstat

    def hanging_lstat(path, **options):
        if str(path) == config.outside_copy:
            is_back.wait()
        return lstat(path, **options)

    monkeypatch.setattr(os, "lstat", hanging_lstat)
    starting = asyncio.ensure_future(in_daemon_thread(with_a_witness, config))
    ended, _ = await asyncio.wait([starting], timeout=60)
    is_back.set()
    await starting
    assert ended


@still_open("just a majority is started, and only a member whose etcd exits is passed over")
def test_a_restart_is_tried_another_way_once_the_two_that_were_started_have_long_had_no_leader():
    """As when the disk of a is too slow for an election. The sound b and c would make a quorum."""
    everyone = replica("a", 9, state="no_quorum"), replica("b", 9, state="no_quorum"), replica("c", 8)
    views = (
        Observation(tuple("abc"), me, {each.name: each for each in everyone if each != me}, blocked_s=600)
        for me in everyone
    )
    assert {decide(view).action for view in views} != {Action.WAIT}


@still_open("of two clocks, the later dates a catching up, which holds rounds until that time")
def test_the_only_other_replicas_fast_clock_does_not_date_a_catching_up():
    assert agreed_lead_s({"b": 86400.0}, "a") == 0
