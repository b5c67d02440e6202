"""What a supervisor does for its member's copy of the store, beside its turns."""

import itertools
import logging
import time
from collections.abc import Callable
from typing import NoReturn

from lowmere.store.client import BadRequest, StoreUnavailable
from lowmere.store.etcd import copies, quota
from lowmere.store.etcd.config import MemberConfig
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.membership import Admin, Membership
from lowmere.store.etcd.status import Status, SupervisorClient
from lowmere.store.polling import sleep_to_poll

logger = logging.getLogger(__name__)

TURN_S = 2.0
# A member applies no write while it hashes, at about 1 GB a second. So a large store is hashed seldom.
HASHED_BYTES_PER_S = 10**6
HURRY = 20  # times as often during a rejoin, which a damaged voter holds up
FOLLOWER_TURNS = 10  # The leader compares copies at every turn. The rest stand in for it at one in so many.


class Upkeep:
    """Keeps one member's copy equal to the others' and within its quota, or marks it as damaged."""

    def __init__(
        self,
        config: MemberConfig,
        disk: MemberDisk,
        admin: Callable[[str], Admin],
        status: Callable[[], Status],
    ) -> None:
        """`admin` gives the calls to a replica's member, and `status` this supervisor's own."""
        self._config, self._disk, self._admin, self._status = config, disk, admin, status
        self.checked_revision = 0  # up to which the running member's database has passed a check
        self._differs_since = 0  # the revision at which it was first seen to differ from another
        self._compared_s, self._compared_revision = time.monotonic(), 0
        self._turns = itertools.count(1)
        self._leader = ""  # as of the last survey

    def forget(self) -> None:
        """Notes that the member has stopped."""
        self.checked_revision = self._differs_since = self._compared_revision = 0

    async def run(self, link: SupervisorClient) -> NoReturn:
        """Looks after the copy whenever its member votes, until it is cancelled."""
        next_try_s = 0.0
        while True:
            me = self._status()
            try:
                if me.is_full and time.monotonic() >= next_try_s:
                    if not await quota.make_room(self._admin(me.name), self._disk, self._config.quota_bytes):
                        next_try_s = time.monotonic() + quota.RETRY_S
                elif me.state == "voting" and await self._is_due(me, link):
                    await self._compare(me, link)
            except (StoreUnavailable, BadRequest, OSError) as error:
                logger.debug("%s: its copy was not looked after: %s", me.name, error)
            await sleep_to_poll(TURN_S)

    async def _is_due(self, me: Status, link: SupervisorClient) -> bool:
        assert me.member_list
        if len(peers := me.member_list.peers) == 1:
            return False
        stands_in = next(self._turns) % FOLLOWER_TURNS == 0
        if not stands_in and await self._is_left_to_the_leader(me, link):
            return False
        others = (await link.survey((peer for peer in peers if peer.name != me.name), me.cluster_id)).values()
        self._leader = next((each.name for each in others if each.is_leader), "")
        if self._differs_since or any(each.checked_revision > self._compared_revision for each in others):
            return True  # We have seen a difference, or another has.
        hurry = HURRY if any(each.state == "catching_up" for each in others) else 1
        if hurry == 1 and self._leader and not stands_in:
            return False
        is_time = (time.monotonic() - self._compared_s) * HASHED_BYTES_PER_S * hurry >= me.size_bytes
        return is_time or not await copies.are_in_step({peer.name: self._admin(peer.name) for peer in peers})

    async def _is_left_to_the_leader(self, me: Status, link: SupervisorClient) -> bool:
        """Whether another replica still leads, and neither it nor we have seen a difference."""
        assert me.member_list
        if self._differs_since or not (peer := me.member_list.named(self._leader)):
            return False
        leader = (await link.survey([peer], me.cluster_id)).get(peer.name)
        return bool(leader and leader.is_leader and leader.checked_revision <= self._compared_revision)

    async def _compare(self, me: Status, link: SupervisorClient) -> None:
        member_list = self._status().member_list
        assert member_list
        peers, self._compared_s = member_list.peers, time.monotonic()
        found = await copies.compare({peer.name: self._admin(peer.name) for peer in peers})
        if me.name not in found.hashes:
            return
        self._compared_revision = found.revision
        if found.is_unanimous:
            self._differs_since = 0
            return
        damage = await copies.find_damage(self._admin(me.name), self._disk.scratch)
        others = {} if damage else await link.survey(peers, me.cluster_id)
        if (now := self._status()).etcd_pid != me.etcd_pid or now.state == "waiting":
            return
        self._differs_since = self._differs_since or found.revision
        if not damage and copies.is_outvoted(me, others, found, self._differs_since):
            damage = f"at revision {found.revision} it differs from most replicas'"
        if damage:
            self._disk.mark_damaged(damage)
        else:
            self.checked_revision = found.revision

    async def learner_may_vote(self, membership: Membership, link: SupervisorClient) -> bool:
        """Whether what this learner has copied is sound. Raises StoreUnavailable while that can't be told."""
        config, member_list = self._config, self._status().member_list
        assert member_list
        names = {each.name for each in membership.members if not each.is_learner}
        voters = [peer for peer in member_list.peers if peer.name in names - {config.name}]
        admins = {peer.name: self._admin(peer.name) for peer in voters}
        found = await copies.compare(admins)
        source = admins[name := min(found.hashes)]
        if len(found.hashes) == 1 and (damage := await copies.find_damage(source, self._disk.scratch)):
            raise copies.CopyInDoubt(f"this is a copy of {name}, whose data is damaged ({damage})")
        commit = (await source.progress()).commit
        mine = await copies.learner_hash(config, self._admin(config.name), commit, found)
        unheard = await link.survey(
            (peer for peer in voters if peer.name not in found.hashes), config.cluster_id
        )
        if len(found.hashes) + sum(bool(each.damage) for each in unheard.values()) <= len(names) // 2:
            raise StoreUnavailable("too few voters answered for their copies of the store")
        if not found.is_unanimous:
            self._differs_since = self._differs_since or found.revision
            heard = await link.survey(
                (each for each in voters if each.name in found.hashes), config.cluster_id
            )
            checked = [each for each in heard.values() if each.checked_revision >= self._differs_since]
            if len(checked) < len(found.hashes) or any(each.damage for each in checked):
                raise copies.CopyInDoubt(f"the copies of {found.names} differ, and are being checked")
            await copies.require_same_writes(admins, found)
        if not (is_sound := mine in found.hashes.values()):
            self._disk.mark_damaged("what it copied differs from the voters' data")
        return is_sound
