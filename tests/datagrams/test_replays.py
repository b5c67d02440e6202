"""No delayed, repeated or reordered datagram gives a grant, loses a cut, or floods anyone (P7, P8)."""

import random

import pytest

from lowmere.core.control.grant import LIFE_S, NO_SIGNAL
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.datagrams.boots import REQUESTS_PER_TICK
from lowmere.core.protocol.datagrams.owner import OTHER_BOOT_S
from lowmere.core.protocol.datagrams.relay import KEPT_S
from lowmere.core.protocol.datagrams.retries import Path
from lowmere.core.protocol.datagrams.sealing import farm_key, farm_name, with_any_key
from lowmere.core.protocol.live_sum.messages import TickTiming
from lowmere.core.protocol.signal_messages import WHOLE
from tests.datagrams.chain import FEEDER, NAME, OWNER_AHEAD_S, SITE, Chain, Farm


@pytest.fixture
def chain() -> Chain:
    (chain := Chain()).run(0, 30)
    return chain


def signalled(chain: Chain, now_s: float, cut: int = 0) -> bytes:
    chain.carry(now_s, chain.farm.report(now_s))
    chain.signal(now_s, cut)
    return chain.replies()[-1]


def test_a_reply_that_is_replayed_after_a_reboot_gives_no_grant():
    chain, rebooted = Chain(), Farm(b"boot-two")
    reply = signalled(chain, 0)
    rebooted.report(0)  # with the same counter
    assert not rebooted.hear(0, reply) and rebooted.receiver.held == NO_SIGNAL
    assert chain.farm.hear(0, reply) and chain.farm.receiver.held.increment == 1


@pytest.mark.parametrize("up_s, down_s", [(0, 0), (8, 0), (0, 8), (9, 9)])
def test_a_signal_is_never_dated_later_than_it_was_issued(up_s, down_s):
    chain = Chain()
    chain.carry(100 + up_s, chain.farm.report(100))
    chain.signal(101 + up_s)
    assert chain.farm.hear(101 + up_s + down_s, chain.replies()[-1])
    assert chain.farm.receiver.held.issued_s == 101


def test_one_slow_trip_does_not_age_the_signal_that_answers_it(chain):
    chain.carry(38, chain.farm.report(30))
    chain.signal(38)
    chain.farm.hear(38, chain.replies()[-1])
    assert chain.farm.receiver.held.issued_s == 38


def test_a_reply_is_dropped_once_its_request_is_over_two_ticks_old(chain):
    assert not chain.farm.hear(53, signalled(chain, 30))


def test_an_old_owners_late_signal_does_not_displace_the_new_owners_cut(chain):
    old = signalled(chain, 30)
    chain.take_over(31, fence=2)
    chain.farm.hear(31, signalled(chain, 31, cut=WHOLE))
    assert not chain.farm.hear(32, old) and chain.farm.receiver.held.cut == 1


def test_a_lower_fence_counts_again_once_the_grant_has_lapsed_as_after_a_restore(chain):
    chain.take_over(30, fence=0)
    assert max(chain.run(30, 120)) < 20.5 + LIFE_S + 10


def test_a_report_that_is_sent_a_thousand_times_gets_one_reply_at_its_first_address(chain):
    ((_, data),), book = chain.farm.report(30), chain.books["a"]
    taken = [book.take_one(30 + copy / 10, data, f"address {copy}", False) for copy in range(1000)]
    assert taken[1:] == [None] * 999
    chain.owner.take(30 + OWNER_AHEAD_S, "a", [taken[0][1]])
    chain.signal(31)
    assert [to for _, replies in chain.owner.outbox() for to, _ in book.seal_one(replies)] == ["address 0"]


def test_a_retry_has_a_new_nonce_and_is_answered_at_its_own_address(chain):
    book = chain.books["a"]
    for address in "before", "after its router restarted":
        ((_, data),) = chain.farm.report(30)
        chain.owner.take(30 + OWNER_AHEAD_S, "a", [book.take_one(30, data, address, False)[1]])
    chain.signal(31)
    assert [to for _, replies in chain.owner.outbox() for to, _ in book.seal_one(replies)] == [address]


def test_a_relay_takes_six_requests_from_a_farm_in_a_tick_in_any_order(chain):
    sent = [datagram for _ in range(20) for datagram in chain.farm.report(30)]
    random.Random(0).shuffle(sent)
    assert len(chain.carry(30, sent)) == REQUESTS_PER_TICK


def test_replays_from_a_farms_earlier_boots_cost_it_no_signal(chain):
    recorded = [each for boot in range(9) for each in Farm(bytes([boot]) * 8).report(0) * 9]
    for now_s in range(30, 130, 10):
        assert not any(chain.carry(now_s - 0.1, recorded))
        assert not chain.run(now_s, now_s + 10)


def test_replays_from_earlier_boots_do_not_shut_out_a_farm_that_restarts(chain):
    earlier = [chain.farm, *(Farm(bytes([boot]) * 8, relays="a") for boot in range(9))]
    recorded = [(Path("a"), data) for farm in earlier for _, data in farm.report(30)]
    chain.carry(30, recorded)
    chain.farm = Farm(b"boot-two", relays="a")
    chain.owner.greeted(30 + OWNER_AHEAD_S, SITE, b"boot-two")
    for now_s in range(40, 130, 10):
        chain.carry(now_s - 0.1, recorded)
        lapsed = chain.run(now_s, now_s + 10)
    assert not lapsed


