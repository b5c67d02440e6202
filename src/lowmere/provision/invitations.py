"""Making tokens. It happens on the operator's machine, since only that has the enrolment key."""

import secrets
from collections.abc import Iterable
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding

from lowmere.errors import UserError
from lowmere.protocol.joining import Token
from lowmere.provision.operator import OperatorConfig
from lowmere.secagg.mask_keys import Invitation, public_key


def trusted_der(operator: OperatorConfig) -> bytes:
    """The authorities that the operator trusts, as a token holds them."""
    trusted = x509.load_pem_x509_certificates(Path(operator.trusted).read_bytes()) if operator.trusted else []
    return b"".join(each.public_bytes(Encoding.DER) for each in trusted)


class Inviter:
    """Farms will reach the replicas as the operator does, and trust the same authority."""

    def __init__(self, keys: Path, operator: OperatorConfig) -> None:
        try:
            self._enrolment_key = (keys / "enrolment.key").read_bytes()
            self.public_key = public_key(self._enrolment_key)
            self._cluster_key = public_key((keys / "signing.key").read_bytes())
        except (OSError, ValueError):
            raise UserError(
                f"{keys} holds no enrolment.key and signing.key; give --keys the folder that `init` made"
            ) from None
        self._urls, self._trusted = operator.replicas, trusted_der(operator)

    def invite(
        self, feeder_id: str, site_ids: Iterable[str], least_noise_kw: float, round_s: float
    ) -> tuple[dict[str, str], dict[str, bytes]]:
        """Each farm's token, and the public key by which the cluster will know it."""
        tokens, public_keys = {}, {}
        for site_id in site_ids:
            invitation = Invitation.create(self._enrolment_key, site_id, feeder_id, secrets.token_bytes(32))
            token = Token(invitation, self._urls, self._trusted, self._cluster_key, least_noise_kw, round_s)
            tokens[site_id] = token.text()
            public_keys[site_id] = public_key(invitation.private_key)
        return tokens, public_keys
