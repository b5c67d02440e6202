"""How each feeder's last round ended. Its evidence is large, so a signed round's is read only once."""

import asyncio
import contextlib
import math
import time
from collections.abc import Mapping
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from lowmere.alarms import only_alarms, only_notices
from lowmere.core.grid.arrays import Floats, unpack, unpack_slots
from lowmere.core.grid.site import Feeder
from lowmere.core.grid.time import MAX_SKEW_S
from lowmere.core.limits.envelope import CapLimits
from lowmere.core.protocol.codec import Malformed
from lowmere.replica.monitoring.each_feeder import AT_ONCE, for_each
from lowmere.replica.monitoring.health import (
    LastRound,
)
from lowmere.replica.monitoring.room import UnseenRoom
from lowmere.replica.monitoring.roster_room import unseen_room
from lowmere.replica.monitoring.unmeasured import DeclaredLoad, declared_loads
from lowmere.store import layout
from lowmere.store.client import Client, Get, StoreUnavailable, under, value_of
from lowmere.store.feeder_log import count_evidence, read_evidence
from lowmere.store.segments import Fetch, MissingHistory, no_history
from lowmere.store.votes import VOTE_S, read_head

MOST_NAMED = 20
FEW = 8  # feeders that are read together in the background, so that no request waits long for its turn


class LastDecision(NamedTuple):
    """What is kept of a feeder's last evidence."""

    last: LastRound
    decided_s: float
    version: int
    refusals: int
    checked_caps_kw: dict[str, Floats]  # by summed branch, or "", and slot; inf under a cut with no check
    reserved_for_unheard: bool  # Some farm that its sum lacked had never declared its load.
    roster_revision: int  # that `unseen` is for
    unseen: UnseenRoom | None
    unmeasured: dict[str, DeclaredLoad]  # by branch with no sum; for the same roster


class LastDecisions:
    """Reads and keeps each feeder's last decision."""

    def __init__(self, cluster_key: bytes, fetch: Fetch = no_history) -> None:
        self._cluster_key, self._fetch = cluster_key, fetch
        self._decisions: dict[str, LastDecision] = {}

    async def of_all(
        self, client: Client, rounds: Mapping[str, tuple[int, int]], patient_until_s: float
    ) -> dict[str, LastDecision | None]:
        """Each feeder's last decision, given its round and its roster's revision."""
        known = {each: self.known(each, *rounds[each]) for each in rounds}
        due = [each for each in rounds if not known[each]]
        if len(due) > AT_ONCE:  # In a new cluster, one read shows that most have none.
            (heads,) = await client.read(replace(under(layout.HEADS), keys_only=True))
            due = sorted({layout.feeder_of(each.key) for each in heads}.intersection(due))
        return known | await for_each(
            due, lambda each: self.read(client, each, patient_until_s, rounds[each][1])
        )

    async def read_ahead(self, client: Client, rounds: Mapping[str, tuple[int, int]]) -> None:
        """Read those of these decisions that are new, so that `of_all` has few left to read."""

        async def read(feeder_id: str) -> None:
            if not self.known(feeder_id, *rounds[feeder_id]):
                with contextlib.suppress(StoreUnavailable, Malformed):  # `of_all` tells of these.
                    await self.read(client, feeder_id, time.monotonic() + VOTE_S, rounds[feeder_id][1])

        await for_each([each for each, last in rounds.items() if last[0]], read, FEW)

    def known(self, feeder_id: str, round: int, roster_revision: int) -> LastDecision | None:
        """The decision that was last read, if it is signed, and is of this round and roster."""
        known = self._decisions.get(feeder_id)
        is_current = known and (known.last.round, known.roster_revision) == (round, roster_revision)
        return known if known and known.last.is_signed and is_current else None

    async def read(
        self, client: Client, feeder_id: str, patient_until_s: float, roster_revision: int = 0
    ) -> LastDecision | None:
        """The feeder's last decision. Signatures are awaited until that monotonic time.

        Given the revision of its roster, it also works out what the farms' declarations mean for that.
        """
        known = self._decisions.get(feeder_id)
        until_s = patient_until_s if not known or known.last.is_signed else -math.inf
        keys = layout.FeederKeys(feeder_id)
        if not (stored := await read_head(client, keys, self._cluster_key, until_s)):
            return None
        outcome, is_signed = stored.outcome, stored.is_signed
        read, found = partial(read_evidence, client, feeder_id, limit=1, fetch=self._fetch), []
        with contextlib.suppress(MissingHistory):  # It has its own alarm, which must still be shown.
            # That round may have been withdrawn, and the one before it may have left the store by then.
            found = await read(outcome.round) or await read(newest_first=True)
        if not found:
            return None
        evidence, verdict = found[0], found[0].verdict
        marks = (await client.read(Get(keys.unsigned(evidence.round))))[0] if stored.is_given_up else ()
        last = LastRound(
            round=evidence.round,
            start_s=evidence.start_s,
            age_s=0.0,
            published=evidence.version is not None and is_signed,
            reason=verdict.reason,
            counted=len(evidence.counted),
            checked=len(evidence.checked),
            checked_peak_kw=verdict.checked_peak_kw,
            cap_kw=verdict.cap_kw,
            alarms=only_alarms(verdict.alarms),
            notices=only_notices(verdict.alarms),
            named=dict(list(evidence.named.items())[:MOST_NAMED]),
            named_farms=len(evidence.named),
            attempts=evidence.attempts,
            turnaround_s=evidence.decided_s - evidence.uploads_due_s,
            is_signed=is_signed,
            is_unknown=any(each.value == layout.SIGNATURES_LOST for each in marks),
            awaits_copies=stored.awaits_copies and not stored.is_given_up,
        )
        version = (evidence.version or outcome.version) if is_signed else evidence.base_version
        ended = last.round - (not is_signed)  # Until a refusal is signed and copied, a rollback can undo it.
        refusals = 0 if evidence.version else await count_evidence(client, feeder_id, version + 1, ended)
        caps_kw = {"": _checked_kw(evidence.limit, evidence.nominal_cap_kw)}
        caps_kw |= {name: _checked_kw(own, own.nominal_cap_kw) for name, own in evidence.limit.branches}
        rosters = (await client.read(Get(keys.roster)))[0] if roster_revision else []
        roster = value_of(rosters, Feeder, None)
        unseen = await asyncio.to_thread(unseen_room, roster, stored.head.merge_state) if roster else None
        unmeasured = (
            await asyncio.to_thread(declared_loads, roster, stored.head.merge_state) if roster else {}
        )
        self._decisions[feeder_id] = LastDecision(
            last,
            evidence.decided_s,
            version,
            refusals,
            caps_kw,
            "unheard_kw" in verdict.idle_terms,
            roster_revision,
            unseen,
            unmeasured,
        )
        return self._decisions[feeder_id]


def _checked_kw(limits: CapLimits, nominal_kw: float) -> Floats:
    return np.where(unpack_slots(limits.unchecked), np.inf, nominal_kw * unpack(limits.share_scale))


def decision_age_s(decision: LastDecision, now_s: float) -> float:
    """Since it was decided. A round in the future goes by its start, whichever clock dated its end."""
    since_start_s = now_s - decision.last.start_s
    return since_start_s if since_start_s <= -MAX_SKEW_S else time.time() - decision.decided_s
