"""Adding and replacing replicas, and when one may be stopped."""

import contextlib
from collections.abc import Callable, Mapping, Sequence

from msgspec import Struct

from lowmere.coordinator.api.routes import Call, Conflict, Done, NotFound, Routes
from lowmere.coordinator.api.status import get_status
from lowmere.coordinator.monitoring.health import ReplicaHealth
from lowmere.store.client import StoreUnavailable
from lowmere.store.member.config import MemberConfig, Peer
from lowmere.store.member.lineup import Lineup, read_lineup
from lowmere.store.member.membership import Admin, Membership
from lowmere.store.member.reshaping import against_adding, against_replacing
from lowmere.store.member.status import Link, Status

routes = Routes()
Rule = Callable[[Peer, Lineup, Membership, Mapping[str, Status]], str | None]


class Replicas(Struct, frozen=True):
    settled: bool  # Every replica votes and has a worker, so the next step of a change may be taken.
    advice: str
    replicas: tuple[ReplicaHealth, ...]
    addresses: tuple[Peer, ...]


@routes.get("/api/v1/replicas", role="viewer")
async def list_replicas(call: Call) -> Replicas:
    """Each replica's state, software and address, and whether one of them may be stopped now."""
    member, replicas = call.config.member, (await get_status(call)).replicas
    # Asked again, since the status may be from just before a replica was stopped or added.
    lineup = read_lineup(member)
    with contextlib.suppress(StoreUnavailable):
        lineup = await Admin(call.client, lineup).lineup()
    found = await _survey(member, lineup.peers)
    working = {each.name for each in replicas if each.workers and each.state == "voting"}
    voting = {name for name, status in found.items() if status.state == "voting"}
    unready = [peer.name for peer in lineup.peers if peer.name not in working & voting]
    return Replicas(not unready, _advice(unready, len(lineup.peers)), replicas, lineup.peers)


async def _survey(member: MemberConfig, peers: Sequence[Peer]) -> dict[str, Status]:
    async with Link(member.tls, 2 * member.deadline_s) as link:
        return await link.survey(peers, member.cluster_id)


def _advice(unready: Sequence[str], count: int) -> str:
    if unready:
        return f"Stop no other replica until {' and '.join(unready)} can vote and run rounds."
    if count < 3:
        return "Rounds stop while any replica is down. It takes three to ride that out."
    return "Any one replica may be stopped."


@routes.post("/api/v1/replicas", role="operator")
async def add_replica(call: Call, body: Peer, no_old_images: bool = False) -> Done:
    """Admit a replica that is running and waiting. It catches up, and only then votes.

    A lone replica gets company only with `no_old_images`: your word that no copy of it will ever be started.
    """
    if len(read_lineup(call.config.member).peers) == 1 and not no_old_images:
        raise Conflict(
            "a copy of a lone replica's folder or machine, if ever started, would not know to ask the others "
            "and could run rounds by itself. Destroy any such copy, then add --no-old-images"
        )
    lineup = await _change(call, body, against_adding, f"added replica {body.name} at {body.peer_url}")
    count = len(lineup.peers)
    more = "" if count % 2 else f" {count} replicas ride out no more than {count - 1} do, so add another."
    return Done(f"{body.name} is added, and will vote once it has caught up.{more}")


@routes.post("/api/v1/replicas/replacements", role="operator")
async def replace_replica(call: Call, body: Peer) -> Done:
    """Give the name of a replica that has stopped to a new machine, at the same address or another."""
    await _change(call, body, against_replacing, f"replaced replica {body.name}, now at {body.peer_url}")
    return Done(f"The cluster expects {body.name} at {body.peer_url}.")


@routes.post("/api/v1/replicas/{name}/renewals", role="operator")
async def record_renewal(call: Call, name: str) -> Done:
    """Record that a replica was given a new certificate. Only the operator holds the key that signs one."""
    if not read_lineup(call.config.member).named(name):
        raise NotFound(f"there is no replica called {name}")
    while not await call.change(f"renewed the certificate of replica {name}", [], []):
        continue
    return Done("The renewal is recorded.")


async def _change(call: Call, peer: Peer, rule: Rule, what: str) -> Lineup:
    member = call.config.member
    while True:
        membership = await Admin(call.client, read_lineup(member)).membership()
        lineup = membership.lineup
        assert lineup
        is_newcomer = not lineup.named(peer.name)
        found = await _survey(member, [*lineup.peers, peer] if is_newcomer else lineup.peers)
        if objection := rule(peer, lineup, membership, found):
            raise Conflict(objection)
        changed = lineup.with_peer(peer)
        conditions, writes = membership.change_to(changed, peer.name if is_newcomer else "")
        if await call.change(what, conditions, writes):
            return changed
