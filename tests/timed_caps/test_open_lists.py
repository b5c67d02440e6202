"""What `caps list` still gets wrong."""

from lowmere.core.grid.time import time_at
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.replica.api.caps import add_cap, list_caps
from lowmere.replica.api.new_caps import NewTemporaryCap
from lowmere.replica.api.routes import RequestContext
from lowmere.store import layout
from lowmere.store.client import Delete
from tests.deployment.test_sudden_caps import NOW_S
from tests.open_bugs import still_open
from tests.timed_caps.test_api import coop

OLD_ID_DIGITS = 6  # 0.7.0 cancels a cap only by an id of just this length.


@still_open("with no majority to outvote it, a replica's own clock says which caps have ended")
async def test_a_replica_whose_clock_is_an_hour_fast_lists_a_cap_that_is_in_force():
    call = await coop()
    await add_cap(call, "feeder", NewTemporaryCap(800, end=time_at(int(NOW_S // 900) + 2)))
    assert await list_caps(
        RequestContext("me", call.client, None, SimulatedClock(NOW_S + 3600), None), "feeder"
    )


@still_open("ids are listed whole, though a replica of 0.7.0 may be asked to cancel one")
async def test_while_a_replica_of_the_last_release_runs_caps_are_listed_by_ids_that_it_knows():
    call = await coop()
    await call.client.txn((), [Delete(layout.UPGRADED)])
    await add_cap(call, "feeder", NewTemporaryCap(800))
    assert [len(cap.id) for cap in await list_caps(call, "feeder")] == [OLD_ID_DIGITS]
