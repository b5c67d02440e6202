"""Load and faults; then every disk is lost and a backup restored; then load and faults on five replicas."""

import argparse
import asyncio
import contextlib
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

from benchmarks.driver.coop import ENGINEER
from benchmarks.operations_check.deployment import SHARE_KW, Deployment
from benchmarks.operations_check.farms import Farms
from benchmarks.operations_check.faults import Faults
from benchmarks.operations_check.workload import RACED_FARMS, READS, Workload
from lowmere.lab.checker.invariants import judged_with
from lowmere.runtime.clock import INTERVAL_S
from tests.operations_check.checker import RECORDED, check
from tests.operations_check.record import Event, Record, is_in_doubt

CALM_ROUNDS = 8  # for cuts to end, and for a version to be published and reach every farm


class Run:
    def __init__(self, options: argparse.Namespace, stack: contextlib.AsyncExitStack) -> None:
        self._options, self._marked = options, int(time.time() // INTERVAL_S) + 16
        self._coop = Deployment(options.out, options.farms, options.round_s, stack)
        self._farms = Farms(options.out, options.processes, self._marked, stack)
        self._workload = Workload(self._coop, self._farms, self._marked, options.seed)
        self._faults = Faults(self._coop, options.seed)

    async def run(self) -> None:
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(16))
        await self._set_up()
        await self._workload.lower_the_cap_past_a_temporary_one()
        backup = await self._load()
        for site in self._coop.sites[: RACED_FARMS // 2]:
            self._farms.cut_off(self._workload.folder_of(site), 8 * self._coop.round_s)
        await self._faults.lose_every_disk(backup)
        await self._workload.read_all(restored=True)
        await self._workload.resume(ENGINEER)
        await self._workload.order_after_a_restore()
        await self._load()

    async def _set_up(self) -> None:
        coop = self._coop
        await coop.found(3)
        await self._workload.prepare()
        while not (rounds := (await coop.insist(ENGINEER, f"GET {READS['rounds']}", op="rounds")).answer):
            await asyncio.sleep(1)
        epoch_s = (
            datetime.fromisoformat(rounds[0]["start"]).timestamp() - (rounds[0]["round"] - 1) * coop.round_s
        )
        first = {f"share/{site}": SHARE_KW for site in coop.sites}
        first |= {"cap": coop.cap_kw, f"login/{ENGINEER}": "operator"}
        fields = {"sites": coop.sites, "first": first, "marked": self._marked}
        coop.record("setup", epoch_s=epoch_s, round_s=coop.round_s, **fields)

    async def _load(self) -> Event:
        """Returns a backup that was taken in the thick of it."""
        coop, stop, for_s = self._coop, asyncio.Event(), self._options.rounds * self._options.round_s
        failing = [self._workload.folder_of(site) for site in coop.sites[: 3 * RACED_FARMS]]
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._workload.run(stop))
            tasks.create_task(self._faults.fail_farms(self._farms, failing, stop))
            backup = tasks.create_task(self._back_up(after_s=0.6 * for_s))
            if coop.recovery_epoch:
                await self._faults.grow()
            await self._faults.fail_replicas(for_s)
            stop.set()
        await self._wait_for_a_version()
        await self._workload.read_all(last=True)
        return backup.result()

    async def _back_up(self, after_s: float) -> Event:
        await asyncio.sleep(after_s)
        while (call := await self._coop.insist(ENGINEER, "GET backup", op="backup")).status != 200:
            await asyncio.sleep(0.5)
        return call

    async def _wait_for_a_version(self) -> None:
        start = time.time()
        await asyncio.sleep(CALM_ROUNDS * self._coop.round_s)
        self._coop.record("calm", start=start)


async def _run(options: argparse.Namespace) -> None:
    async with contextlib.AsyncExitStack() as stack:
        await Run(options, stack).run()


def _report(record: Record) -> bool:
    calls, faults = record["call"], Counter(fault.what for fault in record["fault"])
    versions = {outcome.version for outcome in record["outcome"]} - {0}
    print(f"{len(record.setup.sites)} farms, {len(versions)} versions, faults {dict(faults)}")
    print(f"{len(calls)} calls, {sum(map(is_in_doubt, calls))} of them in doubt\n")
    print(f"{'claim':<98}{'cases':>8}{'failures':>10}")
    report, invariants = check(record), judged_with(RECORDED)
    for each in invariants:
        print(f"{each.promise:<4}{each.text:<94}{report.checked[each]:>8}{report.broken[each]:>10}")
    for each, examples in report.examples.items():
        print(*(f"FAILED {each.text}: {example}" for example in examples), sep="\n")
    return not report.broken and all(report.checked[each] for each in invariants)


def main() -> None:
    parser = argparse.ArgumentParser(description=f"{__doc__} A claim with no cases fails too.")
    parser.epilog = "Orders just after a restore are tested in full only by long rounds: --round-s 15."
    parser.add_argument("--farms", type=int, default=100)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--round-s", type=int, default=3, help="use 5 or more for 900 farms")
    parser.add_argument("--rounds", type=int, default=25, help="of faults, before the loss and again after")
    parser.add_argument("--processes", type=int, default=3, help="for the farms")
    parser.add_argument("--out", type=Path, help="a new folder for the record and logs")
    parser.add_argument("--recheck", action="store_true", help="only check the record that is in --out")
    options = parser.parse_args()
    options.out = (options.out or Path(tempfile.mkdtemp(prefix="lowmere-operations-"))).resolve()
    if not options.recheck:
        options.out.mkdir(parents=True, exist_ok=True)
        print(f"recording in {options.out}", flush=True)
        asyncio.run(_run(options))
    sys.exit(0 if _report(Record.read(options.out)) else 1)


if __name__ == "__main__":
    main()
