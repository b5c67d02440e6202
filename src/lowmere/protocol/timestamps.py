"""The age of readings that are stamped by another machine's clock, which may be wrong."""

MEMORY_S = 600.0  # A clock's lead is remembered for between one and two times this.


class StampedAges:
    """Judges one source. A slow clock makes its readings look old. A fast one shows itself by a stamp from
    the future, and its lead is then added to every age, so that it can't hide a delay."""

    def __init__(self) -> None:
        self._leads_s: dict[int, float] = {}  # the greatest in each stretch of MEMORY_S

    def age_s(self, uptime_s: float, now_s: float, stamp_s: float) -> float:
        """How old a reading that arrives at Unix time `now_s` is."""
        stretch, lead_s = int(uptime_s // MEMORY_S), stamp_s - now_s
        recent = sorted(self._leads_s.keys() | {stretch})[-2:]  # so that a silence forgets nothing
        self._leads_s = {each: self._leads_s.get(each, 0.0) for each in recent}
        self._leads_s[stretch] = max(self._leads_s[stretch], lead_s)
        return max(self._leads_s.values()) - lead_s
