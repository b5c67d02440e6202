"""Changing a running co-op's replicas, on the operator's machine: the next replica list, and new folders."""

import contextlib
import hmac
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from urllib.parse import urlsplit

from msgspec.structs import replace

from lowmere.core.grid.time import Timetable
from lowmere.core.protocol.messages import SignedReplicaList
from lowmere.core.protocol.replica_list import (
    UNTIL_CONFIRMED,
    ListedReplica,
    LoneHistory,
    sign_list,
    verify_list,
)
from lowmere.core.secagg.mask_keys import public_key
from lowmere.errors import Unavailable, UserError
from lowmere.provision.folders import Server, write_replica_files
from lowmere.provision.keys import CoopKeys
from lowmere.provision.operator import OperatorConfig, write_operator
from lowmere.replica.config import ReplicaConfig, read_replica_config
from lowmere.runtime.config import read_config
from lowmere.runtime.files import write_atomically, writing
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache
from lowmere.store.credentials import login_digest, token_sha256
from lowmere.store.etcd.config import MemberConfig, Peer
from lowmere.store.etcd.member_list import UNKNOWN, MemberList, newest, read_member_list, save_member_list

WAITING = "not-yet-listed"  # a file in a new replica's folder, until it is admitted
MOST_REVOCATIONS = 16  # The list goes with every outcome. A later one's date covers those that are dropped.
STORED_WITHIN_S = 600.0  # more than a command waits for a change, and than clocks may differ


