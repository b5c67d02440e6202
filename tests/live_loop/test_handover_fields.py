"""The next owner takes over the live loop's whole record. All else is listed with why that is safe.

A new attribute that is no field of a saved struct fails here until it is in NOT_SAVED.
"""

import ast
from functools import cache
from importlib import import_module
from pathlib import Path

import numpy as np
import pytest
from msgspec import msgpack

from lowmere.core import live
from lowmere.core.live.checking_meters import Answer
from lowmere.core.live.record import DrawRecord
from lowmere.core.live.regulator import Measurement
from lowmere.core.protocol.codec import decode, encode
from tests.live_loop.feeder_model import BOTH, FeederModel
from tests.live_loop.format_4 import encode_as_format_4
from tests.live_loop.test_bad_meters import after, dated_as_new
from tests.live_loop.test_gain_check import reading_low
from tests.live_loop.test_handover import FAULTS
from tests.live_loop.test_what_is_said import Overload

NOT_SAVED = {
    "The next owner gets it from the store, from its clock's judge, or from farms' stored reports": """
        CheckedSum: meter_ids
        Exporters: *
        FarmsSum: *
        FeederLoop: state responses constraints site_ids meters_branch _caps _merge_state _ranges _clock
        FeederLoop: _may_signal _timed_exports
        FeederMeters: enrolled
        ResponseTimes: *
    """,
    "It is of leases, and starts at its worst": """
        ConstraintState: leases sent
        FeederLoop: is_urgent
        GrantedCharging: *
        Ledger: *
    """,
    "It is of the last readings, and no signal is sent without new ones": """
        CheckedSum: reading flows _explained_kw
        CheckingMeters: _vouched_s
        ConstraintLog: read_s _latest _has_no_sum
        FeederLoop: _has_new_reading _known_s
        FeederMeterMonitor: arrived_s _changed_s _unusable_s _unusable_as _recent _period_s _compared_s
        FeederMeterMonitor: measured_s kw _still_s _still_kw _spans_kw _first_differences
        FeederMeters: _charging reading _usual_cap_kw
        GainCheck: _battery_kw _last _level _foot _test
        LatestSums: *
        MeterLag: _sums _meter_kw
        MeterBackfill: _asked _asked_s _answers _read_s _interval
        _Test: *
    """,
    "It only times an alarm, and the last owner's alarms stand until this one has had that time": """
        CheckingMeters: _first_asked_s _asked_s
        FarmsBeyond: *
        FeederLoop: _began_s _beyond
        FeederMeterMonitor: sound_s
    """,
    "It is kept by the meter's own program": "PastReadings: *",
}


def attributes_that_are_no_fields():
    for path in Path(live.__file__).parent.glob("*.py"):
        for kind in (each for each in ast.parse(path.read_text()).body if isinstance(each, ast.ClassDef)):
            fields = getattr(
                vars(import_module(f"{live.__name__}.{path.stem}"))[kind.name], "__struct_fields__", ()
            )
            for node in ast.walk(kind):
                is_set = isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store)
                if is_set and getattr(node.value, "id", "") == "self" and node.attr not in fields:
                    yield kind.name, node.attr


def test_every_attribute_of_the_live_loop_is_saved_or_has_a_reason_not_to_be():
    listed = set()
    for line in "\n".join(NOT_SAVED.values()).splitlines():
        kind, _, names = line.strip().partition(":")
        listed |= {(kind, name) for name in names.split()}
    assert not {each for each in attributes_that_are_no_fields() if not {each, (each[0], "*")} & listed}


def restrictions(loop, now_s):
    """What holds charging or export back, by name. 0.6.0 hands over those of OF_0_6_0."""
    meters, sums, own = loop.state.meters, loop.state.sums.values(), loop.state.constraints.values()
    gain = meters.gain_check.finding

    def beyond_kw(side):
        return [
            {name: kw for name, kw in each.checking.beyond_sum_kw(now_s, side).items() if kw} for each in sums
        ]

    return {
        "gain": gain and gain[:5],
        "delay": meters.lag.hidden_s,
        "suspects": meters.suspects,
        "heard": set(meters.monitors),
        "excesses": beyond_kw(1),
        "objected": [each.checking.objected_s for each in sums],
        "confirmed": [each.checking.confirmed for each in sums],
        "gaps": ([each.gaps for each in own], meters.backfill.metered_since_s),
        "over": [bool(each.log.over_s) for each in own],
        "means": [{at: one[:9] for at, one in each.log.means.intervals.items()} for each in own],
        "shortfalls": beyond_kw(-1),
        "unlisted": [each.unlisted for each in sums],
        "sheds": [each.sheds_in for each in own],
        "dispute": loop.state.dispute.refuted_until_s,
        "lower": {name for name, each in meters.monitors.items() if each.under > 0.5},
        "frozen": {name for name, each in meters.monitors.items() if each.left_behind_s < np.inf},
        "higher": {name for name, each in meters.monitors.items() if each.is_higher},
    }


OF_0_6_0 = "gain", "delay", "suspects", "heard", "excesses", "objected", "confirmed", "gaps", "over", "means"


def as_0_6_0_writes_it(record):
    stored = msgpack.decode((data := encode_as_format_4(record))[1:])
    del stored["state"]
    return data[:1] + msgpack.encode(stored)


def metered(fault, *later_faults):
    feeder = FeederModel()
    feeder.run(300)
    for spoil in fault, *later_faults:
        spoil(feeder)
        for turn in range(6):
            feeder.want[:] = turn % 2
            feeder.run(140)
    return feeder


