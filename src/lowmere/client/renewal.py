"""Renewing a farm's or a meter's certificate. The key stays the same, so one file is replaced at once."""

import asyncio
import contextlib
import logging
import random
import ssl
from collections.abc import Awaitable, Callable
from datetime import UTC, datetime
from functools import partial
from pathlib import Path
from typing import NoReturn

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding

from lowmere.client.addresses import Addresses
from lowmere.core.protocol.codec import Malformed
from lowmere.runtime.files import write_atomically
from lowmere.runtime.pki.authority import CERTIFICATE_LIFE, certificate_pem, new_key
from lowmere.runtime.pki.tls import TlsFiles
from lowmere.runtime.threads import in_daemon_thread

log = logging.getLogger(__name__)

LOOK_S = 3600.0  # between looks at the certificate's dates


async def keep_renewed(
    files: TlsFiles,
    tls: ssl.SSLContext,
    addresses: Addresses,
    ask: Callable[[str], Awaitable[bytes]],
    write: Callable[[Callable[[], None]], Awaitable[None]] = in_daemon_thread,
) -> NoReturn:
    """Renew the certificate from half its life on, which leaves a year for things to go wrong.

    `ask` gets a certificate from the worker at one address. Each is tried until one gives a sound answer.
    `write` runs the step that waits for the disk.
    """
    while True:
        replicas = addresses.all()
        for address in random.sample(replicas, len(replicas)):
            try:
                if _held(files).not_valid_after_utc - datetime.now(UTC) < CERTIFICATE_LIFE / 2:
                    await write(partial(install_renewal, files, await ask(address), tls))
            except (OSError, ValueError, Malformed) as error:
                log.warning("the certificate was not renewed by %s: %s", address, str(error) or "silence")
        if trouble := expiry_trouble(files):
            log.error("%s", trouble)
        await asyncio.sleep(LOOK_S)


def expiry_trouble(files: TlsFiles) -> str:
    """What to do if the certificate has expired; else empty. Replicas drop it without saying why."""
    with contextlib.suppress(OSError, ValueError):
        if (end := _held(files).not_valid_after_utc) < datetime.now(UTC):
            return (
                f"by this machine's clock its certificate expired on {end.date()}; "
                "if that clock is right, ask the operator for a new token, and join into a new folder"
            )
    return ""


def install_renewal(files: TlsFiles, answer: bytes, tls: ssl.SSLContext) -> None:
    """Put a renewed certificate on the disk and in `tls`. Raises Malformed if it won't serve."""
    write_atomically(Path(files.certificate), checked_certificate(files, answer, _held(files).public_key()))
    tls.load_cert_chain(files.certificate, files.key)
    log.info("the certificate is renewed until %s", _held(files).not_valid_after_utc.date())


def checked_certificate(files: TlsFiles, answer: bytes, key: CertificatePublicKeyTypes) -> bytes:
    """The certificate for `key` in a worker's answer, as PEM. Raises Malformed if it won't serve.

    The worker may be hostile, and a certificate that the others refuse would lock us out. So it must be
    from the same authority as the one that we hold, and differ from it only in key, number and dates.
    """
    held, now = _held(files), datetime.now(UTC)
    try:
        new, authority = x509.load_pem_x509_certificates(answer)
        new.verify_directly_issued_by(authority)
        ours = held.extensions.get_extension_for_class(x509.AuthorityKeyIdentifier).value
        is_ours = (
            x509.SubjectKeyIdentifier.from_public_key(authority.public_key()).digest == ours.key_identifier
        )
        is_like = _is_like(new, held, key)
    except (ValueError, TypeError, InvalidSignature, UnsupportedAlgorithm, x509.InvalidVersion) as error:
        raise Malformed(
            f"the answer is not a certificate and the authority that signed it: {error}"
        ) from None
    if not is_ours:
        raise Malformed("the new certificate is not from the authority that signed ours")
    if not is_like:
        raise Malformed("the new certificate is not for our key, name and uses")
    start, end = new.not_valid_before_utc, new.not_valid_after_utc
    if not start < now or abs(end - now - CERTIFICATE_LIFE) > CERTIFICATE_LIFE / 4:
        raise Malformed(
            f"the new certificate is valid from {start.date()} to {end.date()}, "
            f"but must be from now for about {CERTIFICATE_LIFE.days} days"
        )
    return certificate_pem(new)


def _is_like(new: x509.Certificate, held: x509.Certificate, key: CertificatePublicKeyTypes) -> bool:
    """Compares bytes, since OpenSSL refuses some encodings that this library reads."""
    dates = new.not_valid_before_utc, new.not_valid_after_utc
    builder = x509.CertificateBuilder(held.issuer, held.subject, key).serial_number(new.serial_number)
    builder = builder.not_valid_before(dates[0]).not_valid_after(dates[1])
    for extension in held.extensions:
        builder = builder.add_extension(extension.value, extension.critical)
    expected = builder.sign(new_key(), SHA256()).tbs_certificate_bytes
    has_whole_bytes = new.public_bytes(Encoding.DER).endswith(b"\0" + new.signature)
    return new.tbs_certificate_bytes == expected and has_whole_bytes


def _held(files: TlsFiles) -> x509.Certificate:
    return x509.load_pem_x509_certificate(Path(files.certificate).read_bytes())
