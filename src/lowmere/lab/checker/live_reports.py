"""The check of one farm's part in the live sum (P5): its pads, its reports, and its answers as a keeper.

The farm's secret opens its stock of pads, and so every report. `live_sums.py` then judges the sums.
"""

import hashlib
import zlib
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from lowmere.core.protocol.live_sum.messages import (
    DealPads,
    EntryAnswer,
    EntryPiece,
    LiveFromFarm,
    LiveToFarm,
    PadStock,
    StockQuery,
    StockSketch,
    StockTags,
    TickReport,
)
from lowmere.core.secagg.live.shares import Entry, Range, Terms
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.unmasking import GROUPS, PRIME, Unmasker, shows_through, stream

PADS, BITS = 384, 7  # in a stock, and in a pad
TOP_LEVEL = 2**BITS - 1
SEAL_BYTES = 32
UNSENT = -1


@dataclass(slots=True)
class OpenedStock:
    """One farm's pads for one epoch, and the ciphers that it sent under them."""

    terms: Terms
    range: Range
    seeds: tuple[bytes, ...]  # by group
    pads: bytes | None  # None unless every word of the stock is a bit
    slots: NDArray[np.uint32]  # a checksum of each tick's part of the replicas' share
    ciphers: NDArray[np.int8] = field(default_factory=lambda: np.full(PADS, UNSENT, np.int8))


@dataclass
class EpochObservations:
    """What farms sent, and keepers were asked and answered, in one epoch."""

    stocks: dict[tuple[str, bytes], OpenedStock] = field(default_factory=dict)  # by farm and each seal
    claims: dict[int, tuple[str, bytes, Range]] = field(default_factory=dict)  # by the stock's number
    answers: defaultdict[Entry, dict[str, tuple[int, ...]]] = field(
        default_factory=lambda: defaultdict(dict)
    )  # by keeper
    shared_ticks: set[int] = field(default_factory=set)  # whose reports were for another epoch too

    def add(self, other: "EpochObservations") -> None:
        """Adds what other farms saw of the epoch."""
        self.stocks |= other.stocks
        self.claims |= other.claims
        self.shared_ticks |= other.shared_ticks
        for entry, answers in other.answers.items():
            self.answers[entry] |= answers


Epochs = defaultdict[Terms, EpochObservations]


