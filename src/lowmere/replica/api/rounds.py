"""Routes that show how rounds ended, and why."""

import math
import time
from datetime import UTC, datetime
from itertools import zip_longest
from typing import Annotated, NamedTuple

from msgspec import Meta
from msgspec.structs import asdict

from lowmere.alarms import only_alarms, only_notices
from lowmere.core.formats.evidence import was_given_up_unmarked
from lowmere.core.grid.arrays import Floats, slots_from, unpack
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.limits.check import binding_branches
from lowmere.core.protocol.breakdown import branch_evidence, breakdowns, checked_caps_kw
from lowmere.core.protocol.codec import Number
from lowmere.core.protocol.records import Evidence
from lowmere.learning.update import FORECASTER_WEIGHTS, PARAMETERS
from lowmere.replica.answers.rounds import BranchCheck, Ending, RoundDetail, RoundSummary
from lowmere.replica.api.feeders import named_feeders
from lowmere.replica.api.routes import NotFound, RequestContext, Routes
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store.client import Get
from lowmere.store.feeder_log import read_evidence
from lowmere.store.layout import LAST, SIGNATURES_LOST, FeederKeys
from lowmere.store.votes import VOTE_S, StoredHead, read_head

routes = Routes()


class EndedRound(NamedTuple):
    """A round's evidence, and what became of its version."""

    evidence: Evidence
    ending: Ending


@routes.get("/api/v1/feeders/{feeder_id}/rounds", role="viewer")
async def list_rounds(
    call: RequestContext,
    feeder_id: str,
    limit: Annotated[int, Meta(ge=1, le=720)] = 24,
    waiting: bool = False,
) -> list[RoundSummary]:
    """The latest rounds, newest first. One that is missing never ran.

    What is said of them never changes. `waiting=true` adds a last round that still waits for signatures.
    """
    found = await _ended_rounds(call, feeder_id, 1, limit, newest_first=True, waiting=waiting)
    return [_round(*each) for each in reversed(found)]


@routes.get("/api/v1/feeders/{feeder_id}/rounds/{round}", role="viewer")
async def explain_round(
    call: RequestContext, feeder_id: str, round: Number, waiting: bool = False, branch_id: str = ""
) -> RoundDetail:
    """Why a round was published or refused, with every term of the cap check in each slot.

    A round that still waits for signatures is undecided, unless `waiting=true`. With a `branch_id`, the
    terms are those of that branch's check.
    """
    evidence, ending = await ended_round(call, feeder_id, round, waiting)
    results, binding = evidence.verdict.branches, binding_branches(evidence.limit, evidence.verdict.branches)
    if branch_id and branch_id not in results:
        raise NotFound(f"round {round} of {feeder_id} checked no branch {branch_id[:80]}")
    evidence = branch_evidence(evidence, branch_id) if branch_id else evidence
    firm, bold = breakdowns(evidence)
    shared = evidence.policy.extension.weights if evidence.policy and ending == "published" else b""
    return RoundDetail(
        **asdict(_round(evidence, ending)),
        summed_kw=unpack(evidence.verdict.summed_kw).round(1).tolist(),
        reserve_kw=unpack(evidence.verdict.reserve_kw).round(1).tolist(),
        caps_kw=_caps_kw(evidence).tolist(),
        attempts=evidence.attempts,
        rejected=evidence.rejected,
        named=evidence.named,
        safety=evidence.verdict.safety,
        tightest_slot=evidence.verdict.tightest_slot,
        firm=firm,
        bold=bold,
        branches=[BranchCheck(each, own.reason, each in binding) for each, own in results.items()],
        branch_id=branch_id,
        forecaster=dict(zip(FORECASTER_WEIGHTS, unpack(shared).tolist(), strict=False)),
    )


