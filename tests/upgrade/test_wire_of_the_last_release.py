"""Bytes that the last release's own code makes during a rolling upgrade, read by this one."""

import pytest

from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.messages import Update
from lowmere.core.protocol.relay.machine import RelayMachine
from lowmere.replica.link.messages import LinkMessage
from tests.upgrade import last_release

pytestmark = pytest.mark.slow

GREETING = """
from types import SimpleNamespace
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.live_sum.owner import OwnerStart
from lowmere.core.protocol.live_sum.polled.either import EitherSum
from lowmere.core.protocol.live_sum.record import SumRecord
from lowmere.replica.link.messages import ForRelay

owner = EitherSum(OwnerStart("north", 1, 0, 2, b"", SumRecord()), 0.0, None, lambda: True, lambda: True)
owner.relay_linked(0.0, "a/0")
owner.joined(0.0, SimpleNamespace(site_id="ash"), SimpleNamespace(nonce=b"", tagged=()), "a/0")
print(encode([ForRelay("north", 1, message) for _, message in owner.relay_outbox()]).hex())
"""
UPDATE = """
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import Update
from lowmere.learning.update import LocalUpdate

update = Update(2, 1, LocalUpdate(b"step", 0.5, -0.0, b"peaks", 80.0, {more}))
print(encode(update).hex(), update.digest().hex())
"""


@pytest.fixture(scope="module")
def old(tmp_path_factory):
    return last_release.install(tmp_path_factory.mktemp("release")).parent


def test_a_relay_reads_all_that_the_last_releases_owner_says_when_a_farm_joins(old):
    batch = decode(bytes.fromhex(last_release.output_of(old, GREETING)), list[LinkMessage])
    assert len(batch) == 2
    relay = RelayMachine()
    for each in batch:
        relay.from_owner(each.message)
    assert not relay.outbox()


@pytest.mark.parametrize(
    "more",
    ["", "curtails=True, gap_end=3, imports=4, sun_hours=(6, 18), forecaster_step=b's', holds_parts=True"],
)
def test_a_receipt_names_an_update_as_the_last_releases_farm_does(old, more):
    sent, digest = map(bytes.fromhex, last_release.output_of(old, UPDATE.format(more=more)).split())
    assert decode(sent, Update).digest() == digest
