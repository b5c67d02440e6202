"""History that has left the store: files that never change, each named by its content, and their index.

A segment holds a run of one feeder's old keys of one kind, or of the audit log's. The store keeps only an
empty key for it, which says what it holds and gives its hash. So any replica, backup or copy can supply one,
and none can supply a wrong one. See archiver.py for how they are made.
"""

import asyncio
import contextlib
import hashlib
import os
import re
import zlib
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.errors import Unavailable
from lowmere.runtime.files import sync_folder
from lowmere.store import layout, record_log
from lowmere.store.client import Get, Item

ARCHIVED = layout.CHANGES, layout.EVIDENCE, layout.DRAWS, layout.VERSIONS
MAX_BYTES = 256 * 2**20  # of a segment's content; far more than any holds
MAX_NUMBERS = 1000  # likewise, whatever a thief has put in the index
AUDIT = "changes/all"  # The audit log's series. Every other is KIND/FEEDER, as in its keys.
DIGEST = "[0-9a-f]{32}"
_FILLED = "filled"
_KEY = re.compile(
    rf"{layout.SEGMENTS}((?:changes|draws|evidence|versions)/[^/]+)/(\d{{20}})-(\d{{20}})-({DIGEST})",
    re.ASCII,
)


class MissingHistory(Unavailable):
    """No replica that answers has a sound copy of a segment."""


class Segment(NamedTuple):
    """One entry of the index. The numbers are rounds, days, versions, or the audit log's nanoseconds."""

    series: str
    first: int
    last: int
    digest: str

    @classmethod
    def of(cls, series: str, first: int, last: int, values: Mapping[str, bytes]) -> tuple["Segment", bytes]:
        """The segment that holds these values, and its file's bytes."""
        content = encode(dict(sorted(values.items())))
        return cls(series, first, last, _digest(content)), zlib.compress(content)

    @property
    def key(self) -> str:
        """Its key in the store."""
        return f"{index_from(self.series, self.last).key}-{self.first:020}-{self.digest}"

    @property
    def kind(self) -> str:
        """The top folder of the keys that it holds."""
        return self.series.partition("/")[0]

    @property
    def prefix(self) -> str:
        """What each of the keys that it holds begins with."""
        return layout.CHANGES if self.series == AUDIT else f"{layout.ROOT}{self.series}/"

    @property
    def numbers(self) -> range:
        """A segment of evidence or draws has every one of these."""
        return range(self.first, self.last + 1)[:MAX_NUMBERS]

    def is_in(self, data: bytes) -> bool:
        """Whether these are the bytes of its file."""
        return _digest(_content(data)) == self.digest

    def values_in(self, data: bytes) -> dict[str, bytes]:
        """The values of its series in its file, to which a thief may have added others. Raises Malformed."""
        found = decode(_content(data), dict[str, bytes])
        return {key: value for key, value in found.items() if key.startswith(self.prefix)}

    def missing(self) -> MissingHistory:
        """The error to raise if it can't be had."""
        return MissingHistory(
            f"no replica that answers has the history of {self.series} from {self.first} to {self.last}; "
            "start the other replicas, or restore a backup that holds it"
        )


Fetch = Callable[[Segment], Awaitable[bytes]]  # gives a sound file's bytes, or raises MissingHistory
Source = Callable[[Segment], bytes | None]  # gives them if it has them, and may block


async def no_history(segment: Segment) -> bytes:
    """The `Fetch` of a reader that needs only what is still in the store."""
    raise segment.missing()


def any_of(sources: Sequence[Source]) -> Source:
    """A source that asks each of these in turn."""
    return lambda segment: next(filter(None, (each(segment) for each in sources)), None)


async def fetch_values(segment: Segment, fetch: Fetch) -> dict[str, bytes]:
    """The keys and values that a segment holds."""
    return await asyncio.to_thread(segment.values_in, await fetch(segment))


def series_of(key: str) -> str:
    """The series of a key of history, or of the index."""
    if key.startswith(layout.CHANGES):
        return AUDIT
    return "/".join(key.removeprefix(layout.SEGMENTS).removeprefix(layout.ROOT).split("/", 2)[:2])


def number_of(key: str) -> int:
    """The round, day, version or nanosecond in a key of history. Raises ValueError."""
    return int(key.split("/")[3].partition("-")[0] if key.startswith(layout.CHANGES) else key.split("/")[4])


def index_from(series: str, number: int = 0) -> Get:
    """The read of the index for a series' segments that reach this number."""
    return Get(f"{layout.SEGMENTS}{series}/{max(number, 0):020}", f"{layout.SEGMENTS}{series}0")


