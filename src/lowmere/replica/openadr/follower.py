"""Keeps the feeders' temporary caps equal to the events on the network operator's server.

One replica polls at a time, and another takes its turn if it stops. Each poll gets the whole list of events,
and stores only how the caps differ from it. So no replica has to remember anything, and an event is applied
once however often it is sent. An event is answered only after a majority has stored its caps.
"""

import asyncio
import contextlib
import logging
import math
import time
from collections import defaultdict
from collections.abc import Collection, Sequence
from typing import TYPE_CHECKING

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.grid.site import Feeder
from lowmere.core.grid.tariff import HORIZON
from lowmere.core.protocol.caps import TemporaryCap, cap_in_force_kw
from lowmere.core.protocol.codec import decode, encode
from lowmere.errors import UserError
from lowmere.replica.api.caps import caps_in, caps_in_words, fall_back_until_checked, lately_ended
from lowmere.replica.api.clock import check_clock_against_rounds
from lowmere.replica.api.routes import Transaction, update
from lowmere.replica.config import OpenAdrConfig, ReplicaConfig
from lowmere.replica.monitoring.openadr import OpenAdrLink
from lowmere.replica.openadr.events import EventList, ServerFailure, caps_of
from lowmere.replica.ownership.heartbeat import check_clock
from lowmere.runtime.clock import INTERVAL_S, Clock
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, cap_id
from lowmere.store.audit_kind import AuditKind
from lowmere.store.client import (
    Client,
    Delete,
    Get,
    Item,
    Put,
    RevisionIs,
    StoreUnavailable,
    revision_of,
    under,
    value_of,
)
from lowmere.store.etcd.member_list import current_peers
from lowmere.store.tables import Table, refresh

if TYPE_CHECKING:
    from lowmere.replica.openadr.ven2 import Ven2
    from lowmere.replica.openadr.ven3 import Ven3

log = logging.getLogger(__name__)

WHO = "OpenADR"  # in the audit log
LOOK_S = 1.0  # between a waiting replica's looks at whose turn it is
GRACE_S = 5.0  # that a poll may be overdue before another replica takes over
MISSED_POLLS = 3  # the fewest that raise the alarm, however seldom the server wants to be polled
MOST_PROBLEMS = 10
SERVER_AHEAD_S = 60.0  # by which the server's clock may end an event early


class Turn(Struct, frozen=True):
    """Which replica last heard from the server. The key's revision fences any list that is older."""

    replica: str
    poll_s: float


class _Overtaken(Exception):
    """Another replica has heard from the server since this one asked it."""


async def follow_network_operator(config: ReplicaConfig, client: Client, clock: Clock) -> None:
    """Follows the server until cancelled. With no `[openadr]` table, it withdraws this replica's link."""
    if config.openadr:
        return await _Follower(config, config.openadr, client, clock).run()
    key = layout.OPENADR_LINKS + config.member.name
    while True:
        with contextlib.suppress(StoreUnavailable):
            await client.txn([RevisionIs(key, 0)], (), [Delete(key)])
            return None
        await asyncio.sleep(GRACE_S)


def _connect(config: OpenAdrConfig, clock: Clock) -> "Ven2 | Ven3":
    from lowmere.replica.openadr.ven2 import Ven2  # These need the `openadr` extra.
    from lowmere.replica.openadr.ven3 import Ven3

    return Ven3(config, clock) if config.program_id else Ven2(config)


