"""The co-op's numbered list of its replicas and their keys (P7).

It is signed by the cluster key, which stays on the operator's machine. Replicas, farms and meters each keep
the highest list that they have seen, so it can be passed on by anyone.
"""

from typing import Annotated

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec import Meta, Struct

from lowmere.protocol.codec import Malformed, decode, encode
from lowmere.protocol.messages import Number, SignedReplicaList

_PURPOSE = b"lowmere replica list"

Bytes32 = Annotated[bytes, Meta(min_length=32, max_length=32)]


class ListedReplica(Struct, frozen=True, array_like=True):
    name: str
    since: Number  # the first list that had these keys
    signing_key: Bytes32  # Ed25519, public
    tls_key: Bytes32  # the fingerprint of the key in its certificate
    authority_key: bytes  # P-256, public and compressed; signs that replica's certificates and no others


class ReplicaList(Struct, frozen=True, array_like=True):
    number: Number  # from 1
    replicas: Annotated[tuple[ListedReplica, ...], Meta(min_length=1)]

    @property
    def majority(self) -> int:
        return len(self.replicas) // 2 + 1

    @property
    def signing_keys(self) -> list[bytes]:
        return [each.signing_key for each in self.replicas]


def sign_list(replicas: ReplicaList, private_cluster_key: bytes) -> SignedReplicaList:
    body = encode(replicas)
    key = Ed25519PrivateKey.from_private_bytes(private_cluster_key)
    return SignedReplicaList(body, key.sign(_PURPOSE + body))


def verify_list(signed: SignedReplicaList, cluster_key: bytes) -> ReplicaList:
    """The list. Raises Malformed unless the cluster key signed it."""
    try:
        Ed25519PublicKey.from_public_bytes(cluster_key).verify(signed.signature, _PURPOSE + signed.body)
    except InvalidSignature:
        raise Malformed("the replica list is not signed by this cluster's key") from None
    return decode(signed.body, ReplicaList)
