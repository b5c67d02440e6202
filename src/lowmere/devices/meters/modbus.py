"""A meter on Modbus TCP: one that follows SunSpec, or any register of any other.

A reading is dated from before it was asked for, so a slow answer makes it older.
"""

import math
import struct
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Annotated, Literal

from msgspec import Meta, Struct

from lowmere.clock import Clock
from lowmere.devices.batteries.driver import Host, Port, Sign
from lowmere.devices.meters.source import check_scale
from lowmere.devices.modbus import Device, ModbusClient
from lowmere.devices.sunspec import METER_W
from lowmere.grid.samples import FeederSample

_FORMATS = {"int16": "h", "uint16": "H", "int32": "i", "uint32": "I", "int64": "q", "uint64": "Q"}
_FORMATS |= {"float32": "f", "float64": "d"}


class _Config(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    host: Host
    port: Port = 502
    unit: Annotated[int, Meta(ge=0, le=255)] = 1
    sign: Sign = 1
    scale: float = 1.0

    def __post_init__(self) -> None:
        check_scale(self.scale)


class _ModbusSource:
    def __init__(
        self, config: _Config, connection: ModbusClient, measure: Callable[[], Awaitable[float]], clock: Clock
    ) -> None:
        self._config, self._connection, self._measure, self._clock = config, connection, measure, clock

    async def read(self) -> FeederSample:
        config, asked_s = self._config, self._clock.uptime_s()
        try:
            return FeederSample(asked_s, config.sign * config.scale * await self._measure())
        except OSError as error:
            raise OSError(f"the meter at {config.host}:{config.port}, unit {config.unit}, {error}") from None

    async def close(self) -> None:
        self._connection.close()


class SunSpecMeterConfig(_Config, frozen=True):
    """`scale` is for transformer ratios that the meter does not apply itself."""

    def open(self, folder: Path, clock: Clock) -> _ModbusSource:
        connection = ModbusClient(self.host, self.port)
        device = Device("meter", connection, self.unit)

        async def measure_kw() -> float:
            return await device.measure(METER_W) / 1e3

        return _ModbusSource(self, connection, measure_kw, clock)


class RegisterConfig(_Config, frozen=True, kw_only=True):
    address: Annotated[int, Meta(ge=0, le=0xFFFF)]  # as on the wire: a manual's 40001 or 30001 is 0
    type: Literal["int16", "uint16", "int32", "uint32", "int64", "uint64", "float32", "float64"]
    scale: float  # kW for each 1 in the register
    table: Literal["holding", "input"] = "holding"
    word_order: Literal["big", "little"] = "big"  # "big" if the first register is the most significant

    def open(self, folder: Path, clock: Clock) -> _ModbusSource:
        connection = ModbusClient(self.host, self.port)
        return _ModbusSource(self, connection, partial(self._number, connection), clock)

    async def _number(self, connection: ModbusClient) -> float:
        layout = f">{_FORMATS[self.type]}"
        count = struct.calcsize(layout) // 2
        words = await connection.read(self.unit, self.address, count, self.table)
        data = struct.pack(f">{count}H", *(words if self.word_order == "big" else reversed(words)))
        (number,) = struct.unpack(layout, data)
        # Meters say "no value" with NaN, or with an end of the integer's range.
        end = 2 ** (16 * count)
        markers = {"f": (), "u": (end - 1,), "i": (-end // 2, end // 2 - 1)}[self.type[0]]
        if not math.isfinite(number) or number in markers:
            raise OSError(f"holds 0x{data.hex()} at address {self.address}, which means that it has no value")
        return float(number)
