"""Studies from Python: make a fleet, run it under your own merge rule or model, and get tables back.

    from lowmere import research

    result = research.study(research.generate_fleet(sites=30, days=9))
    print(result.score, result.farms)

It needs the `research` extra. Bad input raises `UserError`. docs/how-to/research.md is the guide.
"""

import contextlib
import inspect
import os
import tempfile
import warnings
from collections.abc import Callable, Iterable, Mapping
from itertools import product
from numbers import Integral, Real
from pathlib import Path
from typing import Any, TypeVar

import pandas as pd

from lowmere.errors import UserError
from lowmere.lab.fleet import folder as fleet_folder
from lowmere.lab.fleet import synthetic
from lowmere.lab.fleet.faults import NO_FAULTS, read_faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.report import sizes
from lowmere.lab.report.result import Result, Totals
from lowmere.lab.report.sizes_output import MOST_OF_A_YEAR_DAYS, coverage, write_sizes
from lowmere.lab.report.with_meters import with_meters
from lowmere.lab.study.checked_parts import parameter_names
from lowmere.lab.study.study import Study, StudyOptions
from lowmere.learning.interface import Model, Situation
from lowmere.learning.model import ScenarioPlanner
from lowmere.learning.rules import Rule, rule_named, rule_names
from lowmere.learning.strategies.strategy import Strategy
from lowmere.learning.update import MOST_PARAMETERS, PARAMETERS
from lowmere.runtime.files import writing

__all__ = [
    "MOST_PARAMETERS",
    "PARAMETERS",
    "Fleet",
    "Model",
    "Result",
    "Rule",
    "ScenarioPlanner",
    "Situation",
    "Strategy",
    "Totals",
    "UserError",
    "compare",
    "generate_fleet",
    "make_rule",
    "read_fleet",
    "read_run",
    "rule_names",
    "size",
    "study",
    "write_fleet",
]

T = TypeVar("T")


def generate_fleet(
    sites: int = 900,
    days: int = 21,
    *,
    feeders: int = 1,
    seed: int = 0,
    market: bool = False,
    drift: bool = False,
    spiky: bool = False,
) -> Fleet:
    """A synthetic fleet of dairy farms, the same as `lowmere fleet` writes.

    Args:
        sites: Farms in all. Each adds 50 kW of cap. A feeder needs 8 to publish anything.
        days: Days of traces. The first 7 are history, and each later hour is a round.
        feeders: How many feeders, of uneven sizes.
        seed: The same seed gives the same fleet.
        market: Day-ahead prices, in place of a cheap window at night.
        drift: Load grows, and moves later in the day.
        spiky: Load switches on and off, and follows the weather.
    """
    sites, days = _whole("sites", sites, 1), _whole("days", days, synthetic.HISTORY_DAYS + 1)
    feeders, seed = _whole("feeders", feeders, 1), _whole("seed", seed, 0)
    if feeders > sites:
        raise UserError(f"feeders is {feeders}; expected no more than the {sites} sites")
    made = synthetic.generate(sites, feeders, days, seed, market=market, drift=drift, spiky=spiky)
    return fleet_folder.with_connections(made)


def read_fleet(folder: Path | str) -> Fleet:
    """The fleet in a folder. A likely mistake in it gives a warning."""
    fleet = fleet_folder.read_fleet(_path("folder", folder))
    for warning in fleet_folder.review_fleet(fleet, Path(folder)).conclude(insist=True):
        warnings.warn(warning, stacklevel=2)
    return fleet


def write_fleet(fleet: Fleet, path: Path | str) -> None:
    """Writes a fleet folder, over any that is there."""
    with writing(folder := _path("path", path)):
        fleet_folder.write_fleet(_fleet(fleet), folder)


def make_rule(base: str | Rule = "default", **parts: Any) -> Rule:
    """The `base` rule, with some of its parts replaced. Those are the fields of `Rule` and of `Strategy`."""
    rule, known = _rule(base), (*Rule._fields, *Strategy._fields)
    if unknown := parts.keys() - known:
        raise UserError(f"a rule has no part called {min(unknown)!r}; its parts are {', '.join(known)}")
    for name, part in parts.items():
        kind: Any = {"strategy": Strategy, "forecaster": Strategy, "penalty": Real}.get(name, Callable)
        is_optional = (Rule._field_defaults | Strategy._field_defaults).get(name, ...) is None
        if not (isinstance(part, kind) or (is_optional and part is None)):
            raise UserError(f"{name} is {part!r}; expected a {kind.__name__}")
    of_strategy = {name: parts.pop(name) for name in Strategy._fields if name in parts}
    rule = rule._replace(**parts)
    return rule._replace(strategy=rule.strategy._replace(**of_strategy))


