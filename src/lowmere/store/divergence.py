"""What a store lacks that a backup holds: changes, outcomes, and the history of rounds and draws."""

import contextlib
import shutil
import time
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.records import Head
from lowmere.core.protocol.settings import Settings
from lowmere.errors import UserError
from lowmere.runtime.files import replacing
from lowmere.runtime.threads import in_daemon_thread
from lowmere.store import layout
from lowmere.store.archiver import expired, in_range_of, numbers_in
from lowmere.store.audit import CapsEntry
from lowmere.store.audit_kind import AuditKind
from lowmere.store.backup import Backup, awaits_votes, per_feeder
from lowmere.store.draws import KEPT_DAYS, Draws
from lowmere.store.feeder_log import Tip, last_outcome
from lowmere.store.follower import Batch
from lowmere.store.layout import FeederKeys
from lowmere.store.segments import (
    ARCHIVED,
    AUDIT,
    Segment,
    Source,
    number_of,
    per_series,
    segments_in,
    series_of,
)
from lowmere.store.versions import digests_in

NOT_CHANGES = (AuditKind.RESTORE_BEGUN, AuditKind.RESTORE, AuditKind.RECOVERY)  # A backup can't undo these.

Values = Mapping[str, bytes]


async def compared(live: Values, saved: Values, source: Source) -> tuple[Values, Values]:
    """As `with_segments_opened`, without holding up the event loop."""
    if any(key.startswith(layout.SEGMENTS) for side in (live, saved) for key in side):
        return await in_daemon_thread(with_segments_opened, live, saved, source)
    return live, saved


def with_segments_opened(live: Values, saved: Values, source: Source) -> tuple[Values, Values]:
    """Both, with the keys of those segments in which they may differ. The functions below need that done.

    A segment that can't be had is taken to hold what the other side has in its range: a store that was rolled
    back lacks its latest keys too, and lost history must not stop a restore.
    """
    ours, theirs = _Side(dict(live), per_series(live)), _Side(dict(saved), per_series(saved))
    pairs = (ours, theirs), (theirs, ours)

    def open_all(segments: Iterable[Segment]) -> None:
        for segment in segments:
            if data := source(segment):
                found = segment.values_in(data)
            else:
                found = in_range_of(segment, ours.values) | in_range_of(segment, theirs.values)
            ours.take(segment, found)
            theirs.take(segment, found)

    # Years of the audit log that follow all of the other side's can stay shut, unless the two have diverged.
    for side, other in pairs:
        end = _last_change_number(other.values)
        open_all([each for each in side.audit_not_in(other) if each.first <= end])
    for side, other, kinds in (ours, theirs, ARCHIVED), (theirs, ours, (layout.CHANGES,)):
        missing = (key for key in other.values.keys() - side.values.keys() if key.startswith(kinds))
        open_all(side.shut_around({key: other.values[key] for key in missing}))
    for side, other in pairs:
        if (later := side.audit_not_in(other)) and (
            changes_only_in(other.values, side.values) or not changes_only_in(side.values, other.values)
        ):
            open_all(later)
    return ours.values, theirs.values


class _Side(NamedTuple):
    """A store or a backup, and those of its segments that have not been opened, by series."""

    values: dict[str, bytes]
    shut: defaultdict[str, list[Segment]]

    def audit_not_in(self, other: "_Side") -> list[Segment]:
        return [each for each in self.shut[AUDIT] if each.key not in other.values]

    def shut_around(self, values: Values) -> Iterator[Segment]:
        """Those that may hold any of these keys."""
        numbers = defaultdict[str, list[int]](list)
        for key, value in values.items():
            numbers[series_of(key)] += numbers_in(key, value)
        for series, wanted in numbers.items():
            wanted.sort()
            for each in list(self.shut[series]):
                if bisect_left(wanted, each.first) < bisect_right(wanted, each.last):
                    yield each

    def take(self, segment: Segment, found: Values) -> None:
        if segment in self.shut[segment.series]:
            self.shut[segment.series].remove(segment)
            self.values.update({key: found[key] for key in found if key not in self.values})


def _last_change_number(values: Values) -> int:
    for key in sorted((key for key in values if key.startswith(layout.CHANGES)), reverse=True):
        with contextlib.suppress(Malformed, ValueError):
            if decode(values[key], CapsEntry).kind not in NOT_CHANGES:
                return number_of(key)
    return max((each.last for each in segments_in(values) if each.series == AUDIT), default=0)


def entries_only_in(these: Values, others: Values) -> list[CapsEntry]:
    """The entries of one audit log that the other lacks."""
    only = sorted(key for key in these.keys() - others.keys() if key.startswith(layout.CHANGES))
    return [decode(these[key], CapsEntry) for key in only]


def changes_only_in(these: Values, others: Values) -> list[CapsEntry]:
    """The same, without restores and recoveries."""
    return [each for each in entries_only_in(these, others) if each.kind not in NOT_CHANGES]


def is_behind(live: Values, saved: Values) -> bool:
    """Whether the store is empty, or lacks a change that the backup has.

    An operator's restore changes prices and caps too. It counts unless the store has since gone its own way.
    """
    if layout.SETTINGS not in live or changes_only_in(saved, live):
        return True
    restores = (each for each in entries_only_in(saved, live) if each.kind == AuditKind.RESTORE)
    return any(not each.target for each in restores) and not changes_only_in(live, saved)


def is_only_behind(live: Values, saved: Values) -> bool:
    """Whether it is behind, and has no change of its own. All its state is then older than the backup's."""
    return is_behind(live, saved) and not changes_only_in(live, saved)