def segments_in(keys: Iterable[str]) -> list[Segment]:
    """The segments that these keys name, in their order."""
    found = (_KEY.fullmatch(key) for key in keys if key.startswith(layout.SEGMENTS))
    return [Segment(each[1], int(each[3]), int(each[2]), each[4]) for each in found if each]


def per_series(keys: Iterable[str]) -> defaultdict[str, list[Segment]]:
    """The segments that these keys name, by series."""
    found = defaultdict(list)
    for each in segments_in(keys):
        found[each.series].append(each)
    return found


class Lacking(Struct, frozen=True):
    """A replica's note that its disk lacks some segments, which no replica that answers has."""

    count: int


def lacking_in(items: Iterable[Item]) -> dict[str, Lacking]:
    """The notes, by replica, that a read under `layout.LACKING` found."""
    notes = {}
    for item in items:
        with contextlib.suppress(Malformed):
            notes[item.key.removeprefix(layout.LACKING)] = decode(item.value, Lacking)
    return notes


class SegmentFolder:
    """A folder of segments' files. Its methods block, and raise OSError."""

    def __init__(self, locate: Callable[[], Path]) -> None:
        self._locate = locate

    @classmethod
    def on_disk(cls, data_dir: str) -> "SegmentFolder":
        """A replica's own."""
        return cls(lambda: Path(data_dir, "history"))

    @classmethod
    def beside(cls, copy: Path) -> "SegmentFolder":
        """That of an outside copy, and of its `.kept-N` files. A link to the copy is followed."""
        named = Path(re.sub(r"\.kept-\d+$", "", str(copy)))
        return cls(lambda: Path(f"{os.path.realpath(named)}.history"))

    @property
    def path(self) -> Path:
        """Where it is."""
        return self._locate()

    def file(self, kind: str, digest: str) -> Path:
        """Where a segment is, if it is here."""
        return self.path / kind / digest[:2] / digest

    def read(self, segment: Segment) -> bytes | None:
        """A segment's bytes; None if they are missing, unreadable or damaged."""
        with contextlib.suppress(OSError):
            if segment.is_in(data := self.file(segment.kind, segment.digest).read_bytes()):
                return data
        return None

    def write(self, segment: Segment, data: bytes) -> None:
        """Returns once the segment is on the disk."""
        file = self.file(segment.kind, segment.digest)
        for folder in reversed(file.parents[:3]):
            _make_folder(folder)
        with record_log.replacing(file) as opened:
            opened.write(data)

    def filled_from(self, source: Source) -> Source:
        """A source of this folder's segments. One that it lacks is first saved here, if `source` has it."""

        def read(segment: Segment) -> bytes | None:
            if not (data := self.read(segment)) and (data := source(segment)):
                self.write(segment, data)
            return data

        return read

    def missing(self, segments: Iterable[Segment]) -> set[Segment]:
        """Those of the segments that have no file here."""
        present = self.digests()
        return {each for each in segments if each.digest not in present}

    def make(self) -> None:
        """Makes the folder, unless it is there."""
        _make_folder(self.path)

    def digests(self) -> set[str]:
        """Of the segments that have a file."""
        return {name for _, _, names in os.walk(self.path) for name in names} - {_FILLED}

    def is_filled(self) -> bool:
        """Whether it is marked as holding every segment that can be had. The mark goes if the folder does."""
        return os.path.exists(self.path / _FILLED)  # noqa: PTH110 (It raises nothing.)

    def mark(self, is_filled: bool) -> None:
        """Sets that mark. It is not synced, since each start of the replica clears it."""
        if is_filled:
            _make_folder(self.path)
            (self.path / _FILLED).touch()
        elif self.is_filled():
            (self.path / _FILLED).unlink(missing_ok=True)

    def delete_old(self, kind: str, before_s: float, indexed: set[str]) -> None:
        """Deletes the files of a kind that the index does not name, if they were written before that time."""
        for file in self.path.glob(f"{kind}/??/[!.]*"):
            if file.name not in indexed and file.stat().st_mtime < before_s:
                file.unlink()


def _make_folder(folder: Path) -> None:
    if not folder.is_dir():
        folder.mkdir(mode=0o700, exist_ok=True)
        sync_folder(folder.parent)


def _content(data: bytes) -> bytes:
    """Empty unless the data are one whole compressed stream."""
    with contextlib.suppress(zlib.error):
        content = (stream := zlib.decompressobj()).decompress(data, MAX_BYTES)
        if stream.eof and not stream.unused_data:
            return content
    return b""


def _digest(content: bytes) -> str:
    """It is of the content, since two releases of zlib may compress that differently."""
    return hashlib.sha256(content).hexdigest()[:32]
