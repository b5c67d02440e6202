"""An operator's order that is stored between an owner's decision and its write of that decision."""

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import Rejected
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.records import Decided
from lowmere.store.feeder_log import read_evidence
from tests.coordinator.test_between_rounds import KEYS
from tests.coordinator.test_signal_sender import ONE
from tests.coordinator.test_stored_versions import A, B, C, cluster, in_virtual_time  # noqa: F401


@pytest.mark.parametrize(("paused", "version"), [(False, 2), (True, 1)])
@in_virtual_time
async def test_the_owner_decides_again_from_the_same_sum_and_keeps_its_farms(cluster, paused, version):  # noqa: F811
    orders = [Overrides(paused=paused)]

    async def give_order(feeder_id, entry, is_stored):
        if isinstance(entry, Decided) and orders:
            cluster.put(KEYS.orders, encode(orders.pop()))

    await cluster.found(A, B, C)
    cluster.put(KEYS.orders, encode(Overrides(paused=not paused)))
    await cluster.take_over(fault_hook=give_order)
    cluster.owner.machine.reject(ONE, Rejected(0, "malformed"))
    await cluster.until(2, 120)

    assert not orders and not cluster.owning.done()
    assert (cluster.heard(), cluster.versions()) == ({2}, {version})
    (evidence,) = await read_evidence(cluster, "feeder", 2)
    assert evidence.attempts == 1 and evidence.rejected["malformed"] == 1 and ONE in evidence.named
