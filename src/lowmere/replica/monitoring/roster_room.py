"""The room that a feeder's reserves take, by its roster and what its farms have declared."""

from lowmere.core.grid.site import Feeder
from lowmere.core.limits.reserve import room_taken
from lowmere.core.live.checking_meters import freeable_kw, unnoticed_kw
from lowmere.core.secagg.noise import noise_on
from lowmere.replica.monitoring.room import UnseenRoom


def unseen_room(feeder: Feeder, state: bytes = b"") -> UnseenRoom | None:
    """What the feeder gives up for having fewer than two meters, in the check's `state`; None with two."""
    if feeder.has_two_meters:
        return None
    room, least = room_taken(feeder, state), room_taken(feeder, state, unheard_have_sun=False)
    parts_kw = {
        "guard": room.guard_kw,
        "large connections": room.floors_kw,
        "losses": room.losses_kw,
        "sites not installed": room.uninstalled_kw,
    }
    slack_kw = unnoticed_kw(feeder.cap_kw, noise_on(feeder))
    return UnseenRoom(
        {label: round(kw, 1) for label, kw in parts_kw.items() if kw},
        round(room.total_kw, 1),
        round(room.total_kw / feeder.cap_kw, 4),
        least.meters_would_pay and not feeder.tree.summed,  # The sum steers those, with meters or without.
        round(least.total_kw, 1) if least.total_kw < room.total_kw else None,
        round(freeable_kw(room.guard_kw, slack_kw, feeder.response_s), 1),
    )
