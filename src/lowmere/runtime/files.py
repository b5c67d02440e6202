"""Writing small files so that a crash leaves the old contents or the new, and the limit on open files."""

import contextlib
import errno
import os
import resource
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import BinaryIO

from lowmere.errors import UserError

SMALL_FILE_BYTES = 16 * 2**20


@contextlib.contextmanager
def writing(path: Path) -> Iterator[None]:
    """Turns an OSError in the block into a UserError that names `path`."""
    try:
        yield
    except OSError as error:
        raise UserError(f"can't write {path}: {error.strerror or error}") from None


def write_atomically(path: Path, data: bytes, mode: int = 0o666) -> None:
    """Replaces a file's contents, and returns once they are on the disk."""
    with replacing(path, mode) as file:
        file.write(data)


@contextlib.contextmanager
def replacing(path: Path, mode: int = 0o666) -> Iterator[BinaryIO]:
    """A file to write to, which replaces `path` on the disk at the end of the block."""
    draft = path.with_suffix(".new")
    with open(draft, "wb", opener=partial(os.open, mode=mode)) as file:
        try:
            yield file
            file.flush()
            os.fsync(file.fileno())
        except OSError:
            draft.unlink()
            raise
    draft.replace(path)
    sync_folder(path.parent)


def read_small(path: Path, most_bytes: int = SMALL_FILE_BYTES) -> bytes:
    """The contents of a config, key or certificate. Raises OSError, as for one that is far too large."""
    with path.open("rb") as file:
        if len(data := file.read(most_bytes + 1)) > most_bytes:
            raise OSError(errno.EFBIG, f"it is larger than {most_bytes >> 20} MiB")
    return data


def raise_open_file_limit() -> None:
    """Let this process open as many files and sockets as the system allows: one for each farm, say."""
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))


def sync_folder(folder: Path) -> None:
    """Flushes a folder's entries to the disk, so that a rename in it survives a power cut."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
