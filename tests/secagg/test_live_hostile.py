"""One hostile farm or keeper can't stop the live sum or move it far, and farms refuse an owner too much."""

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace

from lowmere.core.protocol.live_sum.messages import (
    DealPads,
    EntryAnswer,
    EntryPiece,
    PadStock,
    StockQuery,
    StockSketch,
    StockTags,
    TickReport,
    TickTiming,
)
from lowmere.core.secagg.field import WORD, P
from lowmere.core.secagg.keeper import UNREADABLE
from lowmere.core.secagg.live.keeper import Keeper
from lowmere.core.secagg.live.shares import (
    EPOCH_TICKS,
    SLOT_BYTES,
    STOCKS_PER_FARM,
    TAG_BYTES,
    Entry,
    Range,
    Seat,
)
from lowmere.core.secagg.live.tags import KEY_BYTES, Tagger
from lowmere.core.secagg.live.values import NOT_COUNTED, TOP_LEVEL, Quantity, Ranges
from lowmere.core.secagg.masks import SEED_BYTES, Refusal
from tests.secagg.live_rig import HIGH_KW, LOW_KW, Farm, Feeder


def with_a_hostile_keeper(count: int = 12, seed: int = 0) -> tuple[Feeder, Farm]:
    """The first keeper of the first group, before it has heard anything."""
    feeder = Feeder(count, seed)
    return feeder, feeder.keepers()[0][0]


def only(kind, change):
    return lambda reply: change(reply) if isinstance(reply, kind) else reply


def with_shares(change):
    return lambda report: replace(report, shares=tuple(change(each, report.tick) for each in report.shares))


def without_seeds(stock: PadStock, *places: int) -> PadStock:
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
    "false answers": only(
        EntryAnswer, lambda answer: replace(answer, totals=((answer.totals[0] + 12345) % P,))
    ),
    "false sketches": only(StockSketch, lambda sketch: replace(sketch, words=sketch.words[::-1])),
    "false seeds": only(StockSketch, lambda sketch: replace(sketch, passed_on=sketch.passed_on[::-1])),
    "short sketches": only(StockSketch, lambda sketch: replace(sketch, words=sketch.words[4:])),
    "other batches": only(StockSketch, lambda sketch: replace(sketch, first=sketch.first + 1)),
    "other ticks": only(EntryAnswer | TickReport, lambda reply: replace(reply, tick=reply.tick + 1)),
    "other words": only(TickReport, with_shares(lambda share, _: share._replace(words=share.words[::-1]))),
    "other stocks": only(TickReport, with_shares(lambda share, _: share._replace(number=share.number + 1))),
    "short stocks": only(PadStock, lambda stock: replace(stock, pads=replace(stock.pads, masked=b"1234"))),
    "no seed for a fellow": only(PadStock, lambda stock: without_seeds(stock, 1)),
    "no seed for a group": only(PadStock, lambda stock: without_seeds(stock, 3, 4, 5)),
    "silence": lambda reply: None,
}


@pytest.mark.parametrize("count", [9, 24])
@pytest.mark.parametrize("lie", KEEPERS_LIES)
def test_a_hostile_keeper_costs_no_tick_and_keeps_no_farm_out(lie, count):
    feeder, hostile = with_a_hostile_keeper(count)
    hostile.tamper = KEEPERS_LIES[lie]
    assert len(feeder.run(60)) == 60
    assert_moved_only_within_its_range(feeder, hostile)
    assert feeder.deals <= 2


def test_a_keeper_that_gives_one_keeper_of_each_group_no_seed_and_then_lies_costs_no_tick():
    feeder, hostile = with_a_hostile_keeper()
    deny, lie = only(PadStock, lambda stock: without_seeds(stock, 1, 4, 7)), KEEPERS_LIES["false answers"]
    hostile.tamper = lambda reply: lie(deny(reply))
    feeder.run(2.5)
    for _ in range(2 * STOCKS_PER_FARM):
        feeder.send(hostile, hostile.hear(DealPads(feeder.epochs[0].terms, Range(LOW_KW, HIGH_KW))))
        feeder.run(1)
    assert len(feeder.readings) == feeder.ticks
    assert {feeder.error_kw(each) for each in feeder.readings} == {0}
    assert not feeder.readings[STOCKS_PER_FARM].age.any() and feeder.readings[-1].age[hostile.place]
    assert not feeder.refusals


