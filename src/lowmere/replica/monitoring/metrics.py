"""The cluster's health as Prometheus gauges. Labels name replicas and feeders, and never a farm."""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TypeVar

from prometheus_client import generate_latest
from prometheus_client.core import GaugeMetricFamily
from prometheus_client.registry import Collector

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.live.status import ConstraintStatus
from lowmere.core.protocol.messages import FAULTS
from lowmere.replica.monitoring.draw import DrawNow
from lowmere.replica.monitoring.health import FeederHealth, Health, LastRound, ReplicaHealth

T = TypeVar("T")
Gauges = dict[str, tuple[str, Callable[[T], float | None]]]  # by name: what it means, and its value if any

CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8"
WATTS_PER_KW = 1000

CLUSTER: Gauges[Health] = {
    "quorum": ("1 if this replica can read from a quorum.", lambda health: health.quorum),
    "running": ("1 if every feeder has an owner that decides its rounds.", lambda health: health.running),
    "problems": ("How many alarms `lowmere status` lists.", lambda health: len(health.problems)),
    "tariff_left_seconds": (
        "For how much longer prices are known.",
        lambda health: (health.tariff_until_s or health.now_s) - health.now_s if health.quorum else None,
    ),
}
REPLICA: Gauges[ReplicaHealth] = {
    "voting": ("1 if it answers, has caught up and votes.", lambda replica: replica.state == "voting"),
    "leader": ("1 if it leads the store.", lambda replica: replica.is_leader),
    "workers": ("Workers that are fit to own a feeder.", lambda replica: replica.workers),
    "signing": ("1 if it has voted on each feeder's last outcome.", lambda replica: replica.is_signing),
    "store_bytes": ("The size of its copy of the store.", lambda replica: replica.size_bytes or None),
    "certificate_expiry_timestamp_seconds": ("When its certificate ends.", lambda replica: replica.expires_s),
}
FEEDER: Gauges[FeederHealth] = {
    "owned": ("1 if a live worker owns it.", lambda feeder: feeder.owner is not None),
    "overdue": ("1 if two rounds should have been decided since the last.", lambda feeder: feeder.overdue),
    "lacks_signers": ("1 if its rounds wait for a majority to sign.", lambda feeder: feeder.lacks_signers),
    "clock_problem": (
        "1 if a clock keeps its rounds from running.",
        lambda feeder: bool(feeder.clock_problem),
    ),
    "version": ("The active version.", lambda feeder: feeder.version),
    "refusals_in_a_row": ("Rounds refused since the last version.", lambda feeder: feeder.refusals),
    "paused": ("1 if the operator has paused publishing.", lambda feeder: feeder.orders.paused),
    "to_share": ("1 if the operator holds farms to their shares.", lambda feeder: feeder.orders.to_share),
    "farms": ("Installed farms on its roster.", lambda feeder: feeder.farms),
    "sites_uninstalled": ("Sites on its roster with no controller yet.", lambda feeder: feeder.uninstalled),
    "farms_late": ("Farms in touch whose last update was not counted.", lambda feeder: feeder.late),
    "farms_silent": ("Farms that are not in touch.", lambda feeder: feeder.silent),
    "farms_in_fallback": ("Farms with no outcome for two rounds.", lambda feeder: feeder.in_fallback),
    "farms_faulty": ("Farms that last reported any fault.", lambda feeder: feeder.reports.faulty),
    "farms_on_other_software": ("Farms whose version no replica runs.", lambda feeder: feeder.other_software),
    "metered": ("1 if it is meant to have a meter at its head.", lambda feeder: feeder.metered),
    "draw_is_live": (
        "1 if a fresh reading of a meter, or of the farms' sum, is known.",
        lambda feeder: bool(feeder.live and feeder.live.now and feeder.live.now.age_s is not None),
    ),
    "unseen_room_watts": (
        "What its roster alone reserves, and two meters would free.",
        lambda feeder: _watts(feeder.unseen.total_kw) if feeder.unseen else 0,
    ),
    "measured_export_breaches": (
        "Intervals of the last hour whose measured mean export was over the cap.",
        lambda feeder: feeder.live.export_breach_count if feeder.live else 0,
    ),
    "measured_breaches": (
        "Intervals of the last hour whose measured mean was over the feeder's cap or a branch's.",
        lambda feeder: feeder.live.import_breach_count if feeder.live else 0,
    ),
    "meter_alarms": (
        "Alarms about its meters: silent, late, stuck, differing or never heard.",
        lambda feeder: (
            sum(each.kind != AlarmKind.BEYOND_CONNECTION for each in feeder.live.alarms) if feeder.live else 0
        ),
    ),
}
DRAW_NOW: Gauges[DrawNow] = {  # Each is left out while it is not known, so that no old value passes for live.
    "draw_watts": (
        "The latest reading; for a viewer, the last interval's mean. Export is negative.",
        lambda now: _watts(now.draw_kw),
    ),
    "draw_age_seconds": ("Since the latest reading was taken.", lambda now: now.age_s),
    "draw_is_summed": ("1 if the draw is the farms' sum, not a meter's.", lambda now: now.source == "farms"),
    "draw_is_doubted": ("1 if the meters have been found to read low.", lambda now: now.is_doubted),
    "interval_mean_watts": (
        "The mean in this interval so far; for a viewer, in the last.",
        lambda now: _watts(now.draw_kw if now.is_mean else now.mean_kw),
    ),
    "cap_watts": ("The cap in this interval.", lambda now: _watts(now.cap_kw)),
    "unused_headroom_watts": ("The cap less the draw, or 0.", lambda now: _watts(now.unused_kw)),
    "farms_absent": ("Farms that the live sum lacks.", lambda now: now.absent_farms),
    "signal_is_sent": ("1 while farms are sent a signal.", lambda now: not now.why_no_signal),
    "signal_cut": ("The part of their charging that the last signal took back.", lambda now: now.cut),
    "signal_level": ("1 less the cut; or below 0, the discharge, down to -1.", lambda now: now.level),
    "signal_increment_watts": ("The headroom that it shared out.", lambda now: _watts(now.increment_kw)),
    "signal_discharge_watts": ("The discharge that it asked for.", lambda now: _watts(now.discharge_kw)),
    "response_seconds": ("That the signal allows for batteries to answer it.", lambda now: now.response_s),
    "firm_only": ("1 if no award is released, only the fallback allowance.", lambda now: now.firm_only),
    "firm_room_watts": ("What all batteries may charge with no grant.", lambda now: _watts(now.firm_room_kw)),
    "bold_room_watts": ("The awards for this interval.", lambda now: _watts(now.bold_room_kw)),
}
CAP: Gauges[ConstraintStatus] = {
    "is_under": (
        "1 if the flow and this interval's mean are surely under it; for a viewer, the last interval's mean.",
        lambda cap: cap.verdict == "under",
    ),
    "is_over": ("1 if either is surely over it.", lambda cap: cap.verdict == "over"),
    "interval_mean_watts": ("The mean in this interval so far.", lambda cap: _watts(cap.interval_mean_kw)),
    "projected_mean_watts": (
        "This interval's mean at its end, if the flow stays as it is.",
        lambda cap: _watts(cap.projected_kw),
    ),
    "held_back_watts": ("Kept free for time that was not measured.", lambda cap: _watts(cap.held_back_kw)),
    "watts": ("The cap now.", lambda cap: _watts(cap.cap_kw)),
}
LAST_ROUND: Gauges[LastRound] = {
    "number": ("The last round decided.", lambda last: last.round),
    "age_seconds": ("Since it was decided.", lambda last: last.age_s),
    "turnaround_seconds": ("From when uploads were due to the decision.", lambda last: last.turnaround_s),
    "counted_farms": ("Farms whose updates were merged.", lambda last: last.counted),
    "checked_farms": ("Farms in the secure sum.", lambda last: last.checked),
    "check_attempts": ("Attempts at the secure sum.", lambda last: last.attempts),
    "peak_watts": (
        "Checked draw and reserve, where the least was to spare.",
        lambda last: last.checked_peak_kw * WATTS_PER_KW,
    ),
    "cap_watts": ("The cap at that time of day.", lambda last: last.cap_kw * WATTS_PER_KW),
    "alarms": ("Alarms that it raised.", lambda last: len(last.alarms)),
    "notices": ("Notices that it raised.", lambda last: len(last.notices)),
    "named_farms": ("Farms that it found at fault.", lambda last: last.named_farms),
}


