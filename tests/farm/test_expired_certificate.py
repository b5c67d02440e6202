"""Replicas drop a connection with an expired certificate without a word, so its holder must say why."""

import asyncio
from datetime import timedelta
from pathlib import Path

import pytest

from lowmere.client.addresses import Addresses
from lowmere.client.renewal import keep_renewed
from lowmere.runtime.pki.authority import load_key, write_certificate
from tests.deployment.coop import in_background, until
from tests.farm.rig import KEYS, SITE, Rig


def rig_with_a_certificate(folder: Path, hours_left: float) -> Rig:
    tls = (rig := Rig(folder)).config.tls
    key, life = load_key(Path(tls.key)).public_key(), timedelta(hours=hours_left)
    write_certificate(Path(tls.certificate), KEYS.farms.sign(SITE.site_id, key, life=life))
    return rig


@pytest.mark.parametrize("hours_left", [-1, 1])
async def test_a_farms_status_says_that_it_needs_a_new_token(tmp_path, hours_left):
    await (rig := rig_with_a_certificate(tmp_path, hours_left)).boot()
    assert ("new token" in rig.program._troubles()["link"]) == (hours_left < 0)


async def test_so_does_the_log_of_a_farm_or_a_meter(tmp_path, caplog):
    async def hang_up(address: str) -> bytes:
        await asyncio.sleep(0)
        raise ConnectionError("Server disconnected")

    tls = rig_with_a_certificate(tmp_path, -1).config.tls
    async with in_background(keep_renewed(tls, tls.client(), Addresses(["a:1"], None), hang_up)):
        await until(lambda: "was not renewed" in caplog.text)
    assert "new token" in caplog.text
