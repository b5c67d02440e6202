"""Rotating the farm's TLS key and mask key, when its owner or `lowmere farm rotate` asks.

The farm gets a certificate for a new key, which changes nothing anywhere. It then replaces its keys on its
disk, and connects with them and with the old key's signature, on which the owner updates the register.
"""

import asyncio
import logging
import random
import secrets
import ssl
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import NoReturn

from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey

from lowmere.client.renewal import checked_certificate
from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.key_changes import sign_key_change
from lowmere.core.protocol.messages import MAX_KEY_CHANGES
from lowmere.core.secagg.mask_keys import Invitation, mask_public_key
from lowmere.errors import Unavailable, UserError
from lowmere.farm.config import FarmConfig
from lowmere.farm.keys import NewKeys, Rotations
from lowmere.farm.round_client import RoundClient
from lowmere.farm.status import is_claimed
from lowmere.runtime.files import sync_folder, write_atomically
from lowmere.runtime.pki.authority import fingerprint, key_pem, load_key, new_key, public_der
from lowmere.runtime.threads import in_daemon_thread

log = logging.getLogger(__name__)

REQUEST = "rotate-keys"  # an empty file in the data folder, which `lowmere farm rotate` makes
UNCONFIRMED = "rotated-keys"  # that file's name from the rotation until an owner has taken the new keys
LOOK_S = 1.0
RETRY_S = 30.0  # at most
# A hostile owner could ask for rotations and store none, until the farm had forgotten the change from its
# registered key. At this pace that takes over two years.
MAX_ASKED, ASKED_WITHIN_S = 4, 30 * 86400


class KeyRotator:
    """Rotates a running controller's keys. `tls` is the context that the controller connects with."""

    def __init__(self, config: FarmConfig, controller: RoundClient, tls: ssl.SSLContext) -> None:
        self._config, self._controller, self._tls = config, controller, tls
        self._files, self._request = config.key_files(), Path(config.data_dir) / REQUEST
        self._may_be_unfinished, self._writing = False, asyncio.Lock()

    async def write(self, write: Callable[[], object]) -> None:
        """Change the key files, in a thread. One at a time, so a renewal can't land on rotated keys."""
        async with self._writing:
            await in_daemon_thread(write)

    async def run(self) -> NoReturn:
        """Rotate whenever it is asked to, and retry until that has worked."""
        wait_s = LOOK_S
        while True:
            await asyncio.sleep(random.uniform(0.5, 1) * wait_s)  # so that farms don't all ask at once
            try:
                if self._may_be_unfinished:
                    await self._use_keys_on_disk()
                elif self._is_due():
                    await self._rotate()
                elif self._controller.link.owner and self._request.with_name(UNCONFIRMED).exists():
                    await self.write(self._request.with_name(UNCONFIRMED).unlink)
                wait_s = LOOK_S
            except (OSError, Malformed, UserError) as error:
                log.warning("the keys were not rotated, and it will be tried again: %s", error)
                wait_s = min(2 * wait_s, RETRY_S)

    def _is_due(self) -> bool:
        if self._request.exists():
            return True
        if not self._controller.is_asked_to_rotate:
            return False
        recent = sum(abs(time.time() - each) < ASKED_WITHIN_S for each in self._files.rotations().times_s)
        return recent < MAX_ASKED

    async def _rotate(self) -> None:
        invitation = decode(self._files.invitation.read_bytes(), Invitation)
        secret, key = secrets.token_bytes(32), new_key()
        certificate = await self._certificate_for(key)
        while self._controller.is_in_a_round:  # Its card may be in the check, and it may be a keeper.
            await asyncio.sleep(LOOK_S / 10)
        card, before = invitation.card(mask_public_key(secret)), self._files.rotations()
        new = fingerprint(key.public_key())
        change = sign_key_change(load_key(Path(self._config.tls.key)), new, card, invitation.claim(card, new))
        times_s = before.times_s if self._request.exists() else (*before.times_s, time.time())[-MAX_ASKED:]
        rotations = Rotations(card.signature, (*before.changes, change)[-MAX_KEY_CHANGES:], times_s)
        self._may_be_unfinished = True
        await self.write(partial(self._files.replace, NewKeys(secret, key_pem(key), certificate, rotations)))
        await self._use_keys_on_disk()

    async def _certificate_for(self, key: EllipticCurvePrivateKey) -> bytes:
        link, card = self._controller.link, self._controller.card
        replicas, failures = link.addresses.all(), []
        for address in random.sample(replicas, len(replicas)):
            try:
                answer = await link.new_certificate(card, address, public_der(key.public_key()))
                return checked_certificate(self._config.tls, answer, key.public_key())
            except (OSError, Malformed) as error:
                failures.append(f"{address}: {str(error) or 'silence'}")
        raise ConnectionError("no replica gave a certificate: " + "; ".join(failures))

    async def _use_keys_on_disk(self) -> None:
        await self.write(self._files.finish)
        if (identity := self._config.identity()).card != self._controller.card:
            if self._request.exists():
                await self.write(partial(self._request.replace, self._request.with_name(UNCONFIRMED)))
            self._tls.load_cert_chain(self._config.tls.certificate, self._config.tls.key)
            self._controller.use_keys(identity, self._files.rotations().changes)
            log.info("the keys are rotated")
        self._may_be_unfinished = False


def request_rotation(config: FarmConfig, wait_s: float) -> bool:
    """Asks the farm's controller to rotate. True once an owner has the new keys; False if none runs."""
    folder, files = Path(config.data_dir), config.key_files()
    try:
        if not files.invitation.exists():
            raise UserError(f"{files.invitation} is missing; only a farm that joined by token can rotate")
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_atomically(folder / REQUEST, b"")
        sync_folder(folder.parent)
    except OSError as error:
        raise UserError(f"{error}; run this as the controller's user") from None
    deadline_s = time.monotonic() + wait_s
    while (folder / REQUEST).exists() or (folder / UNCONFIRMED).exists():
        if not is_claimed(folder):
            return False
        if time.monotonic() > deadline_s:
            raise Unavailable(
                f"the old keys still work after {wait_s:g} s; the controller keeps trying, and its log says "
                "why, unless it is only waiting for a round to end"
            )
        time.sleep(LOOK_S / 10)
    return True
