"""The questions at the top of the report, and their answers."""

from statistics import fmean
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.lab.report.events import chances_of, faults_of, meter_errors_of
from lowmere.lab.report.markup import counted
from lowmere.lab.report.score import WORSE_OFF, Findings, scored
from lowmere.lab.report.year_section import year_headline
from lowmere.lab.run.accounting import Powers
from lowmere.lab.run.operated_caps import CAP_CHANGES


class Headline(NamedTuple):
    """One of the questions at the top of the report, with its answer."""

    question: str
    answer: str
    detail: str
    tone: str  # "good", "watch" or "bad"


def answers(found: Findings, battery_price: float | None = None) -> list[Headline]:
    """The report's headlines: the cap, the readings, the saving, the farms, rounds, faults and any year."""
    answered = _cap_answer, _meter_answer, _saving_answer, _farms_answer, _rounds_answer, _faults_answer
    headlines = [answer(found) for answer in answered]
    if year := year_headline(found, battery_price):
        headlines.append(Headline("What is a year worth?", *year, "plain"))
    return headlines


def _cap_answer(found: Findings) -> Headline:
    ours = found.lowmere
    caps = found.accounts.caps(found.uncoordinated.added_kw)
    imports = (each for each in caps if not each.name.startswith(("export", "site")))
    worst = max(imports, key=lambda each: each.peak_over_cap)
    detail = f"The peak was {ours.peak_over_cap:.1%} of the cap. "
    detail += f"Uncoordinated batteries would reach {worst.peak_over_cap:.0%}"
    detail += "" if worst.name == "import" else f" of the cap of {worst.name}"
    hours = found.accounts.breaches(found.uncoordinated) / INTERVALS_PER_HOUR
    detail += f", and be in breach for {hours:,g} h." if hours else "."
    if export := found.accounts.export_over_cap(ours.draw_kw).max():
        detail += f" Export reached {export:.1%} of the cap, which limits only import."
    for each in sorted(ours.caps[len(ours.draw_kw) :], key=lambda each: -each.peak_over_cap)[:3]:
        detail += f" The {each.name} of {each.feeder_id} reached {each.peak_over_cap:.1%} of its own cap."
    if curtailed_kwh := found.run.curtailed_kw.sum() / INTERVALS_PER_HOUR:
        detail += f" {curtailed_kwh:,.0f} kWh of solar were curtailed, and earn nothing."
    if operated := sum(each.change.kind in CAP_CHANGES for each in found.run.operations):
        detail += f" This counts {counted(operated, 'change')} that the operator made to the cap."
    question, over = "Did the cap hold?", intervals_over(found, found.run.powers)
    if ours.breaches:
        return Headline(question, counted(ours.breaches, "breach", "breaches"), detail, "bad")
    if unsure := found.accounts.may_be_over(found.run.powers):
        detail = f"Export was over its cap only by what was assumed for gaps in the readings. {detail}"
        return Headline(question, f"May be over for {counted(unsure, 'quarter-hour')}", detail, "watch")
    if over:
        detail = f"Load alone was over it, and batteries added nothing. {detail}"
        return Headline(question, f"Over it for {counted(over, 'quarter-hour')}", detail, "watch")
    if export > 1:
        return Headline(question, "No breaches, but export was higher than the cap", detail, "watch")
    return Headline(question, "No breaches", detail, "good")


def intervals_over(found: Findings, powers: Powers) -> int:
    """How many intervals are over a cap, whatever the cause, over all caps."""
    return sum(int((each.over_cap.round(4) > 1).sum()) for each in found.accounts.caps(powers.added_kw))


