"""When this machine booted, by its own clock, as of the last time that an owner and its round agreed with it.

It moves only if the clock is set, so it shows a time server's jump. It is kept in a file, to outlast a
restart of the program, and so is the time by the owner's clock while the two differ. Only that difference
outlasts a reboot.
"""

import contextlib
import logging
import math
from collections.abc import Callable
from pathlib import Path

from msgspec import Struct

from lowmere.core.protocol.codec import Malformed, decode_json, encode_json
from lowmere.farm.background_writer import BackgroundWriter
from lowmere.runtime.clock import MAX_SKEW_S
from lowmere.runtime.files import write_atomically

log = logging.getLogger(__name__)

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")  # new at every boot


class _Noted(Struct, frozen=True):
    boot_id: str
    boot_s: float | None
    owners_boot_s: float | None = None
    skew_s: float = 0.0  # by which our clock was ahead of the owner's, if it was wrong


class UsualBoot:
    """The file `boot.json` in a farm's data folder. `present_boot_s` gives the boot by our clock now."""

    def __init__(
        self, folder: Path, present_boot_s: Callable[[], float], writer: BackgroundWriter | None = None
    ) -> None:
        self._path, self._present_boot_s = folder / "boot.json", present_boot_s
        self._writer = writer
        self.boot_s = self._saved_s = math.inf  # until it is known
        self.owners_boot_s: float | None = None  # only while our clock is known to be wrong
        with contextlib.suppress(OSError, Malformed):
            noted = decode_json(self._path.read_bytes(), _Noted)
            if noted.boot_id == BOOT_ID.read_text():
                self.boot_s = self._saved_s = math.inf if noted.boot_s is None else noted.boot_s
                self.owners_boot_s = noted.owners_boot_s
            elif noted.skew_s:  # A reboot is no evidence that the clock has been put right.
                self.note_owners(present_boot_s() - noted.skew_s)

    def note(self, boot_s: float) -> None:
        """Take this as the usual time of the boot."""
        self.boot_s = boot_s
        if abs(boot_s - self._saved_s) > MAX_SKEW_S / 2 or self.owners_boot_s is not None:
            self._saved_s = boot_s
            self.note_owners(None)

    def note_owners(self, boot_s: float | None) -> None:
        """Take this as the time of the boot by the owner's clock; None if ours agrees."""
        must_last = (boot_s, self.owners_boot_s) != (None, None)
        self.owners_boot_s, usual_s = boot_s, self._saved_s if self._saved_s < math.inf else None
        skew_s = 0.0 if boot_s is None else self._present_boot_s() - boot_s
        try:
            noted = encode_json(_Noted(BOOT_ID.read_text(), usual_s, boot_s, skew_s))
            write: Callable[[Path, bytes], object] = write_atomically if must_last else Path.write_bytes
            (self._writer.deferred(write) if self._writer else write)(self._path, noted)
        except OSError as error:
            log.warning("can't keep the time of this boot: %s", error)
