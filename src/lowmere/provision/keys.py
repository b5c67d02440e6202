"""The co-op's own keys. Of these, replicas get only the farms' authority; each has its own besides."""

import hmac
import secrets
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from cryptography.hazmat.primitives.asymmetric import ec

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import SignedReplicaList
from lowmere.core.protocol.replica_list import ListedReplica, ReplicaList, sign_list
from lowmere.core.secagg.mask_keys import public_key
from lowmere.runtime.pki.authority import (
    Authority,
    certificate_pem,
    compressed,
    fingerprint,
    replica_authority_name,
    write_secret,
)


@dataclass(frozen=True)
class ReplicaKeys:
    """One replica's private keys, and its entry in the replica list."""

    signing: bytes
    tls: ec.EllipticCurvePrivateKey
    authority: Authority  # Its key stays with the co-op.
    listed: ListedReplica

    def certificates(self, host: str) -> bytes:
        """A new certificate for its TLS key, and then its authority's, as PEM."""
        own = self.authority.sign(self.listed.name, self.tls.public_key(), [host, "127.0.0.1"])
        return certificate_pem(own) + certificate_pem(self.authority.certificate)


@dataclass(frozen=True)
class CoopKeys:
    """The co-op's private keys: two certificate authorities, and two signing keys."""

    replicas: Authority
    farms: Authority
    enrolment: bytes  # signs farms' mask keys
    signing: bytes  # the cluster key, which signs the replica list

    @classmethod
    def create(cls) -> Self:
        """New random keys."""
        authorities = Authority.create("Lowmere replicas", levels_below=1), Authority.create("Lowmere farms")
        return cls(*authorities, secrets.token_bytes(32), secrets.token_bytes(32))

    @classmethod
    def load(cls, folder: Path) -> Self:
        """The keys that `save` wrote in a folder."""
        authorities = Authority.load(folder / "replicas"), Authority.load(folder / "farms")
        return cls(
            *authorities, (folder / "enrolment.key").read_bytes(), (folder / "signing.key").read_bytes()
        )

    def of_replica(self, name: str, since: int) -> ReplicaKeys:
        """The keys that list number `since` gives a replica.

        They are derived from the cluster key, which could list any others anyway. So a command that was
        interrupted makes the same keys when it is run again.
        """
        signing, *seeds = (
            hmac.digest(self.signing, encode(("lowmere replica key", use, name, since)), "sha256")
            for use in ("signing", "tls", "authority")
        )
        # Halved, to be below the curve's order.
        tls, issuing = (
            ec.derive_private_key(int.from_bytes(seed) // 2 + 1, ec.SECP256R1()) for seed in seeds
        )
        public = public_key(signing), fingerprint(tls.public_key()), compressed(issuing.public_key())
        authority = self.replicas.delegate(replica_authority_name(name, since), issuing)
        return ReplicaKeys(signing, tls, authority, ListedReplica(name, since, *public))

    def first_list(self, names: Iterable[str]) -> SignedReplicaList:
        """The replica list of a new cluster."""
        founders = tuple(self.of_replica(name, 1).listed for name in sorted(names))
        return sign_list(ReplicaList(1, founders), self.signing)

    def save(self, folder: Path) -> None:
        """Writes the keys in a new folder, which only its owner can read."""
        folder.mkdir(mode=0o700, parents=True)
        self.replicas.save(folder / "replicas")
        self.farms.save(folder / "farms")
        write_secret(folder / "enrolment.key", self.enrolment)
        write_secret(folder / "signing.key", self.signing)
