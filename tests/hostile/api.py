"""A real API in the test's own process, on a model of the store. The test picks the moment of each fault."""

import asyncio
import contextlib
import json
import ssl
import time

from lowmere.core.protocol.settings import Settings
from lowmere.lab.cluster.local import cluster_folders
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.provision.keys import CoopKeys
from lowmere.provision.operator import write_operator
from lowmere.replica.api.server import Api
from lowmere.replica.config import read_replica_config
from lowmere.runtime.clock import WallClock
from lowmere.store.catalogue import Bootstrap, found
from lowmere.store.client import StoreUnavailable
from lowmere.store.credentials import new_operator
from lowmere.store.etcd.status import Status, SupervisorClient
from tests.deployment.coop import FEEDER, in_background
from tests.schedules.etcd import Etcd


class Member(Etcd):
    """One member's way to the store. `before` is awaited ahead of each transaction, with its operations."""

    def __init__(self, store: Etcd) -> None:
        self.store, self.is_out, self.before = store, False, None

    async def txn(self, conditions, then, otherwise=(), deadline_s=None):
        if self.before:
            await self.before(then)
        if self.is_out:
            raise StoreUnavailable("it is out")
        return self.store.apply(conditions, then, otherwise)

    async def call(self, *_):
        raise StoreUnavailable("the model has only transactions")

    watch = call

    async def watch_events(self, *request):
        await self.store.watch_events(*request)


class Scene:
    """The API of replica a. `own` is its store member, and `others` stands for b's and c's."""

    def __init__(self, folder, configs, keys, token) -> None:
        self.store, self.keys, self.token = Etcd(), keys, token
        self.own, self.others = Member(self.store), Member(self.store)
        server, path = next(iter(configs.items()))
        self.config, trusted = read_replica_config(path), str(path.with_name("replicas.crt"))
        self.tls = ssl.create_default_context(cafile=trusted)
        self.operator = write_operator(folder / "operator.toml", [server.api_url], token, trusted)

    def client(self, url, *_):
        return self.own if url == self.config.member.local_client_url else self.others

    async def survey(self, *_):
        members = {"a": self.own, "b": self.others, "c": self.others}
        return {
            name: Status(name, "", "no_quorum" if each.is_out else "voting", sentence="See /secret/path.")
            for name, each in members.items()
        }

    async def ask(self, request: str, body=None, token="", headers="", before_body=None, length=0):
        """The status and the answer. `before_body` is awaited once the headers have been sent."""
        (method, path), data = request.split(), body if isinstance(body, bytes) else json.dumps(body).encode()
        data = b"" if body is None else data
        reader, self.writer = await asyncio.open_connection(LOOPBACK, self.config.api.port, ssl=self.tls)
        with contextlib.closing(writer := self.writer):
            writer.write(
                f"{method} /api/v1/{path} HTTP/1.1\r\nHost: x\r\nConnection: close\r\n{headers}"
                f"Authorization: Bearer {token or self.token}\r\n"
                f"Content-Length: {length or len(data)}\r\n\r\n".encode()
            )
            if before_body:
                await before_body()
            writer.write(data)
            head = await reader.readuntil(b"\r\n\r\n")
            answer = await reader.readexactly(int(head.split(b"Content-Length: ")[1].split()[0]))
        return int(head.split()[1]), json.loads(answer) if b"application/json" in head else answer

    async def must(self, request: str, body=None):
        status, answer = await self.ask(request, body)
        assert status == 200, answer
        return answer

    async def add_login(self, name: str) -> str:
        return (await self.must("POST operators", {"name": name}))["token"]

    async def changes(self) -> list[str]:
        return [each["what"] for each in await self.must("GET changes")]


@contextlib.asynccontextmanager
async def serving(folder, monkeypatch):
    async def nothing(*_):
        pass

    (operator, token), settings = new_operator("engineer", "operator"), Settings(time.time() - 600)
    bootstrap = Bootstrap(settings, (FEEDER,), (operator,))
    with cluster_folders(folder, keys := CoopKeys.create(), bootstrap, "abc") as configs:
        scene = Scene(folder, configs, keys, token)
        await found(scene.store, bootstrap)
        monkeypatch.setattr("lowmere.replica.api.server.Client", scene.client)
        monkeypatch.setattr("lowmere.replica.monitoring.monitor.Client", scene.client)
        monkeypatch.setattr("lowmere.replica.api.server.check_clock", nothing)
        monkeypatch.setattr("lowmere.replica.api.login.REFRESH_S", 3600)  # Tests count transactions.
        monkeypatch.setattr("lowmere.store.latest_keys.LOOK_S", 3600)
        monkeypatch.setattr("lowmere.replica.api.server.keep_notes", nothing)
        monkeypatch.setattr("lowmere.replica.api.connections.gc.freeze", int)
        monkeypatch.setattr(SupervisorClient, "survey", lambda *_: scene.survey())
        async with in_background(Api(scene.config, WallClock()).run()) as (running,):
            while not running.done():
                with contextlib.suppress(ConnectionRefusedError):
                    await scene.must("GET session")
                    break
                await asyncio.sleep(0.01)
            yield scene
