"""Stand-ins behind the real drivers, on a `Rig`'s clock. Any request can be delayed, frozen or refused."""

import json
import math
from types import SimpleNamespace

from lowmere.devices import home_assistant, modbus
from lowmere.devices.batteries.modbus_profile import ByDirection, read_profile
from lowmere.devices.batteries.mqtt import MqttDriver
from lowmere.devices.mqtt import BrokerConnection
from lowmere.devices.registers import number_in, words_for
from tests.devices.sunspec import CurtailedFarm, StorageFarm, SunSpecFarm
from tests.drivers.rig import blocks


class Device:
    """A subclass has a driver's `table`, and the true `battery_kw`."""

    def __init__(self, rig):
        self.rig, self.load_kw, self.percent = rig, 20.0, 10
        self.faults, self.answers = {}, {}  # by request; `answers` has the last sound one to each
        self.set_kw, self.until_s = 0.0, 0.0
        self.own_kw = 0.0  # that its own programme would charge, if it has one and may use the grid
        self.writes_left = math.inf  # after which no request reaches it, as if its controller hung

    @property
    def battery_kw(self):
        return self.set_kw if self.rig.time_s < self.until_s else 0.0

    @property
    def demand_kw(self):
        return self.load_kw + 0.1 * math.sin(self.rig.time_s)

    async def serve(self, request, act, refusal, silence):
        """A delayed request is carried out, but answered too late. A frozen one is only answered."""
        if self.writes_left <= 0:
            raise silence
        self.writes_left -= request[0].startswith(("write", "services"))
        match self.faults.get(request):
            case "refuse":
                raise refusal
            case "delay":
                self.rig.time_s += modbus.TIMEOUT_S
                await act()
                raise silence
            case None:
                self.answers[request] = await act()
        return self.answers[request]


class OnModbus(Device):
    def __init__(self, rig, patch):
        def ask(request, *what):
            return self.serve(
                request, lambda: self.act(*what), modbus.Busy("is busy"), modbus.NoAnswer("late")
            )

        super().__init__(rig)
        patch.setattr(
            modbus.ModbusClient,
            "read",
            lambda _, unit, at, count, *more: ask(("read", unit, at, count), unit, at, count, None),
        )
        patch.setattr(
            modbus.ModbusClient,
            "write",
            lambda _, unit, at, words, *more: ask(("write", unit, at), unit, at, len(words), words),
        )


class Profiled(OnModbus):
    """It obeys each register at once. Its timeout's write renews its timer; or any, if that is a setting."""

    def __init__(self, name, rig, patch, folder):
        super().__init__(rig, patch)
        (folder / "acme.toml").write_text(blocks("adding-a-modbus-device.md", "toml")[0])
        self.profile, self.held = read_profile(name, folder), {}
        self.table = {"kind": "modbus", "profile": name, "host": "127.0.0.1", "solar": "none"}

    @property
    def battery_kw(self):
        may_use_grid = any(
            step.is_grid_switch and self.held.get(step.address) for step in self.profile.command
        )
        return self.set_kw if self.rig.time_s < self.until_s else self.own_kw * may_use_grid

    async def act(self, unit, address, count, words):
        profile = self.profile
        steps = {step.address: step for step in profile.command}
        if words:
            self.held[address] = number_in(words, address, steps[address].type, profile.word_order)
            return self._obey(steps[address])
        figures = (profile.grid, self.demand_kw + self.battery_kw), (profile.battery, self.battery_kw)
        if profile.grid_status and profile.grid_status.address == address:
            return [0 if profile.grid_status.fault_bits else 1]
        for readings, value in *figures, (profile.stored, self.percent):
            phases = [each for each in readings if each.scale == readings[0].scale]
            for phase in (each for each in phases if each.address == address):
                exponent = [0, 0, 0, 1] * bool(phase.exponent_address)
                number = value / len(phases) / phase.scale / 10 ** sum(exponent)
                return words_for(number, phase.type, profile.word_order) + exponent
        return (
            words_for(self.held[address], steps[address].type, profile.word_order)
            if address in self.held
            else [0] * count
        )

    def _obey(self, written):
        switches = [s for s in self.profile.command if s.is_setting and isinstance(s.value, ByDirection)]
        held = {
            step.value: self.held.get(step.address, 0) * (step.scale or 1)
            for step in self.profile.command
            if step not in switches  # of charging from the grid, which select no mode and start nothing
        }
        powers = [step for step in self.profile.command if step.value == "power"]  # one for each phase
        self.set_kw = sum(self.held.get(step.address, 0) * step.scale / len(powers) for step in powers)
        for mode in (each for each in held if isinstance(each, ByDirection)):
            self.set_kw = {mode.charge: held["charge_power"], mode.discharge: -held["discharge_power"]}.get(
                held[mode], 0.0
            )
        is_start = isinstance(written.value, ByDirection) and (
            written.value.idle == written.value.charge
        )  # of a forced run
        is_setting = all(step.is_setting for step in self.profile.command if step.value == "hold_s")
        if written.value == "hold_s" or is_setting or is_start:
            self.until_s = self.rig.time_s + (self.profile.watchdog_s or held["hold_s"])


