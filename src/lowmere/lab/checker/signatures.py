"""Checking replicas' signatures, apart from the code by which farms check them."""

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from lowmere.protocol.codec import decode
from lowmere.protocol.messages import SignedOutcome, SignedReplicaList
from lowmere.protocol.replica_list import ReplicaList


def listed_keys(replica_list: str) -> set[bytes]:
    """The signing keys in a farm's `replica_list`."""
    body = decode(bytes.fromhex(replica_list), SignedReplicaList).body
    return {each.signing_key for each in decode(body, ReplicaList).replicas}


def is_majority_signed(signed: SignedOutcome, replica_list: str) -> bool:
    """Whether most of the listed replicas signed the outcome."""
    keys, data = listed_keys(replica_list), b"lowmere outcome" + signed.body
    valid = {
        each.key for each in signed.signatures if each.key in keys and verifies(each.key, each.value, data)
    }
    return 2 * len(valid) > len(keys)


def verifies(key: bytes, signature: bytes, data: bytes) -> bool:
    """Whether the key signed the data."""
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, data)
    except InvalidSignature:
        return False
    return True
