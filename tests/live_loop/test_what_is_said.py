"""Seeded checks that what the loop says of a cap is true, is of use, and is alike for every kind of cap."""

import numpy as np
import pytest

from lowmere.alarms import AlarmKind
from lowmere.core.grid.site import Battery, Branch, Feeder, Site
from lowmere.core.live.checking_meters import Answer
from lowmere.core.live.constraint_log import overload_alarm
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.interface import CapsInForce
from lowmere.core.protocol.meter_messages import Compare, answer_to
from lowmere.core.protocol.settings import outlook_at
from lowmere.core.secagg.live.values import PlainSum
from tests.live_loop.feeder_model import BOTH, CAP_KW, FIRST, FeederModel
from tests.live_loop.test_random_faults import SOURCES, STATES, play, uneven_feeder

SEEDS = range(8)
ALL_FAULTS = [*STATES, "want", "want", "outcome", "owner", "cap", "surge"]
OLDEST_REPORT_S = 35  # A late farm's report is carried for two ticks, and a sum is shown for one more.
METERS_OWN_ERROR = 0.015  # of one reading: five times the model's noise


def true_means_kw(feeder):
    return dict(
        enumerate(np.reshape(feeder.draws_kw[: len(feeder.draws_kw) // 900 * 900], (-1, 900)).mean(1), FIRST)
    )


def watched(feeder):
    """Collects the import cap's status after each `run`, with the true draws that its reading may be of."""
    seen, run = [], feeder.run

    def watching(seconds):
        draws = run(seconds)
        if feeder.has_owner:
            seen.append((feeder.status.constraints[0], feeder.draws_kw[-OLDEST_REPORT_S:]))
        return draws

    feeder.run = watching
    return seen


@SOURCES
@pytest.mark.parametrize("seed", SEEDS)
def test_through_faults_the_truth_is_within_the_bounds_of_every_reading_and_quarter_hour(meters, seed):
    feeder = uneven_feeder(seed, meters, 1)
    if meters:
        gain = [1.0, 0.4, 0.97, 1.3][seed % 4]
        feeder.meters["main"] = lambda kw: gain * kw
    else:
        feeder.added_kw[feeder.import_kw.argmax()] = [0.0, -1e6, 20.0, -20.0][seed % 4]
    feeder.sum_noise, seen = 0.015 if seed >= 4 else 0.005, watched(feeder)
    play(feeder, ALL_FAULTS)
    readings = [(status, true_kw) for status, true_kw in seen if status.kw is not None]
    assert len(readings) > len(seen) / 4
    for status, true_kw in readings:
        error_kw = METERS_OWN_ERROR * max(true_kw) * bool(meters)
        assert status.least_kw - error_kw <= max(true_kw) and min(true_kw) <= status.most_kw + error_kw
    for interval, true_kw in true_means_kw(feeder).items():
        if measured := feeder.live.intervals.get(interval):
            assert measured.bounds.least <= true_kw <= measured.bounds.most


@SOURCES
@pytest.mark.slow
@pytest.mark.parametrize("seed", range(2))
def test_a_day_of_charging_up_to_the_cap_with_no_fault_has_no_alarm_and_is_proved_to_be_under_it(
    meters, seed
):
    feeder, verdicts, kinds = uneven_feeder(seed, meters, 1), [], set()
    if seed:  # as on a small feeder, with cheap meters
        feeder.sum_noise, feeder.noise = 0.015, 0.01
    seen, run = watched(feeder), feeder.run

    def judging_each_hour(seconds):
        draws = run(seconds)
        if feeder.now_s % 3600 == 20:
            now = int(feeder.now_s // 900)
            verdicts.extend(feeder.live.intervals[each].verdict for each in range(max(now - 4, FIRST), now))
            kinds.update(alarm.kind for alarm in feeder.live.measured(now).alarms)
        return draws

    feeder.run = judging_each_hour
    play(feeder, ["want", "outcome", "surge"], 24 * 3600 + 20)
    assert len(verdicts) == 96
    assert meters or np.mean([status.verdict == "under" for status, _ in seen]) >= 0.95
    assert verdicts.count("under") >= 0.95 * len(verdicts)
    assert not kinds | feeder.told and not any(overload_alarm(status) for status, _ in seen)
    assert np.mean([status.binds for status, _ in seen]) > 0.2, "a feeder that is never full proves nothing"


class Overload:
    """Twelve farms under one cap of 1,000 kW: their feeder's, their branch's, or mirrored as export."""

    def __init__(self, kind, meters=(), uninstalled_kw=0.0):
        branch_id, self.sign = "mill" * (kind == "branch"), -1 if kind == "export" else 1
        sites = [
            Site(f"{n:02}", 1.0, Battery(0, 0, 1, 0), 150.0, 150.0, branch_id=branch_id) for n in range(12)
        ]
        sites += [
            Site("u", 1.0, Battery(0, 0, 1, 0), *[uninstalled_kw] * 2, installed=False, branch_id=branch_id)
        ]
        caps = {"branch": {"branches": (Branch("mill", CAP_KW),)}, "export": {"export_cap_kw": CAP_KW}}
        cap_kw = 9 * CAP_KW if branch_id else CAP_KW
        self.feeder = Feeder("f", cap_kw, tuple(sites), bool(meters), losses=0.0, **caps.get(kind, {}))
        self.kind, self.meters, self.now_s, self.loop = (
            kind,
            dict.fromkeys(meters, branch_id),
            FIRST * 900.0,
            None,
        )
        self.change_owner()

    def change_owner(self):
        last, self.loop = self.loop, FeederLoop()
        self.loop.follow(CapsInForce(self.feeder, outlook_at(FIRST, self.feeder.cap_kw, (), ())))
        self.loop.enrol(self.meters)
        self.sum = PlainSum(self.loop.ranges, 0.0, np.random.default_rng(0))
        if last:
            self.loop.inherit(self.now_s, last.handover(self.now_s))

    def tick(self, farms_kw, meters_kw=()):
        """The constraint's status after one reading. No signal is sent unless meters check the sum."""
        loop, now_s, readings = self.loop, self.now_s, dict(zip(self.meters, meters_kw, strict=False))
        if loop.is_metered:
            for meter_id, kw in readings.items():
                loop.read(now_s, meter_id, now_s, self.sign * kw + now_s % 30 / 1e3)
        elif summed := self.sum.tick(int(now_s // 10), now_s, self.sign * farms_kw, np.full(12, 0.5)):
            loop.read_sum(now_s, summed)
            if readings:
                loop.decisions(now_s, np.ones(12, bool))
            for question, total_kw in loop.questions(now_s, summed):
                for meter_id, kw in readings.items():
                    compare = Compare(*question)
                    loop.read_excess(
                        now_s, compare.meaning_of(answer_to(compare, self.sign * kw), total_kw), meter_id
                    )
        (status,) = (each for each in loop.status(now_s).constraints if each.kind == self.kind)
        self.now_s += 10
        return status

    def quarter_hour(self, name):
        """The first one's verdict, and how many breaches a round would record."""
        alarms = [each for each in self.loop.measured(FIRST + 1).alarms if "breached" in each.text]
        return self.loop.handover(self.now_s).state.intervals[name][FIRST].verdict, len(alarms)


KINDS = "import", "branch", "export"


@pytest.mark.parametrize("seed", SEEDS)
def test_the_same_overload_gets_the_same_alarms_and_verdicts_on_a_feeder_on_a_branch_and_as_export(seed):
    told = []
    for kind in KINDS:
        case, rng, said = Overload(kind), np.random.default_rng(seed), []
        level, new_owner_at = (0.6, 1.1, 1.25, 1.7)[seed % 4], rng.integers(90)
        for tick in range(92):
            farms_kw = level * CAP_KW / 12 * rng.uniform(0.97, 1.03, 12)
            farms_kw[: 2 * (seed >= 4 and 20 < tick < 45)] = np.nan
            if tick == new_owner_at:
                case.change_owner()
            status = case.tick(farms_kw)
            said.append((status.verdict, status.over_cap_s, bool(overload_alarm(status))))
        told.append((said, case.quarter_hour(status.name)))
        assert said[-1][2] == told[-1][1][1] == (level > 1)
    assert told[0] == told[1] == told[2]


@pytest.mark.parametrize("kind", ["import", "export"])
@pytest.mark.parametrize(
    ("meters_kw", "verdict"),
    [
        ((900, 910), "under"),
        ((1006, 994), "may_be_over"),
        ((2100, 840), "may_be_over"),
        ((1100, 1110), "over"),
        ((1100,), "over"),
    ],
)
def test_every_fresh_meter_counts_in_the_verdict_whichever_is_steered_by(kind, meters_kw, verdict):
    case = Overload(kind, BOTH)
    *_, status = (case.tick(None, meters_kw) for _ in range(92))
    assert status.verdict == case.quarter_hour(kind)[0] == verdict


@pytest.mark.parametrize(("kind", "meters"), [("import", 1), ("export", 1), ("branch", 1), ("branch", 2)])
@pytest.mark.parametrize("meter_kw", [900, 1150])
def test_meters_that_only_check_the_sum_raise_the_alarm_for_load_that_is_in_its_reserves(
    kind, meters, meter_kw
):
    case = Overload(kind, BOTH[:meters], uninstalled_kw=600.0)
    *_, status = (case.tick(np.full(12, 50.0), [meter_kw] * meters) for _ in range(5))
    assert bool(overload_alarm(status)) == (meter_kw > CAP_KW)
    assert (status.verdict == "over") == (meter_kw > CAP_KW and meters == 2)


def test_farms_that_are_cut_off_while_they_import_make_no_certain_breach_of_the_export_cap():
    case = Overload("export")
    *_, status = (case.tick(np.r_[np.full(4, np.nan), np.full(8, 150.0)]) for _ in range(92))
    assert status.verdict == case.quarter_hour("export")[0] == "may_be_over" and "absent" in status.doubt


def test_meters_that_are_found_to_read_low_clear_no_breach():
    feeder = FeederModel()
    feeder.meters = dict.fromkeys(BOTH, lambda kw: 0.75 * kw)
    feeder.run(900)
    feeder.set_load(1150.0)
    feeder.is_stalled[:] = True
    feeder.run(910)
    assert feeder.live.intervals[FIRST + 1].bounds.most > CAP_KW and overload_alarm(
        feeder.status.constraints[0]
    )
    assert AlarmKind.CAP_BREACHED in {alarm.kind for alarm in feeder.live.measured(FIRST + 2).alarms}


def test_an_export_cap_holds_no_farm_back_while_the_feeder_imports():
    case = Overload("export", uninstalled_kw=900.0)
    case.tick(np.full(12, -5.0))
    case.loop.decisions(case.now_s, np.ones(12, bool))
    assert not case.loop.status(case.now_s).constraints[-1].binds


def test_no_load_changes_the_floor_that_hides_a_large_farm():
    feeder = FeederModel(500.0, 0.0, 0.0, meters=())
    feeder.import_kw[0], feeder.is_stalled[:], floors_kw = 400.0, True, set()
    feeder.change_owner()
    for load_kw, seconds in (500.0, 60), (900.0, 4000), (1200.0, 300), (500.0, 3700):
        feeder.set_load(load_kw)
        feeder.run(seconds)
        floors_kw.add(feeder.live.ranges.low_kw[0])
    assert len(floors_kw) == 1 and min(floors_kw) > 200


def test_no_step_in_the_sum_shows_a_large_farms_draw():
    steps_kw = []
    for large_farms_kw in 40.0, 150.0:
        feeder = FeederModel(500.0, 0.0, 0.0, meters=())
        feeder.import_kw[0], feeder.load_kw[0], feeder.is_stalled[:] = 400.0, large_farms_kw, True
        feeder.change_owner().run(61)
        before_kw = feeder.status.draw_kw
        feeder.set_cap(300.0)
        feeder.run(60)
        steps_kw.append(feeder.status.draw_kw - before_kw)
    assert steps_kw[0] == pytest.approx(steps_kw[1], abs=50)


def test_farms_whose_meters_seem_dead_are_reserved_for_and_add_nothing_to_the_draw():
    case, is_dead = Overload("import"), np.arange(12) < 2
    case.loop.read_sum(case.now_s, case.sum.tick(0, case.now_s, 80.0 * ~is_dead, is_doubted=is_dead))
    (status,) = case.loop.status(case.now_s).constraints
    assert status.kw == pytest.approx(800, abs=15) and status.most_kw > 800 + 300 + 2 * 150 - 15


@pytest.mark.parametrize("calm_ticks", [0, 3])
def test_the_last_report_of_a_farm_that_lost_its_supply_raises_no_alarm(calm_ticks):
    case = Overload("import")
    ticks = [np.r_[150.0, np.full(11, 60.0)]] + [
        np.r_[np.nan, np.full(11, kw)] for kw in [60.0] * calm_ticks + [84.0] * 12
    ]
    assert not any(overload_alarm(case.tick(farms_kw)) for farms_kw in ticks)


@pytest.mark.parametrize(("over_ticks", "alarms"), [(72, 1), (6, 0)])
def test_a_quarter_hour_in_which_checking_meters_were_long_over_the_cap_is_an_alarm(over_ticks, alarms):
    case = Overload("branch", BOTH, uninstalled_kw=600.0)
    for tick in range(92):
        case.tick(np.full(12, 50.0), [1190 if tick < over_ticks else 620] * 2)
    assert case.quarter_hour("branch mill") == ("may_be_over", alarms)


def test_an_answer_about_a_lower_cap_says_nothing_of_the_one_in_force():
    case = Overload("branch", BOTH)
    for meter_id in BOTH:
        case.loop.read_excess(case.now_s, Answer(0.0, None, 1, 500.0), meter_id)
    assert case.tick(np.full(12, 50.0)).verdict == "under"


@pytest.mark.parametrize("seed", range(4))
def test_the_noise_of_a_small_feeders_sum_clears_no_quarter_hour_beside_a_farm_that_hides_all_it_can(seed):
    feeder = FeederModel(500.0, 100.0, meters=(), seed=seed)
    feeder.sum_noise, feeder.hides[0], feeder.load_kw[0] = 0.015, True, feeder.import_kw[0]
    feeder.run(2 * 3600 - 880)
    for interval, true_kw in true_means_kw(feeder).items():
        assert true_kw <= feeder.live.intervals[interval].bounds.most <= CAP_KW


def test_a_checking_meter_that_long_reads_more_than_the_sum_and_its_reserves_is_named():
    case = Overload("branch", BOTH)
    for _ in range(9):
        case.tick(np.full(12, 30.0), [360, 720])
    (alarm,) = case.loop.status(case.now_s).alarms
    assert alarm.kind == AlarmKind.METERS_DIFFER and "meter second" in alarm.text


@pytest.mark.parametrize("seed", range(3))
def test_the_loops_own_cuts_on_ten_large_batteries_leave_no_quarter_hour_in_doubt(seed):
    feeder = FeederModel(280.0, 0.0, 900.0, meters=(), farms=10, seed=seed)
    feeder.sum_noise = 0.015
    feeder.decide(sold_kw=100.0)
    feeder.run(3620)
    assert {feeder.live.intervals[FIRST + each].verdict for each in range(4)} == {"under"}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("sold_kw", [100.0, 450.0])
@pytest.mark.parametrize("hides", [False, True])
def test_a_full_feeder_of_ten_farms_with_no_meter_is_truly_said_to_be_under_its_cap(hides, sold_kw, seed):
    feeder = FeederModel(280.0, 0.0, 900.0, meters=(), farms=10, seed=seed)
    feeder.sum_noise, verdicts = 0.015, []
    if hides:
        feeder.hides[0], feeder.load_kw[0] = True, feeder.import_kw[0]
    feeder.decide(sold_kw=sold_kw)
    for _ in range(180):
        feeder.run(10)
        (status,) = feeder.status.constraints
        verdicts.append(status.verdict)
        if status.mean_s:
            # The bound is at four standard deviations, which the noise passes in one mean of 30,000.
            noises_kw = feeder.sum_noises_kw[-int(status.mean_s) // 10 :]
            freak_kw = max(-np.mean(noises_kw) - 4 * 15.0 / np.sqrt(len(noises_kw)), 0.0)
            true_kw = np.mean(feeder.draws_kw[-int(status.mean_s) :: 10])
            assert true_kw - freak_kw <= status.mean_most_kw <= CAP_KW
    assert np.std(feeder.sum_noises_kw) == pytest.approx(15, rel=0.3)
    assert verdicts.count("under") >= 0.95 * len(verdicts) and np.mean(feeder.charged_kw) > 400


@pytest.mark.parametrize(("rise_kw", "ticks"), [(50, 12), (90, 3), (150, 1)])
def test_an_earlier_calm_does_not_hide_that_the_reserves_no_longer_fit(rise_kw, ticks):
    """The guard is 300 kW, so 680 kW fit."""
    case = Overload("import")
    case.sum.noise_kw = 15.0
    *_, calm = (case.tick(np.full(12, 50.0)) for _ in range(80))
    said = [case.tick(np.full(12, (680 + rise_kw) / 12)).verdict for _ in range(30)]
    assert calm.verdict == "under" and set(said[ticks - 1 :]) == {"may_be_over"}
