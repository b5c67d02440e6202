"""One hostile farm or keeper can't stop the live sum or move it far, and farms refuse an owner too much."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.protocol.live_sum.messages import StockQuery, StockSketch
from lowmere.core.protocol.live_sum.polled.messages import Deal, Poll, Report, Stock, TickAnswer, TickEntry
from lowmere.core.secagg.field import WORD, P
from lowmere.core.secagg.keeper import UNREADABLE
from lowmere.core.secagg.live.aggregator import Aggregator, Batch, Offer, opened
from lowmere.core.secagg.live.client import Pads
from lowmere.core.secagg.live.keeper import Keeper
from lowmere.core.secagg.live.shares import EPOCH_TICKS, STOCKS_PER_FARM, Entry, Range, Seat, Terms
from lowmere.core.secagg.live.values import NOT_COUNTED, TOP_LEVEL, Quantity, Ranges
from lowmere.core.secagg.masks import SEED_BYTES, Refusal
from tests.secagg.live_rig import HIGH_KW, LOW_KW, Farm, Feeder


def with_a_hostile_keeper(count: int = 12, seed: int = 0) -> tuple[Feeder, Farm]:
    """The first keeper of the first group, before it has heard anything."""
    feeder = Feeder(count, seed)
    return feeder, feeder.keepers()[0][0]


def only(kind, change):
    return lambda reply: change(reply) if isinstance(reply, kind) else reply


def without_seeds(stock: Stock, *places: int) -> Stock:
    seeds = bytearray(stock.pads.seeds)
    for place in places:
        seeds[place * SEED_BYTES : (place + 1) * SEED_BYTES] = bytes(SEED_BYTES)
    return replace(stock, pads=replace(stock.pads, seeds=bytes(seeds)))


def assert_moved_only_within_its_range(feeder: Feeder, hostile: Farm) -> None:
    for reading in feeder.readings:
        low_kw, high_kw = (0, 0) if reading.age[hostile.place] == NOT_COUNTED else (LOW_KW, HIGH_KW)
        assert low_kw <= feeder.error_kw(reading, without=hostile) <= high_kw
        assert not np.delete(reading.age, hostile.place).any()


KEEPERS_LIES = {
    "false answers": only(TickAnswer, lambda answer: replace(answer, total=(answer.total + 12345) % P)),
    "false sketches": only(StockSketch, lambda sketch: replace(sketch, words=sketch.words[::-1])),
    "false seeds": only(StockSketch, lambda sketch: replace(sketch, passed_on=sketch.passed_on[::-1])),
    "short sketches": only(StockSketch, lambda sketch: replace(sketch, words=sketch.words[4:])),
    "other batches": only(StockSketch, lambda sketch: replace(sketch, first=sketch.first + 1)),
    "other ticks": only(TickAnswer | Report, lambda reply: replace(reply, tick=reply.tick + 1)),
    "short stocks": only(Stock, lambda stock: replace(stock, pads=replace(stock.pads, masked=b"1234"))),
    "no seed for a fellow": only(Stock, lambda stock: without_seeds(stock, 1)),
    "no seed for a group": only(Stock, lambda stock: without_seeds(stock, 3, 4, 5)),
    "silence": lambda reply: None,
}


@pytest.mark.parametrize("count", [9, 24])
@pytest.mark.parametrize("lie", KEEPERS_LIES)
def test_a_hostile_keeper_costs_no_tick_and_keeps_no_farm_out(lie, count):
    feeder, hostile = with_a_hostile_keeper(count)
    hostile.tamper = KEEPERS_LIES[lie]
    assert len(feeder.run(60)) == 60
    assert_moved_only_within_its_range(feeder, hostile)
    assert feeder.owner.deals <= 2


def test_a_keeper_that_gives_one_keeper_of_each_group_no_seed_and_then_lies_costs_no_tick():
    feeder, hostile = with_a_hostile_keeper()
    deny, lie = only(Stock, lambda stock: without_seeds(stock, 1, 4, 7)), KEEPERS_LIES["false answers"]
    hostile.tamper = lambda reply: lie(deny(reply))
    feeder.run(2.5)
    for _ in range(2 * STOCKS_PER_FARM):
        feeder.send(hostile, hostile.hear(Deal(feeder.owner.epochs[0].terms, Range(LOW_KW, HIGH_KW))))
        feeder.run(1)
    assert len(feeder.readings) == feeder.polls
    assert {feeder.error_kw(each) for each in feeder.readings} == {0}
    assert not feeder.readings[STOCKS_PER_FARM].age.any() and feeder.readings[-1].age[hostile.place]
    assert not feeder.refusals


def test_a_keeper_that_was_away_when_seeds_were_passed_on_gets_them_when_it_returns():
    feeder, hostile = with_a_hostile_keeper()
    fellow = feeder.keepers()[0][1]
    hostile.tamper = only(Stock, lambda stock: without_seeds(stock, 1))
    feeder.run(0.018)  # Its sketch is on its way.
    fellow.is_silent = True
    feeder.run(1)
    feeder.connect(fellow)
    hostile.tamper = KEEPERS_LIES["false answers"]
    assert len(feeder.run(5)) == 5


@pytest.mark.parametrize("added", [128, 1000, -128, P // 2])
def test_a_stock_with_one_pad_that_is_not_seven_bits_is_left_out(added):
    feeder, hostile = with_a_hostile_keeper()
    hostile.machine.pads_hook = lambda pads: pads + added * (np.arange(EPOCH_TICKS) == 3)
    assert [each.age[hostile.place] for each in feeder.run(20)] == [NOT_COUNTED] * 20
    assert_moved_only_within_its_range(feeder, hostile)
    assert feeder.owner.deals == 1


def test_a_share_that_is_changed_after_its_proof_is_left_out():
    def changed(stock: Stock) -> Stock:
        words = np.frombuffer(stock.pads.masked, WORD).copy()
        words[7] += 5000
        return replace(stock, pads=replace(stock.pads, masked=words.tobytes()))

    feeder, hostile = with_a_hostile_keeper()
    hostile.tamper = only(Stock, changed)
    assert {each.age[hostile.place] for each in feeder.run(5)} == {NOT_COUNTED}
    assert_moved_only_within_its_range(feeder, hostile)


def test_a_farm_that_proves_a_range_of_its_own_is_left_out():
    feeder, hostile = with_a_hostile_keeper()
    honest = hostile.hear
    hostile.hear = lambda told: honest(
        replace(told, range=Range(-15_000, 100)) if type(told) is Deal else told
    )
    assert {each.age[hostile.place] for each in feeder.run(5)} == {NOT_COUNTED}


def test_every_cipher_is_a_draw_within_the_farms_range():
    feeder, hostile = with_a_hostile_keeper()
    hostile.tamper = only(Report, lambda r: replace(r, ciphers=dict.fromkeys(r.ciphers, r.tick & TOP_LEVEL)))
    moved_kw = [feeder.error_kw(each, without=hostile) for each in feeder.run(360)]
    assert (
        len(moved_kw) == 360
        and LOW_KW <= min(moved_kw) < LOW_KW + 5
        and HIGH_KW - 5 < max(moved_kw) <= HIGH_KW
    )


def test_a_farm_cannot_report_or_answer_for_another():
    feeder = Feeder(24)
    feeder.run(2)
    seats = feeder.owner.epochs[0].seats
    hostile, victim, *_ = (farm for farm in feeder.farms if farm.site_id not in seats)
    (name,), victim.is_silent = victim.machine.ready().stocks, True

    def impersonate(report: Report) -> Report:
        feeder.after(1.0, lambda: feeder.send(hostile, TickAnswer(report.tick, 0)))
        return replace(report, ciphers={**report.ciphers, name: 0})

    hostile.tamper = only(Report, impersonate)
    assert [each.age[victim.place] for each in feeder.run(3)] == [1, 2, 3]
    assert {feeder.error_kw(each) for each in feeder.readings} == {0}


def test_garbage_that_two_keepers_agree_on_is_no_reading():
    feeder = Feeder(noise_kw=22.5)
    for liar in feeder.keepers()[0][:2]:
        liar.tamper = only(TickAnswer, lambda answer: replace(answer, total=answer.tick * 7919**2 % P))
    assert not feeder.run(20)


def test_a_keeper_that_restarts_again_and_again_forces_one_deal():
    feeder, hostile = with_a_hostile_keeper(24)
    for _ in range(120):
        feeder.run(0.5)
        feeder.reboot(hostile, 1.0)
    assert len(feeder.readings) == 60 and feeder.owner.deals == 2
    assert_moved_only_within_its_range(feeder, hostile)


# An owner that asks for more than the protocol allows.


@pytest.fixture
def asked():
    """A feeder after three ticks, one of its keepers, and that keeper's first query and last entry."""
    feeder = Feeder(20)
    feeder.log = []
    feeder.run(2.5)
    keeper = feeder.keepers()[0][0]
    told = [message for site_id, message in feeder.log if site_id == keeper.site_id]
    query = next(message for message in told if isinstance(message, StockQuery))
    return feeder, keeper, query, next(message for message in told[::-1] if isinstance(message, TickEntry))


