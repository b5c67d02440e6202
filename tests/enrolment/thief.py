"""A hostile replica that has nothing but a copy of one replica's folder."""

import asyncio
import contextlib
import shutil
import zlib
from collections.abc import AsyncIterator, Callable
from datetime import timedelta
from pathlib import Path

from msgspec.structs import replace

from lowmere.core.grid.time import INTERVAL_S, Timetable
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.messages import Hello, Ping, Pong, Renew, Renewed, SignedOutcome, ToFarm
from lowmere.core.protocol.outcome import Outcome, sign, signers
from lowmere.core.protocol.records import Head
from lowmere.core.protocol.signer import Digest, signed_by
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.replica.config import read_replica_config
from lowmere.replica.history import History
from lowmere.replica.link import gateway
from lowmere.replica.link.gateway import PeerSocket, frame
from lowmere.replica.signer.signing import read_credentials
from lowmere.runtime.pki.authority import certificate_pem
from lowmere.runtime.pki.tls import TlsFiles
from lowmere.store.client import Client, Get, Put, under
from lowmere.store.feeder_log import read_evidence
from lowmere.store.layout import FeederKeys
from lowmere.store.votes import votes_in
from tests.farm.rig import flat


class Thief:
    def __init__(self, config: Path, copy: Path) -> None:
        shutil.copytree(config.parent, copy, ignore=shutil.ignore_patterns("data"))
        self.folder, self.config = copy, read_replica_config(copy / config.name)
        self.own = read_credentials(self.config)
        self.address = ""
        self.script: Callable[[Hello], list[ToFarm]] = lambda hello: []  # what it says to each farm
        self.heard: list[object] = []

    @contextlib.asynccontextmanager
    async def listening(self) -> AsyncIterator[None]:
        """Serves farms at `address`, and keeps them for as long as they stay."""
        tls, headers = self.config.farm_tls.server(), self.config.replica_list_cache().headers
        with claim_ports() as port:
            self.address = f"{LOOPBACK}:{port}"
            serving = asyncio.create_task(
                gateway.serve(LOOPBACK, port, tls, self._converse, lambda *_: None, None, headers)
            )
            try:
                yield
            finally:
                serving.cancel()
                await asyncio.wait([serving])

    async def _converse(self, connection: PeerSocket) -> None:
        while message := await connection.receive():
            self.heard.append(message)
            for answer in self._answers(connection, message):
                connection.write(frame(answer))

    def _answers(self, connection: PeerSocket, message: object) -> list[ToFarm]:
        if isinstance(message, Renew):
            authority = self.config.farm_authority()
            brief = authority.sign(connection.site_id, connection.key, life=timedelta(seconds=1))
            return [Renewed(certificate_pem(brief) + certificate_pem(authority.certificate))]
        if isinstance(message, Ping):
            return [Pong(message.uptime_s, 1, 0.0)]
        return self.script(message) if isinstance(message, Hello) else []

    def certify(self, name: str, meter_of: str | None = None) -> TlsFiles:
        """A new key, and a certificate for it from the farms' authority."""
        self.config.farm_authority().issue(name, self.folder / name, meter_of=meter_of)
        return TlsFiles(f"{name}.crt", f"{name}.key", "replicas.crt").within(self.folder)

    @contextlib.asynccontextmanager
    async def store(self) -> AsyncIterator[Client]:
        """Through another replica's client port."""
        member = self.config.member
        url = next(peer.client_url for peer in member.peers if peer.name != member.name)
        async with contextlib.aclosing(_Closing(url, member.tls.client(), 30)) as client:
            yield client

    async def have_signed(
        self, client: Client, outcome: Outcome, basis: SignedOutcome | None = None
    ) -> SignedOutcome | None:
        """Stores the outcome as its feeder's head, and returns it once it has a majority's signatures.

        It returns None once every other replica has refused it, or an owner has written over it.
        """
        keys, signed = FeederKeys(outcome.feeder_id), sign(outcome, self.own.key)
        ((stored,),) = await client.read(Get(keys.head))
        head = replace(decode(stored.value, Head), outcome=sign(outcome))
        head = replace(head, basis=basis or head.basis)
        puts = [Put(keys.head, encode(head)), Put(keys.digest, encode(Digest.of(head)))]
        evidence = await _evidence_for(client, outcome, History(self.config))
        written = await client.txn((), [*puts, *evidence])
        while True:
            (digest,), items = await client.read(Get(keys.digest), under(keys.votes))
            others = [vote for vote in votes_in(items) if vote.key != self.own.public_key]
            gathered = SignedOutcome(
                signed.body, signed.signatures + signed_by(others, signed.body).signatures
            )
            if len(signers(gathered, self.own.replicas)) >= self.own.replicas.majority:
                return gathered
            refusals = sum(
                bool(vote.refusal) and vote.latest.position.writes == digest.writes for vote in others
            )
            if digest.revision != written.revision or refusals == len(self.own.replicas.replicas) - 1:
                return None
            await asyncio.sleep(0.01)


async def _evidence_for(client: Client, outcome: Outcome, history: History) -> list[Put]:
    """Signers repeat the check, so this copies the evidence of the round whose limits `outcome` has."""
    for evidence in await read_evidence(client, outcome.feeder_id, fetch=history.fetch):
        if evidence.limit and replace(evidence.limit, issued=outcome.limit.issued) == outcome.limit:
            policy = outcome.policy if outcome.published else None
            copy = replace(
                evidence, round=outcome.round, start_s=outcome.start_s, policy=policy, limit=outcome.limit
            )
            return [Put(FeederKeys(outcome.feeder_id).evidence(outcome.round), zlib.compress(encode(copy)))]
    return []


class _Closing(Client):
    aclose = Client.close


def forged(like: Outcome, timetable: Timetable, round: int, mark: float, version: int = 0) -> Outcome:
    """An outcome that a farm would take if it were signed. Each `mark`, from 0 to 1, gives another policy."""
    start_s, parameters = timetable.start_of(round), like.policy.parameters
    policy = replace(like.policy, parameters=flat(mark)[: len(parameters)])
    limit = replace(like.limit, issued=int(start_s // INTERVAL_S))
    return replace(like, round=round, start_s=start_s, version=version or round, policy=policy, limit=limit)
