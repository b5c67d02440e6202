"""A new owner goes on with the live sum from one stored record, and a tick needs no session."""

import math
from collections import defaultdict
from itertools import permutations

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.live_sum import epoch as epoch_module
from lowmere.core.protocol.live_sum.deals import RENEW_TICKS
from lowmere.core.protocol.live_sum.messages import (
    PIECE_BYTES,
    SHARES_PER_REPORT,
    DealPads,
    EntryAnswer,
    EntryPiece,
    PadStock,
    StockQuery,
    TickReport,
    TickTiming,
)
from lowmere.core.protocol.live_sum.takeover import AskedTicks
from lowmere.core.protocol.relay.messages import Resume
from lowmere.core.protocol.relay.ticks import AskedTick
from lowmere.core.protocol.signal import LIFE_S
from lowmere.core.secagg.live.shares import EPOCH_TICKS, SLOT_BYTES
from lowmere.core.secagg.live.values import NOT_COUNTED, TICK_S, Ranges
from tests.secagg.live_rig import HIGH_KW, LOW_KW, RELAYS, Feeder
from tests.secagg.test_live_hostile import only
from tests.secagg.test_live_sum import assert_exact, longest_gap_s


def running(count: int = 24, seed: int = 0, ticks: float = 3.5) -> Feeder:
    """Farms on three relays, whose ticks need no session."""
    feeder = Feeder(count, seed)
    feeder.new_owner()
    feeder.datagram_delays_s = lambda farm, message: [0.0]
    for farm in feeder.farms:
        farm.relay = RELAYS[farm.place % 3]
        feeder.connect(farm)
    feeder.log = []
    feeder.run(ticks)
    return feeder


def take_over(feeder: Feeder, after_s: float, **options) -> None:
    feeder.lose_owner()
    feeder.run(after_s / TICK_S)
    feeder.new_owner(**options)


def logged(feeder: Feeder, kind: type) -> list:
    return [message for _, message in feeder.log if isinstance(message, kind)]


def assert_one_entry_a_tick(feeder: Feeder) -> None:
    entries = defaultdict(set)
    for piece in logged(feeder, EntryPiece):
        entries[piece.tick, piece.index].add((piece.epoch, piece.data))
    assert max(map(len, entries.values())) == 1


@pytest.mark.parametrize("after_s", [0.5, 7, 13])
@pytest.mark.parametrize("lost_at", [0.0, 0.025, 0.3, 0.9])
def test_a_takeover_deals_nothing_needs_no_session_and_outlasts_no_grant(lost_at, after_s):
    feeder = running(ticks=4 + lost_at)
    stocks = len(logged(feeder, PadStock))
    take_over(feeder, after_s)
    readings = feeder.run(5)
    assert (feeder.deals, len(logged(feeder, PadStock)), feeder.refusals) == (0, stocks, [])
    assert not np.any([each.age for each in readings])
    assert longest_gap_s(feeder) < min(TICK_S + after_s + 1.5 + TICK_S * (lost_at == 0.025), LIFE_S)
    assert_exact(feeder)
    assert_one_entry_a_tick(feeder)


@pytest.mark.parametrize("seed", range(4))
def test_sums_are_exact_under_takeovers_and_lost_repeated_late_and_reordered_datagrams(seed, monkeypatch):
    monkeypatch.setattr(epoch_module, "PIECE_BYTES", 16)  # so that an entry has three pieces
    feeder = running(seed=seed)
    rng = feeder.rng
    feeder.datagram_delays_s = lambda farm, message: [
        *[rng.uniform(0, 0.2)] * (rng.random() > 0.05),
        *[rng.uniform(0, 40)] * (rng.random() < 0.05),
    ]
    for _ in range(40):
        feeder.run(rng.uniform(0, 20))
        take_over(feeder, rng.uniform(0, 8), clock_ahead_s=rng.uniform(-120, 120))
        for farm in feeder.farms:
            feeder.after(rng.uniform(0, 30), lambda farm=farm: farm.line or feeder.connect(farm))
        feeder.run(3)
    assert_exact(feeder)
    assert_one_entry_a_tick(feeder)
    assert len(feeder.readings) > 0.9 * (feeder.now_s - feeder.read_s[0]) / TICK_S
    assert np.mean([each.absent.mean() for each in feeder.readings]) < 0.02
    assert len({deal.terms.epoch for deal in logged(feeder, DealPads)}) <= 3  # 2 are needed for so many ticks


