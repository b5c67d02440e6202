"""A claim proves that keys were once a farm's own, and not that they are its latest (P7)."""

import secrets

import pytest

from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.key_changes import sign_key_change
from lowmere.core.secagg.mask_keys import Invitation, public_key
from lowmere.runtime.pki.authority import fingerprint, new_key
from lowmere.store import layout
from lowmere.store.after_theft import kept_enrolments
from lowmere.store.credentials import Enrolment, KeyClaim, put_enrolments, read_register
from lowmere.store.latest_keys import LatestKeys, read_undisputed_claims
from tests.open_bugs import still_open
from tests.schedules.etcd import Etcd

ENROLMENT_KEY, KEYS = bytes(32), layout.FeederKeys("north")
FEEDER = Feeder("north", 100.0, (Site("hill", 50.0, Battery(100.0, 50.0, 0.95, 0)),))


class Folder:
    """A farm's keys: new from an invitation, or rotated from those in another folder."""

    def __init__(self, old: "Folder | None" = None, tls_key=None) -> None:
        new = Invitation.create(ENROLMENT_KEY, "hill", "north", secrets.token_bytes(32))
        self.invitation, self.tls_key = old.invitation if old else new, tls_key or new_key()
        card, key = self.invitation.card(secrets.token_bytes(32)), fingerprint(self.tls_key.public_key())
        changes = (*old.claim.changes, sign_key_change(old.tls_key, key, card)) if old else ()
        self.claim = KeyClaim(card, key, self.invitation.claim(card, key), changes)


class Scene(Etcd):
    def __init__(self, folder) -> None:
        super().__init__()
        self.put(KEYS.roster, encode(FEEDER))
        self.put(layout.FEEDERS, encode({"north": 1}))
        self.file = folder / "farm-keys"
        self.replica = LatestKeys(self, "a", self.file)

    async def store(self, folder: Folder, is_seen: bool = True) -> None:
        enrolment = Enrolment(folder.claim.fingerprint, mask_key=folder.claim.card.key)
        self.apply((), [put_enrolments("north", {"hill": enrolment}), folder.claim.put()], ())
        if is_seen:
            await self.replica.look(is_on_hold=False)

    async def is_kept(self) -> bool:
        """By a confirmation, after the replica has restarted."""
        await LatestKeys(self, "a", self.file).look(is_on_hold=True)
        register, claims = await read_register(self, "north"), await read_undisputed_claims(self, KEYS)
        return bool(kept_enrolments(register, claims, public_key(ENROLMENT_KEY))["hill"].key)


@pytest.mark.parametrize(
    "stored", ["latest", "rotated twice", "invited again", "given up", "forked", "mask key"]
)
async def test_a_confirmation_keeps_only_a_farms_latest_keys(tmp_path, stored):
    scene, given_up = Scene(tmp_path), Folder()
    await scene.store(given_up)
    await scene.store(latest := Folder(given_up))
    own = {"latest": latest, "rotated twice": Folder(Folder(latest)), "invited again": Folder()}
    thiefs = {"given up": given_up, "forked": Folder(given_up), "mask key": Folder(given_up, latest.tls_key)}
    await scene.store((own | thiefs)[stored])
    scene.put(layout.DISPUTES + "a", b"what a thief wrote")
    assert await scene.is_kept() == (stored in own)


@still_open("only a replica that saw the rotation knows of it")
async def test_keys_that_are_put_back_before_any_other_replica_has_seen_the_rotation(tmp_path):
    scene, given_up = Scene(tmp_path), Folder()
    await scene.store(given_up)
    await scene.store(Folder(given_up), is_seen=False)
    await scene.store(given_up)
    assert not await scene.is_kept()