def checked(kind, farms_kw, meters_kw):
    """On a branch, or alone at the head, meters only check the live sum."""
    case = Overload(kind, BOTH[: len(meters_kw)])
    for _ in range(30):
        case.tick(np.full(12, farms_kw / 12), meters_kw)
    return case


def frozen_low(feeder):
    feeder.meters["main"] = lambda kw: 800 + kw % 1


def objecting():
    case = checked("branch", 600, (600, 600))
    case.loop.read_excess(case.now_s, Answer(0.0, vouches=False), "main")
    return case


def disputed():
    case = checked("export", 600, (600,))
    case.loop.state.dispute.exports_until_s = case.loop.state.dispute.refuted_until_s = case.now_s + 30
    return case


SCENARIOS = {
    "low meters": lambda: metered(lambda feeder: reading_low(feeder, 0.85)),
    "late meters": lambda: metered(FAULTS["late"]),
    "a frozen meter falls silent": lambda: metered(frozen_low, lambda feeder: feeder.meters.pop("main")),
    "a low meter falls silent": lambda: metered(
        lambda feeder: feeder.meters.update(main=lambda kw: kw / 2), lambda feeder: feeder.meters.pop("main")
    ),
    "a high meter": lambda: metered(lambda feeder: feeder.meters.update(main=lambda kw: 9 * kw)),
    "unlisted load": lambda: checked("branch", 600, (1400, 1400)),
    "unlisted export": lambda: checked("export", 600, (1400,)),
    "an objection": objecting,
    "disputed signs": disputed,
}


@cache
def handed_over(scenario):
    """The last owner's loop, and the next one's by how its record was written, or if it had none."""
    case = SCENARIOS[scenario]()
    name = "live" if isinstance(case, FeederModel) else "loop"
    last, loops = getattr(case, name), {}
    record = DrawRecord(1, 1, 0.0, case.now_s, last.handover(case.now_s), ())
    for write in encode, encode_as_format_4, as_0_6_0_writes_it, None:
        setattr(case, name, None)
        case.change_owner()
        loops[write] = getattr(case, name)
        if write:
            loops[write].inherit(case.now_s, decode(write(record), DrawRecord).loop)
    return last, loops, case.now_s


@pytest.mark.parametrize("write", [encode, encode_as_format_4])
@pytest.mark.parametrize("scenario", SCENARIOS)
def test_the_next_owner_has_the_whole_record_of_the_last_and_owes_no_less(scenario, write):
    last, loops, now_s = handed_over(scenario)
    assert restrictions(loops[write], now_s) == restrictions(last, now_s)
    before, inherited = last.state.saved(), loops[write].state.saved()
    for old, new in zip(before.constraints.values(), inherited.constraints.values(), strict=True):
        for name in "ahead", "surely_ahead", "over_kw", "surely_over_kw":
            assert getattr(new.regulator, name) >= getattr(old.regulator, name)
            setattr(new.regulator, name, getattr(old.regulator, name))
    assert encode(inherited) == encode(before)


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_the_next_owner_has_every_restriction_that_an_owner_of_0_6_0_hands_over(scenario):
    last, loops, now_s = handed_over(scenario)
    before, inherited = restrictions(last, now_s), restrictions(loops[as_0_6_0_writes_it], now_s)
    shown = {"lower", "frozen", "higher"}.intersection(last.status(now_s).meters.values())
    assert all(inherited[name] == before[name] for name in (*OF_0_6_0, *shown))


@pytest.mark.slow
def test_each_restriction_is_set_in_some_scenario():
    unset = None
    for last, loops, now_s in map(handed_over, SCENARIOS):
        before, afresh = restrictions(last, now_s), restrictions(loops[None], now_s)
        unset = {name for name in (before if unset is None else unset) if before[name] == afresh[name]}
    assert not unset
    last_ones = (
        each for last, _, _ in map(handed_over, SCENARIOS) for each in last.state.constraints.values()
    )
    assert any(each.regulator.ahead > 0 < each.regulator.surely_ahead for each in last_ones)


def test_the_next_owner_sheds_as_much_for_export_that_only_a_checking_meter_sees():
    def shed(has_new_owner):
        case = checked("export", 600, (1400,))
        if has_new_owner:
            case.change_owner()
        case.tick(np.full(12, 50.0))  # The meter has yet to answer.
        (_, decision), *_ = case.loop.decisions(case.now_s - 10, np.ones(12, bool))
        return decision.export_cut

    assert shed(has_new_owner=True) == shed(has_new_owner=False) > 0.5


def test_export_that_only_a_revoked_meter_saw_is_forgotten():
    case = checked("export", 600, (1400,))
    case.loop.enrol(["third"])
    summed = case.loop.handover(case.now_s).state.sums[""]
    assert not summed.unlisted and not summed.checking.differences


def test_the_next_owner_allows_for_a_delay_that_is_too_short_for_an_alarm():
    feeder = after(300)
    feeder.meters |= {name: dated_as_new(5) for name in BOTH}
    for turn in range(8):
        feeder.want[:] = turn % 2
        feeder.run(95)
    allowed_s = feeder.live.state.meters.lag.allowed_s
    assert feeder.change_owner().live.state.meters.lag.allowed_s == allowed_s >= 10


def test_an_objection_and_a_confirmed_overload_bind_an_owner_whose_clock_is_behind():
    (case := objecting()).change_owner()
    checking = case.loop.state.sums["mill"].checking
    checking.confirmed, seen = (case.now_s, 100.0), Measurement(0.0, 500.0, 0.0, 200.0, 0.0, 0.0, 0.0)
    assert checking.is_doubted(case.now_s - 45)
    assert checking.judged(case.now_s - 45, seen, 1000.0).unsure_kw == -100
