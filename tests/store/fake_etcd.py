"""A server that answers the store's client as a test tells it to. Its HTTP/2 is the `h2` library's."""

import asyncio
import contextlib
import ssl
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field

from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection

from lowmere.store import grpc


@dataclass
class Request:
    """One request that has come whole, and the ways to answer it."""

    link: H2Connection
    writer: asyncio.WriteTransport | asyncio.StreamWriter
    stream: int
    headers: dict[str, str]
    body: bytearray = field(default_factory=bytearray)

    def begin(self, status: int = 200, *headers: tuple[str, str]) -> None:
        self.link.send_headers(self.stream, [(":status", str(status)), *headers])
        self.flush()

    def write(self, data: bytes) -> None:
        self.link.send_data(self.stream, data)
        self.flush()

    def end(self, *trailers: tuple[str, str]) -> None:
        self.link.send_headers(self.stream, trailers, True) if trailers else self.link.end_stream(self.stream)
        self.flush()

    def answer(self, body: bytes, status: int = 200, *headers: tuple[str, str]) -> None:
        """As etcd would: a call by gRPC ends with its own status."""
        self.begin(status, *headers)
        self.write(body)
        self.end(*[("grpc-status", "0")] * (self.headers.get("content-type") == "application/grpc"))

    def flush(self) -> None:
        self.writer.write(self.link.data_to_send())


Answer = Callable[[Request], Awaitable[object]]


def message(kind: str, **fields: object) -> bytes:
    """One gRPC message of etcd's."""
    return grpc.Method("", kind, "", lambda *_: None).encode(fields)


async def converse(reader: asyncio.StreamReader, writer, answer: Answer) -> None:
    """Serves one connection until it closes."""
    link, requests = H2Connection(H2Configuration(client_side=False, header_encoding="ascii")), {}
    link.initiate_connection()
    with contextlib.closing(writer), contextlib.suppress(OSError), contextlib.ExitStack() as answers:
        while data := await reader.read(2**16):
            for event in link.receive_data(data):
                if isinstance(event, events.RequestReceived):
                    requests[event.stream_id] = Request(link, writer, event.stream_id, dict(event.headers))
                elif isinstance(event, events.DataReceived):
                    requests[event.stream_id].body += event.data
                    link.acknowledge_received_data(len(event.data), event.stream_id)
                elif isinstance(event, events.StreamEnded):
                    answers.callback(asyncio.ensure_future(answer(requests[event.stream_id])).cancel)
            writer.write(link.data_to_send())


@contextlib.asynccontextmanager
async def fake_etcd(answer: Answer, tls: ssl.SSLContext | None = None) -> AsyncIterator[str]:
    """The URL of a server on loopback."""
    server = await asyncio.start_server(lambda *ends: converse(*ends, answer), "127.0.0.1", 0, ssl=tls)
    with contextlib.closing(server):
        yield f"http{'s' * bool(tls)}://127.0.0.1:{server.sockets[0].getsockname()[1]}"
