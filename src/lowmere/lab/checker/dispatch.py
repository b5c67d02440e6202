"""The check of one farm's dispatch (P4, P8), given what it had heard and acknowledged."""

import math
import zlib
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import asdict, replace

from lowmere.core.grid.arrays import Floats, unpack, unpack_slots
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Site
from lowmere.core.limits.scales import BID_SPAN
from lowmere.core.protocol.messages import NewRoundInputs, Open
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.signal_messages import Signal
from lowmere.lab.checker.bids import BidBounds
from lowmere.lab.checker.heard_caps import HeardCaps
from lowmere.lab.checker.invariants import CheckReport, Invariant
from lowmere.lab.checker.meter import SiteTraces
from lowmere.lab.checker.operator_actions import OperatorActions
from lowmere.lab.checker.rules import Rules, is_cut_off
from lowmere.lab.checker.signals import GrantBound
from lowmere.lab.checker.steps import SLACK_KW, TAPER_S, Limits, Steps
from lowmere.lab.plant.feeder_load import STEP_S
from lowmere.lab.run.history import Dispatched, TickMessage
from lowmere.runtime.clock import INTERVAL_S

GROWTH_PER_DAY = 0.05  # of the feeder's load, which an ageing fallback must leave room for
MISSED_ROUNDS = 1.25  # from the start of its last outcome's round, after which it has missed the next


class SteppedRun(NamedTuple):
    """A `Stepped` event, unpacked."""

    first_s: float
    stored_kwh: float
    battery_kw: Floats
    signals: Sequence[tuple[int, Signal]]  # the valid ones, each after so many of the steps
    ticks: Sequence[tuple[int, TickMessage]]  # likewise, its messages of the live sum


