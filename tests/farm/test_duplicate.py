"""Two controllers with one farm's keys."""

import contextlib

import pytest

from lowmere.client.connection import Connection
from lowmere.core.protocol.messages import Rejected
from lowmere.farm.duplicate import DuplicateDetector
from tests.drivers.test_kinds import SetClock


def rejecting(reason):
    async def receive():
        return Rejected(0, reason)

    return lambda address: contextlib.nullcontext(Connection(None, receive))


async def connect(dial):
    async with dial("replica:1") as connection:
        await connection.receive()


async def test_a_farm_that_keeps_being_replaced_backs_off_and_says_so_until_it_ends():
    detector = DuplicateDetector(clock := SetClock())
    dial = detector.backing_off(rejecting("replaced"))
    for _ in range(3):
        assert not detector.trouble
        await connect(dial)
    for _ in range(20):
        clock.seconds += 59
        with pytest.raises(ConnectionRefusedError):
            await connect(dial)
        clock.seconds += 61  # The other controller waits its minute too.
        assert "another controller" in detector.trouble
        await connect(dial)
    clock.seconds += 600
    assert not detector.trouble


@pytest.mark.parametrize(("reason", "every_s"), [("replaced", 301), ("late", 1)])
async def test_a_rare_replacement_or_another_rejection_is_no_duplicate(reason, every_s):
    detector = DuplicateDetector(clock := SetClock())
    for _ in range(10):
        await connect(detector.backing_off(rejecting(reason)))
        assert not detector.trouble
        clock.seconds += every_s
