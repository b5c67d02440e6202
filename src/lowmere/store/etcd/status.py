"""What a supervisor tells the other supervisors and the operator, and how to ask."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Iterable
from email.utils import parsedate_to_datetime
from functools import cache
from typing import BinaryIO, ClassVar, Literal, Self, cast

import aiohttp
from msgspec import Struct

from lowmere.core.protocol.codec import Malformed, NewerFormat, decode_json, encode_json
from lowmere.runtime.pki.checks import key_fingerprint
from lowmere.runtime.pki.keyed_response import KeyedResponse
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache
from lowmere.runtime.pki.tls import TlsFiles
from lowmere.store.client import StoreUnavailable
from lowmere.store.connector import PatientConnector
from lowmere.store.etcd.config import MemberConfig, Peer
from lowmere.store.etcd.member_list import MemberList, PushMemberList, newest
from lowmere.store.etcd.wal import Log

# waiting: etcd is not running.  catching_up: it runs as a learner.
# no_quorum: it runs as a voter, but can't confirm a read.  voting: all is well.
MemberState = Literal["waiting", "catching_up", "no_quorum", "voting"]


class Status(Struct, frozen=True):
    """One supervisor's report on its replica's etcd member and disk."""

    FORMAT: ClassVar[int] = 2  # It is sent as JSON, in which an earlier release passes over new fields.

    name: str
    cluster_id: str
    state: MemberState
    sentence: str = ""
    is_leader: bool = False
    etcd_pid: int | None = None
    size_bytes: int = 0
    is_new: bool = False  # marked for a new cluster, and never part of an election
    is_failing: bool = False  # etcd keeps exiting, so nobody should count on it
    recovery_epoch: int = 0
    log: Log | None = None  # not read while voting
    member_list: MemberList | None = None  # the newest that it has saved
    software: str = ""
    expires_s: float = 0.0  # its certificate
    damage: str = ""  # which of etcd's files failed its check; there is then no `log`
    has_failed: bool = False  # etcd's last start ended in an error, so no recovery may rest on this log
    list_number: int = 0  # of the replica list that its etcd goes by
    checked_revision: int = 0  # up to which its database last passed a check while etcd ran
    is_full: bool = False  # The store is over its quota, and takes no writes.
    write_fault: str = ""  # why its disk may not take the signer's record of the next outcome
    copy_doubt: str = ""  # why the store may lack something that this replica's outside copy holds
    has_history: bool = False  # Since it started, its disk was found to hold every segment that can be had.
    unresponsive: tuple[str, ...] = ()  # those of its processes that hang, or keep ending


@cache  # It is asked ten times a second.
def _complain(sentence: str) -> None:
    logging.getLogger(__name__).error(sentence)


class SupervisorClient:
    """Makes requests to replicas' supervisors. Use it as an async context manager."""

    def __init__(
        self,
        tls: TlsFiles,
        deadline_s: float,
        kept: ReplicaListCache | None = None,
        newcomer_key: bytes | None = None,
    ) -> None:
        """With `kept`, each request passes the replica list both ways, and only listed keys are believed."""
        self._kept, self._newcomer_key, self._own_key = kept, newcomer_key, key_fingerprint(tls.certificate)
        self.clock_leads_s: dict[str, float] = {}  # over this machine's, of each replica that has answered
        self._session = aiohttp.ClientSession(
            connector=PatientConnector(ssl=tls.client()),
            timeout=aiohttp.ClientTimeout(deadline_s),
            response_class=KeyedResponse,
        )

    @classmethod
    def of(cls, config: MemberConfig, deadline_s: float) -> Self:
        """A client with this replica's certificate and its replica list."""
        return cls(config.tls, deadline_s, config.replica_list_cache())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()

    async def fetch(
        self,
        url: str,
        order: Struct | None = None,
        name: str = "",
        query: bytes = b"",
        save_to: BinaryIO | None = None,
    ) -> bytes:
        """The answer at a URL of the replica called `name`, or of any listed one. `query` is a GET's body.

        With `save_to`, the answer is written there instead, and the deadline is for each part of it.
        """
        method, body = ("GET", query or None) if order is None else ("POST", encode_json(order))
        headers = self._kept.headers() if self._kept else {}
        timeout = self._session.timeout
        if save_to:
            timeout = aiohttp.ClientTimeout(connect=timeout.total, sock_read=timeout.total)
        try:
            async with self._session.request(
                method, url, data=body, headers=headers, timeout=timeout
            ) as response:
                while save_to and response.status == 200 and (part := await response.content.readany()):
                    save_to.write(part)
                answer = await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise StoreUnavailable(f"{url} does not answer: {str(error) or 'timed out'}") from None
        if kept := self._kept:
            kept.hear(response.headers)
            key = cast(KeyedResponse, response).server_key
            is_listed = kept.name_of(key) == name if name else kept.name_of(key)
            if not is_listed and key not in (self._newcomer_key, self._own_key):
                raise StoreUnavailable(f"{url} lacks its key in replica list {self._number()}")
        if response.status != 200:
            raise StoreUnavailable(f"{url} refused: {answer[:300].decode(errors='replace')}")
        with contextlib.suppress(ValueError):  # Every release's answer is dated.
            told_s = parsedate_to_datetime(response.headers.get("Date", "")).timestamp()
            self.clock_leads_s[name] = told_s - time.time()
        return answer

    async def ask(self, peer: Peer, order: Struct | None = None) -> Status:
        """A supervisor's status, after it has obeyed `order`, if any. Raises StoreUnavailable."""
        url = f"{peer.supervisor_url}/{'status' if order is None else 'order'}"
        answer = await self.fetch(url, order, peer.name)
        try:
            return decode_json(answer, Status)
        except NewerFormat as error:
            _complain(sentence := f"the answer of {peer.name} is {error}")
            raise StoreUnavailable(sentence) from None
        except Malformed as error:
            raise StoreUnavailable(f"{peer.supervisor_url} is not a supervisor: {error}") from None

    async def survey(self, peers: Iterable[Peer], cluster_id: str) -> dict[str, Status]:
        """The status, by name, of each peer that answers and is who it should be."""
        found: dict[str, Status] = {}
        peers, number = list(peers), self._number()

        async def ask_one(peer: Peer) -> None:
            try:
                answer = await self.ask(peer)
            except StoreUnavailable:
                return
            if (answer.name, answer.cluster_id) == (peer.name, cluster_id):
                found[peer.name] = answer

        await asyncio.gather(*map(ask_one, peers))
        # One answer may have shown that the key behind another is revoked.
        return found if self._number() == number else await self.survey(peers, cluster_id)

    def _number(self) -> int:
        return self._kept.refresh().number if self._kept else 0

    async def teach(self, peer: Peer, member_list: MemberList) -> None:
        """Pushes the member list to a peer that has an older one, if it answers."""
        with contextlib.suppress(StoreUnavailable):
            if (known := (await self.ask(peer)).member_list) and known.number < member_list.number:
                await self.ask(peer, PushMemberList(member_list))

    async def announce(self, member_list: MemberList, but: str) -> None:
        """Have a stored change saved at once. If all restarted first, they'd wait for one that is gone."""
        await asyncio.gather(
            *(self.teach(peer, member_list) for peer in member_list.peers if peer.name != but)
        )

    async def survey_member_list(
        self, member_list: MemberList, cluster_id: str
    ) -> tuple[MemberList, dict[str, Status]]:
        """The newest member list that can be found from this one, and a survey of it."""
        while True:
            found = await self.survey(member_list.peers, cluster_id)
            if (newer := newest(member_list, *(each.member_list for each in found.values()))) is member_list:
                return member_list, found
            member_list = newer
