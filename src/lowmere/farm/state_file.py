"""The farm's saved state. A crash leaves the old state or the new one, never a mixture."""

import logging
from pathlib import Path

from msgspec.structs import replace

from lowmere.core.grid.site import Site
from lowmere.core.protocol.codec import Malformed, NewerFormat, decode, encode
from lowmere.core.protocol.farm.machine import Saved
from lowmere.farm.slot_file import SlotFile
from lowmere.runtime.config import BadConfig

log = logging.getLogger(__name__)


class StateFile(SlotFile):
    """The file `saved` in a farm's data folder."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(parents=True, exist_ok=True)
        super().__init__(folder / "saved")

    def check_format(self) -> None:
        """Raise BadConfig for a later Lowmere's file, which a controller would take for damage."""
        try:
            if newest := self._newest():
                decode(newest.data, Saved)
        except NewerFormat as error:
            raise BadConfig(f"`data_dir`: {self._path} is {error}") from None
        except (OSError, Malformed):
            return

    def load(self) -> Saved:
        """The saved state. A damaged file counts as an empty disk: the owner sends all of it again."""
        try:
            if newest := self._newest():
                return decode(newest.data, Saved)
            if self._path.exists():
                raise Malformed("no slot's checksum is right")
        except (OSError, Malformed) as error:
            log.error("ignoring %s: %s", self._path, error)
        return Saved()

    def save(self, saved: Saved) -> None:
        """Write and sync the state. Raises OSError, leaving the last one in place."""
        self._write(encode(saved))

    def save_first_listing(self, site: Site) -> None:
        """Save the figures that the farm joins with, so that a disk with none is known to have been lost."""
        self.save(replace(self.load(), site=site))
