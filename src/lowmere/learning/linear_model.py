"""The model that ships: linear in a few inputs, so its gradients are exact and its parameters have names.

    demand(t)   = past days, bent to the present reading, + forecast parameters(horizon of t) . x(t)
    claim(t)    = min(need(t) * exp(parameters . (f(t) - the fleet's f)), battery kWh)
    given up(t) = max(-battery kW * parameters . (g(t) - the fleet's g), 0)

`f` and `g` are taken about the fleet's means, so a parameter moves room between farms. The allowance alone
sets how much there is.
"""

import numba
import numpy as np

from lowmere.control.forecast import demand_scenarios
from lowmere.grid.arrays import Floats
from lowmere.grid.history import WEEK_DAYS, Week
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR, Site
from lowmere.learning.model import Claim

SHIFTABLE = 0.55  # of a day's demand: what falls in hours dear enough to be worth serving from the battery
LEAST_NEED = 0.6  # of the battery: with two price peaks a day, even the sunniest farm needs the grid
TYPICAL_WEAR = 0.035  # per kWh
MOST_INPUT = 2.0  # a claim's inputs are clipped to this, either way
MOST_RATIO = 3.0  # and a farm's demand, over its usual, to this
RECENT = 8  # intervals

HORIZONS = {"1h": 1, "3h": 4, "8h": 12, "24h": 32}  # each band's name, and its first interval
FORECAST_INPUTS = (
    "surprise",  # what the present reading adds to the usual demand
    "yesterday",
    "last_week",  # the same weekday
    "smoothed",
    "yesterday_smoothed",
    "level",
    "own_day",  # the usual demand, times how far the farm's last day was above its usual
    "own_hours",
    "fleet_day",
    "fleet_hours",
)
FACTORS = ("need", "usable", "surplus", "load", "power", "wear", "spread", "demand")  # f
OFFSETS = ("spread", "dip", "demand", "sun", "size")  # g
_FACTORS, _INPUTS, _FLEET_INPUTS = len(FACTORS), len(FACTORS) + len(OFFSETS), 2
_BAND = np.searchsorted(list(HORIZONS.values()), np.arange(DAY), side="right").clip(1) - 1
_BANDS = np.eye(len(HORIZONS))[_BAND].T / np.bincount(_BAND)[:, None]  # takes the mean over each band


class LinearModel:
    """A `Model`. Its statistics are two ratios of demand, the same two a day ago, and the claim's inputs."""

    forecast_names = tuple(f"forecast_{band}_{name}" for band in HORIZONS for name in FORECAST_INPUTS)
    claim_names = (*(f"claim_{name}" for name in FACTORS), *(f"baseline_{name}" for name in OFFSETS))
    statistic_count = 2 * _FLEET_INPUTS + _INPUTS

    def statistics(self, site: Site, before: Week, week: Week) -> Floats:
        ratios = np.concatenate([_ratios(each.demand_kw) for each in (week, before)])
        return np.append(ratios / MOST_RATIO, 0.5 + _claim_inputs(site, week)[1].mean(0) / (2 * MOST_INPUT))

    def demand_kw(self, parameters: Floats, means: Floats, week: Week, now_kw: float) -> Floats:
        days_kw = demand_scenarios(week.demand_kw, now_kw)
        if parameters.any():
            _correct(days_kw, week.demand_kw, _fleet_rises(means, 0), parameters.reshape(len(HORIZONS), -1))
        return days_kw  # type: ignore[no-any-return]

    def forecast_gradient(self, parameters: Floats, means: Floats, before: Week, day_kw: Floats) -> Floats:
        """Least squares, in units of the farm's own spread from day to day, so that every farm counts alike."""
        past_kw = before.demand_kw
        plain_kw = demand_scenarios(past_kw, day_kw[0]).sum(0) / WEEK_DAYS
        inputs_kw = _forecast_inputs(past_kw, plain_kw, _fleet_rises(means, 1))
        error_kw = day_kw - plain_kw - (inputs_kw * parameters.reshape(len(HORIZONS), -1)[_BAND]).sum(1)
        spread_kw = np.sqrt(past_kw.var(0).mean()) + 0.02 * past_kw.mean() + 1e-3
        gradient: Floats = (_BANDS * error_kw) @ inputs_kw / spread_kw**2
        return gradient.ravel()

    def claim(self, parameters: Floats, usual: Floats, site: Site, week: Week) -> Claim:
        return self._claim(parameters, usual, site, week)[0]

    def claim_slopes(self, parameters: Floats, usual: Floats, site: Site, week: Week) -> Claim:
        claim, inputs, exponent, offset = self._claim(parameters, usual, site, week)
        is_factor = np.arange(_INPUTS) < _FACTORS
        is_free = (claim.kwh < site.battery.kwh) | (exponent <= 0)
        return Claim(
            (is_free * claim.kwh)[:, None] * inputs * is_factor,
            (offset <= 0)[:, None] * -site.battery.kw * inputs * ~is_factor,
        )

    def _claim(
        self, parameters: Floats, usual: Floats, site: Site, week: Week
    ) -> tuple[Claim, Floats, Floats, Floats]:
        need_kwh, inputs = _claim_inputs(site, week)
        if len(usual):
            inputs -= (usual[-_INPUTS:] - 0.5) * 2 * MOST_INPUT
        exponent = inputs[:, :_FACTORS] @ parameters[:_FACTORS]
        offset = inputs[:, _FACTORS:] @ parameters[_FACTORS:]
        kwh = np.minimum(
            need_kwh * np.exp(exponent),
            site.battery.kwh,
        )
        return Claim(kwh, site.battery.kw * np.maximum(-offset, 0)), inputs, exponent, offset


