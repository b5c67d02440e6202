"""Small parts of a simulated cluster: its ports, control channel, clocks and history."""

import asyncio
import contextlib
import signal
import socket
import struct
import subprocess
import sys
import threading
import time
import zlib
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
import pytest

from lowmere.core.protocol.farm.machine import Dispatch, SiteReading
from lowmere.core.protocol.messages import Pong, Signal
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.control_messages import Adoption, Channel, Exchange, SetTime
from lowmere.lab.cluster.control_server import ControlServer, WorkerProcess
from lowmere.lab.cluster.message_counts import MessageCounts
from lowmere.lab.cluster.ports import BLOCK, blocks_below
from lowmere.lab.cluster.processes import ProcessGroup
from lowmere.lab.cluster.runner import on_our_clock
from lowmere.lab.run.history import History, HistoryRecorder, SignalSeen, Stepped, read_events


@pytest.mark.parametrize("ephemeral", [16384, 32768])
def test_no_outgoing_connection_can_take_the_port_of_a_replica_that_is_down(ephemeral):
    assert max(blocks_below(ephemeral)) + BLOCK <= ephemeral


def test_there_are_ports_even_if_all_are_ephemeral():
    assert len(blocks_below(1024)) > 5


def test_killing_a_group_does_not_wait_for_a_stranger_that_has_a_dead_members_id():
    group = ProcessGroup(Path("/bin/sleep"), 600, log=None)
    with subprocess.Popen(["sleep", "600"]) as stranger:
        group.pids = lambda: [stranger.pid]
        killing = threading.Thread(target=group.kill)
        killing.start()
        killing.join(30)
        has_hung = killing.is_alive()
        stranger.kill()
    assert not has_hung


POOL_OWNER = """
import os, sys, time
from lowmere.runtime.pool import process_pool
with process_pool(1, sys.argv[1]) as pool:
    worker = pool.submit(os.getpid).result()
    jobs = [pool.submit(time.sleep, 600) for _ in range(3)]
    print(worker, flush=True)
    jobs[0].result()
"""


@pytest.mark.parametrize("method", ["fork", "spawn"])
@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_a_pools_workers_end_with_their_owner(method, number):
    handler = "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)"
    owner = subprocess.Popen([sys.executable, "-c", handler + POOL_OWNER, method], stdout=subprocess.PIPE)
    worker = psutil.Process(int(owner.stdout.readline()))
    try:
        owner.send_signal(number)
        owner.communicate(timeout=60)  # The worker holds the pipe too.
    finally:
        owner.kill()
        with contextlib.suppress(psutil.NoSuchProcess):
            worker.kill()


# Messages between the processes of a simulation.


async def test_a_reset_leaves_no_exception_for_asyncio_to_log():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        reader, writer = await asyncio.open_connection(*listener.getsockname())
        with listener.accept()[0] as other:
            other.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    assert await Channel(reader, writer).receive() is None
    assert isinstance(reader.exception(), ConnectionResetError)
    # Whether it would be logged depends on the order of garbage collection, so look at the flag itself.
    assert not writer._protocol._closed._log_traceback


async def test_a_paused_worker_is_asked_nothing_more_but_its_clock_runs_on(tmp_path):
    server, told = ControlServer(SimpleNamespace(hosts=()), 0.0, tmp_path, None), []
    channel = SimpleNamespace(send=told.append)
    paused, standby = WorkerProcess(0, channel, owes_answer=True), WorkerProcess(1, channel)
    server.workers |= {paused, standby}
    for worker in paused, standby:
        server.tell_worker(worker, Exchange(5.0, {}, 0.0))
    assert told == [SetTime(5.0), Exchange(5.0, {}, 0.0)]


@pytest.mark.parametrize("error_s", [-3600, 0, 3600])
def test_a_farms_wrong_wall_clock_is_taken_out_of_its_adoptions(error_s):
    held_s = time.time() - 7.5
    assert on_our_clock(Adoption(1, "", held_s + error_s)).held_s == pytest.approx(held_s, abs=1e-3)


async def test_a_simulated_clock_knows_its_next_timer_and_runs_only_those_that_are_due():
    clock = SimulatedClock(0.0)
    early, late, cancelled = (asyncio.create_task(clock.sleep_until(due_s)) for due_s in (3.0, 10.0, 1.0))
    await asyncio.sleep(0)
    cancelled.cancel()
    await asyncio.sleep(0)
    assert clock.next_timer_s() == 3.0
    clock.set_without_waking(3.0)
    await asyncio.sleep(0)
    assert not early.done()
    clock.wake_sleepers()
    await early
    assert (late.done(), clock.next_timer_s()) == (False, 10.0)
    late.cancel()


