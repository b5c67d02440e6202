"""The files of history beside an outside copy. They are saved apart from its appends, which outcomes await.

When history leaves the store for a segment, the copy keeps the old keys, and does not name the segment, until
its file is beside the copy. Until then the copy is that of a store which has yet to move them.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

from lowmere.replica.config import ReplicaConfig
from lowmere.replica.history import FETCH_S, History
from lowmere.store.archiver import cut_from
from lowmere.store.etcd.status import SupervisorClient
from lowmere.store.follower import Batch, Changes
from lowmere.store.segments import ARCHIVED, Segment, SegmentFolder, Source, any_of, segments_in, series_of

log = logging.getLogger(__name__)


class CopyHistory:
    """Knows what an outside copy's folder of history lacks, and fills it."""

    def __init__(self, config: ReplicaConfig) -> None:
        self.folder = SegmentFolder.beside(Path(str(config.outside_copy)))
        self.held_back: Changes = {}  # what the copy still has for the keys of those moves
        self.lacking: set[Segment] = set()  # that the copy names, and that may yet be had
        self._lost: set[Segment] = set()  # that nobody gave. `History.keep` goes on asking for them.
        self._member, self._history = config.member, History(config)

    def hold_back_moves(self, batch: Batch) -> Changes:
        """The batch's changes, but for its moves of history into segments."""
        new = segments_in(key for key, value in batch.changes.items() if value is not None)
        if not new:
            return batch.changes
        series, moves = {each.series for each in new}, Changes.fromkeys(each.key for each in new)
        for key, old in batch.replaced.items():
            if batch.changes[key] is None and key.startswith(ARCHIVED) and series_of(key) in series:
                moves[key] = old
        self.held_back |= moves
        return {key: value for key, value in batch.changes.items() if key not in moves}

    async def survey(self, keys: Iterable[str]) -> None:
        """Finds the segments that these keys name, and that have no file. Raises OSError."""
        named = [key for key in keys if key not in self.held_back]
        missing = await asyncio.to_thread(lambda: self.folder.missing(segments_in(named)))
        self._lost &= missing
        self.lacking = missing - self._lost

    def start_afresh(self) -> None:
        """Call it when the copy has been written whole, perhaps on other storage."""
        self.held_back, self._lost = {}, set()

    def source(self, replaced: dict[str, bytes], fetched: Source) -> Source:
        """A source that saves here what it gives. `fetched` is asked only for what this machine lacks."""
        return self.folder.filled_from(any_of([self._history.disk.read, cut_from(replaced), fetched]))

    async def fill(self, moves: Changes) -> bool:
        """Saves what is lacking, and these moves' segments. Raises OSError.

        Returns False if that leaves keys which the copy has, but no segment beside it.
        """
        replaced, lacking = defaultdict[str, dict[str, bytes]](dict), set(self.lacking)
        for key, old in moves.items():
            if old is not None:
                replaced[series_of(key)][key] = old

        def not_had(fetched: Source) -> set[Segment]:
            wanted = *segments_in(moves), *lacking
            return {each for each in wanted if not self.source(replaced[each.series], fetched)(each)}

        async with SupervisorClient.of(self._member, FETCH_S) as link:
            lost = await asyncio.to_thread(not_had, _until_it_lacks_one(self._history.source(link)))
        if mended := len(lacking - lost):
            log.warning("%s lacked %d files of history, which it now has", self.folder.path, mended)
        self._lost |= lost
        self.lacking -= lacking
        return not any(replaced[each.series] for each in lost.intersection(segments_in(moves)))


def _until_it_lacks_one(source: Source) -> Source:
    """The source, which is asked nothing more once it has lacked a segment.

    Each such request waits for any replica that hangs, and the copy counts as failing meanwhile.
    """
    has_all = True

    def read(segment: Segment) -> bytes | None:
        nonlocal has_all
        data = source(segment) if has_all else None
        has_all = bool(data)
        return data

    return read
