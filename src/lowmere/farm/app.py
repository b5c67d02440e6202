"""A real farm's program: its round client, control loop, database and status, put together."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable, Iterator
from functools import partial
from importlib.metadata import version
from pathlib import Path

from lowmere.client.connection import dialler
from lowmere.client.renewal import expiry_trouble, keep_renewed
from lowmere.core.control.checks import Devices
from lowmere.core.control.decide import COMMAND_TIMEOUT_S
from lowmere.core.control.dispatch import has_battery
from lowmere.core.control.health import Scale
from lowmere.core.control.step import Bounds, passes_award
from lowmere.core.control.sun import SunForecast
from lowmere.core.grid.site import DAY, Site
from lowmere.core.grid.tariff import RoundInputs, prices
from lowmere.core.protocol.farm import local
from lowmere.core.protocol.messages import HealthReport
from lowmere.devices.batteries import ReservingDriver
from lowmere.devices.batteries.reloading import ReloadingDriver
from lowmere.devices.home_assistant import HomeAssistant
from lowmere.farm.background_writer import BackgroundWriter
from lowmere.farm.backup import BackupGuard
from lowmere.farm.buffered_writer import SEND_WAIT_S, BufferedWriter
from lowmere.farm.config import FarmConfig
from lowmere.farm.control_loop import SAMPLE_S, ControlLoop
from lowmere.farm.database import LOCK_WAIT_S, FarmDatabase
from lowmere.farm.duplicate import DuplicateDetector
from lowmere.farm.farmer_view import FarmerView, farmer_view
from lowmere.farm.going_live import Pass
from lowmere.farm.health import FaultFilter
from lowmere.farm.home_assistant import keep_showing
from lowmere.farm.keep_full import keep_full_until_s
from lowmere.farm.page.server import FarmPage
from lowmere.farm.reason import Situation, reason
from lowmere.farm.rotation import KeyRotator
from lowmere.farm.round_client import RoundClient
from lowmere.farm.status import ImportLimit, PlannedStep, RunningStatus, answering, own_limits
from lowmere.farm.supervision import keep_running
from lowmere.farm.weather import keep_forecasting
from lowmere.runtime.clock import INTERVAL_S, Clock

log = logging.getLogger(__name__)

HEALTH_EVERY_S = 1.0
ASK_FOR_LISTS_S = 3600.0  # between requests for the replica list, so that a revoked replica is left


class FarmApp:
    """All the tasks of one farm. `driver_for` opens the battery's driver for a site's figures."""

    def __init__(
        self,
        config: FarmConfig,
        driver_for: Callable[[Site], ReservingDriver],
        clock: Clock,
        passed: Pass | None = None,
        waits_for_disk: bool = False,
    ) -> None:
        """Create it in a running event loop. Only a simulation that sets the time itself `waits_for_disk`."""
        self._files = None if waits_for_disk else BackgroundWriter()
        self._config, self._clock, self._passed = config, clock, passed or Pass("")
        self._started_s = clock.uptime_s()
        self._writer = BufferedWriter(FarmDatabase(Path(config.data_dir)), clock)
        self._tls = config.tls.client()
        self._list_cache = config.replica_list_cache()
        self._duplicates = DuplicateDetector(clock)
        dial = self._duplicates.backing_off(self._writer.recording(dialler(self._tls, self._list_cache)))
        # The client for rounds. What steers the battery is `controller.machine.battery`.
        self.round_client = RoundClient(config, clock, dial, list_cache=self._list_cache, writer=self._files)
        self.round_client.ticks.record = self._writer.note_sent
        driver = ReloadingDriver(driver_for, self.round_client.machine)
        backup = BackupGuard(driver, passed)
        is_tried = config.shadow or not passed or config.site.battery.kwh * config.site.battery.kw > 0
        is_undated = driver.has_undated_meter and not self._passed.is_for_stand_ins
        timeout_s = 0.0 if config.shadow else max(self._passed.timeout_s, driver.fixed_timeout_s)
        devices = Devices(config.shadow, is_tried, self._passed.has_own_programme, is_undated, timeout_s)
        devices = devices._replace(needs_grid_switch=self._passed.needs_grid_switch)
        self.loop = ControlLoop(self.round_client, driver, self._writer, clock, backup, devices)
        self._states_solar = config.states_solar and driver.reads_solar
        self._untried: list[str] = []  # the figures that now matter, and whose scale nothing has shown
        self._set_scale(is_proved=not self._passed.untried_kw)  # until the logbook is read
        self.page = config.page and FarmPage(config, config.page, clock, self.view)
        self._keep_full_until_s: float | None = None
        self._reading_switch = asyncio.Lock()  # Or an earlier read could end last.
        self._viewing = asyncio.Lock()  # Visitors get one thread between them.

    async def run(self) -> None:
        """Run the farm until cancelled, and then stop its battery."""
        try:
            for take_up in self.loop.resume, self.follow_switch, self.judge_scales:
                try:
                    await take_up()
                except Exception:  # Whatever its disk holds, it starts as a farm with an empty one would.
                    log.exception("starting without part of what the disk holds")
            async with answering(Path(self._config.data_dir), self.describe), asyncio.TaskGroup() as tasks:
                for task in self._tasks():
                    tasks.create_task(keep_running(task))
        finally:
            await self.stop()

    def _tasks(self) -> Iterator[Callable[[], Awaitable[object]]]:
        client, config = self.round_client, self._config
        rotator = KeyRotator(config, client, self._tls)
        yield from (client.link.run, client.keep_repeating, rotator.run)
        yield partial(
            keep_renewed, config.tls, self._tls, client.link.addresses, self._renewal, rotator.write
        )
        yield self.loop.run
        yield partial(client.ticks.keep_asking_for_lists, ASK_FOR_LISTS_S)
        yield from (self.loop.keep_recalling, self._writer.keep_writing, self.keep_reporting_health)
        if config.weather:
            yield partial(keep_forecasting, config.weather, self._plan_by, self._writer.note_sent)
        yield from (self._keep_following_switch, self._keep_judging_scales)
        if self.page:
            yield self.page.run
        if home := config.home_assistant:
            yield lambda: keep_showing(HomeAssistant(home, "home_assistant", Path()), self.view)

    async def stop(self) -> None:
        """Stop the battery, and save what has been measured."""
        await self.loop.stop()
        await self._writer.write(2 * LOCK_WAIT_S)
        await self._writer.sync()
        if self._files:
            await self._files.flush(LOCK_WAIT_S)

    def _plan_by(self, sun: SunForecast) -> None:
        self.round_client.machine.battery.planning.sun = sun

    async def _renewal(self, address: str) -> bytes:
        return await self.round_client.link.new_certificate(self._config.identity().card, address)

    async def keep_reporting_health(self) -> None:
        """Tell the co-op which parts have a lasting fault, and the battery's response time."""
        software, faults = version("lowmere"), FaultFilter()
        while True:
            await asyncio.sleep(HEALTH_EVERY_S)
            troubled = self._flags()
            if self.loop.turned_s is not None or "control" in troubled:  # Before that, nothing is known.
                flags = faults.update(troubled, HEALTH_EVERY_S)
                self.round_client.link.report(
                    HealthReport(software, flags, self.loop.battery.response.reported_s)
                )

    async def follow_switch(self) -> None:
        """Take up the farmer's switch, which the page or a command may have turned."""
        folder, now_s = Path(self._config.data_dir), self._clock.now_s()
        async with self._reading_switch:
            self._keep_full_until_s = await asyncio.to_thread(keep_full_until_s, folder, now_s)
        self.loop.battery.keeps_full = self._keep_full_until_s is not None

    async def _keep_following_switch(self) -> None:
        while True:
            await self.follow_switch()
            await asyncio.sleep(SAMPLE_S)

    async def judge_scales(self) -> None:
        """A figure whose scale may be too small may hide demand, just as panels that nobody has stated do."""
        if self._passed.untried_kw:
            logbook = FarmDatabase(Path(self._config.data_dir))
            with contextlib.suppress(OSError):  # That is shown already.
                self._untried = await asyncio.to_thread(self._passed.in_doubt, logbook)
                self._set_scale(is_proved=not await asyncio.to_thread(self._passed.unproved, logbook))

    def _set_scale(self, is_proved: bool) -> None:
        is_doubted = self._untried or not self._states_solar
        self.loop.battery.scale = (
            Scale.DOUBTED if is_doubted else Scale.PROVED if is_proved else Scale.UNPROVED
        )

    async def _keep_judging_scales(self) -> None:
        while self._passed.untried_kw:
            await asyncio.sleep(INTERVAL_S)
            await self.judge_scales()

    async def view(self) -> FarmerView:
        """What the farmer is shown. To spare the disk it writes nothing, so money may be minutes old."""
        async with self._viewing:
            await self.follow_switch()
            logbook = FarmDatabase(Path(self._config.data_dir))
            return await asyncio.to_thread(farmer_view, self._status(), logbook, self._clock.now_s())

    async def describe(self) -> RunningStatus:
        """What the farm is doing now, for `lowmere farm status`."""
        await self._writer.write(4 * SEND_WAIT_S)  # The command reads savings and messages from the file.
        return self._status()

    def _bounds(self) -> Bounds | None:
        """The last command's, with any room beyond the award that the signal releases."""
        bounds, signal = self.loop.command.bounds, self.round_client.machine.battery.signal.held
        if bounds and signal.is_fresh(self._clock.uptime_s()) and passes_award.py_func(bounds, signal):
            return bounds._replace(award_kw=bounds.measured_kw)
        return bounds

    def _status(self) -> RunningStatus:
        machine, loop, limit = self.round_client.machine, self.loop, self._import_limit()
        sample, command, bounds = loop.sample, loop.command, self._bounds()
        ceiling_kw = bounds and (bounds.award_kw if limit.kind == "bold" else bounds.allowance_kw)
        active = machine.limits.active_limits(self.round_client.moment())
        within_kw = local.binding_share_kw(machine.site, self._interval(), active)
        return RunningStatus(
            shadow=self._config.shadow,
            connected_to=self.round_client.link.owner,
            version=machine.limits.running_version(self.round_client.moment()),
            round=machine.heard_round,
            fallback=self._why_in_fallback(),
            share_kw=machine.site.share_kw,
            within_kw=within_kw if active.fallback else None,
            import_kw=machine.site.import_kw,
            backup_kwh=machine.site.backup_kwh,
            reserve_kwh=loop.backup.reserve_kwh,
            troubles=self._troubles(),
            remark=loop.remark,
            load_kw=loop.load_kw,
            setpoint_kw=command.setpoint_kw,
            battery_kw=None if "battery" in command.troubles else _finite(sample.battery_kw),
            response_s=loop.battery.response.reported_s or None,
            stored_kwh=sample.stored_kwh if command.is_tracked else None,
            ceiling_kw=None if ceiling_kw is None else _finite(ceiling_kw),
            limit=limit,
            grant_kw=float(loop.battery.control_state["grant_kw"]) if command.bounds else None,
            plan=[] if loop.battery.keeps_full else self._plan(),
            reason="Shadow mode, so this is not really done: " * self._config.shadow
            + self._reason(ceiling_kw, active.outlook),
            keep_full_until_s=self._keep_full_until_s,
            battery_kwh=machine.site.battery.kwh,
            timezone=active.outlook.timezone if active.outlook else "UTC",
            currency=active.outlook.currency if active.outlook else "",
            refusal=self._refusal(),
            own_limits=own_limits(active.outlook, machine.site.site_id, self._clock.now_s()),
            asked_kw=loop.request[0],
            held_by=loop.request[1],
        )

    def _reason(self, ceiling_kw: float | None, outlook: RoundInputs | None) -> str:
        battery, command, sample = self.loop.battery, self.loop.command, self.loop.sample
        if not has_battery(battery.site):
            return "This farm has no battery to run."
        if self._faults().keys() & {"battery", "setpoint", "control"}:
            return "The battery has a fault, and may not be doing what it is told."
        if not command.bounds or ceiling_kw is None:
            return "Idle, until it has readings and a clock that it can trust."
        if battery.keeps_full != bool(
            battery.control_state["keeps_full"]
        ):  # No turn has seen the switch yet.
            return "Starting to fill." if battery.keeps_full else "Going back to its plan."
        targets, price = battery.inputs.targets, ""
        if battery.fresh_signal(self._clock.uptime_s()):  # The control step then sets this aside too.
            targets = targets._replace(required_discharge=0.0)
        if outlook and prices(outlook, self._interval(), 1):
            price = f"{targets.import_price:.3f} {outlook.currency}".strip() + " per kWh"
        grant_kw, load_kw = float(battery.control_state["grant_kw"]), sample.grid_kw - sample.battery_kw
        limits = command.bounds, (holder := self.loop.holder).bound, grant_kw
        figures = load_kw, battery.stored_kwh, command.setpoint_kw
        is_refilling, is_shedding = (bool(battery.control_state[i]) for i in ("is_refilling", "is_shedding"))
        flags = is_refilling, not self.round_client.link.owner, is_shedding
        now = Situation(battery.site, targets, *limits, *figures, battery.keeps_full, price, *flags)
        demand_kw, solar_kw = battery.history.at(self._interval())
        measured_kw = None if self._config.shadow else sample.battery_kw
        now, is_refused = now._replace(binding=holder.binding), bool(self._refusal())
        return reason(
            now._replace(mean_load_kw=demand_kw - solar_kw, measured_kw=measured_kw, is_refused=is_refused)
        )

    def _refusal(self) -> str:
        link = self.round_client.link
        said = link.refusal.detail if link.refusal else ""
        return "" if link.owner else expiry_trouble(self._config.tls) or said

    def _import_limit(self) -> ImportLimit:
        controller, bounds = self.round_client, self._bounds()
        machine, moment = controller.machine, controller.moment()
        if controller.clock_is_wrong:
            return ImportLimit("firm", "its clock is wrong")
        if not has_battery(machine.site):
            return ImportLimit("firm", "it has no battery to steer")
        if not bounds:
            return ImportLimit("firm", "it can't steer the battery")
        signal = machine.battery.fresh_signal(moment.uptime_s)
        level = signal and (-max(signal.discharge, 0.0) or 1 - signal.cut)
        if machine.limits.check_refusal:
            why = "it could not answer the last check"
        elif self._why_in_fallback():
            why = "it is in fallback"
        elif not (machine.outcome and machine.outcome.limit.cleared):
            why = "the last round sold nothing"
        elif bounds.award_kw <= bounds.allowance_kw:
            why = "its bids were awarded no more at present"
        elif signal and not signal.releases_awards:
            why = "the feeder's meters are in doubt, or only one reports"
        elif signal:
            return ImportLimit("bold", "the live signal is fresh", level)
        elif controller.signal_trouble:
            why = f"it refuses the live signal: {controller.signal_trouble}"
        else:
            why = machine.battery.signal.why_none(moment.uptime_s)
        return ImportLimit("firm", why, level)

    def _why_in_fallback(self) -> str | None:
        machine, moment = self.round_client.machine, self.round_client.moment()
        if not machine.limits.in_fallback(moment):
            is_cut = machine.limits.is_under_unchecked_cut(moment)
            return "no round has been checked against the cap that is in force" if is_cut else None
        if machine.limits.holds_a_future_outcome(moment):
            return f"by its clock, round {machine.heard_round}, whose outcome it saved, has not begun"
        if machine.limits.is_sent_to_share:
            if (refusal := self.round_client.link.refusal) and refusal.is_shut_out:
                return refusal.detail
            return "every farm is held to its share, by the operator or until a new cap has been checked"
        if machine.trust.rebooted:
            return "it has heard no round's outcome since it started"
        return f"it has heard no outcome since that of round {machine.heard_round}"

    def _faults(self) -> dict[str, str]:
        """The troubles that the co-op is told of, by part. It is told the part, and never the sentence."""
        troubles = dict(self.loop.troubles)
        if (waited_s := self._clock.uptime_s() - (self.loop.turned_s or self._started_s)) > COMMAND_TIMEOUT_S:
            why = self.loop.failure or "the driver has not answered"
            troubles["control"] = f"{why} for {waited_s:.0f} s, so the battery is idle"
        if why := self.round_client.machine.limits.check_refusal:
            troubles["check"] = f"it could not answer the last one, and charges nothing until it can ({why})"
        if why := self.round_client.outcome_trouble:
            troubles["outcome"] = f"it refused the last one: {why}"
        if why := self.round_client.save_trouble:
            troubles["disk"] = f"it can't save, so it takes up no round's outcome: {why}"
        if why := self._why_no_limit_is_held():
            troubles["limit"] = f"nothing holds the network operator's limit for this farm, since {why}"
        if why := self._duplicates.trouble:
            troubles["duplicate"] = why
        if self.loop.recall_trouble:
            troubles["logbook"] = f"it can't be read, so plans rest on memory: {self.loop.recall_trouble}"
        if self._writer.trouble:
            troubles["logbook"] = f"new readings and messages are only in memory: {self._writer.trouble}"
        return troubles

    def _flags(self) -> set[str]:
        """What the co-op is told: the faults, or else that solar is already held under a later cap."""
        return set(self._faults()) or ({"timer"} if self.loop.is_held_for_a_later_cap else set())

    def _why_no_limit_is_held(self) -> str:
        outlook, battery = self.round_client.machine.limits.outlook, self.loop.battery
        directions = {each.direction for each in (outlook and outlook.site_limits) or ()}
        if directions and self._config.shadow:
            return "it is in shadow mode"
        if (
            "export" in directions
            and battery.site.export_kw
            and not (battery.site.curtails and battery.can_curtail)
        ):
            return "it is not set up to limit its solar"
        if "export" in directions and not battery.inverter.is_believed:
            return "its inverter has ignored a limit within the last day"
        return ""

    def _troubles(self) -> dict[str, str]:
        link, machine, troubles = self.round_client.link, self.round_client.machine, self._faults()
        if not link.owner:
            troubles["link"] = expiry_trouble(self._config.tls) or link.trouble or "not connected yet"
        if self.page and self.page.trouble:
            troubles["page"] = self.page.trouble
        for name in self._untried:
            troubles["config"] = (
                f"the {name} figure is untried, and may be too small or silent, so it charges nothing, "
                f"and counts at its connection: run `lowmere farm check` again by day, with --{name}-kw"
            )
        if not self._states_solar:
            troubles["config"] = (
                "farm.toml does not say whether the farm has solar panels, so it charges nothing, and counts "
                'at its connection: add a [driver.solar] table, or `solar = "none"` under [driver]'
            )
        if machine.limits.is_charging_held:
            troubles["charging"] = (
                "one of the co-op's replicas was stolen, so it charges nothing until a round has followed "
                "the operator's confirmation of the caps and rosters"
            )
        if (listed := machine.trust.listed) != machine.site:
            troubles["listing"] = (
                f"the co-op lists import_kw {listed.import_kw:g} and backup_kwh {listed.backup_kwh:g}, but "
                f"it keeps to {machine.site.import_kw:g} and {machine.site.backup_kwh:g}, by farm.toml; if "
                "the listing is right, put it in farm.toml and restart the controller"
            )
        if (known := machine.battery.history.metered_slots(self._interval())) < DAY:
            troubles["history"] = (
                f"the last week has readings for {known} of the day's {DAY} quarter-hours, so the plan is "
                "a guess; wait a day, or use `lowmere farm import`"
            )
        outlook = machine.limits.active_limits(self.round_client.moment()).outlook
        if outlook and not prices(outlook, self._interval(), 1):
            troubles["prices"] = "the co-op has sent none, so there is nothing to plan for"
        return troubles

    def _plan(self) -> list[PlannedStep]:
        machine, now = self.round_client.machine, self._interval()
        active = machine.limits.active_limits(self.round_client.moment())
        is_planning = self.loop.command.bounds and not self.round_client.machine.limits.check_refusal
        forecast = (
            local.forecast(machine.battery, now, machine.battery.stored_kwh, active) if is_planning else None
        )
        return [
            PlannedStep(
                (now + step) * INTERVAL_S, float(price), float(load), float(battery), _finite(ceiling)
            )
            for step, (price, load, battery, ceiling) in enumerate(zip(*forecast or (), strict=True))
        ]

    def _interval(self) -> int:
        return int(self._clock.now_s() // INTERVAL_S)


def _finite(value: float) -> float | None:
    return float(value) if math.isfinite(value) else None
