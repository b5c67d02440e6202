"""One real run, with its records then damaged or falsified. Damage must not be taken for a broken promise."""

import dataclasses
import errno
import json
import os
import shutil
import zlib

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from lowmere.cli.main import app
from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.live.interface import Decision
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.live_sum.messages import TickReport
from lowmere.core.protocol.messages import MaskedShare, Receipt, Rejected, from_farm, to_farm
from lowmere.core.protocol.signal import signal_of
from lowmere.errors import UserError
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.run import verify_run
from lowmere.lab.checker.signals import Broadcasts
from lowmere.lab.cluster.lockstep import Lockstep
from lowmere.lab.fleet.folder import HISTORY, read_fleet, write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.run.folder import EVIDENCE, stored_evidence
from lowmere.lab.run.history import (
    Booted,
    Dispatched,
    History,
    Received,
    Sent,
    SignalSeen,
    Stepped,
    read_events,
)
from tests.cluster.runs import congested, simulate
from tests.verify.other_fleet import broken_on
from tests.verify.test_planted_bugs import flat_fleet

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    folder = tmp_path_factory.mktemp("original")
    write_fleet(generate(12, days=8, seed=8), folder / "fleet")
    return simulate(read_fleet(folder / "fleet"), folder, {}, rounds=4, replicas=1, farms_per_process=4).path


def copy_of(original, folder):
    return shutil.copytree(original, folder / "run")


def falsify_round_2(run, change):
    rounds = [change(each) if each.round == 2 else each for each in stored_evidence(run)]
    records = [zlib.compress(encode(each)) for each in rounds]
    (run / EVIDENCE).write_bytes(b"".join(len(data).to_bytes(4) + data for data in records))


def shifted(values, by):
    return pack(unpack(values) + by)


def with_term(evidence, name, by):
    terms = evidence.verdict.terms
    return replace(
        evidence, verdict=replace(evidence.verdict, terms=terms | {name: shifted(terms[name], by)})
    )


FORGERIES = {
    Invariant.MERGE: lambda each: replace(each, weights=pack(unpack(each.weights)[::-1])),
    Invariant.RECEIPT_COUNTS: lambda each: replace(each, counted=each.counted[1:]),
    Invariant.SUM: lambda each: with_term(each, "summed_kw", -0.1),
    Invariant.TERMS: lambda each: replace(
        each, verdict=replace(each.verdict, summed_kw=shifted(each.verdict.summed_kw, -0.1))
    ),
    Invariant.UNDER_CAP: lambda each: replace(
        each, verdict=replace(each.verdict, reserve_kw=shifted(each.verdict.reserve_kw, 1000))
    ),
    Invariant.CANDIDATE: lambda each: replace(
        each, policy=replace(each.policy, allowance=shifted(each.policy.allowance, 0.001))
    ),
}


def test_false_evidence_is_caught(original, tmp_path):
    for claim, change in FORGERIES.items():
        run = copy_of(original, tmp_path / claim.name)
        falsify_round_2(run, change)
        assert {claim, Invariant.EVIDENCE_KEPT} <= set(verify_run(run, processes=1).broken)


def test_a_battery_that_ignores_its_limits_is_caught(original, tmp_path):
    run = copy_of(original, tmp_path)
    events = list(read_events(run / "history/host-0"))
    (run / "history/host-0").unlink()
    history = History(str(run / "history"), 0)
    for event in events:
        if isinstance(event, Dispatched):
            event = replace(event, dispatch=event.dispatch._replace(battery_kw=5000.0))
        elif isinstance(event, Stepped):
            steps_kw = unpack(zlib.decompress(event.battery_kw))
            event = replace(event, battery_kw=zlib.compress(pack(0 * steps_kw + 4000)))
        history.add(event)

    assert set(verify_run(run, processes=1).broken) >= {
        Invariant.AWARD,
        Invariant.ALLOWANCE,
        Invariant.GRANT,
        Invariant.CONNECTION,
        Invariant.MEANS,
        Invariant.NO_BREACH,
    }


def test_an_update_that_was_called_late_and_then_counted_is_caught(original, tmp_path):
    run = copy_of(original, tmp_path)
    events = list(read_events(run / "history/host-0"))
    (run / "history/host-0").unlink()
    history = History(str(run / "history"), 0)
    for event in events:
        is_small = isinstance(event, Received) and isinstance(event.message, bytes)
        if is_small and isinstance(got := to_farm(event.message), Receipt):
            history.add(replace(event, message=encode(Rejected(got.round, "late", "Update"))))
        history.add(event)

    assert Invariant.LATE_DROPPED in verify_run(run, processes=1).broken


