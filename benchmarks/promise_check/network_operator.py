"""Limits on branches, sites and export, by hand and by OpenADR 3, and logins that have only one feeder.

Each limit is recorded as a `limit`, from when it was known to be stored until its end was asked for.
"""

import asyncio
import itertools
import random
import time
from datetime import UTC, datetime
from typing import Any, NamedTuple

from benchmarks.promise_check.clients import Clients, Turn
from benchmarks.promise_check.coop import EXPORT_CAP_KW, PATIENCE_S, Coop
from lowmere.core.grid.time import CAP_STEP_S
from tests.operations_check.values import may_have_worked
from tests.promise_check.plant import CAP_KW_A_FARM, DEMAND_KW

HELD_S = 120


class Target(NamedTuple):
    direction: str
    near_kw: float
    branch_id: str = ""
    site_id: str = ""


class NetworkOperator:
    def __init__(self, coop: Coop, clients: Clients) -> None:
        self._coop, self._clients = coop, clients
        targets = [Target("import", DEMAND_KW - 5, site_id=site) for site in ("f01", "f08")]
        for name, farms in coop.branches.items():
            is_sunny = farms[0] in coop.sunny
            a_farm_kw = 20 if is_sunny else 0.8 * CAP_KW_A_FARM
            targets.append(Target("export" if is_sunny else "import", a_farm_kw * len(farms), name))
        if coop.sunny:
            targets += [Target("export", 10, site_id=coop.sunny[0]), Target("export", 0.7 * EXPORT_CAP_KW)]
        self._targets = itertools.cycle(random.Random(coop.first).sample(targets, len(targets)))

    def writers(self) -> list[tuple[Turn, float]]:
        """Each with its mean rest between turns, in seconds."""
        return [(self.limit_now, 20), (self.limit_later, 20), (self.send_event, 20), (self.log_in, 5)]

    def _record(self, target: Target, kw: float, stored_s: float, start: float = 0, **fields: Any) -> None:
        self._coop.record("limit", **target._asdict(), kw=kw, stored_s=stored_s, start=start, **fields)

    async def limit_now(self, who: str, rng: random.Random, start_s: float = 0) -> None:
        coop, target = self._coop, next(self._targets)
        if coop.outdated:
            return
        kw = self._clients.unique(target.near_kw)
        body = {"cap_kw": kw, "start": _text(start_s) if start_s else None} | target._asdict()
        del body["near_kw"]
        fields = {"audit": rf"cap north\S* {kw:g} ", "sets": {"limits north": {f"{kw:g}": True}}}
        call = await coop.call(who, "POST feeders/north/caps/load", [body], **fields)
        if call.status == 200:
            await self._clients.rest(max(start_s - time.time(), 0) + HELD_S)
            self._record(target, kw, call.t, start_s)
        for cap in await coop.look("caps north") if may_have_worked(call) else ():
            if cap["cap_kw"] == kw:
                fields = {
                    "audit": rf"cap_cancelled north\S* {kw:g} ",
                    "sets": {"limits north": {f"{kw:g}": None}},
                }
                await coop.insist(who, f"DELETE feeders/north/caps/{cap['id']}", **fields)

    async def limit_later(self, who: str, rng: random.Random) -> None:
        await self.limit_now(who, rng, ((time.time() + 30) // CAP_STEP_S + 1) * CAP_STEP_S)

    async def send_event(self, who: str, rng: random.Random) -> None:
        """For a while the server is then away, which must leave the limit in force."""
        coop, server, target = self._coop, self._coop.openadr, next(self._targets)
        if coop.outdated:
            return
        kw, name = self._clients.unique(target.near_kw), f"event-{next(coop.numbers)}"
        kind, now = f"{target.direction.upper()}_CAPACITY_LIMIT", _text(time.time())
        server.events[name] = {
            "id": name,
            "createdDateTime": now,
            "targets": [target.site_id or target.branch_id or "north"],
            "payloadDescriptors": [{"payloadType": kind, "units": "KW"}],
            "intervalPeriod": {"start": now, "duration": "PT1H"},
            "intervals": [{"id": 0, "payloads": [{"type": kind, "values": [kw]}]}],
        }
        stored_s = await self._await_listing(name, [kw])
        await self._clients.rest(HELD_S / 2)
        server.is_down, down_s = True, time.time()
        await self._clients.rest(HELD_S / 2)
        server.is_down = False
        coop.record("server away", start=down_s)
        self._record(target, kw, stored_s, event=name)
        del server.events[name]
        await self._await_listing(name, [])

    async def _await_listing(self, event: str, caps_kw: list[float]) -> float:
        start = time.time()
        while time.time() < start + PATIENCE_S:
            listed = [
                each["cap_kw"] for each in await self._coop.look("caps north") if each["event_id"] == event
            ]
            if listed == caps_kw:
                break
            await asyncio.sleep(1)
        return self._coop.record("event followed", event=event, start=start, is_right=listed == caps_kw).t

    async def log_in(self, who: str, rng: random.Random) -> None:
        coop, clients = self._coop, self._clients
        if coop.outdated:
            return
        name = await clients.new_login("network", "network", who)
        await clients.add_cap(name, "south", clients.unique(200))
        own = await coop.call(name, "caps south")
        coop.record("own feeder", status=own.status)
        for read in "status", "changes", "operators", "farms?feeder_id=south", "feeders/north/caps", "backup":
            await coop.call(name, f"GET {read}", forbidden="OPS-6")
        await coop.call(name, "POST feeders/north/caps", {"cap_kw": 0.9 * coop.cap_kw}, forbidden="OPS-6")
        await coop.call(name, "POST feeders/south/nominal-cap", {"cap_kw": 400}, forbidden="OPS-6")
        await coop.call(name, "POST pause", {"feeder_id": "south"}, forbidden="OPS-6")
        await clients.remove_login(who, name)
        await coop.call(name, "GET feeders/south/caps", forbidden="OPS-6")


def _text(time_s: float) -> str:
    return datetime.fromtimestamp(time_s, UTC).isoformat()
