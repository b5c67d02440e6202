"""A feeder's settings, branches and meters, as the API lists them."""

from datetime import datetime
from typing import Literal

from msgspec import Struct

from lowmere.core.grid.site import Guard
from lowmere.replica.monitoring.room import UnseenRoom


class CheckSettings(Struct, frozen=True):
    """The settings in force, stated or not."""

    safety: float  # multiplies the design rise
    design_rise: float  # of all farms' demand, as a fraction
    design_shift_h: float  # of all farms' routines
    firm_cap_kw: float  # Cut-off farms' fallback is sized to fit under a temporary cap this low.
    is_firm_cap_stated: bool  # If not, it is 0.
    uninstalled_sites: int
    uninstalled_peak_kw: float  # of their summed load
    is_peak_stated: bool  # If not, it is the sum of their connections.
    losses: float  # as a part of the farms' summed draw
    guard: Guard
    unseen: UnseenRoom | None  # the room that these settings take; None with two meters


class ListedBranch(Struct, frozen=True):
    """A branch, with its nominal cap and how many sites are under it."""

    branch_id: str
    cap_kw: float
    firm_cap_kw: float
    sites: int
    parent_id: str = ""  # of the branch that it lies inside
    export_cap_kw: float | None = None
    is_summed: bool = True  # If not, nothing measures it, and its farms hold its cap by themselves.


class ListedConstraints(Struct, frozen=True):
    """What binds a feeder besides its own cap."""

    branches: list[ListedBranch]
    export_cap_kw: float | None
    export_share: float | None  # of their export connections, that farms may use with no signal, on average


class MeterAdded(Struct, frozen=True):
    """A new meter's secret, which is shown this once. The cluster keeps only a digest."""

    secret: str  # a control system's bearer token, or what `lowmere meter join` must show
    turned_on: bool  # whether this made the feeder metered
    is_too_few: bool  # whether the feeder needs another meter, to be steered by meters
    note: str  # what steers it meanwhile; empty if meters do


class ListedMeter(Struct, frozen=True):
    """A meter, and how far its enrolment has got."""

    meter_id: str
    standing: Literal["invited", "expired", "joined", "api", "revoked"]
    invited_until: datetime | None
    branch_id: str = ""  # empty at the feeder's head


class FeederMeters(Struct, frozen=True):
    """A feeder's meters, and its live loop's settings."""

    feeder_id: str
    metered: bool
    response_s: float
    meters: list[ListedMeter]
    goes_by: int  # the feeder's `meters` setting
