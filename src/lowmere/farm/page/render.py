"""The page's HTML, and the monthly statement. Pure: figures go in, and text comes out."""

import csv
import io
from collections import Counter
from collections.abc import Iterable, Sequence
from datetime import date, timedelta
from html import escape

from lowmere.core.grid.time import local_time
from lowmere.farm.database import Account
from lowmere.farm.demand_charges import BilledPeak
from lowmere.farm.farmer_view import FarmerView, plan_spans
from lowmere.farm.held_back import HeldSpan
from lowmere.farm.keep_full import LONGEST_S
from lowmere.farm.page.sent import SENT_GROUPS
from lowmere.farm.reason import action_of
from lowmere.farm.status import OwnLimit, RunningStatus
from lowmere.runtime.tables.writing import as_text_cell

FORM_TIME = "%Y-%m-%dT%H:%M"
SOONEST_END_S = 600  # that the form offers for keep full, so that it is still ahead when the form is sent
HELD_SHOWN = 6
_DOING = {"charge": "charging", "discharge": "discharging", "idle": "battery power"}


def home(site_id: str, view: FarmerView) -> str:
    """The whole page."""
    sections = {
        "Now": _now(view),
        "Needs attention": "".join(f'<p class="problem">{escape(each)}</p>' for each in view.problems),
        "Keep the battery full": _switch(view),
        "When it was held back": _held_back(view),
        "The next 24 hours": _plan(view.live),
        "Saving": _saving(view) if view.days else "",
        "What has left the farm": _sent(view) if view.days else "",
    }
    body = "".join(
        f"<section{' hidden' * (not html)}><h2>{title * bool(html)}</h2>{html}</section>"
        for title, html in sections.items()
    )
    stopped = "" if view.live.shadow else "If the controller has stopped, so has the battery. "
    return _document(
        f"<header><h1>{escape(site_id)}</h1>"
        f'<p>As of <time>{view.now:%a %H:%M %Z}</time>. <a href="/">Refresh</a></p></header>'
        '<p id="silent" class="problem" role="alert" hidden>The controller has not answered since '
        f"<time>{view.now:%a %H:%M %Z}</time>, so the figures below are old. {stopped}"
        "Check that it has power, and that you are on the farm's network.</p>"
        f"<main>{body}</main>"
        '<form method="post" action="/logout"><button class="quiet">Log out</button></form>',
        '<script src="/refresh.js" defer></script>',
    )


def login(complaint: str = "") -> str:
    """The login form. It says nothing about the farm."""
    problem = f'<p class="problem" role="alert">{escape(complaint)}</p>' if complaint else ""
    return _document(
        f'<section class="alone"><h1>Your battery</h1>{problem}<form method="post" action="/login">'
        '<label>Password <input name="password" type="password" autocomplete="current-password" required>'
        "</label><button>Log in</button></form><small>Your installer can make a new one.</small></section>"
    )


def notice(sentence: str) -> str:
    """A page with one sentence."""
    return _document(
        f'<section class="alone"><p role="alert">{escape(sentence)}</p><a href="/">Back</a></section>'
    )


def statement(
    site_id: str, live: RunningStatus, days: dict[date, Account], peaks: Sequence[BilledPeak] = ()
) -> str:
    """A month as CSV: a row for each day on which the farm ran, one for each demand charge, and the total."""
    columns = [
        "farm",
        "day",
        "mode",
        "currency",
        *Account._fields,
        *(BilledPeak._fields[:2] if peaks else ()),
    ]
    (writer := csv.DictWriter(text := io.StringIO(), columns)).writeheader()
    total = Account(*map(sum, zip(*days.values(), strict=True)))
    rows: list[tuple[date | str, Account | BilledPeak]] = [
        *((day, account) for day, account in sorted(days.items()) if account.measured_h),
        *(("demand charge", peak) for peak in peaks),
        ("total", total._replace(saving=total.saving + sum(peak.saving for peak in peaks))),
    ]
    for day, row in rows:
        names = as_text_cell(site_id), day, "shadow" if live.shadow else "live", as_text_cell(live.currency)
        figures = {name: f"{figure:z.2f}" for name, figure in row._asdict().items()}
        writer.writerow(dict(zip(columns, names, strict=False)) | figures)
    return text.getvalue()


