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
from lowmere.trust.tls import TlsFiles

log = logging.getLogger(__name__)

LOOK_S = 3600.0
ANSWER_S = 30.0


async def keep_renewed(config: FarmConfig, addresses: Addresses, dial: Dial, tls: ssl.SSLContext) -> NoReturn:
    """`tls` is behind `dial`."""
    while True:
        replicas = addresses.all()
        for address in random.sample(replicas, len(replicas)):
            try:
                if is_due_for_renewal(config.tls):
                    install_renewal(config.tls, await _ask(config, dial, address), tls)
            except (OSError, ValueError, Malformed) as error:
                log.warning("the certificate was not renewed by %s: %s", address, str(error) or "silence")
        await asyncio.sleep(LOOK_S)


async def _ask(config: FarmConfig, dial: Dial, address: str) -> bytes:
    async with asyncio.timeout(ANSWER_S), dial(address) as wire:
        await wire.send(Renew(config.identity().card))
        answer = await wire.receive()
    if not isinstance(answer, Renewed):
        raise ConnectionRefusedError(answer.detail if isinstance(answer, Rejected) else "it has no quorum")
    return answer.certificate


def is_due_for_renewal(files: TlsFiles) -> bool:
    """True from half the certificate's life on, which leaves a year for things to go wrong."""
    return _held(files).not_valid_after_utc - datetime.now(UTC) < CERTIFICATE_LIFE / 2


def install_renewal(files: TlsFiles, certificate: bytes, tls: ssl.SSLContext) -> None:
    """Put a renewed certificate on the disk and in `tls`. Raises Malformed if it won't serve."""
    held, new = _held(files), x509.load_pem_x509_certificate(certificate)
    is_ours = new.subject == held.subject and new.public_key() == held.public_key()
    if not is_ours or not new.not_valid_before_utc < datetime.now(UTC) < new.not_valid_after_utc:
        raise Malformed("the new one is not for our key, or is not valid now")
    write_atomically(Path(files.certificate), certificate)
    tls.load_cert_chain(files.certificate, files.key)
    log.info("the certificate is renewed until %s", new.not_valid_after_utc.date())


def _held(files: TlsFiles) -> x509.Certificate:
    return x509.load_pem_x509_certificate(Path(files.certificate).read_bytes())
