"""What a store lacks that a backup holds: changes, outcomes, and the history of rounds and draws."""

import shutil
import time
from collections.abc import Callable, Mapping
from pathlib import Path

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.records import Head
from lowmere.core.protocol.settings import Settings
from lowmere.errors import UserError
from lowmere.runtime.files import replacing
from lowmere.store import layout
from lowmere.store.audit import AuditKind, CapsEntry
from lowmere.store.backup import Backup, awaits_votes, per_feeder
from lowmere.store.draws import KEPT_DAYS, Draws
from lowmere.store.feeder_log import Tip, last_outcome
from lowmere.store.follower import Batch
from lowmere.store.layout import FeederKeys
from lowmere.store.versions import digests_in

NOT_CHANGES = (AuditKind.RESTORE_BEGUN, AuditKind.RESTORE, AuditKind.RECOVERY)  # A backup can't undo these.
_WITNESSED = (layout.HEADS, layout.EVIDENCE, layout.VERSIONS, layout.DRAWS, layout.CHANGES)

Values = Mapping[str, bytes]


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
    if has_gone_on and awaits_votes(keys, saved):
        return False
    if ours == theirs:
        return awaits_votes(keys, live) and not awaits_votes(keys, saved)
    return (ours.version, ours.round) < (theirs.version, theirs.round)


def has_lost(live: Values, saved: Values) -> bool:
    """Whether the backup has anything that the store lacks, and has not let expire."""
    if is_behind(live, saved):
        return True
    stored, evidence_rounds = per_feeder(live), decode(live[layout.SETTINGS], Settings).evidence_rounds
    for keys, theirs in per_feeder(saved).items():
        ours = stored[keys]
        missing = {key: theirs[key] for key in theirs.keys() - ours.keys()}
        if keys.head in theirs and (
            has_an_older_head(keys, ours, theirs)
            or _lacks_digests(keys, ours, missing)
            or _lacks_evidence(keys, ours, missing, evidence_rounds)
            or _lacks_draws(keys, ours, missing)
        ):
            return True
    return False


def may_lose(batch: Batch) -> bool:
    """Whether the changes may take away something that `has_lost` looks for. Ordinary work never does.

    That takes no head back, and deletes a feeder's history only as it adds more of the same kind.
    """

    def series(key: str) -> tuple[str, ...]:
        return tuple(key.split("/", 4)[2:4])

    added = {series(key) for key, value in batch.changes.items() if value is not None}
    for key, old in batch.replaced.items():
        if (new := batch.changes[key]) is None:
            if key.startswith(_WITNESSED) and series(key) not in added:
                return True
        elif key.startswith(layout.HEADS):
            before, after = last_outcome(old), last_outcome(new)
            if (after.version, after.round) < (before.version, before.round):
                return True
    return False


def keep_if_it_has_more(file: Path, read: Callable[[], Backup | None], new: Backup) -> str:
    """Copies a file that is about to be replaced, if it may have more than the `new` backup, and says so."""
    try:
        if not (old := read()) or (old.cluster_id == new.cluster_id and not has_lost(new.values, old.values)):
            return ""
        reason = "the store lacks some of it"
    except (UserError, Malformed, ValueError) as error:
        reason = str(error)
    kept = Path(f"{file}.kept-{time.time_ns()}")
    with file.open("rb") as source, replacing(kept, 0o600) as target:
        shutil.copyfileobj(source, target)  # not moved, so that no crash leaves the place empty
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


def _lacks_draws(keys: FeederKeys, live: Values, missing: Values) -> bool:
    def recorded(values: Values, day: int) -> set[tuple[int, str]]:
        found = _between(values, keys.draws(day), keys.draws(day + 1)).values()
        return {at for value in found for at in decode(value, Draws)}

    span = keys.draws(0), keys.draws(layout.LAST)
    if not (theirs := _between(missing, *span)):
        return False
    ours = _between(live, *span)
    days = sorted({layout.day_of(key) for key in (*ours, *theirs)})[-KEPT_DAYS:]
    unexpired = {layout.day_of(key) for key in theirs}.intersection(days)
    return any(recorded(theirs, day) - recorded(ours, day) for day in unexpired)
