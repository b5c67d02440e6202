"""Real relays and workers, joined in memory: links that can be cut, and farms' connections."""

import asyncio
import contextlib
import hashlib

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import Hello, OwnerChanged, Welcome, to_farm
from lowmere.replica.link.batches import Wire
from lowmere.replica.link.gateway import frame
from lowmere.replica.relay.process import Relay
from tests.schedules import workload


async def settle():
    for _ in range(60):
        await asyncio.sleep(0)


class Network:
    def __init__(self):
        self.relays, self._names, self._links = {}, {}, []
        self.blocked = set()  # pairs of a worker's replica and a relay's, between which nothing connects
        self.stalled = set()  # and between which nothing arrives

    def add_relay(self, config):
        self._names[f"{config.host}:{config.farm_port}"] = config.member.name
        self.relays[config.member.name] = relay = Relay(config, 0)
        return relay

    def block(self, *pairs):
        self.blocked = set(pairs)
        for pair, serving in self._links:
            if pair in self.blocked:
                serving.cancel()

    def connector(self, config):
        name = config.member.name
        (key,) = (each.tls_key for each in config.replica_list_cache().replicas.replicas if each.name == name)

        @contextlib.asynccontextmanager
        async def connect(address):
            if (pair := (name, self._names.get(address))) in self.blocked or not pair[1]:
                raise ConnectionRefusedError
            up, down = asyncio.Queue(), asyncio.Queue()
            serving = asyncio.create_task(self.relays[pair[1]].serve_worker(key, self._wire(pair, down, up)))
            serving.add_done_callback(lambda _: down.put_nowait(None))
            self._links.append((pair, serving))
            try:
                yield self._wire(pair, up, down)
            finally:
                serving.cancel()

        return connect

    def _wire(self, pair, outgoing, incoming):
        async def send(data):
            if pair in self.stalled:
                await asyncio.Future()
            outgoing.put_nowait(data)

        async def receive():
            if (data := await incoming.get()) is None:
                raise ConnectionResetError
            return data

        return Wire(send, receive)


class Farm:
    """A connection to a relay that says Hello whenever it is asked, and otherwise only what it is given."""

    key_der = b"key"
    fingerprint = hashlib.sha256(key_der).digest()

    def __init__(self, site_id, rebooted=False, wall_s=None, first=None):
        self.site_id, self.heard, self.is_open, self.is_in = site_id, [], True, False
        self._hello, self._unsaid = Hello(workload.card(site_id), rebooted, wall_s=wall_s), asyncio.Queue()
        self._unsaid.put_nowait(first or encode(self._hello))

    def say(self, message):
        self._unsaid.put_nowait(encode(message))

    def of_kind(self, kind):
        return [message for message in self.heard if isinstance(message, kind)]

    async def receive_bytes(self):
        return await self._unsaid.get()

    def write(self, framed):
        self.heard.append(message := to_farm(framed[{126: 4, 127: 10}.get(framed[1], 2) :]))
        self.is_in |= isinstance(message, Welcome)
        if isinstance(message, OwnerChanged):
            self.is_in = False
            self.say(self._hello)

    def reject(self, answer):
        self.write(frame(answer))

    def finish(self):
        self.is_open = self.is_in = False
        self._unsaid.put_nowait(None)

    def admit(self, *_):
        pass

    heard_look, count_rate_by, count_silence_by, tcp_info = 0, admit, admit, admit
