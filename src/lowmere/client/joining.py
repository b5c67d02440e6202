"""Joining with a token, as farms and feeder meters do. Each makes its own key, and keeps it.

The key is on the disk before the token is used up, and the config is written last, so a join that fails at
any point can be run again.
"""

import http.client
import ssl
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TypeVar

import msgspec

from lowmere.errors import Unavailable, UserError
from lowmere.files import sync_folder, write_atomically
from lowmere.pki.authority import key_pem, load_key, new_key, public_der
from lowmere.pki.tls import TlsFiles
from lowmere.protocol.codec import Malformed
from lowmere.protocol.joining import Admission, MeterAdmission, MeterToken, Token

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
    tls = ssl.create_default_context(cadata=token.trusted or None)
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    )
    failures = []
    for url in token.urls:
        request = urllib.request.Request(
            url + path, msgspec.json.encode(application), {"Content-Type": "application/json"}
        )
        try:
            try:
                with opener.open(request, timeout=ANSWER_S) as response:
                    return msgspec.json.decode(response.read(), type=answer)
            except urllib.error.HTTPError as failure:
                reason = msgspec.json.decode(failure.read(), type=dict[str, str]).get("error")
                raise (UserError if failure.code < 500 else ConnectionError)(reason) from None
        except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
            failures.append(f"{url}: {error}")
    raise Unavailable("no replica could answer; run this again later.\n  " + "\n  ".join(failures))
