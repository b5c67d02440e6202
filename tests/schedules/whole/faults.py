"""What each fault does. A fault is a context: it strikes on entry, and is mended on exit."""

import asyncio
import math
import shutil
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from typing import TYPE_CHECKING

from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import time_at
from tests.schedules import workload
from tests.schedules.whole import plant, store
from tests.schedules.whole.events import Mended, Struck
from tests.schedules.whole.machines import Machine
from tests.schedules.whole.scenario import REPLICAS, Fault, Step

if TYPE_CHECKING:
    from tests.schedules.whole.world import World

Spell = AsyncIterator[None]


class Faults:
    def __init__(self, world: "World") -> None:
        self._world, self._loop = world, world.loop
        self._lasting: list[AsyncExitStack] = []

    async def play(self, fault: Fault) -> None:
        world = self._world
        await asyncio.sleep(fault.at_s)
        if fault.after:
            await world.until_stored(fault.after)
        machines = self._targets(fault.target)
        world.record(Struck(fault, tuple(each.name for each in machines)))
        async with AsyncExitStack() as stack:
            for arguments in [(each,) for each in machines] if fault.target else [()]:
                strike = asynccontextmanager(getattr(self, fault.kind))
                await stack.enter_async_context(strike(*arguments, fault.detail))
            if fault.spell_s == math.inf:
                self._lasting.append(stack.pop_all())
                return
            await asyncio.sleep(fault.spell_s)
        world.record(Mended(fault))

    def _targets(self, target: str) -> list[Machine]:
        owner = self._world.owner
        named = {
            "owner": (owner,),
            "bystander": (min(set(REPLICAS) - {owner}),),
            "replicas": REPLICAS,
            "": (),
        }
        starts = named.get(target, target)
        return [machine for name, machine in self._world.machines.items() if name.startswith(starts)]

    # Of one machine.

    async def kill(self, machine: Machine, program: str) -> Spell:
        self._loop.kill(machine.processes[program])
        yield
        self._world.start_programs(machine)

    async def stop_worker(self, machine: Machine, _: str) -> Spell:
        """It is asked to stop, and so hands its feeders over first. It does not come back."""
        self._world.sigterms[machine.name].set()
        yield

    async def restart(self, machine: Machine, _: str) -> Spell:
        """A farm's program is asked to stop, and is killed if it has not by the end of the spell."""
        (process := machine.processes["farm"]).task.cancel()
        yield
        self._loop.kill(process)
        self._world.start_programs(machine)

    async def pause(self, machine: Machine, program: str) -> Spell:
        processes = [each for name, each in machine.processes.items() if program in ("", name)]
        for process in processes:
            process.pauses += 1
        yield
        for process in processes:
            self._loop.resume(process)

    async def power_cut(self, machine: Machine, disk: str) -> Spell:
        """An old disk is the copy that was taken after the first round."""
        had_power, machine.has_power = machine.has_power, False
        for process in machine.processes.values():
            self._loop.kill(process)
        data = self._world.folder / machine.name / "data"
        if disk != "same":
            shutil.rmtree(data)
            shutil.copytree(data.with_name("old"), data) if disk == "old" else data.mkdir()
            self._world.is_emptied[machine.name] = disk == "empty"
        yield
        if had_power:
            self._world.boot(machine)

    async def partition(self, machine: Machine, side: str) -> Spell:
        def parts(one: Machine, other: Machine, port: int) -> bool:
            if one is not machine:
                return False
            if other.name in REPLICAS:
                return side in ("everything", "replicas") or (side == "relays" and port != store.PORT)
            return side in ("everything", "farms")

        self._loop.partitions.append(parts)
        yield
        self._loop.partitions.remove(parts)

    async def reset_connections(self, machine: Machine, _: str) -> Spell:
        for each in [each for each in self._loop.sockets if each.process.machine is machine]:
            each.close()
        yield

    async def block_udp(self, machine: Machine, _: str) -> Spell:
        self._loop.udp.blocked[machine] += 1
        yield
        self._loop.udp.blocked[machine] -= 1

    async def block_tls(self, machine: Machine, _: str) -> Spell:
        self._loop.without_tcp[machine] += 1
        yield
        self._loop.without_tcp[machine] -= 1

    async def wrong_clock(self, machine: Machine, error_s: float) -> Spell:
        machine.clock_error_s += error_s
        yield
        machine.clock_error_s -= error_s

    async def wrong_gain(self, machine: Machine, gain: float) -> Spell:
        self._world.meter_gains[machine.name] = gain
        yield
        del self._world.meter_gains[machine.name]

    async def stall_battery(self, machine: Machine, _: str) -> Spell:
        self._world.yards[machine.name].is_stalled = True
        yield
        self._world.yards[machine.name].is_stalled = False

    async def late_figure(self, machine: Machine, figure: str) -> Spell:
        self._world.yards[machine.name].late_figure = figure
        yield
        self._world.yards[machine.name].late_figure = ""

    async def frozen_figure(self, machine: Machine, figure: str) -> Spell:
        self._world.yards[machine.name].frozen_figure = figure
        yield
        self._world.yards[machine.name].frozen_figure = ""

    async def fail_writes(self, machine: Machine, _: str) -> Spell:
        self._world.yards[machine.name].fails_writes = True
        yield
        self._world.yards[machine.name].fails_writes = False

    # Of the whole feeder.

    async def lose_packets(self, chance: float) -> Spell:
        self._loop.loss = chance
        yield
        self._loop.loss = 0.0

    async def drop_datagrams(self, chance: float) -> Spell:
        self._loop.udp.dropped = chance
        yield
        self._loop.udp.dropped = 0.0

    async def slow_store(self, by_s: float) -> Spell:
        self._world.store.slow_by_s = by_s
        yield
        self._world.store.slow_by_s = 0.0

    async def raise_load(self, factor: float) -> Spell:
        for yard in self._world.yards.values():
            yard.rise = factor
        yield
        for yard in self._world.yards.values():
            yard.rise = 1.0

    async def overload(self, part: float) -> Spell:
        """Every farm's demand is at least this part of a small farm's connection."""
        for yard in self._world.yards.values():
            yard.least_demand_kw = part * workload.IMPORT_KW
        yield
        for yard in self._world.yards.values():
            yard.least_demand_kw = 0.0

    async def pumps(self, part: float) -> Spell:
        """Farms with no sun draw this part of their connections."""
        yards = [yard for yard in self._world.yards.values() if not yard.site.export_kw]
        for yard in yards:
            yard.least_demand_kw = part * yard.site.import_kw
        yield
        for yard in yards:
            yard.least_demand_kw = 0.0

    async def cloud(self, part: float) -> Spell:
        for yard in self._world.yards.values():
            yard.sky = part
        yield
        for yard in self._world.yards.values():
            yard.sky = 1.0

    # The operator's.

    async def step(self, step: Step) -> Spell:
        await self._world.operator.add_step(step)
        yield

    async def branch_cap(self, part: float) -> Spell:
        (branch,) = self._world.feeder.summed_branches
        await self._world.operator.add_branch_cap(branch.branch_id, part * branch.cap_kw)
        yield
        await self._world.operator.cancel_caps()

    async def pole_cap(self, part: float) -> Spell:
        (pole,) = (each for each in self._world.feeder.branches if each.branch_id == "pole")
        await self._world.operator.add_branch_cap("pole", part * pole.cap_kw)
        yield
        await self._world.operator.cancel_caps()

    async def export_cap(self, part: float) -> Spell:
        await self._world.operator.add_export_cap(part * self._world.feeder.export_cap_kw)
        yield
        await self._world.operator.cancel_caps()

    async def import_limit(self, machine: Machine, cap_kw: float) -> Spell:
        await self._world.operator.add_site_limit(machine.name, "import", cap_kw)
        yield
        await self._world.operator.cancel_caps()

    async def export_limit(self, machine: Machine, cap_kw: float) -> Spell:
        await self._world.operator.add_site_limit(machine.name, "export", cap_kw)
        yield
        await self._world.operator.cancel_caps()

    async def cap(self, part: float) -> Spell:
        await self._world.operator.add_cap(part * self._world.feeder.cap_kw)
        yield
        await self._world.operator.cancel_caps()

    async def cap_for_a_day(self, part: float) -> Spell:
        end = time_at(plant.FIRST + DAY).isoformat()
        await self._world.operator.add_cap(part * self._world.feeder.cap_kw, end)
        yield
        await self._world.operator.cancel_caps()

    async def order(self, name: str) -> Spell:
        await self._world.operator.order(name)
        yield
        await self._world.operator.order("resume")

    async def go_back(self, version: int) -> Spell:
        await self._world.operator.go_back(version)
        yield

    async def revoke(self, site_id: str) -> Spell:
        await self._world.operator.revoke(site_id)
        yield
