"""Real controllers, many to a process, with all that matters of their conversations recorded."""

import asyncio
import contextlib
import hashlib
import logging
import multiprocessing
import time
import zlib
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import numpy as np
import uvloop

from lowmere.client.connection import Connection, dialler
from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.protocol import messages
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.outcome import Outcome
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.lab.run.history import watched
from lowmere.runtime.clock import INTERVAL_S, WallClock
from lowmere.runtime.files import raise_open_file_limit
from tests.operations_check.record import Recorder

LOOK_S = 1.0


class Farms:
    """A farm is named by its folder, so one that joins again with new keys is another."""

    def __init__(self, folder: Path, processes: int, marked: int, stack: contextlib.AsyncExitStack) -> None:
        """`marked` is the interval whose price is recorded."""
        spawn = multiprocessing.get_context("spawn")
        self._queues = [spawn.Queue() for _ in range(processes)]
        for number, queue in enumerate(self._queues):
            host = spawn.Process(target=_host, args=(folder / f"farms-{number}", queue, marked), daemon=True)
            host.start()
            stack.callback(host.kill)

    def boot(self, folder: Path) -> None:
        self._tell(folder, None)

    def cut_off(self, folder: Path, for_s: float) -> None:
        self._tell(folder, for_s)

    def _tell(self, folder: Path, cut_s: float | None) -> None:
        self._queues[zlib.crc32(folder.name.encode()) % len(self._queues)].put((folder, cut_s))


def _host(stem: Path, queue: Any, marked: int) -> None:
    raise_open_file_limit()
    logging.basicConfig(filename=stem.with_suffix(".log"), format="%(created).2f %(message)s")

    async def serve() -> None:
        record, farms = Recorder(stem.with_suffix(".jsonl")), {}
        while True:
            folder, cut_s = await asyncio.to_thread(queue.get)
            if cut_s:
                farms[folder].cut_until_s = time.time() + cut_s
                continue
            if folder in farms:
                await farms[folder].stop()
            farms[folder] = _Farm(folder, record, marked)

    uvloop.run(serve())


class _Farm:
    def __init__(self, folder: Path, record: Recorder, marked: int) -> None:
        config = read_farm_config(folder / "farm.toml")
        self._record = record
        self._marked = marked
        self._names = {"farm": folder.name, "site": config.site.site_id}
        self._real_dial, self.cut_until_s, self._opened = dialler(config.tls.client()), 0.0, 0
        self.round_client = RoundClient(config, WallClock(), self._dial)
        first = int(time.time() // INTERVAL_S) - 8 * DAY
        rng = np.random.default_rng(list(folder.name.encode()))
        day = np.sin((first + np.arange(9 * DAY)) * 2 * np.pi / DAY)
        demand_kw = rng.uniform(0.7, 1.3, len(day)) * (14 + 6 * day)
        self.round_client.machine.battery.history.record(
            first, demand_kw[: 8 * DAY + 1], np.zeros(8 * DAY + 1)
        )
        self.note("share", kw=self.round_client.machine.site.share_kw)
        self._task = asyncio.create_task(self._run())

    def note(self, kind: str, **fields: Any) -> None:
        self._record(kind, **self._names, **fields)

    async def stop(self) -> None:
        self._task.cancel()
        await asyncio.wait([self._task])

    def fail_if_cut_off(self) -> None:
        if time.time() < self.cut_until_s:
            raise ConnectionResetError("cut off")

    async def _run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.round_client.link.run())
                tasks.create_task(self._keep_looking())
        except Exception as error:
            self.note("crash", error=repr(error))

    async def _keep_looking(self) -> None:
        controller, machine = self.round_client, self.round_client.machine
        while True:
            opened = self._opened  # as of the last look, so that whatever came with it has been heard
            await asyncio.sleep(LOOK_S)
            moment = controller.moment()
            state = {"version": machine.version, "round": machine.heard_round, "opened": opened}
            connected = bool(controller.link.owner) and moment.now_s > self.cut_until_s
            self.note(
                "look",
                t=moment.now_s,
                fallback=machine.limits.in_fallback(moment),
                connected=connected,
                **state,
            )

    @contextlib.asynccontextmanager
    async def _dial(self, address: str) -> AsyncIterator[Connection]:
        self.fail_if_cut_off()
        async with self._real_dial(address) as wire:
            yield watched(wire, self._on_message, self._on_message)

    def _on_message(self, message: messages.FromFarm | messages.ToFarm) -> None:
        self.fail_if_cut_off()
        self.overhear(message)

    def overhear(self, message: messages.FromFarm | messages.ToFarm) -> None:
        match message:
            case messages.Open():
                self._opened = message.round
                self.note(
                    "open", round=message.round, base=message.base_version, **self._terms(message.outlook)
                )
            case messages.Update():
                self.note(
                    "update", round=message.round, base=message.base_version, digest=message.digest().hex()
                )
            case messages.Receipt():
                self.note("receipt", round=message.round, digest=message.digest.hex())
            case messages.MaskTotal():
                self.note("masks", round=message.round)
            case messages.SignedOutcome():
                outcome = decode(message.body, Outcome)
                digest, parameters = hashlib.sha256(encode(outcome.policy)), outcome.policy.parameters
                policy = {"sha256": digest.hexdigest(), "parameters": parameters.hex()}
                self.note("outcome", round=outcome.round, version=outcome.version, **policy)
            case messages.Ack():
                self.note("ack", round=message.round, version=message.version)
            case messages.SiteConfig():
                self.note("share", kw=message.site.share_kw)
            case messages.Rejected():
                self.note("rejected", round=message.round, reason=message.reason, detail=message.detail)

    def _terms(self, outlook: RoundInputs) -> dict[str, float | None]:
        prices, at = unpack(outlook.import_price), self._marked - outlook.first
        price = round(float(prices[at]), 5) if at < len(prices) else None
        return {"price": price, "cap_kw": outlook.nominal_cap_kw, "lowest_kw": unpack(outlook.cap_kw).min()}
