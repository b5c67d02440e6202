"""`lowmere study`: the real round and farm machines, masks and all, with no sockets, store or waiting."""

import os
import secrets
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from itertools import chain
from pathlib import Path

import msgspec
import numpy as np

from lowmere.core.grid.site import INTERVALS_PER_HOUR, Feeder
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm.machine import Identity
from lowmere.core.protocol.merge import CheckedMerge
from lowmere.core.protocol.messages import MaskedShare, MaskTotal, Sketch, Update, from_farm
from lowmere.core.protocol.owner.publisher import signed_alone
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.records import Decided
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.protocol.settings import Settings
from lowmere.core.secagg.mask_keys import mask_public_key, public_key, sign_card
from lowmere.core.secagg.noise import noise_on
from lowmere.lab.fleet.faults import NO_FAULTS, Faults, SiteEvent
from lowmere.lab.fleet.folder import Fleet
from lowmere.lab.plant.feeder_load import feeder_loads
from lowmere.lab.run.folder import RunFolder
from lowmere.lab.run.scenario import (
    announced_in_mid_round,
    check_request,
    farm_secret,
    first_interval_of,
    price_book,
    temporary_caps,
)
from lowmere.lab.run.summary import Summary, summarise
from lowmere.lab.study.checked_parts import checked_rule, parameter_names
from lowmere.lab.study.farms import FarmBatch, FarmBatches, StudyFarm, farm_batches
from lowmere.lab.study.live_feeder import LiveFeeder
from lowmere.lab.study.relayed_round import RelayedRound
from lowmere.learning.interface import Model
from lowmere.learning.rules import Rule, is_built_in, rule_named
from lowmere.runtime.clock import INTERVAL_S


@dataclass(frozen=True)
class StudyOptions:
    """The options of `lowmere study`."""

    rounds: int | None = None
    rule: str | Rule = "default"
    seed: int = 0
    check: bool = (
        True  # False publishes whatever the rule wants and sends no signal, to show what both prevent
    )
    processes: int | None = None
    model: Model | None = None  # of which each farm gets a copy, in place of the one that ships


