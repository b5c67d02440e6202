"""Rules for limits on branches, sites and export that come and go, and for a meter that checks the sum."""

import numpy as np

from lowmere.core.secagg.live.values import TICK_S
from tests.operations_check.record import Event
from tests.promise_check.change_rules import Order
from tests.promise_check.loop_rules import GRANT_S, SHOWN_S, STEP_S, branches_of, true_draws_kw, watched
from tests.promise_check.plant import JITTER_KW, Devices, TrueDraw
from tests.promise_check.timeline import PROMPT_S, Cases, Timeline, grouped, rule

SAMPLES_S = 5  # for which a site may be over its own limit
POLLS_S = 40  # for a replica to take the polling over, poll and store


def _heard_s(run: Timeline, farm: str, limit: Event) -> float:
    """When a farm first had the outcome of a round that opened after the limit was stored."""
    later = (each for each in run["Ack"] if each.farm == farm and run.start_of(each.round) > limit.stored_s)
    return next((each.t for each in later), np.inf)


def _load_kw(run: Timeline, farm: str, seconds: np.ndarray) -> np.ndarray:
    changes = (each for each in run["devices"] if each.farm == farm)
    return TrueDraw([(each.t, Devices(*each.state)._replace(command_kw=0)) for each in changes]).at(seconds)


def _within(run: Timeline, limits: list[Event]) -> Cases:
    draws, seconds = true_draws_kw(run), np.array(list(run.seconds()))
    for limit in limits:
        farms = [limit.site_id] if limit.site_id else branches_of(run).get(limit.branch_id, list(draws))
        flow_kw = sum(draws[farm] for farm in farms) * (1 if limit.direction == "import" else -1)
        allowed_kw = np.full(len(seconds), limit.kw + JITTER_KW * len(farms))
        if limit.direction == "import":  # A battery may be away or empty, so it need only add nothing.
            allowed_kw = allowed_kw.clip(min=sum(_load_kw(run, farm, seconds) for farm in farms))
        from_s = max(limit.start, *(_heard_s(run, farm, limit) for farm in farms))
        lost = [each for each in run.touching(limit.stored_s, limit.t) if "disk" in each.traits]
        until_s = min([limit.t, *(each.start for each in lost if set(each.nodes) & set(farms))])  # L7
        over_s = 0
        for index in np.flatnonzero((from_s < seconds) & (seconds < until_s)):
            over_s = over_s + 1 if flow_kw[index] > allowed_kw[index] else 0
            held = over_s <= (SAMPLES_S if limit.site_id else STEP_S)
            yield held, Event(t=seconds[index], kw=flow_kw[index], over_s=over_s, limit=limit)


@rule("RND-10 SIG-6 ORD-4")
def timed_limits_on_import_hold(run: Timeline) -> Cases:
    """Once farms have heard of a limit on import, a branch is over it for 60 s at most, and a site for 5"""
    return _within(run, [each for each in run["limit"] if each.direction == "import"])


@rule("SIG-7")
def timed_limits_on_export_hold(run: Timeline) -> Cases:
    """Once its farms have heard of a limit on export, they are over it for 60 s at most, and a site for 5"""
    return _within(run, [each for each in run["limit"] if each.direction == "export"])


@rule("MON-8")
def events_are_followed(run: Timeline) -> Cases:
    """An event's limit is stored once, in time, and is listed by every replica until the event has gone"""
    for each in run["event followed"]:
        is_due = run.is_majority_well(each.start - PROMPT_S, each.start + POLLS_S)
        yield each.is_right and not (is_due and each.t > each.start + POLLS_S), each
    for limit in (each for each in run["limit"] if hasattr(each, "event") and each.t < Order(run).read_s):
        entries = [each for each in Order(run).entries if each["who"] == "OpenADR" and each["kind"] == "cap"]
        yield [each["value"] for each in entries].count(limit.kw) == 1, limit
        for call in run.having("events"):
            if limit.stored_s < call.start and call.t < limit.t and call.op == "caps north":
                yield call.events.count(limit.event) == 1, call


@rule("MON-8")
def an_absent_server_is_an_alarm(run: Timeline) -> Cases:
    """`status` has an alarm once the OpenADR server has been away for longer than is set"""
    for away in run["server away"]:
        for call in run.having("live"):
            if (
                away.start + POLLS_S < call.start
                and call.t < away.t
                and run.is_majority_well(away.start, call.t)
            ):
                yield "openadr_unreachable" in call.alarms, Event(t=call.t, alarms=call.alarms, away=away)


@rule("OPS-6")
def a_network_operator_has_its_own_feeder(run: Timeline) -> Cases:
    """A network operator's login is not refused its own feeder's caps"""
    return ((each.status not in (401, 403, 404), each) for each in run["own feeder"])


@rule("SIG-9")
def only_a_sound_meter_frees_the_guard(run: Timeline) -> Cases:
    """One meter's readings are never shown, and the whole guard is kept while it is silent or reads low"""
    shown = [call for call in watched(run) if call.live.get("draw_kw") is not None]
    if run.setup.layout != "meter" or not shown:
        return
    whole_kw = min(grouped(run["guard"], "kw"))
    for call in shown:
        yield call.live["source"] == "farms", call
        if run.throughout("meter", call.start - GRANT_S - SHOWN_S, call.t):
            yield call.live["guard_kw"] >= whole_kw, call
    yield any(call.live["guard_kw"] < whole_kw / 2 for call in shown), "the meter never freed the guard"


@rule("MON-3")
def a_breach_is_an_alarm(run: Timeline) -> Cases:
    """A minute's measured overload is an alarm, as is a breach, and they stay when the owner is killed"""
    for each in run["overload"]:
        yield each.alarmed_s is not None and each.alarmed_s < each.due_s + 2 * TICK_S, each
        yield from ((each.alarm in alarms, each) for alarms in each.later)
