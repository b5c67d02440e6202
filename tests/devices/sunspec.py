"""A farm's SunSpec devices on a pymodbus server: a battery inverter (unit 1), a meter (2) and solar (3).

The registers are laid out and encoded by pysunspec2, from the SunSpec Alliance's own model definitions.
Nothing here comes from the driver, so a wrong offset or type there fails a test.
"""

import asyncio
import math
import struct
import threading
import time
from functools import partial

from pymodbus.constants import ExcCodes
from pymodbus.simulator import DataType, SimData, SimDevice
from sunspec2.device import Model

from lowmere.lab.cluster.ports import LOOPBACK
from tests.devices.modbus import ModbusServer

BATTERY, METER, SOLAR = 1, 2, 3


class SunSpecFarm(ModbusServer):
    """`with SunSpecFarm() as farm:` serves from a thread. Set the public attributes at any time.

    `timer` is "works", "missing" (not implemented), "stuck" (takes a time, and never counts it down),
    "cosmetic" (counts down, and never reverts) or "own write" (only a write of the time starts it).
    """

    def __init__(self, battery=(701, 704, 713), meter=203, solar=103, base=40_000, timer="works"):
        self.demand_kw, self.solar_kw, self.percent = 20.0, 0.0, 50.0
        self.silent = set()  # units that take requests and never answer
        self.ignores = set()  # points that acknowledge a write and keep their value
        self.writes = []  # the names of the points in each write
        self.after_write = lambda: None
        self.lacking = "refuses"  # or "is silent": what it does for an address outside its chain
        self.end_mark = b"\xff\xff\0\0"
        self._base, self.timer, self._reverts_s = base, timer, math.inf
        self.chains = {  # each unit's models, by number
            unit: {number: _model(number) for number in (1, *numbers)}
            for unit, numbers in {BATTERY: battery, METER: [meter], SOLAR: [solar]}.items()
        }
        self.controls = self.chains[BATTERY].get(704, _model(704))
        # As another master might leave them: switching on or reverting with these would charge.
        left = {"WSetEna": 0, "WSetMod": 0, "WSet": -700, "WSetRvrt": -700, "WSetEnaRvrt": 1}
        self.controls.set_dict(left if timer == "missing" else {**left, "WSetRvrtTms": 0, "WSetRvrtRem": 0})
        self._lock = threading.RLock()

    @property
    def driver_table(self):
        """The [driver] table of a farm's config."""
        units = {"meter": {"unit": METER}, "solar": {"unit": SOLAR}}
        return {"kind": "sunspec", "host": LOOPBACK, "port": self.port, **units}

    @property
    def battery_kw(self):
        """What the setpoint register makes the battery do. Charging is positive."""
        with self._lock:
            self._run_timer()
            in_force = self.controls.WSetEna.value == 1 and self.controls.WSetMod.value == 1
            return -self.controls.WSet.cvalue / 1e3 if in_force else 0.0

    @property
    def reverts_in_s(self):
        return self._reverts_s - time.monotonic()

    def add_meter(self, watts):
        """Put another meter's models before those of the grid's, in the same chain."""
        (other := _model(203)).W.cvalue = watts
        self.chains[METER] = {"its common": _model(1), "other": other, **self.chains[METER]}

    def devices(self):
        return [
            SimDevice(
                unit,
                SimData(0, count=0xFFFF, values=0, datatype=DataType.REGISTERS),
                action=partial(self._on_request, unit),
            )
            for unit in self.chains
        ]

    async def _on_request(self, unit, function_code, start, address, count, registers, values):
        is_held = self._base <= address <= self._base + len(self._registers(unit)) - count
        if unit in self.silent or (not is_held and self.lacking == "is silent"):
            await asyncio.Event().wait()
        if not is_held:
            return ExcCodes.ILLEGAL_ADDRESS
        with self._lock:
            self._run_timer()
            if values and not self._write(unit, address, values):
                return ExcCodes.ILLEGAL_ADDRESS
            fresh = self._registers(unit)
            registers[self._base : self._base + len(fresh)] = fresh
        return None

    def _write(self, unit, address, values):
        offset, data = address - self._base - 2, struct.pack(f">{len(values)}H", *values)
        for model in self.chains[unit].values():
            if offset < model.len:
                break
            offset -= model.len
        points = {name: p for name, p in model.points.items() if 0 <= p.offset - offset < len(values)}
        self.writes.append(list(points))
        whole = sum(point.len for point in points.values()) == len(values)
        if unit == METER or not whole or not all(map(_is_writable, points.values())):
            return False
        for name in points.keys() - self.ignores:
            points[name].set_mb(data[2 * (points[name].offset - offset) :])
        self._after_writing(points)
        self.after_write()
        return True

    def _after_writing(self, points):
        # The strictest reading of the standard: only a write of the enable starts the timer again.
        if self.timer == "own write" and "WSetRvrtTms" in points:
            self._reverts_s = time.monotonic() + self.controls.WSetRvrtTms.value
        if "WSetEna" in points and self.timer in ("works", "cosmetic"):
            seconds = self.controls.WSetEna.value and self.controls.WSetRvrtTms.value
            self._reverts_s = time.monotonic() + (seconds or math.inf)

    def _run_timer(self):
        controls, left_s = self.controls, self.reverts_in_s
        if left_s <= 0 and self.timer != "cosmetic":
            controls.WSet.value, controls.WSetEna.value = controls.WSetRvrt.value, controls.WSetEnaRvrt.value
            self._reverts_s = math.inf
        if self.timer not in ("missing", "stuck"):
            controls.WSetRvrtRem.value = math.ceil(left_s) if 0 < left_s < math.inf else 0

    def _measure(self, unit):
        grid_kw = self.demand_kw - self.solar_kw + self.battery_kw
        watts = 1e3 * {BATTERY: -self.battery_kw, METER: grid_kw, SOLAR: self.solar_kw}[unit]
        for model in (model for key, model in self.chains[unit].items() if key != "other"):
            for name, value in {"W": watts, "SoC": self.percent, "ChaState": self.percent}.items():
                if point := model.points.get(name):
                    _measure(point, value)

    def _registers(self, unit):
        self._measure(unit)
        data = b"SunS" + b"".join(model.get_mb() for model in self.chains[unit].values()) + self.end_mark
        return list(struct.unpack(f">{len(data) // 2}H", data))


