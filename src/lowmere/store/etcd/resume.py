"""Proof that a stopped member's disk is the very one that it stopped on, so that it need not rejoin.

A member that starts again on exactly its last log is, to Raft and to the other supervisors, one that was
paused. The proof is kept where no copy of the disk can hold it:

- If only etcd ended, its supervisor still has the log's folder open, and knows how far the log had got.
- If the replica was stopped cleanly, and its log passed that test, one other replica has the log's digest in
  memory, and gives it up when first asked. With two holders, one could vouch for a copy of the disk after the
  other had let the member run on.

A power cut leaves no proof, and then `start_policy` decides.
"""

import asyncio
import contextlib
import hashlib
from collections.abc import Iterable

from msgspec import Struct

from lowmere.runtime.files import write_atomically
from lowmere.store.client import StoreUnavailable
from lowmere.store.etcd import wal
from lowmere.store.etcd.config import MemberConfig, Peer, SetupError
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.status import SupervisorClient

DEADLINE_S = 3.0  # Each request is made only once, so it gets longer than the others.


class HoldProof(Struct, frozen=True, tag=True):
    """A command to a supervisor: remember the log on which this replica has stopped."""

    name: str
    digest: str


class SpendProof(Struct, frozen=True, tag=True):
    """A command to a supervisor: forget this replica's proof, and refuse if it was not of `digest`."""

    name: str
    digest: str | None = None  # None only has it forgotten


class HeldProofs(dict[str, str]):
    """The digests that a supervisor holds for other replicas, by name."""

    def obey(self, order: HoldProof | SpendProof) -> None:
        """Raises SetupError if a proof is asked for that it does not hold."""
        if isinstance(order, HoldProof):
            self[order.name] = order.digest
        elif order.digest not in (self.pop(order.name, None), None):
            raise SetupError(f"It holds no proof that the disk of {order.name} is current.")


def log_digest(disk: MemberDisk) -> str:
    """A digest of a stopped member's log. Each file's checksums go on from the last's, so one is enough."""
    files = wal.segments(disk.wal_dir)
    if not files:
        return ""
    with files[-1].open("rb") as last:
        return f"{disk.recovery_epoch()} {files[-1].name} {hashlib.file_digest(last, 'sha256').hexdigest()}"


async def leave_proof(config: MemberConfig, disk: MemberDisk, others: Iterable[Peer], digest: str) -> None:
    """Gives the proof to one running replica, if there is any, and notes on the disk which."""
    peers = {peer.name: peer for peer in others}
    with contextlib.suppress(StoreUnavailable, OSError):
        async with SupervisorClient.of(config, config.deadline_s) as link:
            found = await link.survey(peers.values(), config.cluster_id)
        if found:
            holder = max(found.values(), key=lambda each: (each.state == "voting", each.is_leader)).name
            async with SupervisorClient.of(config, DEADLINE_S) as link:
                await link.ask(peers[holder], HoldProof(config.name, digest))
            write_atomically(disk.proof_holder, holder.encode())


async def claim_proof(config: MemberConfig, disk: MemberDisk, others: Iterable[Peer]) -> bool:
    """Whether the replica that the disk names vouches for it. That spends the proof."""
    try:
        name = disk.proof_holder.read_text(errors="replace")
        disk.proof_holder.unlink()
        holder = next((peer for peer in others if peer.name == name), None)
        if not holder or not (digest := await asyncio.to_thread(log_digest, disk)):
            return False
        async with SupervisorClient.of(config, DEADLINE_S) as link:
            await link.ask(holder, SpendProof(config.name, digest))
    except (StoreUnavailable, OSError):
        return False
    return True


async def void_proofs(link: SupervisorClient, name: str, others: Iterable[Peer]) -> None:
    """Has every other replica forget this one's proof, before it runs on without. Raises StoreUnavailable."""
    for peer in others:
        await link.ask(peer, SpendProof(name))
