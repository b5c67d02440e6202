"""A note in an exported folder of the rows that the co-op had, by which `apply` sees others' changes."""

import contextlib
import hashlib
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from datetime import date
from pathlib import Path

import msgspec

from lowmere.core.grid.roster_diff import Difference, Kind, figures_of
from lowmere.core.grid.site import Branch, Feeder, Site
from lowmere.errors import UserError
from lowmere.provision.roster_folder import as_cell
from lowmere.runtime.files import write_atomically, writing

FILE = ".exported"
_WAIT = "wait "  # then a feeder_id, as a key of the note
Row = Feeder | Branch | Site | date


def note_rows(
    folder: Path, feeders: Iterable[Feeder], holidays: Iterable[date], waiting: Iterable[str] = ()
) -> None:
    """Notes that the folder's owner has seen these rosters and holidays. Raises UserError.

    `waiting` are the feeders whose farms were told lower shares for this folder.
    """
    _write(folder, {key: _digest(name, thing) for key, name, thing in _rows(feeders, holidays)}, waiting)


def renew_note(
    folder: Path, feeders: Iterable[Feeder], holidays: Iterable[date], waiting: Iterable[str]
) -> None:
    """As `note_rows`, if the folder has a note and can be written. An old note only refuses more."""
    if (folder / FILE).exists():
        with contextlib.suppress(UserError):
            note_rows(folder, feeders, holidays, waiting)


def note_waits(folder: Path, waiting: Collection[str]) -> None:
    """Adds feeders that are about to wait to the folder's note, likewise, in case `apply` is interrupted."""
    if waiting and (folder / FILE).exists():
        with contextlib.suppress(UserError):
            _write(folder, _read(folder), waiting)


def others_waits(folder: Path, lowering: Collection[str]) -> list[str]:
    """Those of these feeders whose shares were lowered for another folder; none if this has no note."""
    if not lowering or not (folder / FILE).exists():
        return []
    noted = _read(folder)
    return [name for name in lowering if _WAIT + name not in noted]


def undoing(
    folder: Path, stored: Mapping[str, Feeder], holidays: Iterable[date], found: Sequence[Difference]
) -> list[Difference]:
    """The differences in rows that the co-op has changed since the folder's note; none if it has no note."""
    if not found or not (folder / FILE).exists():
        return []
    noted = _read(folder)
    by_key = {_key(each.kind, each.feeder_id, each.name): each for each in found}
    rows = _rows(stored.values(), holidays)
    now = {key: _digest(feeder_id, row) for key, feeder_id, row in rows if key in by_key}
    return [each for key, each in by_key.items() if now.get(key) != noted.get(key)]


def _read(folder: Path) -> dict[str, str]:
    try:
        return msgspec.json.decode((folder / FILE).read_bytes(), type=dict[str, str])
    except (OSError, msgspec.DecodeError) as error:
        raise UserError(f"{folder / FILE} can't be read ({error}); export again, or delete it") from None


def _write(folder: Path, digests: dict[str, str], waiting: Iterable[str]) -> None:
    with writing(folder / FILE):
        write_atomically(folder / FILE, msgspec.json.encode(digests | {_WAIT + name: "" for name in waiting}))


def _rows(feeders: Iterable[Feeder], holidays: Iterable[date]) -> Iterator[tuple[str, str, Row]]:
    yield from ((_key("holiday", "", day.isoformat()), "", day) for day in holidays)
    for feeder in feeders:
        yield _key("feeder", name := feeder.feeder_id, name), name, feeder
        yield from ((_key("branch", name, each.branch_id), name, each) for each in feeder.branches)
        yield from ((_key("farm", name, each.site_id), name, each) for each in feeder.sites)


def _key(kind: Kind, feeder_id: str, name: str) -> str:
    return f"branch {feeder_id}/{name}" if kind == "branch" else f"{kind} {name}"


def _digest(feeder_id: str, thing: Row) -> str:
    if isinstance(thing, date):
        return ""
    cells = feeder_id, *map(as_cell, figures_of(thing).values())
    return hashlib.blake2b("\n".join(cells).encode(), digest_size=8).hexdigest()
