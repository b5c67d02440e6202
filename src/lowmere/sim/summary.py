"""A run in a few figures."""

from dataclasses import dataclass

import numpy as np

from lowmere.battery.physics import INTERVALS_PER_HOUR
from lowmere.battery.policy import Floats
from lowmere.fleet.folder import HISTORY, Fleet
from lowmere.sim.run_folder import RunFolder
from lowmere.sim.scenario import first_interval_of, temporary_caps

SLACK_KW = 0.01


@dataclass(frozen=True)
class Summary:
    published: int  # rounds, over all feeders
    refused: int
    missed: int  # never opened, or never decided
    peak_over_cap: float
    breaches: int  # intervals over the cap that the batteries caused or made worse
    saving: float  # against idle batteries
    fallback_share: float  # of all farms' intervals
    turnaround_p50_s: float | None
    turnaround_p99_s: float | None


def summarise(run: RunFolder) -> Summary:
    fleet, battery_kw = run.fleet, run.battery_kw
    intervals = battery_kw.shape[1]
    span = slice(HISTORY, HISTORY + intervals)
    load_kw = np.array([_filled(row)[span] for row in fleet.demand_kw - fleet.solar_kw])
    peak, breaches = 0.0, 0
    for feeder in fleet.feeders:
        rows = [fleet.row(site.site_id) for site in feeder.sites]
        cap_kw, idle_kw = _caps_kw(fleet, feeder.feeder_id, feeder.cap_kw, intervals), load_kw[rows].sum(0)
        draw_kw = idle_kw + battery_kw[rows].sum(0)
        breaches += int((draw_kw > np.maximum(cap_kw, idle_kw) + SLACK_KW).sum())
        peak = max(peak, float((draw_kw / np.maximum(cap_kw, SLACK_KW)).max()))
    outcomes, waits_s = run.rounds()["outcome"].to_pylist(), _turnarounds_s(run)
    return Summary(
        published=outcomes.count("published"),
        refused=outcomes.count("refused"),
        missed=len(fleet.feeders) * intervals // INTERVALS_PER_HOUR - len(outcomes),
        peak_over_cap=peak,
        breaches=breaches,
        saving=_saving(fleet, load_kw, battery_kw, span),
        fallback_share=float(run.fallback.mean()),
        turnaround_p50_s=float(np.quantile(waits_s, 0.5)) if waits_s else None,
        turnaround_p99_s=float(np.quantile(waits_s, 0.99)) if waits_s else None,
    )


def _filled(load_kw: Floats) -> Floats:
    """A missing reading hides real load, so it is interpolated."""
    seen = np.flatnonzero(np.isfinite(load_kw))
    return np.interp(np.arange(len(load_kw)), seen, load_kw[seen]) if len(seen) else np.zeros(len(load_kw))


def _caps_kw(fleet: Fleet, feeder_id: str, nominal_kw: float, count: int) -> Floats:
    intervals, temporary_kw = first_interval_of(fleet, 1) + np.arange(count), np.full(count, np.inf)
    for cap in temporary_caps(fleet, feeder_id):
        during = (intervals >= cap.start) & (intervals < cap.end)
        temporary_kw[during] = np.minimum(temporary_kw[during], cap.cap_kw)
    return np.where(np.isfinite(temporary_kw), temporary_kw, nominal_kw)


def _saving(fleet: Fleet, load_kw: Floats, battery_kw: Floats, span: slice) -> float:
    def bill(draw_kw: Floats) -> float:
        return float(
            (draw_kw * np.where(draw_kw > 0, fleet.import_price[span], fleet.export_price[span])).sum()
        )

    wear_per_kwh = np.array([fleet.site(site_id).battery.wear_per_kwh for site_id in fleet.site_ids])
    wear = float(wear_per_kwh @ np.maximum(-battery_kw, 0).sum(1))
    return (bill(load_kw) - bill(load_kw + battery_kw) - wear) / INTERVALS_PER_HOUR


def _turnarounds_s(run: RunFolder) -> list[float]:
    due_s = {(row["feeder_id"], row["version"]): row["uploads_due_s"] for row in run.rounds().to_pylist()}
    saved = run.adoptions().to_pydict()
    return [
        held_s - due_s[key]
        for site_id, version, held_s in zip(saved["site_id"], saved["version"], saved["held_s"], strict=True)
        if (key := (run.fleet.feeder_of(site_id).feeder_id, version)) in due_s
    ]
