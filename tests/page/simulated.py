"""A replica's real API, monitor and owners in the test's own process, on a model of the store.

Its clock moves only when the test moves it, and so does the browser's. No farm reaches the owners.
"""

import asyncio
import contextlib
import math
import threading
from collections.abc import Callable, Iterator

import numpy as np
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.settings import Settings, Timings
from lowmere.core.secagg.live.values import PlainSum
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.lab.cluster.local import cluster_folders
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.provision.keys import CoopKeys
from lowmere.replica.api.server import Api
from lowmere.replica.config import read_replica_config
from lowmere.replica.monitoring.feeder_reader import FeederReader
from lowmere.replica.monitoring.health import FeederHealth
from lowmere.replica.monitoring.monitor import Monitor
from lowmere.replica.monitoring.notes import notes_due
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.replica.owner.status_records.live_draw import DrawRecorder
from lowmere.replica.owner.status_records.progress import ProgressRecorder
from lowmere.replica.ownership.placement import WorkerId
from lowmere.replica.signer.signing import Signer, read_credentials
from lowmere.store import layout
from lowmere.store.catalogue import Bootstrap, found
from lowmere.store.client import StoreUnavailable
from lowmere.store.credentials import new_operator
from lowmere.store.etcd.status import Status, SupervisorClient
from lowmere.store.votes import read_head
from tests.coordinator.test_monitor import Store
from tests.deployment.coop import METER_IDS, until
from tests.page.browser import never_give_up, stop_clock
from tests.schedules.nodes import Disk

EPOCH_S = 1_728_028_800.0  # 08:00 UTC on 4 October 2024, which is 21:00 in Auckland
WORKER = WorkerId("a", 0, "a:1", "a")
_TIMINGS = Timings(upload_window_s=0.01, grace_s=0.01, beat_s=3600)


class PolledStore(Store):
    async def call(self, *_):
        raise StoreUnavailable("the model has only transactions")

    watch = call

    async def close(self):
        pass


def as_if_farms_answered(feeder: FeederHealth) -> FeederHealth:
    """The feeder with its rounds published, so that its verdict goes by its draw."""
    last = feeder.last and replace(feeder.last, published=True, alarms=(), notices=(), checked=feeder.farms)
    counts = dict.fromkeys(("refusals", "silent", "in_fallback", "never_heard"), 0)
    return replace(feeder, version=1, awaits_farms=False, last=last, **counts)


