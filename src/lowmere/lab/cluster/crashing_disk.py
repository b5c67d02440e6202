"""A farm's real disk, on which the farm can be made to die in mid-save."""

import asyncio
import contextlib
import random
import resource
from collections.abc import Callable, Iterator
from pathlib import Path

from msgspec.structs import replace

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm.machine import Saved
from lowmere.farm.slot_file import SLOT_BYTES, offset_after
from lowmere.farm.state_file import StateFile
from lowmere.lab.fleet.faults import FarmDisk, SiteFaults

SMALLEST_SAVE_BYTES = 64


class CrashingDisk(StateFile):
    """A farm's state file, with crashes injected. `on_crash` is called once the disk is as one leaves it."""

    def __init__(self, folder: Path, seed: str, on_crash: Callable[[FarmDisk], None]) -> None:
        super().__init__(folder)
        self._draw, self._on_crash = random.Random(seed), on_crash
        self._due: FarmDisk | None = None
        self._copy: bytes | None = None

    def begin(self, faults: SiteFaults) -> None:
        """Take a new round's faults."""
        self._due = faults.crash
        if faults.copy_disk:
            self._copy = self._contents()

    def save(self, saved: Saved) -> None:
        """Save; or, if a crash is due, die in or just after the write, by raising CancelledError."""
        if not self._due or self._is_only_news(saved):
            return super().save(saved)
        # Half of the crashes tear the write. The others come after it, and before the farm answers.
        end = offset_after(self.newest()) + self._draw.randrange(2 * len(encode(saved)))
        with contextlib.suppress(OSError), _files_end_at(end):
            super().save(saved)
        self.crash_if_due()
        raise asyncio.CancelledError

    def crash_if_due(self) -> None:
        """Crash if this round's faults say so, leaving the disk kept, old, corrupt or empty."""
        left, self._due = self._due, None
        if left is None:
            return
        contents = {"kept": self._contents(), "old": self._copy, "corrupt": self._spoilt()}.get(left)
        if contents is None:
            self.path.unlink(missing_ok=True)
        else:
            self.path.write_bytes(contents)
        self._on_crash(left)

    def _is_only_news(self, saved: Saved) -> bool:
        """Whether it only notes a round's opening, or a pause. Those come first, so would take each crash."""
        was = self.load()
        if saved.revised not in (None, was.revised):
            return False
        news = "outlook", "revised", "revised_round", "pause_s"
        return replace(saved, **{name: getattr(was, name) for name in news}) == was

    def _contents(self) -> bytes | None:
        return self.path.read_bytes() if self.path.exists() else None

    def _spoilt(self) -> bytes:
        data = bytearray(self._contents() or b"\0")
        for offset in range(0, len(data), SLOT_BYTES):  # Within its checksum's reach, so no slot survives.
            data[offset + self._draw.randrange(min(len(data) - offset, SMALLEST_SAVE_BYTES))] ^= (
                1 << self._draw.randrange(8)
            )
        return bytes(data)


@contextlib.contextmanager
def _files_end_at(size_bytes: int) -> Iterator[None]:
    """The kernel cuts the real write short. Nothing else runs in this process meanwhile."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (size_bytes, limits[1]))
    try:
        yield
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
