"""A tree of limits on real replicas and the wall clock, under caps that an OpenADR 3 server sets."""

import asyncio
import contextlib
import time
from datetime import UTC, datetime

import numpy as np
import pytest

from lowmere.core.grid.site import DAY, Battery, Branch, Feeder, Site
from lowmere.runtime.clock import INTERVAL_S
from tests.deployment.coop import Coop, in_background, until
from tests.deployment.farms import connected
from tests.deployment.test_constraints import Yard
from tests.openadr.test_version_3 import event
from tests.openadr.vtn3 import Vtn3

pytestmark = pytest.mark.cluster
PLACES = ["pole"] * 3 + ["spur"] * 9 + ["ridge"] * 8
SITES = tuple(
    Site(f"farm-{n:02}", 30, Battery(400, 40, 0.95, 0.01), 80, 0, branch_id=place)
    for n, place in enumerate(PLACES)
)
BRANCHES = (
    Branch("pole", 230.0, parent_id="spur"),
    Branch("ridge", 1500.0),
    Branch("spur", 900.0, parent_id="ridge"),
)
FEEDER = Feeder("feeder", 1600, SITES, losses=0.0, branches=BRANCHES)
LIMITS = {"pole": (slice(3), 140), "spur": (slice(12), 480), "farm-19": (slice(19, 20), 30)}  # farms and kW


def events():
    """Each limit overrides a lower default, and a lower limit that has less priority."""
    start = datetime.fromtimestamp(time.time(), UTC).isoformat()
    for name, (_, kw) in LIMITS.items():
        usual = {"start": start, "targets": [name], "createdDateTime": start}
        yield event([kw], id=name, priority=1, reportDescriptors=[{"payloadType": "DEMAND"}], **usual)
        yield event([kw / 2], id=f"{name}-minor", priority=2, **usual)
        yield event(
            [kw / 2], id=f"{name}-default", kind="IMPORT_CAPACITY_SUBSCRIPTION", each="P9999Y", **usual
        )


def excesses(history):
    """Each limit's highest draw, if any recorded moment had it over. `history` is moment x farm, in kW."""
    highest_kw = {name: np.array(history)[:, rows].sum(1).max() for name, (rows, _) in LIMITS.items()}
    return {name: kw for name, kw in highest_kw.items() if kw > LIMITS[name][1] + 0.5}


async def record(yards, history):
    while True:
        history.append([yard.draw_kw for yard in yards])
        await asyncio.sleep(0.25)


async def held_by_events(coop):
    """Returns the farms' draws before there were limits, and all of them from when those were first kept."""

    def parts():
        return [sum(yard.draw_kw for yard in yards[rows]) / (kw + 0.5) for rows, kw in LIMITS.values()]

    def is_charging_under_each():  # Each is over its load.
        return all(0.55 < part <= 1 for part in parts())

    def fences():
        return {yard.farm.machine.battery.signal._held_fence for yard in yards}

    async with contextlib.AsyncExitStack() as stack, contextlib.AsyncExitStack() as serving:
        server = await serving.enter_async_context(Vtn3().serving())
        table = f'\n[openadr]\nurl = "{server.url}"\nven_name = "co-op"\nprogram_id = "limits"\n'
        for config in coop.configs:
            config.write_text(config.read_text() + table)
        coop.start_all()
        await asyncio.to_thread(coop.await_quorum)
        now = int(time.time() // INTERVAL_S)
        coop.load_tariff(
            {each: 0.05 if each < now + 3 else 0.4 for each in range(now - DAY, now + DAY)}, 0.03
        )
        yards, history = [Yard(coop.write_farm(site)) for site in SITES], []
        await stack.enter_async_context(connected(*(yard.farm for yard in yards)))
        running = [each for yard in yards for each in (yard.run(), yard.farm.keep_repeating())]
        await stack.enter_async_context(in_background(*running))
        await until(lambda: min(parts()) > 1, 300)
        before = [[yard.draw_kw for yard in yards]]

        server.events = {each["id"]: each for each in events()}
        await until(is_charging_under_each, 300)
        await stack.enter_async_context(in_background(record(yards, history)))
        await until(lambda: {yard.farm.machine.battery.signal.binding for yard in yards[:12]} == {"spur"})
        assert set(server.requests) == {("GET", "/events", b"")}

        await serving.aclose()
        owner, was = await asyncio.to_thread(coop.owner_of, "feeder"), max(fences())
        coop.replicas[int(owner.removeprefix("replica-"))].kill()
        await until(lambda: min(fences()) > was, 300)  # Charging may then wait for the next quarter-hour.
        recorded = len(history)
        await until(lambda: len(history) > recorded + 80)
        return before, history


def test_a_nested_spur_a_transformer_of_three_farms_and_one_site_keep_to_limits_that_openadr_set(tmp_path):
    with contextlib.ExitStack() as stack:
        coop = Coop(tmp_path, stack, 3, (FEEDER,), round_s=20)
        before, history = asyncio.run(held_by_events(coop))
        assert excesses(before).keys() == LIMITS.keys()
        assert not excesses(history)
        shown = coop.run("feeders", "show-constraints", "feeder").stdout
        assert "branch pole: 230 kW, firm cap 0 kW, 3 site(s), inside spur, held with no sum" in shown
        assert "branch spur: " in coop.run("status").stdout
        assert "branch pole: 140 kW, not measured" in coop.run("status", "--feeder", "feeder").stdout
