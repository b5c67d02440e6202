"""The gate that a replica with an outside copy passes before it answers anyone or runs a round.

A quorum puts one old disk right, but not a lone replica's, nor every replica's at once. So each replica
compares the store with its copy, and restores what the store has lost. A change may be only in the copy of
the replica that confirmed it, so each also waits for the others that are still comparing. So does the API of
a replica with no copy, since a change to the old store would make the loss permanent.

All compare at once, which is enough after an ordinary restart. One that finds something to restore waits for
those whose names come first, and compares again, so that no two restore together.

A named copy that can't be read is not skipped: the replica waits for it, or until another has compared.
"""

import asyncio
import contextlib
import logging
import math
import statistics
import time
from collections.abc import Awaitable, Callable, Mapping
from pathlib import Path

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.replica_list import SignedReplicaList
from lowmere.errors import Unavailable, UserError
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.copy_place import is_spare, read_copy, with_later_copy
from lowmere.replica.history import History
from lowmere.runtime.clock import MAX_SKEW_S, Clock
from lowmere.runtime.threads import in_daemon_thread
from lowmere.store import layout
from lowmere.store.after_theft import for_review
from lowmere.store.audit_kind import AuditKind
from lowmere.store.backup import Backup
from lowmere.store.client import Client, Get, StoreUnavailable
from lowmere.store.divergence import (
    changes_only_in,
    compared,
    entries_only_in,
    has_lost,
    is_behind,
    may_repeat_a_round,
)
from lowmere.store.etcd.config import MemberConfig
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.member_list import current_peers
from lowmere.store.etcd.status import Status, SupervisorClient
from lowmere.store.follower import StoreFollower
from lowmere.store.pages import DEADLINE_S
from lowmere.store.recovery_marker import RecoveryMarker, marker_in
from lowmere.store.restore import restore

log = logging.getLogger(__name__)

COMPARING = "It answers nobody until it has compared the store with its outside copy."
NO_QUORUM = "It has yet to reach a quorum, and to compare the store with its outside copy."
CANNOT_VOUCH = "can't vouch for the store"
LOOK_S = 0.1  # between surveys of the replicas
# How long there must have been a quorum, before another replica is passed over as a silent one is.
NO_QUORUM_S, COMPARING_S = 10.0, 90.0
RETRY_S = 1.0
STORAGE_S = 20.0  # for the copy's storage to be mounted, and then to give each block


async def pass_gate(config: ReplicaConfig, clock: Clock, report: Callable[[str], None]) -> None:
    """Returns once the store holds all that the copies do. `report` is told why it waits, and "" when not."""
    member = config.member
    async with SupervisorClient.of(member, member.deadline_s) as link:
        told = COMPARING
        await _voter_after(member, link, lambda _: False)
        report(COMPARING)
        storage_due_s = time.monotonic() + STORAGE_S

        async def is_vouched_for() -> bool:
            """Whether the storage has had its time, and another replica has compared the store."""
            if time.monotonic() < storage_due_s:
                return False
            found = await link.survey(current_peers(member), member.cluster_id)
            return any(not each.copy_doubt for name, each in found.items() if name != member.name)

        is_in_turn = all(member.name <= each.name for each in current_peers(member))

        def goes_first(name: str) -> bool:
            return is_in_turn and name < member.name

        while True:
            voter = await _voter_after(member, link, goes_first)
            doubt, lead_s = "", agreed_lead_s(link.clock_leads_s, member.name)
            if later := with_later_copy(config):
                doubt = await _try_once(later, clock, lead_s, voter, is_vouched_for, is_in_turn)
                if doubt not in ("", COMPARING) and await asyncio.to_thread(_starts_afresh, config):
                    doubt = ""
            if not (
                doubt := doubt or await _try_once(config, clock, lead_s, voter, is_vouched_for, is_in_turn)
            ):
                break
            is_in_turn = True
            if doubt not in (told, COMPARING):
                log.error("%s", told := doubt)
            report(doubt)
            await asyncio.sleep(LOOK_S if doubt == COMPARING else RETRY_S)
    report("")
    await until_all_have_compared(member)


