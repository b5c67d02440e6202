"""Holds a metered feeder's history against P8, as well as the other promises. It knows the true time."""

import math
from collections import defaultdict

from lowmere.protocol.messages import Pong, Signal
from tests.schedules import history as events
from tests.schedules.checker import Checker, require

LEASE_S = 3.0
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
        require(self._issued_s(signal) <= self.now_s + 1e-6, "P8: a signal is dated in the future")
        late_s = self._issued_s(signal) - self._replaced_s.get(signal.fence, math.inf)
        require(late_s <= LEASE_S, "P8: an owner signalled after it was replaced and its lease had ended")
        require(signal.level is None or -1 <= signal.level <= 1, "P8: a level is out of range")
        stored = {(each.round, each.version) for each in self._outcomes.values()}
        require((signal.round, signal.version) in stored, "P8: a signal names no stored outcome")

    def _used(self, site_id: str, level: float) -> None:
        signals = [each for each in self._newest[site_id].values() if each.level == level]
        require(signals, "P8: a farm uses a level that is forged, withdrawn or overtaken")
        saved = self._farms[site_id].saved
        outcome = self._outcomes[saved.outcome.body] if saved and saved.outcome else None
        held = (outcome.round, outcome.version) if outcome else None
        signals = [each for each in signals if (each.round, each.version) == held]
        require(signals, "P8: a farm uses a signal that is for another outcome")
        age_s = self.now_s - max(map(self._issued_s, signals))
        require(age_s <= LIFE_S, "P8: a farm uses a signal that has lapsed")

    def _ended(self, versions: dict[int, str]) -> None:
        """A signal needs a round that was checked with the meter, which the faults may have prevented."""
        decided = [each.decided.evidence for each in self._rounds.values() if each.decided]
        if any(each.verdict.bold_summed_kw for each in decided):
            members = frozenset.intersection(*self._rosters)
            silent = sorted(site_id for site_id in members if self._levels[site_id] is None)
            require(not silent, f"liveness: a minute after the faults, no signal steers {silent}")
