"""The hourly sum through several relays: no share counts twice, and none changes after the challenge."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.messages import MaskedShare, MaskTotal, Query
from lowmere.core.protocol.records import Attempted, Summed, Verified
from lowmere.core.protocol.relay.machine import RelayMachine
from lowmere.core.protocol.relay.messages import FromRelay, ToRelay
from tests.protocol.world import World, of_type

ONE, LIAR = "farm-03", "farm-06"  # on one relay


class RelayedWorld(World):
    """Its farms use three relays. Every message to or from one is sent again with each later one."""

    def take_over(self):
        self.relays = {name: RelayMachine() for name in "abc"}
        self.paused, self.to_relays, self.from_relays = set(), [], []
        self.routes = {site_id: "abc"[place % 3] for place, site_id in enumerate(self.sites)}
        self.network = self.through_relays
        super().take_over()
        for site_id, relay in self.routes.items():
            self.owner.joined(self.now, self.identities[site_id].card, relay)

    def through_relays(self, site_id, message):
        if not isinstance(message, MaskedShare):
            return [message]
        for relay in self.routes[site_id]:
            self.relays[relay].from_farm(site_id, message)
        self.pass_on()
        return []

    def deliver(self):
        self.pass_on()
        super().deliver()

    def pass_on(self):
        self.to_relays += (new := self.owner.relay_outbox())
        for name, message in new + self.to_relays:
            self.relays[name].from_owner(decode(encode(message), ToRelay))
        running = sorted(self.relays.keys() - self.paused)
        self.from_relays += [(name, each) for name in running for each in self.relays[name].outbox()]
        for name, message in reversed(self.from_relays):
            self.owner.from_relay(self.now, name, decode(encode(message), FromRelay))

    def kill(self, relay):
        self.paused.add(relay)
        self.owner.relay_lost(self.now, relay)
        for site_id in [site_id for site_id, route in self.routes.items() if route == relay]:
            self.routes[site_id] = "c"
            self.owner.joined(self.now, self.identities[site_id].card, "c")


def with_a_liar(world):
    world.farms[LIAR].round.levels_hook = lambda levels, *_: levels + 10**6
    return world


def test_a_share_that_goes_through_every_relay_counts_once():
    world = RelayedWorld()
    world.routes[ONE] = "abc"
    evidence = world.play(1)
    assert evidence.checked == tuple(world.sites) and evidence.verdict == World().play(1).verdict


def test_the_owner_is_sent_no_masked_words():
    world = RelayedWorld()
    world.play(1)
    (draw,) = of_type(world.said[ONE], MaskedShare)
    assert draw.seeds in encode(world.from_relays) and draw.masked[:16] not in encode(world.from_relays)


@pytest.mark.parametrize("route", "ab")
def test_a_share_that_is_sent_after_the_challenge_moves_no_sum(route):
    """The liar is left out, so its relay adds the others' shares a second time."""
    world = with_a_liar(RelayedWorld())
    world.run(1, until=Summed)
    world.deliver()
    (draw,) = of_type(world.said[ONE], MaskedShare)
    world.routes[ONE] = route
    world.through_relays(ONE, replace(draw, masked=(np.frombuffer(draw.masked, "<u4") + 1).tobytes()))
    evidence = world.play()
    assert list(evidence.named) == [LIAR] and evidence.verdict == with_a_liar(World()).play(1).verdict


@pytest.mark.parametrize(("after", "attempts"), [(Attempted, 1), (Summed, 2), (Verified, 2)])
def test_a_relay_that_dies_costs_at_most_an_attempt(after, attempts):
    world = with_a_liar(RelayedWorld())
    world.run(1, until=after)
    if after is Attempted:
        world.deliver()
    world.kill("a")
    evidence = world.play()
    assert evidence.version and evidence.attempts == attempts
    assert set(world.sites) - set(evidence.checked) == set(evidence.named) == {LIAR}


def test_a_relay_that_hangs_is_left_out_of_the_next_attempt():
    world = RelayedWorld()
    world.run(1, until=Summed)
    world.paused.add("a")
    evidence = world.play()
    assert evidence.checked == tuple(each for each, route in world.routes.items() if route != "a")
    assert evidence.attempts == 2 and not evidence.named


def test_a_keeper_is_sent_whole_cards_again_only_on_a_new_connection():
    world = World()
    keeper = world.run(1, until=Attempted).keepers[0][0]
    world.play()
    world.farms[keeper] = world.boot(keeper)
    world.owner.joined(world.now, world.identities[keeper].card)
    world.play(2), world.play(3)
    whole = [
        sum(bool(card.signature) for card in query.cards) for query in of_type(world.heard[keeper], Query)
    ]
    assert whole == [0, 12, 0] and len(of_type(world.said[keeper], MaskTotal)) == 3
