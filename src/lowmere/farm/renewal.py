"""Renewing the farm's certificate. The key stays the same, so a renewal is one file replaced at once."""

import asyncio
import logging
import random
import ssl
from datetime import UTC, datetime
from pathlib import Path
from typing import NoReturn

from cryptography import x509

from lowmere.farm.config import FarmConfig
from lowmere.farm.link.addresses import Addresses
from lowmere.farm.link.wire import Dial
from lowmere.files import write_atomically
from lowmere.protocol.codec import Malformed
from lowmere.protocol.messages import Rejected, Renew, Renewed
from lowmere.trust.authority import CERTIFICATE_LIFE

log = logging.getLogger(__name__)

LOOK_S = 3600.0
ANSWER_S = 30.0


async def keep_renewed(config: FarmConfig, addresses: Addresses, dial: Dial, tls: ssl.SSLContext) -> NoReturn:
    """From half its life on, which leaves a year for things to go wrong. `tls` is behind `dial`."""
    while True:
        replicas = addresses.all()
        for address in random.sample(replicas, len(replicas)):
            try:
                held = x509.load_pem_x509_certificate(Path(config.tls.certificate).read_bytes())
                if held.not_valid_after_utc - datetime.now(UTC) < CERTIFICATE_LIFE / 2:
                    await _renew(config, dial, held, address)
                    tls.load_cert_chain(config.tls.certificate, config.tls.key)
            except (OSError, ValueError, Malformed) as error:
                log.warning("the certificate was not renewed by %s: %s", address, str(error) or "silence")
        await asyncio.sleep(LOOK_S)


async def _renew(config: FarmConfig, dial: Dial, held: x509.Certificate, address: str) -> None:
    async with asyncio.timeout(ANSWER_S), dial(address) as wire:
        await wire.send(Renew(config.identity().card))
        answer = await wire.receive()
    if not isinstance(answer, Renewed):
        raise ConnectionRefusedError(answer.detail if isinstance(answer, Rejected) else "it has no quorum")
    new = x509.load_pem_x509_certificate(answer.certificate)
    is_ours = new.subject == held.subject and new.public_key() == held.public_key()
    if not is_ours or not new.not_valid_before_utc < datetime.now(UTC) < new.not_valid_after_utc:
        raise Malformed("the new one is not for this farm's key, or is not valid now")
    write_atomically(Path(config.tls.certificate), answer.certificate)
    log.info("the certificate is renewed until %s", new.not_valid_after_utc.date())
