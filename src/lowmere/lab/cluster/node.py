"""`lowmere part`: one machine's replica or farms. Started again, it carries on from its own disk."""

import asyncio
import contextlib
import logging
import os
import secrets
import shutil
from collections.abc import Iterator, Sequence
from pathlib import Path

from lowmere.errors import UserError
from lowmere.lab.cluster import control_messages as control
from lowmere.lab.cluster.control_messages import Channel
from lowmere.lab.cluster.processes import ProcessGroup
from lowmere.lab.run.history import HISTORY_FOLDER, LARGE
from lowmere.lab.run.scenario import farm_secret
from lowmere.provision.folders import Server, write_farm, write_replica
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.store.etcd.disk import MemberDisk

log = logging.getLogger(__name__)

TURN_S = 0.5
CHUNK_BYTES = 2**22


class Node:
    """One machine of a simulation on separate machines. It runs what the runner at host:port tells it to.

    `data` is the disk under test. `records` holds the log and the history, which should outlast it.
    """

    def __init__(self, runner: str, role: str, number: int, data: Path, records: Path) -> None:
        self._runner, self._number = runner, number
        self._data, self._records = data.resolve(), records.resolve()
        self._records.mkdir(parents=True, exist_ok=True)
        if not (disk_id := self._records / "disk-id").exists():
            disk_id.write_text(secrets.token_hex(8))
        self._hello = control.NodeHello(role, number, disk_id.read_text())

    async def run(self) -> None:
        """Serve until the run ends. A runner that isn't there yet is waited for."""
        while True:
            try:
                with contextlib.closing(await Channel.connect(self._runner)) as channel:
                    channel.send(self._hello)
                    answer = await channel.receive()
                    if isinstance(answer, control.NodeRefusal):
                        raise UserError(answer.reason)
                    if isinstance(answer, control.StartNode) and await self._supervise(channel, answer):
                        return
            except OSError as error:
                log.warning("trying again: %s", error)
            await asyncio.sleep(TURN_S)

    async def _supervise(self, channel: Channel, start: control.StartNode) -> bool:
        """Run the job until the run ends, the runner hangs up or it fails. Says whether the run ended."""
        part = (
            f"{self._hello.role}-{self._number}"  # Several may share `records`, and each ships all of this.
        )
        history = self._records / f"{HISTORY_FOLDER}-{start.run_id:x}-{part}"
        history.mkdir(exist_ok=True)
        group = self._start(start.job, self._folder(start, history))
        told = asyncio.ensure_future(channel.receive())

        async def ship() -> None:
            for chunk in _news(history, start.shipped_bytes):
                channel.send(chunk)
                await channel.drain()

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
        if not isinstance(told.result(), control.End):
            return False
        await ship()
        channel.send(control.End())
        await channel.receive()  # The runner hangs up once it has everything.
        return True

    def _start(self, job: control.StartReplica | control.StartFarms, folder: Path) -> ProcessGroup:
        log.info("running in %s", folder)
        if isinstance(job, control.StartFarms):
            with contextlib.chdir(folder):  # The runner names farms' configs from here.
                return start_farm_hosts(self._runner, job, self._records)
        arguments = self._runner, self._number, folder / "replica.toml"
        return ProcessGroup("lowmere.lab.cluster.replica_host", *arguments, log=self._records / "replica.log")

    def _folder(self, start: control.StartNode, history: Path) -> Path:
        """This run's folder, which is written if it isn't there. A power cut leaves all of it or none."""
        folder, draft = self._data / f"run-{start.run_id:x}", self._data / "draft"
        if folder.exists():
            return folder
        shutil.rmtree(draft, ignore_errors=True)
        (draft / "keys").mkdir(mode=0o700, parents=True)
        for name, content in start.keys.items():
            (draft / "keys" / Path(name).name).write_bytes(content)
        keys, job, servers = CoopKeys.load(draft / "keys"), start.job, start.servers
        if isinstance(job, control.StartFarms):
            write_farms(draft / "run", keys, servers, job)
            (draft / "run" / HISTORY_FOLDER).symlink_to(history)
        else:
            config = write_replica(
                draft / "run", keys, job.bootstrap, servers[self._number], servers, "0.0.0.0"
            )
            if not job.is_new:
                MemberDisk(read_replica_config(config).member).unmark()
        os.sync()
        (draft / "run").rename(folder)
        shutil.rmtree(draft)
        os.sync()
        return folder


def farm_folder(root: Path, row: int) -> Path:
    """The folder of the farm in this row of the fleet."""
    return root / f"farm-{row}"


def write_farms(root: Path, keys: CoopKeys, servers: Sequence[Server], job: control.StartFarms) -> None:
    """Write each farm's config and keys in its own folder under `root`."""
    for farm in job.farms:
        folder, secret = farm_folder(root, farm.row), farm_secret(job.seed, farm.site.site_id)
        write_farm(
            folder, keys, farm.feeder_id, farm.site, servers, secret, job.settings, farm.least_noise_kw
        )


def start_farm_hosts(runner: str, job: control.StartFarms, logs: Path) -> ProcessGroup:
    """Start the job's farm hosts, which connect to the runner at host:port."""
    arguments = runner, job.first_host, job.end_host
    return ProcessGroup("lowmere.lab.cluster.farm_host", *arguments, log=logs / "farms.log")


def _news(history: Path, shipped_bytes: dict[str, int]) -> Iterator[control.Chunk]:
    """The history that the runner lacks. It is sent as we go, since this machine may not last the run."""
    sizes = {path.name: path.stat().st_size for path in history.glob("host-*")}
    for path in history.glob(f"{LARGE}/*"):  # before the events that name them
        name = f"{LARGE}/{path.name}"
        if name not in shipped_bytes and not path.suffix:
            data = path.read_bytes()
            shipped_bytes[name] = len(data)
            yield control.Chunk(name, data)
    for name, size in sizes.items():
        while (start := shipped_bytes.get(name, 0)) < size:
            with (history / name).open("rb") as file:
                file.seek(start)
                data = file.read(min(size - start, CHUNK_BYTES))
            shipped_bytes[name] = start + len(data)
            yield control.Chunk(name, data)
