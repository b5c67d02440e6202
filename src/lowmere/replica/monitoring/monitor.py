"""Reads the cluster's health. It does nothing until it is asked, and reads large records only once."""

import asyncio
import contextlib
import math
import re
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Collection, Sequence
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from lowmere.alarms import only_alarms, only_notices
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY, SHARE_ROUNDING, Feeder
from lowmere.core.grid.time import MAX_SKEW_S
from lowmere.core.protocol.breakdown import checked_caps_kw
from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.farm.active_limits import CONTACT_ROUNDS
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.settings import Settings, TemporaryCap, cap_in_force_kw
from lowmere.replica.coordinator.clock_guard import would_skip_rounds
from lowmere.replica.coordinator.config import ReplicaConfig
from lowmere.replica.coordinator.heartbeat import FailureDetector, timings_for
from lowmere.replica.coordinator.placement import WorkerId
from lowmere.replica.coordinator.status_records.counts import ReportCounts
from lowmere.replica.coordinator.status_records.farm_reports import read_reports
from lowmere.replica.coordinator.status_records.live_draw import DrawRecord
from lowmere.replica.coordinator.status_records.progress import FeederProgress, MissingFarms
from lowmere.replica.monitoring.diagnosis import (
    NO_QUORUM,
    RESTORING,
    clock_problem,
    excuse_those_without_farms,
    find_alarms,
    is_other_software,
    with_alarms,
)
from lowmere.replica.monitoring.draw_records import interval_means, live_draw
from lowmere.replica.monitoring.health import (
    FeederDetail,
    FeederHealth,
    Health,
    LastRound,
    OrdersInForce,
    ReplicaHealth,
)
from lowmere.replica.monitoring.openadr import OpenAdrLink, current_link
from lowmere.replica.monitoring.price_coverage import priced_until_s, read_coverage
from lowmere.replica.monitoring.room import UnseenRoom
from lowmere.replica.monitoring.roster_room import unseen_room
from lowmere.replica.monitoring.signatures import VoteWatch
from lowmere.replica.monitoring.tariffs import TariffCoverage
from lowmere.runtime.clock import INTERVAL_S, Clock
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, RevisionIs, StoreUnavailable, revision_of, under, value_of
from lowmere.store.etcd.member_list import current_peers
from lowmere.store.etcd.status import Status, SupervisorClient
from lowmere.store.feeder_log import Tip, count_evidence, read_evidence
from lowmere.store.recovery_marker import HalfRestored, RecoveryMarker, marker_in, refuse_if_half_restored
from lowmere.store.votes import VOTE_S, read_head

T = TypeVar("T")

DEADLINE_S = 3.0
FRESH_S = 1.0  # for how long one look serves those who need no login
PAGE = re.compile(r"https?://[\w.:\[\]-]+", re.ASCII)  # Nothing else may go into a link or a header.
AT_ONCE = 16  # feeders that are read together
MOST_NAMED = 20
MOST_ROUNDS_BEHIND = (
    2  # that a progress record may be, and still be taken for one that is about to be replaced
)


class NoQuorum(StoreUnavailable):
    """No replica that this one can reach has a quorum. `health` tells of the replicas alone."""

    def __init__(self, health: Health) -> None:
        super().__init__("no replica that it can reach has one")
        self.health = health


class _LastDecision(NamedTuple):
    """What is kept of a feeder's last evidence."""

    last: LastRound
    decided_s: float
    version: int
    refusals: int
    checked_caps_kw: Floats  # by slot


