"""A farm's work as a keeper of the live sum, as a pure machine. It saves nothing."""

import hashlib
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.live_sum.messages import (
    EntryAnswer,
    EntryPiece,
    PassedSeeds,
    StockQuery,
    StockSketch,
)
from lowmere.core.secagg.live.keeper import Keeper
from lowmere.core.secagg.live.shares import MAX_EPOCHS, NONCE_BYTES, Entry, Terms
from lowmere.core.secagg.masks import Refusal

_MOST_ENDED = 2**14  # epochs that a keeper remembers having kept: over a year's

T = TypeVar("T")


@dataclass
class KeptEpoch:
    """One epoch's keeper, with the answers that it may be asked for again."""

    keeper: Keeper
    sketches: dict[bytes, StockSketch] = field(default_factory=dict)  # by the query's digest
    pieces: dict[int, EntryPiece] = field(default_factory=dict)  # of the newest entry, by index
    answer: EntryAnswer | None = None  # to that


class Keeping:
    """Checks other farms' stocks, and answers each tick's entry."""

    def __init__(self, new_keeper: Callable[[Terms, bytes], Keeper], entropy: Callable[[int], bytes]) -> None:
        """`new_keeper` is given the terms and the nonce."""
        self._new_keeper, self._entropy, self._nonce = new_keeper, entropy, b""
        self.epochs: dict[int, KeptEpoch] = {}
        self._begun: set[bytes] = set()  # the digests of all that it has kept under this nonce

    @property
    def nonce(self) -> bytes:
        """The nonce of its seat."""
        self._nonce = self._nonce or self._entropy(NONCE_BYTES)
        return self._nonce

    def sketch(self, query: StockQuery) -> StockSketch:
        """A query that is repeated after a reconnection gets the same answer."""
        terms = query.terms
        if terms.epoch not in self.epochs or self.epochs[terms.epoch].keeper.terms != terms:
            self._begin(terms)
        kept, asked = self.epochs[terms.epoch], hashlib.sha256(encode(query)).digest()
        if asked not in kept.sketches:
            sketched = kept.keeper.sketch(query.first, query.challenge, query.claims)
            kept.sketches[asked] = StockSketch(terms.epoch, query.first, *sketched)
        return kept.sketches[asked]

    def take_seeds(self, passed: PassedSeeds) -> None:
        """Keep the seeds that its fellows have passed on."""
        if kept := self.epochs.get(passed.epoch):
            for number, wrapped in passed.seeds:
                kept.keeper.take_seed(number, wrapped)

    def take_piece(self, piece: EntryPiece) -> EntryAnswer | None:
        """The answer, once the entry is whole; and again for each repeat of its last piece.

        A piece of an older tick is passed over. Raises Refusal for one that differs from its first copy.
        """
        if not (kept := self.epochs.get(piece.epoch)):
            return None
        newest = next(iter(kept.pieces.values()), piece)
        if piece.tick < newest.tick:
            return None
        if piece.tick > newest.tick:
            kept.pieces, kept.answer, newest = {}, None, piece
        if (
            piece.count != newest.count
            or piece.index >= piece.count
            or kept.pieces.setdefault(piece.index, piece) != piece
        ):
            raise Refusal(f"tick {piece.tick} has been asked about with another entry")
        if kept.answer:
            return kept.answer if piece.index == piece.count - 1 else None
        if len(kept.pieces) == piece.count:
            entry = entry_in([kept.pieces[index] for index in range(piece.count)])
            kept.answer = EntryAnswer(piece.epoch, piece.tick, tuple(kept.keeper.answer(entry)))
        return kept.answer

    def _begin(self, terms: Terms) -> None:
        """Begin to keep an epoch. Beginning one twice would allow more challenges, which open the pads."""
        if len(self._begun) >= _MOST_ENDED:
            self._nonce, self._begun = b"", set()
        keeper = self._new_keeper(terms, self.nonce)
        if keeper.digest in self._begun:
            raise Refusal(f"epoch {terms.epoch} has ended")
        self._begun.add(keeper.digest)
        put_newest(self.epochs, terms.epoch, KeptEpoch(keeper), MAX_EPOCHS + 1)


def entry_in(pieces: list[EntryPiece]) -> Entry:
    """The entry that these pieces, in order, make up. Raises Refusal if they make none for their tick."""
    try:
        entry = msgspec.msgpack.decode(b"".join(piece.data for piece in pieces), type=Entry)
    except msgspec.DecodeError as error:
        raise Refusal(f"the pieces of tick {pieces[0].tick} make no entry: {error}") from None
    if entry.tick != pieces[0].tick:
        raise Refusal(f"the entry is for tick {entry.tick}, but its pieces name tick {pieces[0].tick}")
    return entry


def put_newest(held: dict[int, T], key: int, value: T, most: int) -> None:
    """Make `value` the newest of at most so many."""
    held.pop(key, None)
    held[key] = value
    if len(held) > most:
        del held[next(iter(held))]
