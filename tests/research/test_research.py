"""`lowmere.research`, as a researcher uses it."""

import runpy
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere import research
from lowmere.learning.update import LocalUpdate

EXAMPLES = Path(__file__).parents[2] / "examples/research"
FLEET = research.generate_fleet(sites=16, days=8)


@pytest.fixture(scope="module")
def result():
    return research.study(FLEET, rounds=4, meters=True, processes=1)


def test_the_tables_agree_with_each_other_and_the_score(result):
    feeder = result.feeders.set_index("time")
    assert np.allclose(feeder.draw_kw - feeder.load_kw, result.battery_kw.sum(axis=1))
    assert result.weights.shape == (4, 16) and result.battery_kw.any(axis=None)
    assert result.score.saving == pytest.approx(result.farms.saving.sum())
    assert result.score.peak_over_cap == pytest.approx((feeder.draw_kw / feeder.cap_kw).max())
    assert list(result.parameters["round"]) == list(result.rounds.version) == [1, 2, 3, 4]
    assert (result.weights.sum(axis=1) <= 1 + 1e-6).all() and result.weights.notna().all(axis=None)


def test_a_kept_run_on_more_processes_is_the_same(result, tmp_path):
    kept = research.study(FLEET, rounds=4, meters=True, processes=2, out=tmp_path)
    assert research.read_run(tmp_path, kept.fleet).battery_kw.equals(result.battery_kw)


def test_a_rule_and_a_model_that_cannot_be_pickled_are_used_and_leave_nothing_behind(result):
    class NoClaim(research.ScenarioPlanner):
        def claim(self, parameters, site, week):
            return np.zeros(96)

    rule = research.make_rule("frozen", aggregate=lambda parameters, steps, weights: parameters + 0.01)
    ruled = research.study(FLEET, rule, rounds=2, processes=1)
    assert np.allclose(ruled.parameters[list(research.PARAMETERS)], [[0.01], [0.02]])
    options = {"rounds": 4, "meters": True, "processes": 2}
    assert not research.study(FLEET, model=NoClaim(), **options).battery_kw.equals(result.battery_kw)
    assert research.study(FLEET, **options).battery_kw.equals(result.battery_kw)


def test_an_error_in_a_model_reaches_the_caller_from_another_process():
    class Broken(research.ScenarioPlanner):
        def claim(self, parameters, site, week):
            raise ZeroDivisionError("in my model")

    with pytest.raises(RuntimeError, match="ZeroDivisionError: in my model"):
        research.study(FLEET, model=Broken(), rounds=1, processes=2)


@pytest.mark.parametrize("count", [2, 48, research.MOST_PARAMETERS])
def test_a_model_learns_any_number_of_parameters_up_to_the_limit(count):
    step, seen = np.linspace(-0.1, 0.1, count), []

    class Sized(research.ScenarioPlanner):
        parameter_names = tuple(f"w{number}" for number in range(count))

        def plan(self, parameters, situation, inputs, steps):
            seen.append(parameters)
            return super().plan(np.zeros(6), situation, inputs, steps)

        def pace(self, parameters):
            return 1.0

        def train(self, parameters, yesterday, rng):
            return LocalUpdate(step.astype("<f4").tobytes(), 0.0, 0.0, b"")

    result = research.study(FLEET, "fedavg", model=Sized(), rounds=2, processes=1)
    first, second = result.parameters[list(Sized.parameter_names)].to_numpy()
    trained = (result.farms.battery_kwh > 0).mean()  # The others send a step of zeros.
    assert np.allclose([first, second], [trained * step, 2 * trained * step], atol=1e-6)
    assert (seen[-1] == second).all() and list(result.forecaster["round"]) == [1, 2]


@pytest.mark.parametrize("names", [(), ("a", "a"), [*map(str, range(research.MOST_PARAMETERS + 1))], 48])
def test_a_model_with_too_many_parameters_or_unusable_names_is_refused(names):
    model = type("Named", (research.ScenarioPlanner,), {"parameter_names": names})()
    with pytest.raises(research.UserError, match="`parameter_names`"):
        research.study(FLEET, model=model)


def returning(method, change):
    """The model that ships, with one method's result changed."""

    def changed(self, *arguments):
        return change(getattr(research.ScenarioPlanner, method)(self, *arguments))

    return type("Changed", (research.ScenarioPlanner,), {method: changed})()


