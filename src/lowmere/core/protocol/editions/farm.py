"""A farm's side of editions, as pure machines. Times are its uptime, and nothing here survives a boot."""

import math
from collections.abc import Callable

from lowmere.core.control.grant import LIFE_S
from lowmere.core.live.regulator import PERIOD_S
from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.editions.messages import Edition, EditionPiece
from lowmere.core.protocol.editions.pieces import Orders, orders_in

SESSION_S = 1.0  # for which a farm lets its session bring an edition, which costs a tenth of the bytes
ASK_AFTER_S = 0.0, 2.0, 5.0  # from each naming. A relay takes only six datagrams from a farm in a tick.
GREET_AFTER_S = PERIOD_S + 2  # of asking in vain, which is just before its last grant lapses


class HeldEdition:
    """The edition whose orders a farm has applied."""

    def __init__(self) -> None:
        self.edition: Edition | None = None
        self.on_taken: Callable[[], None] = lambda: None
        self._named_s = -math.inf  # when that edition's owner last named one

    def covers(self, named: Edition) -> bool:
        """Whether it holds this edition, or a later one of the same owner."""
        if not (held := self.edition):
            return False
        return held.digest == named.digest or (held.fence == named.fence and held.serial > named.serial)

    def note_named(self, now_s: float, named: Edition) -> None:
        """Note that an owner steers by this edition. If it is ours, earlier owners' orders are stale."""
        if (held := self.edition) and held.digest == named.digest and not self.is_stale(now_s, named):
            self.edition = held = named
        if held and held.fence == named.fence:
            self._named_s = now_s

    def is_stale(self, now_s: float, edition: Edition | None) -> bool:
        """Whether orders have been overtaken on their way. Those of an owner of 0.7.0 name no edition.

        A restore can lower the fence, so a lower one counts again once the higher has been silent.
        """
        if not (held := self.edition):
            return False
        if edition and edition.fence == held.fence:
            return edition.serial < held.serial
        return bool(edition and edition.fence < held.fence and now_s < self._named_s + LIFE_S)

    def take(self, now_s: float, edition: Edition | None) -> None:
        """Note that this edition's orders have been applied."""
        self.edition, self._named_s = edition, now_s
        self.on_taken()


class CatchUp:
    """Says when to ask for an edition that the farm lacks, and joins the pieces of the answer."""

    def __init__(self, held: HeldEdition) -> None:
        self._held = held
        self._named: Edition | None = None  # the last that it lacked
        self._asks_s: list[float] = []
        self._greet_s = math.inf
        self._pieces: dict[int, EditionPiece] = {}  # by index

    @property
    def is_lacking(self) -> bool:
        """Whether an owner has named an edition that the farm has yet to get."""
        return bool(self._named and not self._held.covers(self._named))

    @property
    def due_s(self) -> float:
        """When `must_ask` is next to be called."""
        return self._asks_s[0] if self._asks_s and self.is_lacking else math.inf

    def needs_session(self, now_s: float) -> bool:
        """Whether datagrams have failed to bring the edition."""
        return self.is_lacking and now_s >= self._greet_s

    def named(self, now_s: float, edition: Edition, *, has_session: bool) -> None:
        """Note the edition that an owner has named."""
        self._held.note_named(now_s, edition)
        last, was_lacking = self._named, self.is_lacking
        if last and last.fence == edition.fence and edition.serial < last.serial:
            return
        self._named = edition
        if not was_lacking:
            self._greet_s, self._asks_s = now_s + GREET_AFTER_S, []
        if not self._asks_s:
            first_s = now_s + SESSION_S * (has_session and not was_lacking)
            self._asks_s = [first_s + wait_s for wait_s in ASK_AFTER_S]

    def must_ask(self, now_s: float) -> bool:
        """Whether to ask for the edition now."""
        is_due = now_s >= self.due_s
        self._asks_s = [at_s for at_s in self._asks_s if at_s > now_s]
        return is_due

    def refused(self, now_s: float) -> None:
        """Note that only a session can bring the edition."""
        self._greet_s, self._asks_s = now_s, []

    def add_piece(self, now_s: float, piece: EditionPiece) -> Orders | None:
        """The orders, once they are whole, if they are news."""
        if any(each.checksum != piece.checksum for each in self._pieces.values()):
            self._pieces = {}
        self._pieces[piece.index] = piece
        if len(self._pieces) < piece.count:
            return None
        pieces, self._pieces = [each for _, each in sorted(self._pieces.items())], {}
        try:
            orders = orders_in(pieces)
        except Malformed:
            return None
        edition = orders.inputs.edition
        if not edition or self._held.covers(edition) or self._held.is_stale(now_s, edition):
            return None
        return orders
