"""Who may speak: the keys of each feeder's farms and meters, and the operators' logins.

A feeder's roster says who draws from it. Its register says who may speak for them, and whose share may still
be in use though it was lowered. The two are read and changed together. Of operators' tokens, only
digests are stored.
"""

import hashlib
from dataclasses import dataclass
from functools import cached_property
from typing import ClassVar

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.grid.site import Feeder, Site
from lowmere.core.limits.scales import FALLBACK_LIFE
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.key_changes import leads_to
from lowmere.core.protocol.messages import KeyChange
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.runtime.clock import INTERVAL_S
from lowmere.runtime.pki.tokens import can_be_bound, holder_of, is_bound, new_token
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, Put, RevisionIs, revision_of, value_of
from lowmere.store.layout import FeederKeys
from lowmere.store.logins import Operator, Role

# A farm that has heard nothing for FALLBACK_LIFE never charges. The hour more is for clocks that differ.
SHARE_RELEASE_S = FALLBACK_LIFE * INTERVAL_S + 3600


class Enrolment(Struct, frozen=True, array_like=True):
    """One farm's entry in the register: its keys, its invitation, and any share that it may still use."""

    FORMAT: ClassVar[int] = 2

    # The fingerprint of the one TLS key that may speak for the farm; empty until it joins. None admits any
    # certificate in its name: a simulation makes those itself.
    key: bytes | None = None
    revoked: bool = False
    invitation_key: bytes = b""
    invited_until_s: float = 0.0  # 0 once the invitation is used
    held_kw: float = 0.0  # an earlier, higher share, which the farm may still be using
    held_until_s: float = 0.0
    mask_key: bytes = b""  # the one that it may show, since its invitation could sign any number
    must_rotate: bool = False  # The operator has asked for new keys, and the farm has yet to show them.
    refitted_s: float = 0.0  # when a figure other than its share last changed, which tells changes apart
    held_rise: float = 1.0  # `held_kw` over what it holds of its branch, since either cap may have risen
    # A lower share than the roster's, which it is told so that a roster that needs the room can follow.
    asked_kw: float | None = None

    def freed(self) -> "Enrolment":
        """The enrolment once the farm has confirmed the share that it is told."""
        return replace(self, held_kw=0.0, held_until_s=0.0)

    def held_at(self, now_s: float) -> float:
        """The earlier, higher share in kW that the farm may still be using then; else 0."""
        return self.held_kw if now_s < self.held_until_s else 0.0


NEW = Enrolment(key=b"")


class KeyClaim(Struct, frozen=True, array_like=True):
    """A farm's own signature of its keys. No replica can make one, so it tells them from a thief's."""

    card: SignedMaskKey
    tls_key: bytes  # as it was signed: DER on joining, and the fingerprint on rotating
    signature: bytes  # see `SignedMaskKey.claims`
    changes: tuple[KeyChange, ...] = ()  # the last rotations that led to these keys

    @property
    def fingerprint(self) -> bytes:
        """That of the TLS key."""
        digest = hashlib.sha256(self.tls_key).digest()
        return self.tls_key if len(self.tls_key) == len(digest) else digest

    def put(self) -> Put:
        """The write that stores it. The register is written whole, so it is kept apart from that."""
        return Put(FeederKeys(self.card.feeder_id).claim(self.card.site_id), encode(self))

    def proves(self, feeder_id: str, site_id: str, enrolment: Enrolment, enrolment_key: bytes) -> bool:
        """Whether the holder of an invitation for this farm chose the keys in this enrolment."""
        card = self.card
        return (
            (card.feeder_id, card.site_id, card.key) == (feeder_id, site_id, enrolment.mask_key)
            and enrolment.key == self.fingerprint
            and card.is_signed_by(enrolment_key)
            and card.claims(self.tls_key, self.signature)
        )

    def is_forked_by(self, other: "KeyClaim") -> bool:
        """Whether the same invitation signed other keys, which neither led to these nor follow from them.

        A farm has one line of keys, so someone else then has a copy of its folder.
        """
        mine, theirs = (self.fingerprint, self.card.key), (other.fingerprint, other.card.key)
        return (
            mine != theirs
            and other.card.invitation_key == self.card.invitation_key
            and other.card.claims(other.tls_key, other.signature)
            and not leads_to(other.changes, self.fingerprint, other.fingerprint, other.card)
            and not leads_to(self.changes, other.fingerprint, self.fingerprint, self.card)
        )


