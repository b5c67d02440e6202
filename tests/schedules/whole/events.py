"""What is recorded of whole nodes, besides the events of tests/schedules/history.py."""

from typing import NamedTuple

from lowmere.core.grid.site import Feeder
from tests.schedules.whole.scenario import Fault


class Struck(NamedTuple):
    fault: Fault
    machines: tuple[str, ...]


class Mended(NamedTuple):
    fault: Fault


class Logged(NamedTuple):
    process: str
    text: str


class Keyed(NamedTuple):
    """A farm goes by this secret from now on."""

    site_id: str
    secret: bytes


class Listed(NamedTuple):
    """A roster has been stored."""

    feeder: Feeder


class Commissioning(NamedTuple):
    """Until the farm's program next starts, its installer may try the battery, within the farm's share."""

    site_id: str


class Flow(NamedTuple):
    """What truly happens at one farm."""

    load_kw: float
    battery_kw: float
    commanded_kw: float
    stored_kwh: float


class Flowed(NamedTuple):
    """Once a second."""

    farms: dict[str, Flow]


class Asked(NamedTuple):
    """The operator has begun to ask for a change. It may act from now on."""

    change: str
    value: float | str = ""


class Confirmed(NamedTuple):
    """The API has confirmed that change. It must act from now on."""

    change: str
    value: float | str = ""


class Answered(NamedTuple):
    replica: str
    method: str
    path: str
    status: int  # 0 if there was no answer


class CapsListed(NamedTuple):
    caps_kw: tuple[float, ...]


class AuditListed(NamedTuple):
    entries: int


class Unwell(NamedTuple):
    """What is still wrong, long after the last fault; nothing if all is well."""

    troubles: tuple[str, ...]
