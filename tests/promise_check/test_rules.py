"""The promise check passes a sound record, and finds each wrong answer that is put into it."""

import pytest

from lowmere.core.grid.time import time_at
from tests.promise_check.plant import Devices
from tests.promise_check.timeline import Timeline
from tests.promise_check.verdicts import judge, report

SITE = {"branch_id": "mill", "battery_kw": 100, "backup_kwh": 60, "tariff_id": "repeating"}
ENTRY = {
    "time": time_at(1).isoformat(),
    "who": "ann",
    "kind": "cap",
    "target": "south",
    "value": 5,
    "what": "",
}
CAPPED, UNCAPPED = {"caps south": {"5": True}}, {"caps south": {}}
ROUND = {"round": 1, "version": 1, "outcome": "published", "policy_sha256": "aa", "updates_counted": 1}
ROUND |= {"checked_peak_kw": 70, "cap_kw": 80, "sites_checked": 8, "named_farms": 0}


def call(t, op, status=200, **fields):
    return {
        "kind": "call",
        "start": t - 1,
        "t": t,
        "op": op,
        "who": "ann",
        "via": "a",
        "status": status,
    } | fields


def at_farm(kind, t, **fields):
    return {
        "kind": kind,
        "t": t,
        "farm": "f",
        "machine": "f-1",
        "size": 50,
        "longest_list": 10,
        "sha": str(t),
    } | fields


def change(t, status=200):
    return call(t, "POST caps", status, audit="cap south 5 ", sets=CAPPED)


def outcome(t, **fields):
    sound = {"round": 1, "version": 1, "policy_sha256": "aa", "body": "bb", "signers": 2, "export_kw": 10}
    return at_farm("SignedOutcome", t, **sound | fields)


def signal(t, **fields):
    sound = {"fence": 1, "issued": 64 * t, "releases_awards": True, "reading_age_s": 20}
    return at_farm("Signal", t, **sound | fields)


def command(t, **fields):
    sound = {"kw": 40, "hold_s": 10, "load_kw": 25, "stored_kwh": 90, "allowance_kw": 30, "award_kw": 70}
    return at_farm("command", t, **sound | fields)


def fault(trait):
    return {
        "kind": "fault",
        "start": 200,
        "t": 300,
        "what": trait,
        "nodes": ["f"],
        "traits": ["field", trait],
    }


def watched(t, alarms=("prices_run_out",), **fields):
    live = {"draw_kw": 25.5, "age_s": 1, "source": "meters", "absent_farms": 0} | fields
    return call(t, "status", who="watcher", live=live, alarms=alarms, running=False)


def why(kind="why", **fields):
    sound = {"kind": kind, "t": 31, "error_kw": 0, "spare_kw": 0, "spare_when_charging_kw": 0, "sha": ""}
    return ROUND | sound | fields


def proof(*verdicts, cap_kw=80):
    row = {"constraint": "import", "cap_kw": cap_kw}
    rows = [row | {"start": time_at(n).isoformat(), "over_cap": each} for n, each in enumerate(verdicts)]
    return {"kind": "proof", "start": 1900, "t": 1901, "rows": rows}


def status(t, **fields):
    sound = {
        "version": 1,
        "round": 1,
        "fallback": "cut off",
        "load_kw": None,
        "grant_kw": None,
        "price": None,
    }
    sound |= {"share_kw": 0, "setpoint_kw": 0, "limit": {"signal": None}}
    return at_farm("status", t, start=t, **sound | fields)


SOUND = [
    {
        "kind": "setup",
        "layout": "sum",
        "t": 0,
        "epoch_s": 0,
        "round_s": 6,
        "booted_s": 0,
        "export_caps_kw": {"": 50},
        "parents": {},
        "first_interval": 0,
    }
    | {"sites": {"f": SITE}, "first": {"logins": {"ann": "operator"}}},
    {"kind": "settle", "t": 0, "code": 0, "replicas": 3},
    {
        "kind": "fault",
        "start": 1,
        "t": 90,
        "what": "",
        "nodes": ["a", "b"],
        "traits": ["disk"],
        "replicas": 3,
    },
    at_farm("devices", 0, state=Devices()),
    at_farm("Open", 1, round=1, base_version=0, priced_by=["repeating"]),
    at_farm("Update", 1, round=1, base_version=0, digest="cc"),
    at_farm("Receipt", 2, round=1, digest="cc"),
    outcome(3),
    at_farm("Ack", 4, round=1, version=1, saved_round=1),
    at_farm("TickReport", 4, tick=1, ciphers=[[7, 99]]),
    signal(5),
    signal(6, fence=2),
    command(7),
    call(8, "caps south", shows=UNCAPPED),
    change(10),
    call(10.5, "caps south", shows=UNCAPPED),
    call(12, "caps south", shows=CAPPED),
    call(30, "all rounds", rounds=[ROUND], newest=1),
    call(30, "all changes", entries=[ENTRY]),
    call(40, "POST readings", reading_kw=25.5),
    call(55, "POST readings", reading_kw=25.6),
    watched(58),
    proof("no", "unknown"),
    status(100),
]