@pytest.mark.parametrize("sessions_end", [False, True])
def test_a_lost_relay_costs_no_deal_though_it_had_a_whole_group_of_keepers(sessions_end):
    feeder = running(ticks=3.95)
    moved = feeder.keepers()[0]
    for farm in moved:
        farm.relay = "lost"
        feeder.connect(farm)
    for farm in moved:
        farm.is_silent = True
        feeder.after(4.5, lambda farm=farm: setattr(farm, "is_silent", False))
        if sessions_end:
            feeder.disconnect(farm)
    feeder.lose_relay("lost")
    assert (len(feeder.run(30)), feeder.deals) == (30, 1)
    assert_exact(feeder)


@pytest.mark.parametrize("ahead", [1, 2, 256])
def test_a_report_for_a_later_tick_is_dropped_though_its_tag_is_good(ahead):
    feeder = running()
    hostile = feeder.others()[0]
    (stock,) = hostile.machine.stocks.values()
    hostile.tamper = only(
        TickReport, lambda r: replace(r, tick=r.tick + ahead, shares=(stock.share(r.tick + ahead, 0),))
    )
    assert [each.age[hostile.place] for each in feeder.run(3)] == [1, 2, 3]
    take_over(feeder, 1)
    readings = feeder.run(3)
    assert len(readings) == 3 and not any(np.delete(each.age, hostile.place).any() for each in readings)
    assert feeder.refusals == []
    assert all(LOW_KW <= feeder.error_kw(each, without=hostile) <= HIGH_KW for each in readings)


@pytest.mark.parametrize("replays", [False, True])
@pytest.mark.parametrize("clock_ahead_s", [-100, 100])
def test_a_new_owner_takes_the_farms_tick_whatever_its_clock_says(clock_ahead_s, replays):
    feeder = running()
    take_over(feeder, 2, clock_ahead_s=clock_ahead_s, replays=replays)
    feeder.run(5)
    assert set(np.diff([each.tick for each in feeder.readings])) == {1}
    assert (len(feeder.readings), feeder.deals) == (9, 0)
    assert_exact(feeder)


def test_a_sum_is_marked_untimed_until_most_farms_go_by_the_new_owners_timing():
    feeder = running(ticks=3.9)
    deaf = feeder.others()[0]
    feeder.datagram_delays_s = lambda farm, told: [] if farm is deaf and type(told) is TickTiming else [0.0]
    take_over(feeder, 5)
    assert [each.is_timed for each in feeder.run(3)] == [False, True, True, True]
    assert all(each.is_timed for each in feeder.readings[:4])


def test_a_farm_that_is_many_ticks_out_is_told_the_timing_and_counts_from_then_on():
    feeder = running()
    farm = feeder.others()[0]
    farm.machine._next_tick -= 10
    assert [each.age[farm.place] for each in feeder.run(3)] == [0, 0, 0]


@pytest.mark.parametrize("change", ["cluster", "roster", "quantity"])
def test_a_record_of_other_replicas_another_roster_or_another_quantity_is_not_used(change):
    feeder = running()
    (stolen,), plan = feeder.record.epochs, feeder.plan
    if change == "cluster":
        feeder.cluster = b"after a revocation or a recovery"
    elif change == "roster":
        feeder.plan = plan._replace(site_ids=(*plan.site_ids[:-1], "another"))
    else:
        feeder.plan = plan._replace(ranges=Ranges.of_batteries([50] * 24))
    take_over(feeder, 1)
    for farm in feeder.farms:
        feeder.connect(farm)
    assert feeder.run(1)
    assert [epoch.is_inherited for epoch in feeder.epochs] == [False]
    assert feeder.epochs[0].tagger.key == feeder.record.epochs[0].key != stolen.key


