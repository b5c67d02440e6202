"""Operators who all work at once, each under a login of their own. A method is one turn of one of them.

`audit` is the kind, target and value that the audit log must have for a call.
`sets` is what it writes, as key and value.
"""

import asyncio
import itertools
import math
import random
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from msgspec import to_builtins
from msgspec.structs import replace

from benchmarks.driver.coop import ENGINEER
from benchmarks.operations_check.deployment import BATTERY, SHARE_KW, Deployment
from benchmarks.operations_check.farms import Farms
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import time_at
from lowmere.core.protocol.joining import Token
from lowmere.errors import Unavailable, UserError
from lowmere.farm.joining import join
from lowmere.operator.revoked_keys import known_replicas
from lowmere.provision.operator import Inviter
from lowmere.runtime.clock import INTERVAL_S
from tests.operations_check.farm_claims import PROMPT_S
from tests.operations_check.record import FEEDER, UNKNOWN, Event

AT = f"feeders/{FEEDER}"
RACED_FARMS = 6  # whose shares are changed
MARKED_INTERVALS = 8
READS = {
    "farms": f"farms?feeder_id={FEEDER}",
    "caps": f"{AT}/caps",
    "tariff": "tariff",
    "operators": "operators",
    "rounds": f"{AT}/rounds?limit=720",
    "changes": "changes?limit=100000",
}


