"""The farm's private keys on its disk, and replacing them all at once.

New keys are first written whole to one file. From then on they are the farm's keys: if a crash interrupts
their copying over the old ones, the next start finishes it.
"""

from pathlib import Path

from msgspec import Struct

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.messages import KeyChange
from lowmere.runtime.config import BadConfig
from lowmere.runtime.files import sync_folder, write_atomically
from lowmere.runtime.pki.tls import TlsFiles

INVITATION = "invitation"  # from the farm's token; it signs the card of each new mask key


class Rotations(Struct, frozen=True):
    """The farm's record of its recent rotations, oldest first. It holds nothing secret."""

    card_signature: bytes = b""  # of the present mask key; it overrides the config's
    changes: tuple[KeyChange, ...] = ()
    times_s: tuple[float, ...] = ()  # of the last that an owner asked for


class NewKeys(Struct, frozen=True):
    """A whole set of rotated keys, as it is first written to one file."""

    secret: bytes
    tls_key: bytes  # PEM
    certificate: bytes  # PEM
    rotations: Rotations


class KeyFiles:
    """Reads and replaces the keys that a config names. Its own files lie beside the secret."""

    def __init__(self, secret: str, tls: TlsFiles) -> None:
        self._secret, self._tls = Path(secret), tls
        self.invitation = self._secret.with_name(INVITATION)
        self._rotations = self._secret.with_name("rotations")
        self._new_keys = self._secret.with_name("rotating")

    def rotations(self) -> Rotations:
        """The record of recent rotations. Raises BadConfig if it is damaged."""
        try:
            return decode(self._rotations.read_bytes(), Rotations)
        except FileNotFoundError:
            return Rotations()
        except (OSError, Malformed) as error:
            raise BadConfig(f"can't read {self._rotations}: {error}") from None

    def forget_rotations(self) -> None:
        """Deletes what would override the keys of a new join."""
        for path in (self._new_keys, self._rotations):
            path.unlink(missing_ok=True)

    def replace(self, keys: NewKeys) -> None:
        """Replace the keys on disk. After an OSError, call `finish` before they are read."""
        write_atomically(self._new_keys, encode(keys), 0o600)
        self.finish()

    def finish(self) -> None:
        """Completes a replacement that was interrupted, if there is one."""
        if not self._new_keys.exists():
            return
        keys = decode(self._new_keys.read_bytes(), NewKeys)
        sync_folder(self._new_keys.parent)  # The file must outlast a power cut before any old key is lost.
        write_atomically(self._secret, keys.secret, 0o600)
        write_atomically(Path(self._tls.key), keys.tls_key, 0o600)
        write_atomically(Path(self._tls.certificate), keys.certificate, 0o600)
        write_atomically(self._rotations, encode(keys.rotations), 0o600)
        self._new_keys.unlink()
        sync_folder(self._new_keys.parent)
