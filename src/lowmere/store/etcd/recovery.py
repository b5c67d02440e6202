"""The operator's explicit commands: founding a store, and recovering one that can't heal itself."""

import asyncio
import contextlib
import secrets
import time

import msgspec
from msgspec import Struct

from lowmere.errors import Unavailable
from lowmere.store.client import StoreUnavailable
from lowmere.store.etcd.config import MemberConfig, Peer, SetupError
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.member_list import MemberList, PushMemberList, read_member_list
from lowmere.store.etcd.membership import Membership
from lowmere.store.etcd.restart_policy import is_ahead, rank
from lowmere.store.etcd.resume import HoldProof, SpendProof
from lowmere.store.etcd.status import Status, SupervisorClient

STEP_DEADLINE_S = 20.0
START_DEADLINE_S = 40.0  # An empty member waits 6 s for each running one that has no quorum yet.
HALT_S = STEP_DEADLINE_S + START_DEADLINE_S  # after which a supervisor takes a recovery to be interrupted


class Halt(Struct, frozen=True, tag=True, omit_defaults=True):
    """A command to a supervisor: stop etcd, and keep it stopped."""

    is_brief: bool = False  # It may start again at once, which ends an earlier halt.


class Lead(Struct, frozen=True, tag=True):
    """A command to a supervisor: start with your log, among these new voters."""

    recovery_epoch: int
    term: int
    peer_urls: dict[int, str]


class Follow(Struct, frozen=True, tag=True):
    """A command to a supervisor: set your data aside, and start empty as one of the new voters."""

    recovery_epoch: int
    peer_urls: tuple[str, ...] = ()  # of all the voters


class Found(Struct, frozen=True, tag=True):
    """A command to a supervisor, when no replica has a log: be one of the founders of an empty store."""

    recovery_epoch: int


SupervisorCommand = Halt | Lead | Follow | Found | PushMemberList | HoldProof | SpendProof


def mark_new_cluster(config: MemberConfig) -> None:
    """Marks a replica's disk for a new cluster, which is founded once all are marked and run."""
    MemberDisk(config).mark_new()


async def recover(config: MemberConfig) -> str:
    """Go on from the most advanced log among the replicas that answer, and return that replica's name.

    Writes that only lost or damaged disks held are lost. A majority of the supervisors must answer, with or
    without data: that keeps the old cluster from living on. If it is interrupted, run it again.
    """
    async with SupervisorClient.of(config, 2 * config.deadline_s) as link:
        member_list, found = await link.survey_member_list(read_member_list(config), config.cluster_id)
    # One that can't read its disk could not start on it either.
    found = {name: each for name, each in found.items() if not (each.damage and each.is_failing)}
    _check(member_list, list(found.values()))
    async with SupervisorClient.of(config, STEP_DEADLINE_S) as link:
        try:
            return await _recover(
                link, member_list, [peer for peer in member_list.peers if peer.name in found]
            )
        except StoreUnavailable as error:
            raise Unavailable(f"The recovery was interrupted: {error}. Run it again.") from None


async def _recover(link: SupervisorClient, member_list: MemberList, answering: list[Peer]) -> str:
    halted = await _halt(link, answering)
    name = _source(halted).name
    source = next(peer for peer in answering if peer.name == name)
    recovery_epoch = max(status.recovery_epoch for status in halted) + 1
    term = max(status.log.term for status in halted if status.log) + 1
    peer_urls = {
        secrets.randbits(63): peer.peer_url if peer in answering else member_list.placeholder_url(peer.name)
        for peer in member_list.peers
        if peer != source
    }
    await link.ask(source, Lead(recovery_epoch, term, peer_urls))
    await _await_members(link, source, set(peer_urls))
    # One at a time: two empty members that start together wait for each other's version for ever.
    started, followers = [source], [peer for peer in answering if peer != source]
    while followers:
        await _halt(link, followers)  # again, so that no halt runs out however long the steps take
        started.append(peer := followers.pop(0))
        await link.ask(peer, Follow(recovery_epoch, (source.peer_url, *peer_urls.values())))
        if len(started) <= len(member_list.peers) // 2:
            await _await_members(link, peer, set(peer_urls))
        else:
            await _await_voting(link, started)
    return name


async def _halt(link: SupervisorClient, peers: list[Peer]) -> list[Status]:
    return await asyncio.gather(*(link.ask(peer, Halt()) for peer in peers))


async def restart_voters(config: MemberConfig, others: list[Peer], membership: Membership) -> None:
    """Stops the other voters together, which ends every request to them, and lets them start again.

    Raises StoreUnavailable unless every replica answers and each of those votes, since they need that.
    """
    voters = [peer for peer in others if (each := membership.named(peer.name)) and not each.is_learner]
    async with SupervisorClient.of(config, STEP_DEADLINE_S) as link:
        found = await link.survey(others, config.cluster_id)
        if len(found) < len(others) or any(found[peer.name].state != "voting" for peer in voters):
            raise StoreUnavailable("the other voters are restarted only while all are well")
        await _halt(link, voters)
        await asyncio.gather(*(link.ask(peer, Halt(is_brief=True)) for peer in voters))


