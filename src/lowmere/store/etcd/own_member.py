"""One replica's etcd member: its process, its disk and what it reports. Its supervisor says when it runs."""

import asyncio
import contextlib
import logging
import socket
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from importlib.metadata import version

from msgspec.structs import replace

from lowmere.runtime.pki.checks import expiry_s
from lowmere.store.client import Client, StoreUnavailable
from lowmere.store.etcd.config import MemberConfig, Peer
from lowmere.store.etcd.disk import Contents, MemberDisk
from lowmere.store.etcd.member_list import (
    MemberList,
    read_member_list,
    save_member_list,
)
from lowmere.store.etcd.membership import Admin
from lowmere.store.etcd.process import Etcd, find_etcd
from lowmere.store.etcd.resume import leave_proof, log_digest
from lowmere.store.etcd.server import ListedKeys
from lowmere.store.etcd.status import MemberState, Status
from lowmere.store.etcd.upkeep import Upkeep

logger = logging.getLogger(__name__)

MAX_FAILURES = 4  # in a row, after which etcd is tried only now and then
MAX_BACKOFF_S = 10.0


@dataclass
class Learner:
    """How far this member has got since it joined as a learner."""

    member_id: int
    catch_up_index: int  # etcd alone would promote a learner that has only 90% of the log
    was_restarted: bool = False
    has_answered: bool = False


