"""Which replicas the cluster has. A config lists the first ones; every later list comes from the store.

Each supervisor keeps the newest that it has heard of in a file, since it needs it most when there is no
quorum. The file is outside the data folder, so an old or empty disk there brings back no old list.
"""

import fcntl
import hashlib
import os
from pathlib import Path
from urllib.parse import urlsplit

from msgspec import Struct
from msgspec.structs import asdict

from lowmere.core.protocol.codec import Malformed, NewerFormat, decode_json, encode_json
from lowmere.runtime.files import write_atomically
from lowmere.store.etcd.config import MemberConfig, Peer, SetupError


class MemberList(Struct, frozen=True):
    """The names and addresses of the cluster's replicas. Their keys are in the `ReplicaList`."""

    number: int  # of changes since the founding
    peers: tuple[Peer, ...]
    former: tuple[Peer, ...] = ()  # addresses that replicas have left; etcd may still have a member there
    order: tuple[str, ...] = ()  # every name that there has been, once one is removed

    def named(self, name: str) -> Peer | None:
        """The replica with this name, if there is one."""
        return next((peer for peer in self.peers if peer.name == name), None)

    def includes(self, peer: Peer) -> bool:
        """Whether the list has this replica, at this peer address."""
        return any((each.name, each.peer_url) == (peer.name, peer.peer_url) for each in self.peers)

    def placeholder_url(self, name: str) -> str:
        """An address at which connections are refused at once, for a voter that never starts.

        An empty etcd member asks every other for its version, and waits 10 s for each that is frozen.
        A replica keeps its position in every later member list, so the address still names it.
        """
        return f"https://127.0.0.1:{self._names().index(name) + 1}"

    def _names(self) -> tuple[str, ...]:
        return tuple(dict.fromkeys([*self.order, *(peer.name for peer in self.peers)]))

    def without(self, name: str) -> "MemberList":
        """The next member list: one replica fewer."""
        peers = tuple(peer for peer in self.peers if peer.name != name)
        former = (*self.former, *(peer for peer in self.peers if peer.name == name))
        return MemberList(self.number + 1, peers, former, self._names())

    def with_peer(self, peer: Peer) -> "MemberList":
        """The next member list: one more replica, or one at a new address."""
        old = self.named(peer.name)
        peers = [peer if each is old else each for each in self.peers] if old else [*self.peers, peer]
        former = [each for each in (*self.former, old) if each and each.peer_url != peer.peer_url]
        return MemberList(self.number + 1, tuple(peers), tuple(former), self.order and self._names())


class _Checksummed(MemberList, frozen=True):
    """A member list as it is saved."""

    sha256: str | None = None


def _checksum(member_list: MemberList) -> str:
    return hashlib.sha256(encode_json(member_list)).hexdigest()


class PushMemberList(Struct, frozen=True, tag=True):
    """A command from one supervisor to another that has an older list: adopt this one."""

    member_list: MemberList


# A replica that was set up later knows whom to ask, but counts for nothing until one of them has answered.
UNKNOWN = -1


def read_member_list(config: MemberConfig) -> MemberList:
    """The saved list, or else the config's peers. Raises SetupError if the file can't be opened."""
    try:
        data = Path(config.member_list_file).read_bytes()
        member_list = decode_json(data, MemberList)
        # Sound copies of the same number would never replace a damaged one. Older files have no checksum.
        if decode_json(data, _Checksummed).sha256 not in (None, _checksum(member_list)):
            raise Malformed("its checksum is wrong")
        return member_list
    except FileNotFoundError:
        return MemberList(0 if config.is_founder else UNKNOWN, config.peers)
    except (OSError, NewerFormat) as error:
        raise SetupError(f"{config.member_list_file}: {error}") from None
    except Malformed:
        return MemberList(UNKNOWN, config.peers)


def save_member_list(config: MemberConfig, member_list: MemberList) -> None:
    """Durably saves the list on this machine. A command may do so too, if it runs in the co-op's folder."""
    path = Path(config.member_list_file)
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        fcntl.flock(folder, fcntl.LOCK_EX)  # Both would use the same temporary file.
        write_atomically(
            path, encode_json(_Checksummed(**asdict(member_list), sha256=_checksum(member_list)))
        )
    finally:
        os.close(folder)


def current_peers(config: MemberConfig) -> tuple[Peer, ...]:
    """The replicas in the newest list that this machine has saved."""
    return read_member_list(config).peers


def peer_hosts(config: MemberConfig) -> list[str]:
    """The hosts of `current_peers`, or of the config's if the saved list can't be read."""
    try:
        peers = current_peers(config)
    except SetupError:
        peers = config.peers
    return [host for peer in peers if (host := urlsplit(peer.peer_url).hostname)]


def newest(*member_lists: MemberList | None) -> MemberList:
    """The list with the highest number; the first, among equals."""
    return max(filter(None, member_lists), key=lambda member_list: member_list.number)
