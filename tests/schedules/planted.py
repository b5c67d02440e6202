"""Bugs to plant, each with a pattern for the breach that the checker must report."""

import asyncio
import math
import random
from collections.abc import Callable
from unittest import mock

import pytest
from msgspec.structs import replace

from lowmere.core.limits.constraint import ConstraintCheck
from lowmere.core.limits.reserve import Reserve
from lowmere.core.live import farms_sum
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.protocol import signal
from lowmere.core.protocol.farm import active_limits, battery_controller
from lowmere.core.protocol.farm.active_limits import LimitSelector
from lowmere.core.protocol.farm.keeper import FarmKeeper
from lowmere.core.protocol.farm.machine import Clocks, FarmMachine, Reaction
from lowmere.core.protocol.farm.round import FarmRound
from lowmere.core.protocol.farm.trust import Trust
from lowmere.core.protocol.live_sum.keeping import Keeping
from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.protocol.live_sum.reporter import Reporter
from lowmere.core.protocol.messages import Query, SignedOutcome
from lowmere.core.protocol.owner.attempts import Attempts
from lowmere.core.protocol.owner.phases import Phase
from lowmere.core.protocol.owner.round import RoundMachine
from lowmere.core.protocol.owner.secagg_session import SecAggSession
from lowmere.core.protocol.records import Attempted, Decided, Opened, RoundLog
from lowmere.core.protocol.replica_list import ReplicaList
from lowmere.core.protocol.signal import SignalReceiver
from lowmere.core.secagg import masked_sum, masks
from lowmere.core.secagg.field import P
from lowmere.core.secagg.keeper import KeeperSession
from lowmere.core.secagg.live import aggregator, keeper
from lowmere.core.secagg.live.client import Pads
from lowmere.core.secagg.ranges import UNITS_PER_KW
from lowmere.replica.owner.signal_sender import Lease
from lowmere.store.feeder_log import FeederLog
from tests.schedules.etcd import Etcd
from tests.schedules.schedule import KEYS

PLANTED: dict[str, tuple[Callable[[pytest.MonkeyPatch], None], str]] = {}
PLANTED_HOSTILE: dict[str, tuple[Callable[[pytest.MonkeyPatch], None], str]] = {}  # need a hostile farm
PLANTED_LIVE: dict[str, tuple[Callable[[pytest.MonkeyPatch], None], str]] = {}  # need the live loop


def around(owner: object, name: str, breach: str, live: bool = False, hostile: bool = False) -> Callable:
    """The decorated function is called instead of `owner.name`, with the original first."""

    def register(bug: Callable) -> Callable:
        def plant(patch: pytest.MonkeyPatch) -> None:
            original = getattr(owner, name)
            patch.setattr(owner, name, lambda *arguments: bug(original, *arguments))

        (PLANTED_LIVE if live else PLANTED_HOSTILE if hostile else PLANTED)[bug.__name__] = plant, breach
        return bug

    return register


@around(Etcd, "apply", "FENCED: a replaced owner")
def no_fence(apply, etcd, conditions, *branches):
    return apply(etcd, [each for each in conditions if each.key != KEYS.owner], *branches)


@around(Etcd, "apply", "ROUND_ORDER: a past round changed")
def no_guard_against_a_late_copy_of_a_transaction(apply, etcd, conditions, *branches):
    return apply(etcd, [each for each in conditions if each.key != KEYS.tip], *branches)


def _unawaited(kind: str) -> Callable:
    async def append_without_waiting(append, log, entry, *rest):
        if earlier := vars(log).pop("pending", None):
            await earlier
        if type(entry).__name__ == kind:
            log.pending = asyncio.ensure_future(append(log, entry, *rest))
        else:
            await append(log, entry, *rest)

    append_without_waiting.__name__ = f"speaks_before_{kind.lower()}_is_stored"
    return append_without_waiting


@around(RoundMachine, "advance", "STORED_FIRST: sent")
def sends_an_outcome_as_soon_as_it_is_decided(advance, machine, now):
    if isinstance(entry := advance(machine, now), Decided):
        machine._send(list(machine.participants.present), entry.head.outcome)
    return entry


around(FeederLog, "append", "BASE:")(_unawaited("Decided"))
around(FeederLog, "append", "SAID_AFTER_STORED: a receipt")(_unawaited("Accepted"))
around(FeederLog, "append", "SAID_AFTER_STORED: a challenge")(_unawaited("Summed"))
around(FeederLog, "append", "SAID_AFTER_STORED: an unmasking")(_unawaited("Verified"))


@around(FeederLog, "load", "RECEIPT_COUNTS:")
async def a_new_owner_forgets_the_updates(load, log):
    head, entries = await load(log)
    sealed = {entry.round for entry in entries if type(entry).__name__ == "Sealed"}
    return head, [each for each in entries if not (hasattr(each, "contributions") and each.round in sealed)]


