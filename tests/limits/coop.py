"""Real farms and a real merge with exact sums, and the draw that their limits allow."""

import numpy as np
from msgspec.structs import replace

from lowmere.core.control.grant import long_lapsed
from lowmere.core.control.meter_validator import SiteRatings
from lowmere.core.control.step import turn
from lowmere.core.control.tracking import new_states
from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.history import WEEK
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.limits.envelope import binding_limits
from lowmere.core.limits.inequality import Terms
from lowmere.core.protocol.farm import local
from lowmere.core.protocol.merge import CheckedMerge
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.settings import Prices, outlook_at
from lowmere.learning.update import INITIAL_PARAMETERS, LocalUpdate

START, CAP_KW, FARMS = 20_000 * DAY, 4000.0, 40
SITES = tuple(Site(f"{i:02}", 100.0, Battery(400.0, 200.0, 0.95, 0.01), 400, 400) for i in range(FARMS))
FEEDER, EVERYONE = Feeder("f", CAP_KW, SITES, firm_cap_kw=CAP_KW), range(FARMS)
CHEAP_FIRST = np.where(np.arange(DAY) < 8, 0.01, 0.5)


def changed(rows, feeder=FEEDER, **figures):
    """The feeder with other figures for some of its sites."""
    sites = (replace(site, **figures) if row in rows else site for row, site in enumerate(feeder.sites))
    return replace(feeder, sites=tuple(sites))


def steady_kw(load_kw=30.0, farms=FARMS):
    """Farm x interval, from a week before START."""
    return load_kw * np.random.default_rng(0).lognormal(0, 0.02, (farms, WEEK + 9 * DAY))


