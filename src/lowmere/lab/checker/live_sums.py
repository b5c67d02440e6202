"""The check of one feeder's live sums (P5, P7): who was in each, and what its keepers answered."""

import math
from collections import Counter
from collections.abc import Callable, Container, Iterable, Mapping

import numpy as np

from lowmere.core.grid.site import Feeder, Site
from lowmere.core.secagg.live.shares import Entry, Range, Terms
from lowmere.core.secagg.live.values import Quantity
from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.checker.keeper import MIN_SUM
from lowmere.lab.checker.live_reports import (
    BITS,
    PADS,
    TOP_LEVEL,
    UNSENT,
    EpochObservations,
    OpenedStock,
    digest_of,
)
from lowmere.lab.checker.unmasking import GROUPS, PRIME, IntegerArray, connection_of, section_of, stream

NOISE_SAMPLES = 60  # from which a deviation is judged
NOISE_TAIL = 4.0  # deviations of the whole noise, which no group's part exceeds

Expect = Callable[[Invariant, object, int, str], None]  # the claim, whether it holds, the tick, an example


def judge_ticks(epochs: Iterable[EpochObservations], expect: Expect) -> None:
    """Judges that keepers were asked about each tick once, by any owner, in all the epochs of its reports."""
    asked = Counter(
        (entry.tick, None if entry.tick in told.shared_ticks else number)
        for number, told in enumerate(epochs)
        for entry in told.answers
    )
    for (tick, _), count in asked.items():
        expect(Invariant.TICK_ONCE, count == 1, tick, f"keepers answered for {count} sets of reports")


def judge_noise(epochs: Iterable[tuple[int, list[float]]], expect: Expect) -> None:
    """Judges the size of the keepers' noise, given each epoch's first tick and what its `judge` returned.

    Short epochs are pooled, since none of them has enough samples. A long one is judged by itself, so that
    the others can't make up for it.
    """
    pooled: list[float] = []
    for first_tick, noises in epochs:
        if len(noises) < NOISE_SAMPLES:
            if len(pooled := pooled + noises) < NOISE_SAMPLES:
                continue
            noises, pooled = pooled, []
        deviation = np.std(noises) * math.sqrt(GROUPS)
        expect(Invariant.LIVE_NOISE, deviation > 0.5, first_tick, f"{deviation:.0%} of the due deviation")