@pytest.mark.parametrize("is_a_copy", [True, False])
def test_only_a_copy_of_a_draw_may_leave_after_the_disk_has_gone_on(original, tmp_path, is_a_copy):
    run = copy_of(original, tmp_path)
    events = list(read_events(run / "history/host-0"))
    (run / "history/host-0").unlink()
    history = History(str(run / "history"), 0)
    for event in events:
        is_draw = isinstance(event, Sent) and isinstance(from_farm(event.message), MaskedShare)
        if is_a_copy or not is_draw:
            history.add(event)
        if is_draw:
            round, attempt, digest = event.disk.check_answer
            history.add(replace(event, disk=replace(event.disk, check_answer=(round, attempt + 1, digest))))

    assert set(verify_run(run, processes=1).broken) == (set() if is_a_copy else {Invariant.SAVED_FIRST})


def test_a_farm_with_an_empty_disk_draws_without_its_earlier_readings(tmp_path):
    fleet = generate(12, days=8, seed=8)
    faults = {"events": [{"round": 2, "do": "crash", "sites": fleet.site_ids[:1], "disk": "empty"}]}
    run = simulate(fleet, tmp_path, faults, rounds=4, replicas=1, farms_per_process=12).path
    assert verify_run(run, fleet, processes=1).examples == {}

    events = list(read_events(run / "history/host-0"))
    (run / "history/host-0").unlink()
    history = History(str(run / "history"), 0)
    for event in events:
        history.add(replace(event, readings_from=0) if isinstance(event, Booted) else event)
    assert Invariant.DRAW in verify_run(run, fleet, processes=1).broken


@pytest.mark.parametrize("farms_step", [True, False])
def test_a_run_that_skips_the_live_loop_breaks_nothing_and_is_whole_if_its_farms_step(
    tmp_path, monkeypatch, farms_step
):
    async def step(lockstep, start_s, *_):
        if farms_step:
            await lockstep.step_farms_alone(start_s)

    monkeypatch.setattr(Lockstep, "_step", step)
    fleet = generate(12, days=8, seed=8)
    run = simulate(fleet, tmp_path, {}, rounds=2, replicas=1, farms_per_process=12).path
    report = verify_run(run, fleet, processes=1)

    assert report.examples == {} and report.checked[Invariant.DRAW] > len(fleet.site_ids)
    assert report.verdict("P3") == ("kept" if farms_step else "in part")


@pytest.mark.parametrize(("ticks_before_the_last", "is_altered"), [(0, False), (1, False), (0, True)])
def test_a_summed_report_that_its_farm_did_not_send_is_caught_even_at_the_last_tick(
    original, tmp_path, ticks_before_the_last, is_altered
):
    run = copy_of(original, tmp_path)
    events = list(read_events(run / "history/host-0"))
    sent = [each for event in events if isinstance(event, Stepped) for _, each in event.live_sum_ticks()]
    tick = max(each.tick for each in sent if isinstance(each, TickReport)) - ticks_before_the_last

    def falsified(message):
        if not isinstance(message, TickReport) or message.tick != tick:
            return message
        return replace(
            message,
            shares=tuple(each._replace(cipher=each.cipher ^ 1) for each in message.shares if is_altered),
        )

    (run / "history/host-0").unlink()
    history = History(str(run / "history"), 0)
    for event in events:
        if isinstance(event, Stepped):
            ticks = [(before, falsified(message)) for before, message in event.live_sum_ticks()]
            event = replace(event, ticks=zlib.compress(encode(ticks)))
        history.add(event)
    report = verify_run(run, processes=1)

    assert report.verdict("P5") == "BROKEN" and Invariant.FRESH_FARMS in report.broken


def test_a_farm_whose_meter_seems_dead_reports_only_what_it_reads(tmp_path):
    fleet = flat_fleet()
    demand_kw = fleet.demand_kw.copy()
    demand_kw[0, HISTORY - 8 :] = 0.0
    fleet = dataclasses.replace(fleet, demand_kw=demand_kw)
    run = simulate(fleet, tmp_path, {}, rounds=1, replicas=1, farms_per_process=14).path
    report = verify_run(run, fleet, processes=1)
    assert report.examples == {} and report.checked[Invariant.REPORT]


def test_a_battery_that_spends_its_backup_is_caught(original, tmp_path):
    fleet = read_fleet(original.parent / "fleet")
    (feeder,) = fleet.feeders
    sites = tuple(replace(site, backup_kwh=site.battery.kwh / 2) for site in feeder.sites)
    stricter = dataclasses.replace(fleet, feeders=(replace(feeder, sites=sites),))

    assert Invariant.BACKUP in broken_on(copy_of(original, tmp_path), stricter)
    assert verify_run(original, processes=1).verdict("P8") == "kept"


