"""The best attack that we know of by replicas that cheat, with no accomplice, on real farm machines.

They list nine other farms with no connection, so that those add a constant. They use every check of a round's
budget, with as many equal candidates as fit, and a margin that takes the target to the top of its range. Each
member of a group totals a different set of 8. The noise is never negative, so they keep the least of it all.
"""

import hashlib
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import Floats, pack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, MAX_DESIGN_RISE
from lowmere.core.grid.time import INTERVAL_S, Timetable
from lowmere.core.limits.envelope import Allowances, DesignEvent
from lowmere.core.limits.scales import CLOSED
from lowmere.core.limits.worst_case import check_layout
from lowmere.core.protocol.farm.machine import FarmMachine
from lowmere.core.protocol.farm.state import Clocks, Identity, Saved
from lowmere.core.protocol.messages import SUM_FORMAT, Check, Open, Query, SiteConfig, Unmask
from lowmere.core.protocol.policy import STARTING_POLICY, sum_layout
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.protocol.settings import outlook_at
from lowmere.core.protocol.summing import MAX_CHECKS, outlook_digest, sum_context
from lowmere.core.protocol.validation import MAX_CANDIDATES
from lowmere.core.secagg.keepers import GROUP_SIZE, GROUPS, MIN_SUM
from lowmere.core.secagg.mask_keys import mask_public_key, public_key, sign_card
from lowmere.core.secagg.masked_sum import MaskedSum, Share
from lowmere.core.secagg.masks import MAX_VALUES
from lowmere.core.secagg.ranges import TOP_LEVEL, UNITS_PER_KW, from_total, lows_and_steps
from lowmere.lab.fleet.folder import HISTORY, Fleet

FEEDER, KEY = "feeder", bytes(32)
REPLICA = Credentials.alone(KEY)
_CLOSED = Allowances(pack(np.full(DAY, CLOSED)))
CANDIDATES = max(n for n in range(1, MAX_CANDIDATES) if check_layout([_CLOSED] * n).length <= MAX_VALUES)
COMPANIONS_KW = (MIN_SUM - 1) * TOP_LEVEL / UNITS_PER_KW  # each at the top of the narrowest range


class Read(NamedTuple):
    """What the replicas make of one round."""

    week_kw: Floats  # the target's mean demand over the last week, by slot
    recent_kw: float  # and over the last two hours