def _watts(kw: float | None) -> float | None:
    return None if kw is None else kw * WATTS_PER_KW


def exposition(health: Health) -> bytes:
    """The health, in Prometheus's text format."""
    return generate_latest(_Collector(health))


class _Collector(Collector):
    def __init__(self, health: Health) -> None:
        self._health = health

    def collect(self) -> Iterator[GaugeMetricFamily]:
        replicas, feeders = self._health.replicas, self._health.feeders
        yield from _families("lowmere", CLUSTER, [], [([], self._health)])
        yield from _families("lowmere_replica", REPLICA, ["replica"], [([r.name], r) for r in replicas])
        yield from _families("lowmere_feeder", FEEDER, ["feeder"], [([f.feeder_id], f) for f in feeders])
        nows = [
            ([feeder.feeder_id], feeder.live.now) for feeder in feeders if feeder.live and feeder.live.now
        ]
        yield from _families("lowmere_feeder", DRAW_NOW, ["feeder"], nows)
        caps = [([*labels, each.name], each) for labels, now in nows for each in now.caps]
        yield from _families("lowmere_cap", CAP, ["feeder", "cap"], caps)
        reserves = [([*labels, each.name], _watts(each.kw)) for labels, now in nows for each in now.reserves]
        meaning = "Room that is kept for load that can't be seen."
        yield _family("lowmere_feeder_reserve_watts", meaning, ["feeder", "reserve"], reserves)
        lasts = [([feeder.feeder_id], feeder.last) for feeder in feeders if feeder.last]
        yield from _families("lowmere_last_round", LAST_ROUND, ["feeder"], lasts)
        versions = [([each.name, each.software], 1) for each in replicas if each.software]
        yield _family("lowmere_replica_info", "Always 1.", ["replica", "software"], versions)
        yield from _report_families(feeders)
        yield _by_kind("alarms", "Alarms of this kind, which page someone.", self._health.alarms)
        yield _by_kind("notices", "Notices of this kind, which can wait.", self._health.notices)


