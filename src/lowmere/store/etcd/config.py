"""What one replica knows of the store before it starts."""

from pathlib import Path
from urllib.parse import urlsplit

from msgspec import Struct

from lowmere.errors import UserError
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache
from lowmere.runtime.pki.tls import TlsFiles


class SetupError(UserError):
    """Something that only the operator can put right. The message says what."""


class Peer(Struct, frozen=True, forbid_unknown_fields=True):
    """One replica, as the others reach it. `peer_url` must be the same in every replica's config."""

    name: str
    peer_url: str
    client_url: str
    supervisor_url: str

    def __post_init__(self) -> None:
        for key in ("peer_url", "client_url", "supervisor_url"):
            url = urlsplit(getattr(self, key))
            if url.scheme != "https" or not url.port or url.path:
                raise ValueError(f"{key} of {self.name} must look like https://HOST:PORT")


class MemberConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """The `member` table of replica.toml: this replica's etcd member, and its first peers."""

    name: str
    cluster_id: str
    data_dir: str
    peers: tuple[Peer, ...]  # when this replica was set up, itself too; see member_list.py for later changes
    tls: TlsFiles
    listen_host: str
    is_founder: bool = True  # False for a replica that was added later, or replaces another
    member_list_file: str = "member-list.json"
    listen_peer_port: int | None = None  # each defaults to the port of this replica's URL in `peers`
    etcd: str | None = None
    listen_client_port: int | None = None
    listen_supervisor_port: int | None = None
    threads: int = 1  # that run etcd's code at once. Idle ones spin whenever a heartbeat wakes them.
    heartbeat_ms: int = 100
    election_ms: int = 500
    compaction_s: int = 30  # how long superseded values are kept
    snapshot_entries: int = 5000  # etcd holds this many log entries in memory, and 5,000 more
    quota_bytes: int = 8 * 2**30  # of etcd's database; beyond it the store takes no writes
    # Copied from the replica's config when that is read. A store without them trusts its whole authority.
    cluster_key: str | None = None
    replica_list: str | None = None

    def __post_init__(self) -> None:
        names = {peer.name for peer in self.peers}
        if (self.is_founder and len(self.peers) not in (1, 3, 5)) or len(names) != len(self.peers):
            raise ValueError("peers must list 1, 3 or 5 replicas, each with a name of its own")
        if self.name not in names:
            raise ValueError(f"name {self.name!r} is not among the peers")
        if not 0 < 5 * self.heartbeat_ms <= self.election_ms:
            raise ValueError("election_ms must be at least 5 times heartbeat_ms")
        if min(self.threads, self.compaction_s, self.snapshot_entries, self.quota_bytes) < 1:
            raise ValueError("threads, compaction_s, snapshot_entries and quota_bytes must be positive")

    @property
    def me(self) -> Peer:
        """This replica's own entry in `peers`."""
        return self.peer(self.name)

    def replica_list_cache(self) -> ReplicaListCache | None:
        """The replica list on this machine's disk; None if the config names none."""
        if not self.cluster_key or not self.replica_list:
            return None
        return ReplicaListCache(bytes.fromhex(self.cluster_key), Path(self.replica_list))

    def peer(self, name: str) -> Peer:
        """The entry in `peers` with this name."""
        return next(peer for peer in self.peers if peer.name == name)

    @property
    def peer_port(self) -> int:
        """The port that etcd listens on for other members."""
        return self.listen_peer_port or _port(self.me.peer_url)

    @property
    def client_port(self) -> int:
        """The port that etcd listens on for clients."""
        return self.listen_client_port or _port(self.me.client_url)

    @property
    def supervisor_port(self) -> int:
        """The port that the supervisor listens on."""
        return self.listen_supervisor_port or _port(self.me.supervisor_url)

    @property
    def local_client_url(self) -> str:
        """Where this replica's own processes reach its member, past any proxy."""
        return f"{self.me.client_url.rpartition(':')[0]}:{self.client_port}"

    @property
    def deadline_s(self) -> float:
        """The time allowed for one request to another replica."""
        return 2 * self.election_ms / 1000


def _port(url: str) -> int:
    return int(url.rpartition(":")[2])
