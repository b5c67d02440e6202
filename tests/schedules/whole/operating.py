"""The co-op's operator, who calls the replicas' APIs over HTTPS, and tries another until one answers."""

import asyncio
import contextlib
import itertools
import ssl
from collections.abc import Callable, Iterable, Sequence
from datetime import UTC, datetime
from functools import partial
from operator import ne
from typing import Any, NamedTuple
from unittest.mock import patch

import aiohttp
import msgspec
from typer.testing import CliRunner, Result

from lowmere.cli.main import app
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import time_at
from lowmere.provision.folders import Server
from lowmere.replica.api.caller import SINCE
from tests.schedules import workload
from tests.schedules.whole import plant
from tests.schedules.whole.events import Answered, Asked, AuditListed, CapsListed, Confirmed, Looked
from tests.schedules.whole.scenario import Step

API = "/api/v1"
FEEDER = f"{API}/feeders/{workload.FEEDER_ID}"
PATIENCE_S = 15.0
LOOK_S, WATCH_S = 20.0, 5.0
VIEWS = f"{API}/status", FEEDER, "/metrics", f"{FEEDER}/rounds", "/", f"{API}/farms", "/readyz"


class _Unanswered(Exception):
    """A command has asked for a path that has yet to be read."""


def _on(cap_kw: float, direction: str) -> dict:
    return {"cap_kw": cap_kw, "direction": direction}


