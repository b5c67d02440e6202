"""Every field of the live loop is either handed to the next owner, or is listed with why that is safe.

A new field fails here until it is in one of the two tables. One that can hold charging or export back belongs
in the `Handover`, in HANDED_OVER, and in a scenario that sets it.
"""

import ast
from functools import cache
from pathlib import Path

import numpy as np
import pytest

from lowmere.core import live
from lowmere.core.live.checking_meters import Answer
from lowmere.core.protocol.codec import decode, encode
from tests.live_loop.feeder_model import BOTH, FeederModel
from tests.live_loop.test_bad_meters import after, dated_as_new
from tests.live_loop.test_gain_check import reading_low
from tests.live_loop.test_handover import FAULTS
from tests.live_loop.test_what_is_said import Overload


def same(value):
    return value


def highest(held):
    return {name: kw for name, reports in held.items() if (kw := max((kw for _, kw in reports), default=0))}


# Each with what of it must be the same under the next owner.
HANDED_OVER = {
    "CheckingMeters": {"_excesses": highest, "_shortfalls": highest, "objected_s": same, "confirmed": same},
    "CheckedSum": {"unlisted": set},
    "ConstraintState": {"sheds_in": same},
    "FeederMeterMonitor": {
        "_under": lambda part: part > 0.5,
        "_left_behind_s": lambda at_s: at_s < np.inf,
        "_is_higher": same,
    },
    "FeederMeters": {"_monitors": set, "_suspects": same},
    "GainCheck": {"finding": same, "test_in_s": same},
    "IntervalMeans": {"intervals": same},
    "MeterLag": {"_ticks": same},
    "Recall": {"metered_since_s": same, "gaps": same},
    "Regulator": {"_interval": same},
    "SignDispute": {"exports_until_s": same, "refuted_until_s": same},
    "Spell": {"_since_s": lambda at_s: at_s < np.inf},
    "UnlistedExport": {"kw": same, "lasted_s": same},
}
AT_LEAST = {"Regulator": ("_ahead", "_surely_ahead")}  # The next owner may count more.

NOT_HANDED_OVER = {
    "It holds other objects, whose own fields are listed": """
        ConstraintLog: means _over _heading_over _latest
        FeederMeters: gain_check lag
        CheckedSum: checking recall
        ConstraintState: log regulator
        FeederLoop: state _leases responses
        LoopState: *
        Regulator: _cuts _discharges
    """,
    "The next owner gets it from the store, from its clock's judge, or from farms' stored reports": """
        Exporters: *
        FeederLoop: constraints site_ids meters_branch _caps _merge_state _ranges _clock
        FarmsSum: *
        FeederMeters: enrolled
        ResponseTimes: *
    """,
    "The next owner asks the meters for it again": "ConstraintLog: _recalled",
    "It starts at its worst": """
        GrantedCharging: *
        Leases: *
        Ledger: *
    """,
    "It is of the last readings or the last signal, and no signal is sent without new readings": """
        CheckingMeters: _answers
        CheckedSum: reading flows
        ConstraintLog: _has_no_sum
        FeederLoop: is_urgent _has_new_reading _ticked_s
        FeederMeterMonitor: arrived_s _changed_s _unusable_s _unusable_as _recent _period_s _compared_s
        FeederMeterMonitor: measured_s kw
        FeederMeters: _charging reading arrived_s
        GainCheck: _battery_kw _last _level
        IntervalMeans: _last_s _last _last_cap_kw
        LatestSums: *
        MeterLag: _sums _meter_kw _scored_tick
        Recall: _asked _asked_s _answers _read_s _interval
        Regulator: _over_kw _surely_over_kw _decided_s
        Spell: read_s
    """,
    "It only hastens the answer to a measured excess. Farms keep their last cut and discharge meanwhile": """
        Regulator: _stopped_s _eased_s _is_discharging
        _Escalation: *
    """,
    "It is evidence, and what it has led to is handed over": """
        CheckingMeters: _missed
        FeederMeterMonitor: _still_s _still_kw _spans_kw
        GainCheck: _probes _drift _drift_ticks _test _tested_s
        MeterLag: _scores
        SignDispute: _least_gap_kw _tried_at_kw
        UnlistedExport: _unshown
        _Test: *
    """,
    "It only times an alarm, and the last owner's alarms stand until this one has had that time": """
        CheckingMeters: _excess_spells_s _first_asked_s _asked_s
        FarmsBeyond: *
        FeederLoop: _began_s
        FeederMeters: _sound_s
    """,
    "It is kept by the meter's own program": "PastReadings: *",
}


