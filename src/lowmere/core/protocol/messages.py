"""Everything that a farm and the coordinator say to each other, in the order of a round.

The live sum's messages are in live_sum/messages.py.
"""

import hashlib
from typing import Annotated, ClassVar, Literal, cast, get_args

from msgspec import Meta, Struct, to_builtins

from lowmere.core.grid.site import MAX_RESPONSE_S, RESPONSE_STEP_S, Amount, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.gaps import Gaps
from lowmere.core.protocol.codec import Message, Number, decode, encode
from lowmere.core.protocol.datagrams.messages import Sealed
from lowmere.core.protocol.datagrams.sealing import BOOT_BYTES
from lowmere.core.protocol.editions.messages import Edition, EditionToFarm, EditionWanted
from lowmere.core.protocol.live_sum.messages import LiveFromFarm, LiveToFarm, Ready
from lowmere.core.protocol.policy import Policy
from lowmere.core.protocol.replica_list import SignedReplicaList as SignedReplicaList
from lowmere.core.protocol.signal_messages import Signal as Signal
from lowmere.core.secagg.keepers import GROUP_SIZE
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.ranges import GridConnection
from lowmere.learning.update import LocalUpdate

MAX_FARM_MESSAGE_BYTES = 96 * 2**10
MAX_COORDINATOR_MESSAGE_BYTES = 8 * 2**20  # a keeper's list of cards for the largest feeder
MAX_KEY_CHANGES = 128  # in a Hello
LONGEST_REDIAL_S = 300.0
# Of the secure sum's layout, ranges and meaning, which each end knows for itself. Raise it when they change.
# A question or an answer in another format is passed over.
SUM_FORMAT = 6

KeeperNonce = Annotated[bytes, Meta(max_length=16)]
Address = Annotated[str, Meta(max_length=300)]  # host:port
Reason = Literal[
    "malformed", "oversized", "non_finite", "duplicate", "stale", "late", "unexpected", "unknown", "replaced"
]
# No honest farm earns these rejections, so the sender is recorded as at fault, in these words.
NAMED_FOR: dict[Reason, str] = {
    "malformed": "it sent a message that can't be read, or has the wrong size",
    "oversized": "it sent a message over the size limit",
    "non_finite": "it sent an update that is not finite, or has the wrong size",
    "unexpected": "it sent a message that nothing had asked for",
}


# Making and keeping a connection.


class KeyChange(Struct, frozen=True, array_like=True):
    """One rotation of a farm's keys: see key_changes.py."""

    old_key: bytes  # the TLS key that was given up, as DER
    mask_key: bytes  # the new one
    signature: bytes  # by `old_key`, of `mask_key` and the new TLS key
    claim: Annotated[bytes, Meta(max_length=64)] = (
        b""  # of the same, by the farm's invitation: see `KeyClaim`
    )


class Hello(Message, frozen=True):
    """A farm's first message on a connection, and its answer to `OwnerChanged`."""

    FORMAT: ClassVar[int] = 3

    card: SignedMaskKey
    rebooted: bool  # It has heard no outcome since it started, so its disk may be old.
    site: Site | None = None  # as it was last listed
    wall_s: float | None = None  # its clock, by which the owner judges its own
    key_changes: Annotated[tuple[KeyChange, ...], Meta(max_length=MAX_KEY_CHANGES)] = ()  # oldest first
    own_share_kw: Annotated[float, Meta(ge=0)] = 0.0  # the highest share that it knows to be its own
    wants_listing: bool = False  # It can't tell which rounds were checked with its figures.
    refitted_s: float = 0.0  # of its last `SiteConfig`
    is_share_current: bool = (
        False  # It has heard a listing or an outcome since it started, and within a week.
    )
    no_rises_until_s: float = 0.0  # of its last `SiteConfig`
    live_sum: Ready | None = None  # Without it, the farm is absent from the live sum.
    keeper_nonce: KeeperNonce = (
        b""  # drawn at its start. As a keeper it opens only seeds that are bound to this.
    )
    boot: Annotated[bytes, Meta(max_length=BOOT_BYTES)] = (
        b""  # in the nonces of its datagrams, if it sends any
    )
    takes_differences: bool = False  # Its connection does: see differences.py.


class Welcome(Message, frozen=True):
    """The owner's answer to `Hello`. It is sent again whenever it changes."""

    fence: int  # the owner's fencing token
    # how long a silence may last, when a message is due, before the farm asks why
    patience_s: Annotated[float, Meta(gt=0, le=86400)]
    replicas: tuple[tuple[Address, ...], ...] = ()  # each one's relays, since replicas are added and moved
    # A farm that can go without this session for so long makes the next at a random time within that.
    redial_within_s: Annotated[float, Meta(ge=0, le=LONGEST_REDIAL_S)] = 0.0


class OwnerChanged(Message, frozen=True):
    """From a relay: the session with the owner has ended. Say `Hello` again, for the next one."""


class TryAnother(Message, frozen=True):
    """This relay can reach no owner of the feeder, or its replica has no quorum."""