class _Caps(NamedTuple):
    """What the operator has set for one feeder."""

    roster_revision: int = 0
    nominal_kw: float = 0.0
    uninstalled: int = 0  # sites
    metered: bool = False
    unseen: UnseenRoom | None = None
    temporary: tuple[TemporaryCap, ...] = ()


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
        self._detector, self._votes = FailureDetector(), VoteWatch()
        self._kept, self._cluster_key = config.replica_list_cache(), bytes.fromhex(config.cluster_key)
        self._lock = asyncio.Lock()
        self._health: Health | None = None
        self.pages: dict[str, str] = {}  # as of the last look that had a quorum
        self._looked_s = self._patient_until_s = -math.inf
        self._source = self._member.local_client_url  # the member that last answered
        self._decisions: dict[str, _LastDecision] = {}
        self._draws: dict[str, DrawRecord] = {}
        self._acks_known_s: dict[str, float] = {}
        self._caps: dict[str, _Caps] = {}
        self._caps_notice = -1  # the operator's last change when they were read
        self._farms_by_tariff: dict[str, dict[str, int]] = {}  # by feeder
        self._coverage: tuple[tuple[int, int], tuple[TariffCoverage, ...]] | None = None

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
        client, keys = self.source, layout.FeederKeys(feeder.feeder_id)
        (stored,), records = await client.read(Get(layout.SETTINGS), Get(keys.roll))
        settings = decode(stored.value, Settings)
        missing = value_of(records, MissingFarms, MissingFarms(feeder.last.round if feeder.last else 0))
        acknowledged = missing.behind
        known_s = max(self._acks_known_s[feeder.feeder_id], settings.start_of(missing.round))
        known_s = min(known_s, self._clock.now_s())  # The second record was read later, and may be newer.
        if _means_fallback(settings, known_s, missing.round):
            (rosters,) = await client.read(Get(keys.roster))
            sites = [site for each in rosters for site in decode(each.value, Feeder).installed_sites]
            acknowledged = {site.site_id: missing.round for site in sites}
        fallen = sorted(
            each for each, round in acknowledged.items() if _means_fallback(settings, known_s, round)
        )
        feeder = replace(feeder, late=len(missing.late), silent=len(missing.silent), in_fallback=len(fallen))
        reports = sorted((await read_reports(client, feeder.feeder_id)).items())
        replicas = self._health.replicas if self._health else ()
        faults = {each: report.faults for each, report in reports if report.faults}
        software = {each: r.software for each, r in reports if is_other_software(r.software, replicas)}
        record = self._draws.get(feeder.feeder_id) if feeder.live else None
        measured = interval_means(record, self._clock.now_s(), ended=False) if record else ()
        rounds = (missing.behind.get(site_id, missing.round) for site_id in missing.silent)
        since_s = tuple(settings.start_of(round) if round else None for round in rounds)
        return FeederDetail(
            feeder, missing.late, missing.silent, tuple(fallen), faults, software, tuple(measured), since_s
        )

    async def _look(self) -> Health:
        member = self._member
        peers = current_peers(member)
        statuses = await self._supervisors.survey(peers, member.cluster_id)
        replicas = tuple(_replica(peer.name, statuses.get(peer.name)) for peer in peers)
        voters = {each.name for each in replicas if each.state == "voting"} or {member.name}
        urls = [member.local_client_url] if member.name in voters else []
        for url in urls + [peer.client_url for peer in peers if peer.name in voters - {member.name}]:
            with contextlib.suppress(StoreUnavailable):
                health, self._source = await self._with_quorum(self._client(url), replicas), url
                return health
        return with_alarms(Health(False, False, member.name, self._clock.now_s(), replicas), [NO_QUORUM])

    async def _with_quorum(self, client: Client, replicas: Sequence[ReplicaHealth]) -> Health:
        try:
            settings, sizes, gap, notice = await _read_settings(client)
        except HalfRestored:
            health = Health(False, True, self._member.name, self._clock.now_s(), tuple(replicas))
            return with_alarms(health, [RESTORING])
        await self._read_caps(client, sizes, notice)
        live = await self._detector.read_live(client, timings_for(settings, sizes).beat_s)
        listed, up = self._kept.refresh(), {each.name for each in replicas if each.state == "voting"}
        self._patient_until_s = time.monotonic() + VOTE_S  # for signatures, of all feeders together
        missing = [each for each in await self._votes.missing(client, listed, up) if each.feeder_id in sizes]
        replicas = tuple(
            replace(
                each,
                workers=sum(worker.replica == each.name for worker in live),
                is_signing=each.name in up and all(vote.replica != each.name for vote in missing),
            )
            for each in replicas
        )
        unvoted, spare = Counter(each.feeder_id for each in missing), len(listed.replicas) - listed.majority
        feeders = tuple(
            replace(each, lacks_signers=_lacks_signers(each.last, unvoted[each.feeder_id] > spare))
            for each in await self._feeders(client, settings, sizes, live, replicas, gap)
        )
        notes = await client.read(under(layout.OPENADR_LINKS), under(layout.PAGES), Get(layout.ALARMS_SINCE))
        links, pages = _by_feeder(notes[0], OpenAdrLink), _by_feeder(notes[1], str)
        now_s = self._clock.now_s()
        tariffs = await self._tariffs(client, sizes, int(now_s // INTERVAL_S), notice)
        health = Health(
            running=not gap.is_restoring and all(each.is_running for each in feeders),
            quorum=True,
            answered_by=self._member.name,
            now_s=now_s,
            replicas=replicas,
            feeders=feeders,
            round=settings.round_at(now_s),
            round_s=settings.round_s,
            openadr=current_link([links[each.name] for each in replicas if each.name in links], now_s),
            timezone=settings.timezone,
            since_s=value_of(notes[2], dict[str, float], {}),
            pages={each.name: url for each in replicas if PAGE.fullmatch(url := pages.get(each.name, ""))},
            is_charging_held=listed.holds_charging,
            tariff_until_s=priced_until_s(tariffs),
            tariffs=tariffs,
        )
        return with_alarms(health, find_alarms(health, gap))

    async def _feeders(
        self,
        client: Client,
        settings: Settings,
        sizes: dict[str, int],
        live: frozenset[WorkerId],
        replicas: Sequence[ReplicaHealth],
        gap: RecoveryMarker,
    ) -> tuple[FeederHealth, ...]:
        prefixes = layout.OWNERS, layout.TIPS, layout.ORDERS, layout.PROGRESS, layout.REPORT_COUNTS
        items = await client.read(*map(under, (*prefixes, layout.LIVE)))
        owners, tips = _by_feeder(items[0], WorkerId), _by_feeder(items[1], Tip)
        orders, progresses = _by_feeder(items[2], Overrides), _by_feeder(items[3], FeederProgress)
        report_counts, self._draws = _by_feeder(items[4], ReportCounts), _by_feeder(items[5], DrawRecord)
        fences = {layout.feeder_of(item.key): item.revision for item in items[0]}
        timings, feeders, now_s = settings.timings, [], self._clock.now_s()
        longest_s = 2 * settings.round_s + timings.upload_window_s + timings.check_window_s
        resigned, held = self._detector.resigned(), set()
        decisions = await _for_each(
            sizes, lambda each: self._last_decision(client, each, tips.get(each, Tip()).decided_round)
        )
        for feeder_id, sites in sorted(sizes.items()):
            _, nominal_kw, uninstalled, metered, unseen, caps = self._caps[feeder_id]
            farms = sites - uninstalled
            worker, tip = owners.get(feeder_id), tips.get(feeder_id, Tip())
            decision = decisions[feeder_id]
            last = replace(decision.last, age_s=_age_s(decision, now_s)) if decision else None
            version = decision.version if decision else 0
            progress = progresses.get(
                feeder_id, FeederProgress(None, 0, 0, {last.round if last else 0: farms})
            )
            known_s = self._acks_known_s[feeder_id] = _acks_known_s(settings, now_s, progress, tip)
            acks = progress.acknowledged
            fallen = [count for round, count in acks.items() if _means_fallback(settings, known_s, round)]
            reports = report_counts.get(feeder_id, ReportCounts())
            others = [n for each, n in reports.software.items() if is_other_software(each, replicas)]
            problem = clock_problem(settings, now_s, tip.round, version, gap, progress)
            is_behind = would_skip_rounds(max(tip.round, gap.first_round - 1), settings, now_s)
            if is_behind and progress.is_held_with_too_few_farms:
                held.add(feeder_id)
            cap_kw = cap_in_force_kw(interval := int(now_s // INTERVAL_S), nominal_kw, caps)
            checked_kw = decision.checked_caps_kw[interval % DAY] if decision else 0.0
            feeders.append(
                FeederHealth(
                    feeder_id=feeder_id,
                    farms=farms,
                    owner=worker.name if worker and worker in live else None,
                    version=version,
                    refusals=decision.refusals if decision else 0,
                    overdue=last is not None and not -MAX_SKEW_S < last.age_s <= longest_s,
                    late=progress.late,
                    silent=progress.silent,
                    in_fallback=sum(fallen),
                    orders=_in_force(orders.get(feeder_id, Overrides()), version, tip.decided_round),
                    last=last,
                    progress=progress.round,
                    reports=reports,
                    other_software=sum(others),
                    clock_problem=problem,
                    cap_kw=cap_kw,
                    nominal_cap_kw=nominal_kw,
                    awaits_farms=not version and not (last and last.checked),
                    uninstalled=uninstalled,
                    never_heard=progress.acknowledged.get(0, 0),
                    given_up_by={by.name: each.reason for by, each in resigned.get(feeder_id, {}).items()},
                    metered=metered,
                    is_cap_unchecked=bool(cap_kw < checked_kw * (1 - SHARE_ROUNDING)),
                    unseen=unseen,
                )
            )
        # Last, since reading evidence takes time, in which these records grow old.
        live_owners = {each: (worker, fences[each]) for each, worker in owners.items() if worker in live}
        feeders = [self._with_live(each, live_owners.get(each.feeder_id)) for each in feeders]
        return excuse_those_without_farms(feeders, held)

    async def _read_caps(self, client: Client, sizes: dict[str, int], notice: int) -> None:
        """Read the caps again if the operator has changed anything. A roster is read only if it changed."""
        if notice == self._caps_notice and sizes.keys() <= self._caps.keys():
            return
        (items,) = await client.read(under(layout.CAPS))
        temporary = _by_feeder(items, tuple[TemporaryCap, ...])

        async def refresh(feeder_id: str) -> None:
            key, known = layout.FeederKeys(feeder_id).roster, self._caps.get(feeder_id, _Caps())
            found = await client.txn([RevisionIs(key, known.roster_revision)], (), [Get(key)])
            for roster in () if found.succeeded else found.items[0]:
                feeder = decode(roster.value, Feeder)
                self._farms_by_tariff[feeder_id] = feeder.farms_by_tariff
                uninstalled = len(feeder.sites) - len(feeder.installed_sites)
                known = _Caps(
                    roster.revision, feeder.cap_kw, uninstalled, feeder.metered, unseen_room(feeder)
                )
            self._caps[feeder_id] = known._replace(temporary=temporary.get(feeder_id, ()))

        await _for_each(sizes, refresh)
        self._caps_notice = notice

    def _with_live(self, feeder: FeederHealth, owner: tuple[WorkerId, int] | None) -> FeederHealth:
        """The feeder with its measured draw, if any has been recorded. `owner` has a live one's fence."""
        if not (record := self._draws.get(feeder.feeder_id)):
            return feeder
        age_s = self._detector.wall_s(owner[0]) - record.wall_s if owner else math.inf
        fence, orders = owner[1] if owner else None, feeder.orders
        live = live_draw(record, fence, age_s, self._clock.now_s(), feeder.nominal_cap_kw)
        if live.now and (feeder.is_cap_unchecked or orders.to_share or orders.shares_until_round):
            live = replace(live, now=replace(live.now, firm_room_kw=None, bold_room_kw=None))
        return replace(feeder, live=live)

    async def _last_decision(self, client: Client, feeder_id: str, round: int) -> _LastDecision | None:
        known = self._decisions.get(feeder_id)
        if known and known.last.round == round and known.last.is_signed:
            return known
        until_s = self._patient_until_s if not known or known.last.is_signed else -math.inf
        keys = layout.FeederKeys(feeder_id)
        if not (stored := await read_head(client, keys, self._cluster_key, until_s)):
            return None
        outcome, is_signed = stored.outcome, stored.is_signed
        found = await read_evidence(client, feeder_id, outcome.round, limit=1)
        # That round may have been withdrawn.
        if not (found := found or await read_evidence(client, feeder_id, limit=1, newest_first=True)):
            return None
        evidence, verdict = found[0], found[0].verdict
        marks = (await client.read(Get(keys.unsigned(evidence.round))))[0] if stored.is_given_up else ()
        last = LastRound(
            round=evidence.round,
            start_s=evidence.start_s,
            age_s=0.0,
            published=evidence.version is not None and is_signed,
            reason=verdict.reason,
            counted=len(evidence.counted),
            checked=len(evidence.checked),
            checked_peak_kw=verdict.checked_peak_kw,
            cap_kw=verdict.cap_kw,
            alarms=only_alarms(verdict.alarms),
            notices=only_notices(verdict.alarms),
            named=dict(list(evidence.named.items())[:MOST_NAMED]),
            named_farms=len(evidence.named),
            attempts=evidence.attempts,
            turnaround_s=evidence.decided_s - evidence.uploads_due_s,
            is_signed=is_signed,
            is_unknown=any(each.value == layout.SIGNATURES_LOST for each in marks),
        )
        version = (evidence.version or outcome.version) if is_signed else evidence.base_version
        refusals = 0 if evidence.version else await count_evidence(client, feeder_id, version + 1, last.round)
        self._decisions[feeder_id] = _LastDecision(
            last, evidence.decided_s, version, refusals, checked_caps_kw(evidence)
        )
        return self._decisions[feeder_id]

    async def _tariffs(
        self, client: Client, sizes: dict[str, int], interval: int, notice: int
    ) -> tuple[TariffCoverage, ...]:
        if not self._coverage or self._coverage[0] != (interval, notice):
            farms = Counter[str]()
            for feeder_id in sizes:
                farms.update(self._farms_by_tariff.get(feeder_id, {}))
            self._coverage = (interval, notice), await read_coverage(client, interval, farms)
        return self._coverage[1]

    def _client(self, url: str) -> Client:
        if url not in self._clients:
            member = self._member
            self._clients[url] = Client(url, member.tls.client(), DEADLINE_S, member.replica_list_cache())
            self._stack.push_async_callback(self._clients[url].close)
        return self._clients[url]


async def _for_each(feeder_ids: Collection[str], read: Callable[[str], Awaitable[T]]) -> dict[str, T]:
    """Each feeder's result. Many are read at once, since each read waits for a majority of the store."""
    slots = asyncio.Semaphore(AT_ONCE)

    async def in_turn(feeder_id: str) -> T:
        async with slots:
            return await read(feeder_id)

    tasks = [asyncio.create_task(in_turn(each)) for each in feeder_ids]
    try:
        return dict(zip(feeder_ids, await asyncio.gather(*tasks), strict=True))
    finally:
        for task in tasks:
            task.cancel()


async def _read_settings(client: Client) -> tuple[Settings, dict[str, int], RecoveryMarker, int]:
    """The settings, each feeder's size, the recovery marker, and the revision of the last change."""
    keys = layout.SETTINGS, layout.FEEDERS, layout.GAP, layout.NOTICE
    settings, sizes, gap, notice = await client.read(*map(Get, keys))
    refuse_if_half_restored(settings, gap)
    if not settings:
        raise StoreUnavailable("the cluster is still being founded")
    revision = revision_of(notice)
    return (
        decode(settings[0].value, Settings),
        decode(sizes[0].value, dict[str, int]),
        marker_in(gap),
        revision,
    )


def _acks_known_s(settings: Settings, now_s: float, progress: FeederProgress, tip: Tip) -> float:
    """The time at which to judge the farms' acknowledgements in a progress record.

    An owner writes one each second, so with short rounds it may have run another since. What farms have
    acknowledged meanwhile is not known yet, and must not pass for silence.
    """
    if progress.round and 0 < tip.round - progress.round.round <= MOST_ROUNDS_BEHIND:
        return min(now_s, settings.start_of(progress.round.round + 1) - 1)
    return now_s


def _means_fallback(settings: Settings, now_s: float, acknowledged_round: int) -> bool:
    silent_s = now_s - settings.start_of(acknowledged_round)
    return not acknowledged_round or not -MAX_SKEW_S < silent_s < CONTACT_ROUNDS * settings.round_s


def _age_s(decision: _LastDecision, now_s: float) -> float:
    """Since it was decided. A round in the future goes by its start, whichever clock dated its end."""
    since_start_s = now_s - decision.last.start_s
    return since_start_s if since_start_s <= -MAX_SKEW_S else time.time() - decision.decided_s


def _lacks_signers(last: LastRound | None, too_few_have_voted: bool) -> bool:
    if not last:
        return too_few_have_voted
    return not last.is_signed and (too_few_have_voted or last.age_s > VOTE_S)


def _by_feeder(items: Sequence[Item], kind: type[T]) -> dict[str, T]:
    return {layout.feeder_of(item.key): decode(item.value, kind) for item in items}


def _replica(name: str, status: Status | None) -> ReplicaHealth:
    if status is None:
        return ReplicaHealth(
            name, "silent", "No answer. Start `lowmere replica` there, or check the network."
        )
    return ReplicaHealth(
        name,
        status.state,
        status.sentence,
        is_leader=status.is_leader,
        software=status.software,
        size_bytes=status.size_bytes,
        is_full=status.is_full,
        expires_s=status.expires_s or None,
    )


def _in_force(orders: Overrides, version: int, decided_round: int) -> OrdersInForce:
    back = orders.going_back(version)
    until_round = orders.share_through + 1 if orders.share_through >= max(decided_round, 1) else None
    is_held = back is not None and not orders.due_back(version)
    return OrdersInForce(orders.paused, orders.to_share, back.version if back else None, until_round, is_held)
