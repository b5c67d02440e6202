"""How much of its cap a feeder keeps for load that it can't see, and whether meters would pay."""

from msgspec import Struct

from lowmere.core.grid.site import Feeder
from lowmere.core.limits.reserve import room_taken


class UnseenRoom(Struct, frozen=True):
    """The most that reserves take while every farm reports, by the roster alone. Two meters need none."""

    parts_kw: dict[str, float]  # by what it is for
    total_kw: float
    part_of_cap: float
    meters_would_pay: bool

    def in_words(self) -> str:
        """One line with every part, and the advice if there is any."""
        parts = ", ".join(f"{label} {kw:.0f} kW" for label, kw in self.parts_kw.items()) or "nothing"
        text = f"at most {self.total_kw:.0f} kW, or {self.part_of_cap:.0%} of the cap ({parts})"
        return text + ". Two feeder meters would free it, and would pay" * self.meters_would_pay


def unseen_room(feeder: Feeder) -> UnseenRoom | None:
    """What the feeder gives up for having fewer than two meters; None if it has two."""
    if feeder.has_two_meters:
        return None
    room = room_taken(feeder)
    parts_kw = {
        "guard": room.guard_kw,
        "large connections": room.floors_kw,
        "losses": room.losses_kw,
        "sites not installed": room.uninstalled_kw,
    }
    return UnseenRoom(
        {label: round(kw, 1) for label, kw in parts_kw.items() if kw},
        round(room.total_kw, 1),
        round(room.total_kw / feeder.cap_kw, 4),
        room.meters_would_pay,
    )
