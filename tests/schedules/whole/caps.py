"""Holds the power that truly flows under each cap to that cap, and all that `status` says to that power."""

import re
from collections import Counter, defaultdict
from collections.abc import Mapping, Set
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.site import DAY, Feeder, Site
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.reserve import floors_kw
from lowmere.core.secagg.keepers import MIN_SUM
from tests.schedules.checker import Breach
from tests.schedules.whole import events, plant

STEP_S = 60  # SIG-4: for which a step in load may be over a cap, with prompt devices
SHOWN_S = 40  # The oldest report in a sum that `status` shows is from this long ago at most.
ALARM_S = 120  # for an overload to raise its alarm, and for that to end
CLEAR = 0.07  # of the feeder's cap: a distance from any cap that the live sum's noise can't explain
ALARM = re.compile(r"(?:on (branch \S+), )?(?:in (export), )?")


def _alarms_name(text: str) -> str:
    return " ".join(filter(None, ALARM.match(text).groups()[::-1])) or "import"


class Second(NamedTuple):
    """One second under one cap, in kW with losses."""

    at_s: float
    cap_kw: float
    kw: float
    most_kw: float  # the cap, with unseen load beyond its bounds; or if more, the load alone
    best_kw: float  # if every device helped as far as it can
    is_steered: bool  # Every farm holds a fresh signal, and its devices are sound.
    farms_kw: np.ndarray
    unsure_kw: float  # of the flow: what the live sum can't tell from the floors of large farms' ranges