# Telling when farms and owners have handled each other's messages.


class Counted:
    def __init__(self, sent=0, received=0):
        self.sent, self.received, self.on_received = sent, received, lambda: None

    def receive(self):
        self.received += 1
        self.on_received()


async def is_waiting(task):
    return not (await asyncio.wait([task], timeout=0.05))[0]


async def test_only_connections_that_are_new_or_have_sent_something_are_reported():
    connections = {"a": Counted(sent=2), "b": Counted(sent=5)}
    counts = MessageCounts(lambda: connections)
    assert await counts.newly_sent() == {"a": 2, "b": 5}
    assert await counts.newly_sent() == {}
    connections["a"].sent += 1
    connections["b"] = Counted(sent=5)
    assert await counts.newly_sent() == {"a": 3, "b": 5}


async def test_catching_up_waits_for_every_message_on_every_connection():
    connections = {"a": Counted(), "b": Counted()}
    counts = MessageCounts(lambda: connections)
    await counts.newly_sent()
    waiting = asyncio.create_task(counts.catch_up({"a": 2, "b": 1}, 60))
    for site_id in "aba":
        assert await is_waiting(waiting)
        connections[site_id].receive()
    assert not await is_waiting(waiting)


async def test_a_connection_that_ends_or_is_replaced_is_not_waited_for():
    connections = {"ends": Counted(), "replaced": Counted(received=8)}
    counts = MessageCounts(lambda: connections)
    await counts.newly_sent()
    connections["replaced"] = Counted()
    waiting = asyncio.create_task(counts.catch_up({"replaced": 9, "ends": 1, "unknown": 1}, 60))
    assert await is_waiting(waiting)
    connections.pop("ends").on_received()
    assert not await is_waiting(waiting)


async def test_messages_that_never_come_are_given_up():
    counts = MessageCounts({"a": Counted()}.copy)
    await counts.newly_sent()
    async with asyncio.timeout(30):
        await counts.catch_up({"a": 1}, 0.01)


@pytest.mark.parametrize("later_ones_come", [True, False])
async def test_missing_messages_count_as_lost_only_once_later_ones_have_come(later_ones_come):
    counts = MessageCounts({"a": (connection := Counted())}.copy)
    await counts.newly_sent()
    await counts.catch_up({"a": 5}, 0.01)
    connection.received += later_ones_come
    await counts.catch_up({"a": connection.received + 5}, 0.01)
    waiting = asyncio.create_task(counts.catch_up({"a": connection.received + 6}, 60))
    assert await is_waiting(waiting)
    connection.receive()
    assert await is_waiting(waiting) != later_ones_come
    waiting.cancel()


# The recorder's packed control steps and live signals.


def recorder_of(history, folder, site_id):
    config = SimpleNamespace(
        site=SimpleNamespace(site_id=site_id), data_dir=folder / site_id, replica_list=""
    )
    return HistoryRecorder(history, config, SimulatedClock(0.0))


def test_steps_are_packed_in_the_farms_own_order_and_a_signal_is_stored_once(tmp_path):
    history, sent = History(str(tmp_path), 0), Signal(1, 7, 0, 0, 0, 1, 10, 0, False)
    for site_id in "a", "b":
        recorder = recorder_of(history, tmp_path, site_id)
        recorder.stepped(0.0, 10.0, 1.0)
        recorder.heard(sent)
        recorder.stepped(5.0, 10.1, 2.0)
        recorder.heard(Pong(5.0, 7, 5.0))
        recorder.stepped(10.0, 10.2, 3.0)
        recorder.dispatched(0, SiteReading(1.0, 0.0, 10.0), Dispatch(2.0, 1, False))

    events = list(read_events(tmp_path / "host-0"))
    assert [each.signal for each in events if isinstance(each, SignalSeen)] == [sent]
    of_b = [each for each in events if each.site_id == "b"]
    kinds = [type(each).__name__ for each in of_b]
    assert kinds == ["Booted", "Stepped", "Synchronised", "Stepped", "Dispatched"]
    assert [
        (
            each.first_s,
            each.stored_kwh,
            np.frombuffer(zlib.decompress(each.battery_kw), "f4").tolist(),
            np.frombuffer(zlib.decompress(each.signals), "u4").tolist(),
        )
        for each in of_b
        if isinstance(each, Stepped)
    ] == [(0.0, 10.0, [1.0, 2.0], [1, 0]), (10.0, 10.2, [3.0], [])]
