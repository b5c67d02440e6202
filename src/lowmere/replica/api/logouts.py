"""Logging out at one replica ends that login's sessions of the page at every replica.

A browser shares no cookie between hosts, so the replicas can't tell which sessions are one browser's. Each
logout therefore writes its login's key in the store. A cookie holds the revision of that key, or of the last
restore or recovery if that is later, as of when it was made. It is good only while the two agree.

A logout is a change with an audit entry, so the outside copies show a store that has lost one. That store is
then restored, which changes every revision's base and so ends all sessions.
"""

import asyncio
import contextlib
from pathlib import Path

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.replica.api.caller import revision_base
from lowmere.runtime.files import write_atomically
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, change
from lowmere.store.client import Client, Get, Item, Put, StoreUnavailable, revision_of, unchanged
from lowmere.store.recovery_marker import marker_in


class Logouts:
    """Each login's last logout, as this replica last read it, and those that it has yet to store.

    The latter are kept in `file`, so that a restart before the quorum is back forgets none.
    """

    def __init__(self, file: Path) -> None:
        self._revisions: dict[str, int] | None = None
        self._base = self._restored_revision = 0
        self._file, self._storing = file, asyncio.Lock()
        self.unstored: list[str] = []  # logins
        with contextlib.suppress(OSError, Malformed):
            self.unstored = decode(file.read_bytes(), list[str])

    def take(self, items: list[Item], gaps: list[Item]) -> None:
        """Take what one read of every key under `layout.LOGOUTS`, and of `layout.GAP`, found."""
        self._revisions = {item.key.removeprefix(layout.LOGOUTS): item.revision for item in items}
        self._base, self._restored_revision = revision_base(marker_in(gaps)), revision_of(gaps)

    def stamp(self, name: str) -> str:
        """What a cookie of this login must begin with. Empty if nothing has ever logged it out."""
        number = self._base + max((self._revisions or {}).get(name, 0), self._restored_revision)
        return f"{number}-" if number else ""

    def has_ended(self, name: str, cookie: str) -> bool:
        """Whether the login is known to have logged out since this cookie was made."""
        stamp = "".join(cookie.rpartition("-")[:2])
        return name in self.unstored or (self._revisions is not None and stamp != self.stamp(name))

    def add(self, name: str) -> None:
        """Note a logout, which `store` then passes on."""
        self.unstored.append(name)
        self._save()

    async def store(self, client: Client) -> None:
        """Try to store the logouts that are not stored yet. None is stored during a restore."""
        with contextlib.suppress(StoreUnavailable):
            async with self._storing:
                while self.unstored:
                    (gaps,), name = await client.read(Get(layout.GAP)), self.unstored[0]
                    if marker_in(gaps).is_restoring:
                        return
                    event, write = AuditEvent("logged out of the page"), Put(layout.LOGOUTS + name, b"")
                    if await change(client, name, event, [unchanged(layout.GAP, gaps)], [write]):
                        del self.unstored[0]
                        self._save()

    def _save(self) -> None:
        with contextlib.suppress(OSError):  # A full disk must not keep a logout from the store.
            write_atomically(self._file, encode(self.unstored), 0o600)