@pytest.mark.parametrize(
    ("relays", "restarted"),
    [(RELAYS, ""), (RELAYS[1:], ""), (RELAYS[:1], ""), (RELAYS, "a"), (RELAYS, "abc")],
)
def test_a_new_owner_does_not_ask_about_a_tick_whose_entry_the_last_one_sent(relays, restarted):
    feeder = running(ticks=3.9)
    feeder.datagram_delays_s = lambda farm, message: [] if type(message) is EntryAnswer else [0.0]
    feeder.run(0.2)
    feeder.datagram_delays_s = lambda farm, message: [0.0]
    asked = logged(feeder, EntryPiece)[-1].tick
    del feeder.last_relayed[feeder.others()[0].site_id]
    feeder.asked.update({relay: AskedTick() for relay in restarted})
    feeder.link_delays_s = lambda relay: [2.0] * (len(relays) > 1)  # A lone relay never answers.
    take_over(feeder, 0.5, relays=relays)
    if len(relays) > 1 and restarted != "abc":
        assert [each.tick for each in feeder.run(2.4)] == [asked + 1, asked + 2]
    else:  # With no majority's word it deals afresh, for ticks that the last owner had no pads for.
        last = feeder.record.epochs[-1].terms.first_tick + EPOCH_TICKS - 1
        for farm in feeder.farms:
            feeder.connect(farm)
        assert [each.tick for each in feeder.run(2.4)][:2] == [last + 2, last + 3]
    assert_one_entry_a_tick(feeder)


def test_an_owner_that_is_cut_off_with_its_own_relay_in_mid_tick_gives_no_second_sum_of_that_tick():
    feeder = running(ticks=3.9)
    feeder.link_delays_s = lambda relay: [0.0] * (relay == "a")
    feeder.datagram_delays_s = lambda farm, told: [0.0] * (farm.relay == "a" or type(told) is TickReport)
    feeder.run(0.3)
    feeder.link_delays_s, feeder.datagram_delays_s = lambda relay: [0.0], lambda farm, told: [0.0]
    del feeder.last_relayed[next(farm.site_id for farm in feeder.others() if farm.relay != "a")]
    take_over(feeder, 2, relays=RELAYS[1:])
    feeder.run(1)
    assert_one_entry_a_tick(feeder)


def test_an_owner_that_never_reached_most_relays_and_its_successor_give_no_two_sums_of_one_tick():
    feeder = running(ticks=3.5)
    feeder.new_owner(relays=RELAYS[:1])
    for farm in feeder.farms:
        feeder.connect(farm)
    feeder.run(2.7)
    assert feeder.read_s[-1] > feeder.now_s - TICK_S / 2
    del feeder.last_relayed[next(farm.site_id for farm in feeder.others() if farm.relay != "a")]
    take_over(feeder, 2, relays=RELAYS[1:])
    assert feeder.run(2)
    assert_one_entry_a_tick(feeder)


def test_an_owner_that_hears_only_farms_which_are_ticks_behind_its_predecessor_sums_none_of_its_ticks():
    feeder = running(48)
    feeder.link_delays_s = lambda relay: [0.0] * (relay != "c")
    feeder.datagram_delays_s = lambda farm, told: [0.0] * (farm.relay != "c" or type(told) is TickReport)
    for _ in range(3):  # Each is an early tick, of which the farms of one relay hear nothing.
        feeder.owner._begin_early_tick(feeder.now_s)
        feeder._flush()
        feeder.run(0.15)
    feeder.link_delays_s, feeder.datagram_delays_s = lambda relay: [0.0], lambda farm, told: [0.0]
    take_over(feeder, 0.2, relays=["c"])
    feeder.run(0.1)
    for farm in feeder.farms:
        feeder.connect(farm)
    assert feeder.run(4)
    assert_one_entry_a_tick(feeder)


def test_a_new_owner_takes_no_clock_from_old_reports_that_a_relay_replays_first():
    feeder = running(ticks=15.5)
    take_over(feeder, 6.5, replays=False)
    last_s, fresh = feeder.read_s[-1], dict(feeder.last_relayed)
    feeder.run(0.1)
    for shift_s, ticks in (8.0, 15), (0.0, 0):  # An early tick has moved the farms' timers since.
        for site_id, (report, at_s) in fresh.items():
            old = replace(report, tick=report.tick - ticks, shares=()) if ticks else report
            feeder.owner.received(feeder.now_s, site_id, old, feeder.now_s - at_s + ticks * TICK_S - shift_s)
            feeder._flush()
    feeder.run(3)
    assert np.diff([last_s, *(at_s for at_s in feeder.read_s if at_s > last_s)]).max() < TICK_S + 3


