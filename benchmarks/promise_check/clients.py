"""Operators, viewers and meters who all work at once. A public method is one turn of one of them.

A change carries `audit`, a pattern for its entry in `lowmere changes`, and `sets`, what it writes to each
part of the state, where None removes a key. A request that must be refused carries `forbidden`: the promise
that says so.
"""

import asyncio
import csv
import itertools
import json
import random
import shutil
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any
from zoneinfo import ZoneInfo

from benchmarks.driver.coop import ENGINEER
from benchmarks.promise_check.coop import PATIENCE_S, SOUTH, SOUTH_KW, Coop
from benchmarks.promise_check.reads import SHORT_READS, is_on_all_import, of_why
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import time_at
from tests.operations_check.record import Event
from tests.operations_check.values import may_have_worked
from tests.promise_check.plant import CHEAP_INTERVALS, CHEAP_PRICE, DEAR_PRICE, ENDING, REPEATING

ZONE = "Asia/Kathmandu"  # It is 5:45 from UTC, so a rate that kept to any other clock would show.
Turn = Callable[[str, random.Random], Awaitable[Any]]


async def repeat(turn: Turn, who: str, rng: random.Random, rest_s: float, stop: asyncio.Event) -> None:
    while not stop.is_set():
        await turn(who, rng)
        await _rest(rest_s * rng.uniform(0.5, 1.5), stop)


async def _rest(for_s: float, stop: asyncio.Event) -> None:
    resting = asyncio.create_task(stop.wait())
    await asyncio.wait([resting], timeout=for_s)
    resting.cancel()


