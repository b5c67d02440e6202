"""The co-op's numbered list of its replicas and their keys (P7).

It is signed by the cluster key, which stays on the operator's machine. Replicas, farms and meters each keep
the highest list that they have seen, so it can be passed on by anyone.
"""

import contextlib
import math
from dataclasses import dataclass
from functools import cached_property, lru_cache
from typing import Annotated, ClassVar, Self

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.core.grid.time import Timetable
from lowmere.core.protocol.codec import Malformed, Message, Number, decode, encode

_PURPOSE = b"lowmere replica list"
UNTIL_CONFIRMED = math.inf
SKIP_MARGIN = 2  # rounds between timetables, so that no farm takes an earlier one's outcome for a recent one

Bytes32 = Annotated[bytes, Meta(min_length=32, max_length=32)]


class ListedReplica(Struct, frozen=True, array_like=True):
    """One replica's name and public keys."""

    name: str
    since: Number  # the first list that had these keys
    signing_key: Bytes32  # Ed25519, public
    tls_key: Bytes32  # the fingerprint of the key in its certificate
    authority_key: bytes  # P-256, public and compressed; signs that replica's certificates and no others


class LoneHistory(Struct, frozen=True, omit_defaults=True):
    """How far the store had got when a cluster of one grew. The co-op vouches for each feeder's last outcome.

    The new replicas can't prove those for themselves, and the lone one's word won't do: its key may be stolen
    later.
    """

    recovery_epoch: int
    revision: int  # of the last write of any feeder's digest
    lost_until_s: float  # A restore or recovery may have lost rounds that started up to then.
    versions: tuple[str, ...] = ()  # each feeder's `Outcome.version_digest`; a restore loses `revision`


class ReplicaList(Struct, frozen=True, array_like=True):
    """The replicas whose signatures count, as of one numbered list."""

    FORMAT: ClassVar[int] = 2

    number: Number  # from 1
    replicas: Annotated[tuple[ListedReplica, ...], Meta(min_length=1)]
    # No farm charges under the outcome of a round that started earlier, since a thief may have set its caps
    # or its roster. It is UNTIL_CONFIRMED from a theft until the operator has confirmed those.
    charge_from_s: float = 0.0
    lone_history: LoneHistory | None = None  # from growing a cluster of one, until a replica is revoked
    # Empty until `lowmere skip-rounds`. Then each timetable that there has been: its first round and epoch.
    epochs: tuple[tuple[Number, float], ...] = ()
    # A hash of the login that last confirmed a theft, as it was then. Older backups bring back no other.
    confirmed_by: str = ""
    # Each list that the cluster stored to revoke keys, and a time by which it had. No round that started
    # later ran under an earlier list.
    revocations: tuple[tuple[Number, float], ...] = ()

    def timetable(self, given: Timetable, round: float = math.inf) -> Timetable:
        """The timetable that is in force, or that this round ran by. `given` is any that there has been."""
        epochs_s = [epoch_s for first, epoch_s in self.epochs if first <= round]
        return given._replace(epoch_s=epochs_s[-1]) if epochs_s else given

    def is_skipped(self, round: int) -> bool:
        """Whether a round is of an earlier timetable, so that a wrong clock may have dated it."""
        return bool(self.epochs) and round < self.epochs[-1][0]

    def skipping(self, last_round: int, timetable: Timetable, now_s: float) -> Self:
        """The list with a timetable by which `last_round` is long over at `now_s`. Rounds start as before."""
        rounds = last_round + SKIP_MARGIN - timetable.earliest_round(now_s)
        epoch_s = timetable.epoch_s - rounds * timetable.round_s
        return replace(self, epochs=(*(self.epochs or [(0, timetable.epoch_s)]), (last_round + 1, epoch_s)))

    @property
    def holds_charging(self) -> bool:
        """Whether no farm may charge until the operator has confirmed the caps and rosters."""
        return self.charge_from_s == UNTIL_CONFIRMED

    def distrusts(self, round: int, timetable: Timetable) -> bool:
        """Whether a round, or the version that it published, may rest on what a thief stored."""
        middle_s = timetable.start_of(round) + timetable.round_s / 2
        return self.charge_from_s > 0 and middle_s < self.charge_from_s

    @property
    def majority(self) -> int:
        """How many signatures an outcome needs."""
        return len(self.replicas) // 2 + 1

    @property
    def least_signers(self) -> int:
        """The fewest signatures that no one replica can make, unless it is the only one."""
        return min(2, self.majority)

    @property
    def signing_keys(self) -> list[bytes]:
        """The replicas' public Ed25519 keys."""
        return [each.signing_key for each in self.replicas]

    def had_replaced(self, earlier: "ReplicaList", start_s: float) -> bool:
        """Whether a revocation had ended the earlier list before a round that started then."""
        return any(earlier.number < number and start_s > by_s for number, by_s in self.revocations)

    def may_revoke(self, earlier: "ReplicaList") -> bool:
        """Whether a key has gone since the earlier list, or may have come and gone in between."""
        return self.number > earlier.number + 1 or not set(earlier.signing_keys) <= set(self.signing_keys)


