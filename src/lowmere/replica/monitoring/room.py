"""How much of its cap a feeder keeps for load that it can't see, and whether meters would pay."""

from msgspec import Struct


class UnseenRoom(Struct, frozen=True):
    """What reserves take while every farm reports, by the roster alone. Two meters need none."""

    parts_kw: dict[str, float]  # by what it is for
    total_kw: float
    part_of_cap: float
    meters_would_pay: bool

    def in_words(self) -> str:
        """One line with every part, and the advice if there is any."""
        parts = ", ".join(f"{label} {kw:.0f} kW" for label, kw in self.parts_kw.items()) or "nothing"
        text = (
            f"about {self.total_kw:.0f} kW by the roster, or {self.part_of_cap:.0%} of the cap ({parts}), "
            "and more while any farm is absent"
        )
        return text + ". Two feeder meters would free it, and would pay off" * self.meters_would_pay
