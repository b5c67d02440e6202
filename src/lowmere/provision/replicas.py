"""The operator's files for replicas that come after the founding: folders, certificates, operator.toml."""

import contextlib
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from urllib.parse import urlsplit

from lowmere.config import read_config
from lowmere.coordinator.config import ReplicaConfig
from lowmere.errors import UserError
from lowmere.etcd.config import Peer
from lowmere.pki.replica_list_cache import ReplicaListCache
from lowmere.protocol.messages import SignedReplicaList
from lowmere.provision.folders import Server, write_later_replica
from lowmere.provision.keys import CoopKeys
from lowmere.provision.lists import ListIssuer
from lowmere.provision.operator import OperatorConfig, write_operator
from lowmere.secagg.mask_keys import public_key

WAITING = "not-yet-listed"  # in a new replica's folder, until it is admitted


class CoopFolder:
    """The folder that `lowmere init` made, where operator.toml is."""

    def __init__(self, operator_toml: Path) -> None:
        self._operator_toml, self._root = operator_toml, operator_toml.parent
        try:
            self._keys = CoopKeys.load(self._root / "keys")
        except (OSError, ValueError) as error:
            raise UserError(
                f"this needs the co-op's keys, in the folder `keys` beside {operator_toml}: {error}"
            ) from None
        self.lists = ListIssuer(self._keys, self._root / "keys")

    def folder_of(self, name: str) -> Path:
        return self._root / "replicas" / name

    def has_folder_for(self, server: Server) -> bool:
        """One that `write_folder` made for this machine, with keys that no list has had yet."""
        path = self.folder_of(server.name) / "replica.toml"
        is_waiting = path.exists() and path.with_name(WAITING).exists()
        return is_waiting and read_config(path, ReplicaConfig).member.me == server.peer()

    def since_of(self, name: str) -> int:
        """The number behind the keys in a waiting replica's folder."""
        return int((self.folder_of(name) / WAITING).read_text())

    def write_folder(self, server: Server, peers: Sequence[Peer], since: int) -> Path:
        folder, signed = self.folder_of(server.name), self.lists.kept.signed
        assert signed
        with self._draft() as draft:
            write_later_replica(draft, self._keys, server, peers, signed, since)
            if not self.lists.entry_of(server.name):
                (draft / WAITING).write_text(str(since))
            self.retire(server.name)
            draft.rename(folder)
        return folder

    def retire(self, name: str) -> None:
        """Move a replica's folder aside, since it may hold data, or the mark of a new cluster."""
        with self._draft():
            if (folder := self.folder_of(name)).exists():
                (retired := self._root / "retired").mkdir(mode=0o700, exist_ok=True)
                folder.rename(retired / f"{name}-{time.time_ns()}")

    def adopt(self, signed: SignedReplicaList) -> None:
        """Keep a list that is in force. It goes in each replica's folder too, which may be copied again."""
        self.lists.kept.offer(signed)
        for each in self.lists.kept.replicas.replicas:
            if (path := self.folder_of(each.name) / "replica-list").exists():
                ReplicaListCache(public_key(self._keys.signing), path).offer(signed)
                path.with_name(WAITING).unlink(missing_ok=True)

    def renew(self, name: str, host: str) -> Path:
        """Returns the new certificate, which is for the key that the replica list has."""
        folder, entry = self.folder_of(name), self.lists.entry_of(name)
        if not entry and self.lists.kept.signed:
            raise UserError(f"there is no replica called {name} in the replica list")
        with self._draft() as draft:
            draft.write_bytes(self._keys.of_replica(name, entry.since if entry else 1).certificates(host))
            folder.mkdir(mode=0o700, exist_ok=True)
            return draft.replace(folder / "replica.crt")

    def point_at(self, server: Server | None, instead_of: Server | None = None) -> None:
        config = read_config(self._operator_toml, OperatorConfig)
        urls = [url for url in config.replicas if not instead_of or url != instead_of.api_url]
        urls += [server.api_url] if server else []
        with self._draft() as draft:
            write_operator(draft, list(dict.fromkeys(urls)), config.token, config.trusted)
            draft.replace(self._operator_toml)

    @contextlib.contextmanager
    def _draft(self) -> Iterator[Path]:
        try:
            (self._root / "replicas").mkdir(mode=0o700, exist_ok=True)
            with tempfile.TemporaryDirectory(prefix=".lowmere-", dir=self._root) as scratch:
                yield Path(scratch) / "draft"
        except OSError as error:
            raise UserError(f"{self._root} can't be written ({error.strerror})") from None


def server_of(peer: Peer, workers: int) -> Server:
    url = urlsplit(peer.peer_url)
    return Server(peer.name, url.hostname or "", url.port or 0, workers)
