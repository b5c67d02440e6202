"""A metered feeder in a study: all its farms' control steps, its meters and its owner, 5 s at a time."""

from collections.abc import Callable

from lowmere.core.control.step import NO_SIGNAL
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.controller import FeederController
from lowmere.core.protocol.messages import Pong, Signal, rounded_down
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.signal import SignalReceiver
from lowmere.lab.plant.feeder_meter import STEP_S, SignalRow, SimulatedMeters


class MeteredFeeder:
    """Joins the meters to the real `FeederController`, and that to one `SignalReceiver` for all the farms."""

    def __init__(self, feedback: FeederController, meters: SimulatedMeters) -> None:
        self.feedback, self._meters = feedback, meters
        self.signal = SignalReceiver("", ())
        self._outcome: Outcome | None = None

    def follow(self, outcome: Outcome) -> None:
        """A signal is bound to its round, so the owner sends another straight after each outcome."""
        self._outcome = outcome
        self._tick(outcome.start_s)

    def run_interval(self, interval: int, step_farms: Callable[[float, float, bool], float]) -> SignalRow:
        """The interval's readings and signal.

        `step_farms` takes the time, the signal's level and whether it is firm only. It returns the kW that
        the farms then draw beyond their traces.
        """
        levels = []
        for now_s in map(float, range(interval * INTERVAL_S, (interval + 1) * INTERVAL_S, STEP_S)):
            level = self.signal.level(now_s, self._outcome)
            levels.append(NO_SIGNAL if level is None else level)
            added_kw = step_farms(now_s, levels[-1], self.signal.is_firm_only)
            for meter_id, measured_s, kw in self._meters.read(now_s, added_kw):
                self.feedback.read(now_s, meter_id, measured_s, kw)
            self._tick(now_s)
        return self._meters.row(levels)

    def _tick(self, now_s: float) -> None:
        if (sent := self.feedback.tick(now_s)) and (outcome := self._outcome):
            dated = outcome.round, outcome.version, 0, *rounded_down(now_s, sent.level)  # as an owner does
            self.signal.take(now_s, Signal(*dated, firm_only=sent.firm_only))
            if self.signal.needs_sync(now_s):
                self.signal.synchronised(Pong(now_s, 0, now_s))
