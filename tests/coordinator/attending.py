"""Joins a stand-in for a connection to an owner, as a worker joins a real one."""


async def attend(owner, connection, card, ready=None, relay=None):
    owner.joined(connection, card, ready, relay)
    try:
        while (message := await connection.receive()) and owner.connections.get(card.site_id) is connection:
            owner.received(connection, message)
    finally:
        owner.left(connection)
