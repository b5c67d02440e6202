"""The farm's saved state. A crash leaves the old state or the new one, never a mixture.

Each later format has a file of its own, whose first save removes those of earlier ones. So a release that is
rolled back to finds an empty disk, and asks its owner, where it would refuse a later format.

A state that is too large for a slot, as under several schedules of caps, is kept in a file beside it, and the
slot holds its digest. A release that knows no such files takes that for damage, and so asks its owner too.
"""

import hashlib
import logging
import os
from pathlib import Path

from msgspec.structs import replace

from lowmere.core.grid.site import Site
from lowmere.core.protocol.codec import Malformed, NewerFormat, decode, encode
from lowmere.core.protocol.farm.machine import Saved
from lowmere.farm.slot_file import MOST_BYTES, SlotFile, offset_after
from lowmere.runtime.config import BadConfig
from lowmere.runtime.files import sync_folder, write_atomically

log = logging.getLogger(__name__)

_LAST_UNNUMBERED = 2  # the last format whose file is called just `saved`
_ELSEWHERE = b"\0"  # starts a slot that holds only a digest. No format has that number.


class StateFile(SlotFile):
    """The file `saved` in a farm's data folder."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        later = (f"saved.{number + 1}" for number in range(_LAST_UNNUMBERED, Saved.FORMAT))
        *self._earlier, own = (folder / name for name in ("saved", *later))
        super().__init__(own)

    def check_format(self) -> None:
        """Raise BadConfig for a later Lowmere's file, which a controller would take for damage."""
        try:
            if newest := self.newest():
                decode(newest.data, Saved)
        except NewerFormat as error:
            raise BadConfig(f"`data_dir`: {self.path} is {error}") from None
        except (OSError, Malformed):
            return

    def load(self) -> Saved:
        """The saved state. A damaged file counts as an empty disk: the owner sends all of it again."""
        # An earlier format's file is there only if its release was the last to save.
        file = SlotFile(next(filter(os.path.exists, self._earlier), self.path))
        try:
            if newest := file.newest():
                return decode(self._whole(newest.data, newest.offset), Saved)
            if file.path.exists():
                raise Malformed("no slot's checksum is right")
        except (OSError, Malformed) as error:
            log.error("ignoring %s: %s", file.path, error)
        return Saved()

    def save(self, saved: Saved) -> None:
        """Write and sync the state. Raises OSError, leaving the last one in place."""
        if len(data := encode(saved)) > MOST_BYTES:
            # Each slot has its own such file, so the newest state's is never the one that is replaced.
            write_atomically(self._beside(offset_after(self.newest())), data, 0o600)
            data = _reference_to(data)
        self._write(data)
        for path in filter(os.path.exists, reversed(self._earlier)):
            path.unlink()
            sync_folder(path.parent)

    def save_first_listing(self, site: Site) -> None:
        """Save the figures that the farm joins with, so that a disk with none is known to have been lost."""
        self.save(replace(self.load(), site=site))

    def _beside(self, offset: int) -> Path:
        return self.path.with_name(f"saved-large.{offset}")

    def _whole(self, data: bytes, offset: int) -> bytes:
        """The state that the slot at this offset holds or refers to."""
        if not data.startswith(_ELSEWHERE):
            return data
        if _reference_to(large := self._beside(offset).read_bytes()) != data:
            raise Malformed(f"{self._beside(offset).name} is not the state that was saved")
        return large


def _reference_to(data: bytes) -> bytes:
    return _ELSEWHERE + hashlib.sha256(data).digest()
