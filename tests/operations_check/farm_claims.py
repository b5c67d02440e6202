"""Promises that are judged by what farms sent, heard and did. See operator_claims.py for a claim's form."""

import math
from collections import defaultdict
from collections.abc import Iterator

from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.checker.rules import Rules, is_cut_off
from tests.operations_check.operator_claims import ROUNDING_KW, Cases, judges
from tests.operations_check.record import Event, Record
from tests.operations_check.values import Values, latest_effect, may_have_worked

PROMPT_S = 5.0  # for "a second or so" and "a few seconds", on a busy machine


def _rounds(record: Record) -> dict[tuple[int, int], dict]:
    return {
        (read.recovery_epoch, row["round"]): row for read in record.confirmed("rounds") for row in read.answer
    }


def _first(events: list[Event], field: str) -> dict[int, Event]:
    return {getattr(event, field): event for event in reversed(events)}


def _is_calm(record: Record, start: float, end: float) -> bool:
    return not any(fault.start < end and start < fault.t for fault in record["fault"])


def _undecided_until(record: Record) -> dict[int, float]:
    """A round's sum can't be read, so it can't publish, before a keeper has sent its masks."""
    return {round: masks.t for round, masks in _first(record["masks"], "round").items()}


def _standing(record: Record, *ops: str) -> Iterator[tuple[Event, float]]:
    """Each confirmed order, and the earliest time at which it may have been lifted."""
    resumes = list(filter(may_have_worked, record.calls("resume")))
    for order in record.confirmed(*ops):
        yield (
            order,
            min((each.start for each in resumes if latest_effect(each) > order.start), default=math.inf),
        )


def follow_rounds(record: Record, rules: Rules) -> None:
    """Gives the shared rules of P1, P2 and P4 their events."""
    bases, first = {each.round: each.base for each in record["open"]}, _first(record["outcome"], "version")
    events = [each for kind in ("update", "receipt", "outcome", "ack", "look") for each in record[kind]]
    for each in sorted(
        [*events, *record.confirmed("rounds")], key=lambda each: getattr(each, "start", each.t)
    ):
        match each.kind:
            case "update":
                rules.update_sent(each.site, each.round, each.base, each.digest)
            case "receipt":
                rules.update_accepted(each.site, each.round, bases.get(each.round), each.digest)
            case "outcome":
                rules.version_seen(each.version, each.sha256)
            case "ack":
                rules.acknowledged(each.farm, each.round, each.version)
            case "look":
                rules.version_run(each.farm, each.round, each.version)
                due = is_cut_off((each.t - record.start_of(each.round)) / record.setup.round_s)
                rules.fallback_seen(each.farm, each.round, each.fallback, due, exact=False)
            case "call":
                listed = {
                    row["round"]: row["policy_sha256"] for row in each.answer if row["outcome"] == "published"
                }
                rules.versions_listed(
                    listed, [n for n, heard in first.items() if _is_lost(record, heard, each)]
                )
    for (_, round), row in _rounds(record).items():
        rules.updates_counted(round, row["updates_counted"])
        if row["policy_sha256"]:
            rules.version_seen(row["version"], row["policy_sha256"])


def _is_lost(record: Record, heard: Event, read: Event) -> bool:
    """Whether a version came after the backup of a cluster that was lost before this read."""
    losses = (loss for loss in record["loss"] if loss.taken[0] < heard.t)
    return any(record.start_of(heard.version) < loss.t < read.t for loss in losses)


@judges(Invariant.REPORTED_PEAK)
def published_sums_fit(record: Record, values: Values) -> Cases:
    """P3: a published round's checked peak, as reported, is under its cap"""
    for row in _rounds(record).values():
        if row["outcome"] == "published":
            yield row["checked_peak_kw"] <= row["cap_kw"] + ROUNDING_KW, row


@judges(Invariant.PAUSE)
def pauses_hold(record: Record, values: Values) -> Cases:
    """Once a pause is confirmed no version is published, not even by the round in progress"""
    undecided, outcomes = _undecided_until(record), _first(record["outcome"], "round")
    for pause, lifted in _standing(record, "pause"):
        for round, outcome in outcomes.items():
            if pause.t < undecided.get(round, record.start_of(round)) and outcome.t < lifted:
                yield outcome.version != round, (pause.t, outcome)


