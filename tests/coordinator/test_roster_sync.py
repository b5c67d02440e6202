from types import SimpleNamespace

from msgspec.structs import replace

from lowmere.core.protocol.messages import Hello, to_farm
from lowmere.replica.owner.roster_sync import RosterSync
from lowmere.store.credentials import Register
from lowmere.store.recovery_marker import RecoveryMarker
from tests.protocol.world import World


def test_a_share_that_was_withheld_after_a_restore_is_given_once_the_day_is_over():
    world, written = World(), []
    site, card = world.sites["farm-00"], world.identities["farm-00"].card
    connection = SimpleNamespace(site_id=site.site_id, write=written.append)
    roster_sync = RosterSync(None, "feeder", {site.site_id: connection})
    roster_sync.register = Register(world.terms.feeder, {}, (1, 1))
    loss = RecoveryMarker(2, no_rises_until_s=1e6)
    roster_sync.begin(loss)
    roster_sync.greet(
        connection,
        Hello(card, False, replace(site, share_kw=10), own_share_kw=10, is_share_current=True),
    )
    for each in loss, None, None:
        roster_sync.begin(each)
    payloads = [framed[4 if framed[1] == 126 else 2 :] for framed in written]  # after the WebSocket header
    assert [to_farm(payload).site.share_kw for payload in payloads] == [10, 50]