class DispatchCheck:
    """Judges what one farm's battery did, from one boot until the next."""

    def __init__(
        self, site: Site, booted_s: float, meter: SiteTraces, operated: OperatorActions, report: CheckReport
    ) -> None:
        if not site.installed:  # Nothing steers whatever battery it is listed with.
            site = replace(site, battery=replace(site.battery, kw=0.0))
        self.outcome: Outcome | None = None  # the last that it acknowledged since it booted
        self.wrong_clock = False
        self.branches: Sequence[str] = ()  # that it is under
        self.grant, self._steps = GrantBound(site.battery.kw), Steps(site, booted_s, operated, report)
        self._stepped_as: set[tuple[int | None, bool]] = set()  # in this interval: the version, and fallback
        self._shares_kw: set[float] = set()  # that bound it in this interval
        self._booted_s = booted_s
        self.bids: dict[int, BidBounds] = {}  # by round, where its bids were in the sum
        self._share_through = -1  # the last round whose outcome leaves it in fallback, by order
        self._is_newly_ordered = False  # sent to its share, or told of new caps, in this interval
        self._caps = HeardCaps()
        self._site, self._meter, self._operated, self._report = site, meter, operated, report

    def send_to_share(self, round: int) -> None:
        """Notes that the farm heard an order to fall back, which holds through this round's outcome."""
        self._is_newly_ordered = True
        self._share_through = max(self._share_through, round, self.outcome.round if self.outcome else 0)

    def hear_caps(self, message: Open | NewRoundInputs) -> None:
        """Notes the caps that the farm heard."""
        self._is_newly_ordered |= isinstance(message, NewRoundInputs)
        self._caps.hear(message)

    def judge_steps(self, run: SteppedRun, round: int) -> list[Signal]:
        """Judges a run of control steps, during which only the signal changed. Returns the new signals."""
        times_s = run.first_s + STEP_S * np.arange(len(run.battery_kw), dtype=float)
        grants, signals = self.grant.over(times_s, run.battery_kw, run.signals)
        if not len(times_s):
            return signals
        interval = int(run.first_s // INTERVAL_S)
        due = self._is_ordered_to_share(round) or self._falls_back_by_itself(interval)
        self._stepped_as.add((self.outcome.version if self.outcome else None, due))
        if self.wrong_clock:
            self._meter.discard(interval)
        share_kw = self._share_kw(interval) if due else math.inf
        self._shares_kw.add(share_kw)
        allowance_kw, award_kw = (min(kw, share_kw) for kw in self._ceilings_kw(interval, due))
        has_bid = award_kw > -math.inf and bool(self.outcome and self.outcome.limit.cleared)
        limits = Limits(self._meter.net_kw(interval), allowance_kw, award_kw, share_kw, has_bid)
        self._steps.judge(round, times_s, run.stored_kwh, run.battery_kw, limits, grants)
        return signals

    def judge(self, event: Dispatched, round: int, rules: Rules) -> None:
        """Judges one interval's dispatch, after its steps. `rules` remembers the farm's earlier boots."""
        expect, (battery_kw, version, fallback) = self._report.expect, event.dispatch[:3]
        where = f"{event.site_id}, interval {event.interval}"
        held = self.outcome.version if self.outcome else None
        stepped_as, self._stepped_as = self._stepped_as, set()
        shares_kw, self._shares_kw = self._shares_kw, set()
        # A farm with no battery takes no steps, which would show where in the interval an order came.
        is_newly_ordered, self._is_newly_ordered = self._is_newly_ordered, False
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
        due = ordered or self._falls_back_by_itself(event.interval)
        due = all(each for _, each in stepped_as) if stepped_as else due
        may_be_either = is_newly_ordered and due and not is_cut_off(self._rounds_of_silence(event.interval))
        if self._site.battery.kw or not may_be_either:
            rules.fallback_seen(event.site_id, round, fallback, due, exact=True)
        if self.wrong_clock:
            self._meter.discard(event.interval)
            expect(Invariant.WRONG_CLOCK, battery_kw == 0, "{}: {:.1f} kW", where, battery_kw)
            return
        if due and len(shares_kw) <= 1:  # If its share changed on the way, only its steps count.
            self._judge_share(event, round, where)

    def _falls_back_by_itself(self, interval: int) -> bool:
        """Whether it is cut off, or no sum has checked the cap, by its outcome or by what it has heard."""
        is_unchecked = any(unpack_slots(each.limit.unchecked)[interval % DAY] for each in self._outcomes())
        return is_unchecked or is_cut_off(self._rounds_of_silence(interval)) or bool(self._cuts(interval))

    def _cuts(self, interval: int) -> list[float]:
        return list(self._caps.cuts(self.outcome, self.branches, interval)) if self.outcome else []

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
        scale = min(
            (unpack(each.limit.share_scale)[interval % DAY] for each in self._outcomes()), default=1.0
        )
        return float(min([scale, *self._cuts(interval)]) * self._site.share_kw)

    def _outcomes(self) -> list[Outcome]:
        """Its outcome, and the same with the limits of each branch above it in place of the feeder's."""
        if not (outcome := self.outcome):
            return []
        above = (asdict(own) for name, own in outcome.limit.branches if name in self.branches)
        limits = (replace(outcome.limit, **own | {"left_out": outcome.limit.left_out}) for own in above)
        return [outcome, *(replace(outcome, limit=limit) for limit in limits)]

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

    def _ceilings_kw(self, interval: int, fallback: bool) -> tuple[float, float]:
        """The highest draw that charging may cause with no grant, and with one.

        A farm's own rising load can only lower the first, and is left out.
        """
        if (outcome := self.outcome) is None or interval < outcome.limit.issued:
            return -math.inf, -math.inf
        each_kw = [self._ceilings_under(each, interval, fallback) for each in self._outcomes()]
        return min(kw for kw, _ in each_kw), min(kw for _, kw in each_kw)

    def _ceilings_under(self, outcome: Outcome, interval: int, fallback: bool) -> tuple[float, float]:
        limit, age, slot = outcome.limit, interval - outcome.limit.issued, interval % DAY
        is_current = not fallback and self._rounds_of_silence(interval) < MISSED_ROUNDS
        allowed = min(unpack(outcome.policy.allowance)[slot], unpack(limit.fallback_allowance)[slot])
        left = allowed - GROWTH_PER_DAY * age / DAY * unpack(limit.fallback_slope)[slot]
        if left > 0 and age < limit.fallback_life:
            allowance_kw = self._meter.base_kw(interval) + float(left) * self._site.battery.kwh
        else:  # At 0 it may store its own surplus.
            allowance_kw = 0.0 if allowed >= 0 and is_current else -math.inf
        return allowance_kw, self._award_kw(outcome, interval) if is_current and age < BID_SPAN else -math.inf

    def _award_kw(self, outcome: Outcome, interval: int) -> float:
        left_out = np.frombuffer(outcome.limit.left_out, "<u4")
        limit, load_kw, bids = outcome.limit, self._meter.net_kw(interval), self.bids.get(outcome.round)
        if not limit.cleared:
            room_kw = unpack(limit.headroom)[interval % DAY] * self._site.battery.kwh
        elif bids and zlib.crc32(self._site.site_id.encode()) not in left_out:
            room_kw = bids.awards_kw(unpack(limit.cleared), load_kw)[interval - limit.issued]
        else:
            return -math.inf
        return min(load_kw + float(room_kw), math.inf if limit.ceiling_kw is None else limit.ceiling_kw)

    def _rounds_of_silence(self, interval: int) -> float:
        if self.outcome is None:
            return math.inf
        return (interval * INTERVAL_S - self.outcome.start_s) / self.outcome.length_s
