"""A worker process: it sends heartbeats, and runs the feeders that fall to it."""

import asyncio
import contextlib
import logging
import secrets
from collections.abc import Collection
from functools import partial
from pathlib import Path

from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.differences import Differences
from lowmere.core.protocol.live_sum.deal_window import DealWindow
from lowmere.core.protocol.live_sum.tick_groups import TickGroups
from lowmere.core.protocol.messages import Hello, Rejected, Renew, TryAnother, Welcome, from_farm
from lowmere.core.protocol.settings import Timings
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.link import messages as wire
from lowmere.replica.link.gateway import frame
from lowmere.replica.owner.datagram_link import LOOK_S
from lowmere.replica.owner.feeder_owner import Owner, each_guarded, read_clocks
from lowmere.replica.owner.fence_reader import FenceReader
from lowmere.replica.owner.roster_sync import key_refusal, refusal
from lowmere.replica.owner.round_driver import FaultHook
from lowmere.replica.owner.status_records.live_draw import record_draws
from lowmere.replica.owner.status_records.progress import record_progress
from lowmere.replica.ownership import placement
from lowmere.replica.ownership.assignment import assign
from lowmere.replica.ownership.clock_guard import ClockGuard
from lowmere.replica.ownership.clock_judge import AFRESH_BEATS, ClockJudge
from lowmere.replica.ownership.heartbeat import (
    DEAD_AFTER_BEATS,
    ClusterView,
    HeartbeatSender,
    forget_former_workers,
)
from lowmere.replica.ownership.placement import WorkerId
from lowmere.replica.ownership.plan import Assign, Holding, Leave, LostWorkers, Planner, store_patience_s
from lowmere.replica.ownership.reach import Stray
from lowmere.replica.ownership.shedding import Shedding
from lowmere.replica.ownership.store_pace import StorePace
from lowmere.replica.signer.signing import read_credentials, with_newest_list
from lowmere.replica.worker.clock_watch import ClockWatch
from lowmere.replica.worker.meters import MeterServer
from lowmere.replica.worker.reception import (
    CertificateDesk,
    RegisteredKeys,
    answer_hello,
    note_other_format,
)
from lowmere.replica.worker.relay_links import RelayConnector, RelayLinks, relay_connector
from lowmere.replica.worker.relayed_session import RelayedSession
from lowmere.replica.worker.resignations import Resignations
from lowmere.replica.worker.witness_check import WitnessCheck
from lowmere.runtime.clock import Clock
from lowmere.runtime.timers import SharedTimer
from lowmere.store import layout
from lowmere.store.catalogue import Bootstrap, exchange_replica_list, found
from lowmere.store.client import Client, Item, StoreUnavailable, under
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.feeder_log import Fenced
from lowmere.store.notices import Notices, keep_watching
from lowmere.store.polling import until_poll_s
from lowmere.store.recovery_marker import mark_recovery
from lowmere.store.upgrade import mark_upgraded

log = logging.getLogger(__name__)

LEAST_REST = 0.9  # of a beat, between turns. All workers drift into step, so the store syncs once for many.
GATHER_S = 0.02  # after news of a lost worker, for that of its siblings


