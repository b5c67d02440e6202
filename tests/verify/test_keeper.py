"""A keeper's bugs show only if an owner asks too much, so these histories are written by hand."""

import pytest

from lowmere.core.protocol.messages import SUM_FORMAT, MaskTotal, Query, Sketch, Unmask
from lowmere.core.secagg.mask_keys import mask_public_key, sign_card
from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.checker.keeper import KeeperCheck
from lowmere.lab.run.history import OnDisk

CARDS = tuple(sign_card(b"e" * 32, f"farm-{i}", "feeder", mask_public_key(b"s" * 32)) for i in range(9))


def sketched(attempt: int = 2, challenge: int = 1) -> tuple[Query, Sketch]:
    return Query(5, attempt, b"", b"", 1.0, challenge, 0, CARDS, (), b""), Sketch(5, attempt, 0, b"")


def totalled(*left_out: str, total: bytes = b"") -> tuple[Unmask, MaskTotal]:
    return Unmask(5, 2, left_out, len(CARDS) - len(left_out), SUM_FORMAT, 0), MaskTotal(
        5, 2, total, SUM_FORMAT, b""
    )


@pytest.mark.parametrize(
    ("kept_at_boot", "exchanges", "expected"),
    [
        (1, [sketched(), sketched(), totalled("farm-0"), totalled("farm-0"), sketched(3, 2)], set()),
        (1, [sketched(), sketched(challenge=2)], {Invariant.ONE_CHALLENGE}),
        (1, [sketched(3), sketched(2)], {Invariant.ONE_CHALLENGE}),
        (2, [sketched()], {Invariant.ONE_CHALLENGE}),
        (1, [sketched(), totalled(), totalled("farm-0")], {Invariant.KEEPER}),
        (1, [sketched(), totalled(), totalled(total=b"other noise")], {Invariant.KEEPER}),
        (1, [sketched(), totalled("farm-0", "farm-1")], {Invariant.KEEPER}),
        (1, [totalled()], {Invariant.KEEPER}),
        (1, [sketched(7)], {Invariant.FEW_CHECKS}),
    ],
)
def test_a_keeper_may_answer_one_challenge_and_one_set_an_attempt(kept_at_boot, exchanges, expected):
    broken = set()
    keeping = KeeperCheck(
        OnDisk(None, None, (5, kept_at_boot, b"")), lambda claim, holds, *_: holds or broken.add(claim)
    )
    for question, answer in exchanges:
        keeping.heard(question)
        keeping.sent(answer, OnDisk(None, None, (5, answer.attempt, b"")))

    assert broken == expected
