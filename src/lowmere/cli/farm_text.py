"""`lowmere farm status`, in words."""

import time
from collections.abc import Iterator
from typing import Any

from lowmere.core.grid.site import UNSTATED_KW
from lowmere.farm.farmer_view import plan_spans
from lowmere.farm.reason import IDLE_KW, action_of
from lowmere.farm.status import ImportLimit, PlannedStep, RunningStatus
from lowmere.farm.summary import MESSAGE_MEANINGS, FarmSummary

_STATES = {
    "running": "running",
    "not answering": "NOT ANSWERING: it is starting, which can take minutes the first time, or has hung",
    "stopped": "NOT RUNNING",
}

_LIMITS = {"firm": "fallback allowance", "bold": "award"}  # by their names in the JSON


def moment(unix_s: float, form: str = "%Y-%m-%d %H:%M %Z") -> str:
    """A Unix time as text, in this machine's time zone."""
    return time.strftime(form, time.localtime(unix_s))


def account_text(account: FarmSummary) -> str:
    """A farm's summary as the text that `lowmere farm status` prints."""
    lines = [f"{account.site_id} on {account.feeder_id}: {_STATES[account.state]}"]
    if account.shadow:
        lines.append(
            "Shadow mode: the battery is not commanded. Its figures and the saving are make-believe."
            "\nTo go live, stop the controller, run `lowmere farm check farm.toml --go-live`, and start it."
        )
    lines += [f"  ! {problem}" for problem in account.problems]
    if account.live:
        lines += [*_now(account.live), *_plan(account.live.plan)]
    if saving := account.saving:
        lines.append("\nSaving against an idle battery, after wear (energy still stored counts as a cost)")
        lines.append(f"  last day {saving.day:.2f}, last week {saving.week:.2f}, in all {saving.in_all:.2f}")
        lines += _sent(account)
    return "\n".join(lines)


def _now(live: RunningStatus) -> Iterator[str]:
    if live.reason:
        yield f"  {live.reason}"
    yield f"  link     {f'connected to {live.connected_to}' if live.connected_to else 'down'}"
    policy = f"version {live.version}, as of round {live.round}"
    if live.version is None:
        policy = "none until it hears an outcome, so it doesn't charge"
    within_kw = live.share_kw if live.within_kw is None else live.within_kw
    yield f"  policy   {policy}" + (f"; in fallback, within {within_kw:g} kW" if live.fallback else "")
    connection = "NOT STATED" if live.import_kw == UNSTATED_KW else f"{live.import_kw:g} kW"
    yield f"  limits   connection {connection}; {live.backup_kwh:g} kWh kept as backup"
    for own in live.own_limits:
        until = f" until {moment(own.until_s)}" if own.until_s else ""
        yield f"           {own.in_words}{until}"
    if live.reserve_kwh:
        yield f"           the inverter confirms a reserve of {live.reserve_kwh:g} kWh"
    yield f"  import   {_LIMITS[live.limit.kind]}: {live.limit.why}{_signal(live.limit)}"
    if (grant_kw := live.grant_kw) is not None:
        granted = (
            f"may charge {grant_kw:.1f} kW" if grant_kw >= 0 else f"asked to discharge {-grant_kw:.1f} kW"
        )
        yield f"  grant    {granted}"
    if live.load_kw is None or live.stored_kwh is None:
        yield f"  battery  {_measured(live)}; told to be idle, until the problems above are put right"
        return
    bound = "charging is closed" if live.ceiling_kw is None else f"may charge up to {live.ceiling_kw:.1f} kW"
    yield f"  meter    {live.load_kw:.1f} kW without the battery; {bound}"
    if live.remark:
        yield f"           {live.remark}"
    told = f"{'would be told' if live.shadow else 'told'}: {_power(live.setpoint_kw, 0)}"
    yield f"  battery  {_measured(live)}; {told}; {live.stored_kwh:.1f} kWh stored"
    if live.held_by:
        yield f"           it asks for {live.asked_kw:.1f} kW, and is held back by {live.held_by}"
    if live.response_s:
        yield f"           it answers a command within {live.response_s} s"


def _measured(live: RunningStatus) -> str:
    return f"measured: {'no reading' if live.battery_kw is None else _power(live.battery_kw, IDLE_KW)}"


def _power(battery_kw: float, idle_kw: float) -> str:
    action = action_of(battery_kw, idle_kw)
    return action if action == "idle" else f"{action} at {abs(battery_kw):.1f} kW"


def _signal(limit: ImportLimit) -> str:
    if limit.signal is None:
        return ""
    if limit.signal < 0:
        return "; the feeder asks the battery to discharge"
    return f"; the feeder takes back {1 - limit.signal:.0%} of the charging" if limit.signal < 1 else ""


def _plan(plan: list[PlannedStep]) -> Iterator[str]:
    if plan:
        yield f"\nPlan for the next day, if the load is as usual (times in {moment(plan[0].start_s, '%Z')})"
    for span in plan_spans(plan):
        times = f"{moment(span.start_s, '%a %H:%M')}-{moment(span.end_s, '%H:%M')}"
        rate = "" if span.action == "idle" else f"{span.kw:.1f} kW"
        yield f"  {times}  {span.action:<10}{rate:>9}  price {span.import_price:.3f}"


def _sent(account: FarmSummary) -> Iterator[str]:
    if not account.sent_totals:
        yield "\nNo message has left the farm."
        return
    yield f"\nWhat has left the farm since {moment(min(total.since_s for total in account.sent_totals))}"
    for total in account.sent_totals:
        yield f"  {total.messages:>6} {total.kind:<13} {MESSAGE_MEANINGS.get(total.kind, '')}"
    yield "\nThe latest messages (--sent lists them all)"
    for sent in account.sent:
        when = moment(sent.time_s, "%d %b %H:%M:%S")
        yield f"  {when}  {sent.kind} to {sent.address}, {sent.size_bytes} bytes: {_plain(sent.contents)}"


def _plain(value: Any) -> str:
    if isinstance(value, dict):
        return "(" + ", ".join(f"{name} {_plain(each)}" for name, each in value.items()) + ")"
    if isinstance(value, list):
        return "(" + ", ".join(map(_plain, value)) + ")"
    return f"{value:.4g}" if isinstance(value, float) else str(value)
