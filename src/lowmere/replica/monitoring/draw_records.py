"""From the record that a feeder's owner stores to what is shown of its draw."""

import math
from collections.abc import Mapping, Sequence
from itertools import chain

from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind, only_alarms, only_notices
from lowmere.core.limits.reserve import RESERVE_WORDS
from lowmere.core.live.constraint_log import LONG_OVER_S, breach_alarms, overload_alarm
from lowmere.core.live.means import Intervals, MeasuredInterval, last_hour
from lowmere.core.live.record import DrawRecord
from lowmere.core.live.status import EXPORT, IMPORT, LIVE_RESERVE_WORDS, ConstraintStatus, LiveStatus
from lowmere.core.secagg.live.values import TICK_S
from lowmere.replica.monitoring.draw import CapBreach, DrawNow, LiveDraw, MeasuredMean, Reserved
from lowmere.runtime.clock import INTERVAL_S

STALE_S = TICK_S + 5.0  # after which a record says nothing of the present. One is stored each tick.
OVERDUE_S = 60.0  # after which its age is itself an alarm


class RecordedDraws:
    """What is shown of an owner's record. The rest is dropped, and the last hour is judged only once."""

    def __init__(self, record: DrawRecord) -> None:
        self.fence, self.wall_s, self._now_s = record.fence, record.wall_s, record.now_s
        self._status, self._alarms = record.loop.status, record.alarms
        self._intervals = {
            name: found if name in (IMPORT, EXPORT) else dict(filter(_may_be_a_breach, found.items()))
            for name, found in record.loop.state.intervals.items()
        }
        self._past: tuple[tuple[int, float], LiveDraw] | None = None

    def live(self, fence: int | None, age_s: float, now_s: float, nominal_cap_kw: float) -> LiveDraw:
        """What it says when it is `age_s` old, and `fence` is that of a live owner if there is one."""
        basis = int(now_s // INTERVAL_S), nominal_cap_kw
        if not self._past or self._past[0] != basis:
            self._past = basis, self._without_the_present(*basis)
        live = self._past[1]
        if self.fence == fence and age_s > OVERDUE_S:
            text = f"the owner has stored nothing of the feeder's draw for {age_s:.0f} s"
            live = replace(live, alarms=(*live.alarms, Alarm(AlarmKind.DRAW_NOT_RECORDED, text)))
        if self.fence == fence and age_s <= STALE_S:
            live = replace(live, now=_draw_now(self._status, self._now_s, max(age_s, 0.0)))
        return live

    def _without_the_present(self, now: int, nominal_cap_kw: float) -> LiveDraw:
        intervals, status = self._intervals, self._status
        hour = last_hour(intervals.get(IMPORT, {}), now)
        others = (breach_alarms(name, own, now) for name, own in intervals.items() if own and name != IMPORT)
        overloads = tuple(filter(None, map(overload_alarm, status.constraints)))
        last = hour.get(now - 1)
        return LiveDraw(
            now=None,
            breaches=tuple(_shown(*each) for each in filter(_is_a_breach, hour.items())),
            alarms=only_alarms(self._alarms),
            notices=only_notices(self._alarms) + status.notices,
            other_breaches=tuple(chain.from_iterable(others)),
            overload=overloads[0] if overloads else None,
            overloads=overloads,
            cap_breaches=_cap_breaches(intervals, now),
            export_breaches=_export_beyond_the_rating(hour, intervals.get(EXPORT, {}), nominal_cap_kw),
            last_mean_kw=last.mean_kw if last and (last.is_covered or last.is_breach) else None,
        )

    def interval_means(self, now_s: float) -> list[MeasuredMean]:
        """The intervals that had enough readings, oldest first, and the one in progress."""
        now = int(now_s // INTERVAL_S)
        return [
            _shown(interval, each)
            for interval, each in sorted(self._intervals.get(IMPORT, {}).items())
            if (interval < now and (each.is_covered or each.is_breach)) or interval == now
        ]


def _may_be_a_breach(pair: tuple[int, MeasuredInterval]) -> bool:
    """A quick look, since a fleet has 100,000 of these: a breach needs its mean or its least to be over."""
    each = pair[1]
    return each.least_kw > each.cap_kw or each.sure_kw + each.untold_kw > each.cap_kw


def _is_a_breach(pair: tuple[int, MeasuredInterval]) -> bool:
    return _may_be_a_breach(pair) and pair[1].is_breach


def _export_beyond_the_rating(hour: Intervals, capped: Intervals, cap_kw: float) -> tuple[MeasuredMean, ...]:
    """With no export cap, the feeder's own cap holds in both directions."""
    return tuple(
        replace(_shown(interval, each), cap_kw=cap_kw, is_breach=True, verdict=exported.verdict)
        for interval, each in hour.items()
        if interval not in capped and _is_a_breach((interval, exported := each.as_export(cap_kw)))
    )


def _cap_breaches(by_name: Mapping[str, Intervals], now: int) -> tuple[CapBreach, ...]:
    found = [
        CapBreach(name, interval * INTERVAL_S, each.mean_kw, each.cap_kw, each.bounds.least, each.verdict)
        for name, intervals in by_name.items()
        if intervals
        for interval, each in filter(_is_a_breach, last_hour(intervals, now).items())
    ]
    return tuple(sorted(found, key=lambda each: (each.verdict != "over", -each.start_s)))


def _shown(interval: int, measured: MeasuredInterval) -> MeasuredMean:
    figures_kw = measured.mean_kw, measured.cap_kw, measured.mean_kw - measured.bounds.least
    return MeasuredMean(interval * INTERVAL_S, *figures_kw, measured.is_breach, measured.verdict)


def means_only(live: LiveDraw) -> LiveDraw:
    """What a viewer may see: nothing that follows the draw within an interval.

    Steps in the draw show when large farms' machines start. So does a running mean, and so does the signal.
    """
    if not (now := live.now):
        return live
    mean_kw = None if now.draw_kw is None else live.last_mean_kw
    caps = tuple(map(_by_last_mean, now.caps))
    shown = replace(
        now,
        is_mean=True,
        draw_kw=mean_kw,
        unused_kw=_unused_kw(mean_kw, now.cap_kw),
        mean_kw=None,
        over_cap_s=sum(each.over_cap_s for each in caps[:1]),
        cut=None,
        level=None,
        increment_kw=None,
        discharge_kw=None,
        constraints=caps[1:],
        caps=caps,
        reserves=tuple(each for each in now.reserves if each.name not in LIVE_RESERVE_WORDS),
    )
    return replace(live, now=shown)


def _by_last_mean(status: ConstraintStatus) -> ConstraintStatus:
    """A constraint with no figure of the moment. Short of an alarm, its verdict is the last interval's."""
    is_alarm = bool(overload_alarm(status))
    return ConstraintStatus(
        status.kind,
        status.branch_id,
        status.cap_kw,
        verdict=status.verdict if is_alarm or status.kw is None else status.last_verdict,
        last_verdict=status.last_verdict,
        over_cap_s=LONG_OVER_S[status.source] * is_alarm,
        unmeasured_s=status.unmeasured_s,
        held_back_kw=status.held_back_kw,
        noise_kw=status.noise_kw / math.sqrt(INTERVAL_S / TICK_S),
    )


def export_alarm(breach: MeasuredMean) -> Alarm:
    """The alarm for an interval in which the feeder exported more than its cap."""
    hours, minutes = divmod(int(breach.start_s) // 60 % (24 * 60), 60)
    text = f"from {hours:02}:{minutes:02} UTC it exported a mean of {-breach.mean_kw:.0f} kW"
    return Alarm(AlarmKind.EXPORT_OVER_CAP, f"{text}, more than its cap of {breach.cap_kw:.0f} kW")


def _draw_now(status: LiveStatus, recorded_s: float, age_s: float) -> DrawNow:
    """The owner's status as it is `age_s` later."""
    words = RESERVE_WORDS | LIVE_RESERVE_WORDS
    is_read, is_sent = status.draw_kw is not None, status.cut is not None
    return DrawNow(
        source=status.source,
        draw_kw=status.draw_kw,
        age_s=recorded_s - status.measured_s + age_s if is_read and status.measured_s else None,
        is_doubted=status.is_doubted,
        mean_kw=status.mean_kw if is_read else None,
        cap_kw=status.cap_kw,
        unused_kw=_unused_kw(status.draw_kw, status.cap_kw),
        over_cap_s=status.over_cap_s,
        meters=status.meters,
        absent_farms=status.absent_farms,
        reserves=tuple(Reserved(name, words[name], kw) for name, kw in status.reserves_kw.items()),
        why_no_signal=status.why_no_signal,
        cut=status.cut,
        level=None if status.cut is None else -status.discharge or 1 - status.cut,
        increment_kw=status.increment_kw if is_sent else None,
        discharge_kw=status.discharge_kw if is_sent else None,
        response_s=status.response_s,
        firm_only=not status.releases_awards,
        firm_room_kw=status.allowance_kw,
        bold_room_kw=status.sold_kw,
        constraints=status.constraints[1:],
        caps=status.constraints,
        why_charging_waits=_why_charging_waits(status.constraints),
    )


def _why_charging_waits(caps: Sequence[ConstraintStatus]) -> str:
    if not (held := next((cap for cap in caps if cap.held_back_kw), None)):
        return ""
    where = f" on {held.name}" * bool(held.branch_id)
    return (
        f"{held.unmeasured_s:.0f} s of this quarter-hour were not measured{where}, and count at their worst. "
        f"So {held.held_back_kw:.0f} kW of the cap is kept free until it ends"
    )


def _unused_kw(draw_kw: float | None, cap_kw: float) -> float | None:
    return None if draw_kw is None else max(cap_kw - draw_kw, 0.0)
