"""What most requests read before they answer or store anything, so that one round trip fetches it all.

Whatever is missing here is read when it is needed, at the cost of a round trip.
"""

from lowmere.replica.api.clock import CLOCK_READS
from lowmere.replica.api.login import LOGIN_READS
from lowmere.replica.api.routes import Route
from lowmere.store import layout
from lowmere.store.client import Get, under


def usual_reads(route: Route, feeder_id: str | None) -> list[Get]:
    """Those of the login; and for a change, those of the clock checks, the commit and the path's feeder."""
    if route.method == "GET" or route.role != "operator":
        return list(LOGIN_READS)
    keys = [layout.FEEDERS, layout.TURN, layout.DELETED, layout.UPGRADED]
    if feeder_id:
        own = layout.FeederKeys(feeder_id)
        keys += [own.roster, own.caps, own.orders, own.tip]
    return [*LOGIN_READS, under(layout.WORKERS), *CLOCK_READS * route.needs_a_sound_clock, *map(Get, keys)]
