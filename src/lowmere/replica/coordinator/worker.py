"""A worker process: it sends heartbeats, takes the feeders that fall to it, and redirects other farms."""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections import defaultdict, deque
from functools import partial
from pathlib import Path

from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.messages import Hello, NewRoundInputs, Redirect, Rejected, Renew, Renewed, Welcome
from lowmere.core.protocol.settings import Timings
from lowmere.errors import UserError
from lowmere.replica.coordinator import gateway, placement
from lowmere.replica.coordinator.clock_guard import LATE_ROUNDS, ClockGuard, JumpDetector
from lowmere.replica.coordinator.config import ReplicaConfig
from lowmere.replica.coordinator.gateway import PeerSocket, frame
from lowmere.replica.coordinator.heartbeat import DEAD_AFTER_BEATS, ClusterView, HeartbeatSender, assign
from lowmere.replica.coordinator.meters import MeterServer
from lowmere.replica.coordinator.owner import FaultHook, Owner, read_clocks
from lowmere.replica.coordinator.placement import WorkerId
from lowmere.replica.coordinator.reach import Stray
from lowmere.replica.coordinator.resignations import Resignations
from lowmere.replica.coordinator.roster_sync import is_shut_out, key_refusal, refusal
from lowmere.replica.coordinator.signing import read_credentials, with_newest_list
from lowmere.replica.coordinator.status_records.live_draw import record_draws
from lowmere.replica.coordinator.status_records.progress import record_progress
from lowmere.replica.coordinator.witness_check import WitnessCheck
from lowmere.runtime.clock import MAX_SKEW_S, Clock
from lowmere.runtime.pki.authority import offered_key
from lowmere.store.catalogue import Bootstrap, exchange_replica_list, found
from lowmere.store.client import Client, StoreUnavailable
from lowmere.store.credentials import Register, read_register
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.recovery_marker import mark_recovery

log = logging.getLogger(__name__)

HELLO_S = 10.0
# Long enough to sit out an election, and for a standby to notice that the owner is gone.
PATIENCE_BEATS = 2 * DEAD_AFTER_BEATS
AFRESH_BEATS = DEAD_AFTER_BEATS + 1  # in which every live worker's clock is seen again
WRITE_S = 1.0  # for a change of owner to be stored
SLOW_WRITE_S = 10.0  # for that or a heartbeat, once the usual waits have proved too short
MOST_SLOW_BEATS = 2 * PATIENCE_BEATS  # A slow disk is quick now and then, which must not move feeders.
DESERTED_AFTER_BEATS = 2  # are enough for a takeover, if most of the feeder's farms have come to ask for one


