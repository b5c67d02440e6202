"""What a restart must know of the battery's charge, since the gauge's figure may be minutes old."""

import asyncio
import contextlib
import logging
import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec import Struct

from lowmere.core.control.battery_response import Unshown
from lowmere.core.control.gauge import Count, Gauge
from lowmere.core.protocol.codec import Malformed, decode_json, encode_json
from lowmere.farm.database import FarmDatabase
from lowmere.runtime.files import write_atomically

log = logging.getLogger(__name__)


class _Kept(Struct, frozen=True):
    count: Count | None  # None while the controller runs, and so after a crash
    floor_kwh: float = 0.0  # the least that the commands so far can have left
    unshown: tuple[float, float, float] | None = None  # at a clean stop: the first fields of `Unshown`
    overstated_kwh: float = 0.0  # the most that the gauge's figure can be too high by
    unshown_ends: tuple[float, bool] = (0.0, False)  # its other fields, apart so that 0.3.0 can skip them


class GaugeFile:
    """The file `gauge.json` in a farm's data folder."""

    def __init__(self, folder: Path) -> None:
        self._path, self._has_failed = folder / "gauge.json", False
        self._thread = ThreadPoolExecutor(1)  # so that writes keep their order

    def load(self) -> tuple[Count | None, float]:
        """The count, or None if it was lost, and the floor. At the first start, nothing has been given."""
        try:
            kept = decode_json(self._path.read_bytes(), _Kept)
        except FileNotFoundError:  # With no logbook either, the disk may have been emptied in mid-discharge.
            return (0.0, 0.0) if FarmDatabase(self._path.parent).path.exists() else None, 0.0
        except (OSError, Malformed):
            return None, 0.0
        # A disk that has become read-only may have missed a lower floor.
        return kept.count, kept.floor_kwh if os.access(self._path, os.W_OK) else 0.0

    def load_unshown(self) -> Unshown | None:
        """The discharge that the battery's figures had not shown at the last stop, if any."""
        with contextlib.suppress(OSError, Malformed):
            kept = decode_json(self._path.read_bytes(), _Kept)
            return Unshown(*kept.unshown, *kept.unshown_ends) if kept.unshown else None
        return None

    def load_overstated_kwh(self) -> float:
        """The most that the gauge's figure can have been too high by; 0 if the disk has not kept that."""
        with contextlib.suppress(OSError, Malformed):
            if os.access(self._path, os.W_OK):
                return decode_json(self._path.read_bytes(), _Kept).overstated_kwh
        return 0.0

    async def save(
        self,
        count: Count | None,
        gauge: Gauge,
        wait_s: float | None = None,
        unshown: Unshown | None = None,
    ) -> None:
        """Write them and the gauge's bounds, or log why not. A write of over `wait_s` goes on by itself."""
        first, ends = (unshown[:3], unshown[3:]) if unshown else (None, (0.0, False))
        loop = asyncio.get_running_loop()
        kept = _Kept(count, gauge.floor_kwh, first, gauge.overstated_kwh, ends)
        await asyncio.wait([loop.run_in_executor(self._thread, self._write, kept)], timeout=wait_s)

    def _write(self, kept: _Kept) -> None:
        had_failed, self._has_failed = self._has_failed, False
        try:
            write_atomically(self._path, encode_json(kept))
        except OSError as error:
            self._has_failed = True
            if not had_failed:
                log.warning("can't keep what the battery has given since its gauge reported: %s", error)
            with contextlib.suppress(OSError):  # What it holds is out of date. This needs no free space.
                os.truncate(self._path, 0)