def _by_kind(name: str, meaning: str, found: Sequence[Alarm]) -> GaugeMetricFamily:
    """A series for each kind and feeder that has any. The feeder is empty for those of the whole cluster."""
    counts = Counter((each.kind.value, each.feeder_id) for each in found)
    return _family(f"lowmere_{name}", meaning, ["kind", "feeder"], counts.items())


def _report_families(feeders: Sequence[FeederHealth]) -> Iterator[GaugeMetricFamily]:
    faults = [([f.feeder_id, fault], f.reports.faults.get(fault, 0)) for f in feeders for fault in FAULTS]
    versions = [([f.feeder_id, each], farms) for f in feeders for each, farms in f.reports.software.items()]
    for label, rows in ("fault", faults), ("software", versions):
        yield _family(
            f"lowmere_feeder_farms_by_{label}", "Farms that last reported it.", ["feeder", label], rows
        )


def _families(
    prefix: str, gauges: Gauges[T], labels: list[str], rows: Sequence[tuple[list[str], T]]
) -> Iterator[GaugeMetricFamily]:
    for name, (meaning, value_of) in gauges.items():
        yield _family(f"{prefix}_{name}", meaning, labels, [(values, value_of(row)) for values, row in rows])


def _family(
    name: str, meaning: str, labels: list[str], rows: Iterable[tuple[Sequence[str], float | None]]
) -> GaugeMetricFamily:
    """One gauge, with a series for each row of label values whose value is known."""
    family = GaugeMetricFamily(name, meaning, labels=labels)
    for values, value in rows:
        if value is not None:
            family.add_metric(values, value)
    return family