def _document(body: str, head: str = "") -> str:
    return (
        '<!doctype html><html lang="en"><meta charset="utf-8"><title>Your battery</title>'
        '<meta name="viewport" content="width=device-width, initial-scale=1"><link rel="icon" href="data:,">'
        f'<link rel="stylesheet" href="/page.css">{head}<body>{body}</body></html>'
    )


def _own_limit(own: OwnLimit, zone: str) -> str:
    until = f" until {local_time(own.until_s, zone):%a %H:%M}" if own.until_s else ""
    return f"<p>{escape(own.in_words[0].upper() + own.in_words[1:], quote=False)}{until}.</p>"


def _now(view: FarmerView) -> str:
    live, gauge, figures = view.live, "", {}
    if live.stored_kwh is not None and live.battery_kwh:
        part = live.stored_kwh / live.battery_kwh
        gauge = f'<meter aria-label="Charge" value="{part:.3f}"></meter>'
        figures[f"full, {live.stored_kwh:.0f} kWh"] = f"{part:.0%}"
    if live.battery_kw is not None:
        figures[_DOING[action_of(live.battery_kw)]] = f"{abs(live.battery_kw):.1f} kW"
    if live.load_kw is not None:
        figures["farm's load" if live.load_kw >= 0 else "spare solar"] = f"{abs(live.load_kw):.1f} kW"
    backup = f"<small>{live.backup_kwh:g} kWh are kept for power cuts.</small>" if live.backup_kwh else ""
    limits = "".join(_own_limit(each, live.timezone) for each in live.own_limits)
    if live.held_by:
        asked = f"It asks for {live.asked_kw:.1f} kW, and gets {max(live.setpoint_kw, 0):.1f} kW"
        limits = f"<p>{asked}. What holds it is {escape(live.held_by)}.</p>{limits}"
    return f'<p class="reason">{escape(live.reason)}</p>{gauge}{_figures(figures)}{backup}{limits}'


def _held_back(view: FarmerView) -> str:
    def row(span: HeldSpan) -> tuple[str, ...]:
        start, end = (local_time(each, view.live.timezone) for each in span[:2])
        when = f"{start:%a %H:%M}\u2013{end:%H:%M}<br><small>{escape(span.held_by)}</small>"
        return when, f"{span.asked_kw:.0f} kW", f"{span.got_kw:.0f} kW"

    if not (rows := list(map(row, view.held_back))):
        return ""
    headings = "When, and by what", "Asked", "Got"
    earlier = f"<details><summary>Earlier this week</summary>{_table(headings, rows[HELD_SHOWN:])}</details>"
    return (
        _table(headings, rows[:HELD_SHOWN])
        + earlier * (len(rows) > HELD_SHOWN)
        + "<small>Means of charging. It asks again for what it missed, and often gets that later.</small>"
    )


def _switch(view: FarmerView) -> str:
    form, zone = '<form method="post" action="/keep-full">', view.live.timezone
    if until_s := view.live.keep_full_until_s:
        return (
            f'<p class="reason">On until {local_time(until_s, zone):%a %d %b, %H:%M} '
            f"({escape(zone)} time).</p>"
            f'{form}<button name="until" value="off">Go back to saving</button></form>'
        )
    if view.live.shadow or not view.live.battery_kwh:
        return ""
    soonest, latest = (local_time(view.now.timestamp() + each, zone) for each in (SOONEST_END_S, LONGEST_S))
    return (
        f'{form}<input name="zone" type="hidden" value="{escape(zone)}">'
        f"<label><span>Until ({escape(zone)} time, now {view.now:%H:%M})</span> "
        f'<input name="until" type="datetime-local" required min="{soonest:{FORM_TIME}}" '
        f'max="{latest:{FORM_TIME}}" value="{view.now + timedelta(1):{FORM_TIME}}"></label>'
        "<button>Keep full</button></form><small>As before a storm. It charges at any price, but only as "
        "fast as the feeder has room for, so start early."
        f"{' It may raise the demand charge.' * bool(view.peaks)}</small>"
    )


