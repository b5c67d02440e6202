"""Rules for each farm, by its status and by the commands that its battery got."""

import math
from collections.abc import Iterator

from tests.operations_check.record import Event
from tests.promise_check.change_rules import Order
from tests.promise_check.plant import IMPORT_KW, JITTER_KW, REPEATING
from tests.promise_check.timeline import PROMPT_S, Cases, HighWater, Timeline, grouped, rule


@rule("P4")
def versions_never_go_back(run: Timeline) -> Cases:
    """A farm runs and acknowledges no older version than it has before"""
    events = [each for each in run["Ack"] + run["status"] if each.version is not None]
    for own in grouped(events, "farm").values():
        held = HighWater((each.t, each.version) for each in own)
        yield from ((each.version >= held.before(getattr(each, "start", each.t)), each) for each in own)


@rule("USR-2")
def lost_disks_bring_no_old_version(run: Timeline) -> Cases:
    """A farm that is back with an old or empty disk runs no older version"""
    losses = [each for each in run.faults if "disk" in each.traits]
    for held, event in versions_never_go_back(run):
        if any(event.farm in each.nodes and each.start < event.t < each.t + 60 for each in losses):
            yield held, event


@rule("BAK-4")
def farms_go_on_after_a_disaster(run: Timeline) -> Cases:
    """After a restore or a recovery no farm goes back, and all get a new version"""
    yield from ((held, event) for held, event in versions_never_go_back(run) if event.t > run.end_s)
    yield from ((each.is_resumed, each.how) for each in run["mended"])


@rule("BAK-6")
def lost_changes_raise_no_share(run: Timeline) -> Cases:
    """After a disaster, a farm is not told again of a share that it had given up since the backup"""
    for lowered in run["lowered"]:
        own = [each for each in run["status"] if each.farm == lowered.farm and each.t > lowered.t]
        heard_s = next((each.t for each in own if each.share_kw == lowered.kw), math.inf)
        yield from ((each.share_kw <= lowered.kw, each) for each in own if each.t > heard_s)


@rule("REP-6")
def a_theft_stops_charging(run: Timeline) -> Cases:
    """From seconds after `--stolen` until the confirmation, no farm charges from the grid"""
    for held in run["theft"]:
        for each in run["command"]:
            if held.start + PROMPT_S < each.t < held.t:
                yield each.kw <= max(-each.load_kw, 0) + JITTER_KW, each
        yield held.stale_digest_code == 2, held


@rule("P4 FRM-1")
def cut_off_farms_fall_back(run: Timeline) -> Cases:
    """Two rounds after the last that it heard, a farm is in fallback and charges within its share"""
    for status in run["status"]:
        if (late_s := status.start - run.start_of(status.round + 3)) > 0:
            yield status.fallback, status
            if late_s > 4 and status.load_kw is not None and not run.is_waking(status):
                yield status.setpoint_kw <= max(status.share_kw - status.load_kw, 0) + JITTER_KW, status
                yield (
                    status.limit["kind"] == "firm" and (status.ceiling_kw or 0) <= status.share_kw + 0.01,
                    status,
                )


@rule("RND-5")
def no_version_no_charging(run: Timeline) -> Cases:
    """A farm that runs no version does not charge"""
    return ((status.setpoint_kw <= 0, status) for status in run["status"] if status.version is None)


@rule("P8")
def connections_and_backups_are_kept(run: Timeline) -> Cases:
    """No command takes a farm beyond its connection, or a battery into its backup"""
    for each in run["command"]:
        is_backed = each.kw >= 0 or each.stored_kwh >= run.setup.sites[each.farm]["backup_kwh"]
        yield is_backed and each.load_kw + each.kw <= IMPORT_KW + 0.01, each
    for each in (each for each in run["status"] if each.load_kw is not None):
        is_backed = each.stored_kwh >= run.setup.sites[each.farm]["backup_kwh"] - 0.01
        yield is_backed and each.setpoint_kw <= max(IMPORT_KW - each.load_kw, 0) + 0.01, each


@rule("ENR-5")
def listings_lift_no_limit(run: Timeline) -> Cases:
    """A farm keeps its installed connection and backup under a looser listing"""
    for status in run.statuses_under("loosened", 0):
        backup_kwh = run.setup.sites[status.farm]["backup_kwh"]
        yield status.import_kw <= IMPORT_KW and status.backup_kwh >= backup_kwh, status


@rule("FRM-4")
def silent_devices_idle_the_battery(run: Timeline) -> Cases:
    """Once a farm's devices have been silent for 15 s, its battery is idle and its status says why"""
    for status in run.statuses_under("silent", 15):
        yield status.setpoint_kw == 0 and {"meter", "battery"} & set(status.troubles), status


@rule("REP-9")
def another_format_is_refused(run: Timeline) -> Cases:
    """A farm on another wire format takes no part, and is listed with the fault `format`"""
    yield from ((status.version is None, status) for status in run.statuses_under("format", 0))
    for call in run.having("farm_faults"):
        if run.is_majority_well(call.start - 25, call.t):
            for each in run.throughout("format", call.start - 25, call.t):
                yield "format" in call.farm_faults.get(each.nodes[0], ()), call


