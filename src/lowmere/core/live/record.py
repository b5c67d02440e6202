"""What a feeder's owner stores each second. The operator is shown it, and the next owner starts from it."""

from typing import ClassVar

from msgspec import Struct

from lowmere.alarms import Alarm
from lowmere.core.live.export_meters import ExportFindings
from lowmere.core.live.means import Intervals
from lowmere.core.live.meters import MeterFindings
from lowmere.core.live.status import LiveStatus


class Handover(Struct, frozen=True):
    """All that a live loop has measured and found. The tables are by the constraint's name."""

    status: LiveStatus
    intervals: dict[str, Intervals]
    findings: dict[str, MeterFindings] = {}
    export: ExportFindings = ExportFindings()


class DrawRecord(Struct, frozen=True):
    """What an owner last knew of its feeder's draw."""

    FORMAT: ClassVar[int] = 5

    fence: int
    round: int
    wall_s: float  # by the owner's wall clock
    now_s: float  # by the feeder's
    loop: Handover
    inherited_alarms: tuple[Alarm, ...]  # of the last owner, until this one has had time to raise them

    @property
    def alarms(self) -> tuple[Alarm, ...]:
        """This owner's alarms and the inherited ones, each once."""
        return tuple(dict.fromkeys([*self.loop.status.alarms, *self.inherited_alarms]))
