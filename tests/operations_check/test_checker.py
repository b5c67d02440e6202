"""The operations checker passes an honest record, and fails the right claim of each doctored one."""

from datetime import UTC, datetime

import pytest

from lowmere.lab.checker.invariants import Invariant, judged_with
from tests.operations_check.checker import RECORDED, check
from tests.operations_check.record import UNKNOWN, Record

MARKED = 100


def iso(seconds):
    return datetime.fromtimestamp(seconds, UTC).isoformat()


def call(op, t, answer=None, status=200, who="ann", recovery_epoch=0, **facts):
    common = {"kind": "call", "start": t - 0.1, "t": t, "via": "a", "recovery_epoch": recovery_epoch}
    return common | {"op": op, "who": who, "status": status, "answer": answer} | facts


def farm(kind, t, name="a", **fields):
    return {"kind": kind, "t": t, "farm": name, "site": name} | fields


def look(t, round, version, fallback=False, name="a"):
    return farm(
        "look", t, name, round=round, opened=round, version=version, fallback=fallback, connected=True
    )


def outcome(t, round, version, parameters="p"):
    return farm("outcome", t, round=round, version=version, sha256=f"s{version}", parameters=parameters)


def opened(round, name="a"):
    return farm("open", 10 * round - 9, name, round=round, base=0, price=0.3, cap_kw=100, lowest_kw=100)


def listing(a_kw, held_kw=0):
    return [
        {"site_id": "a", "share_kw": a_kw, "held_kw": held_kw},
        {"site_id": "b", "share_kw": 50, "held_kw": 0},
    ]


def prices(*each):
    return [{"time": iso((MARKED + 96 * day) * 900), "import_price": price} for day, price in enumerate(each)]


def rounds(**changed):
    row = {"round": 1, "version": 1, "outcome": "published", "policy_sha256": "s1", "reason": ""}
    return [row | {"updates_counted": 1, "checked_peak_kw": 90, "cap_kw": 100} | changed]


def join(name, t, status, token, dead=False):
    return call("join", t, status=status, site="c", farm=name, token=token, dead=dead)


CHANGE = {"time": iso(10.95), "who": "ann", "kind": "farm_changed", "target": "a", "value": 40}


def honest():
    """Round n starts at 10 (n - 1) seconds."""
    first = {"cap": 100, "share/a": 50, "share/b": 50, "price": 0.3, "login/eve": "viewer"}
    setup = {"epoch_s": 0, "round_s": 10, "sites": ["a"], "first": first, "marked": MARKED}
    return {
        "setup": {"kind": "setup", "t": -1} | setup,
        "share a": farm("share", 0, kw=50),
        "share b": farm("share", 0, "b", kw=50),
        "open": opened(1),
        "update": farm("update", 2, round=1, base=0, digest="d"),
        "receipt": farm("receipt", 3, round=1, digest="d"),
        "outcome": outcome(4, 1, 1),
        "ack": farm("ack", 5, round=1, version=1),
        "look": look(6, 1, 1),
        "rounds": call("rounds", 7, rounds()),
        "tariff": call("tariff", 8, prices(0.3, 0.3)),
        "probe": call("probe", 8, status=403, who="eve"),
        "lower": call("share", 11, audit=["farm_changed", "a", 40], sets={"share/a": 40}),
        "farms": call("farms", 12, listing(40, held_kw=50)),
        "changes": call("changes", 13, [CHANGE], last=True),
        "winner": join("c", 14, 200, token=1),
        "loser": join("c2", 14, 409, token=1),
        "dead": join("c3", 14, 409, token=2, dead=True),
        "add": call("add-farm", 14, site="c"),
        "add again": call("add-farm", 14, status=409, site="c"),
        "revoke": call("revoke", 15, site="c"),
        "pause": call("pause", 19),
        "refusal": outcome(24, 3, 1),
        "to-share": call("to-share", 25),
        "at share": look(31, 3, 1, fallback=True),
        "resume": call("resume", 32),
        "go-back": call("go-back", 33, body={"version": 1, "pause": False}),
        "masks": farm("masks", 42, round=5),
        "back": outcome(44, 5, 5),
        "restore": call("restore", 45, {"whole": False, "first_round": 7}, taken=[16, 17]),
        "open after": opened(7),
        "silent": look(76, 5, 5, fallback=True),
        "lower again": call("share", 77, sets={"share/a": 30}),
        "loss": {"kind": "loss", "t": 80, "taken": [16, 17]},
        "restored": call("farms", 82, listing(40), recovery_epoch=1, restored=True),
        "share after": farm("share", 83, kw=40),
        "settle": call("settle", 84),
        "going on": look(95, 10, 10),
        "calm": {"kind": "calm", "start": 85, "t": 99},
    }


def failed(events):
    return set(check(Record(events.values())).broken)


