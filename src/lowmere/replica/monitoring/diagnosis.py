"""The alarms that follow from the cluster's health, and what each viewer is shown of it."""

from collections.abc import Collection, Iterable, Iterator, Sequence

from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind, only_alarms, only_notices
from lowmere.core.grid.time import MAX_SKEW_S
from lowmere.core.live.constraint_log import breach_alarm
from lowmere.core.live.status import IMPORT
from lowmere.core.protocol.settings import Settings
from lowmere.replica.monitoring.draw_records import export_alarm, means_only
from lowmere.replica.monitoring.faulty_farms import fault_alarm
from lowmere.replica.monitoring.health import (
    FeederHealth,
    Health,
    ReplicaHealth,
)
from lowmere.replica.monitoring.openadr import openadr_alarms
from lowmere.replica.monitoring.price_coverage import price_alarms
from lowmere.replica.monitoring.unmeasured import doubt_alarms
from lowmere.replica.owner.status_records.counts import NO_TIMER
from lowmere.replica.owner.status_records.progress import FeederProgress
from lowmere.replica.ownership.clock_guard import is_in_the_future, would_skip_rounds
from lowmere.runtime.clock import duration_in_words
from lowmere.store.copy_notes import COMPARING, FETCHING, CopyNote
from lowmere.store.recovery_marker import RESTORE_UNFINISHED, RecoveryMarker, first_unused_round
from lowmere.store.segments import Lacking

MANY_REFUSALS = 3
MANY_IN_FALLBACK = 0.1  # of a feeder's farms. A few are always switched off.
RESTORING = Alarm(AlarmKind.RESTORE_UNFINISHED, RESTORE_UNFINISHED)
UNCOMPARED = Alarm(
    AlarmKind.RESTORE_UNFINISHED,
    "No round runs until the store has been compared with the outside copy. See what each replica says.",
)
NO_QUORUM = Alarm(
    AlarmKind.NO_QUORUM,
    "The store has no quorum, so no rounds run and farms fall back. See what each replica says.",
)
CHARGING_HELD = (
    "A replica was stolen, so no farm charges until you confirm the caps and rosters: "
    "`lowmere replicas confirm`."
)


def clock_problem(
    settings: Settings, now_s: float, opened: int, version: int, gap: RecoveryMarker, progress: FeederProgress
) -> str:
    """Why a clock keeps a feeder's rounds from running, and what to do; or nothing.

    `opened` is its last round, and `progress` what its owner says.
    """
    advice = "If the replicas' clocks are wrong, set them right. If not, "
    if gap.is_restoring:
        return ""
    if opened and (ahead_s := settings.start_of(opened) - now_s) > 2 * MAX_SKEW_S:
        what = f"the last round, {opened}, is {duration_in_words(ahead_s)} in the future. {advice}"
        if not is_in_the_future(opened, settings, now_s):
            return f"{what}rounds go on after it."
        if version >= first_unused_round(settings, now_s):
            return f"{what}version {version} was published by a wrong clock: run `lowmere skip-rounds`."
        return f"{what}it is withdrawn once most farms' clocks agree, or on `lowmere confirm-clock`."
    if gap.first_round > 1 and is_in_the_future(gap.first_round - 1, settings, now_s):
        distance = duration_in_words(settings.start_of(gap.first_round) - now_s)
        return f"a restore or recovery holds rounds until {distance} in the future. {advice}see the runbook."
    if doubt := progress.clock_doubt:
        return f"rounds are held: {doubt}. {advice}wait for more farms, or run `lowmere confirm-clock`."
    last = max(opened, progress.waiting_round, gap.first_round - 1 if opened else 0)
    if would_skip_rounds(last, settings, now_s):
        distance = duration_in_words(now_s - settings.start_of(last))
        return f"no round has opened for {distance}. Check the replicas' clocks and logs."
    return ""


def excuse_those_without_farms(
    feeders: Sequence[FeederHealth], held: Collection[str]
) -> tuple[FeederHealth, ...]:
    """The feeders, with no stoppage told of those that have nothing to run until farms come.

    `held` are those that wait, after an outage, for the clocks of farms that are too few to publish. Their
    rounds go on once farms come, and another feeder's show that the clocks are right. But without rounds a
    meter's readings would be judged by old caps, so a feeder that has one is not excused.
    """
    is_clock_right = any(each.is_running and each.farms and not each.awaits_farms for each in feeders)

    def excused(feeder: FeederHealth) -> FeederHealth:
        has_nothing_to_run = (feeder.awaits_farms or not feeder.farms) and not feeder.metered
        is_excused = is_clock_right and feeder.feeder_id in held and has_nothing_to_run
        return replace(feeder, clock_problem="", overdue=False) if is_excused else feeder

    return tuple(map(excused, feeders))


def for_viewers(feeder: FeederHealth) -> FeederHealth:
    """The feeder with means in place of its live draw."""
    return replace(feeder, live=feeder.live and means_only(feeder.live))


