"""Adding, replacing and removing replicas, and when one may be stopped."""

import asyncio
import contextlib
from collections.abc import Callable, Collection, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.messages import SignedReplicaList
from lowmere.core.protocol.replica_list import LoneHistory, ReplicaList, verify_list
from lowmere.errors import UserError
from lowmere.replica.answers.replicas import Outage, Replicas
from lowmere.replica.api.feeders import named_feeders
from lowmere.replica.api.routes import Conflict, Done, Failure, NotFound, RequestContext, Routes
from lowmere.replica.api.status import get_status
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.monitoring.diagnosis import CHARGING_HELD
from lowmere.replica.monitoring.health import Health, ReplicaHealth
from lowmere.runtime.pki.replica_list_cache import HEADER, list_from_text
from lowmere.store import layout
from lowmere.store.all_feeders import for_all
from lowmere.store.audit import AuditEvent
from lowmere.store.audit_kind import AuditKind
from lowmere.store.client import Client, Put, StoreUnavailable, under
from lowmere.store.etcd.config import MemberConfig, Peer
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.member_list import MemberList, read_member_list
from lowmere.store.etcd.membership import Admin, Membership
from lowmere.store.etcd.reconfigure import against_adding, against_removing, against_replacing, unsettled
from lowmere.store.etcd.status import Status, SupervisorClient
from lowmere.store.votes import loses_its_version, read_lone_history

routes = Routes()
_AS_STOLEN = ", as stolen, and put charging on hold"
_CHANGING = "Stop no replica until the last change of the store's voters has ended."
MemberListRule = Callable[[Peer, MemberList, Membership, Mapping[str, Status]], str | None]


class ReplicasChanged(Done, frozen=True):
    """A stored change of replicas. A machine that is made afresh from the co-op's folder needs the list."""

    member_list: MemberList


class NoQuorumFailure(Failure, frozen=True, kw_only=True):
    """The body of a 503 from a replica that can reach no quorum."""

    outage: Outage


def outage_of(config: ReplicaConfig, health: Health) -> Outage:
    """The replicas' names, states and addresses, and the signed list: enough to replace those that are lost.

    What each replica says of itself can name its files, and is left out.
    """
    more = "For more, run `lowmere status replica.toml` on a replica's machine."
    replicas = tuple(
        each if each.state == "silent" else ReplicaHealth(each.name, each.state, f"No quorum. {more}")
        for each in health.replicas
    )
    members, listed = read_member_list(config.member), config.replica_list_cache().headers()[HEADER]
    advice = _advice([peer.name for peer in members.peers], len(members.peers))
    return Outage(
        False,
        advice,
        replicas,
        members.peers,
        listed,
        members,
        health.now_s,
        replace(health, replicas=replicas),
    )


class ReplicaChange(Struct, frozen=True, forbid_unknown_fields=True):
    """A replica to add, replace or remove, and the replica list that follows from that."""

    peer: Peer
    replica_list: str  # the next, in base64. Only the operator holds the key that signs one.


@routes.get("/api/v1/replicas", role="viewer")
async def list_replicas(call: RequestContext) -> Replicas:
    """Each replica's state, software and address, and whether one of them may be stopped now."""
    member, replicas = call.config.member, (await get_status(call)).replicas
    # Asked again, since the status may be from just before a replica was stopped or added.
    member_list = read_member_list(member)
    with contextlib.suppress(StoreUnavailable):
        member_list = await Admin(call.client, member_list).member_list()
    found, kept = await _survey(member, member_list.peers), call.config.replica_list_cache()
    replicas = tuple(each for each in replicas if member_list.named(each.name))
    working = {each.name for each in replicas if each.workers and each.is_signing}
    voting = {
        name
        for name, each in found.items()
        if (each.state, each.list_number) == ("voting", kept.replicas.number) and not each.unresponsive
    }
    unready = [peer.name for peer in member_list.peers if peer.name not in working & voting]
    fetching = [] if unready else await _fetching_history(call, member_list, found)
    is_changing = not unready and not await _has_every_member_settled(member, member_list)
    return Replicas(
        not (unready or is_changing or fetching),
        _CHANGING if is_changing else _history_advice(fetching) or _advice(unready, len(member_list.peers)),
        replicas,
        member_list.peers,
        kept.headers()[HEADER],
        member_list,
        call.clock.now_s(),
    )


