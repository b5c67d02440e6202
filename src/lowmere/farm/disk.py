"""The farm's saved state. A crash leaves the old file or the new one, never a mixture."""

import hashlib
import logging
import os
from pathlib import Path

from lowmere.protocol.codec import Malformed, decode, encode
from lowmere.protocol.farm import Saved

log = logging.getLogger(__name__)


class Disk:
    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        self._path = folder / "saved"

    def load(self) -> Saved:
        """A damaged file counts as an empty disk: all of it can be heard again."""
        try:
            data = self._path.read_bytes()
            if hashlib.sha256(data[32:]).digest() != data[:32]:
                raise Malformed("its checksum is wrong")
            return decode(data[32:], Saved)
        except FileNotFoundError:
            return Saved()
        except (OSError, Malformed) as error:
            log.error("ignoring %s: %s", self._path, error)
            return Saved()

    def save(self, saved: Saved) -> None:
        data, draft = encode(saved), self._path.with_suffix(".draft")
        with draft.open("wb") as file:
            file.write(hashlib.sha256(data).digest() + data)
            file.flush()
            os.fsync(file.fileno())
        draft.replace(self._path)
        folder = os.open(self._path.parent, os.O_RDONLY)
        try:
            os.fsync(folder)
        finally:
            os.close(folder)
