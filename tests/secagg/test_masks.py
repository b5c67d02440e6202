import itertools
import os

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from lowmere.secagg import masks
from lowmere.secagg.cards import mask_public_key, sign_card
from lowmere.secagg.keepers import MIN_SUM, draw_keepers
from lowmere.secagg.masks import MAX_KW, SEED_BYTES, STEPS_PER_KW, Keyring, MaskedSum, Refusal

ENROLMENT = os.urandom(32)
ENROLMENT_PUBLIC = Ed25519PrivateKey.from_private_bytes(ENROLMENT).public_key().public_bytes_raw()
CONTEXT = b"round 1, attempt 1"
LENGTH = 500


class Farms:
    def __init__(self, count=12):
        self.secrets = {f"farm-{n}": os.urandom(32) for n in range(count)}
        self.cards = {s: sign_card(ENROLMENT, s, "f", mask_public_key(k)) for s, k in self.secrets.items()}
        self.rings = {site: self.restarted(site) for site in self.cards}
        self.groups = draw_keepers("f", 0, self.cards)
        self.group_cards = [[self.cards[site] for site in group] for group in self.groups]

    def restarted(self, site):
        return Keyring(self.secrets[site], self.cards[site], ENROLMENT_PUBLIC)

    def mask(self, site, values):
        return self.rings[site].mask(values, self.group_cards, CONTEXT)

    def collect(self, draws):
        total = MaskedSum(LENGTH, self.groups)
        for site, values in zip(reversed(self.cards), draws, strict=False):
            assert total.add(site, *self.mask(site, values))
        return total

    def answer(self, total, keeper):
        cards = [self.cards[site] for site in total.sites]
        return self.rings[keeper].unmask(cards, total.seeds_for(keeper), CONTEXT, LENGTH)

    def reveal(self, total):
        return total.reveal([self.answer(total, group[0]) for group in self.groups])


@pytest.fixture
def farms():
    return Farms()


def draws_of(count):
    return np.random.default_rng(0).normal(0, 80, (count, LENGTH))


@pytest.mark.parametrize(("enrolled", "summed"), [(8, 8), (12, 12), (30, 8), (300, 280)])
def test_any_member_of_each_group_opens_a_tight_upper_bound(enrolled, summed):
    farms, draws = Farms(enrolled), draws_of(summed)
    total = farms.collect(draws)
    answers = [[farms.answer(total, keeper) for keeper in group] for group in farms.groups]
    for chosen in itertools.product(*answers):
        excess = total.reveal(chosen) - draws.sum(axis=0)
        assert excess.min() >= 0
        assert excess.max() <= summed / STEPS_PER_KW


@pytest.mark.parametrize("total_kw", [8e6, -8e6])
def test_four_times_a_two_gigawatt_cap_does_not_wrap_round(farms, total_kw):
    total = farms.collect(np.full((8, LENGTH), total_kw / 8))
    assert (farms.reveal(total) == total_kw).all()


def test_a_keeper_that_restarted_gives_the_same_answer(farms):
    total, keeper = farms.collect(draws_of(10)), farms.groups[0][0]
    before = farms.answer(total, keeper)
    farms.rings[keeper] = farms.restarted(keeper)
    assert farms.answer(total, keeper) == before


def looks_random(words):
    return 0.45 < np.unpackbits(words.view(np.uint8)).mean() < 0.55


def test_asking_a_farm_twice_in_one_context_shows_nothing(farms):
    first, second = (np.frombuffer(farms.mask("farm-0", np.zeros(LENGTH))[0], "<u4") for _ in range(2))
    assert looks_random(first)
    assert looks_random(first - second)


def test_every_group_is_needed(farms):
    total = farms.collect(np.zeros((10, LENGTH)))
    answers = [farms.answer(total, group[0]) for group in farms.groups]
    for two in itertools.combinations(answers, 2):
        revealed = total.reveal([*two, bytes(4 * LENGTH)])
        assert looks_random((revealed * STEPS_PER_KW).astype("<i4"))


def test_seeds_open_only_for_their_keeper_context_and_farm(farms):
    total = farms.collect(draws_of(10))
    keeper, neighbour = farms.groups[0][:2]
    cards, seeds = [farms.cards[site] for site in total.sites], total.seeds_for(keeper)
    flipped = seeds[:20] + bytes([seeds[20] ^ 1]) + seeds[21:]
    for site, *request in [
        (neighbour, cards, seeds, CONTEXT),
        (keeper, cards, seeds, b"round 1, attempt 2"),
        (keeper, cards[::-1], seeds, CONTEXT),
        (keeper, cards, flipped, CONTEXT),
    ]:
        with pytest.raises(Refusal, match="not for this keeper"):
            farms.rings[site].unmask(*request, LENGTH)