class Ping(Message, frozen=True):
    """Keeps the connection alive, and compares clocks. The relay answers."""

    wall_s: float | None = None  # as in Hello, since a clock may be set later


class Pong(Message, frozen=True):
    """A relay's answer to a ping. A farm makes one of each signal's datagram, to date it: see signal.py."""

    echo_s: float | None = None  # the farm's uptime when it sent the request that the signal answers
    fence: int = 0  # the owner's fencing token, which tells it from earlier and later owners
    uptime_s: float = 0.0  # the owner's
    # A relay's has only this: the time that it asks each farm to leave between pings, up to a tick. Farms
    # spread their first pings for an overdue message over any excess, which is for a narrow link.
    rest_s: Number = 0


class Rejected(Message, frozen=True):
    """Says that a message changed nothing, and why."""

    round: Number
    reason: Reason
    detail: str = ""
    is_shut_out: bool = False  # The farm has been revoked or removed, and must fall back.


Fault = Literal[
    "meter",
    "solar",
    "battery",
    "setpoint",
    "clock",
    "control",
    "check",
    "outcome",
    "disk",
    "logbook",
    "duplicate",
    "limit",
    "timer",  # Nothing has failed, so it is sent only with no other.
    "format",  # An owner records this one, for a farm that was refused for its wire format.
]
FAULTS: tuple[Fault, ...] = get_args(Fault)
NO_SOLAR_LIMIT = frozenset({"limit", "solar"})  # With either, a farm can't be counted on to curtail.


class HealthReport(Message, frozen=True):
    """What is wrong at the farm, as flags and never a reading. Sent once welcomed, and when it changes."""

    software: Annotated[str, Meta(pattern=r"^[0-9A-Za-z.+!_-]{1,40}\Z")]  # Lowmere's version
    faults: Annotated[tuple[Fault, ...], Meta(max_length=len(FAULTS))]
    # That its battery takes to answer a setpoint: 0 if it is not being steered, None if it has yet to answer.
    response_s: Annotated[int, Meta(ge=0, le=int(MAX_RESPONSE_S), multiple_of=RESPONSE_STEP_S)] | None = 0


# Enrolment.


class SiteConfig(Message, frozen=True):
    """The farm's share and battery, as the roster has them."""

    site: Site
    round: Number  # the last that may have been checked with other figures
    edition: int  # the store's revision of the feeder's roster and enrolments
    refitted_s: float = 0.0  # when its figures last changed, since a change may have been undone unheard
    no_rises_until_s: float = 0.0  # after a loss of changes, which it identifies; else 0
    roster_share_kw: Amount = 0.0  # After such a loss `site` may have less, but the farm is no smaller.


class SiteConfigAck(Message, frozen=True):
    """Says that a `SiteConfig` is on the farm's disk, or else the `NewRoundInputs` with these `parts`."""

    edition: int
    parts: Number = 0


class Renew(Message, frozen=True):
    """Asks any worker for a new certificate. It is sent in place of `Hello`."""

    card: SignedMaskKey
    tls_key: bytes = b""  # as DER, for a rotation; by default, the key that the farm connected with


class Renewed(Message, frozen=True):
    """The answer to `Renew`."""

    certificate: bytes  # PEM, followed by its authority's


class Rotate(Message, frozen=True):
    """The operator asks the farm to replace its keys, if its mask key is still this one."""

    mask_key: bytes


# A round.


class Open(Message, frozen=True):
    """Announces a round, and asks each farm for its update."""

    round: Number
    base_version: Number
    outlook: RoundInputs
    next_round_s: float  # when the next `Open` is due, on the feeder's clock
    sent_s: float  # on the sender's wall clock
    seconds_left: float | None  # for updates; None once the set is sealed
    wants_proof: bool = False  # The store has only a lone replica's signature of the base version.


class Update(Message, frozen=True):
    """A farm's local update for federated learning, trained from `base_version`."""

    round: Number
    base_version: Number
    contribution: LocalUpdate

    def digest(self) -> bytes:
        """The 16 bytes by which a `Receipt` names this update."""
        # A struct's header is longer once its type has 16 fields, set or not, and 0.7.0's has fewer.
        fields = to_builtins(self.contribution, builtin_types=(bytes,))
        return hashlib.sha256(encode(fields)).digest()[:16]


class Receipt(Message, frozen=True):
    """The update is stored by a majority, and counts in this round."""

    round: Number
    digest: bytes


class KeyExchange(Message, frozen=True):
    """The keepers are likely to change: agree keys with these farms now, so that the check needn't wait."""

    round: Number
    cards: tuple[SignedMaskKey, ...]


class Check(Message, frozen=True):
    """Asks each farm for its draw under each candidate policy, masked for secure aggregation."""

    round: Number
    attempt: Number
    base_version: Number
    candidates: tuple[Policy, ...]
    keepers: tuple[tuple[SignedMaskKey, ...], ...]
    noise_kw: float  # in the whole sum
    outlook_sha256: bytes  # of the round's outlook
    sum_format: Number
    keeper_nonces: tuple[KeeperNonce, ...] = ()  # each keeper's, in the order of `keepers`
    wants_saving: bool = True  # False once a sum has held yesterday's: more would average its noise away
    reserves_unmeasured: bool = True  # Only a farm of 0.7.0 reads it: see `Gaps.unmeasured_kw`.
    no_bids_on: tuple[str, ...] = ()  # the branches where too few batteries are steered to hide their bids