DOCTORED = {
    Invariant.ONE_POLICY: ("refusal", {"sha256": "other"}),
    Invariant.VERSION_KEPT: ("rounds", {"answer": []}),
    Invariant.RECEIPT: ("update", {"base": 3}),
    Invariant.RECEIPT_COUNTS: ("rounds", {"answer": rounds(updates_counted=0)}),
    Invariant.NO_CRASH: ("masks", {"kind": "crash"}),
    Invariant.COUNTED_ONCE: ("rounds", {"answer": rounds(updates_counted=2)}),
    Invariant.REPORTED_PEAK: ("rounds", {"answer": rounds(checked_peak_kw=101)}),
    Invariant.NEVER_BACK: ("look", {"version": 0}),
    Invariant.FALLBACK: ("silent", {"fallback": False}),
    Invariant.RECOVERY: ("going on", {"version": 5}),
    Invariant.PAUSE: ("refusal", {"version": 3}),
    Invariant.TO_SHARE: ("at share", {"fallback": False}),
    Invariant.GO_BACK: ("back", {"parameters": "other"}),
    Invariant.ROUND_INPUTS: ("open", {"price": 0.2}),
    Invariant.CAP_IN_FORCE: ("rounds", {"answer": rounds(cap_kw=101)}),
    Invariant.USED_SHARES: ("share b", {"kw": 51}),
    Invariant.RESTORED_SHARES: ("share after", {"kw": 51}),
    Invariant.SHUT_OUT: ("open after", {"farm": "c"}),
    Invariant.DROPPED: ("at share", {"farm": "c"}),
    Invariant.NUMBERS_SKIPPED: ("restore", {"answer": {"whole": False, "first_round": 1}}),
    Invariant.CURRENT_READS: ("farms", {"answer": listing(50)}),
    Invariant.WHOLE_TARIFF: ("tariff", {"answer": prices(0.3, 0.4)}),
    Invariant.LISTED_SHARES: ("farms", {"answer": listing(40, held_kw=51)}),
    Invariant.AUDIT_COMPLETE: ("changes", {"answer": []}),
    Invariant.AUDIT_TRUE: ("changes", {"answer": [CHANGE, CHANGE]}),
    Invariant.LOGINS: ("probe", {"status": 404}),
    Invariant.TOKEN_ONCE: ("loser", {"status": 200}),
    Invariant.DEAD_TOKEN: ("dead", {"status": 200, "site": "d"}),
    Invariant.ONE_FEEDER: ("add again", {"status": 200}),
    Invariant.LIVE_RESTORE: ("restore", {"answer": {"whole": True, "first_round": 7}}),
    Invariant.BACKUP_RETURNS: ("restored", {"answer": listing(30)}),
    Invariant.REPLICAS_HEAL: ("settle", {"status": 400}),
    Invariant.ANSWERED: ("loser", {"status": 500}),
}


def test_an_honest_record_passes_every_claim_with_a_case_for_each():
    report = check(Record(honest().values()))
    assert report.examples == {}
    assert set(report.checked) == set(judged_with(RECORDED)) == DOCTORED.keys()


@pytest.mark.parametrize("claim", DOCTORED)
def test_a_doctored_record_fails(claim):
    events, (name, changed) = honest(), DOCTORED[claim]
    events[name] |= changed
    assert claim in failed(events)


@pytest.mark.parametrize("share_kw", [40, 50])
def test_a_change_in_doubt_may_or_may_not_have_been_made(share_kw):
    events = honest()
    events["lower"]["status"] = UNKNOWN
    events["farms"]["answer"] = listing(share_kw)
    assert Invariant.CURRENT_READS not in failed(events)


@pytest.mark.parametrize(
    ("then", "is_sound"),
    [
        ({}, True),
        ({"heard": farm("outcome", 82.5, "b", round=9, version=5, sha256="s5", parameters="p")}, False),
        ({"share after": farm("share", 83, kw=41)}, False),
    ],
    ids=["cut off", "it has heard", "another share has risen"],
)
def test_only_a_farm_that_is_cut_off_may_keep_a_share_under_a_higher_cap_that_was_lost(then, is_sound):
    events = honest() | {
        "higher cap": call("set-cap", 78, sets={"cap": 120}),
        "lowered": farm("share", 78, kw=40),
        "higher share": call("share", 78.5, sets={"share/b": 70}),
        "raised": farm("share", 79, "b", kw=70),
    }
    assert (Invariant.RESTORED_SHARES not in failed(events | then)) == is_sound


def test_a_refused_change_must_not_show():
    events = honest()
    events["lower"]["status"] = 409
    assert {Invariant.CURRENT_READS, Invariant.AUDIT_TRUE} <= failed(events)


@pytest.mark.parametrize("listed_kw", [[80.0, 90.0], [80.0], [90.0]])
def test_a_restore_must_put_back_the_backups_cap_and_keep_a_later_one(listed_kw):
    events = honest() | {
        "early cap": call(
            "add-cap", 15, body={"cap_kw": 80, "start": "later"}, sets={"temporary/80.0": True}
        ),
        "cancel": call("cancel-cap", 20, sets={"temporary/80.0": None}),
        "late cap": call("add-cap", 21, body={"cap_kw": 90, "start": "later"}, sets={"temporary/90.0": True}),
        "caps": call("caps", 46, [{"cap_kw": kw} for kw in listed_kw]),
    }
    assert (Invariant.CURRENT_READS in failed(events)) == (len(listed_kw) < 2)


@pytest.mark.parametrize("round", [0, 7])
def test_after_a_restore_that_skips_nothing_no_earlier_round_opens(round):
    events = honest()
    events["restore"]["answer"] = {"whole": False, "first_round": 8, "skips_rounds": False}
    events["open after"]["round"] = round
    assert (Invariant.NUMBERS_SKIPPED in failed(events)) == (round == 0)