class LiveReports:
    """Judges one farm's messages of the live sum. It outlasts the farm's reboots, as the promises do."""

    def __init__(self, site_id: str, unmasker: Unmasker, epochs: Epochs, report: CheckReport) -> None:
        self._site_id, self._unmasker, self._epochs, self._report = site_id, unmasker, epochs, report
        self._deals: dict[int, DealPads] = {}  # by epoch
        self._stocks: dict[int, OpenedStock] = {}  # by name
        self._tagged: dict[tuple[int, int], int] = {}  # those names, by epoch and number
        self._pieces: defaultdict[tuple[int, int], dict[int, bytes]] = defaultdict(dict)  # by epoch and tick
        self._secrets: set[bytes] = set()  # every seed and stock of pads that it has used
        self._queries: dict[tuple[int, int], StockQuery] = {}  # by epoch and first stock
        self._kept: dict[int, Terms] = {}  # by epoch
        self._challenges: dict[bytes, int] = {}  # by seal
        self._entries: dict[int, tuple[int, Entry]] = {}  # the last few, each after its epoch, by tick
        self._answered: dict[tuple[bytes, int], tuple[int, ...]] = {}  # by the epoch's digest, and tick
        self._digests: dict[int, bytes] = {}  # of those that it keeps, by epoch

    def heard(self, message: LiveToFarm) -> None:
        """Notes the question that the farm's next answer is for."""
        match message:
            case StockTags():
                self._tagged[message.epoch, message.number] = message.name
            case EntryPiece():
                self._heard_piece(message)
            case DealPads():
                self._deals[message.terms.epoch] = message
            case StockQuery():
                self._queries[message.terms.epoch, message.first] = message

    def _heard_piece(self, piece: EntryPiece) -> None:
        (pieces := self._pieces[piece.epoch, piece.tick])[piece.index] = piece.data
        if len(pieces) == piece.count:
            data = b"".join(data for _, data in sorted(self._pieces.pop((piece.epoch, piece.tick)).items()))
            self._entries[piece.tick] = piece.epoch, msgpack.decode(data, type=Entry)
            self._entries.pop(piece.tick - PADS, None)

    def sent(self, message: LiveFromFarm, is_honest: bool) -> None:
        """Judges a stock, or a keeper's answer. A hostile farm's stock is only opened."""
        match message:
            case PadStock() if deal := self._deals.get(message.epoch):
                self._sent_stock(deal, message, is_honest)
            case StockSketch() if query := self._queries.get((message.epoch, message.first)):
                self._sent_sketch(query)
            case EntryAnswer() if is_honest and (asked := self._entries.get(message.tick)):
                self._sent_answer(*asked, message.totals)

    def opened(self, report: TickReport, is_honest: bool = True) -> list[tuple[OpenedStock, float]]:
        """Judges a report's pads. Returns the kW that it stands for under each sound stock."""
        values = []
        for name, cipher in self._ciphers(report, is_honest):
            if not (stock := self._stocks.get(name)):
                continue
            slot = report.tick - stock.terms.first_tick
            is_fresh = 0 <= slot < PADS and stock.ciphers[slot] in (UNSENT, cipher)
            self._expect(Invariant.PAD_ONCE, is_fresh, "tick {} has two values, or no pad", report.tick)
            if is_fresh:
                stock.ciphers[slot] = cipher
            if is_fresh and stock.pads:
                low_kw, high_kw = stock.range
                values.append((stock, low_kw + (high_kw - low_kw) * (cipher ^ stock.pads[slot]) / TOP_LEVEL))
        return values

    def _ciphers(self, report: TickReport, is_honest: bool) -> Iterable[tuple[int, int]]:
        """Each stock's name and cipher. A report may show replicas no words but those that its stock did."""
        named = [(self._tagged.get((share.epoch, share.number), -1), share) for share in report.shares]
        for name, share in named if is_honest else ():
            if (stock := self._stocks.get(name)) and 0 <= (
                slot := report.tick - stock.terms.first_tick
            ) < PADS:
                is_known = zlib.crc32(share.words) == stock.slots[slot]
                self._expect(Invariant.PAD_ONCE, is_known, "tick {} shows words of no stock", report.tick)
        for name, _ in named if is_honest and len(named) > 1 else ():
            if stock := self._stocks.get(name):
                self._epochs[stock.terms].shared_ticks.add(report.tick)
        return [(name, share.cipher) for name, share in named]

    def _sent_stock(self, deal: DealPads, stock: PadStock, is_honest: bool) -> None:
        terms, shared, digest = deal.terms, stock.pads, digest_of(deal.terms)
        seals = [shared.seals[at : at + SEAL_BYTES] for at in range(0, len(shared.seals), SEAL_BYTES)]
        known = self._epochs[terms].stocks
        if (self._site_id, shared.seals[:SEAL_BYTES]) in known:  # A copy.
            self._stocks[shared.name] = known[self._site_id, seals[0]]
            return
        groups = [[seat.card for seat in group] for group in terms.groups]
        seeds = self._unmasker.seeds(
            groups, shared.seeds, msgpack.encode((digest, self._site_id, deal.range))
        )
        words, pads = np.frombuffer(shared.masked[: 4 * PADS * BITS], "<u4"), None
        if len(seeds) == GROUPS and len(words) == PADS * BITS:
            bits = (words + sum(stream(seed, digest, PADS * BITS) for seed in seeds)) % PRIME
            if bits.max() <= 1:
                pads = (bits.reshape(PADS, BITS) @ 2 ** np.arange(BITS)).astype(np.uint8).tobytes()
        slots = [zlib.crc32(shared.masked[4 * BITS * at : 4 * BITS * (at + 1)]) for at in range(PADS)]
        self._stocks[shared.name] = opened = OpenedStock(
            terms, deal.range, seeds, pads, np.array(slots, np.uint32)
        )
        known.update({(self._site_id, seal): opened for seal in seals})
        if is_honest:
            secrets = {*seeds, pads or b""}
            is_new = len(secrets - self._secrets) == GROUPS + 1
            is_hidden = pads and len(set(pads)) > TOP_LEVEL // 2 and not shows_through(words)
            self._expect(Invariant.PAD_ONCE, is_new and is_hidden, "epoch {}: old or open pads", terms.epoch)
            self._secrets |= secrets

    def _sent_sketch(self, query: StockQuery) -> None:
        epoch = query.terms.epoch
        self._kept[epoch], self._digests[epoch] = query.terms, digest_of(query.terms)
        claims, repeats = self._epochs[query.terms].claims, 0
        for number, claim in enumerate(query.claims, query.first):
            claims[number] = claim.card.site_id, claim.seal, claim.range
            repeats += self._challenges.setdefault(claim.seal, query.challenge) != query.challenge
        self._expect(Invariant.ONE_CHALLENGE, not repeats, "epoch {}: a second challenge for a stock", epoch)

    def _sent_answer(self, epoch: int, entry: Entry, total: tuple[int, ...]) -> None:
        if not (terms := self._kept.get(epoch)):
            return
        first = self._answered.setdefault((self._digests[epoch], entry.tick), total)
        self._expect(Invariant.TICK_ONCE, first == total, "two answers for tick {}", entry.tick)
        self._epochs[terms].answers[entry][self._site_id] = total

    def _expect(self, invariant: Invariant, holds: object, example: str, *values: object) -> None:
        self._report.expect(invariant, holds, "{}: " + example, self._site_id, *values)


def digest_of(terms: Terms) -> bytes:
    """What an epoch's seeds and masks are bound to."""
    fields = terms.fence, terms.epoch, terms.first_tick, terms.quantity, float(terms.noise_kw), terms.groups
    return hashlib.sha256(b"lowmere live sum" + msgpack.encode(fields)).digest()
