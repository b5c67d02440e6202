"""How much of its cap a feeder keeps for load that it can't see, and whether meters would pay."""

from msgspec import Struct


class UnseenRoom(Struct, frozen=True):
    """What reserves take while every farm reports. Two meters need none."""

    parts_kw: dict[str, float]  # by what it is for
    total_kw: float
    part_of_cap: float
    meters_would_pay: bool
    without_solar_kw: float | None = None  # the total, if farms that are not yet heard have no solar
    one_meter_frees_kw: float = 0.0  # of the guard, while that meter vouches for the live sum

    def in_words(self) -> str:
        """One line with every part, and the advice if there is any."""
        parts = ", ".join(f"{label} {kw:.0f} kW" for label, kw in self.parts_kw.items()) or "nothing"
        text = (
            f"about {self.total_kw:.0f} kW, or {self.part_of_cap:.0%} of the cap ({parts}), "
            "and more while any farm is absent"
        )
        if self.without_solar_kw is not None:
            text += f". That falls to {self.without_solar_kw:.0f} kW if the farms not yet heard have no solar"
        if self.one_meter_frees_kw:  # A replica of the last release doesn't say.
            text += f". One feeder meter frees {self.one_meter_frees_kw:.0f} kW of that"
        return text + ". Two feeder meters would free it, and would pay off" * self.meters_would_pay