@around(FeederLog, "load", "REPEAT: rejected")
async def a_new_owner_forgets_the_round_before(load, log):
    head, entries = await load(log)
    return head, [entry for entry in entries if entry.round >= log._tip.decided_round]


@around(RoundMachine, "_take_update", "COUNTED_ONCE: accepted twice")
def no_deduplication(take, machine, now, site_id, update):
    if (log := machine._log) and machine.phase is Phase.COLLECTING and update.round == log.opened.round:
        log.contributions.pop(site_id, None)
    return take(machine, now, site_id, update)


@around(RoundMachine, "_take_update", "RECEIPT: .* not sent for this round")
def an_old_update_counts_in_a_new_round(take, machine, now, site_id, update):
    if machine._log:
        update = replace(update, round=machine._log.opened.round, base_version=machine._publisher.version)
    return take(machine, now, site_id, update)


@around(RoundMachine, "_merge", "MERGE:")
def the_present_roster_decides_who_counts(merge, machine, log):
    kept = {
        site_id: each for site_id, each in log.contributions.items() if site_id in machine.config.site_ids
    }
    return merge(machine, RoundLog(log.opened, kept))


@around(ConstraintCheck, "__init__", "EACH_DAY:")
def no_reserve(init, check, limit, feeder, farms, checked, *rest):
    init(check, limit._replace(members=checked), feeder, farms, checked, *rest)


@around(SecAggSession, "reveal", "SUM: it is not the checked farms' draws")
def the_sum_is_a_little_low(reveal, *arguments):
    return 0.99 * reveal(*arguments)


@around(masked_sum.MaskedSum, "partial_sum", "SUM: it is not the checked farms' draws")
def a_relays_partial_sum_is_one_kw_low(partial_sum, *arguments):
    return (partial_sum(*arguments) - UNITS_PER_KW) % P


@around(FarmMachine, "received", "SAVED_FIRST: an acknowledgement")
def no_save_before_acknowledging(received, machine, moment, message):
    reaction = received(machine, moment, message)
    if not (reaction.save and isinstance(message, SignedOutcome)):
        return reaction
    machine.saved(Clocks(0, 0), reaction.save)
    return Reaction(reply=reaction.reply)


@around(Trust, "adopt", "NEVER_BACK:")
def a_farm_takes_any_outcome(adopt, trust, *arguments):
    outcome, trust.outcome = trust.outcome, None
    reaction = adopt(trust, *arguments)
    trust.outcome = outcome
    return reaction


@around(LimitSelector, "running_version", "RUNS_ACKNOWLEDGED: none since booting")
def a_farm_runs_what_is_on_its_disk(running_version, limits, moment):
    if limits._trust.rebooted and limits._trust.outcome:
        limits._trust.heard_uptime_s = moment.uptime_s
    return running_version(limits, moment)


PLANTED["no_fallback"] = (
    lambda patch: patch.setattr(active_limits, "CONTACT_ROUNDS", math.inf),
    "FALLBACK:",
)


PLANTED["one_signature_is_a_majority"] = (
    lambda patch: patch.setattr(ReplicaList, "majority", 1),
    "SIGNED: sent",
)


@around(masks, "masked_share", "MASKED:")
def no_mask(masked_share, levels, blinds, masks, commitment):
    return masked_share(levels, blinds, 0 * masks, commitment)


@around(masks.Keyring, "levels", "DRAW: out by over a step")
def a_farm_draws_a_level_too_low(levels, *arguments):
    return (levels(*arguments) - 1).clip(0)


@around(Attempts, "_finish_check", "FEW_CHECKS: too many")
def an_owner_checks_again_and_again(finish, machine, now, log, attempt):
    machine._try_again([], [])
    return Attempted(log.opened.round, log.attempts + 1, tuple(map(tuple, attempt.groups)))


@around(FarmKeeper, "sketch", "KEEPER: two answers in one attempt", hostile=True)
def a_keeper_answers_any_challenge(sketch, keeper, moment, query):
    if keeper._keeping and keeper._keeping[0][:2] == (query.round, query.attempt):
        keeper._trust.saved, keeper._keeping = replace(keeper._trust.saved, keeper_answer=(0, 0, b"")), None
    return sketch(keeper, moment, query)


@around(KeeperSession, "total", "KEEPER: two answers in one attempt", hostile=True)
def a_keeper_totals_any_set(total, session, *arguments):
    session._total = None
    return total(session, *arguments)


@around(masked_sum, "each_holds", "IN_RANGE: out of range", hostile=True)
def proofs_are_not_checked(holds, *arguments):
    return True


@around(masked_sum.ProofJudge, "judge", "NAMED: an honest farm", hostile=True)
def a_farm_is_named_when_its_keepers_differ(judge, *arguments):
    verdict = judge(*arguments)
    return verdict._replace(named=dict.fromkeys(verdict.left_out, ""), disputed=frozenset())


