"""All that one owner of a live sum leaves for the next. It is stored at each deal, and never backed up.

Whoever has an epoch's key can tag any share, which undoes the range proof (P7). So a record counts only
under the replica list, the recovery and the roster that it names.
"""

import hashlib
from typing import Annotated, ClassVar

import msgspec
import numpy as np
from msgspec import Meta, Struct

from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.secagg.live.shares import Range, Terms
from lowmere.core.secagg.live.tags import KEY_BYTES
from lowmere.core.secagg.live.values import Ranges

# In a record's context, this shows that `reserved` covers every tick. 0.7.0's lone replicas stored none.
LONE = b"every tick is reserved in the store"


class EpochRecord(Struct, frozen=True, array_like=True):
    """One epoch. Its farms carry the rest."""

    terms: Terms
    key: Annotated[bytes, Meta(min_length=KEY_BYTES, max_length=KEY_BYTES)]  # of its tags
    ranges: tuple[Range, ...]  # in the roster's order

    @classmethod
    def of(cls, terms: Terms, key: bytes, plan: SumPlan) -> "EpochRecord":
        """The record of an epoch that was dealt for this plan."""
        return cls(terms, key, tuple(map(plan.range_at, range(len(plan.site_ids)))))

    def plan(self, present: SumPlan) -> SumPlan:
        """The plan that it was dealt for, given one with the same `context_of`."""
        low_kw, high_kw = np.array(self.ranges, np.int64).reshape(-1, 2).T.copy()
        ranges = Ranges(self.terms.quantity, low_kw, high_kw, present.ranges.sections)
        dealt = SumPlan(present.site_ids, ranges, self.terms.noise_kw)
        return present if dealt.equals(present) else dealt


class SumRecord(Struct, frozen=True, array_like=True):
    """A feeder's epoch in use, and any that is to follow it."""

    FORMAT: ClassVar[int] = 2

    context: bytes = b""
    epochs: Annotated[tuple[EpochRecord, ...], Meta(max_length=2)] = ()
    reserved: Annotated[int, Meta(ge=0, lt=2**39)] = 0  # the last tick that is reserved in the store


def context_of(cluster: bytes, plan: SumPlan) -> bytes:
    """A hash of all that must stay the same in an epoch. `cluster` names the replicas and the recovery."""
    named = cluster, plan.site_ids, plan.ranges.quantity, plan.ranges.sections.tolist()
    return hashlib.sha256(b"lowmere live sum record" + msgspec.msgpack.encode(named)).digest()
