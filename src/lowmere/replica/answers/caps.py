"""A temporary cap, as the API lists it."""

from datetime import datetime

from msgspec import Struct

from lowmere.core.grid.cap_schedule import CapSchedule, Direction


class ListedCap(Struct, frozen=True):
    """A temporary cap, with the id by which to cancel it."""

    id: str
    cap_kw: float
    start: datetime
    end: datetime | None
    event_id: str = ""  # of the network operator's OpenADR event; empty if an operator set it
    branch_id: str = ""  # empty for the whole feeder, or for one site
    site_id: str = ""
    direction: Direction = "import"
    schedule: CapSchedule | None = None  # If it has one, `cap_kw` is the lowest in that.
    steps_kw: tuple[float | None, ...] = ()  # So it is if it has a figure for each 5 minutes. None is no cap.
    unheld: str = ""  # why the farms under it may not keep to it; empty if they will
