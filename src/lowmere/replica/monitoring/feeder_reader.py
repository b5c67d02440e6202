"""Each feeder's health, from the records of its owner and the operator's orders."""

import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from lowmere.core.grid.site import DAY, SHARE_ROUNDING, Feeder
from lowmere.core.grid.time import CAP_STEP_S, MAX_SKEW_S
from lowmere.core.live.record import DrawRecord
from lowmere.core.protocol.caps import FEEDERS_IMPORT, TemporaryCap, cap_in_force_kw, lowest_by_target_kw
from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.farm.active_limits import CONTACT_ROUNDS
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.settings import Settings
from lowmere.replica.monitoring.diagnosis import (
    clock_problem,
    excuse_those_without_farms,
    is_other_software,
)
from lowmere.replica.monitoring.draw_records import RecordedDraws
from lowmere.replica.monitoring.each_feeder import AT_ONCE, for_each
from lowmere.replica.monitoring.faulty_farms import FaultyFarms
from lowmere.replica.monitoring.health import (
    FeederDetail,
    FeederHealth,
    OrdersInForce,
    ReplicaHealth,
)
from lowmere.replica.monitoring.last_decisions import LastDecision, LastDecisions, decision_age_s
from lowmere.replica.monitoring.limit_tree import alarmed_branches, limits_now
from lowmere.replica.monitoring.listings import Listings
from lowmere.replica.monitoring.unmeasured import doubt_alarms, doubted_branches
from lowmere.replica.owner.status_records.counts import ReportCounts
from lowmere.replica.owner.status_records.farm_reports import read_reports
from lowmere.replica.owner.status_records.progress import FeederProgress, MissingFarms
from lowmere.replica.ownership.clock_guard import would_skip_rounds
from lowmere.replica.ownership.heartbeat import FailureDetector
from lowmere.replica.ownership.placement import WorkerId
from lowmere.runtime.clock import INTERVAL_S, Clock
from lowmere.store import layout
from lowmere.store.client import Client, Get, value_of
from lowmere.store.credentials import read_register
from lowmere.store.feeder_log import Tip
from lowmere.store.recovery_marker import RecoveryMarker
from lowmere.store.segments import Fetch
from lowmere.store.tables import Table, reads_for, refresh

MOST_ROUNDS_BEHIND = 2  # that a progress record may be, and still be taken for one about to be replaced


class _Records(NamedTuple):
    """What owners and the operator store of each feeder."""

    owners: Table[WorkerId]
    tips: Table[Tip]
    orders: Table[Overrides]
    progresses: Table[FeederProgress]
    report_counts: Table[ReportCounts]
    draws: Table[RecordedDraws]


