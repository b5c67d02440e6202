"""The loop that observes, asks `start_policy`, acts and says why. Nothing else starts the etcd member."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Iterable

from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.replica_list import SignedReplicaList
from lowmere.store import layout
from lowmere.store.client import BadRequest, StoreUnavailable
from lowmere.store.etcd import quota, snapshot_copy, wal
from lowmere.store.etcd.config import MemberConfig, SetupError
from lowmere.store.etcd.copies import CopyInDoubt
from lowmere.store.etcd.member_list import UNKNOWN, MemberList, PushMemberList, newest
from lowmere.store.etcd.membership import MEMBER_LIST_KEY, Admin, Membership
from lowmere.store.etcd.own_member import Learner, OwnMember
from lowmere.store.etcd.process import kill_when_frozen
from lowmere.store.etcd.recovery import (
    HALT_S,
    STEP_DEADLINE_S,
    Follow,
    Found,
    Halt,
    Lead,
    SupervisorCommand,
    restart_voters,
)
from lowmere.store.etcd.restart_policy import known_commit
from lowmere.store.etcd.resume import HeldProofs, HoldProof, SpendProof, claim_proof, void_proofs
from lowmere.store.etcd.server import serve
from lowmere.store.etcd.slow_leader import pass_on_a_slow_lead
from lowmere.store.etcd.sockets import limit_sockets
from lowmere.store.etcd.start_policy import Observation, awaited_by_best_log, blocker, decide
from lowmere.store.etcd.status import Status, SupervisorClient
from lowmere.store.etcd.steps import Action, NextStep
from lowmere.store.etcd.wal_records import Damaged
from lowmere.store.polling import sleep_to_poll, until_poll_s
from lowmere.store.segments import SegmentFolder

logger = logging.getLogger(__name__)

VOTING_TURN_S = 0.5
WAITING_TURN_S = 0.1
IN_DOUBT_TURN_S = 2.0
TEACH_S = 0.5
LISTEN_ALONE_S = 3.0  # for replicas that were added after this one's folder was copied


class Supervisor:
    """Runs one replica's etcd member, and lets it vote only with a log that is known to be current."""

    def __init__(self, config: MemberConfig, copy_doubt: str = "") -> None:
        """Raises SetupError if there is no good etcd, or if the disk is another replica's."""
        self._config, self._own = config, OwnMember(config)
        self._copy_doubt, self._history = copy_doubt, SegmentFolder.on_disk(config.data_dir)
        with contextlib.suppress(OSError):  # A disk that can't be written never votes.
            self._history.mark(is_filled=False)  # It may be an old one.
        self.unresponsive: set[str] = set()  # as in the status; the launcher keeps it
        # Set when a recovery begins, and when a lone member that has an outside copy has ended by itself.
        self.store_may_be_older = asyncio.Event()
        if copy_doubt:
            self._own.on_lone_exit = self.store_may_be_older.set
        self._turn_lock = asyncio.Lock()
        self._proofs = HeldProofs()
        self._swept = 0  # the last member list found to have no member of a removed replica
        self._blocker = ""
        self._blocked_since_s = 0.0
        self._turns_had = self._void_mark = 0
        self._halted_until_s = self._listens_until_s = 0.0

    @property
    def status(self) -> Status:
        """What this replica tells the others and the operator."""
        return replace(
            self._own.status,
            copy_doubt=self._copy_doubt,
            write_fault=self._own.disk.write_fault(),
            has_history=self._history.is_filled(),
            unresponsive=tuple(sorted(self.unresponsive)),
        )

    def set_copy_doubt(self, doubt: str) -> None:
        """Sets the status's `copy_doubt`."""
        self._copy_doubt = doubt

    async def run(self) -> None:
        """Supervises until it is cancelled. etcd stops with it, and dies with this process."""
        own, config = self._own, self._config
        async with contextlib.AsyncExitStack() as stack:
            link = await stack.enter_async_context(
                SupervisorClient(config.tls, config.deadline_s, own.keys.list_cache)
            )
            stack.push_async_callback(own.close_clients)
            stack.push_async_callback(own.stop)
            await self._resume_if_proved()
            await own.look()  # Others must never take "not read yet" for "empty".
            server = await serve(config, own.keys, lambda: self.status, self._take_order)
            stack.push_async_callback(server.cleanup)
            stack.push_async_callback(own.stop_and_leave_proof)
            stack.callback((upkeep := asyncio.create_task(own.upkeep.run(link))).cancel)
            stack.callback(asyncio.create_task(self._teach(link)).cancel)
            stack.callback(asyncio.create_task(kill_when_frozen(lambda: own.etcd)).cancel)
            slow_lead = pass_on_a_slow_lead(config, own.admin, lambda: own.status.is_leader)
            stack.callback(asyncio.create_task(slow_lead).cancel)
            stack.callback(asyncio.create_task(own.keys.spread(link, lambda: own.member_list.peers)).cancel)
            limits = limit_sockets(lambda: own.status.etcd_pid, config.peer_port, own.keys.addresses)
            stack.callback(asyncio.create_task(limits).cancel)
            self._listens_until_s = time.monotonic() + LISTEN_ALONE_S
            while not upkeep.done():
                async with self._turn_lock:
                    pause_s = await self._turn(link)
                await asyncio.sleep(pause_s)
            upkeep.result()

    async def _resume_if_proved(self) -> None:
        """It is tried once, before the others can see this replica wait and restart the store without it."""
        own = self._own
        if await claim_proof(self._config, own.disk, own.others):
            with contextlib.suppress(OSError):  # The first turn reports it.
                await own.follow_list()
                await own.resume()

    async def _teach(self, link: SupervisorClient) -> None:
        """Keeps pushing the member list to any replica that has an older one.

        A machine that was put back may know none of the others' addresses, or take itself for the only one.
        """
        while True:
            if self._own.member_list.number > 0:
                await link.announce(self._own.member_list, but=self._config.name)
            await sleep_to_poll(TEACH_S)

    async def _turn(self, link: SupervisorClient) -> float:
        own = self._own
        try:
            try:
                await own.follow_list()
            finally:
                await own.look()
            if hold := self._reason_to_hold():
                own.say(hold)
                return WAITING_TURN_S
            began_s = time.monotonic()
            seen = await self._observe(link)
            stored = seen.membership.member_list if seen.membership else None
            if own.adopt(
                newest(own.member_list, stored, *(each.member_list for each in seen.others.values()))
            ):
                return 0.0  # We have asked the wrong replicas.
            if await self._adopt_logged_change(seen):
                return 0.0
            if time.monotonic() - began_s > 10 * self._config.deadline_s or own.keys.is_outdated():
                return 0.0  # We were paused, or keys were revoked, and what we saw may no longer hold.
            step = decide(seen)
            own.say(step.sentence + quota.FULL * seen.me.is_full + own.disk.note_on_damaged_copies())
            if step.action is Action.WAIT:
                return until_poll_s(VOTING_TURN_S) if seen.me.state == "voting" else WAITING_TURN_S
            await self._act(step, seen, link)
        except (StoreUnavailable, BadRequest, Malformed) as error:
            own.say(f"Trying again after an error: {error}.")
            return IN_DOUBT_TURN_S if isinstance(error, CopyInDoubt) else WAITING_TURN_S
        except OSError as error:
            own.count_failure(f"Can't run etcd: {error}. Check the disk.")
            return WAITING_TURN_S
        return 0.0

    async def _adopt_logged_change(self, seen: Observation) -> bool:
        """Takes up a change of replicas that nobody lived to save, if it dropped those that are silent."""
        own = self._own
        if not (silent := awaited_by_best_log(seen)):
            return False
        members, keys = await asyncio.to_thread(
            own.disk.logged_values,
            known_commit(seen.me, seen.others.values()),
            MEMBER_LIST_KEY,
            layout.REPLICA_LIST,
        )
        logged = newest(own.member_list, decode(members, MemberList) if members else None)
        if any(logged.includes(own.peer(name)) for name in silent):
            return False
        if keys and own.keys.list_cache:
            own.keys.list_cache.offer(decode(keys, SignedReplicaList))
        return own.adopt(logged)

    def _reason_to_hold(self) -> str | None:
        own = self._own
        if time.monotonic() < self._halted_until_s:
            return "Halted for the operator's recovery."
        is_alone = len(own.member_list.peers) == 1 and not own.status.is_new
        if own.etcd is None and is_alone and time.monotonic() < self._listens_until_s:
            return "Listening for other replicas before starting alone."
        if own.etcd is None and time.monotonic() < own.retry_s:
            return own.failure
        return None

    async def _observe(self, link: SupervisorClient) -> Observation:
        own = self._own
        config, peers = self._config, own.member_list.peers
        is_in_member_list = (
            own.member_list.number != UNKNOWN and own.member_list.includes(config.me) and own.keys.is_listed()
        )
        seen = Observation(
            tuple(peer.name for peer in peers), own.status, {}, is_in_member_list=is_in_member_list
        )
        if own.status.state == "voting":
            own.sponsor, self._blocker, self._turns_had, self._void_mark = "", "", 0, 0
            if own.member_list.order and self._swept < (number := own.member_list.number):
                self._swept = 0 if await own.admin(config.name).remove_left_over() else number
            return seen
        # A survey waits for the slowest replica, so skip it while the way is clear.
        membership = await self._ask_membership([own.sponsor] if own.sponsor else [])
        others = {}
        is_clear = membership and not blocker(seen, membership) and membership.newcomer != config.name
        if not is_clear or not own.keys.is_informed or own.disk.known_damage:
            others = await link.survey(
                (peer for peer in peers if peer.name != config.name), config.cluster_id
            )
            own.keys.heard_from(others)
            sponsors = [name for name, each in others.items() if each.state == "voting"]
            membership = await self._ask_membership(
                n for n in sponsors if others[n].recovery_epoch >= own.status.recovery_epoch
            )
        if membership and (name := blocker(seen, membership)) and name != self._blocker:
            self._blocker, self._blocked_since_s = name, time.monotonic()
        blocked_s = time.monotonic() - self._blocked_since_s if self._blocker else 0.0
        seen = replace(seen, others=others, membership=membership, is_informed=own.keys.is_informed)
        seen = replace(seen, blocked_s=blocked_s, turns_had=self._turns_had, void_mark=self._void_mark)
        seen = replace(seen, is_unsound=bool(own.disk.known_damage), has_clients=not own.private_port)
        if own.learner and membership:
            return await self._observe_learner(seen, own.learner)
        return seen

    async def _observe_learner(self, seen: Observation, learner: Learner) -> Observation:
        seen = replace(seen, learner_id=learner.member_id)
        try:
            deadline_s = self._config.deadline_s / (1 if learner.was_restarted else 2)
            progress = await self._own.admin(seen.me.name).progress(deadline_s)
        except StoreUnavailable:
            return replace(seen, is_mute=not learner.was_restarted and not learner.has_answered)
        learner.has_answered = True
        return replace(seen, caught_up=progress.applied >= learner.catch_up_index)

    async def _ask_membership(self, names: Iterable[str]) -> Membership | None:
        for name in names:
            try:
                membership = await self._own.admin(name).membership()
            except StoreUnavailable as error:
                logger.debug("%s: no membership from %s: %s", self._config.name, name, error)
            else:
                self._own.sponsor = name
                return membership
        self._own.sponsor = ""
        return None

    async def _act(self, step: NextStep, seen: Observation, link: SupervisorClient) -> None:
        own = self._own
        if step.action in (Action.START, Action.JOIN) and own.others:
            own.disk.mark_unproved()
        if step.action is Action.FOUND:
            own.start(is_new=True)
        elif step.action is Action.START and seen.me.log:
            await void_proofs(link, self._config.name, own.others)
            own.start()
            own.reached = seen.me.log.last_index
        elif step.action in (Action.COMMIT, Action.COPY_LOG) and seen.me.log:
            await self._write_log(seen.me.log, seen.others.get(step.name))
        elif step.action is Action.STOP:
            await own.stop()
        elif step.action is Action.RESTART and (learner := own.learner):
            await own.stop()
            own.start()
            own.learner, learner.was_restarted = learner, True
        elif step.action is Action.SHUT_OUT_CLIENTS:
            await own.stop()
            own.start()
        elif step.action is Action.HAND_OVER and step.member:
            await own.admin(self._config.name).hand_over(step.member.id)
        elif step.action is Action.PROMOTE and step.member and seen.membership:
            if await own.upkeep.learner_may_vote(seen.membership, link):
                own.disk.sync_database_folder()
                await own.admin(own.sponsor).promote(step.member.id)
        elif step.action is Action.JOIN:
            await self._join(own.admin(own.sponsor), await link.ask(own.peer(own.sponsor)))
        else:
            await self._change_membership(step, seen, own.admin(own.sponsor))

    async def _write_log(self, ours: wal.Log, source: Status | None) -> None:
        """Brings the stopped member's log up to the source's; or with none, commits it."""
        own = self._own
        try:
            if not (source and source.log):
                return await asyncio.to_thread(wal.commit_all, own.disk.wal_dir, ours)
            async with SupervisorClient.of(self._config, STEP_DEADLINE_S) as link:
                if ours.last_index < source.log.snapshot_index:  # The next turn copies the rest.
                    return await snapshot_copy.install(own.disk, link, own.peer(source.name), source.log)
                url = f"{own.peer(source.name).supervisor_url}/log/{ours.commit}"
                tail = decode(await link.fetch(url, name=source.name), wal.Tail)
            await asyncio.to_thread(wal.extend, own.disk.wal_dir, tail, source.log)
        except (ValueError, Damaged) as error:
            raise CopyInDoubt(str(error)) from None
        finally:
            own.disk.forget_log()

    async def _change_membership(self, step: NextStep, seen: Observation, sponsor: Admin) -> None:
        if step.action is Action.ADD_PLACEHOLDER:
            await sponsor.add(self._own.peer(step.name), as_learner=False)
        elif step.action is Action.RESTART_OTHERS and seen.membership:
            await restart_voters(self._config, self._own.others, seen.membership)
            self._void_mark = seen.membership.leaving_revision
        elif step.action is Action.SETTLE_IN:
            await sponsor.settle_in(self._config.name)
        elif step.action is Action.MARK_LEAVING and step.member and seen.membership:
            await sponsor.mark_leaving(step.member.id, seen.membership)
        elif step.action is Action.REMOVE and step.member:
            await sponsor.remove(step.member.id)

    async def _join(self, sponsor: Admin, sponsor_status: Status) -> None:
        members = await sponsor.add(self._config.me, as_learner=True)
        if self._blocker:  # If that one takes our place again, it gets its full time.
            self._blocker, self._turns_had = "", self._turns_had + 1
        catch_up_index = (await sponsor.progress()).commit
        # A majority of the replicas, not counting this one, has just committed our addition, and so holds
        # every confirmed write. Only now is this disk not needed.
        await asyncio.to_thread(self._own.disk.set_aside, sponsor_status.recovery_epoch)
        self._own.start([member.peer_url for member in members])
        my_id = next(member.id for member in members if member.peer_url == self._config.me.peer_url)
        self._own.learner = Learner(my_id, catch_up_index)

    async def _take_order(self, order: SupervisorCommand) -> None:
        if isinstance(order, HoldProof | SpendProof):
            self._proofs.obey(order)
            return
        async with self._turn_lock:
            await self._obey(order)

    async def _obey(self, order: Halt | Lead | Follow | Found | PushMemberList) -> None:
        own = self._own
        await own.follow_list()
        if isinstance(order, PushMemberList):
            # A third replica is added only after we have saved the second, so this disk is from the past.
            if len(own.member_list.peers) == 1 and len(order.member_list.peers) > 2:
                await own.stop()
            own.adopt(order.member_list)
            return
        if isinstance(order, Halt):
            own.failures = own.failures if own.has_failed() else 0
            await own.stop()
            self._proofs.clear()
            self._halted_until_s = 0.0 if order.is_brief else time.monotonic() + HALT_S
            await own.look()
            return
        if isinstance(order, Found):
            if own.etcd or own.status.log:
                raise SetupError("This replica has a log, so no empty store was founded.")
            own.disk.set_aside(order.recovery_epoch)
            own.disk.mark_new()
            await own.look()
            return
        if time.monotonic() >= self._halted_until_s or order.recovery_epoch <= own.status.recovery_epoch:
            raise SetupError("This replica was not halted for that recovery. Run it again.")
        if isinstance(order, Lead) and own.status.log:
            own.disk.set_recovery_epoch(order.recovery_epoch)
            wal.append_new_membership(own.disk.wal_dir, own.status.log, order.term, order.peer_urls)
        elif isinstance(order, Follow):
            own.disk.set_aside(order.recovery_epoch)
        else:
            raise SetupError("This replica has no log to recover from.")
        self.store_may_be_older.set()
        self._halted_until_s, own.sponsor, own.failures = 0.0, "", 0
        own.status = replace(own.status, recovery_epoch=order.recovery_epoch, log=None)
        own.start(order.peer_urls if isinstance(order, Follow) else ())
