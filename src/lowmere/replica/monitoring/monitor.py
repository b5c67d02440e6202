"""Reads the cluster's health. It reads large records only once."""

import asyncio
import contextlib
import math
import re
import time
from collections.abc import Sequence
from typing import NoReturn

from msgspec.structs import replace

from lowmere.alarms import Alarm
from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.settings import Settings
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.history import History
from lowmere.replica.monitoring.diagnosis import (
    NO_QUORUM,
    RESTORING,
    UNCOMPARED,
    copy_alarms,
    find_alarms,
    not_voting,
    with_alarms,
)
from lowmere.replica.monitoring.each_feeder import by_feeder
from lowmere.replica.monitoring.faulty_farms import with_fault_times
from lowmere.replica.monitoring.feeder_reader import FeederReader
from lowmere.replica.monitoring.health import (
    FeederDetail,
    FeederHealth,
    Health,
    ReplicaHealth,
)
from lowmere.replica.monitoring.listings import Listings
from lowmere.replica.monitoring.openadr import OpenAdrLink, current_link
from lowmere.replica.monitoring.price_coverage import priced_until_s
from lowmere.replica.monitoring.roll_call import RollCall
from lowmere.replica.monitoring.signatures import VoteWatch
from lowmere.replica.ownership.heartbeat import FailureDetector, timings_for
from lowmere.runtime.clock import INTERVAL_S, Clock
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, StoreUnavailable, revision_of, under, value_of
from lowmere.store.copy_notes import fresh_notes
from lowmere.store.etcd.member_list import current_peers
from lowmere.store.etcd.status import Status, SupervisorClient
from lowmere.store.notices import keep_watching
from lowmere.store.read_ahead import ReadAhead
from lowmere.store.recovery_marker import HalfRestored, marker_in, refuse_if_half_restored
from lowmere.store.segments import lacking_in
from lowmere.store.upgrade import is_upgraded
from lowmere.store.votes import VOTE_S

DEADLINE_S = 3.0
CATCH_UP_S = 2.0  # at least, between looks for rounds that have ended, in a large cluster
FRESH_S = 1.0  # for how long one look serves those who need no login
PAGE = re.compile(r"https?://[\w.:\[\]-]+", re.ASCII)  # Nothing else may go into a link or a header.
_SETTINGS = [Get(key) for key in (layout.SETTINGS, layout.FEEDERS, layout.GAP, layout.NOTICE)]
_NOTES = [
    *map(under, (layout.OPENADR_LINKS, layout.PAGES, layout.COPIES, layout.LACKING)),
    *map(Get, (layout.ALARMS_SINCE, layout.UNREVIEWED)),
]


class NoQuorum(StoreUnavailable):
    """No replica that this one can reach has a quorum. `health` tells of the replicas alone."""

    def __init__(self, health: Health) -> None:
        super().__init__("no replica that it can reach has one")
        self.health = health


