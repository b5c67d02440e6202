"""A substation's power meter that is not SunSpec: a few Modbus registers on a pymodbus server."""

import asyncio
import struct

from pymodbus.constants import ExcCodes
from pymodbus.simulator import DataType, SimData, SimDevice

from lowmere.lab.cluster.ports import LOOPBACK
from tests.devices.modbus import ModbusServer

ADDRESS, UNIT = 3060, 7
READ_INPUT_REGISTERS = 4


def exported_watts(draw_kw):
    """As many real meters count: export is positive, in an int32 with its low word first."""
    return struct.unpack("<2H", struct.pack("<i", round(-1e3 * draw_kw)))


class SubstationMeter(ModbusServer):
    """`with SubstationMeter(words) as meter:` serves `words()` as input registers, from a thread."""

    def __init__(self, words):
        self.words = words
        self.delay_s = 0.0  # between measuring and answering

    unplug = ModbusServer.stop

    @property
    def source_table(self):
        """The [source] table of a meter's config, for `exported_watts`."""
        where = {"kind": "modbus", "host": LOOPBACK, "port": self.port, "unit": UNIT, "table": "input"}
        return where | {
            "address": ADDRESS,
            "type": "int32",
            "word_order": "little",
            "scale": 0.001,
            "sign": -1,
        }

    def devices(self):
        data = SimData(ADDRESS, values=[0] * 4, datatype=DataType.REGISTERS)
        return SimDevice(UNIT, data, action=self._answer)

    async def _answer(self, function_code, start, address, count, registers, values):
        if function_code != READ_INPUT_REGISTERS:
            return ExcCodes.ILLEGAL_FUNCTION
        words = self.words()
        registers[: len(words)] = words
        await asyncio.sleep(self.delay_s)
        return None
