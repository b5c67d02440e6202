"""Rules for healing by itself, and for telling the operator the truth meanwhile."""

from tests.operations_check.record import Event
from tests.promise_check.change_rules import answers_when_cut_off
from tests.promise_check.timeline import PROMPT_S, Cases, Timeline, grouped, rule


def _settles_after(run: Timeline, faults: list[Event]) -> Cases:
    for fault in faults:
        if settle := next((each for each in run["settle"] if each.t > fault.t), None):
            yield settle.code == 0, fault


@rule("USR-4")
def the_cluster_heals(run: Timeline) -> Cases:
    """The replicas settle after every fault, and no client has to give up"""
    yield from ((each.code == 0, each) for each in run["settle"])
    yield from ((False, each.why) for each in run["gave up"])
    yield from ((call.status == 200, call) for call in run.having("is_last"))


@rule("USR-4")
def programs_keep_running(run: Timeline) -> Cases:
    """No program ends by itself or logs a traceback, and each stops cleanly when asked"""
    yield from ((not each.had_ended, each) for each in run["killed"])
    yield from ((each.code == 0, each) for each in run["stopped"])
    yield from ((not each.tracebacks, each) for each in run["log"])


@rule("USR-4 REP-2")
def rounds_go_on(run: Timeline) -> Cases:
    """Changes are taken and farms hear outcomes while a majority is well"""
    yield from ((each.is_made, each) for each in run["progress"])
    round_s, heard = run.setup.round_s, grouped(run["SignedOutcome"], "round")
    for at in list(run.seconds(round_s))[:-3]:
        if at + 3 * round_s < run.end_s and run.is_majority_well(at - 2 * PROMPT_S, at + 2 * round_s):
            fresh = (copies[0] for number, copies in heard.items() if run.start_of(number) > at - round_s)
            yield any(each.t < at + 3 * round_s for each in fresh), Event(t=at)


@rule("USR-4")
def farms_come_back(run: Timeline) -> Cases:
    """Once every fault is undone, each farm runs a version and hears the rounds"""
    for healed in run["healed"]:
        for status in {each.farm: each for each in run["status"] if each.t < healed.t}.values():
            yield status.version and run.start_of(status.round + 3) > healed.t, status


@rule("ENR-4")
def rotations_survive_crashes(run: Timeline) -> Cases:
    """A farm that crashed while it changed its keys comes back"""
    rotated = {each.nodes[0] for each in run.faults if each.what == "farm rotation"}
    return ((held, status) for held, status in farms_come_back(run) if status.farm in rotated)


@rule("REP-1")
def replicas_can_be_changed(run: Timeline) -> Cases:
    """The replicas settle after one is added, replaced or removed"""
    return _settles_after(run, [each for each in run.faults if "membership" in each.traits])


@rule("REP-4")
def processes_are_started_again(run: Timeline) -> Cases:
    """A replica has each of its processes again after one dies or hangs, and none outlives the supervisor"""
    yield from ((each.is_right, each) for each in run["processes"])
    yield from _settles_after(
        run, [each for each in run.faults if each.what.startswith(("crash ", "pause "))]
    )


@rule("REP-5")
def the_store_heals_after_a_full_stop(run: Timeline) -> Cases:
    """The replicas settle after all were down"""
    for fault in (each for each in run.faults if each.what.startswith(("kill", "stop"))):
        outs = run.throughout("out", fault.start + 1e-6, fault.start)
        if len({name for each in outs for name in each.nodes}) == fault.replicas:
            yield from _settles_after(run, [fault])


@rule("REP-8")
def connections_outlive_a_worker(run: Timeline) -> Cases:
    """When only the owner's worker dies, the next owner welcomes farms on the connections that they had"""
    welcomes = grouped(run["Welcome"], "farm")
    for fault in (each for each in run.faults if each.what == "crash worker"):
        for farm, own in welcomes.items():
            links = {each.link for each in own if each.t < fault.start}
            if run.is_spared(farm, fault.start - 20, fault.healed_s):
                yield from (
                    (each.link in links, each) for each in own if fault.start < each.t < fault.healed_s
                )


@rule("OPS-9")
def a_wrong_clock_owns_nothing(run: Timeline) -> Cases:
    """A replica whose clock is a day out owns no feeder, and no farm hears of a round that has not begun"""
    for fault in (each for each in run.faults if "clock" in each.traits):
        for call in run.having("owner"):
            if fault.start + 2 * PROMPT_S < call.start and call.t < fault.t:
                yield call.owner not in fault.nodes, call
        heard = (each for each in run["SignedOutcome"] + run["Open"] if fault.start < each.t < fault.t + 60)
        yield from ((run.start_of(each.round) < each.t + 1, each) for each in heard)


@rule("MON-1")
def status_tells_the_truth(run: Timeline) -> Cases:
    """`status` has an alarm while a replica is away, and says that rounds run only if one ended lately"""
    known = grouped([*run.rounds.values(), *run["SignedOutcome"]], "round")
    ended_s = [min(each.t for each in sightings) for sightings in known.values()]
    for call in run.having("alarms"):
        if run.throughout("out", call.start - PROMPT_S, call.t):
            yield {"replica_not_voting", "no_quorum"} & set(call.alarms), call
        if call.running and call.start > run.setup.t:
            yield any(-PROMPT_S < call.start - at < 3 * run.setup.round_s + 20 for at in ended_s), call


@rule("MON-5")
def silent_farms_are_named(run: Timeline) -> Cases:
    """A farm that has been away for ten seconds and two rounds is listed as silent"""
    for call in run.having("silent"):
        if run.is_majority_well(since_s := call.start - 10 - 2 * run.setup.round_s, call.t):
            yield from (
                (each.nodes[0] in call.silent, call) for each in run.throughout("away", since_s, call.t)
            )


@rule("REP-7")
def a_bad_config_is_refused(run: Timeline) -> Cases:
    """A replica whose config has a misspelt key exits with 2, and names it"""
    return ((call.code == 2 and call.bad_key in call.error, call) for call in run.having("bad_key"))


@rule("SEC-3")
def strangers_stop_nothing(run: Timeline) -> Cases:
    """Under a flood of connections no process ends, changes are taken, and rounds go on"""
    yield from ((each.is_intact, each) for each in run["flooded"])
    for each in run["progress"]:
        if any(fault.what == "flood" for fault in run.touching(each.start, each.t)):
            yield each.is_made, each


@rule("MON-4")
def readiness_needs_a_quorum(run: Timeline) -> Cases:
    """A replica that is cut off is not ready"""
    return answers_when_cut_off(run, run.calls("GET /readyz"))
