"""The sum counts one copy of a farm, so two computers with its keys must never both hold a grant."""

import pytest

from tests.datagrams.chain import OWNER_AHEAD_S, SITE, Chain, Farm

STOPPED_S = 3.0  # from a lapse until the next sample


def signalled_s(chain: Chain, farms: list[Farm], from_s: int, until_s: int) -> list[list[int]]:
    """The seconds in which each of these copies may be charging, while all report."""
    seconds = [[] for _ in farms]
    for now_s in range(from_s, until_s):
        if now_s % 10 == 0:
            for farm in farms:
                chain.carry(now_s, farm.report(now_s))
            chain.signal(now_s)
        for data in chain.replies():
            for farm in farms:
                farm.hear(now_s, data)
        for own, farm in zip(seconds, farms, strict=True):
            own += [now_s] * farm.receiver.held.is_fresh(now_s - STOPPED_S)
    return seconds


@pytest.mark.parametrize("has_new_owner", [False, True])
def test_a_copy_that_takes_the_session_gets_no_grant_until_the_first_has_lost_its_own(has_new_owner):
    chain, copy = Chain(), Farm(b"boot-two")
    chain.run(0, 61)
    if has_new_owner:
        chain.take_over(62, fence=2)
    chain.owner.greeted(63 + OWNER_AHEAD_S, SITE, b"boot-two")
    first, second = signalled_s(chain, [chain.farm, copy], 63, 140)
    assert max(first) < min(second) <= 100


def test_a_farm_that_was_off_for_longer_than_a_grant_lasts_is_signalled_at_once():
    chain, restarted = Chain(), Farm(b"boot-two")
    chain.run(0, 61)
    chain.owner.greeted(95 + OWNER_AHEAD_S, SITE, b"boot-two")
    assert signalled_s(chain, [restarted], 95, 110)[0][0] == 100
