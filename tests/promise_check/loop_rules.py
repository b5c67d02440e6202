"""Rules for the live sum, signals and grants, and for the power that truly flowed."""

import bisect
from collections import defaultdict
from collections.abc import Iterable
from datetime import datetime
from functools import lru_cache
from itertools import pairwise

import numpy as np

from tests.operations_check.record import Event
from tests.promise_check.change_rules import Order, answers_when_cut_off
from tests.promise_check.plant import CAP_KW_A_FARM, IMPORT_KW, JITTER_KW, Devices, TrueDraw
from tests.promise_check.timeline import Cases, Timeline, grouped, rule

GRANT_S, STEP_S, OVERLAP_S = 30, 60, 3  # as SIG-1, SIG-4 and SIG-2 give them
MEASURED_S = 20.0  # SIG-1: room that two meters measured so lately may be released beyond the awards
SHOWN_S = 12 + 5 + 1  # MON-2's ages of a reading and of its record, and a second's slack
NOISE = 0.015  # of the cap: the live sum's standard deviation
STEPS_PER_S = 64  # of a signal's time


@lru_cache(maxsize=1)
def true_draws(run: Timeline) -> dict[str, TrueDraw]:
    return {
        farm: TrueDraw([(each.t, Devices(*each.state)) for each in changes])
        for farm, changes in grouped(run["devices"], "farm").items()
    }


def true_draws_kw(run: Timeline) -> dict[str, np.ndarray]:
    """Each farm's draw at each of `run.seconds()`."""
    seconds = np.array(list(run.seconds()))
    return {farm: draw.at(seconds) for farm, draw in true_draws(run).items()}


def true_means_kw(run: Timeline) -> dict[str, np.ndarray]:
    """Each farm's mean draw in the whole second that holds each of `run.seconds()`."""
    edges_s = run.setup.t // 1 + np.arange(len(list(run.seconds())) + 1)
    return {farm: draw.means(edges_s) for farm, draw in true_draws(run).items()}


def branches_of(run: Timeline) -> dict[str, list[str]]:
    """All the farms under each branch."""
    found = defaultdict(list)
    for farm, site in run.setup.sites.items():
        branch = site["branch_id"]
        while branch:
            found[branch].append(farm)
            branch = run.setup.parents.get(branch)
    return dict(found)


def loadings(run: Timeline, draws: dict[str, np.ndarray]) -> dict[str, np.ndarray]:
    """The flow through each constraint in each second, as a part of its cap."""
    seconds = np.array(list(run.seconds()))
    caps_kw = np.full(len(seconds), CAP_KW_A_FARM * len(run.setup.sites))
    for caps, start, end in Order(run).spans("caps north"):
        if caps:
            caps_kw[(start < seconds) & (seconds < end)] = min(map(float, caps))
    found = {"feeder": sum(draws.values()) / caps_kw}
    for name, farms in branches_of(run).items():
        found[f"branch {name}"] = sum(draws[farm] for farm in farms) / (CAP_KW_A_FARM * len(farms))
    for name, cap_kw in run.setup.export_caps_kw.items():
        found[f"export {name}".strip()] = -sum(map(draws.get, branches_of(run).get(name, draws))) / cap_kw
    return found


def _of_kind(run: Timeline, kind: str, draws: dict[str, np.ndarray]) -> list[tuple[str, np.ndarray]]:
    return [(name, parts) for name, parts in loadings(run, draws).items() if name.startswith(kind)]


def _within_cap(run: Timeline, kind: str) -> Cases:
    for name, parts in _of_kind(run, kind, true_draws_kw(run)):
        over_s = 0
        for at, part in zip(run.seconds(), parts, strict=True):
            over_s = over_s + 1 if part > 1 else 0
            yield over_s <= STEP_S, Event(t=at, cap=name, of_the_cap=part, over_s=over_s)


