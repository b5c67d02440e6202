"""The supervisors' statuses, without waiting again for one that is known to be silent."""

import asyncio
from collections.abc import Sequence

from lowmere.store.etcd.config import MemberConfig, Peer
from lowmere.store.etcd.status import Status, SupervisorClient

TIMED_OUT = 0.9  # of the deadline. A request that fails sooner was refused, which holds nobody up.


class RollCall:
    """Asks every supervisor. Create it inside a running event loop, and close it.

    One that lets a request time out is asked again and again in the background. Once one of those has timed
    out too, it counts as silent without being waited for, until it answers one.
    """

    def __init__(self, supervisors: SupervisorClient, member: MemberConfig) -> None:
        self._supervisors, self._member = supervisors, member
        self._asking: dict[Peer, asyncio.Task[None]] = {}
        self._silent: list[Peer] = []

    async def statuses(self, peers: Sequence[Peer]) -> dict[str, Status]:
        """The status, by name, of each that answers now."""
        for peer, asking in list(self._asking.items()):
            if asking.done() or peer not in peers:
                self._asking.pop(peer).cancel()
        asked = [each for each in peers if each not in self._silent]
        found, has_timed_out = await self._survey(asked)
        for peer in asked if has_timed_out else ():
            if peer.name not in found and peer not in self._asking:
                self._asking[peer] = asyncio.create_task(self._keep_asking(peer))
        return found

    def close(self) -> None:
        """Stops asking."""
        for asking in self._asking.values():
            asking.cancel()

    async def _keep_asking(self, peer: Peer) -> None:
        if not await self._times_out(peer):  # It may have been this process that stood still.
            return
        self._silent.append(peer)
        try:
            while await self._times_out(peer):
                pass
        finally:
            self._silent.remove(peer)

    async def _times_out(self, peer: Peer) -> bool:
        found, has_timed_out = await self._survey([peer])
        return has_timed_out and peer.name not in found

    async def _survey(self, peers: Sequence[Peer]) -> tuple[dict[str, Status], bool]:
        loop = asyncio.get_running_loop()
        limit_s = loop.time() + TIMED_OUT * self._member.deadline_s
        return await self._supervisors.survey(peers, self._member.cluster_id), loop.time() >= limit_s
