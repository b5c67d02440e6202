"""Messages between the processes of a simulation."""

import asyncio
import socket
import struct

from lowmere.lab.cluster.control_messages import Channel


async def test_a_reset_leaves_no_exception_for_asyncio_to_log():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        reader, writer = await asyncio.open_connection(*listener.getsockname())
        with listener.accept()[0] as other:
            other.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    assert await Channel(reader, writer).receive() is None
    assert isinstance(reader.exception(), ConnectionResetError)
    # Whether it would be logged depends on the order of garbage collection, so look at the flag itself.
    assert not writer._protocol._closed._log_traceback
