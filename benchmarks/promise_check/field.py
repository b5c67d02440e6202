"""What goes wrong at farms and meters, one thing at a time, while the replicas have faults of their own."""

import asyncio
import contextlib
import random
from functools import partial

from benchmarks.driver.coop import ENGINEER
from benchmarks.driver.machines import Machine
from benchmarks.driver.network import dropping
from benchmarks.promise_check.coop import PATIENCE_S, Coop
from benchmarks.promise_check.farmer import keep_full
from benchmarks.promise_check.faults import SLOW_SYNC_S, noted
from lowmere.farm.status import ask
from tests.promise_check.plant import BACKUP_KWH, DEMAND_KW, IMPORT_KW

HIGH_DEMAND_KW = 55.0  # Under every cap, so that any excess is the batteries'.


class FieldFaults:
    def __init__(self, coop: Coop, kinds: list[str] | None) -> None:
        self._coop, self._kinds, self._deck = coop, kinds or list(FIELD_FAULTS), []

    async def strike(self, _: str, rng: random.Random) -> None:
        """At random, but none twice before all have come. One that the layout can't have does nothing."""
        if self._coop.outdated <= self._coop.farms.keys():
            await self._upgrade_some(rng)
        self._deck = self._deck or rng.sample(self._kinds, len(self._kinds))
        farm = self._coop.farms[rng.choice(self._coop.sites)]
        await FIELD_FAULTS[self._deck.pop()](self, farm, rng.choice([3, 10, 34, 42]))

    def _unplugged(self, farms: list[Machine]) -> contextlib.AbstractContextManager:
        return dropping(farms, list(self._coop.replicas.values()))

    async def _pause(self, farm: Machine, for_s: float) -> None:
        with noted(self._coop, "farm pause", [farm], "field", "away"), farm.frozen():
            await asyncio.sleep(for_s)

    async def _cut(self, farm: Machine, for_s: float) -> None:
        with noted(self._coop, "farm cut", [farm], "field", "away"), self._unplugged([farm]):
            await asyncio.sleep(max(for_s, 34))

    async def _deafen(self, farm: Machine, for_s: float) -> None:
        await self._afflict(farm, "deaf")

    async def _silence_devices(self, farm: Machine, for_s: float) -> None:
        await self._afflict(farm, "silent")

    async def _misreport_battery(self, farm: Machine, for_s: float) -> None:
        if self._coop.meters:
            await self._afflict(farm, "lying")

    async def _afflict(self, farm: Machine, fault: str) -> None:
        """One of the faults that `site.py` knows, for longer than a grant lasts."""
        with noted(self._coop, f"farm {fault}", [farm], "field", fault):
            (farm.folder / fault).touch()
            await asyncio.sleep(30 + 2 * self._coop.round_s)
            (farm.folder / fault).unlink()

    async def _loosen_listing(self, farm: Machine, for_s: float) -> None:
        """For three rounds, the roster has a higher connection and a lower backup than the installer set."""
        coop, farm = self._coop, self._coop.farms["f00"]  # It has a backup in every layout.
        change = partial(coop.insist, ENGINEER, f"POST farms/{farm.name}", audit=f"farm_changed {farm.name} ")
        with noted(coop, "looser listing", [farm], "field", "loosened"):
            await change({"import_kw": IMPORT_KW + 20, "backup_kwh": BACKUP_KWH / 2})
            await asyncio.sleep(3 * coop.round_s)
            await change({"import_kw": IMPORT_KW, "backup_kwh": BACKUP_KWH})

    async def _thin_the_branch(self, farm: Machine, for_s: float) -> None:
        """Only seven of its farms are left."""
        branches = self._coop.branches
        if farms := [self._coop.farms[site] for site in branches.get("spur") or branches.get("mill", ())]:
            with noted(self._coop, "thin branch", farms, "field"), self._unplugged(farms[7:]):
                await asyncio.sleep(42)

    async def _reboot(self, farm: Machine, for_s: float, disk: str = "kept", is_cut: bool = False) -> None:
        what = f"farm reboot with {disk} disk" + " and no link" * is_cut
        traits = "field", *["disk"] * (disk != "kept")
        with noted(self._coop, what, [farm], *traits), self._unplugged([farm] * is_cut):
            await self._coop.kill(farm)
            await farm.change_disk(disk)
            if disk == "empty":
                await self._coop.import_history(farm)
            farm.start()
            await asyncio.sleep(for_s * is_cut)

    async def _speak_another_format(self, farm: Machine, for_s: float) -> None:
        if self._coop.outdated:
            return
        (flag := farm.folder / "other format").touch()
        await self._reboot(farm, 0)
        with noted(self._coop, "farm on another format", [farm], "field", "format"):
            await asyncio.sleep(34)
        flag.unlink()
        await self._reboot(farm, 0)

    async def _keep_full(self, farm: Machine, for_s: float) -> None:
        if self._coop.outdated:
            return
        made = await self._coop.must("farm", "page", farm.folder / "farm.toml", "--json")
        await self._reboot(farm, 0)
        async with asyncio.timeout(PATIENCE_S):
            while not await asyncio.to_thread(ask, farm.folder / "data"):
                await asyncio.sleep(1)
        await asyncio.sleep(2)
        await keep_full(self._coop, farm, made["password"])
        await self._reboot(farm, 0)
        await asyncio.sleep(12)

    async def _rotate(self, farm: Machine, for_s: float) -> None:
        with noted(self._coop, "farm rotation", [farm], "field"):
            await self._coop.insist(ENGINEER, f"POST farms/{farm.name}/rotate")
            await asyncio.sleep(for_s / 30)
        await self._reboot(farm, 0)

    async def _revoke(self, farm: Machine, for_s: float) -> None:
        """It runs on for three rounds, and a new computer then takes its place."""
        coop = self._coop
        with noted(coop, "farm revocation", [farm], "field"):
            await coop.insist(ENGINEER, f"POST farms/{farm.name}/revoke")
            coop.record("revoked", machine=farm.folder.name)
            await asyncio.sleep(3 * coop.round_s)
            await coop.kill(farm)
            await coop.join(farm.name, token := await coop.must("farms", "invite", farm.name))
            await coop.command("farm", "join", token, "--out", f"{farm.folder}-twin", forbidden="ENR-2")
            await asyncio.sleep(12)
            await coop.farms[farm.name].take_image()

    async def _blind_the_loop(self, farm: Machine, for_s: float) -> None:
        """The meters stop; or with none, only seven farms are left."""
        farms = [] if self._coop.meters else list(self._coop.farms.values())[7:]
        with noted(self._coop, "nothing measured", farms, "field", "blind"), self._unplugged(farms):
            await self._with_errors({}, 55)

    async def _with_errors(self, errors_kw: dict[str, float], for_s: float) -> None:
        sound, self._coop.errors_kw = self._coop.errors_kw, errors_kw
        await asyncio.sleep(for_s)
        self._coop.errors_kw = sound

    async def _spoil_a_meter(self, farm: Machine, for_s: float, errors_kw: dict[str, float]) -> None:
        if self._coop.layout.startswith("meter"):
            with noted(self._coop, f"meter {'low' if errors_kw else 'silent'}", [], "field", "meter"):
                await self._with_errors({"second": 0.0} | errors_kw, 70)

    async def _slow_the_disk(self, farm: Machine, for_s: float) -> None:
        with noted(self._coop, "farm slow disk", [farm], "field"), farm.slow_disk(SLOW_SYNC_S):
            await asyncio.sleep(34)

    async def _upgrade_some(self, rng: random.Random) -> None:
        """Once the replicas have been."""
        coop = self._coop
        for site in rng.sample(sorted(coop.outdated), min(len(coop.outdated), 3)):
            with noted(coop, "farm upgrade", [farm := coop.farms[site]], "field"):
                await coop.kill(farm)
                coop.upgrade(farm)
                farm.start()
                await asyncio.sleep(12)

    async def _step_the_load(self, farm: Machine, for_s: float) -> None:
        with noted(self._coop, "step in load", [], "field"):
            self._coop.set_demand(HIGH_DEMAND_KW)
        asyncio.get_running_loop().call_later(90, self._coop.set_demand, DEMAND_KW)


FIELD_FAULTS = {
    "pause": FieldFaults._pause,
    "cut": FieldFaults._cut,
    "deaf": FieldFaults._deafen,
    "rotate": FieldFaults._rotate,
    "revoke": FieldFaults._revoke,
    "nothing-measured": FieldFaults._blind_the_loop,
    "step-in-load": FieldFaults._step_the_load,
    "silent-devices": FieldFaults._silence_devices,
    "looser-listing": FieldFaults._loosen_listing,
    "thin-branch": FieldFaults._thin_the_branch,
    "false-battery": FieldFaults._misreport_battery,
    "silent-meter": partial(FieldFaults._spoil_a_meter, errors_kw={}),
    "low-meter": partial(FieldFaults._spoil_a_meter, errors_kw={"main": -500.0}),
    "other-format": FieldFaults._speak_another_format,
    "keep-full": FieldFaults._keep_full,
    "slow-disk": FieldFaults._slow_the_disk,
} | {
    f"reboot{'-alone' * is_cut}:{disk}": partial(FieldFaults._reboot, disk=disk, is_cut=is_cut)
    for disk in ("kept", "old", "empty")
    for is_cut in (False, True)
}