@pytest.mark.slow
@pytest.mark.parametrize("processes", [1, 2])
@pytest.mark.parametrize(
    ("method", "change", "message"),
    [
        ("train", lambda update: replace(update, step=bytes(4 * 48)), "48 values: the step must hold 6"),
        ("train", lambda update: replace(update, reward=np.nan), "must be finite"),
        ("train", lambda update: np.zeros(6), "expected LocalUpdate"),
        ("plan", lambda plan: np.zeros(96), "returned the type ndarray; expected Plan"),
        ("plan", lambda plan: plan._replace(values=plan.values[:, :8]), r"expected \(any, 64\)"),
        ("plan", lambda plan: plan._replace(values=plan.values * np.nan), "NaN"),
        ("plan", lambda plan: plan._replace(inputs=plan.inputs._replace(import_price=[0.1])), "import_price"),
        ("pace", lambda pace: None, "expected numbers"),
        ("claim", lambda claim: claim[:24], r"the shape \(24,\); expected \(96,\)"),
    ],
)
def test_a_model_that_returns_the_wrong_thing_is_named(method, change, message, processes):
    with pytest.raises(research.UserError, match=f"the model's `{method}`.*{message}"):
        research.study(FLEET, model=returning(method, change), rounds=3, processes=processes)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("part", "function", "message"),
    [
        ("aggregate", lambda parameters, steps, weights: parameters * np.nan, "NaN"),
        ("aggregate", lambda parameters, steps, weights: np.zeros(48), r"expected \(6,\)"),
        ("weights", lambda rewards, violations: rewards * np.nan, "NaN"),
        ("weights", lambda rewards, violations: 0 * rewards - 0.01, "a lowest of -0.01"),
        ("weights", lambda rewards, violations: 0 * rewards + 1.5 / len(rewards), "a sum of 1.5"),
        ("gains", lambda rewards, violations: None, "expected numbers"),
        ("optimiser", lambda step, state: step, "a step, and a dictionary"),
        ("optimiser", lambda step, state: (step, {"mean": step * np.nan}), "NaN"),
        ("propose", lambda points: points * np.nan, "NaN"),
        ("price", lambda prices, overload: prices * np.nan, "NaN"),
    ],
)
def test_a_rule_that_returns_the_wrong_thing_is_named(part, function, message):
    with pytest.raises(research.UserError, match=f"the rule's `{part}`.*{message}"):
        research.study(FLEET, research.make_rule(**{part: function}), rounds=3, processes=1)


@pytest.mark.slow
def test_a_rule_from_another_package_is_checked_too(tmp_path, monkeypatch):
    made = "research.make_rule(weights=lambda rewards, violations: 0 * rewards + 1)"
    (tmp_path / "heavy_rules.py").write_text(f"from lowmere import research\nHEAVY = {made}\n")
    (package := tmp_path / "heavy_rules-1.dist-info").mkdir()
    (package / "METADATA").write_text("Name: heavy-rules\nVersion: 1\n")
    (package / "entry_points.txt").write_text("[lowmere.rules]\nheavy = heavy_rules:HEAVY\n")
    monkeypatch.syspath_prepend(tmp_path)
    with pytest.raises(research.UserError, match=r"the rule's `weights`.*a sum of at most 1"):
        research.study(FLEET, "heavy", rounds=3, processes=1)


@pytest.mark.slow
def test_a_rule_may_return_a_list_for_an_array():
    rule = research.make_rule(gains=lambda rewards, violations: [1.0] * len(rewards))
    as_array = research.make_rule(gains=lambda rewards, violations: np.ones(len(rewards)))
    found, expected = (research.study(FLEET, each, rounds=3, processes=1) for each in (rule, as_array))
    assert found.score == expected.score


def test_compare_gives_a_row_for_each_combination():
    table = research.compare(FLEET, ["default", "frozen"], seeds=[0, 1], rounds=1, processes=1)
    assert table[["rule", "seed"]].to_numpy().tolist() == [
        [r, s] for r in ("default", "frozen") for s in (0, 1)
    ]


@pytest.mark.parametrize(
    ("call", "message"),
    [
        (lambda: research.generate_fleet(10, days=7), "days is 7; expected a whole number, 8 or more"),
        (lambda: research.study("folder"), "expected one from read_fleet"),
        (lambda: research.study(FLEET, "best"), "no merge rule is called 'best'"),
        (lambda: research.study(FLEET, rounds=25), "the traces end after 24"),
        (lambda: research.study(FLEET, model=research.ScenarioPlanner), "expected an instance"),
        (lambda: research.study(FLEET, faults={"sites": {"late": 2}}), "the faults, at sites.late"),
        (lambda: research.make_rule(average=min), "no part called 'average'"),
        (lambda: research.compare(FLEET, "default"), "rules must be a list"),
    ],
)
def test_bad_input_is_named(call, message):
    with pytest.raises(research.UserError, match=message):
        call()


@pytest.mark.slow
@pytest.mark.parametrize("name", ["first_study", "own_rule", "own_model"])
def test_the_example_runs(name, capsys):
    runpy.run_path(str(EXAMPLES / f"{name}.py"))
    assert "of_optimum" in capsys.readouterr().out
