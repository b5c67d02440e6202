"""Keeps the feeders' temporary caps equal to the events on the network operator's server.

One replica polls at a time, and another takes its turn if it stops. Each poll gets the whole list of events,
and stores only how the caps differ from it. So no replica has to remember anything, and an event is applied
once however often it is sent. An event is answered only after a majority has stored its caps.
"""

import asyncio
import contextlib
import logging
import time
from typing import TYPE_CHECKING

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.errors import UserError
from lowmere.replica.api.cap_holders import unable_farms
from lowmere.replica.api.caps import caps_in
from lowmere.replica.api.clock import check_clock_against_rounds
from lowmere.replica.api.routes import Transaction
from lowmere.replica.config import OpenAdrConfig, ReplicaConfig
from lowmere.replica.monitoring.openadr import OpenAdrLink
from lowmere.replica.openadr.events import EventList, ServerFailure
from lowmere.replica.openadr.stored_caps import EventReader, Overtaken, batches, store_event_caps
from lowmere.replica.openadr.targets import Network, Place, places_of
from lowmere.replica.owner.status_records.farm_reports import Report, ReportGroup, by_farm
from lowmere.replica.ownership.heartbeat import check_clock
from lowmere.runtime.clock import INTERVAL_S, Clock
from lowmere.store import layout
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


class Turn(Struct, frozen=True):
    """Which replica last heard from the server. The key's revision fences any list that is older."""

    replica: str
    poll_s: float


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
        self._rosters, self._unable = (
            Table(layout.ROSTERS, self._places_in),
            Table(layout.REPORTS, _unable_in),
        )
        self._known_unable: dict[str, dict[str, Report]] = {}  # by feeder, as the rosters' places have them
        self._caps = Table(layout.CAPS, lambda item: caps_in([item], 0))
        self._network: tuple[list[tuple[Place, ...]], Network] = [], Network((), openadr.resources)
        self._reader = EventReader(openadr)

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
        if (link := replace(link, url=self._openadr.shown_url, alarm_after_s=alarm_after_s)) != stored:
            await self._client.txn((), [Put(key, encode(link))])
        return self._ven.poll_s if is_mine else LOOK_S

    async def _try(self, link: OpenAdrLink) -> OpenAdrLink:
        """The link after one poll."""
        try:
            problems = await self._sync()
        except Overtaken:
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
        network = await self._read_network()
        listed = await self._ven.events([each.feeder_id for each in network.feeders], network.inner_ids)
        return network.misnamed() + await (self._apply(listed, network) if listed else self._unlisted())

    async def _take_turn(self) -> int:
        """Shows the others that this replica is at work, and returns the fence. Raises Overtaken."""
        mine = Put(layout.OPENADR_TURN, encode(Turn(self._name, self._ven.poll_s)))
        taken = await self._client.txn([RevisionIs(layout.OPENADR_TURN, self._seen_revision)], [mine])
        if not taken.succeeded:
            raise Overtaken
        self._seen_revision = taken.revision
        return taken.revision

    async def _unlisted(self) -> tuple[str, ...]:
        """A server with no list may have cancelled its last event, or lost it. Only a person can tell."""
        await self._take_turn()
        (items,) = await self._client.read(under(layout.CAPS))
        now = int(self._clock.now_s() // INTERVAL_S)
        events = sorted({cap.event_id for item in items for cap in caps_in([item], now + 1) if cap.event_id})
        advice = "Its caps stay. If the network operator says that it is over, use `lowmere caps cancel`"
        return tuple(
            f"The OpenADR server now lists no events, not even {each[:64]}. {advice}" for each in events
        )

    async def _apply(self, listed: EventList, network: Network) -> tuple[str, ...]:
        await self._take_turn()
        read, wanted = await self._reader.read(listed.events, network, self._clock.now_s())
        unread = {event_id for event_id, each in read.items() if not each.is_read}
        await refresh(self._client, self._caps)
        if listed.doubt:
            unread |= {cap.event_id for caps in self._caps.rows.values() for cap in caps} - read.keys()
        call = Transaction(WHO, self._client, self._config, self._clock)
        for batch in batches(wanted, self._caps.rows, unread, self._clock.now_s()):
            await store_event_caps(call, batch, unread, await self._take_turn())
        await self._ven.answer(listed, {event_id: not each.problem for event_id, each in read.items()})
        return (listed.doubt,) * bool(listed.doubt) + tuple(
            f"{'Keeping only part of' if each.is_read or each.series else 'Not keeping'} OpenADR event "
            f"{event_id[:64]}: {each.problem[:300]}"
            for event_id, each in read.items()
            if each.problem
        )

    async def _read_network(self) -> Network:
        """The feeders, branches and sites. Rosters are large, so only those that have changed are read."""
        (sizes,) = await self._client.read(Get(layout.FEEDERS))
        await refresh(self._client, self._unable)
        if (unable := {name: own for name, own in self._unable.rows.items() if own}) != self._known_unable:
            self._known_unable = unable
            self._rosters.forget()
        await refresh(self._client, self._rosters)
        rows = self._rosters.rows
        places = [rows[each] for each in value_of(sizes, dict[str, int], {}) if each in rows]
        if places != self._network[0]:
            self._network = places, Network((each for own in places for each in own), self._openadr.resources)
        return self._network[1]

    def _places_in(self, item: Item) -> tuple[Place, ...]:
        return places_of(decode(item.value, Feeder), self._known_unable.get(layout.feeder_of(item.key)))


def _unable_in(item: Item) -> dict[str, Report]:
    with contextlib.suppress(Malformed):  # No record of the moment may stop caps from being stored.
        return unable_farms(by_farm(decode(item.value, list[ReportGroup])))
    return {}