async def _fetching_history(
    call: RequestContext, member_list: MemberList, found: dict[str, Status]
) -> list[str]:
    """The listed replicas that have yet to say that they hold all the history, if any has left the store."""
    (index,) = await call.client.read(under(layout.SEGMENTS, limit=1))
    return [
        name for name, each in found.items() if index and member_list.named(name) and not each.has_history
    ]


def _history_advice(names: Sequence[str]) -> str:
    return f"Stop no other replica while old history is copied to {' and '.join(names)}." if names else ""


async def _has_every_member_settled(member: MemberConfig, member_list: MemberList) -> bool:
    """Whether each replica's own etcd has exactly the listed voters. It counts its quorum among those."""

    async def has_settled(peer: Peer) -> bool:
        url = member.local_client_url if peer.name == member.name else peer.client_url
        client = Client(url, member.tls.client(), 2 * member.deadline_s, reads_alone=True)
        try:
            return not unsettled(member_list, await Admin(client, member_list).membership())
        except StoreUnavailable:
            return False
        finally:
            await client.close()

    return all(await asyncio.gather(*map(has_settled, member_list.peers)))


async def _survey(
    member: MemberConfig, peers: Sequence[Peer], newcomer_key: bytes | None = None
) -> dict[str, Status]:
    async with SupervisorClient(
        member.tls, 2 * member.deadline_s, member.replica_list_cache(), newcomer_key
    ) as link:
        return await link.survey(peers, member.cluster_id)


def _advice(unready: Sequence[str], count: int) -> str:
    if unready:
        return f"Stop no other replica until {' and '.join(unready)} can vote, run rounds and take commands."
    if count < 3:
        return "Rounds stop while any replica is down. It takes three to ride that out."
    return "Any one replica may be stopped."


@routes.get("/api/v1/replicas/lone-history", role="operator")
async def lone_history(call: RequestContext) -> LoneHistory:
    """How far the store has got. The list that grows a cluster of one must hold this."""
    return (await read_lone_history(call.client, MemberDisk(call.config.member).recovery_epoch()))[0]


@routes.post("/api/v1/replicas", role="operator")
async def add_replica(
    call: RequestContext, body: ReplicaChange, no_old_images: bool = False
) -> ReplicasChanged:
    """Admit a replica that is running and waiting. It catches up, and only then votes.

    To grow a cluster of one, set `no_old_images=true`. This confirms that no copy or snapshot of that replica
    will be started again, which could split the cluster.
    """
    if len(read_member_list(call.config.member).peers) == 1 and not no_old_images:
        raise Conflict(
            "a copy of a lone replica's folder or machine, if ever started, would not know to ask the others "
            "and could run rounds by itself. Destroy any such copy, then add --no-old-images"
        )
    peer = body.peer
    member_list = await _change(call, body, against_adding, f"added replica {peer.name} at {peer.peer_url}")
    done = f"{peer.name} is added, and will vote once it has caught up.{_if_even(member_list)}"
    return ReplicasChanged(done, member_list)


@routes.post("/api/v1/replicas/replacements", role="operator")
async def replace_replica(call: RequestContext, body: ReplicaChange, stolen: bool = False) -> ReplicasChanged:
    """Give a replica's name to a new machine, at the same address or another, and revoke its old keys.

    It must have stopped, unless it is `stolen`. Then the list must hold all charging.
    """
    peer = body.peer
    what = f"replaced replica {peer.name}, now at {peer.peer_url}{_AS_STOLEN * stolen}"
    member_list = await _change(call, body, against_replacing, what, is_stolen=stolen)
    done = f"The old keys of {peer.name} are revoked, and the cluster expects it at {peer.peer_url}."
    return ReplicasChanged(done + f" {CHARGING_HELD}" * stolen, member_list)


