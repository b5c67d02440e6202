"""The clock of tests that have no marker: it waits for all work, and for no timer."""

import asyncio
import subprocess
import sys
import threading
import time

import pytest

from lowmere.runtime.clock import WallClock

pytest_plugins = ["pytester"]


def compute(for_s: float) -> None:
    until_s = time.perf_counter() + for_s
    while time.perf_counter() < until_s:
        pass


async def test_a_sleep_of_a_day_moves_every_clock_by_a_day():
    clocks = time.time, time.monotonic, WallClock().uptime_s, asyncio.get_running_loop().time
    before = [clock() for clock in clocks]
    await asyncio.sleep(86400)
    assert [clock() - was for clock, was in zip(clocks, before, strict=True)] == pytest.approx([86400] * 4)


async def test_no_timeout_runs_out_while_the_loop_a_thread_or_a_child_process_works():
    async with asyncio.timeout(0.01):
        compute(0.05)
        await asyncio.to_thread(compute, 0.05)
        await asyncio.to_thread(subprocess.run, [sys.executable, "-Sc", "sum(range(10**6))"], check=True)


async def test_a_timeout_runs_out_while_a_thread_is_blocked():
    release = threading.Event()
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(asyncio.to_thread(release.wait), 3600)
    release.set()


@pytest.mark.parametrize("wait", [time.sleep, lambda seconds: asyncio.run(asyncio.sleep(seconds))])
async def test_another_threads_wait_ends_in_its_turn(wait):
    waiting = asyncio.ensure_future(asyncio.to_thread(wait, 1000))
    await asyncio.sleep(999)
    assert not waiting.done()
    await asyncio.sleep(2)
    assert waiting.done()


async def test_a_socket_answers_before_any_timer():
    async def echo(reader, writer):
        writer.write(await reader.readline())
        writer.close()

    async with await asyncio.start_server(echo, "127.0.0.1") as server, asyncio.timeout(0.01):
        reader, writer = await asyncio.open_connection(*server.sockets[0].getsockname())
        writer.write(b"moo\n")
        assert await reader.read() == b"moo\n"
        writer.close()


@pytest.mark.slow
def test_a_real_sleep_fails_a_test_unless_it_is_marked(pytester, pytestconfig, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(pytestconfig.rootpath))
    pytester.makepyfile(
        """
        import time, pytest
        def test_unmarked(): time.sleep(0.2)
        @pytest.mark.real_time
        def test_marked(): time.sleep(0.2)
        """
    )
    result = pytester.runpytest_subprocess("-p", "tests.timers")
    result.assert_outcomes(passed=1, failed=1)
    result.stdout.fnmatch_lines(["FAILED *test_unmarked*"])
