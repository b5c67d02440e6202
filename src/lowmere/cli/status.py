"""`lowmere status`."""

from collections import Counter
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from lowmere.alarms import Alarm
from lowmere.cli.remote import ApiClient
from lowmere.errors import UserError
from lowmere.runtime.clock import MAX_SKEW_S, duration_in_words

if TYPE_CHECKING:
    from lowmere.core.live.status import ConstraintStatus
    from lowmere.replica.monitoring.draw import DrawNow, LiveDraw
    from lowmere.replica.monitoring.health import FeederDetail, FeederHealth, Health

MOST_SHOWN = 10  # feeders, and alarms or notices of one kind

OptionalReplicaToml = Annotated[
    Path | None,
    typer.Argument(help="A replica's config, to ask without the API or a token.", dir_okay=False),
]
NEAR_CAP = 0.5  # of a cap. A flow under this is in doubt only for what can't be seen, which is no news.


def status(
    api: ApiClient,
    replica: OptionalReplicaToml = None,
    feeder: Annotated[
        str | None,
        typer.Option(help="Show this feeder's tree of limits, and its late, missing and faulty farms."),
    ] = None,
) -> None:
    """Say whether rounds are running, and if not, why and what to do.

    Alarms begin with `!`, and notices can wait. The list of alarms explains each kind, given in brackets.
    With over 10 feeders, it sums them up and shows the worst of those in trouble; --json has them all.
    Exits with 0 if all is well, 1 for an alarm or a flow over its cap, and 3 if rounds don't run.
    With --feeder, it also exits with 1 while any of its farms runs other software than the replicas.
    """
    if feeder and replica:
        raise UserError("--feeder asks the API, so give it no replica's config")
    health = _examine(replica) if replica else api.client.status()
    needs_attention = bool(health.alarms) or any(each.is_over_cap for each in health.feeders)
    if feeder:
        detail = api.client.feeder_status(feeder)
        lines = [*_reasons(health, feeder), *_detail_lines(detail, health.is_charging_held)]
        api.show(detail, "\n".join(lines))
        needs_attention |= bool(detail.other_software)
    else:
        api.show(health, "\n".join(_lines(health)))
    raise typer.Exit(3 if not health.running else 1 if needs_attention else 0)


def _examine(replica: Path) -> "Health":
    import asyncio

    from lowmere.replica.config import read_replica_config
    from lowmere.replica.monitoring.monitor import Monitor
    from lowmere.runtime.clock import WallClock

    async def look() -> "Health":
        monitor = Monitor(read_replica_config(replica), WallClock())
        try:
            return await monitor.health()
        finally:
            await monitor.close()

    return asyncio.run(look())


def _lines(health: "Health") -> Iterator[str]:
    yield "Rounds are running." if health.running else "Rounds are NOT running."
    yield from _alarm_lines("!", health.alarms)
    yield from _alarm_lines("notice:", health.notices)
    for replica in health.replicas:
        workers = "" if replica.workers is None else f" Workers: {replica.workers}."
        software = f" Software: {replica.software}." if replica.software else ""
        signing = {None: "", True: " Signing.", False: " NOT signing."}[replica.is_signing]
        yield f"replica {replica.name}: {replica.sentence}{workers}{software}{signing}"
    if health.tariff_until_s:
        yield f"prices until {datetime.fromtimestamp(health.tariff_until_s, UTC):%Y-%m-%d %H:%M} UTC"
    if (link := health.openadr) and link.synced_s:
        age = duration_in_words(max(health.now_s - link.synced_s, 0))
        yield f"OpenADR: replica {link.replica} heard from {link.url} {age} ago"
    shown = health.feeders
    if len(shown) > MOST_SHOWN:
        troubled = _in_trouble(health)
        shown = tuple(troubled[:MOST_SHOWN])
        yield from _summary_lines(health.feeders, len(troubled))
    for feeder in shown:
        yield from _feeder_lines(feeder, health.is_charging_held)


def _in_trouble(health: "Health") -> list["FeederHealth"]:
    """The feeders that set the exit code: those over a cap, then those stopped, then those with an alarm."""
    alarmed = {alarm.feeder_id for alarm in health.alarms}
    found = [
        each
        for each in health.feeders
        if each.is_over_cap or not each.is_running or each.feeder_id in alarmed
    ]
    return sorted(found, key=lambda each: (not each.is_over_cap, each.is_running, -each.farms))


