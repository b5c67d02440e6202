"""A co-op made by `lowmere init`, its replicas' processes, and its operators' ways to reach it."""

import asyncio
import contextlib
import json
import random
import ssl
import time
from pathlib import Path
from typing import Any

import aiohttp

from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.lab.cluster.processes import LOWMERE, ReplicaProcess
from lowmere.provision.operator import OperatorConfig, read_operator_config
from tests.operations_check.record import FEEDER, UNKNOWN, UNSENT, Event, Recorder

SHARE_KW, SPARE_KW = 50, 12  # So little is spare that racing changes of share often can't both fit.
BATTERY = {"battery_kwh": 100, "battery_kw": 50, "efficiency": 0.95, "wear_per_kwh": 0.03, "import_kw": 500}
ANSWER_S = 60.0
ENGINEER = "engineer"


class Deployment:
    def __init__(self, folder: Path, farms: int, round_s: int, stack: contextlib.AsyncExitStack) -> None:
        self.folder, self.office, self.round_s, self._stack = folder, folder / "coop", round_s, stack
        self.sites = [f"farm-{number}" for number in range(farms)]
        self.cap_kw = SHARE_KW * farms + SPARE_KW
        self.record = Recorder(folder / "operators.jsonl")
        self.tokens: dict[str, str] = {}
        self.running: dict[str, ReplicaProcess] = {}
        self.recovery_epoch = 0  # how often every disk has been lost
        self._random = random.Random(0)
        stack.callback(lambda: [self.kill(name) for name in list(self.running)])

    async def found(self) -> None:
        feeders, sites = self.folder / "feeders.csv", self.folder / "sites.csv"
        feeders.write_text(f"feeder_id,cap_kw\n{FEEDER},{self.cap_kw}\n")
        rows = [[site, FEEDER, SHARE_KW, *BATTERY.values()] for site in self.sites]
        header = ["site_id", "feeder_id", "share_kw", *BATTERY]
        sites.write_text("".join(",".join(map(str, row)) + "\n" for row in [header, *rows]))
        replicas = [f"--replica={self.placed(name)}" for name in "abc"]
        files = ("--feeders", feeders, "--sites", sites, "--operator", ENGINEER)
        done = await self.command(
            "init", self.office, *replicas, *files, "--round-s", self.round_s, home=False
        )
        assert done.status == 200, done
        self.tokens[ENGINEER] = self.operator().token
        tls = ssl.create_default_context(cafile=self.operator().trusted)
        connector = aiohttp.TCPConnector(ssl=tls, force_close=True)
        session = aiohttp.ClientSession(connector=connector, timeout=aiohttp.ClientTimeout(ANSWER_S))
        session._retry_connection = False  # Or a DELETE whose answer was lost could pass for unsent.
        self._session = await self._stack.enter_async_context(session)
        for name in "abc":
            self.start(name)

    def placed(self, name: str) -> str:
        return f"{name}={LOOPBACK}:{self._stack.enter_context(claim_ports())}"

    def operator(self) -> OperatorConfig:
        return read_operator_config(self.office / "operator.toml")

    def config_of(self, name: str) -> Path:
        return self.office / "replicas" / name / "replica.toml"

    def start(self, name: str) -> None:
        self.running[name] = ReplicaProcess.deployed(
            self.config_of(name), self.folder / f"replica-{name}.log"
        )
        self.running[name].start()

    def kill(self, name: str) -> ReplicaProcess:
        (replica := self.running.pop(name)).kill()
        return replica

    async def command(self, *words: object, op: str = "command", home: bool = True, **fields: Any) -> Event:
        """Recorded like a call, with the status that its exit code stands for."""
        start, config = time.time(), ["--config", self.office / "operator.toml"] if home else []
        arguments = map(str, [*words, *config, "--json"])
        process = await asyncio.create_subprocess_exec(LOWMERE, *arguments, stdout=-1, stderr=-1)
        output, errors = await process.communicate()
        status = {0: 200, 2: 400, 4: 401}.get(process.returncode, UNKNOWN)
        answer = json.loads(output) if output else {"error": errors.decode()}
        fields |= {"words": list(map(str, words)), "code": process.returncode}
        return self.note(ENGINEER, op, start, status, answer, **fields)

    async def call(self, who: str, op: str, request: str, body: Any = None, **fields: Any) -> Event:
        """One request to one replica, chosen blindly. `fields` are for the checker."""
        (method, path), url = request.split(), self._random.choice(self.operator().replicas)
        data = body if body is None or isinstance(body, bytes) else json.dumps(body)
        headers, start, raw = {"Authorization": f"Bearer {self.tokens[who]}"}, time.time(), b""
        try:
            async with self._session.request(
                method, f"{url}/api/v1{path}", data=data, headers=headers
            ) as got:
                status, raw = got.status, await got.read()
                answer = json.loads(raw) if got.content_type == "application/json" else {"bytes": len(raw)}
        except aiohttp.ClientConnectorError as error:
            status, answer = UNSENT, {"error": repr(error)}
        except (aiohttp.ClientError, OSError) as error:
            status, answer = UNKNOWN, {"error": repr(error)}
        sent = None if isinstance(body, bytes) else body
        call = self.note(who, op, start, status, answer, url=url, request=request, body=sent, **fields)
        call.raw = raw
        return call

    async def insist(self, who: str, op: str, request: str, body: Any = None, **fields: Any) -> Event:
        """Until a replica says yes or no."""
        async with asyncio.timeout(4 * ANSWER_S):
            while not 200 <= (call := await self.call(who, op, request, body, **fields)).status < 500:
                await asyncio.sleep(0.2)
        return call

    def note(self, who: str, op: str, start: float, status: int, answer: Any, **fields: Any) -> Event:
        return self.record(
            "call",
            recovery_epoch=self.recovery_epoch,
            who=who,
            op=op,
            start=start,
            status=status,
            answer=answer,
            **fields,
        )

    async def settle(self) -> None:
        await self.command("replicas", "list", "--wait", 120, op="settle")
