"""Passing the lead on from a member whose disk is slow, since every member's requests wait for its syncs.

Raft replaces a leader only if it falls silent. All disks may be slow together, and then nothing is gained, so
the lead goes only to a voter whose syncs were much quicker, over the same seconds, many times in a row.
That voter must also have all the leader's links, or the move would cut a member off.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Mapping
from typing import NoReturn

from lowmere.store.client import BadRequest, StoreUnavailable
from lowmere.store.etcd.config import MemberConfig
from lowmere.store.etcd.membership import Admin, Syncs
from lowmere.store.polling import sleep_to_poll

logger = logging.getLogger(__name__)

LOOK_S = 2.0
LOOKS = 4  # in a row, so that a stall moves nothing
SYNCS_PER_DEADLINE = 10  # A disk that manages fewer is slow: a request waits for several.
QUICKER = 4  # times


class SyncComparison:
    """Compares the leader's syncs with the other voters', from one look to the next. It does no I/O."""

    def __init__(self, leader: int, slow_s: float) -> None:
        self._leader, self._slow_s = leader, slow_s
        self._last: Mapping[int, Syncs] = {}
        self._quicker_looks: dict[int, int] = {}
        self.is_slow = False  # the leader, at the last look

    def successor(self, syncs: Mapping[int, Syncs]) -> int | None:
        """Takes a look's totals, by member id. Returns the member that should lead instead, if any."""
        means_s = {
            member: (now.total_s - last.total_s) / (now.count - last.count)
            for member, now in syncs.items()
            if (last := self._last.get(member)) and now.count > last.count and now.total_s >= last.total_s
        }
        own_s = means_s.get(self._leader, 0.0)
        self._last, self.is_slow = syncs, own_s > self._slow_s
        self._quicker_looks = {
            member: self._quicker_looks.get(member, 0) + 1
            for member, mean_s in means_s.items()
            if self.is_slow and QUICKER * mean_s < own_s and self._keeps_every_link(member, syncs)
        }
        proven = [member for member, looks in self._quicker_looks.items() if looks >= LOOKS]
        return min(proven, key=means_s.__getitem__, default=None)

    def _keeps_every_link(self, member: int, syncs: Mapping[int, Syncs]) -> bool:
        return all(
            other in syncs[member].linked and (other not in syncs or member in syncs[other].linked)
            for other in syncs[self._leader].linked - {member}
        )


async def pass_on_a_slow_lead(
    config: MemberConfig, admin: Callable[[str], Admin], is_leader: Callable[[], bool]
) -> NoReturn:
    """Watches this replica's member whenever it leads, until cancelled. `admin` gives a replica's member."""
    while True:
        await sleep_to_poll(LOOK_S)
        try:
            if is_leader():
                await _watch_while_leading(config, admin)
        except (StoreUnavailable, BadRequest, OSError) as error:
            logger.debug("%s: its syncs were not compared: %s", config.name, error)


async def _watch_while_leading(config: MemberConfig, admin: Callable[[str], Admin]) -> None:
    own = admin(config.name)
    my_id = (await own.progress(LOOK_S)).header.member_id
    comparison = SyncComparison(my_id, config.deadline_s / SYNCS_PER_DEADLINE)
    while (await own.progress(LOOK_S)).leader == my_id:
        own = admin(config.name)  # with the newest member list
        names = await own.voters() if comparison.is_slow else {my_id: config.name}
        syncs = await _read_syncs(names, admin)
        if successor := comparison.successor(syncs):
            message = "%s: Passing the lead to %s, since this replica's disk is slow. Check the disk."
            logger.warning(message, config.name, names[successor])
            await own.hand_over(successor)
            return
        await sleep_to_poll(LOOK_S)


async def _read_syncs(names: Mapping[int, str], admin: Callable[[str], Admin]) -> dict[int, Syncs]:
    found: dict[int, Syncs] = {}

    async def read(member: int) -> None:
        with contextlib.suppress(StoreUnavailable, StopIteration):  # or its replica has just been removed
            found[member] = await admin(names[member]).syncs(LOOK_S)

    await asyncio.gather(*map(read, names))
    return found
