"""A relay's port, joined to owners' links: whom it serves, and for which owner."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.datagrams.messages import Arrivals, FarmNames, Replies
from lowmere.core.protocol.datagrams.relay import ReplyBook
from lowmere.core.protocol.datagrams.sealing import KEY_HEADER, farm_name, key_from_text
from lowmere.core.protocol.live_sum.messages import TickReport
from lowmere.replica.owner.datagram_link import DatagramLink
from lowmere.replica.relay.datagram_port import DatagramPort
from lowmere.store.credentials import Enrolment, Register
from tests.datagrams.chain import FEEDER, SITE, Farm, signal_at
from tests.open_bugs import still_open

REPORT, KEY = TickReport(7, 0), b"key"


class Connection:
    """A farm's TLS connection, which counts what is written to it."""

    def __init__(self, site_id: str = SITE, fingerprint: bytes = KEY) -> None:
        self.site_id, self.fingerprint, self.replies = site_id, fingerprint, 0

    def write(self, framed: bytes) -> None:
        self.replies += 1


class Owner:
    """An owner, and both ends of its link to the port."""

    def __init__(self, port: DatagramPort, fence: int) -> None:
        self.port, self.fence, self.heard = port, fence, []
        self.enrol(Enrolment(KEY))
        clock, own = SimpleNamespace(uptime_s=float), SimpleNamespace(cluster_key=b"cluster")
        self.datagrams = DatagramLink(FEEDER, fence, clock, own, lambda: self.register)
        self.datagrams.link("a", self)

    def enrol(self, enrolment: Enrolment) -> None:
        feeder = SimpleNamespace(sites=[SimpleNamespace(site_id=SITE)])
        self.register = Register(feeder, {SITE: enrolment}, (0, 0))

    def send(self, message: Arrivals | FarmNames | Replies, size: int) -> None:
        if isinstance(message, Arrivals):
            self.datagrams.hold("a", message.arrivals)
            self.heard += [report for _, report, _ in self.datagrams.take()[0]]
        else:
            self.port.from_worker(self, message)
            self.port.send_replies()

    def signal(self) -> None:
        self.datagrams.signal([([SITE], signal_at(0, self.fence))])


@pytest.fixture
def port(monkeypatch) -> DatagramPort:
    key = ec.generate_private_key(ec.SECP256R1())
    monkeypatch.setattr("lowmere.replica.relay.datagram_port.load_key", lambda _: key)
    member, tls = SimpleNamespace(listen_host=""), SimpleNamespace(key="")
    config = SimpleNamespace(member=member, farm_port=0, cluster_key=b"cluster".hex(), farm_tls=tls)
    return DatagramPort(config, 0, float)


def report(port: DatagramPort, over: Connection | None = None, key: bytes = KEY) -> Connection:
    """Send a report from the farm that holds this key. Returns the connection that it came by."""
    farm, over = Farm(), over or Connection(SITE, key)
    farm.machine.use_keys({"a": key_from_text(port.key_header(SITE, key)[KEY_HEADER])})
    port.take(farm.report(0, encode(REPORT))[0][1], over)
    port.flush()
    return over


async def test_a_report_that_came_while_the_feeder_had_no_owner_is_replayed_to_the_next(port):
    port.keep_only(Owner(port, 1), {})
    report(port)
    assert Owner(port, 2).heard == [REPORT]


async def test_only_the_highest_claims_replies_reach_a_farm(port):
    old, connection = Owner(port, 1), report(port)
    new, before = Owner(port, 2), connection.replies
    old.signal()
    assert connection.replies == before
    new.signal()
    assert connection.replies == before + 1


@pytest.mark.parametrize(
    ("enrolment", "is_served"),
    [
        (Enrolment(KEY), True),
        (Enrolment(KEY, revoked=True), False),
        (Enrolment(b"its new key"), False),
        (Enrolment(b""), False),
    ],
    ids=["unchanged", "revoked", "rotated", "invited again"],
)
async def test_an_owner_serves_only_the_key_in_its_register(port, enrolment, is_served):
    (owner := Owner(port, 1)).enrol(enrolment)
    connection = report(port)
    owner.signal()
    assert bool(owner.heard) == bool(connection.replies) == is_served


async def test_a_connection_carries_no_other_farms_datagram(port):
    owner = Owner(port, 1)
    assert not report(port, Connection("farm-2")).replies and not owner.heard


@still_open("a relay that has more ticks than time sheds no feeder, so all are late")
async def test_a_relay_whose_datagrams_fill_its_time_serves_some_feeders_whole(port, monkeypatch):
    now_s, heard, take = 0.0, [], ReplyBook.take

    def open_slowly(*arguments):
        nonlocal now_s
        now_s += 4.0
        return take(*arguments)

    monkeypatch.setattr(ReplyBook, "take", open_slowly)
    port._uptime_s, farms = lambda: now_s, {site_id: Farm() for site_id in "abcd"}
    link = Mock(send=lambda batch, size: heard.append(batch.feeder_id))
    for site_id, farm in farms.items():  # Each is a feeder.
        farm.machine.use_keys({"a": key_from_text(port.key_header(site_id, KEY)[KEY_HEADER])})
        port.from_worker(link, FarmNames(site_id, 1, farm_name(b"cluster", site_id, KEY)))
    for tick in range(6):
        heard.clear()
        for site_id, farm in farms.items():
            port.take(farm.report(10.0 * tick, encode(REPORT))[0][1], Connection(site_id))
        port.flush()
    assert 0 < len(heard) < len(farms), heard