def entry_of(after: TickEntry, ages: list[int]) -> TickEntry:
    numbers = np.arange(len(ages))
    return TickEntry(
        after.epoch, Entry.of(after.entry.tick + 1, numbers, np.array(ages, np.uint8), 0 * numbers)
    )


def test_a_keeper_answers_each_tick_once(asked):
    _, keeper, _, last = asked
    for entry in last, replace(last, entry=replace(last.entry, tick=last.entry.tick - 1)):
        with pytest.raises(Refusal, match="has been answered"):
            keeper.machine.received(0, entry)


@pytest.mark.parametrize("ages", [[0] * 7, [0] * 7 + [1] * 3, [0] * 9 + [1] * 10])
def test_a_keeper_totals_no_fewer_than_eight_fresh_farms_and_half(asked, ages):
    _, keeper, _, last = asked
    with pytest.raises(Refusal, match="are fresh"):
        keeper.machine.received(0, entry_of(last, ages))
    assert keeper.machine.received(0, entry_of(last, [0] * 8 + [1] * 8))


def test_a_keeper_counts_no_farm_twice_through_two_stocks(asked):
    feeder, keeper, _, last = asked
    other = next(farm for farm in feeder.farms if farm.site_id not in feeder.owner.epochs[0].seats)
    feeder.reboot(other, 0.1)
    feeder.run(0.2)
    with pytest.raises(Refusal, match="counts a farm twice"):
        keeper.machine.received(0, entry_of(last, [0] * 21))


