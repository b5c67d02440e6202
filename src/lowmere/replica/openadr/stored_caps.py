"""Makes the stored caps agree with the server's events. The work of a poll goes with what has changed."""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import Collection, Iterator, Mapping, Sequence

from msgspec.structs import replace

from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import decode, encode
from lowmere.replica.api.caps import caps_in, caps_in_words, lately_ended
from lowmere.replica.api.routes import Transaction, update
from lowmere.replica.config import OpenAdrConfig
from lowmere.replica.openadr.events import Event, Reading, Series, reading_of
from lowmere.replica.openadr.targets import Network, places_of
from lowmere.replica.openadr.timeline import caps_from, within_budget
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, cap_id
from lowmere.store.audit_kind import AuditKind
from lowmere.store.client import Item, Put, revision_of

log = logging.getLogger(__name__)

SERVER_AHEAD_S = 60.0  # by which the server's clock may end an event early
ENTRIES = 20  # in the audit log, for one poll. If more feeders have changed, they share these.
MOST_FEEDERS, MOST_FIGURES = 100, 200_000  # in one transaction, unless one feeder has more
DAY_S = 86_400

Wanted = Mapping[str, Sequence[TemporaryCap]]  # by feeder; not yet `announced`


class Overtaken(Exception):
    """Another replica has heard from the server since this one asked it, or a roster has changed."""


