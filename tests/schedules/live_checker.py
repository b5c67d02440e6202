"""Holds a metered feeder's history against P8, as well as the other promises. It knows the true time."""

import math
from collections import defaultdict

from lowmere.core.protocol.messages import Pong, Signal
from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.checker.signals import LEASE_S
from tests.schedules import history as events
from tests.schedules.checker import Checker

LIFE_S = 27.0  # with 3 s between a farm's samples, its battery is then on firm within 30 s


class LiveChecker(Checker):
    def __init__(self) -> None:
        super().__init__()
        self._ahead_s: dict[int, float] = {}  # each owner's uptime, less the true time
        self._replaced_s: dict[int, float] = {}
        self._sent: set[Signal] = set()
        self._newest: defaultdict[str, dict[int, Signal]] = defaultdict(dict)  # since its boot, by fence
        self._levels: dict[str, float | None] = {}  # at each farm's last sample

    def see(self, event: object) -> None:
        match event:
            case events.OwnerSaid(message=Pong()):
                return
            case events.OwnerSaid(message=Signal() as signal):
                self._signalled(signal)
                return
            case events.TookOver():
                self._replaced_s[self._fence] = self.now_s
            case events.Started(fence, uptime_s):
                self._ahead_s[fence] = uptime_s - self.now_s
            case events.Booted(site_id):
                self._newest[site_id] = {}
            case events.FarmHeard(site_id, Signal() as signal) if signal in self._sent:
                held = self._newest[site_id].get(signal.fence, signal)
                self._newest[site_id][signal.fence] = max(held, signal, key=lambda s: (s.issued_s, s.round))
            case events.Sampled(site_id, level):
                self._levels[site_id] = level
                if level is not None:
                    self._used(site_id, level)
        super().see(event)

    def _issued_s(self, signal: Signal) -> float:
        return signal.issued_s - self._ahead_s[signal.fence]

    def _signalled(self, signal: Signal) -> None:
        self._sent.add(signal)
        self._expect(Invariant.SIGNAL, self._issued_s(signal) <= self.now_s + 1e-6, "dated in the future")
        late_s = self._issued_s(signal) - self._replaced_s.get(signal.fence, math.inf)
        self._expect(Invariant.LEASE, late_s <= LEASE_S, "after its lease had ended")
        self._expect(Invariant.SIGNAL, signal.level is None or -1 <= signal.level <= 1, "its level")
        stored = {(each.round, each.version) for each in self._outcomes.values()}
        self._expect(Invariant.SAID_AFTER_STORED, (signal.round, signal.version) in stored, "a signal")

    def _used(self, site_id: str, level: float) -> None:
        signals = [each for each in self._newest[site_id].values() if each.level == level]
        self._expect(Invariant.LEVEL_USED, signals, "forged, withdrawn or overtaken")
        saved = self._farms[site_id].saved
        outcome = self._outcomes[saved.outcome.body] if saved and saved.outcome else None
        held = (outcome.round, outcome.version) if outcome else None
        signals = [each for each in signals if (each.round, each.version) == held]
        self._expect(Invariant.LEVEL_USED, signals, "for another outcome")
        age_s = self.now_s - max(map(self._issued_s, signals))
        self._expect(Invariant.LEVEL_USED, age_s <= LIFE_S, "lapsed")

    def _ended(self, versions: dict[int, str]) -> None:
        """A signal needs a round that was checked with the meter, which the faults may have prevented."""
        decided = [each.decided.evidence for each in self._rounds.values() if each.decided]
        if any(each.verdict.bold_summed_kw for each in decided):
            members = frozenset.intersection(*self._rosters)
            silent = sorted(site_id for site_id in members if self._levels[site_id] is None)
            self._expect(Invariant.RECOVERY, not silent, "after a minute, no signal steers {}", silent)
