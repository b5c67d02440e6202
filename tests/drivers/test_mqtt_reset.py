"""A process that wakes from a pause to find unread messages, and that its broker has since hung up."""

import asyncio
import select
import socket
import struct
from contextlib import suppress

import pytest
import uvloop
from aiomqtt import MqttError

from lowmere.devices.mqtt import Broker
from lowmere.lab.cluster.ports import LOOPBACK

CONNACK, PUBLISH = b"\x20\x02\x00\x00", b"\x30\x04\x00\x01t1"


@pytest.mark.parametrize("is_sending", [False, True])
def test_the_lost_connection_is_noticed_at_once_and_with_no_traceback(tmp_path, caplog, is_sending):
    async def accept(listener):
        line, _ = await asyncio.to_thread(listener.accept)
        await asyncio.to_thread(line.recv, 1000)
        line.sendall(CONNACK)
        return line

    async def wake(listener):
        accepting = asyncio.create_task(accept(listener))
        connect = Broker(host=LOOPBACK, port=listener.getsockname()[1]).connector("driver", tmp_path)
        async with connect(keepalive=3600, timeout=30) as client:  # So no ping shows it.
            with await accepting as line:
                line.sendall(3 * PUBLISH)
                line.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            reset = select.poll()
            reset.register(client._client.socket(), 0)
            assert reset.poll(30_000)
            if is_sending:
                client._client.publish("set", "0")
            with suppress(MqttError):
                async with asyncio.timeout(30):
                    async for _ in client.messages:
                        pass

    with socket.create_server((LOOPBACK, 0)) as listener:
        uvloop.run(wake(listener))
    assert "Traceback" not in caplog.text
