"""The best attack that we know of by replicas that cheat, with no accomplice, on real farm machines.

They list nine other farms with no connection, so that those add a constant, and sum the target with seven of
them. They use every check of a round's budget, and take the mean.
"""

import hashlib
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import Floats, pack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.grid.time import INTERVAL_S, Timetable
from lowmere.core.protocol.farm.local import check_vector
from lowmere.core.protocol.farm.machine import FarmMachine
from lowmere.core.protocol.farm.state import Clocks, Identity, Saved
from lowmere.core.protocol.messages import SUM_FORMAT, Check, Open, Query, SiteConfig, Unmask
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.protocol.settings import outlook_at
from lowmere.core.protocol.summing import MAX_CHECKS, noise_factor, outlook_digest, sum_context
from lowmere.core.secagg.keeper import LockedTotal
from lowmere.core.secagg.keepers import GROUP_SIZE, GROUPS, MIN_SUM
from lowmere.core.secagg.mask_keys import mask_public_key, public_key, sign_card
from lowmere.core.secagg.masked_sum import Share, agreed_total
from lowmere.core.secagg.noise import NOISE_MEAN
from lowmere.core.secagg.ranges import TOP_LEVEL, UNITS_PER_KW, from_total, lows_and_steps
from lowmere.lab.fleet.folder import HISTORY, Fleet
from tests.secagg.whole_sum import WholeSum

FEEDER, KEY = "feeder", bytes(32)
REPLICA = Credentials.alone(KEY)
COMPANIONS_KW = (MIN_SUM - 1) * TOP_LEVEL / UNITS_PER_KW  # each at the top of the narrowest range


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

    def check(self, attempt: int, subject: float = 0.0, noise_kw: float | None = None) -> Check:
        """Checks with another `subject` have another candidate, and so other masks."""
        candidates = (replace(STARTING_POLICY, allowance=pack(np.full(DAY, subject))),)
        groups = tuple(tuple(self.cards[each] for each in self.keepers[g::GROUPS]) for g in range(GROUPS))
        noise_kw = noise_factor(attempt) * self.floor_kw if noise_kw is None else noise_kw
        digest = outlook_digest(self.outlook)
        return Check(self.round, attempt, 0, candidates, groups, noise_kw, digest, SUM_FORMAT)

    def sum_kw(self, check: Check, sets: Sequence[int] = (0, 0, 0)) -> Floats | None:
        """The sum, less the target's companions and what the floor adds on average; None if it doesn't open.

        Each member of a group is asked about the set of companions that `sets` numbers.
        """
        terms, totals = sum_context(FEEDER, check), [{} for _ in check.keepers]
        summed = WholeSum(terms, [card.site_id for group in check.keepers for card in group])
        for site_id in self.farms:
            draw = self.tell(site_id, check)
            summed.add(site_id, Share(draw.masked, draw.seeds, draw.connection))
        for member, first in reversed(list(enumerate(sets))):
            site_ids = [self.target, *self.keepers[first : first + MIN_SUM - 1]]
            cards = tuple(self.cards[each] for each in site_ids)
            connections = tuple(summed.shares[each].connection for each in site_ids)
            about = check.round, check.attempt, terms.subject, terms.kinds.tobytes(), check.noise_kw
            for group, answers in zip(check.keepers, totals, strict=True):
                keeper = group[member].site_id
                seeds = b"".join(summed.seed_for(keeper, each) for each in site_ids)
                self.tell(keeper, Query(*about, 1, 0, cards, connections, seeds))
                answer = self.tell(
                    keeper, Unmask(check.round, check.attempt, (), MIN_SUM, SUM_FORMAT, member)
                )
                # It is told twice, as if two members had given it.
                answers[keeper] = answers[f"{keeper} again"] = LockedTotal(answer.total, answer.key)
        if None in (agreed := [agreed_total(answers) for answers in totals]):
            return None
        zero_kw = from_total(np.zeros(len(terms.kinds), np.int64), terms.kinds, connections)
        lows_kw = lows_and_steps(connections)[0].sum(0)[terms.kinds] / UNITS_PER_KW
        added_kw = zero_kw - lows_kw + COMPANIONS_KW + NOISE_MEAN * self.floor_kw
        return summed.reveal(site_ids, agreed) - added_kw

    def read_next_round(self) -> tuple[Floats, Floats]:
        """Six sums of the target's values in the next round, and what those values really are."""
        self.open_next_round()
        sums_kw = [self.sum_kw(self.check(attempt)) for attempt in range(1, MAX_CHECKS + 1)]
        return np.array(sums_kw), check_vector(self.farms[self.target].battery, self.outlook.now)