class Workload:
    def __init__(self, coop: Deployment, farms: Farms, marked: int, seed: int) -> None:
        self._coop, self._farms, self._marked, self._seed = coop, farms, marked, seed
        self._numbers = itertools.count(1)  # make every value that is written unlike any other
        self._turns = {
            "orders": self._order,
            "plans": self._plan,
            "logins": self._login,
            "reader": self._read,
        }
        self._turns |= {f"shares-{number}": self._share for number in range(3)}
        self._turns |= {f"enrols-{number}": self._enrol for number in range(2)}
        self._decks: dict[str, list[str]] = {}

    def folder_of(self, farm: str) -> Path:
        return self._coop.folder / "farms" / farm

    async def prepare(self) -> None:
        coop, now = self._coop, int(time.time() // INTERVAL_S)
        for who in self._turns:
            await self._add_login(ENGINEER, who, "operator")
        prices = [
            _price(i, 0.25 + 0.15 * math.sin(i * 2 * math.pi / DAY)) for i in range(now - DAY, now + 2 * DAY)
        ]
        await coop.insist(ENGINEER, "POST tariff", prices, op="load", audit=["tariff"])
        await self._load_price(ENGINEER)
        await coop.insist(
            ENGINEER,
            "POST feeders",
            {"feeder_id": "south", "cap_kw": 99},
            op="feeder",
            audit=["feeder", "south"],
        )
        tokens, gate = await self._invite(ENGINEER, coop.sites), asyncio.Semaphore(6)

        async def enrol(site: str) -> None:
            async with gate:
                call = await self._join(site, site, tokens[site])
            assert call.status == 200, call
            self._farms.boot(self.folder_of(site))

        await asyncio.gather(*map(enrol, coop.sites))

    async def run(self, stop: asyncio.Event) -> None:
        async def work(who: str) -> None:
            rng = random.Random(f"{self._seed} {self._coop.recovery_epoch} {who}")
            while not stop.is_set():
                await self._turns[who](who, rng)

        async with asyncio.TaskGroup() as tasks:
            for who in self._turns:
                tasks.create_task(work(who))

    async def read_all(self, **fields: Any) -> None:
        for op, path in READS.items():
            await self._coop.insist(ENGINEER, f"GET {path}", op=op, **fields)

    async def lower_the_cap_past_a_temporary_one(self) -> None:
        usual_kw = self._coop.cap_kw
        await self._set_cap(ENGINEER, usual_kw + 500)
        await self._add_cap(ENGINEER, usual_kw + 400, start=None)
        await self._set_cap(ENGINEER, usual_kw)
        await self._rounds(2)
        await self._cancel_caps(ENGINEER)

    async def order_after_a_restore(self) -> None:
        """While the farms know of later rounds than the store does, if rounds are long enough."""
        await self._go_back(ENGINEER, min, pause=False)
        await asyncio.sleep(PROMPT_S)
        await self._give(ENGINEER, "to-share")
        await self._rounds(3)
        await self.resume(ENGINEER)
        await self._rounds(1)

    async def resume(self, who: str) -> None:
        await self._coop.insist(
            who, "POST resume", {"feeder_id": FEEDER}, op="resume", audit=["resume", FEEDER]
        )

    async def _rounds(self, count: float) -> None:
        await asyncio.sleep(count * self._coop.round_s)

    def _deal(self, who: str, rng: random.Random, *cards: str) -> str:
        """At random, but none twice before all have come."""
        self._decks[who] = self._decks.get(who) or rng.sample(cards, len(cards))
        return self._decks[who].pop()

    async def _read(self, who: str, rng: random.Random) -> None:
        op = rng.choice(["farms", "farms", *READS])
        await self._coop.call(who, f"GET {READS[op]}", op=op)
        await self._rounds(0.04)

    async def _order(self, who: str, rng: random.Random) -> None:
        await self._rounds(rng.uniform(1, 2))
        op = self._deal(who, rng, "pause", "to-share", "go-back")
        if op == "go-back":
            await self._go_back(who, rng.choice, pause=rng.random() < 0.5)
        else:
            await self._give(who, op)
        await self._rounds(rng.uniform(2.5, 3.5))
        await self.resume(who)

    async def _give(self, who: str, order: str) -> None:
        audit = [order.replace("-", "_"), FEEDER]
        await self._coop.insist(who, f"POST {order}", {"feeder_id": FEEDER}, op=order, audit=audit)

    async def _go_back(self, who: str, choose: Callable[[list[int]], int], pause: bool) -> None:
        rounds = (await self._coop.insist(who, f"GET {READS['rounds']}", op="rounds")).answer
        version = choose([each["version"] for each in rounds if each["version"]] or [0])
        body = {"version": version, "pause": pause}
        await self._coop.insist(
            who, f"POST {AT}/go-back", body, op="go-back", audit=["go_back", FEEDER, version]
        )

    async def _share(self, who: str, rng: random.Random) -> None:
        coop, mark = self._coop, next(self._numbers) % 1000 / 1000
        if rng.random() < 0.1:
            await self._set_cap(who, coop.cap_kw + rng.randrange(-8, 8))
        else:
            site = rng.choice(coop.sites[:RACED_FARMS])
            kw = round(SHARE_KW + rng.randrange(-15, 25) + mark, 3)
            fields = {"audit": ["farm_changed", site, kw], "sets": {f"share/{site}": kw}}
            await coop.call(who, f"POST farms/{site}", {"share_kw": kw}, op="share", **fields)
        await self._rounds(rng.uniform(0, 0.1))

    async def _set_cap(self, who: str, kw: float) -> None:
        fields = {"audit": ["nominal_cap", FEEDER, kw], "sets": {"cap": kw}}
        await self._coop.call(who, f"POST {AT}/nominal-cap", {"cap_kw": kw}, op="set-cap", **fields)

    async def _add_cap(self, who: str, kw: float, start: str | None) -> None:
        fields = {"audit": ["cap", FEEDER, kw], "sets": {f"temporary/{float(kw)}": True}}
        await self._coop.call(who, f"POST {AT}/caps", {"cap_kw": kw, "start": start}, op="add-cap", **fields)

    async def _cancel_caps(self, who: str) -> None:
        for cap in (await self._coop.insist(who, f"GET {AT}/caps", op="caps")).answer:
            kw = cap["cap_kw"]
            fields = {"audit": ["cap_cancelled", FEEDER, kw], "sets": {f"temporary/{kw}": None}}
            await self._coop.insist(who, f"DELETE {AT}/caps/{cap['id']}", op="cancel-cap", **fields)

    async def _plan(self, who: str, rng: random.Random) -> None:
        """Caps and prices, and sometimes a restore of the running cluster, which must lose neither cap."""
        coop, kw = self._coop, round(self._coop.cap_kw * 0.9) - next(self._numbers) % 1000 / 4
        card = self._deal(who, rng, "now", "later", "restore")
        later, backup = time_at(self._marked).isoformat(), None
        if card == "restore":
            await self._add_cap(who, kw - 1 / 8, later)
            backup = await coop.insist(who, "GET backup", op="backup")
            await self._cancel_caps(who)
        await self._add_cap(who, kw, None if card == "now" else later)
        await self._load_price(who)
        await self._rounds(rng.uniform(2, 3))
        if backup and backup.status == 200:
            await coop.insist(
                who,
                "POST restore",
                backup.answer,
                op="restore",
                audit=["restore"],
                taken=[backup.start, backup.t],
            )
            await self._rounds(2)
        await self._cancel_caps(who)
        await self._rounds(rng.uniform(2, 3))

    async def _load_price(self, who: str) -> None:
        price = round(0.2 + next(self._numbers) / 1e5, 5)
        # A day apart too, since the store keeps each day's prices under a key of their own.
        intervals = [*range(self._marked, self._marked + MARKED_INTERVALS), self._marked + DAY]
        body = [_price(interval, price) for interval in intervals]
        await self._coop.insist(
            who, "POST tariff?allow_gaps=true", body, op="load", audit=["tariff"], sets={"price": price}
        )

    async def _login(self, who: str, rng: random.Random) -> None:
        coop, name, role = self._coop, f"guest-{next(self._numbers)}", rng.choice(["operator", "viewer"])
        has_token = await self._add_login(who, name, role)
        # This changes nothing, and is answered with 404 only after the login has passed.
        probe = partial(coop.call, name, "POST pause", {"feeder_id": "nowhere"}, op="probe")
        await asyncio.gather(*(probe() for _ in range(3 * has_token)))
        fields = {"audit": ["login_removed", name], "sets": {f"login/{name}": None}}
        await coop.insist(who, f"DELETE operators/{name}", op="remove-login", **fields)
        await asyncio.gather(*(probe() for _ in range(3 * has_token)))
        await self._rounds(0.3)

    async def _add_login(self, who: str, name: str, role: str) -> bool:
        fields = {"audit": ["login", name], "sets": {f"login/{name}": role}}
        call = await self._coop.insist(
            who, "POST operators", {"name": name, "role": role}, op="add-login", **fields
        )
        if call.status == 200:
            self._coop.tokens[name] = call.answer["token"]
        return call.status == 200

    async def _enrol(self, who: str, rng: random.Random) -> None:
        """A farm's whole life. It stays running afterwards, and so keeps trying to get back in."""
        coop, site = self._coop, f"new-{next(self._numbers)}"
        added, _ = await asyncio.gather(self._add_farm(who, site, FEEDER), self._add_farm(who, site, "south"))
        if added.status != 200:
            await self._remove(who, site)
            return
        replaced, token = (await self._invite(who, [site]))[site], (await self._invite(who, [site]))[site]
        await asyncio.gather(
            self._join(site, f"{site}-stale", replaced, dead=True), self._race(site, "a", token)
        )
        await self._rounds(rng.uniform(1.5, 2.5))
        ending = self._deal(who, rng, "revoke", "rejoin", "remove")
        if ending == "revoke":
            token = (await self._invite(who, [site]))[site]
            await coop.insist(
                who, f"POST farms/{site}/revoke", op="revoke", audit=["revocation", site], site=site
            )
            await self._join(site, f"{site}-late", token, dead=True)
        elif ending == "rejoin":
            await self._race(site, "b", (await self._invite(who, [site]))[site])
        await self._rounds(2 * (ending != "remove"))
        await self._remove(who, site)

    async def _add_farm(self, who: str, site: str, feeder: str) -> Event:
        body = {"site_id": site, "feeder_id": feeder, "share_kw": 0, **BATTERY}
        fields = {"audit": ["farm_added", f"{feeder}/{site}"], "site": site}
        sets = {f"share/{site}": 0} if feeder == FEEDER else {}
        await asyncio.sleep(0 if sets else 0.01)  # It is a race still, but the farm mostly has a life.
        return await self._coop.call(who, "POST farms", body, op="add-farm", sets=sets, **fields)

    async def _remove(self, who: str, site: str) -> None:
        fields = {"audit": ["farm_removed", site], "site": site, "sets": {f"share/{site}": None}}
        await self._coop.insist(who, f"DELETE farms/{site}", op="remove-farm", **fields)

    async def _invite(self, who: str, sites: list[str]) -> dict[str, str]:
        office, operator = self._coop.office, self._coop.operator()
        inviter = Inviter(office / "keys", operator, known_replicas(office / "operator.toml", operator))
        tokens, keys = inviter.invite(FEEDER, sites, 0.0, self._coop.round_s)
        body = to_builtins({"enrolment_key": inviter.public_key, "keys": keys, "life_s": 3600})
        audit = ["invitation", sites[0] if len(sites) == 1 else ""]
        await self._coop.insist(who, f"POST {AT}/invitations", body, op="invite", audit=audit)
        return tokens

    async def _race(self, site: str, label: str, token: str) -> None:
        joins = (self._join(site, f"{site}-{label}{turn}", token, turn) for turn in range(3))
        for call in await asyncio.gather(*joins):
            if call.status == 200:
                self._farms.boot(self.folder_of(call.farm))

    async def _join(self, site: str, farm: str, text: str, turn: int = 0, dead: bool = False) -> Event:
        """`turn` says which replica is asked first."""
        token, start, status, error = Token.parse(text), time.time(), 200, ""
        token = replace(token, urls=token.urls[turn:] + token.urls[:turn])
        try:
            await asyncio.to_thread(join, token.text(), self.folder_of(farm))
        except (Unavailable, UserError) as failure:
            status, error = UNKNOWN if isinstance(failure, Unavailable) else 409, str(failure)
        fields = {"site": site, "farm": farm, "token": hash(text), "dead": dead, "audit": ["join", site]}
        return self._coop.note(f"farm {site}", "join", start, status, {"error": error}, **fields)


def _price(interval: int, price: float) -> dict[str, Any]:
    return {"time": time_at(interval).isoformat(), "import_price": price, "export_price": 0.05}
