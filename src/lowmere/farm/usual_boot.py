"""When this machine booted, by its own clock, as of the last time that an owner and its round agreed with it.

It moves only if the clock is set, so it shows a time server's jump. It is kept in a file, to outlast a
restart of the program. After a reboot it says nothing.
"""

import contextlib
import logging
import math
from pathlib import Path

from msgspec import Struct

from lowmere.core.protocol.codec import Malformed, decode_json, encode_json
from lowmere.runtime.clock import MAX_SKEW_S

log = logging.getLogger(__name__)

BOOT_ID = Path("/proc/sys/kernel/random/boot_id")  # new at every boot


class _Noted(Struct, frozen=True):
    boot_id: str
    boot_s: float


class UsualBoot:
    """The file `boot.json` in a farm's data folder. A power cut voids it, so it is never synced."""

    def __init__(self, folder: Path) -> None:
        self._path = folder / "boot.json"
        self.boot_s = self._saved_s = math.inf  # until it is known
        with contextlib.suppress(OSError, Malformed):
            noted = decode_json(self._path.read_bytes(), _Noted)
            if noted.boot_id == BOOT_ID.read_text():
                self.boot_s = self._saved_s = noted.boot_s

    def note(self, boot_s: float) -> None:
        """Take this as the usual time of the boot."""
        self.boot_s = boot_s
        if abs(boot_s - self._saved_s) > MAX_SKEW_S / 2:
            self._saved_s = boot_s
            try:
                self._path.write_bytes(encode_json(_Noted(BOOT_ID.read_text(), boot_s)))
            except OSError as error:
                log.warning("can't keep the time of this boot: %s", error)
