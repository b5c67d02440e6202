"""Telling a current replica from a revoked one, whose certificate stays valid until it expires (P7).

A thief gains nothing by a bound token, but could still say that a change was made. So a command first asks
every replica for its list, and keeps the highest beside operator.toml. A thief that answers alone would hide
its revocation, so most replicas must answer. The co-op's own folder needs none: it signs every revocation.
"""

import contextlib
import http.client
import os
import queue
import ssl
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from cryptography import x509

from lowmere.core.protocol.joining import KnownReplicas
from lowmere.core.secagg.mask_keys import public_key
from lowmere.provision.operator import OperatorConfig
from lowmere.runtime.pki.authority import fingerprint, issuer_of, listed_since, replica_authority_name
from lowmere.runtime.pki.replica_list_cache import HEADER, ONLY_LIST, ReplicaListCache

MAJORITY_S = 3.0  # the longest wait for most replicas' lists
REST_S = 0.25  # and then for the rest

_Answer = tuple[bytes, str]  # who answered, and its list as text


class _Poll:
    """One request to every replica for its list. One that hangs holds up neither the answer nor the exit."""

    def __init__(self, urls: Sequence[str], list_at: Callable[[str], _Answer | None]) -> None:
        self.answers: list[_Answer] = []
        self.awaited = list(urls)
        self._count, self._until_s = len(urls), time.monotonic() + MAJORITY_S
        self._ended: queue.SimpleQueue[tuple[str, _Answer | None, float]] = queue.SimpleQueue()

        def ask(url: str) -> None:
            self._ended.put((url, list_at(url), time.monotonic()))

        for url in urls:
            threading.Thread(target=ask, args=(url,), daemon=True).start()

    def has_most(self) -> bool:
        return 2 * len({key for key, _ in self.answers}) > self._count

    def wait(self, is_enough: Callable[[], bool] = bool) -> None:
        """Takes answers until they are enough, or all have come, or the time for the rest is up."""
        with contextlib.suppress(queue.Empty):
            while self.awaited:
                left_s = 0 if is_enough() else max(self._until_s - time.monotonic(), 0)
                url, answer, at_s = self._ended.get(timeout=left_s)
                self.awaited.remove(url)
                self.answers += filter(None, [answer])
                if self.has_most():
                    self._until_s = min(self._until_s, at_s + REST_S)


class RevocationCheck:
    """Judges an API's certificate by the highest replica list that can be had."""

    def __init__(
        self, config: Path, operator: OperatorConfig, connect: Callable[[str], http.client.HTTPConnection]
    ) -> None:
        self._urls, self._connect = operator.replicas, connect
        self._kept = kept_list(config, operator)
        self._signs_lists = os.access(config.resolve().parent / "keys/signing.key", os.R_OK)
        self._poll: _Poll | None = None  # that no certificate has yet been judged by

    def in_order(self) -> list[str]:
        """The addresses as they are listed, but last those that hang while most replicas answer."""
        if len(self._urls) == 1 or not self._kept or not self._urls[0].startswith("https:"):
            return list(self._urls)
        poll = self._poll = _Poll(self._urls, self._list_at)
        poll.wait(lambda: self._urls[0] not in poll.awaited)
        hangs = poll.awaited if self._urls[0] in poll.awaited and poll.has_most() else ()
        return sorted(self._urls, key=lambda url: url in hangs)

    def is_current(self, certificate: x509.Certificate) -> bool:
        """False if too few replicas answer to tell. Raises ConnectionError if its key is not listed."""
        poll, self._poll = self._poll or _Poll(self._urls, self._list_at), None
        poll.wait()
        answers = poll.answers
        if self._kept:
            for _, text in answers:
                self._kept.hear({HEADER: text})
            if self._kept.signed and not self._kept.name_of(fingerprint(certificate.public_key())):
                raise ConnectionError("its keys are not in the replica list")
        return self._signs_lists or self._are_most(answers)

    def _are_most(self, answers: list[_Answer]) -> bool:
        """Whether they are from most addresses, or most of the list. A thief may replay a list of one."""
        listed = len(self._kept.replicas.replicas) if self._kept else 0
        count = min(len(self._urls), listed) if listed > 1 else len(self._urls)
        return 2 * len({key for key, _ in answers}) > count

    def _list_at(self, url: str) -> _Answer | None:
        with (
            contextlib.suppress(OSError, http.client.HTTPException),
            contextlib.closing(self._connect(url)) as connection,
        ):
            if not self._was_replaced(certificate := replicas_certificate(connection)):
                connection.request("GET", "/healthz", headers={ONLY_LIST: "1"})
                key = fingerprint(certificate.public_key()) if certificate else url.encode()
                return key, connection.getresponse().getheader(HEADER, "")
        return None

    def _was_replaced(self, certificate: x509.Certificate | None) -> bool:
        """Whether we know of later keys for that replica. Other unlisted keys may be newer than our list."""
        if not certificate or not self._kept:
            return False
        listed = self._kept.replicas.replicas
        earlier = {replica_authority_name(each.name, since) for each in listed for since in range(each.since)}
        return issuer_of(certificate) in earlier


def known_replicas(config: Path, operator: OperatorConfig) -> KnownReplicas:
    """What a token for joining should say of the replicas, by the highest list that a command has heard."""
    if not (kept := kept_list(config, operator)):
        return KnownReplicas()
    return KnownReplicas(kept.replicas.number, tuple(each.tls_key for each in kept.replicas.replicas))


def cluster_key_of(config: Path, operator: OperatorConfig) -> bytes | None:
    """The co-op's public key, from operator.toml or the co-op's own folder; None if neither has it."""
    try:
        return bytes.fromhex(operator.cluster_key) or public_key(private_cluster_key(config))
    except ValueError:
        return None


def private_cluster_key(config: Path) -> bytes:
    """The co-op's private key; empty unless this operator.toml is in the co-op's own folder."""
    try:
        return (config.resolve().parent / "keys/signing.key").read_bytes()
    except OSError:
        return b""


def kept_list(config: Path, operator: OperatorConfig) -> ReplicaListCache | None:
    """The list kept beside operator.toml, or the co-op's own if that is there. None without a cluster key."""
    folder = config.resolve().parent
    if not (key := cluster_key_of(config, operator)):
        return None
    path, own = folder / "replica-list", ReplicaListCache(key, folder / "keys/replica-list").signed
    return ReplicaListCache(key, path if path.exists() or os.access(folder, os.W_OK) else None, own)


def replicas_certificate(connection: http.client.HTTPConnection) -> x509.Certificate | None:
    """The server's certificate, if the co-op made it for a replica. An API may have one from elsewhere."""
    if not connection.sock:
        connection.connect()
    if not isinstance(connection.sock, ssl.SSLSocket):
        return None
    certificate = x509.load_der_x509_certificate(connection.sock.getpeercert(binary_form=True) or b"")
    return certificate if listed_since(certificate) else None
