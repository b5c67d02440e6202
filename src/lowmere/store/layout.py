"""Every key, apart from the supervisors' own.

settings              Settings
feeders               how many farms each feeder has
roster/F              Feeder: its cap and its farms' public figures
register/F            who may speak for its farms, their invitations, and shares that are still held
claims/F/FARM         KeyClaim: the proof that its key in the register is its own
disputes/REPLICA      after a theft, the claims that it knows not to be their farms' latest
meters/F              the meters at its head, and who may speak for each
caps/F                its temporary caps
tariff/DAY            Prices of the main tariff
tariff/DAY/ID         those of another tariff, or of a market
tariff-terms/ID       TariffTerms: its repeating rates, and any market that it follows
holidays              the public holidays, as days since 1970
currencies/MARKET     the code of the currency that its stored prices are in
fetch-errors/MARKET   why its prices could not be fetched; for show, and can be lost
orders/F              Overrides: what the operator has told its owner to do
resumed/F             empty; its revision is that of the last `resume`, which a late `to-share` must not undo
operators             who may use the API
changes/NUMBER        the audit log: who changed what, in the order that it was stored
notice                written with every change; it names the feeders that were changed, or is empty for all
notice/turn           names a change that was overtaken, which others wait for; can be lost
notice/deleted        empty; its revision is that of the last change that deleted a key
gap                   RecoveryMarker: the first round after the last restore or recovery
replica-list          the highest signed list of the replicas and their keys
upgraded              the generation of software that every replica has been seen to run; it never falls
unreviewed            empty; a restore may have brought back what a thief wrote, so no round runs
workers/W             a worker's latest heartbeat
owners/F              the worker that runs the feeder; the key's revision is its fence
progress/F            its round so far, and how many farms are missing; for show, and can be lost
roll/F                which farms those are; likewise
reports/F             each farm's last health report; likewise
report-counts/F       those as counts; likewise
live/F                a metered feeder's real draw and signal, each tick; likewise
openadr/turn          which replica polls the network operator's server; likewise
openadr/links/R       each replica's link to that server; likewise
notes/moved           empty; written with every change of owner, so that the owners need not be read
notes/pages/R         the address of each replica's page; likewise
notes/logouts/LOGIN   empty; its revision is that of the last logout. If it is lost, so is an audit entry
notes/alarms          when each present alarm began; likewise
notes/copies/R        how far each replica's outside copy has got; likewise
notes/lasting/R       empty; that copy is a named one, which outlives the replica's machine; likewise
notes/asked/R         empty; a command waits for that copy to hold its revision; likewise
notes/held/KEY/R      that a replica has saved a segment whose keys are still in the store; likewise
notes/lacking/R       how many segments a replica's disk lacks; likewise
notes/coming/VOTE     a vote that will complete a majority, until outside copies hold it; likewise
notes/named/F         its farms that have sent a bad message since its last outcome; likewise
notes/disputed/F      empty; there while its farms' clocks differ from its owner's; written with its progress
notes/clock/F         whether its farms' clocks agree with its owner's; written with its progress
absences/F            when its live sum lacked each farm, for a week
epochs/F              SumRecord: its live sum's epochs and their keys; never backed up, and can be lost
tip/F                 names the last entry of the feeder's log
log/F/ROUND/N         the entries of recent rounds
head/F                the last outcome and the merge rule's state
digest/F              names the outcome to sign; replicas count its writes
votes/F/KEY           a replica's signature of that outcome, or its refusal
given-up/F            the digest of the last version that no majority would sign
unsigned/F/VERSION    empty; one for each such version, unless farms turn out to have it. SIGNATURES_LOST if a
                      restore lost what became of it
evidence/F/ROUND      why a recent round ended as it did
draws/F/DAY/HASH      a day's measured draws and caps, for the month's proof
versions/F/VERSION    the SHA-256 of the policy
versions/F/9-HASH     many old ones of those, in place of their own keys
segments/SERIES/NAME  empty; names a file of older changes, evidence, draws or versions. See segments.py
"""

from urllib.parse import quote, unquote

from lowmere.core.grid.site import MAIN_TARIFF