class CapRules:
    """Caps go by their names in the proof: `import`, `export`, `branch ID` and `export branch ID`."""

    def __init__(self, feeder: Feeder, late_s: float) -> None:
        self.highest: dict[str, float] = {}  # of a quarter-hour's mean, as a part of each cap
        self.cases = Counter[tuple[str, str]]()  # by rule and cap
        # The true draw whenever a meter was read. It may last under a second, and so be in no `Second`.
        self.at_meters: list[tuple[float, float]] = []
        self.needs_solar = False  # as `status` last said
        self._feeder, self._step_s = feeder, int(STEP_S + 4 * late_s)
        self._clear_kw = CLEAR * feeder.cap_kw
        self._floors_kw = dict(zip(feeder.installed_sites, floors_kw(feeder), strict=True))
        self._seconds: defaultdict[str, list[Second]] = defaultdict(list)
        # What `status` has just said. Its reading may be newer than the last second, so it is judged later.
        self._shown: list[tuple[str, dict, float]] = []
        self._measured_since_s: dict[str, float] = {}  # by all looks at `status`, and with no farm absent

    def between(self, name: str, start_s: float, end_s: float = np.inf) -> list[Second]:
        return [
            each for each in self._seconds[name][max(int(start_s) - 2, 0) :] if start_s <= each.at_s < end_s
        ]

    def flowed(
        self,
        now_s: float,
        farms: Mapping[str, events.Flow],
        caps_kw: Mapping[str, float],
        signalled: Set[str],
    ) -> None:
        """`signalled` has the farms that hold a fresh signal."""
        is_steered = signalled >= farms.keys() and all(each.is_sound for each in farms.values())
        for name, cap_kw in caps_kw.items():
            sites = plant.sites_under(self._feeder, name)
            is_export = name.startswith("export")
            is_summed = name.partition("branch ")[2] in ("", *self._feeder.tree.summed)
            flows = [farms[site.site_id] for site in sites]
            if is_export:
                kw = -np.array([(f.load_kw + f.battery_kw, min(f.dark_kw, 0.0), f.dark_kw) for f in flows])
            else:
                kw = np.array([(f.load_kw + f.battery_kw, f.idle_kw, f.best_kw) for f in flows])
                kw *= 1 + self._feeder.losses
            true_kw, idle_kw, best_kw = kw.sum(0)
            is_seen = is_export or (signalled and self._has_two_meters(name))
            unseen = (s for s in sites if not (is_seen or (is_summed and s.site_id in signalled)))
            absent = {s: farms[s.site_id] for s in unseen}
            most_kw = max(cap_kw + self._beyond_bounds_kw(now_s, absent), idle_kw)
            best_kw = best_kw if is_summed or is_export else most_kw  # Nothing asks it to discharge.
            figures = true_kw, most_kw, best_kw, is_steered, kw[:, 0], self._unsure_kw(name, sites, kw[:, 0])
            self._seconds[name].append(Second(now_s, cap_kw, *figures))
            self._relieved(name)
        while self._shown:
            name, cap, since_s = self._shown.pop()
            self._bounded(name, cap, self.between(name, since_s))

    def _has_two_meters(self, name: str) -> bool:
        return name == "import" and self._feeder.metered and self._feeder.meters >= 2

    def _beyond_bounds_kw(self, now_s: float, absent: Mapping[Site, events.Flow]) -> float:
        """The load of farms that nothing sees, beyond the bounds of the fault model in docs/limits.md.

        Eight or more are bounded by their worst day with the design rise. Fewer are bounded by their peaks,
        with any one of them at its connection.
        """
        if not absent:
            return 0.0
        weeks_kw = np.array([plant.week_kw(site)[0] for site in absent])  # farm x day x slot
        loads_kw = np.array([flow.idle_kw for flow in absent.values()])
        if len(absent) >= MIN_SUM:
            slot = int((plant.START_S + now_s) // INTERVAL_S) % DAY
            beyond_kw = loads_kw.sum() - (1 + self._feeder.design_rise) * weeks_kw[..., slot].sum(0).max()
        else:
            beyond_kw = np.sort((loads_kw - weeks_kw.max((1, 2))).clip(0))[:-1].sum()
        return (1 + self._feeder.losses) * max(float(beyond_kw), 0.0)

    def _unsure_kw(self, name: str, sites: list[Site], farms_kw: np.ndarray) -> float:
        """What farms draw within their floors. The sum would be the same without it, but no meter would."""
        if name.startswith("export") or self._has_two_meters(name):
            return 0.0
        floor_kw, lowest_kw = np.transpose([(self._floors_kw.get(s, 0.0), -s.export_kw) for s in sites])
        with_losses = 1 + self._feeder.losses
        return float((np.minimum(farms_kw, with_losses * floor_kw) - with_losses * lowest_kw).clip(0).sum())

    def _relieved(self, name: str) -> None:
        """No cap stays passed while the signal reaches devices that could hold it."""
        lately = self._seconds[name][-self._step_s - 1 :]
        if len(lately) > self._step_s and all(each.is_steered for each in lately):
            is_stuck = all(
                each.kw > max(each.cap_kw + each.unsure_kw, each.best_kw) + self._clear_kw / 2
                for each in lately
            )
            self._expect("RELIEF", name, not is_stuck, lately[-1][:5])

    def interval_ended(self) -> list[tuple[str, float, float]]:
        """Each cap's true mean, and the most that the fault model allows it to be."""
        found = []
        for name, seconds in self._seconds.items():
            if len(seconds) >= INTERVAL_S:
                cap_kw, kw, most_kw = np.transpose([each[1:4] for each in seconds[-INTERVAL_S:]])
                self.highest[name] = max(self.highest.get(name, 0.0), kw.mean() / max(cap_kw.mean(), 1.0))
                found.append((name, kw.mean(), most_kw.mean()))
        return found

    def looked(self, now_s: float, look: events.Looked) -> None:
        self.needs_solar = look.needs_solar
        shown = {events.name_of(cap): cap for cap in look.caps}
        for name in self._seconds if look.asked_s > SHOWN_S else ():
            if not (cap := shown.get(name)) or cap["verdict"] == "not_measured":
                self._measured_since_s.pop(name, None)
                continue
            self._shown.append((name, cap, look.asked_s - SHOWN_S))
            if look.absent_farms:
                self._measured_since_s.pop(name, None)
            elif self._measured_since_s.setdefault(name, now_s) < look.asked_s - ALARM_S:
                self._alarmed(name, look, self.between(name, look.asked_s - ALARM_S))

    def _bounded(self, name: str, cap: dict, lately: list[Second]) -> None:
        """The bounds and the verdict must allow a flow that there has lately been."""
        farms_kw = np.array([each.farms_kw for each in lately])
        farms_kw *= 1 + self._feeder.losses * name.startswith("export")  # as the simulated meters read it
        lowest_kw, highest_kw = farms_kw.min(0).sum(), farms_kw.max(0).sum()
        for at_s, kw in self.at_meters if name in ("import", "export") else ():
            if at_s >= lately[0].at_s:
                kw = kw if name == "import" else -kw
                lowest_kw, highest_kw = min(lowest_kw, kw), max(highest_kw, kw)
        holds = cap["least_kw"] <= highest_kw and lowest_kw <= cap["most_kw"]
        if cap["verdict_on"] == "flow":
            holds &= (cap["verdict"] == "over") == (cap["least_kw"] > cap["cap_kw"])
        else:
            holds &= cap["least_kw"] <= cap["cap_kw"] and cap["verdict"] != "under"
        holds &= cap["verdict"] != "under" or lowest_kw <= cap["cap_kw"]
        self._expect("TRUE_STATUS", name, holds, (lowest_kw, highest_kw, cap))

    def _alarmed(self, name: str, look: events.Looked, lately: list[Second]) -> None:
        is_raised = any(_alarms_name(text) == name for text in look.overloads)
        if all(
            each.is_steered and each.kw - each.unsure_kw > each.cap_kw + self._clear_kw for each in lately
        ):
            self._expect("ALARM", name, is_raised, lately[-1][:3])
        elif all(each.is_steered and each.kw < look.cap_kw(name) - 2 * self._clear_kw for each in lately):
            is_raised &= not self._is_heading_over(name, lately[-1])
            self._expect("FALSE_ALARM", name, not is_raised, (lately[-1][:3], look.overloads))

    def _is_heading_over(self, name: str, last: Second) -> bool:
        """Whether this quarter-hour's mean would end over its cap, or nearly, if the flow stayed as it is."""
        into_s = (plant.START_S + last.at_s) % INTERVAL_S
        so_far_kw_s = sum(each.kw - each.cap_kw for each in self.between(name, last.at_s - into_s))
        return so_far_kw_s + (last.kw + self._clear_kw - last.cap_kw) * (INTERVAL_S - into_s) > 0

    def _expect(self, rule: str, name: str, holds: bool, example: object) -> None:
        self.cases[rule, name] += 1
        if not holds:
            raise Breach(f"{rule}: {name}: {example}")
