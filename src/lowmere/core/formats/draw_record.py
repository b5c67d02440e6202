"""The record of a feeder's draw in formats 1 to 3, which had no bounds, and kept the import cap apart."""

from msgspec import Struct, msgpack
from msgspec.structs import replace

from lowmere.alarms import Alarm
from lowmere.core.live.means import MeasuredInterval
from lowmere.core.live.record import DrawRecord, Handover
from lowmere.core.live.status import IMPORT, ConstraintStatus, LiveStatus
from lowmere.core.protocol.codec import converts


class _Interval(Struct, array_like=True):
    covered_s: float
    mean_kw: float
    cap_kw: float
    disputed_kw: float = 0.0
    unseen_kw: float = 0.0

    def converted(self, is_metered: bool) -> MeasuredInterval:
        figures = self.covered_s, self.mean_kw, self.cap_kw, (self.disputed_kw, self.unseen_kw)
        return MeasuredInterval.of_earlier_release(is_metered, *figures)


class _DrawRecord(Struct):
    fence: int
    round: int
    wall_s: float
    now_s: float
    status: LiveStatus
    intervals: dict[int, _Interval]
    inherited_alarms: tuple[Alarm, ...]
    others: dict[str, dict[int, _Interval]] = {}


@converts(DrawRecord, 1, 2, 3)
def converted_draw_record(body: bytes) -> DrawRecord:
    """The record with its figures, breaches and alarms. No reading of the moment counts as certain."""
    old = msgpack.decode(body, type=_DrawRecord)
    status = old.status
    own = ConstraintStatus(IMPORT, "", status.cap_kw, status.draw_kw, over_cap_s=status.over_cap_s)
    constraints = tuple(
        replace(
            each,
            verdict="not_measured" if each.kw is None else "may_be_over",
            doubt="an earlier release measured it",
            source=status.source,
        )
        for each in (own, *status.constraints)
    )
    intervals = {
        name: {at: each.converted(status.source == "meters") for at, each in found.items()}
        for name, found in ({IMPORT: old.intervals} | old.others).items()
    }
    loop = Handover(replace(status, constraints=constraints), intervals)
    return DrawRecord(old.fence, old.round, old.wall_s, old.now_s, loop, old.inherited_alarms)
