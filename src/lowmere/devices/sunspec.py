"""The few SunSpec points that Lowmere uses, and how their registers become numbers.

Names and offsets are those of the SunSpec Alliance's model definitions. Offset 0 is the model's id.
"""

import math
import struct
from typing import NamedTuple


class Type(NamedTuple):
    """A SunSpec number type: its `struct` format, its size, and the value that means it is absent."""

    format: str
    size: int  # registers
    not_implemented: float


INT16 = Type(">h", 1, -0x8000)
UINT16 = Type(">H", 1, 0xFFFF)
INT32 = Type(">i", 2, -0x8000_0000)
UINT32 = Type(">I", 2, 0xFFFF_FFFF)
FLOAT32 = Type(">f", 2, math.nan)


class Point(NamedTuple):
    """One named value in a SunSpec model. Its methods take all of that model's registers."""

    name: str
    offset: int
    type: Type
    scale_offset: int | None = None  # of the power of ten that the value is multiplied by

    @property
    def end(self) -> int:
        """How many of the model's registers hold the value and its scale factor."""
        return max(self.offset + self.type.size, (self.scale_offset or 0) + 1)

    def held(self, model: list[int]) -> list[int]:
        """The registers that hold the value."""
        return model[self.offset : self.offset + self.type.size]

    def value(self, model: list[int]) -> float:
        """The scaled value, or NaN if the device doesn't implement the point."""
        (raw,) = struct.unpack(self.type.format, struct.pack(f">{self.type.size}H", *self.held(model)))
        if raw == self.type.not_implemented or not math.isfinite(raw):
            return math.nan
        return float(raw * self.scale(model))

    def scale(self, model: list[int]) -> float:
        """What the raw value is multiplied by, or NaN if the scale factor is absurd."""
        if self.scale_offset is None:
            return 1
        exponent = Point("scale factor", self.scale_offset, INT16).value(model)
        return 10**exponent if -10 <= exponent <= 10 else math.nan

    def registers(self, value: float, model: list[int]) -> list[int]:
        """The registers for a value, rounded toward zero so as never to ask for more than was allowed."""
        try:
            packed = struct.pack(self.type.format, int(round(value / self.scale(model), 6)))
        except (struct.error, ValueError):
            raise OSError(f"can't hold {value:g} in {self.name}") from None
        return list(struct.unpack(f">{self.type.size}H", packed))


# Each table gives the point by model id, the preferred model first.
METER_W = {
    **dict.fromkeys((201, 202, 203, 204), Point("W", 18, INT16, 22)),
    **dict.fromkeys((211, 212, 213, 214), Point("W", 28, FLOAT32)),
}
METER_HZ = {
    **dict.fromkeys((201, 202, 203, 204), Point("Hz", 16, INT16, 17)),
    **dict.fromkeys((211, 212, 213, 214), Point("Hz", 26, FLOAT32)),
}
METER_EVENTS = {
    **dict.fromkeys((201, 202, 203, 204), Point("Evt", 105, UINT32)),
    **dict.fromkeys((211, 212, 213, 214), Point("Evt", 124, UINT32)),
}
METER_FAULTS = {2: "a lost phase", 7: "a missing sensor"}  # by bit of `Evt`. Either hides some of the power.
INVERTER_W = {  # generation is positive
    701: Point("W", 10, INT16, 116),
    **dict.fromkeys((101, 102, 103), Point("W", 14, INT16, 15)),
    **dict.fromkeys((111, 112, 113), Point("W", 22, FLOAT32)),
}
INVERTER_STATE = {  # with the values for "sleeping" and "standby"
    701: (Point("InvSt", 4, UINT16), (1, 7)),
    **dict.fromkeys((101, 102, 103), (Point("St", 38, UINT16), (2, 8))),
    **dict.fromkeys((111, 112, 113), (Point("St", 48, UINT16), (2, 8))),
}
BATTERY_DC_W = {802: Point("W", 47, INT16, 63)}  # discharging is positive
BATTERY_W = INVERTER_W | BATTERY_DC_W
STORED_PERCENT = {
    713: Point("SoC", 4, UINT16, 8),
    802: Point("SoC", 11, UINT16, 56),
    124: Point("ChaState", 8, UINT16, 22),
}

RESERVE_PERCENT = {  # below which the battery does not discharge
    802: Point("SoCRsvMin", 10, UINT16, 56),
    124: Point("MinRsvPct", 7, UINT16, 21),
}

COMMON = 1  # the first model of each device in a chain
CONTROLS = 704
ENABLED = Point("WSetEna", 22, UINT16)
IN_WATTS = Point("WSetMod", 23, UINT16)
SETPOINT_W = Point("WSet", 24, INT32, 55)  # charging is negative
REVERT_W = Point("WSetRvrt", 26, INT32, 55)
ENABLED_AFTER_REVERT = Point("WSetEnaRvrt", 30, UINT16)
REVERT_AFTER_S = Point("WSetRvrtTms", 31, UINT32)
REVERT_LEFT_S = Point("WSetRvrtRem", 33, UINT32)

STORAGE = 124
MOST_CHARGING_W = Point("WChaMax", 2, UINT16, 18)
LIMITS_IN_FORCE = Point("StorCtl_Mod", 5, UINT16)  # 1 for charging, and 2 for discharging, added up
DISCHARGE_PERCENT = Point("OutWRte", 12, INT16, 25)
CHARGE_PERCENT = Point("InWRte", 13, INT16, 25)
LIMITS_TIMEOUT_S = Point("InOutWRte_RvrtTms", 15, UINT16)
CHARGES_FROM_GRID = Point("ChaGriSet", 17, UINT16)

# A limit on an inverter's output is a percentage of this. It is set in model 704, or the older 123.
MOST_OUTPUT_W = {
    702: Point("WMax", 26, UINT16, 45),
    121: Point("WMax", 2, UINT16, 22),
    120: Point("WRtg", 3, UINT16, 4),
}
OUTPUT_LIMITED = Point("WMaxLimPctEna", 14, UINT16)
OUTPUT_PERCENT = Point("WMaxLimPct", 15, UINT16, 54)
OUTPUT_REVERT_PERCENT = Point("WMaxLimPctRvrt", 16, UINT16, 54)
OUTPUT_LIMITED_AFTER_REVERT = Point("WMaxLimPctEnaRvrt", 17, UINT16)
OUTPUT_REVERT_AFTER_S = Point("WMaxLimPctRvrtTms", 18, UINT32)
OUTPUT_REVERT_LEFT_S = Point("WMaxLimPctRvrtRem", 20, UINT32)
OLD_CONTROLS = 123
OLD_OUTPUT_PERCENT = Point("WMaxLimPct", 5, UINT16, 23)
OLD_OUTPUT_TIMEOUT_S = Point("WMaxLimPct_RvrtTms", 7, UINT16)
OLD_OUTPUT_LIMITED = Point("WMaxLim_Ena", 9, UINT16)


def dc_input_w(number: int) -> dict[int, Point]:
    """The power at one of an inverter's DC inputs, which model 160 calls modules. They count from 1."""
    return {160: Point(f"DCW of module {number}", 10 + 20 * (number - 1) + 11, UINT16, 4)}