def _summary_lines(feeders: Sequence["FeederHealth"], troubled: int) -> Iterator[str]:
    def total(name: str) -> str:
        return f"{sum(getattr(each, name) for each in feeders):,}"

    yield (
        f"{len(feeders):,} feeders, {total('is_running')} running rounds, {total('is_over_cap')} over a cap; "
        f"{total('farms')} farms, {total('late')} late, {total('silent')} silent, "
        f"{total('in_fallback')} in fallback"
    )
    which = f", of which the worst {MOST_SHOWN} follow" * (troubled > MOST_SHOWN)
    yield f"feeders in trouble: {troubled or 'none'}{which}. --feeder shows any one, and --json all"


def _reasons(health: "Health", feeder_id: str) -> Iterator[str]:
    """What in the whole cluster sets the exit code, for a view that is of one feeder. Its own come first."""
    if not health.running:
        yield "Rounds are NOT running."
    yield from _alarm_lines("!", sorted(health.alarms, key=lambda alarm: alarm.feeder_id != feeder_id))
    over = sorted((each.feeder_id for each in health.feeders if each.is_over_cap), key=feeder_id.__ne__)
    yield from (f"  ! {name} is over a cap" for name in over[:MOST_SHOWN])
    if len(over) > MOST_SHOWN:
        yield f"  ! and so are {len(over) - MOST_SHOWN:,} more"


def _alarm_lines(mark: str, alarms: Sequence[Alarm]) -> Iterator[str]:
    """A line for each of the first few of a kind, and one for the rest of that kind."""
    totals, seen = Counter(alarm.kind for alarm in alarms), Counter[str]()
    for alarm in alarms:
        seen[alarm.kind] += 1
        if seen[alarm.kind] <= MOST_SHOWN:
            yield f"  {mark} {alarm.text} [{alarm.kind}]"
        elif seen[alarm.kind] == MOST_SHOWN + 1:
            yield f"  {mark} and {totals[alarm.kind] - MOST_SHOWN:,} more of this kind [{alarm.kind}]"


def _feeder_lines(feeder: "FeederHealth", is_charging_held: bool) -> Iterator[str]:
    from lowmere.core.secagg.keepers import MIN_SUM

    back = "" if feeder.orders.going_back is None else f", going back to {feeder.orders.going_back}"
    back += " after the pause" * feeder.orders.holds_go_back
    is_ordered = feeder.orders.to_share or feeder.orders.shares_until_round
    fallback = "all sent to their shares" if is_ordered else f"{feeder.in_fallback} in fallback"
    yield (
        f"feeder {feeder.feeder_id} on {feeder.owner or 'no worker'}: version {feeder.version}{back}; "
        f"{feeder.farms} farms, {feeder.late} late, {feeder.silent} silent, {fallback}"
        f", {feeder.reports.faulty} with a fault"
        + (f"; {feeder.uninstalled} more not installed" if feeder.uninstalled else "")
    )
    yield f"  {_cap_line(feeder)}"
    if feeder.awaits_farms:
        yield f"  waiting for farms: the first version needs {MIN_SUM} in the check"
    yield from (f"  {line}" for line in _draw_lines(feeder.live, is_charging_held))
    if feeder.unseen:
        yield f"  while the live sum steers, reserves take {feeder.unseen.in_words()}"
    if software := feeder.reports.software:
        unreported = max(feeder.farms - sum(software.values()), 0)
        counts = [f"{farms} on {each}" for each, farms in software.items()]
        yield f"  farms' software: {', '.join(counts)}" + (
            f", {unreported} not reported" if unreported else ""
        )
    if last := feeder.last:
        age = duration_in_words(last.age_s) + (" ago" if last.age_s > -MAX_SKEW_S else " in the FUTURE")
        ending = "published" if last.published else "refused" if last.is_signed else "left UNSIGNED"
        ending = "decided, with its fate UNKNOWN since the restore," if last.is_unknown else ending
        if feeder.is_cap_unchecked:  # A refusal may be of that very cap.
            ending += " under the EARLIER cap" if last.published else ", leaving the cap in force UNCHECKED,"
        yield f"  round {last.round} was {ending} {age}, with {last.checked} farms checked: {last.reason}"
        yield from (f"  named {site_id}: {reason}" for site_id, reason in last.named.items())
        if more := last.named_farms - len(last.named):
            yield f"  and {more} more, which `lowmere why` lists"
    if (now := feeder.progress) and now.step != "decided":
        yield f"  round {now.round} is {now.step}: {now.updates} updates and {now.draws} draws are in"


