"""Keys from a copy of a farm's old folder stop working once the farm itself connects (P7)."""

import secrets
from collections import namedtuple

import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.key_changes import sign_key_change
from lowmere.core.protocol.messages import Hello
from lowmere.core.secagg.mask_keys import Invitation, mask_public_key
from lowmere.replica.coordinator.roster_sync import RosterSync, refusal
from lowmere.runtime.pki.authority import fingerprint, new_key
from lowmere.store import layout
from lowmere.store.credentials import Enrolment, KeyClaim, put_enrolments
from tests.schedules.etcd import Etcd

ENROLMENT_KEY, KEYS = bytes(32), layout.FeederKeys("north")
FEEDER = Feeder("north", 100.0, (Site("hill", 50.0, Battery(100.0, 50.0, 0.95, 0)),))
Connection = namedtuple("Connection", "site_id fingerprint")


class Folder:
    """A farm's keys: new from an invitation, or rotated from those in another folder."""

    def __init__(self, old: "Folder | None" = None, tls_key=None) -> None:
        new = Invitation.create(ENROLMENT_KEY, "hill", "north", secrets.token_bytes(32))
        self.invitation, self.tls_key = old.invitation if old else new, tls_key or new_key()
        card, key = (
            self.invitation.card(mask_public_key(secrets.token_bytes(32))),
            fingerprint(self.tls_key.public_key()),
        )
        signature = self.invitation.claim(card, key)
        changes = (*old.claim.changes, sign_key_change(old.tls_key, key, card, signature)) if old else ()
        self.claim = KeyClaim(card, key, signature, changes)


class Scene(Etcd):
    """A store that holds one folder's keys, as a replica's thief can leave it, and an owner that reads it."""

    def __init__(self, claim: KeyClaim) -> None:
        super().__init__()
        self.put(KEYS.roster, encode(FEEDER))
        enrolment = Enrolment(claim.fingerprint, mask_key=claim.card.key)
        self.apply((), [put_enrolments("north", {"hill": enrolment}), claim.put()], ())
        self.roster_sync = RosterSync(self, "north", {})

    async def admits(self, claim: KeyClaim) -> bool:
        connection = Connection("hill", claim.fingerprint)
        sync, hello = self.roster_sync, Hello(claim.card, True, key_changes=claim.changes)
        await sync.catch_up(connection, hello)
        return not refusal(sync.register, connection, claim.card)


async def test_keys_that_were_put_back_give_way_to_the_farms_latest():
    latest = Folder(given_up := Folder())
    scene = Scene(given_up.claim)
    assert await scene.admits(latest.claim)
    assert not await scene.admits(given_up.claim)
    assert await scene.admits(latest.claim)


@pytest.mark.parametrize("stored", ["rotated first", "rotated ten times", "with no rotations", "mask key"])
async def test_a_fork_shuts_both_out(stored):
    latest = Folder(given_up := Folder())
    thief = Folder(given_up, latest.tls_key if stored == "mask key" else None)
    for _ in range(9 * (stored == "rotated ten times")):
        thief = Folder(thief)
    scene = Scene(
        replace(thief.claim, changes=() if stored == "with no rotations" else thief.claim.changes[-8:])
    )
    assert await scene.admits(thief.claim)
    assert not await scene.admits(latest.claim)
    assert not await scene.admits(thief.claim)
    assert scene.roster_sync.register.of("hill").revoked


@pytest.mark.parametrize("shown", ["given up", "as joined", "an earlier invitation", "no claim"])
async def test_nobody_else_can_shut_a_farm_out(shown):
    """A replica's thief can make a certificate in any farm's name, and cards are public."""
    latest = Folder(given_up := Folder(joined := Folder()))
    forged = Folder(given_up).claim
    forged = replace(forged, changes=(replace(forged.changes[-1], claim=latest.claim.signature),))
    others = {"given up": given_up, "as joined": joined, "an earlier invitation": Folder(Folder())}
    scene = Scene(latest.claim)
    assert not await scene.admits(others[shown].claim if shown in others else forged)
    assert await scene.admits(latest.claim)
