"""Writing small files so that a crash leaves the old contents or the new, and the limit on open files."""

import contextlib
import os
import resource
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from lowmere.errors import UserError


@contextlib.contextmanager
def writing(path: Path) -> Iterator[None]:
    """Turns an OSError in the block into a UserError that names `path`."""
    try:
        yield
    except OSError as error:
        raise UserError(f"can't write {path}: {error.strerror or error}") from None


def write_atomically(path: Path, data: bytes, mode: int = 0o666) -> None:
    """Replaces a file's contents, and returns once they are on the disk."""
    draft = path.with_suffix(".new")
    with open(draft, "wb", opener=partial(os.open, mode=mode)) as file:
        try:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
        except OSError:
            draft.unlink()
            raise
    draft.replace(path)
    sync_folder(path.parent)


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
