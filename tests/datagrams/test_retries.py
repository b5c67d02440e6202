"""Where a farm sends its reports while replicas fail, UDP is dropped, or nothing answers."""

import itertools

import pytest

from lowmere.core.protocol.datagrams.retries import MOST_SAVED, PROBE_EVERY, Path
from tests.datagrams.chain import OWNER_AHEAD_S, RELAYS, SITE, Chain

PHASES_S = 0.5, 5.0, 9.5  # of a signal after the report: by a sum, and by meters


def settled(phase_s: float = 0.5, *, drops_udp: bool = False) -> Chain:
    chain = Chain()
    chain.drops_udp = drops_udp
    chain.run(0, 60, phase_s)
    chain.sent.clear()
    return chain


@pytest.mark.parametrize("phase_s", [*PHASES_S, None])
def test_a_sound_farm_sends_one_datagram_a_tick_to_the_replica_of_its_connection(phase_s):
    (chain := settled(phase_s)).run(60, 160, phase_s)
    assert chain.sent == [(now_s, Path("a")) for now_s in range(60, 160, 10)]


def test_the_retries_of_an_unanswered_farm_match_their_schedule():
    (chain := settled()).paused = set(RELAYS)
    chain.run(60, 100)
    sent = [(at_s, path.address.upper() if path.is_tls else path.address) for at_s, path in chain.sent]
    by_time = {at_s: "".join(to for _, to in each) for at_s, each in itertools.groupby(sent, lambda s: s[0])}
    assert list(by_time) == [60, 62.5, 65, 67.5, 70, 72.5, 74.5, 80, 90]
    assert [len(each) for each in by_time.values()] == [1, 3, 2, 2, 4, 2, 2, 1, 1]
    assert by_time[62.5][0] == "A" and set(by_time[62.5][1:] + by_time[65]) == set("bcde")


@pytest.mark.parametrize("phase_s", PHASES_S)
@pytest.mark.parametrize("other", "bcde")
def test_no_grant_lapses_when_the_farms_replica_and_another_stop_with_the_owner(other, phase_s):
    for stop_s in 60 + phase_s + 0.5, 60 + phase_s + 9.5:
        chain = settled(phase_s)
        lapsed = chain.run(60, stop_s, phase_s)
        chain.paused, chain.owner = {"a", other}, None
        lapsed += chain.run(stop_s, stop_s + 8, phase_s)
        chain.take_over(stop_s + 8, fence=2)
        assert not lapsed + chain.run(stop_s + 8, 200, phase_s)


@pytest.mark.parametrize("phase_s", PHASES_S)
def test_no_grant_lapses_when_udp_is_dropped_and_the_farm_returns_to_it_afterwards(phase_s):
    (chain := settled(phase_s)).drops_udp = True
    assert not chain.run(60, 660, phase_s)
    assert sum(not path.is_tls for at_s, path in chain.sent if at_s >= 120) <= 54 / PROBE_EVERY
    chain.drops_udp = False
    assert not chain.run(660, 800, phase_s)
    assert [path for _, path in chain.sent[-6:]] == [Path("a")] * 6


def test_a_farm_returns_to_the_replica_of_its_connection_though_another_answers():
    (chain := settled()).paused = {"a"}
    chain.run(60, 120)
    chain.paused = set()
    chain.run(120, 240)
    assert [path for _, path in chain.sent[-5:]] == [Path("a")] * 5


def test_a_farm_whose_relay_is_known_to_be_lost_gets_that_ticks_signal_at_its_first_retry():
    chain = settled()
    chain.paused.add("a")
    chain.owner.lose("a")
    assert chain.owner.can_signal(60.5 + OWNER_AHEAD_S, [SITE]) == [True]
    assert chain.owner.can_signal(80 + OWNER_AHEAD_S, [SITE]) == [False]
    chain.run(60, 63)
    assert chain.farm.receiver.held.issued_s == 60.5


def test_a_lost_signal_is_sent_again_at_the_first_retry():
    chain = settled()
    chain.carry(60, chain.farm.report(60))
    chain.signal(60.5)
    chain.replies()
    chain.run(61, 63)
    assert chain.farm.receiver.held.issued_s == 60.5


def test_retries_can_not_multiply_an_overload_but_a_keeper_always_makes_them():
    def extra_datagrams(is_keeper: bool) -> int:
        chain = settled()
        for now_s in range(60, 1060, 20):  # Every second report is answered.
            if is_keeper:
                chain.farm.machine.retries.keeps(now_s)
            chain.paused = set(RELAYS)
            chain.run(now_s, now_s + 10)
            chain.paused = set()
            chain.run(now_s + 10, now_s + 20)
        return len(chain.sent) - 100

    assert extra_datagrams(is_keeper=False) <= MOST_SAVED + 50 < 300 < extra_datagrams(is_keeper=True)


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_farm_is_silent_within_twelve_seconds_but_not_for_one_lost_report(is_cut):
    chain = settled(5.0)
    chain.farm.report(60)  # is lost
    chain.paused = set(RELAYS) if is_cut else set()
    for now_s in 60.25, 61.25, 62.25:
        chain.owner.look(now_s + OWNER_AHEAD_S)
        chain.run(now_s + 0.25, now_s + 1.25, None)
        chain.farm.machine.retry(now_s + 0.9)
        chain.carry(now_s + 0.9, chain.farm.machine.outbox())
    assert chain.owner.silent == ({SITE} if is_cut else set())


@pytest.mark.parametrize("phase_s", PHASES_S)
def test_a_farm_whose_router_drops_only_outgoing_udp_reports_over_its_connection_in_that_tick(phase_s):
    (chain := settled(phase_s)).drops_udp = True
    chain.run(60, 61, phase_s)
    chain.owner.look(61 + OWNER_AHEAD_S)  # Its answer comes by the last report's route.
    chain.run(61, 63, phase_s)
    assert Path("a", is_tls=True) in [path for _, path in chain.sent]
    assert not chain.run(63, 120, phase_s)


def test_retries_that_mend_lost_signals_leave_the_budget_for_a_failure():
    chain = settled()
    for now_s in range(60, 660, 20):
        chain.carry(now_s, chain.farm.report(now_s))
        chain.signal(now_s + 0.5)
        chain.replies()  # which are lost
        assert not chain.run(now_s + 1, now_s + 20)
    assert chain.farm.machine.retries._saved > MOST_SAVED - 3
