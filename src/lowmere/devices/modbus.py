"""One SunSpec device on Modbus TCP: finding its models, and reading and writing their registers."""

import asyncio
import logging
import math
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from typing import Literal

from pymodbus.client import AsyncModbusTcpClient
from pymodbus.pdu import ModbusPdu, PDUexception

from lowmere.devices.sunspec import (
    COMMON,
    INVERTER_STATE,
    INVERTER_W,
    METER_EVENTS,
    METER_FAULTS,
    METER_HZ,
    METER_W,
    Point,
)

TIMEOUT_S = 2.0
_BASES: tuple[int, ...] = (40_000, 0, 50_000)
_MARKER = [0x5375, 0x6E53]  # "SunS"
_END_OF_CHAIN = (0xFFFF, 0)  # The standard says 0xFFFF; a zero is no model either.
_LAST_ADDRESS = 0xFFFF
_BUSY_CODES, _GATEWAY_CODES = (5, 6), (10, 11)
_BUSY_GAPS_S = 0.05, 0.1, 0.2, 0.4, 0.8  # before each repeat of a request; together under TIMEOUT_S
READ_BACK_S, READ_BACK_GAP_S = 1.5, 0.25  # A device may take a moment to show what it was told.

logging.getLogger("pymodbus").setLevel(logging.CRITICAL)  # It would log every failure that we also raise.


class Refused(OSError):
    """The device is there, and does not take this address or value."""


class Busy(OSError):
    """A refusal that says nothing of the address: the device stays busy, or a gateway can't reach it."""


class NoAnswer(OSError):
    """The connection was made, and a request got no answer."""


class NoConnection(OSError):
    """Nothing accepts a connection at the host and port."""


class ModbusClient:
    """A Modbus TCP connection. The devices at one host and port share it, since many accept only one."""

    def __init__(self, host: str, port: int) -> None:
        self.host, self.port = host, port
        self._client: AsyncModbusTcpClient | None = None
        self._lock = asyncio.Lock()
        self._is_silent = False  # whether the last request went unanswered

    async def ask(self, request: Callable[[AsyncModbusTcpClient], Awaitable[ModbusPdu]]) -> list[int]:
        """The registers in the answer to a request. A busy device is asked again. Raises OSError."""
        async with self._lock:
            response = await self._ask(request)
            for gap_s in _BUSY_GAPS_S:
                if isinstance(response, PDUexception) and response.exception_code in _BUSY_CODES:
                    await asyncio.sleep(gap_s)
                    response = await self._ask(request)
        if isinstance(response, PDUexception):
            kind = Busy if response.exception_code in _BUSY_CODES + _GATEWAY_CODES else Refused
            raise kind(f"refuses a request, with Modbus exception {response.exception_code}")
        return list(response.registers)

    async def _ask(self, request: Callable[[AsyncModbusTcpClient], Awaitable[ModbusPdu]]) -> ModbusPdu:
        """The answer to one request. It connects first if need be."""
        is_new = False
        if not (self._client and self._client.connected):
            is_new = True
            self.close()
            self._client = AsyncModbusTcpClient(
                self.host, port=self.port, timeout=TIMEOUT_S, retries=0, reconnect_delay=0
            )
            if not await self._client.connect():
                raise NoConnection("accepts no connection")
        asked_s = time.monotonic()
        try:
            response = await request(self._client)
        except Exception:  # After a hang-up as it connected, pymodbus takes a dead transport for a live one.
            # Some dongles drop the requests of a connection's first second, so it is kept for one more.
            if not (is_kept := is_new and time.monotonic() - asked_s > 0.9 * TIMEOUT_S):
                self.close()
            if (task := asyncio.current_task()) and task.cancelling():
                raise asyncio.CancelledError from None  # which pymodbus turns into an error of its own
            was_silent, self._is_silent = self._is_silent, True
            if is_kept and not was_silent:  # A device that stays silent costs each request only one timeout.
                return await self._ask(request)
            raise NoAnswer("does not answer") from None
        self._is_silent = False
        return response

    async def read(
        self, unit: int, address: int, count: int, table: Literal["holding", "input"] = "holding"
    ) -> list[int]:
        """The values of `count` registers from `address` on. Raises OSError."""

        def request(client: AsyncModbusTcpClient) -> Awaitable[ModbusPdu]:
            read = client.read_holding_registers if table == "holding" else client.read_input_registers
            return read(address, count=count, device_id=unit)

        if len(registers := await self.ask(request)) != count:
            raise OSError(f"sent {len(registers)} registers when asked for {count}")
        return registers

    async def write(self, unit: int, address: int, registers: list[int], function: int = 16) -> None:
        """Write registers from `address` on, with Modbus function 16, or one with 6. Raises OSError."""
        if function == 6:
            await self.ask(lambda client: client.write_register(address, registers[0], device_id=unit))
        else:
            await self.ask(lambda client: client.write_registers(address, registers, device_id=unit))

    def close(self) -> None:
        """Hang up. The next request connects again."""
        if self._client:
            self._client.close()
        self._client = None


