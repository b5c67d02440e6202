"""Merge rules, one file each, chosen by name."""

from lowmere.merge.rules.default import Default
from lowmere.merge.rules.fedavg import FedAvg
from lowmere.merge.rules.frozen import Frozen
from lowmere.merge.rules.penalty import Penalty
from lowmere.merge.rules.rule import Rule

RULES: dict[str, Rule] = {"default": Default(), "fedavg": FedAvg(), "frozen": Frozen(), "penalty": Penalty()}