def broken(*events):
    return {promise for promise, each in judge(Timeline([*SOUND, *events])).items() if each.failures}


def test_a_sound_record_holds_and_a_promise_without_cases_is_not_called_held():
    lines = list(report(run := Timeline(SOUND), judge(run)))
    assert not broken()
    assert lines[0].startswith("P1      held") and "TAR-3   not exercised" in lines


@pytest.mark.parametrize(
    ("promises", "event"),
    [
        ("P1", outcome(20, policy_sha256="other")),
        ("P2", at_farm("Receipt", 20, round=1, digest="other")),
        ("RND-1", at_farm("Receipt", 20, round=1, digest="cc", farm="uncounted")),
        ("RND-3", outcome(20, body="other")),
        ("RND-4 P7", outcome(20, signers=1)),
        ("RND-4", at_farm("Ack", 20, round=1, version=1, saved_round=0)),
        ("RND-6 P5", at_farm("TickReport", 20, tick=1, ciphers=[[7, 98]])),
        ("RND-6", at_farm("EntryAnswer", 20, tick=1)),
        ("RND-9 OPS-5", call(40, "all rounds", rounds=[], newest=0)),
        ("P4", at_farm("Ack", 20, round=1, version=0, saved_round=1)),
        ("P4 FRM-1", status(99, fallback=None)),
        ("P5", at_farm("HealthReport", 20, size=400)),
        ("P5", at_farm("HealthReport", 20, longest_list=11)),
        ("P5", at_farm("Update", 1, round=1, base_version=0, digest="cc", longest_packed=11)),
        ("MON-2", watched(60)),
        ("MON-2", watched(58, source="farms")),
        ("MON-7", proof("no")),
        ("MON-7", proof("no", "unknown", cap_kw=1)),
        ("MON-7", proof()),
        ("TAR-1", at_farm("NewRoundInputs", 20, priced_by=["repeating", "other_tariffs"])),
        ("TAR-1", status(99, price=0.4, planned=[7, 8], cheap=[7])),
        ("TAR-2", status(99, price=0.09, planned=[7, 8], cheap=[7, 8])),
        ("TAR-4", watched(58, alarms=[])),
        ("REP-7", call(20, "lowmere replica", code=2, crashed=False, bad_key="wrokers", error="it is bad")),
        ("RND-13", {"kind": "explained", "t": 40, "first": 1, "last": 1}),
        ("SIG-6", why("why of a branch", spare_when_charging_kw=-1)),
        ("SIG-7", at_farm("devices", 20, state=Devices(sun_kw=40, solar_fallback_kw=40))),
        ("SEC-3", {"kind": "flooded", "t": 20, "is_intact": False}),
        ("OPS-1 USR-1 USR-2 P6", call(20, "caps south", shows=UNCAPPED)),
        ("OPS-1 OPS-5", call(20, "status", shows={"orders": {}} | UNCAPPED)),
        ("OPS-3", call(5, "caps south", shows=CAPPED)),
        ("OPS-1 USR-3", change(20)),
        ("OPS-4", call(40, "all changes", entries=[ENTRY, ENTRY])),
        ("OPS-7", call(20, "status", 500)),
        ("REP-3", call(20, "GET changes", forbidden="REP-3")),
        ("P8 SIG-1", command(27)),
        ("SIG-1", status(40, limit={"signal": 1.0})),
        ("FRM-6", at_farm("listed updates", 20, rounds=[])),
        ("P8", command(8, kw=46)),
        ("P8", command(8, kw=-5, stored_kwh=59)),
        ("FRM-2", command(8, kw=-26)),
        ("SIG-2", signal(10)),
        ("RND-10 SIG-4 SIG-6", at_farm("devices", 20, state=Devices(command_kw=60, command_ends_s=90))),
        ("SIG-7", at_farm("devices", 20, state=Devices(sun_kw=80, solar_fallback_kw=80))),
        ("USR-4", {"kind": "gave up", "t": 20, "why": ""}),
    ],
)
def test_a_wrong_answer_breaks_its_promises(promises, event):
    assert set(promises.split()) <= broken(event)


@pytest.mark.parametrize(
    ("layout", "age_s", "may"), [("meters", 2, True), ("meters", 20, False), ("sum", 2, False)]
)
def test_only_a_fresh_reading_of_two_meters_lets_charging_pass_the_award(monkeypatch, layout, age_s, may):
    monkeypatch.setitem(SOUND[0], "layout", layout)
    assert ("SIG-1" not in broken(signal(7, fence=2, reading_age_s=age_s), command(8, kw=46))) == may


