"""Turns a running farm's samples into the logbook's records."""

import secrets

from lowmere.core.control.misreadings import Doubts
from lowmere.core.control.planner import Targets
from lowmere.core.control.tracking import IntervalMean
from lowmere.core.grid.samples import Sample
from lowmere.farm.buffered_writer import BufferedWriter
from lowmere.farm.held_back import HeldBack
from lowmere.farm.measured import IntervalRecord, PartRecorder
from lowmere.farm.repricing import GuessedSaving, true_prices
from lowmere.farm.unproved import UnprovedParts


class Recorder:
    """Gives the writer each part of an interval that this run of the controller measures."""

    def __init__(self, writer: BufferedWriter, is_shadow: bool) -> None:
        self._writer, self._is_shadow, self._run = writer, is_shadow, secrets.token_hex(8)
        self._part = PartRecorder()
        self._held_back = HeldBack()
        self.unproved = UnprovedParts()

    def start_after(self, means: IntervalMean) -> None:
        """Begin the next part after these means, which are an earlier run's or end in a gap."""
        self._part = PartRecorder(means)

    def record(
        self,
        now_s: float,
        means: list[IntervalMean],
        sample: Sample,
        doubts: Doubts,
        targets: Targets,
        is_clock_confirmed: bool,
    ) -> None:
        """Record the means that a sample has just joined, and any earlier parts that it proves."""
        for record in self.unproved.settle(doubts):
            self._writer.note(record)
        for each in means:
            part, assumed = self._part.part(now_s, each, sample)
            facts = self._is_shadow, is_clock_confirmed, assumed, self._run
            record = IntervalRecord(part, sample.stored_kwh, *facts)
            self._writer.note(self.unproved.marked(record, self._part.sampled_s, doubts))
            if sample.battery_kw and not self._is_shadow:
                self._book_saving(each.interval, sample, targets)

    def note_charging(self, now_s: float, battery_kw: float, asked_kw: float, held_by: str) -> None:
        """Record what the battery got of what it asked for, unless that is make-believe."""
        if not self._is_shadow and (held := self._held_back.note(now_s, asked_kw, battery_kw, held_by)):
            self._writer.held_back[held[:2]] = held

    def _book_saving(self, interval: int, sample: Sample, targets: Targets) -> None:
        writer = self._writer
        tariff_id = writer.tariff_id if true_prices(writer.outlook, interval) else None
        is_begun = (interval, tariff_id) in [(each.interval, each.tariff_id) for each in writer.guesses[-1:]]
        so_far = writer.guesses.pop() if is_begun else GuessedSaving(interval, tariff_id=tariff_id)
        writer.guesses.append(so_far.plus(sample, self._part.sampled_s, targets))
