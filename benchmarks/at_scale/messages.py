"""Records each farm's dials, and when each message of its sessions left or arrived."""

import contextlib
import time
from collections.abc import AsyncIterator
from functools import partial

from lowmere.client.connection import Connection, Connector
from lowmere.core.protocol.messages import FromFarm, ToFarm
from tests.scale_check.records import Records, kind_number


def recorded(dial: Connector, farm: int, records: Records) -> Connector:
    """`dial`, with all that passes through it recorded."""

    def note(name: str) -> None:
        records.add("messages", farm, kind_number(name), time.time())

    async def send(connection: Connection, message: FromFarm) -> None:
        note(type(message).__name__)
        await connection.send(message)

    async def receive(connection: Connection) -> ToFarm:
        note(type(message := await connection.receive()).__name__)
        return message

    @contextlib.asynccontextmanager
    async def recorded_dial(address: str) -> AsyncIterator[Connection]:
        note("Dialled")
        async with dial(address) as connection:
            note("Connected")
            yield connection._replace(send=partial(send, connection), receive=partial(receive, connection))

    return recorded_dial