def study(
    fleet: Fleet,
    rule: str | Rule = "default",
    *,
    model: Model | None = None,
    rounds: int | None = None,
    seed: int = 0,
    faults: Path | str | Mapping[str, object] | None = None,
    meters: bool | None = None,
    check: bool = True,
    processes: int | None = None,
    out: Path | str | None = None,
    on_round: Callable[[int], None] = lambda round: None,
) -> Result:
    """Runs the real farm and coordinator code on a fleet, with no network, as `lowmere study` does.

    Args:
        fleet: From `generate_fleet` or `read_fleet`.
        rule: One of `rule_names()`, or a rule from `make_rule`.
        model: Your own `Model`. Each farm gets a deep copy.
        rounds: Hours to run. The default is all that the traces hold.
        seed: For the farms' own randomness. The same inputs and seed give the same result.
        faults: A faults file, or a dictionary of the same form. It warns of any that it skips.
        meters: True puts two meters on every feeder, and False none. The default is as the fleet says.
        check: False publishes whatever the rule likes and sends no signal, to show what both prevent.
        processes: How many share the farms. It does not change the result. The default is by cores.
        out: A run folder to keep. The default is to keep none.
        on_round: Called with 0 at the start, and then with each round's number as it ends.
    """
    fleet = _fleet(fleet)
    _rule(rule)
    if meters is not None:
        fleet = with_meters(fleet, bool(meters))
    if not isinstance(faults, str | os.PathLike | Mapping | None):
        raise UserError(f"faults is {faults!r}; expected a file's path, or a dictionary")
    if not callable(on_round):
        raise UserError(f"on_round is {on_round!r}; expected a function of a round's number")
    planned = NO_FAULTS if faults is None else read_faults(faults, fleet, None)
    options = StudyOptions(
        None if rounds is None else _whole("rounds", rounds, 1),
        rule,
        _whole("seed", seed, 0),
        bool(check),
        None if processes is None else _whole("processes", processes, 1),
        _model(model),
    )
    with contextlib.ExitStack() as stack:
        folder = _path("out", out or stack.enter_context(tempfile.TemporaryDirectory(prefix="lowmere-")))
        experiment = Study(fleet, folder, options, planned)
        stack.callback(experiment.folder.release)
        if skipped := experiment.skipped_faults:
            warnings.warn(f"a study can't apply these faults: {', '.join(skipped)}", stacklevel=2)
        experiment.run(on_round)
        return Result(folder, fleet)


def read_run(folder: Path | str, fleet: Fleet | None = None) -> Result:
    """The result in a run folder, from `study`, `lowmere study` or `lowmere simulate`.

    Args:
        folder: The run folder.
        fleet: Its fleet. The default is to read the fleet folder that the run names.
    """
    return Result(_path("folder", folder), None if fleet is None else _fleet(fleet))


def compare(
    fleets: Fleet | Mapping[str, Fleet],
    rules: Iterable[str] | Mapping[str, str | Rule] = ("default",),
    *,
    models: Mapping[str, Model | None] | None = None,
    seeds: Iterable[int] = (0,),
    **options: Any,
) -> pd.DataFrame:
    """Studies every combination, and returns a row for each: fleet, rule, model, seed, and its `Totals`.

    Args:
        fleets: One fleet, or several by the names that the table is to show.
        rules: Some of `rule_names()`, or rules by name.
        models: Models by name. None stands for the one that ships.
        seeds: For the farms' own randomness.
        options: Any others of `study`.
    """
    known = inspect.signature(study).parameters.keys() - {"fleet", "rule", "model", "seed"}
    if unknown := options.keys() - known:
        raise UserError(f"compare has no option {min(unknown)!r}; it has seeds, {', '.join(sorted(known))}")
    if not isinstance(seeds, Iterable):
        raise UserError(f"seeds is {seeds!r}; expected a list of whole numbers, such as range(3)")
    if isinstance(rules, str | Rule) or not isinstance(rules, Iterable):
        raise UserError("rules must be a list of names, or a dictionary such as {'mine': make_rule(...)}")
    named_rules = rules if isinstance(rules, Mapping) else {str(name): name for name in rules}
    cases = product(
        _each("fleets", fleets if isinstance(fleets, Mapping) else {"fleet": fleets}, _fleet),
        _each("rules", named_rules, _rule),
        _each("models", {"default": None} if models is None else models, _model),
        [_whole("a seed", seed, 0) for seed in seeds],
    )
    rows = []
    for (fleet_name, fleet), (rule_name, rule), (model_name, model), seed in cases:
        totals = study(fleet, rule, model=model, seed=seed, **options).score
        rows.append((fleet_name, rule_name, model_name, seed, *totals))
    return pd.DataFrame(rows, columns=["fleet", "rule", "model", "seed", *Totals._fields])


