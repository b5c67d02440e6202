"""Every promise, as claims that a history can show to be false, and the tally of how they fared."""

from collections import Counter
from dataclasses import dataclass, field
from enum import Enum

EXAMPLES = 3  # kept of each broken claim

PROMISES = {
    "P1": "a published version is stored, and its number has one meaning",
    "P2": "an accepted update counts once, in its own round",
    "P3": "only what passed the check is published",
    "P4": "farms never go back, and fall back on time",
    "P5": "raw readings stay on the farm",
    "P6": "nothing confirmed is lost",
    "P7": "a hostile farm can only keep silent, or claim what fits its connection",
    "P8": "a live signal releases only what was checked; batteries keep to the connection and the backup",
    "Cap": "batteries cause no breach",
}


class Invariant(Enum):
    SIGNED = "P1", "outcomes received bear the signatures of a majority of replicas"
    ONE_OUTCOME = "P1", "rounds have one outcome"
    ONE_POLICY = "P1", "versions have one policy"
    STORED_FIRST = "P1", "outcomes received are the ones that the store holds"
    ONE_OPENING = "P1", "rounds and attempts are the same for all farms"
    BASE = "P1", "rounds build on the last published version"

    RECEIPT = "P2", "receipts are for one update, sent in time on the round's base"
    RECEIPT_COUNTS = "P2", "updates with a receipt are counted"
    COUNTED_ONCE = "P2", "counted updates were sent in time, and count once"
    LATE_DROPPED = "P2", "late, stale or rejected updates are left out"
    MERGE = "P2", "merges are recomputed from the accepted updates"

    DRAW = "P3", "draws are the farm's own worst case, rounded at random by under one step"
    CANDIDATE = "P3", "published policies are bounded by checked candidates"
    SUM = "P3", "checked sums are recomputed from the traces"
    UPPER_BOUND = "P3", "checked sums are at least the farms' true sums plus their noise"
    UNDER_CAP = "P3", "published sums and their reserves are under the cap"
    MARGIN = "P3", "stored terms make the checked totals, and hold the design event that farms replayed"
    RESERVE = "P3", "reserves hold the unchecked farms' peaks and charging"
    WHOLE_FEEDER = "P3", "published versions fit with unchecked farms' true worst cases"
    BOLD_DRAW = "P3", "draws under bold allowances, and the last hour's, are the farm's own, so rounded"
    BOLD_CANDIDATE = "P3", "bold allowances are bounded by checked candidates, and are never below firm"
    BOLD_SUM = "P3", "bold sums are recomputed from the traces"
    BOLD_UNDER_CAP = "P3", "bold sums and their reserves are under the cap"
    BOLD_RESERVE = "P3", "bold reserves hold the unchecked farms' peaks and charging"
    BOLD_WHOLE_FEEDER = "P3", "bold allowances fit with unchecked farms' true draws"
    PEAK = "P3", "checked peaks are the firm or bold total that is nearest to the cap"
    REFUSAL = "P3", "refusals keep the previous version"

    NEVER_BACK = "P4", "acknowledgements never go back, through reboots too"
    RUNS_ACKNOWLEDGED = "P4", "dispatches run the newest version acknowledged; after a boot, none"
    FALLBACK = "P4", "dispatches are in fallback exactly when they should be"
    SHARE = "P4", "dispatches in fallback keep to the share"
    CEILING = "P4", "charges stay under the allowance and the limit"
    WRONG_CLOCK = "P4", "dispatches on a wrong clock are idle"

    SUMMARIES = "P5", "updates hold only a step, two scalars and six peaks"
    MASKED = "P5", "draws are under three fresh masks"
    BOLD_HIDDEN = "P5", "draws under bold allowances, and the last hour's, are masked and noisy too"
    SAME_DRAW = "P5", "draws sent again are the same"
    ONE_SET = "P5", "attempts are unmasked for one set of farms"
    ONE_CHALLENGE = "P5", "attempts have one challenge, and keepers answer no other, nor go back"
    KEEPER = "P5", "keepers' totals are for one set of 8 farms or more, and never go back"
    NOISE = "P5", "keepers' totals are their shares of the checked farms, plus their group's noise"
    FEW_CHECKS = "P5", "checks and their answers are among a round's first six"

    SAVED_FIRST = "P6", "acknowledgements, draws' attempts and keepers' answers are on the disk first"
    EVIDENCE_KEPT = "P6", "rounds' evidence is in the store at the end, unchanged"
    VERSION_KEPT = "P6", "versions are in the store at the end"
    HEAD_KEPT = "P6", "feeders end at or after the last outcome that a farm heard"

    NAMED = "P7", "rounds name for misconduct only farms that the faults file spoils or makes lie"
    OVER_LISTING = "P7", "rounds name as beyond their listings only farms that reported so"
    IN_RANGE = "P7", "sums hold no farm whose values are outside its connection"

    SIGNAL = "P8", "signals received bear a listed replica's signature, and a level from -1 to 1"
    LEASE = "P8", "signals were issued by the owner, or within 3 s of its being replaced"
    BOLD_LIMIT = "P8", "charging steps stay under the bold limit"
    FIRM_LIMIT = "P8", "charging steps with no fresh signal for their outcome stay under the firm limit"
    LEVEL = "P8", "charging steps under a signal take at most its level of their room"
    ASKED_DISCHARGE = "P8", "steps under a negative level discharge as asked, as far as they can"
    GIVE_BACK = "P8", "steps after a signal has ended give back what the interval's mean requires"
    CONNECTION = "P8", "charges stay within the farm's connection"
    BACKUP = "P8", "discharges leave the backup in the battery"
    ENERGY = "P8", "steps account for the battery's charge"
    MEANS = "P8", "intervals' mean and cycled power are those of their steps"

    NO_BREACH = "Cap", "feeder intervals have no breach"

    def __init__(self, promise: str, text: str) -> None:
        self.promise, self.text = promise, text


