"""Feeders for events to name, and a follower whose store is in memory."""

from types import SimpleNamespace

from msgspec.structs import replace

from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.settings import Settings
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.replica.openadr.events import reading_of
from lowmere.replica.openadr.follower import _Follower
from lowmere.replica.openadr.targets import Network, places_of
from lowmere.replica.openadr.timeline import caps_from
from lowmere.store import layout
from tests.coordinator.test_monitor import Store


def rosters(feeders):
    """`feeders` are rosters, or each feeder's usual cap by its id."""
    return [Feeder(*each, ()) for each in feeders.items()] if isinstance(feeders, dict) else feeders


def caps_of(event, feeders, config, now_s):
    """One event's caps by feeder, and its problem."""
    network = Network((place for each in rosters(feeders) for place in places_of(each)), config.resources)
    series, problem, is_read = reading_of(event, network, config, now_s)
    names = dict.fromkeys(each.place.feeder_id for each in series)
    caps = {name: caps_from([each for each in series if each.place.feeder_id == name]) for name in names}
    return SimpleNamespace(caps=caps, problem=problem, is_read=is_read)


def listing(feeders):
    """A store that lists these feeders."""
    store = Store()
    store.put(layout.SETTINGS, encode(Settings(0)))
    store.put(layout.FEEDERS, encode({each.feeder_id: len(each.sites) for each in rosters(feeders)}))
    for feeder in rosters(feeders):
        store.put(layout.FeederKeys(feeder.feeder_id).roster, encode(feeder))
    return store


async def following(feeders, config, now_s):
    """A follower of an OpenADR 3 server. Close its `_ven`."""
    replica, store = SimpleNamespace(member=SimpleNamespace(name="a")), listing(feeders)
    return _Follower(replica, replace(config, program_id="7"), store, SimulatedClock(now_s))
