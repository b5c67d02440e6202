"""A relay's part in one feeder's secure sums, as a pure machine: messages in, messages for the owner out."""

from itertools import compress

from msgspec.structs import replace

from lowmere.core.protocol.live_sum.polled.messages import (
    AddTick,
    HeldStocks,
    HoldStocks,
    Report,
    Reports,
    SketchStocks,
    Stock,
    StockSketches,
    TickSum,
)
from lowmere.core.protocol.messages import Check, MaskedShare, Reason
from lowmere.core.protocol.relay.messages import (
    AddShares,
    FromRelay,
    Held,
    HeldShares,
    HoldShares,
    PartialSum,
    ToRelay,
)
from lowmere.core.protocol.summing import sum_context
from lowmere.core.secagg.field import WORD
from lowmere.core.secagg.live.aggregator import Aggregator
from lowmere.core.secagg.masked_sum import MaskedSum, Share

LOCAL = ""  # the name of the relay inside an owner, for the farms whose messages reach it whole


class RelayMachine:
    """Holds the shares of the farms that are connected to one relay, for one owner. It stores nothing."""

    def __init__(self) -> None:
        self._check: tuple[Check, MaskedSum] | None = None
        self._epochs: dict[int, Aggregator] = {}
        self._epochs_number = 0
        self._shares: list[tuple[str, MaskedShare, Reason | None]] = []
        self._stocks: list[tuple[str, Stock]] = []
        self._reports: list[tuple[str, Report]] = []
        self._answers: list[FromRelay] = []

    def from_farm(self, site_id: str, message: Held) -> None:
        """Take a farm's message."""
        if isinstance(message, Report):
            self._reports.append((site_id, message))
        elif isinstance(message, MaskedShare):
            self._shares.append((site_id, *self._hold(site_id, message)))
        elif (epoch := self._epochs.get(message.epoch)) and (held := epoch.hold(site_id, message.pads)):
            self._stocks.append((site_id, Stock(message.epoch, replace(held, masked=b""))))

    def from_owner(self, message: ToRelay) -> None:
        """Take the owner's message. One that is repeated or overtaken changes nothing."""
        match message:
            case AddTick() if epoch := self._epochs.get(message.epoch):
                totals = epoch.partial_sums(message.entry)
                self._answers.append(TickSum(message.epoch, message.entry.tick, totals))
            case SketchStocks() if epoch := self._epochs.get(message.epoch):
                if sketches := epoch.sketch(message.stocks, message.challenge):
                    self._answers.append(StockSketches(message.epoch, message.first, sketches))
            case HoldStocks() if message.number > self._epochs_number:
                held, self._epochs_number = self._epochs, message.number
                self._epochs = {
                    each.epoch: held.get(each.epoch) or Aggregator(each) for each in message.epochs
                }
            case HoldShares(feeder_id, check) if (check.round, check.attempt) > self._attempt():
                keepers = sum(map(len, check.keepers))
                self._check = check, MaskedSum(sum_context(feeder_id, check), keepers)
            case AddShares() if self._check and (message.round, message.attempt) == self._attempt():
                self._answers.append(_added(self._check[1], message))

    def outbox(self) -> list[FromRelay]:
        """What to send the owner. What farms have said since the last call is in one batch of each kind."""
        batches: tuple[FromRelay, ...] = (
            HeldShares(self._shares),
            HeldStocks(self._stocks),
            Reports(self._reports),
        )
        sends = [*compress(batches, (self._shares, self._stocks, self._reports)), *self._answers]
        self._shares, self._stocks, self._reports, self._answers = [], [], [], []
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
    """An owner's messages for relays. LOCAL is here, and answers at once."""

    def __init__(self) -> None:
        self.local = RelayMachine()
        self.names = {LOCAL: None}  # of those that a farm has come through, and that are not lost
        self._sends: list[tuple[str, ToRelay]] = []

    def send(self, relay: str, message: ToRelay) -> None:
        """Queue a message for one relay."""
        if relay == LOCAL:
            self.local.from_owner(message)
        elif relay in self.names:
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
