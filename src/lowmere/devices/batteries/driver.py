"""What every driver does, and what it is told about its farm."""

from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any, Literal, NamedTuple, Protocol

from msgspec import Meta

from lowmere.clock import Clock
from lowmere.grid.samples import DeviceSample
from lowmere.grid.site import Site

Host = Annotated[str, Meta(pattern=r"^([0-9a-fA-F:]*:[0-9a-fA-F:]*|[-\w]{1,63}(\.[-\w]{1,63})*)$")]
Port = Annotated[int, Meta(ge=1, le=65535)]
Sign = Literal[1, -1]  # -1 if the device counts the other way from a Sample


class Driver(Protocol):
    """Each method raises OSError, with a sentence for the installer, if it can't do its work."""

    async def read(self) -> DeviceSample: ...

    async def command(self, battery_kw: float, hold_s: float) -> None:
        """Run the battery at `battery_kw`. The device must stop by itself after `hold_s`."""

    async def close(self) -> None:
        """Stop the battery, if it was commanded, and hang up."""


class DriverContext(NamedTuple):
    site: Site
    folder: Path  # where relative paths in the config start
    shadow: bool  # If so, the driver writes nothing, not even a zero.
    clock: Clock


class DriverFactory(NamedTuple):
    """A kind of driver. `make` does no networking: a driver connects when it is first used."""

    config: type  # a msgspec.Struct, read from the [driver] table
    make: Callable[[Any, DriverContext], Driver]