def test_a_keeper_that_was_away_when_seeds_were_passed_on_gets_them_when_it_returns():
    feeder, hostile = with_a_hostile_keeper()
    fellow = feeder.keepers()[0][1]
    hostile.tamper = only(PadStock, lambda stock: without_seeds(stock, 1))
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
    assert feeder.deals == 1


def test_a_share_that_is_changed_after_its_proof_is_left_out():
    def changed(stock: PadStock) -> PadStock:
        words = np.frombuffer(stock.pads.masked, WORD).copy()
        words[7] += 5000
        return replace(stock, pads=replace(stock.pads, masked=words.tobytes()))

    feeder, hostile = with_a_hostile_keeper()
    hostile.tamper = only(PadStock, changed)
    assert {each.age[hostile.place] for each in feeder.run(5)} == {NOT_COUNTED}
    assert_moved_only_within_its_range(feeder, hostile)


@pytest.mark.parametrize("changed", ["", "place", "number", "tick", "words"])
def test_a_tag_is_good_for_only_its_farm_stock_tick_and_share(changed):
    tagger, named = Tagger(bytes(KEY_BYTES)), {"place": 3, "number": 4, "tick": 5, "words": bytes(SLOT_BYTES)}
    tag = tagger.of_stock(3, 4, 5, bytes(EPOCH_TICKS * SLOT_BYTES))[:TAG_BYTES]
    if changed:
        named[changed] = b"\1" * SLOT_BYTES if changed == "words" else named[changed] + 1
    assert tagger.accepts(**named, tag=tag) == (not changed)


def test_a_farm_that_proves_a_range_of_its_own_is_left_out():
    feeder, hostile = with_a_hostile_keeper()
    honest = hostile.hear
    hostile.hear = lambda told: honest(
        replace(told, range=Range(-15_000, 100)) if type(told) is DealPads else told
    )
    assert {each.age[hostile.place] for each in feeder.run(5)} == {NOT_COUNTED}


def test_every_cipher_is_a_draw_within_the_farms_range():
    feeder, hostile = with_a_hostile_keeper()
    hostile.tamper = only(
        TickReport, with_shares(lambda share, tick: share._replace(cipher=tick & TOP_LEVEL))
    )
    moved_kw = [feeder.error_kw(each, without=hostile) for each in feeder.run(360)]
    assert (
        len(moved_kw) == 360
        and LOW_KW <= min(moved_kw) < LOW_KW + 5
        and HIGH_KW - 5 < max(moved_kw) <= HIGH_KW
    )


def test_a_farm_cannot_report_or_answer_for_another():
    feeder = Feeder(24)
    feeder.run(2)
    seats = feeder.epochs[0].keepers.seats
    hostile, victim, *_ = (farm for farm in feeder.farms if farm.site_id not in seats)
    (stolen,), victim.is_silent = victim.machine.stocks.values(), True

    def impersonate(report: TickReport) -> TickReport:
        feeder.after(
            1.0, lambda: feeder.send(hostile, EntryAnswer(report.shares[0].epoch, report.tick, (0,)))
        )
        return replace(report, shares=(stolen.share(report.tick, 0), *report.shares))

    hostile.tamper = only(TickReport, impersonate)
    assert [each.age[victim.place] for each in feeder.run(3)] == [1, 2, 3]
    assert {feeder.error_kw(each) for each in feeder.readings} == {0}


def test_garbage_that_two_keepers_agree_on_is_no_reading():
    feeder = Feeder(noise_kw=22.5)
    for liar in feeder.keepers()[0][:2]:
        liar.tamper = only(EntryAnswer, lambda answer: replace(answer, totals=(answer.tick * 7919**2 % P,)))
    assert not feeder.run(20)


def test_a_keeper_that_restarts_again_and_again_forces_one_deal():
    feeder, hostile = with_a_hostile_keeper(24)
    for _ in range(120):
        feeder.run(0.5)
        feeder.reboot(hostile, 1.0)
    assert len(feeder.readings) == 60 and feeder.deals == 2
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
    return feeder, keeper, query, next(message for message in told[::-1] if isinstance(message, EntryPiece))


def entry_of(after: EntryPiece, ages: list[int], later: int = 1) -> EntryPiece:
    numbers, tick = np.arange(len(ages)), after.tick + later
    entry = Entry.of(tick, numbers, np.array(ages, np.uint8), 0 * numbers)
    return EntryPiece(after.epoch, tick, 0, 1, msgpack.encode(entry))


