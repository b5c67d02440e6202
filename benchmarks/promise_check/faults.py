"""The faults of replicas. Each episode undoes what it did, and the replicas must then settle."""

import asyncio
import contextlib
import itertools
import random
import signal
import time
from collections.abc import AsyncIterator, Callable, Iterator
from functools import partial

from benchmarks.driver.coop import ENGINEER
from benchmarks.driver.machines import Machine, send
from benchmarks.driver.network import dropping
from benchmarks.promise_check.clients import Clients
from benchmarks.promise_check.coop import ROOT, Coop
from tests.promise_check.plant import WRONG_CLOCK_S

API_PORT, RELAY_PORT = 7403, 7404
ROLES = "etcd", "api", "signer", "copy", "worker", "relay", "supervisor"
DISKS = "kept", "empty", "old", "image"
LONG_S = 45  # for a fault to be ridden out, and for what follows to be judged
SLOW_SYNC_S = 3.0
STRANGERS = 200  # connections to each port, in a flood
STILL_OPEN = {"slow-every-disk:300ms"}  # See the known issues. It ends a run, so it comes only by name.
EPISODES: dict[str, Callable] = {}


def episode(*variants: str) -> Callable:
    """Lists a method in EPISODES, once for each value of its argument."""

    def listed(method: Callable) -> Callable:
        name = method.__name__.replace("_", "-")
        EPISODES.update({f"{name}:{how}": partial(method, how=how) for how in variants} or {name: method})
        return method

    return listed


@contextlib.contextmanager
def noted(coop: Coop, what: str, machines: list[Machine], *traits: str) -> Iterator[None]:
    """Records a fault. `tests/promise_check/timeline.py` says what its traits mean."""
    start, replicas = time.time(), len(coop.replicas)
    try:
        yield
    finally:
        nodes = [each.name for each in machines]
        coop.record("fault", what=what, nodes=nodes, traits=traits, start=start, replicas=replicas)