class SunSpec(OnModbus):
    def __init__(self, model, rig, patch, folder):
        async def sleep(seconds):
            rig.time_s += seconds

        super().__init__(rig, patch)
        patch.setattr("tests.devices.sunspec.time", SimpleNamespace(monotonic=rig.now_s))
        patch.setattr("lowmere.devices.batteries.sunspec_controls.asyncio", SimpleNamespace(sleep=sleep))
        self.farm = {704: SunSpecFarm, 124: StorageFarm}.get(model, model)()
        self.farm.port = 502  # Nothing connects to it.
        self.table = self.farm.driver_table

    @property
    def battery_kw(self):
        self.farm.own_kw = self.own_kw
        return self.farm.battery_kw

    async def act(self, unit, address, count, words):
        self.farm.demand_kw, self.farm.percent = self.demand_kw, self.percent
        self.farm._run_timer()
        return (
            self.farm._write(unit, address, words)
            if words
            else self.farm._registers(unit)[address - 40_000 :][:count]
        )


class Curtailed(SunSpec):
    """A battery on model 704, beside a solar inverter of 50 kW."""

    def __init__(self, model, timer, rig, patch, folder):
        super().__init__(lambda: CurtailedFarm(model, timer), rig, patch, folder)
        self.table, self.sun_kw = self.table | {"curtail": True}, 45.0

    @property
    def solar_kw(self):
        return min(self.sun_kw, self.farm.most_solar_kw)

    async def act(self, *request):
        self.farm.solar_kw = self.solar_kw
        return await super().act(*request)


class Gateway(Device):
    """Devices behind an MQTT broker. A limit on solar goes to its fallback only if its payload says when."""

    def __init__(self, solar_payload, rig, patch, folder):
        async def connected(driver):
            readings = {"grid": self.demand_kw - self.solar_kw + self.battery_kw, "solar": self.solar_kw}
            for name, value in (readings | {"battery": self.battery_kw, "stored": self.percent}).items():
                driver._figures[name].hear(rig, SimpleNamespace(payload=str(value).encode(), retain=False))
            return self

        async def send_will(_):
            self.set_kw = 0.0

        super().__init__(rig)
        patch.setattr(MqttDriver, "_connected", connected)
        patch.setattr(BrokerConnection, "close", send_will)
        self.sun_kw, self._limit = 45.0 * bool(solar_payload), {"power": 50.0}
        self.table = {
            name: {"topic": name, "unit": "kW"} for name in ("grid", "solar", "battery", "setpoint")
        }
        self.table |= {"kind": "mqtt", "host": "127.0.0.1", "home_assistant": False}
        self.table["stored"] = {"topic": "stored", "unit": "%"}
        if solar_payload:
            self.table["solar_limit"] = {
                "topic": "limit",
                "unit": "kW",
                "rated_kw": 50,
                "payload": solar_payload,
            }

    @property
    def solar_kw(self):
        has_lapsed = self.rig.time_s >= self._limit.get("expires_s", math.inf)
        return min(self.sun_kw, self._limit["fallback" if has_lapsed else "power"])

    async def publish(self, topic, text, **options):
        async def act():
            if topic == "limit":
                self._limit = json.loads(text)
            else:
                self.set_kw, self.until_s = (json.loads(text)[key] for key in ("power", "expires_s"))

        await self.serve(("write", topic), act, OSError("refused"), OSError("no answer"))


class Home(Device):
    """Home Assistant, with its watchdog, in front of a battery whose own stops it 5 s after a write."""

    def __init__(self, rig, patch, folder):
        def ask(_, path, body, timeout_s):
            return self.serve(
                (path, *body.get("variables", {}).get("ids", ())),
                lambda: self.act(path, body),
                OSError("answers 500"),
                TimeoutError(),
            )

        super().__init__(rig)
        patch.setattr(home_assistant.HomeAssistant, "_exchange", ask)
        (folder / "token").write_text("moo")
        self.table = {
            "kind": "home_assistant",
            "url": "http://127.0.0.1",
            "token_file": "token",
            "solar": "none",
        }
        self.table |= {name: {"entity": f"sensor.{name}"} for name in ("grid", "battery", "stored")}
        self.table["setpoint"] = {"entity": "number.setpoint", "has_watchdog": True}

    async def act(self, path, body):
        if path.startswith("services"):
            self.set_kw, self.until_s = body["value"], self.rig.time_s + 5
        states = {
            "sensor.grid": self.demand_kw + self.battery_kw,
            "sensor.battery": self.battery_kw,
            "number.setpoint": self.set_kw,
        }
        found = {
            name: {"state": str(kw), "age_s": 0, "unit_of_measurement": "kW"} for name, kw in states.items()
        }
        found["sensor.stored"] = {"state": str(self.percent), "age_s": 0, "unit_of_measurement": "%"}
        found["automation.lowmere_watchdog"] = {"state": "on", "age_s": 0, "current": 1}
        return 200, json.dumps(found).encode()
