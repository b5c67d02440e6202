"""A researcher's own model and rule, wrapped so that a wrong result stops the study with a clear error.

A deployment drops such a result and goes on. In a study that would pass for a model that learns nothing.
"""

from collections.abc import Callable
from copy import deepcopy
from typing import Any

import numpy as np

from lowmere.core.control.planner import CELLS, Plan, PlanInputs
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.history import Week
from lowmere.core.grid.site import DAY, Site
from lowmere.errors import UserError
from lowmere.learning.interface import Model, Situation, Yesterday
from lowmere.learning.model import ScenarioPlanner
from lowmere.learning.rules import Rule
from lowmere.learning.strategies.strategy import MOST_STATE, State, Strategy
from lowmere.learning.update import MOST_PARAMETERS, PARAMETERS, LocalUpdate, flaw

Shape = tuple[int | None, ...]  # None is any length but 0
_ROUNDING = 1e-4  # of a sum of many 32-bit weights


def parameter_names(model: Model | None) -> tuple[str, ...]:
    """The names of a model's parameters. Raises UserError if they are not allowed."""
    names = getattr(model, "parameter_names", PARAMETERS)
    if not isinstance(names, list | tuple) or not all(isinstance(name, str) for name in names):
        raise UserError(f"the model's `parameter_names` is {str(names)[:40]}; expected a list of names")
    if not 1 <= len(names) <= MOST_PARAMETERS or len(set(names)) < len(names):
        raise UserError(
            f"the model has {len(names)} `parameter_names`, of which {len(set(names))} differ; expected 1 to "
            f"{MOST_PARAMETERS} that all differ"
        )
    return tuple(names)


class CheckedModel(Model):
    """A model that raises UserError where another returns what its interface does not allow."""

    def __init__(self, model: Model) -> None:
        """It takes a copy of the model, for one farm."""
        self._model = own = deepcopy(model)
        self._plan, self._pace = own.plan, own.pace
        self.parameter_names = parameter_names(own)
        if isinstance(own, ScenarioPlanner):  # Its training calls these itself.
            vars(own).update(plan=self.plan, pace=self.pace)

    def plan(self, parameters: Floats, situation: Situation, inputs: PlanInputs, steps: int) -> Plan:
        """The model's plan, which the compiled planner reads with no check of its own."""
        plan = self._plan(parameters, situation, inputs, steps)
        _require_type("the model's `plan`", plan, Plan)
        _require_type("the model's `plan`, in `inputs`,", plan.inputs, PlanInputs)
        for name, values, width in ("net_kw", plan.net_kw, DAY), ("values", plan.values, CELLS):
            _require_type(f"the model's `plan`, in `{name}`,", values, np.ndarray)
            _require_array(f"the model's `plan`, in `{name}`,", values, (None, width))
        for name, values in plan.inputs._asdict().items():
            _require_array(f"the model's `plan`, in `inputs.{name}`,", values, (DAY,), may_be_infinite=True)
        if len(plan.values) < steps:
            raise UserError(f"the model's `plan` returned {len(plan.values)} steps; expected {steps}")
        return plan

    def pace(self, parameters: Floats) -> float:
        """The model's pace."""
        _require_array("the model's `pace`", pace := self._pace(parameters), ())
        return pace

    def train(self, parameters: Floats, yesterday: Yesterday, rng: np.random.Generator) -> LocalUpdate:
        """The model's update, if an owner would count it."""
        update = self._model.train(parameters, yesterday, rng)
        _require_type("the model's `train`", update, LocalUpdate)
        _require_type("the model's `train`, in `step`,", update.step, bytes)
        if problem := flaw(update, len(self.parameter_names)):
            raise UserError(
                f"the model's `train` returned a step of {len(update.step) / 4:g} values: {problem}, "
                "one for each of its `parameter_names`"
            )
        return update

    def claim(self, parameters: Floats, site: Site, week: Week) -> Floats:
        """The model's claim."""
        _require_array("the model's `claim`", claim_kwh := self._model.claim(parameters, site, week), (DAY,))
        return claim_kwh


def checked_rule(rule: Rule) -> Rule:
    """The rule, with each part raising UserError if its result has the wrong shape or is not finite."""
    return rule._replace(
        strategy=_checked_strategy(rule.strategy),
        propose=_checked("propose", rule.propose, lambda _: (None, DAY)),
        price=_checked("price", rule.price),
        forecaster=rule.forecaster and _checked_strategy(rule.forecaster),
    )


def _checked(name: str, part: Any, shape: Callable[[Floats], Shape] = np.shape) -> Any:
    def call(first: Floats, *others: Floats) -> Floats:
        result: Floats = part(first, *others)
        _require_array(f"the rule's `{name}`", result, shape(first), may_be_infinite=name == "propose")
        return np.asarray(result, float)

    return part and call


def _checked_strategy(strategy: Strategy) -> Strategy:
    def weights(rewards: Floats, violations: Floats) -> Floats:
        found: Floats = _checked("weights", strategy.weights)(rewards, violations)
        if found.min() < 0 or found.sum() > 1 + _ROUNDING:
            raise UserError(
                f"the rule's `weights` returned a lowest of {found.min():g} and a sum of {found.sum():g}; "
                "expected none below 0, and a sum of at most 1"
            )
        return found

    def optimiser(step: Floats, state: State) -> tuple[Floats, State]:
        assert strategy.optimiser
        result = strategy.optimiser(step, state)
        if not (isinstance(result, tuple) and len(result) == 2 and isinstance(result[1], dict)):
            raise UserError("the rule's `optimiser` must return a step, and a dictionary of its state")
        _require_array("the rule's `optimiser`", result[0], step.shape)
        for name, values in result[1].items():
            _require_array(f"the rule's `optimiser`, in its state {name!r},", values, np.shape(values))
        if sum(map(np.size, result[1].values())) > MOST_STATE:
            raise UserError(f"the rule's `optimiser` may keep at most {MOST_STATE} numbers in its state")
        return result

    parts = {name: _checked(name, getattr(strategy, name)) for name in ("aggregate", "gains")}
    parts |= {"weights": weights, "optimiser": strategy.optimiser and optimiser}
    return strategy._replace(**parts)


def _require_type(what: str, found: object, kind: type) -> None:
    if not isinstance(found, kind):
        raise UserError(f"{what} returned the type {type(found).__name__}; expected {kind.__name__}")


def _require_array(what: str, found: Any, shape: Shape, may_be_infinite: bool = False) -> None:
    if (values := np.asarray(found)).dtype.kind not in "biuf":
        raise UserError(f"{what} returned {str(found)[:40]}; expected numbers")
    sizes = zip(values.shape, shape, strict=False)
    if values.ndim != len(shape) or not all(size and wanted in (None, size) for size, wanted in sizes):
        raise UserError(f"{what} returned the shape {values.shape}; expected {shape}".replace("None", "any"))
    if np.isnan(values).any() or not (may_be_infinite or np.isfinite(values).all()):
        raise UserError(f"{what} returned NaN or infinity; expected finite numbers")