def _cap_line(feeder: "FeederHealth") -> str:
    line = f"cap: {feeder.cap_kw:g} kW"
    if feeder.cap_kw < feeder.nominal_cap_kw:
        line += f", cut from {feeder.nominal_cap_kw:g} kW by a temporary cap"
    if round := feeder.orders.shares_until_round:
        line += f"; farms keep to their shares until round {round} has been checked"
    return line


def _draw_lines(live: "LiveDraw | None", is_charging_held: bool) -> Iterator[str]:
    if not live or not (now := live.now):
        yield "draw: NOT KNOWN, since there is no recent word from the feeder's owner"
        return
    yield f"draw: {_draw_in_words(now)}"
    yield f"signal: {_signal_in_words(now)}"
    if binding := [each.name for each in now.caps if each.binds]:
        yield f"binding now: {', '.join(binding)}"
    for each in now.constraints:
        figure = "a cap" if each.kw is None else f"{max(each.kw, 0):.0f}"
        words = [
            f"{figure} of {each.cap_kw:.0f} kW",
            "which BINDS" * each.binds,
            _verdict_in_words(each, now),
        ]
        reserved = f"; {each.reserved_kw:.0f} kW is reserved" * bool(each.reserved_kw)
        yield f"{each.name}: {', '.join(filter(None, words))}{reserved}"
    if reserves := [f"{each.label.lower()} {each.kw:.0f} kW" for each in now.reserves if each.kw >= 0.5]:
        yield f"reserved now: {'; '.join(reserves)} (with losses)"
    if is_charging_held:
        yield "room to charge: none, since charging is held until `lowmere replicas confirm`"
    elif now.bold_room_kw is None:
        yield "room to charge: none is awarded while farms keep to their shares"
    else:
        awarded = "and no award is released" if now.firm_only else f"{now.bold_room_kw:.0f} kW awarded"
        yield f"room to charge: at most {now.firm_room_kw:.0f} kW with no grant, {awarded}"
    if now.why_charging_waits:
        yield f"charging waits: {now.why_charging_waits}"
    yield f"batteries: allowed {now.response_s:g} s to answer the signal"
    if now.meters or now.source == "meters":
        meters = [f"{name} ({fault or 'sound'})" for name, fault in sorted(now.meters.items())]
        yield f"meters: {', '.join(meters) or 'none has been heard'}"


def _draw_in_words(now: "DrawNow") -> str:
    from lowmere.core.live.means import NOISE_SIGMAS
    from lowmere.core.live.status import ConstraintStatus

    is_summed = now.source == "farms"
    if now.age_s is None:
        cause = "the farms have given no fresh sum" if is_summed else "no meter has a fresh reading"
        return f"NOT KNOWN, since {cause}; the cap is {now.cap_kw:.0f} kW"
    if now.draw_kw is None:
        return f"measured, but viewers see only whole quarter-hours' means; the cap is {now.cap_kw:.0f} kW"
    # During an upgrade, a replica of the last release gives no verdict.
    own = (
        now.caps[0]
        if now.caps
        else ConstraintStatus("import", "", now.cap_kw, now.draw_kw, verdict="may_be_over", source=now.source)
    )
    room = (
        _verdict_in_words(own, now) or f"{max(now.cap_kw - now.draw_kw - own.reserved_kw, 0):.0f} kW unused"
    )
    text = f"{now.draw_kw:.0f} of {now.cap_kw:.0f} kW, {room}"
    if -NOISE_SIGMAS * own.noise_kw < now.draw_kw < 0:
        text = f"about 0 of {now.cap_kw:.0f} kW (it reads {now.draw_kw:.0f} kW, within its noise), {room}"
    elif now.draw_kw < 0:
        text = f"EXPORTING {-now.draw_kw:.0f} kW, where the cap is {now.cap_kw:.0f} kW"
        text += f", {room}" * (own.verdict_on == "mean")
    text += ", as the last quarter-hour's mean" if now.is_mean else f", measured {now.age_s:.0f} s ago"
    is_raised = is_summed and not now.is_mean and own.source == "meters"
    text += " by meters that tell only that it is at least so much" * is_raised
    text += " as the farms' sum" * (is_summed and not is_raised) + " by a meter IN DOUBT" * now.is_doubted
    text += f", with {now.absent_farms} absent" * bool(now.absent_farms)
    if now.mean_kw is None or own.verdict_on == "mean":
        return text
    return f"{text}; this quarter-hour's mean is {now.mean_kw:.0f} kW"