class Monitor:
    """Reads the cluster's health. Create it inside a running event loop.

    It asks every replica, so its own need not be running.
    """

    def __init__(self, config: ReplicaConfig, clock: Clock) -> None:
        self._member, self._clock = config.member, clock
        self._supervisors = SupervisorClient.of(self._member, self._member.deadline_s)
        self._clients: dict[str, Client] = {}
        self._stack = contextlib.AsyncExitStack()
        self._stack.push_async_exit(self._supervisors)
        self._roll_call = RollCall(self._supervisors, self._member)
        self._stack.callback(self._roll_call.close)
        self._detector, self._votes = FailureDetector(), VoteWatch()
        self.kept = config.replica_list_cache()
        self._lock = asyncio.Lock()
        self._health: Health | None = None
        self.pages: dict[str, str] = {}  # as of the last look that had a quorum
        self._looked_s = -math.inf
        self._source = self._member.local_client_url  # the member that last answered
        self._listings = Listings()
        self._feeders = FeederReader(
            bytes.fromhex(config.cluster_key), self._listings, self._detector, clock, History(config).fetch
        )

    async def close(self) -> None:
        """Close its connections."""
        await self._stack.aclose()

    async def health(self) -> Health:
        """The cluster's health, from a look that began at most FRESH_S ago."""
        return await self._health_since(time.monotonic() - FRESH_S)

    async def current_health(self) -> Health:
        """The cluster's health, with all that was stored before now. Callers that wait share one look."""
        return await self._health_since(time.monotonic())

    async def _health_since(self, since_s: float) -> Health:
        async with self._lock:
            if not self._health or self._looked_s <= since_s:
                began_s = time.monotonic()
                self._health, self._looked_s = await self._look(), began_s
                self.pages = self._health.pages or self.pages
            return self._health

    async def keep_up(self) -> NoReturn:
        """Follow changes, and read rounds as they end, so that a look is quick however many there are."""
        own, has_outcomes = self._client(self._member.local_client_url), asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._listings.notices.watch(own))
            tasks.create_task(keep_watching(own, under(layout.DIGESTS), lambda _: has_outcomes.set()))
            while True:
                await has_outcomes.wait()
                await asyncio.sleep(CATCH_UP_S)
                has_outcomes.clear()
                with contextlib.suppress(StoreUnavailable, Malformed):  # A look tells of these.
                    await self._feeders.catch_up(self.source)

    def feeders_with(self, branch_id: str) -> list[str]:
        """The feeders that have a branch with this id, as of the last look."""
        listings = self._listings.by_feeder
        return [
            each.feeder_id
            for each in (self._health.feeders if self._health else ())
            if any(limit.branch_id == branch_id for limit in listings[each.feeder_id].limits)
        ]

    async def voter(self) -> Client:
        """A client of some replica's member that has just had a quorum. Raises NoQuorum."""
        if not (health := await self.current_health()).quorum:
            raise NoQuorum(health)
        return self.source

    @property
    def source(self) -> Client:
        """A client of the member that last answered."""
        return self._client(self._source)

    async def own_status(self) -> Status | None:
        """What this replica's supervisor says of itself; None if it doesn't answer."""
        member = self._member
        return (await self._supervisors.survey([member.me], member.cluster_id)).get(member.name)

    async def detail(self, feeder: FeederHealth) -> FeederDetail:
        """The farms behind a feeder's counts, and its recent mean draws."""
        return await self._feeders.detail(self.source, feeder, self._health.replicas if self._health else ())

    async def _look(self) -> Health:
        member = self._member
        peers = current_peers(member)
        statuses = await self._roll_call.statuses(peers)
        replicas = tuple(_replica(peer.name, statuses.get(peer.name)) for peer in peers)
        voters = {each.name for each in replicas if each.state == "voting"}
        if voters and all(statuses[name].copy_doubt for name in voters):  # All their disks may be old.
            return self._while_restoring(replicas, UNCOMPARED)
        voters = voters or {member.name}
        urls = [member.local_client_url] if member.name in voters else []
        for url in urls + [peer.client_url for peer in peers if peer.name in voters - {member.name}]:
            with contextlib.suppress(StoreUnavailable):
                health, self._source = await self._with_quorum(self._client(url), replicas), url
                return health
        return with_alarms(Health(False, False, member.name, self._clock.now_s(), replicas), [NO_QUORUM])

    async def _with_quorum(self, member: Client, replicas: Sequence[ReplicaHealth]) -> Health:
        parts = self._listings, self._votes, self._feeders
        likely = [get for part in parts for get in part.likely_reads] if self._listings.by_feeder else []
        client = (ahead := ReadAhead(member)).client
        await ahead.fetch([*_SETTINGS, *_NOTES, Get(layout.UPGRADED), under(layout.WORKERS), *likely])
        try:
            settings, sizes, gaps, notices = await _read_settings(client)
        except HalfRestored:
            return self._while_restoring(replicas, RESTORING)
        gap, (links, pages, copies, lacking, since, unreviewed) = marker_in(gaps), await client.read(*_NOTES)
        sizes = await self._listings.refresh(client, sizes, notices, revision_of(gaps))
        self._detector.is_upgraded = self._detector.is_upgraded or await is_upgraded(client)
        live = await self._detector.read_live(client, timings_for(settings, sizes).beat_s)
        listed, up = self.kept.refresh(), {each.name for each in replicas if each.state == "voting"}
        patient_until_s = time.monotonic() + VOTE_S  # for signatures, of all feeders together
        votes = await self._votes.read(client, listed, up, sizes)
        patient_until_s = -math.inf if votes.busy else patient_until_s
        replicas = tuple(
            replace(
                each,
                workers=sum(worker.replica == each.name for worker in live),
                clock_error_s=self._detector.leads.errors_s.get(each.name, 0.0),
                is_signing=each.name in up and each.is_signing is not False and votes.is_signing(each.name),
            )
            for each in replicas
        )
        feeders = tuple(
            votes.judged(each, listed)
            for each in await self._feeders.read(
                client, settings, sizes, live, replicas, gap, patient_until_s
            )
        )
        link_of, page_of = by_feeder(links, OpenAdrLink), by_feeder(pages, str)
        now_s = self._clock.now_s()
        tariffs = await self._listings.tariffs(client, sizes, int(now_s // INTERVAL_S))
        health = Health(
            running=not gap.is_restoring and all(each.is_running for each in feeders),
            quorum=True,
            answered_by=self._member.name,
            now_s=now_s,
            replicas=replicas,
            feeders=feeders,
            round=settings.round_at(now_s),
            round_s=settings.round_s,
            openadr=current_link([link_of[each.name] for each in replicas if each.name in link_of], now_s),
            timezone=settings.timezone,
            since_s=value_of(since, dict[str, float], {}),
            pages={each.name: url for each in replicas if PAGE.fullmatch(url := page_of.get(each.name, ""))},
            is_charging_held=listed.holds_charging or bool(unreviewed),
            tariff_until_s=priced_until_s(tariffs),
            tariffs=tariffs,
            to_upgrade=self._detector.to_upgrade(each.name for each in listed.replicas),
        )
        return with_alarms(
            with_fault_times(health),
            [*find_alarms(health, gap), *copy_alarms(replicas, fresh_notes(copies), lacking_in(lacking))],
        )

    def _while_restoring(self, replicas: Sequence[ReplicaHealth], alarm: Alarm) -> Health:
        health = Health(False, True, self._member.name, self._clock.now_s(), tuple(replicas))
        return with_alarms(
            health, [alarm, *(not_voting(each) for each in replicas if each.state != "voting")]
        )

    def _client(self, url: str) -> Client:
        if url not in self._clients:
            member = self._member
            self._clients[url] = Client(url, member.tls.client(), DEADLINE_S, member.replica_list_cache())
            self._stack.push_async_callback(self._clients[url].close)
        return self._clients[url]


async def _read_settings(client: Client) -> tuple[Settings, dict[str, int], list[Item], list[Item]]:
    """The settings, each feeder's size, and what was read of the recovery marker and the last notice."""
    settings, sizes, gap, notice = await client.read(*_SETTINGS)
    refuse_if_half_restored(settings, gap)
    if not settings:
        raise StoreUnavailable("the cluster is still being founded")
    return decode(settings[0].value, Settings), decode(sizes[0].value, dict[str, int]), gap, notice


def _replica(name: str, status: Status | None) -> ReplicaHealth:
    if status is None:
        return ReplicaHealth(
            name, "silent", "No answer. Start `lowmere replica` there, or check the network."
        )
    fault = status.state == "voting" and status.write_fault
    sentences = (
        status.sentence,
        status.copy_doubt,
        fault and f"It may be unable to sign, since {fault}.",
        status.unresponsive and f"Not responding: {', '.join(status.unresponsive)}.",
    )
    return ReplicaHealth(
        name,
        status.state,
        " ".join(each for each in sentences if each),
        is_signing=False if fault else None,
        is_leader=status.is_leader,
        software=status.software,
        size_bytes=status.size_bytes,
        is_full=status.is_full,
        unresponsive=status.unresponsive,
        expires_s=status.expires_s or None,
    )
