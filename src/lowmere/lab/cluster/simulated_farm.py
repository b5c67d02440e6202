"""A real farm controller, with a simulated meter and battery, and faults in its link and disk."""

import asyncio
import math
import time
from collections.abc import Callable
from functools import partial
from importlib.metadata import version
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from lowmere.client.connection import dialler
from lowmere.client.ticks import Heard
from lowmere.core.control.battery_response import BatteryResponse
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.protocol.farm.state import Dispatch
from lowmere.core.protocol.live_sum.messages import TickFromFarm
from lowmere.core.protocol.messages import HealthReport
from lowmere.core.protocol.outcome import Outcome, policy_sha256
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.lab.cluster import control_messages as control
from lowmere.lab.cluster.crashing_disk import CrashingDisk
from lowmere.lab.cluster.faulty_link import FaultyLink
from lowmere.lab.fleet.faults import FarmDisk, SiteFaults
from lowmere.lab.plant.feeder_load import STEP_S
from lowmere.lab.plant.site import CURTAILED, DEMAND, POWER, SOLAR, STORED, SimulatedSite
from lowmere.lab.run.history import History, HistoryRecorder
from lowmere.runtime.clock import INTERVAL_S, Clock

_SOFTWARE = version("lowmere")


class SimulatedFarm:
    """One farm of a farm host. `on_standing` hears whenever its connection or its last round has changed."""

    _health: HealthReport

    def __init__(
        self,
        hosted: control.HostedFarm,
        fault_seed: int,
        clock: Clock,
        history: History,
        on_standing: Callable[[control.FarmStanding], None],
    ) -> None:
        config = read_farm_config(Path(hosted.config))
        self.site_id, self.feeder_id = config.site.site_id, config.feeder_id
        self._config, self._clock, self._on_standing = config, clock, on_standing
        traces_kw = np.frombuffer(hosted.demand_kw), np.frombuffer(hosted.solar_kw)
        self._plant = SimulatedSite(config.site.battery, hosted.first_interval, *traces_kw, hosted.lag_s)
        if hosted.resume:
            self._plant.resume(*hosted.resume)
        self._can_curtail, self._demand_tariff = hosted.can_curtail, hosted.demand_tariff
        self._noise, self._place = hosted.noise, hosted.place
        self._adoptions: list[control.Adoption] = []
        self._adopted = 0  # the last. Saving it again, on a disk that had lost it, is no second adoption.
        self._version, self._cap_kw, self._stepped_s = 0, hosted.cap_kw, -math.inf
        self._recorder = HistoryRecorder(history, config, clock)
        dial = self._recorder.below_faults(dialler(config.tls.client(), config.replica_list_cache()))
        self.link = FaultyLink(config, dial, clock, fault_seed, self._report)
        self._disk = CrashingDisk(Path(config.data_dir), f"{fault_seed} {self.site_id}", self._on_crash)
        self._boot()
        # As in a study, it has run before: it has a week of readings, and has timed its battery.
        self.round_client.machine.battery.response = BatteryResponse(STEP_S + hosted.lag_s)
        self._report_response()

    def start(self, tasks: asyncio.TaskGroup) -> None:
        """Start connecting to the cluster."""
        client, self._tasks = self.round_client, tasks
        self._running = tasks.create_task(client.ticks.run()), tasks.create_task(client.link.run())

    def stop(self) -> None:
        """Hang up."""
        for task in self._running:
            task.cancel()

    def begin(self, round: int, faults: SiteFaults) -> None:
        """Start a round."""
        self.link.begin(round, faults)
        self._disk.begin(faults)

    def step(self, now_s: float) -> float:
        """Take one control step. Returns the kW that its battery and curtailment add until the next."""
        self._disk.crash_if_due()  # The round gave it nothing to save.
        plant, machine = self._plant, self.round_client.machine
        interval, into_s = divmod(int(now_s), INTERVAL_S)
        stored_kwh = float(plant.row[STORED]) if into_s else plant.reading(interval).stored_kwh
        plant.step(machine, now_s, self.round_client.turn)
        power_kw, self._stepped_s = float(plant.row[POWER]), now_s
        self._report_response()
        if self._config.site.battery.kwh:
            self._recorder.stepped(now_s, stored_kwh, power_kw)
        if into_s + STEP_S == INTERVAL_S:
            reading = plant.reading(interval)
            self._recorder.dispatched(interval, reading, plant.end(machine, interval, plant.row))
        return power_kw + float(plant.row[CURTAILED])

    def _report_response(self) -> None:
        if (response_s := self.round_client.machine.battery.response.reported_s) != self._health.response_s:
            self._health = replace(self._health, response_s=response_s)
            self.round_client.link.report(self._health)

    def has_yet_to_hear(self, outlook: RoundInputs | None) -> bool:
        """Whether it is connected, and doesn't know these caps."""
        saved = self.round_client.machine.trust.saved
        if not (outlook and (heard := saved.revised or saved.outlook) and self.link.to_owner):
            return False
        return _caps_in(heard) != _caps_in(outlook.for_farm(self.round_client.machine.site.site_id))

    def end_hour(self) -> control.Hour | None:
        """What the farm did in the hour. None if it took no step, and saved no version."""
        self._recorder.flush()
        if not (dispatches := self._plant.take_hour()) and not self._adoptions:
            return None
        dispatches = dispatches or (Dispatch(0.0, None, fallback=True),) * INTERVALS_PER_HOUR
        adoptions, self._adoptions = tuple(self._adoptions), []
        return control.Hour(self.site_id, dispatches, adoptions)

    def _boot(self) -> None:
        dial = self._recorder.above_faults(self.link.dial)
        self.round_client = RoundClient(self._config, self._clock, dial, self._on_saved, self._disk)
        ticks = self.round_client.ticks
        ticks.uses_udp, ticks.record = False, self._recorder.sent_datagram
        ticks.hear = partial(self._hear_datagram, ticks.hear)
        self._health = HealthReport(_SOFTWARE, ())
        self.round_client.link.report(self._health)
        machine, spoiler = self.round_client.machine, self.link.spoiler
        spoiler.attach(machine)
        machine.battery.can_curtail, machine.battery.inverter.took_limit = self._can_curtail, True
        machine.live.read_kw = self._live_kw
        machine.live.seeded_dither = partial(self._noise.dither, self._place)
        machine.live.seeded_noise = self._noise.words
        machine.live.kw_hook = lambda _, kw: spoiler.live_kw(kw, self._config.site, self._cap_kw)
        self._plant.give_history(machine.battery.history)
        self._plant.give_peaks(machine.battery.planning.peaks, self._demand_tariff)

    def _hear_datagram(
        self, hear: Callable[[Heard], TickFromFarm | None], message: Heard
    ) -> TickFromFarm | None:
        if not self.link.lets_hear(message):
            return None
        self._recorder.heard(message)
        return hear(message)

    def _live_kw(self, uptime_s: float) -> tuple[float, float] | None:
        """What it reports in a tick: the step's sample, or late in the step a fresh one.

        A real farm samples every few seconds, and the controller lets no older sample into the sum.
        """
        battery, row = self.round_client.machine.battery, self._plant.row
        if sampled_kw := battery.live_kw(uptime_s):
            return sampled_kw
        if uptime_s > self._stepped_s + STEP_S or not battery.live_kw(self._stepped_s):
            return None
        is_limited = battery.control_state["solar_limit_kw"] < math.inf
        shown_kw = battery.control_state["shown_kw"] if is_limited else row[POWER]
        return float(row[DEMAND] - row[SOLAR] + row[CURTAILED] + row[POWER]), float(shown_kw)

    def _on_crash(self, left: FarmDisk) -> None:
        """Other farms may share the process, so the controller is dropped, and a new one reads the disk."""
        self.stop()
        self.link.unplug()
        if left == "empty":
            self._plant.lose_readings()
        self._recorder.booted(self._plant.readings_from)
        self._boot()
        self.start(self._tasks)
        machine = self.round_client.machine
        # Only a save that the crash left whole is an adoption. What an old disk holds was saved long ago.
        if left == "kept" and machine.outcome and machine.version > self._version:
            self._on_saved(machine.outcome)
        self._version = machine.version
        self._report()

    def _on_saved(self, outcome: Outcome) -> None:
        held_s = time.time()
        if outcome.version not in (self._version, self._adopted):
            self._adopted = outcome.version
            self._adoptions.append(control.Adoption(outcome.version, policy_sha256(outcome.policy), held_s))
        self._version = outcome.version
        self._report()

    def _report(self) -> None:
        heard_round = max(self.round_client.machine.heard_round, self.link.unplugged_round)
        self._on_standing(control.FarmStanding(self.site_id, bool(self.link.to_owner), heard_round))


def _caps_in(own: RoundInputs) -> tuple[object, ...]:
    """A farm's caps, without its parts of them, which rest on what the owner has stored."""
    times = [span[:2] for each in own.charge_limits or () for span in each.spans]
    spans = [each.spans for each in own.site_limits or ()]
    return own.cap_kw, own.later_caps, own.branch_caps, own.export_caps, spans, times
