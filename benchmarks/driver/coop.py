"""A co-op that is founded with the public commands, and the recorded ways in which its operators reach it."""

import asyncio
import contextlib
import csv
import json
import os
import random
import shutil
import time
import tomllib
from pathlib import Path
from typing import Any, NamedTuple

import aiohttp

from benchmarks.driver.api import Api
from benchmarks.driver.machines import REPLICA, Machine
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.lab.cluster.processes import LOWMERE
from tests.operations_check.record import UNKNOWN, UNSENT, Event, Recorder

ENGINEER = "engineer"


class Patience(NamedTuple):
    """What a workload's operators put up with."""

    request: aiohttp.ClientTimeout
    repeat_s: float  # for which a request or a command is repeated
    settle_s: int
    repeated: tuple[int, ...] = ()  # refusals that are no answer


class Coop:
    """A workload writes feeders.csv and sites.csv in `folder`, and says what to `keep` of each answer."""

    first_program = LOWMERE  # that founds it
    more_config = ""  # for each replica

    def __init__(
        self, folder: Path, round_s: int, patience: Patience, stack: contextlib.AsyncExitStack
    ) -> None:
        self.folder, self.office, self.round_s = folder, folder / "coop", round_s
        self.record = Recorder(folder / "operators.jsonl")
        self.replicas: dict[str, Machine] = {}
        self.tokens: dict[str, str] = {}
        self._patience, self._stack = patience, stack

    def new_replica(self, name: str) -> Machine:
        """A machine for a replica, with no folder yet."""
        port = self._stack.enter_context(claim_ports())
        return Machine(name, self.folder / f"{name}-{port}", REPLICA, LOOPBACK, port)

    def keep(self, op: str, status: int, answer: Any, body: Any = None) -> dict[str, Any]:
        """The fields that the record keeps of a call."""
        raise NotImplementedError

    def write_table(self, name: str, rows: list[dict[str, Any]]) -> None:
        with (self.folder / name).open("w") as file:
            (writer := csv.DictWriter(file, rows[0])).writeheader()
            writer.writerows(rows)

    async def found(self, replicas: int, workers: int = 1) -> None:
        self.workers = workers  # on each replica, with as many relays
        self.replicas = {name: self.new_replica(name) for name in "abcde"[:replicas]}
        places = [f"--replica={_place(replica)}" for replica in self.replicas.values()]
        settings = "--operator", ENGINEER, "--round-s", self.round_s, "--workers", workers
        await self.must("init", self.office, *settings, *places, program=self.first_program)
        self._operator = tomllib.loads((self.office / "operator.toml").read_text())
        self.tokens[ENGINEER] = self._operator["token"]
        self._api = Api(self.office / "replicas.crt", self._patience.request)
        self._stack.push_async_callback(self._api.aclose)
        for replica in self.replicas.values():
            self._install(replica)
        await self.settle()

    async def bring_in(self, verb: str, name: str, **fields: Any) -> Machine:
        """`add` or `replace` a replica. `fields` are recorded with the command that changes the list."""
        new = self.new_replica(name)
        words = "replicas", verb, _place(new), "--workers", self.workers
        if verb == "add":  # The first call only makes its folder.
            await self.must(*words)
            self._install(new)
        await self.must(*words, **fields)
        if verb != "add":
            self._install(new)
        self.replicas[name] = new
        return new

    def _install(self, replica: Machine) -> None:
        shutil.copytree(self.office / "replicas" / replica.name, replica.folder)
        replica.config.write_text(replica.config.read_text() + self.more_config)
        self._api.meet(replica)
        self._stack.callback(replica.kill)
        replica.start()

    async def command(
        self, *words: object, who: str = ENGINEER, op: str = "", program: Path = LOWMERE, **fields: Any
    ) -> Event:
        """Recorded as a call, with the status that its exit code stands for."""
        config, start = self.office / "operator.toml", time.time()
        if who != ENGINEER:
            urls = [replica.server.api_url for replica in self.replicas.values()]
            own = self._operator | {"token": self.tokens[who], "replicas": random.sample(urls, len(urls))}
            config = config.with_stem(who)
            config.write_text("".join(f"{key} = {json.dumps(value)}\n" for key, value in own.items()))
        process = await asyncio.create_subprocess_exec(
            *map(str, ["timeout", 300, program, *words]),
            cwd=self.folder,
            env=os.environ | {"LOWMERE_OPERATOR": str(config)},
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
        )
        output, errors = (stream.decode() for stream in await process.communicate())
        unlisted = UNSENT if "nothing was changed" in errors else UNKNOWN
        status = {0: 200, 2: 400, 4: 401}.get(process.returncode, unlisted)
        fields |= {"code": process.returncode, "crashed": "Traceback" in errors, "error": errors[-300:]}
        answer = json.loads(output) if output and "--json" in words else output.strip()
        return self.note(who, op or f"lowmere {words[0]}", start, status, answer, **fields)

    async def must(self, *words: object, **fields: Any) -> Any:
        """Repeat a command until it succeeds, and return its output."""
        until_s = time.time() + self._patience.repeat_s
        while (call := await self.command(*words, **fields)).code:
            if time.time() > until_s or {"init", "import"} & set(words):  # These ask no replica.
                raise TimeoutError(f"{call.op}: {call.error}")
            await asyncio.sleep(1)
        return call.answer

    async def settle(self) -> None:
        """Wait until every replica votes. Raises TimeoutError."""
        call = await self.command("replicas", "list", "--wait", self._patience.settle_s, op="settle")
        self.record("settle", start=call.start, code=call.code, replicas=len(self.replicas))
        if call.code:
            raise TimeoutError(f"the replicas did not settle: {call.answer} {call.error}")

    async def call(
        self,
        who: str,
        request: str,
        body: Any = None,
        via: Machine | None = None,
        op: str = "",
        **fields: Any,
    ) -> Event:
        """One request to one replica, chosen blindly. `op` and `fields` are for the checker."""
        via, start = via or random.choice(list(self.replicas.values())), time.time()
        status, answer = await self._api.send(via, self.tokens.get(who, ""), request, body)
        return self.note(who, op or request, start, status, answer, body, via=via.name, **fields)

    async def insist(self, who: str, request: str, body: Any = None, **fields: Any) -> Event:
        """Until a replica says yes or no."""
        async with asyncio.timeout(self._patience.repeat_s):
            while True:
                call = await asyncio.shield(self.call(who, request, body, **fields))
                if 200 <= call.status < 500 and call.status not in self._patience.repeated:
                    return call
                await asyncio.sleep(0.2)

    def note(
        self, who: str, op: str, start: float, status: int, answer: Any, body: Any = None, **fields: Any
    ) -> Event:
        """Record a call. What is returned has its whole answer."""
        fields = self.keep(op, status, answer, body) | fields
        call = self.record("call", op=op, who=who, start=start, status=status, **fields)
        call.answer = answer
        return call


def _place(replica: Machine) -> str:
    return f"{replica.name}={replica.host}:{replica.port}"