async def until_all_have_compared(member: MemberConfig) -> None:
    """Returns once there is a quorum, and every replica that answers has compared the store with any copy."""
    async with SupervisorClient.of(member, member.deadline_s) as link:
        await _voter_after(member, link, lambda _: True)


async def _voter_after(
    member: MemberConfig, link: SupervisorClient, is_awaited: Callable[[str], bool]
) -> Status:
    """A voter, once the awaited replicas have compared. One that answers, but never does, is passed over."""
    waited_s = 0.0
    while True:
        began_s = time.monotonic()
        found = await link.survey(current_peers(member), member.cluster_id)
        patience_s = {name: _patience_s(each.copy_doubt) for name, each in found.items() if each.copy_doubt}
        if member.name in patience_s or member.name not in found:
            patience_s[member.name] = math.inf
        voter = _voter(found, member.name)
        if voter and all(waited_s >= patience_s[name] for name in filter(is_awaited, patience_s)):
            return voter
        await asyncio.sleep(LOOK_S)
        # A pause of this machine gives the others no time.
        waited_s = waited_s + min(time.monotonic() - began_s, RETRY_S) if voter else 0.0


def _patience_s(doubt: str) -> float:
    if CANNOT_VOUCH in doubt:
        return STORAGE_S
    return NO_QUORUM_S if doubt == NO_QUORUM else COMPARING_S


def agreed_lead_s(leads_s: Mapping[str, float], own_name: str) -> float:
    """How far the middle replica's clock is ahead of ours, or 0 if it is close. Of two, the later counts.

    A restore holds rounds until its own time, and no worker has yet compared the clocks.
    """
    lead_s = statistics.median_high({**leads_s, own_name: 0.0}.values())
    return lead_s if abs(lead_s) > MAX_SKEW_S else 0.0


async def catch_up(
    config: ReplicaConfig,
    client: Client,
    clock: Clock,
    recovery_epoch: int,
    lead_s: float = 0.0,
    is_in_turn: bool = True,
) -> None:
    """Restores what the store has lost. Raises OSError or UserError if the copy can't vouch for it.

    Unless it `is_in_turn`, it raises Unavailable rather than restore, or judge a half-restored store.
    """

    def require_turn() -> None:
        if not is_in_turn:
            raise Unavailable("other replicas may be restoring their copies")

    assert config.outside_copy
    name, path = config.member.name, Path(config.outside_copy)
    if recovery_epoch > 0 and await _awaits_a_restore(client, name):
        require_turn()
        return  # The operator has chosen a backup, so the copy need not even be in reach.
    if not (copy := await _read_unless_it_hangs(config)):
        return
    gap = marker_in(*(await client.txn((), [Get(layout.GAP)], deadline_s=DEADLINE_S)).items)
    with contextlib.closing(StoreFollower(client, with_coming_votes=True)) as store:  # It has not lost those.
        await store.advance()
    if (
        gap.is_restoring
        or layout.SETTINGS not in store.values
        or (store.gap and decode(store.gap, RecoveryMarker) != gap)
    ):
        require_turn()
    source = (history := History(config)).source()
    live, saved = await compared(store.values, copy.values, source)
    if gap.caught_up_by != name:
        # The operator may choose an earlier backup, as after a theft. The copy is then only set aside.
        restores = (each for each in entries_only_in(live, saved) if each.kind == AuditKind.RESTORE_BEGUN)
        # A restore from before the copy's own last change is on a disk that was given up.
        copied_s = min(copy.taken_s, max((each.time_s for each in entries_only_in(saved, live)), default=0))
        if any(not (each.target or each.time_s < copied_s) for each in restores):
            return
        is_begun = layout.SETTINGS in live or gap.is_restoring  # A restore puts the settings back last.
        if is_begun and changes_only_in(live, saved) and not changes_only_in(saved, live):
            return  # The store is the later one. Rounds that it lacks may have been withdrawn.
        if not (has_lost(live, saved) or may_repeat_a_round(live, saved, gap.first_round)):
            return
    require_turn()
    if is_behind(live, saved):
        _take_replica_list(config, copy)
    log.warning("the store is older than %s, which is being restored", path)
    listed = config.replica_list_cache().replicas
    copy = for_review(copy.with_timetable_of(listed), listed, bytes.fromhex(config.cluster_key), force=True)
    # This copy may be one that the replica's own settings no longer name.
    await in_daemon_thread(history.take_in, copy.values.keys() - live.keys(), source)
    now_s = clock.now_s() + lead_s
    await restore(client, copy, f"replica {name}", now_s, force=False, copy_of=name, source=source)


