"""The units that devices report in."""

import math

PER_KILO = {"W": 1000, "kW": 1, "Wh": 1000, "kWh": 1}


def stored_kwh(number: float, unit: str, battery_kwh: float) -> float:
    """A charge in "%", "Wh" or "kWh" as kWh; NaN if a battery of this size could not hold it."""
    if unit == "%":
        return battery_kwh * number / 100 if 0 <= number <= 100 else math.nan
    # A new battery holds a little more than its nameplate. Far more is a wrong unit.
    kwh = number / PER_KILO[unit]
    return min(kwh, battery_kwh) if 0 <= kwh <= 1.2 * battery_kwh else math.nan
