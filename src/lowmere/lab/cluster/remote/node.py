"""`lowmere part`: one machine's replica or farms. Started again, it carries on from its own disk."""

import asyncio
import contextlib
import logging
import os
import secrets
import shutil
from collections.abc import Callable, Iterator
from pathlib import Path

from lowmere.coordinator.config import read_replica_config
from lowmere.errors import UserError
from lowmere.etcd.disk import MemberDisk
from lowmere.lab.cluster.processes import ProcessGroup
from lowmere.lab.cluster.remote import orders
from lowmere.lab.cluster.remote.orders import Line
from lowmere.lab.run.history import HISTORY_FOLDER, LARGE
from lowmere.lab.run.scenario import farm_secret
from lowmere.provision.folders import write_farm, write_replica
from lowmere.provision.keys import CoopKeys

log = logging.getLogger(__name__)

TURN_S = 0.5
CHUNK_BYTES = 2**22


class Node:
    """`data` is the disk under test. `records` holds the log and the history, which should outlast it."""

    def __init__(self, host: str, port: int, number: int, data: Path, records: Path) -> None:
        self._host, self._port, self._number = host, port, number
        self._data, self._records = data.resolve(), records.resolve()
        self._records.mkdir(parents=True, exist_ok=True)

    async def run_replica(self) -> None:
        await self._serve(orders.ReplicaHello(self._number))

    async def run_farms(self) -> None:
        path = self._records / "disk-id"
        if not path.exists():
            path.write_text(secrets.token_hex(8))
        await self._serve(orders.FarmsHello(self._number, path.read_text()))

    async def _serve(self, hello: orders.ReplicaHello | orders.FarmsHello) -> None:
        """Until the run ends. A director that isn't there yet is waited for."""
        while True:
            try:
                with contextlib.closing(Line(*await asyncio.open_connection(self._host, self._port))) as line:
                    line.send(hello)
                    if await self._obey(line, await line.receive()):
                        return
            except OSError as error:
                log.warning("trying again: %s", error)
            await asyncio.sleep(TURN_S)

    async def _obey(self, line: Line, order: orders.AnyOrder | None) -> bool:
        """Says whether the run has ended."""
        match order:
            case orders.NodeRefusal():
                raise UserError(order.reason)
            case orders.BeReplica():
                return await self._be_replica(line, order)
            case orders.BeFarms():
                return await self._be_farms(line, order)
        return isinstance(order, orders.End)

    async def _be_replica(self, line: Line, order: orders.BeReplica) -> bool:
        coop = order.coop

        def write(draft: Path, keys: CoopKeys) -> None:
            server = coop.servers[self._number]
            config = write_replica(draft, keys, order.founding, server, coop.servers, "0.0.0.0")
            if not order.is_new:
                MemberDisk(read_replica_config(config).member).unmark()

        config = self._folder(coop, write) / "replica.toml"
        log.info("running %s", config)
        arguments = f"{self._host}:{coop.stage_port}", self._number, config
        group = ProcessGroup(
            "lowmere.lab.cluster.replica_host", *arguments, log=self._records / "replica.log"
        )
        return await _attend(line, group, lambda: iter(()))

    async def _be_farms(self, line: Line, order: orders.BeFarms) -> bool:
        coop = order.coop

        def write(draft: Path, keys: CoopKeys) -> None:
            draft.mkdir()
            for farm in order.farms:
                folder, secret = (
                    draft / orders.farm_folder(farm.row),
                    farm_secret(order.seed, farm.site.site_id),
                )
                write_farm(
                    folder,
                    keys,
                    farm.feeder_id,
                    farm.site,
                    coop.servers,
                    secret,
                    order.settings,
                    farm.least_noise_kw,
                )
            (draft / HISTORY_FOLDER).symlink_to(history)

        history = self._records / f"{HISTORY_FOLDER}-{int(coop.run_id, 16):x}"
        history.mkdir(exist_ok=True)
        arguments = f"{self._host}:{coop.stage_port}", order.first_host, order.end_host
        with contextlib.chdir(self._folder(coop, write)):
            log.info("running %d farms in %s", len(order.farms), Path.cwd())
            group = ProcessGroup("lowmere.lab.cluster.farm_host", *arguments, log=self._records / "farms.log")
        return await _attend(line, group, lambda: _news(history, order.shipped_bytes))

    def _folder(self, coop: orders.Coop, write: Callable[[Path, CoopKeys], None]) -> Path:
        """This run's own. A power cut leaves all of it or none."""
        folder = self._data / f"run-{int(coop.run_id, 16):x}"
        if not folder.exists():
            draft = self._data / "draft"
            shutil.rmtree(draft, ignore_errors=True)
            (draft / "keys").mkdir(mode=0o700, parents=True)
            for name, content in coop.keys.items():
                (draft / "keys" / Path(name).name).write_bytes(content)
            write(draft / "run", CoopKeys.load(draft / "keys"))
            os.sync()
            (draft / "run").rename(folder)
            shutil.rmtree(draft)
            os.sync()
        return folder


async def _attend(line: Line, group: ProcessGroup, news: Callable[[], Iterator[orders.Chunk]]) -> bool:
    """Until the run ends, the director hangs up or the program fails. Says whether the run has ended."""
    told = asyncio.ensure_future(line.receive())

    async def ship() -> None:
        for chunk in news():
            line.send(chunk)
            await line.drain()

    try:
        while not told.done():
            if failure := group.failure():
                log.error("starting again: %s", failure)
                return False
            await ship()
            await asyncio.wait([told], timeout=TURN_S)
    finally:
        told.cancel()
        group.kill()
    if not isinstance(told.result(), orders.End):
        return False
    await ship()
    line.send(orders.End())
    await line.receive()  # The director hangs up once it has everything.
    return True


def _news(history: Path, shipped_bytes: dict[str, int]) -> Iterator[orders.Chunk]:
    """Sent as we go, since this machine may not be there at the end."""
    sizes = {path.name: path.stat().st_size for path in history.glob("host-*")}
    for path in history.glob(f"{LARGE}/*"):  # before the events that name them
        name = f"{LARGE}/{path.name}"
        if name not in shipped_bytes and not path.suffix:
            data = path.read_bytes()
            shipped_bytes[name] = len(data)
            yield orders.Chunk(name, data)
    for name, size in sizes.items():
        while (start := shipped_bytes.get(name, 0)) < size:
            with (history / name).open("rb") as file:
                file.seek(start)
                data = file.read(min(size - start, CHUNK_BYTES))
            shipped_bytes[name] = start + len(data)
            yield orders.Chunk(name, data)
