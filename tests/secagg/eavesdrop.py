"""Run a study, and keep all that the replicas were sent. Checks are missed and retried on purpose.

For the first two thirds of the run, each farm misses one check in twenty and one farm is cut off for a
quarter of the run. In the last third only the two targets miss checks, one in three each, which is the
attacker's best case. Throughout, every third check is opened, lost, and retried without one target.
"""

import tempfile
from dataclasses import dataclass, field, replace
from pathlib import Path

import numpy as np

from lowmere.core.grid.arrays import unpack
from lowmere.core.limits.summed import LAYOUT
from lowmere.core.protocol.merge import CheckedMerge
from lowmere.core.protocol.messages import Check, MaskedShare, MaskTotal, Sketch, Update
from lowmere.core.protocol.summing import sum_context
from lowmere.core.secagg.field import WORD
from lowmere.core.secagg.keeper import LockedTotal
from lowmere.core.secagg.masked_sum import Share, agreed_total
from lowmere.core.secagg.proof import add_levels
from lowmere.core.secagg.ranges import from_total, lows_and_steps
from lowmere.lab.fleet.faults import Faults, SiteEvent
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.study.study import Study, StudyOptions
from tests.secagg.whole_sum import WholeSum

MISSED, TARGET_MISSED, RETRY_EVERY = 0.05, 1 / 3, 3


@dataclass
class Seen:
    """Farms are numbered by their rows in the fleet, and rounds from 0."""

    targets: dict[str, int]
    noise_kw: float
    updates: (
        np.ndarray
    )  # farm x round x (steps, reward, violation, their changes, peaks); NaN where there was none
    rounds: list[int] = field(default_factory=list)  # of each sum that could be opened
    sets: list[np.ndarray] = field(default_factory=list)  # who was in it
    sums_kw: list[np.ndarray] = field(default_factory=list)
    draws_kw: dict[tuple[int, int], np.ndarray] = field(default_factory=dict)  # by target and round, as sent
    battery_kw: np.ndarray | None = None  # farm x interval: the truth, which no replica sees


class Tap:
    """Stands between a round's owner and its farms. With no targets, it only listens."""

    def __init__(self, owner, fleet: Fleet, seen: Seen) -> None:
        self._owner, self._fleet, self._seen = owner, fleet, seen
        self._rng = np.random.default_rng(0)
        self._check: Check | None = None
        self._missing = np.zeros(len(fleet.site_ids), bool)

    def __getattr__(self, name: str):
        return getattr(self._owner, name)

    def outbox(self):
        sends = self._owner.outbox()
        for _, message in sends:
            if isinstance(message, Check) and message != self._check:
                keepers = [card.site_id for group in message.keepers for card in group]
                self._sum = WholeSum(sum_context(self._owner.config.feeder.feeder_id, message), keepers)
                self._check, self._totals = message, {}
                if self._seen.targets:
                    self._choose_missing(message)
        return sends

    def received(self, now: float, site_id: str, message: Update | MaskedShare | Sketch | MaskTotal) -> None:
        row = self._fleet.row(site_id)
        if isinstance(message, Update):
            told = message.contribution
            scores = told.reward, told.violation, told.reward_change, told.violation_change
            values = [*unpack(told.step), *scores, *unpack(told.peaks)]
            self._seen.updates[row, message.round - 1, : len(values)] = values
        elif isinstance(message, MaskedShare):
            if row in self._seen.targets.values():
                self._seen.draws_kw[row, message.round - 1] = self._as_if_unmasked_kw(message)
            if self._missing[row]:
                return
            self._sum.add(site_id, Share(message.masked, message.seeds, message.connection))
        elif isinstance(message, MaskTotal):
            self._open(site_id, message)
            if self._seen.targets and message.attempt == 1 and message.round % RETRY_EVERY == 0:
                return
        self._owner.received(now, site_id, message)

    def _as_if_unmasked_kw(self, draw: MaskedShare) -> np.ndarray:
        kinds, connections = LAYOUT.kinds, [draw.connection]
        total = np.zeros(len(kinds), np.int64)
        add_levels(total, np.frombuffer(draw.masked, WORD), kinds, lows_and_steps(connections)[1][0])
        return from_total(total, kinds, connections)

    def _choose_missing(self, check: Check) -> None:
        targets = [self._seen.targets["largest"], self._seen.targets["middling"]]
        if check.attempt > 1:
            self._missing[targets[check.round // RETRY_EVERY % 2]] = True
        elif check.round <= self._fleet.rounds * 2 // 3:
            self._missing = self._rng.random(len(self._missing)) < MISSED
        else:
            self._missing[:] = False
            self._missing[targets] = self._rng.random(2) < TARGET_MISSED

    def _open(self, site_id: str, masks: MaskTotal) -> None:
        """Every farm is honest, so all are in the sum."""
        self._totals[site_id], seen, groups = (
            LockedTotal(masks.total, masks.key),
            self._seen,
            self._check.keepers,
        )
        if len(self._totals) == sum(map(len, groups)):
            totals = [
                agreed_total({each.site_id: self._totals[each.site_id] for each in group}) for group in groups
            ]
            seen.rounds.append(masks.round - 1)
            seen.sets.append(np.isin(self._fleet.site_ids, self._sum.sites))
            seen.sums_kw.append(self._sum.reveal(self._sum.sites, totals))


def eavesdrop(fleet: Fleet, noise_kw: float | None = None, processes: int | None = None) -> Seen:
    """`fleet` has one feeder. `noise_kw` replaces its default noise."""
    by_size = np.argsort(np.nanmean(fleet.demand_kw, 1)).tolist()
    middle = len(by_size) // 2
    targets = {"largest": by_size[-1], "middling": by_size[middle], "cut off": by_size[middle - 1]}
    absent = frozenset([fleet.site_ids[targets["cut off"]]])
    faults = Faults(site_events=(SiteEvent(fleet.rounds // 4, "cut_off", absent, fleet.rounds // 4),))
    with tempfile.TemporaryDirectory() as folder:
        study = Study(fleet, Path(folder) / "run", StudyOptions(processes=processes), faults)
        ((feeder_id, owner),) = study._owners.items()
        set_noise(study, noise_kw)
        seen = Seen(targets, owner.config.noise_kw, np.full((len(by_size), fleet.rounds, 16), np.nan))
        study._owners[feeder_id] = Tap(owner, fleet, seen)
        study.run()
    return seen


def eavesdrop_quietly(fleet: Fleet, processes: int | None = None, noise_kw: float | None = None) -> Seen:
    """With no check missed or retried. Those move a farm's limits, and so its rewards, more than its draw."""
    with tempfile.TemporaryDirectory() as folder:
        study = Study(fleet, Path(folder) / "run", StudyOptions(processes=processes))
        ((feeder_id, owner),) = study._owners.items()
        set_noise(study, noise_kw)
        seen = Seen({}, owner.config.noise_kw, np.full((len(fleet.site_ids), fleet.rounds, 16), np.nan))
        study._owners[feeder_id] = Tap(owner, fleet, seen)
        study.run()
        seen.battery_kw = np.array(study.folder.battery_kw, float)
    return seen


def set_noise(study: Study, noise_kw: float | None) -> None:
    """It sets the farms' floor too."""
    if noise_kw is None:
        return
    study._identities = {
        site_id: replace(identity, least_noise_kw=noise_kw) for site_id, identity in study._identities.items()
    }
    for owner in study._owners.values():
        merge = CheckedMerge(owner.config.feeder, noise_kw=noise_kw)
        owner.config = replace(owner.config, noise_kw=noise_kw, merge=merge)