@judges(Invariant.TO_SHARE)
def to_share_holds(record: Record, values: Values) -> Cases:
    """After to-share, connected farms are in fallback within 5 s, and stay there until the resume"""
    for order, lifted in _standing(record, "to-share"):
        for look in record["look"]:
            if order.t < look.t < lifted - 0.1:
                is_due = look.t > order.t + PROMPT_S and _is_calm(record, order.start - PROMPT_S, look.t)
                if (is_due and look.connected) or record.start_of(look.opened) > order.t + 1:
                    yield look.fallback, (order.t, look)


@judges(Invariant.GO_BACK)
def going_back_works(record: Record, values: Values) -> Cases:
    """After go-back the next version has the earlier one's parameters; with --pause, no other follows"""
    undecided, versions = _undecided_until(record), _first(record["outcome"], "version")
    for order, lifted in _standing(record, "go-back"):
        later = [each for version, each in sorted(versions.items()) if version and each.t > order.start]
        after = [each for each in later if undecided.get(each.version, 0) > order.t]
        others = (
            each.start for each in record.calls("go-back") if may_have_worked(each) and each.start > order.t
        )
        until = min([*others, *(loss.t for loss in record["loss"] if loss.t > order.t)], default=math.inf)
        if after and after[0].t < until and (wanted := versions.get(order.body["version"])):
            found = [each.parameters for each in later if each.version <= after[0].version]
            yield wanted.parameters in found, order
            if order.body["pause"]:
                yield sum(each.t < lifted for each in after) <= 1, order


@judges(Invariant.ROUND_INPUTS)
def rounds_use_the_terms(record: Record, values: Values) -> Cases:
    """A round opens with the prices and caps that were confirmed before it started"""
    for opened in _first(record["open"], "round").values():
        span = record.start_of(opened.round), opened.t
        if span[0] > record.setup.t:
            caps = {float(key.split("/")[1]): values.during(key, *span) for key in values.named("temporary/")}
            most_kw = min([opened.cap_kw, *(kw for kw, states in caps.items() if states == {True})])
            lowest_kw = min(opened.lowest_kw, opened.cap_kw)  # The next claim shows that the check agrees.
            is_asked_for = lowest_kw == opened.cap_kw or True in caps.get(lowest_kw, ())
            is_nominal = opened.cap_kw in values.during("cap", *span)
            is_priced = opened.price in values.during("price", *span)
            yield lowest_kw <= most_kw and is_asked_for and is_nominal and is_priced, opened


@judges(Invariant.CAP_IN_FORCE)
def rounds_are_checked_against_the_cap(record: Record, values: Values) -> Cases:
    """A round is checked against no more than the cap, nor than any temporary cap in force"""
    opens = _first(record["open"], "round")
    at_once = {call.body["cap_kw"] for call in record.calls("add-cap") if not call.body["start"]}
    for (_, round), row in _rounds(record).items():
        if round in opens:
            span = record.start_of(round), opens[round].t
            in_force = [kw for kw in at_once if values.during(f"temporary/{float(kw)}", *span) == {True}]
            yield row["cap_kw"] <= min([max(values.during("cap", *span)), *in_force]), row


def _shares_in_use(record: Record, values: Values, is_after_loss: bool) -> Cases:
    shares_kw = {}
    for share in record["share"]:
        shares_kw[share.site] = share.kw
        if is_after_loss == any(loss.t < share.t for loss in record["loss"]):
            used_kw, cap_kw = sum(shares_kw.values()), max(values.during("cap", share.t, share.t))
            if is_after_loss and used_kw > cap_kw:
                used_kw -= _lost_rises_kw(record, values, share.t)
            yield used_kw <= cap_kw + ROUNDING_KW, (used_kw, cap_kw, share)


