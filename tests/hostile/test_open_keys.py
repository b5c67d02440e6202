"""Keys, tokens and datagrams that still count after they should have ended, and a flood with no limit."""

import asyncio
import contextlib
import ssl
import time
import urllib.request
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.outcome import sign, verify_earlier
from lowmere.farm import rotation
from lowmere.farm.config import read_farm_config
from lowmere.farm.keys import KeyFiles, Rotations
from lowmere.provision.operator import read_operator_config, trusted_der
from lowmere.store.etcd.connections import MAX_ANONYMOUS
from lowmere.store.etcd.sockets import apply_limits
from tests.datagrams.book import Book
from tests.datagrams.chain import FEEDER, NAME, Farm
from tests.deployment.coop import in_background
from tests.deployment.test_revoked_keys import Theft
from tests.farm.rig import farm_toml
from tests.open_bugs import still_open
from tests.protocol import test_signer
from tests.protocol.replicas import credentials
from tests.protocol.test_signer import THIEF, A, B
from tests.protocol.world import SIGNING
from tests.store.test_catching_up import configs_from_init
from tests.store.test_sockets import HELLO, REPLICA, Port

first, cluster = test_signer.first, test_signer.cluster


@still_open("an owner's welcome is taken for proof that the new keys are stored")
async def test_a_rotation_is_not_confirmed_on_the_word_of_one_replica(tmp_path):
    config = read_farm_config(farm_toml(tmp_path))
    (unconfirmed := Path(config.data_dir) / rotation.UNCONFIRMED).parent.mkdir(exist_ok=True)
    unconfirmed.touch()
    controller = SimpleNamespace(link=SimpleNamespace(owner="a thief"), is_asked_to_rotate=False)
    async with in_background(rotation.KeyRotator(config, controller, None).run()):
        await asyncio.sleep(10)
    assert unconfirmed.exists()


@still_open("a farm takes four requests in 30 days, and passes over the rest in silence")
async def test_a_fifth_request_to_rotate_in_a_month_is_obeyed_or_told_of(tmp_path, monkeypatch, caplog):
    times_s, rotated = tuple(time.time() - 86400 * days for days in (28, 21, 14, 7)), asyncio.Event()
    monkeypatch.setattr(KeyFiles, "rotations", lambda _: Rotations(times_s=times_s))
    controller = SimpleNamespace(link=SimpleNamespace(owner="a"), is_asked_to_rotate=True)
    rotator = rotation.KeyRotator(read_farm_config(farm_toml(tmp_path)), controller, None)

    async def rotate():
        rotated.set()

    monkeypatch.setattr(rotator, "_rotate", rotate)
    async with in_background(rotator.run()):
        await asyncio.sleep(60)
    assert rotated.is_set() or caplog.records


@pytest.mark.slow
@still_open("a replacement that was made with no quorum has no date until `replicas list --wait`")
def test_the_keys_of_a_replica_that_was_replaced_with_no_quorum_make_no_majority_with_a_thiefs(cluster):
    undated = credentials(SIGNING, "adc", number=2)[0].replicas
    forged, taken = replace(sign(cluster.outcome(9), B.key, THIEF.key), replica_list=A.replica_list), None
    with contextlib.suppress(Malformed):
        taken = verify_earlier(forged, A.cluster_key, undated)
    assert taken is None


@still_open("a token is bound to a replica's key, which a certificate from elsewhere hides")
def test_a_replica_with_a_certificate_from_elsewhere_takes_no_token_that_works_at_all_replicas(tmp_path):
    config = configs_from_init(tmp_path, 3, "a.example")[0]
    assert not replace(config, api=replace(config.api, certificate="own.crt")).takes_unbound_tokens


@still_open("browsers, Prometheus and control systems know the co-op's authority, and not its replica list")
def test_a_plain_https_client_gives_no_token_to_a_revoked_replica(tmp_path):
    with contextlib.ExitStack() as stack:
        theft = Theft(tmp_path, stack)
        theft.coop.adopt(theft.revoking)
        config = read_operator_config(theft.home / "operator.toml")
        tls = ssl.create_default_context(cadata=trusted_der(config))
        request = urllib.request.Request(config.replicas[0], headers={"Authorization": "Bearer secret"})
        with contextlib.suppress(OSError):
            urllib.request.urlopen(request, context=tls).close()
    assert theft.tokens == []


@still_open("replicas are told from strangers by their addresses")
def test_a_flood_of_etcds_port_from_a_replicas_own_address_loses_its_excess():
    with contextlib.ExitStack() as stack:
        port = Port(stack)
        for _ in range(MAX_ANONYMOUS + 50):
            port.connect(REPLICA, HELLO)
        assert apply_limits(port.accepted, port.number, (), {REPLICA}) == 50


@still_open("a relay's replay window is in its memory, and its key outlasts that")
def test_a_relay_that_has_restarted_does_not_take_an_old_datagram_again():
    ((_, recorded),), taken = Farm(b"boot-one", relays="a").report(0), []
    for start in range(2):
        (book := Book(b"a", bytes([start]) * 12)).register(FEEDER, NAME)
        taken.append(bool(book.take_one(0, recorded, "an address", False)))
    assert taken == [True, False]