class SimulatedReplica:
    """Call its coroutines with `do`. `edit` is applied to each feeder's health as it is read."""

    def __init__(self, loop, feeders, timezone: str) -> None:
        self._loop, self.feeders, self.tasks = loop, feeders, []
        self.settings = Settings(EPOCH_S, timings=_TIMINGS, timezone=timezone)
        logins = {role: new_operator(role, role) for role in ("operator", "viewer")}
        self.tokens = {role: token for role, (_, token) in logins.items()}
        meters = {feeder.feeder_id: METER_IDS for feeder in feeders if feeder.metered}
        accounts = tuple(account for account, _ in logins.values())
        self.bootstrap = Bootstrap(self.settings, tuple(feeders), accounts, meters=meters)
        self.store, self.clock = PolledStore(), SimulatedClock(EPOCH_S)
        self.edit: Callable[[FeederHealth], FeederHealth] = lambda feeder: feeder
        self.owners: dict[str, Owner] = {}
        self._sums: dict[str, PlainSum] = {}

    def do(self, work):
        return asyncio.run_coroutine_threadsafe(work, self._loop).result(300)

    async def start(self, config) -> None:
        await found(self.store, self.bootstrap)
        self.store.beat(WORKER)
        self._config = config
        self._own, self._cluster_key = read_credentials(config), bytes.fromhex(config.cluster_key)
        self._run(Signer(self.store, self.clock, Disk(), lambda: self._own, int).run())
        for feeder in self.feeders:
            await self.take_over(feeder.feeder_id)
        await self.decide(1)
        self._run(Api(config, self.clock).run())
        while not self.tasks[-1].done():
            with contextlib.suppress(ConnectionRefusedError):
                (await asyncio.open_connection(LOOPBACK, config.api.port))[1].close()
                return
            await asyncio.sleep(0.01)
        await self.tasks[-1]

    async def stop(self) -> None:
        for task in (others := asyncio.all_tasks() - {asyncio.current_task()}):
            task.cancel()
        await asyncio.gather(*others, return_exceptions=True)

    def _run(self, work) -> None:
        self.tasks.append(asyncio.create_task(work))

    async def take_over(self, feeder_id: str) -> None:
        fence = self.store.put(layout.FeederKeys(feeder_id).owner, encode(WORKER))
        self.owners[feeder_id] = owner = Owner(feeder_id, fence, self.store, self._own, self.clock, None)
        self._run(owner.run())
        await owner.loaded.wait()

    async def decide(self, round: int) -> None:
        self.clock.set(max(self.settings.start_of(round), self.clock.now_s()))
        await until(lambda: all(each.machine.decided_round >= round for each in self.owners.values()))
        for feeder_id in self.owners:  # Its outcome is signed a moment later.
            keys = layout.FeederKeys(feeder_id)
            while not (await read_head(self.store, keys, self._cluster_key)).is_signed:
                await asyncio.sleep(0.01)
        await self.record_progress()

    async def record_progress(self) -> None:
        for owner in self.owners.values():
            await ProgressRecorder(self.store, owner).record()

    async def date_alarms(self) -> None:
        """Note when each alarm began, as the store's leader does."""
        health = await Monitor(self._config, self.clock).current_health()
        leader = replace(health.replicas[0], is_leader=True)
        await self.store.txn((), notes_due(replace(health, replicas=(leader,)), self.url))

    async def draw(self, seconds: int, **kw_by_feeder) -> None:
        """Tick the live loops. A figure is each meter's reading, or with no meters each farm's report."""
        for _ in range(seconds // 10):
            now_s = self.clock.now_s()
            for feeder in (each for each in self.feeders if each.feeder_id in kw_by_feeder):
                live, kw = self.owners[feeder.feeder_id].live_loop, kw_by_feeder[feeder.feeder_id]
                everyone = np.ones(len(live.site_ids), bool)
                for meter_id in METER_IDS if feeder.metered else ():
                    live.read(now_s, meter_id, now_s, kw + 1e-4 * (now_s % 100))
                if not feeder.metered:
                    new = PlainSum(live.ranges, 1.0, np.random.default_rng(0))
                    live_sum = self._sums.setdefault(feeder.feeder_id, new)
                    live.read_sum(now_s, live_sum.tick(int(now_s // 10), now_s, kw * everyone))
                live.decisions(now_s, everyone)
            self.clock._now_s += 10  # This wakes no owner.
        await DrawRecorder(self.store, self.clock).record(list(self.owners.values()))

    def open(self, page, role: str = "operator", feeder_id: str = "") -> None:
        """Logs in, with the browser's clock stopped. Reload the page to see a change."""
        stop_clock(page)
        never_give_up(page)
        page.goto(f"{self.url}/#feeder={feeder_id}")
        page.get_by_label("Operator's token").fill(self.tokens[role])
        page.get_by_role("button", name="Log in").click()
        expect(page.locator("#safety .verdict")).to_be_visible()

    def change(self, page, path: str, body: dict | None = None, method: str = "POST"):
        headers = {"Authorization": f"Bearer {self.tokens['operator']}"}
        answer = page.request.fetch(f"{self.url}/api/v1/{path}", method=method, headers=headers, data=body)
        assert answer.ok, answer.text()
        return answer.json()


@contextlib.contextmanager
def simulated_replica(folder, *feeders, timezone: str = "Pacific/Auckland") -> Iterator[SimulatedReplica]:
    """One that has decided its first round."""

    async def nothing(*_):
        pass

    async def survey(*_):
        return {"a": Status("a", "", "voting")}

    async def read_and_edit(*arguments):
        return tuple(map(replica.edit, await read(*arguments)))

    async def detail_and_edit(*arguments):
        found = await detail(*arguments)
        return replace(found, feeder=replica.edit(found.feeder))

    loop, read, detail = asyncio.new_event_loop(), FeederReader.read, FeederReader.detail
    threading.Thread(target=loop.run_forever, daemon=True).start()
    replica = SimulatedReplica(loop, feeders, timezone)
    with (
        pytest.MonkeyPatch.context() as patch,
        cluster_folders(folder, CoopKeys.create(), replica.bootstrap, ["a"]) as configs,
    ):
        for module in "api.server", "monitoring.monitor":
            patch.setattr(f"lowmere.replica.{module}.Client", lambda *_: replica.store)
        patch.setattr("lowmere.replica.api.server.check_clock", nothing)
        patch.setattr("lowmere.replica.api.connections.gc.freeze", int)
        for limit in "STALE_S", "OVERDUE_S":  # A record's age is in real seconds.
            patch.setattr(f"lowmere.replica.monitoring.draw_records.{limit}", math.inf)
        patch.setattr(SupervisorClient, "survey", survey)
        patch.setattr(FeederReader, "read", read_and_edit)
        patch.setattr(FeederReader, "detail", detail_and_edit)
        ((server, path),) = configs.items()
        replica.url = server.api_url
        try:
            replica.do(replica.start(read_replica_config(path)))
            yield replica
        finally:
            replica.do(replica.stop())
            loop.call_soon_threadsafe(loop.stop)
