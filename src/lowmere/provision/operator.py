"""An operator's config, and the farms' invitations, which only the operator's machine has the key to make."""

import os
import secrets
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Annotated

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.core.protocol.joining import KnownReplicas, Token
from lowmere.core.secagg.mask_keys import Invitation, public_key
from lowmere.errors import UserError
from lowmere.runtime.config import read_config
from lowmere.runtime.files import write_atomically

INVITATIONS = "invitations"  # a line for each that was made: the farm, and its public key


class OperatorConfig(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The contents of operator.toml: where the replicas' APIs are, and the token to show them."""

    replicas: Annotated[tuple[Annotated[str, Meta(pattern="^https?://[^/]+$")], ...], Meta(min_length=1)]
    token: Annotated[str, Meta(pattern="^[0-9a-f]+$")]
    trusted: str | None = None  # path of the authority behind the replicas' certificates; else the system's
    cluster_key: Annotated[str, Meta(pattern="^([0-9a-f]{64})?$")] = ""  # public; checks the replica list


def write_operator(
    path: Path, urls: Sequence[str], token: str, trusted: str | None, cluster_key: bytes = b""
) -> Path:
    """Writes an operator.toml that only its owner can read, and returns its path."""
    config = OperatorConfig(tuple(urls), token, trusted, cluster_key.hex())
    write_atomically(path, msgspec.toml.encode(config), mode=0o600)
    return path


def read_operator_config(path: Path) -> OperatorConfig:
    """The config in an operator.toml, with `trusted` as an absolute path."""
    config = read_config(path, OperatorConfig)
    return replace(config, trusted=config.trusted and str(path.resolve().parent / config.trusted))


def trusted_der(operator: OperatorConfig) -> bytes:
    """The authorities that the operator trusts, as a token holds them."""
    trusted = x509.load_pem_x509_certificates(Path(operator.trusted).read_bytes()) if operator.trusted else []
    return b"".join(each.public_bytes(Encoding.DER) for each in trusted)


class Inviter:
    """Makes farms' tokens. They tell farms to reach and trust the replicas as the operator does."""

    def __init__(self, keys: Path, operator: OperatorConfig, known: KnownReplicas) -> None:
        try:
            self._enrolment_key = (keys / "enrolment.key").read_bytes()
            self.public_key = public_key(self._enrolment_key)
            self._cluster_key = public_key((keys / "signing.key").read_bytes())
        except (OSError, ValueError):
            raise UserError(
                f"{keys} holds no enrolment.key and signing.key; give --keys the folder that `init` made"
            ) from None
        self._urls, self._trusted, self._known = operator.replicas, trusted_der(operator), known

    def invite(
        self, feeder_id: str, site_ids: Iterable[str], least_noise_kw: float, round_s: float
    ) -> tuple[dict[str, str], dict[str, bytes]]:
        """Each farm's token, and the public key by which the cluster will know it."""
        tokens, public_keys = {}, {}
        for site_id in site_ids:
            invitation = Invitation.create(self._enrolment_key, site_id, feeder_id, secrets.token_bytes(32))
            token = Token(
                invitation, self._urls, self._trusted, self._cluster_key, least_noise_kw, round_s, self._known
            )
            tokens[site_id] = token.text()
            public_keys[site_id] = public_key(invitation.private_key)
        return tokens, public_keys


def note_invitations(keys: Path, public_keys: dict[str, bytes]) -> None:
    """Keeps each farm's latest invitation beside the co-op's keys, where no replica's thief can change it."""
    with (keys / INVITATIONS).open("a") as file:
        file.write("".join(f"\n{site_id} {key.hex()}" for site_id, key in public_keys.items()))
        file.flush()
        os.fsync(file.fileno())


def joined_by_another(keys: Path, joined_by: dict[str, str]) -> list[str]:
    """The farms whose keys are not from the latest invitation that was noted for them, if any was."""
    lines = (keys / INVITATIONS).read_text().splitlines() if (keys / INVITATIONS).exists() else []
    latest = dict(line.rpartition(" ")[::2] for line in lines)
    return [site_id for site_id, key in joined_by.items() if latest.get(site_id, key) != key]