@around(RoundLog, "apply", "ONE_SET: a number used twice")
def attempts_are_not_counted(apply, log, entry):
    return None if isinstance(entry, Attempted) else apply(log, entry)


@around(FarmMachine, "received", "SAVED_FIRST: a keeper's answer")
def a_keeper_saves_nothing(received, machine, moment, message):
    reaction = received(machine, moment, message)
    return Reaction(reply=reaction.reply) if isinstance(message, Query) else reaction


@around(FarmRound, "evaluate", "SAVED_FIRST: a draw")
def a_farm_does_not_save_its_checks(evaluate, *arguments):
    return Reaction(reply=evaluate(*arguments).reply)


@around(Attempts, "stored", "RECOVERY:")
def attempts_run_out_for_good(stored, machine, now, log, entry):
    attempts = machine._attempts_here
    stored(machine, now, log, entry)
    if isinstance(entry, Opened):
        machine._attempts_here = attempts


@around(Attempts, "take_draw", "NO_CRASH:")
def a_draw_is_assumed_to_have_a_check(take, machine, *arguments):
    assert machine.session
    return take(machine, *arguments)


@around(battery_controller, "turn", "ALLOWANCE:", live=True)
def a_grant_never_lapses(turn, state, *arguments):
    state["lapses_s"] = 1e18
    return turn(state, *arguments)


@around(battery_controller, "turn", "GRANT:", live=True)
def a_cut_is_ignored(turn, *arguments):
    return turn(*arguments[:-1], arguments[-1]._replace(cut=0.0))


@around(SignalReceiver, "synchronised", "SIGNAL_USED: lapsed|GRANT:", live=True)
def a_signal_is_dated_by_its_arrival(synchronised, receiver, pong):
    synchronised(receiver, replace(pong, uptime_s=-1e9))


@around(SignalReceiver, "take", "SIGNAL_USED: forged or overtaken", live=True)
def a_replayed_signal_is_accepted(take, receiver, uptime_s, signal):
    receiver._newest = {}
    take(receiver, uptime_s, signal)


@around(signal, "is_signed", "SIGNAL_USED: forged or overtaken", live=True)
def no_signature_is_checked(is_signed, *arguments):
    return True


@around(Lease, "is_held", "LEASE: after its lease had ended", live=True)
def an_old_owner_keeps_signalling(is_held, lease):
    return True


@around(SignalReceiver, "synchronised", "RECOVERY: once the faults have ended", live=True)
def a_farm_dates_only_its_first_owner(synchronised, receiver, pong):
    if receiver._sync is None:
        synchronised(receiver, pong)


@around(FeederLoop, "decisions", "TWO_METERS:", live=True)
def one_meter_releases_the_awards(decisions, *arguments):
    return [(farms, each._replace(releases_awards=True)) for farms, each in decisions(*arguments)]


@around(FeederLoop, "decisions", "INCREMENT:", live=True)
def increments_are_too_large(decisions, *arguments):
    signals = decisions(*arguments)
    return [(farms, each._replace(increment=min(1.3 * each.increment, 1.0))) for farms, each in signals]


@around(farms_sum.FarmsSum, "measure", "INCREMENT:", live=True)
def nothing_is_reserved_for_what_the_live_sum_lacks(measure, summed, *arguments):
    summed._covers_lies = False
    with mock.patch.object(farms_sum, "reserve", lambda *_: Reserve()):
        return measure(summed, *arguments)


@around(Pads, "can_report", "PAD_ONCE:", live=True)
def a_poll_is_answered_twice(can_report, pads, tick):
    return pads.terms.covers(tick)


@around(Reporter, "new_stock", "PAD_ONCE:", live=True)
def pads_follow_from_the_farms_name(stock, live, *dealt):
    live.entropy = random.Random(live.card.site_id).randbytes
    return stock(live, *dealt)


@around(Keeping, "take_piece", "TICK_ONCE:", live=True)
def a_keeper_answers_a_tick_twice(take_piece, own, piece):
    """Both the pieces and the keeper refuse a second entry, so both must forget the first."""
    if (kept := own.epochs.get(piece.epoch)) and kept.answer and kept.pieces.get(piece.index) != piece:
        kept.pieces, kept.answer, kept.keeper._answered = {}, None, -1
    return take_piece(own, piece)


@around(keeper, "is_summable", "FRESH_FARMS: .* 7 reports", live=True)
def a_keeper_totals_seven_farms(is_summable, *counts):
    return True


@around(keeper, "noise_units", "LIVE_NOISE:", live=True)
def the_live_sum_has_no_noise(noise_units, *arguments):
    return 0


@around(aggregator, "each_holds", "LIVE_PADS:", live=True)
def pads_are_not_proved(holds, *arguments):
    return True


@around(SumPlan, "range_at", "LIVE_RANGE:", live=True)
def a_range_is_wider_than_the_connection(range_at, plan, place):
    return range_at(plan, place)._replace(high_kw=200)
