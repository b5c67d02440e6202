"""A pytest plugin that keeps a test off real timers, unless it has one of `REAL_TIME_MARKERS`.

Its event loops are `JumpingSocketLoop`s, whether pytest or `asyncio.run` makes them. With no such loop open,
`time.sleep` is real, and fails the test.
"""

import asyncio
import time
from collections.abc import Iterator

import pytest

from tests.jumping_time import CLOCK, JumpingSocketLoop, install_clock

REAL_TIME_MARKERS = "cluster", "tools", "real_time"
POLL_S = (
    0.1  # No sleep that is this short is held against a test: a wait for a condition may or may not need it.
)

_sleeps_s: list[float] | None = None  # of the running test, if it may have none


class _Policy(asyncio.DefaultEventLoopPolicy):
    def new_event_loop(self) -> asyncio.AbstractEventLoop:
        return super().new_event_loop() if _sleeps_s is None else JumpingSocketLoop()


def pytest_configure() -> None:
    install_clock()
    asyncio.set_event_loop_policy(_Policy())
    time.sleep = _sleep


@pytest.hookimpl(wrapper=True)
def pytest_runtest_protocol(item: pytest.Item) -> Iterator[None]:
    global _sleeps_s
    _sleeps_s = None if any(map(item.get_closest_marker, REAL_TIME_MARKERS)) else []
    try:
        return (yield)
    finally:
        _sleeps_s = None


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call() -> Iterator[None]:
    yield
    if _sleeps_s:
        pytest.fail(
            f"This test slept for {sum(_sleeps_s):g} s of real time. Make it `async`, so that time jumps, "
            "or mark it `real_time` if no delay can change its result.",
            pytrace=False,
        )


def _sleep(seconds: float) -> None:
    if _sleeps_s is not None and seconds > POLL_S and not CLOCK.is_stopped:
        _sleeps_s.append(seconds)
    CLOCK.sleep(seconds)