@routes.post("/api/v1/replicas/removals", role="operator")
async def remove_replica(call: RequestContext, body: ReplicaChange, stolen: bool = False) -> ReplicasChanged:
    """Take a replica out of the cluster, running or not, and revoke its keys.

    If it is `stolen`, the list must hold all charging.
    """
    name = body.peer.name
    what = f"removed replica {name}{_AS_STOLEN * stolen}"
    member_list = await _change(call, body, against_removing, what, is_removal=True, is_stolen=stolen)
    done = f"{name} is removed, and its keys are revoked.{_if_even(member_list)}"
    return ReplicasChanged(done + f" {CHARGING_HELD}" * stolen, member_list)


class Theft(Struct, frozen=True, forbid_unknown_fields=True):
    """The replica list that follows from a theft that was found after the replica's removal."""

    replica_list: str  # the next, in base64, with the same replicas


@routes.post("/api/v1/replicas/{name}/thefts", role="operator")
async def record_theft(call: RequestContext, name: str, body: Theft) -> Done:
    """Hold all charging, since a replica that has been removed may have been stolen before that."""
    (signed, listed), kept = offered_list(call, body.replica_list), call.config.replica_list_cache()
    (stored,) = await call.read(layout.REPLICA_LIST)
    for item in stored:  # Our own file may not have it yet.
        with contextlib.suppress(Malformed):
            kept.offer(decode(item.value, SignedReplicaList))
    if any(each.name == name for each in kept.refresh().replicas):
        raise Conflict(f"{name} is still a replica; remove or replace it as stolen")
    last = kept.replicas
    if listed.number <= last.number or listed.replicas != last.replicas or not listed.holds_charging:
        raise Conflict(
            f"replica list {listed.number} must follow the cluster's, {last.number}, "
            "and only hold all charging; try again"
        )
    event = AuditEvent(f"reported the removed replica {name}{_AS_STOLEN}", AuditKind.REPLICA, name)
    await call.commit(event, Put(layout.REPLICA_LIST, encode(signed)))
    kept.offer(signed)
    return Done(f"{name} was removed already. {CHARGING_HELD}")


class RevocationDate(Struct, frozen=True, forbid_unknown_fields=True):
    """The replica list that dates a revocation which was made without a quorum."""

    replica_list: str  # the next, in base64, with only its `revocations` changed


@routes.post("/api/v1/replicas/revocation-dates", role="operator")
async def date_revocation(call: RequestContext, body: RevocationDate) -> Done:
    """Finish a replacement that was made without a quorum, so that the old keys sign for no later round."""
    (signed, listed), kept = offered_list(call, body.replica_list), call.config.replica_list_cache()
    (stored,) = await call.read(layout.REPLICA_LIST)
    for item in stored:  # Our own file may not have it yet.
        with contextlib.suppress(Malformed):
            kept.offer(decode(item.value, SignedReplicaList))
    last = kept.refresh()
    if (
        listed.number <= last.number
        or replace(listed, number=last.number, revocations=last.revocations) != last
    ):
        raise Conflict(
            f"replica list {listed.number} must follow the cluster's, {last.number}, "
            "and only date its revocations; try again"
        )
    event = AuditEvent("finished revoking the keys of replicas that were replaced without a quorum")
    await call.commit(event, Put(layout.REPLICA_LIST, encode(signed)))
    kept.offer(signed)
    return Done("The keys that were replaced without a quorum can sign for no later round.")


@routes.post("/api/v1/replicas/{name}/renewals", role="operator")
async def record_renewal(call: RequestContext, name: str) -> Done:
    """Record that a replica was given a new certificate. Only the operator holds the key that signs one."""
    if not read_member_list(call.config.member).named(name):
        raise NotFound(f"there is no replica called {name}")
    await call.commit(AuditEvent(f"renewed the certificate of replica {name}"))
    return Done("The renewal is recorded.")


def _if_even(member_list: MemberList) -> str:
    count = len(member_list.peers)
    return "" if count % 2 else f" {count} replicas ride out no more than {count - 1} do, so add another."


def offered_list(call: RequestContext, text: str) -> tuple[SignedReplicaList, ReplicaList]:
    """The replica list in a request. Raises UserError unless the cluster key signed it."""
    try:
        signed = list_from_text(text)
        return signed, verify_list(signed, bytes.fromhex(call.config.cluster_key))
    except Malformed as error:
        raise UserError(f"`replica_list`: {error}") from None


