"""Checks of the files that a config names, before anything starts. Each raises BadConfig with the key."""

import os
import time
from collections.abc import Callable
from pathlib import Path
from typing import TypeVar

from cryptography import x509
from cryptography.exceptions import InvalidSignature, UnsupportedAlgorithm
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from lowmere.runtime.config import BadConfig
from lowmere.runtime.files import SMALL_FILE_BYTES, read_small
from lowmere.runtime.pki.authority import fingerprint, read_certificate
from lowmere.runtime.pki.tls import TlsFiles

T = TypeVar("T")


def check_file(key: str, path: str, size: int | None = None, most_bytes: int = SMALL_FILE_BYTES) -> bytes:
    """The contents of a file, which must be readable, and `size` bytes long if that is given."""
    try:
        data = read_small(Path(path), most_bytes)
    except OSError as error:
        raise BadConfig(f"`{key}`: can't read {path}: {error.strerror}") from None
    if size not in (None, len(data)):
        raise BadConfig(f"`{key}`: {path} has {len(data)} bytes, not {size}")
    return data


def check_folder(key: str, path: str | Path) -> None:
    """Checks that this user can write in a folder, or can make it."""
    nearest = next(each for each in (Path(path), *Path(path).parents) if os.path.lexists(each))
    if not nearest.is_dir() or not os.access(nearest, os.W_OK | os.X_OK):
        raise BadConfig(f"`{key}`: {nearest} is not a folder that this user can write to")


def check_tls(table: str, files: TlsFiles) -> None:
    """Checks that a config's table names a certificate, its key, and readable authorities."""
    check_pair(table, files.certificate, files.key)
    _certificates(f"{table}.trusted", files.trusted)


def check_pair(table: str, certificate_path: str, key_path: str) -> None:
    """Checks that a certificate can be read, and that the key is its own.

    Dates are not checked: a machine may boot with a wrong clock, and must go on once that is set right.
    """
    _certificates(f"{table}.certificate", certificate_path)
    check_key(f"{table}.key", key_path, certificate_path)


def check_unexpired(key: str, path: str, remedy: str = "renew it") -> None:
    """Checks that a certificate has not expired, by this machine's clock."""
    if (end_s := expiry_s(path)) < time.time():
        raise BadConfig(
            f"`{key}`: {path} expired on {time.strftime('%Y-%m-%d', time.gmtime(end_s))}; {remedy}"
        )


def check_key(key: str, path: str, certificate_path: str) -> None:
    """Checks that a private key belongs to a certificate."""
    private = _parse(key, path, "private key", lambda data: load_pem_private_key(data, None))
    if private.public_key() != _certificates(key, certificate_path)[0].public_key():
        raise BadConfig(f"`{key}`: {path} is not the key of {certificate_path}")


def check_issuer(table: str, files: TlsFiles) -> None:
    """Checks that the trusted authority signed our own certificate, where both ends must share one."""
    certificate = _certificates(f"{table}.certificate", files.certificate)[-1]  # the top of its chain
    for authority in _certificates(f"{table}.trusted", files.trusted):
        try:
            return certificate.verify_directly_issued_by(authority)
        except (ValueError, TypeError, InvalidSignature):
            continue
    raise BadConfig(
        f"`{table}.trusted`: {files.trusted} is not the authority that signed {files.certificate}"
    )


def hosts_of(certificate_path: str) -> set[str]:
    """The host names and addresses that a certificate is for, in lower case."""
    extensions = read_certificate(certificate_path).extensions
    names = [each.value for each in extensions if isinstance(each.value, x509.SubjectAlternativeName)]
    return {str(name.value).lower() for each in names for name in each}


def key_fingerprint(certificate_path: str) -> bytes:
    """The fingerprint of the public key in a certificate."""
    return fingerprint(read_certificate(certificate_path).public_key())


def expiry_s(certificate_path: str) -> float:
    """The Unix time at which a certificate expires."""
    return read_certificate(certificate_path).not_valid_after_utc.timestamp()


def _certificates(key: str, path: str) -> list[x509.Certificate]:
    return _parse(key, path, "certificate", x509.load_pem_x509_certificates)


def _parse(key: str, path: str, what: str, parse: Callable[[bytes], T]) -> T:
    try:
        return parse(check_file(key, path))
    except (ValueError, TypeError, UnsupportedAlgorithm):
        raise BadConfig(f"`{key}`: {path} is not a {what} in plain PEM") from None