class OwnMember:
    """Starts, stops and looks at this replica's member, and knows the way to the others."""

    def __init__(self, config: MemberConfig) -> None:
        """Raises SetupError if there is no good etcd, or if the disk is another replica's."""
        self._config = config
        self._program = find_etcd(config.etcd)
        self.disk = MemberDisk(config)
        self.member_list = read_member_list(config)
        recovery_epoch = 0
        with contextlib.suppress(OSError):  # The first look at the disk reports it.
            recovery_epoch = self.disk.recovery_epoch()
        self.status = Status(
            config.name,
            config.cluster_id,
            "waiting",
            "Starting.",
            recovery_epoch=recovery_epoch,
            member_list=self.member_list,
            software=version("lowmere"),
            expires_s=expiry_s(config.tls.certificate),
        )
        self.keys = ListedKeys(config)
        self._clients: dict[str, Client] = {}  # by URL
        self.etcd: Etcd | None = None
        self.sponsor = ""  # the replica through which we last reached a quorum
        self.learner: Learner | None = None
        self.private_port: int | None = None  # that a damaged member listens on, where no client looks
        self.reached = 0  # the index that the running member's log is known to have reached
        self.upkeep = Upkeep(config, self.disk, self.admin, lambda: self.status)
        # A slightly older copy of its files passes every check, and no other member can tell.
        self.on_lone_exit: Callable[[], None] = lambda: None
        self.failures = 0
        self.failure = ""
        self.retry_s = 0.0
        self._has_voted = False  # since etcd was last started
        self._killed_at: int | None = None  # the index that a voter had reached when a signal ended it

    async def follow_list(self) -> None:
        """Restarts etcd when the replica list has changed.

        etcd reads whom to trust only when it starts, and would keep a revoked key's connections open.

        It need not rejoin if it was running until now, and its disk is sound and still holds all that it had.
        """
        if not self.keys.is_outdated():
            return
        self._reap()
        etcd, learner, reached = self.etcd, self.learner, self.reached
        await self.stop()
        await self.close_clients()
        self.sponsor, self.status = "", replace(self.status, list_number=self.keys.update())
        if not etcd or not self.keys.is_listed():
            return
        found = await asyncio.to_thread(self.disk.contents, is_running=False)
        if self.disk.known_damage or self._is_as_left(found, reached):
            self.start(etcd.peer_urls, etcd.is_new and self.disk.is_new(found))
            self.learner, self.reached = learner, reached

    async def resume(self, reached: int = 1) -> None:
        """Starts etcd on a disk that is proved current, if it is sound and its log goes up to `reached`."""
        found = await asyncio.to_thread(self.disk.contents, is_running=False)
        if found.log and self._is_as_left(found, reached) and self.keys.is_listed():
            self.say("Going on with this disk, which is just as etcd left it.")
            self.start()
            self.reached = found.log.last_index

    async def stop_and_leave_proof(self) -> None:
        """Stops etcd for good, and lets another replica vouch for its disk at the next start."""
        self._reap()
        has_voted, reached = self.etcd and self._has_voted, self.reached
        await self.stop(grace_s=1.0)
        with contextlib.suppress(OSError):
            # Only the log's tail is checked here. The next start checks the rest.
            if has_voted and self._is_as_left(await asyncio.to_thread(self.disk.contents, True), reached):
                digest = await asyncio.to_thread(log_digest, self.disk)
                await leave_proof(self._config, self.disk, self.others, digest)

    def _is_as_left(self, found: Contents, reached: int) -> bool:
        """Whether the disk is sound, is the one that etcd ran on, and has all that was seen in its log."""
        last_index = found.log.last_index if found.log else 0
        return not found.damage and last_index >= reached and not self.disk.was_log_replaced()

    @property
    def others(self) -> list[Peer]:
        """The other listed replicas."""
        return [peer for peer in self.member_list.peers if peer.name != self._config.name]

    def admin(self, name: str) -> Admin:
        """The calls to a replica's member."""
        config = replace(self._config, listen_client_port=self.private_port or self._config.client_port)
        url = config.local_client_url if name == config.name else self.peer(name).client_url
        if url not in self._clients:
            self._clients[url] = Client(url, self.keys.for_etcd.client(), config.deadline_s, reads_alone=True)
        return Admin(self._clients[url], self.member_list)

    async def close_clients(self) -> None:
        """Closes the connections to every member."""
        while self._clients:
            await self._clients.popitem()[1].close()

    def peer(self, name: str) -> Peer:
        """The listed replica with this name."""
        return next(peer for peer in self.member_list.peers if peer.name == name)

    def adopt(self, member_list: MemberList) -> bool:
        """Saves a member list if it is newer, and says whether it was. We report only saved lists."""
        if member_list.number <= self.member_list.number:
            return False
        save_member_list(self._config, member_list)
        self.member_list = member_list
        self.sponsor = ""
        self.status = replace(self.status, member_list=member_list)
        logger.info(
            "%s: the replicas are %s", self._config.name, ", ".join(peer.name for peer in member_list.peers)
        )
        return True

    def say(self, sentence: str) -> None:
        """Makes this the status's sentence, and logs it if it is new."""
        if sentence != self.status.sentence:
            logger.info("%s: %s", self._config.name, sentence)
            self.status = replace(self.status, sentence=sentence)

    async def look(self) -> None:
        """Brings the status up to date with the member and its disk."""
        self._reap()
        is_copying = self.learner and not self.learner.has_answered
        is_unsound = bool(self.disk.known_damage)
        if self.etcd and not is_copying and not is_unsound and await self._confirm_voting(self.etcd):
            return
        self._reap()
        try:
            # Before it reports "waiting", which would let the others restart the store without counting it.
            reached, self._killed_at = self._killed_at, None
            if reached is not None and not self.etcd:
                await self.resume(reached)
            found = await asyncio.to_thread(self.disk.contents, is_running=self.etcd is not None)
            is_new, recovery_epoch = self.disk.is_new(found), self.disk.recovery_epoch()
        except OSError as error:
            await self.stop()
            self.count_failure(f"Can't read {self.disk.root}: {error.strerror}. Check the disk.")
            found = Contents(damage=f"it can't be read: {error.strerror}")
            is_new, recovery_epoch = False, self.status.recovery_epoch
        state: MemberState = (
            "waiting" if self.etcd is None else "catching_up" if self.learner else "no_quorum"
        )
        self.status = replace(
            self.status,
            state=state,
            is_leader=bool(self.etcd) and is_unsound and await self._leads(),
            etcd_pid=self.etcd.pid if self.etcd else None,
            is_new=is_new,
            is_full=False,
            is_failing=self.failures >= MAX_FAILURES and time.monotonic() < self.retry_s,
            recovery_epoch=recovery_epoch,
            log=found.log,
            damage=found.damage,
            has_failed=self.has_failed(),
        )

    async def _leads(self) -> bool:
        try:
            progress = await self.admin(self._config.name).progress()
        except StoreUnavailable:
            return False
        return progress.leader == progress.header.member_id

    def has_failed(self) -> bool:
        """Whether etcd has failed since it last voted, and is not just being tried again."""
        return self.failures >= (MAX_FAILURES if self.etcd else 1)

    async def _confirm_voting(self, etcd: Etcd) -> bool:
        own = self.admin(self._config.name)
        with contextlib.suppress(OSError):
            if not self.disk.pin_log():  # It could vote by the time it answers, on a log that we don't know.
                return False
            self.disk.sync_database_folder()
            etcd.trim_log()
        try:
            member_list = await own.member_list()  # A learner refuses this.
            progress = await own.progress()
        except StoreUnavailable:
            return False
        self.adopt(member_list)
        if self.status.state != "voting":
            self.disk.unmark()
        self.failures, self.learner, self.reached = 0, None, progress.applied
        self._has_voted = True
        self.status = replace(
            self.status,
            state="voting",
            is_leader=progress.leader == progress.header.member_id,
            size_bytes=progress.size_bytes,
            is_full=progress.is_full,
            checked_revision=self.upkeep.checked_revision,
            is_new=False,
            log=None,
            damage="",
            has_failed=False,
        )
        return True

    def _reap(self) -> None:
        if self.etcd is None or (code := self.etcd.exit_code()) is None:
            return
        sentence = f"etcd exited with code {code} and will be started again; see {self.etcd.log_path}."
        if code < 0 and self._has_voted:
            self._killed_at = self.reached
        if self._has_voted and not self.others:
            self.on_lone_exit()
        self._forget_etcd()
        if code >= 0:  # A signal says nothing about the disk.
            self.count_failure(sentence)
        else:
            self.say(sentence)

    def count_failure(self, sentence: str) -> None:
        """Notes that etcd could not run, and puts off the next try."""
        sentence = self.disk.lack_of_room() or sentence
        self.failures, self.failure = self.failures + 1, sentence
        backoff_s = MAX_BACKOFF_S if self.failures >= MAX_FAILURES else 0.2 * self.failures
        self.retry_s = time.monotonic() + backoff_s
        self.say(sentence)

    def start(self, peer_urls: Iterable[str] = (), is_new: bool = False) -> None:
        """Starts etcd on the disk as it is."""
        peer_urls = peer_urls or [peer.peer_url for peer in self.member_list.peers]
        if self.disk.known_damage:
            with socket.create_server(("", 0)) as unused:
                self.private_port = unused.getsockname()[1]
        port = self.private_port or self._config.client_port
        config = replace(self._config, tls=self.keys.for_etcd, listen_client_port=port)
        self.disk.pin_log(afresh=True)
        self.etcd = Etcd(self._program, config, self.disk, peer_urls, is_new)
        self.status = replace(self.status, state="no_quorum", etcd_pid=self.etcd.pid)

    async def stop(self, grace_s: float = 0.0) -> None:
        """Stops etcd, if it runs."""
        self._killed_at = None
        if self.etcd:
            await self.etcd.stop(grace_s)
            self._forget_etcd()

    def _forget_etcd(self) -> None:
        self.etcd = self.learner = self.private_port = None
        self.reached, self._has_voted = 0, False
        self.upkeep.forget()
        # Not yet "waiting": until the disk is read, the others would take it for an empty one.
        self.status = replace(
            self.status, state="no_quorum", is_leader=False, etcd_pid=None, checked_revision=0
        )
        self.disk.forget_log()