def _plan(live: RunningStatus) -> str:
    if not live.plan:
        return f"<p>There is no plan {'while keep full is on' if live.keep_full_until_s else 'yet'}.</p>"
    rows = [
        (
            f"{local_time(span.start_s, live.timezone):%a %H:%M}",
            f'<b class="{span.action}">{span.action}</b>' + f" {span.kw:.0f} kW" * (span.action != "idle"),
            f"{span.import_price:.3f}",
        )
        for span in plan_spans(live.plan)
    ]
    table = _table(("From", "Battery", f"{escape(live.currency) or 'Price'}/kWh"), rows)
    return f"{table}<small>If the load is as usual, and the feeder has room.</small>"


def _saving(view: FarmerView) -> str:
    def money(account: Account) -> str:
        return f"{account.saving:z,.2f} {escape(view.live.currency)}" if account.measured_h else "no readings"

    today = view.now.date()
    months = [
        (f"{month:%b %Y}{note}", f'<a href="/statement/{month:%Y-%m}.csv{query}">Save</a>', money(account))
        for accounts, note, query in ((view.months, "", ""), (view.live_months, ", while live", "?mode=live"))
        for month, account in accounts.items()
        if account.measured_h
    ]
    days = [
        (f"{day:%a %d %b}", f"{each.discharged_kwh:.0f} kWh", money(each))
        for day, each in view.days.items()
        if each.measured_h
    ]
    return (
        '<p class="problem">In shadow mode these are estimates, and nothing is really saved.</p>'
        * view.live.shadow
        + _figures({"today": money(view.days[today]), "this month": money(view.months[today.replace(day=1)])})
        + "".join(
            f"<p>This month's demand charge is for {each.peak_kw:.1f} kW so far, against "
            f"{each.idle_peak_kw:.1f} kW with an idle battery. The month's saving includes that.</p>"
            for each in view.peaks
        )
        + _table(("Day", "Battery gave", "Saving"), days)
        + _table(("Month", "Statement", "Saving"), months)
        + "<small>Against an idle battery, after wear. Energy counts as a cost until it is used, so the "
        "figure dips while the battery charges.</small>"
    )


def _sent(view: FarmerView) -> str:
    if not view.sent:
        return "<p>No message has left the farm.</p>"
    since = local_time(min(total.since_s for total in view.sent), view.live.timezone)
    counts = Counter[tuple[str, str]]()
    for total in view.sent:
        group = next((each for each in SENT_GROUPS if total.kind in each.kinds), None)
        words = (group.title, group.holds) if group else (total.kind, "sent by another release")
        counts[words] += total.messages
    kinds = "".join(
        f"<li><b>{escape(title)}</b> ({count:,}): {escape(holds)}" for (title, holds), count in counts.items()
    )
    return (
        f"<p>{sum(total.messages for total in view.sent):,} messages to the co-op since {since:%d %B}. "
        f"Your meter's history stays here.</p>"
        f"<details><summary>What they hold</summary><ul>{kinds}</ul></details>"
    )


def _figures(by_name: dict[str, str]) -> str:
    return f"<dl>{''.join(f'<div><dt>{name}<dd>{value}</div>' for name, value in by_name.items())}</dl>"


def _table(headings: Iterable[str], rows: Iterable[Iterable[str]]) -> str:
    body = "".join(f"<tr><td>{'<td>'.join(row)}" for row in rows)
    return f"<table><tr><th>{'<th>'.join(headings)}{body}</table>"