def test_a_replay_from_an_earlier_boot_does_not_displace_a_silent_farm_that_has_its_session(chain):
    chain.owner.greeted(30 + OWNER_AHEAD_S, SITE, chain.farm.machine.boot)
    assert not any(chain.carry(99, Farm(b"boot-old").report(0)))
    assert chain.farm.hear(100, signalled(chain, 100))


def test_a_feeders_next_owner_takes_back_names_that_a_revoked_replica_gave_another_feeder(chain):
    (book := chain.books["a"]).register("elsewhere", NAME)
    book.register(FEEDER, NAME)
    ((path, data),) = chain.farm.report(30)
    assert book.take_one(30, data, path, False)[0] == FEEDER


def test_junk_and_names_that_no_register_admits_are_not_taken(chain):
    chance, book = random.Random(0), chain.books["a"]
    junk = [b"\x01" + NAME + chance.randbytes(size) for size in range(60)] + [b"", bytes(2000)]
    other_key = Farm()
    other_key.machine.use_keys({"a": farm_key(b"a", farm_name(b"cluster", SITE, b"a thief's key"))})
    ((_, unregistered),) = other_key.report(30)
    assert not any(book.take_one(30, data, "", False) for data in [*junk, unregistered])
    book.register(FEEDER, with_any_key(NAME))
    assert book.take_one(30, unregistered, "", False)


def test_a_relay_keeps_serving_a_feeder_with_no_owner_and_replays_it_to_the_next(chain):
    chain.owner = None
    chain.carry(30, chain.farm.report(30, b"with a value"))
    chain.carry(40, chain.farm.report(40, b""))
    replayed = [(each.payload, each.age_s) for each in chain.take_over(41, fence=2)]
    assert (b"with a value", 11) in replayed and (b"", 1) in replayed
    chain.signal(42)
    assert chain.farm.hear(42, chain.replies()[-1]) and chain.farm.receiver.held.is_fresh(42)
    assert not chain.take_over(41 + KEPT_S, fence=3)


def test_an_owner_refuses_a_revoked_key_that_a_relay_still_serves(chain):
    chain.owner.register({})
    assert chain.carry(30, chain.farm.report(30)) == [None]
    chain.signal(30)
    assert not chain.replies()


def test_of_two_computers_with_one_farms_keys_only_one_is_heard_and_signalled(chain):
    twin = Farm(b"boot-two")
    for now_s in 30, 40, 50:
        assert not any(chain.carry(now_s, twin.report(now_s)))
        assert not twin.hear(now_s, signalled(chain, now_s))
    assert not any(chain.carry(50 + OTHER_BOOT_S, twin.report(50 + OTHER_BOOT_S)))
    assert SITE in chain.carry(100, twin.report(100))
    chain.owner.greeted(101 + OWNER_AHEAD_S, SITE, chain.farm.machine.boot)
    assert not any(chain.carry(110, twin.report(110)))
    assert chain.farm.hear(110, signalled(chain, 110))


def test_a_farm_takes_nothing_from_a_replica_whose_key_it_has_dropped(chain):
    reply = signalled(chain, 30)
    chain.farm.machine.use_keys({"b": farm_key(b"b", NAME)})
    assert not chain.farm.hear(30, reply)
    assert [path for path, _ in chain.farm.report(40)] == [Path("b")]


def test_a_nonce_earns_three_signals_and_a_farm_renews_it_before_they_run_out(chain):
    chain.carry(30, chain.farm.report(30))
    for now_s in range(31, 36):
        chain.signal(now_s)
    assert len(chain.replies()) == 3
    chain.carry(40, chain.farm.report(40))
    for now_s in range(40, 50, 2):
        chain.signal(now_s)
        assert chain.farm.hear(now_s, chain.replies()[-1]) and chain.farm.receiver.held.issued_s == now_s
        chain.carry(now_s, chain.farm.machine.outbox())


def test_every_replica_that_runs_tells_a_farm_its_lists_number_with_no_owner(chain):
    chain.books["c"].list_number = 7
    chain.farm.machine.ask_for_lists(30)
    for path, data in chain.farm.machine.outbox():
        if path.address != "e":
            chain.farm.hear(30, chain.books[path.address].take_one(30, data, path, False))
    assert chain.farm.machine.list_numbers == {"a": 0, "b": 0, "c": 7, "d": 0}


def test_a_timing_that_is_replayed_does_not_set_a_farms_timer_again_by_its_later_arrival(chain):
    chain.carry(30, chain.farm.report(30))
    for timing in TickTiming(1, 3, 9000, ()), TickTiming(1, 3, 8000, ()):
        chain.owner.send(31 + OWNER_AHEAD_S, [SITE], encode(timing))
        (reply,) = chain.replies()
        assert chain.farm.machine.received(31, reply).messages == (timing,)
        assert not chain.farm.machine.received(34, reply)
