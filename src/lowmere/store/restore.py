"""Putting a backup back, without forgetting anything that the store knows better.

A store that has only lost changes *catches up*: its state becomes exactly the backup's, deletions included.
One that has lost none is *turned back*, in its prices and caps alone. Neither deletes a round or any history.

It takes many transactions, so rounds are held from the first to the last. Each can be repeated.
"""

import asyncio
import contextlib
import zlib
from collections.abc import Iterable, Iterator, Sequence
from datetime import UTC, datetime

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.protocol.caps import TemporaryCap, target_problem
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.price_book import PriceBook, TariffTerms
from lowmere.core.protocol.settings import Prices
from lowmere.errors import Unavailable, UserError
from lowmere.runtime.clock import INTERVAL_S, MAX_SKEW_S
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, CapsEntry, cap_id, change
from lowmere.store.audit_kind import AuditKind
from lowmere.store.backup import HISTORY, Backup, awaiting_votes, per_feeder, read_store
from lowmere.store.client import (
    Client,
    Condition,
    Delete,
    Get,
    Put,
    StoreUnavailable,
    ValueIs,
    unchanged,
    under,
)
from lowmere.store.credentials import SHARE_RELEASE_S
from lowmere.store.divergence import (
    Values,
    changes_only_in,
    compared,
    has_an_older_head,
    is_behind,
    is_only_behind,
    may_repeat_a_round,
)
from lowmere.store.feeder_log import Tip, evidence_in, last_outcome
from lowmere.store.pages import DEADLINE_S, read_span
from lowmere.store.recovery_marker import RecoveryMarker, first_unused_round, marker_in, new_restore_id
from lowmere.store.restored import Restored
from lowmere.store.segments import AUDIT, Source, index_from, number_of
from lowmere.store.versions import digests_in

# All that goes back in a store that has lost nothing. The rest is who may come in, what farms have been
# promised and what has been stopped: none of that is safe to forget.
TURNED_BACK = (layout.TARIFF, layout.TARIFF_TERMS, layout.CAPS)
# What a store keeps even when it catches up: its rounds, and what a theft has left to be done.
NEVER_DELETED = (
    *HISTORY,
    *(layout.HEADS, layout.TIPS, layout.VOTES, layout.GIVEN_UP),
    *(layout.REPLICA_LIST, layout.DISPUTES, layout.UNREVIEWED, layout.UPGRADED),
)
BATCH_KEYS, BATCH_BYTES = 1000, 2 * 2**20
TRIES = 10  # enough to outlast an election


class StoreChanged(UserError):
    """The store was changed just before a restore would have begun, so it did not."""


def check_cluster(backup: Backup, cluster_id: str) -> None:
    """Raises UserError if the backup is another cluster's."""
    if backup.cluster_id != cluster_id:
        raise UserError(f"the backup is of cluster {backup.cluster_id}, and this is cluster {cluster_id}")


