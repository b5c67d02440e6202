"""What is recorded of whole nodes, besides the events of tests/schedules/history.py."""

from typing import NamedTuple

from lowmere.core.grid.site import Feeder
from lowmere.core.live.status import constraint_name
from tests.schedules.whole.plant import Flow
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


class Flowed(NamedTuple):
    """Once a second."""

    farms: dict[str, Flow]


class Refused(NamedTuple):
    """A setpoint that the inverter did not take. The farm's next one builds on it all the same."""

    site_id: str
    battery_kw: float
    measured_kw: float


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


class Looked(NamedTuple):
    """What `status` says of the feeder."""

    asked_s: float
    caps: list[dict]
    absent_farms: int
    overloads: list[str]  # the texts of its `over_cap` alarms
    needs_solar: bool = False  # whether an alarm says that caps on export yield to one on import

    def cap_kw(self, name: str) -> float:
        return next(cap["cap_kw"] for cap in self.caps if name_of(cap) == name)


def name_of(cap: dict) -> str:
    """The name in the proof of a cap in `status`."""
    return constraint_name(cap["kind"], cap["branch_id"])


class Forgets(NamedTuple):
    """A farm would be less restricted if it booted now."""

    text: str


class UnderACut(NamedTuple):
    """Whether a farm keeps to its scaled share, at one of its commands."""

    site_id: str
    keeps_share: bool


class CapsListed(NamedTuple):
    caps_kw: tuple[float, ...]


class AuditListed(NamedTuple):
    entries: int


class Unwell(NamedTuple):
    """What is still wrong, long after the last fault; nothing if all is well."""

    troubles: tuple[str, ...]