def test_a_keeper_gives_no_second_sketch_of_a_stock(asked):
    feeder, keeper, query, _ = asked
    first = next(
        each for site_id, each in feeder.log if type(each) is StockSketch and site_id == keeper.site_id
    )
    assert keeper.machine.received(0, query) == first
    with pytest.raises(Refusal, match="must follow"):
        keeper.machine.received(0, replace(query, challenge=7))
    again = keeper.machine.received(0, replace(query, first=len(query.claims), challenge=7))
    assert (np.frombuffer(again.words, WORD) == UNREADABLE).all()


@pytest.mark.parametrize("how", ["restart", "end", "crowd out"])
def test_a_keeper_that_has_forgotten_an_epoch_never_begins_it_again(asked, how):
    _, keeper, query, _ = asked
    if how == "restart":
        keeper.restart()
    elif how == "end":
        keeper.machine.received(0, Poll(0, ()))
    for epoch in range(10, 14) if how == "crowd out" else ():
        keeper.machine.received(0, replace(query, terms=replace(query.terms, epoch=epoch)))
    with pytest.raises(Refusal, match=r"since it last started|has ended"):
        keeper.machine.received(0, replace(query, challenge=7))


@pytest.mark.parametrize("change", ["range", "noise_kw", "quantity", "first_tick", "nonce"])
def test_a_seed_opens_only_with_the_range_and_terms_that_its_farm_was_dealt(asked, change):
    _, keeper, query, _ = asked
    keeper.restart() if change == "nonce" else None
    seat, (group, *others) = Seat(keeper.card, keeper.machine.ready().nonce), query.terms.groups
    changes = {"noise_kw": 1.0, "quantity": Quantity.BATTERY, "first_tick": 5}
    terms = replace(
        query.terms, groups=((seat, *group[1:]), *others), **{k: v for k, v in changes.items() if k == change}
    )
    claims = [
        each._replace(range=Range(LOW_KW, 100 * HIGH_KW)) if change == "range" else each
        for each in query.claims
    ]
    words, _ = Keeper(keeper.keyring, terms, seat).sketch(0, 7, claims)
    assert (np.frombuffer(words, WORD) == UNREADABLE).all()


def test_farms_and_keepers_refuse_less_noise_than_their_floor(asked):
    _, keeper, query, _ = asked
    keeper.machine._least_noise_kw, terms = 22.5, replace(query.terms, epoch=9, noise_kw=22.0)
    for message in Deal(terms, Range(0, 100)), replace(query, terms=terms):
        with pytest.raises(Refusal, match=r"must be at least 22\.5"):
            keeper.machine.received(0, message)