async def _change(
    call: RequestContext,
    body: ReplicaChange,
    rule: MemberListRule,
    what: str,
    *,
    is_removal: bool = False,
    is_stolen: bool = False,
) -> MemberList:
    """Store the next member list and the next replica list together."""
    member, peer, kept = call.config.member, body.peer, call.config.replica_list_cache()
    signed, listed = offered_list(call, body.replica_list)
    if is_stolen and not listed.holds_charging:
        raise UserError("`replica_list` lets farms charge, but after a theft it must hold all charging")
    key = next((each.tls_key for each in listed.replicas if each.name == peer.name), None)
    membership = await Admin(call.client, read_member_list(member)).membership()
    member_list = membership.member_list
    assert member_list
    is_newcomer = not member_list.named(peer.name)
    found = await _survey(member, [*member_list.peers, peer] if is_newcomer else member_list.peers, key)
    if is_stolen and not is_removal:
        found.pop(peer.name, None)
    if objection := rule(peer, member_list, membership, found):
        raise Conflict(objection)
    changed = member_list.without(peer.name) if is_removal else member_list.with_peer(peer)
    _check_follows(listed, kept.refresh(), changed, peer.name)
    if not is_stolen:
        _check_revokes_no_other(listed, kept.replicas, found.keys() - {peer.name})
        await refuse_to_lose_a_version(call, kept.replicas, listed)
        if is_removal and peer.name in found and (fetching := await _fetching_history(call, changed, found)):
            raise Conflict(_history_advice(fetching))
    if is_newcomer and len(member_list.peers) == 1:
        history, unchanged = await read_lone_history(call.client, MemberDisk(member).recovery_epoch())
        if listed.lone_history != history:
            raise Conflict(f"replica list {listed.number} does not vouch for the last round; try again")
        call.conditions.extend(unchanged)
    conditions, writes = membership.change_to(changed, peer.name if is_newcomer else "")
    event = AuditEvent(what, AuditKind.REPLICA, peer.name)
    call.conditions.extend(conditions)
    await call.commit(event, *writes, Put(layout.REPLICA_LIST, encode(signed)))
    kept.offer(signed)
    async with SupervisorClient(member.tls, 2 * member.deadline_s, kept) as link:
        await link.announce(changed, but=peer.name)
    return changed


async def refuse_to_lose_a_version(call: RequestContext, last: ReplicaList, listed: ReplicaList) -> None:
    """Raises Conflict if no replica of the next list has signed a feeder's active version (P1)."""
    cluster_key = bytes.fromhex(call.config.cluster_key)

    async def check(client: Client, feeder_id: str) -> None:
        with contextlib.suppress(Malformed):  # A head that can't be read holds no version.
            if await loses_its_version(client, layout.FeederKeys(feeder_id), cluster_key, last, listed):
                raise Conflict(
                    f"no other replica is known to have signed the version that feeder {feeder_id}'s farms "
                    "hold, so they could give it up; try again after the next round. If that feeder's rounds "
                    "wait for farms that won't come, `lowmere confirm-clock` starts them"
                )

    await for_all(call.client, await named_feeders(call.client, None), check)


def _check_revokes_no_other(listed: ReplicaList, last: ReplicaList, running: Collection[str]) -> None:
    """The list may carry a replacement that was made without a quorum, and whose old machine came back."""
    for each in last.replicas:
        if each.name in running and each not in listed.replicas:
            raise Conflict(
                f"{each.name} was replaced while there was no quorum, but its old machine is running, and "
                f"this would shut it out. First stop it, and start `replicas/{each.name}` in its place"
            )


def _check_follows(listed: ReplicaList, last: ReplicaList, member_list: MemberList, name: str) -> None:
    """The list must be of the next member list, with new keys for `name` and no keys that were revoked.

    Only a confirmation may end a hold on charging.
    """
    since = {each.name: each.since for each in listed.replicas}
    is_behind = listed.charge_from_s < last.charge_from_s or any(
        since[each.name] < each.since + (each.name == name) for each in last.replicas if each.name in since
    )
    if listed.number <= last.number or is_behind or since.keys() != {peer.name for peer in member_list.peers}:
        raise Conflict(
            f"replica list {listed.number} does not follow the cluster's, {last.number}; try again"
        )