async def restore(
    client: Client,
    backup: Backup,
    who: str,
    now_s: float,
    *,
    force: bool,
    recovery_epoch: int = 0,
    conditions: Sequence[Condition] = (),
    copy_of: str = "",
    source: Source = lambda _: None,
) -> Restored:
    """Puts a backup back. If it is interrupted, no round runs until it is run again.

    `now_s` is on the feeder's clock. `recovery_epoch` is that of a store that was founded for this.
    It begins only if the `conditions` hold. `copy_of` names a replica that is catching up with its own
    outside copy, which turns nothing back. `source` gives the store's segments and the backup's. Only their
    index is put back, so the caller must give a replica their files.
    """
    (notices,) = await client.read(Get(layout.NOTICE))
    changes: Values = await read_span(client, under(layout.CHANGES))
    changes = {**changes, **await read_span(client, index_from(AUDIT))}  # afterwards, in case some move
    changes, theirs = await compared(changes, backup.values, source)
    if not force:
        _check_nothing_is_undone(changes, theirs)
    gaps, settings = await client.read(Get(layout.GAP), Get(layout.SETTINGS))
    # Whatever the store lost was done before `now_s`, but a slow clock here must not hide that.
    last, lost_s = marker_in(gaps), max(now_s, _reached_s(backup, now_s))
    lacks_changes = is_behind({**changes, **{each.key: each.value for each in settings}}, theirs)
    no_rises_until_s = lost_s + SHARE_RELEASE_S if lacks_changes else last.no_rises_until_s
    # An interrupted restore may have put back all that was lost. The operator must still hear of the loss.
    is_whole = lacks_changes or last.is_whole
    hold = RecoveryMarker(
        layout.LAST,
        max(recovery_epoch, last.recovery_epoch),
        new_restore_id(copy_of),
        no_rises_until_s,
        is_whole,
    )
    ours = [ValueIs(layout.GAP, encode(hold))]
    taken = datetime.fromtimestamp(int(backup.taken_s), UTC)
    what = f"restore of the backup of {taken:%Y-%m-%d %H:%M:%S}Z"
    try:
        # Once the hold is stored no change is taken, and one that slips in before it must not be undone.
        quiet = [unchanged(layout.NOTICE, notices)] if lacks_changes and not force else []
        begun = AuditEvent(f"{what}: begun", AuditKind.RESTORE_BEGUN, copy_of)
        if not await change(
            client, who, begun, [unchanged(layout.GAP, gaps), *quiet, *conditions], hold.writes()
        ):
            raise StoreChanged("the store was changed just now, so nothing was restored; run it again")
        live, theirs = await compared(await read_store(client), backup.values, source)
        backup = replace(backup, values=dict(theirs))
        first_round = first_unused_round(backup.settings, lost_s)
        saved = {**backup.values, **(orders := _to_shares(live, backup, first_round, now_s))}
        saved = dict.fromkeys(_left_unsigned(live, saved), layout.SIGNATURES_LOST) | saved
        if copy_of and not is_behind(live, saved):
            saved = {key: value for key, value in saved.items() if not key.startswith(TURNED_BACK)}
            saved |= {key: value for key, value in live.items() if key.startswith(TURNED_BACK)}
        else:
            later = _may_be_later(live, saved)
            saved |= {} if is_behind(live, saved) else _without_removed_targets(live, saved)
            saved |= _with_later_prices(later, saved) | _with_later_caps(later, saved)
            saved = {key: later[key] for key in later if key.startswith(layout.TARIFF_TERMS)} | saved
        writes = plan(live, saved, first=[layout.UNREVIEWED, *orders])
        # A signer that found the digest of an older head would put a refusal in place of its restored vote.
        heads = (each.key for each in writes if each.key.startswith(layout.HEADS))
        feeders = (layout.FeederKeys(layout.feeder_of(key)) for key in heads)
        outdated = [Delete(key) for keys in feeders for key in (keys.digest, keys.progress)]
        for batch in _batches([*outdated, *writes]):
            await _write(client, ours, [*batch, Put(layout.NOTICE, b"")])  # It may go no further.
        gap = RecoveryMarker(first_round, hold.recovery_epoch, "", no_rises_until_s)
        is_unsure = is_whole or copy_of or last.is_restoring or hold.recovery_epoch > last.recovery_epoch
        is_sound = last.first_round <= first_round  # A wrong clock may have dated the last marker.
        if is_sound and not is_unsure and not _has_lost_rounds(live, saved, last.first_round):
            gap = last  # It was only turned back, so the open round goes on as after a failover.
        done = AuditEvent(f"{what}: done", AuditKind.RESTORE, copy_of)
        if not await change(client, who, done, ours, gap.writes()):
            raise _overtaken()
    except StoreUnavailable as error:
        raise Unavailable(
            f"the restore was interrupted ({error}); no round runs until it is run again"
        ) from None
    resumes = datetime.fromtimestamp(int(backup.settings.start_of(first_round)), UTC)
    awaits_review = layout.UNREVIEWED in live or layout.UNREVIEWED in saved
    skips_rounds = gap.first_round > max(backup.settings.round_at(now_s), 1) or gap is not last
    return Restored(taken, is_whole, len(writes), first_round, resumes, awaits_review, skips_rounds)


def _reached_s(backup: Backup, now_s: float) -> float:
    """When the backup was taken, or the time of its last round or change if that was long before.

    One replica's unchecked clock dates an outside copy, and a fast one would hold rounds until its time.
    Most replicas' clocks agreed on the rounds and the changes.
    """
    if backup.taken_s <= now_s:
        return backup.taken_s
    values, settings = backup.values, backup.settings
    with contextlib.suppress(Malformed, ValueError):  # What a thief has stored must not stop a restore.
        rounds = (decode(values[key], Tip).round for key in values if key.startswith(layout.TIPS))
        changes_s = (number_of(key) / 1e9 for key in values if key.startswith(layout.CHANGES))
        last_s = max([*map(settings.start_of, rounds), *changes_s], default=now_s)
        if last_s + settings.round_s + MAX_SKEW_S < backup.taken_s:
            return last_s
    return backup.taken_s


def _has_lost_rounds(live: Values, saved: Values, first_round: int) -> bool:
    with contextlib.suppress(Malformed):  # What a thief has stored must not stop a restore.
        return any(_later_heads(live, saved)) or may_repeat_a_round(live, saved, first_round)
    return True