def _lost_rises_kw(record: Record, values: Values, t: float) -> float:
    """What farms that have yet to hear from the restored store hold beyond its roster (L8).

    That counts against the store as soon as it has raised any share.
    """
    loss_t = max(loss.t for loss in record["loss"] if loss.t < t)
    held_kw = {each.site: each.kw for each in record["share"] if each.t <= loss_t}
    told = [each for each in record["share"] if loss_t < each.t <= t]
    if any(each.kw > held_kw.get(each.site, 0) for each in told):
        return 0.0
    unheard = held_kw.keys() - {each.site for each in (*told, *record["outcome"]) if loss_t < each.t <= t}
    listed_kw = {site: max(kw or 0 for kw in values.during(f"share/{site}", t, t)) for site in unheard}
    return sum(max(held_kw[site] - listed_kw[site], 0) for site in unheard)


@judges(Invariant.USED_SHARES)
def used_shares_fit(record: Record, values: Values) -> Cases:
    """The shares that farms go by never add up to more than the cap"""
    return _shares_in_use(record, values, is_after_loss=False)


@judges(Invariant.RESTORED_SHARES)
def used_shares_fit_after_loss(record: Record, values: Values) -> Cases:
    """Nor do they after all disks are lost and a backup is restored"""
    return _shares_in_use(record, values, is_after_loss=True)


def _shut_out(record: Record) -> Iterator[tuple[str, Event, float]]:
    """Each set of keys, the call that shut it out, and when a restore may have undone that."""
    joins, ends = record.confirmed("join"), record.confirmed("revoke", "remove-farm", "join")
    for join in joins:
        if end := next((each for each in ends if each.site == join.site and each.start > join.t), None):
            undone = (loss.t for loss in record["loss"] if loss.taken[0] < end.t < loss.t)
            yield join.farm, end, min(undone, default=math.inf)


@judges(Invariant.SHUT_OUT)
def shut_out_farms_take_no_part(record: Record, values: Values) -> Cases:
    """Keys that are revoked, removed or replaced hear nothing of any later round"""
    heard = defaultdict(list)
    for event in [*record["open"], *record["receipt"], *record["outcome"]]:
        heard[event.farm].append(event)
    for farm, end, undone in _shut_out(record):
        later = [each for each in heard[farm] if record.start_of(each.round) > end.t + 1 and each.t < undone]
        yield not later, (end, later[:1])


@judges(Invariant.DROPPED)
def shut_out_farms_are_dropped(record: Record, values: Values) -> Cases:
    """With no fault about, they are dropped within 5 s"""
    connected = defaultdict(list)
    for look in (look for look in record["look"] if look.connected):
        connected[look.farm].append(look.t)
    for farm, end, undone in _shut_out(record):
        late = [
            t for t in connected[farm] if end.t + PROMPT_S < t < undone and _is_calm(record, t - PROMPT_S, t)
        ]
        yield not late, (farm, end, late[:1])


@judges(Invariant.NUMBERS_SKIPPED)
def restores_skip_numbers(record: Record, values: Values) -> Cases:
    """After a restore of lost data, rounds go on from the number that it gives, which no farm has heard"""
    for restore in record.confirmed("restore", "rebuild"):
        first = restore.answer["first_round"]
        last = max((each.round for each in record["open"] if each.t < restore.start), default=0)
        for opened in _first(record["open"], "round").values():
            if opened.t < restore.start:
                yield opened.round < first, (restore, opened)
            elif restore in record.confirmed("restore") and not restore.answer.get("skips_rounds", True):
                if opened.t > restore.t:  # No disk was lost, so the open round goes on.
                    yield opened.round >= last, (restore, opened)
            elif record.start_of(opened.round) > restore.t:
                yield opened.round >= first, (restore, opened)


@judges(Invariant.RECOVERY)
def farms_go_on(record: Record, values: Values) -> Cases:
    """P6: when the faults end, before and after the loss, every farm runs a new version by itself"""
    for calm in record["calm"]:
        looks = (look for look in record["look"] if calm.start < look.t < calm.t and not look.fallback)
        running = {look.farm for look in looks if record.start_of(look.version) > calm.start}
        yield from ((site in running, (calm.t, site)) for site in record.setup.sites)


@judges(Invariant.NO_CRASH)
def farms_do_not_crash(record: Record, values: Values) -> Cases:
    """No farm's controller ends with an error"""
    yield not record["crash"], record["crash"]