class ListIssuer:
    """Signs replica lists. Files beside the keys hold the list in force and the last number used."""

    def __init__(self, keys: CoopKeys, folder: Path) -> None:
        self._keys, self._counter = keys, folder / "last-list-number"
        self._undated = folder / "undated-list-number"
        self.list_cache = ReplicaListCache(public_key(keys.signing), folder / "replica-list")

    def entry_of(self, name: str) -> ListedReplica | None:
        """A replica's entry in the list that is in force, if it has one."""
        return next((each for each in self.list_cache.replicas.replicas if each.name == name), None)

    def take_number(self) -> int:
        """A list number that was never used, even by a list that a replica saw and refused."""
        try:
            used = int(self._counter.read_text()) if self._counter.exists() else 0
            number = max(used, self.list_cache.replicas.number) + 1
            write_atomically(self._counter, b"%d\n" % number)
        except (OSError, ValueError) as error:
            raise UserError(f"{self._counter}: {error}") from None
        return number

    def draft(
        self, name: str, since: int | None, *, is_stolen: bool = False, lone: LoneHistory | None = None
    ) -> SignedReplicaList:
        """The next list: with the keys of number `since` for `name`, or without `name`.

        After a theft it holds all charging, and so does each later list, until `confirmation`.
        It vouches for `lone` only in growing a cluster of one, and for that only until a replica is revoked.
        """
        last = self.list_cache.replicas
        if self.entry_of(name):
            lone = None
        elif len(last.replicas) > 1:
            lone = last.lone_history
        entries = [each for each in self.list_cache.replicas.replicas if each.name != name]
        entries += [self._keys.of_replica(name, since).listed] if since else []
        entries.sort(key=lambda each: each.name)
        charge_from_s = UNTIL_CONFIRMED if is_stolen else self.list_cache.replicas.charge_from_s
        listed = replace(last, number=self.take_number(), replicas=tuple(entries))
        listed = replace(listed, charge_from_s=charge_from_s, lone_history=lone)
        return sign_list(listed, self._keys.signing)

    def confirmation(self, charge_from_s: float, token: str = "") -> SignedReplicaList:
        """The next list: the same replicas, and farms may charge again from the round that starts then.

        `token` is that of the operator who confirms.
        """
        last, login = self.list_cache.replicas, token and token_sha256(login_digest(token))
        listed = replace(last, number=self.take_number(), charge_from_s=charge_from_s)
        return sign_list(replace(listed, lone_history=None, confirmed_by=login), self._keys.signing)

    def dated(self, draft: SignedReplicaList, now_s: float) -> SignedReplicaList:
        """A draft that revokes keys, for a cluster that is to store it now. They then sign no later round."""
        listed = verify_list(draft, public_key(self._keys.signing))
        revocations = *listed.revocations, (listed.number, now_s + STORED_WITHIN_S)
        return sign_list(replace(listed, revocations=revocations[-MOST_REVOCATIONS:]), self._keys.signing)

    def note_undated(self) -> None:
        """Notes that the list in force revoked keys while the cluster had no quorum, and so has no date."""
        with writing(self._undated):
            write_atomically(self._undated, b"%d\n" % self.list_cache.replicas.number)

    def needs_a_date(self) -> bool:
        """Whether keys that were revoked with no quorum can still sign for later rounds.

        During a hold the confirmation gives the date.
        """
        last = self.list_cache.replicas
        if not self._undated.exists() or last.holds_charging:
            return False
        return all(number < int(self._undated.read_text()) for number, _ in last.revocations)

    def unchanged(self) -> SignedReplicaList:
        """The next list, with nothing but its number changed."""
        return sign_list(replace(self.list_cache.replicas, number=self.take_number()), self._keys.signing)

    def skip(self, last_round: int, timetable: Timetable, now_s: float) -> SignedReplicaList:
        """The next list: the same, with a timetable by which `last_round` is over."""
        last = self.list_cache.replicas
        listed = last.skipping(last_round, last.timetable(timetable), now_s)
        if listed.timetable(timetable).epoch_s < 0:
            raise UserError(f"round {last_round} is too far ahead to skip; found a new cluster")
        return sign_list(replace(listed, number=self.take_number()), self._keys.signing)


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
        """The path of a replica's folder."""
        return self._root / "replicas" / name

    def has_folder_for(self, server: Server) -> bool:
        """Whether `write_folder` has made this machine a folder that is yet to be admitted."""
        path = self.folder_of(server.name) / "replica.toml"
        is_waiting = path.exists() and path.with_name(WAITING).exists()
        return is_waiting and read_config(path, ReplicaConfig).member.me == server.peer()

    def workers_of(self, name: str) -> int:
        """How many workers a replica's folder gives it; 1 if there is no such folder."""
        path = self.folder_of(name) / "replica.toml"
        return read_config(path, ReplicaConfig).workers if path.exists() else 1

    def since_of(self, name: str) -> int:
        """The list number that the keys in a waiting replica's folder were derived from."""
        return int((self.folder_of(name) / WAITING).read_text())

    def write_folder(self, server: Server, peers: Sequence[Peer], since: int) -> Path:
        """Writes a later replica's folder, with the keys of list `since`, and returns its path."""
        folder, signed = self.folder_of(server.name), self.lists.list_cache.signed
        assert signed
        known = [read_member_list(each) for each in self._members()]
        with self._draft() as draft:
            peers = [*(peer for peer in peers if peer.name != server.name), server.peer()]
            write_replica_files(draft, self._keys, server, peers, server.listen_host, None, signed, since)
            if not self.lists.entry_of(server.name):
                (draft / WAITING).write_text(str(since))
            self.retire(server.name)
            draft.rename(folder)
        self.adopt_members(*known)
        return folder

    def retire(self, name: str) -> None:
        """Move a replica's folder aside, since it may hold data, or the mark of a new cluster."""
        with self._draft():
            if (folder := self.folder_of(name)).exists():
                (retired := self._root / "retired").mkdir(mode=0o700, exist_ok=True)
                folder.rename(retired / f"{name}-{time.time_ns()}")

    def has_retired(self, name: str) -> bool:
        """Whether `retire` has kept a folder of this replica."""
        return any(each.name.rpartition("-")[0] == name for each in self._root.glob("retired/*"))

    def adopt(self, signed: SignedReplicaList) -> None:
        """Keep a list that is in force. It goes in each replica's folder too, which may be copied again."""
        self.lists.list_cache.offer(signed)
        for each in self.lists.list_cache.replicas.replicas:
            if (path := self.folder_of(each.name) / "replica-list").exists():
                ReplicaListCache(public_key(self._keys.signing), path).offer(signed)
                path.with_name(WAITING).unlink(missing_ok=True)

    def adopt_members(self, *heard: MemberList) -> None:
        """Put the newest member list in each listed replica's folder.

        When every machine is lost, those folders are all that says whom a restore must wait for.
        """
        member_list = newest(MemberList(UNKNOWN, ()), *heard)
        with writing(self._root):
            for member in self._members():
                if member_list.includes(member.me) and member_list.number > read_member_list(member).number:
                    save_member_list(member, member_list)

    def _members(self) -> list[MemberConfig]:
        listed = self.lists.list_cache.replicas.replicas
        paths = (self.folder_of(each.name) / "replica.toml" for each in listed)
        return [read_replica_config(path).member for path in paths if path.exists()]

    def renew(self, name: str, host: str) -> Path:
        """Writes a new certificate for a replica's listed key, and returns its path."""
        folder, entry = self.folder_of(name), self.lists.entry_of(name)
        if not entry and self.lists.list_cache.signed:
            raise UserError(f"there is no replica called {name} in the replica list")
        with self._draft() as draft:
            draft.write_bytes(self._keys.of_replica(name, entry.since if entry else 1).certificates(host))
            folder.mkdir(mode=0o700, exist_ok=True)
            return draft.replace(folder / "replica.crt")

    def admitted_peer(self, name: str) -> Peer | None:
        """The addresses in a replica's folder; None if it has none, or has yet to be admitted."""
        path = self.folder_of(name) / "replica.toml"
        is_admitted = path.exists() and not path.with_name(WAITING).exists()
        return read_config(path, ReplicaConfig).member.me if is_admitted else None

    def points_at(self, server: Server) -> bool:
        """Whether operator.toml names the API of `server`."""
        return server.api_url in read_config(self._operator_toml, OperatorConfig).replicas

    def point_at(self, server: Server | None, instead_of: Server | None = None) -> None:
        """Rewrites operator.toml to name the API of `server`, and no longer that of `instead_of`."""
        config = read_config(self._operator_toml, OperatorConfig)
        urls = [url for url in config.replicas if not instead_of or url != instead_of.api_url]
        urls += [server.api_url] if server else []
        with self._draft() as draft:
            write_operator(
                draft, list(dict.fromkeys(urls)), config.token, config.trusted, public_key(self._keys.signing)
            )
            draft.replace(self._operator_toml)

    @contextlib.contextmanager
    def changing_token(self) -> Iterator[str]:
        """A new token, which is put in operator.toml unless the block fails.

        Until then it is in `operator.toml.new`, in case only the answer was lost. It is derived from the old
        one and the list in force, by the cluster key, so a second try makes the same, and no later one does.
        The old one is kept in `operator.toml.before-NUMBER`, since an earlier backup knows no other.
        """
        config, key = read_config(self._operator_toml, OperatorConfig), self._keys.signing
        number = self.lists.list_cache.replicas.number
        token = hmac.digest(key, f"lowmere next token {number} {config.token}".encode(), "sha256").hex()
        new, old = (Path(f"{self._operator_toml}.{ending}") for ending in ("new", f"before-{number}"))
        with writing(self._root):
            write_operator(old, config.replicas, config.token, config.trusted, public_key(key))
            write_operator(new, config.replicas, token, config.trusted, public_key(key))
        try:
            yield token
        except Unavailable as error:
            raise Unavailable(f"{error}\nIf your token is now refused, use {new} in its place.") from None
        with writing(self._root):
            new.replace(self._operator_toml)

    @contextlib.contextmanager
    def _draft(self) -> Iterator[Path]:
        with writing(self._root):
            (self._root / "replicas").mkdir(mode=0o700, exist_ok=True)
            with tempfile.TemporaryDirectory(prefix=".lowmere-", dir=self._root) as scratch:
                yield Path(scratch) / "draft"


def server_of(peer: Peer, workers: int) -> Server:
    """The machine of a replica that the store knows as `peer`."""
    url = urlsplit(peer.peer_url)
    return Server(peer.name, url.hostname or "", url.port or 0, workers)