def _later_heads(live: Values, saved: Values) -> Iterator[list[str]]:
    """For each feeder that the backup has got further with, the keys of its votes, tip and head."""
    stored = per_feeder(live)
    for keys, theirs in per_feeder(saved).items():
        if keys.head in theirs and has_an_older_head(keys, stored[keys], theirs):
            yield [*(each for each in theirs if each.startswith(keys.votes)), keys.tip, keys.head]


def _may_be_later(live: Values, saved: Values) -> Values:
    """The store's prices and caps. If it is behind, only those that a change of its own may have made.

    The rest are older than the backup, which has them or has deleted them.
    """
    if not is_behind(live, saved):
        return live
    own, later = changes_only_in(live, saved), {}
    tariffs = {each.target for each in own if each.kind == AuditKind.TARIFF}  # "" stands for any
    for key in (key for key in live if key.startswith(TURNED_BACK)):
        if key.startswith(layout.CAPS):
            feeder_id = layout.feeder_of(key)
            here = [each for each in own if f"{each.target}/".startswith(f"{feeder_id}/")]
            here += [each for each in own if each.cap_ids and not each.target]  # on several feeders
            if caps := [cap for cap in _caps_in(live[key]) if any(_may_have_set(each, cap) for each in here)]:
                later[key] = encode(caps)
        elif tariffs & {"", layout.tariff_of(key)}:
            later[key] = live[key]
    return later


def _may_have_set(entry: CapsEntry, cap: TemporaryCap) -> bool:
    """An earlier release recorded only a cap's size, and of an OpenADR event's only the lowest."""
    if entry.cap_ids or entry.kind != AuditKind.CAP:
        return cap_id(cap).startswith(tuple(entry.cap_ids))  # Ids once had only their first six digits.
    return cap.cap_kw == entry.value or bool(cap.event_id)


def _with_later_prices(live: Values, saved: Values) -> dict[str, bytes]:
    """The store's prices for the times at which the backup has none: loaded, repeating or from a market."""
    kept = {}
    for key in (key for key in live if key.startswith(layout.TARIFF) and live[key] != saved.get(key)):
        try:
            later = _where_unpriced(decode(live[key], Prices).over(), saved)
            if np.isfinite(later.rows).any():
                kept[key] = encode(decode(saved[key], Prices).over(later) if key in saved else later)
        except (Malformed, ValueError):  # What can't be read is put back whole.
            kept[key] = saved.get(key, live[key])
    return kept