def test_an_owner_that_deals_afresh_by_a_slow_clock_numbers_its_ticks_after_the_last_owners():
    feeder = running()
    last, feeder.cluster = feeder.readings[-1].tick, b"other"
    take_over(feeder, 1, clock_ahead_s=-100)
    for farm in feeder.farms:
        feeder.connect(farm)
    assert feeder.run(1)[0].tick > last
    assert_exact(feeder)


def test_an_owner_with_no_lease_asks_the_keepers_nothing():
    feeder = running()
    feeder.has_lease, feeder.log = False, []
    assert not feeder.run(2) and not logged(feeder, EntryPiece)
    feeder.has_lease = True
    assert len(feeder.run(0.1)) == 1


def test_no_entry_is_sent_before_its_epochs_record_is_stored(monkeypatch):
    monkeypatch.setattr("tests.secagg.live_rig.STORE_S", 14.0)
    feeder = running(ticks=1.3)
    assert not logged(feeder, EntryPiece)
    assert len(feeder.run(0.2)) == 1


def test_an_inherited_epoch_takes_no_stock_and_another_is_dealt_beside_it_for_a_farm_that_restarts():
    feeder = running()
    take_over(feeder, 1)
    for farm in feeder.farms:
        feeder.connect(farm)
    feeder.run(2)
    (inherited,), farm, feeder.log = feeder.epochs, feeder.others()[0], []
    feeder.send(farm, farm.hear(DealPads(inherited.terms, inherited.plan.range_at(farm.place))))
    feeder.run(0.3)
    assert not logged(feeder, StockQuery)
    feeder.reboot(farm, 1.0)
    assert not any(each.absent.any() for each in feeder.run(5))
    assert feeder.deals == 1 and [epoch.is_inherited for epoch in feeder.epochs] == [False]
    assert longest_gap_s(feeder) < 1.1 * TICK_S
    assert_exact(feeder)


def test_a_new_owner_whose_farms_have_all_restarted_deals_at_once():
    feeder = running()
    feeder.last_relayed.clear()
    take_over(feeder, 0)
    for farm in feeder.farms:
        feeder.reboot(farm, 0.1)
    assert not feeder.run(0.2)[0].absent.any()


@pytest.mark.parametrize("redial_ticks", [12, 30])
def test_epochs_change_with_no_farm_dropped_while_farms_take_minutes_to_redial(redial_ticks):
    feeder = running(ticks=EPOCH_TICKS - RENEW_TICKS - 1.5)
    (first,) = feeder.epochs
    take_over(feeder, 1)
    for farm in feeder.farms:
        feeder.after(farm.place / 23 * redial_ticks * TICK_S, lambda farm=farm: feeder.connect(farm))
    readings = feeder.run(RENEW_TICKS + 10)
    assert len(readings) == RENEW_TICKS + 10 and not np.any([each.age for each in readings])
    assert feeder.epochs[0].terms != first.terms
    assert max(len(report.shares) for report in logged(feeder, TickReport)) == SHARES_PER_REPORT
    assert_exact(feeder)


def test_a_renewal_drops_no_farm_that_is_being_carried():
    feeder = running(ticks=EPOCH_TICKS - RENEW_TICKS - 4.5)
    (first,), farm = feeder.epochs, feeder.others()[0]
    farm.is_silent = True
    feeder.after(15 * TICK_S, lambda: feeder.connect(farm))
    assert NOT_COUNTED not in [each.age[farm.place] for each in feeder.run(25)]
    assert feeder.epochs[0] is not first


def test_a_takeover_between_two_epochs_goes_on_with_the_newer():
    feeder = running()
    feeder.follow(feeder.plan._replace(ranges=Ranges.of_draws([LOW_KW - 127] * 24, [HIGH_KW] * 24)))
    feeder.next_kw = lambda: np.zeros(24)
    feeder.run(0.2)
    take_over(feeder, 1)
    assert len(feeder.run(4)) == 4
    assert (feeder.deals, [epoch.plan for epoch in feeder.epochs]) == (0, [feeder.plan])


def test_a_takeover_drops_no_farm_that_was_being_carried():
    feeder = running()
    (farm := feeder.others()[0]).is_silent = True
    feeder.run(5)
    take_over(feeder, 1)
    assert [each.age[farm.place] for each in feeder.run(14)] == [*range(6, 19), NOT_COUNTED]
    assert_exact(feeder)