class _Follower:
    def __init__(self, config: ReplicaConfig, openadr: OpenAdrConfig, client: Client, clock: Clock) -> None:
        self._config, self._openadr, self._client, self._clock = config, openadr, client, clock
        self._name, self._ven = config.member.name, _connect(openadr, clock)
        self._seen_revision, self._seen_s = 0, time.monotonic()  # of the turn, and when it changed
        self._usual_kw = Table(layout.ROSTERS, lambda item: decode(item.value, Feeder).cap_kw)

    async def run(self) -> None:
        try:
            while True:
                wait_s = LOOK_S
                with contextlib.suppress(StoreUnavailable):
                    wait_s = await self._look()
                await asyncio.sleep(wait_s)
        finally:
            await self._ven.close()

    async def _look(self) -> float:
        """Polls if it is this replica's turn, and stores its link's state. Returns how long to wait."""
        key = layout.OPENADR_LINKS + self._name
        turns, links = await self._client.read(Get(layout.OPENADR_TURN), Get(key))
        if revision_of(turns) != self._seen_revision:
            self._seen_revision, self._seen_s = revision_of(turns), time.monotonic()
        turn, stored = value_of(turns, Turn, Turn(self._name, 0.0)), value_of(links, OpenAdrLink, None)
        link = stored or OpenAdrLink(self._name, "", 0.0)
        if is_mine := turn.replica == self._name or time.monotonic() > self._seen_s + turn.poll_s + GRACE_S:
            link = await self._try(link)
        else:
            self._ven.forget_registration()
        alarm_after_s = max(self._openadr.alarm_after_s, MISSED_POLLS * self._ven.poll_s)
        if (link := replace(link, url=self._openadr.url, alarm_after_s=alarm_after_s)) != stored:
            await self._client.txn((), [Put(key, encode(link))])
        return self._ven.poll_s if is_mine else LOOK_S

    async def _try(self, link: OpenAdrLink) -> OpenAdrLink:
        """The link after one poll."""
        try:
            problems = await self._sync()
        except _Overtaken:
            return link
        except StoreUnavailable:
            raise
        except Exception as error:  # No answer of the server's may end the API's process.
            is_expected = isinstance(error, ServerFailure | UserError)
            failure = str(error) if is_expected else f"its answer could not be used: {error!r}"[:300]
            if failure != link.failure:
                log.warning("the OpenADR poll failed: %s", failure, exc_info=not is_expected)
            self._ven.forget_registration()
            return replace(link, failure=failure)
        return replace(link, synced_s=self._clock.now_s(), failure="", problems=problems[:MOST_PROBLEMS])

    async def _sync(self) -> tuple[str, ...]:
        """Makes the caps agree with the server's events, and answers them. Returns the problems found."""
        client = self._client
        await check_clock(client, len(current_peers(self._config.member)))
        await check_clock_against_rounds(client, self._clock.now_s())
        usual_kw = await self._read_usual_caps()
        listed = await self._ven.events(list(usual_kw))
        mine = Put(layout.OPENADR_TURN, encode(Turn(self._name, self._ven.poll_s)))
        taken = await client.txn([RevisionIs(layout.OPENADR_TURN, self._seen_revision)], [mine])
        if not taken.succeeded:
            raise _Overtaken
        misnamed = tuple(
            f"`openadr.resources.{resource}`: found {feeder_id!r}; expected a feeder's name"
            for resource, feeder_id in self._openadr.resources.items()
            if feeder_id not in usual_kw
        )
        return misnamed + await (
            self._apply(listed, usual_kw, taken.revision) if listed else self._unlisted()
        )

    async def _unlisted(self) -> tuple[str, ...]:
        """A server with no list may have cancelled its last event, or lost it. Only a person can tell."""
        (items,) = await self._client.read(under(layout.CAPS))
        now = int(self._clock.now_s() // INTERVAL_S)
        events = sorted({cap.event_id for item in items for cap in caps_in([item], now + 1) if cap.event_id})
        advice = "Its caps stay. If the network operator says that it is over, use `lowmere caps cancel`"
        return tuple(
            f"The OpenADR server now lists no events, not even {each[:64]}. {advice}" for each in events
        )

    async def _apply(self, listed: EventList, usual_kw: dict[str, float], fence: int) -> tuple[str, ...]:
        now_s = self._clock.now_s()
        read = {event.event_id: caps_of(event, usual_kw, self._openadr, now_s) for event in listed.events}
        unread = {event_id for event_id, each in read.items() if not each.is_read}
        wanted: dict[str, list[TemporaryCap]] = defaultdict(list)
        for each in read.values():
            for feeder_id, caps in each.caps.items():
                wanted[feeder_id] += caps
        (items,) = await self._client.read(under(layout.CAPS))
        if listed.doubt:
            unread |= {cap.event_id for item in items for cap in caps_in([item], 0)} - read.keys()
        call = Transaction(WHO, self._client, self._config, self._clock)
        stored = {layout.feeder_of(item.key): [item] for item in items}
        for feeder_id in sorted({*wanted, *stored}):
            _, added, ended = _revised(
                stored.get(feeder_id, []), wanted[feeder_id], unread, self._clock.now_s()
            )
            if added or ended:
                await store_event_caps(call, feeder_id, wanted[feeder_id], unread, fence)
        await self._ven.answer(listed, {event_id: not each.problem for event_id, each in read.items()})
        return (listed.doubt,) * bool(listed.doubt) + tuple(
            f"{'Keeping only part of' if each.is_read or each.caps else 'Not keeping'} OpenADR event "
            f"{event_id[:64]}: {each.problem[:300]}"
            for event_id, each in read.items()
            if each.problem
        )

    async def _read_usual_caps(self) -> dict[str, float]:
        """Each feeder's own cap. Rosters are large, so only those that have changed are read."""
        (sizes,) = await self._client.read(Get(layout.FEEDERS))
        await refresh(self._client, self._usual_kw)
        usual_kw = self._usual_kw.rows
        return {each: usual_kw[each] for each in value_of(sizes, dict[str, int], {}) if each in usual_kw}


@update
async def store_event_caps(
    call: Transaction, feeder_id: str, wanted: Sequence[TemporaryCap], unread: Collection[str], fence: int
) -> None:
    """Makes `wanted` the feeder's caps from events, unless the turn's revision is no longer `fence`.

    The operator's own caps stay. So do those of the `unread` events, whose new limits are not known.
    So does one whose time has run out, until its quarter-hour ends: the server drops that as if cancelled.
    """
    key, now = layout.FeederKeys(feeder_id).caps, int((now_s := call.clock.now_s()) // INTERVAL_S)
    turns, stored = await call.read(layout.OPENADR_TURN, key)
    if revision_of(turns) != fence:
        raise _Overtaken
    kept, added, ended = _revised(stored, wanted, unread, now_s)
    if not added and not ended:
        return
    writes = [Put(key, encode([*lately_ended(stored, now), *kept, *added]))]
    (rosters,) = await call.read(layout.FeederKeys(feeder_id).roster)
    usual_kw = min((decode(each.value, Feeder).cap_kw for each in rosters), default=math.inf)
    if (first := first_lowered(caps_in(stored, now), added, now, usual_kw)) is not None:
        writes += (await fall_back_until_checked(call, feeder_id, first * INTERVAL_S))[0]
    words = [f"capped {feeder_id} at {caps_in_words(added)}"] if added else []
    words += [f"cancelled the cap on {feeder_id} of {caps_in_words(ended)}"] if ended else []
    kind = AuditKind.CAP if added else AuditKind.CAP_CANCELLED
    what = AuditEvent("; ".join(words), kind, feeder_id, min(cap.cap_kw for cap in added or ended))
    await call.commit(what._replace(cap_ids=tuple(map(cap_id, added))), *writes)
    log.info("OpenADR: %s", what.what, extra={"feeder": feeder_id})


def _revised(
    stored: list[Item], wanted: Sequence[TemporaryCap], unread: Collection[str], now_s: float
) -> tuple[list[TemporaryCap], list[TemporaryCap], list[TemporaryCap]]:
    """The caps that `store_event_caps` keeps, adds and ends."""
    now = int(now_s // INTERVAL_S)
    firsts: dict[TemporaryCap, TemporaryCap] = {}  # of those that are the same once widened
    asked = dict.fromkeys(firsts.setdefault(replace(c, widened_s=0.0), c) for c in wanted if c.end > now)

    def stays(cap: TemporaryCap) -> bool:
        has_run_out = cap.end * INTERVAL_S - cap.widened_s <= now_s + SERVER_AHEAD_S
        return not cap.event_id or cap.event_id in unread or has_run_out or replace(cap, announced=0) in asked

    kept = list(filter(stays, before := caps_in(stored, now)))
    known = {replace(cap, announced=0) for cap in kept}
    # An owner's clock may lag, or ours may be fast.
    added = [replace(cap, announced=min(now - 1, cap.start)) for cap in asked if cap not in known]
    return kept, added, [cap for cap in before if cap not in kept]


def first_lowered(
    before: Sequence[TemporaryCap], added: Sequence[TemporaryCap], now: int, usual_kw: float
) -> int | None:
    """The first interval from `now` in which an added cap lowers the cap in force, if there is one."""
    moments = {now, *(cap.start for cap in added), *(cap.end for cap in before)}
    moments |= {end for cap in before if cap.schedule for _, end, _ in cap.spans(now, now + HORIZON)}
    lowered = (
        each
        for each in moments
        if each >= now and cap_in_force_kw(each, usual_kw, added) < cap_in_force_kw(each, usual_kw, before)
    )
    return min(lowered, default=None)
