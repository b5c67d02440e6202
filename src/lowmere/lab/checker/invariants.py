"""The one list of invariants, and the report of how a history fared against them.

Three checks record different events, and each judges the invariants that its events allow: `lowmere verify`,
the seeded schedules in tests/schedules, and the operations check in tests/operations_check.
"""

from collections import Counter
from dataclasses import dataclass, field
from enum import Enum, Flag, auto

EXAMPLES = 3  # kept of each broken invariant

# Those on which `lowmere verify` gives a verdict.
PROMISES = {
    "P1": "a published version is stored, and its number has one meaning",
    "P2": "an accepted update counts once, in its own round",
    "P3": "only what passed the check is published",
    "P4": "farms never go back, and fall back on time",
    "P5": "raw readings stay on the farm",
    "P6": "nothing confirmed is lost",
    "P7": "a hostile farm can only keep silent, or claim what fits its connection",
    "P8": "a grant releases only what was checked; batteries keep to the connection and the backup",
    "Cap": "batteries cause no breach",
}


class Events(Flag):
    """The kinds of event that a check may record."""

    ROUNDS = auto()  # updates, receipts, counts, versions, acknowledgements and fallback
    WIRE = auto()  # whole messages, the farms' secrets that open them, and each round's evidence
    DISKS = auto()  # farms' boots and saves
    HEARD = auto()  # all that each farm received, and all that the store held at the end
    FLEET = auto()  # farms' real traces and training, and their batteries' power
    ROSTER = auto()  # farms' connections and batteries, as they stood in each round
    CAPS = auto()  # the feeder's caps, likewise
    LIVE = auto()  # the live sum, signals, changes of owner, and batteries' control steps
    COMMITS = auto()  # every transaction of the store, in one order with every message
    CALM = auto()  # when the faults ended, and any crash
    CALLS = auto()  # operators' and installers' calls, with their answers


ROUNDS, WIRE, DISKS, HEARD, FLEET, ROSTER, CAPS, LIVE, COMMITS, CALM, CALLS = Events