class Coop:
    """The present hour is always the cheap one, and batteries always hold `stored` of their kWh."""

    def __init__(self, feeder=FEEDER, demand_kw=None, solar_kw=None, rule="default", check=True):
        self.feeder, self.rule, self.check = feeder, rule, check
        self.farms = [local.StandaloneFarm.of(site) for site in feeder.sites]
        self.demand_kw = steady_kw(farms=len(self.farms)) if demand_kw is None else demand_kw
        self.solar_kw = 0 * self.demand_kw if solar_kw is None else solar_kw
        self.prices, self.caps, self.stored = CHEAP_FIRST, [], 0.0
        self.now, self.state, self.policy = START - 4, b"", STARTING_POLICY
        self.not_curtailing, self.of_the_last_release = set(), set()
        self.absences = [()] * len(self.farms)  # from the live sum
        self.held, self.bids = {}, {}  # by row: what the farm last heard, and last bid

    def run(
        self, feeder=None, hours=1, away=(), left_out=(), has_sum=True, spoil=lambda kw: kw, noise_kw=0.0
    ):
        """Farms that are `away` say and hear nothing. Those `left_out` bid, but too late for the sum."""
        self.feeder = feeder or self.feeder
        merge = CheckedMerge(self.feeder, self.rule, noise_kw, self.check)
        for _ in range(hours):
            self.now += 4
            outlook, rows = self.outlook, []
            for row, (farm, site) in enumerate(zip(self.farms, self.feeder.sites, strict=True)):
                past = row, slice(self.column + 1)
                farm.history.record(START - WEEK, self.demand_kw[past], self.solar_kw[past])
                if row not in away and site.installed:
                    farm.site, rows = site, [*rows, row]
            updates = {self.farms[row].site.site_id: self.update(self.farms[row]) for row in rows}
            proposal = merge.propose(self.state, self.policy, outlook, updates)
            self.bids |= {row: self._bids(row, proposal.candidates[0]) for row in rows}
            self.checked = [row for row in rows if row not in left_out and has_sum]
            each_kw = [
                local.check_vector(self.farms[row], self.now, self.bids[row], self.absences[row])
                for row in self.checked
            ]
            ids = [self.farms[row].site.site_id for row in self.checked]
            summed_kw = spoil(self._summed(ids, each_kw)) if ids else None
            gaps = {
                farm.site.site_id: local.gaps(farm, self.now, away)
                for farm, away in zip(self.farms, self.absences, strict=True)
            }
            decision = merge.decide(proposal, self.policy, outlook, ids, summed_kw, gaps=gaps)
            self.published, self.limit, self.result = decision.policy, decision.limit, decision.verdict
            self.state, self.policy = decision.state, decision.policy or self.policy
            self.held |= dict.fromkeys(rows, (self.policy, self.limit))
        return self

    def _summed(self, ids, each_kw):
        if not self.feeder.tree.summed:
            return sum(each_kw)
        sections = dict(
            zip((site.site_id for site in self.feeder.installed_sites), self.feeder.sections, strict=True)
        )
        return np.eye(self.feeder.section_count)[[sections[each] for each in ids]].T @ np.array(each_kw)

    def update(self, farm):
        declared = local.declared_peaks(farm, self.now)
        curtails = farm.site.site_id not in self.not_curtailing
        return LocalUpdate(
            INITIAL_PARAMETERS,
            0.0,
            0.0,
            *declared[:3],
            curtails=curtails,
            gap_end=declared.gap_end,
            sun_hours=declared.sun_hours,
            holds_parts=farm.site.site_id not in self.of_the_last_release,
        )

    def _bids(self, row, candidate):
        farm, active = self.farms[row], self.active(row)
        return local.bids_for(farm, candidate, self.now, self.stored * farm.site.battery.kwh, active)

    @property
    def outlook(self):
        tariff = [Prices(self.now, pack(self.prices), pack(0 * self.prices), 0)]
        return outlook_at(self.now, self.feeder.cap_kw, tariff, self.caps)

    @property
    def column(self):
        return self.now - START + WEEK

    @property
    def slot(self):
        return self.now % DAY

    @property
    def terms(self):
        return Terms.from_stored(self.result.terms)

    @property
    def award_terms(self):
        return Terms.from_stored(self.result.award_terms)

    @property
    def allowance(self):
        return unpack(self.limit.fallback_allowance)

    @property
    def kinds(self):
        return {alarm.kind for alarm in self.result.alarms}

    def active(self, row, **changes):
        policy, limit = self.held.get(row, (STARTING_POLICY, None))
        limit = limit and binding_limits(limit, self.farms[row].site.branch_id)[0]
        return local.ActiveLimits(policy, limit, self.outlook, False, False, self.bids.get(row))._replace(
            **changes
        )

    def load_kw(self, row):
        return self.demand_kw[row, self.column] - self.solar_kw[row, self.column]

    def charging_kw(self, row, **active):
        """The most that a farm may charge now with no grant, and with one."""
        farm = self.farms[row]
        bounds = local.step_inputs(farm, self.now, self.active(row, **active)).bounds
        return tuple(float(np.clip(kw - self.load_kw(row), 0, farm.site.battery.kw)) for kw in bounds[:2])

    def discharge_kw(self, row, signal):
        """What a full battery gives now. Power is cheap, so that is only what it is asked for."""
        farm, states = self.farms[row], new_states(1)
        long_lapsed(states)
        inputs = local.step_inputs(farm, self.now, self.active(row))
        figures = self.load_kw(row), float(self.solar_kw[row, self.column]), 0.0, farm.site.battery.kwh
        turn(states[0], (900.0 * self.now, 1.0), figures, SiteRatings.of(farm.site), inputs, signal)
        return max(-float(states[0]["setpoint_kw"]), 0.0)

    def cut_off_draw_kw(self):
        """The feeder's draw now, if every farm has missed a round and charges all that it may."""
        rows = range(len(self.farms))
        return sum(self.load_kw(row) + self.charging_kw(row, has_missed_round=True)[0] for row in rows)

    def awarded_draw_kw(self):
        """The feeder's draw now, if every farm has a grant for all of its award."""
        return sum(self.load_kw(row) + self.charging_kw(row)[1] for row in range(len(self.farms)))