def _where_unpriced(day: Prices, saved: Values) -> Prices:
    """A whole day's prices, without those that would override the backup's terms."""
    if (key := layout.tariff_terms(day.tariff_id)) not in saved:
        return day
    terms = decode(saved[key], TariffTerms)
    market = terms.day_ahead and saved.get(layout.tariff(day.first // DAY, terms.day_ahead.market))
    book = PriceBook([decode(market, Prices)] if market else [], {day.tariff_id: terms})
    is_priced = np.isfinite(book.prices(day.tariff_id, day.first, DAY, known_at=layout.LAST))
    bought, sold = np.where(is_priced, np.nan, day.rows)
    return replace(day, import_price=pack(bought), export_price=pack(sold))


def _with_later_caps(live: Values, saved: Values) -> dict[str, bytes]:
    """Each feeder's caps from both the backup and the store. A restore lifts none: the grid may need it."""
    merged = {}
    for key in (key for key in live if key.startswith(layout.CAPS)):
        caps = _caps_in(saved.get(key, b""))
        if later := [cap for cap in _caps_in(live[key]) if cap not in caps]:
            merged[key] = encode([*caps, *later])
    return merged


def _without_removed_targets(live: Values, saved: Values) -> dict[str, bytes]:
    """The backup's caps, less those whose targets have since gone. The roster is not turned back."""
    kept = {}
    for key in (key for key in saved if key.startswith(layout.CAPS)):
        with contextlib.suppress(Malformed):
            feeder = decode(live.get(layout.FeederKeys(layout.feeder_of(key)).roster, b""), Feeder)
            caps = _caps_in(saved[key])
            if len(held := [cap for cap in caps if not target_problem(feeder, *cap.target)]) < len(caps):
                kept[key] = encode(held)
    return kept


def _to_shares(live: Values, backup: Backup, first_round: int, now_s: float) -> dict[str, bytes]:
    """The orders that keep farms to their shares, on feeders whose rounds may have had a higher cap.

    A store that has lost changes can't tell which those are.
    """
    saved, orders = backup.values, {}
    whole, checked_s = is_behind(live, saved), backup.settings.timetable.checked_by(first_round)
    for keys in map(layout.FeederKeys, decode(saved[layout.FEEDERS], dict[str, int])):
        new = set(_caps_in(saved.get(keys.caps, b""))) - set(_caps_in(live.get(keys.caps, b"")))
        is_cut = any(cap.start * INTERVAL_S < checked_s and now_s < cap.end * INTERVAL_S for cap in new)
        if whole or is_cut or layout.UNREVIEWED in saved:
            stored = saved.get(keys.orders) if whole and keys.orders in saved else live.get(keys.orders)
            before = decode(stored, Overrides) if stored else Overrides()
            orders[keys.orders] = encode(replace(before, share_through=first_round - 1))
    return orders


def _left_unsigned(live: Values, saved: Values) -> Iterator[str]:
    """The marks for lost versions that were waiting for signatures, and that no farm has handed back."""
    stored = per_feeder(live)
    for keys in awaiting_votes(saved):
        outcome, live = last_outcome(saved[keys.head]), stored[keys]
        digests = {key: live[key] for key in live if keys.version(0) <= key < keys.version(layout.LAST)}
        with contextlib.suppress(Malformed, ValueError):  # What a thief has stored must not stop a restore.
            if outcome.version in digests_in(digests):
                continue
        later = (key for key in live if keys.evidence(outcome.round) < key < keys.evidence(layout.LAST))
        if all(evidence_in(live[key]).base_version != outcome.version for key in later):
            yield keys.unsigned(outcome.version)


def _caps_in(value: bytes) -> tuple[TemporaryCap, ...]:
    """The temporary caps in a value; none if it can't be read, since a restore is how that is mended."""
    try:
        return decode(value, tuple[TemporaryCap, ...])
    except Malformed:
        return ()


def plan(live: Values, saved: Values, first: Iterable[str] = ()) -> list[Put | Delete]:
    """The writes of a restore, ordered so that it can be cut short anywhere and planned again.

    The keys that are named `first` are put back before the others, whatever the store has lost.
    """
    whole = is_behind(live, saved)
    rounds = (layout.HEADS, layout.TIPS)
    keys = [
        key
        for key in saved
        if key.startswith(TURNED_BACK) or (whole and not key.startswith((*HISTORY, *rounds)))
    ]
    keys += [key for of_feeder in _later_heads(live, saved) for key in of_feeder]
    # Workers start on a feeder once these two name it.
    keys.sort(key=lambda key: (key == layout.SETTINGS, key == layout.FEEDERS))
    keys += [key for key in saved if key.startswith(layout.EVIDENCE) and _hides(live.get(key), saved[key])]
    # The changes go last of all, since they are what shows that the store is no longer behind.
    last = [key for prefix in HISTORY for key in saved if key.startswith(prefix) and key not in live]
    if layout.SETTINGS not in live:  # That shows it too, and until then the store answers nobody.
        keys, last = [key for key in keys if key != layout.SETTINGS], [*last, layout.SETTINGS]

    def puts(keys: Iterable[str]) -> list[Put]:
        differing = (key for key in dict.fromkeys(keys) if key in saved and live.get(key) != saved[key])
        return [Put(key, saved[key]) for key in differing]

    exact = layout.ROOT if is_only_behind(live, saved) else TURNED_BACK
    gone = (key for key in live if key not in saved and key.startswith(exact))
    deletions = [Delete(key) for key in gone if not key.startswith(NEVER_DELETED)]
    return [*puts([*first, *keys]), *deletions, *puts(last)]


def _hides(live: bytes | None, saved: bytes) -> bool:
    """Whether the store has a refusal for a round that published, as a cluster founded after a loss can."""
    if live is None or live == saved:
        return False
    with contextlib.suppress(Malformed, ValueError, zlib.error):
        return bool(evidence_in(saved).version) and not evidence_in(live).version
    return False


def _check_nothing_is_undone(live: Values, saved: Values) -> None:
    if changes_only_in(saved, live) and (undone := changes_only_in(live, saved)):
        raise UserError(
            "the store and the backup each have changes that the other lacks; `--force` may undo "
            f"{len(undone)} of the store's, the last being `{undone[-1].what}` (see `lowmere changes`)"
        )


def _batches(writes: list[Put | Delete]) -> Iterator[list[Put | Delete]]:
    batch: list[Put | Delete] = []
    size = 0
    for write in writes:
        batch.append(write)
        size += len(write.value) if isinstance(write, Put) else 0
        if len(batch) == BATCH_KEYS or size >= BATCH_BYTES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch


async def _write(client: Client, conditions: list[ValueIs], batch: list[Put | Delete]) -> None:
    for tries_left in reversed(range(TRIES)):
        try:
            if (await client.txn(conditions, batch, deadline_s=DEADLINE_S / 6)).succeeded:
                return
            raise _overtaken()
        except StoreUnavailable:
            if not tries_left:
                raise
            await asyncio.sleep(0.5)


def _overtaken() -> Unavailable:
    return Unavailable("another restore or a recovery overtook this one; see `lowmere status`")