class Clients:
    def __init__(self, coop: Coop) -> None:
        self._coop, self._editions, self._removed = coop, itertools.count(1), list[str]()
        self.calm = asyncio.Event()  # set once the faults have ended

    async def rest(self, for_s: float) -> None:
        await _rest(for_s, self.calm)

    def writers(self) -> list[tuple[Turn, float]]:
        """Each with its mean rest between turns, in seconds."""
        round_s = self._coop.round_s
        racing = [(self.log_in_and_out, 1), (self.cap_south, 1), (self.enrol_on_paper, 1)]
        frequent = [(self.change_share, 2), (self.change_settings, 3), (self.load_tariff, 6), (self.type, 2)]
        rare = [(self.add_meter, 15), (self.make_mistakes, 15), (self.spoil_a_backup, 20), (self.linger, 15)]
        rare += [(self.replace_a_roster, 2), (self.export_and_apply, 20)]
        return [*2 * racing, *frequent, *rare, (self.give_order, 8 * round_s), (self.cap_north, 10 * round_s)]

    async def prepare(self) -> None:
        await self.load_tariff(ENGINEER)
        await self._add_other_tariffs()
        for name in self._coop.meters:
            body = {"meter_id": name, "posts_to_api": True}
            added = await self._coop.insist(ENGINEER, "POST feeders/north/meters", body)
            self._coop.tokens[name] = added.answer["secret"]

    async def _add_other_tariffs(self) -> None:
        coop, first = self._coop, self._coop.first
        start, end = (
            f"{time_at(first + ahead).astimezone(ZoneInfo(ZONE)):%H:%M}" for ahead in (0, CHEAP_INTERVALS)
        )
        prices = {"import_price": DEAR_PRICE, "export_price": 0}
        terms = prices | {
            "timezone": ZONE,
            "rates": [{"start": start, "end": end, "import_price": CHEAP_PRICE}],
        }
        await coop.insist(ENGINEER, f"POST tariffs/{REPEATING}", terms, audit=f"tariff .*{REPEATING}")
        times = (time_at(first + ahead).isoformat() for ahead in range(-DAY, 20))
        rows = [prices | {"time": at, "tariff_id": ENDING} for at in times]
        await coop.insist(ENGINEER, "POST tariff", rows, audit=f"tariff .*{ENDING}")

    def unique(self, near: float, step: float = 1e-3) -> float:
        return float(f"{near + next(self._coop.numbers) % 9000 * step:g}")

    async def try_login(self, who: str, stem: str, role: str) -> str | None:
        name = f"{stem}-{next(self._coop.numbers)}"
        body = {"name": name, "role": role} | ({"feeders": ["south"]} if role == "network" else {})
        call = await self._coop.call(who, "POST operators", body, **_login(name, role))
        if call.status != 200:
            return None
        self._coop.tokens[name] = call.answer["token"]
        return name

    async def new_login(self, stem: str, role: str = "operator", who: str = ENGINEER) -> str:
        async with asyncio.timeout(PATIENCE_S):
            while not (name := await self.try_login(who, stem, role)):
                await asyncio.sleep(0.2)
        return name

    async def remove_login(self, who: str, name: str) -> None:
        fields = {"audit": f"login_removed {name} ", "sets": {"logins": {name: None}}}
        await self._coop.insist(who, f"DELETE operators/{name}", **fields)

    async def _at_every_replica(self, who: str, op: str, body: Any = None, **fields: Any) -> None:
        coop = self._coop
        await asyncio.gather(*(coop.call(who, op, body, via, **fields) for via in coop.replicas.values()))

    async def read(self, who: str, rng: random.Random) -> None:
        call = await self._coop.call(who, rng.choice([*SHORT_READS, *4 * ["status"], "GET /readyz"]))
        if listed := getattr(call, "rounds", None):
            await self.ask_why(who, rng.choice(listed)["round"])

    async def ask_why(self, who: str, round: int) -> None:
        coop, request = self._coop, f"GET feeders/north/rounds/{round}"
        if (why := await coop.call(who, request)).status == 200:
            coop.record("why", **of_why(why.answer))
            for branch in why.answer["branches"]:
                if (own := await coop.call(who, f"{request}?branch_id={branch['branch_id']}")).status == 200:
                    coop.record("why of a branch", **of_why(own.answer))

    async def watch(self, who: str, rng: random.Random) -> None:
        await self._coop.call(who, "status")

    async def post_reading(self, meter: str, rng: random.Random) -> None:
        coop = self._coop
        for via in rng.sample(list(coop.replicas.values()), len(coop.replicas))[:3]:
            if (kw := coop.reading_kw(meter)) is None:
                return
            body = {"kw": kw, "time": time.time()}
            call = await coop.call(
                meter, f"POST feeders/north/meters/{meter}/readings", body, via, reading_kw=body["kw"]
            )
            if call.status == 200:
                return

    async def log_in_and_out(self, who: str, rng: random.Random) -> None:
        name = await self.new_login("guest", role := rng.choice(["operator", "viewer"]), who)
        await self._at_every_replica(name, "status")
        if role == "viewer":
            await self._coop.call(name, "POST pause", {}, forbidden="OPS-6")
        await asyncio.sleep(rng.choice([0, 0, 3, 12]))
        await self.remove_login(who, name)
        self._removed.append(name)
        for old in name, rng.choice(self._removed[-20:]):
            await self._at_every_replica(old, rng.choice(["status", "logins"]))

    async def linger(self, who: str, rng: random.Random) -> None:
        """Send a change's headers, remove its login, and only then send its body."""
        slow, name = await self.new_login("slow", who=who), f"late-{next(self._coop.numbers)}"

        async def remove() -> None:
            await asyncio.sleep(0.5)
            await self.remove_login(who, slow)

        async def body() -> AsyncIterator[bytes]:
            await asyncio.shield(removal)
            yield json.dumps({"name": name, "role": "viewer"}).encode()

        removal = asyncio.create_task(remove())
        await self._coop.call(slow, "POST operators", body(), forbidden="OPS-6", **_login(name, "viewer"))
        await removal

    async def add_cap(self, who: str, feeder: str, kw: float) -> Event:
        fields = {"audit": f"cap {feeder} {kw:g} ", "sets": {f"caps {feeder}": {f"{kw:g}": True}}}
        return await self._coop.call(who, f"POST feeders/{feeder}/caps", {"cap_kw": kw}, **fields)

    async def cancel_caps(self, who: str, feeder: str) -> None:
        for cap in filter(is_on_all_import, await self._coop.look(part := f"caps {feeder}")):
            kw = f"{cap['cap_kw']:g}"
            fields = {"audit": f"cap_cancelled {feeder} {kw} ", "sets": {part: {kw: None}}}
            await self._coop.insist(who, f"DELETE feeders/{feeder}/caps/{cap['id']}", **fields)

    async def cap_south(self, who: str, rng: random.Random) -> None:
        await self.add_cap(who, "south", self.unique(200))
        await asyncio.sleep(rng.uniform(0, 2))
        await self.cancel_caps(who, "south")

    async def cap_north(self, who: str, rng: random.Random) -> None:
        await self.add_cap(who, "north", self.unique(0.8 * self._coop.cap_kw + 90, -1e-2))  # ever lower
        await asyncio.sleep(rng.uniform(1, 5) * self._coop.round_s)
        await self.cancel_caps(who, "north")

    async def enrol_on_paper(self, who: str, rng: random.Random) -> None:
        """Two such farms don't fit the feeder together."""
        coop, site = self._coop, f"paper-{next(self._coop.numbers)}"
        body = {"site_id": site, "feeder_id": "south", "share_kw": 75, "import_kw": 100, "efficiency": 0.9}
        body |= dict.fromkeys(["battery_kwh", "battery_kw", "wear_per_kwh"], 0)
        fields = {"audit": f"farm_added south/{site} ", "sets": {"shares south": {site: 75}}}
        if may_have_worked(await coop.call(who, "POST farms", body, **fields)):
            await self.revoke_on_paper(who, site)
            await asyncio.sleep(rng.random())
            sets = {"shares south": {site: None}, "revoked": {site: None}}
            await coop.insist(who, f"DELETE farms/{site}", audit=f"farm_removed {site} ", sets=sets)
        await self.set_share(who, "south", rng.choice(SOUTH), 61)

    async def revoke_on_paper(self, who: str, site: str) -> None:
        sets = {"revoked": {site: True}}
        await self._coop.call(who, f"POST farms/{site}/revoke", audit=f"revocation {site} ", sets=sets)

    async def set_share(self, who: str, feeder: str, site: str, near_kw: float, **fields: Any) -> None:
        kw = self.unique(near_kw)
        fields |= {"audit": f"farm_changed {site} {kw:g} ", "sets": {f"shares {feeder}": {site: kw}}}
        await self._coop.call(who, f"POST farms/{site}", {"share_kw": kw}, **fields)

    def _two_shares(self) -> tuple[dict[str, float], dict[str, Any]]:
        """New shares for two farms, and the fields of a change that sets both."""
        shares_kw = {site: self.unique(61) for site in SOUTH[:2]}
        audit = f"feeder south changed the rosters .* {shares_kw[SOUTH[0]]:g}"
        return shares_kw, {"audit": audit, "sets": {"shares south": shares_kw}}

    async def replace_a_roster(self, who: str, rng: random.Random) -> None:
        """As `apply` does. It must be refused if any of the others has changed that roster meanwhile."""
        coop, (shares_kw, fields) = self._coop, self._two_shares()
        if coop.outdated or (read := await coop.call(who, "GET rosters?after=north")).status != 200:
            return
        (stored,) = read.answer["rosters"]
        for site in stored["roster"]["sites"]:
            site["share_kw"] = shares_kw.get(site["site_id"], site["share_kw"])
        wanted = {"feeder_id": "south", "roster": stored["roster"], "replaces": stored["digest"]}
        await coop.call(who, "POST rosters", {"groups": [[wanted]]}, **fields)

    async def export_and_apply(self, who: str, rng: random.Random | None = None) -> Event | None:
        """While others change the rosters, the folder is nearly always out of date, and must undo nothing."""
        coop, (shares_kw, fields) = self._coop, self._two_shares()
        is_busy = rng is not None  # as one of the writers
        shutil.rmtree(folder := coop.folder / "rosters", ignore_errors=True)
        if coop.outdated or (await coop.command("export", folder, who=who)).code:
            return None
        rows = list(csv.DictReader((folder / "sites.csv").read_text().splitlines()))
        edited = [row | {"share_kw": shares_kw.get(row["site_id"], row["share_kw"])} for row in rows]
        coop.write_table("rosters/sites.csv", edited)
        return await coop.command("apply", folder, "--yes", who=who, may_be_refused=is_busy, **fields)

    async def change_share(self, who: str, rng: random.Random) -> None:
        await self.set_share(who, "north", rng.choice(self._coop.sites), rng.choice([55, 70, 100]))

    async def change_settings(self, who: str, rng: random.Random | None = None) -> None:
        call, kw, factor = self._coop.call, self.unique(SOUTH_KW), self.unique(1, 1e-5)
        await call(who, "POST feeders/south/nominal-cap", {"cap_kw": kw}, **_nominal(kw))
        fields = {"audit": f"feeder south .*export cap of {kw:g} ", "sets": {"export": {"kw": kw}}}
        await call(who, "POST feeders/south/export-cap?insist=true", {"export_cap_kw": kw}, **fields)
        fields = {"audit": f"feeder north .* {factor:g}$", "sets": {"safety": {"factor": factor}}}
        await call(who, "POST feeders/north/check-settings", {"safety": factor}, **fields)

    async def type(self, who: str, rng: random.Random) -> None:
        """The commands themselves, which must find a replica that answers."""
        kw = self.unique(SOUTH_KW)
        await self._coop.command("feeders", "set-cap", "south", kw, who=who, **_nominal(kw))
        await self._coop.command(*rng.choice(["changes", "rounds north", "farms list"]).split(), who=who)

    def _new_tariff(self) -> tuple[int, list[dict[str, Any]]]:
        """Power is cheap for two hours. The edition is in each price's last digits, and in the length."""
        edition, first = next(self._editions), self._coop.first
        return edition, [
            {
                "time": time_at(first + ahead).isoformat(),
                "import_price": (0.1 if 0 <= ahead < CHEAP_INTERVALS else 0.4) + edition / 1e5,
                "export_price": edition / 1e5,
            }
            for ahead in range(-DAY, 3 * DAY + edition)
        ]

    async def load_tariff(self, who: str, rng: random.Random | None = None) -> None:
        edition, rows = self._new_tariff()
        fields = {"audit": rf"tariff .*\b{len(rows)}\b", "sets": {"tariff": {"editions": [edition]}}}
        await self._coop.call(who, "POST tariff", rows, **fields)

    async def give_order(self, who: str, rng: random.Random) -> None:
        coop, north = self._coop, {"feeder_id": "north"}
        if (order := rng.choice(["pause", "to_share", "go_back"])) == "go_back":
            old = rng.choice([each for each in await coop.look("all rounds") if each["parameters"]])
            fields = {"audit": "go_back ", "parameters": old["parameters"]}
            await coop.insist(who, "POST feeders/north/go-back", {"version": old["round"]}, **fields)
            await coop.look("rounds")
            return
        sets = {"orders": {"paused" if order == "pause" else order: True}}
        await coop.insist(who, f"POST {order.replace('_', '-')}", north, audit=f"{order} ", sets=sets)
        await coop.look("rounds")  # which shows the last round that can have been decided before the order
        await asyncio.sleep(rng.uniform(1, 5) * coop.round_s)
        sets = {"orders": {"paused": None, "to_share": None}}
        await coop.insist(who, "POST resume", north, audit="resume ", sets=sets)

    async def add_meter(self, who: str, rng: random.Random) -> None:
        coop, name = self._coop, f"meter-{next(self._coop.numbers)}"
        body, path = {"meter_id": name, "posts_to_api": True}, f"POST feeders/south/meters/{name}"
        fields = {"audit": rf".*added meter {name}\b", "sets": {"meters": {name: "api"}}}
        if (added := await coop.call(who, "POST feeders/south/meters", body, **fields)).status != 200:
            return
        coop.tokens[name] = added.answer["secret"]
        await coop.call(name, "GET status", forbidden="ENR-6")
        await self._at_every_replica(name, f"{path}/readings", {"kw": 90, "time": time.time()})
        fields = {"audit": rf".*revoked meter {name}\b", "sets": {"meters": {name: "revoked"}}}
        await coop.insist(who, f"{path}/revoke", **fields)
        await asyncio.sleep(2)
        reading = {"kw": 90, "time": time.time()}
        await self._at_every_replica(name, f"{path}/readings", reading, forbidden="ENR-6")

    async def make_mistakes(self, who: str, rng: random.Random) -> None:
        coop, (_, rows) = self._coop, self._new_tariff()
        await self.set_share(who, "north", rng.choice(coop.sites), 0.9 * coop.cap_kw, forbidden="ENR-1")
        per_mwh = [row | {"import_price": 1000 * row["import_price"]} for row in rows]
        far = rows[-1] | {"time": time_at(coop.first + 9 * DAY).isoformat()}
        spoilt = rng.choice([per_mwh, rows[:-2] + per_mwh[-2:], [*rows, far]])
        await coop.call(who, "POST tariff", spoilt, forbidden="OPS-8")
        private = rng.choice(["status", "changes", "backup", "/metrics"])
        await coop.call("stranger", f"GET {private}", forbidden="SEC-1")

    async def spoil_a_backup(self, who: str, rng: random.Random) -> None:
        coop = self._coop
        if (await coop.command("backup", "sample.backup")).code:
            return
        data = bytearray((coop.folder / "sample.backup").read_bytes())
        secrets = coop.tokens | {"a key": "PRIVATE KEY"}
        coop.record("backup", leaked=[name for name, secret in secrets.items() if secret.encode() in data])
        if rng.random() < 0.5:
            data[rng.randrange(len(data))] ^= 1
        else:
            del data[-rng.randint(1, 99) :]
        await coop.call(who, "POST restore", bytes(data), forbidden="BAK-2")


def _login(name: str, role: str) -> dict[str, Any]:
    return {"audit": f"login {name} ", "sets": {"logins": {name: role}}}


def _nominal(kw: float) -> dict[str, Any]:
    return {"audit": f"nominal_cap south {kw:g} ", "sets": {"nominal": {"kw": kw}}}