def fields_in_the_source():
    for path in Path(live.__file__).parent.rglob("*.py"):
        for kind in (each for each in ast.parse(path.read_text()).body if isinstance(each, ast.ClassDef)):
            for node in ast.walk(kind):
                is_set = isinstance(node, ast.Attribute) and isinstance(node.ctx, ast.Store)
                if is_set and getattr(node.value, "id", "") == "self":
                    yield kind.name, node.attr


def test_every_field_of_the_live_loop_is_handed_over_or_has_a_reason_not_to_be():
    listed = {(kind, name) for table in (HANDED_OVER, AT_LEAST) for kind in table for name in table[kind]}
    for line in "\n".join(NOT_HANDED_OVER.values()).splitlines():
        kind, _, names = line.strip().partition(":")
        listed |= {(kind, name) for name in names.split()}
    assert not {each for each in fields_in_the_source() if not {each, (each[0], "*")} & listed}


def restrictions(value, path=""):
    """The handed fields of a loop and of all that it holds, by their class, name and path."""
    found, kind = {}, type(value).__name__
    if isinstance(value, dict):
        for key, each in value.items():
            found |= restrictions(each, f"{path}[{key}]") if isinstance(key, str) else {}
    elif type(value).__module__.startswith(live.__name__) and hasattr(value, "__dict__"):
        for name, each in vars(value).items():
            if part := HANDED_OVER.get(kind, {}).get(name, name in AT_LEAST.get(kind, ()) and same):
                found[kind, name, path] = part(each)
            found |= restrictions(each, f"{path}.{name}")
    return found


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
def before_after_and_afresh(scenario):
    """The restrictions of the last owner, of the next, and of one that inherits nothing."""
    case = SCENARIOS[scenario]()
    name = "live" if isinstance(case, FeederModel) else "loop"
    last = getattr(case, name)
    handover, found = last.handover(case.now_s), [restrictions(last)]
    for inherits in True, False:
        setattr(case, name, None)
        case.change_owner()
        if inherits:
            getattr(case, name).inherit(case.now_s, decode(encode(handover), type(handover)))
        found.append(restrictions(getattr(case, name)))
    return found


@pytest.mark.parametrize("scenario", SCENARIOS)
def test_the_next_owner_has_every_restriction_of_the_last(scenario):
    before, inherited, _ = before_after_and_afresh(scenario)
    for field, value in before.items():
        is_kept = (
            inherited[field] >= value if field[1] in AT_LEAST.get(field[0], ()) else inherited[field] == value
        )
        assert is_kept, field


@pytest.mark.slow
def test_each_handed_field_is_set_in_some_scenario():
    unset = {(kind, name) for table in (HANDED_OVER, AT_LEAST) for kind in table for name in table[kind]}
    for scenario in SCENARIOS:
        before, _, afresh = before_after_and_afresh(scenario)
        unset -= {field[:2] for field, value in before.items() if value and value != afresh.get(field)}
    assert not unset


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
    handover = case.loop.handover(case.now_s)
    assert not handover.export.unlisted and not handover.findings["import"].shortfalls


def test_the_next_owner_allows_for_a_delay_that_is_too_short_for_an_alarm():
    feeder = after(300)
    feeder.meters |= {name: dated_as_new(5) for name in BOTH}
    for turn in range(8):
        feeder.want[:] = turn % 2
        feeder.run(95)
    allowed_s = feeder.live.state.meters.lag.allowed_s
    assert feeder.change_owner().live.state.meters.lag.allowed_s == allowed_s >= 10
