"""Which of a farm's troubles are reported to the co-op, as flags. Pure: parts and times go in."""

from collections.abc import Set

from lowmere.core.protocol.messages import FAULTS, Fault

# Longer than the meter's check doubts a sudden large load, so that no flag tells when one started.
RAISED_AFTER_S = 20.0
CLEARED_AFTER_S = 2 * RAISED_AFTER_S  # so a part that fails for over a third of the time is flagged too


class FaultFilter:
    """Debounces troubles: a flag is raised by one that lasts or keeps coming back, and not by a blip.

    A trouble that has been there since the start is flagged at once, so a restart doesn't hide it.
    """

    def __init__(self) -> None:
        self._levels = dict.fromkeys(FAULTS, 0.0)  # raised at 1, and cleared at 0
        self._raised: set[Fault] = set()
        self._since_start: set[Fault] = set(FAULTS)

    def update(self, troubled: Set[str], elapsed_s: float) -> tuple[Fault, ...]:
        """The flags, given the parts that have been in trouble for the last `elapsed_s`."""
        self._since_start = {fault for fault in self._since_start if fault in troubled}
        for fault, level in self._levels.items():
            level += elapsed_s / RAISED_AFTER_S if fault in troubled else -elapsed_s / CLEARED_AFTER_S
            self._levels[fault] = min(max(level, 0.0), 1.0)
            if level >= 1:
                self._raised.add(fault)
            elif level <= 0:
                self._raised.discard(fault)
        return tuple(fault for fault in FAULTS if fault in self._raised | self._since_start)