def since_key(alarm: Alarm) -> str:
    """What names an alarm for as long as it lasts, though its figures change."""
    return f"{alarm.kind} {alarm.feeder_id}"


def with_alarms(health: Health, found: Iterable[Alarm]) -> Health:
    """The health with these alarms and notices, kept apart."""
    found = tuple(found)
    alarms, notices = only_alarms(found), only_notices(found)
    return replace(health, alarms=alarms, notices=notices, problems=tuple(each.text for each in alarms))


def find_alarms(health: Health, gap: RecoveryMarker) -> Iterator[Alarm]:
    """The alarms and notices of a cluster that has a quorum. The gravest come first."""
    replicas, feeders = health.replicas, health.feeders
    if health.is_charging_held:
        yield Alarm(AlarmKind.CHARGING_HELD, CHARGING_HELD)
    if gap.is_restoring:
        yield RESTORING
    elif gap.first_round > max(health.round, 1):
        text = f"Farms may hold versions that the store has lost, so rounds go on from {gap.first_round}."
        yield Alarm(AlarmKind.ROUNDS_SKIPPED, text)
    yield from _cap_alarms(feeders)
    for feeder in feeders:
        yield from _about(feeder, _stoppages(feeder))
    for replica in replicas:
        yield from _replica_faults(replica)
    for feeder in feeders:
        yield from _about(feeder, _troubles(health, feeder))
    yield from openadr_alarms(health.openadr, health.now_s)
    yield from price_alarms(health.tariffs, health.now_s)
    left = f" Still to be upgraded: {', '.join(health.to_upgrade)}." if health.to_upgrade else ""
    if len(versions := sorted({replica.software for replica in replicas if replica.software})) > 1:
        text = f"Replicas run different software ({', '.join(versions)}). Finish the upgrade.{left}"
        yield Alarm(AlarmKind.REPLICA_SOFTWARE_DIFFERS, text)
    elif left:
        yield Alarm(AlarmKind.REPLICA_SOFTWARE_DIFFERS, f"The upgrade ends once every replica runs.{left}")


def copy_alarms(
    replicas: Iterable[ReplicaHealth], notes: dict[str, CopyNote], lacking: dict[str, Lacking]
) -> Iterator[Alarm]:
    """An alarm for each replica whose outside copy can't be written, or that can't get some history."""
    for name in (each.name for each in replicas):
        if name in notes and notes[name].failure:
            is_fetching = notes[name].failure in (FETCHING, COMPARING)
            text = "its outside copy still lacks files of history, which it is fetching."
            text = text if is_fetching else "it can't write its outside copy. See its log."
            yield Alarm(AlarmKind.OUTSIDE_COPY_FAILING, f"{name}: {text}")
        if name in lacking:
            text = f"{name}: no replica that answers has {lacking[name].count} of the files of old history."
            yield Alarm(AlarmKind.HISTORY_MISSING, text)


def not_voting(replica: ReplicaHealth) -> Alarm:
    """The alarm for a replica that is not voting."""
    return Alarm(AlarmKind.REPLICA_NOT_VOTING, f"{replica.name}: {replica.sentence}")


def _replica_faults(replica: ReplicaHealth) -> Iterator[Alarm]:
    if replica.state != "voting":
        yield not_voting(replica)
    elif replica.is_full:
        yield Alarm(AlarmKind.STORE_FULL, f"{replica.name}: {replica.sentence}")
        return
    elif not replica.workers:
        text = f"{replica.name}: no worker is fit to own a feeder. Check its clock, its disk and its log."
        yield Alarm(AlarmKind.REPLICA_HAS_NO_WORKER, text)
    if replica.state == "voting" and replica.is_signing is False:
        text = f"{replica.name}: it is not signing outcomes. Check its log, its disk and its clock."
        yield Alarm(AlarmKind.REPLICA_NOT_SIGNING, text)
    if replica.unresponsive:
        text = f"{replica.name}: no heartbeat from its {', '.join(replica.unresponsive)}. See its log."
        yield Alarm(AlarmKind.REPLICA_PROCESS_HUNG, text)
    if replica.clock_error_s:
        text = f"{replica.name}: its clock is about {replica.clock_error_s:.0f} s from another replica's."
        yield Alarm(AlarmKind.CLOCKS_DIFFER, f"{text} Set the wrong one right.")


def _about(feeder: FeederHealth, found: Iterable[Alarm]) -> Iterator[Alarm]:
    """Each as a whole sentence that starts with the feeder's name."""
    for each in found:
        yield Alarm(each.kind, f"{feeder.feeder_id}: {each.text.removesuffix('.')}.", feeder.feeder_id)


def _cap_alarms(feeders: Sequence[FeederHealth]) -> list[Alarm]:
    """Overloads and breaches. The certain come first, so that no doubt elsewhere hides one."""
    found, certain = list[Alarm](), set[Alarm]()
    for feeder in feeders:
        found += _about(feeder, [*_overloads(feeder), *_breaches(feeder), *_export_breaches(feeder)])
        sure = (each for each in (feeder.live.cap_breaches if feeder.live else ()) if each.verdict == "over")
        alarms = (breach_alarm(each.name, each.start_s, each.mean_kw, each.cap_kw, True) for each in sure)
        certain.update(_about(feeder, [*alarms, *(_overloads(feeder) if feeder.is_over_cap else ())]))
    return sorted(found, key=lambda each: each not in certain)