def test_a_report_under_a_farms_earlier_stock_does_not_displace_one_under_its_newer():
    feeder = running()
    farm = feeder.others()[0]
    (old,) = farm.machine.stocks.values()
    feeder.reboot(farm, 1.0)
    feeder.run(1)
    for _ in range(3):
        tick = feeder.tick + 1
        feeder.after(
            5.1, lambda tick=tick: feeder.send(farm, TickReport(tick, feeder.fence, (old.share(tick, 0),)))
        )
        assert feeder.error_kw(feeder.run(1)[0]) == 0


def test_an_entry_comes_in_pieces_that_fit_a_datagram_and_is_repeated_each_second_to_silent_keepers():
    feeder = running(1100, ticks=1.5)
    feeder.log, lost = [], {keeper.site_id: 3 for keeper in feeder.keepers()[0][:2]}

    def delays_s(farm, message):
        if type(message) is EntryPiece and message.index == 1 and lost.get(farm.site_id):
            lost[farm.site_id] -= 1
            return []
        return [0.0]

    feeder.datagram_delays_s = delays_s
    (reading,) = feeder.run(1)
    assert math.floor(feeder.read_s[-1] - reading.taken_s) == 3 and feeder.error_kw(reading) == 0
    pieces = logged(feeder, EntryPiece)
    assert len(pieces) == 2 * (9 + 3 * 2) and max(len(encode(each)) for each in pieces) < PIECE_BYTES + 30


def test_replicas_see_nothing_in_reports_that_stocks_had_not_shown_them_but_a_value_under_a_pad():
    feeder = running(12, ticks=0)
    feeder.next_kw = lambda: np.full(12, 30.0)
    feeder.run(300)
    stocks = {site_id: each.pads.masked for site_id, each in feeder.log if isinstance(each, PadStock)}
    first_tick, seen = feeder.epochs[0].terms.first_tick, defaultdict(list)
    for site_id, report in feeder.log:
        for share in report.shares if isinstance(report, TickReport) else ():
            assert share.words == stocks[site_id][(report.tick - first_tick) * SLOT_BYTES :][:SLOT_BYTES]
            seen[site_id].append((share.cipher, *np.frombuffer(share.words, "<u4")))
    ciphers, *words = np.concatenate(list(seen.values())).T
    for bit, shares in enumerate(words):  # Every level is the same, so a cipher's bit is its pad's.
        for clue in shares, shares & 1:
            assert abs(np.corrcoef(ciphers >> bit & 1, clue)[0, 1]) < 5 / np.sqrt(len(ciphers))
    stored = encode(feeder.record)
    assert not any(masked[:SLOT_BYTES] in stored for masked in stocks.values())


class Reservations:
    """Three relays, and a store that takes only the last owner's writes."""

    def __init__(self) -> None:
        self.relays, self.owners, self.writes = {name: AskedTick() for name in RELAYS}, [], 0

    def take_over(self, names: str) -> AskedTicks:
        self.owners.append(owner := AskedTicks(majority=2, stored=0, fence=len(self.owners) + 1))
        self.link(owner, names)
        return owner

    def link(self, owner: AskedTicks, names: str) -> None:
        for name in names:
            owner.relay_linked(name)
        self._exchange(owner)

    def restart(self, name: str) -> None:
        self.relays[name] = AskedTick()
        for owner in self.owners:
            owner.relay_lost(name)

    def reserves(self, owner: AskedTicks, tick: int) -> bool:
        owner.reserve(tick)
        self._exchange(owner)
        if owner is self.owners[-1] and owner.is_in_doubt:
            owner.settled, self.writes = owner.events, self.writes + 1
        if is_reserved := tick > owner.last and owner.reserve(tick):
            owner.last = tick
        return is_reserved

    def _exchange(self, owner: AskedTicks) -> None:
        for relay, question in owner.outbox():
            owner.answered(relay, self.relays[relay].from_owner(question))