def test_a_keeper_answers_each_tick_for_one_entry(asked):
    _, keeper, _, last = asked
    assert keeper.machine.received(0, last) == keeper.machine.received(0, last) is not None
    assert keeper.machine.received(0, entry_of(last, [0] * 19, later=-1)) is None
    with pytest.raises(Refusal, match="with another entry"):
        keeper.machine.received(0, entry_of(last, [0] * 19, later=0))
    with pytest.raises(Refusal, match="has been answered"):
        keeper.machine.keeping.epochs[last.epoch].keeper.answer(msgpack.decode(last.data, type=Entry))
    with pytest.raises(Refusal, match="but its pieces name tick"):
        keeper.machine.received(0, replace(entry_of(last, [0] * 19, later=0), tick=last.tick + 1))


@pytest.mark.parametrize("ages", [[0] * 7, [0] * 7 + [1] * 3, [0] * 9 + [1] * 10])
def test_a_keeper_totals_no_fewer_than_eight_fresh_farms_and_half(asked, ages):
    _, keeper, _, last = asked
    with pytest.raises(Refusal, match="are fresh"):
        keeper.machine.received(0, entry_of(last, ages))
    assert keeper.machine.received(0, entry_of(last, [0] * 8 + [1] * 8, later=2))


def test_a_keeper_counts_no_farm_twice_through_two_stocks(asked):
    feeder, keeper, _, last = asked
    other = next(farm for farm in feeder.farms if farm.site_id not in feeder.epochs[0].keepers.seats)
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
        keeper.machine.received(0, TickTiming(query.terms.fence, query.terms.first_tick + 9, 0, ()))
    for epoch in range(10, 15) if how == "crowd out" else ():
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
    for message in DealPads(terms, Range(0, 100)), replace(query, terms=terms):
        with pytest.raises(Refusal, match=r"must be at least 22\.5"):
            keeper.machine.received(0, message)


def values_at(farm: Farm, tick: int) -> list[int]:
    """The ciphers that a farm sends when a new owner says that this tick is running."""
    farm.feeder.fence += 1
    report = farm.hear(TickTiming(farm.feeder.fence, tick, 10_000, tuple(farm.machine.stocks)))
    return [share.cipher for share in report.shares] if report else []


def test_a_farm_spends_each_pad_once_and_never_makes_the_same_pads_again(asked):
    feeder, farm, query, last = asked
    terms = query.terms
    assert values_at(farm, last.tick + 5) and not values_at(farm, last.tick + 2)
    assert not values_at(farm, last.tick + 5) and not values_at(farm, terms.first_tick + EPOCH_TICKS)
    feeder.kw[:], ciphers = 30.0, []
    for _ in range(2):
        stock = farm.hear(DealPads(terms, Range(LOW_KW, HIGH_KW)))
        farm.hear(StockTags(terms.epoch, stock.pads.name, 0, bytes(EPOCH_TICKS * TAG_BYTES)))
        values_at(farm, 0)
        ciphers.append([])
        for slot in range(EPOCH_TICKS):
            feeder.now_s += 10
            ciphers[-1] += values_at(farm, terms.first_tick + slot)
        values_at(farm, 0)
    assert np.mean(np.equal(*ciphers)) < 0.04 and len(set(ciphers[0])) > 110


def test_an_owner_that_hurries_the_ticks_without_pause_gets_few_values_of_one_sample(asked):
    _, farm, _, last = asked
    assert 0 < sum(len(values_at(farm, last.tick + ahead)) for ahead in range(1, 200)) <= 12


def test_an_owner_that_begins_a_tick_each_second_gets_little_more_than_one_value_in_ten(asked):
    (feeder, farm, _, last), values = asked, 0
    for ahead in range(1, 301):
        feeder.now_s += 1
        values += len(values_at(farm, last.tick + ahead))
    assert 30 <= values <= 12 + 1.15 * 30


def test_keepers_open_no_sum_of_one_farm_among_ranges_of_no_width():
    feeder = Feeder(9)
    feeder.follow(feeder.plan._replace(ranges=Ranges.of_draws([0] * 9, [HIGH_KW] + [0] * 8)))
    feeder.run(5)
    assert not feeder.run(20)


def test_an_owner_that_cheats_can_read_a_farms_draw_as_docs_security_says():
    """It gives the others ranges of 1 kW, and averages the noise out over an hour."""
    feeder = Feeder(9, noise_kw=22.5)
    feeder.follow(feeder.plan._replace(ranges=Ranges.of_draws([0] * 9, [HIGH_KW] + [1] * 8)))
    feeder.next_kw = lambda: np.full(9, 37.0)
    assert np.mean([each.total_kw - 8 for each in feeder.run(360)[5:]]) == pytest.approx(37, abs=4)
