"""What the farmer is shown, on the page and in Home Assistant: local times, and money by day and month."""

from collections.abc import Sequence
from datetime import date, datetime, time, timedelta
from itertools import groupby
from statistics import fmean
from typing import NamedTuple
from zoneinfo import ZoneInfo

from msgspec.structs import replace

from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import INTERVAL_S, local_time
from lowmere.farm.database import Account, FarmDatabase, Total
from lowmere.farm.demand_charges import BilledPeak
from lowmere.farm.held_back import HeldSpan
from lowmere.farm.reason import IDLE_KW, action_of
from lowmere.farm.status import PlannedStep, RunningStatus

MONTHS = 13
DAYS = 7


class Span(NamedTuple):
    """A part of the plan in which the battery does one thing."""

    start_s: float
    end_s: float
    action: str
    kw: float  # the mean, with no sign
    import_price: float


class FarmerView(NamedTuple):
    """One moment's figures. Days and months are local, newest first, and a month is its first day."""

    live: RunningStatus
    now: datetime
    days: dict[date, Account]
    months: dict[date, Account]
    live_months: dict[date, Account]  # in shadow mode, what was really saved before; else empty
    sent: list[Total]
    problems: list[str]
    peaks: Sequence[BilledPeak] = ()  # this month's demand charges, which `months` includes and `days` don't
    held_back: Sequence[HeldSpan] = ()  # in the last DAYS, newest first


def farmer_view(live: RunningStatus, logbook: FarmDatabase, now_s: float) -> FarmerView:
    """The view of a running farm. If its logbook can't be read, that is a problem, and there is no money."""
    now, troubles = local_time(now_s, live.timezone), dict(live.troubles)
    days = [now.date() + timedelta(offset) for offset in range(1 - DAYS, 2)]
    months = [_month_after(now.date(), offset) for offset in range(1 - MONTHS, 2)]
    try:
        earlier = _months(replace(live, shadow=False), logbook, months) if live.shadow else {}
        figures = _accounts(live, logbook, days), _months(live, logbook, months), earlier, logbook.totals()
        peaks = peaks_of_month(live, logbook, months[-2])
        held = logbook.held_spans((interval := int(now_s // INTERVAL_S)) - DAYS * DAY, interval)
    except OSError as error:
        figures, peaks, held, troubles["logbook"] = ({}, {}, {}, []), [], [], str(error)
    contact = [_lost_contact(live)] if troubles.pop("link", None) else []
    if live.fallback:
        cause = "" if contact else f", since {live.fallback}"
        contact.append(f"The farm keeps within its fixed share of the feeder for now{cause}.")
    problems = contact + [f"{part}: {words}" for part, words in troubles.items()]
    return FarmerView(live, now, *figures, problems, peaks, held)


def _lost_contact(live: RunningStatus) -> str:
    """Why the farm is out of touch, what that does to the battery, and what the farmer can do."""
    if live.refusal:
        cause, advice = f"The co-op has turned this farm away: {live.refusal}.", "Ask the co-op."
    else:
        cause = "The co-op can't be reached."
        advice = "Check the farm's internet connection. If that works, tell the co-op."
    if live.shadow or not live.battery_kwh:
        return f"{cause} {advice}"
    if live.ceiling_kw is not None and live.ceiling_kw > (live.load_kw or 0.0) + IDLE_KW:
        return f"{cause} The battery can charge only within a limit that was set beforehand. {advice}"
    return f"{cause} Charging has stopped, but the battery can still run the farm. {advice}"


def days_of_month(live: RunningStatus, logbook: FarmDatabase, month: date) -> dict[date, Account]:
    """Each day of a month, newest first. Raises OSError."""
    count = (_month_after(month, 1) - month).days
    return _accounts(live, logbook, [month + timedelta(offset) for offset in range(count + 1)])


def peaks_of_month(live: RunningStatus, logbook: FarmDatabase, month: date) -> list[BilledPeak]:
    """A month's demand charges. Raises OSError."""
    return logbook.peaks(range(*_intervals(live, [month, _month_after(month, 1)])), live.shadow)


def plan_spans(plan: list[PlannedStep]) -> list[Span]:
    """The plan, with neighbouring steps of one action joined."""
    spans = []
    for action, group in groupby(plan, lambda step: action_of(step.battery_kw)):
        steps = list(group)
        kw, price = fmean(step.battery_kw for step in steps), fmean(step.import_price for step in steps)
        spans.append(Span(steps[0].start_s, steps[-1].start_s + INTERVAL_S, action, abs(kw), price))
    return spans


def _month_after(day: date, months: int) -> date:
    year, month = divmod(12 * day.year + day.month - 1 + months, 12)
    return date(year, month + 1, 1)


def _months(live: RunningStatus, logbook: FarmDatabase, edges: list[date]) -> dict[date, Account]:
    def with_peaks(month: date, account: Account) -> Account:
        on_demand = sum(each.saving for each in peaks_of_month(live, logbook, month))
        return account._replace(saving=account.saving + on_demand)

    return {month: with_peaks(month, account) for month, account in _accounts(live, logbook, edges).items()}


def _intervals(live: RunningStatus, days: list[date]) -> list[int]:
    zone = ZoneInfo(live.timezone)
    return [int(datetime.combine(day, time(), zone).timestamp() // INTERVAL_S) for day in days]


def _accounts(live: RunningStatus, logbook: FarmDatabase, edges: list[date]) -> dict[date, Account]:
    intervals = _intervals(live, edges)
    return dict(reversed(list(zip(edges, logbook.accounts(intervals, live.shadow), strict=False))))
