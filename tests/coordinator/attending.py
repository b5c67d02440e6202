"""Joins a stand-in for a connection to an owner, as a worker joins a real one."""

from weakref import WeakKeyDictionary

from lowmere.core.protocol.messages import MaskedShare
from lowmere.core.protocol.relay.machine import RelayMachine
from lowmere.replica.link.peer import ShareHolder

_RELAYS = WeakKeyDictionary()  # by owner


async def attend(owner, connection, card, ready=None, relay=None):
    """With no `relay`, the farm has one that never fails, and answers at once."""
    machine = _RELAYS.setdefault(owner, RelayMachine())

    def answer(take, *arguments):
        take(*arguments)
        for message in machine.outbox():
            owner.from_relay("sound", message)

    sound = ShareHolder("sound", lambda _, __, message: answer(machine.from_owner, message))
    owner.joined(connection, card, ready, relay or sound)
    try:
        while (message := await connection.receive()) and owner.connections.get(card.site_id) is connection:
            if isinstance(message, MaskedShare):
                answer(machine.from_farm, card.site_id, message)
            else:
                owner.received(connection, message)
    finally:
        owner.left(connection)