class MaskedShare(Message, frozen=True):
    """A farm's answer to `Check`. `seeds` lets each keeper make its share of the mask.

    This is a share as in secret sharing, and not the farm's share of the cap.
    """

    round: Number
    attempt: Number
    masked: bytes  # the farm's values and their proof
    seeds: bytes
    connection: GridConnection  # that the values are proved to fit
    sum_format: Number
    gaps: Gaps = Gaps()


class Query(Message, frozen=True):
    """Asks a keeper for its part in checking these farms' range proofs. A large set comes in parts."""

    round: Number
    attempt: Number
    subject: bytes
    kinds: bytes  # of each value
    noise_kw: float
    challenge: Annotated[int, Meta(ge=0)]
    part: Number
    cards: tuple[SignedMaskKey, ...]
    connections: tuple[GridConnection, ...]
    seeds: bytes
    half: Annotated[int, Meta(ge=0, lt=GROUP_SIZE)] | None = None  # to send, as in halves.py; or the whole
    keeper_nonce: KeeperNonce = b""  # that the seeds are bound to


class Sketch(Message, frozen=True):
    """A keeper's answer to `Query`: its shares of the farms' proofs, evaluated at the challenge."""

    round: Number
    attempt: Number
    part: Number
    words: bytes


class Unmask(Message, frozen=True):
    """Asks a keeper for the total of its masks over the farms that it was queried about, less `left_out`."""

    round: Number
    attempt: Number
    left_out: tuple[str, ...]
    farms: Number  # that are left
    sum_format: Number
    member: Annotated[int, Meta(ge=0, lt=GROUP_SIZE)]  # the keeper's place in its group
    sections: bytes = b""  # of each farm that is left, by name, if the feeder has branches


class MaskTotal(Message, frozen=True):
    """A keeper's answer to `Unmask`: the total of its shares, with noise."""

    round: Number
    attempt: Number
    total: bytes
    sum_format: Number
    key: bytes  # with `total`, a `LockedTotal`


class Signature(Struct, frozen=True, array_like=True):
    """One replica's signature of an outcome."""

    key: bytes  # a replica's public signing key
    value: bytes


class SignedOutcome(Message, frozen=True):
    """A round's outcome: see outcome.py."""

    body: bytes
    signatures: Annotated[tuple[Signature, ...], Meta(max_length=32)] = ()
    replica_list: SignedReplicaList | None = None  # the list of which the signers are a majority


class FallBack(Message, frozen=True):
    """The operator's order: stay in fallback until an outcome later than this round and than any heard."""

    round: Number


SHUT_OUT = FallBack(0)  # what a farm tells itself when it is turned away for good. It goes by identity.


class NewRoundInputs(Message, frozen=True):
    """Prices and caps that no `Open` has brought. A farm steers by them, but never checks with them."""

    outlook: RoundInputs
    round: Number = 0  # the last that had begun. Only a later round's `Open` brings newer ones.
    parts: Number = 0  # If not 0, a farm with a part of a branch's cap on export acknowledges it by this.
    edition: Edition | None = None  # that this completes, after any listing and order to fall back


class Absence(Message, frozen=True):
    """The live sum of draws lacked this farm for this time, so its hourly values must hide its load then."""

    first_s: Annotated[float, Meta(ge=0, le=2**40)]  # on the feeder's clock
    end_s: Annotated[float, Meta(ge=0, le=2**40)]


class Ack(Message, frozen=True):
    """The outcome of this round, and so this version, is on the farm's disk."""

    round: Number
    version: Number


class NewerVersion(Message, frozen=True):
    """In place of an update: the store has lost the farm's version, or a majority's signatures of it."""

    round: Number
    outcome: SignedOutcome


FromFarm = (
    Hello
    | Renew
    | SiteConfigAck
    | Ping
    | HealthReport
    | Update
    | MaskedShare
    | Sketch
    | MaskTotal
    | Ack
    | NewerVersion
    | LiveFromFarm
    | EditionWanted
    | Sealed
)
# What a farm's machine acts on.
Instruction = (
    SignedReplicaList
    | SiteConfig
    | Open
    | KeyExchange
    | Check
    | Query
    | Unmask
    | SignedOutcome
    | FallBack
    | Signal
    | NewRoundInputs
    | Absence
)
ToFarm = (
    Welcome
    | Renewed
    | Rotate
    | OwnerChanged
    | TryAnother
    | Pong
    | Rejected
    | Receipt
    | Instruction
    | LiveToFarm
    | EditionToFarm
    | Sealed
)


def from_farm(data: bytes) -> FromFarm:
    """A farm's message, decoded. Raises Malformed."""
    return decode(data, cast(type[FromFarm], FromFarm))


def to_farm(data: bytes) -> ToFarm:
    """A message for a farm, decoded. Raises Malformed."""
    return decode(data, cast(type[ToFarm], ToFarm))
