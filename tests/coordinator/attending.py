"""Joins a stand-in for a connection to an owner, as a worker joins a real one."""

from weakref import WeakKeyDictionary

from lowmere.core.protocol.datagrams.farm import FarmDatagrams
from lowmere.core.protocol.datagrams.messages import FarmNames, Sealed
from lowmere.core.protocol.datagrams.sealing import NONCE_BYTES, farm_key, farm_name
from lowmere.core.protocol.messages import MaskedShare
from lowmere.core.protocol.relay.machine import RelayMachine
from lowmere.replica.link.gateway import frame
from lowmere.replica.link.peer import ShareHolder
from tests.datagrams.book import Book

RELAY = "sound"
_RELAYS, _PORTS = WeakKeyDictionary(), WeakKeyDictionary()  # by owner


class _Port:
    """A relay's datagrams. They all go over farms' connections."""

    def __init__(self, fence):
        self.book = Book(RELAY.encode(), fence.to_bytes(NONCE_BYTES // 2) + bytes(NONCE_BYTES // 2))

    def send(self, message, size_bytes):
        if isinstance(message, FarmNames):
            self.book.register(message.feeder_id, message.names)
            return
        for connection, data in self.book.seal_one(message):
            connection.write(frame(Sealed(data)))


def farm_datagrams(cluster_key, site_id, boot):
    """A farm's end of those."""
    machine = FarmDatagrams(boot)
    machine.use_keys({RELAY: farm_key(RELAY.encode(), farm_name(cluster_key, site_id, b""))})
    return machine


async def attend(owner, connection, card, ready=None, relay=None, boot=b""):
    """With no `relay`, the farm has one that never fails, and answers at once."""
    machine = _RELAYS.setdefault(owner, RelayMachine())

    def answer(take, *arguments):
        take(*arguments)
        for message in machine.outbox():
            owner.from_relay(RELAY, message)

    if boot:
        owner.datagrams.link(RELAY, port := _PORTS.setdefault(owner, _Port(owner.fence)))
        owner.datagrams.greeted(card.site_id, boot)
    sound = ShareHolder(RELAY, lambda _, __, message: answer(machine.from_owner, message))
    owner.joined(connection, card, ready, relay or sound)
    try:
        while (message := await connection.receive()) and owner.connections.get(card.site_id) is connection:
            if isinstance(message, MaskedShare):
                answer(machine.from_farm, card.site_id, message)
            elif not isinstance(message, Sealed):
                owner.received(connection, message)
            elif taken := port.book.take_one(owner._clock.uptime_s(), message.data, connection, True):
                owner.datagrams.hold(RELAY, [taken[1]])
                owner.take_datagrams()
    finally:
        owner.left(connection)
