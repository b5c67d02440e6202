"""What is physically true at a farm, whatever its controller believes."""

from typing import NamedTuple

DEMAND_KW, IMPORT_KW, SHARE_KW, BACKUP_KWH = 25.0, 110.0, 70.0, 60.0
CAP_KW_A_FARM = 80.0
NO_LIMIT_KW = 1e6
CHEAP_INTERVALS = 8  # from the run's first, on every tariff
# Two farms are on a repeating tariff with these prices. One that is only listed has few prices left.
REPEATING, CHEAP_PRICE, DEAR_PRICE = "repeating", 0.09, 0.39
ENDING = "ending"


class Devices(NamedTuple):
    """A farm's load and sun, and the last commands that its inverters took."""

    demand_kw: float = DEMAND_KW
    sun_kw: float = 0.0
    command_kw: float = 0.0
    command_ends_s: float = 0.0
    solar_limit_kw: float = 0.0
    solar_limit_ends_s: float = 0.0
    solar_fallback_kw: float = 0.0

    def battery_kw(self, now_s: float) -> float:
        return self.command_kw if now_s < self.command_ends_s else 0.0

    def solar_kw(self, now_s: float) -> float:
        is_limited = now_s < self.solar_limit_ends_s
        return min(self.sun_kw, self.solar_limit_kw if is_limited else self.solar_fallback_kw)

    def draw_kw(self, now_s: float) -> float:
        return self.demand_kw - self.solar_kw(now_s) + self.battery_kw(now_s)