def test_a_seed_cannot_be_handed_back_to_its_sender(farms):
    total = farms.collect(draws_of(12))
    keeper, other = farms.groups[0][:2]
    at = total.sites.index(other) * SEED_BYTES
    sent_to_other = farms.mask(keeper, np.zeros(LENGTH))[1][SEED_BYTES : 2 * SEED_BYTES]
    seeds = total.seeds_for(keeper)
    seeds = seeds[:at] + sent_to_other + seeds[at + SEED_BYTES :]
    with pytest.raises(Refusal, match="not for this keeper"):
        farms.rings[keeper].unmask([farms.cards[site] for site in total.sites], seeds, CONTEXT, LENGTH)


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
    total, keeper = farms.collect(draws_of(12)), farms.groups[0][0]
    farms.answer(total, keeper)
    ring, groups = farms.rings[keeper], farms.group_cards
    for reason, card in bad_cards(groups[0][1]):
        with pytest.raises(Refusal, match=reason):
            ring.mask(np.zeros(LENGTH), [[card], *groups[1:]], CONTEXT)
    cards = [farms.cards[site] for site in total.sites]
    for reason, card in bad_cards(cards[0]):
        with pytest.raises(Refusal, match=reason):
            ring.unmask([card, *cards[1:]], total.seeds_for(keeper), CONTEXT, LENGTH)


def test_a_farm_refuses_too_few_empty_or_overlapping_groups(farms):
    a, b, c = farms.group_cards
    for groups in [[], [a, b], [a, b, []], [a, b, [a[0]]], [a + b[:1], b[1:], c]]:
        with pytest.raises(Refusal):
            farms.rings["farm-0"].mask(np.zeros(LENGTH), groups, CONTEXT)


@pytest.mark.parametrize("values", [[np.nan], [np.inf], [-2.0 * MAX_KW], [], [[1.0]]])
def test_a_farm_refuses_values_that_would_spoil_the_sum(farms, values):
    with pytest.raises(Refusal):
        farms.mask("farm-0", values)


def test_a_keeper_refuses_small_padded_or_misshapen_sets(farms):
    total, keeper = farms.collect(draws_of(MIN_SUM)), farms.groups[0][0]
    cards, seeds = [farms.cards[site] for site in total.sites], total.seeds_for(keeper)
    for reason, some_cards, some_seeds, length in [
        ("at least", cards[1:], seeds[SEED_BYTES:], LENGTH),
        ("twice", cards[:1] * MIN_SUM, seeds[:SEED_BYTES] * MIN_SUM, LENGTH),
        ("bytes", cards, seeds[:-1], LENGTH),
        ("values", cards, seeds, 1 << 40),
        ("values", cards, seeds, -1),
    ]:
        with pytest.raises(Refusal, match=reason):
            farms.rings[keeper].unmask(some_cards, some_seeds, CONTEXT, length)


def test_duplicate_misshapen_and_late_draws_change_nothing(farms):
    total = farms.collect(np.ones((10, LENGTH)))
    masked, seeds = farms.mask("farm-0", np.ones(LENGTH))
    assert not total.add("farm-11", *farms.mask("farm-11", np.ones(LENGTH)))
    assert not total.add("farm-0", masked[:-1], seeds)
    assert not total.add("farm-0", masked, seeds + b"x")
    total.seeds_for(farms.groups[0][0])
    assert not total.add("farm-0", masked, seeds)
    assert (farms.reveal(total) == 10).all()


@pytest.mark.parametrize("sizes", [[4 * LENGTH] * 2, [4 * LENGTH, 4 * LENGTH, 4]])
def test_missing_or_misshapen_answers_are_refused(farms, sizes):
    with pytest.raises(Refusal):
        farms.collect(draws_of(8)).reveal([bytes(size) for size in sizes])


def test_a_full_cache_stays_bounded_and_right(farms, monkeypatch):
    monkeypatch.setattr(masks, "MAX_CACHED_CARDS", 4)
    assert (farms.reveal(farms.collect(np.ones((12, LENGTH)))) == 12).all()
    assert max(len(ring._agreed) for ring in farms.rings.values()) <= 4