class Worker:
    """Joins the decisions of `ownership.py` to the store, the relays, and an `Owner` for each feeder.

    Create it inside a running event loop.
    """

    def __init__(
        self,
        config: ReplicaConfig,
        index: int,
        clock: Clock,
        fault_hook: FaultHook | None = None,
        connect: RelayConnector | None = None,
    ) -> None:
        self._config, self._clock, self._fault_hook = config, clock, fault_hook
        self._port = config.farm_port + index
        self._id = WorkerId(config.member.name, index, f"{config.host}:{self._port}", secrets.token_hex(8))
        self._own, self._kept = read_credentials(config), config.replica_list_cache()
        self._list_revision = -1  # of the stored list, when it was last compared with ours
        self._enrolment_key = bytes.fromhex(config.enrolment_key)
        self._client = Client(config.member.local_client_url, config.member.tls.client(), None, self._kept)
        self._heartbeats = HeartbeatSender(self._client, self._id)
        self._fences = FenceReader(self._client)
        self._notices, self._is_stopping = Notices(self._take_changes), False
        self._deals, self._tick_groups, self._looks = DealWindow(), TickGroups(), SharedTimer(LOOK_S)
        self._witness_check = WitnessCheck(self._client, self._fences)
        self._disk, self._marked_epoch = MemberDisk(config.member), 0
        self._ownerships: dict[str, tuple[Owner, asyncio.Task[bool]]] = {}
        self._view: ClusterView | None = None
        self._turns = self._view_turn = 0  # heartbeats that were begun, and the one that brought the view
        self._view_got_s, self._has_missed_a_beat = 0.0, False
        self._pace, self._planner = StorePace(), Planner(self._id)
        self._certificates = CertificateDesk(config, self._client)
        self._timings = Timings(beat_s=0.25)  # until the store has been read
        self._news = asyncio.Event()
        self._meters = MeterServer(config, self._client, clock, self._owner_of)
        self._clock_judge = ClockJudge(self._id.replica, read_clocks(clock))
        self._clock_watch = ClockWatch(self._is_clock_disputed)
        self._resignations = Resignations(clock)
        self._lost, self._is_urgent = LostWorkers(self._id), asyncio.Event()
        self._hastened_turn = -DEAD_AFTER_BEATS
        self._registered = RegisteredKeys()
        connect = connect or relay_connector(config, index, self._kept)
        self.relays = RelayLinks(
            self._claims(), connect, self._begin_session, self._take_notice, self._owner_of
        )
        self._shedding = Shedding(clock.uptime_s)
        self.relays.batcher.timing = self._shedding.timing

    async def run(self) -> None:
        """Serve until cancelled."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self.relays.run())
                tasks.create_task(self._meters.run())
                tasks.create_task(self._witness_check.run())
                tasks.create_task(self._clock_watch.run())
                tasks.create_task(self._notices.watch(self._client))
                tasks.create_task(keep_watching(self._client, under(layout.VOTES), self._take_votes))
                tasks.create_task(record_progress(self._client, self.owners))
                tasks.create_task(record_draws(self._client, self._clock, self.owners))
                while True:
                    await self._turn(tasks)
                    await self._until_next_turn()
        finally:
            await self._client.close()

    async def hand_over_all(self) -> None:
        """Ask the other replicas to take every feeder, and serve each until they have. Keep `run` going.

        It returns at once if none can, for want of a worker or a quorum.
        """
        self._is_stopping = True
        self._is_urgent.set()
        while self._ownerships and self._view and not self._has_missed_a_beat:
            if all(each.replica == self._id.replica for each in self._view.live):
                return
            news = asyncio.create_task(self._news.wait())
            ends = [news, *(task for _, task in self._ownerships.values())]
            try:
                await asyncio.wait(ends, return_when=asyncio.FIRST_COMPLETED)
            finally:
                news.cancel()
            self._leave([each for each, (_, task) in self._ownerships.items() if task.done()])

    def owners(self) -> list[Owner]:
        """Its ownership of each feeder that it has taken and not left."""
        return [owner for owner, _ in self._ownerships.values()]

    async def _until_next_turn(self) -> None:
        """A lost worker brings it forward, but seldom, since others are judged by how many turns pass."""
        rest_s = max(until_poll_s(self._timings.beat_s), LEAST_REST * self._timings.beat_s)
        if self._turns < self._hastened_turn + DEAD_AFTER_BEATS:
            await asyncio.sleep(rest_s)
            return
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(rest_s):
                await self._is_urgent.wait()
                await asyncio.sleep(GATHER_S)
                self._hastened_turn = self._turns

    async def _turn(self, tasks: asyncio.TaskGroup) -> None:
        """Send one heartbeat, and act on the state of the cluster that comes back with it."""
        asked_s, self._turns = _now_s(), self._turns + 1
        has_given_up = self._is_stopping or (self._view is None and self._view_turn > 0)
        try:
            deadline_s = self._pace.heartbeat_s(self._timings.beat_s, has_quorum=bool(self._view))
            news = self._resignations.standing, self._resignations.take_strays()
            with self._pace.lag:
                view = await self._heartbeats.beat(
                    deadline_s,
                    *news,
                    has_given_up=has_given_up,
                    is_slow=self._pace.is_slow,
                    gives_way=self._clock_judge.gives_way,
                    lacks_witness=self._witness_check.is_failing,
                )
            self._witness_check.count_beat()
            self._pace.answered(_now_s() - asked_s, deadline_s, self._timings.beat_s)
            if view is None:
                # Every founder's copy of the rosters stays in etcd's memory. A later epoch awaits a restore.
                if self._id.index == 0 and self._config.founding and not self._disk.recovery_epoch():
                    await found(self._client, decode(Path(self._config.founding).read_bytes(), Bootstrap))
                return
            await self._follow_list(view)
            self._notices.take_read(self._heartbeats.notices)
            self._is_urgent.clear()
            view = self._lost.leave_out(view)
            self._view, self._timings = view, view.timings
            self._heartbeats.slow_workers.beat_s = view.timings.beat_s
            self._view_turn, self._view_got_s = self._turns, _now_s()
            listed = {replica.name for replica in self._own.replicas.replicas}
            self.relays.follow({each.address: each.replica for each in view.missed if each.replica in listed})
            self.relays.pace([view.sizes.get(feeder_id, 0) for feeder_id in self._ownerships])
            self._inform(self.owners(), view)
            verdicts = set(each_guarded(self.owners(), lambda owner: owner.clock_check.farms_verdict()))
            self._clock_judge.observe(view, read_clocks(self._clock), self._clock.uptime_s(), verdicts)
            self._clock_watch.look()
            self._resignations.review(view, self.owners())
            await self._take_and_leave(view, tasks)
            await forget_former_workers(self._client, view, self._id.replica, self._config.workers)
            if not view.is_upgraded and self._heartbeats.has_seen_upgraded(listed):
                await mark_upgraded(self._client, view.list_revision, self._pace.write_s)
        except StoreUnavailable as error:
            self._view_got_s += self._pace.lag.busy_s  # in which we could have heard no answer
            if self._view and _now_s() - self._view_got_s > store_patience_s(self._view):
                log.warning("no quorum here, so sending the farms elsewhere: %s", error)
                self._view = None
                self._leave(list(self._ownerships))
        finally:
            self._has_missed_a_beat = self._view_turn < self._turns
            self._shed()
            self.relays.register(self._registered.of(self.owners(), self._view.sizes if self._view else None))
            self._claim()
            self._meters.follow(self._view)
            self._news.set()
            self._news = asyncio.Event()

    async def _follow_list(self, view: ClusterView) -> None:
        """Takes up a newer replica list, from our folder or the store. Farms hear it as they reconnect."""
        if view.list_revision != self._list_revision:
            ours = self._own.replica_list, self._own.cluster_key
            self._kept.offer(await exchange_replica_list(self._client, *ours, self._pace.write_s))
            self._list_revision = view.list_revision
        if (newest := with_newest_list(self._own, self._kept)) is not self._own:
            self._own, self._list_revision = newest, -1
            log.info("now going by replica list %d", self._own.replicas.number)
            self._leave(list(self._ownerships))

    async def _take_and_leave(self, view: ClusterView, tasks: asyncio.TaskGroup) -> None:
        held = {feeder_id: _holding(*ownership) for feeder_id, ownership in self._ownerships.items()}
        if self._is_stopping:
            self._leave([each for each in held if view.fences.get(each) != held[each].fence])
            return
        actions = self._planner.actions(_now_s(), view, held)
        self._leave([each.feeder_id for each in actions if isinstance(each, Leave)])
        # Read after the heartbeat, so it is that of the store that answered. It takes a clock that is sound.
        if self._id in view.live and (recovery_epoch := self._disk.recovery_epoch()) > self._marked_epoch:
            if not view.clocks_are_split:
                await mark_recovery(self._client, recovery_epoch, view.settings, self._clock.now_s())
                self._marked_epoch = recovery_epoch
            return
        moves = [each for each in actions if isinstance(each, Assign) and self._may_move(each)]
        fences = await assign(self._client, moves, self._pace.write_s)
        if len(fences) < len(moves):
            self._heartbeats.forget_owners()
        made = [each for each in moves if each.feeder_id in fences]
        given = [each for each in made if each.worker != self._id]
        for feeder_id, _, taker in given:
            log.info("handing feeder %s to %s", feeder_id, taker.address, extra={"feeder": feeder_id})
        self._leave([each.feeder_id for each in given])
        taken = [each.feeder_id for each in made if each.worker == self._id]
        self._inform([self._take(each, fences[each], view, tasks) for each in taken], view)

    def _may_move(self, action: Assign) -> bool:
        """A round may have opened since the decision to hand its feeder over."""
        owner = self._owner_of(action.feeder_id)
        return action.worker == self._id or bool(owner and owner.machine and owner.machine.idle)

    def _take(self, feeder_id: str, fence: int, view: ClusterView, tasks: asyncio.TaskGroup) -> Owner:
        log.info("took feeder %s", feeder_id, extra={"feeder": feeder_id})
        owner = Owner(
            feeder_id,
            fence,
            self._client,
            self._own,
            self._clock,
            self._fault_hook,
            compare_clocks=self._compare_clocks,
            guard=ClockGuard(
                self._clock_judge.jumps, self._is_clock_disputed, self._clock_watch.until_in_doubt
            ),
            fences=self._fences,
            deals=self._deals,
            groups=self._tick_groups,
            looks=self._looks,
            tell_meters=partial(self._meters.tell, feeder_id),
            on_change=self._claim,
        )
        running = self._resignations.run_owner(owner, view.settings)
        self._ownerships[feeder_id] = owner, tasks.create_task(running)
        return owner

    def _inform(self, owners: Collection[Owner], view: ClusterView) -> None:
        timings, names = view.timings, {replica.name for replica in self._own.replicas.replicas}
        # A removed replica's heartbeats stay.
        addresses = placement.addresses(each for each in view.missed if each.replica in names)
        delays = self._planner.round_delays(view)
        redial_s = placement.redial_within_s(sum(view.sizes.values()), timings.patience_s)

        def inform(owner: Owner) -> None:
            owner.is_upgraded = view.is_upgraded
            owner.announce(Welcome(owner.fence, timings.patience_s, addresses, redial_s))
            clock = owner.clock_check
            owner.live_loop.doubt_clock(max(view.clock_error_s, clock.error_s()), clock.is_witnessed())
            owner.round_delays = delays.get(owner.feeder_id, owner.round_delays)

        each_guarded(owners, inform)

    def _shed(self) -> None:
        sizes = self._view.sizes if self._view else {}
        if self._shedding.review(lambda: {each: sizes.get(each, 0) for each in self._ownerships}):
            each_guarded(
                self.owners(), lambda each: each.datagrams.shed(each.feeder_id in self._shedding.shed)
            )

    def _take_changes(self, feeder_ids: Collection[str] | None) -> None:
        self._meters.notice(feeder_ids)
        each_guarded(self.owners() if feeder_ids is None else map(self._owner_of, feeder_ids), Owner.notice)

    def _take_votes(self, votes: list[Item]) -> None:
        voted_on = (self._owner_of(layout.feeder_voted_on(each.key)) for each in votes)
        each_guarded(voted_on, lambda owner: owner.votes.note_vote())
        each_guarded(() if votes else self.owners(), lambda owner: owner.votes.note_gap())

    def _is_clock_disputed(self) -> bool:
        return self._clock_judge.is_disputed(read_clocks(self._clock))

    async def _compare_clocks(self) -> None:
        """Wait until every live worker has been seen afresh. One with a wrong clock then owns nothing."""
        for _ in range(AFRESH_BEATS):
            seen = self._view_turn
            while self._view_turn == seen:
                await self._news.wait()

    def _leave(self, feeder_ids: Collection[str]) -> None:
        for feeder_id in feeder_ids:
            self._ownerships.pop(feeder_id)[1].cancel()
        if feeder_ids:
            self._claim()

    def _owner_of(self, feeder_id: str) -> Owner | None:
        return self._ownerships[feeder_id][0] if feeder_id in self._ownerships else None

    def _claim(self) -> None:
        self.relays.claim(self._claims())

    def _claims(self) -> wire.Claims:
        view, fences = self._view, {owner.feeder_id: owner.fence for owner in self.owners() if owner.machine}
        waiting = _most_waiting(view) if view else 0
        return wire.Claims(
            self._id,
            self._timings.beat_s,
            fences,
            bool(view),
            waiting,
            self._own.replica_list,
            self._has_missed_a_beat,
            loading=frozenset(owner.feeder_id for owner in self.owners() if not owner.loaded.is_set()),
        )

    def _take_notice(self, notice: wire.Notice | wire.Lost) -> None:
        match notice:
            case wire.Lost():
                if self._lost.report(self.relays.lost_by_relay(), self._own.replicas.majority):
                    self._is_urgent.set()
            case wire.SentAway(site_id, fingerprint):
                self._resignations.sent_away(Stray(site_id, fingerprint))
            case wire.Misbehaved(site_id, what):
                self.relays.bad_peers.add(site_id, what)
            case wire.TooManyConnections(site_id, fingerprint):
                self.relays.bad_peers.add_excess(
                    site_id, fingerprint, self._key_refusal(site_id, fingerprint)
                )
            case wire.WrongFormat(site_id, fingerprint, format):
                each_guarded(
                    self.owners(), lambda owner: note_other_format(owner, site_id, fingerprint, format)
                )

    def _key_refusal(self, site_id: str, fingerprint: bytes) -> str | None:
        """Why the key may not speak for the farm, if the farm is on a feeder that we own."""
        for owner in self.owners():
            if (register := owner.roster_sync.register) and site_id in register.sites:
                return key_refusal(register, site_id, fingerprint)
        return None

    async def _begin_session(self, session: RelayedSession, first: bytes | Rejected | None) -> None:
        """Serve a meter or a renewal to its end, or give a farm to its owner."""
        try:
            match from_farm(first) if isinstance(first, bytes) else first:
                case Rejected() as rejection:
                    session.reject(rejection)
                case None:
                    await self._meters.converse(session.feeder_id, session)
                case Renew() as renew:
                    await self._certificates.renew(session, session.key, renew)
                case Hello() if self._resignations.is_suspect(session.site_id):
                    session.reject(Rejected(0, "unknown", "its last message made the feeder's owner fail"))
                case Hello() as hello if await self._admit(session, hello):
                    return
        except StoreUnavailable:
            session.write(frame(TryAnother()))
        session.close()

    async def _admit(self, session: RelayedSession, hello: Hello) -> bool:
        owner, turn = self._owner_of(session.feeder_id), self._turns
        session.differences = Differences() if hello.takes_differences else None

        def is_ours() -> bool:
            return bool(owner and owner.machine and owner is self._owner_of(session.feeder_id))

        # A rebooted farm can't tell an old version from the newest, so first prove that we still own.
        needs_beat = hello.rebooted and not (owner and await self._confirm_for_check(owner, session.site_id))
        while needs_beat and self._view_turn <= turn and is_ours() and not session.has_ended:
            await self._news.wait()
        if not owner or not is_ours():
            return False
        with owner.guard.taking_from(session.site_id):
            await owner.roster_sync.catch_up(session, hello)
        if (
            session.has_ended or not is_ours()
        ):  # The farm may have a newer session, which must not be replaced.
            return False
        with owner.guard.taking_from(session.site_id):
            if not refusal(owner.roster_sync.register, session):
                self._resignations.arrived(owner, session.site_id)
            if answer_hello(owner, session, hello, session.relay):
                session.admit()
                session.listen(owner)
                return True
        return False

    async def _confirm_for_check(self, owner: Owner, site_id: str) -> bool:
        """Whether a read shows that we still own. One is made only if a check is waiting for this farm."""
        check = owner.machine.session if owner.machine else None
        if check and not check.closed and site_id in check.missing:
            with contextlib.suppress(Fenced, StoreUnavailable):
                await self._fences.confirm(owner.feeder_id, owner.fence, self._timings.beat_s)
                return True
        return False


def _now_s() -> float:
    """The event loop's time, which a simulation can replace."""
    return asyncio.get_running_loop().time()


def _most_waiting(view: ClusterView) -> int:
    """How many farms a failure may bring to one relay: the largest feeder's, or its share of all."""
    return max([*view.sizes.values(), sum(view.sizes.values()) // max(len(view.live), 1)])


def _holding(owner: Owner, task: asyncio.Task[bool]) -> Holding:
    is_idle = bool(owner.machine and owner.machine.idle)
    return Holding(
        owner.fence, is_idle, task.done(), task.done() and task.result(), not owner.loaded.is_set()
    )
