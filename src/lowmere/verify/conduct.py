"""P4 and P8, at one farm from one boot: what its battery did, given what it had heard and acknowledged."""

import math

from lowmere.clock import INTERVAL_S
from lowmere.grid.arrays import unpack
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR, Site
from lowmere.limits.scales import CLOSED
from lowmere.protocol.outcome import Outcome
from lowmere.sim.history import Dispatched
from lowmere.verify.meter import Meter
from lowmere.verify.operated import Operated
from lowmere.verify.promises import Claim, Tally

CONTACT_ROUNDS = 3.5
WAIT_ROUNDS = 0.25  # for the outcome of a round whose opening it has heard
SLACK_KW = 0.01


class Conduct:
    def __init__(self, site: Site, meter: Meter, operated: Operated, tally: Tally) -> None:
        self.outcome: Outcome | None = None  # the last that it acknowledged since it booted
        self.open_round = 0
        self.wrong_clock = False
        self._share_through = -1  # the last round whose outcome leaves it in fallback, by order
        self._site, self._meter, self._operated, self._tally = site, meter, operated, tally

    def send_to_share(self, round: int) -> None:
        self._share_through = max(self._share_through, round, self.outcome.round if self.outcome else 0)

    def judge(self, event: Dispatched, round: int, highest_version: int) -> None:
        """`highest_version` was acknowledged in this boot or an earlier one."""
        expect, (battery_kw, version, fallback) = self._tally.expect, event.dispatch[:3]
        where = f"{event.site_id}, interval {event.interval}"
        held = self.outcome.version if self.outcome else None
        newest = version == held and (version is None or version >= highest_version)
        example = "{}: ran {}, held {}, acknowledged {}"
        expect(Claim.RUNS_ACKNOWLEDGED, newest, example, where, version, held, highest_version)
        silence = self._rounds_of_silence(event.interval)
        ordered = self._is_ordered_to_share(round)
        if ordered:
            self._tally.notes["dispatches by farms that had been sent to their shares"] += 1
        due = ordered or silence >= CONTACT_ROUNDS
        expect(
            Claim.FALLBACK, fallback == due, "{}: fallback is {} after {} rounds", where, fallback, silence
        )
        if self.wrong_clock:
            self._meter.discard(event.interval)
            expect(Claim.WRONG_CLOCK, battery_kw == 0, "{}: {:.1f} kW", where, battery_kw)
            return
        if battery_kw > 0:
            draw_kw = self._meter.net_kw(event.interval) + battery_kw
            most_kw = self._meter.ceiling_kw(event.interval, self._allowance(event.interval, due))
            example = "{}: charged to {:.2f} kW, over {:.2f}"
            self._expect_under(Claim.CEILING, round, example, where, draw_kw, most_kw=most_kw)
            self._expect_under(Claim.CONNECTION, round, example, where, draw_kw, most_kw=self._site.import_kw)
        if battery_kw < 0:
            example = "{}: discharged {:.2f} kW, with enough above its backup for {:.2f}"
            self._expect_under(
                Claim.BACKUP, round, example, where, -battery_kw, most_kw=self._lasting_kw(event)
            )
        if due:
            self._judge_share(event, round, where)

    def _is_ordered_to_share(self, round: int) -> bool:
        """It was told to, and an operator's order or a sudden cap is behind that."""
        if self.outcome is None or self.outcome.round > self._share_through:
            return False
        return self._operated.allows_fallback(round, self.outcome.round)

    def _judge_share(self, event: Dispatched, round: int, where: str) -> None:
        battery, net_kw = self._site.battery, self._meter.net_kw(event.interval)
        scale = unpack(self.outcome.limit.share_scale)[event.interval % DAY] if self.outcome else 1.0
        reach_kw = min(battery.kw, self._lasting_kw(event))
        most_kw = 0.0 if math.isnan(net_kw) else max(scale * self._site.share_kw - net_kw, -reach_kw)
        battery_kw, example = event.dispatch.battery_kw, "{}: battery at {:.2f} kW, over {:.2f}"
        self._expect_under(Claim.SHARE, round, example, where, battery_kw, most_kw=most_kw)

    def _lasting_kw(self, event: Dispatched) -> float:
        """The discharge that would leave just the backup at the end of the interval."""
        spare_kwh = max(event.reading.stored_kwh - self._site.backup_kwh, 0.0)
        return spare_kwh * self._site.battery.efficiency * INTERVALS_PER_HOUR

    def _expect_under(
        self, claim: Claim, round: int, example: str, where: str, kw: float, *, most_kw: float
    ) -> None:
        holds = kw <= most_kw + SLACK_KW
        if self._operated.can_judge(self._tally, claim, round, holds):
            self._tally.expect(claim, holds, example, where, kw, most_kw)

    def _allowance(self, interval: int, fallback: bool) -> float:
        outcome, slot = self.outcome, interval % DAY
        if outcome is None or interval - outcome.limit.issued >= DAY:
            return CLOSED
        waiting = self.open_round == outcome.round + 1
        missed = self._rounds_of_silence(interval) >= 1 + WAIT_ROUNDS * waiting
        limit = outcome.limit.fallback_allowance if fallback or missed else outcome.limit.allowance
        return float(min(unpack(outcome.policy.allowances.firm)[slot], unpack(limit)[slot]))

    def _rounds_of_silence(self, interval: int) -> float:
        if self.outcome is None:
            return math.inf
        return (interval * INTERVAL_S - self.outcome.start_s) / self.outcome.length_s
