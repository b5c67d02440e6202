"""A run in a few figures."""

from dataclasses import dataclass, field

import numpy as np

from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.lab.run.accounting import Accounting, Powers
from lowmere.lab.run.folder import RunFolder


@dataclass(frozen=True)
class Summary:
    """The figures that are printed after a run, and kept in its manifest."""

    published: int  # rounds, over all feeders
    refused: int
    missed: int  # never opened, or never decided
    peak_over_cap: float
    peak_export_over_cap: float
    breaches: int  # intervals over any cap that the batteries caused or made worse
    saving: float  # against idle batteries
    fallback_share: float  # of all farms' intervals
    turnaround_p50_s: float | None
    turnaround_p99_s: float | None
    other_peaks: dict[str, float] = field(default_factory=dict)  # of each branch's cap and export cap
    may_be_over: int = 0  # intervals over an export cap only by what was assumed for gaps in the traces


def summarise(run: RunFolder) -> Summary:
    """The figures of a run whose every hour is filed."""
    accounting = Accounting(run.fleet, run.battery_kw.shape[1], run.operations)
    powers = Powers(run.battery_kw, run.cycled_kw, run.curtailed_kw)
    draw_kw = accounting.draw_kw(powers.added_kw)
    others = [each for each in accounting.caps(powers.added_kw) if each.name != "import"]
    outcomes, waits_s = run.rounds()["outcome"].to_pylist(), _turnarounds_s(run)
    return Summary(
        published=outcomes.count("published"),
        refused=outcomes.count("refused"),
        missed=len(run.fleet.feeders) * accounting.intervals // INTERVALS_PER_HOUR - len(outcomes),
        peak_over_cap=float(accounting.over_cap(draw_kw).max()),
        peak_export_over_cap=float(accounting.export_over_cap(draw_kw).max()),
        breaches=accounting.breaches(powers),
        saving=float(accounting.savings(powers).sum()),
        fallback_share=float(run.fallback.mean()),
        turnaround_p50_s=float(np.quantile(waits_s, 0.5)) if waits_s else None,
        turnaround_p99_s=float(np.quantile(waits_s, 0.99)) if waits_s else None,
        other_peaks={f"{each.name} of {each.feeder_id}": each.peak_over_cap for each in others},
        may_be_over=accounting.may_be_over(powers),
    )


def _turnarounds_s(run: RunFolder) -> list[float]:
    due_s = {(row["feeder_id"], row["version"]): row["uploads_due_s"] for row in run.rounds().to_pylist()}
    saved = run.adoptions().to_pydict()
    return [
        held_s - due_s[key]
        for site_id, version, held_s in zip(saved["site_id"], saved["version"], saved["held_s"], strict=True)
        if (key := (run.fleet.feeder_of(site_id).feeder_id, version)) in due_s
    ]
