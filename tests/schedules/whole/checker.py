"""Holds whole nodes to the other schedules' rules, to the caps, and to the operator's orders."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator

import numpy as np

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.site import DAY, Feeder, Site
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol import messages
from lowmere.core.protocol.editions.messages import EditionToFarm
from lowmere.core.protocol.live_sum.keeping import entry_in
from lowmere.core.protocol.live_sum.messages import EntryPiece, LiveToFarm
from lowmere.core.protocol.policy import STARTING_POLICY, Policy
from lowmere.core.protocol.records import Decided, Evidence, Opened
from lowmere.core.secagg.live.shares import Entry
from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.checker.live_reports import EpochObservations
from lowmere.lab.checker.rules import is_cut_off
from lowmere.lab.checker.unmasking import Unmasker
from tests.schedules import history
from tests.schedules.checker import Farm, Round
from tests.schedules.live_checker import LiveChecker
from tests.schedules.whole import events, plant
from tests.schedules.whole.caps import CapRules
from tests.schedules.whole.scenario import Scenario, Step
from tests.schedules.whole.site_limits import SiteLimitRules

GRANT_S = 30.0  # from a signal's issue until every command that rests on it has run out
ORDER_S = 15.0  # for an owner that signals to have told its farms of an order, even through a slow store
CUT_S = 60.0  # from a cap's confirmation until the draw is held to it
SAMPLE_S = 5.0  # between a running farm's commands, at most
SKEW_S = 2.0  # between two sound clocks
SLACK_KW = 0.5  # for the load's noise between two samples
SLACK_KWH = 0.02  # what a battery gives in one step of the physics
OF_NO_ROUND = (
    messages.Welcome
    | messages.TryAnother
    | messages.SiteConfig
    | messages.FallBack
    | messages.Rotate
    | EditionToFarm
)


class WholeChecker(LiveChecker):
    def __init__(self, feeder: Feeder, scenario: Scenario) -> None:
        super().__init__(feeder, ())
        self.members = [site.site_id for site in feeder.sites]  # that have not been revoked
        self.caps = CapRules(feeder, scenario.late_s)
        self._scenario, self._round_s = scenario, scenario.round_s
        self._usual_caps_kw = {"import": feeder.cap_kw, "export": feeder.export_cap_kw}
        self._usual_caps_kw |= {f"branch {each.branch_id}": each.cap_kw for each in feeder.branches}
        self._usual_caps_kw |= {f"export branch {b.branch_id}": b.export_cap_kw for b in feeder.branches}
        self._other_caps = defaultdict[str, list[tuple[float, float]]](list)  # as `_caps`, by name
        self._steps: list[tuple[float, Step]] = []  # each with the time from which it must hold
        self._heard_by_s: dict[Step, float] = {}  # by every farm that runs
        for step in (each.detail for each in scenario.faults if each.kind == "step"):
            if step.name.startswith("export branch") and self._usual_caps_kw[step.name] is None:
                sites = plant.sites_under(feeder, step.name)
                self._usual_caps_kw[step.name] = sum(site.export_kw for site in sites)
        self._commanded_s: defaultdict[str, float] = defaultdict(float)
        self.site_limits = SiteLimitRules(scenario.late_s)
        self._asked_cap_kw = self._checked_cap_kw = feeder.cap_kw  # the lowest, and at the last round's sum
        self._sampled_s: defaultdict[str, float] = defaultdict(lambda: -math.inf)  # with a fresh signal
        self._opened_s: dict[int, float] = {}
        self._released_s: defaultdict[str, float] = defaultdict(lambda: -math.inf)  # each farm's award
        self._caps: list[tuple[float, float]] = []  # when each was confirmed, and its kW
        self._heard_cap_kw: dict[str, float] = {}  # by farm
        self._listed: list[tuple[float, Feeder]] = []  # each roster, and when it was stored
        self._asked_s: dict[Entry, float] = {}  # when keepers were asked for each live sum
        self._may_be_held = any(
            each.kind in ("wrong_clock", "revoke", "cap", "branch_cap", "step") for each in scenario.faults
        )
        self._commissioning: set[str] = set()
        self._orders: dict[str, float] = {}  # those that must be in force, and when they were confirmed
        self._going_back = ""  # how far an order to go back to version 0 has got
        self._revoked_s: dict[str, float] = {}
        self._changes = Counter[bool]()  # that may have been stored, by whether they were confirmed

    def see(self, event: object) -> None:
        match event:
            case events.Flowed() | events.Looked() | events.Forgets() | events.UnderACut() | events.Refused():
                self._see_caps(event)
            case history.OwnerSaid(message=message) if isinstance(message, OF_NO_ROUND):
                self._may_be_held |= isinstance(message, messages.FallBack)
            case history.FarmHeard(message=messages.FallBack()):  # It may have come in an edition's pieces.
                self._may_be_held = True
            case history.FarmHeard(site_id, messages.Open() | messages.NewRoundInputs() as message):
                self._heard_cap_kw[site_id] = unpack(message.outlook.cap_kw)[:2].min()
            case history.FarmHeard(site_id, message):
                if isinstance(message, EntryPiece):
                    entry = entry_in([message])
                    self._asked_s.setdefault(entry, self.now_s)
                if isinstance(message, messages.Signal) and message.releases_awards:
                    self._released_s[site_id] = max(self._released_s[site_id], self._issued_s(message))
                if (
                    isinstance(message, messages.Signal | messages.Pong | LiveToFarm)
                    and message != messages.Pong()
                ):
                    super().see(event)
            case events.Keyed(site_id, secret):
                self._reports[site_id]._unmasker = Unmasker(site_id, secret)
            case events.Unwell(troubles):
                self._expect(Invariant.RECOVERY, not troubles, "{}", "; ".join(troubles))
            case _:
                self._see_operator(event)
                super().see(event)

    def _see_caps(self, event: object) -> None:
        match event:
            case events.Flowed(farms):
                self._flowed(farms)
            case events.Refused():
                self._stepped(*event)
            case events.Looked():
                self.caps.looked(self.now_s, event)
            case events.Forgets(text):
                self._expect(Invariant.CAP_IN_FORCE, False, "{}", text)
            case events.UnderACut(site_id, keeps_share):
                if self._heard_cap_kw.get(site_id, math.inf) < self._checked_cap_kw:
                    self._expect(
                        Invariant.CAP_IN_FORCE, keeps_share, "{} leaves its share unchecked", site_id
                    )

    def _see_operator(self, event: object) -> None:
        match event:
            case events.Listed(feeder):
                self._listed.append((self.now_s, feeder))
            case events.Commissioning(site_id):
                self._commissioning.add(site_id)
            case history.Booted(site_id):
                self._commissioning.discard(site_id)
            case events.Struck(fault, machines) if fault.detail in ("old", "empty"):
                self.site_limits.lost_by(machines)
            case events.Asked("cap", cap_kw):
                self._asked_cap_kw = min(self._asked_cap_kw, cap_kw)
            case events.Asked(change):
                self._asked(change)
            case events.Confirmed(change, value):
                self._confirmed(change, value)
            case events.Answered(_, method, path, status):
                self._expect(Invariant.ANSWERED, status != 500, "{} {}", method, path)
                self._changes[status == 200] += method != "GET" and status in (0, 200, 503)
            case events.CapsListed(caps_kw):
                missing = {kw for _, kw in self._caps} - set(caps_kw)
                self._expect(Invariant.CURRENT_READS, not missing, "no cap of {} kW is listed", missing)
            case events.AuditListed(entries):
                self._expect(Invariant.AUDIT_COMPLETE, entries >= self._changes[True], "{} entries", entries)
                self._expect(Invariant.AUDIT_TRUE, entries <= self._changes.total(), "{} entries", entries)

    def troubles_since(self, calm_s: float) -> tuple[str, ...]:
        """Why the feeder is not yet as if there had been no fault."""
        last = max((number for number, each in self._rounds.items() if each.decided), default=0)
        if not last or self._opened_s[last] < calm_s:
            return ("no round has been decided",)
        evidence, members = self._rounds[last].decided.evidence, self.members
        if not evidence.version:
            return (f"round {last} was refused: {evidence.verdict.reason}",)
        lacking = {
            "not counted": [each for each in members if each not in evidence.counted],
            "not checked": [each for each in members if each not in evidence.checked],
            "behind": [each for each in members if self._farms[each].acknowledged.version != last],
            "with no signal": [i for i in members if i not in self._samples or not self._samples[i].signal],
        }
        return tuple(f"{what}: {', '.join(farms)}" for what, farms in lacking.items() if farms)

    # The operator.

    def _asked(self, change: str) -> None:
        if change == "no caps":
            self._caps.clear()
            self._other_caps.clear()
            self.site_limits.cancelled()
        elif change == "resume":
            self._orders.clear()
        elif change == "go-back":  # It is carried out even in a pause.
            self._orders.pop("pause", None)
            self._going_back = "asked"

    def _confirmed(self, change: str, value: float | str) -> None:
        if change == "cap":
            self._caps.append((self.now_s, value))
        elif change == "step":
            self._steps.append((max(value.start_s, self.now_s + CUT_S), value))
            self._heard_by_s[value] = self.now_s + CUT_S
        elif change in self._usual_caps_kw:
            self._other_caps[change].append((self.now_s, value))
        elif " limit " in change:
            self.site_limits.confirmed(self.now_s, *change.split(" limit "), value)
        elif change == "revoke":
            self.members.remove(value)
            self._revoked_s[value] = self.now_s
        elif change == "go-back":  # A version since the asking may or may not have been the one.
            self._going_back = "due" if self._going_back == "asked" else "possible"
        else:
            self._orders.setdefault(change, self.now_s)

    @property
    def has_unchecked_cap(self) -> bool:
        """Whether the feeder is under a cap that no round with a sum can have been checked against."""
        return self._temporary_cap_kw(self.now_s) < self._checked_cap_kw

    def _temporary_cap_kw(self, confirmed_by_s: float) -> float:
        return min((kw for at_s, kw in self._caps if at_s <= confirmed_by_s), default=math.inf)

    # Rounds.

    def _committed(self, entry: object) -> None:
        if isinstance(entry, Opened) and self._orders.pop("restore", None):  # It gives up the open round.
            self._rounds = {number: each for number, each in self._rounds.items() if each.decided}
        super()._committed(entry)
        if isinstance(entry, Opened):
            self._opened_s[entry.round] = self.now_s
            began_s, cap_kw = (entry.round - 1) * self._round_s, unpack(entry.outlook.cap_kw)[0]
            self._expect(
                Invariant.ROUND_INPUTS, cap_kw <= self._temporary_cap_kw(began_s), "a cap of {} kW", cap_kw
            )
        if isinstance(entry, Decided) and "pause" in self._orders:
            self._expect(Invariant.PAUSE, not entry.evidence.version, "version {}", entry.round)

    def _goes_back(self, policy: Policy) -> bool:
        order, is_back = self._going_back, policy.parameters == STARTING_POLICY.parameters
        if order == "due":
            self._expect(Invariant.GO_BACK, is_back, "the next version has other parameters")
        self._going_back = "overtaken" if order in ("asked", "overtaken") else ""
        return bool(order) and is_back

    def _under_the_cap(self, round: Round, evidence: Evidence) -> None:
        """Every farm's true week is held against the fallback allowance, whether or not it was checked."""
        if evidence.verdict.summed_kw:
            self._checked_cap_kw = self._asked_cap_kw
            is_stored = set(evidence.checked) <= set(round.passed[evidence.attempts])
            self._expect(Invariant.SUM, is_stored, "not stored")
        demand_kw, solar_kw = sum(map(plant.week_kw, self._feeder.sites))
        outlook = round.opened.outlook
        caps_kw = np.roll(unpack(outlook.cap_kw), outlook.now % DAY)
        if evidence.version:
            fits = ((demand_kw - solar_kw).mean(0) <= caps_kw).all()
            self._expect(
                Invariant.AWARDS_FIT, fits, "version {}: the true week is over the cap", evidence.version
            )
        is_deeply_cut = plant.is_harsh(self._scenario.kind) and self._may_be_held
        if len(evidence.checked) == len(self._sites) and not is_deeply_cut:  # Then the true week fits.
            is_over = (
                "over the cap" in evidence.verdict.reason or unpack(evidence.limit.required_discharge).any()
            )
            self._expect(Invariant.SUM, not is_over, "a guess was summed: {}", evidence.verdict.reason)
        feeder, allowance = self._feeder, unpack(evidence.limit.fallback_allowance)
        whole_kw = ((1 + feeder.design_rise) * demand_kw - solar_kw).max(0)
        whole_kw += sum(np.clip(allowance * site.usable_kwh, 0, site.battery.kw) for site in feeder.sites)
        is_over = whole_kw > caps_kw
        self._expect(Invariant.EACH_DAY, not (is_over & (allowance > 0)).any(), "over the cap")

    def _feeder_in(self, epoch: EpochObservations) -> Feeder:
        """The last roster with the epoch's sections that was stored before its last sum."""
        last_s = max((self._asked_s[entry] for entry in epoch.answers), default=0.0)
        rosters = {feeder.section_count: feeder for at_s, feeder in self._listed if at_s <= last_s}
        counts = (len(totals) for answers in epoch.answers.values() for totals in answers.values())
        return rosters.get(next(counts, 0), self._feeder)

    def _ended(self, versions: dict[int, str]) -> None:
        self._rules.versions_listed(versions)
        if (due := self._scenario.lost_rounds) is not None:
            lost = tuple(number for number in range(1, max(versions)) if number not in versions)
            self._expect(Invariant.RECOVERY, lost == due, "rounds {} published nothing", lost)
        self._judge_live_sums()

    # Farms.

    def _dispatched(self, farm: Farm, event: history.Dispatched) -> None:
        super()._dispatched(farm, event)
        site_id, is_in_fallback = event.site_id, event.dispatch.fallback
        if is_in_fallback and event.dispatch.version is not None and not self._may_be_held:
            silent_s = event.feeder_s + SKEW_S - self._outcomes[farm.saved.outcome.body].start_s
            self._expect(Invariant.FALLBACK, is_cut_off(silent_s / self._round_s), "{}: too soon", site_id)
        signalled_s = max(map(self._issued_s, self._newest[site_id].values()), default=0)
        if signalled_s > self._orders.get("to-share", math.inf) + ORDER_S:
            self._expect(Invariant.TO_SHARE, is_in_fallback, "{} hears its owner, but not the order", site_id)
        self.site_limits.signalled(self.now_s, site_id, signalled_s - ORDER_S)
        if heard_kw := self._heard_cap_kw.get(site_id):
            has_heard = heard_kw <= self._temporary_cap_kw(signalled_s - ORDER_S)
            self._expect(Invariant.CAP_IN_FORCE, has_heard, "{} hears its owner, but not the cap", site_id)
        if self.now_s > self._revoked_s.get(site_id, math.inf) + ORDER_S:
            self._expect(Invariant.SHUT_OUT, is_in_fallback, "{} is revoked, but not in fallback", site_id)

    def _sampled(self, sample: history.Sampled) -> None:
        site_id, battery_kw = sample.site_id, sample.battery_kw
        self._samples[site_id], self._commanded_s[site_id] = sample, self.now_s
        self._sampled_s[site_id] = self.now_s if sample.signal else -math.inf
        if sample.signal:
            self._used(site_id, sample.signal)
        self._stepped(site_id, battery_kw, sample.measured_kw)
        if battery_kw > 0:
            draw_kw, connection_kw = sample.load_kw + battery_kw, self._sites[site_id].import_kw
            self._expect(
                Invariant.CONNECTION, draw_kw <= connection_kw + 0.01, "{}: {:.1f} kW", site_id, draw_kw
            )

    def _stepped(self, site_id: str, battery_kw: float, measured_kw: float) -> None:
        most_kw, _ = self._grants[site_id].step(self.now_s, battery_kw, measured_kw)
        if battery_kw > 0:
            figures = site_id, battery_kw, most_kw
            self._expect(Invariant.GRANT, battery_kw <= most_kw + 0.01, "{}: {:.1f} kW of {:.1f}", *figures)

    def _flowed(self, farms: dict[str, events.Flow]) -> None:
        interval, second = divmod(int(plant.START_S + self.now_s), INTERVAL_S)
        for site_id, flow in farms.items():
            site = self._sites[site_id]
            self._expect(Invariant.BACKUP, flow.stored_kwh >= site.backup_kwh - SLACK_KWH, "{}", site_id)
            if flow.commanded_kw > 0 and self.now_s > self._released_s[site_id] + GRANT_S:
                most_kw = self._allowed_kw(site, interval) - self._samples[site_id].load_kw + SLACK_KW
                example = "{} charges {:.1f} kW of {:.1f} with no fresh grant"
                figures = site_id, flow.commanded_kw, most_kw
                self._expect(Invariant.ALLOWANCE, flow.commanded_kw <= most_kw, example, *figures)
        farms = {site_id: self._with_uncut_solar(site_id, flow) for site_id, flow in farms.items()}
        on_sites = ((s, *s.name.split(" limit ")) for s in self._steps_in_force() if " limit " in s.name)
        heard = {(way, at, step.cap_kw) for step, way, at in on_sites if not self._has_missed(at, step)}
        self.site_limits.stepped(self.now_s, heard)
        self.site_limits.flowed(self.now_s, farms)
        signalled = {each for each in farms if self._sampled_s[each] > self.now_s - SAMPLE_S}
        self.caps.flowed(self.now_s, farms, dict(self._caps_in_force()), signalled)
        for name, kw, most_kw in self.caps.interval_ended() if second == INTERVAL_S - 1 else ():
            self._expect(Invariant.NO_BREACH, kw <= most_kw, "{}: {:.0f} kW of {:.0f}", name, kw, most_kw)

    def _with_uncut_solar(self, site_id: str, flow: events.Flow) -> events.Flow:
        """The flow, with the solar that no cap on export can take (L4) counted in `dark_kw`.

        That is all of it at a farm that missed such a cap, and what an import cap needs while an alarm is up.
        """
        if any(s.name.startswith("export") and self._has_missed(site_id, s) for s in self._steps_in_force()):
            return flow._replace(dark_kw=flow.load_kw)
        disk, now = self._farms[site_id].disk, (plant.START_S + self.now_s) / INTERVAL_S
        heard = filter(None, (disk.outlook, disk.revised)) if self.caps.needs_solar else ()
        needed_kw = max((each.needed_solar_kw(site_id, now, now + 1) for each in heard), default=0.0)
        return flow._replace(dark_kw=max(flow.dark_kw - needed_kw, flow.load_kw))

    def _has_missed(self, site_id: str, step: Step) -> bool:
        """Whether a farm's program stopped before it had to have heard of a step, and has not run since."""
        return self._commanded_s[site_id] < min(self._heard_by_s[step], self.now_s - SAMPLE_S)

    def _caps_in_force(self) -> Iterator[tuple[str, float]]:
        for name, usual_kw in self._usual_caps_kw.items():
            cuts = self._caps if name == "import" else self._other_caps[name]
            if usual_kw is not None:
                steps_kw = (step.cap_kw for step in self._steps_in_force() if step.name == name)
                yield (
                    name,
                    min([usual_kw, *steps_kw, *(kw for at_s, kw in cuts if at_s <= self.now_s - CUT_S)]),
                )

    def _steps_in_force(self) -> Iterator[Step]:
        return (step for from_s, step in self._steps if from_s <= self.now_s < step.end_s)

    def _allowed_kw(self, site: Site, interval: int) -> float:
        """The most that its draw may be with no grant: its highest usual load, and the fallback allowance."""
        if site.site_id in self._commissioning:
            return site.share_kw
        if not (signed := self._farms[site.site_id].disk.outcome):
            return math.inf  # The command is from before its disk was lost.
        allowances = unpack(self._outcomes[signed.body].limit.fallback_allowance)
        allowance = max(allowances[interval % DAY], allowances[(interval - 1) % DAY], 0.0)
        return plant.week_kw(site)[0].max() + allowance * site.battery.kwh