def _meter_answer(found: Findings) -> Headline:
    question, meters = "What was measured?", found.meters.values()
    if not meters:
        detail = (
            "The run has no readings. The draw here is the farms' traces and batteries, added up afterwards."
        )
        return Headline(question, "Draw not measured", detail, "plain")
    peaks = [each.peak_over_cap for each in meters if each.peak_over_cap is not None]
    if not peaks:
        return Headline(question, "No readings", "The meter gave none in the whole run.", "bad")
    over, hours = sum(each.intervals_over_cap for each in meters), found.run.hours * len(meters)
    missing_hours = hours - sum(each.measured_hours for each in meters)
    detail = f"{counted(over, 'interval')} over the cap."
    if unused := [each.held_back_unused for each in meters if each.held_back_unused is not None]:
        detail += (
            f" While the signal held charging back, {fmean(unused):.1%} of the cap was unused or reserved."
        )
    if missing_hours:
        detail += f" {missing_hours:,g} of {counted(hours, 'hour')} had no readings."
    if summed := sum(not found.run.fleet.feeders[each].metered for each in found.meters):
        detail += f" On {counted(summed, 'feeder')} with no meter, this is the farms' live sum."
    if unmetered := len(found.run.fleet.feeders) - len(meters):
        detail += f" The draw of {counted(unmetered, 'feeder')} is not measured."
    tone = "bad" if over else "watch" if missing_hours else "good"
    return Headline(question, f"Peak {max(peaks):.1%} of the cap", detail, tone)


def _saving_answer(found: Findings) -> Headline:
    """The run's one sum of money: all farms, over the whole run."""
    ours, fixed, money = found.lowmere, found.fixed, found.run.fleet.money
    saving, fixed_saving = ours.saving_by_farm.sum(), fixed.saving_by_farm.sum()
    detail = f"By all farms, against idle batteries. {found.fixed_name} would save {money(fixed_saving)}."
    if ours.of_optimum is not None:
        when = " in the run's second half" if scored(found.accounts).start else ""
        detail += f" Lowmere got {ours.of_optimum:.0%} of the optimum{when}."
    if found.accounts.intervals < DAY:
        detail += " Less than a day says little."
    tone = "good" if saving > max(0 if fixed.breaches else fixed_saving, 0) else "watch"
    return Headline("How much was saved?", money(saving), detail, tone)


def _farms_answer(found: Findings) -> Headline:
    ours, owners = found.lowmere, (found.accounts.batteries[:, :2] > 0).all(1)
    gains = ours.saving_by_farm - found.fixed.saving_by_farm
    more, less = int((-gains < WORSE_OFF).sum()), int((gains < WORSE_OFF).sum())
    detail = (
        f"That is against an idle battery. Against {found.fixed_name.lower()}, {more:,} of the "
        f"{counted(int(owners.sum()), 'farm')} with a battery saved more, and {less:,} less."
    )
    if owners.sum() > 1:
        per_kwh = ours.saving_by_farm[owners] / found.accounts.batteries[owners, 0]
        low, middle, high = map(found.run.fleet.money, np.percentile(100 * per_kwh, [10, 50, 90]))
        detail += (
            f" For each 100 kWh of battery, the median farm saved {middle}, and eight in ten {low} to {high}."
        )
    if not ours.farms_worse_off:
        return Headline("Is any farm worse off?", "None", detail, "good")
    if found.accounts.intervals <= 2 * DAY:
        detail += " In so short a run, the charge left at the end can explain a loss."
    return Headline("Is any farm worse off?", counted(ours.farms_worse_off, "farm"), detail, "watch")


def _rounds_answer(found: Findings) -> Headline:
    run = found.run
    refused, missed = len(run.refusals), run.rounds_due - len(run.rounds)
    alarmed, published = sum(bool(row["alarms"]) for row in run.rounds), len(run.rounds) - refused
    noticed = sum(bool(row["notices"]) for row in run.rounds)
    detail = f"{refused:,} refused, {missed:,} missed, {alarmed:,} with an alarm, {noticed:,} with a notice."
    tone = "watch" if alarmed or published < 0.8 * run.rounds_due else "good"
    return Headline("Were rounds published?", f"{published:,} of {run.rounds_due:,}", detail, tone)


def _faults_answer(found: Findings) -> Headline:
    faults, chances = faults_of(found.run), chances_of(found.run)
    texts = [f"{each.what} in round {each.round}." for each in faults[:3]]
    texts += [f"And {len(faults) - 3:,} more."] * (len(faults) > 3)
    texts += [f"Farms in each round: {chances}."] * bool(chances)
    texts += meter_errors_of(found.run)
    if skipped := found.run.manifest.get("skipped_faults"):
        texts.append(f"Not applied, since a study has no replicas or disks: {', '.join(skipped)}.")
    if "faults" not in found.run.manifest:
        texts.append("This run did not record every fault of farms and meters.")
    answer = counted(len(faults), "fault") if faults else "Only farms' links" if chances else "None"
    return Headline("Were there faults?", answer, " ".join(texts) or "No fault was injected.", "plain")
