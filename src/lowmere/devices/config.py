"""Reading the table of a config that says how to reach a device: a farm's [driver], or a meter's [source]."""

import math
from collections.abc import Callable, Mapping
from importlib.metadata import EntryPoint
from typing import Annotated, Any, Literal, NamedTuple

import msgspec
from msgspec import Meta

from lowmere.runtime.config import BadConfig, explain

Host = Annotated[str, Meta(pattern=r"(?a)^([0-9a-fA-F:]*:[0-9a-fA-F:]*|[-\w]{1,63}(\.[-\w]{1,63})*)$")]
Port = Annotated[int, Meta(ge=1, le=65535)]
ModbusUnit = Annotated[int, Meta(ge=0, le=255)]
MeterIndex = Annotated[int, Meta(ge=1)]  # which of several meters in one SunSpec chain, counting from 1
RatedKw = Annotated[float, Meta(gt=0, le=1e6)]
NoSolar = Literal["none"]  # the installer's word that the farm has no panels
Sign = Literal[1, -1]  # -1 if the device counts import, or charging, as negative


class DriverFactory(NamedTuple):
    """A kind of driver. `make` does no networking: a driver connects when it is first used."""

    config: type  # a msgspec.Struct, read from the table
    make: Callable[..., Any]  # takes the config and, for a battery, a `DriverContext`


def open_device(name: str, table: Mapping[str, Any], kinds: Mapping[str, str], *context: object) -> Any:
    """The driver that the table called `name` describes. Raises BadConfig, naming the key.

    `kinds` says where each kind's `DriverFactory` is, as an entry point does: "module:name [extra]".
    """
    keys = dict(table)
    if not isinstance(kind := keys.pop("kind", None), str) or kind not in kinds:
        raise BadConfig(f"`{name}.kind` is {kind!r}, but must be one of {', '.join(sorted(kinds))}")
    entry = EntryPoint(kind, kinds[kind], "")
    try:
        factory = entry.load()
    except (ImportError, AttributeError) as error:
        is_ours = entry.module.startswith("lowmere.")
        advice = f": run pip install 'lowmere[{entry.extras[0]}]'" if is_ours and entry.extras else ""
        raise BadConfig(f"the {kind} driver can't be loaded ({error}){advice}") from None
    if not isinstance(factory, DriverFactory):
        raise BadConfig(f"the {kind} driver points at {entry.value}, which is not a DriverFactory")
    try:
        config: object = msgspec.convert(keys, factory.config)
    except msgspec.ValidationError as error:
        raise BadConfig(f"[{name}]: {explain(error, factory.config, name)}") from None
    return factory.make(config, *context)


def check_scale(scale: float) -> None:
    """Raise ValueError unless a meter's `scale` is above 0 and finite."""
    if not 0 < scale < math.inf:
        raise ValueError(f"`scale` is {scale}, but must be above 0 and finite; `sign` reverses the direction")
