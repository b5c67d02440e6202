"""The operator's files for replicas that come after the founding: folders, certificates, operator.toml."""

import contextlib
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from urllib.parse import urlsplit

from lowmere.config import read_config
from lowmere.coop.folders import Server, write_later_replica
from lowmere.coop.keys import CoopKeys
from lowmere.coop.operator import OperatorConfig, write_operator
from lowmere.coordinator.config import ReplicaConfig
from lowmere.errors import UserError
from lowmere.store.member.config import Peer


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

    def folder_of(self, name: str) -> Path:
        return self._root / "replicas" / name

    def has_folder_for(self, server: Server) -> bool:
        path = self.folder_of(server.name) / "replica.toml"
        return path.exists() and read_config(path, ReplicaConfig).member.me == server.peer()

    def write_folder(self, server: Server, peers: Sequence[Peer]) -> Path:
        """An earlier one is moved aside, since it may hold data, or the mark of a new cluster."""
        folder = self.folder_of(server.name)
        with self._draft() as draft:
            write_later_replica(draft, self._keys, server, peers)
            if folder.exists():
                (retired := self._root / "retired").mkdir(mode=0o700, exist_ok=True)
                folder.rename(retired / f"{server.name}-{time.time_ns()}")
            draft.rename(folder)
        return folder

    def renew(self, name: str, host: str) -> list[Path]:
        """Returns the new certificate and key."""
        folder = self.folder_of(name)
        with self._draft() as draft:
            draft.mkdir()
            self._keys.replicas.issue(name, draft / "replica", hosts=[host, "127.0.0.1"])
            folder.mkdir(mode=0o700, exist_ok=True)
            return [file.replace(folder / file.name) for file in sorted(draft.iterdir())]

    def point_at(self, server: Server, instead_of: Server | None = None) -> None:
        config = read_config(self._operator_toml, OperatorConfig)
        urls = [url for url in config.replicas if not instead_of or url != instead_of.api_url]
        with self._draft() as draft:
            write_operator(draft, list(dict.fromkeys([*urls, server.api_url])), config.token, config.trusted)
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
