"""A meter on Modbus TCP: one that follows SunSpec, or any register of any other.

A reading is dated from before it was asked for, so a slow answer makes it older.
"""

from abc import ABC, abstractmethod
from pathlib import Path

from msgspec import Struct

from lowmere.core.grid.samples import FeederSample
from lowmere.devices.config import DriverFactory, Host, MeterIndex, ModbusUnit, Port, Sign, check_scale
from lowmere.devices.modbus import Meter, ModbusClient
from lowmere.devices.registers import Address, NumberType, Table, WordOrder, read_number
from lowmere.devices.sunspec import METER_W
from lowmere.runtime.clock import Clock


class _Config(Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    host: Host
    port: Port = 502
    unit: ModbusUnit = 1
    sign: Sign = 1
    scale: float = 1.0

    def __post_init__(self) -> None:
        check_scale(self.scale)


class _ModbusSource(ABC):
    def __init__(self, config: _Config, clock: Clock) -> None:
        self._config, self._clock, self._connection = config, clock, ModbusClient(config.host, config.port)

    @abstractmethod
    async def _measure(self) -> float:
        """The device's number, which `sign` and `scale` turn into kW."""

    async def read(self) -> FeederSample:
        config, asked_s = self._config, self._clock.uptime_s()
        try:
            return FeederSample(asked_s, config.sign * config.scale * await self._measure())
        except OSError as error:
            raise OSError(f"the meter at {config.host}:{config.port}, unit {config.unit}, {error}") from None

    async def close(self) -> None:
        self._connection.close()


class _SunSpecConfig(_Config, frozen=True, kw_only=True):
    index: MeterIndex | None = None


class _SunSpecSource(_ModbusSource):
    """Its `scale` is for transformer ratios that the meter does not apply itself."""

    def __init__(self, config: _SunSpecConfig, folder: Path, clock: Clock) -> None:
        super().__init__(config, clock)
        self._device = Meter(self._connection, config.unit, config.index)

    async def _measure(self) -> float:
        return await self._device.measure(METER_W) / 1e3


class RegisterConfig(_Config, frozen=True, kw_only=True):
    """A [source] table of the kind "modbus": one number in a meter's registers."""

    address: Address
    type: NumberType
    scale: float  # kW for each 1 in the register
    table: Table = "holding"
    word_order: WordOrder = "big"


class _RegisterSource(_ModbusSource):
    def __init__(self, config: RegisterConfig, folder: Path, clock: Clock) -> None:
        super().__init__(config, clock)
        self._register = config

    async def _measure(self) -> float:
        register = self._register
        return await read_number(
            self._connection,
            register.unit,
            register.address,
            register.type,
            register.table,
            register.word_order,
        )


SUNSPEC = DriverFactory(_SunSpecConfig, _SunSpecSource)
REGISTER = DriverFactory(RegisterConfig, _RegisterSource)