class Study:
    """One study of a fleet, which is written to the run folder `out`."""

    def __init__(self, fleet: Fleet, out: Path, options: StudyOptions, faults: Faults = NO_FAULTS) -> None:
        """Raises UserError if anything is amiss."""
        named = options.rule if isinstance(options.rule, str) else "default"
        check_request(fleet, named, options.rounds)
        self.rounds = options.rounds or fleet.rounds
        faults, self.skipped_faults = _possible(faults)
        self._fleet, self._options, self._faults = fleet, options, faults
        manifest = vars(options) | {"rounds": self.rounds, "faults": msgspec.to_builtins(faults)}
        manifest |= {
            "skipped_faults": self.skipped_faults,
            "rule": named if named == options.rule else "custom",
            "model": options.model and type(options.model).__name__,
            "parameter_names": parameter_names(options.model),
        }
        self.folder = self._run = RunFolder(out.resolve(), fleet, self.rounds, manifest)
        self._tariffs = price_book(fleet)
        self._settings = Settings(first_interval_of(fleet, 1) * INTERVAL_S, rule=named)
        self._now = time.time()  # A wait takes no time here: it only moves this on.
        self._own, enrolment = Credentials.alone(secrets.token_bytes(32)), secrets.token_bytes(32)
        self._identities = {site_id: self._identity(site_id, enrolment) for site_id in fleet.site_ids}
        terms, loads = (
            {each.feeder_id: self._terms(each) for each in fleet.feeders},
            feeder_loads(fleet, faults),
        )
        self.live = {
            feeder_id: LiveFeeder(each.feeder, faults, loads[feeder_id], each.noise_kw, options.seed)
            for feeder_id, each in terms.items()
        }
        self._rows_of = {
            feeder.feeder_id: np.array([fleet.row(site.site_id) for site in feeder.installed_sites], int)
            for feeder in fleet.feeders
        }
        for live in self.live.values():
            live.is_steered = options.check
        self._owners = {
            feeder_id: RelayedRound(
                self._now, each, self._own, None, (), measure=self.live[feeder_id].controller.measured
            )
            for feeder_id, each in terms.items()
        }
        self.farms: dict[str, StudyFarm] = {}  # while it runs, if they are in this process

    def run(self, on_round: Callable[[int], None] = lambda round: None) -> Summary:
        """Play every round, calling `on_round` with 0 and then after each, and return the summary."""
        identities = list(self._identities.values())
        processes = self._options.processes or _processes(len(identities))
        with farm_batches(self._fleet, identities, self._faults, self._options.model, processes) as batches:
            self.farms = batches.farms if isinstance(batches, FarmBatch) else {}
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
        batches.tell(FarmBatch.begin, round, self._faults)
        faults = self._faults.for_fleet(self._fleet, round)
        for site_id, each in faults.items():
            card = self._identities[site_id].card
            owner = self._owners[card.feeder_id]
            if each.cut_off:
                owner.participants.left(self._now, site_id)
            elif site_id not in owner.participants.present:
                owner.joined(self._now, card)
        for feeder_id, owner in self._owners.items():
            self.live[feeder_id].begin(faults)
            first, caps = first_interval_of(self._fleet, round), temporary_caps(self._fleet, feeder_id)
            owner.begin(round, self._tariffs.outlook(first, owner.config.feeder, caps), owner.config)

    def _play(self, batches: FarmBatches, round: int) -> None:
        began_s, owners = self._now, self._owners.values()
        while True:
            for owner in owners:
                while entry := owner.advance(self._now):
                    if isinstance(entry, Decided):
                        entry = signed_alone(entry, self._own)
                    owner.stored(self._now, entry)
                    self.live[owner.config.feeder.feeder_id].follow(*owner.news())
                    if isinstance(entry, Decided):
                        self._run.add_round(entry.evidence, began_s)
            if self._exchange(batches, first_interval_of(self._fleet, round)):
                continue
            if all(owner.idle for owner in owners):
                return
            self._now = min(owner.wake_s for owner in owners)

    def _run_hour(self, batches: FarmBatches, round: int) -> None:
        """Farms plan in their own processes, and each feeder's are then stepped together in this one."""
        first = first_interval_of(self._fleet, round)
        for interval in range(first, first + INTERVALS_PER_HOUR):
            self._announce_caps(batches, round, interval)
            list(batches.call(FarmBatch.plan, interval))
            for feeder_id, live in self.live.items():
                rows = batches.rows[self._rows_of[feeder_id]]
                self._run.add_signal(feeder_id, interval, live.run_interval(interval, rows))
                batches.rows[self._rows_of[feeder_id]] = rows
            batches.tell(FarmBatch.end, interval)
        for site_ids, hours in batches.call(FarmBatch.take_hour):
            self._run.add_hours(site_ids, round, hours)

    def _announce_caps(self, batches: FarmBatches, round: int, interval: int) -> None:
        """Do for a cap that is announced in mid-round what `lowmere caps add` and the owner would."""
        for feeder_id in announced_in_mid_round(self._fleet, interval):
            owner, caps = self._owners[feeder_id], temporary_caps(self._fleet, feeder_id)
            first, feeder = first_interval_of(self._fleet, round), owner.config.feeder
            owner.revise(feeder, self._tariffs.outlook(first, feeder, caps, known_at=interval))
            self.live[feeder_id].follow(*owner.news())
            self._exchange(batches, interval)

    def _exchange(self, batches: FarmBatches, interval: int) -> bool:
        """Deliver what the owners have said, and the farms' answers. False if there was nothing."""
        mail = [
            ([site_id for site_id in site_ids if site_id in owner.participants.present], encode(message))
            for owner in self._owners.values()
            for site_ids, message in owner.outbox()
        ]
        for live in self.live.values():
            mail[:0], live.to_tell = [([site_id], encode(absence)) for site_id, absence in live.to_tell], []
        now_s = interval * INTERVAL_S
        answers = batches.post(now_s, mail) if mail else ()
        for site_id, messages, reconnects in chain.from_iterable(answers):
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
        floor_kw = noise_on(self._fleet.feeder_of(site_id))
        return Identity(card, secret, *keys, self._settings.timetable, self._own.replica_list, floor_kw)

    def _terms(self, feeder: Feeder) -> RoundConfig:
        terms, options = RoundConfig.of(self._settings, feeder), self._options
        rule = rule_named(options.rule) if isinstance(options.rule, str) else options.rule
        rule = rule if is_built_in(options.rule) else checked_rule(rule)
        count = len(parameter_names(options.model))
        return replace(terms, merge=CheckedMerge(feeder, rule, terms.noise_kw, options.check, count))


def _possible(faults: Faults) -> tuple[Faults, list[str]]:
    """The faults that a study can apply, and the others in words. A crashed farm still stays away."""
    crashes = [each for each in faults.site_events if each.do == "crash"]
    away = [SiteEvent(each.round + 1, "cut_off", each.sites, each.rounds - 1) for each in crashes]
    kept = tuple(each for each in (*faults.site_events, *away) if each.do != "crash" and each.rounds)
    skipped = [(each.round, str(each.do)) for each in faults.replica_events]
    skipped += [(each.round, "crash") for each in crashes]
    words = [f"{do} in round {round}" for round, do in sorted(skipped)]
    return msgspec.structs.replace(faults, site_events=kept, replica_events=()), words


def _processes(farms: int) -> int:
    """Beyond 32, more processes cost more memory than they save time, unless the fleet is very large."""
    return max(1, min(len(os.sched_getaffinity(0)), max(32, farms // 200), farms // 8))
