"""A farm, as the API lists it."""

from datetime import datetime
from typing import Annotated, Literal

from msgspec import Meta, Struct

from lowmere.core.grid.site import MAIN_TARIFF, MAX_AMOUNT, Amount, Efficiency, Timeout

CapKw = Annotated[float, Meta(gt=0, le=MAX_AMOUNT)]
EnrolmentStatus = Literal["new", "invited", "joined", "revoked"]


class FarmRow(Struct, frozen=True):
    """A farm's figures: a row of sites.csv."""

    site_id: str
    feeder_id: str
    share_kw: Amount
    battery_kwh: Amount
    battery_kw: Amount
    efficiency: Efficiency
    wear_per_kwh: Amount
    import_kw: CapKw  # of its grid connection
    export_kw: Amount | None = None  # by default, import_kw
    backup_kwh: Amount = 0.0
    installed: bool = True  # False: it draws, but has no controller yet. Joining makes it true.
    tariff_id: str = MAIN_TARIFF
    branch_id: str = ""  # empty: on no branch
    curtails: bool = True  # whether its controller can limit its solar
    timeout_s: Timeout | None = None  # for which its battery runs on with no command, if that is over 5 s


class ListedFarm(FarmRow, frozen=True, kw_only=True):
    """A farm on a roster, with its enrolment and its last health report."""

    standing: EnrolmentStatus
    invited_until: datetime | None
    held_kw: float  # an earlier, higher share that it has yet to give up; else 0
    must_rotate: bool = False  # It was asked to rotate its keys, and has yet to.
    software: str | None = None  # as it last reported; null if it never has
    faults: tuple[str, ...] = ()  # likewise
    overruled: bool = False  # Load that it reports beyond its import_kw is not believed.
    asked_kw: float | None = None  # a lower share that it keeps to, for an `apply` that has yet to finish