async def _awaits_a_restore(client: Client, own_name: str) -> bool:
    gaps, settings = (
        await client.txn((), [Get(layout.GAP), Get(layout.SETTINGS)], deadline_s=DEADLINE_S)
    ).items
    return not settings and marker_in(gaps).caught_up_by != own_name


async def _try_once(
    config: ReplicaConfig,
    clock: Clock,
    lead_s: float,
    voter: Status,
    is_vouched_for: Callable[[], Awaitable[bool]],
    is_in_turn: bool,
) -> str:
    """Why the store may still lack something that this replica's copy holds; empty if it can't."""
    member, peers = config.member, current_peers(config.member)
    urls = {peer.name: peer.client_url for peer in peers} | {member.name: member.local_client_url}
    if voter.name not in urls:  # It has just been removed.
        return COMPARING
    client = Client(urls[voter.name], member.tls.client(), member.deadline_s, config.replica_list_cache())
    try:
        await catch_up(config, client, clock, voter.recovery_epoch, lead_s, is_in_turn)
    except (StoreUnavailable, Unavailable):
        return COMPARING
    except Exception as error:  # of the storage, or of whatever a thief has stored
        doubt = f"{config.outside_copy} {CANNOT_VOUCH}"
        awaits_storage = isinstance(error, OSError) and not is_spare(config)
        if len(peers) == 1 or (awaits_storage and not await is_vouched_for()):
            return f"{doubt}, so this replica waits: {error}."
        log.error("%s, so only the other replicas do: %s", doubt, error)
    finally:
        await client.close()
    return ""


async def _read_unless_it_hangs(config: ReplicaConfig) -> Backup | None:
    """Raises TimeoutError if its storage gives nothing for STORAGE_S. One that is only slow is awaited."""
    due_s = time.monotonic() + STORAGE_S

    def on_block(has_more: bool) -> None:
        nonlocal due_s
        due_s = time.monotonic() + STORAGE_S if has_more else math.inf

    reading = asyncio.ensure_future(in_daemon_thread(read_copy, config, on_block))
    try:
        while not reading.done() and (left_s := due_s - time.monotonic()) > 0:
            await asyncio.wait([reading], timeout=min(left_s, STORAGE_S))
        if not reading.done():
            raise TimeoutError("its storage did not answer in time")
        return reading.result()
    finally:
        reading.cancel()


def _starts_afresh(config: ReplicaConfig) -> bool:
    """Whether the operator has given the last copy up: deleted the disk's mark, and left an empty file."""
    with contextlib.suppress(OSError):
        is_empty = not Path(str(config.outside_copy)).stat().st_size
        return is_empty and not MemberDisk(config.member).outside_copy_mark.exists()
    return False


def _voter(found: dict[str, Status], own_name: str) -> Status | None:
    """Our own member, if it votes. Any other will do, so that a slow rejoin holds up no other replica."""
    voters = (each for each in found.values() if each.state == "voting")
    return max(voters, key=lambda each: each.name == own_name, default=None)


def _take_replica_list(config: ReplicaConfig, copy: Backup) -> None:
    """Raises UserError if this disk is from before the cluster grew from one replica."""
    kept = config.replica_list_cache()
    with contextlib.suppress(Malformed):
        kept.offer(decode(copy.values.get(layout.REPLICA_LIST, b""), SignedReplicaList))
    if len(current_peers(config.member)) == 1 < len(kept.replicas.replicas):
        raise UserError(
            "it shows that the cluster has grown since this disk was copied. Reconnect the other replicas"
        )
