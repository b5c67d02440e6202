"""The choice of keepers: the farms that hold shares of the masks. The rule is public."""

import hashlib
import heapq
from collections.abc import Iterable, Mapping

import msgspec

GROUPS = 3  # A farm's draw stays hidden while one group has no member that colludes with replicas.
GROUP_SIZE = 3  # A sum can be opened while each group has two members that agree.
LEAST_KEEPERS = 2 * GROUPS
MIN_SUM = 8  # Keepers open no sum over fewer farms.


def draw_keepers(
    feeder_id: str, day: int, present: Iterable[str], places: Mapping[str, str] | None = None
) -> tuple[tuple[str, ...], ...]:
    """Deal the farms with the day's lowest hashes into disjoint groups; no groups if there are too few.

    A farm's rank doesn't depend on who else is present, so absences change few keepers, and the key
    agreements that a keeper made in the day's first round serve for the rest.
    Keepers with the same one of `places` are put in different groups, as far as they can be.
    """
    prefix = msgspec.msgpack.encode(("lowmere keepers", feeder_id, day))
    keepers = heapq.nsmallest(
        GROUPS * GROUP_SIZE, set(present), key=lambda site: hashlib.sha256(prefix + site.encode()).digest()
    )
    if len(keepers) < LEAST_KEEPERS:
        return ()
    if places:
        keepers.sort(key=places.__getitem__)
    return tuple(tuple(keepers[group::GROUPS]) for group in range(GROUPS))
