"""What a farm has yet to write to its logbook, kept on the disk so that a power cut loses none of it.

A write here is one page, in place. One of the logbook is several, twice over, which every few seconds would
wear out an SD card. See journal/fixes/farm/sent-messages-in-a-power-cut.md.
"""

import contextlib
from pathlib import Path
from typing import Any

import msgspec

from lowmere.farm.database import SentMessage
from lowmere.farm.measured import IntervalRecord
from lowmere.farm.repricing import GuessedSaving
from lowmere.farm.slot_file import SLOT_BYTES, SlotFile


class Pending(msgspec.Struct, frozen=True):
    """The records that wait for the next write of the logbook."""

    batch: str  # a name for them. The logbook keeps that of the last that it took, so it takes none twice.
    entries: list[IntervalRecord]
    guesses: list[GuessedSaving]
    messages: list[SentMessage]
    # The entries that are `is_grid_sound`. On disk they lack that field, which 0.7.0 would refuse.
    grid_sound: list[tuple[int, float, str]] = []


class PendingFile(SlotFile):
    """The file `pending` in a farm's data folder."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder / "pending")

    def load(self) -> Pending | None:
        """What was last saved, unless the file is missing or damaged."""
        with contextlib.suppress(OSError, msgspec.DecodeError):
            if newest := self.newest():
                left = msgspec.msgpack.decode(newest.data, type=Pending)
                entries = [each._replace(is_grid_sound=each.key in left.grid_sound) for each in left.entries]
                return Pending(left.batch, entries, left.guesses, left.messages)
        return None

    def save(self, pending: Pending) -> None:
        """Write and sync the newest that fit: all, unless the logbook has long failed. Raises OSError."""
        entries = _newest_that_fit(pending.entries)
        lists: tuple[list[Any], ...] = (
            [each[:-1] for each in entries],
            _newest_that_fit(pending.guesses),
            _newest_that_fit(pending.messages),
            [each.key for each in entries if each.is_grid_sound],
        )
        self._write(_encode(Pending(pending.batch, *lists)))


def _newest_that_fit(records: list[Any]) -> list[Any]:
    while len(_encode(records)) > SLOT_BYTES:
        records = records[len(records) // 4 + 1 :]
    return records


def _encode(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=lambda number: number.item())
