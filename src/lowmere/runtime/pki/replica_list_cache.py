"""The highest replica list that a program has seen, and the check of a TLS peer against it.

A certificate shows only that a key was once a replica's. So replicas put their list in a header of each
request and answer, and the other end takes it if it is higher, and then looks for the peer's key in it. A
program that missed any number of changes can thus still talk to a current replica, and never again to a
revoked one.
"""

import base64
import contextlib
import fcntl
import logging
from collections.abc import Callable, Mapping
from pathlib import Path

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.replica_list import ReplicaList, SignedReplicaList, verify_list
from lowmere.runtime.files import write_atomically

log = logging.getLogger(__name__)

HEADER = "Lowmere-Replica-List"
ONLY_LIST = "Lowmere-Only-List"  # a header by which a request asks for nothing else


def list_as_text(signed: SignedReplicaList) -> str:
    """A signed replica list in base64, for a header or for JSON."""
    return base64.b64encode(encode(signed)).decode()


def list_from_text(text: str) -> SignedReplicaList:
    """The signed replica list in base64 text, with its signature unchecked. Raises Malformed."""
    try:
        return decode(base64.b64decode(text, validate=True), SignedReplicaList)
    except ValueError as error:
        raise Malformed(f"the replica list can't be read: {error}") from None


class ReplicaListCache:
    """A replica list that only moves forward, in a file that several processes may share."""

    def __init__(
        self, cluster_key: bytes, path: Path | None, pinned: SignedReplicaList | None = None
    ) -> None:
        """`pinned` counts unless the file holds a higher list."""
        self._cluster_key, self._path = cluster_key, path
        self.signed: SignedReplicaList | None = None
        self.replicas = ReplicaList(0, ())  # which admits nobody
        self._text = ""
        self.on_change: set[Callable[[], None]] = set()
        self.write: Callable[[Path, SignedReplicaList], None] = self._write  # A farm's must not wait long.
        self._stamp: object = None  # of the file, when it was last read
        if pinned:
            self._take(pinned)
        self.refresh()

    def refresh(self) -> ReplicaList:
        """The list, after taking any higher one that another process has saved."""
        with contextlib.suppress(OSError, Malformed):
            if self._path and (stamp := _stamp(self._path)) != self._stamp:
                data, self._stamp = self._path.read_bytes(), stamp
                self._take(decode(data, SignedReplicaList))
        return self.replicas

    def offer(self, signed: SignedReplicaList) -> None:
        """Keep it if it is higher. Raises Malformed unless the cluster key signed it."""
        if not self._take(signed) or not self._path:
            return
        try:
            self.write(self._path, signed)
        except OSError as error:
            log.error("can't save replica list %d: %s", self.replicas.number, error)
        self._stamp = None
        self.refresh()

    def headers(self) -> dict[str, str]:
        """The HTTP headers that pass our list to a peer."""
        self.refresh()
        return {HEADER: self._text}

    def hear(self, headers: Mapping[str, str]) -> None:
        """Take the list in a peer's headers, if it is valid and higher."""
        self.refresh()
        if (text := headers.get(HEADER, self._text)) != self._text:
            with contextlib.suppress(Malformed):
                self.offer(list_from_text(text))

    def name_of(self, key: bytes) -> str | None:
        """The listed replica whose TLS key has this fingerprint."""
        return next((each.name for each in self.replicas.replicas if each.tls_key == key), None)

    def _write(self, path: Path, signed: SignedReplicaList) -> None:
        """Save a list, unless the file holds a higher one."""
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.with_suffix(".lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            write_atomically(path, encode(ReplicaListCache(self._cluster_key, path, signed).signed))

    def _take(self, signed: SignedReplicaList) -> bool:
        if signed == self.signed:
            return False
        if (replicas := verify_list(signed, self._cluster_key)).number <= self.replicas.number:
            return False
        self.signed, self.replicas, self._text = signed, replicas, list_as_text(signed)
        for tell in list(self.on_change):
            tell()
        return True


def _stamp(path: Path) -> object:
    stat = path.stat()
    return stat.st_ino, stat.st_ctime_ns, stat.st_size
