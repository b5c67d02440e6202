"""Decoded copies of whole ranges of keys, kept current by reading only the keys that have changed."""

from collections.abc import Callable
from typing import Any, Generic, TypeVar

from msgspec.structs import replace

from lowmere.core.protocol.codec import decode
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, revision_of, under

T = TypeVar("T")


class Table(Generic[T]):
    """What is stored under one prefix. Give it to `refresh`, one call at a time."""

    def __init__(
        self, prefix: str, read: Callable[[Item], T], name_of: Callable[[str], str] = layout.feeder_of
    ) -> None:
        """Each row is `read` from its item, and named after its key."""
        self.rows: dict[str, T] = {}
        self.revisions: dict[str, int] = {}  # of each row's key
        self._span, self._read, self._name_of = under(prefix), read, name_of
        self._as_of = 0, 0  # the revisions of the store and of its recovery marker

    @staticmethod
    def of(prefix: str, kind: type[T]) -> "Table[T]":
        """The table of one type of record, by feeder."""
        return Table(prefix, lambda item: decode(item.value, kind))

    @property
    def changes(self) -> Get:
        """The read of what has been written since the last."""
        return replace(self._span, after_revision=self._as_of[0])

    def forget(self) -> None:
        """Makes the next read one of the whole range."""
        self.rows, self.revisions, self._as_of = {}, {}, (0, 0)

    def take(self, items: list[Item], count: int, as_of: tuple[int, int]) -> bool:
        """Takes what that read found, of `count` keys in all. False if that is not enough."""
        changed = {self._name_of(item.key): item for item in items}
        revision, marker = self._as_of
        # A deleted key shows only in the count, and after a loss revisions are used again.
        is_whole = (
            len(self.rows.keys() | changed.keys()) == count and as_of[0] >= revision and as_of[1] == marker
        )
        if revision and not is_whole:
            return False
        self.rows |= {name: self._read(item) for name, item in changed.items()}
        self.revisions |= {name: item.revision for name, item in changed.items()}
        self._as_of = as_of
        return True


def reads_for(*tables: Table[Any]) -> list[Get]:
    """What `refresh` reads first."""
    return [*(table.changes for table in tables), Get(layout.GAP)]


async def refresh(client: Client, *tables: Table[Any]) -> None:
    """Brings the tables up to one revision of the store. Raises StoreUnavailable or Malformed."""
    whole: set[Table[Any]] = set()  # Keys may go on being deleted, so these stay whole reads.
    while True:
        for table in whole:
            table.forget()
        found = await client.txn((), reads_for(*tables))
        as_of = found.revision, revision_of(found.items[-1])
        answers = zip(tables, found.items, found.counts, strict=False)
        if not (failed := {table for table, items, count in answers if not table.take(items, count, as_of)}):
            return
        whole |= failed