class Operator:
    def __init__(
        self, servers: Iterable[Server], token: str, tls: ssl.SSLContext, record: Callable[[NamedTuple], None]
    ) -> None:
        self._servers, self._token, self._tls, self._record = itertools.cycle(servers), token, tls, record
        self._one_at_a_time = asyncio.Lock()

    async def load_tariff(self) -> None:
        """Power is cheap for the run's first half-hour only, so every battery wants all that it can get."""
        prices = [
            {
                "time": time_at(interval).isoformat(),
                "import_price": 0.05 if abs(interval - plant.FIRST) <= 1 else 0.4,
                "export_price": 0.02,
            }
            for interval in range(plant.FIRST - DAY, plant.FIRST + 2 * DAY)
        ]
        await self.change("tariff", "", f"{API}/tariff", prices)

    async def add_cap(self, cap_kw: float, end: str | None = None) -> None:
        await self.change("cap", cap_kw, f"{FEEDER}/caps", {"cap_kw": cap_kw} | ({"end": end} if end else {}))

    async def add_branch_cap(self, branch_id: str, cap_kw: float, direction: str = "import") -> None:
        body = _on(cap_kw, direction) | {"branch_id": branch_id}
        name = "export " * (direction == "export") + f"branch {branch_id}"
        await self.change(name, cap_kw, f"{FEEDER}/caps", body)

    async def add_export_cap(self, cap_kw: float) -> None:
        await self.change("export", cap_kw, f"{FEEDER}/caps?insist=true", _on(cap_kw, "export"))

    async def add_site_limit(self, site_id: str, direction: str, cap_kw: float) -> None:
        body = _on(cap_kw, direction) | {"site_id": site_id}
        await self.change(f"{direction} limit {site_id}", cap_kw, f"{FEEDER}/caps?insist=true", body)

    async def add_step(self, step: Step) -> None:
        body = _on(step.cap_kw, "export" if step.name.startswith("export") else "import")
        body |= {"branch_id": step.name.partition("branch ")[2], "site_id": step.name.partition("limit ")[2]}
        for key, at_s in ("start", step.start_s), ("end", step.end_s):
            body[key] = datetime.fromtimestamp(plant.START_S + at_s, UTC).isoformat()
        await self.change("step", step, f"{FEEDER}/caps?insist=true", body)

    async def cancel_caps(self) -> None:
        async with self._one_at_a_time:
            while caps := await self._list_caps():
                self._record(Asked("no caps"))
                await self.call("DELETE", f"{FEEDER}/caps/{caps[0]['id']}", final=(200, 404))

    async def order(self, name: str) -> None:
        await self.change(name, "", f"{API}/{name}", {})

    async def go_back(self, version: int) -> None:
        await self.change("go-back", version, f"{FEEDER}/go-back", {"version": version})

    async def revoke(self, site_id: str) -> None:
        await self.change("revoke", site_id, f"{API}/farms/{site_id}/revoke", {})

    async def post_reading(self, meter_id: str, token: str, kw: float, time: datetime) -> int:
        """Post as a control system does, to one replica. Returns the status."""
        path, login = f"{FEEDER}/meters/{meter_id}/readings", {"Authorization": f"Bearer {token}"}
        return (await self._ask(next(self._servers), "POST", path, {"kw": kw, "time": time}, login))[0]

    async def command(self, *words: object) -> Result:
        """Run a real command that only reads. It would block, so it starts again after each answer."""
        answers: dict[str, Any] = {}

        def ask(config: object, method: str, path: str, body: object, *, into: type, **_: object) -> Any:
            assert method == "GET"
            if path not in answers:
                raise _Unanswered(path)
            return msgspec.convert(answers[path], into, str_keys=True)

        while True:
            try:
                with patch("lowmere.operator.connection.ask", ask):
                    return CliRunner().invoke(app, list(map(str, words)), catch_exceptions=False)
            except _Unanswered as asked:
                answers[str(asked)] = await self.call("GET", str(asked))

    async def read_at(self, server: Server, path: str, token: str = "") -> str:
        """One replica's answer as text, perhaps under another login. It is empty unless it was a success."""
        status, answer = await self._ask(
            server, "GET", path, None, {"Authorization": f"Bearer {token or self._token}"}
        )
        return (answer if isinstance(answer, bytes) else msgspec.json.encode(answer)).decode() * (
            status == 200
        )

    async def read_audit_log(self) -> None:
        self._record(AuditListed(len(await self.call("GET", f"{API}/changes?limit=1000"))))

    async def keep_looking(self) -> None:
        for path in itertools.cycle(VIEWS):
            await asyncio.sleep(LOOK_S)
            await self._ask(next(self._servers), "GET", path)
            async with self._one_at_a_time:
                await self._list_caps()

    async def watch_status(self) -> None:
        while True:
            await asyncio.sleep(WATCH_S)
            asked_s = asyncio.get_running_loop().time()
            status = await self.call("GET", f"{API}/status")
            now = next(((each["live"] or {}).get("now") for each in status["feeders"]), None) or {}
            texts = [each["text"] for each in status["alarms"] if each["kind"] == "over_cap"]
            overloads = [text.partition(": ")[2] for text in texts]  # after the feeder's name
            needs_solar = any(each["kind"].endswith("_needs_solar") for each in status["alarms"])
            caps, absent_farms = now.get("caps", []), now.get("absent_farms", 0)
            self._record(Looked(asked_s, caps, absent_farms, overloads, needs_solar))

    async def change(self, change: str, value: float | str | Step, path: str, body: object) -> Any:
        async with self._one_at_a_time:
            self._record(Asked(change, value))
            answer = await self.call("POST", path, body)
            self._record(Confirmed(change, value))
            return answer

    async def call(self, method: str, path: str, body: object = None, final: Sequence[int] = (200,)) -> Any:
        """As a command does, it sends a change with the store's revision, so that no late copy can act."""
        server = None
        while True:  # Other calls take turns too, but a command never asks one replica twice in a row.
            server, headers, status = next(filter(partial(ne, server), self._servers)), {}, 200
            if method != "GET":
                status, answer = await self._ask(server, "GET", f"{API}/revision")
                headers = {SINCE: str(answer)}
            if status == 200:
                status, answer = await self._ask(server, method, path, body, headers)
            if status in final:
                return answer
            assert status in (0, 408, 412, 421) or status >= 500, f"{method} {path}: {status} {answer}"
            await asyncio.sleep(1)

    async def _list_caps(self) -> list[dict]:
        caps = await self.call("GET", f"{FEEDER}/caps")
        self._record(CapsListed(tuple(cap["cap_kw"] for cap in caps)))
        return caps

    async def _ask(
        self, server: Server, method: str, path: str, body: object = None, headers: dict | None = None
    ) -> tuple[int, Any]:
        status, answer, headers = 0, None, {"Authorization": f"Bearer {self._token}", **(headers or {})}
        data = body if body is None or isinstance(body, bytes) else msgspec.json.encode(body)
        with contextlib.suppress(OSError, aiohttp.ClientError):
            async with (
                asyncio.timeout(PATIENCE_S),
                aiohttp.ClientSession(headers=headers) as session,
                session.request(method, server.api_url + path, data=data, ssl=self._tls) as response,
            ):
                data, is_json = await response.read(), response.content_type == "application/json"
                status, answer = response.status, msgspec.json.decode(data) if is_json else data
        self._record(Answered(server.name, method, path, status))
        return status, answer
