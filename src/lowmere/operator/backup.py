"""Taking a backup through the API, and putting one back."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec import Struct

from lowmere.errors import UserError
from lowmere.operator.connection import Connection
from lowmere.runtime.files import writing
from lowmere.store.restored import Restored

if TYPE_CHECKING:
    from lowmere.store.backup import Backup
    from lowmere.store.backup_file import OpenBackup


class WrittenBackup(Struct, frozen=True):
    """A backup that has just been written."""

    file: str
    cluster_id: str
    keys: int
    bytes: int
    missing_history: int  # files of old history that no replica could give


def write_backup(api: Connection, file: Path) -> WrittenBackup:
    """Copies the store to the file. An earlier backup that holds more is kept beside it."""
    from lowmere.store.backup_file import read_backup
    from lowmere.store.record_log import replacing

    with writing(file):
        if file.exists() and not _is_a_backup(file):
            raise UserError(f"{file} is not a backup, so it was not replaced")
        with replacing(file) as draft:
            api.ask("GET", "backup", into=bytes, save_to=draft)
            draft.seek(0)
            new = read_backup(draft)
            if file.exists() and file.stat().st_size and (kept := _keep_if_it_has_more(file, new)):
                api.tell(f"lowmere: the earlier {kept}")
    _warn_of_missing_history(api.tell, file, new)
    return WrittenBackup(str(file), new.backup.cluster_id, len(new.backup.values), new.size, len(new.lacking))


def restore(api: Connection, file: Path, force: bool, consent: Callable[[], object]) -> Restored:
    """Checks the backup, calls `consent`, and sends it to a replica."""
    from lowmere.store.backup import MAX_UPLOAD_BYTES
    from lowmere.store.backup_file import as_one_file

    def check_size(size: int) -> None:
        if size > MAX_UPLOAD_BYTES:
            raise UserError(
                f"{file} is larger than the {MAX_UPLOAD_BYTES >> 30} GiB that the API takes; "
                "if it is a backup, restore it on a replica's machine, with --replica"
            )

    with checked_backup(file, api.tell, check_size) as saved:
        consent()
        done: Restored = api.ask("POST", f"restore?force={force}", as_one_file(saved), Restored)
    return done


@contextlib.contextmanager
def checked_backup(
    file: Path, tell: Callable[[str], object], check_size: Callable[[int], None] = lambda size: None
) -> Iterator["OpenBackup"]:
    """The backup, opened. Raises UserError if it can't be read."""
    from lowmere.store.backup_file import open_backup

    with contextlib.ExitStack() as stack:
        try:
            check_size(file.stat().st_size)
            saved = stack.enter_context(open_backup(file))
        except OSError as error:
            raise UserError(f"can't read {file}: {error.strerror}") from None
        except MemoryError:
            raise UserError(f"{file} does not fit in this machine's memory") from None
        check_size(saved.size)
        _warn_of_missing_history(tell, file, saved)
        yield saved


def _keep_if_it_has_more(file: Path, new: "OpenBackup") -> str:
    from lowmere.store.backup_file import open_backup
    from lowmere.store.divergence import keep_if_it_has_more
    from lowmere.store.segments import any_of

    with contextlib.ExitStack() as stack:
        sources = [new.source]

        def read() -> "Backup":
            old = stack.enter_context(open_backup(file))
            sources.append(old.source)
            if any(map(old.source, new.lacking)):
                raise UserError("it holds history that no replica could give")
            return old.backup

        return keep_if_it_has_more(file, read, new.backup, any_of(sources))


def _warn_of_missing_history(tell: Callable[[str], object], file: Path, opened: "OpenBackup") -> None:
    if opened.lacking:
        tell(
            f"lowmere: {file} names {len(opened.lacking):,} files of old history that it does not hold. "
            "Nothing else is affected; see `lowmere status`",
        )


def _is_a_backup(file: Path) -> bool:
    """Whether it is a regular file that begins as a backup does, or is empty."""
    from lowmere.store.backup_file import is_backup

    if not file.is_file():
        return False
    with file.open("rb") as old:
        return is_backup(old.read(128))