class Device:
    """One SunSpec device. The text of its errors follows its `name`: "the meter at ... does not answer"."""

    def __init__(self, role: str, connection: ModbusClient, unit: int) -> None:
        self.name = f"the {role} at {connection.host}:{connection.port}, unit {unit},"
        self.connection, self._unit = connection, unit
        self._models: dict[int, range] = {}  # the addresses of each, by its id
        self._bases, self._has_found_base = _BASES, False  # The likeliest is first.
        self._chain: list[tuple[int, range]] = []  # as far as a scan has come

    async def measure(self, points: dict[int, Point]) -> float:
        """The point's value, from the first of these models in which the device implements it."""
        for model_id, point in points.items():
            if await self.has(model_id, point):
                value = point.value(await self.model(model_id, point))
                if not math.isnan(value):
                    return value
        for model_id, point in points.items():
            state, resting = INVERTER_STATE.get(model_id, (point, ()))
            is_power = point == INVERTER_W.get(model_id) and await self.has(model_id, state)
            if is_power and state.value(await self.model(model_id, state)) in resting:
                return 0.0  # It gives no power in standby, and only a setpoint would end that.
        self._models = {}  # A device that is starting up may show more later.
        name = next(iter(points.values())).name
        raise OSError(f"gives no {name} in any of the models {', '.join(map(str, points))}")

    async def model(self, model_id: int, up_to: Point) -> list[int]:
        """A model's registers, from its id up to this point.

        It is one request, since a scale factor may change between two. The id shows that it is still there.
        """
        if not await self.has(model_id, up_to):
            self._models = {}
            raise OSError(f"has no model {model_id}")
        try:
            registers = await self._read(self._models[model_id].start, up_to.end)
            if registers[0] != model_id:
                raise OSError(f"has moved model {model_id}")
        except OSError:
            self._models = {}
            raise
        return registers

    async def write(self, model: list[int], values: dict[Point, float]) -> None:
        """Write adjacent points in one request. `model` is what `model()` has just returned."""
        address = self._models[model[0]][next(iter(values)).offset]
        registers = [each for point, value in values.items() for each in point.registers(value, model)]
        try:
            await self.connection.write(self._unit, address, registers)
        except Refused as error:
            raise Refused(f"{error}, to set {', '.join(point.name for point in values)}") from None

    async def has(self, model_id: int, point: Point) -> bool:
        """Whether the device has this model, and it is long enough to hold the point."""
        self._models = self._models or self._own_models(await self._scan())
        return len(self._models.get(model_id, ())) >= point.end

    def _own_models(self, chain: list[tuple[int, range]]) -> dict[int, range]:
        """The first model with each id."""
        return dict(reversed(chain))

    async def _scan(self) -> list[tuple[int, range]]:
        """The id and addresses of each model in the chain. A scan that was cancelled is taken up again."""
        try:
            await self._scan_on(await self._base(), chain := self._chain)
        except OSError:
            self._chain = []
            raise
        self._chain = []
        return chain

    async def _scan_on(self, base: int, chain: list[tuple[int, range]]) -> None:
        address = chain[-1][1].stop if chain else base + len(_MARKER)
        while address < _LAST_ADDRESS:
            try:
                model_id, length = await self._read(address, 2)
            except Refused:
                break  # The chain stops short of its end mark.
            except NoAnswer:
                await self._read(base, len(_MARKER))  # So it does too, if the device is still there.
                break
            end = address + 2 + length
            if model_id in _END_OF_CHAIN or end > _LAST_ADDRESS:
                break
            chain.append((model_id, range(address, end)))
            address = end

    async def _base(self) -> int:
        """Where the chain starts.

        Some devices are silent for addresses that they lack. The next address is then left for the next scan,
        so that a device that is asleep costs each reading only one timeout.
        """
        for _ in _BASES:
            base, *others = self._bases
            try:
                if await self._read(base, len(_MARKER)) == _MARKER:
                    self._has_found_base = True
                    return base
            except Refused:
                pass
            except Busy:
                if self._has_found_base:
                    raise
            except NoAnswer:
                self._bases = self._bases if self._has_found_base else (*others, base)
                raise
            self._bases, self._has_found_base = (*others, base), False
        raise OSError("shows no SunSpec marker: check the unit, and that SunSpec is switched on")

    async def _read(self, address: int, count: int) -> list[int]:
        return await self.connection.read(self._unit, address, count)


class Meter(Device):
    """A SunSpec meter. Where its chain has several, `index` must say which, counting from 1."""

    def __init__(self, connection: ModbusClient, unit: int, index: int | None) -> None:
        super().__init__("meter", connection, unit)
        self._index = index

    async def require_sound(self, watts: float) -> None:
        """Raise OSError if the meter's own status shows that the power just measured is not the site's."""
        for model_id in (each for each in METER_W if each in self._models):
            hertz, events = METER_HZ[model_id], METER_EVENTS[model_id]
            # An inverter that has lost its meter may fill that model with zeros.
            if not watts and hertz.value(await self.model(model_id, hertz)) == 0:
                raise OSError("reads 0 W at 0 Hz, as if the inverter had lost it")
            if len(addresses := self._models[model_id]) >= events.end:
                with suppress(Refused):  # One request can't reach from a float model's id to its events.
                    bits = events._replace(offset=0).value(await self._read(addresses[events.offset], 2))
                    for bit, fault in METER_FAULTS.items():
                        if bits > 0 and int(bits) >> bit & 1:
                            raise OSError(f"reports {fault}")

    def _own_models(self, chain: list[tuple[int, range]]) -> dict[int, range]:
        devices: list[dict[int, range]] = [{}]  # One meter may have both an integer and a float model.
        for model_id, addresses in chain:
            if model_id == COMMON or model_id in devices[-1]:
                devices.append({})
            devices[-1][model_id] = addresses
        meters = [models for models in devices if models.keys() & METER_W.keys()]
        if self._index is None and len(meters) > 1:
            raise OSError(f"has {len(meters)} meters: set `index` to say which is the grid's, from 1")
        if self._index and self._index > len(meters):
            raise OSError(f"has no meter with `index` {self._index}: it has {len(meters)}")
        return meters[(self._index or 1) - 1] if meters else {}
