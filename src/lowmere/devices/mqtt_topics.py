"""The MQTT driver's topics: what a payload means, and how a setpoint is written."""

import math
from string import Template
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from lowmere.devices.config import Sign

Topic = Annotated[str, Meta(pattern=r"^[^#+\x00-\x1f]+$", max_length=1000)]  # no wildcards
_PER_KILO = {"W": 1000, "kW": 1, "Wh": 1000, "kWh": 1}


def value_at(payload: bytes, path: str) -> Any:
    """What a JSON payload holds at `path`, or with no path the payload's text. None if there is nothing."""
    try:
        value: Any = msgspec.json.decode(payload) if path else payload.decode()
        for key in path.split(".") if path else ():
            value = value[int(key) if isinstance(value, list) else key]
    except (msgspec.DecodeError, ValueError, LookupError, TypeError, RecursionError):
        return None
    return value


class TopicSource(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    """Where one figure is published, and how long a message stays fresh."""

    topic: Topic
    path: str = ""  # into a JSON payload, such as "meters.0.power"; empty if the payload is the number
    stale_s: Annotated[float, Meta(gt=0, le=900)] = 30.0

    def _number(self, payload: bytes) -> float:
        try:
            value = value_at(payload, self.path)
            number = math.nan if isinstance(value, bool) else float(value)
        except (ValueError, TypeError, OverflowError):
            return math.nan
        return number if math.isfinite(number) else math.nan


class Power(TopicSource, frozen=True):
    """A topic that gives a power."""

    unit: Literal["W", "kW"]
    sign: Sign = 1

    def kw(self, payload: bytes) -> float:
        """The payload's power in kW, or NaN if it has none."""
        return self.sign * self._number(payload) / _PER_KILO[self.unit]


class StoredEnergy(TopicSource, frozen=True):
    """A topic that gives the battery's charge."""

    unit: Literal["%", "Wh", "kWh"]

    def kwh(self, payload: bytes, battery_kwh: float) -> float:
        """The payload's charge in kWh, or NaN if it has none that a battery of this size could hold."""
        number = self._number(payload)
        if self.unit == "%":
            return battery_kwh * number / 100 if 0 <= number <= 100 else math.nan
        # A new battery holds a little more than its nameplate. Far more is a wrong unit.
        kwh = number / _PER_KILO[self.unit]
        return min(kwh, battery_kwh) if 0 <= kwh <= 1.2 * battery_kwh else math.nan


class Setpoint(Struct, frozen=True, forbid_unknown_fields=True):
    """The topic that the battery is commanded on, and the template of a command."""

    topic: Topic
    unit: Literal["W", "kW"]
    sign: Sign = 1
    payload: str = '{"power": $power, "hold_s": $hold_s, "expires_s": $expires_s}'
    has_watchdog: bool = False  # The installer's word that the battery stops when commands stop coming.

    def __post_init__(self) -> None:
        template = Template(self.payload)
        names = set(template.get_identifiers())
        if not (template.is_valid() and {"power"} <= names <= {"power", "hold_s", "expires_s"}):
            raise ValueError("`payload` must hold $power, and may hold only $hold_s and $expires_s besides")
        if names == {"power"} and not self.has_watchdog:
            raise ValueError("`payload` needs $hold_s or $expires_s, unless `has_watchdog` is true")

    def text(self, battery_kw: float, hold_s: int, expires_s: int) -> str:
        """The payload of a command that lasts `hold_s`, until the Unix time `expires_s`."""
        watts = int(round(self.sign * battery_kw * 1e3, 6))
        power = watts if self.unit == "W" else watts / 1e3
        return Template(self.payload).substitute(power=power, hold_s=hold_s, expires_s=expires_s)