def _means_within_cap(run: Timeline, kind: str) -> Cases:
    """A part of a quarter-hour can show a breach, but only a whole one can show that there was none."""
    quarters = defaultdict(list)
    for name, parts in _of_kind(run, kind, true_means_kw(run)):
        for at, part in zip(run.seconds(), parts, strict=True):
            quarters[name, at // 900].append(part)
    for (name, quarter), parts in quarters.items():
        if len(parts) == 900 or sum(parts) > 900:
            yield sum(parts) <= 900, Event(t=900 * quarter, cap=name, mean_of_the_cap=sum(parts) / 900)


@rule("RND-10 SIG-4")
def the_feeders_means_fit(run: Timeline) -> Cases:
    """No quarter-hour's mean is over the feeder's cap"""
    return _means_within_cap(run, "feeder")


@rule("RND-10 SIG-6")
def the_branchs_means_fit(run: Timeline) -> Cases:
    """No quarter-hour's mean is over a branch's cap"""
    return _means_within_cap(run, "branch")


@rule("SIG-7")
def exports_means_fit(run: Timeline) -> Cases:
    """No quarter-hour's mean is over an export cap"""
    return _means_within_cap(run, "export")


@rule("RND-10 SIG-4")
def the_feeder_keeps_its_cap(run: Timeline) -> Cases:
    """The feeder is over its cap for at most 60 s"""
    return _within_cap(run, "feeder")


@rule("RND-10 SIG-6")
def the_branch_keeps_its_cap(run: Timeline) -> Cases:
    """A branch is over its cap for at most 60 s"""
    return _within_cap(run, "branch")


@rule("SIG-7")
def export_keeps_its_cap(run: Timeline) -> Cases:
    """Export is over its cap for at most 60 s, and a round's export shares fit it"""
    yield from _within_cap(run, "export")
    for copies in grouped(run["SignedOutcome"], "round").values() if run.setup.export_caps_kw else ():
        shares_kw = {each.farm: each.export_kw for each in copies}
        yield sum(shares_kw.values()) <= run.setup.export_caps_kw[""], copies[0]


@rule("SIG-4")
def only_load_passes_the_cap(run: Timeline) -> Cases:
    """Except just after a step in load, the feeder is under its usual cap at every second"""
    steps_s = [each.start for each in run.faults if each.what == "step in load"]
    for at, *draws_kw in zip(run.seconds(), *true_draws_kw(run).values(), strict=True):
        if not any(0 <= at - step_s <= STEP_S for step_s in steps_s):
            yield sum(draws_kw) <= CAP_KW_A_FARM * len(run.setup.sites), Event(t=at, kw=sum(draws_kw))


def _issued_s(run: Timeline, signal: Event) -> float:
    """Every node has the one machine's uptime."""
    return run.setup.booted_s + signal.issued / STEPS_PER_S


def _recent(events: list[Event], now_s: float) -> list[Event]:
    first, end = (bisect.bisect(events, at, key=lambda each: each.t) for at in (now_s - GRANT_S, now_s))
    return events[first:end]


@rule("P8 SIG-1")
def charging_needs_a_grant(run: Timeline) -> Cases:
    """Charging beyond the allowance ends within 30 s of a signal, and passes the award only by meters"""
    signals = grouped(run["Signal"], "machine")
    for each in run["command"]:
        if each.kw > max(each.allowance_kw - each.load_kw, 0) + JITTER_KW:
            heard = [signal for signal in _recent(signals[each.machine], each.t) if signal.releases_awards]
            leases = [signal for signal in heard if each.t + each.hold_s <= _issued_s(run, signal) + GRANT_S]
            if run.setup.layout == "meters" and any(signal.reading_age_s < MEASURED_S for signal in leases):
                most_kw = IMPORT_KW
            else:
                most_kw = each.award_kw
            yield bool(leases) and each.load_kw + each.kw <= most_kw + JITTER_KW, each
    for status in run["status"]:
        if status.grant_kw is not None and not run.is_waking(status):
            yield status.setpoint_kw <= max(status.grant_kw, 0) + 0.01, status


@rule("P8 SIG-1")
def signals_lapse(run: Timeline) -> Cases:
    """A farm that says it obeys a signal has heard one that is under 30 s old"""
    signals = grouped(run["Signal"], "machine")
    for status in run["status"]:
        if status.limit["signal"] is not None and not run.is_waking(status):
            heard = _recent(signals[status.machine], status.t)
            yield any(status.start < _issued_s(run, each) + GRANT_S for each in heard), status


@rule("SIG-7")
def export_needs_a_signal(run: Timeline) -> Cases:
    """With no signal for 30 s, a farm exports no more than its share for longer than one sample"""
    signals, outcomes = grouped(run["Signal"], "farm"), grouped(run["SignedOutcome"], "farm")
    for farm, draws_kw in true_draws_kw(run).items() if run.setup.export_caps_kw else ():
        for index, at in enumerate(run.seconds()):
            if draws_kw[index] < 0 and not _recent(signals[farm], at):
                held = [each for each in outcomes[farm] if each.t < at][-1:] + _recent(outcomes[farm], at + 4)
                export_kw = -draws_kw[index : index + 4].max()
                share_kw = max((each.export_kw for each in held), default=0)
                yield (
                    export_kw <= share_kw + JITTER_KW,
                    Event(t=at, farm=farm, kw=export_kw, share_kw=share_kw),
                )


@rule("SIG-8")
def a_false_battery_power_ends_no_award(run: Timeline) -> Cases:
    """While a farm lies about its battery, sound meters and a settled owner release the awards"""
    for signal, *_ in grouped(run["Signal"], "sha").values():
        since_s = signal.t - GRANT_S
        is_blind = any("blind" in each.traits for each in run.touching(since_s, signal.t))
        if (
            run.throughout("lying", signal.t, signal.t)
            and run.is_majority_well(since_s, signal.t)
            and not is_blind
        ):
            yield signal.releases_awards, signal


@rule("SIG-2")
def one_owner_signals(run: Timeline) -> Cases:
    """An owner issues no signal more than 3 s after its successor's first"""
    owners = sorted(grouped(run["Signal"], "fence").items())
    for (_, old), (_, new) in pairwise(each for each in owners if each[1][0].t < run.end_s):
        yield old[-1].issued - new[0].issued <= OVERLAP_S * STEPS_PER_S, old[-1]


@rule("SIG-2 SIG-3")
def no_evidence_no_awards(run: Timeline) -> Cases:
    """No signal is issued without a majority, and none releases awards while nothing is measured"""
    issued = [(_issued_s(run, each), each) for each in run["Signal"]]
    for fault in run.faults:
        if "blind" in fault.traits:
            yield (
                not any(fault.start + 13 < at < fault.t and each.releases_awards for at, each in issued),
                fault,
            )
        outs = [
            each for each in run.throughout("out", fault.start + 1e-6, fault.start) if "stop" not in each.what
        ]
        if fault in outs and 2 * len({name for each in outs for name in each.nodes}) > fault.replicas:
            end_s = min(each.t for each in outs)
            yield not any(fault.start + OVERLAP_S + 0.5 < at < end_s for at, _ in issued), fault


@rule("RND-6 P5")
def live_sums_hide_each_farm(run: Timeline) -> Cases:
    """No pad hides two values, and a keeper answers a tick once, for at least 8 fresh farms"""
    used = {}
    for report in run["TickReport"]:
        for stock, cipher in report.ciphers:
            yield used.setdefault((report.farm, stock, report.tick), cipher) == cipher, report
    reports, entries = grouped(run["TickReport"], "tick"), grouped(run["EntryPiece"], "farm", "tick")
    for (farm, tick), answers in grouped(run["EntryAnswer"], "farm", "tick").items():
        epochs = {each.epoch for each in entries[farm, tick] if each.fresh >= 8}
        different = {each.sha for each in answers}  # A repeated entry gets the same answer.
        yield len(different) <= len(epochs) and len(grouped(reports[tick], "farm")) >= 8, answers[-1]


@rule("SIG-6 P5")
def branch_totals_hide_each_farm(run: Timeline) -> Cases:
    """A keeper totals at least 8 farms of a branch, and of those on none, or else none of them"""
    if not any(site["branch_id"] for site in run.setup.sites.values()):
        return
    for question, answer, *key in (
        ("Unmask", "MaskTotal", "round", "attempt"),
        ("EntryPiece", "EntryAnswer", "tick"),
    ):
        asked = grouped(run[question], "farm", *key)
        for subject, answers in grouped(run[answer], "farm", *key).items():
            for each in answers:
                earlier = [one.fewest for one in asked[subject] if one.t <= each.t]
                yield earlier and earlier[-1] >= 8, each


@rule("P5")
def viewers_see_only_means(run: Timeline) -> Cases:
    """A viewer is shown no live draw"""
    for call in run.having("live"):
        if call.who.startswith("viewer") and call.live:
            yield call.live["is_mean"] and call.live["cut"] is None, call


def watched(run: Timeline) -> Iterable[Event]:
    return (call for call in run.having("live") if call.who.startswith("watcher"))


@rule("USR-1")
def the_live_draw_is_true(run: Timeline) -> Cases:
    """The draw in `status` is what the farms drew, give or take the noise and the losses"""
    draws = true_draws(run).values()
    for call in watched(run):
        if (kw := call.live.get("draw_kw")) is None or call.live["absent_farms"]:
            continue
        if (first := int(call.start - call.live["age_s"] - GRANT_S - 5 - run.setup.t)) >= 0:
            least_kw, most_kw = np.sum([draw.extremes(run.setup.t + first, call.t) for draw in draws], axis=0)
            slack_kw = 5 * NOISE * CAP_KW_A_FARM * len(draws) + 0.05 * abs(kw)
            yield least_kw - slack_kw < kw < most_kw + slack_kw, call


@rule("MON-2")
def nothing_old_is_shown_as_live(run: Timeline) -> Cases:
    """A draw is shown only while it is fresh, and never while nothing is measured"""
    for call in watched(run):
        if call.live.get("draw_kw") is not None:
            yield call.live["age_s"] < SHOWN_S and not run.throughout("blind", call.start - 20, call.t), call


@rule("MON-2")
def a_shown_draw_was_lately_sent(run: Timeline) -> Cases:
    """Whatever age `status` gives, a draw is shown only soon after its reading or a keeper's answer"""
    readings = [call for call in run["call"] if hasattr(call, "reading_kw")]
    posted, answers = grouped(readings, "reading_kw"), run["EntryAnswer"] + run["TickAnswer"]  # 0.6.0's too
    for call in watched(run):
        if (kw := call.live.get("draw_kw")) is not None:
            sources = answers if call.live["source"] == "farms" else posted.get(kw, readings)
            yield (
                any(
                    call.start - SHOWN_S < each.t and getattr(each, "start", each.t) < call.t
                    for each in sources
                ),
                call,
            )


@rule("MON-7")
def the_months_proof_is_true(run: Timeline) -> Cases:
    """The proof checks, has every quarter-hour, and calls within the cap only those of the run that were"""
    quarters, flow_kw = np.array(list(run.seconds())) // 900, sum(true_means_kw(run).values())
    for proof in run["proof"]:
        if not proof.rows:
            # It is due once a quarter-hour has ended that the run had a minute of, and has been recorded.
            yield from [(False, proof)] * ((run.setup.t + 60) // 900 < (proof.start - 60) // 900)
            continue
        rows = [row for row in proof.rows if row["constraint"] == proof.rows[0]["constraint"]]
        listed = [datetime.fromisoformat(row["start"]).timestamp() // 900 for row in rows]
        is_whole = "-01T00:00" in rows[0]["start"] and listed[-1] >= (proof.start - 60) // 900 - 1
        yield is_whole and (np.diff(listed) == 1).all(), Event(t=proof.t, first=rows[0], last=rows[-1])
        for quarter, row in zip(listed, rows, strict=True):
            if row["over_cap"] == "no":
                draws_kw = flow_kw[quarters == quarter]
                holds = quarter >= run.setup.first_interval and draws_kw.sum() / 900 <= float(row["cap_kw"])
                yield from [(holds, row)] * (len(draws_kw) == 900 or not holds)  # A part can't clear it.


@rule("MON-7")
def the_proofs_bounds_hold_the_truth(run: Timeline) -> Cases:
    """In each whole quarter-hour, the true mean through each cap is within the proof's least and most"""
    draws, quarters = true_means_kw(run), np.array(list(run.seconds())) // 900
    flows_kw = defaultdict(float, {"import": sum(draws.values()), "export": -sum(draws.values())})
    for name, farms in branches_of(run).items():
        flows_kw[f"branch {name}"] = sum(draws[farm] for farm in farms)
        flows_kw[f"export branch {name}"] = -flows_kw[f"branch {name}"]
    for row in (row for proof in run["proof"] for row in proof.rows if row.get("least_kw")):
        is_in = quarters == datetime.fromisoformat(row["start"]).timestamp() // 900
        if is_in.sum() == 900:
            true_kw = flows_kw[row["constraint"]][is_in].mean()
            yield (
                float(row["least_kw"]) <= true_kw <= float(row["most_kw"] or "inf"),
                row | {"true_kw": true_kw},
            )


@rule("USR-4")
def the_loop_goes_on(run: Timeline) -> Cases:
    """With a majority well for 30 s, the draw is measured and sound farms have a signal"""

    def is_due(event: Event) -> bool:
        is_blind = any("blind" in each.traits for each in run.touching(event.start - 40, event.t))
        is_running = run.setup.t + 40 < event.start < min(run.end_s, Order(run).read_s)
        return is_running and not is_blind and run.is_majority_well(event.start - 30, event.t)

    def loses_datagrams(fault: Event, call: Event) -> bool:
        is_newly_blocked = fault.what == "datagrams blocked" and call.start < fault.start + GRANT_S
        return is_newly_blocked or fault.what == "datagrams lost"

    for call in filter(is_due, watched(run)):
        # Lost datagrams can make a sum over 2 s late, and MON-2 then has the last one dropped.
        if not any(loses_datagrams(each, call) for each in run.touching(call.start - SHOWN_S, call.t)):
            yield call.live.get("draw_kw") is not None, call
    for status in filter(is_due, run["status"]):
        if run.is_spared(status.farm, status.start - 40, status.t):
            yield status.limit["signal"] is not None, Event(t=status.t, farm=status.farm, **status.limit)


@rule("REP-1")
def an_upgrade_lapses_no_grant(run: Timeline) -> Cases:
    """A sound farm keeps its signal while a replica is upgraded"""
    for upgrade in (each for each in run.faults if each.what == "upgrade"):
        others = [each for each in run.touching(upgrade.start - 40, upgrade.healed_s) if each is not upgrade]
        if all("field" in each.traits and "blind" not in each.traits for each in others):
            for status in run["status"]:
                if upgrade.start < status.t < upgrade.healed_s and run.is_spared(
                    status.farm, status.t - 80, status.t
                ):
                    yield (
                        status.limit["signal"] is not None,
                        Event(t=status.t, farm=status.farm, **status.limit),
                    )


@rule("SIG-5")
def readings_need_an_owner(run: Timeline) -> Cases:
    """A replica that is cut off confirms no reading"""
    return answers_when_cut_off(run, [call for call in run.having("via") if call.op.endswith("/readings")])