def test_what_a_power_cut_takes_is_noted_and_breaks_nothing(original, tmp_path):
    run = copy_of(original, tmp_path)
    data = (run / "history/host-0").read_bytes()
    (run / "history/host-0").write_bytes(data[: len(data) * 3 // 4] + bytes(100))
    report = verify_run(run, processes=2)

    assert report.examples == {}
    assert 0 < report.checked[Invariant.SUM] < 4
    assert report.notes["sums not recomputed, for a lost history"] == 4 - report.checked[Invariant.SUM]

    (run / "history/host-1").unlink()
    assert verify_run(run, processes=2).notes["farms with no history at all"] == 4


def test_the_command_says_which_promise_is_broken_and_exits_with_1(original, tmp_path):
    clean = CliRunner().invoke(app, ["verify", str(original)])
    assert clean.exit_code == 0
    assert all(f"P{number}  kept" in clean.output for number in range(1, 8))

    falsify_round_2(run := copy_of(original, tmp_path), FORGERIES[Invariant.SUM])
    broken = CliRunner().invoke(app, ["verify", str(run)])
    assert broken.exit_code == 1
    assert "P3  BROKEN" in broken.output
    assert "round 2: out by 0.10 kW" in broken.output


def emptied(run):
    for path in *run.glob("history/host-*"), run / EVIDENCE:
        path.write_bytes(b"")


def cut_short(run):
    path = run / "history/host-0"
    events = list(read_events(path))
    path.unlink()
    history = History(str(run / "history"), 0)
    last = max(index for index, event in enumerate(events) if isinstance(event, Dispatched))
    for event in events[:last]:  # as on a full disk, where nothing is torn
        history.add(event)


def flipped(run):
    data = bytearray((run / "history/host-0").read_bytes())
    data[data.index(b"Dialled")] ^= 1
    (run / "history/host-0").write_bytes(data)


def unfinished(run):
    (run / "run.json").write_text(
        json.dumps(json.loads((run / "run.json").read_text()) | {"finished": False})
    )


def doctor(path, name, value):
    table = pq.read_table(path)
    column = pa.array([value, *table[name].to_pylist()[1:]])
    pq.write_table(table.set_column(table.column_names.index(name), name, column), path)


DAMAGE = {
    "emptied": emptied,
    "cut short": cut_short,
    "flipped": flipped,
    "unfinished": unfinished,
    "no messages": lambda run: shutil.rmtree(run / "history/large"),
    "no store": lambda run: (run / "history/store").unlink(),
    "torn store": lambda run: os.truncate(run / "history/store", 20),
    "dispatch doctored": lambda run: doctor(run / "dispatch.parquet", "battery_kw", 100.0),
    "rounds doctored": lambda run: doctor(run / "rounds.parquet", "policy_sha256", "00"),
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_no_promise_is_called_kept_on_a_record_that_is_not_whole(original, tmp_path, damage):
    DAMAGE[damage](run := copy_of(original, tmp_path))
    done = CliRunner().invoke(app, ["verify", str(run), "--processes", "1"])
    assert done.exit_code == 5 and "Gaps" in done.output
    assert not [line for line in done.output.splitlines() if line[4:].startswith("kept")]


@pytest.fixture(scope="module")
def metered(tmp_path_factory):
    return simulate(congested(), tmp_path_factory.mktemp("metered"), {}, rounds=2, replicas=1)


def no_space(*_):
    raise OSError(errno.ENOSPC, "No space left on device")


UNWRITTEN = {
    "signals": lambda event: isinstance(event, SignalSeen) and event.number % 100 >= 80,
    "what farms sent": lambda event: isinstance(event, Sent),
    "boots": lambda event: isinstance(event, Booted),
}


@pytest.mark.parametrize("what", UNWRITTEN)
def test_what_a_full_disk_kept_from_the_history_is_a_gap_and_breaks_nothing(metered, tmp_path, what):
    run = copy_of(metered.path, tmp_path)
    for host in range(2):
        events = list(read_events(path := run / f"history/host-{host}"))
        path.unlink()
        history = History(str(run / "history"), host)
        for event in events:
            with pytest.MonkeyPatch.context() as patch:
                if UNWRITTEN[what](event):
                    patch.setattr(os, "write", no_space)
                history.add(event)

    report = verify_run(run, metered.fleet, processes=1)
    assert report.examples == {}
    assert report.gaps["places at which a history file is damaged"]


def test_a_breach_is_not_hidden_by_losing_its_history(original, tmp_path):
    run = copy_of(original, tmp_path)
    doctor(run / "dispatch.parquet", "battery_kw", 5000.0)
    (run / "history/host-0").write_bytes(b"")
    assert Invariant.NO_BREACH in verify_run(run, processes=1).broken


def test_a_run_with_a_torn_list_of_operators_changes_is_refused(original, tmp_path):
    (copy_of(original, tmp_path) / "operations.json").write_text("[")
    with pytest.raises(UserError, match="damaged"):
        verify_run(tmp_path / "run")


def test_signals_with_no_record_of_any_owner_are_a_gap(monkeypatch):
    monkeypatch.setattr("lowmere.lab.checker.signals.is_signed", lambda *_: True)
    seen = SignalSeen("farm", 0.0, 0.0, 0, signal_of(Decision(0.0, 0.5, 0.0, 0.0, 0.0, 0.0, True), 7, 0.0))
    Broadcasts([], report := CheckReport()).see(seen, "feeder", "")
    assert report.verdict("P8") == "in part"


def test_a_run_with_no_evidence_is_refused(original, tmp_path):
    (copy_of(original, tmp_path) / EVIDENCE).unlink()
    with pytest.raises(UserError, match="damaged"):
        verify_run(tmp_path / "run")
