"""One farm's process: the real `FarmApp` on simulated devices, with its messages and commands recorded.

It runs in the farm's folder. `devices.json` outlasts the controller, as inverters do. The run writes the
demand to `../demand_kw`, and a file `deaf` makes this farm lose every signal.
"""

import asyncio
import contextlib
import hashlib
import itertools
import json
import math
import os
import random
import time
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import uvloop
from msgspec import to_builtins
from msgspec.structs import asdict

from lowmere.client.connection import Connection, Connector, dialler
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.limits.export import share_of
from lowmere.core.protocol import messages
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.live_sum import messages as live
from lowmere.core.protocol.outcome import Outcome, policy_sha256
from lowmere.core.protocol.replica_list import is_signed
from lowmere.farm.app import FarmApp
from lowmere.farm.compiling import fill_cache
from lowmere.farm.config import read_farm_config
from lowmere.farm.state_file import StateFile
from lowmere.lab.run.history import watched
from lowmere.runtime.clock import WallClock
from lowmere.runtime.logs import log_to_stderr
from tests.operations_check.record import Recorder
from tests.promise_check.plant import NO_LIMIT_KW, Devices


def devices_in(folder: Path) -> Devices:
    try:
        return Devices(*json.loads((folder / "devices.json").read_text()))
    except FileNotFoundError:
        return Devices()


def write_whole(path: Path, value: Any) -> None:
    (draft := path.with_suffix(".new")).write_text(json.dumps(value))
    draft.replace(path)


class Site:
    """The farm's driver, and the tap on its connections."""

    can_curtail = True

    def __init__(self, folder: Path) -> None:
        self._folder, config = folder, read_farm_config(folder / "farm.toml")
        self._site, self._disk = config.site, StateFile(Path(config.data_dir))
        recorder = Recorder(folder.with_name(f"{folder.name}-{os.getpid()}.jsonl"))
        self._note = partial(recorder, farm=config.site.site_id, machine=folder.name)
        self._devices, self._links = devices_in(folder), itertools.count()
        self._stored_kwh, self._stored_s = config.site.battery.kwh / 4, time.time()
        log_to_stderr(config.site.site_id)
        with mock.patch("lowmere.farm.app.dialler", lambda *given: self._tapped(dialler(*given))):
            self._app = FarmApp(config, lambda _: self, WallClock())

    async def run(self) -> None:
        running = asyncio.create_task(self._app.run())
        while not (await asyncio.wait([running], timeout=1))[0]:
            start, status = time.time(), to_builtins(await self._app.describe())
            plan = status.pop("plan")
            self._note("status", start=start, price=plan[-1]["import_price"] if plan else None, **status)
        running.result()

    async def read(self) -> DeviceSample:
        demand_kw = float((self._folder.parent / "demand_kw").read_text()) + random.uniform(-0.05, 0.05)
        now_s = self._change(demand_kw=demand_kw, sun_kw=self._site.export_kw)
        devices = self._devices
        return DeviceSample(
            devices.draw_kw(now_s), devices.solar_kw(now_s), devices.battery_kw(now_s), self._stored_kwh
        )

    async def command(self, battery_kw: float, hold_s: float) -> None:
        self._change(command_kw=battery_kw, command_ends_s=time.time() + hold_s)
        bounds, devices = self._app.loop.command.bounds, self._devices
        self._note(
            "command",
            kw=battery_kw,
            hold_s=hold_s,
            load_kw=devices.demand_kw - devices.solar_kw(time.time()),
            stored_kwh=self._stored_kwh,
            allowance_kw=bounds.allowance_kw if bounds else -math.inf,
            award_kw=bounds.award_kw if bounds else -math.inf,
        )

    async def limit_solar(self, limit_kw: float, fallback_kw: float, hold_s: float) -> None:
        self._change(
            solar_limit_kw=min(limit_kw, NO_LIMIT_KW),
            solar_limit_ends_s=time.time() + hold_s,
            solar_fallback_kw=min(fallback_kw, NO_LIMIT_KW),
        )

    async def set_reserve(self, backup_kwh: float) -> float:
        return 0.0

    async def close(self) -> None:
        self._change(command_kw=0.0)

    def _change(self, **figures: float) -> float:
        now_s, was = time.time(), self._devices
        self._stored_kwh += was.command_kw * max(min(now_s, was.command_ends_s) - self._stored_s, 0) / 3600
        self._devices, self._stored_s = was._replace(**figures), now_s
        write_whole(self._folder / "devices.json", self._devices)
        self._note("devices", state=self._devices)
        return now_s

    def _tapped(self, dial: Connector) -> Connector:
        @contextlib.asynccontextmanager
        async def tapped(address: str) -> AsyncIterator[Connection]:
            async with dial(address) as wire:
                note = partial(self._overhear, f"{os.getpid()}/{next(self._links)}")
                yield watched(Connection(wire.send, partial(self._audible, wire)), note, note)

        return tapped

    async def _audible(self, wire: Connection) -> messages.ToFarm:
        while isinstance(message := await wire.receive(), messages.Signal):
            if not (self._folder / "deaf").exists():
                break
        return message

    def _overhear(self, link: str, message: messages.FromFarm | messages.ToFarm) -> None:
        data = encode(message)
        plain = {
            name: value for name, value in asdict(message).items() if isinstance(value, int | float | str)
        }
        fields = plain | self._details(message)
        self._note(type(message).__name__, link=link, size=len(data), sha=_digest(data), **fields)

    def _details(self, message: messages.FromFarm | messages.ToFarm) -> dict[str, Any]:
        match message:
            case messages.Update():
                return {"digest": message.digest().hex()}
            case messages.Receipt():
                return {"digest": message.digest.hex()}
            case messages.MaskedShare():
                return {"masked_bytes": len(message.masked)}
            case messages.SignedOutcome():
                return self._outcome(message)
            case messages.Ack():
                saved = self._disk.load().outcome
                return {"saved_round": decode(saved.body, Outcome).round if saved else 0}
            case live.Report():
                return {"ciphers": list(message.ciphers.items())}
            case live.TickEntry():
                ages = message.entry.reports()[1]
                return {"tick": message.entry.tick, "fresh": int((ages == 0).sum())}
        return {}

    def _outcome(self, signed: messages.SignedOutcome) -> dict[str, Any]:
        outcome, text, site = decode(signed.body, Outcome), b"lowmere outcome" + signed.body, self._site
        return {
            "round": outcome.round,
            "version": outcome.version,
            "policy_sha256": policy_sha256(outcome.policy),
            "body": _digest(signed.body),
            "signers": len({each.key for each in signed.signatures if is_signed(each.key, each.value, text)}),
            "export_kw": (share_of(outcome.limit, site.site_id, site.branch_id) or 0.0) * site.export_kw,
        }


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


async def _main() -> None:
    await Site(Path.cwd()).run()


if __name__ == "__main__":
    fill_cache()
    uvloop.run(_main())
