"""The check of one farm's dispatch (P4, P8), given what it had heard and acknowledged."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import Floats, unpack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Site
from lowmere.core.limits.fallback import is_listed
from lowmere.core.limits.scales import BID_SPAN, CLOSED
from lowmere.core.protocol.messages import Signal
from lowmere.core.protocol.outcome import Outcome
from lowmere.lab.checker.bids import BidBounds
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.meter import SiteTraces
from lowmere.lab.checker.operator_actions import OperatorActions
from lowmere.lab.checker.rules import Rules, is_cut_off
from lowmere.lab.checker.signals import HeardSignals
from lowmere.lab.checker.steps import SLACK_KW, TAPER_S, Limits, Steps
from lowmere.lab.plant.feeder_meter import STEP_S, STEPS
from lowmere.lab.run.history import Dispatched
from lowmere.runtime.clock import INTERVAL_S

FALLBACK_DAYS = 7
GROWTH_PER_DAY = 0.05  # of the feeder's load, which an ageing fallback must leave room for
WAIT_ROUNDS = 0.25  # for the outcome of a round whose opening it has heard


class SteppedRun(NamedTuple):
    """A `Stepped` event, unpacked."""

    first_s: float
    stored_kwh: float
    battery_kw: Floats
    signals: Sequence[tuple[int, Signal]]  # the valid ones, each after so many of the steps


class DispatchCheck:
    """Judges what one farm's battery did, from one boot until the next."""

    def __init__(
        self, site: Site, booted_s: float, meter: SiteTraces, operated: OperatorActions, report: CheckReport
    ) -> None:
        if not site.installed:  # Nothing steers whatever battery it is listed with.
            site = replace(site, battery=replace(site.battery, kw=0.0))
        self.outcome: Outcome | None = None  # the last that it acknowledged since it booted
        self.open_round = 0
        self.wrong_clock = False
        self.signals, self._steps = HeardSignals(), Steps(site, booted_s, operated, report)
        self._stepped_as: set[tuple[int | None, bool]] = set()  # in this interval: the version, and fallback
        self._is_one_firm_run = False  # whether the last steps were a whole interval with no signal
        self._booted_s = booted_s
        self.bids: dict[int, BidBounds] = {}  # by round, if it heard a check that asked for any
        self._last_bid = 0, 0  # the last round in which it sent bids, and the interval after those bid for
        self._share_through = -1  # the last round whose outcome leaves it in fallback, by order
        self._is_newly_ordered = False  # sent to its share in this interval
        self._site, self._meter, self._operated, self._report = site, meter, operated, report

    def send_to_share(self, round: int) -> None:
        """Notes that the farm heard an order to fall back, which holds through this round's outcome."""
        self._is_newly_ordered = True
        self._share_through = max(self._share_through, round, self.outcome.round if self.outcome else 0)

    def has_bid(self, round: int, now: int) -> None:
        """Notes that the farm sent bids in the round that began in interval `now`."""
        self._last_bid = round, now + BID_SPAN

    def judge_steps(self, run: SteppedRun, round: int) -> None:
        """Judges a run of control steps, during which nothing changed but the signal."""
        times_s = run.first_s + STEP_S * np.arange(len(run.battery_kw), dtype=float)
        levels = self.signals.levels(times_s, run.signals, self.outcome)
        if not len(times_s):
            return
        self._is_one_firm_run = len(times_s) == STEPS and bool(np.isnan(levels.usable).all())
        interval = int(run.first_s // INTERVAL_S)
        due = self._is_ordered_to_share(round) or is_cut_off(self._rounds_of_silence(interval))
        self._stepped_as.add((self.outcome.version if self.outcome else None, due))
        if self.wrong_clock:
            self._meter.discard(interval)
        share_kw = self._share_kw(interval) if due else math.inf
        most_kw = min(self._fallback_ceiling_kw(interval, due), share_kw, self._site.import_kw)
        firm_kw, bold_kw = self._ceilings_kw(interval, due)
        firm_kw, bold_kw = min(firm_kw, most_kw), min(bold_kw, most_kw)
        limits = Limits(self._meter.net_kw(interval), firm_kw, bold_kw, share_kw)
        self._steps.judge(round, times_s, run.stored_kwh, run.battery_kw, limits, levels)

    def judge(self, event: Dispatched, round: int, rules: Rules) -> None:
        """Judges one interval's dispatch, after its steps. `rules` remembers the farm's earlier boots."""
        expect, (battery_kw, version, fallback) = self._report.expect, event.dispatch[:3]
        where = f"{event.site_id}, interval {event.interval}"
        held = self.outcome.version if self.outcome else None
        stepped_as, self._stepped_as = self._stepped_as, set()
        # A farm with no battery takes no steps, which would show where in the interval an order came.
        is_newly_ordered, self._is_newly_ordered = self._is_newly_ordered, False
        if stepped_as:
            self._steps.close(event, round)
        if self._booted_s > event.interval * INTERVAL_S:
            self._report.notes["intervals that a reboot cut short, judged only by their steps"] += 1
            return
        # If it changed in mid-interval, the dispatch is in fallback only if every step was.
        if version == held or (version, fallback) not in stepped_as:
            expect(Invariant.RUNS_ACKNOWLEDGED, version == held, "{}: ran {}, held {}", where, version, held)
            rules.version_run(event.site_id, round, version)
        if ordered := self._is_ordered_to_share(round):
            self._report.notes["dispatches by farms that had been sent to their shares"] += 1
        due = ordered or is_cut_off(self._rounds_of_silence(event.interval))
        due = all(each for _, each in stepped_as) if stepped_as else due
        may_be_either = (
            is_newly_ordered and ordered and not is_cut_off(self._rounds_of_silence(event.interval))
        )
        if self._site.battery.kw or not may_be_either:
            rules.fallback_seen(event.site_id, round, fallback, due, exact=True)
        if self.wrong_clock:
            self._meter.discard(event.interval)
            expect(Invariant.WRONG_CLOCK, battery_kw == 0, "{}: {:.1f} kW", where, battery_kw)
            return
        if (
            stepped_as and not self._is_one_firm_run
        ):  # Its limits changed on the way, so only its steps count.
            return
        if battery_kw > 0:
            draw_kw = self._meter.net_kw(event.interval) + battery_kw
            most_kw = self._meter.firm_ceiling_kw(event.interval, self._allowance(event.interval))
            most_kw = min(most_kw, self._fallback_ceiling_kw(event.interval, due))
            example = "{}: charged to {:.2f} kW, over {:.2f}"
            self._expect_under(Invariant.CEILING, round, example, where, draw_kw, most_kw=most_kw)
            self._expect_under(
                Invariant.CONNECTION, round, example, where, draw_kw, most_kw=self._site.import_kw
            )
        if battery_kw < 0:
            example = "{}: discharged {:.2f} kW, with enough above its backup for {:.2f}"
            self._expect_under(
                Invariant.BACKUP, round, example, where, -battery_kw, most_kw=self._lasting_kw(event)
            )
        if due:
            self._judge_share(event, round, where)

    def _is_ordered_to_share(self, round: int) -> bool:
        """Whether it was told to fall back, with an operator's order or a sudden cap behind that."""
        if self.outcome is None or self.outcome.round > self._share_through:
            return False
        return self._operated.allows_fallback(self._site.site_id, round, self.outcome.round)

    def _judge_share(self, event: Dispatched, round: int, where: str) -> None:
        battery, net_kw = self._site.battery, self._meter.net_kw(event.interval)
        lasting_kw = self._lasting_kw(event)
        if self._site.backup_kwh:  # P8 comes first, and has the battery slow down as it nears its backup.
            lasting_kw -= min(lasting_kw, battery.kw) * TAPER_S / INTERVAL_S
        reach_kw = min(battery.kw, lasting_kw)
        most_kw = 0.0 if math.isnan(net_kw) else max(self._share_kw(event.interval) - net_kw, -reach_kw)
        battery_kw, example = event.dispatch.battery_kw, "{}: battery at {:.2f} kW, over {:.2f}"
        self._expect_under(Invariant.SHARE, round, example, where, battery_kw, most_kw=most_kw)

    def _share_kw(self, interval: int) -> float:
        scale = unpack(self.outcome.limit.share_scale)[interval % DAY] if self.outcome else 1.0
        return float(scale * self._site.share_kw)

    def _lasting_kw(self, event: Dispatched) -> float:
        """The discharge that would leave just the backup at the end of the interval."""
        spare_kwh = max(event.reading.stored_kwh - self._site.backup_kwh, 0.0)
        return spare_kwh * self._site.battery.efficiency * INTERVALS_PER_HOUR

    def _expect_under(
        self, invariant: Invariant, round: int, example: str, where: str, kw: float, *, most_kw: float
    ) -> None:
        holds = kw <= most_kw + SLACK_KW
        if self._operated.can_judge(self._report, invariant, round, holds):
            self._report.expect(invariant, holds, example, where, kw, most_kw)

    def _allowance(self, interval: int) -> float:
        outcome, slot = self.outcome, interval % DAY
        if outcome is None or interval - outcome.limit.issued >= FALLBACK_DAYS * DAY:
            return CLOSED
        return float(min(unpack(outcome.policy.allowances.firm)[slot], unpack(outcome.limit.allowance)[slot]))

    def _fallback_ceiling_kw(self, interval: int, fallback: bool) -> float:
        """Infinite until a round is missed. The farm's own rising load can only lower it, and is left out."""
        outcome, slot = self.outcome, interval % DAY
        if outcome is None or not (fallback or self._has_missed_a_round(outcome, interval)):
            return math.inf
        if interval - outcome.limit.issued >= outcome.limit.fallback_life:
            return -math.inf
        limit, days = outcome.limit, (interval - outcome.limit.issued) / DAY
        fall = GROWTH_PER_DAY * days * unpack(limit.fallback_slope)[slot] if limit.fallback_slope else 0.0
        return self._meter.fallback_ceiling_kw(interval, float(unpack(limit.fallback_allowance)[slot] - fall))

    def _ceilings_kw(self, interval: int, fallback: bool) -> tuple[float, float]:
        """The highest draw that charging may cause with no signal, and with one."""
        outcome = self.outcome
        firm_kw = bold_kw = self._meter.firm_ceiling_kw(interval, self._allowance(interval))
        if outcome is None:
            return firm_kw, bold_kw
        if outcome.limit.cleared and 0 <= (column := interval - outcome.limit.issued) < BID_SPAN:
            bids, load_kw = self.bids.get(outcome.round), self._meter.net_kw(interval)
            bold_kw = load_kw + (
                bids.awards_kw(unpack(outcome.limit.cleared), load_kw)[column] if bids else 0.0
            )
        is_awaited = self._last_bid[0] > outcome.round and interval < self._last_bid[1]
        firm_kw = -math.inf if is_awaited else min(firm_kw, bold_kw)
        return firm_kw, firm_kw if fallback or self._has_missed_a_round(outcome, interval) else bold_kw

    def _has_missed_a_round(self, outcome: Outcome, interval: int) -> bool:
        if is_listed(self._site.site_id, outcome.limit):
            return True
        return self._rounds_of_silence(interval) >= 1 + WAIT_ROUNDS * (self.open_round == outcome.round + 1)

    def _rounds_of_silence(self, interval: int) -> float:
        if self.outcome is None:
            return math.inf
        return (interval * INTERVAL_S - self.outcome.start_s) / self.outcome.length_s