class Invariant(Enum):
    """Something that a history can show to be false: its promise, the events that it needs, and its text."""

    SIGNED = "P1", WIRE, "outcomes received bear the signatures of a majority of replicas"
    ONE_OUTCOME = "P1", HEARD, "rounds have one outcome"
    ONE_POLICY = "P1", ROUNDS, "sightings of a version show one policy"
    STORED_FIRST = "P1", WIRE, "outcomes received are the ones that the store holds"
    ONE_OPENING = "P1", HEARD, "rounds and attempts are the same for all farms"
    OWN_TARIFF = "P1", FLEET | ROSTER, "farms get their own tariff's prices, and none before its time"
    BASE = "P1", WIRE, "rounds build on the last published version"
    ROUND_ORDER = "P1", COMMITS, "rounds are stored one after another, and don't change once decided"

    RECEIPT = "P2", ROUNDS, "receipts are for one update, sent in time on the round's base"
    RECEIPT_COUNTS = "P2", ROUNDS, "rounds count every update that has a receipt"
    COUNTED_ONCE = "P2", ROUNDS, "rounds count only updates that were sent in time, and each once"
    LATE_DROPPED = "P2", WIRE, "late, stale or rejected updates are left out"
    MERGE = "P2", WIRE, "merges are recomputed from the accepted updates"
    REPEAT = "P2", COMMITS, "exact repeats of a counted update are not rejected"

    DRAW = "P3", WIRE | ROSTER, "draws are the farm's own last week, rounded at random by under a step"
    CANDIDATE = "P3", WIRE, "published policies are the checked candidate, under the allowance found safe"
    SUM = "P3", WIRE | ROSTER, "checked sums are recomputed from the traces"
    UPPER_BOUND = "P3", WIRE | ROSTER, "checked sums are at least the farms' true sums plus their noise"
    TERMS = "P3", FLEET, "stored terms add up to the stored sums and reserves"
    UNDER_CAP = "P3", FLEET | CAPS, "fallback allowances' terms are under the cap"
    RESERVE = "P3", FLEET | ROSTER, "their reserves hold absent farms' peaks and charging, and unseen sites"
    MARGIN = "P3", FLEET | ROSTER, "their margins hold the design rise, losses, the guard and a sudden cut"
    EACH_DAY = "P3", WIRE | CAPS, "fallback allowances fit each of the last seven days, with the design rise"
    BIDS = "P3", FLEET | ROSTER, "bids are within their ceilings"
    AWARD_SUM = "P3", FLEET | ROSTER, "sales' sums are those of the farms' bids at the price"
    AWARD_UNDER_CAP = "P3", FLEET | CAPS, "awards' terms are under the cap"
    AWARD_RESERVE = "P3", FLEET | ROSTER, "their reserves hold absent farms' usual peaks and charging"
    AWARDS_FIT = "P3", FLEET | CAPS, "awards fit the week's mean, with absent farms' true draws"
    PEAK = "P3", FLEET | CAPS, "checked peaks are the total that is nearest to the cap"
    REFUSAL = "P3", WIRE, "refusals keep the previous version"
    REPORTED_PEAK = "P3", CALLS, "published rounds report a checked peak that is under the cap"

    NEVER_BACK = "P4", ROUNDS, "acknowledgements and dispatches never go back, through reboots too"
    RUNS_ACKNOWLEDGED = "P4", DISKS, "dispatches run the version last saved; after a boot, none"
    FALLBACK = "P4", ROUNDS, "dispatches are in fallback exactly when they should be"
    SHARE = "P4", FLEET | ROSTER, "dispatches in fallback keep to the share"
    WRONG_CLOCK = "P4", FLEET, "dispatches on a wrong clock are idle"

    SUMMARIES = "P5", FLEET, "updates hold only a step, two scalars and seven peaks"
    MASKED = "P5", WIRE, "draws are under three fresh masks"
    SAME_DRAW = "P5", WIRE, "draws sent again are the same"
    ONE_SET = "P5", WIRE, "attempts are unmasked for one set of farms"
    ONE_CHALLENGE = "P5", WIRE, "attempts have one challenge, and keepers answer no other, nor go back"
    KEEPER = "P5", WIRE, "keepers' totals are for one set of 8 farms or more, and never go back"
    NOISE = "P5", HEARD, "keepers' totals are their shares of the checked farms, plus their group's noise"
    FEW_CHECKS = "P5", WIRE, "checks and their answers are among a round's first six"
    PAD_ONCE = "P5", LIVE, "stocks of pads are new and masked, and no pad hides two values"
    FRESH_FARMS = "P5", LIVE, "live sums hold fresh reports from 8 farms or more, as those sent them"
    TICK_ONCE = "P5", LIVE, "ticks have one set of reports, and one answer from each keeper"
    LIVE_NOISE = "P5", LIVE, "keepers' answers are their shares of those reports, plus their group's noise"
    NO_DRAWS = "P5", LIVE | ROSTER, "epochs on a feeder with two meters add up only battery power"

    SAVED_FIRST = "P6", DISKS, "acknowledgements, draws and keepers' answers are on the disk first"
    EVIDENCE_KEPT = "P6", HEARD, "rounds' evidence is in the store at the end, unchanged"
    VERSION_KEPT = "P6", ROUNDS, "versions that were seen are still in the store"
    HEAD_KEPT = "P6", HEARD, "feeders end at or after the last outcome that a farm heard"
    FENCED = "P6", COMMITS, "entries are stored only by the present owner"
    SAID_AFTER_STORED = "P6", COMMITS, "owners' messages tell only of what is stored"
    CAUGHT_UP = "P6", COMMITS, "updates come from farms that have caught up"
    NO_CRASH = "P6", CALM, "runs have no unexpected error"
    RECOVERY = "P6", CALM, "farms take part again, by themselves, once the faults end"
    CURRENT_READS = "P6", CALLS, "reads show every confirmed change, and no refused one"
    REPLICAS_HEAL = "P6", CALLS, "faults and replacements end with every replica voting and working"

    NAMED = "P7", WIRE, "rounds name for misconduct only farms that the faults file spoils or makes lie"
    OVER_LISTING = "P7", FLEET | ROSTER, "rounds name as over their listings only farms that reported so"
    IN_RANGE = "P7", WIRE | ROSTER, "sums hold no farm whose values are outside its connection"
    LIVE_PADS = "P7", LIVE, "live sums hold each farm once, and only under pads that are truly bits"
    LIVE_RANGE = "P7", LIVE | ROSTER, "live sums hold no report whose range is beyond the farm's connection"

    SIGNAL = "P8", LIVE, "signals received bear a listed replica's signature"
    LEASE = "P8", LIVE, "signals were issued by the owner, or within 3 s of its being replaced"
    SIGNAL_USED = "P8", COMMITS | LIVE, "signals in use are the newest that an owner sent, and fresh"
    REPORT = "P8", FLEET | LIVE, "live reports are the farm's own draw or battery power, to within a level"
    TWO_METERS = "P8", LIVE | ROSTER, "signals from meters release awards only while two report"
    INCREMENT = "P8", LIVE | CAPS, "increments fit the feeder's room, less those that no reading shows yet"
    GRANT = "P8", LIVE | ROSTER, "charging steps take no more than the signals heard can have granted"
    AWARD = (
        "P8",
        FLEET | ROSTER,
        "charging steps stay within the checked bids' award, but for room just metered",
    )
    ALLOWANCE = "P8", WIRE | ROSTER, "charging steps with no fresh grant keep to the fallback allowance"
    ASKED_DISCHARGE = "P8", FLEET | ROSTER, "steps discharge as a signal asks, if they can"
    CONNECTION = "P8", FLEET | ROSTER, "charges stay within the farm's connection"
    BACKUP = "P8", FLEET | ROSTER, "discharges leave the backup in the battery"
    ENERGY = "P8", FLEET, "steps account for the battery's charge"
    MEANS = "P8", FLEET, "intervals' mean and cycled power are those of their steps"

    NO_BREACH = "Cap", FLEET | ROSTER, "feeder intervals have no breach"

    # What docs/how-to/operating.md, docs/how-to/enrolment.md and docs/how-to/backup.md promise an operator.
    PAUSE = "Ops", CALLS, "rounds under a pause publish nothing"
    TO_SHARE = "Ops", CALLS, "farms sent to their shares are there within 5 s, until the resume"
    GO_BACK = "Ops", CALLS, "orders to go back are carried out by the next version"
    ROUND_INPUTS = "Ops", CALLS, "rounds open with the confirmed prices and caps"
    CAP_IN_FORCE = "Ops", CALLS, "rounds are checked against no more than the caps in force"
    WHOLE_TARIFF = "Ops", CALLS, "tariffs are loaded whole or not at all"
    LISTED_SHARES = "Ops", CALLS, "listed and held shares add up to no more than the cap"
    USED_SHARES = "Ops", CALLS, "shares in use add up to no more than the cap"
    RESTORED_SHARES = "Ops", CALLS, "shares in use do so after every disk is lost, too"
    SHUT_OUT = "Ops", CALLS, "revoked, removed or replaced keys hear of no later round"
    DROPPED = "Ops", CALLS, "such keys are dropped within 5 s, if there is no fault"
    TOKEN_ONCE = "Ops", CALLS, "races to join with one token have one winner"
    DEAD_TOKEN = "Ops", CALLS, "replaced or revoked tokens let nobody in"
    ONE_FEEDER = "Ops", CALLS, "farms added to two feeders at once are added to one"
    LOGINS = "Ops", CALLS, "logins work until they are removed, and viewers change nothing"
    AUDIT_COMPLETE = "Ops", CALLS, "confirmed changes are in the audit log, with who made them"
    AUDIT_TRUE = "Ops", CALLS, "audit entries are each of one call that was not refused"
    BACKUP_RETURNS = "Ops", CALLS, "reads after every disk is lost show what the backup held"
    LIVE_RESTORE = "Ops", CALLS, "restores into a running cluster find nothing lost"
    NUMBERS_SKIPPED = "Ops", CALLS, "rounds after a restore have numbers that no farm has heard"
    ANSWERED = "Ops", CALLS, "calls meet no internal error, and are in doubt only during a fault"

    def __init__(self, promise: str, needs: Events, text: str) -> None:
        self.promise, self.needs, self.text = promise, needs, text


