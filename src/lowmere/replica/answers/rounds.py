"""How a round ended, as the API tells it."""

from datetime import datetime
from typing import Literal

from msgspec import Struct

from lowmere.alarms import Alarm
from lowmere.core.limits.explained import Breakdown

# Unsigned: it passed the check, but no majority of the replicas would sign it, so no farm has its version.
# Waiting: a majority may yet do so. That round has not ended, and is given only to those who ask for it.
# Unknown: a backup or a recovery found it waiting, and what became of it was lost with the store.
Ending = Literal["published", "refused", "unsigned", "waiting", "unknown"]


class RoundSummary(Struct, frozen=True):
    """How one round ended."""

    round: int
    start: datetime
    outcome: Ending
    version: int  # the active one afterwards
    policy_sha256: str | None
    reason: str
    checked_peak_kw: float  # with the reserve, where there was least to spare
    cap_kw: float
    updates_counted: int
    sites_checked: int
    alarms: tuple[Alarm, ...]  # which page someone
    notices: tuple[Alarm, ...]
    named_farms: int  # how many were surely at fault
    median_reward: float  # saving over an idle battery, as a fraction of the price of filling it once
    parameters: dict[str, float] | None  # of a published version
    measured_kw: list[float | None]  # the feeder's mean draw in the four intervals before it
    measured_caps_kw: list[float | None]  # the cap that was in force in those
    hour_caps_kw: list[float]  # the cap that it was checked against in the four intervals from its start


class BranchCheck(Struct, frozen=True):
    """How one branch's check ended."""

    branch_id: str
    reason: str
    binds: bool  # It failed, had no sum, or gave its farms less than the feeder would have.


class RoundDetail(RoundSummary, frozen=True):
    """A round's summary, with the check's sums. A list by slot has 96 values, from 00:00 UTC."""

    summed_kw: list[float]  # by slot; empty if there was no usable sum
    reserve_kw: list[float]  # by slot; the reserve and the margin together
    caps_kw: list[float]  # by slot
    attempts: int
    rejected: dict[str, int]  # messages, by reason
    named: dict[str, str]  # the farms that were surely at fault, and why
    safety: float  # the feeder's safety factor in this round
    tightest_slot: int  # where there was least to spare, in either check
    firm: Breakdown | None  # the fallback allowance's check; None for a round from before terms were stored
    bold: Breakdown | None  # the awards' check; None if the round made none
    branches: list[BranchCheck]  # each branch that the round checked
    branch_id: str  # the one that the reason, the alarms and the figures are of; empty for the whole feeder
    forecaster: dict[str, float] = {}  # the shared weights of a published version that has any
