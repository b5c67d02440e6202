"""A whole run: found a co-op, load it while its nodes fail, let it heal, and then end with a disaster."""

import asyncio
import contextlib
import csv
import math
import random
import time
import tomllib
import traceback
from argparse import Namespace
from typing import Any

from benchmarks.driver.coop import ENGINEER
from benchmarks.promise_check.clients import Clients, Turn, repeat
from benchmarks.promise_check.coop import PATIENCE_S, SOUTH, Coop
from benchmarks.promise_check.faults import Faults, noted
from benchmarks.promise_check.field import FieldFaults
from benchmarks.promise_check.links import LinkFaults
from benchmarks.promise_check.network_operator import NetworkOperator
from benchmarks.promise_check.reads import READS, SHORT_READS
from lowmere.core.grid.time import INTERVAL_S
from lowmere.farm.status import ask
from tests.promise_check.plant import IMPORT_KW

BREACH_S = 840


class Run:
    def __init__(self, options: Namespace, stack: contextlib.AsyncExitStack) -> None:
        self._options, self._coop = options, Coop(options, stack)
        self._clients = Clients(self._coop)
        self._faults = Faults(self._coop, self._clients, options.seed)
        self._faults.stops_when_ready = options.stop_when_ready
        self._tasks, self._calm, self._over = asyncio.TaskGroup(), self._clients.calm, asyncio.Event()

    async def run(self) -> None:
        await self._coop.found(self._options.replicas, self._options.workers)
        await self._clients.prepare()
        await self._coop.enrol()
        try:
            async with self._tasks:
                await self._storm()
                await self._read_everything()
                await self._explain_every_round()
                await self._prove_the_month()
                await self._misspell_a_config()
                await self._coop.look("all rounds")  # so that none is missing only because nobody read it
                self._coop.record("disaster")
                if self._options.ending == "theft":
                    await self._end_with_a_theft()
                elif self._options.ending not in (None, "breach"):
                    await self._end_with(self._options.ending)
                await self._overload()
                self._over.set()
        except* TimeoutError as errors:
            self._coop.record("gave up", why="".join(traceback.format_exception(errors.exceptions[0]))[-900:])
            await self._read_everything()
        finally:
            await self._coop.close()

    def _start(self, turn: Turn, who: str, rest_s: float, until: asyncio.Event) -> asyncio.Task:
        rng = random.Random(f"{self._options.seed} {who}")
        return self._tasks.create_task(repeat(turn, who, rng, rest_s, until))

    async def _storm(self) -> None:
        coop, clients = self._coop, self._clients
        for meter in coop.meters:
            self._start(clients.post_reading, meter, 1, self._over)
        for _ in range(4):
            self._start(clients.read, await clients.new_login("viewer", "viewer"), 0.1, self._over)
            self._start(clients.watch, await clients.new_login("watcher"), 2, self._over)
        writers = clients.writers() + NetworkOperator(coop, clients).writers()
        logins = [await clients.new_login("writer") for _ in writers]
        busy = [
            self._start(FieldFaults(coop, self._options.farm_faults).strike, "field", 5, self._calm),
            self._start(LinkFaults(coop, self._options.link_faults).strike, "links", 40, self._calm),
        ]
        for who, (turn, rest_s) in zip(logins, writers, strict=True):
            busy.append(self._start(turn, who, rest_s, self._calm))
        await self._faults.run(self._options.faults, self._options.minutes and 60 * self._options.minutes)
        self._calm.set()
        await asyncio.wait(busy)
        await clients.export_and_apply(logins[0])
        await asyncio.sleep(18 + 2 * coop.round_s)
        coop.record("healed")

    async def _read_everything(self) -> None:
        for via in self._faults.all:
            await asyncio.gather(*(self._coop.call(ENGINEER, read, via=via, is_last=True) for read in READS))

    async def _explain_every_round(self) -> None:
        listed = await self._coop.look("all rounds")
        for each in listed:
            await self._clients.ask_why(ENGINEER, each["round"])
        self._coop.record("explained", first=listed[-1]["round"], last=listed[0]["round"])

    async def _prove_the_month(self) -> None:
        """There is no proof until a quarter-hour of the run has ended."""
        coop, path, month = self._coop, self._coop.folder / "proof.csv", time.strftime("%Y-%m", time.gmtime())
        made = await coop.command("proof", "north", month, "--out", path, "--timezone", "UTC", "--json")
        if made.code:
            coop.record("proof", start=made.start, rows=[])
            return
        check, table = ["check-proof", path, "--key", made.answer["key"]], path.read_bytes()
        rows = list(csv.DictReader(table.decode().splitlines()))
        coop.record("proof", start=made.start, rows=[] if (await coop.command(*check)).code else rows)
        path.write_bytes(table.replace(b"north", b"south", 1))
        await coop.command(*check, forbidden="MON-7")

    async def _misspell_a_config(self) -> None:
        sound = self._faults.all[0].config
        (path := sound.with_stem("misspelt")).write_text(f"wrokers = 1\n{sound.read_text()}")
        await self._coop.command("replica", path, bad_key="wrokers")

    async def _state(self) -> dict[str, Any]:
        calls = [await self._coop.insist(ENGINEER, read) for read in SHORT_READS]
        return {part: state for call in calls for part, state in getattr(call, "shows", {}).items()}

    async def _end_with(self, how: str) -> None:
        coop, clients = self._coop, self._clients
        login = await clients.new_login("leaver")
        await clients.add_cap(ENGINEER, "south", 250)
        backed_up = await self._state()
        await coop.must("backup", "last.backup")
        await clients.cancel_caps(ENGINEER, "south")
        await clients.add_cap(ENGINEER, "south", 260)
        await clients.remove_login(ENGINEER, login)
        await clients.load_tariff(ENGINEER)
        await clients.change_settings(ENGINEER)
        await clients.set_share(ENGINEER, "south", SOUTH[0], 50)
        await clients.revoke_on_paper(ENGINEER, SOUTH[1])
        await coop.insist(ENGINEER, "POST farms/f02", {"share_kw": 40})
        coop.record("lowered", farm="f02", kw=40)
        await asyncio.sleep(3 * coop.round_s)
        latest = await self._state()
        with noted(coop, how, self._faults.all):
            await self._lose_and_mend(how)
            await coop.settle()
            found, is_resumed = await self._state(), await self._do_farms_get_a_new_version()
        coop.record("mended", how=how, backed_up=backed_up, latest=latest, found=found, is_resumed=is_resumed)

    async def _end_with_a_theft(self) -> None:
        """The stolen replica runs on. A change is made between the review and the first confirmation."""
        coop, stolen = self._coop, self._faults.all[-1]
        with noted(coop, "theft", self._faults.all):
            await coop.must("replicas", "remove", stolen.name, "--stolen")
            start = time.time()
            del coop.replicas[stolen.name]
            await coop.settle()
            await asyncio.sleep(30)
            digest = (await coop.must("replicas", "confirm", "--json"))["digest"]
            await coop.must("caps", "add", "south", 250)
            stale = await coop.command("replicas", "confirm", "--digest", digest)
            digest = (await coop.must("replicas", "confirm", "--json"))["digest"]
            coop.record("theft", start=start, stale_digest_code=stale.code)
            await coop.must("replicas", "confirm", "--digest", digest)
            coop.tokens[ENGINEER] = tomllib.loads((coop.office / "operator.toml").read_text())["token"]
            await stolen.power_off()
            is_resumed = await self._do_farms_get_a_new_version()
        coop.record("mended", how="theft", is_resumed=is_resumed)

    async def _overload(self) -> None:
        """The batteries stall and the load passes the caps. Once that is an alarm, the owner is killed."""
        coop, start, alarmed_s, later = self._coop, time.time(), None, []
        alarm, due_s = "over_cap", start + 60
        if self._options.ending == "breach":  # at the end of the first quarter-hour that has enough of it
            alarm, due_s = "cap_breached", math.ceil((start + BREACH_S) / INTERVAL_S) * INTERVAL_S

        async def alarms() -> list[str] | None:
            await asyncio.sleep(1)
            call = await coop.call(ENGINEER, "status")
            return call.alarms if hasattr(call, "live") else None

        with noted(coop, "overload", [*self._faults.all, *coop.farms.values()]):
            for farm in coop.farms.values():
                (farm.folder / "stalled").touch()
            coop.set_demand(IMPORT_KW - 1)
            while not alarmed_s and time.time() < due_s + 40:
                alarmed_s = time.time() if alarm in (await alarms() or ()) else None
            if alarmed_s and len(coop.replicas) > 2:
                await coop.kill(coop.replicas.pop(coop.owner))
                later = [found for _ in range(20) if (found := await alarms()) is not None]
        coop.record("overload", start=start, alarm=alarm, due_s=due_s, alarmed_s=alarmed_s, later=later)

    async def _lose_and_mend(self, how: str) -> None:
        replicas = self._faults.all
        config = replicas[0].config
        lost, words = {
            "restore": ([], ["restore", "last.backup"]),
            "recover": (replicas[len(replicas) // 2 :], ["recover", config]),
            "rebuild": (replicas, ["restore", "last.backup", "--replica", config]),
        }[how]
        if lost:
            await self._faults.bounce(lost, "empty")
            await asyncio.sleep(10)
        await self._coop.must(*words, "--yes")

    async def _do_farms_get_a_new_version(self) -> bool:
        def versions() -> list[int]:
            statuses = (ask(farm.folder / "data") for farm in self._coop.farms.values())
            return [(status and status.version) or 0 for status in statuses]

        newest, until_s = max(await asyncio.to_thread(versions)), time.time() + PATIENCE_S
        while min(await asyncio.to_thread(versions)) <= newest:
            if time.time() > until_s:
                return False
            await asyncio.sleep(2)
        return True