class CheatingReplicas:
    """They hold every replica's keys, and say what they like to the target and nine other farms."""

    def __init__(self, fleet: Fleet, target: int, floor_kw: float) -> None:
        self.fleet, self.floor_kw, self.round = fleet, floor_kw, 0
        largest = [row for row in np.argsort(-np.nanmean(fleet.demand_kw, 1)) if row != target]
        self.target, *self.keepers = (
            fleet.site_ids[row] for row in [target, *largest[: GROUPS * GROUP_SIZE]]
        )
        self.timetable = Timetable(float((fleet.first_interval + HISTORY) * INTERVAL_S), 3600.0)
        self.demand_kw = np.nan_to_num(fleet.demand_kw)
        self.cards, self.farms, self.disks = {}, {}, {}
        for site_id in self.target, *self.keepers:
            self.boot(site_id)
        for site_id in self.keepers:
            self.tell(site_id, SiteConfig(replace(fleet.site(site_id), import_kw=0, export_kw=0), 0, 1))

    def boot(self, site_id: str) -> None:
        secret, row = hashlib.sha256(site_id.encode()).digest(), self.fleet.row(site_id)
        card = self.cards[site_id] = sign_card(KEY, site_id, FEEDER, mask_public_key(secret))
        keys = public_key(KEY), REPLICA.cluster_key
        identity = Identity(card, secret, *keys, self.timetable, REPLICA.replica_list, self.floor_kw)
        site = self.fleet.site(site_id)
        farm = FarmMachine(site, identity, self.disks.get(site_id, Saved(site=site)))
        farm.battery.history.record(
            self.fleet.first_interval, self.demand_kw[row, :HISTORY], np.zeros(HISTORY)
        )
        self.farms[site_id] = farm

    def tell(self, site_id: str, message):
        moment = Clocks(self.timetable.start_of(self.round) + 600, 0.0)
        save, reply = self.farms[site_id].received(moment, message)
        if save:
            self.disks[site_id] = save
            self.farms[site_id].saved(moment, save)
        return reply

    def open_next_round(self) -> None:
        end = HISTORY + self.round * INTERVALS_PER_HOUR
        hour, self.round = slice(end - INTERVALS_PER_HOUR, end), self.round + 1
        self.outlook = outlook_at(self.fleet.first_interval + end, 1e9, (), ())
        for site_id, farm in self.farms.items():
            demand_kw = self.demand_kw[self.fleet.row(site_id), hour]
            farm.battery.history.record(self.fleet.first_interval + hour.start, demand_kw, 0 * demand_kw)
            self.tell(site_id, Open(self.round, 0, self.outlook, 0.0, 0.0, None))

    def check(self, attempt: int, gain: float = 1.0, noise_kw: float | None = None) -> Check:
        """Every candidate is barely open, so the draw in its design event is `gain` times the demand."""
        allowances = Allowances(pack(np.full(DAY, CLOSED + 0.001)), event=DesignEvent(gain - 1))
        candidates = (replace(STARTING_POLICY, allowances=allowances),) * CANDIDATES
        groups = tuple(tuple(self.cards[each] for each in self.keepers[g::GROUPS]) for g in range(GROUPS))
        noise_kw = self.floor_kw if noise_kw is None else noise_kw
        digest = outlook_digest(self.outlook)
        return Check(self.round, attempt, 0, candidates, groups, noise_kw, digest, SUM_FORMAT)

    def sums_kw(self, check: Check) -> list[dict[str, Floats]]:
        """One sum for each member of a group, less the target's companions and the allowance for rounding."""
        terms, sums = sum_context(FEEDER, check), []
        summed = MaskedSum(terms, [card.site_id for group in check.keepers for card in group])
        for site_id in self.farms:
            draw = self.tell(site_id, check)
            summed.add(site_id, Share(draw.masked, draw.seeds, draw.connection))
        for member in range(GROUP_SIZE):
            site_ids, totals = [self.target, *self.keepers[member : member + MIN_SUM - 1]], []
            cards = tuple(self.cards[each] for each in site_ids)
            connections = tuple(summed.shares[each].connection for each in site_ids)
            about = check.round, check.attempt, terms.subject, terms.kinds.tobytes(), check.noise_kw
            for keeper in (group[member].site_id for group in check.keepers):
                seeds = b"".join(summed.seed_for(keeper, each) for each in site_ids)
                self.tell(keeper, Query(*about, 1, 0, cards, connections, seeds))
                ask = Unmask(check.round, check.attempt, (), MIN_SUM, SUM_FORMAT)
                totals.append(self.tell(keeper, ask).total)
            zero_kw = from_total(np.zeros(len(terms.kinds), np.int64), terms.kinds, connections)
            lows_kw = lows_and_steps(connections)[0].sum(0)[terms.kinds] / UNITS_PER_KW
            sum_kw = summed.reveal(site_ids, totals) - (zero_kw - lows_kw) - COMPANIONS_KW
            sums.append(sum_layout(check.candidates).unpack(sum_kw))
        return sums

    def read_next_round(self) -> Read:
        """They are given the target's true peak, from which to choose the event's rise."""
        self.open_next_round()
        peak_kw = self.demand_kw[self.fleet.row(self.target)].max()
        gain = float(np.clip(self.fleet.site(self.target).import_kw / peak_kw, 1, 1 + MAX_DESIGN_RISE))
        sums = [each for n in range(1, MAX_CHECKS + 1) for each in self.sums_kw(self.check(n, gain))]
        week_kw = np.min([each["event_kw"].min(0) for each in sums], axis=0) / gain
        return Read(week_kw, float(min(each["recent_kw"] for each in sums)))
