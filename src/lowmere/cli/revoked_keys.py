"""Keeping the operator's token from a revoked replica, whose certificate stays valid until it expires (P7).

A colleague has only operator.toml, and nobody tells that of a revocation. So before a command shows its
token, it asks every replica for its list, which takes no token, and keeps the highest beside that file.
A thief that answers alone would hide its revocation, so most replicas must answer. The co-op's own folder
needs no answers, since it signs every revocation.
"""

import contextlib
import http.client
import os
import queue
import ssl
import threading
import time
from collections.abc import Callable
from pathlib import Path

from cryptography import x509

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.joining import KnownReplicas
from lowmere.core.protocol.replica_list import ReplicaList
from lowmere.core.secagg.mask_keys import public_key
from lowmere.provision.operator import OperatorConfig
from lowmere.runtime.pki.authority import fingerprint, issuer_of, listed_since, replica_authority_name
from lowmere.runtime.pki.replica_list_cache import HEADER, ReplicaListCache, list_from_text

MAJORITY_S = 3.0  # the longest wait for most replicas' lists
REST_S = 0.25  # and then for the rest

_Answer = tuple[bytes, str]  # who answered, and its list as text


class RevocationCheck:
    """Judges an API's certificate by the highest replica list that can be had."""

    def __init__(
        self, config: Path, operator: OperatorConfig, connect: Callable[[str], http.client.HTTPConnection]
    ) -> None:
        self._urls, self._connect = operator.replicas, connect
        self._kept = _kept_list(config.resolve().parent, operator)
        self._signs_lists = os.access(config.resolve().parent / "keys/signing.key", os.R_OK)

    def may_show_token(self, connection: http.client.HTTPConnection) -> bool:
        """False if too few replicas answer to tell. Raises ConnectionError if its key is not listed."""
        if not (certificate := _replicas_certificate(connection)):
            return True
        answers, key = self._ask_all(), fingerprint(certificate.public_key())
        heard = [text for _, text in answers if text]
        if self._kept:
            for text in heard:
                self._kept.hear({HEADER: text})
            lists, advice = [self._kept.replicas] if self._kept.signed else [], ""
        else:  # A forged list can't be told from a true one, so any is enough to shut a key out.
            lists, advice = _unverified(heard), " of every replica, and operator.toml has no `cluster_key`"
        if any(key not in {each.tls_key for each in listed.replicas} for listed in lists):
            raise ConnectionError(f"its keys are not in the replica list{advice}")
        return self._signs_lists or self._are_most(answers)

    def _are_most(self, answers: list[_Answer]) -> bool:
        """Whether they are from most addresses, or most of the list. A thief may replay a list of one."""
        listed = len(self._kept.replicas.replicas) if self._kept else 0
        count = min(len(self._urls), listed) if listed > 1 else len(self._urls)
        return 2 * len({key for key, _ in answers}) > count

    def _ask_all(self) -> list[_Answer]:
        """The replicas' lists. One that hangs holds up neither the answer nor the exit."""
        answers: queue.SimpleQueue[_Answer | None] = queue.SimpleQueue()
        for url in self._urls:
            threading.Thread(target=lambda url=url: answers.put(self._list_at(url)), daemon=True).start()
        heard, until_s = list[_Answer](), time.monotonic() + MAJORITY_S
        with contextlib.suppress(queue.Empty):
            for _ in self._urls:
                heard += filter(None, [answers.get(timeout=max(until_s - time.monotonic(), 0))])
                if 2 * len({key for key, _ in heard}) > len(self._urls):
                    until_s = min(until_s, time.monotonic() + REST_S)
        return heard

    def _list_at(self, url: str) -> _Answer | None:
        with (
            contextlib.suppress(OSError, http.client.HTTPException),
            contextlib.closing(self._connect(url)) as connection,
        ):
            if not self._was_replaced(certificate := _replicas_certificate(connection)):
                connection.request("GET", "/healthz")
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
    if not (kept := _kept_list(config.resolve().parent, operator)):
        return KnownReplicas()
    return KnownReplicas(kept.replicas.number, tuple(each.tls_key for each in kept.replicas.replicas))


def _kept_list(folder: Path, operator: OperatorConfig) -> ReplicaListCache | None:
    """The list kept beside operator.toml, or the co-op's own if that is there. None without a cluster key."""
    try:
        key = bytes.fromhex(operator.cluster_key) or public_key((folder / "keys/signing.key").read_bytes())
    except (OSError, ValueError):
        return None
    path, own = folder / "replica-list", ReplicaListCache(key, folder / "keys/replica-list").signed
    return ReplicaListCache(key, path if path.exists() or os.access(folder, os.W_OK) else None, own)


def _unverified(texts: list[str]) -> list[ReplicaList]:
    lists = []
    for text in texts:
        with contextlib.suppress(Malformed):
            lists.append(decode(list_from_text(text).body, ReplicaList))
    return lists


def _replicas_certificate(connection: http.client.HTTPConnection) -> x509.Certificate | None:
    """The server's certificate, if the co-op made it for a replica. An API may have one from elsewhere."""
    if not connection.sock:
        connection.connect()
    if not isinstance(connection.sock, ssl.SSLSocket):
        return None
    certificate = x509.load_der_x509_certificate(connection.sock.getpeercert(binary_form=True) or b"")
    return certificate if listed_since(certificate) else None
