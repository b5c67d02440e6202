"""`lowmere meter join`, run again in a folder that the installer has gone on to write in."""

import asyncio
import time

import pytest
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.joining import MeterToken
from lowmere.errors import Unavailable, UserError
from lowmere.meter.joining import join
from lowmere.replica.ownership.heartbeat import Heartbeat
from lowmere.replica.ownership.placement import WorkerId
from lowmere.store import layout
from tests.hostile.api import serving

SOURCE = '[source]\nkind = "sunspec"\nhost = "10.0.0.20"\n'


@pytest.fixture
async def token(tmp_path, monkeypatch):
    async with serving(tmp_path, monkeypatch) as scene:
        heartbeat = Heartbeat(WorkerId("a", 0, "a:7404", "a"), time.time())
        scene.store.put(f"{layout.WORKERS}a/0", encode(heartbeat))
        secret = (await scene.must("POST feeders/feeder/meters", {"meter_id": "m"}))["secret"]
        trusted = scene.keys.replicas.certificate.public_bytes(Encoding.DER)
        yield MeterToken("feeder", "m", secret, (f"https://127.0.0.1:{scene.config.api.port}",), trusted)


async def test_a_failed_join_can_be_run_again_after_the_source_was_added(token, tmp_path):
    folder = tmp_path / "substation"
    with pytest.raises(Unavailable):
        join(replace(token, urls=()).text(), folder)
    (folder / "meter.toml").write_text(f"period_s = 2\n{SOURCE}")
    config = await asyncio.to_thread(join, token.text(), folder)
    assert (config.meter_id, config.period_s) == ("m", 2)
    assert config.source == {"kind": "sunspec", "host": "10.0.0.20"}
    with pytest.raises(UserError, match="already holds"):
        await asyncio.to_thread(join, token.text(), folder)


async def test_any_other_config_is_left_alone(token, tmp_path):
    (path := tmp_path / "meter.toml").write_text(text := f'meter_id = "old"\n{SOURCE}')
    with pytest.raises(UserError, match="new folder"):
        await asyncio.to_thread(join, token.text(), tmp_path)
    assert path.read_text() == text