def judged_with(events: Events) -> list[Invariant]:
    """The invariants that a check must judge if it records these events."""
    return [each for each in Invariant if each.needs in events]


@dataclass
class CheckReport:
    """How many cases of each invariant were checked and broken, with examples."""

    checked: Counter[Invariant] = field(default_factory=Counter)
    broken: Counter[Invariant] = field(default_factory=Counter)
    examples: dict[Invariant, list[str]] = field(default_factory=dict)
    notes: Counter[str] = field(default_factory=Counter)  # what was met, or could not be checked
    gaps: Counter[str] = field(default_factory=Counter)  # what the record lacks, or contradicts itself on
    changes: tuple[str, ...] = ()  # that an operator made during the run
    unjudged: dict[Invariant, tuple[int, str]] = field(default_factory=dict)  # from which round, and why

    def expect(self, invariant: Invariant, holds: object, example: str, *values: object) -> bool:
        """Counts one case, and returns whether it holds. If not, formats `example` with `values`."""
        self.count(invariant, 1, int(not holds), example, *values)
        return bool(holds)

    def count(self, invariant: Invariant, checked: int, broken: int, example: str, *values: object) -> None:
        """Counts many cases at once, of which `broken` did not hold."""
        self.checked[invariant] += checked
        if broken:
            self.broken[invariant] += broken
            self._keep(invariant, [example.format(*values)])

    def add(self, other: "CheckReport") -> None:
        """Adds another report's cases to this one."""
        self.checked += other.checked
        self.broken += other.broken
        self.notes += other.notes
        self.gaps += other.gaps
        for invariant, examples in other.examples.items():
            self._keep(invariant, examples)
        for invariant, (round, why) in other.unjudged.items():
            self.set_aside(invariant, round, why)

    def verdict(self, promise: str) -> str:
        """The verdict on a promise: "kept", "in part", "BROKEN", "unjudged" or "untested"."""
        checked, broken, unjudged = (
            any(invariant.promise == promise for invariant in invariants)
            for invariants in (+self.checked, +self.broken, self.unjudged)
        )
        if not checked:
            return "unjudged" if unjudged else "untested"
        return "BROKEN" if broken else "in part" if unjudged or +self.gaps else "kept"

    def set_aside(self, invariant: Invariant, round: int, why: str) -> None:
        """Records that an invariant can't be judged from this round on, and why."""
        self.unjudged[invariant] = min(self.unjudged.get(invariant, (round, why)), (round, why))

    def _keep(self, invariant: Invariant, examples: list[str]) -> None:
        self.examples[invariant] = [*self.examples.get(invariant, []), *examples][:EXAMPLES]