def test_a_farm_spends_each_pad_once_and_never_makes_the_same_pads_again(asked):
    feeder, farm, query, last = asked
    poll = Poll(last.entry.tick + 1, (last.epoch,))
    assert farm.hear(poll).ciphers and not farm.hear(poll).ciphers
    assert not farm.hear(replace(poll, tick=poll.tick - 1)).ciphers
    assert not farm.hear(replace(poll, tick=query.terms.first_tick + EPOCH_TICKS)).ciphers
    feeder.kw[:], ciphers = 30.0, []
    for _ in range(2):
        farm.hear(Deal(query.terms, Range(LOW_KW, HIGH_KW)))
        ciphers.append([])
        for slot in range(EPOCH_TICKS):
            feeder.now_s += 10
            ciphers[-1].append(
                farm.hear(replace(poll, tick=query.terms.first_tick + slot)).ciphers.popitem()[1]
            )
    assert np.mean(np.equal(*ciphers)) < 0.04 and len(set(ciphers[0])) > 110


def test_an_owner_that_polls_without_pause_gets_few_values_of_one_sample(asked):
    _, farm, _, last = asked
    reports = [farm.hear(Poll(last.entry.tick + ahead, (last.epoch,))) for ahead in range(1, 200)]
    assert 0 < sum(bool(each.ciphers) for each in reports) <= 12


def test_an_owner_that_polls_each_second_gets_little_more_than_one_value_a_tick(asked):
    (feeder, farm, _, last), values = asked, 0
    for ahead in range(1, 301):
        feeder.now_s += 1
        values += bool(farm.hear(Poll(last.entry.tick + ahead, (last.epoch,))).ciphers)
    assert 30 <= values <= 12 + 1.15 * 30


def test_keepers_open_no_sum_of_one_farm_among_ranges_of_no_width():
    feeder = Feeder(9)
    feeder.follow(feeder.plan._replace(ranges=Ranges.of_draws([0] * 9, [HIGH_KW] + [0] * 8)))
    feeder.run(5)
    assert not feeder.run(20)


def test_partial_sums_from_separate_aggregators_add_up_to_the_whole():
    feeder = Feeder(12)
    terms: Terms = feeder.owner.epochs[0].terms
    range_, tick, levels = Range(0, 50), terms.first_tick, np.arange(12) * 10
    stocks = [Pads(terms, range_, feeder.rng.bytes) for _ in feeder.farms]
    offers = [
        Offer(f.card, range_, s.shared(f.keyring, f.site_id))
        for f, s in zip(feeder.farms, stocks, strict=True)
    ]
    ciphers = np.array([pads.spend(tick, level) for pads, level in zip(stocks, levels.tolist(), strict=True)])

    def entry(rows: slice) -> Entry:
        count = len(ciphers[rows])
        return Entry.of(tick, np.arange(count), np.zeros(count, np.uint8), ciphers[rows])

    parts, whole = [], Batch(terms, 0, offers, 7)
    for numbers in range(0, 12, 2), range(1, 12, 2):
        relay, held = (
            Aggregator(terms),
            [(each, offers[each].card.site_id, offers[each].pads) for each in numbers],
        )
        relay.sketch([(each, farm, relay.hold(farm, pads).name, range_, 0) for each, farm, pads in held], 7)
        parts += relay.partial_sums(entry(slice(12)))
    for seat, *_ in terms.groups:
        keeper = Keeper(feeder.by_id[seat.card.site_id].keyring, terms, seat)
        keeper.sketch(0, 7, whole.claims(seat.card.site_id))
        parts += keeper.answer(entry(slice(12)))
    assert opened(parts) == 50 * levels.sum()


def test_an_owner_that_cheats_can_read_a_farms_draw_as_docs_security_says():
    """It gives the others ranges of 1 kW, and averages the noise out over an hour."""
    feeder = Feeder(9, noise_kw=22.5)
    feeder.follow(feeder.plan._replace(ranges=Ranges.of_draws([0] * 9, [HIGH_KW] + [1] * 8)))
    feeder.next_kw = lambda: np.full(9, 37.0)
    assert np.mean([each.total_kw - 8 for each in feeder.run(360)[5:]]) == pytest.approx(37, abs=4)
