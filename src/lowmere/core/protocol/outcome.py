"""How a round ended, signed by a majority of the replicas. It is all that a farm needs to run its battery."""

import contextlib
import hashlib
from typing import ClassVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct

from lowmere.core.limits.envelope import SafetyLimits
from lowmere.core.protocol.codec import Malformed, Number, decode, encode
from lowmere.core.protocol.messages import Signature, SignedOutcome
from lowmere.core.protocol.policy import Policy
from lowmere.core.protocol.replica_list import ReplicaList, is_signed, verify_list

_PURPOSE = b"lowmere outcome"


class Outcome(Struct, frozen=True, array_like=True):
    """How a round ended: the active version, its policy, and the safety limits.

    A version bears the number of the round that published it, so no number can come up twice.
    """

    FORMAT: ClassVar[int] = 2

    feeder_id: str
    round: Number
    start_s: float
    length_s: float
    version: Number  # the active one: this round's, or an earlier one if it was refused
    policy: Policy
    limit: SafetyLimits
    # The first round after the last restore or recovery, or 0. Versions before it may have been lost.
    lost_before: Number = 0

    @property
    def published(self) -> bool:
        """Whether this round published a version, or else was refused."""
        return self.version == self.round

    @property
    def version_digest(self) -> str:
        """A hash of the feeder, the version's number and its policy, in hex."""
        named = encode((self.feeder_id, self.version, policy_sha256(self.policy)))
        return hashlib.blake2b(named, digest_size=16).hexdigest()

    @property
    def missed_s(self) -> float:
        """When a farm that has heard no later outcome takes the next round for missed."""
        return self.start_s + 1.25 * self.length_s


def policy_sha256(policy: Policy) -> str:
    """The policy's digest, in hex. One that was published in format 1 keeps the digest that it had."""
    with contextlib.suppress(Malformed):
        if policy.tail and decode(policy.tail, Policy) == policy:
            return hashlib.sha256(policy.tail).hexdigest()
    return hashlib.sha256(encode(policy)).hexdigest()


def signature_of(body: bytes, key: Ed25519PrivateKey) -> Signature:
    """One replica's signature of an encoded outcome."""
    return Signature(key.public_key().public_bytes_raw(), key.sign(_PURPOSE + body))


def sign(outcome: Outcome, *keys: Ed25519PrivateKey) -> SignedOutcome:
    """The outcome, with a signature by each of the keys."""
    body = encode(outcome)
    return SignedOutcome(body, tuple(signature_of(body, key) for key in keys))


def signers(signed: SignedOutcome, replicas: ReplicaList) -> set[bytes]:
    """The listed keys whose signatures of the outcome are valid."""
    offered = {each.key: each.value for each in signed.signatures}
    data = _PURPOSE + signed.body
    return {key for key in replicas.signing_keys if key in offered and is_signed(key, offered[key], data)}


def verify(signed: SignedOutcome, replicas: ReplicaList) -> Outcome:
    """The outcome. Raises Malformed unless a majority of these replicas signed it."""
    if (count := len(signers(signed, replicas))) < replicas.majority:
        raise Malformed(
            f"the outcome is not signed by this cluster: it has {count} valid signatures, and replica list "
            f"{replicas.number} needs {replicas.majority}"
        )
    return decode(signed.body, Outcome)


def verify_earlier(
    signed: SignedOutcome, cluster_key: bytes, replicas: ReplicaList, least: int = 1
) -> Outcome:
    """An outcome that may have been signed before `replicas` was issued.

    Raises Malformed unless it has a majority of its own list and `least` signers, one of them still listed.
    Revoked keys count only for rounds from before their revocation. One signer is enough for a version that
    the co-op vouched for when the cluster grew from one.
    """
    then = verify_list(signed.replica_list, cluster_key) if signed.replica_list else replicas
    outcome, keys = verify(signed, then), signers(signed, then)
    if (lone := replicas.lone_history) and outcome.version_digest in lone.versions:
        least = 1
    if len(keys) < least or keys.isdisjoint(replicas.signing_keys):
        raise Malformed(f"too few of the outcome's signers count under replica list {replicas.number}")
    return verify(signed, replicas) if replicas.had_replaced(then, outcome.start_s) else outcome
