"""Logging out at one replica ends that login's sessions of the page at every replica.

A browser shares no cookie between hosts, so the replicas can't tell which sessions are one browser's. Each
logout therefore writes its login's key in the store, and a cookie holds the revision that this key had when
it was made. It is good only while the two agree. A restore or a recovery changes every revision's base, so
a logout that the store has lost brings no session back.
"""

import contextlib

from lowmere.store import layout
from lowmere.store.client import Client, Item, Put, StoreUnavailable


class Logouts:
    """Each login's last logout, as this replica last read it, and those that it has yet to store."""

    def __init__(self) -> None:
        self._revisions: dict[str, int] | None = None
        self._base = 0
        self.unstored: set[str] = set()  # logins

    def take(self, items: list[Item], base: int) -> None:
        """Take what a read of every key under `layout.LOGOUTS` found."""
        self._revisions = {item.key.removeprefix(layout.LOGOUTS): item.revision for item in items}
        self._base = base

    def stamp(self, name: str) -> str:
        """What a cookie of this login must begin with. Empty if it has never logged out."""
        number = self._base + (self._revisions or {}).get(name, 0)
        return f"{number}-" if number else ""

    def has_ended(self, name: str, cookie: str) -> bool:
        """Whether the login is known to have logged out since this cookie was made."""
        stamp = "".join(cookie.rpartition("-")[:2])
        return self._revisions is not None and stamp != self.stamp(name)

    async def store(self, client: Client) -> None:
        """Try to store the logouts that are not stored yet."""
        with contextlib.suppress(StoreUnavailable):
            if names := set(self.unstored):
                await client.txn((), [Put(layout.LOGOUTS + name, b"") for name in names])
                self.unstored -= names