@pytest.mark.parametrize(
    ("promise", "cause", "sound", "wrong"),
    [
        ("ENR-5", fault("loosened"), status(250, import_kw=110, backup_kwh=60), {"import_kw": 130}),
        ("ENR-5", fault("loosened"), status(250, import_kw=110, backup_kwh=60), {"backup_kwh": 30}),
        ("FRM-4", fault("silent"), status(250, troubles={"meter": ""}), {"setpoint_kw": 1}),
        ("FRM-4", fault("silent"), status(250, troubles={"meter": ""}), {"troubles": {}}),
        ("MON-5", fault("away"), call(250, "feeder", silent=["f"]), {"silent": []}),
        ("SIG-8", fault("lying"), signal(250, fence=2), {"releases_awards": False}),
        (
            "RND-13",
            {"kind": "explained", "t": 40, "first": 1, "last": 1},
            why(),
            {"spare_when_charging_kw": -1},
        ),
        (
            "SIG-6",
            at_farm("MaskTotal", 21, round=1, attempt=1),
            at_farm("Unmask", 20, round=1, attempt=1, farms=16, fewest=8),
            {"fewest": 7},
        ),
    ],
)
def test_one_wrong_field_breaks_a_promise_that_held(promise, cause, sound, wrong):
    settled = {"kind": "settle", "t": 101, "code": 0, "replicas": 3}
    assert promise in broken(settled, cause, sound | wrong) - broken(settled, cause, sound)


def test_a_caps_mean_is_exercised_only_by_a_whole_quarter_hour():
    def idle_rules(*events):
        return " ".join(judge(Timeline([*SOUND, *events]))["RND-10"].idle_rules)

    assert "quarter-hour's mean" in idle_rules() and "quarter-hour's mean" not in idle_rules(status(901))


def test_surges_of_under_a_minute_can_break_a_quarter_hours_mean():
    surges = (Devices(command_kw=100, command_ends_s=t + 55) for t in range(0, 900, 60))
    events = [at_farm("devices", 60 * number + 1, state=each) for number, each in enumerate(surges)]
    failures = judge(Timeline([*SOUND, *events, status(901)]))["RND-10"].failures
    assert failures and all("quarter-hour's mean" in words for words in failures)


@pytest.mark.parametrize(("name", "sign"), [("import", 1), ("branch mill", 1), ("export", -1)])
def test_a_proof_whose_bounds_miss_the_true_mean_is_found(name, sign):
    def is_found(*bounds_kw):
        signed = proof("possibly", "unknown")
        signed["rows"] = [row | {"constraint": name} for row in signed["rows"]]
        signed["rows"][0] |= dict(
            zip(("least_kw", "most_kw"), sorted(sign * kw for kw in bounds_kw), strict=True)
        )
        return "MON-7" in broken(signed, status(901))

    assert is_found(1, 2) and is_found(70, 80) and not is_found(1, 80)


def test_an_update_on_another_base_does_not_explain_a_rounds_count():
    def is_broken(base_version):
        sound = [each for each in SOUND if "rounds" not in each]
        counted = call(30, "all rounds", rounds=[ROUND | {"updates_counted": 2}], newest=1)
        update = at_farm("Update", 1, round=1, base_version=base_version, digest="dd", farm="other")
        return bool(judge(Timeline([*sound, counted, update]))["P2"].failures)

    assert is_broken(7) and not is_broken(0)


@pytest.mark.parametrize("waiting", [1, 2])
def test_a_waiting_round_does_not_excuse_an_ended_one_that_has_gone(waiting):
    assert "OPS-5" in broken(call(40, "rounds", rounds=[], newest=0, waiting=[waiting]))
    assert not broken(call(40, "rounds", rounds=[ROUND], newest=1, waiting=[2]))


def surge(start_s: float, for_s: float, kw: float) -> list[dict]:
    return [at_farm("devices", start_s, state=Devices(command_kw=kw, command_ends_s=start_s + for_s))]


@pytest.mark.parametrize(
    ("surge_at_s", "shown_kw", "is_true"),
    [(50.4, 85, True), (50.4, 100, False), (50.4, 15, False), (10.4, 85, False), (58.4, 85, False)],
)
def test_a_shown_draw_is_held_to_what_flowed_between_whole_seconds(surge_at_s, shown_kw, is_true):
    """For 5 ms the farm draws 85 kW, as after a step in load, between its sample and its next command."""
    events = *surge(surge_at_s, 0.005, 60), watched(58, draw_kw=shown_kw), status(99)
    failures = judge(Timeline([*SOUND, *events]))["USR-1"].failures
    assert any("what the farms drew" in words for words in failures) != is_true


def test_surges_between_whole_seconds_count_in_a_quarter_hours_mean():
    events = [event for second in range(900) for event in surge(second + 0.1, 0.8, 100)]
    failures = judge(Timeline([*SOUND, *events, status(901)]))["RND-10"].failures
    assert any("quarter-hour's mean" in words for words in failures)
