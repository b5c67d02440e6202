"""`lowmere study`: the real round and farm machines, masks and all, with no sockets, store or waiting."""

import os
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import numpy as np

from lowmere.core.control.tracking import new_states
from lowmere.core.grid.site import INTERVALS_PER_HOUR, Feeder
from lowmere.core.live.controller import FeederController
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.farm.machine import Identity
from lowmere.core.protocol.merge import CheckedMerge
from lowmere.core.protocol.messages import MaskedShare, MaskTotal, Sketch, Update, from_farm
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.owner.publisher import signed_alone
from lowmere.core.protocol.owner.round import RoundMachine
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.records import Decided
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.protocol.settings import Settings, outlook_at
from lowmere.core.secagg.mask_keys import mask_public_key, public_key, sign_card
from lowmere.core.secagg.noise import noise_for
from lowmere.lab.fleet.faults import NO_FAULTS, Faults
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.plant.feeder_meter import simulated_meters
from lowmere.lab.plant.metered_feeder import MeteredFeeder
from lowmere.lab.plant.site import HEARS, step_sites
from lowmere.lab.run.folder import RunFolder
from lowmere.lab.run.scenario import (
    announced_in_mid_round,
    check_request,
    farm_secret,
    first_interval_of,
    tariff_days,
    temporary_caps,
)
from lowmere.lab.run.summary import Summary, summarise
from lowmere.lab.study.farms import FarmBatch, FarmBatches, forked_batches
from lowmere.runtime.clock import INTERVAL_S


@dataclass(frozen=True)
class StudyOptions:
    """The options of `lowmere study`."""

    rounds: int | None = None
    rule: str = "default"
    seed: int = 0
    check: bool = True  # False publishes whatever the rule wants, to show what the check prevents
    processes: int | None = None


