"""An owner's use of the register: who may connect, rotated keys, and telling farms of changed figures."""

import asyncio
import contextlib
import logging
from collections.abc import Mapping
from functools import partial
from itertools import islice
from typing import NoReturn

from msgspec.structs import replace

from lowmere.core.grid.site import Feeder, Site, is_refitted
from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.key_changes import leads_to
from lowmere.core.protocol.messages import Hello, Rotate, SiteConfig, SiteConfigAck
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.replica.link.gateway import frame
from lowmere.replica.link.peer import Peer
from lowmere.store.audit import AuditEvent, change
from lowmere.store.audit_kind import AuditKind
from lowmere.store.client import Client, read_record
from lowmere.store.copy_notes import require_in_a_lone_copy, until_copied
from lowmere.store.credentials import Enrolment, KeyClaim, Register, read_register
from lowmere.store.feeder_log import persist
from lowmere.store.layout import FeederKeys
from lowmere.store.recovery_marker import RecoveryMarker

log = logging.getLogger(__name__)

# Each rotation is a write, and a record that is kept for ever. So after this many by one farm in one round,
# the next must wait for ROTATION_WAIT_S, and each further one for twice as long.
MAX_ROTATIONS, ROTATION_WAIT_S = 3, 5.0
MAX_NAMED = 20  # farms in that record
MAX_AT_ONCE = 1000  # rotations in one write, since each claim is an operation of its own
CLAIMED_CHANGES = 8  # of a farm's rotations. Keys from before those are taken for a fork.


def refusal(register: Register | None, connection: Peer, card: SignedMaskKey | None = None) -> str | None:
    """Why this certificate may not speak for its farm; None if it may."""
    if not register or connection.site_id not in register.sites:
        return "not on the roster of its feeder"
    if reason := key_refusal(register, connection.site_id, connection.fingerprint):
        return reason
    enrolment = register.of(connection.site_id)
    if card and enrolment.mask_key and enrolment.mask_key != card.key:
        return "this is not the card that the farm last joined with"
    return None


def key_refusal(register: Register, site_id: str, fingerprint: bytes) -> str | None:
    """Why this TLS key may not speak for a farm on the roster; None if it may."""
    enrolment = register.of(site_id)
    if enrolment.revoked:
        return "this farm has been revoked"
    if enrolment.key is not None and enrolment.key != fingerprint:
        return "this is not the key that the farm last joined with or rotated to"
    return None


def is_shut_out(register: Register | None, site_id: str) -> bool:
    """Whether the farm has been revoked or removed, whatever keys it shows."""
    return register is not None and (site_id not in register.sites or register.of(site_id).revoked)


def _ask_to_rotate(register: Register, connection: Peer) -> None:
    if (enrolment := register.of(connection.site_id)).must_rotate:
        connection.write(frame(Rotate(enrolment.mask_key)))


def _knows_its_share(hello: Hello, loss: RecoveryMarker) -> bool:
    """Whether a farm would know if it had given its share away, in changes that the store has lost.

    Its disk may be from before such a change, so a disk counts only if it was written since the loss.
    """
    return hello.is_share_current or hello.no_rises_until_s == loss.no_rises_until_s