class EpochSums:
    """Judges every sum of one epoch that a keeper answered."""

    def __init__(
        self,
        terms: Terms,
        told: EpochObservations,
        feeder: Feeder,
        lost: Container[str],
        expect: Expect,
    ) -> None:
        """`lost` has the farms whose histories may lack a report."""
        self.unrecorded = 0  # reports in its sums that no history has, and that are excused for that
        self._terms, self._told, self._expect = terms, told, expect
        self._groups = {seat.card.site_id: n for n, group in enumerate(terms.groups) for seat in group}
        sites, self._has_two_meters = {each.site_id: each for each in feeder.sites}, feeder.has_two_meters
        count, digest = max(told.claims, default=-1) + 1, digest_of(terms)
        # By the stock's number.
        self._site_ids = np.array([told.claims[n][0] if n in told.claims else "" for n in range(count)])
        self._farms = np.unique(self._site_ids, return_inverse=True)[1]
        self._sections = np.array(
            [section_of(sites[i], feeder) if i in sites else 0 for i in self._site_ids], int
        )
        self._may_be_lost = np.array([not each or each in lost for each in self._site_ids], bool)
        self._is_known, self._is_sound, self._fits = np.zeros((3, count), bool)
        self._ciphers = np.full((count, PADS), UNSENT, np.int8)
        self._shares = np.zeros((GROUPS, count, PADS), np.int64)
        for number, (site_id, seal, claimed) in told.claims.items():
            if stock := told.stocks.get((site_id, seal)):
                self._is_known[number], self._ciphers[number] = True, stock.ciphers
                self._is_sound[number] = stock.pads is not None and claimed == stock.range
                self._fits[number] = site_id in sites and _is_within(claimed, sites[site_id], terms.quantity)
                self._shares[: len(stock.seeds), number] = _shares_of(stock, digest)

    def judge(self) -> list[float]:
        """Judges each tick. Returns each group's noise in each, as a part of the deviation that is due."""
        if self._has_two_meters:
            is_of_batteries = self._terms.quantity == Quantity.BATTERY
            self._expect(Invariant.NO_DRAWS, is_of_batteries, self._terms.first_tick, "it adds up draws")
        due_kw = self._terms.noise_kw or math.inf  # so that terms with no noise fail too
        return [kw / due_kw for each in self._told.answers.items() for kw in self._judge(*each)]

    def _judge(self, entry: Entry, answers: Mapping[str, tuple[int, ...]]) -> list[float]:
        """Returns each group's noise in kW, if the histories hold all of the entry's reports."""
        tick, numbers = entry.tick, np.flatnonzero(np.unpackbits(np.frombuffer(entry.stocks, np.uint8)))
        marked = np.frombuffer(entry.ciphers, np.uint8)
        ages = np.zeros(len(marked), np.int64)
        ages[marked > TOP_LEVEL] = np.frombuffer(entry.ages, np.uint8)
        fresh = int((ages == 0).sum())
        self._expect(Invariant.FRESH_FARMS, fresh >= MIN_SUM, tick, f"{fresh} reports were fresh")
        if not len(numbers) or numbers[-1] >= len(self._site_ids):  # Its keepers' histories are lost.
            return []
        sections = self._sections[numbers]
        fewest = np.bincount(sections, ages == 0)[sections].min()
        self._expect(
            Invariant.FRESH_FARMS,
            fewest >= MIN_SUM or "" in self._site_ids,
            tick,
            f"{fewest:g} of a section were fresh",
        )
        slots = (tick - ages - self._terms.first_tick).clip(0, PADS - 1)
        sent = self._ciphers[numbers, slots]
        may_be_lost = self._may_be_lost[numbers]
        is_sent = (sent == marked & TOP_LEVEL) | ((sent == UNSENT) & may_be_lost)
        self.unrecorded += int(((sent == UNSENT) & may_be_lost).sum())
        self._expect_all(Invariant.FRESH_FARMS, is_sent, numbers, tick, "did not send what the sum holds")
        is_known = self._is_known[numbers]
        is_once = np.bincount(self._farms[numbers])[self._farms[numbers]] == 1
        self._expect_all(
            Invariant.LIVE_PADS, ~is_known | (self._is_sound[numbers] & is_once), numbers, tick, ""
        )
        self._expect_all(Invariant.LIVE_RANGE, ~is_known | self._fits[numbers], numbers, tick, "")
        if not (self._is_sound[numbers] & (sent == marked & TOP_LEVEL)).all():
            return []
        if any(len(totals) <= sections.max() for totals in answers.values()):
            self._expect(Invariant.LIVE_NOISE, False, tick, "an answer lacks a branch's total")
            return []
        shares = self._shares[:, numbers, slots]
        due = {section: shares[:, sections == section].sum(1) for section in set(sections.tolist())}
        noises_kw = {
            ((group, section), (totals[section] - due[section][group] + PRIME // 2) % PRIME - PRIME // 2)
            for keeper, totals in answers.items()
            for group in [self._groups[keeper]]
            for section in due
        }
        groups = [group for group, _ in noises_kw]
        kws = [float(units) / TOP_LEVEL for _, units in noises_kw]
        is_right = len(set(groups)) == len(groups) and max(map(abs, kws)) <= NOISE_TAIL * self._terms.noise_kw
        self._expect(Invariant.LIVE_NOISE, is_right, tick, "an answer is not its group's shares and noise")
        return kws

    def _expect_all(
        self, claim: Invariant, holds: np.ndarray, numbers: IntegerArray, tick: int, text: str
    ) -> None:
        example = "" if holds.all() else f"{self._site_ids[numbers[~holds]][:3].tolist()} {text}".rstrip()
        self._expect(claim, not example, tick, example)


def _is_within(claimed: Range, site: Site, quantity: Quantity) -> bool:
    battery_kw = math.ceil(site.battery.kw)
    import_kw, export_kw = connection_of(site) if quantity == Quantity.DRAW else (battery_kw, battery_kw)
    return -export_kw <= claimed.low_kw <= claimed.high_kw <= import_kw


def _shares_of(stock: OpenedStock, digest: bytes) -> IntegerArray:
    """Group x tick: its share of span * level. A level's bit is c + (1 - 2 c) b; the owner holds c."""
    signs = 1 - 2 * (stock.ciphers.astype(np.int64)[:, None] >> np.arange(BITS) & 1)
    words = np.array([stream(seed, digest, PADS * BITS) for seed in stock.seeds]).reshape(-1, PADS, BITS)
    shares: IntegerArray = (words * signs) @ 2 ** np.arange(BITS) % PRIME * stock.range.span_kw % PRIME
    return shares