ROOT = "/lowmere/"
SETTINGS = ROOT + "settings"
FEEDERS = ROOT + "feeders"
OPERATORS = ROOT + "operators"
REGISTERS = ROOT + "register/"
CLAIMS = ROOT + "claims/"
CHANGES = ROOT + "changes/"
NOTICE = ROOT + "notice"
TURN = NOTICE + "/turn"
DELETED = NOTICE + "/deleted"
GAP = ROOT + "gap"
REPLICA_LIST = ROOT + "replica-list"
UPGRADED = ROOT + "upgraded"
UNREVIEWED = ROOT + "unreviewed"
ABSENCES = ROOT + "absences/"
EPOCHS = ROOT + "epochs/"
DISPUTES = ROOT + "disputes/"
GIVEN_UP = ROOT + "given-up/"
WORKERS = ROOT + "workers/"
OWNERS = ROOT + "owners/"
ORDERS = ROOT + "orders/"
PROGRESS = ROOT + "progress/"
REPORTS = ROOT + "reports/"
REPORT_COUNTS = ROOT + "report-counts/"
LIVE = ROOT + "live/"
OPENADR_TURN = ROOT + "openadr/turn"
OPENADR_LINKS = ROOT + "openadr/links/"
NOTES = ROOT + "notes/"
MOVED = NOTES + "moved"
COPIES = NOTES + "copies/"
LASTING_COPIES = NOTES + "lasting/"
ASKED_COPIES = NOTES + "asked/"
COMING_VOTES = NOTES + "coming"  # then the vote's own key
HELD = NOTES + "held"  # then the segment's own key
LACKING = NOTES + "lacking/"
CLOCKS = NOTES + "clock/"
DISPUTED_CLOCKS = NOTES + "disputed/"
PAGES = NOTES + "pages/"
LOGOUTS = NOTES + "logouts/"
ALARMS_SINCE = NOTES + "alarms"
TIPS = ROOT + "tip/"
HEADS = ROOT + "head/"
DIGESTS = ROOT + "digest/"
VOTES = ROOT + "votes/"
UNSIGNED = ROOT + "unsigned/"
SIGNATURES_LOST = b"lost"
EVIDENCE = ROOT + "evidence/"
DRAWS = ROOT + "draws/"
VERSIONS = ROOT + "versions/"
SEGMENTS = ROOT + "segments/"
TARIFF = ROOT + "tariff/"
TARIFF_TERMS = ROOT + "tariff-terms/"
HOLIDAYS = ROOT + "holidays"
CURRENCIES = ROOT + "currencies/"
FETCH_ERRORS = ROOT + "fetch-errors/"
CAPS = ROOT + "caps/"
ROSTERS = ROOT + "roster/"
METERS = ROOT + "meters/"
RESUMED = ROOT + "resumed/"
SET_FOR_ONE_FEEDER = ROSTERS, REGISTERS, METERS, CAPS, ORDERS, RESUMED  # by the operator; then its name
LAST = 10**10 - 1  # No number in a key is higher.
_PACKS = "/9-"  # after every version, and before LAST, so that a read of all versions finds these too


def tariff(day: int, tariff_id: str = MAIN_TARIFF) -> str:
    """The key of one UTC day's prices. Days count from the Unix epoch."""
    return f"{TARIFF}{day:010}" + ("" if tariff_id == MAIN_TARIFF else "/" + quote(tariff_id, safe=""))


def tariff_terms(tariff_id: str) -> str:
    """The key of a tariff's terms."""
    return TARIFF_TERMS + tariff_id


def tariff_of(key: str) -> str:
    """The tariff whose terms, or one day of whose prices, a key holds."""
    if key.startswith(TARIFF_TERMS):
        return key.removeprefix(TARIFF_TERMS)
    return unquote(key.removeprefix(TARIFF).partition("/")[2]) or MAIN_TARIFF


def feeder_of(key: str) -> str:
    """The feeder_id at the end of a key."""
    return unquote(key.rpartition("/")[2])


def feeder_voted_on(key: str) -> str:
    """The feeder_id in the key of a vote."""
    return feeder_of(key.rpartition("/")[0])


def day_of(key: str) -> int:
    """The day in a key of recorded draws."""
    return int(key.split("/")[-2])


def is_pack(key: str) -> bool:
    """Whether a key holds many versions' digests."""
    return key.startswith(VERSIONS) and _PACKS in key.removeprefix(VERSIONS)


class FeederKeys:
    """The keys of one feeder."""

    def __init__(self, feeder_id: str) -> None:
        self._name = name = quote(feeder_id, safe="")
        self.roster = ROSTERS + name
        self.register = REGISTERS + name
        self.claims = f"{CLAIMS}{name}/"
        self.meters = METERS + name
        self.caps = CAPS + name
        self.orders = ORDERS + name
        self.resumed = RESUMED + name
        self.owner = OWNERS + name
        self.progress = PROGRESS + name
        self.roll = f"{ROOT}roll/{name}"
        self.reports = REPORTS + name
        self.report_counts = REPORT_COUNTS + name
        self.live = LIVE + name
        self.absences = ABSENCES + name
        self.epochs = EPOCHS + name
        self.named = f"{NOTES}named/{name}"
        self.clock = CLOCKS + name
        self.disputed_clock = DISPUTED_CLOCKS + name
        self.tip = TIPS + name
        self.head = HEADS + name
        self.digest = DIGESTS + name
        self.votes = f"{VOTES}{name}/"
        self.given_up = GIVEN_UP + name
        self.packs = VERSIONS + name + _PACKS

    def __eq__(self, other: object) -> bool:
        return isinstance(other, FeederKeys) and self._name == other._name

    def __hash__(self) -> int:
        return hash(self._name)

    def claim(self, site_id: str) -> str:
        """The key of one farm's claim to its keys."""
        return self.claims + quote(site_id, safe="")

    def vote(self, signing_key: bytes) -> str:
        """The key of one replica's vote."""
        return self.votes + signing_key.hex()

    def entry(self, round: int, number: int = 0) -> str:
        """The key of a round's log entry with this number."""
        return f"{ROOT}log/{self._name}/{round:010}/{number:06}"

    def evidence(self, round: int) -> str:
        """The key of a round's evidence."""
        return f"{EVIDENCE}{self._name}/{round:010}"

    def draws(self, day: int) -> str:
        """What the keys of a UTC day's recorded draws start with."""
        return f"{DRAWS}{self._name}/{day:010}/"

    def unsigned(self, version: int) -> str:
        """The key that marks a version as one that no majority signed."""
        return f"{UNSIGNED}{self._name}/{version:010}"

    def version(self, version: int) -> str:
        """The key of a version's digest."""
        return f"{VERSIONS}{self._name}/{version:010}"
