"""What a farm says in the clear of the gaps in its summed values, and what follows for the sum.

It says only what the values lack, and nothing of any reading (P5). `unsummed.py` has the reserve.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Annotated

import numpy as np
from msgspec import Meta, Struct

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY
from lowmere.core.limits.scales import BLOCK
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.core.secagg.ranges import MAX_CONNECTION_KW

BLOCKS = DAY // BLOCK
WholeKw = Annotated[int, Meta(ge=0, le=MAX_CONNECTION_KW)]


class Gaps(Struct, frozen=True, array_like=True):
    """One farm's, by slot. Any bytes have a meaning, and none mean that it has no gaps."""

    withheld: Annotated[bytes, Meta(max_length=DAY)] = b""  # in 255ths, the part of its week that it lacks
    unread: Annotated[bytes, Meta(max_length=DAY)] = b""  # days in `long_gaps`, which the others stand for
    gap_end: int = 0  # as in its `Declaration`, which may have come too late
    today: Annotated[bytes, Meta(max_length=DAY)] = b""  # in 255ths, the part withheld since midnight UTC
    # By block, the demand that its readings may not show: a battery's power, or its whole connection.
    unmeasured_kw: Annotated[tuple[WholeKw, ...], Meta(max_length=BLOCKS)] = ()


NO_GAPS = Gaps()


def by_slot(told: Iterable[bytes]) -> Floats:
    """Farm x slot, from one field of each farm's `Gaps`."""
    rows = b"".join(each.ljust(DAY, b"\0") for each in told)
    return np.frombuffer(rows, np.uint8).reshape(-1, DAY).astype(float)


def unmeasured_kw(gaps: Sequence[Gaps]) -> Floats:
    """Farm x block, from each farm's `Gaps`."""
    rows_kw = np.zeros((len(gaps), BLOCKS))
    for row, each in enumerate(gaps):
        if each.unmeasured_kw:
            rows_kw[row, : len(each.unmeasured_kw)] = each.unmeasured_kw
    return rows_kw


def exposed_farms(gaps: Mapping[str, Gaps]) -> set[str]:
    """The farms to leave out of a sum, so that each value holds the readings of MIN_SUM farms or of none.

    A farm adds a public figure where it has no reading, and so hides nobody there (P5).
    """
    if sum(255 not in each.withheld for each in gaps.values()) >= MIN_SUM:
        return set()
    is_told = by_slot(each.withheld for each in gaps.values()) < 255
    shows = np.hstack([is_told, is_told.reshape(-1, BLOCKS, BLOCK).all(2)])  # farm x value
    is_kept = np.ones(len(gaps), bool)
    while (is_exposed := is_kept & shows[:, shows[is_kept].sum(0) < MIN_SUM].any(1)).any():
        is_kept &= ~is_exposed
    return {site_id for site_id, is_in in zip(gaps, is_kept, strict=True) if not is_in}