class Study:
    """One study of a fleet, which is written to the run folder `out`."""

    def __init__(self, fleet: Fleet, out: Path, options: StudyOptions, faults: Faults = NO_FAULTS) -> None:
        """Raises UserError if anything is amiss."""
        check_request(fleet, options.rule, options.rounds)
        self.rounds = options.rounds or fleet.rounds
        self._fleet, self._options, self._faults = fleet, options, faults
        self.folder = self._run = RunFolder(
            out.resolve(), fleet, self.rounds, vars(options) | {"rounds": self.rounds}
        )
        self._tariff = tariff_days(fleet)
        self._settings = Settings(first_interval_of(fleet, 1) * INTERVAL_S, rule=options.rule)
        self._now = time.time()  # A wait takes no time here: it only moves this on.
        self._own, enrolment = Credentials.alone(secrets.token_bytes(32)), secrets.token_bytes(32)
        self._identities = {site_id: self._identity(site_id, enrolment) for site_id in fleet.site_ids}
        self._feedback = {feeder.feeder_id: FeederController() for feeder in fleet.feeders}
        self._owners = {
            feeder.feeder_id: RoundMachine(
                self._now,
                self._terms(feeder),
                self._own,
                None,
                (),
                metering=self._feedback[feeder.feeder_id].metering,
            )
            for feeder in fleet.feeders
        }
        self._outcomes: dict[str, Outcome] = {}  # each feeder's last
        self._metered = {
            feeder.feeder_id: MeteredFeeder(self._feedback[feeder.feeder_id], meters)
            for feeder, meters in simulated_meters(fleet, faults)
        }
        # The control states of the farms that are stepped in this process.
        self._states = {each.feeder_id: new_states(len(each.sites)) for each in fleet.feeders if each.metered}

    def run(self, on_round: Callable[[int], None] = lambda round: None) -> Summary:
        """Play every round, calling `on_round` with 0 and then after each, and return the summary."""
        identities = list(self._identities.values())
        processes = self._options.processes or _processes(len(identities))
        with forked_batches(self._fleet, identities, self._faults.seed, processes) as batches:
            on_round(0)
            for round in range(1, self.rounds + 1):
                self._begin(batches, round)
                self._play(batches, round)
                self._run_hour(batches, round)
                on_round(round)
        summary = summarise(self._run)
        self._run.finish({"summary": vars(summary)})
        return summary

    def _begin(self, batches: FarmBatches, round: int) -> None:
        faults = self._faults.for_fleet(self._fleet, round)
        batches.call(FarmBatch.begin, round, faults)
        for site_id, each in faults.items():
            card = self._identities[site_id].card
            owner = self._owners[card.feeder_id]
            if each.cut_off:
                owner.participants.left(self._now, site_id)
            elif site_id not in owner.participants.present:
                owner.joined(self._now, card)
        for feeder_id, owner in self._owners.items():
            first, caps = first_interval_of(self._fleet, round), temporary_caps(self._fleet, feeder_id)
            owner.begin(
                round, outlook_at(first, owner.config.feeder.cap_kw, self._tariff, caps), owner.config
            )

    def _play(self, batches: FarmBatches, round: int) -> None:
        began_s, owners = self._now, self._owners.values()
        while True:
            for owner in owners:
                while entry := owner.advance(self._now):
                    if isinstance(entry, Decided):
                        entry = signed_alone(entry, self._own)
                    owner.stored(self._now, entry)
                    self._feedback[owner.config.feeder.feeder_id].follow(*owner.news())
                    if isinstance(entry, Decided):
                        self._outcomes[owner.config.feeder.feeder_id] = decode(
                            entry.head.outcome.body, Outcome
                        )
                        self._run.add_round(entry.evidence, began_s)
            if self._exchange(batches, first_interval_of(self._fleet, round)):
                continue
            if all(owner.idle for owner in owners):
                return
            self._now = min(owner.wake_s for owner in owners)

    def _run_hour(self, batches: FarmBatches, round: int) -> None:
        """A metered feeder's farms plan in their own processes, and are then stepped together in this one."""
        first = first_interval_of(self._fleet, round)
        for feeder_id, metered in self._metered.items():
            metered.follow(self._outcomes[feeder_id])
        for interval in range(first, first + INTERVALS_PER_HOUR):
            self._announce_caps(batches, round, interval)
            planned = dict(batches.call(FarmBatch.plan, interval, round))
            for feeder_id, metered in self._metered.items():
                site_ids = [site.site_id for site in self._owners[feeder_id].config.feeder.sites]
                rows = np.array([planned[site_id] for site_id in site_ids])
                signal = metered.run_interval(interval, partial(step_sites, self._states[feeder_id], rows))
                self._run.add_signal(feeder_id, interval, signal)
                planned |= dict(zip(site_ids, rows[:, :HEARS].tolist(), strict=True))
            batches.call(FarmBatch.run, interval, planned)
        for site_id, hour in batches.call(FarmBatch.take_hour):
            self._run.add_hour(site_id, round, hour)

    def _announce_caps(self, batches: FarmBatches, round: int, interval: int) -> None:
        """Do for a cap that is announced in mid-round what `lowmere caps add` and the owner would."""
        for feeder_id, is_sudden in announced_in_mid_round(self._fleet, interval).items():
            owner, caps = self._owners[feeder_id], temporary_caps(self._fleet, feeder_id)
            if is_sudden:
                owner.set_overrides(Overrides(share_through=round))
            first, feeder = first_interval_of(self._fleet, round), owner.config.feeder
            owner.revise(feeder, outlook_at(first, feeder.cap_kw, self._tariff, caps, known_at=interval))
            self._feedback[feeder_id].follow(*owner.news())
            self._exchange(batches, interval)

    def _exchange(self, batches: FarmBatches, interval: int) -> bool:
        """Deliver what the owners have said, and the farms' answers. False if there was nothing."""
        mail = [
            ([site_id for site_id in site_ids if site_id in owner.participants.present], encode(message))
            for owner in self._owners.values()
            for site_ids, message in owner.outbox()
        ]
        now_s = interval * INTERVAL_S
        for site_id, messages, reconnects in batches.call(FarmBatch.deliver, now_s, mail) if mail else ():
            card = self._identities[site_id].card
            owner = self._owners[card.feeder_id]
            for message in map(from_farm, messages):
                if isinstance(message, Update | MaskedShare | Sketch | MaskTotal):
                    owner.received(self._now, site_id, message)
            if reconnects:
                owner.joined(self._now, card)
        return bool(mail)

    def _identity(self, site_id: str, enrolment: bytes) -> Identity:
        secret, feeder_id = farm_secret(self._options.seed, site_id), self._fleet.feeder_of(site_id).feeder_id
        card = sign_card(enrolment, site_id, feeder_id, mask_public_key(secret))
        keys = public_key(enrolment), self._own.cluster_key
        floor_kw = noise_for(self._fleet.feeder_of(site_id).cap_kw)
        return Identity(card, secret, *keys, self._settings.timetable, self._own.replica_list, floor_kw)

    def _terms(self, feeder: Feeder) -> RoundConfig:
        rule = self._options.rule
        terms = RoundConfig.of(self._settings, feeder)
        if self._options.check:
            return terms
        return replace(terms, merge=CheckedMerge(feeder, rule, terms.noise_kw, check=False))


def _processes(farms: int) -> int:
    """Beyond 16, more processes cost more memory than they save time, unless the fleet is very large."""
    return max(1, min(len(os.sched_getaffinity(0)), max(16, farms // 200), farms // 8))
