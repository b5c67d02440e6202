"""Renewing the farm's certificate. The key stays the same, so a renewal is one file replaced at once."""

import asyncio
import logging
import random
import ssl
from typing import NoReturn

from lowmere.client.addresses import Addresses
from lowmere.client.connection import Connector
from lowmere.client.renewal import (
    LOOK_S,
    install_renewal,
    is_due_for_renewal,
)
from lowmere.farm.config import FarmConfig
from lowmere.protocol.codec import Malformed
from lowmere.protocol.messages import Rejected, Renew, Renewed
from lowmere.secagg.mask_keys import SignedMaskKey

log = logging.getLogger(__name__)

ANSWER_S = 30.0


async def keep_renewed(
    config: FarmConfig, addresses: Addresses, dial: Connector, tls: ssl.SSLContext
) -> NoReturn:
    """Renew the certificate when it is due, and load it into `tls`, the context that `dial` uses."""
    while True:
        replicas = addresses.all()
        for address in random.sample(replicas, len(replicas)):
            try:
                if is_due_for_renewal(config.tls):
                    answer = await ask_for_certificate(config.identity().card, dial, address)
                    install_renewal(config.tls, answer, tls)
            except (OSError, ValueError, Malformed) as error:
                log.warning("the certificate was not renewed by %s: %s", address, str(error) or "silence")
        await asyncio.sleep(LOOK_S)


async def ask_for_certificate(
    card: SignedMaskKey, dial: Connector, address: str, tls_key: bytes = b""
) -> bytes:
    """A worker's certificate for `tls_key`, or else for the key that we connect with. It is not checked."""
    async with asyncio.timeout(ANSWER_S), dial(address) as connection:
        await connection.send(Renew(card, tls_key))
        answer = await connection.receive()
    if not isinstance(answer, Renewed):
        raise ConnectionRefusedError(answer.detail if isinstance(answer, Rejected) else "it has no quorum")
    return answer.certificate
