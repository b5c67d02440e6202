"""The check of one farm's masked shares (P3, P5, P7): each is opened and compared with its traces."""

import hashlib
from collections.abc import Callable

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.protocol.messages import Check, MaskedShare
from lowmere.lab.checker.bids import BidBounds
from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.checker.meter import SiteTraces
from lowmere.lab.checker.observations import Observations, Subtotal
from lowmere.lab.checker.run_data import RunData
from lowmere.lab.checker.unmasking import (
    BIDS,
    BLOCK,
    DAYS,
    GROUPS,
    LOAD,
    PLACES,
    PLANNED,
    PRIME,
    TOP_LEVEL,
    UNIT_KW,
    OpenedShare,
    TableLayout,
    Unmasker,
    range_of,
    section_of,
    shows_through,
)

SLACK_KW = 2 / 256  # between the farm's arithmetic and this one's


class Draws:
    """Judges the masked shares that one farm sent, and keeps those that are in a round's sum."""

    def __init__(
        self,
        archive: RunData,
        site_id: str,
        unmasker: Unmasker,
        testimony: Observations,
        expect: Callable[..., None],
    ) -> None:
        """`expect` is `FarmHistory._expect`."""
        self._archive, self._site_id, self._testimony, self._expect = archive, site_id, testimony, expect
        self._feeder_id = archive.fleet.feeder_of(site_id).feeder_id
        self._connection = range_of(archive.fleet.site(site_id), archive.fleet.feeder_of(site_id))
        self._unmasker, feeder = unmasker, archive.fleet.feeder_of(site_id)
        self._section, self._section_count = (
            section_of(archive.fleet.site(site_id), feeder),
            feeder.section_count,
        )
        self._hidden_by: dict[bytes, bytes] = {}  # a digest of the draw, by seed
        self._round = 0  # the latest in which it drew
        self._decisive: dict[bytes, Subtotal] = {}  # its draws that may be in that round's sum, by `seeds`

    def judge(self, check: Check, draw: MaskedShare, meter: SiteTraces, bids: BidBounds) -> None:
        """Opens a share, judges its masks and values, and tightens `bids` to what it holds."""
        if draw.round > self._round:
            self.testify()
            self._round = draw.round
        layout = TableLayout(self._feeder_id, check)
        opened = self._unmasker.open(check, draw, layout)
        is_honest = not self._archive.is_made_to("spoil", self._site_id, draw.round)
        if is_honest:
            self._judge_masks(check, draw, opened)
        is_wider = np.greater(draw.connection, self._connection).any()
        if not opened or opened.digits.max() >= PLACES[1] or is_wider:
            self._testimony.rounds[draw.round].out_of_range.add((draw.attempt, self._site_id))
        if not opened:
            self._expect(
                Invariant.DRAW, not is_honest, draw.round, "attempt {} can't be opened", draw.attempt
            )
            return
        lows, steps = layout.ranges(draw.connection)
        values_kw = (lows + steps * layout.levels(opened.digits)) * UNIT_KW
        true_kw = values_kw.copy()  # It stands where the traces are no guide.
        now, step_kw = self._archive.start_of(check.round), steps.astype(np.float64) * UNIT_KW
        if is_honest:
            true_kw[LOAD] = meter.mean_load_kw(now) + np.roll(meter.hiding_kw(now), now)
            true_kw[DAYS] = meter.demands_kw(now).reshape(-1, BLOCK).max(1)
            self._fill_from_bids(true_kw, layout, bids, step_kw, draw.connection.import_kw)
            true_kw[PLANNED] = true_kw[PLANNED].clip(0, self._archive.fleet.site(self._site_id).battery.kw)
            true_kw = true_kw.clip(lows * UNIT_KW, (lows + TOP_LEVEL * steps) * UNIT_KW)
            self._judge_values(draw, layout, values_kw, true_kw, step_kw)
        evidence = self._archive.evidence[self._feeder_id].get(draw.round)
        is_decisive = evidence and evidence.attempts == draw.attempt and draw.round == self._round
        if is_decisive and self._site_id in self._archive.checked[self._feeder_id, draw.round]:
            # The farm states this beside its values, and the owner adds it to every day of the sum.
            unmeasured_kw = meter.unmeasured_kw(now).reshape(-1, BLOCK).max(1)
            for kw in values_kw, true_kw:
                kw[DAYS] += np.resize(unmeasured_kw, kw[DAYS].shape)
            shares = np.array([layout.levels(mask) * steps % PRIME for mask in opened.masks])
            is_own = np.eye(self._section_count, dtype=np.int64)[self._section, :, None]
            shares, step_kw = shares[:, None] * is_own, step_kw * is_own
            seeds, risen_kw = {self._site_id: opened.seeds}, meter.risen_kw(now) * is_own[..., None]
            self._decisive[draw.seeds] = Subtotal(
                seeds, values_kw * is_own, true_kw * is_own, shares, step_kw, step_kw**2, risen_kw
            )

    def testify(self) -> None:
        """Adds the farm's part of its last round's sum to the observations. Call it after its last event."""
        drawn, self._decisive = self._decisive, {}
        if len(drawn) == 1 and not self._testimony.may_have_lost(self._site_id, self._round):
            self._testimony.rounds[self._round].summed.add(*drawn.values())
        elif drawn:
            self._testimony.rounds[self._round].redrawn[self._site_id] = drawn

    def _fill_from_bids(
        self, true_kw: Floats, layout: TableLayout, bids: BidBounds, steps_kw: Floats, import_kw: float
    ) -> None:
        """Replaces each opened value by the nearest draw that a bid within `bids` can make."""
        below_kw, step_kw = (
            kw[BIDS].reshape(bids.most_kw.shape)
            for kw in (true_kw - self._unmasker.dither(layout) * steps_kw, steps_kw)
        )
        nearest_kw = (below_kw + step_kw / 2).clip(
            bids.draws_kw(0 * bids.most_kw), bids.draws_kw(bids.most_kw)
        )
        true_kw[BIDS], above_kw = nearest_kw.ravel(), below_kw + step_kw + SLACK_KW
        # A value at the top of its range says only "at least".
        bids.tighten(np.where(above_kw < import_kw, above_kw, np.inf))

    def _judge_values(
        self, draw: MaskedShare, layout: TableLayout, values_kw: Floats, true_kw: Floats, steps_kw: Floats
    ) -> None:
        """Each must be the level just under its true value plus its dither, so within one step of it."""
        dropped_kw = true_kw + self._unmasker.dither(layout) * steps_kw - values_kw
        errors_kw = np.maximum(-dropped_kw, dropped_kw - steps_kw)
        example = "drew for a connection of {}, not {}"
        is_own = tuple(draw.connection) == self._connection
        for claim, section in (
            (Invariant.DRAW, slice(BIDS.start)),
            (Invariant.BIDS, slice(BIDS.start, PLANNED.stop)),
        ):
            if not is_own:
                self._expect(claim, False, draw.round, example, tuple(draw.connection), self._connection)
            else:
                error_kw = errors_kw[section].max()
                self._expect(claim, error_kw <= SLACK_KW, draw.round, "out by {:.3f} kW", error_kw)

    def _judge_masks(self, check: Check, draw: MaskedShare, opened: OpenedShare | None) -> None:
        """After a reboot a farm may use a seed again, but only to send the very same words."""
        words, digest = np.frombuffer(draw.masked, "<u4"), hashlib.sha256(draw.masked).digest()
        seeds = opened.seeds if opened else ()
        fresh = {seed for seed in seeds if self._hidden_by.setdefault(seed, digest) == digest}
        keepers = [card.site_id for group in check.keepers for card in group]
        hidden = len(fresh) == GROUPS and len(set(keepers)) == len(keepers) and check.noise_kw > 0
        sections = (
            words[len(PLACES) * each.start : len(PLACES) * each.stop] for each in (LOAD, DAYS, BIDS, PLANNED)
        )
        shows = not opened or any(map(shows_through, sections)) or shows_through(opened.blinds, most=0.5)
        self._expect(
            Invariant.MASKED, hidden and not shows, draw.round, "attempt {} is not hidden", draw.attempt
        )