def _overloads(feeder: FeederHealth) -> list[Alarm]:
    return list(feeder.live.overloads) if feeder.live else []


def _breaches(feeder: FeederHealth) -> list[Alarm]:
    breaches = feeder.live.breaches if feeder.live else ()
    own = [
        breach_alarm(IMPORT, each.start_s, each.mean_kw, each.cap_kw, each.verdict == "over")
        for each in breaches
    ]
    return [*own, *feeder.live.other_breaches] if feeder.live else []


def _export_breaches(feeder: FeederHealth) -> list[Alarm]:
    return [export_alarm(each) for each in feeder.live.export_breaches] if feeder.live else []


def _stoppages(feeder: FeederHealth) -> Iterator[Alarm]:
    if feeder.clock_problem:
        yield Alarm(AlarmKind.CLOCK_WRONG, feeder.clock_problem)
    if not feeder.owner:
        yield Alarm(AlarmKind.NO_OWNER, "it has no owner")
    elif reason := feeder.given_up_by.get(feeder.owner):
        yield Alarm(
            AlarmKind.OWNER_FAILING, f"{feeder.owner} can't serve it: {reason}. See that replica's log"
        )
    elif feeder.lacks_signers:
        yield Alarm(AlarmKind.ROUND_UNSIGNED, "rounds have stopped, since too few replicas are signing")
    elif feeder.is_held_by_copy:
        text = "its last outcome is waiting for the outside copy, so no farm has it. Check that storage"
        yield Alarm(AlarmKind.ROUND_UNSIGNED, text)
    elif feeder.overdue and not feeder.clock_problem:
        yield Alarm(AlarmKind.ROUNDS_OVERDUE, f"rounds are not being decided. See the log of {feeder.owner}")


def _troubles(health: Health, feeder: FeederHealth) -> Iterator[Alarm]:
    last, live = feeder.last, feeder.live
    found = [*(live.alarms + live.notices if live else ()), *(last.alarms + last.notices if last else ())]
    yield from (each for each in dict.fromkeys(found) if each not in _breaches(feeder))
    yield from doubt_alarms(feeder.doubted_branches)
    if feeder.version and 0 < feeder.farms <= min(feeder.silent, feeder.in_fallback):
        yield Alarm(AlarmKind.NO_FARM_IN_TOUCH, "no farm is in touch, so none gets new limits or orders")
    for worker, reason in sorted(feeder.given_up_by.items()):
        if worker != feeder.owner:
            yield Alarm(AlarmKind.FEEDER_GIVEN_UP, f"{worker} gave it up, since {reason}")
    if feeder.orders.paused:
        yield Alarm(AlarmKind.PAUSED, "publishing is paused, until `lowmere resume`")
    if feeder.orders.to_share:
        yield Alarm(AlarmKind.HELD_TO_SHARES, "farms are held to their shares, until `lowmere resume`")
    if feeder.refusals >= MANY_REFUSALS and not feeder.orders.paused and not feeder.awaits_farms:
        text = f"{feeder.refusals} rounds in a row were refused. See `lowmere why`"
        yield Alarm(AlarmKind.ROUNDS_REFUSED, text)
    if feeder.in_fallback > MANY_IN_FALLBACK * feeder.farms and not feeder.awaits_farms:
        text = f"{feeder.in_fallback} of {feeder.farms} farms are in fallback"
        if feeder.never_heard:
            text += (
                f", and {feeder.never_heard} have never been heard. Those are reserved for at their "
                "connections, which can stop charging. Mark any that has no controller: "
                "`lowmere farms change SITE --not-installed`"
            )
        yield Alarm(AlarmKind.FARMS_IN_FALLBACK, text)
    yield from _reported(health, feeder)


def _reported(health: Health, feeder: FeederHealth) -> Iterator[Alarm]:
    """What farms say of their parts and their software."""
    see = f"See `lowmere status --feeder {feeder.feeder_id}`"
    if feeder.reports.faulty:
        yield fault_alarm(health, feeder)
    if untimed := feeder.reports.faults.get(NO_TIMER):
        text = f"{untimed} of {feeder.farms} farms already hold their solar under a later cap on export"
        yield Alarm(AlarmKind.FARMS_NOT_CURTAILING, f"{text}, since their inverters have no timers. {see}")
    if feeder.other_software:
        text = f"the software of {feeder.other_software} of {feeder.farms} farms is not the replicas'. {see}"
        yield Alarm(AlarmKind.FARM_SOFTWARE_DIFFERS, text)


def is_other_software(software: str, replicas: Sequence[ReplicaHealth]) -> bool:
    """Whether no replica runs this version, if any has said what it runs."""
    versions = {replica.software for replica in replicas if replica.software}
    return bool(versions) and software not in versions
