"""One secure sum from end to end, with no messages: masks, seeds, ranges and what each party refuses."""

import itertools
import math
import os

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.secagg import masks
from lowmere.core.secagg.field import WORD
from lowmere.core.secagg.keeper import KeeperSession
from lowmere.core.secagg.keepers import MIN_SUM, draw_keepers
from lowmere.core.secagg.layout import SumLayout
from lowmere.core.secagg.mask_keys import mask_public_key, public_key, sign_card
from lowmere.core.secagg.masked_sum import Share, agreed_total
from lowmere.core.secagg.masks import MAX_VALUES, SEED_BYTES, Keyring, Refusal, SumContext
from lowmere.core.secagg.noise import NOISE_MEAN, group_noise, noise_for
from lowmere.core.secagg.proof import SKETCH_WORDS
from lowmere.core.secagg.ranges import MAX_CONNECTION_KW, TOP_LEVEL, UNITS_PER_KW, GridConnection, ValueKind
from tests.secagg.whole_sum import WholeSum

ENROLMENT = os.urandom(32)
LENGTH, CHALLENGE = 500, 123_456_789
CONNECTION = GridConnection(511, 511)  # so that a step is 2 kW
STEP_KW = 2
SITES = [f"farm-{n}" for n in range(900)]
LAYOUT = SumLayout(table=(2, 2), absent=(0,), number=())


def terms_of(kind=ValueKind.NET_BOUND, name=b"round 1, attempt 1", subject=b"", noise_kw=0.0) -> SumContext:
    return SumContext(name, subject, bytes([kind] * LENGTH), noise_kw)