def _verdict_in_words(cap: "ConstraintStatus", now: "DrawNow") -> str:
    """Empty if the flow and its mean in this quarter-hour are surely under the cap."""
    if cap.verdict_on == "mean":
        state = "OVER" if cap.verdict == "over" else "MAY BE OVER"
        figures = f"{cap.interval_mean_kw:.0f} kW so far, heading for {cap.projected_kw:.0f} kW"
        figures += f", without {cap.unmeasured_s:.0f} s that nothing measured" * bool(cap.unmeasured_s)
        return f"{state} the cap in this quarter-hour's mean ({figures})"
    if cap.verdict == "may_be_over":
        kw = (cap.kw if cap.kw is not None or cap.name != "import" else now.draw_kw) or 0.0
        words = "may be over the cap" if kw > NEAR_CAP * cap.cap_kw else "not proved to be under the cap"
        words = "MAY BE OVER the cap" if cap.over_cap_s or (cap.kw or 0) > cap.cap_kw else words
        return f"{words} ({cap.doubt})" if cap.doubt else words
    unmeasured = "not known to be under the cap" if now.is_mean else "NOT MEASURED"
    return {"under": "", "over": "OVER the cap", "not_measured": unmeasured}[cap.verdict]


def _signal_in_words(now: "DrawNow") -> str:
    if now.why_no_signal:
        return f"not sent; {now.why_no_signal}"
    if now.cut is None:
        return "sent"
    discharge = f", discharge {now.discharge_kw:.0f} kW" if now.discharge_kw else ""
    return f"cut {now.cut:.0%}, increment {now.increment_kw:.0f} kW{discharge}"


def _tree_lines(detail: "FeederDetail") -> Iterator[str]:
    now = detail.feeder.live.now if detail.feeder.live else None
    measured = {each.name: each for each in now.caps} if now else {}
    doubted = {f"branch {each.branch_id}" for each in detail.feeder.doubted_branches}
    for limit in detail.limits:
        words = [f"{limit.cap_kw:g} kW"]
        if now and (own := measured.get(limit.name)):
            flow = "" if own.kw is None else f"{max(own.kw, 0):.0f} of "
            words = [flow + words[0], "which BINDS" * own.binds, _verdict_in_words(own, now)]
        elif not limit.is_summed:
            words.append("not measured, so each farm keeps to its part")
            words.append("and their declared peaks DON'T FIT" * (limit.name in doubted))
        notes = [f"{limit.farms} farms"]
        notes += [f"{limit.limited_sites} with limits of their own"] * bool(limit.limited_sites)
        notes += (
            [f"usually {limit.usual_kw:g} kW"] if limit.usual_kw and limit.usual_kw > limit.cap_kw else []
        )
        notes += ["it has an ALARM"] * (limit.branch_id in detail.feeder.alarmed_branches)
        yield f"{'  ' * (limit.depth + 1)}{limit.name}: {', '.join(filter(None, words))} ({'; '.join(notes)})"


def _detail_lines(detail: "FeederDetail", is_charging_held: bool) -> Iterator[str]:
    yield from _feeder_lines(detail.feeder, is_charging_held)
    if len(detail.limits) > 1:
        yield from ("limits:", *_tree_lines(detail))
    revoked = set(detail.revoked)
    silent = tuple(f"{farm} (revoked)" if farm in revoked else farm for farm in detail.silent)
    for what, farms in ("late", detail.late), ("silent", silent), ("in fallback", detail.in_fallback):
        yield f"{what}: {', '.join(farms) or 'none'}"
    faults = [f"{farm} ({', '.join(flags)})" for farm, flags in detail.faults.items()]
    yield f"faults: {', '.join(faults) or 'none'}"
    software = [f"{farm} ({version})" for farm, version in detail.other_software.items()]
    yield f"other software than the replicas': {', '.join(software) or 'none'}"