class EventReader:
    """Turns events into caps. It keeps its last results only to save time, and they decide nothing."""

    def __init__(self, config: OpenAdrConfig) -> None:
        self._config = config
        self._basis: object = None  # what those results rest on, besides the events
        self._readings: dict[bytes, Reading] = {}  # by digest
        self._caps: dict[str, tuple[list[Series], list[TemporaryCap]]] = {}  # by feeder

    async def read(
        self, events: Sequence[Event], network: Network, now_s: float
    ) -> tuple[dict[str, Reading], Wanted]:
        """Each event's reading by its id, and the caps that all of them make."""
        if (basis := (network, now_s // DAY_S)) != self._basis:
            self._basis, self._readings = basis, {}
        read, by_feeder = dict[str, Reading](), defaultdict[str, list[Series]](list)
        for event in events:
            if not (reading := self._readings.get(event.digest)):
                reading = reading_of(event, network, self._config, now_s)
                await asyncio.sleep(0)  # The API shares this process.
            read[event.event_id] = reading
        self._readings = {each.digest: read[each.event_id] for each in events if each.digest}
        for series in (each for reading in read.values() for each in reading.series):
            by_feeder[series.place.feeder_id].append(series)
        self._caps = {name: last for name, last in self._caps.items() if last[0] == by_feeder.get(name)}
        for feeder_id in by_feeder.keys() - self._caps.keys():
            self._caps[feeder_id] = by_feeder[feeder_id], caps_from(by_feeder[feeder_id])
            await asyncio.sleep(0)
        now = int(now_s // INTERVAL_S)
        return read, {name: within_budget(caps, now) for name, (_, caps) in self._caps.items()}


def batches(wanted: Wanted, stored: Wanted, unread: Collection[str], now_s: float) -> Iterator[Wanted]:
    """The feeders whose caps must change, in groups for one transaction each."""
    changed = [
        feeder_id
        for feeder_id in sorted({*wanted, *stored})
        if any(_revised(stored.get(feeder_id, ()), wanted.get(feeder_id, ()), unread, now_s)[1:])
    ]
    most, batch, figures = min(math.ceil(len(changed) / ENTRIES), MOST_FEEDERS), {}, 0
    for feeder_id in changed:
        batch[feeder_id] = caps = wanted.get(feeder_id, ())
        figures += sum(len(cap.steps_kw) + 10 for cap in caps)  # A cap's own fields take as much as ten.
        if len(batch) == most or figures > MOST_FIGURES or feeder_id == changed[-1]:
            yield batch
            batch, figures = {}, 0


@update
async def store_event_caps(call: Transaction, wanted: Wanted, unread: Collection[str], fence: int) -> None:
    """Makes `wanted` these feeders' caps from events, unless the turn's revision is no longer `fence`.

    No order sends farms to their shares: each goes to its own for as long as a cap is under what was checked.
    """
    keys, now = [layout.FeederKeys(each) for each in wanted], int((now_s := call.clock.now_s()) // INTERVAL_S)
    turns, *found = await call.read(layout.OPENADR_TURN, *(k for own in keys for k in (own.caps, own.roster)))
    if revision_of(turns) != fence:
        raise Overtaken
    writes, changes = list[Put](), dict[str, tuple[list[TemporaryCap], list[TemporaryCap]]]()
    for feeder_id, own, stored, rosters in zip(wanted, keys, found[::2], found[1::2], strict=True):
        kept, added, ended = _revised(caps_in(stored, now), wanted[feeder_id], unread, now_s)
        if not _has_every_target(rosters, added):
            raise Overtaken
        if added or ended:
            changes[feeder_id] = added, ended
            writes.append(Put(own.caps, encode([*lately_ended(stored, now), *kept, *added])))
    if changes:
        await call.commit(what := _audited(changes), *writes)
        log.info("OpenADR: %s", what.what, extra={"feeder": what.target})


def _has_every_target(rosters: list[Item], caps: Sequence[TemporaryCap]) -> bool:
    places = (place for each in rosters for place in places_of(decode(each.value, Feeder)))
    known = {(each.branch_id, each.site_id): each for each in places}
    found = ((known.get((cap.branch_id, cap.site_id)), cap.direction) for cap in caps)
    return all(place and place.usual_kw(direction) is not None for place, direction in found)


def _revised(
    stored: Sequence[TemporaryCap], wanted: Sequence[TemporaryCap], unread: Collection[str], now_s: float
) -> tuple[list[TemporaryCap], list[TemporaryCap], list[TemporaryCap]]:
    """The caps to keep, to add and to end.

    The operator's own caps stay. So do those of the `unread` events, whose new limits are not known.
    So does one whose time has run out, until its quarter-hour ends: the server drops that as if cancelled.
    """
    now = int(now_s // INTERVAL_S)
    firsts: dict[object, TemporaryCap] = {}  # of those that are the same once widened
    asked = dict.fromkeys(
        firsts.setdefault((replace(cap, widened_s=0.0), cap.steps), cap) for cap in wanted if cap.end > now
    )
    kept, ended = list[TemporaryCap](), list[TemporaryCap]()
    for cap in (each for each in stored if each.end > now):
        has_run_out = cap.end * INTERVAL_S - cap.widened_s <= now_s + SERVER_AHEAD_S
        stays = (
            not cap.event_id or cap.event_id in unread or has_run_out or replace(cap, announced=0) in asked
        )
        (kept if stays else ended).append(cap)
    known = {replace(cap, announced=0) for cap in kept}
    # An owner's clock may lag, or ours may be fast.
    return kept, [replace(cap, announced=min(now - 1, cap.start)) for cap in asked if cap not in known], ended


def _audited(changes: Mapping[str, tuple[list[TemporaryCap], list[TemporaryCap]]]) -> AuditEvent:
    """The audit log's entry for the caps that were added and ended, by feeder."""
    added, ended = ([cap for own in changes.values() for cap in own[side]] for side in (0, 1))
    feeder_id, *others = changes
    words = [f"capped {feeder_id} at {caps_in_words(added)}"] if added else []
    words += [f"cancelled the cap on {feeder_id} of {caps_in_words(ended)}"] if ended else []
    if others:
        words = [f"set {len(added)} caps and cancelled {len(ended)}, on {', '.join(changes)}"]
    kind, lowest_kw = (
        AuditKind.CAP if added else AuditKind.CAP_CANCELLED,
        min(c.cap_kw for c in added or ended),
    )
    return AuditEvent(
        "; ".join(words), kind, "" if others else feeder_id, lowest_kw, tuple(map(cap_id, added))
    )
