"""How a round ended, signed by the cluster. It is all that a farm needs to run its battery."""

import hashlib

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec import Struct

from lowmere.limits.envelope import SafetyLimits
from lowmere.protocol.codec import Malformed, decode, encode
from lowmere.protocol.messages import Number, Signed
from lowmere.protocol.policy import Policy

_PURPOSE = b"lowmere outcome"


class Outcome(Struct, frozen=True, array_like=True):
    """A version bears the number of the round that published it, so no number can come up twice."""

    feeder_id: str
    round: Number
    start_s: float
    length_s: float
    version: Number  # the active one: this round's, or an earlier one if it was refused
    policy: Policy
    limit: SafetyLimits

    @property
    def published(self) -> bool:
        return self.version == self.round


def policy_sha256(policy: Policy) -> str:
    return hashlib.sha256(encode(policy)).hexdigest()


def sign(outcome: Outcome, key: Ed25519PrivateKey) -> Signed:
    body = encode(outcome)
    return Signed(body, key.sign(_PURPOSE + body))


def verify(signed: Signed, key: Ed25519PublicKey) -> Outcome:
    try:
        key.verify(signed.signature, _PURPOSE + signed.body)
    except InvalidSignature:
        raise Malformed("the outcome is not signed by this cluster") from None
    return decode(signed.body, Outcome)