class Farms:
    def __init__(self, count=12, connection=CONNECTION, **terms):
        self.secrets = {f"farm-{n}": bytes([n % 256, n // 256] * 16) for n in range(count)}
        self.cards = {s: sign_card(ENROLMENT, s, "f", mask_public_key(k)) for s, k in self.secrets.items()}
        self.rings = {site: self.restarted(site) for site in self.cards}
        self.groups = draw_keepers("f", 0, self.cards)
        self.group_cards = [[self.cards[site] for site in group] for group in self.groups]
        self.terms, self.connection = terms_of(**terms), connection

    def restarted(self, site):
        return Keyring(self.secrets[site], self.cards[site], public_key(ENROLMENT))

    def share(self, site, values, groups=None):
        ring = self.rings[site]
        levels = ring.levels(values, self.connection, self.terms)
        groups = self.group_cards if groups is None else groups
        return Share(*ring.mask(levels, self.connection, groups, self.terms), self.connection)

    def collect(self, draws):
        total = WholeSum(self.terms, [keeper for group in self.groups for keeper in group])
        for site, values in zip(reversed(self.cards), draws, strict=False):
            assert total.add(site, self.share(site, values))
        total.close(CHALLENGE)
        return total

    def request(self, total, keeper):
        seeds = b"".join(total.seed_for(keeper, site) for site in total.sites)
        return [self.cards[site] for site in total.sites], [self.connection] * len(total.sites), seeds

    def ask(self, total, keeper):
        """The keeper's session, and its sketches."""
        session = KeeperSession(self.rings[keeper], self.terms, CHALLENGE)
        words = session.sketches(*self.request(total, keeper))
        return session, np.frombuffer(words, WORD).reshape(-1, SKETCH_WORDS)

    def answer(self, total, keeper, left_out=()):
        member = next(group.index(keeper) for group in self.groups if keeper in group)
        return self.ask(total, keeper)[0].total(left_out, len(total.sites) - len(left_out), member)

    def totals(self, total):
        return [agreed_total({each: self.answer(total, each) for each in group[:2]}) for group in self.groups]

    def reveal(self, total):
        assert not total.judge([{k: self.ask(total, k)[1] for k in group} for group in self.groups]).left_out
        return total.reveal(total.sites, self.totals(total))


@pytest.fixture
def farms():
    return Farms()


def draws_of(count):
    return np.random.default_rng(0).normal(0, 80, (count, LENGTH))


@pytest.mark.parametrize(("enrolled", "summed"), [(8, 8), (12, 12), (30, 8), (300, 280)])
def test_a_groups_members_agree_and_open_a_tight_upper_bound(enrolled, summed):
    farms, draws = Farms(enrolled), draws_of(summed)
    total = farms.collect(draws)
    assert all(len({farms.answer(total, keeper).words for keeper in group}) == 1 for group in farms.groups)
    excess_kw = farms.reveal(total) - draws.sum(axis=0)
    assert excess_kw.min() >= 0 and excess_kw.max() <= 6 * STEP_KW * summed**0.5


def test_rounding_is_unbiased():
    farms = Farms(100, kind=ValueKind.DRAW)
    error_kw = farms.reveal(farms.collect(np.full((100, LENGTH), 1.3))) - 130
    assert abs(error_kw.mean()) < 1 and error_kw.std() < STEP_KW / 2 * 100**0.5


@pytest.mark.parametrize("kind", ValueKind)
@pytest.mark.parametrize("value", [1e12, -1e12])
def test_sixteen_of_the_largest_connections_do_not_wrap_round(kind, value):
    farms = Farms(16, GridConnection(MAX_CONNECTION_KW, MAX_CONNECTION_KW), kind=kind)
    expected = 16 * (0 if kind == ValueKind.BOUND else -2e5, 2e5)[value > 0]
    assert farms.reveal(farms.collect(np.full((16, LENGTH), value))) == pytest.approx(expected, abs=10_000)


@pytest.mark.parametrize("total_kw", [8e6, -8e6])
def test_four_times_a_two_gigawatt_cap_does_not_wrap_round(total_kw):
    farms = Farms(40, GridConnection(MAX_CONNECTION_KW, MAX_CONNECTION_KW), kind=ValueKind.DRAW)
    summed_kw = farms.reveal(farms.collect(np.full((40, LENGTH), np.sign(total_kw) * 1e12)))
    top_kw = TOP_LEVEL * math.ceil(2 * MAX_CONNECTION_KW * 128 / TOP_LEVEL) / 128  # in whole steps
    assert (summed_kw == -8e6 + 40 * top_kw * (total_kw > 0)).all()
    assert summed_kw == pytest.approx(total_kw, abs=40 * 4)


def test_no_value_is_out_of_range_and_an_unknown_one_counts_as_the_highest(farms):
    values = np.resize([np.nan, np.inf, 1e9, -np.inf, -1e9], LENGTH)
    assert (
        farms.rings["farm-0"].levels(values, CONNECTION, farms.terms)[:5].tolist()
        == [TOP_LEVEL] * 3 + [0] * 2
    )


def test_a_keeper_that_restarted_gives_the_same_answer(farms):
    total, keeper = farms.collect(draws_of(10)), farms.groups[0][0]
    before = farms.answer(total, keeper)
    farms.rings[keeper] = farms.restarted(keeper)
    assert farms.answer(total, keeper) == before


def looks_random(words):
    bits = np.unpackbits(words.astype(WORD).view(np.uint8)).reshape(-1, 32)
    return 0.45 < bits.mean() * 32 / 31 < 0.55


def test_asking_a_farm_twice_in_one_context_shows_nothing(farms):
    values = np.ones(LENGTH)
    first = farms.share("farm-0", values)
    farms.rings["farm-0"] = farms.restarted("farm-0")
    assert farms.share("farm-0", values) == first
    words = np.frombuffer(first.masked, WORD).astype(np.int64)
    assert looks_random(words)
    for other in farms.share("farm-0", values + 2), farms.share("farm-0", values, farms.group_cards[::-1]):
        assert looks_random((np.frombuffer(other.masked, WORD) - words) % (2**31 - 1))


def test_every_group_is_needed():
    farms = Farms(connection=GridConnection(511, 0), kind=ValueKind.DRAW)
    total = farms.collect(np.zeros((10, LENGTH)))
    answers = farms.totals(total)
    assert not total.reveal(total.sites, answers).any()
    for two in itertools.combinations(answers, 2):
        assert looks_random(total.reveal(total.sites, two) * 128)


def test_a_total_is_agreed_only_by_two_members_whatever_the_third_says(farms):
    total, group = farms.collect(draws_of(12)), farms.groups[0]
    first, second, third = (farms.answer(total, keeper) for keeper in group)
    true = agreed_total({"a": first, "b": second})
    assert true and true == agreed_total({"b": second, "c": third}) == agreed_total({"a": first, "c": third})
    assert agreed_total({"a": first}) is None
    for false in third._replace(words=third.words[::-1]), third._replace(key=third.key[:16] + bytes(48)):
        assert agreed_total({"a": first, "c": false}) is None
        assert agreed_total({"c": false, "a": first, "b": second}) == true


def test_members_that_total_different_sets_open_none_of_them(farms):
    total, group = farms.collect(draws_of(12)), farms.groups[0]
    answers = [farms.answer(total, keeper, total.sites[n : n + 1]) for n, keeper in enumerate(group)]
    for answer in answers:
        assert agreed_total({"a": answer, "again": answer, **dict(zip("xyz", answers, strict=True))}) is None


def test_a_keeper_gives_the_parts_of_only_one_member(farms):
    total = farms.collect(draws_of(12))
    session, _ = farms.ask(total, farms.groups[0][0])
    assert session.total((), 12, 0) == session.total((), 12, 0)
    with pytest.raises(Refusal, match="has been totalled"):
        session.total((), 12, 1)


def test_seeds_open_only_for_their_keeper_context_farm_and_connection(farms):
    total, (keeper, neighbour, _) = farms.collect(draws_of(12)), farms.groups[0]
    seed = total.seed_for(keeper, "farm-0")
    right = {"card": farms.cards["farm-0"], "connection": CONNECTION, "wrapped": seed, "context": farms.terms}
    assert farms.rings[keeper].unwrap(**right) and not farms.rings[neighbour].unwrap(**right)
    others = [{"name": b"round 1, attempt 2"}, {"subject": b"x"}, {"kind": ValueKind.DRAW}, {"noise_kw": 1}]
    for change in [
        {"card": farms.cards["farm-1"]},
        {"connection": GridConnection(511, 512)},
        {"wrapped": seed[:20] + bytes([seed[20] ^ 1]) + seed[21:]},
        *({"context": terms_of(**each)} for each in others),
    ]:
        assert farms.rings[keeper].unwrap(**right | change) is None


def test_a_seed_cannot_be_handed_back_to_its_sender(farms):
    total, (keeper, other, _) = farms.collect(draws_of(12)), farms.groups[0]
    sent = total.seed_for(other, keeper)
    assert farms.rings[keeper].unwrap(farms.cards[other], CONNECTION, sent, farms.terms) is None


def bad_cards(genuine):
    key = mask_public_key(os.urandom(32))
    return [
        ("forged", sign_card(os.urandom(32), genuine.site_id, "f", key)),
        ("forged", replace(genuine, key=key)),
        ("forged", replace(genuine, site_id="renamed")),
        ("forged", replace(genuine, signature=b"")),
        ("another feeder", sign_card(ENROLMENT, "stranger", "g", key)),
        ("unusable", sign_card(ENROLMENT, "weak", "f", bytes(32))),
    ]


def test_bad_cards_are_refused_even_after_the_genuine_one_was_cached(farms):
    total, (keeper, other, _) = farms.collect(draws_of(12)), farms.groups[0]
    farms.answer(total, keeper)
    for reason, card in bad_cards(farms.cards[other]):
        with pytest.raises(Refusal, match=reason):
            farms.share(keeper, np.zeros(LENGTH), [[card], *farms.group_cards[1:]])
        assert not farms.rings[keeper].unwrap(card, CONNECTION, total.seed_for(keeper, other), farms.terms)


def test_a_keeper_opens_no_seed_under_a_bad_card_though_it_was_wrapped_with_that_cards_key(farms):
    total, (keeper, other, _) = farms.collect(draws_of(12)), farms.groups[0]
    genuine, ring = farms.cards[other], farms.rings[keeper]
    rest = CONNECTION, total.seed_for(keeper, other), farms.terms
    assert ring.unwrap(genuine, *rest)
    for card in [
        sign_card(os.urandom(32), other, "f", genuine.key),
        replace(genuine, signature=farms.cards[keeper].signature),
        sign_card(ENROLMENT, other, "g", genuine.key),
    ]:
        assert ring.unwrap(card, *rest) is None
    secret = os.urandom(32)
    for card in replace(genuine, key=mask_public_key(secret)), replace(genuine, site_id="renamed"):
        forger = Keyring(
            secret if card.site_id == other else farms.secrets[other], card, public_key(ENROLMENT)
        )
        _, seeds = forger.mask(np.zeros(LENGTH, np.int64), CONNECTION, farms.group_cards, farms.terms)
        assert ring.unwrap(card, CONNECTION, seeds[:SEED_BYTES], farms.terms) is None


def test_a_bad_card_does_not_stop_a_keeper_meeting_the_rest(farms):
    ring, genuine = farms.rings["farm-0"], farms.cards["farm-1"]
    ring.meet([*(card for _, card in bad_cards(genuine)), genuine])
    assert list(ring._agreed) == [genuine]


def test_a_farm_refuses_too_few_empty_or_overlapping_groups(farms):
    a, b, c = farms.group_cards
    for groups in [[], [a, b], [a, b, []], [a, b, [a[0]]], [a + b[:1], b[1:], c]]:
        with pytest.raises(Refusal):
            farms.share("farm-0", np.zeros(LENGTH), groups)


@pytest.mark.parametrize(
    ("kinds", "noise_kw"), [(b"", 0), (bytes(MAX_VALUES + 1), 0), (b"\6", 0), (b"\0", -1), (b"\0", np.nan)]
)
def test_impossible_terms_are_refused(kinds, noise_kw):
    with pytest.raises(Refusal):
        SumContext(b"", b"", kinds, noise_kw)


def test_a_keeper_refuses_small_padded_or_misshapen_sets(farms):
    total, keeper = farms.collect(draws_of(MIN_SUM)), farms.groups[0][0]
    cards, connections, seeds = farms.request(total, keeper)
    for some_cards, some_seeds, left_out, count in [
        (cards, seeds, total.sites[:1], MIN_SUM - 1),
        (cards, seeds, total.sites[:1], MIN_SUM),
        (cards[:1] * MIN_SUM, seeds[:SEED_BYTES] * MIN_SUM, (), MIN_SUM),
        (cards, bytes(SEED_BYTES) + seeds[SEED_BYTES:], (), MIN_SUM),
    ]:
        session = KeeperSession(farms.rings[keeper], farms.terms, CHALLENGE)
        session.sketches(some_cards, connections, some_seeds)
        with pytest.raises(Refusal, match="at least 8"):
            session.total(left_out, count, 0)
    for request in (cards, connections, seeds[:-1]), (cards, connections[1:], seeds):
        with pytest.raises(Refusal, match="for each card"):
            session.sketches(*request)


def test_duplicate_misshapen_and_late_draws_change_nothing():
    farms = Farms(kind=ValueKind.DRAW)
    total = WholeSum(farms.terms, [keeper for group in farms.groups for keeper in group])
    shares = {site: farms.share(site, np.ones(LENGTH)) for site in farms.cards}
    late = shares.pop("farm-0")
    assert all(total.add(site, share) for site, share in shares.items())
    assert not total.add("farm-11", farms.share("farm-11", np.full(LENGTH, 9)))
    assert not total.add("farm-0", late._replace(masked=late.masked[:-1]))
    assert not total.add("farm-0", late._replace(seeds=late.seeds + b"x"))
    total.close(CHALLENGE)
    assert not total.add("farm-0", late)
    assert (farms.reveal(total) == 11).all()


def test_a_full_cache_stays_bounded_and_right(monkeypatch):
    monkeypatch.setattr(masks, "MAX_FARMS", 4)
    farms = Farms(kind=ValueKind.DRAW)
    assert (farms.reveal(farms.collect(np.ones((12, LENGTH)))) == 12).all()
    assert max(len(ring._agreed) for ring in farms.rings.values()) <= 4


@pytest.mark.parametrize("count", [8, 100])
def test_the_noise_is_as_large_in_a_small_sum_as_in_a_large_one(count):
    farms = Farms(count, kind=ValueKind.DRAW, noise_kw=100.0)
    noise_kw = farms.reveal(farms.collect(np.ones((count, LENGTH)))) - count
    assert noise_kw.min() >= 0 and (noise_kw.mean(), noise_kw.std()) == pytest.approx((173, 100), rel=0.2)


def keepers(feeder_id, day, present):
    return {site for group in draw_keepers(feeder_id, day, present) for site in group}


@pytest.mark.parametrize(
    ("count", "sizes"), [(2, []), (5, []), (6, [2, 2, 2]), (8, [3, 3, 2]), (900, [3, 3, 3])]
)
def test_groups_are_disjoint_and_smaller_on_small_feeders(count, sizes):
    present = SITES[:count]
    assert [len(group) for group in draw_keepers("f", 1, present)] == sizes
    assert len(keepers("f", 1, present)) == sum(sizes)
    assert draw_keepers("f", 1, present[::-1] * 2) == draw_keepers("f", 1, present)


def test_keepers_who_are_present_stay_keepers_all_day():
    assert keepers("f", 1, SITES) & set(SITES[::2]) <= keepers("f", 1, SITES[::2])


def test_keepers_change_with_the_day_and_the_feeder():
    assert len(keepers("f", 1, SITES) | keepers("f", 2, SITES) | keepers("g", 1, SITES)) > 24


def test_noise_is_never_negative_and_its_sum_has_the_size_asked_for():
    shares = np.array([group_noise(bytes([group] * 32), 5000, 100.0) for group in range(3)]) / UNITS_PER_KW
    assert shares.min() >= 0
    assert shares.sum(axis=0).std() == pytest.approx(100, rel=0.08)
    assert shares.sum(axis=0).mean() == pytest.approx(100 * NOISE_MEAN, rel=0.08)


def test_the_least_of_many_noisy_sums_still_varies_as_much_as_their_mean():
    noise = sum(group_noise(bytes([group] * 32), 60_000, 100.0) for group in range(3)).reshape(-1, 60)
    assert noise.min(1).std() > 0.8 * noise.mean(1).std()


def test_default_noise_shrinks_with_small_feeders_and_does_not_grow_with_large_ones():
    assert [noise_for(cap_kw) for cap_kw in (450, 45_000, 500_000)] == pytest.approx([6.75, 200, 200])


def test_sections_keep_the_layouts_order_and_shapes():
    vector = LAYOUT.pack(number=5, absent=[], table=[[1, 2], [3, 4]])
    assert vector.tolist() == [1, 2, 3, 4, 5] and LAYOUT.length == 5
    sections = {name: values.tolist() for name, values in LAYOUT.unpack(vector).items()}
    assert sections == {"table": [[1, 2], [3, 4]], "absent": [], "number": 5}


def test_a_missing_or_misshapen_section_and_a_short_vector_are_refused():
    with pytest.raises(ValueError, match="the sections are"):
        LAYOUT.pack(number=5, absent=[])
    with pytest.raises(ValueError, match="the sections are"):
        LAYOUT.pack(number=5, absent=[], table=[1, 2, 3, 4])
    with pytest.raises(ValueError, match="must be"):
        LAYOUT.unpack(np.zeros(4))