@pytest.mark.parametrize("was_summed", [True, False], ids=["", "the last tick had too few reports"])
@pytest.mark.parametrize("restarted", RELAYS)
def test_a_relay_that_restarts_between_two_owners_questions_reserves_the_tick_for_only_one(
    restarted, was_summed
):
    """In every order of the takeover, each owner's question, the restart, and the links to the new relay."""
    winners = set()
    for steps in permutations(["takeover", "old asks", "new asks", "restart", "old links", "new links"]):
        if steps.index("takeover") > min(steps.index("new asks"), steps.index("new links")):
            continue
        scene, won = Reservations(), set()
        owners = {"old": scene.take_over("abc")}
        assert all(scene.reserves(owners["old"], tick) for tick in (6, 7))
        owners["old"].last -= not was_summed
        owners["old"].relay_lost("c")
        for step in steps:
            match step.split():
                case ["takeover"]:
                    owners["new"] = scene.take_over("bc")
                case ["restart"]:
                    scene.restart(restarted)
                case [name, "links"]:
                    scene.link(owners[name], restarted)
                case [name, "asks"] if name == "old" or owners[name].is_known:
                    won |= {name} if scene.reserves(owners[name], 8) else set()
        assert len(won) < 2, steps
        winners |= won
    assert winners == {"old", "new"}


@pytest.mark.parametrize("is_restored", [False, True], ids=["a relay restarts", "a restore lowers the fence"])
def test_an_owner_settles_its_doubt_of_a_relay_with_one_write(is_restored):
    scene = Reservations()
    owner = scene.take_over("abc")
    assert all(scene.reserves(owner, tick) for tick in (1, 2, 3)) and scene.writes == 1
    if is_restored:
        scene.relays["b"].from_owner(Resume(fence=1000))
    else:
        scene.restart("b")
        scene.link(owner, "b")
    assert all(scene.reserves(owner, tick) for tick in (4, 5, 6)) and scene.writes == 2


def running_alone(ticks: float) -> Feeder:
    feeder = Feeder(24, 0)
    feeder.new_owner(relays=RELAYS[:1], majority=1)
    feeder.datagram_delays_s = lambda farm, message: [0.0]
    for farm in feeder.farms:
        farm.relay = RELAYS[0]
        feeder.connect(farm)
    feeder.run(ticks)
    feeder.log = []
    return feeder


def restart_alone(feeder: Feeder, after_s: float, has_relay_restarted: bool = True, replays=False) -> None:
    if has_relay_restarted:
        feeder.asked[RELAYS[0]] = AskedTick()
    take_over(feeder, after_s, replays=replays, relays=RELAYS[:1], majority=1)
    for farm in feeder.farms:
        feeder.connect(farm)


@pytest.mark.parametrize("has_relay_restarted", [False, True])
def test_a_lone_replicas_new_owner_needs_no_deal(has_relay_restarted):
    restart_alone(feeder := running_alone(3.5), 7, has_relay_restarted)
    assert feeder.run(2) and not logged(feeder, PadStock)
    assert longest_gap_s(feeder) < LIFE_S
    assert_exact(feeder)


@pytest.mark.parametrize("is_disk_old", [False, True])
def test_a_lone_replica_that_restarts_within_a_tick_does_not_ask_about_it_again(is_disk_old):
    feeder = running_alone(3.5)
    old = feeder.record
    feeder.run(3.6)
    asked = {piece.tick for piece in logged(feeder, EntryPiece)}
    feeder.log, feeder.record = [], old if is_disk_old else feeder.record
    restart_alone(feeder, 0.5, replays=True)
    assert feeder.run(2) and not logged(feeder, PadStock)
    assert min(piece.tick for piece in logged(feeder, EntryPiece)) > max(asked)


def test_a_lone_replica_asks_about_no_tick_that_its_store_has_not_reserved(monkeypatch):
    feeder = running_alone(3.5)
    monkeypatch.setattr(feeder, "_store", lambda *_: None)
    feeder.run(4)
    assert max(piece.tick for piece in logged(feeder, EntryPiece)) == feeder.record.reserved


def test_a_lone_replica_deals_afresh_after_an_owner_that_stored_no_ticks(monkeypatch):
    with monkeypatch.context() as last_release:
        last_release.setattr("lowmere.core.protocol.live_sum.owner.LONE", b"")
        feeder = running_alone(3.5)
    restart_alone(feeder, 7)
    assert feeder.run(2) and logged(feeder, PadStock)
