"""Where a replica's outside copy is, and whether a file that is missing there was ever written."""

import contextlib
import logging
import os
from pathlib import Path

from msgspec.structs import replace

from lowmere.replica.config import ReplicaConfig
from lowmere.runtime.config import BadConfig
from lowmere.runtime.files import write_atomically
from lowmere.runtime.threads import DaemonThreads
from lowmere.store.backup import Backup, OnBlock, read_file, unpack
from lowmere.store.client import Client
from lowmere.store.copy_notes import until_confirmable
from lowmere.store.etcd.config import MemberConfig
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.member_list import current_peers
from lowmere.store.restore import check_cluster

log = logging.getLogger(__name__)

RESOLVE_S = 5.0  # for the links in the copy's path to be followed


def is_spare(config: ReplicaConfig) -> bool:
    """Whether nobody asked for this replica's copy, and other replicas hold every change too."""
    member = config.member
    return Path(str(config.outside_copy)) == _default_copy(member) and len(current_peers(member)) > 1


async def before_confirming(config: ReplicaConfig, client: Client) -> None:
    """Waits until a change that was just stored is copied. Raises Unavailable, unless our copy is a spare."""
    await until_confirmable(client, config.member.name, None if is_spare(config) else config.outside_copy)


def is_lost_spare(config: ReplicaConfig) -> bool:
    """Whether it is a spare whose file has gone, and may simply be made again. Its folder is made."""
    path = Path(str(config.outside_copy))
    return is_spare(config) and _make_folder_for(path) and not path.exists()


def mark_as_written(config: ReplicaConfig) -> None:
    """Records where the copy is, so that its absence is noticed."""
    member, path = config.member, Path(str(config.outside_copy))
    marks = [_second_mark(member)] if _make_folder_for(_second_mark(member)) else []
    for mark in (*marks, MemberDisk(member).outside_copy_mark):
        if not _is_marked(mark, path):
            write_atomically(mark, bytes(path.absolute()))


def with_a_witness(config: ReplicaConfig) -> ReplicaConfig:
    """The config, with an `outside_copy` in the user's state folder if it names none.

    That outlives the replica's folder, but not its machine. It won't do for a lone replica whose clients are
    on other machines, and BadConfig is then raised.
    """
    is_alone = len(current_peers(config.member)) == 1
    if config.outside_copy:
        if is_alone and _is_inside(Path(config.outside_copy), Path(config.signing_key).parent):
            raise BadConfig(
                f"`outside_copy`: {config.outside_copy} is in the replica's own folder, and would be rolled "
                "back with it; choose storage that outlives this machine"
            )
        return config
    if config.needs_its_copy:
        raise BadConfig(
            "`outside_copy` is missing, and without it a lone replica can't tell that its disk is an old "
            "one; make an empty file on storage that outlives this machine, and give its path"
        )
    path = _default_copy(config.member)
    if _make_folder_for(path):
        return replace(config, outside_copy=str(path))
    fault = f"`outside_copy` is missing, and {path.parent} is not a folder that this user can write to"
    if is_alone:
        raise BadConfig(fault)
    log.warning("%s, so only the other replicas can tell that this one's disk is an old one", fault)
    return config


def _is_inside(path: Path, folder: Path) -> bool:
    """A path whose storage hangs is not, since the folder's answers. The start gate then tells of that."""
    with contextlib.suppress(TimeoutError):
        return DaemonThreads().submit(path.resolve).result(RESOLVE_S).is_relative_to(folder)
    return False


def with_later_copy(config: ReplicaConfig) -> ReplicaConfig | None:
    """The config with the copy that was last written, if the replica's folder is too old to name that one."""
    with contextlib.suppress(OSError):
        last = Path(os.fsdecode(_second_mark(config.member).read_bytes()))
        is_named = last == Path(str(config.outside_copy)).absolute()
        if not (is_named or _is_marked(MemberDisk(config.member).outside_copy_mark, last)):
            return replace(config, outside_copy=str(last))
    return None


def read_copy(config: ReplicaConfig, on_block: OnBlock = lambda _: None) -> Backup | None:
    """The copy; None if none was written there yet. Raises OSError, or UserError if it is no good.

    A bare mount point is a folder too, and a new machine has no mark that a copy was ever written there.
    So a named copy must exist. An empty file is the operator's word that the storage is mounted.
    """
    path, mark = Path(str(config.outside_copy)), MemberDisk(config.member).outside_copy_mark
    try:
        if not path.stat().st_size and path.is_file() and not _is_marked(mark, path):
            return None
        data = read_file(path, on_block)
    except FileNotFoundError:
        if _is_marked(mark, path):
            raise OSError(
                f"it is gone. Mount its storage; or if it is lost for good, delete {mark}, "
                "and leave an empty file in the copy's place"
            ) from None
        if _must_exist(config, path):
            raise OSError(
                "it is missing. Mount its storage; or if it is new or lost for good, make it as an empty file"
            ) from None
        path.parent.stat()
        return None
    check_cluster(backup := unpack(data), config.member.cluster_id)
    return backup


def _must_exist(config: ReplicaConfig, path: Path) -> bool:
    """Whether a missing file may be one that was written, although the disk has no mark of it."""
    if path != _default_copy(config.member):
        return True
    return not is_spare(config) and _is_marked(_second_mark(config.member), path)


def _default_copy(member: MemberConfig) -> Path:
    state = os.environ.get("XDG_STATE_HOME") or os.path.expanduser("~/.local/state")  # noqa: PTH111
    return Path(state, "lowmere", f"{member.cluster_id}-{member.name}.backup")


def _second_mark(member: MemberConfig) -> Path:
    """The disk's mark again, where a rollback of the replica's folder leaves it."""
    return _default_copy(member).with_suffix(".outside-copy")


def _make_folder_for(file: Path) -> bool:
    """Makes the folder if it can, and says whether the file could be written there."""
    with contextlib.suppress(OSError):
        file.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    return os.access(file.parent, os.W_OK | os.X_OK)


def _is_marked(mark: Path, path: Path) -> bool:
    return mark.exists() and mark.read_bytes() == bytes(path.absolute())
