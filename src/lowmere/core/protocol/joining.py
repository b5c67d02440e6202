"""Joining: the token that an installer is given, and the one call to the API that uses it."""

import base64
import zlib
from typing import Annotated, Self

from msgspec import Meta, Struct

from lowmere.core.grid.site import Amount, Site
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.replica_list import SignedReplicaList
from lowmere.core.secagg.mask_keys import Invitation, SignedMaskKey

JOIN_PATH = "/api/v1/join"
METER_JOIN_PATH = "/api/v1/join-meter"
Seconds = Annotated[float, Meta(gt=0)]
MOST_FEEDERS_INVITED = 16  # in one change, which rewrites their registers and rosters
_PREFIX = "lowmere-"


class _Printable(Struct, frozen=True, array_like=True):
    def text(self) -> str:
        """The token as one line of text. zlib is there for its checksum, since tokens are copied by hand."""
        return _PREFIX + base64.urlsafe_b64encode(zlib.compress(encode(self))).decode().rstrip("=")

    @classmethod
    def parse(cls, text: str) -> Self:
        try:
            packed = base64.urlsafe_b64decode("".join(text.split()).removeprefix(_PREFIX) + "==")
            return decode(zlib.decompress(packed), cls)
        except (ValueError, zlib.error) as error:
            raise Malformed(str(error)) from None


class KnownReplicas(Struct, frozen=True, array_like=True):
    """The replica list when a token was made. A revoked replica's certificate is valid until it expires."""

    number: int = 0
    tls_keys: tuple[bytes, ...] = ()


class Token(_Printable, frozen=True):
    """What a farm's installer is given: a secret invitation, and where to use it."""

    invitation: Invitation
    urls: tuple[str, ...]  # of the replicas' APIs
    trusted: bytes  # DER: the authorities behind those; if empty, the system's
    cluster_key: bytes = b""  # public, so that the replica that answers can't name one of its own
    # What the farm will hold the replicas to, so it can't be taken from their answer.
    least_noise_kw: Amount = 0.0  # in any sum
    round_s: Seconds = 3600.0  # A round has a budget of checks.
    known: KnownReplicas = KnownReplicas()


class MeterToken(_Printable, frozen=True):
    """What a substation's installer is given. `urls` and `trusted` are as in a farm's."""

    feeder_id: str
    meter_id: str
    secret: str
    urls: tuple[str, ...]
    trusted: bytes
    known: KnownReplicas = KnownReplicas()


class MeterApplication(Struct, frozen=True):
    """A meter's request to join."""

    feeder_id: str
    meter_id: str
    secret: str
    tls_key: Annotated[bytes, Meta(max_length=200)]  # P-256, as DER


class MeterAdmission(Struct, frozen=True):
    """What a meter is given when it joins."""

    cap_kw: float
    replicas: tuple[str, ...]  # where it asks for its feeder's owner
    certificate: bytes  # PEM
    trusted: bytes  # PEM: the replicas' authority
    cluster_key: bytes
    replica_list: bytes  # signed and encoded


class Application(Struct, frozen=True):
    """A farm's request to join. It holds public keys only."""

    card: SignedMaskKey
    tls_key: Annotated[bytes, Meta(max_length=200)]  # P-256, as DER
    claim: bytes  # see SignedMaskKey.claims


class Admission(Struct, frozen=True):
    """What a farm is given when it joins."""

    site: Site
    replicas: tuple[str, ...]  # where it asks for its owner
    certificate: bytes  # PEM
    trusted: bytes  # PEM: the replicas' authority
    enrolment_key: bytes
    cluster_key: bytes
    epoch_s: float  # when round 1 started
    round_s: Seconds
    replica_list: SignedReplicaList