async def found_again(config: MemberConfig) -> int:
    """Make an empty store for a restore, if every replica has lost its log. Returns the store's epoch.

    Workers put nothing in it, since its epoch is not the first. If it is interrupted, run it again.
    """
    async with SupervisorClient.of(config, 2 * config.deadline_s) as link:
        member_list, found = await link.survey_member_list(read_member_list(config), config.cluster_id)
        if not any(status.log or status.state != "waiting" for status in found.values()):
            await _mark_all(link, member_list, found)
        deadline_s = time.monotonic() + STEP_DEADLINE_S
        while (mine := await link.ask(config.me)).state != "voting":
            if time.monotonic() > deadline_s:
                raise StoreUnavailable(f"{config.name} says: {mine.sentence}")
            await asyncio.sleep(0.1)
    return mine.recovery_epoch


async def _mark_all(link: SupervisorClient, member_list: MemberList, found: dict[str, Status]) -> None:
    if silent := [peer.name for peer in member_list.peers if peer.name not in found]:
        raise SetupError(f"{silent[0]} does not answer. Start every replica; its disk may be empty.")
    if all(status.is_new for status in found.values()):
        return
    # The lost disks' epoch is unknown, and one that turns up must count for less than this store.
    recovery_epoch = max(int(time.time()), *(status.recovery_epoch + 1 for status in found.values()))
    # They begin as soon as all are marked, so those with an earlier mark must have the new epoch first.
    for peer in sorted(member_list.peers, key=lambda peer: not found[peer.name].is_new):
        await link.ask(peer, Found(recovery_epoch))


def _check(member_list: MemberList, found: list[Status]) -> None:
    if any(status.state == "voting" for status in found):
        raise SetupError("The store has a quorum, so it needs no recovery.")
    if len(found) <= len(member_list.peers) // 2:
        raise SetupError(
            f"Only {len(found)} of {len(member_list.peers)} replicas answer, and recovery needs a majority. "
            "Start replacements for the lost ones; their disks may be empty."
        )
    if behind := [
        each.name for each in found if each.member_list and each.member_list.number != member_list.number
    ]:
        raise SetupError(f"{behind[0]} has not yet heard of the last change of replicas. Try again.")
    _source(found)


def _source(found: list[Status]) -> Status:
    # A log that doesn't name its own member is a learner's unfinished copy, or that of one that has left.
    usable = [
        each for each in found if each.log and each.log.member_id in each.log.voters | each.log.learners
    ]
    if not usable:
        damage = "".join(f" That of {each.name} is damaged: {each.damage}." for each in found if each.damage)
        raise SetupError(
            f"None of the replicas that answer has a log to recover from.{damage} Restore a backup."
        )
    latest = max(usable, key=rank)
    working = max((each for each in usable if not each.has_failed), key=rank, default=None)
    if working is None or is_ahead(latest, working):
        raise SetupError(
            f"The latest log is on {latest.name}, where etcd fails; see its etcd.log. Repair that and "
            "restart the replica. To go on without what only that log holds, move its data folder away."
        )
    return working


async def _await_voting(link: SupervisorClient, peers: list[Peer]) -> None:
    """Waits until these replicas vote.

    While a member replays the log it lists past members, and the next could take its id from those.
    """
    deadline_s = time.monotonic() + START_DEADLINE_S
    for peer in peers:
        while (status := await link.ask(peer)).state != "voting":
            if time.monotonic() > deadline_s:
                raise Unavailable(
                    f"{peer.name} does not vote yet, and may still be copying. It says: {status.sentence} "
                    "If `lowmere status` goes on asking for a recovery, run it again."
                )
            await asyncio.sleep(0.1)


class _Listed(Struct):
    id: int


async def _await_members(link: SupervisorClient, peer: Peer, ids: set[int]) -> None:
    """Waits until a member lists these ids, since an empty member takes its own from that list."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(START_DEADLINE_S):
            while not ids <= await _listed_ids(link, peer):
                await asyncio.sleep(0.1)
            return
    raise SetupError(f"etcd did not start on {peer.name}; see etcd.log in its data folder.")


async def _listed_ids(link: SupervisorClient, peer: Peer) -> set[int]:
    try:
        listed = msgspec.json.decode(await link.fetch(f"{peer.peer_url}/members"), type=list[_Listed])
    except (StoreUnavailable, msgspec.DecodeError):  # While it starts, it says `null`.
        return set()
    return {member.id for member in listed}