def _fleet_rises(means: Floats, days_ago: int) -> Floats:
    """By what fraction the fleet's last day and last hours were above its usual; zeros before a first sum."""
    ratios = MOST_RATIO * means[days_ago * _FLEET_INPUTS :][:_FLEET_INPUTS]
    return ratios - 1 if len(means) else np.zeros(_FLEET_INPUTS)


@numba.njit(cache=True)
def _ratios(past_kw):  # type: ignore[no-untyped-def]
    """The last day's demand, and the last RECENT intervals', over the week's mean at those times."""
    ratios = np.empty(_FLEET_INPUTS)
    for index, first in enumerate((0, DAY - RECENT)):
        usual_kwh = past_kw[:, first:].sum() / WEEK_DAYS
        ratios[index] = min((past_kw[-1, first:].sum() + 1e-6) / (usual_kwh + 1e-6), MOST_RATIO)
    return ratios


@numba.njit(cache=True)
def _forecast_inputs(past_kw, plain_kw, fleet_rises):  # type: ignore[no-untyped-def]
    """Interval x FORECAST_INPUTS, in kW. The present interval has none, since it is measured."""
    usual_kw, (own_day, own_hours) = past_kw.sum(0) / WEEK_DAYS, _ratios(past_kw) - 1
    last_kw, inputs_kw = past_kw[-1] - usual_kw, np.zeros((DAY, len(FORECAST_INPUTS)))
    for step in range(1, DAY):
        usual = usual_kw[step]
        inputs_kw[step] = (
            plain_kw[step] - usual,
            last_kw[step],
            past_kw[0, step] - usual,
            _smoothed(usual_kw, step, 2) - usual,
            _smoothed(last_kw, step, 4),
            0.2 * usual,
            own_day * usual,
            0.5 * own_hours * usual,
            2 * fleet_rises[0] * usual,
            fleet_rises[1] * usual,
        )
    return inputs_kw


@numba.njit(cache=True, inline="always")
def _smoothed(by_column, column, reach):  # type: ignore[no-untyped-def]
    total = 0.0
    for near in range(column - reach, column + reach + 1):
        total += by_column[near % DAY]
    return total / (2 * reach + 1)


@numba.njit(cache=True)
def _correct(days_kw, past_kw, fleet_rises, parameters):  # type: ignore[no-untyped-def]
    inputs_kw = _forecast_inputs(past_kw, days_kw.sum(0) / WEEK_DAYS, fleet_rises)
    for step in range(DAY):
        correction_kw = 0.0
        for index in range(len(FORECAST_INPUTS)):
            correction_kw += inputs_kw[step, index] * parameters[_BAND[step], index]
        for day in range(WEEK_DAYS):
            days_kw[day, step] = max(days_kw[day, step] + correction_kw, 0.0)


def _claim_inputs(site: Site, week: Week) -> tuple[Floats, Floats]:
    """The need in kWh a day, and interval x (FACTORS, OFFSETS)."""
    kwh, kw = max(float(site.battery.kwh), 1e-6), max(float(site.battery.kw), 1e-6)
    return _inputs(week.demand_kw, week.solar_kw, kwh, kw, float(site.battery.wear_per_kwh))  # type: ignore[no-any-return]


@numba.njit(cache=True)
def _inputs(demand_kw, solar_kw, kwh, kw, wear):  # type: ignore[no-untyped-def]
    """For interval t they rest on the readings from t - 7 days to t - 1 day, which a check a day earlier has."""
    demand, solar, days = demand_kw.ravel(), solar_kw.ravel(), WEEK_DAYS - 1
    so_far = np.zeros((len(demand) + 1, 3))
    for index in range(len(demand)):
        net = demand[index] - solar[index]
        so_far[index + 1, 0] = so_far[index, 0] + SHIFTABLE * demand[index] - solar[index]
        so_far[index + 1, 1] = so_far[index, 1] + min(max(net, 0.0), kw)
        so_far[index + 1, 2] = so_far[index, 2] + min(max(-net, 0.0), kw)
    need_kwh, inputs, fills = np.empty(DAY), np.empty((DAY, _INPUTS)), 1 / (days * INTERVALS_PER_HOUR * kwh)
    power, dearness = 2 * np.log(2 * kw / kwh), np.log(0.1 + max(wear, 0.0) / TYPICAL_WEAR)
    for step in range(DAY):
        end = step + days * DAY
        need = min(max((so_far[end, 0] - so_far[step, 0]) * fills, LEAST_NEED), 1.0)
        load, surplus = (so_far[end, 1] - so_far[step, 1]) * fills, (so_far[end, 2] - so_far[step, 2]) * fills
        usual = squares = sun = dip = 0.0
        for index in range(step, end + 1, DAY):
            usual += demand[index] / WEEK_DAYS
            squares += demand[index] ** 2 / WEEK_DAYS
            sun += solar[index] / WEEK_DAYS
        for index in range(step, end, DAY):
            dip += (demand[index + 2] - demand[index] + demand[index + DAY - 2] - demand[index + DAY]) / days
        spread = np.sqrt(max(squares - usual**2, 0.0))
        need_kwh[step] = need * kwh
        inputs[step] = (
            2 * np.log(need) + 0.5,
            np.log(0.1 + min(max(SHIFTABLE * load - surplus, 0.0), 1.5)),
            2 * min(surplus, 1.0),
            np.log(0.1 + SHIFTABLE * load),
            power,
            dearness,
            2 * spread / (spread + 0.3 * kw) - 0.5,
            2 * usual / (usual + kw) - 0.7,
            0.5 * spread / kw,
            0.25 * dip / kw,
            0.3 * usual / kw,
            0.5 * sun / kw,
            0.1 * kwh / kw / 2,
        )
    return need_kwh, np.minimum(np.maximum(inputs, -MOST_INPUT), MOST_INPUT)