class SignedReplicaList(Message, frozen=True):
    """The co-op's list of its replicas, as it is sent and stored."""

    body: bytes
    signature: bytes


def sign_list(replicas: ReplicaList, private_cluster_key: bytes) -> SignedReplicaList:
    """The list, signed with the cluster key.

    It outlasts a return to an earlier release. So it is in format 1 unless it has `epochs`, the one later
    field that a reader may not pass over.
    """
    body = encode(replicas) if replicas.epochs else b"\x01" + encode(replicas)[1:]
    key = Ed25519PrivateKey.from_private_bytes(private_cluster_key)
    return SignedReplicaList(body, key.sign(_PURPOSE + body))


def verify_list(signed: SignedReplicaList, cluster_key: bytes) -> ReplicaList:
    """The list. Raises Malformed unless the cluster key signed it."""
    if not is_signed(cluster_key, signed.signature, _PURPOSE + signed.body):
        raise Malformed("the replica list is not signed by this cluster's key")
    # Format 2 only adds a field. To look for a converter would import them all, in every command.
    return decode(b"\x02" + signed.body[1:] if signed.body[:1] == b"\x01" else signed.body, ReplicaList)


def highest_list(
    cluster_key: bytes, pinned: SignedReplicaList, heard: SignedReplicaList | None
) -> SignedReplicaList:
    """The list that was heard, if it is valid and higher than the pinned one."""
    with contextlib.suppress(Malformed):
        if heard and verify_list(heard, cluster_key).number > verify_list(pinned, cluster_key).number:
            return heard
    return pinned


@lru_cache(maxsize=64)
def is_signed(key: bytes, signature: bytes, data: bytes) -> bool:
    """Whether the key signed the data. Simulated farms that share a process check the same bytes once."""
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, data)
    except InvalidSignature:
        return False
    return True


@dataclass(frozen=True)
class Credentials:
    """A replica's own signing key, and the list by which it knows the others'."""

    key: Ed25519PrivateKey
    cluster_key: bytes  # public
    replica_list: SignedReplicaList

    @classmethod
    def alone(cls, private_key: bytes) -> Self:
        """For a study, whose one owner is the whole cluster and has no TLS."""
        key = Ed25519PrivateKey.from_private_bytes(private_key)
        public = key.public_key().public_bytes_raw()
        only = ListedReplica("alone", 1, public, bytes(32), bytes(32))
        return cls(key, public, sign_list(ReplicaList(1, (only,)), private_key))

    @cached_property
    def public_key(self) -> bytes:
        """The public half of its signing key."""
        return self.key.public_key().public_bytes_raw()

    @cached_property
    def replicas(self) -> ReplicaList:
        """Its replica list, verified."""
        return verify_list(self.replica_list, self.cluster_key)
