"""`farms invite --all` on several feeders."""

import asyncio
import csv

from msgspec.structs import replace

from lowmere.cli import farms
from lowmere.cli.remote import ApiClient
from lowmere.core.protocol.joining import Token
from lowmere.core.secagg.mask_keys import public_key
from lowmere.core.secagg.noise import noise_for
from lowmere.operator import invitations
from lowmere.store.catalogue import Bootstrap
from lowmere.store.credentials import read_register
from tests.deployment.coop import FEEDER, SITES
from tests.hostile.api import serving


async def test_feeders_are_invited_a_few_in_each_change_and_each_on_its_own_terms(tmp_path, monkeypatch):
    caps_kw = {"east": 600, "north": 700, "west": 800}
    feeders = tuple(
        replace(
            FEEDER,
            feeder_id=name,
            cap_kw=kw,
            sites=tuple(replace(s, site_id=name + s.site_id) for s in SITES),
        )
        for name, kw in caps_kw.items()
    )
    monkeypatch.setattr(invitations, "BATCH_FARMS", 20)
    monkeypatch.setattr(
        "tests.hostile.api.Bootstrap",
        lambda settings, _, logins: Bootstrap(settings, feeders, logins, by_invitation=True),
    )
    async with serving(tmp_path, monkeypatch) as scene:
        (keys := tmp_path / "own-keys").mkdir()
        (keys / "enrolment.key").write_bytes(scene.keys.enrolment)
        (keys / "signing.key").write_bytes(scene.keys.signing)
        await asyncio.to_thread(farms.invite, ApiClient(scene.operator), "", tmp_path / "tokens.csv", 1, keys)
        assert {"invited 18 farms of feeders east, north", "invited 9 farms of feeder west"} <= set(
            await scene.changes()
        )
        tokens = dict(csv.reader((tmp_path / "tokens.csv").read_text().splitlines()))
        for feeder in feeders:
            register = await read_register(scene.store, feeder.feeder_id)
            for site in feeder.sites:
                token = Token.parse(tokens[site.site_id])
                assert register.of(site.site_id).invitation_key == public_key(token.invitation.private_key)
                assert token.least_noise_kw == register.feeder.least_noise_kw == noise_for(feeder.cap_kw)
