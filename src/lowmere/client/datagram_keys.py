"""The keys that replicas have given a farm for its datagrams. Each is dropped with its replica's listing."""

import logging
from collections.abc import Callable
from functools import partial
from pathlib import Path

from msgspec import Struct

from lowmere.client.connection import DatagramAccess
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.runtime.files import write_atomically
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache

log = logging.getLogger(__name__)

FILE_NAME = "datagram-keys"


class _Saved(Struct, frozen=True):
    holder: bytes
    by_address: dict[str, DatagramAccess]


class DatagramKeys:
    """Keys by relay's address. With a `folder` they are kept there, which saves a handshake for each."""

    def __init__(self, listed: ReplicaListCache, holder: bytes, folder: Path | None = None) -> None:
        """`holder` is anything that changes with the farm's own keys."""
        self.listed, self._holder, self._path = listed, holder, folder / FILE_NAME if folder else None
        self.write: Callable[[Path, bytes], None] = partial(write_atomically, mode=0o600)
        self.on_change: Callable[[], None] = lambda: None
        self.by_address = self._of_listed(self._load())
        listed.on_change.add(lambda: self._keep(self.by_address))

    def learn(self, address: str, access: DatagramAccess | None) -> None:
        """Take what a relay has just offered. With None it takes no datagrams."""
        others = {other: each for other, each in self.by_address.items() if other != address}
        self._keep(others | {address: access} if access else others)

    def begin_again(self, holder: bytes) -> None:
        """Drop them all, since the farm has new keys of its own."""
        self._holder = holder
        self._keep({})

    def _of_listed(self, by_address: dict[str, DatagramAccess]) -> dict[str, DatagramAccess]:
        return {address: each for address, each in by_address.items() if self.listed.name_of(each.replica)}

    def _keep(self, by_address: dict[str, DatagramAccess]) -> None:
        if (by_address := self._of_listed(by_address)) == self.by_address:
            return
        self.by_address = by_address
        self.on_change()
        try:
            if self._path:
                self.write(self._path, encode(_Saved(self._holder, by_address)))
        except OSError as error:
            log.warning("can't keep the keys for datagrams, which will be fetched again: %s", error)

    def _load(self) -> dict[str, DatagramAccess]:
        try:
            saved = decode(self._path.read_bytes(), _Saved) if self._path else None
        except FileNotFoundError:
            return {}
        except (OSError, Malformed) as error:
            log.warning("ignoring %s, which can be fetched again: %s", self._path, error)
            return {}
        return saved.by_address if saved and saved.holder == self._holder else {}
