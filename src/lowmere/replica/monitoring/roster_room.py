"""The room that a feeder's roster alone reserves."""

from lowmere.core.grid.site import Feeder
from lowmere.core.limits.reserve import room_taken
from lowmere.replica.monitoring.room import UnseenRoom


def unseen_room(feeder: Feeder) -> UnseenRoom | None:
    """What the feeder gives up for having fewer than two meters; None if it has two."""
    if feeder.has_two_meters:
        return None
    room = room_taken(feeder)
    parts_kw = {
        "guard": room.guard_kw,
        "large connections": room.floors_kw,
        "losses": room.losses_kw,
        "sites not installed": room.uninstalled_kw,
    }
    return UnseenRoom(
        {label: round(kw, 1) for label, kw in parts_kw.items() if kw},
        round(room.total_kw, 1),
        round(room.total_kw / feeder.cap_kw, 4),
        room.meters_would_pay and not feeder.branches,  # The sum steers those, with meters or without.
    )
