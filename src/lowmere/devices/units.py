"""The units that devices report in."""

import math

PER_KILO = {"W": 1000, "kW": 1, "Wh": 1000, "kWh": 1}
# Of the battery. A gauge drifts, and a new battery holds more than its nameplate. Far more is a wrong unit.
MOST_UNDER, MOST_OVER = 0.05, 0.2


def stored_kwh(number: float, unit: str, battery_kwh: float) -> float:
    """A charge in "%", "Wh" or "kWh" as kWh; NaN if a battery of this size could not hold it."""
    kwh = battery_kwh * number / 100 if unit == "%" else number / PER_KILO[unit]
    is_possible = -MOST_UNDER * battery_kwh <= kwh <= (1 + MOST_OVER) * battery_kwh
    return min(max(kwh, 0.0), battery_kwh) if is_possible else math.nan