async def ended_round(call: RequestContext, feeder_id: str, round: int, waiting: bool) -> EndedRound:
    """One round's stored evidence, and how it ended. Raises NotFound."""
    found = await _ended_rounds(call, feeder_id, round, limit=1, newest_first=False, waiting=waiting)
    if not found or found[0].evidence.round != round:
        raise NotFound(f"round {round} of {feeder_id} is undecided, never ran, or is no longer kept")
    return found[0]


async def _ended_rounds(
    call: RequestContext, feeder_id: str, first_round: int, limit: int, newest_first: bool, waiting: bool
) -> list[EndedRound]:
    """Oldest first. Evidence is stored before it is signed, so it can't say whether farms got its version.

    A mark says that they didn't, and for the last round the votes do.
    """
    await named_feeders(call.client, feeder_id)
    keys, cluster_key = FeederKeys(feeder_id), bytes.fromhex(call.config.cluster_key)
    if not (last := await read_head(call.client, keys, cluster_key, time.monotonic() + VOTE_S)):
        return []
    last_round = last.outcome.round
    found = await read_evidence(
        call.client, feeder_id, first_round, limit + 1, newest_first, last_round, call.fetch_segment
    )
    found.sort(key=lambda each: each.round)
    (marks,) = await call.client.read(Get(keys.unsigned(first_round), keys.unsigned(LAST)))
    marked = {each.key: each.value for each in marks}
    ended = [
        EndedRound(each, _ending(each, after, marked.get(keys.unsigned(each.round)), last))
        for each, after in zip_longest(found, found[1:])
    ]
    ended = [each for each in ended if waiting or each.ending != "waiting"]
    return ended[-limit:] if newest_first else ended[:limit]


def _ending(evidence: Evidence, after: Evidence | None, mark: bytes | None, last: StoredHead) -> Ending:
    is_last = evidence.round == last.outcome.round
    if not evidence.version:
        return "waiting" if is_last and not (last.is_signed or last.is_given_up) else "refused"
    if mark == SIGNATURES_LOST and not (is_last and (last.is_signed or last.is_waiting)):
        return "unknown"
    if is_last:
        return "waiting" if last.is_waiting else "published" if last.is_signed else "unsigned"
    return "unsigned" if mark is not None or was_given_up_unmarked(evidence, after) else "published"


def _caps_kw(evidence: Evidence) -> Floats:
    return checked_caps_kw(evidence).round(1)


def _where_known(packed_kw: bytes) -> list[float | None]:
    return [None if math.isnan(kw) else round(kw, 1) for kw in unpack(packed_kw).tolist()]


def _round(evidence: Evidence, ending: Ending) -> RoundSummary:
    verdict, policy = evidence.verdict, evidence.policy if ending == "published" else None
    slots = slots_from(int(evidence.start_s // INTERVAL_S))[:INTERVALS_PER_HOUR]
    return RoundSummary(
        round=evidence.round,
        start=datetime.fromtimestamp(evidence.start_s, UTC),
        outcome=ending,
        version=evidence.round if policy else evidence.base_version,
        policy_sha256=evidence.policy_sha256 if policy else None,
        reason=verdict.reason,
        checked_peak_kw=verdict.checked_peak_kw,
        cap_kw=verdict.cap_kw,
        updates_counted=len(evidence.counted),
        sites_checked=len(evidence.checked),
        alarms=only_alarms(verdict.alarms),
        notices=only_notices(verdict.alarms),
        named_farms=len(evidence.named),
        median_reward=evidence.median_reward,
        parameters=_by_name(policy.parameters) if policy else None,
        measured_kw=_where_known(evidence.measured_kw),
        measured_caps_kw=_where_known(evidence.measured_caps_kw),
        hour_caps_kw=_caps_kw(evidence)[slots].tolist(),
    )


def _by_name(parameters: bytes) -> dict[str, float]:
    """A version's parameters. The last is also given as `stored_value`, its name up to 0.4.1."""
    named = dict(zip(PARAMETERS, unpack(parameters).tolist(), strict=True))
    return named | {"stored_value": named["pace"]}