class Faults:
    stops_when_ready = False

    def __init__(self, coop: Coop, clients: Clients, seed: int) -> None:
        self._coop, self._clients, self._rng = coop, clients, random.Random(f"{seed} replicas")
        self._turns = itertools.count()

    async def run(self, names: list[str] | None, for_s: float | None) -> None:
        """Each episode once, or as many as begin in this time."""
        usual = [name for name in EPISODES if name not in STILL_OPEN]
        names, began_s = names or self._rng.sample(usual, len(usual)), time.time()
        for name in itertools.cycle(names) if for_s else names:
            await asyncio.sleep(self._rng.choice([1, 3, 5, 8, 40]))
            if for_s and time.time() > began_s + for_s:
                return
            await self._upgrade_the_next()
            print(f"{time.time() - began_s:5.0f} s  {name}", flush=True)
            if self._rng.random() < 0.3:
                await self._rng.choice(self.all).take_image()
            round_s = self._coop.round_s  # Strike while a round is being collected, checked or signed.
            phase_s = self._rng.choice([0, round_s / 4]) + 0.6 * self._rng.random()
            await asyncio.sleep((phase_s - time.time()) % round_s)
            await EPISODES[name](self)
            await self._coop.settle()
            if self.stops_when_ready:
                await self._stop_the_next()

    async def _upgrade_the_next(self) -> None:
        """As the manual says. So the first faults strike a cluster of two releases."""
        for machine in [each for each in self.all if each.name in self._coop.outdated][:1]:
            await asyncio.sleep(LONG_S)
            with noted(self._coop, "upgrade", [machine], "membership"):
                self._coop.record("stopped", node=machine.name, code=await machine.shut_down())
                await machine.power_off()
                self._coop.upgrade(machine)
                machine.start()
                await self._coop.settle()
                await asyncio.sleep(30)
            await self._coop.settle()

    async def _stop_the_next(self) -> None:
        """`replicas list --wait` has just said that any may be stopped. They take turns, with no draw."""
        async with self.down([self.all[next(self._turns) % len(self.all)]], how="stop"):
            await self._expect_progress()
        await self._coop.settle()

    @property
    def all(self) -> list[Machine]:
        return list(self._coop.replicas.values())

    def _lineup(self, owner_first: float = 0.6) -> tuple[Machine, list[Machine], list[Machine]]:
        """A victim, which is the owner with this chance; as many others as may fail; and the rest."""
        order = self._rng.sample(self.all, len(self.all))
        if self._rng.random() < owner_first:
            order.sort(key=lambda each: each.name != self._coop.owner)
        split = (len(order) + 1) // 2
        return order[0], order[1:split], order[split:]

    def _victim(self) -> Machine:
        return self._lineup()[0]

    async def _a_while(self) -> None:
        await asyncio.sleep(self._rng.choice([0.5, 3, 8, 15, 36]))

    @contextlib.asynccontextmanager
    async def down(self, machines: list[Machine], disk: str = "kept", how: str = "kill") -> AsyncIterator:
        async def end(machine: Machine) -> None:
            if how == "stop":
                self._coop.record("stopped", node=machine.name, code=await machine.shut_down())
            await (machine.power_off() if how == "stop" else self._coop.kill(machine))
            await machine.change_disk(disk)

        with noted(self._coop, f"{how} with {disk} disk", machines, "out", *["disk"] * (disk != "kept")):
            await asyncio.gather(*map(end, machines))
            yield
            for machine in machines:
                machine.start()

    async def bounce(self, machines: list[Machine], disk: str = "kept", how: str = "kill") -> None:
        async with self.down(machines, disk, how):
            pass

    @contextlib.contextmanager
    def _paused(self, machines: list[Machine], role: str = "") -> Iterator[None]:
        with contextlib.ExitStack() as stack:
            stack.enter_context(noted(self._coop, f"pause {role}".strip(), machines, role or "out"))
            for machine in machines:
                found = stack.enter_context(machine.frozen(role))
                self._coop.record("processes", role=role, is_right=bool(found))
            yield

    @contextlib.contextmanager
    def _cut(self, machines: list[Machine], how: str = "both-ways") -> Iterator[None]:
        others = self.all + list(self._coop.farms.values()) * (how == "from-farms-too")
        with (
            noted(self._coop, f"cut {how}", machines, "out", "cut"),
            dropping(machines, others),
            dropping(others * (how != "outbound"), machines),
        ):
            yield

    def _crash(self, machine: Machine, role: str) -> None:
        send(signal.SIGKILL, found := machine.processes(role))
        expected = self._coop.workers if role in ("worker", "relay") else 1
        self._coop.record("processes", role=role, is_right=len(found) == expected)

    async def _expect_progress(self) -> None:
        """A change must be taken, and a round end, within a minute."""
        coop, start, is_made = self._coop, time.time(), False
        while not is_made and time.time() < start + 60:
            is_made = bool(await self._clients.try_login(ENGINEER, "witness", "viewer"))
            await asyncio.sleep(0.3)
        seen = set()
        while len(seen - {None}) < 2 and time.time() < start + 54 + coop.round_s:
            seen.add(getattr(await coop.call(ENGINEER, "rounds"), "newest", None))
            await asyncio.sleep(0.3)
        coop.record("progress", start=start, is_made=is_made and len(seen - {None}) > 1)

    @episode(*DISKS)
    async def kill(self, how: str) -> None:
        async with self.down([self._victim()], how):
            await self._a_while()

    @episode("one", "all")
    async def restart(self, how: str) -> None:
        async with self.down(self.all if how == "all" else [self._victim()], how="stop"):
            await self._a_while()

    @episode("one", "all")
    async def pause(self, how: str) -> None:
        with self._paused(self.all if how == "all" else [self._victim()]):
            await self._a_while()

    @episode("both-ways", "outbound", "from-farms-too")
    async def cut(self, how: str) -> None:
        with self._cut([self._victim()], how):
            await asyncio.sleep(10)
            await self._a_while()

    @episode("kill", "pause", "cut")
    async def lose_owner(self, how: str) -> None:
        owner = [self._lineup(owner_first=1)[0]]
        async with contextlib.AsyncExitStack() as stack:
            if how == "kill":
                await stack.enter_async_context(self.down(owner))
            else:
                stack.enter_context(
                    self._cut(owner, "from-farms-too") if how == "cut" else self._paused(owner)
                )
            await asyncio.sleep(LONG_S)

    @episode()
    async def slow_one_disk(self) -> None:
        owner = self._lineup(owner_first=1)[0]
        with noted(self._coop, "slow disk", [owner], "slow"), owner.slow_disk(SLOW_SYNC_S):
            await asyncio.sleep(LONG_S)
            await self._expect_progress()

    @episode("100ms", "300ms")
    async def slow_every_disk(self, how: str) -> None:
        with noted(self._coop, "every disk slow", self.all, "slow"):
            with contextlib.ExitStack() as stack:
                for machine in self.all:
                    stack.enter_context(machine.starting_on_a_slow_disk(int(how.removesuffix("ms")) / 1000))
                await self.bounce(self.all, how="stop")
            await self._coop.settle()
            await asyncio.sleep(LONG_S)
            await self._expect_progress()
            await self.bounce(self.all)

    @episode("ahead", "behind")
    async def wrong_clock(self, how: str) -> None:
        victim, offset_s = self._victim(), WRONG_CLOCK_S * (1 if how == "ahead" else -1)
        sound = dict(victim.env)
        with noted(self._coop, f"clock {how}", [victim], "clock"):
            victim.env |= {
                "PYTHONPATH": f"{ROOT}/tests/deployment/wrong_clock",
                "CLOCK_OFFSET_S": str(offset_s),
            }
            await self.bounce([victim])
            await asyncio.sleep(LONG_S)
            await self._expect_progress()
            victim.env = sound
            await self.bounce([victim])

    @episode("empty", "old")
    async def return_alone(self, how: str) -> None:
        with self._cut(victim := [self._victim()]):
            await self.bounce(victim, how)
            await asyncio.sleep(30)

    @episode(*ROLES)
    async def crash(self, how: str) -> None:
        victim = self._lineup(owner_first=1)[0]
        with noted(self._coop, f"crash {how}", [victim], how):
            self._crash(victim, how)
            await asyncio.sleep(3)
            if how == "supervisor":  # Its children must have gone with it.
                self._coop.record("processes", role="orphans", is_right=not victim.processes())
                await victim.power_off()
                victim.start()
        await self._expect_progress()

    @episode(*ROLES)
    async def hang(self, how: str) -> None:
        for for_s in self._rng.choice([2, 4, 8]), 38:  # It wakes before it is replaced, and then after.
            await self._coop.settle()
            with self._paused([self._victim()], how):
                await asyncio.sleep(for_s)

    @episode()
    async def crash_every_relay(self) -> None:
        with noted(self._coop, "crash relay", self.all, "relay"):
            for machine in self.all:
                self._crash(machine, "relay")
        await self._expect_progress()

    @episode("farms", "workers")
    async def cut_relay(self, how: str) -> None:
        """A replica's first relay, which alone reserves ticks. Its others still serve."""
        victim, others = [self._victim()], list(self._coop.farms.values()) if how == "farms" else self.all
        with noted(self._coop, f"cut relay from {how}", victim), dropping(victim, others, RELAY_PORT):
            await asyncio.sleep(LONG_S)

    @episode()
    async def hang_most_signers(self) -> None:
        victim, minority, _ = self._lineup()
        with self._paused([victim, *minority], "signer"):
            await asyncio.sleep(self._rng.choice([8, 16]))

    @episode("restart", "crash-etcd", "hang-worker", "cut")
    async def while_down(self, how: str) -> None:
        """A second fault, with as many replicas down as may be."""
        victim, minority, _ = self._lineup()
        async with self.down(minority):
            await asyncio.sleep(self._rng.choice([1, 8]))
            if how == "restart":
                await self.bounce([victim], how="stop")
            elif how == "crash-etcd":
                with noted(self._coop, "crash etcd", [victim], "etcd"):
                    self._crash(victim, "etcd")
            else:
                with self._cut([victim]) if how == "cut" else self._paused([victim], "worker"):
                    await asyncio.sleep(36)
            await self._expect_progress()

    @episode()
    async def kill_one_and_cut_another(self) -> None:
        """Among three that is a majority, so the disk is then kept."""
        victim, minority, _ = self._lineup()
        async with self.down([victim], self._rng.choice(DISKS) if len(minority) > 1 else "kept"):
            with self._cut(minority[:1]):
                await self._a_while()

    @episode()
    async def flood(self) -> None:
        """Strangers connect to every replica. Half of them send junk, and the rest send nothing."""
        before = [machine.processes() for machine in self.all]
        with noted(self._coop, "flood", [], "field"), contextlib.ExitStack() as stack:
            for machine, port, number in itertools.product(
                self.all, (API_PORT, RELAY_PORT), range(STRANGERS)
            ):
                with contextlib.suppress(ConnectionError, TimeoutError):
                    _, writer = await asyncio.wait_for(asyncio.open_connection(machine.host, port), 0.2)
                    stack.callback(writer.close)
                    writer.write(self._rng.randbytes(4096 * (number % 2)))
            await self._expect_progress()
            self._coop.record("flooded", is_intact=before == [machine.processes() for machine in self.all])

    @episode()
    async def kill_most(self) -> None:
        victim, minority, _ = self._lineup()
        async with self.down([victim, *minority]):
            await self._a_while()

    @episode()
    async def kill_all(self) -> None:
        victim, minority, rest = self._lineup()
        async with self.down([victim, *rest]), self.down(minority, self._rng.choice(DISKS)):
            await self._a_while()

    @episode()
    async def kill_during_a_rejoin(self) -> None:
        await self.bounce([self._victim()], self._rng.choice(DISKS))
        await asyncio.sleep(self._rng.uniform(1, 4))
        await self.bounce([self._rng.choice(self.all)])

    @episode("connected", "alone")
    async def put_back_a_clean_copy(self, how: str) -> None:
        """Such a disk says that it was stopped cleanly. The start after the copy may have reached nobody."""
        async with self.down([victim := self._victim()], how="stop"):
            await victim.take_image()
        if how == "alone":
            with self._cut([victim]):
                await asyncio.sleep(12)
        await self._coop.settle()
        await asyncio.sleep(4)
        await self.bounce([victim], self._rng.choice(["old", "image"]), self._rng.choice(["kill", "stop"]))

    @episode()
    async def outvote_with_a_clean_copy(self) -> None:
        """A bare majority stores changes. One of it forgets them, and meets only those that missed them."""
        victim, behind, ahead = self._lineup()
        with contextlib.ExitStack() as later:
            with self._cut(behind):
                await asyncio.sleep(4)
                async with self.down([victim], how="stop"):
                    await victim.take_image()
                await self._expect_progress()
                async with self.down([victim], "old", self._rng.choice(["kill", "stop"])):
                    later.enter_context(self._paused(ahead))
            await asyncio.sleep(20)

    @episode()
    async def replace(self) -> None:
        with noted(self._coop, "replace", [old := self._dispensable()], "membership"):
            await self._coop.kill(old)
            await self._bring_in("replace", old.name)
        await self._haunt(old)

    @episode()
    async def resize(self) -> None:
        """To four replicas and back, with one killed in between."""
        first, second = (self._add, self._remove)[:: 1 if len(self.all) == 3 else -1]
        await first()
        await self.kill("kept")
        await self._coop.settle()
        await second()

    def _dispensable(self) -> Machine:
        """Any but the first, since a farm with an empty disk knows only the addresses in its token."""
        return self._rng.choice(self.all[1:])

    async def _add(self) -> None:
        with noted(self._coop, "add", [], "membership"):
            await self._bring_in("add", f"r{next(self._coop.numbers)}")

    async def _remove(self) -> None:
        with noted(self._coop, "remove", [old := self._dispensable()], "membership"):
            await self._coop.must("replicas", "remove", old.name)
            del self._coop.replicas[old.name]
            self._coop.outdated.discard(old.name)
        await self._coop.settle()
        await self._haunt(old)

    async def _bring_in(self, verb: str, name: str) -> None:
        new = await self._coop.bring_in(verb, name)
        await self._coop.settle()
        await new.take_image()

    async def _haunt(self, old: Machine) -> None:
        """The machine of a replica that is no longer one comes back."""
        await old.power_off()
        old.start()
        for op in 4 * ["GET changes", "POST pause"]:
            await asyncio.sleep(1)
            await self._coop.call(ENGINEER, op, {} if "POST" in op else None, old, forbidden="REP-3")
        await old.power_off()