class FeederReader:
    """Reads the feeders' health, and keeps what their details need."""

    def __init__(
        self, cluster_key: bytes, listings: Listings, detector: FailureDetector, clock: Clock, fetch: Fetch
    ) -> None:
        self._listings, self._detector, self._clock = listings, detector, clock
        self._decisions = LastDecisions(cluster_key, fetch)
        self._faulty = FaultyFarms()
        self._records = _Records(
            Table.of(layout.OWNERS, WorkerId),
            Table.of(layout.TIPS, Tip),
            Table.of(layout.ORDERS, Overrides),
            Table.of(layout.PROGRESS, FeederProgress),
            Table.of(layout.REPORT_COUNTS, ReportCounts),
            Table(layout.LIVE, lambda item: RecordedDraws(decode(item.value, DrawRecord))),
        )
        self._tips = Table.of(layout.TIPS, Tip)  # `catch_up` has its own, so that it holds up no `read`.
        self._draws: dict[str, RecordedDraws] = {}
        self._acks_known_s: dict[str, float] = {}

    @property
    def likely_reads(self) -> list[Get]:
        """What `read` reads if no round has just ended."""
        return reads_for(*self._records)

    async def read(
        self,
        client: Client,
        settings: Settings,
        sizes: dict[str, int],
        live: frozenset[WorkerId],
        replicas: Sequence[ReplicaHealth],
        gap: RecoveryMarker,
        patient_until_s: float,
    ) -> tuple[FeederHealth, ...]:
        """Every feeder's health. The listings and the detector must have been brought up to date."""
        await refresh(client, *(records := self._records))
        owners, fences, tips = records.owners.rows, records.owners.revisions, records.tips.rows
        report_counts, revisions = records.report_counts.rows, records.report_counts.revisions
        orders, progresses, self._draws = records.orders.rows, records.progresses.rows, records.draws.rows
        timings, feeders, now_s = settings.timings, [], self._clock.now_s()
        longest_s = 2 * settings.round_s + timings.upload_window_s + timings.check_window_s
        resigned, held = self._detector.resigned(), set()
        decisions = await self._decisions.of_all(
            client, self._last_rounds(records.tips, sizes), patient_until_s
        )
        faulty_farms = await for_each(
            [each for each, counts in report_counts.items() if counts.faulty],
            lambda each: self._faulty.read(client, each, revisions[each]),
        )
        for feeder_id, sites in sorted(sizes.items()):
            _, nominal_kw, uninstalled, metered, unseen, caps, limits = self._listings.by_feeder[feeder_id]
            farms = sites - uninstalled
            worker, tip = owners.get(feeder_id), tips.get(feeder_id, Tip())
            decision = decisions[feeder_id]
            last = replace(decision.last, age_s=decision_age_s(decision, now_s)) if decision else None
            version, unseen = (decision.version, decision.unseen) if decision else (0, unseen)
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
            cap_kw = lowest_by_target_kw(int(now_s // CAP_STEP_S), caps).get(FEEDERS_IMPORT, nominal_kw)
            unchecked = _unchecked(decision, nominal_kw, caps, int(now_s // INTERVAL_S)) if decision else []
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
                    orders=_in_force(orders.get(feeder_id, Overrides()), version, tip, bool(unchecked)),
                    last=last,
                    progress=progress.round,
                    reports=reports,
                    other_software=sum(others),
                    clock_problem=problem,
                    cap_kw=min(cap_kw, nominal_kw),
                    nominal_cap_kw=nominal_kw,
                    awaits_farms=not version and not (last and last.checked),
                    uninstalled=uninstalled,
                    never_heard=_never_heard(acks.get(0, 0), farms, decision),
                    given_up_by={by.name: each.reason for by, each in resigned.get(feeder_id, {}).items()},
                    metered=metered,
                    is_cap_unchecked="" in unchecked,
                    unseen=unseen,
                    faulty_farms=faulty_farms.get(feeder_id, {}),
                    revoked=self._listings.revoked[feeder_id],
                    limits=sum(1 + (each.export_kw is not None) for each in limits),
                    doubted_branches=doubted_branches(decision.unmeasured, caps, now_s) if decision else (),
                )
            )
        # Last, since reading evidence takes time, in which these records grow old.
        live_owners = {each: (worker, fences[each]) for each, worker in owners.items() if worker in live}
        feeders = [self._with_live(each, live_owners.get(each.feeder_id)) for each in feeders]
        feeders = [self._with_alarmed_branches(each) for each in feeders]
        return excuse_those_without_farms(feeders, held)

    async def catch_up(self, client: Client) -> None:
        """In a large cluster, read the rounds that have ended, so that `read` finds few."""
        if len(feeder_ids := self._listings.by_feeder) > AT_ONCE:
            await refresh(client, self._tips)
            await self._decisions.read_ahead(client, self._last_rounds(self._tips, feeder_ids))

    def _last_rounds(self, table: Table[Tip], feeder_ids: Iterable[str]) -> dict[str, tuple[int, int]]:
        """Each feeder's last decided round; and if it has reserves or branches, its roster's revision."""
        tips, listings, none = table.rows, self._listings.by_feeder, Tip()
        return {
            each: (
                tips.get(each, none).decided_round,
                listings[each].roster_revision * bool(listings[each].unseen or listings[each].limits[1:]),
            )
            for each in feeder_ids
        }

    async def detail(
        self, client: Client, feeder: FeederHealth, replicas: Sequence[ReplicaHealth]
    ) -> FeederDetail:
        """The farms behind the counts of a feeder that `read` gave, and its recent mean draws."""
        keys = layout.FeederKeys(feeder.feeder_id)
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
        faults = {each: report.faults for each, report in reports if report.faults}
        software = {each: r.software for each, r in reports if is_other_software(r.software, replicas)}
        record = self._draws.get(feeder.feeder_id) if feeder.live else None
        measured = record.interval_means(self._clock.now_s()) if record else ()
        rounds = (missing.behind.get(site_id, missing.round) for site_id in missing.silent)
        since_s = tuple(settings.start_of(round) if round else None for round in rounds)
        register = await read_register(client, feeder.feeder_id) if missing.silent else None
        revoked = tuple(each for each in missing.silent if register and register.of(each).revoked)
        listing = self._listings.by_feeder[feeder.feeder_id]
        return FeederDetail(
            feeder,
            missing.late,
            missing.silent,
            tuple(fallen),
            faults,
            software,
            tuple(measured),
            since_s,
            revoked,
            limits_now(listing.limits, listing.temporary, self._clock.now_s()),
        )

    def _with_alarmed_branches(self, feeder: FeederHealth) -> FeederHealth:
        alarms = [alarm for each in (feeder.live, feeder.last) if each for alarm in each.alarms]
        alarms += doubt_alarms(feeder.doubted_branches)
        limits = self._listings.by_feeder[feeder.feeder_id].limits
        return replace(feeder, alarmed_branches=alarmed_branches(limits, alarms)) if alarms else feeder

    def _with_live(self, feeder: FeederHealth, owner: tuple[WorkerId, int] | None) -> FeederHealth:
        """The feeder with its measured draw, if any has been recorded. `owner` has a live one's fence."""
        if not (record := self._draws.get(feeder.feeder_id)):
            return feeder
        age_s = self._detector.wall_s(owner[0]) - record.wall_s if owner else math.inf
        fence, orders = owner[1] if owner else None, feeder.orders
        live = record.live(fence, age_s, self._clock.now_s(), feeder.nominal_cap_kw)
        if live.now and (orders.to_share or orders.shares_until_round):
            live = replace(live, now=replace(live.now, firm_room_kw=None, bold_room_kw=None))
        return replace(feeder, live=live)


def _acks_known_s(settings: Settings, now_s: float, progress: FeederProgress, tip: Tip) -> float:
    """The time at which to judge the farms' acknowledgements in a progress record.

    An owner writes one each second, so with short rounds it may have run another since. What farms have
    acknowledged meanwhile is not known yet, and must not pass for silence.
    """
    if progress.round and 0 < tip.round - progress.round.round <= MOST_ROUNDS_BEHIND:
        return min(now_s, settings.start_of(progress.round.round + 1) - 1)
    return now_s


def _never_heard(unacknowledged: int, farms: int, decision: LastDecision | None) -> int:
    """No backup holds the acknowledgements, so the last check's word comes first."""
    if not decision:
        return unacknowledged
    return min(unacknowledged, max(farms - decision.last.checked, 0)) * decision.reserved_for_unheard


def _means_fallback(settings: Settings, now_s: float, acknowledged_round: int) -> bool:
    silent_s = now_s - settings.start_of(acknowledged_round)
    return not acknowledged_round or not -MAX_SKEW_S < silent_s < CONTACT_ROUNDS * settings.round_s


def _unchecked(
    decision: LastDecision, nominal_kw: float, caps: Sequence[TemporaryCap], now: int
) -> list[str]:
    """The branches, or "" for the feeder, whose caps in force are under those that the last round checked."""
    return [
        name
        for name, checked_kw in decision.checked_caps_kw.items()
        if cap_in_force_kw(now, math.inf if name else nominal_kw, caps, name)
        < checked_kw[now % DAY] * (1 - SHARE_ROUNDING)
    ]


def _in_force(orders: Overrides, version: int, tip: Tip, is_cap_unchecked: bool) -> OrdersInForce:
    back = orders.going_back(version)
    through = max(orders.share_through, tip.decided_round * is_cap_unchecked)
    until_round = through + 1 if through >= max(tip.decided_round, 1) else None
    is_held = back is not None and not orders.due_back(version)
    return OrdersInForce(orders.paused, orders.to_share, back.version if back else None, until_round, is_held)
