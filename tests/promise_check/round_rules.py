"""Rules for rounds and versions, by what farms sent and heard and what operators read."""

import math
from itertools import pairwise
from typing import get_args

from lowmere.core.protocol.messages import FromFarm
from tests.promise_check.change_rules import Order
from tests.promise_check.timeline import Cases, HighWater, Timeline, grouped, rule

MASKED = {"MaskedShare", "Sketch", "MaskTotal", "PadStock", "Stock", "StockSketch"}
SIGNED = {"Hello", "Renew", "NewerVersion"}  # These carry keys, or an outcome.
SMALL = {each.__name__ for each in get_args(FromFarm)} - MASKED - SIGNED
LONGEST_LIST = 10
SEEDS_BYTES = 9 * 44  # one for each keeper


@rule("P1")
def a_version_has_one_policy(run: Timeline) -> Cases:
    """Every farm and every replica has the same digest for a version"""
    shown = [each for each in (*run.rounds.values(), *run["why"]) if each.outcome == "published"]
    for version, copies in grouped(run["SignedOutcome"] + shown, "version").items():
        yield len({each.policy_sha256 for each in copies}) == 1, f"version {version}"


@rule("RND-3")
def a_round_has_one_outcome(run: Timeline) -> Cases:
    """What farms are sent of a round, and what `rounds` and `why` say of it, never changes"""
    for copies in grouped(run["SignedOutcome"], "round").values():
        yield len(grouped(copies, "body")) == 1, copies[-1]
    is_upgrade = any(each.what == "upgrade" for each in run.faults)
    for copies in grouped(run["why"], "round").values():
        wordings = len(grouped(copies, "fields")) if is_upgrade else 1
        is_same = len(grouped(copies, "outcome", "version", "spare_kw", "spare_when_charging_kw")) == 1
        yield is_same and len(grouped(copies, "sha")) == wordings <= 2, copies[-1]
    for call in run.having("rounds"):
        yield from ((each.items() <= vars(run.rounds[each["round"]]).items(), each) for each in call.rounds)


@rule("P1 RND-3 USR-3")
def the_store_has_what_farms_heard(run: Timeline) -> Cases:
    """An outcome that a farm heard is listed, with the same version"""
    for heard in run["SignedOutcome"]:
        if min(run.rounds, default=math.inf) <= heard.round <= max(run.rounds):
            yield heard.round in run.rounds and run.rounds[heard.round].version == heard.version, heard


@rule("P1 P3 RND-3")
def versions_follow_on(run: Timeline) -> Cases:
    """A round and its updates start from the last version, and it keeps that or publishes its own number"""
    opened = grouped(run["Open"] + run["Update"], "round")
    yield from (
        (each.version == each.round, each) for each in run.rounds.values() if each.outcome == "published"
    )
    for last, each in pairwise(run.rounds.values()):
        yield each.outcome == "published" or each.version == last.version, each
        yield from ((heard.base_version == last.version, heard) for heard in opened[each.round])


@rule("P1 RND-9 USR-3")
def rounds_are_kept(run: Timeline) -> Cases:
    """A round that was listed is in every later list of the last 720"""
    for call in run.having("rounds"):
        if call.op == "all rounds" and len(call.rounds + getattr(call, "waiting", [])) < 720:
            due = {number for number, each in run.rounds.items() if each.t < call.start}
            yield not (lost := due - {each["round"] for each in call.rounds}), lost


@rule("OPS-5 USR-1")
def rounds_never_go_back(run: Timeline) -> Cases:
    """`status` and `rounds` show no older round or version than either has shown"""
    rounds = [(call, max([call.newest, *getattr(call, "waiting", [])])) for call in run.having("newest")]
    ended = [(call, call.newest) for call in run.having("rounds")]  # `status` counts a waiting round too.
    for shown in rounds, ended, [(call, call.version) for call in run.having("version")]:
        seen = HighWater((call.t, number) for call, number in shown)
        yield from ((number >= seen.before(call.start), call) for call, number in shown)


@rule("P2 RND-2")
def receipts_are_for_one_update(run: Timeline) -> Cases:
    """A farm's receipts in a round are for one update, which it sent on that round's base"""
    sent, opened = grouped(run["Update"], "farm", "round", "digest"), grouped(run["Open"], "round")
    for (farm, number), receipts in grouped(run["Receipt"], "farm", "round").items():
        bases = {each.base_version for each in sent[farm, number, receipts[0].digest]}
        is_based = bases & {each.base_version for each in opened[number]}
        yield is_based and len(grouped(receipts, "digest")) == 1, receipts[-1]


@rule("P2 RND-1 USR-3")
def updates_count_once(run: Timeline) -> Cases:
    """A round counts each farm that has a receipt, and no more farms than sent an update on its base"""
    bases = {(each.round, each.base_version) for each in run["Open"]}
    sent = grouped((each for each in run["Update"] if (each.round, each.base_version) in bases), "round")
    receipts = grouped(run["Receipt"], "round")
    for number, each in run.rounds.items():
        least, most = (len(grouped(found[number], "farm")) for found in (receipts, sent))
        yield least <= each.updates_counted <= most, (least, most, each)


@rule("P3 RND-8")
def published_rounds_fit(run: Timeline) -> Cases:
    """A check's terms add up, and those of a published round fit the cap in every slot"""
    for why in run["why"]:
        yield why.error_kw < 0.75 and (why.outcome != "published" or why.spare_kw >= -0.11), why
    for each in run.rounds.values():
        if each.outcome == "published":
            yield each.checked_peak_kw <= each.cap_kw + 1e-3, each


