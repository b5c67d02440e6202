"""The farm's own copy of messages that are sent only on change.

A broker may lose what it retained when it restarts. If the controller restarted too, nothing would report the
charge of an idle battery again, and with no charge it would stay idle.
"""

import asyncio
import logging
from contextlib import suppress
from pathlib import Path

import msgspec

from lowmere.runtime.files import write_atomically
from lowmere.runtime.threads import in_daemon_thread

log = logging.getLogger(__name__)

WRITE_GAP_S = 30.0  # at least, to spare an SD card


class RetainedCopy:
    """The last payload for each key, kept in a farm's data folder. With no folder, nothing is kept."""

    def __init__(self, data_dir: Path | None) -> None:
        self._path = data_dir and data_dir / "mqtt-retained.json"
        self.payloads: dict[str, bytes] = {}
        self._writing: asyncio.Task[None] | None = None
        with suppress(OSError, msgspec.DecodeError):
            if self._path:
                self.payloads = msgspec.json.decode(self._path.read_bytes(), type=dict[str, bytes])

    def note(self, key: str, payload: bytes) -> None:
        """Keep a payload. It reaches the disk in the background."""
        if self._path and self.payloads.get(key) != payload:
            self.payloads = self.payloads | {key: payload}
            if not self._writing or self._writing.done():
                self._writing = asyncio.create_task(self._write(self._path))

    def close(self) -> None:
        """Write no more."""
        if self._writing:
            self._writing.cancel()

    async def _write(self, path: Path) -> None:
        written = None
        while written is not self.payloads:
            written = self.payloads
            try:
                await in_daemon_thread(write_atomically, path, msgspec.json.encode(written))
            except OSError as error:
                log.warning("can't save %s: %s", path, error)
            await asyncio.sleep(WRITE_GAP_S)
