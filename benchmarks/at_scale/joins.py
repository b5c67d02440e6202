"""What the store holds of farms that joined by token. Their keys come from the seed, on every machine."""

import hashlib
import multiprocessing
from collections.abc import Sequence
from functools import partial

from cryptography.hazmat.primitives.asymmetric import ec

from lowmere.core.grid.site import Feeder
from lowmere.core.secagg.mask_keys import Invitation, mask_public_key
from lowmere.lab.run.scenario import farm_secret
from lowmere.runtime.pki.authority import public_der
from lowmere.store.client import Put
from lowmere.store.credentials import Enrolment, KeyClaim, put_enrolments
from lowmere.store.notices import notice_of


def tls_key(secret: bytes) -> ec.EllipticCurvePrivateKey:
    """That of the farm with this secret."""
    number = int.from_bytes(hashlib.sha256(b"tls" + secret).digest()) // 2 + 1  # below the curve's order
    return ec.derive_private_key(number, ec.SECP256R1())


def joins(enrolment_key: bytes, seed: int, feeders: Sequence[Feeder]) -> list[Put]:
    """Each feeder's register and its farms' claims, and last the notice of them. It uses every core."""
    with multiprocessing.get_context("fork").Pool() as pool:
        by_feeder = pool.map(partial(_joins_of, enrolment_key, seed), feeders, chunksize=1)
    puts = [put for some in by_feeder for put in some]
    return [*puts, notice_of(puts)]


def _joins_of(enrolment_key: bytes, seed: int, feeder: Feeder) -> list[Put]:
    enrolments, claims = {}, []
    for site in feeder.sites:
        secret = farm_secret(seed, site.site_id)
        mask_key, der = mask_public_key(secret), public_der(tls_key(secret).public_key())
        private_key = hashlib.sha256(enrolment_key + mask_key).digest()  # as in `sign_card`
        invitation = Invitation.create(enrolment_key, site.site_id, feeder.feeder_id, private_key)
        claim = KeyClaim(card := invitation.card(mask_key), der, invitation.claim(card, der))
        enrolments[site.site_id] = Enrolment(
            claim.fingerprint, invitation_key=card.invitation_key, mask_key=mask_key
        )
        claims.append(claim.put())
    return [put_enrolments(feeder.feeder_id, enrolments), *claims]
