"""A finished run's figures. What never happened counts as the worst case, and is never left out."""

import json
from collections import Counter
from pathlib import Path

import numpy as np

from lowmere.core.protocol.signal import LIFE_S
from lowmere.core.secagg.live.values import TICK_S
from tests.scale_check.plan import QUIET_S, SAMPLE_S, Run
from tests.scale_check.records import Columns, kind_number, read_records, where
from tests.scale_check.sums import check_sums

CAUGHT_S = 30.0  # A fault catches the feeders whose deadlines come within this time.
MONTH_S = 30 * 86400
TICK_PROCESSES = "lowmere-relay", "lowmere-worker"


class Figures:
    """Arrays are by farm, in the fleet's order. A farm that left no record has had no signal or outcome."""

    def __init__(self, run: Run, tables: dict[str, Columns], costs: list[dict]) -> None:
        self.run, self.tables, self.costs = run, tables, costs
        self.feeder = np.repeat(np.arange(run.plan.feeders), tables["feeders"]["farms"].astype(int))
        self.has_battery = self._by_farm(tables["farms"], "has_battery", 1.0) > 0

    @classmethod
    def read(cls, run: Run, out: Path) -> "Figures":
        lines = (line for path in out.rglob("costs-*.jsonl") for line in path.read_text().splitlines())
        costs = list(map(json.loads, lines))
        if missing := set(range(len(run.plan.servers))) - {each["replica"] for each in costs}:
            raise SystemExit(f"{out} has no costs of replica {min(missing)}, so the figures would be too low")
        return cls(run, read_records(out), costs)

    def summary(self) -> dict[str, float]:
        """The figures of the time in which replicas were paused, and of that round; or else of all rounds."""
        run, plan = self.run, self.run.plan
        span_s, rounds = (
            (run.pause_s, [run.paused_round]) if run.has_failure else ((run.start_s, run.end_s), run.rounds)
        )
        gaps_s, has_lapsed = self.gaps(*span_s)
        waits_s = np.concatenate([self.turnaround_s(round) for round in rounds])
        announced_s = np.concatenate([self.saved_s(round) - self.due_s(round, "opened") for round in rounds])
        is_caught = np.concatenate([self.due_s(round) <= run.pause_s[0] + CAUGHT_S for round in rounds])
        is_caught &= run.has_failure
        finite_s = waits_s.clip(max=plan.round_s)  # The next chance is a whole round later.
        sums, wrong_sums = check_sums(self.tables)
        stalls, owned = self.tables["stalls"], self.tables["owned"]
        began_s = max(self.tables["ready"]["at_s"], default=run.end_s)
        figures = {
            "farms": plan.farms,
            "feeders": plan.feeders,
            "lapsed_share": has_lapsed.mean(),
            "lapsed_before_share": self.gaps(run.start_s - QUIET_S, run.pause_s[0])[1].mean(),
            "gap_p95_s": quantile(gaps_s, 0.95),
            "gap_p99_s": quantile(gaps_s, 0.99),
            "away_share": 1 - len(gaps_s) / self.has_battery.sum(),
            "turnaround_p50_s": quantile(finite_s, 0.5),
            "turnaround_p99_s": quantile(finite_s, 0.99),
            "announced_turnaround_p99_s": quantile(announced_s.clip(max=plan.round_s), 0.99),
            "caught_turnaround_p99_s": quantile(finite_s[is_caught], 0.99),
            "uncaught_turnaround_p99_s": quantile(finite_s[~is_caught], 0.99),
            "caught_share": is_caught.mean(),
            "unpublished_share": np.isinf(waits_s).mean(),
            "checked_share": sum(self.decided(round)["checked"].sum() for round in rounds) / len(waits_s),
            "cold_start_s": quantile(self.first_signal_s()[self.has_battery], 0.99),
            "owned_s": min(owned["at_s"] - owned["began_s"], default=run.end_s - run.connect_s),
            **self._tick_costs(),
            "memory_kb": self.most_memory() / 1000 / plan.farms,
            **(self._operators_waits() if plan.has_operator else {}),
            "sums": sums,
            "wrong_sums": wrong_sums,
            "wrong_outcomes": self.wrong_outcomes(),
            "load_late_p99_s": quantile(stalls["late_s"][stalls["at_s"] > span_s[0]], 0.99),
            "load_queued_p99_s": quantile(stalls["queued_s"][stalls["at_s"] > span_s[0]], 0.99),
            "started_s": max(self.tables["farms"]["began_s"], default=run.end_s) - run.connect_s,
            "load_began_late_s": began_s - run.connect_s,
        }
        return {
            name: round(value, 6) if isinstance(value, float) else value for name, value in figures.items()
        }

    def gaps(self, from_s: float, until_s: float) -> tuple[np.ndarray, np.ndarray]:
        """Each battery's longest gap between signals that touches this time, and whether its grant lapsed.

        The only farms left out are those whose own injected fault took them off the live loop.
        """
        run, signals, farms = self.run, self.tables["signals"], np.arange(self.run.plan.farms)
        # Each farm begins with no grant.
        farm = np.append(farms, signals["farm"].astype(int))
        at_s, lapses_s = (
            np.append(0.0 * farms + run.connect_s, signals[name]) for name in ("at_s", "lapses_s")
        )
        order = np.lexsort((at_s, farm))
        farm, at_s, lapses_s = farm[order], at_s[order], lapses_s[order]
        next_s = np.where(np.append(np.diff(farm), 1) > 0, run.end_s, np.roll(at_s, -1))
        gaps_s, has_lapsed = np.zeros(len(farms)), np.zeros(len(farms), bool)
        touches = (next_s > from_s) & (at_s < until_s)
        np.maximum.at(gaps_s, farm[touches], (next_s - at_s)[touches])
        has_lapsed[farm[np.maximum(lapses_s, from_s) < np.minimum(next_s, until_s)]] = True
        counts = self.has_battery & ~self._is_away(from_s, until_s)
        return gaps_s[counts], has_lapsed[counts]

    def _is_away(self, from_s: float, until_s: float) -> np.ndarray:
        away = self.tables["away"]
        farms = away["farm"][(away["from_s"] < until_s) & (away["until_s"] + LIFE_S > from_s)]
        return np.isin(np.arange(self.run.plan.farms), farms)

    def first_signal_s(self) -> np.ndarray:
        """From when all farms were to start. With no signal, that is until the run's end."""
        return self._by_farm(self.tables["signals"], "at_s", self.run.end_s) - self.run.connect_s

    def signalled_s(self, after_s: float) -> np.ndarray:
        """When each battery first had a signal after this time; infinite if it never did."""
        signals = self.tables["signals"]
        return self._by_farm(where(signals, signals["at_s"] > after_s), "at_s", np.inf)[self.has_battery]

    def messages(self, name: str) -> Columns:
        """The records of one kind of message."""
        return where(self.tables["messages"], self.tables["messages"]["kind"] == kind_number(name))

    def first_s(self, name: str, after_s: float) -> np.ndarray:
        """When each farm first sent or got this kind of message after this time; infinite if it never did."""
        rows = self.messages(name)
        return self._by_farm(where(rows, rows["at_s"] >= after_s), "at_s", np.inf)

    def due_s(self, round: int, *tables: str) -> np.ndarray:
        """Each farm's deadline: its feeder's earliest, since a new owner may set a later one.

        In the table `rounds` that is the last upload, if all came early. In `opened` it is as announced.
        """
        due_s = np.full(self.run.plan.feeders, np.inf)
        for table in map(self.tables.__getitem__, tables or ("opened", "rounds")):
            rows = where(table, table["round"] == round)
            np.minimum.at(due_s, rows["feeder"].astype(int), rows["due_s"])
        first_s = self.run.settings.start_of(round) + self.run.settings.timings.upload_window_s
        return np.where(np.isinf(due_s), first_s, due_s)[self.feeder]

    def turnaround_s(self, round: int) -> np.ndarray:
        """From its deadline until a farm had saved the round's version; infinite if it never did."""
        return self.saved_s(round) - self.due_s(round)

    def saved_s(self, round: int) -> np.ndarray:
        """When each farm had saved the round's version; infinite if it never did."""
        saved = self.tables["saved"]
        return self._by_farm(where(saved, saved["version"] == round), "at_s", np.inf)

    def decided(self, round: int) -> Columns:
        """The store's row for each feeder that ended this round."""
        rows = where(self.tables["rounds"], self.tables["rounds"]["round"] == round)
        return where(rows, np.unique(rows["feeder"], return_index=True)[1])

    def wrong_outcomes(self) -> int:
        """How many saved outcomes were older than the farm's last, or had a policy other than the store's."""
        saved, stored = self.tables["saved"], self.tables["rounds"]
        saved = where(saved, np.lexsort((saved["at_s"], saved["farm"])))
        went_back = (np.diff(saved["version"]) < 0) & (np.diff(saved["farm"]) == 0)
        saved = where(saved, saved["version"] >= self.run.rounds[0])
        known = set(zip(stored["feeder"], stored["version"], stored["digest"], strict=True))
        held = zip(self.feeder[saved["farm"].astype(int)], saved["version"], saved["digest"], strict=True)
        return int(went_back.sum()) + sum(policy not in known for policy in held)

    def cpu_s(self, from_s: float, until_s: float) -> Counter[str]:
        """The replicas' CPU time, by kind of process. Both times must be multiples of SAMPLE_S."""
        total_s = Counter[str]()
        for sample in self.costs:
            if from_s < sample["at_s"] // SAMPLE_S * SAMPLE_S <= until_s:
                total_s.update(sample["cpu_s"])
        return total_s

    def most_memory(self) -> int:
        """The most bytes that all the replicas' processes held at once."""
        samples = {(sample["at_s"] // SAMPLE_S, sample["replica"]): sample["memory"] for sample in self.costs}
        totals = Counter[float]()
        for (at, _), memory in samples.items():
            totals[at] += sum(memory.values())
        return max(totals.values())

    def quiet_s(self) -> tuple[float, float]:
        """The span in which ticks are costed. It is fixed, so that no run can be flattered by its choice."""
        return self.run.start_s - QUIET_S, self.run.start_s

    def _ticks(self, from_s: float, until_s: float) -> float:
        """All farms' ticks. Only those that brought a signal count, so skipping some saves nothing."""
        at_s = self.tables["signals"]["at_s"]
        came = ((at_s > from_s) & (at_s <= until_s)).sum() / self.has_battery.mean()
        return max(min(came, self.run.plan.farms * (until_s - from_s) / TICK_S), 1)

    def _tick_cpu_us(self, from_s: float, until_s: float) -> float:
        cpu_s = self.cpu_s(from_s, until_s)
        return 1e6 * sum(cpu_s[name] for name in TICK_PROCESSES) / self._ticks(from_s, until_s)

    def _tick_costs(self) -> dict[str, float]:
        run, traffic, span_s = self.run, self.tables["traffic"], self.quiet_s()
        before, after, last = (
            traffic["bytes"][traffic["at_s"] == at_s].sum() for at_s in (*span_s, run.samples_s[-1])
        )
        tick_bytes = (after - before) / self._ticks(*span_s)
        # Connecting and a deal are taken to come once an hour, as a round does.
        other_bytes = (
            max(last - tick_bytes * self._ticks(run.connect_s, run.samples_s[-1]), 0) / run.plan.farms
        )
        return {
            "tick_cpu_us": self._tick_cpu_us(*span_s),
            "all_tick_cpu_us": 1e6 * self.cpu_s(*span_s).total() / self._ticks(*span_s),
            "tick_bytes": tick_bytes,
            "month_mb": MONTH_S * (tick_bytes / TICK_S + other_bytes / run.plan.rounds / 3600) / 1e6,
        }

    def _operators_waits(self) -> dict[str, float | None]:
        changes_s, statuses_s = (self.tables[name]["took_s"] for name in ("changes", "statuses"))
        can_hear = (self.feeder == 0) & ~self._is_away(self.run.emergency_s, self.run.emergency_s + LIFE_S)
        heard_s = self._by_farm(self.tables["capped"], "at_s", self.run.end_s)[can_hear]
        return {
            "change_p50_s": quantile(changes_s, 0.5),
            "change_max_s": quantile(changes_s, 1),
            "status_p50_s": quantile(statuses_s, 0.5),
            "status_max_s": quantile(statuses_s, 1),
            "emergency_cap_s": heard_s.max() - self.run.emergency_s,
        }

    def _by_farm(self, rows: Columns, column: str, missing: float) -> np.ndarray:
        """Each farm's least value."""
        values = np.full(self.run.plan.farms, missing)
        np.minimum.at(values, rows["farm"].astype(int), rows[column])
        return values


def quantile(values: np.ndarray, part: float) -> float | None:
    """One of the values, rounding up; None if there are none."""
    return float(np.quantile(values, part, method="higher")) if len(values) else None
