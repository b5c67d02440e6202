"""The page's password, sessions and certificate, in a folder of their own.

The password is random, with 79 bits, so it needs neither a slow hash nor a limit on guesses.
"""

import hashlib
import hmac
import secrets
from datetime import timedelta
from pathlib import Path

from lowmere.runtime.files import write_atomically, writing
from lowmere.runtime.pki.authority import Authority, certificate_pem, key_pem, new_key

SESSION_S = 90 * 86_400
CERTIFICATE = "tls.pem"  # with its key
_CERTIFICATE_LIFE = timedelta(days=820)  # Apple's devices refuse more than 825.
_LETTERS = "abcdefghjkmnpqrstuvwxyz23456789"  # None looks like another.


def new_password(folder: Path, host: str) -> str:
    """Replace the password, which ends every session. Make a certificate for `host` if there is none."""
    password = "-".join("".join(secrets.choice(_LETTERS) for _ in range(4)) for _ in range(4))
    with writing(folder):
        folder.mkdir(mode=0o700, exist_ok=True)
        if not (folder / CERTIFICATE).exists():
            key = new_key()
            signed = Authority.create("Lowmere farm").sign(
                "page", key.public_key(), [host], _CERTIFICATE_LIFE
            )
            write_atomically(folder / CERTIFICATE, key_pem(key) + certificate_pem(signed), 0o600)
        write_atomically(folder / "login", _digest(password), 0o600)
    return password


class Login:
    """The password as it is now. Raises OSError if there is none."""

    def __init__(self, folder: Path) -> None:
        self._digest = (folder / "login").read_bytes()
        if len(self._digest) != hashlib.sha256().digest_size or not any(self._digest):
            raise OSError(f"{folder / 'login'} is damaged")

    def accepts(self, password: str) -> bool:
        """Whether it is the password, in any case and with any spaces and dashes."""
        return hmac.compare_digest(_digest(password), self._digest)

    def new_session(self, now_s: float) -> str:
        """A cookie's value: when it ends and a nonce, signed."""
        return self._signed(f"{int(now_s + SESSION_S)}-{secrets.token_hex(16)}")

    def has_session(self, cookie: str, now_s: float) -> bool:
        """Whether the cookie was given under this password, and has not expired."""
        is_ours = cookie.isascii() and hmac.compare_digest(cookie, self._signed(cookie.partition(".")[0]))
        return is_ours and now_s < int(cookie.partition("-")[0])

    def _signed(self, text: str) -> str:
        return f"{text}.{hmac.digest(self._digest, text.encode(), 'sha256').hex()}"


def _digest(password: str) -> bytes:
    return hashlib.sha256("".join(filter(str.isalnum, password.lower())).encode()).digest()
