"""A relay's part in one feeder's secure sums, as a pure machine: messages in, messages for the owner out."""

from msgspec.structs import replace

from lowmere.core.protocol.messages import Check, MaskedShare, Reason
from lowmere.core.protocol.relay.messages import (
    AddShares,
    Asking,
    FromRelay,
    HeldShares,
    HoldShares,
    PartialSum,
    Resume,
    ToRelay,
)
from lowmere.core.protocol.relay.ticks import AskedTick
from lowmere.core.protocol.summing import sum_context
from lowmere.core.secagg.field import WORD
from lowmere.core.secagg.masked_sum import MaskedSum, Share


class RelayMachine:
    """Holds the shares of the farms that are connected to one relay, for one owner. It stores nothing."""

    def __init__(self, asked: AskedTick | None = None) -> None:
        """`asked` is the feeder's, and outlives its owners. With none, the relay reserves no ticks."""
        self._asked = asked
        self._check: tuple[Check, MaskedSum] | None = None
        self._shares: list[tuple[str, MaskedShare, Reason | None]] = []
        self._answers: list[FromRelay] = []

    def from_farm(self, site_id: str, share: MaskedShare) -> None:
        """Take a farm's answer to a check."""
        self._shares.append((site_id, *self._hold(site_id, share)))

    def from_owner(self, message: ToRelay) -> None:
        """Take the owner's message. One that is repeated or overtaken changes nothing."""
        match message:
            case Resume() | Asking():
                self._answers += [self._asked.from_owner(message)] if self._asked else []
            case HoldShares(feeder_id, check) if (check.round, check.attempt) > self._attempt():
                keepers = sum(map(len, check.keepers))
                self._check = check, MaskedSum(sum_context(feeder_id, check), keepers)
            case AddShares() if self._check and (message.round, message.attempt) == self._attempt():
                self._answers.append(_added(self._check[1], message))

    def outbox(self) -> list[FromRelay]:
        """What to send the owner. What farms have said since the last call is in one batch."""
        held = [HeldShares(self._shares)] if self._shares else []
        sends: list[FromRelay] = [*held, *self._answers]
        self._shares, self._answers = [], []
        return sends

    def _attempt(self) -> tuple[int, int]:
        return (self._check[0].round, self._check[0].attempt) if self._check else (0, 0)

    def _hold(self, site_id: str, draw: MaskedShare) -> tuple[MaskedShare, Reason | None]:
        """The owner is told of the farm's first share again, whatever a second one holds."""
        if not self._check or (draw.round, draw.attempt) != self._attempt():
            return replace(draw, masked=b"", seeds=b""), "stale"
        check, held = self._check
        if draw.sum_format != check.sum_format:
            return replace(draw, masked=b"", seeds=b""), "stale"
        held.add(site_id, Share(draw.masked, draw.seeds, draw.connection))
        if first := held.shares.get(site_id):
            return replace(draw, masked=b"", seeds=first.seeds, connection=first.connection), None
        return replace(draw, masked=b"", seeds=b""), "late" if held.is_closed else "malformed"


def _added(held: MaskedSum, asked: AddShares) -> PartialSum:
    sketches = b"" if asked.challenge is None else held.sketch(asked.site_ids, asked.challenge).tobytes()
    total = held.partial_sum(asked.site_ids, asked.sections).astype(WORD).tobytes()
    return PartialSum(asked.round, asked.attempt, len(asked.site_ids), total, sketches)


class Relays:
    """An owner's messages for relays."""

    def __init__(self) -> None:
        self.names: dict[str, None] = {}  # of those that a farm has come through, and that are not lost
        self._sends: list[tuple[str, ToRelay]] = []

    @property
    def has_unsent(self) -> bool:
        """Whether `take` would return any."""
        return bool(self._sends)

    def send(self, relay: str, message: ToRelay) -> None:
        """Queue a message for one relay."""
        if relay in self.names:
            self._sends.append((relay, message))

    def broadcast(self, message: ToRelay) -> None:
        """Queue a message for every relay."""
        for relay in self.names:
            self.send(relay, message)

    def meet(self, relay: str, greeting: ToRelay | None) -> None:
        """Note a relay. If it is new, send it what the others already know."""
        if relay not in self.names:
            self.names[relay] = None
            if greeting:
                self.send(relay, greeting)

    def take(self) -> list[tuple[str, ToRelay]]:
        """The queued messages, oldest first, each with its relay."""
        sends, self._sends = self._sends, []
        return sends
