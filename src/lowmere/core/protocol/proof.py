"""The replicas' signatures of a month's proof, which anyone can check with the co-op's public key."""

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.replica_list import (
    Credentials,
    ReplicaList,
    SignedReplicaList,
    is_signed,
    verify_list,
)

_PURPOSE = b"lowmere proof\n"
_COOP_PURPOSE = b"lowmere countersigned proof\n"


class ProofSignatures(Struct, frozen=True, omit_defaults=True):
    """Signatures of one proof, and the co-op's list that names their keys."""

    replica_list: SignedReplicaList
    signatures: dict[str, bytes]  # by the replica's public key, in hex
    countersignature: bytes = b""  # by the co-op's own key, which no replica holds


class SignedProof(Struct, frozen=True):
    """A feeder's draw and cap in each quarter-hour of a month, as one replica vouches for it."""

    table: str  # CSV
    until_s: int  # where the table ends: at the month's end, unless that is yet to come
    signed: ProofSignatures


def sign_proof(table: bytes, own: Credentials) -> ProofSignatures:
    """One replica's signature of a table."""
    return ProofSignatures(own.replica_list, {own.public_key.hex(): own.key.sign(_PURPOSE + table)})


def countersign(table: bytes, signed: ProofSignatures, private_cluster_key: bytes) -> ProofSignatures:
    """The signatures, with the co-op's."""
    key = Ed25519PrivateKey.from_private_bytes(private_cluster_key)
    return replace(signed, countersignature=key.sign(_COOP_PURPOSE + table))


def signers_of(table: bytes, signed: ProofSignatures, cluster_key: bytes) -> tuple[list[str], ReplicaList]:
    """The names of the listed replicas that signed the table. Raises Malformed unless they are a majority."""
    listed = verify_list(signed.replica_list, cluster_key)
    names = [
        each.name
        for each in listed.replicas
        if is_signed(each.signing_key, signed.signatures.get(each.signing_key.hex(), b""), _PURPOSE + table)
    ]
    if len(names) < listed.majority:
        raise Malformed(
            f"{len(names)} of {len(listed.replicas)} replicas signed it, and {listed.majority} must"
        )
    if signed.countersignature and not is_signed(cluster_key, signed.countersignature, _COOP_PURPOSE + table):
        raise Malformed("its countersignature is not the co-op's")
    return names, listed
