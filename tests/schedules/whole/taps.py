"""Where the programs are overheard: what owners and farms say, hear, save and log. Nothing is changed."""

import contextlib
import logging
import traceback
from collections.abc import AsyncIterator, Callable, Iterator
from typing import NamedTuple
from unittest.mock import patch

from lowmere.client.connection import Connection, Connector, dialler
from lowmere.client.ticks import TickClient
from lowmere.core.protocol.datagrams.messages import Sealed
from lowmere.core.protocol.datagrams.owner import FarmRoutes
from lowmere.core.protocol.farm.state import Identity
from lowmere.core.protocol.farm.trust import Trust
from lowmere.core.protocol.messages import Instruction, to_farm
from lowmere.farm.instructions import InstructionHandler
from lowmere.farm.round_client import RoundClient
from lowmere.farm.state_file import StateFile
from lowmere.replica.link.gateway import unframe
from lowmere.replica.worker.relayed_session import RelayedSession
from tests.schedules.booted_copy import assert_a_boot_loosens_nothing
from tests.schedules.history import FarmHeard, FarmSaid, FarmSaved, OwnerSaid, Raised
from tests.schedules.whole.events import Forgets, Keyed, Logged
from tests.schedules.whole.machines import PROCESS


def _boot_a_copy(handler: InstructionHandler, record: Callable[[NamedTuple], None]) -> None:
    if handler.is_saving or handler.save_trouble:
        return
    try:
        assert_a_boot_loosens_nothing(handler._machine, handler._disk.load(), handler._moment())
    except AssertionError as error:
        record(Forgets(str(error)))


class _Log(logging.Handler):
    def __init__(self, record: Callable[[NamedTuple], None]) -> None:
        super().__init__()
        self._record = record

    def emit(self, line: logging.LogRecord) -> None:
        self._record(Logged(PROCESS.get().name, line.getMessage()))
        if line.exc_info:
            self._record(Raised("".join(traceback.format_exception(line.exc_info[1]))))


@contextlib.contextmanager
def _datagrams_overheard(record: Callable[[NamedTuple], None]) -> Iterator[None]:
    """Each message once, before it is sealed."""

    def reply(routes: FarmRoutes, now_s: float, site_ids, payload: bytes, reply=FarmRoutes._send, **kind):
        site_ids = list(site_ids)
        can_signal = routes.can_signal(now_s, site_ids)  # It is then kept until the farm finds another relay.
        unreached = reply(routes, now_s, site_ids, payload, **kind)
        for site_id, can in zip(site_ids, can_signal, strict=True):
            if payload and (site_id not in unreached or (can and kind["is_signal"])):
                record(OwnerSaid(routes._fence, site_id, to_farm(payload), None))
        return unreached

    def report(ticks: TickClient, message: object, *path: object, report=TickClient.send) -> None:
        if ticks.is_running:
            record(FarmSaid(PROCESS.get().machine.name, message))
        report(ticks, message, *path)

    with patch.object(FarmRoutes, "_send", reply), patch.object(TickClient, "send", report):
        yield


@contextlib.contextmanager
def overheard(record: Callable[[NamedTuple], None]) -> Iterator[None]:
    def write(session: RelayedSession, framed: bytes, write=RelayedSession.write) -> None:
        if session.fence and not session.has_ended:
            message = to_farm(unframe(framed))
            record(OwnerSaid(session.fence, session.site_id, message, None))
        write(session, framed)

    def hear(client: RoundClient, message: object, hear=RoundClient.hear) -> object:
        record(FarmHeard(PROCESS.get().machine.name, message))
        reply = hear(client, message)
        if isinstance(message, Instruction):
            _boot_a_copy(client.instructions, record)
        return reply

    def go_on(handler: InstructionHandler, *save: object, go_on=InstructionHandler._go_on) -> None:
        go_on(handler, *save)
        _boot_a_copy(handler, record)

    def save(file: StateFile, saved: object, save=StateFile.save) -> None:
        save(file, saved)
        record(FarmSaved(PROCESS.get().machine.name, file.load()))

    def use_keys(trust: Trust, identity: Identity, use_keys=Trust.use_keys) -> None:
        record(Keyed(identity.card.site_id, identity.secret))
        use_keys(trust, identity)

    def recording_dialler(*arguments: object) -> Connector:
        @contextlib.asynccontextmanager
        async def dial(address: str) -> AsyncIterator[Connection]:
            async def send(message: object) -> None:
                if not isinstance(message, Sealed):
                    record(FarmSaid(PROCESS.get().machine.name, message))
                await connection.send(message)

            async with dialler(*arguments)(address) as connection:
                yield connection._replace(send=send)

        return dial

    log = logging.getLogger("lowmere")
    with (
        patch.object(RelayedSession, "write", write),
        _datagrams_overheard(record),
        patch.object(RoundClient, "hear", hear),
        patch.object(InstructionHandler, "_go_on", go_on),
        patch.object(StateFile, "save", save),
        patch.object(Trust, "use_keys", use_keys),
        patch("lowmere.farm.app.dialler", recording_dialler),
        patch.multiple(log, handlers=[_Log(record)], propagate=False),
        contextlib.ExitStack() as stack,
    ):
        stack.callback(log.setLevel, log.level)
        log.setLevel(logging.INFO)
        yield
