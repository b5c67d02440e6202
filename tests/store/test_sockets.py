"""The store's ports outlast a flood (SEC-3), and links between members have a timeout."""

import contextlib
import select
import socket

import pytest

from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.replica.config import read_replica_config
from lowmere.store.etcd.connections import MAX_ANONYMOUS, MAX_WAITING
from lowmere.store.etcd.sockets import LINK_TIMEOUT_S, apply_limits
from tests.deployment.coop import eventually, running_coop

STRANGER, ANOTHER, REPLICA = "127.0.0.9", "127.0.0.10", "127.0.0.11"
HELLO = b"\x16"  # the first byte of a TLS handshake


@pytest.fixture
def stack():
    with contextlib.ExitStack() as stack:
        yield stack


def connect(stack, port: int, source: str, first: bytes = b"") -> socket.socket:
    client = stack.enter_context(socket.create_connection((LOOPBACK, port), source_address=(source, 0)))
    client.sendall(first)
    return client


def count_open(clients: list[socket.socket]) -> int:
    closed = select.poll()
    for client in clients:
        closed.register(client, select.POLLRDHUP)
    return len(clients) - len(closed.poll(0))


class Port:
    """A port of this process, which stands in for etcd."""

    def __init__(self, stack) -> None:
        self._stack, self._listener = stack, stack.enter_context(socket.create_server((LOOPBACK, 0)))
        self.number, self.accepted = self._listener.getsockname()[1], []

    def connect(self, source: str, first: bytes = b"") -> socket.socket:
        client = connect(self._stack, self.number, source, first)
        self.accepted.append(self._stack.enter_context(self._listener.accept()[0]))
        if first:
            self.accepted[-1].recv(1)
        return client


@pytest.mark.parametrize(("source", "first"), [(STRANGER, b""), (STRANGER, HELLO), (REPLICA, b"")])
def test_a_flood_loses_its_excess_and_costs_other_addresses_nothing(stack, source, first):
    port = Port(stack)
    others = [port.connect(ANOTHER), *(port.connect(REPLICA, HELLO) for _ in range(MAX_ANONYMOUS + 1))]
    flood = [port.connect(source, first) for _ in range(MAX_ANONYMOUS + 50)]
    assert apply_limits(port.accepted, port.number, (), {REPLICA}) == 51
    eventually(lambda: count_open(flood) == MAX_ANONYMOUS - 1)
    assert count_open(others) == len(others)


def test_both_ends_of_a_link_between_members_get_a_timeout_and_no_clients_does(stack):
    def timeouts_s(port: Port, client: socket.socket) -> set[float]:
        ends = client, *port.accepted
        return {each.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) / 1000 for each in ends}

    peers, clients = Port(stack), Port(stack)
    link, client = peers.connect(LOOPBACK), clients.connect(LOOPBACK)
    apply_limits([link, client, *peers.accepted, *clients.accepted], peers.number, [clients.number], ())
    assert (timeouts_s(peers, link), timeouts_s(clients, client)) == ({LINK_TIMEOUT_S}, {0})
    assert link.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)


@pytest.mark.cluster
@pytest.mark.parametrize("port", ["supervisor_port", "client_port", "peer_port"])
def test_a_port_of_the_store_keeps_few_of_a_floods_connections_and_still_answers(tmp_path, stack, port):
    with running_coop(tmp_path) as coop:
        number, most = getattr(read_replica_config(coop.configs[0]).member, port), MAX_ANONYMOUS + MAX_WAITING
        flood = [connect(stack, number, STRANGER, HELLO * (count % 2)) for count in range(most + 100)]
        eventually(lambda: count_open(flood) <= (most if port == "supervisor_port" else MAX_ANONYMOUS))
        coop.ask("operators", "add", "colleague")
