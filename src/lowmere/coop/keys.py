"""The co-op's own keys. Replicas get the signing key and the farms' authority, and no other."""

import secrets
from dataclasses import dataclass
from pathlib import Path
from typing import Self

from lowmere.trust.authority import Authority, write_secret


@dataclass(frozen=True)
class CoopKeys:
    replicas: Authority
    farms: Authority
    enrolment: bytes  # signs farms' cards
    signing: bytes  # signs outcomes

    @classmethod
    def create(cls) -> Self:
        authorities = Authority.create("Lowmere replicas"), Authority.create("Lowmere farms")
        return cls(*authorities, secrets.token_bytes(32), secrets.token_bytes(32))

    @classmethod
    def load(cls, folder: Path) -> Self:
        authorities = Authority.load(folder / "replicas"), Authority.load(folder / "farms")
        return cls(
            *authorities, (folder / "enrolment.key").read_bytes(), (folder / "signing.key").read_bytes()
        )

    def save(self, folder: Path) -> None:
        folder.mkdir(mode=0o700, parents=True)
        self.replicas.save(folder / "replicas")
        self.farms.save(folder / "farms")
        write_secret(folder / "enrolment.key", self.enrolment)
        write_secret(folder / "signing.key", self.signing)
