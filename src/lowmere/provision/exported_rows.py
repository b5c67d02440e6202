"""A note in an exported folder of the rows that the co-op had, by which `apply` sees others' changes."""

import contextlib
import hashlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from datetime import date
from pathlib import Path

import msgspec

from lowmere.core.grid.roster_diff import Difference, Kind, figures_of
from lowmere.core.grid.site import Branch, Feeder, Site
from lowmere.errors import UserError
from lowmere.provision.roster_folder import as_cell
from lowmere.runtime.files import write_atomically, writing

FILE = ".exported"
Row = Feeder | Branch | Site | date


def note_rows(folder: Path, feeders: Iterable[Feeder], holidays: Iterable[date]) -> None:
    """Notes that the folder's owner has seen these rosters and holidays. Raises UserError."""
    digests = {key: _digest(feeder_id, thing) for key, feeder_id, thing in _rows(feeders, holidays)}
    with writing(folder / FILE):
        write_atomically(folder / FILE, msgspec.json.encode(digests))


def renew_note(folder: Path, feeders: Iterable[Feeder], holidays: Iterable[date]) -> None:
    """As `note_rows`, if the folder has a note and can be written. An old note only refuses more."""
    if (folder / FILE).exists():
        with contextlib.suppress(UserError):
            note_rows(folder, feeders, holidays)


def undoing(
    folder: Path, stored: Mapping[str, Feeder], holidays: Iterable[date], found: Sequence[Difference]
) -> list[Difference]:
    """The differences in rows that the co-op has changed since the folder's note; none if it has no note."""
    if not found or not (path := folder / FILE).exists():
        return []
    try:
        noted = msgspec.json.decode(path.read_bytes(), type=dict[str, str])
    except (OSError, msgspec.DecodeError) as error:
        raise UserError(f"{path} can't be read ({error}); export again, or delete it") from None
    by_key = {_key(each.kind, each.feeder_id, each.name): each for each in found}
    rows = _rows(stored.values(), holidays)
    now = {key: _digest(feeder_id, row) for key, feeder_id, row in rows if key in by_key}
    return [each for key, each in by_key.items() if now.get(key) != noted.get(key)]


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