class StorageFarm(SunSpecFarm):
    """The same with model 124, whose two limits bound what the battery's own programme does.

    If `hybrid`, the panels are on the battery's inverter. Model 160 has them as modules 1 and 2, and the
    battery as 3 (charging) and 4 (discharging).
    """

    def __init__(self, battery=(103, 124), hybrid=False, **options):
        super().__init__(battery, **options)
        self._hybrid, self.controls, self.own_kw = hybrid, self.chains[BATTERY][124], 0.0
        # As another master might leave them: bringing these into force would charge, for ever.
        left = {"StorCtl_Mod": 0, "OutWRte": -7000, "InWRte": 10_000, "ChaGriSet": 0, "WChaMax": 10_000}
        self.controls.set_dict(left if self.timer == "missing" else {**left, "InOutWRte_RvrtTms": 0})

    @property
    def battery_kw(self):
        with self._lock:
            self._run_timer()
            storage, battery_kw = self.controls, self.own_kw
            if storage.StorCtl_Mod.value & 1:
                battery_kw = min(battery_kw, storage.InWRte.cvalue * storage.WChaMax.cvalue / 1e5)
            if storage.StorCtl_Mod.value & 2:
                battery_kw = max(battery_kw, -storage.OutWRte.cvalue * storage.WChaMax.cvalue / 1e5)
            return battery_kw if storage.ChaGriSet.value else min(battery_kw, self.solar_kw)

    def _after_writing(self, points):
        if "StorCtl_Mod" in points and self.timer == "works":
            self._reverts_s = time.monotonic() + (self.controls.InOutWRte_RvrtTms.value or math.inf)

    def _run_timer(self):
        if self.reverts_in_s <= 0:
            self.controls.StorCtl_Mod.value, self._reverts_s = 0, math.inf

    def _measure(self, unit):
        super()._measure(unit)
        if self._hybrid and unit == BATTERY:
            battery_w, solar_w = 1e3 * self.battery_kw, 1e3 * self.solar_kw
            _measure(self.chains[unit][103].W, solar_w - battery_w)
            if inputs := self.chains[unit].get(160):
                watts = solar_w / 2, solar_w / 2, max(battery_w, 0), max(-battery_w, 0)
                for module, each in zip(inputs.module, watts, strict=True):
                    module.DCW.cvalue = each