@dataclass
class CheckReport:
    checked: Counter[Invariant] = field(default_factory=Counter)
    broken: Counter[Invariant] = field(default_factory=Counter)
    examples: dict[Invariant, list[str]] = field(default_factory=dict)
    notes: Counter[str] = field(default_factory=Counter)  # what was met, or could not be checked
    changes: tuple[str, ...] = ()  # that an operator made during the run
    unjudged: dict[Invariant, tuple[int, str]] = field(default_factory=dict)  # from which round, and why

    def expect(self, claim: Invariant, holds: object, example: str, *values: object) -> bool:
        """`example` is only formatted with `values` if the claim is broken."""
        self.count(claim, 1, int(not holds), example, *values)
        return bool(holds)

    def count(self, claim: Invariant, checked: int, broken: int, example: str, *values: object) -> None:
        """As `expect`, for many cases at once."""
        self.checked[claim] += checked
        if broken:
            self.broken[claim] += broken
            self._keep(claim, [example.format(*values)])

    def add(self, other: "CheckReport") -> None:
        self.checked += other.checked
        self.broken += other.broken
        self.notes += other.notes
        for claim, examples in other.examples.items():
            self._keep(claim, examples)
        for claim, (round, why) in other.unjudged.items():
            self.set_aside(claim, round, why)

    def verdict(self, promise: str) -> str:
        checked, broken, unjudged = (
            any(claim.promise == promise for claim in claims)
            for claims in (+self.checked, +self.broken, self.unjudged)
        )
        if not checked:
            return "unjudged" if unjudged else "untested"
        return "BROKEN" if broken else "in part" if unjudged else "kept"

    def set_aside(self, claim: Invariant, round: int, why: str) -> None:
        self.unjudged[claim] = min(self.unjudged.get(claim, (round, why)), (round, why))

    def _keep(self, claim: Invariant, examples: list[str]) -> None:
        self.examples[claim] = [*self.examples.get(claim, []), *examples][:EXAMPLES]
