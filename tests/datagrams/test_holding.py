"""A relay with many farms leaves their datagrams in the kernel while it holds a batch, and loses none."""

import asyncio
import socket
from collections.abc import AsyncIterator
from unittest.mock import Mock

import pytest

from lowmere.core.protocol.datagrams.messages import FarmNames
from lowmere.core.protocol.datagrams.relay import ReplyBook
from lowmere.core.protocol.datagrams.sealing import KEY_HEADER, key_from_text
from lowmere.lab.cluster.ports import claim_ports
from lowmere.replica.link.coalescing import HOLD_S, MANY_FARMS
from lowmere.replica.relay.datagram_port import DatagramPort
from lowmere.runtime import udp_port
from lowmere.runtime.timers import sleep_to_multiple
from tests.datagrams.chain import FEEDER, Farm
from tests.datagrams.test_links import KEY, port  # noqa: F401 (a fixture)


class Scene:
    def __init__(self, relay: DatagramPort, sender: socket.socket) -> None:
        self.relay, self.sender = relay, sender
        self.reads, self.passed_on = list[int](), list[int]()  # the sizes of their batches
        self.keys = [key_from_text(relay.key_header(str(n), KEY)[KEY_HEADER]) for n in range(30)]
        link = Mock(send=lambda batch, size: self.passed_on.append(len(batch.arrivals)))
        relay.from_worker(link, FarmNames(FEEDER, 1, b"".join(key.name for key in self.keys)))

    async def report(self, farms: int) -> None:
        """Each comes by itself, and all within one hold."""
        await sleep_to_multiple(HOLD_S)
        for _ in range(farms):
            (farm := Farm()).machine.use_keys({"a": self.keys.pop()})
            self.sender.sendto(farm.report(0)[0][1], self.relay._address)
            await asyncio.sleep(HOLD_S / 20)


@pytest.fixture
async def scene(port, monkeypatch) -> AsyncIterator[Scene]:  # noqa: F811
    def count(book, now_s, datagrams, is_over_tls, take=ReplyBook.take):
        scene.reads.append(len(datagrams.senders))
        return take(book, now_s, datagrams, is_over_tls)

    monkeypatch.setattr(ReplyBook, "take", count)
    monkeypatch.setattr(udp_port, "BUFFER_BYTES", 2**16)  # which any kernel grants
    with claim_ports() as number, socket.socket(type=socket.SOCK_DGRAM) as sender:
        port._address, port.coalescer.peers = ("127.0.0.1", number), lambda: MANY_FARMS
        running, scene = asyncio.create_task(port.run()), Scene(port, sender)
        await asyncio.sleep(0)
        yield scene
        running.cancel()


async def test_a_burst_is_read_together_and_the_first_after_a_silence_at_once(scene):
    for _ in range(2):
        await scene.report(10)
        await asyncio.sleep(3 * HOLD_S)
    assert scene.reads == [1, 9] * 2 and scene.passed_on == [10] * 2


async def test_a_port_with_a_small_buffer_is_read_at_once(scene):
    scene.relay._udp.has_room = False
    await scene.report(10)
    await asyncio.sleep(HOLD_S)
    assert scene.reads == [1] * 10 and scene.passed_on == [10]


async def test_a_flood_that_outlasts_a_turn_is_read_on_without_waiting_for_the_hold(scene, monkeypatch):
    monkeypatch.setattr(udp_port, "READS_PER_TURN", 4)
    monkeypatch.setattr(udp_port, "BATCH", 2)
    scene.relay._udp._inbox = udp_port._inbox(2)
    await scene.report(15)
    await sleep_to_multiple(HOLD_S)
    await asyncio.sleep(HOLD_S / 5)
    assert sum(scene.reads) == 15