class HybridFarm(StorageFarm):
    """A hybrid of 50 kW at night. Model 123 limits its whole output, and so its battery's discharge."""

    def __init__(self):
        super().__init__((103, 121, 123, 124, 160), hybrid=True)
        self.chains[BATTERY][121].WMax.cvalue, self._limits = 50_000, self.chains[BATTERY][123]
        self._limits.set_dict({name: 0 for name in self._limits.points if name.startswith("WMaxLim")})

    @property
    def most_output_kw(self):
        return self._limits.WMaxLimPct.cvalue / 2 if self._limits.WMaxLim_Ena.value else 50

    @property
    def battery_kw(self):
        return max(super().battery_kw, -self.most_output_kw)


class CurtailedFarm(SunSpecFarm):
    """The same with a solar inverter of 50 kW, whose output is limited in model 704 or 123."""

    def __init__(self, model, timer="works"):
        super().__init__(timer=timer)
        self.limits, rating, self._lapses_s = _model(model), _model(702 if model == 704 else 121), math.inf
        self.chains[SOLAR] |= {"rating": rating, model: self.limits}
        rating.WMax.cvalue = 50_000
        self.limits.set_dict({name: 0 for name in self.limits.points if name.startswith("WMaxLim")})
        if model == 123:
            self.limits.WMaxLimPct_RvrtTms.value = 1
        if timer == "missing":
            self.limits.WMaxLimPctRvrtRem.value = None

    @property
    def most_solar_kw(self):
        with self._lock:
            self._run_timer()
            points = self.limits.points
            is_limited = (points.get("WMaxLimPctEna") or points["WMaxLim_Ena"]).value
            return self.limits.WMaxLimPct.cvalue / 2 if is_limited else 50

    def _after_writing(self, points):
        for enable, timeout in ("WMaxLimPctEna", "WMaxLimPctRvrtTms"), ("WMaxLim_Ena", "WMaxLimPct_RvrtTms"):
            if enable in points and self.timer == "works":
                self._lapses_s = time.monotonic() + (self.limits.points[timeout].value or math.inf)

    def _run_timer(self):
        limits, left_s = self.limits, self._lapses_s - time.monotonic()
        if "WMaxLim_Ena" in limits.points:
            limits.WMaxLim_Ena.value *= left_s > 0
        elif self.timer == "works":
            limits.WMaxLimPctRvrtRem.value = math.ceil(left_s) if 0 < left_s < math.inf else 0
            if left_s <= 0:
                limits.WMaxLimPct.value, self._lapses_s = limits.WMaxLimPctRvrt.value, math.inf
                limits.WMaxLimPctEna.value = limits.WMaxLimPctEnaRvrt.value


def _model(number):
    """Every point is "not implemented", but for the scale factors of those that we fill in."""
    model = Model(number, data={"N": 4, "module": [{}] * 4}) if number == 160 else Model(number)
    scales = {"W_SF": 1, "WSet_SF": 1, "Pct_SF": -1, "SoC_SF": -2, "ChaState_SF": -2, "MinRsvPct_SF": 0}
    scales |= {"WChaMax_SF": 1, "InOutWRte_SF": -2, "DCW_SF": 1, "WMax_SF": 1}
    model.set_dict({name: scale for name, scale in scales.items() if name in model.points})
    return model


def _measure(point, value):
    """NaN, or a scale factor of None, makes the point "not implemented"."""
    if math.isnan(value) or (point.sf and point.model.points[point.sf].value is None):
        point.value = None if math.isnan(value) else 1
    else:
        point.cvalue = value


def _is_writable(point):
    return point.pdef.get("access") == "RW" and point.value is not None