def size(
    fleet: Fleet,
    kwh: Iterable[float],
    price_per_kwh: float,
    *,
    fixed_cost: float = 0.0,
    years: float = 12.0,
    interest: float = 0.06,
    weeks_of_year: int = sizes.WEEKS,
    seed: int = 0,
    processes: int | None = None,
    out: Path | str | None = None,
) -> pd.DataFrame:
    """Studies each battery size at every farm, as `lowmere study --sizes` does, and returns a row for each.

    The columns are the fields of `SizeResult`. Money is the mean farm's. It warns if seasons are missing.

    Args:
        fleet: Its traces should cover a year. Each battery keeps its ratio of kW to kWh.
        kwh: The sizes.
        price_per_kwh: Of a battery, installed.
        fixed_cost: Of each battery, whatever its size.
        years: A battery's life.
        interest: A year, such as 0.06 for 6%.
        weeks_of_year: How many weeks, evenly spread, stand for the year.
        seed: For the farms' own randomness.
        processes: How many to use. The default is by cores.
        out: A folder for sizes.csv and sizes.png. The default is to write neither.
    """
    given: list[Any] = list(kwh) if isinstance(kwh, Iterable) else [None]
    if not all(isinstance(each, Real) for each in given):
        raise UserError(f"kwh is {kwh!r}; expected a list of sizes, such as [25, 50, 100]")
    purchase = sizes.Purchase(price_per_kwh, fixed_cost, years, interest)
    cores = None if processes is None else _whole("processes", processes, 1)
    options = StudyOptions(seed=_whole("seed", seed, 0), processes=cores)
    weeks, folder = _whole("weeks_of_year", weeks_of_year, 1), None if out is None else _path("out", out)
    sizing = sizes.compare_sizes(_fleet(fleet), list(map(float, given)), purchase, weeks, options)
    if sizing.span_days < MOST_OF_A_YEAR_DAYS:
        warnings.warn(coverage(sizing), stacklevel=2)
    if folder:
        with writing(folder):
            folder.mkdir(parents=True, exist_ok=True)
            write_sizes(sizing, fleet.currency, folder)
    return pd.DataFrame(sizing.results)


def _each(name: str, given: object, checked: Callable[[Any], T]) -> list[tuple[str, T]]:
    if not (isinstance(given, Mapping) and given):
        raise UserError(f"{name} is {given!r}; expected at least one, by name")
    return [(key, checked(value)) for key, value in given.items()]


def _path(name: str, value: object) -> Path:
    if not isinstance(value, str | os.PathLike):
        raise UserError(f"{name} is {value!r}; expected a folder's path")
    return Path(value)


def _whole(name: str, value: object, least: int) -> int:
    if not isinstance(value, Integral) or int(value) < least:
        raise UserError(f"{name} is {value!r}; expected a whole number, {least} or more")
    return int(value)


def _fleet(fleet: object) -> Fleet:
    if not isinstance(fleet, Fleet):
        raise UserError(f"the fleet is {fleet!r}; expected one from read_fleet or generate_fleet")
    return fleet


def _rule(rule: object) -> Rule:
    if not isinstance(rule, str | Rule):
        raise UserError(f"the rule is {rule!r}; expected a rule's name, or one from make_rule")
    try:
        return rule_named(rule) if isinstance(rule, str) else rule
    except ValueError as error:
        raise UserError(str(error)) from None


def _model(model: Model | None) -> Model | None:
    is_whole = all(hasattr(model, name) for name in ("train", "plan", "pace", "claim"))
    if model is not None and (isinstance(model, type) or not is_whole):
        raise UserError(f"the model is {model!r}; expected an instance that has train, plan, pace and claim")
    parameter_names(model)
    return model
