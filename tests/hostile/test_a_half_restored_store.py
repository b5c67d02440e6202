"""A restore into an empty store is killed at each of its writes. What is missing must not be denied."""

import contextlib
import itertools
import time

from lowmere.alarms import AlarmKind
from lowmere.client.meter_session import MeterSession
from lowmere.replica.monitoring.monitor import Monitor
from lowmere.runtime.clock import WallClock
from lowmere.store.backup import unpack
from lowmere.store.client import Delete, Get, under
from lowmere.store.layout import GAP, ROOT
from lowmere.store.recovery_marker import marker_in
from lowmere.store.restore import restore
from tests.hostile.api import Member, serving


async def test_every_answer_is_the_backups_or_says_to_run_the_restore_again(tmp_path, monkeypatch):
    async def deliver(*_):
        return True

    monkeypatch.setattr(MeterSession, "deliver", deliver)
    monkeypatch.setattr("lowmere.store.restore.BATCH_KEYS", 1)
    async with serving(tmp_path, monkeypatch) as scene:
        await scene.must("POST feeders/feeder/meters", {"meter_id": "second", "posts_to_api": True})
        meter = await scene.must("POST feeders/feeder/meters", {"meter_id": "m", "posts_to_api": True})
        backup, farms = unpack(await scene.must("GET backup")), await scene.must("GET farms")
        for last in itertools.count():
            await scene.store.txn((), [Delete(ROOT, under(ROOT).end)])
            dying, count = Member(scene.store), itertools.count()

            async def die(_, count=count, last=last):
                if next(count) == last:
                    raise InterruptedError

            dying.before = die
            with contextlib.suppress(InterruptedError):
                await restore(dying, backup, "me", time.time(), force=False)
                break
            is_restoring = marker_in(*await scene.store.read(Get(GAP))).is_restoring
            words = "lowmere restore" if is_restoring else "founded"

            reading = {"kw": 1, "time": time.time()}
            code, answer = await scene.ask("POST feeders/feeder/meters/m/readings", reading, meter["secret"])
            assert code == 200 or (code == 503 and words in answer["error"]), (last, answer)
            for path, expected in ("farms", str(farms)), ("changes", "added meter m"), ("status", words):
                code, answer = await scene.ask(f"GET {path}")
                assert (expected if code == 200 else words) in str(answer), (last, path)
                assert code in (200, 503)
            if is_restoring:
                async with contextlib.AsyncExitStack() as stack:
                    stack.push_async_callback((monitor := Monitor(scene.config, WallClock())).close)
                    assert (await monitor.health()).alarms[0].kind == AlarmKind.RESTORE_UNFINISHED, last
        assert last > len(backup.values)