class Worker:
    """Serves farms' connections and runs the rounds of the feeders that it owns.

    Create it inside a running event loop.
    """

    def __init__(
        self, config: ReplicaConfig, index: int, clock: Clock, fault_hook: FaultHook | None = None
    ) -> None:
        self._config, self._clock, self._fault_hook = config, clock, fault_hook
        self._port = config.farm_port + index
        self._id = WorkerId(config.member.name, index, f"{config.host}:{self._port}", secrets.token_hex(8))
        self._own, self._kept = read_credentials(config), config.replica_list_cache()
        self._list_revision = -1  # of the stored list, when it was last compared with ours
        self._enrolment_key = bytes.fromhex(config.enrolment_key)
        self._client = Client(config.member.local_client_url, config.member.tls.client(), None, self._kept)
        self._heartbeats = HeartbeatSender(self._client, self._id)
        self._witness_check = WitnessCheck(self._client)
        self._disk, self._marked_epoch = MemberDisk(config.member), 0
        self._ownerships: dict[str, tuple[Owner, asyncio.Task[bool]]] = {}
        self._view: ClusterView | None = None
        self._view_asked_s = self._view_got_s = 0.0
        self._slow_beats = 0  # quick heartbeats that it takes to show that the store is no longer slow
        self._alive_s: dict[WorkerId, float] = {}  # Each has beaten since then.
        self._waiting_farms: defaultdict[str, set[str]] = defaultdict(set)  # farms that wait here, by feeder
        self._standbys: dict[str, WorkerId] = {}
        self._registers: dict[str, Register | None] = {}  # as last read for a renewal, since that is costly
        self._timings = Timings(beat_s=0.25)  # until the store has been read
        self._news = asyncio.Event()
        self._meters = MeterServer(config, self._client, clock, self._owner_of)
        self._jumps = JumpDetector(read_clocks(clock))
        self._offsets_s: deque[float] = deque(maxlen=AFRESH_BEATS)  # our clock's, at the last heartbeats
        self._gives_way = False  # Farms have outvoted our clock, and the replicas' clocks still differ.
        self._outvoted_s = -math.inf  # when they last did, as our uptime
        self._resignations = Resignations(clock)

    async def run(self) -> None:
        """Serve until cancelled."""
        host, tls = self._config.member.listen_host, self._config.farm_tls.server()
        try:
            async with asyncio.TaskGroup() as tasks:
                handlers = self._converse, self._key_refusal, self._meters.converse
                limits = self._most_waiting, self._is_registered
                tasks.create_task(
                    gateway.serve(host, self._port, tls, *handlers, self._kept.headers, *limits)
                )
                tasks.create_task(self._meters.run())
                tasks.create_task(self._witness_check.run())
                tasks.create_task(record_progress(self._client, self.owners))
                tasks.create_task(record_draws(self._client, self._clock, self.owners))
                while True:
                    await self._turn(tasks)
                    await asyncio.sleep(self._timings.beat_s)
        finally:
            await self._client.close()

    def owners(self) -> list[Owner]:
        """Its ownership of each feeder that it has taken and not left."""
        return [owner for owner, _ in self._ownerships.values()]

    @property
    def _is_slow(self) -> bool:
        return self._slow_beats > 0

    async def _turn(self, tasks: asyncio.TaskGroup) -> None:
        """Send one heartbeat, and act on the state of the cluster that comes back with it."""
        asked_s = time.monotonic()
        has_given_up = self._view is None and self._view_got_s > 0
        try:
            # Short, in case the store's leader died with our request. But every disk may be slower than that.
            usual_s = max(2 * self._timings.beat_s, 0.5)
            deadline_s = usual_s if self._view and not self._is_slow else max(usual_s, SLOW_WRITE_S)
            news = self._standbys, self._resignations.standing, self._resignations.take_strays()
            view = await self._heartbeats.beat(
                deadline_s,
                *news,
                has_given_up=has_given_up,
                is_slow=self._is_slow,
                gives_way=self._gives_way,
                lacks_witness=self._witness_check.is_failing,
            )
            self._witness_check.count_beat()
            if usual_s < min(time.monotonic() - asked_s, deadline_s):
                self._slow_beats = min(2 * self._slow_beats + 1, MOST_SLOW_BEATS)
            else:
                self._slow_beats = max(self._slow_beats - 1, 0)
            if view is None:
                # Every founder's copy of the rosters stays in etcd's memory. A later epoch awaits a restore.
                if self._id.index == 0 and self._config.founding and not self._disk.recovery_epoch():
                    await found(self._client, decode(Path(self._config.founding).read_bytes(), Bootstrap))
                return
            await self._follow_list(view)
            if self._view and view.notice != self._view.notice:
                for owner in self.owners():
                    owner.notice()
            self._view, self._timings = view, view.timings
            self._jumps.recent_jump_s(now := read_clocks(self._clock), view.settings)  # so that it can settle
            self._offsets_s.append(now.offset_s)
            self._alive_s = {
                worker: self._alive_s.get(worker, 0.0) if missed else self._view_asked_s
                for worker, missed in view.missed.items()
            }
            self._view_asked_s, self._view_got_s = asked_s, time.monotonic()
            for owner in self.owners():  # Only now that the other workers can know it too.
                self._announce_standby(owner)
            self._heed_farms_clocks(view)
            self._resignations.review(view, self.owners())
            await self._take_and_leave(view, tasks)
            self._choose_standbys(view)
        except StoreUnavailable as error:
            if self._view and time.monotonic() - self._view_got_s > PATIENCE_BEATS * self._timings.beat_s:
                log.warning("no quorum here, so sending the farms elsewhere: %s", error)
                self._view = None
                for feeder_id in list(self._ownerships):
                    self._leave(feeder_id)
        finally:
            self._meters.follow(self._view)
            self._news.set()
            self._news = asyncio.Event()

    async def _follow_list(self, view: ClusterView) -> None:
        """Takes up a newer replica list, from our folder or the store. Farms hear it as they reconnect."""
        if view.list_revision != self._list_revision:
            own = self._own
            self._kept.offer(await exchange_replica_list(self._client, own.replica_list, own.cluster_key))
            self._list_revision = view.list_revision
        if (newest := with_newest_list(self._own, self._kept)) is not self._own:
            self._own, self._list_revision = newest, -1
            log.info("now going by replica list %d", self._own.replicas.number)
            for feeder_id in list(self._ownerships):
                self._leave(feeder_id)

    async def _take_and_leave(self, view: ClusterView, tasks: asyncio.TaskGroup) -> None:
        for feeder_id, (owner, task) in list(self._ownerships.items()):
            is_deposed = view.fences.get(feeder_id) != owner.fence or self._id not in view.live
            # After a failure, only once the others can know of it, or we would take the feeder straight back.
            if is_deposed or (task.done() and (feeder_id in view.vacant or not task.result())):
                self._leave(feeder_id)
        # Read after the heartbeat, so it is that of the store that answered. It takes a clock that is sound.
        if self._id in view.live and (recovery_epoch := self._disk.recovery_epoch()) > self._marked_epoch:
            if view.clocks_are_split:
                return
            await mark_recovery(self._client, recovery_epoch, view.settings, self._clock.now_s())
            self._marked_epoch = recovery_epoch
            return
        successors = {
            each: worker for each, worker in view.standbys.items() if view.owners[each] not in view.live
        }
        owners = view.owners | {each: worker for each, worker in successors.items() if worker in view.live}
        owners = {each: worker for each, worker in owners.items() if each not in view.vacant}
        for feeder_id, worker in placement.place(view.sizes, owners, view.live, view.resigned).items():
            if feeder_id in self._ownerships or not (
                worker == self._id or self._is_deserted(view, feeder_id)
            ):
                continue
            if fence := await self._assign(feeder_id, view.fences.get(feeder_id, 0), self._id):
                log.info("took feeder %s", feeder_id, extra={"feeder": feeder_id})
                owner = Owner(
                    feeder_id,
                    fence,
                    self._client,
                    self._own,
                    self._clock,
                    self._fault_hook,
                    compare_clocks=self._compare_clocks,
                    guard=ClockGuard(self._jumps, self._is_clock_disputed),
                    tell_meters=partial(self._meters.tell, feeder_id),
                )
                running = self._resignations.run_owner(owner, view.settings)
                self._ownerships[feeder_id] = owner, tasks.create_task(running)
                self._choose_standbys(view)
                self._announce_standby(owner)
        if self._ownerships and (
            move := placement.handover(view.sizes, view.owners, view.live, self._id, view.resigned)
        ):
            await self._hand_over(*move)

    def _is_deserted(self, view: ClusterView, feeder_id: str) -> bool:
        """Whether a feeder's owner is overdue, and most of its farms have come here to ask for another.

        Neither sign is enough alone: heartbeats are late on a busy machine, and farms may lie.
        """
        owner = view.owners.get(feeder_id)
        overdue = owner in view.live and view.missed[owner] >= DESERTED_AFTER_BEATS
        most_are_here = 2 * len(self._waiting_farms[feeder_id]) > view.sizes[feeder_id]
        return overdue and most_are_here and self._id in view.live

    def _choose_standbys(self, view: ClusterView) -> None:
        owners = view.owners | dict.fromkeys(self._ownerships, self._id)
        chosen = (
            placement.standbys(view.sizes, owners, view.live, self._id.replica, view.resigned)
            if self._ownerships
            else {}
        )
        self._standbys = {
            feeder_id: worker for feeder_id, worker in chosen.items() if feeder_id in self._ownerships
        }

    def _announce_standby(self, owner: Owner) -> None:
        worker = self._standbys.get(owner.feeder_id)
        replicas = placement.addresses(self._alive_s)
        owner.announce(Welcome(worker.address if worker else None, self._timings.patience_s, replicas))

    def _heed_farms_clocks(self, view: ClusterView) -> None:
        """Their verdict stands until our clock is set, or we would take their feeder straight back.

        But if another replica is outvoted too, the farms' clocks may be what is wrong. Then we give way
        however far they are from ours, and ask them again after a round.
        """
        are_both_out, now_s = bool(view.giving_way - {self._id.replica}), self._clock.uptime_s()
        within = math.inf if are_both_out else LATE_ROUNDS
        is_upheld = any(each.machine and not each.is_outvoted for each in self.owners())
        if not view.clocks_are_split or is_upheld or self._was_clock_just_set():
            self._gives_way = False
        elif any(each.is_outvoted_within(within) for each in self.owners()):
            self._gives_way, self._outvoted_s = True, now_s
        elif are_both_out and now_s > self._outvoted_s + view.settings.round_s:
            self._gives_way = False

    def _is_clock_disputed(self) -> bool:
        """Whether the replicas' clocks have no majority, or ours was set too lately for that to show."""
        return self._was_clock_just_set() or bool(self._view and self._view.clocks_are_split)

    def _was_clock_just_set(self) -> bool:
        offset_s = read_clocks(self._clock).offset_s
        return any(abs(each - offset_s) > MAX_SKEW_S for each in self._offsets_s)

    async def _compare_clocks(self) -> None:
        """Wait until every live worker has been seen afresh. One with a wrong clock then owns nothing."""
        for _ in range(AFRESH_BEATS):
            since_s = time.monotonic()
            while self._view_got_s < since_s:
                await self._news.wait()

    async def _hand_over(self, feeder_id: str, taker: WorkerId) -> None:
        """Give a feeder to another worker if it is between rounds, when that costs farms only a reconnect."""
        owner = self._owner_of(feeder_id)
        if owner and owner.machine and owner.machine.idle:
            log.info("handing feeder %s to %s", feeder_id, taker.address, extra=owner.fields)
            await self._assign(feeder_id, owner.fence, taker)
            self._leave(feeder_id)

    async def _assign(self, feeder_id: str, fence: int, worker: WorkerId) -> int | None:
        return await assign(
            self._client, feeder_id, fence, worker, SLOW_WRITE_S if self._is_slow else WRITE_S
        )

    def _leave(self, feeder_id: str) -> None:
        self._ownerships.pop(feeder_id)[1].cancel()

    def _owner_of(self, feeder_id: str) -> Owner | None:
        return self._ownerships[feeder_id][0] if feeder_id in self._ownerships else None

    def _most_waiting(self) -> int:
        """How many farms a takeover may bring here: the largest feeder's, or our share of all."""
        if not (view := self._view) or not view.sizes:
            return 0
        return max(*view.sizes.values(), sum(view.sizes.values()) // max(len(view.live), 1))

    def _is_registered(self, site_id: str, fingerprint: bytes) -> bool:
        """Whether the register of a feeder that we own names this very key for the farm."""
        registers = (owner.roster_sync.register for owner in self.owners())
        is_named = any(each and each.of(site_id).key == fingerprint for each in registers)
        return is_named and not self._key_refusal(site_id, fingerprint)

    def _key_refusal(self, site_id: str, fingerprint: bytes) -> str | None:
        """Why the key may not speak for the farm, if the farm is on a feeder that we own."""
        for owner in self.owners():
            if (register := owner.roster_sync.register) and site_id in register.sites:
                return key_refusal(register, site_id, fingerprint)
        return None

    async def _converse(self, connection: PeerSocket) -> None:
        connection.count_rate_by(self._clock.uptime_s)  # A simulated hour's reports come within seconds.
        try:
            async with asyncio.timeout(HELLO_S):  # `wait_for` can swallow our cancellation.
                hello = await connection.receive()
        except TimeoutError:
            return
        if not isinstance(hello, Hello | Renew):
            if hello:
                connection.reject(
                    hello if isinstance(hello, Rejected) else Rejected(0, "unexpected", "say Hello")
                )
            return
        card = hello.card
        if card.site_id != connection.site_id or not card.is_signed_by(self._enrolment_key):
            connection.reject(Rejected(0, "unknown", "the card does not match the certificate"))
            return
        try:
            await (
                self._admit(connection, hello) if isinstance(hello, Hello) else self._renew(connection, hello)
            )
        except StoreUnavailable:
            connection.write(frame(Redirect(None)))

    async def _renew(self, connection: PeerSocket, renew: Renew) -> None:
        feeder_id = renew.card.feeder_id
        register = await read_register(self._client, feeder_id, self._registers.get(feeder_id))
        self._registers[feeder_id] = register
        if reason := refusal(register, connection):
            connection.reject(Rejected(0, "unknown", reason))
            return
        try:  # A certificate for another key opens nothing until the register names that key.
            key = offered_key(renew.tls_key) if renew.tls_key else connection.key
        except UserError as error:
            connection.reject(Rejected(0, "malformed", str(error)))
            return
        connection.write(frame(Renewed(self._config.farm_authority().renew(connection.site_id, key))))

    async def _admit(self, connection: PeerSocket, hello: Hello) -> None:
        card, hello_s = hello.card, time.monotonic()
        if owner := await self._find_owner(hello, hello_s):
            await owner.roster_sync.catch_up(connection, hello)
            if not refusal(owner.roster_sync.register, connection):
                self._resignations.arrived(owner, card.site_id)
        if not owner or not owner.machine or not owner.welcome:
            if (address := self._elsewhere(hello, hello_s)) and address == hello.lost:
                self._resignations.sent_back(Stray(card.site_id, connection.fingerprint))
            connection.write(frame(Redirect(address)))
        elif reason := refusal(owner.roster_sync.register, connection, card):
            is_out = is_shut_out(owner.roster_sync.register, card.site_id)
            connection.reject(Rejected(0, "unknown", reason, is_out))
        elif owner.is_outvoted:
            owner.heard_clock(card.site_id, hello.wall_s)
            connection.write(frame(Rejected(0, "unknown", "the replicas' clocks differ")))
        elif card.site_id not in owner.machine.config.site_ids:
            owner.heard_clock(card.site_id, hello.wall_s)  # That round may be waiting for farms' clocks.
            if outlook := owner.machine.outlook:
                connection.write(frame(NewRoundInputs(outlook.for_farm(card.site_id))))
            connection.write(
                frame(Rejected(0, "unknown", "this farm is new, and takes part from the next round"))
            )
        elif owner.is_checking_with_older_card(card):
            connection.write(frame(Rejected(0, "unknown", "its new keys take part from the next round")))
        else:
            owner.heard_clock(card.site_id, hello.wall_s)
            connection.admit()
            connection.write(frame(owner.welcome))
            owner.roster_sync.greet(connection, hello)
            await owner.attend(owner.machine, connection, card, hello.live_sum)

    async def _find_owner(self, hello: Hello, hello_s: float) -> Owner | None:
        """Our ownership of the farm's feeder. A farm that has lost its owner may wait for the takeover."""
        feeder_id, site_id = hello.card.feeder_id, hello.card.site_id
        until_s = hello_s + (PATIENCE_BEATS + DEAD_AFTER_BEATS) * self._timings.beat_s
        while time.monotonic() < until_s:
            owner = self._owner_of(feeder_id)
            if owner and not owner.loaded.is_set():
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(until_s - time.monotonic()):
                        await owner.loaded.wait()
                continue
            # A rebooted farm can't tell an old version from the newest, so first prove that we still own.
            if owner and (not hello.rebooted or self._view_asked_s > hello_s):
                return owner
            if not self._view or self._elsewhere(hello, hello_s):
                break
            self._waiting_farms[feeder_id].add(site_id)
            try:
                await self._news.wait()
            finally:
                self._waiting_farms[feeder_id].discard(site_id)
        return None

    def _elsewhere(self, hello: Hello, hello_s: float) -> str | None:
        """The owner's address. If the farm has just lost it, only once we know that it is still there."""
        worker = self._view.owners.get(hello.card.feeder_id) if self._view else None
        if not self._view or worker not in self._view.live or worker == self._id:
            return None
        return worker.address if worker.address != hello.lost or self._alive_s[worker] > hello_s else None
