"""What a signal has withheld, kept in a file so that no restart or power cut releases it."""

import asyncio
import contextlib
import logging
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec import Struct

from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.codec import Malformed, decode_json, encode_json
from lowmere.runtime.files import write_atomically

log = logging.getLogger(__name__)

WRITE_WAIT_S = 1.0  # A slower write goes on by itself, as the battery can't wait.


class Withheld(Struct, frozen=True):
    """When a farm last had a signal, and the charging that it left. By default, it has had none."""

    at_s: float = 0.0
    left_kw: float = 0.0
    firm_part: float = 0.0  # of its firm charging, that it may add to that


UNKNOWN = Withheld(at_s=1e12)  # everything, and later than any round


class WithheldFile:
    """The file `withheld.json` in a farm's data folder."""

    def __init__(self, folder: Path) -> None:
        self._path, self._saved, self._has_failed = folder / "withheld.json", Withheld(), False
        self._thread = ThreadPoolExecutor(1)  # so that writes keep their order

    def load(self) -> Withheld:
        """What was saved; UNKNOWN if the file is there but can't be read."""
        try:
            with contextlib.suppress(FileNotFoundError):
                self._saved = decode_json(self._path.read_bytes(), Withheld)
        except (OSError, Malformed) as error:
            log.error("no charging until a signal or a later round, as %s is damaged: %s", self._path, error)
            self._saved = UNKNOWN
        return self._saved if min(self._saved.left_kw, self._saved.firm_part) >= 0 else UNKNOWN

    async def save(self, withheld: Withheld) -> None:
        """Write it, if it has changed or the last write failed."""
        if withheld != self._saved or self._has_failed:
            self._saved = withheld
            await self._write_in_thread()

    async def refuses_writes(self) -> bool:
        """Whether writing it again fails, as on a full disk. If so, a later hold may never have got there."""
        await self._write_in_thread()
        return self._has_failed

    async def save_while_live(self, withheld: Withheld, now_s: float) -> None:
        """Write the most that a live signal may yet withhold in this interval, as a hold until its end.

        That is everything, once its level has been under 1. Until then, usual firm charging is left.
        The signal changes at every turn, which is too often to write. No round begins within an interval.
        """
        worst = Withheld(-(-withheld.at_s // INTERVAL_S) * INTERVAL_S, 0.0, float(withheld.firm_part >= 1))
        is_whole_hold = worst.at_s and not worst.firm_part
        await self.save(worst if is_whole_hold or self._saved.at_s < now_s else self._saved)

    async def _write_in_thread(self) -> None:
        writing = asyncio.get_running_loop().run_in_executor(self._thread, self._write, self._saved)
        await asyncio.wait([writing], timeout=WRITE_WAIT_S)

    def _write(self, withheld: Withheld) -> None:
        had_failed, self._has_failed = self._has_failed, False
        try:
            write_atomically(self._path, encode_json(withheld))
        except OSError as error:
            self._has_failed = True
            if not had_failed:
                log.warning("can't keep what the last signal withheld: %s", error)
