"""Keys from a copy of a farm's old folder stop working at a confirmation, or once the farm connects (P7)."""

import asyncio
import secrets
from collections import namedtuple

import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.key_changes import sign_key_change
from lowmere.core.protocol.messages import Hello
from lowmere.core.secagg.mask_keys import Invitation, mask_public_key, public_key
from lowmere.replica.owner.roster_sync import RosterSync, refusal
from lowmere.runtime.pki.authority import fingerprint, new_key
from lowmere.store import layout
from lowmere.store.after_theft import kept_enrolments
from lowmere.store.client import Delete
from lowmere.store.credentials import Enrolment, KeyClaim, put_enrolments, read_register
from lowmere.store.latest_keys import LOOK_S, LatestKeys, read_claims, read_disputes, undisputed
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


class Remembering(Etcd):
    """A store, and a replica that is not the stolen one."""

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
        register = await read_register(self, "north")
        claims = undisputed(await read_claims(self, "north"), await read_disputes(self))
        return bool(kept_enrolments(register, claims, public_key(ENROLMENT_KEY))["hill"].key)


@pytest.mark.parametrize(
    "stored", ["latest", "rotated twice", "invited again", "given up", "forked", "mask key"]
)
async def test_a_confirmation_keeps_only_a_farms_latest_keys(tmp_path, stored):
    scene, given_up = Remembering(tmp_path), Folder()
    await scene.store(given_up)
    await scene.store(latest := Folder(given_up))
    own = {"latest": latest, "rotated twice": Folder(Folder(latest)), "invited again": Folder()}
    thiefs = {"given up": given_up, "forked": Folder(given_up), "mask key": Folder(given_up, latest.tls_key)}
    await scene.store((own | thiefs)[stored])
    scene.put(layout.DISPUTES + "a", b"what a thief wrote")
    assert await scene.is_kept() == (stored in own)


@pytest.mark.parametrize("thief", ["puts them back", "rotates them", "deletes the claim first"])
@pytest.mark.parametrize("has_restarted", [False, True])
async def test_old_keys_are_shut_out_though_no_other_replica_saw_the_rotation(tmp_path, thief, has_restarted):
    scene, given_up = Remembering(tmp_path), Folder()
    await scene.store(given_up)
    await scene.store(Folder(given_up), is_seen=False)
    if has_restarted:
        scene.replica = LatestKeys(scene, "a", scene.file)
    if thief == "deletes the claim first":
        scene.apply((), [Delete(KEYS.claim("hill"))], ())
    await scene.store(Folder(given_up) if thief == "rotates them" else given_up)
    assert not await scene.is_kept()
    await scene.store(Folder())
    assert await scene.is_kept()


async def test_the_keys_of_an_earlier_invitation_that_are_put_back_are_shut_out(tmp_path):
    scene, revoked = Remembering(tmp_path), Folder()
    for folder in revoked, Folder(), revoked:
        await scene.store(folder)
    assert not await scene.is_kept()


async def test_a_disk_that_cannot_be_written_is_logged_plainly_and_tried_again(tmp_path, caplog):
    scene = Remembering(folder := tmp_path / "missing")
    await scene.store(Folder(), is_seen=False)
    following = asyncio.create_task(scene.replica.follow(lambda: False))
    while "could not be noted" not in caplog.text:
        await asyncio.sleep(LOOK_S / 4)
    folder.mkdir()
    while not scene.file.exists():
        await asyncio.sleep(LOOK_S / 4)
    following.cancel()
    assert "No such file" in caplog.text and "Traceback" not in caplog.text
