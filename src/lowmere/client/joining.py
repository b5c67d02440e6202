"""Joining with a token, as farms and feeder meters do. Each makes its own key, and keeps it.

The key is on the disk before the token is used up, and the config is written last, so a join that fails at
any point can be run again.
"""

import http.client
import ssl
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import TypeVar
from urllib.parse import urlsplit

import msgspec
from cryptography import x509

from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.joining import Admission, KnownReplicas, MeterAdmission, MeterToken, Token
from lowmere.errors import Unavailable, UserError
from lowmere.runtime.files import sync_folder, write_atomically
from lowmere.runtime.pki.authority import fingerprint, key_pem, listed_since, load_key, new_key, public_der
from lowmere.runtime.pki.tls import TlsFiles, trusting

ANSWER_S = 10.0  # and then the next replica is asked, which is harmless
T = TypeVar("T")
AnyToken = TypeVar("AnyToken", Token, MeterToken)


@contextmanager
def joining_with(kind: type[AnyToken], text: str, source: str) -> Iterator[AnyToken]:
    """Yields the token in `text`, which the command `source` printed. Any OSError becomes a UserError."""
    try:
        token = kind.parse(text)
    except Malformed:
        raise UserError(f"this is not a whole token from `{source}`; copy it again") from None
    try:
        yield token
    except OSError as error:
        raise UserError(f"{error}; put that right, and run this again") from None


def make_private_folders(*folders: Path) -> None:
    """Create these folders in order, so that only we can read them and they outlast a power cut."""
    for folder in folders:
        folder.mkdir(mode=0o700, parents=True, exist_ok=True)
        sync_folder(folder.resolve().parent)


def pending_key(path: Path) -> bytes:
    """The public half, as DER, of the TLS key at `path`. The key is made unless an earlier try left one."""
    if not path.exists():
        write_atomically(path, key_pem(new_key()), 0o600)
    return public_der(load_key(path).public_key())


def install_tls(folder: Path, files: TlsFiles, key: Path, admission: Admission | MeterAdmission) -> None:
    """Write the pending `key`, its certificate and the replicas' authority under their lasting names."""
    write_atomically(folder / files.key, key.read_bytes(), 0o600)
    write_atomically(folder / files.certificate, admission.certificate)
    write_atomically(folder / files.trusted, admission.trusted)


def apply_to(token: Token | MeterToken, path: str, application: object, answer: type[T]) -> T:
    """The first answer to an application from the APIs that the token names."""
    tls = trusting(certificates=token.trusted or None)
    failures = []
    for url in token.urls:
        try:
            with closing(_connect(url, tls, token.known)) as connection:
                body = msgspec.json.encode(application)
                connection.request("POST", path, body, {"Content-Type": "application/json"})
                response = connection.getresponse()
                if response.status == http.HTTPStatus.OK:
                    return msgspec.json.decode(response.read(), type=answer)
                reason = msgspec.json.decode(response.read(), type=dict[str, str]).get("error")
                is_final = response.status < 500 and response.status != http.HTTPStatus.MISDIRECTED_REQUEST
                raise (UserError if is_final else ConnectionError)(reason)
        except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
            failures.append(f"{url}: {error}")
    raise Unavailable("no replica could answer; run this again later.\n  " + "\n  ".join(failures))


def _connect(url: str, tls: ssl.SSLContext, known: KnownReplicas) -> http.client.HTTPConnection:
    """Raises ConnectionError if the keys at that address were revoked before the token was made."""
    scheme, address, *_ = urlsplit(url)
    if scheme == "http":
        return http.client.HTTPConnection(address, timeout=ANSWER_S)
    connection = http.client.HTTPSConnection(address, timeout=ANSWER_S, context=tls)
    connection.connect()
    certificate = x509.load_der_x509_certificate(connection.sock.getpeercert(binary_form=True) or b"")
    since, key = listed_since(certificate), fingerprint(certificate.public_key())
    if since and since <= known.number and key not in known.tls_keys:
        connection.close()
        raise ConnectionError("its keys are not in the replica list")
    return connection
