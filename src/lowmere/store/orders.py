"""The operator's standing orders for each feeder."""

from lowmere.protocol.codec import decode
from lowmere.protocol.orders import Orders
from lowmere.store.client import Item


def orders_in(items: list[Item]) -> tuple[Orders, int]:
    """What a read of a feeder's orders found, and their revision."""
    return (decode(items[0].value, Orders), items[0].revision) if items else (Orders(), 0)