@rule("RND-13")
def signed_limits_have_evidence(run: Timeline) -> Cases:
    """`why` explains each outcome that a farm heard, and its terms fit wherever it allows charging"""
    whys = grouped(run["why"], "round")
    for asked in run["explained"]:
        for number, copies in grouped(run["SignedOutcome"], "round").items():
            if asked.first <= number <= asked.last:
                yield whys[number], copies[0]
                yield from ((why.spare_when_charging_kw >= -0.11, why) for why in whys[number][:1])


@rule("SIG-6")
def branches_are_checked(run: Timeline) -> Cases:
    """A branch's terms add up, and fit its cap wherever they allow charging"""
    return (
        (why.error_kw < 0.75 and why.spare_when_charging_kw >= -0.11, why) for why in run["why of a branch"]
    )


@rule("RND-4 P7")
def outcomes_are_signed_and_saved(run: Timeline) -> Cases:
    """An outcome has a majority's signatures, and is on a farm's disk before it is acknowledged"""
    for heard in run["SignedOutcome"]:
        sizes = [each.replicas for each in run["settle"] if each.t < heard.t - 120][-1:]
        sizes += [each.replicas for each in run["settle"] if abs(each.t - heard.t) <= 120]
        yield 2 * heard.signers > min(sizes), heard
    yield from ((ack.saved_round >= ack.round, ack) for ack in run["Ack"])


@rule("RND-6 RND-12 P5")
def sums_hide_each_farm(run: Timeline) -> Cases:
    """No sum is of under 8 farms. A farm gives one draw and one total an attempt, and at most six draws"""
    yield from (
        (each.sites_checked >= 8, each) for each in run.rounds.values() if each.outcome == "published"
    )
    yield from ((each.farms >= 8, each) for each in run["Unmask"])
    for kind in "MaskedShare", "MaskTotal":
        for answers in grouped(run[kind], "machine", "round", "attempt").values():
            yield len(grouped(answers, "sha")) == 1, answers[-1]
    for draws in grouped(run["MaskedShare"], "farm", "round").values():
        yield len(grouped(draws, "sha")) <= 6, draws[-1]


@rule("P5")
def no_series_leaves_a_farm(run: Timeline) -> Cases:
    """An unmasked message is too small for a day's readings, and a masked draw's size tells nothing"""
    yield from ((each.size < 400, each) for kind in SMALL for each in run[kind])
    yield from ((each.size < 16_000, each) for each in run["PadStock"] + run["Stock"] + run["MaskedShare"])
    yield from ((each.size < 400 * len(run.setup.sites), each) for each in run["StockSketch"])
    for each in run["MaskedShare"]:
        is_usual = each.masked_bytes == run["MaskedShare"][0].masked_bytes
        yield is_usual and each.size - each.masked_bytes < 400 + SEEDS_BYTES, each


@rule("P5")
def no_long_list_leaves_a_farm(run: Timeline) -> Cases:
    """No list that a farm sends after its greeting has more than ten values, packed or not"""
    for kind in (MASKED | SIGNED | SMALL) - {"Hello"}:
        for each in run[kind]:
            yield max(each.longest_list, getattr(each, "longest_packed", 0)) <= LONGEST_LIST, each


@rule("RND-7")
def honest_farms_are_not_named(run: Timeline) -> Cases:
    """No round names a farm, since none lies"""
    return ((not each.named_farms, each) for each in run.rounds.values())


def _decided_by(run: Timeline, time_s: float) -> float:
    """The last round that can have been decided by this time, by the lists that were read later."""
    later = (call for call in run.having("rounds") if call.start > time_s)
    return min((max([call.newest, *getattr(call, "waiting", [])]) for call in later), default=math.inf)


@rule("ORD-1")
def a_pause_holds(run: Timeline) -> Cases:
    """No version is published in a pause, unless the operator goes back to one"""
    for orders, start, end in Order(run).spans("orders"):
        decided = _decided_by(run, start) if "paused" in orders else math.inf
        for each in run.rounds.values():
            if each.round > decided and each.t < end:
                yield each.outcome == "refused" or each.reason.startswith("back to"), each


@rule("ORD-3")
def going_back_works(run: Timeline) -> Cases:
    """The next version after `go-back` has the earlier one's parameters"""
    published, orders = (
        [each for each in run.rounds.values() if each.outcome == "published"],
        run.having("parameters"),
    )
    for call in (call for call in orders if call.status == 200):
        decided = _decided_by(run, call.t)
        due = next((each for each in published if each.round > decided), None)
        if due and not any(call.t < later.start < due.t for later in orders):
            since = [each for each in published if each.t > call.start and each.round <= due.round]
            yield any(e.parameters == call.parameters and e.reason.startswith("back to") for e in since), call


@rule("ORD-4 P3")
def rounds_go_by_a_new_cap(run: Timeline) -> Cases:
    """A round that opens under a temporary cap is checked against it"""
    for caps, start, end in Order(run).spans("caps north"):
        for each in run.rounds.values() if caps else ():
            if start < run.start_of(each.round) and each.t < end:
                yield max(each.hour_caps_kw) <= min(map(float, caps)) + 0.1, each


@rule("ORD-6")
def rounds_go_by_new_settings(run: Timeline) -> Cases:
    """A round is checked with the settings that were confirmed before it opened, or later ones"""
    for why, *_ in grouped(run["why"], "round").values():
        if why.t < Order(run).read_s:
            yield why.safety in Order(run).since(run.start_of(why.round), "safety", "factor"), why
