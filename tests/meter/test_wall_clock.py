"""The live loop from end to end on the wall clock: three replicas, nine farm programs and two feeder meters.

The devices are stand-ins on real Modbus and MQTT, whose batteries answer at once. The sudden load is no
member's, so no farm can see it on its own meter, and only the signal can answer it. `-s` prints the times.
"""

import contextlib
import csv
import random
import threading
import time

import msgspec
import pytest

from examples import trial
from lowmere.farm import status
from lowmere.farm.going_live import record_pass
from tests.deployment.coop import eventually
from tests.devices.modbus import SubstationMeter, exported_watts
from tests.devices.mqtt import Broker, MqttFarm
from tests.devices.sunspec import SunSpecFarm
from tests.enrolment.conftest import InitialisedCoop

pytestmark = [pytest.mark.cluster, pytest.mark.timeout(1200 + 900)]  # It may wait out a whole quarter-hour.

CAP_KW, DEMAND_KW = 900, 50
PROMISED_S = 30  # docs/promises.md
WATCHED_S = 45


class MeteredCoop(InitialisedCoop):
    """The tutorial's co-op, in its cheap hours, with a larger load at each farm."""

    def __init__(self, folder, stack):
        self.other_load_kw = 0.0
        trial.write(folder)
        now = int(time.time() // 900)
        rows = (
            f"{trial.stamp(i)},{DEMAND_KW + random.uniform(-3, 3):.1f},0" for i in range(now - 8 * 96, now)
        )
        (folder / "meter.csv").write_text("\n".join(["time,demand_kw,solar_kw", *rows]))
        super().__init__(folder, stack, "abc", "--round-s=10")
        self.ask("tariff", "load", "tariff.csv")
        self.devices = {
            name: stack.enter_context(
                SunSpecFarm()
                if number % 2
                else MqttFarm(stack.enter_context(Broker(folder / "brokers" / name)))
            )
            for number, name in enumerate(trial.FARMS)
        }
        self.fill_batteries(100)
        stack.enter_context(self._flickering_loads())
        self.meters = [self._start_meter(name) for name in ("main", "second")]
        self._start_farms()

    @property
    def draw_kw(self):
        return self.other_load_kw + sum(each.demand_kw + each.battery_kw for each in self.devices.values())

    @property
    def battery_kw(self):
        return [each.battery_kw for each in self.devices.values()]

    def fill_batteries(self, percent):
        for device in self.devices.values():
            device.percent = percent

    def live(self):
        return [status.ask(self.folder / name / "data") for name in self.devices]

    @contextlib.contextmanager
    def _flickering_loads(self):
        ended = threading.Event()

        def flicker():
            while not ended.wait(0.2):
                for device in self.devices.values():
                    device.demand_kw = DEMAND_KW + random.uniform(-0.3, 0.3)

        (thread := threading.Thread(target=flicker)).start()
        try:
            yield
        finally:
            ended.set()
            thread.join()

    def _start_meter(self, name):
        meter = self._stack.enter_context(SubstationMeter(lambda: exported_watts(self.draw_kw)))
        self.ask("meter", "join", self.ask("meters", "add", "north", name)["token"], "--out", name)
        self._append(f"{name}/meter.toml", source=meter.source_table)
        self.start("meter", "run", f"{name}/meter.toml")
        return meter

    def _start_farms(self):
        self.ask("farms", "invite", "--all", "tokens.csv")
        for name, token in list(csv.reader((self.folder / "tokens.csv").read_text().splitlines()))[1:]:
            config = self.ask("farm", "join", token, "--out", name)["config"]
            path = self.folder / config
            path.write_text(path.read_text().replace("shadow = true", "shadow = false"))
            self._append(config, driver=self.devices[name].driver_table)
            record_pass(path)
            self.ask("farm", "import", config, "meter.csv")
            self.start("farm", "run", config)
            if name == trial.FARMS[0]:  # It compiles for all of them.
                eventually(lambda: self.live()[0], within_s=600)

    def _append(self, config, **table):
        with (self.folder / config).open("ab") as file:
            file.write(msgspec.toml.encode(table))


def seconds_over_the_cap(coop, load_kw):
    """From a sudden load until the last moment at which the feeder's true draw is over its cap."""
    coop.other_load_kw, start_s = load_kw, time.monotonic()
    peak_kw = coop.draw_kw
    assert peak_kw > 1.1 * CAP_KW
    over_s = 0.0
    while (elapsed_s := time.monotonic() - start_s) < WATCHED_S:
        over_s = elapsed_s if coop.draw_kw > CAP_KW else over_s
        time.sleep(0.05)
    print(
        f"\nMEASURED {peak_kw:.0f} kW was under the cap in {over_s:.1f} s, and ended at {coop.draw_kw:.0f} kW"
    )
    return over_s


def is_on_its_allowance(coop):
    """By each farm's word, and by what its battery really does."""
    return all(
        live.limit.kind == "firm"
        and live.limit.signal is None
        and device.demand_kw + device.battery_kw <= max(live.ceiling_kw or 0, DEMAND_KW) + 1
        for live, device in zip(coop.live(), coop.devices.values(), strict=True)
    )


def test_batteries_answer_a_sudden_load_and_lose_their_grants_when_the_meter_is_pulled(tmp_path):
    with contextlib.ExitStack() as stack:
        coop = MeteredCoop(tmp_path, stack)
        eventually(lambda: all(live and live.limit.signal is not None for live in coop.live()), within_s=300)

        # The worst case: the batteries are full, and the signal has long since released all charging.
        eventually(lambda: min(coop.battery_kw) > -1 and coop.live()[0].limit.signal == 1)
        # What a battery gave out before its first round, it refills over the rest of the quarter-hour.
        eventually(
            lambda: max(map(abs, coop.battery_kw)) < 1 and coop.live()[0].limit.signal == 1,
            within_s=900 - time.time() % 900 + 120,
        )
        while_idle_s = seconds_over_the_cap(coop, load_kw=600)
        assert max(coop.battery_kw) < 0

        coop.other_load_kw = 0
        coop.fill_batteries(10)
        eventually(lambda: coop.draw_kw > 0.9 * CAP_KW and min(coop.battery_kw) > 0)
        while_charging_s = seconds_over_the_cap(coop, load_kw=300)

        coop.other_load_kw = 0
        eventually(lambda: coop.draw_kw > 0.93 * CAP_KW and all(e.limit.kind == "bold" for e in coop.live()))
        granted_kw, pulled_s = coop.draw_kw, time.monotonic()
        for meter in coop.meters:
            meter.unplug()
        eventually(lambda: is_on_its_allowance(coop))
        lapsed_s = time.monotonic() - pulled_s
        allowed_kw = sum(max(live.ceiling_kw or 0, DEMAND_KW) for live in coop.live())
        print(f"\nMEASURED from {granted_kw:.0f} kW to allowances of {allowed_kw:.0f} kW in {lapsed_s:.1f} s")
        assert allowed_kw < granted_kw - 20, "the allowances were no lower, so this shows nothing"
        assert max(while_idle_s, while_charging_s, lapsed_s) <= PROMISED_S
