"""Holds a live schedule's history against P8 and the live sum's promises too. It knows the true time."""

import math
from collections import defaultdict

from lowmere.core.control.grant import HeardSignal
from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.editions.messages import EditionToFarm
from lowmere.core.protocol.live_sum.messages import LiveFromFarm, LiveToFarm, TickReport
from lowmere.core.protocol.messages import Pong, Signal
from lowmere.core.protocol.signal_messages import WHOLE
from lowmere.lab.checker.increments import SILENT_S
from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.checker.live_reports import EpochObservations, Epochs, LiveReports
from lowmere.lab.checker.live_sums import EpochSums, judge_noise, judge_ticks
from lowmere.lab.checker.signals import LAPSED_S, LEASE_S, GrantBound, issued_s
from tests.schedules import history as events
from tests.schedules import workload
from tests.schedules.checker import Checker, unmasker

STEP_OVER_S = 60.0  # for which a rise in load may keep the draw over the cap
OVER = 0.01  # of the cap: by which the loop may pass it, to use what is left of a quarter-hour's mean
NOISE = 4 * 0.015  # of the cap: the live sum's. The guard covers it, unless a farm is hiding that much.


class LiveChecker(Checker):
    def __init__(self, feeder: Feeder, hostile: tuple[str, ...]) -> None:
        super().__init__(hostile)
        self._feeder = feeder
        self._sites = workload.SITES | {site.site_id: site for site in feeder.sites}
        self._ahead_s: dict[int | str, float] = {}  # each node's uptime, less the true time
        self._replaced_s: dict[int, float] = {}
        self._sent: set[Signal] = set()
        self._newest: defaultdict[str, dict[int, Signal]] = defaultdict(dict)  # since its boot, by fence
        self._grants: dict[str, GrantBound] = {}
        self._samples: dict[str, events.Sampled] = {}  # each farm's last
        self._read_s: dict[str, float] = {}  # by meter
        self._rose_s = -math.inf
        self._epochs: Epochs = defaultdict(EpochObservations)
        self._reports = {i: LiveReports(i, unmasker(i), self._epochs, self.report) for i in self._sites}

    def see(self, event: object) -> None:
        match event:
            case events.Sampled():
                self._sampled(event)
            case events.FarmHeard(site_id, message):
                self._heard(site_id, message)
            case events.FarmSaid(site_id, TickReport() as report):
                self._reports[site_id].opened(report)
            case events.FarmSaid(site_id, message) if isinstance(message, LiveFromFarm):
                self._reports[site_id].sent(message, site_id not in self._hostile)
            case events.OwnerSaid(message=Signal() as signal):
                self._signalled(signal)
            case events.OwnerSaid(message=message) if isinstance(message, Pong | LiveToFarm | EditionToFarm):
                return
            case events.TookOver():
                self._replaced_s[self._fence] = self.now_s
                super().see(event)
            case events.Started(node, uptime_s):
                self._ahead_s[node] = uptime_s - self.now_s
            case events.Booted(site_id):
                self._newest[site_id], self._grants[site_id] = (
                    {},
                    GrantBound(self._sites[site_id].battery.kw),
                )
                super().see(event)
            case events.MeterRead(meter_id):
                self._read_s[meter_id] = self.now_s
            case events.LoadRose():
                self._rose_s = self.now_s
            case _:
                super().see(event)

    def _issued_s(self, signal: Signal) -> float:
        return issued_s(signal) - self._ahead_s[signal.fence]

    def _signalled(self, signal: Signal) -> None:
        self._sent.add(signal)
        self._expect(Invariant.SIGNAL, self._issued_s(signal) <= self.now_s + 1e-6, "dated in the future")
        late_s = self._issued_s(signal) - self._replaced_s.get(signal.fence, math.inf)
        self._expect(Invariant.LEASE, late_s <= LEASE_S, "after its lease had ended")
        if self._feeder.has_two_meters and signal.releases_awards:
            reporting = sum(each >= self._issued_s(signal) - SILENT_S for each in self._read_s.values())
            self._expect(Invariant.TWO_METERS, reporting >= 2, "{} reported", reporting)

    def _heard(self, site_id: str, message: Signal | Pong | LiveToFarm) -> None:
        grant = self._grants[site_id]
        if isinstance(message, Pong):
            times_s = message.echo_s - self._ahead_s[site_id], message.uptime_s - self._ahead_s[message.fence]
            grant.synchronised(message.fence, *times_s)
        elif not isinstance(message, Signal):
            self._reports[site_id].heard(message)
        elif message in self._sent and grant.heard(message, self._issued_s(message)):
            self._newest[site_id][message.fence] = message

    def _sampled(self, sample: events.Sampled) -> None:
        if sample.signal:
            self._used(sample.site_id, sample.signal)
        most_kw, has_award = self._grants[sample.site_id].step(self.now_s, sample.battery_kw)
        if sample.battery_kw > 0:
            self._expect(Invariant.ALLOWANCE, has_award, "{} charges with no fresh grant", sample.site_id)
            figures = sample.site_id, sample.battery_kw, most_kw
            self._expect(
                Invariant.GRANT, sample.battery_kw <= most_kw + 0.01, "{}: {:.1f} kW of {:.1f}", *figures
            )
        self._samples[sample.site_id] = sample
        members = frozenset.intersection(*self._rosters) & self._samples.keys()
        draw_kw = sum(self._samples[each].load_kw + self._samples[each].battery_kw for each in members)
        most_kw = self._feeder.cap_kw * (1 + OVER + NOISE * bool(self._hostile and not self._feeder.metered))
        if self.now_s > self._rose_s + STEP_OVER_S:
            self._expect(Invariant.INCREMENT, draw_kw <= most_kw, "the draw is {:.0f} kW", draw_kw)

    def _used(self, site_id: str, held: HeardSignal) -> None:
        """A farm may drop a signal's increment, but never its cut."""
        signals = [
            each
            for each in self._newest[site_id].values()
            if (each.cut / WHOLE, each.releases_awards) == (held.cut, held.releases_awards)
            and held.increment in (0, each.increment / WHOLE)
        ]
        self._expect(Invariant.SIGNAL_USED, signals, "forged or overtaken")
        age_s = self.now_s - max(map(self._issued_s, signals))
        self._expect(Invariant.SIGNAL_USED, age_s <= LAPSED_S, "lapsed")

    def _feeder_in(self, epoch: EpochObservations) -> Feeder:
        return self._feeder

    def _judge_live_sums(self) -> None:
        def expect(claim: Invariant, holds: object, tick: int, example: str) -> None:
            self._expect(claim, holds, "tick {}: {}", tick, example)

        noises = [
            (terms.first_tick, EpochSums(terms, told, self._feeder_in(told), (), expect).judge())
            for terms, told in self._epochs.items()
        ]
        judge_noise(noises, expect)
        judge_ticks(self._epochs.values(), expect)

    def _ended(self, versions: dict[int, str]) -> None:
        self._judge_live_sums()
        members = frozenset.intersection(*self._rosters) - self._hostile
        silent = sorted(site_id for site_id in members if not self._samples[site_id].signal)
        self._expect(
            Invariant.RECOVERY, not silent, "once the faults have ended, no signal steers {}", silent
        )
