"""One farm's process: the real `FarmApp` on simulated devices, with its messages and commands recorded.

It runs in the farm's folder. `devices.json` outlasts the controller, as inverters do. The run writes the
demand to `../demand_kw`, and makes a file for each fault: `deaf` loses every signal, `silent` every
sample of the devices, `stalled` stops the battery, and with `lying` the live sum is told that it
discharges in full. With `other format` it starts as a later release would.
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
from collections import Counter, defaultdict
from collections.abc import AsyncIterator
from functools import partial
from pathlib import Path
from typing import Any
from unittest import mock

import uvloop
from msgspec import to_builtins
from msgspec.structs import asdict

from lowmere.client.connection import Connection, Connector, dialler
from lowmere.client.ticks import Heard, TickClient
from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.export import share_of
from lowmere.core.protocol import messages
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.datagrams.messages import Sealed
from lowmere.core.protocol.live_sum import messages as live
from lowmere.core.protocol.live_sum.keeping import entry_in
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
from tests.promise_check.plant import CHEAP_PRICE, DEAR_PRICE, NO_LIMIT_KW, Devices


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
        self.fixed_timeout_s = config.site.timeout_s or 0.0
        recorder = Recorder(folder.with_name(f"{folder.name}-{os.getpid()}.jsonl"))
        self._note = partial(recorder, farm=config.site.site_id, machine=folder.name)
        self._devices, self._links = devices_in(folder), itertools.count()
        self._stored_kwh, self._stored_s = config.site.battery.kwh / 4, time.time()
        messages.Hello.FORMAT += (folder / "other format").exists()
        log_to_stderr(config.site.site_id)
        with mock.patch("lowmere.farm.app.dialler", lambda *given: self._tapped(dialler(*given))):
            self._app = FarmApp(config, lambda _: self, WallClock())
        self._app.round_client.machine.live.kw_hook = self._told_kw
        self._sections: defaultdict[int, dict[int, int]] = defaultdict(dict)  # by epoch, then stock
        self._tap_datagrams(self._app.round_client.ticks)

    def _tap_datagrams(self, ticks: TickClient) -> None:
        record, hear = ticks.record, ticks.hear
        assert record

        async def tapped_record(address: str, message: live.TickFromFarm) -> None:
            self._overhear("datagram", message)
            await record(address, message)

        def tapped_hear(message: Heard) -> live.TickFromFarm | None:
            if isinstance(message, messages.Signal) and (self._folder / "deaf").exists():
                return None
            self._overhear("datagram", message)
            return hear(message)

        ticks.record, ticks.hear = tapped_record, tapped_hear

    def _told_kw(self, _: object, kw: float) -> float:
        return -self._site.battery.kw if (self._folder / "lying").exists() else kw

    async def run(self) -> None:
        running = asyncio.create_task(self._app.run())
        while not (await asyncio.wait([running], timeout=1))[0]:
            start, status = time.time(), to_builtins(await self._app.describe())
            prices = _of_plan(status.pop("plan"))
            self._note("status", start=start, **prices, **status)
        running.result()

    async def read(self) -> DeviceSample:
        demand_kw = float((self._folder.parent / "demand_kw").read_text()) + random.uniform(-0.05, 0.05)
        now_s = self._change(demand_kw=demand_kw, sun_kw=self._site.export_kw)
        if (self._folder / "silent").exists():
            raise TimeoutError("the devices did not answer")
        devices = self._devices
        return DeviceSample(
            devices.draw_kw(now_s), devices.solar_kw(now_s), devices.battery_kw(now_s), self._stored_kwh
        )

    async def command(self, battery_kw: float, hold_s: float) -> None:
        ends_s = time.time() + (self.fixed_timeout_s or hold_s)
        self._change(command_kw=battery_kw * (not (self._folder / "stalled").exists()), command_ends_s=ends_s)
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
        return backup_kwh

    async def close(self) -> None:
        self._change(command_kw=0.0)

    def _change(self, **figures: float) -> float:
        now_s, was = time.time(), self._devices
        self._stored_kwh += was.command_kw * max(min(now_s, was.command_ends_s) - self._stored_s, 0) / 3600
        self._devices, self._stored_s = was._replace(**figures), now_s
        write_whole(self._folder / "devices.json", self._devices)
        self._note("devices", t=now_s, state=self._devices)
        return now_s

    def _tapped(self, dial: Connector) -> Connector:
        @contextlib.asynccontextmanager
        async def tapped(address: str) -> AsyncIterator[Connection]:
            async with dial(address) as wire:
                note = partial(self._overhear, f"{os.getpid()}/{next(self._links)}")
                yield watched(wire._replace(receive=partial(self._audible, wire)), note, note)

        return tapped

    async def _audible(self, wire: Connection) -> messages.ToFarm:
        while isinstance(message := await wire.receive(), messages.Signal):
            if not (self._folder / "deaf").exists():
                break
        return message

    def _overhear(self, link: str, message: messages.FromFarm | messages.ToFarm) -> None:
        if isinstance(message, Sealed):  # Its contents are overheard as they are sealed or opened.
            return
        data = encode(message)
        plain = {
            name: value for name, value in asdict(message).items() if isinstance(value, int | float | str)
        }
        fields = (
            plain | {"longest_list": _longest_list(to_builtins(asdict(message)))} | self._details(message)
        )
        self._note(type(message).__name__, link=link, size=len(data), sha=_digest(data), **fields)

    def _details(self, message: messages.FromFarm | messages.ToFarm) -> dict[str, Any]:
        match message:
            case messages.Update():
                packed = (each for each in asdict(message.contribution).values() if isinstance(each, bytes))
                return {
                    "digest": message.digest().hex(),
                    "longest_packed": max(len(unpack(each)) for each in packed),
                }
            case messages.Open(outlook=outlook) | messages.NewRoundInputs(outlook=outlook):
                parts = "import_price", "repeating", "other_tariffs"
                return {"priced_by": [part for part in parts if getattr(outlook, part)]}
            case messages.Unmask():
                return {"fewest": min(Counter(message.sections).values(), default=message.farms)}
            case messages.Receipt():
                return {"digest": message.digest.hex()}
            case messages.MaskedShare():
                return {"masked_bytes": len(message.masked)}
            case messages.SignedOutcome():
                return self._outcome(message)
            case messages.Ack():
                saved = self._disk.load().outcome
                return {"saved_round": decode(saved.body, Outcome).round if saved else 0}
            case live.TickReport():
                return {"ciphers": [(f"{each.epoch}/{each.number}", each.cipher) for each in message.shares]}
            case live.StockQuery():
                claims = enumerate(message.claims, message.first)
                self._sections[message.terms.epoch] |= {stock: claim.section for stock, claim in claims}
            case live.EntryPiece(count=1):  # as on any feeder of under 900 farms
                (stocks, ages, _), fresh = entry_in([message]).reports(), Counter[int | None]()
                for stock, age in zip(stocks.tolist(), ages.tolist(), strict=True):
                    fresh[self._sections[message.epoch].get(stock)] += age == 0
                return {
                    "fresh": fresh.total(),
                    "fewest": min(fresh.values(), default=0),
                }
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


def _of_plan(plan: list[dict[str, Any]]) -> dict[str, Any]:
    """Its last price, its first and last intervals, and those in which power is cheap."""
    prices = {int(each["start_s"] // INTERVAL_S): each["import_price"] for each in plan}
    if not prices:
        return {"price": None}
    cheap = [interval for interval, price in prices.items() if price < (CHEAP_PRICE + DEAR_PRICE) / 2]
    return {"price": prices[max(prices)], "planned": [min(prices), max(prices)], "cheap": cheap}


def _longest_list(value: Any) -> int:
    """The length of the longest list in a message's fields, however deep it lies."""
    if isinstance(value, dict):
        return max(map(_longest_list, value.values()), default=0)
    return max([len(value), *map(_longest_list, value)]) if isinstance(value, list | tuple) else 0


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


async def _main() -> None:
    await Site(Path.cwd()).run()


if __name__ == "__main__":
    fill_cache()
    uvloop.run(_main())
