"""The operations checker passes an honest record, and fails the right claim of each doctored one."""

from datetime import UTC, datetime

import pytest

from tests.operations_check.checker import check
from tests.operations_check.record import UNKNOWN, Record

MARKED = 100


def iso(seconds):
    return datetime.fromtimestamp(seconds, UTC).isoformat()


def call(op, t, answer=None, status=200, who="ann", recovery_epoch=0, **facts):
    common = {"kind": "call", "start": t - 0.1, "t": t, "url": "", "recovery_epoch": recovery_epoch}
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
    return {result.name for result in check(Record(events.values())) if result.failures}


DOCTORED = {
    "one_policy_a_version": ("refusal", {"sha256": "other"}),
    "versions_survive": ("rounds", {"answer": []}),
    "receipts_are_single": ("update", {"base": 3}),
    "updates_count_once": ("rounds", {"answer": rounds(updates_counted=2)}),
    "published_sums_fit": ("rounds", {"answer": rounds(checked_peak_kw=101)}),
    "farms_never_go_back": ("look", {"version": 0}),
    "silent_farms_fall_back": ("silent", {"fallback": False}),
    "farms_go_on": ("going on", {"version": 5}),
    "pauses_hold": ("refusal", {"version": 3}),
    "to_share_holds": ("at share", {"fallback": False}),
    "going_back_works": ("back", {"parameters": "other"}),
    "rounds_use_the_terms": ("open", {"price": 0.2}),
    "rounds_are_checked_against_the_cap": ("rounds", {"answer": rounds(cap_kw=101)}),
    "used_shares_fit": ("share b", {"kw": 51}),
    "used_shares_fit_after_loss": ("share after", {"kw": 51}),
    "shut_out_farms_take_no_part": ("open after", {"farm": "c"}),
    "shut_out_farms_are_dropped": ("at share", {"farm": "c"}),
    "restores_skip_numbers": ("restore", {"answer": {"whole": False, "first_round": 1}}),
    "reads_are_current": ("farms", {"answer": listing(50)}),
    "tariffs_are_whole": ("tariff", {"answer": prices(0.3, 0.4)}),
    "listed_shares_fit": ("farms", {"answer": listing(40, held_kw=51)}),
    "changes_are_recorded": ("changes", {"answer": []}),
    "records_are_true": ("changes", {"answer": [CHANGE, CHANGE]}),
    "logins_hold": ("probe", {"status": 404}),
    "tokens_work_once": ("loser", {"status": 200}),
    "dead_tokens_fail": ("dead", {"status": 200, "site": "d"}),
    "a_farm_has_one_feeder": ("add again", {"status": 200}),
    "live_restores_are_partial": ("restore", {"answer": {"whole": True, "first_round": 7}}),
    "the_backup_comes_back": ("restored", {"answer": listing(30)}),
    "replicas_heal": ("settle", {"status": 400}),
    "calls_are_answered": ("loser", {"status": 500}),
}


def test_an_honest_record_passes_every_claim_with_a_case_for_each():
    results = check(Record(honest().values()))
    assert [result for result in results if result.failures or not result.cases] == []
    assert {result.name for result in results} == DOCTORED.keys()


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
    assert "reads_are_current" not in failed(events)


def test_a_refused_change_must_not_show():
    events = honest()
    events["lower"]["status"] = 409
    assert {"reads_are_current", "records_are_true"} <= failed(events)