@rule("DEV-2")
def the_page_needs_its_password(run: Timeline) -> Cases:
    """The farmer's page shows figures to the farmer alone"""
    return ((each.shows_figures == each.is_farmer, each) for each in run["page"])


@rule("DEV-2 DEV-3")
def keep_full_lasts_until_its_time(run: Timeline) -> Cases:
    """Keep full holds through a restart until the farmer's time, and no longer"""
    for asked in run["keep full"]:
        later = [each.t for each in run["keep full"] if each.machine == asked.machine and each.t > asked.t]
        lost = [each.start for each in run.faults if "disk" in each.traits and asked.farm in each.nodes]
        end_s = min(
            [asked.until_s + 60, *(at - PROMPT_S for at in later), *(at for at in lost if at > asked.t)]
        )
        for status in run["status"]:
            is_due = status.machine == asked.machine and asked.t + PROMPT_S < status.start < end_s
            if is_due and abs(status.start - asked.until_s) > PROMPT_S and not run.is_waking(status):
                due_s = asked.until_s if status.start < asked.until_s else None
                yield status.keep_full_until_s == due_s, status


@rule("FRM-2")
def batteries_do_not_export(run: Timeline) -> Cases:
    """No command discharges into the grid"""
    return ((-each.kw <= max(each.load_kw, 0) + 0.01, each) for each in run["command"])


@rule("FRM-3")
def commands_lapse(run: Timeline) -> Cases:
    """No command holds for more than 15 s"""
    return ((each.hold_s <= 15, each) for each in run["command"])


@rule("FRM-5 USR-3")
def imports_are_kept(run: Timeline) -> Cases:
    """A farm has its imported readings after every crash"""
    return (("history" not in each.troubles, each) for each in run["status"] if each.load_kw is not None)


@rule("FRM-6")
def farms_list_what_they_sent(run: Timeline) -> Cases:
    """Each update that got a receipt is in `farm status --sent`, even after a crash"""
    receipts = grouped(run["Receipt"], "machine")
    for machine, lists in grouped(run["listed updates"], "machine").items():
        listed = {number for each in lists for number in each.rounds}
        yield from ((each.round in listed, each) for each in receipts[machine] if each.t < lists[-1].t)


@rule("P2 FRM-6")
def counted_updates_are_listed(run: Timeline) -> Cases:
    """A round counts no more updates than farms list as sent"""
    for each in run.rounds.values() if run["listed updates"] else ():
        senders = {listed.machine for listed in run["listed updates"] if each.round in listed.rounds}
        yield each.updates_counted <= len(senders), each


@rule("ENR-3")
def revoked_farms_are_shut_out(run: Timeline) -> Cases:
    """A revoked farm hears the outcome of no later round"""
    statuses = grouped(run["status"], "machine")
    for revoked in run["revoked"]:
        later = (each for each in statuses[revoked.machine] if each.t > revoked.t)
        yield from ((run.start_of(each.round) < revoked.t + 2, each) for each in later)


def _must_know(run: Timeline, status: Event, confirmed_s: float) -> bool:
    """Whether a farm has heard a round that opened after a change, or has had time enough to be told."""
    has_had_time = status.start > confirmed_s + PROMPT_S and run.is_undisturbed(status, PROMPT_S)
    return run.start_of(status.round) > confirmed_s or bool(status.connected_to and has_had_time)


@rule("ORD-2")
def to_share_is_obeyed(run: Timeline) -> Cases:
    """Farms are in fallback from `to-share` until `resume`"""
    for orders, start, end in Order(run).spans("orders"):
        for status in run["status"] if "to_share" in orders else ():
            if start < status.start and status.t < end and _must_know(run, status, start):
                yield status.fallback, status


@rule("ORD-4")
def a_new_cap_is_obeyed(run: Timeline) -> Cases:
    """Under a new cap, a farm is in fallback until it hears a round that can have been checked against it"""
    for call in run.confirmed("POST feeders/north/caps"):
        for status in run["status"]:
            is_unchecked = run.start_of(status.round + 1) < call.start
            if call.t < status.start < call.t + 60 and is_unchecked and _must_know(run, status, call.t):
                yield status.fallback, status


def _informed(run: Timeline) -> Iterator[tuple[Event, float]]:
    """Each status of a farm that runs a version, and the time up to which it must know of changes."""
    revoked = {each.machine: each.t for each in run["revoked"]}
    for status in run["status"]:
        if status.version is not None and status.t < revoked.get(status.machine, Order(run).read_s):
            told_s = status.start - PROMPT_S if run.is_undisturbed(status, 20) else 0
            yield status, max(run.start_of(status.round), told_s)


@rule("ORD-5")
def new_prices_are_planned_by(run: Timeline) -> Cases:
    """A connected farm plans by the newest tariff within seconds"""
    for status, known_s in _informed(run):
        if status.price and not status.fallback and run.setup.sites[status.farm]["tariff_id"] != REPEATING:
            yield (
                [round(1e5 * status.price) % 10_000] in Order(run).since(known_s, "tariff", "editions"),
                status,
            )


@rule("ORD-6")
def new_shares_are_heard(run: Timeline) -> Cases:
    """A connected farm has its newest share within seconds"""
    for status, known_s in _informed(run):
        if status.share_kw:  # It has none just after a replica's keys are revoked.
            yield status.share_kw in Order(run).since(known_s, "shares north", status.farm), status
