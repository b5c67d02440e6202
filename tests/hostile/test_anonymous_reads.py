"""How much a client of the API can have read at once, before any limit can free it."""

import asyncio
import socket
import time

import uvloop

from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.replica.api.connections import MAX_ANONYMOUS, MAX_ANONYMOUS_BYTES, LoginLimiter
from tests.deployment.coop import in_background, until

SENT_BYTES = MAX_ANONYMOUS_BYTES // 2


def test_a_busy_api_reads_little_from_a_stranger_at_a_time(monkeypatch):
    monkeypatch.setattr("gc.freeze", lambda: None)
    monkeypatch.setattr("lowmere.replica.api.connections.ANONYMOUS_S", 120)
    reads = []

    class Busy(asyncio.Protocol):
        def data_received(self, data: bytes) -> None:
            reads.append(len(data))
            time.sleep(0.005)

    def send(port: int) -> None:
        with socket.create_connection((LOOPBACK, port)) as stranger:
            stranger.sendall(bytes(SENT_BYTES))

    async def serve(port: int) -> None:
        async with in_background(LoginLimiter(None, Busy).serve(LOOPBACK, port)):
            await asyncio.sleep(0)  # It listens before it first waits.
            await asyncio.to_thread(send, port)
            await until(lambda: sum(reads) == SENT_BYTES)

    with claim_ports() as port:
        uvloop.run(serve(port))
    # The first read takes what arrived before the connection had a place.
    assert max(reads[1:]) * MAX_ANONYMOUS <= 2 * MAX_ANONYMOUS_BYTES