@dataclass(frozen=True)
class Register:
    """One feeder's roster and its farms' enrolments, as of one revision."""

    feeder: Feeder
    enrolments: dict[str, Enrolment]
    revisions: tuple[int, int]  # of the roster and the register

    @cached_property
    def sites(self) -> dict[str, Site]:
        """The roster's farms, by site_id."""
        return {site.site_id: site for site in self.feeder.sites}

    def of(self, site_id: str) -> Enrolment:
        """A farm's enrolment. One with no entry is admitted with any certificate in its name."""
        return self.enrolments.get(site_id) or Enrolment()

    def as_told(self, site_id: str) -> Site:
        """The figures that a farm is told: the roster's, with any lower share that it is asked to keep to."""
        site, asked_kw = self.sites[site_id], self.of(site_id).asked_kw
        return (
            replace(site, share_kw=asked_kw)
            if asked_kw is not None and 0 <= asked_kw < site.share_kw
            else site
        )

    @property
    def asked_kw(self) -> dict[str, float]:
        """Those lower shares, by site_id."""
        return {name: each.asked_kw for name, each in self.enrolments.items() if each.asked_kw is not None}

    def has_a_controller(self, site_id: str) -> bool:
        """Whether a farm has joined, or brought a share from its last feeder, and is not revoked."""
        enrolment = self.of(site_id)
        return (enrolment.key != NEW.key or enrolment.held_kw > 0) and not enrolment.revoked

    def holders(self, now_s: float) -> list[str]:
        """The farms that may still be using an earlier share."""
        return [site_id for site_id in self.sites if self.of(site_id).held_at(now_s)]

    def taken_kw(self, site_id: str, now_s: float) -> float:
        """The part of the cap that a farm takes up: its share, or a higher one that it may hold."""
        return max(self.sites[site_id].share_kw, self.of(site_id).held_at(now_s))

    def unchanged(self) -> list[RevisionIs]:
        """The conditions that neither the roster nor the register has changed since they were read."""
        keys = FeederKeys(self.feeder.feeder_id)
        return list(map(RevisionIs, (keys.roster, keys.register), self.revisions))

    def put(self, changed: dict[str, Enrolment]) -> Put:
        """The write that stores the register with these enrolments changed."""
        return put_enrolments(self.feeder.feeder_id, self.enrolments | changed)


def put_enrolments(feeder_id: str, enrolments: dict[str, Enrolment]) -> Put:
    """The write that replaces a feeder's register."""
    return Put(FeederKeys(feeder_id).register, encode(enrolments))


async def read_register(
    client: Client, feeder_id: str, known: Register | None = None, deadline_s: float | None = None
) -> Register | None:
    """A feeder's register, or None if there is no such feeder; cheaply `known`, if that is current."""
    keys = FeederKeys(feeder_id)
    gets = [Get(keys.roster), Get(keys.register)]
    result = await client.txn(known.unchanged() if known else (), () if known else gets, gets, deadline_s)
    if (known and result.succeeded) or not result.items[0]:
        return known if result.succeeded else None
    (roster,), register = result.items
    enrolments: dict[str, Enrolment] = value_of(register, dict[str, Enrolment], {})
    return Register(decode(roster.value, Feeder), enrolments, (roster.revision, revision_of(register)))


class MeterEnrolment(Struct, frozen=True):
    """One feeder meter's key or token, and its invitation. Its readings are never stored."""

    FORMAT: ClassVar[int] = 2

    # The fingerprint of its TLS key; empty until it joins. None admits any certificate in its name: a
    # simulation makes those itself.
    key: bytes | None = None
    revoked: bool = False  # That key is shut out, though the meter may have been invited to join again.
    posts_to_api: bool = False  # It is a control system with a token, and not `lowmere meter`.
    invitation_sha256: str = ""
    invited_until_s: float = 0.0  # 0 once the invitation is used
    branch_id: str = ""  # of the branch that it measures; empty at the feeder's head


@dataclass(frozen=True)
class Meters:
    """One feeder's meters, as of one revision."""

    feeder_id: str
    enrolments: dict[str, MeterEnrolment]  # by meter id
    revision: int = 0

    @property
    def joined(self) -> dict[str, MeterEnrolment]:
        """The meters that have a key, and are not revoked."""
        return {name: each for name, each in self.enrolments.items() if each.key != b"" and not each.revoked}

    def refusal(self, meter_id: str, fingerprint: bytes) -> str | None:
        """Why this TLS key may not speak for the meter."""
        if not (enrolment := self.enrolments.get(meter_id)):
            return f"feeder {self.feeder_id} has no meter {meter_id}"
        if enrolment.revoked:
            return "this meter has been revoked"
        if enrolment.key not in (None, fingerprint):
            return "this is not the key that the meter last joined with"
        return None

    def unchanged(self) -> RevisionIs:
        """The condition that the meters have not changed since they were read."""
        return RevisionIs(FeederKeys(self.feeder_id).meters, self.revision)

    def put(self, changed: dict[str, MeterEnrolment]) -> Put:
        """The write that stores the meters with these enrolments changed."""
        return Put(FeederKeys(self.feeder_id).meters, encode(self.enrolments | changed))


async def read_meters(client: Client, feeder_id: str, deadline_s: float | None = None) -> Meters:
    """A feeder's meters; there are none if there is no such feeder."""
    (items,) = (await client.txn((), [Get(FeederKeys(feeder_id).meters)], (), deadline_s)).items
    return meters_in(feeder_id, items)


def meters_in(feeder_id: str, items: list[Item]) -> Meters:
    """The meters that a read of their key found."""
    return Meters(feeder_id, value_of(items, dict[str, MeterEnrolment], {}), revision_of(items))


def new_operator(name: str, role: Role, feeders: tuple[str, ...] = ()) -> tuple[Operator, str]:
    """A new login, and its token."""
    token = new_token()
    return Operator(name, role, login_digest(token), feeders), token


def login_digest(shown: str, replica_key: bytes = b"") -> str:
    """The digest under which the login of a token or a bound token is stored; empty if bound elsewhere."""
    if is_bound(shown) or can_be_bound(shown):
        return (holder_of(shown, replica_key) or b"").hex()
    return token_sha256(shown)


def token_sha256(token: str) -> str:
    """A secret's SHA-256, in hex. Secrets are random and long, so a fast hash is enough."""
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


async def read_operators(client: Client) -> tuple[tuple[Operator, ...], int]:
    """The logins, and their key's revision, which is 0 until the cluster is founded."""
    (items,) = await client.read(Get(layout.OPERATORS))
    return value_of(items, tuple[Operator, ...], ()), revision_of(items)