class RosterSync:
    """Keeps an owner's copy of the register current, and its farms in step with it.

    Call `refresh` before anything else.
    """

    register: Register | None = None

    def __init__(self, client: Client, feeder_id: str, connections: Mapping[str, Peer]) -> None:
        self.round = 0  # the last that may rest on an older roster than ours
        self._checked: tuple[int, dict[str, Site]] = 0, {}  # the last round that we began, and its roster
        self._client, self._feeder_id, self._connections = client, feeder_id, connections
        self._confirmed: set[str] = set()  # farms whose held shares can be freed
        self._wakeup = asyncio.Event()
        self._shares_kw: dict[str, float] = {}  # the highest that each farm knows to be its own
        self._loss: RecoveryMarker | None = None
        self._rotating: dict[Peer, Hello] = {}  # whose new keys wait to be stored
        self._copied_revision = 0  # No keys that were stored by then are only on a lone replica's disk.
        self._storing_keys = asyncio.Lock()
        self._rotations: dict[str, list[float]] = {}  # by farm: the times of those in this round

    def begin(self, loss: RecoveryMarker | None) -> None:
        """Note that a round begins.

        `loss` is given for a week after the store has lost changes. No farm is then told of a higher share.
        """
        self._rotations.clear()
        is_news, self._loss = self._loss and not loss, loss
        if is_news and self.register:
            for site_id in self._connections.keys() & self.register.sites.keys():
                self._tell(self.register, self._connections[site_id])

    def note_roster(self, round: int, feeder: Feeder) -> None:
        """Note the roster that this owner will check a round with."""
        self._checked = round, {site.site_id: site for site in feeder.sites}

    async def refresh(self, deadline_s: float | None = None) -> None:
        """Read the register again. Cut off the farms that it refuses, and tell others of their changes."""
        while True:
            before = self.register
            read = await read_register(self._client, self._feeder_id, before, deadline_s)
            if self.register is before:  # Otherwise another read has come back, and either may be the newer.
                break
        if not read or read is before:
            return
        self.register, self._confirmed = read, set()
        stayed = before.sites.keys() & read.sites.keys() if before else ()
        changed = {each for each in stayed if before and before.as_told(each) != read.as_told(each)}
        for site_id, connection in self._connections.items():
            if refusal(read, connection):
                connection.close()
                continue
            if site_id in changed or read.of(site_id).held_kw:
                self._tell(read, connection)
            _ask_to_rotate(read, connection)

    async def catch_up(self, connection: Peer, hello: Hello) -> None:
        """Bring the register up to date with a farm's `Hello`, and store its keys if it has rotated them.

        If the farm and we differ, it may be we who are behind. It must never be told an older share.
        """
        register = self.register
        if (
            not register
            or refusal(register, connection)
            or hello.site != register.as_told(connection.site_id)
        ):
            await self.refresh()
        if self._rotated(connection, hello):
            self._rotating[connection] = hello
            try:
                async with self._storing_keys:
                    while connection in self._rotating:
                        await self._store_rotations()
            finally:
                self._rotating.pop(connection, None)
        if hello.key_changes and self.register and max(self.register.revisions) > self._copied_revision:
            claim = FeederKeys(self._feeder_id).claim(connection.site_id)  # Its welcome confirms a rotation.
            self._copied_revision = await require_in_a_lone_copy(self._client, claim)
        if hello.key_changes and refusal(self.register, connection, hello.card):
            await self._revoke_if_forked(connection, hello)

    async def _revoke_if_forked(self, connection: Peer, hello: Hello) -> None:
        """Shut out both holders of a farm's keys, since nothing tells which is the farm (P7).

        The other may have rotated first, or had a replica's thief put its keys in the store.
        """
        register, site_id, claim = self.register, connection.site_id, None
        if not register or is_shut_out(register, site_id):
            return
        with contextlib.suppress(Malformed):  # A confirmation shuts out keys with no claim.
            claim = await read_record(self._client, FeederKeys(self._feeder_id).claim(site_id), KeyClaim)
        shown = KeyClaim(hello.card, connection.fingerprint, hello.key_changes[-1].claim, hello.key_changes)
        if not claim or not claim.is_forked_by(shown):
            return
        what = f"revoked farm {site_id}: its keys were rotated in two ways, so its folder has been copied"
        event = AuditEvent(what, AuditKind.REVOCATION, site_id)
        revoked = register.put({site_id: replace(register.of(site_id), revoked=True)})
        if await change(self._client, f"farm {site_id}", event, register.unchanged(), [revoked]):
            log.warning("%s; invite it again", what, extra={"farm": site_id})
        await self.refresh()

    def _must_wait_to_rotate(self, site_id: str) -> bool:
        times_s = self._rotations.get(site_id, [])
        extra = len(times_s) - MAX_ROTATIONS
        return extra >= 0 and asyncio.get_running_loop().time() < times_s[-1] + ROTATION_WAIT_S * 2.0**extra

    def _rotated(self, connection: Peer, hello: Hello) -> Enrolment | None:
        """The farm's enrolment with the keys that it shows, if they are new and follow from its own."""
        register, site_id, card = self.register, connection.site_id, hello.card
        if not register or site_id not in register.sites or self._must_wait_to_rotate(site_id):
            return None
        enrolment = register.of(site_id)
        if enrolment.revoked or not enrolment.key or enrolment.key == connection.fingerprint:
            return None
        if not leads_to(hello.key_changes, enrolment.key, connection.fingerprint, card):
            return None
        if not card.has_a_usable_key():
            return None
        return replace(enrolment, key=connection.fingerprint, mask_key=card.key, must_rotate=False)

    async def _store_rotations(self) -> None:
        """Store the rotations that wait, in one write, since the register is written whole."""
        register, waiting = self.register, dict(islice(self._rotating.items(), MAX_AT_ONCE))
        assert register
        # Keepers refuse a whole sum if one card in it has the key of another.
        taken = {each.mask_key for each in register.enrolments.values()}
        rotated: dict[str, Enrolment] = {}
        claims: dict[str, KeyClaim] = {}
        for connection, hello in waiting.items():
            if hello.card.key not in taken and (enrolment := self._rotated(connection, hello)):
                rotated[connection.site_id] = enrolment
                changes = hello.key_changes[-CLAIMED_CHANGES:]
                claims[connection.site_id] = KeyClaim(
                    hello.card, connection.fingerprint, changes[-1].claim, changes
                )
                taken.add(hello.card.key)
        if rotated:
            who = (
                f"farm {', '.join(sorted(rotated))}" if len(rotated) <= MAX_NAMED else f"{len(rotated)} farms"
            )
            writes = [register.put(rotated), *(each.put() for each in claims.values())]
            is_stored = await change(
                self._client, who, AuditEvent("rotated keys"), register.unchanged(), writes
            )
            await until_copied(self._client)
            await self.refresh()
            if not is_stored:
                return
            for site_id in rotated:
                self._rotations.setdefault(site_id, []).append(asyncio.get_running_loop().time())
        for connection in waiting:
            self._rotating.pop(connection, None)

    def greet(self, connection: Peer, hello: Hello) -> None:
        """Tell a new connection of changed figures, or to rotate its keys. Call it before any outcome."""
        register, site_id, loss = self.register, connection.site_id, self._loss
        self._shares_kw[site_id] = hello.own_share_kw if not loss or _knows_its_share(hello, loss) else 0.0
        if not register:
            return
        enrolment = register.of(site_id)
        is_behind = (hello.site, hello.refitted_s) != (register.as_told(site_id), enrolment.refitted_s)
        is_loss_news = loss and hello.no_rises_until_s != loss.no_rises_until_s
        if is_behind or is_loss_news or hello.wants_listing or enrolment.held_kw:
            self._tell(register, connection)
        _ask_to_rotate(register, connection)

    def holds_listing(self, site_id: str, site: Site, refitted_s: float) -> bool:
        """Whether a farm with these figures has nothing stricter to be told. Its share may be withheld."""
        if not (register := self.register) or site_id not in register.sites:
            return False
        told = register.as_told(site_id)
        is_same = (
            replace(site, share_kw=told.share_kw) == told and refitted_s == register.of(site_id).refitted_s
        )
        return is_same and site.share_kw <= told.share_kw

    def confirmed(self, site_id: str, ack: SiteConfigAck) -> None:
        """Note that a farm has saved its lower share, so the old one can be freed."""
        register = self.register
        if register and ack.edition == max(register.revisions) and register.of(site_id).held_kw:
            self._confirmed.add(site_id)
            self._wakeup.set()

    async def free_shares(self) -> NoReturn:
        """Free the old shares of farms that have confirmed lower ones, until cancelled.

        If the register has changed meanwhile, nothing is freed, and `refresh` asks the farms again.
        """
        while True:
            await self._wakeup.wait()
            self._wakeup.clear()
            if self.register and self._confirmed:
                await persist(partial(self._free, self.register, sorted(self._confirmed)))
                await persist(self.refresh)

    async def _free(self, register: Register, site_ids: list[str], wait_s: float) -> None:
        freed = {each: register.of(each).freed() for each in site_ids}
        who = f"farm {', '.join(site_ids)}"
        what = AuditEvent("confirmed a lower share", AuditKind.SHARE_FREED)
        await change(self._client, who, what, register.unchanged(), [register.put(freed)])

    def _tell(self, register: Register, connection: Peer) -> None:
        site, on_roster = register.as_told(connection.site_id), register.sites[connection.site_id]
        if self._loss:
            site = replace(site, share_kw=min(site.share_kw, self._shares_kw[site.site_id]))
        self._shares_kw[site.site_id] = site.share_kw
        round, refitted_s = self._last_round_without(site), register.of(site.site_id).refitted_s
        until_s = self._loss.no_rises_until_s if self._loss else 0.0
        listing = SiteConfig(site, round, max(register.revisions), refitted_s, until_s, on_roster.share_kw)
        connection.write(frame(listing))

    def _last_round_without(self, site: Site) -> int:
        """The last round that may have been checked with other figures for this site."""
        round, sites = self._checked
        was = sites.get(site.site_id)
        is_checked = round == self.round and was and not is_refitted(was, site)
        return max(self.round - 1 if is_checked else self.round, 0)
