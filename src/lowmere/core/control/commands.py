"""The one history of what a battery was lately told. Every check of its answers reads it."""

import math
from collections import deque
from typing import NamedTuple

from lowmere.core.grid.site import MAX_RESPONSE_S

KEPT_S = 2 * MAX_RESPONSE_S


class Command(NamedTuple):
    """One setpoint, as it was sent."""

    sent_s: float  # by the farm's uptime
    kw: float  # positive is charging
    ends_s: float  # when it runs out. For one that the driver did not take, this is `sent_s`.
    withheld_kw: float = 0.0  # that was wanted on top, and kept back since the battery seemed not to answer


class CommandHistory:
    """The commands of the last KEPT_S, and the last one that was taken before those."""

    def __init__(self) -> None:
        self.last = self.last_taken = Command(-math.inf, 0.0, -math.inf)
        self.inherited_kw = 0.0  # at which an earlier process left the battery running
        self._commands: deque[Command] = deque()
        self._taken_before_kw = 0.0  # of the last command that was taken before those

    def add(self, command: Command) -> None:
        """Note a command, and forget those that no check needs."""
        commands, self.last = self._commands, command
        commands.append(command)
        if command.ends_s > command.sent_s:
            self.last_taken = command
        while len(commands) > 1 and commands[1].sent_s < command.sent_s - KEPT_S:
            if (old := commands.popleft()).ends_s > old.sent_s:
                self._taken_before_kw = old.kw
            self.inherited_kw = 0.0

    def sent_kw(self, start_s: float) -> list[float]:
        """The setpoints that were sent from `start_s` on. One that failed may still have arrived."""
        return [each.kw for each in self._commands if each.sent_s >= start_s]

    def stored_kw(self, at_s: float) -> list[float]:
        """What the device may have held at this time, even if run out: the last taken, and the last sent."""
        before = [each for each in self._commands if each.sent_s < at_s]
        taken_kw = [self._taken_before_kw, *(each.kw for each in before if each.ends_s > each.sent_s)]
        return [taken_kw[-1], *(each.kw for each in before[-1:])]

    def wanted_range_kw(self, start_s: float, end_s: float) -> tuple[float, float]:
        """The lowest and highest power that was wanted from `start_s` until just before `end_s`."""
        wanted_kw, next_s = [], math.inf
        for sent_s, kw, ends_s, withheld_kw in reversed(self._commands):
            if ends_s == sent_s:
                continue
            if ends_s <= next_s:  # It ran out.
                wanted_kw += [0.0] * (ends_s < end_s)
                if ends_s <= start_s:
                    break
            if sent_s < end_s:
                wanted_kw.append(kw + withheld_kw)
            if (next_s := sent_s) <= start_s:
                break
        else:
            wanted_kw.append(self.inherited_kw)
        return min(wanted_kw, default=0.0), max(wanted_kw, default=0.0)