def has_an_older_head(keys: FeederKeys, live: Values, saved: Values) -> bool:
    """By version, round and votes; unless the store gave the backup's unsigned version up, and went on."""
    if keys.head not in live:
        return True
    ours, theirs = last_outcome(live[keys.head]), last_outcome(saved[keys.head])
    has_gone_on = ours.round > theirs.round and keys.unsigned(theirs.version) in live
    # Replicas still sign a version that `go-back` has withdrawn, but no farm is sent it.
    was_never_sent = saved.get(keys.unsigned(theirs.version)) == b""
    if has_gone_on and (was_never_sent or awaits_votes(keys, saved)):
        return False
    if ours == theirs:
        return awaits_votes(keys, live) and not awaits_votes(keys, saved)
    return (ours.version, ours.round) < (theirs.version, theirs.round)


def has_lost(live: Values, saved: Values) -> bool:
    """Whether the backup has anything that the store lacks, and has not let expire."""
    if is_behind(live, saved):
        return True
    stored, index, settings = per_feeder(live), per_series(live), decode(live[layout.SETTINGS], Settings)
    for keys, theirs in per_feeder(saved).items():
        ours = stored[keys]
        missing = {key: theirs[key] for key in theirs.keys() - ours.keys()}
        if keys.head in theirs and (
            has_an_older_head(keys, ours, theirs)
            or _lacks_digests(keys, ours, missing)
            or _lacks_evidence(keys, ours, missing, settings.evidence_rounds)
            or _lacks_draws(keys, ours, missing, index[series_of(keys.draws(0))])
        ):
            return True
    unindexed = per_series(saved.keys() - live.keys()).items()
    return any(set(theirs) - set(expired(index[series] + theirs, settings)) for series, theirs in unindexed)


def may_lose(batch: Batch) -> bool:
    """Whether the changes may take away something that `has_lost` looks for. Ordinary work never does.

    That takes no head back, and deletes history only as it adds to the same series, or to its index.
    """

    puts = (key for key, value in batch.changes.items() if value is not None)
    added = {series_of(key) for key in puts if not key.startswith(layout.CHANGES)}
    for key, old in batch.replaced.items():
        if (new := batch.changes[key]) is None:
            if key.startswith((layout.HEADS, layout.SEGMENTS, *ARCHIVED)) and series_of(key) not in added:
                return True
        elif key.startswith(layout.HEADS):
            before, after = last_outcome(old), last_outcome(new)
            if (after.version, after.round) < (before.version, before.round):
                return True
    return False


def keep_if_it_has_more(
    file: Path, read: Callable[[], Backup | None], new: Backup, source: Source = lambda _: None
) -> str:
    """Copies a file that is about to be replaced, if it may have more than the `new` backup, and says so."""

    def needed(segment: Segment) -> bytes:
        if not (data := source(segment)):
            raise segment.missing()
        return data

    try:
        if not (old := read()):
            return ""
        if old.cluster_id == new.cluster_id and not has_lost(
            *with_segments_opened(new.values, old.values, needed)
        ):
            return ""
        reason = "the store lacks some of it"
    except (UserError, Malformed, ValueError) as error:
        reason = str(error)
    kept = Path(f"{file}.kept-{time.time_ns()}")
    with file.open("rb") as original, replacing(kept, 0o600) as target:
        shutil.copyfileobj(original, target)  # not moved, so that no crash leaves the place empty
    return f"{file} is kept as {kept}, since {reason}; see `lowmere restore`"


def may_repeat_a_round(live: Values, saved: Values, first_round: int) -> bool:
    """Whether the backup's log got further than the store's, in a round that the store may still run."""

    def place(values: Values, key: str) -> tuple[int, int]:
        tip = decode(values[key], Tip) if key in values else Tip()
        return tip.round, tip.number

    tips = (key for key in saved if key.startswith(layout.TIPS))
    return any(place(saved, key) > max(place(live, key), (first_round, -1)) for key in tips)


def _between(values: Values, first: str, end: str) -> dict[str, bytes]:
    return {key: value for key, value in values.items() if first <= key < end}


def _lacks_digests(keys: FeederKeys, live: Values, missing: Values) -> bool:
    span = keys.version(0), keys.version(layout.LAST)
    versions = digests_in(_between(missing, *span)).keys()
    return bool(versions and versions - digests_in(_between(live, *span)).keys())  # They may be in a pack.


def _lacks_evidence(keys: FeederKeys, live: Values, missing: Values, kept: int) -> bool:
    kept -= kept // 100  # Rounds that end while the store is read let the oldest expire.
    first = max(last_outcome(live[keys.head]).round - kept + 1, 0)
    end = decode(live[keys.head], Head).withdrawn_from or layout.LAST
    return bool(_between(missing, keys.evidence(first), keys.evidence(end)))


def _lacks_draws(keys: FeederKeys, live: Values, missing: Values, index: list[Segment]) -> bool:
    def recorded(values: Values, day: int) -> set[tuple[int, str]]:
        found = _between(values, keys.draws(day), keys.draws(day + 1)).values()
        return {at for value in found for at, draw in decode(value, Draws).items() if draw}

    span = keys.draws(0), keys.draws(layout.LAST)
    if not (theirs := _between(missing, *span)):
        return False
    ours = _between(live, *span)
    days = sorted({layout.day_of(key) for key in (*ours, *theirs)}.union(*(each.numbers for each in index)))[
        -KEPT_DAYS:
    ]
    unexpired = {layout.day_of(key) for key in theirs}.intersection(days)
    return any(recorded(theirs, day) - recorded(ours, day) for day in unexpired)
