"""`lowmere report`, `lowmere compare` and `lowmere verify`: scoring and checking runs."""

from pathlib import Path
from typing import Annotated

import typer

from lowmere.cli.inputs import Insist, reviewed_fleet
from lowmere.cli.progress import shown_progress
from lowmere.core.grid.site import INTERVALS_PER_HOUR, MAX_AMOUNT
from lowmere.errors import UserError
from lowmere.runtime.files import write_atomically, writing

OwnFleet = Annotated[Path | None, typer.Option(help="Its fleet folder.", show_default="the run's own")]
EXIT_UNJUDGED = 5  # 2 to 4 are in errors.py


def report(
    run: Annotated[
        Path, typer.Argument(help="The run folder. report.html and report.png are written in it.")
    ],
    fleet: OwnFleet = None,
    battery_price: Annotated[
        float | None, typer.Option(help="For the payback: what a battery costs per kWh, installed.")
    ] = None,
    # On, the report says what one meter and two would add to the saving. Off by default, since that takes
    # two more studies, and no estimate came near. See journal/decisions/no-wait-for-a-second-study.md.
    value_meters: Annotated[
        bool,
        typer.Option("--value-meters", help="Study the fleet again, to say what feeder meters would add."),
    ] = False,
) -> None:
    """Score a run, and write it up as one HTML page and a picture."""
    from lowmere.lab.report.headlines import answers
    from lowmere.lab.report.page import page
    from lowmere.lab.report.plots import write_picture
    from lowmere.lab.report.run import read_run
    from lowmere.lab.report.score import examine
    from lowmere.lab.report.with_meters import METERS_IN_WORDS
    from lowmere.lab.run.folder import fleet_of

    if battery_price is not None and not 0 < battery_price < MAX_AMOUNT:
        raise UserError(f"--battery-price is {battery_price:g}, but must be a price per kWh, above 0")
    found = examine(read_run(run, fleet_of(run, fleet) if fleet else None))

    def write_page() -> None:
        with writing(run):
            write_atomically(run / "report.html", page(found, run.resolve().name, battery_price).encode())

    write_page()
    with writing(run):
        write_picture(found, run / "report.png")
    for each in answers(found, battery_price):
        typer.echo(f"{each.question:<24}{each.answer}. {each.detail}")
    typer.echo(f"{'Report':<24}{run / 'report.html'}")
    if value_meters:
        with shown_progress("Round") as show:
            found = found.with_meters_valued(show)
        write_page()
        hours = (found.settled.stop - found.settled.start) // INTERVALS_PER_HOUR
        for count, worth in found.meters_worth.items():
            added = found.run.fleet.money(worth)
            typer.echo(f"{METERS_IN_WORDS[count].capitalize():<24}would add {added} in {hours:,} hours.")
    elif found.reserves_kw and found.can_value_meters:
        typer.echo("To see what one feeder meter and two would add, give --value-meters.")


def compare(
    fleets: Annotated[list[Path], typer.Argument(help="Fleet folders.")],
    out: Annotated[Path, typer.Option(help="The folder for compare.md, compare.csv and compare.png.")],
    rules: Annotated[str | None, typer.Option(help="Merge rules, with commas.", show_default="all")] = None,
    seeds: Annotated[str, typer.Option(help="Seeds for the farms' own randomness, with commas.")] = "0",
    faults: Annotated[Path | None, typer.Option(help="A faults file, for every fleet.")] = None,
    processes: Annotated[
        int | None, typer.Option(min=1, help="Studies at once.", show_default="cores")
    ] = None,
    insist: Insist = False,
) -> None:
    """Study several rules and seeds, with and without the check, into one table and one plot."""
    from lowmere.lab.report import sweep
    from lowmere.learning.rules import rule_names

    if not all(seed.isdecimal() for seed in _listed(seeds)):
        raise UserError(f"--seeds takes whole numbers with commas between, such as 0,1,2, not {seeds!r}")
    for folder in fleets:
        reviewed_fleet(folder, insist)
    with writing(out):
        out.mkdir(parents=True, exist_ok=True)

    names = _listed(rules) if rules else rule_names()
    with shown_progress("Run") as show:
        runs = sweep.compare(fleets, names, [int(seed) for seed in _listed(seeds)], faults, processes, show)
    typer.echo(sweep.markdown(runs))
    with writing(out):
        sweep.write_comparison(runs, out)
    typer.echo(f"The table and the plot are in {out}.")


def _listed(text: str) -> list[str]:
    return list(dict.fromkeys(item.strip() for item in text.split(",")))


def verify(
    run: Annotated[Path, typer.Argument(help="A run folder from `lowmere simulate`.")],
    fleet: OwnFleet = None,
    processes: Annotated[
        int | None, typer.Option(min=1, show_default="cores", help="How many processes to use.")
    ] = None,
) -> None:
    """Check a run's recorded history against each promise.

    Exits with 1 if any is broken, or else with 5 if part of one is unjudged, after an operator's change,
    for a gap in the record, or because an earlier release made the run.
    """
    from lowmere.lab.checker.invariants import PROMISES, Invariant
    from lowmere.lab.checker.run import verify_run
    from lowmere.lab.run.folder import fleet_of

    tally = verify_run(run, fleet_of(run, fleet) if fleet else None, processes)
    for index, change in enumerate(tally.changes):
        typer.echo(f"{'' if index else 'Operated':<13}{change}")
    for promise, text in PROMISES.items():
        claims = [claim for claim in Invariant if claim.promise == promise and tally.checked[claim]]
        typer.echo(f"{promise:<4}{tally.verdict(promise):<9}{text}")
        for claim in claims:
            but = f", but not {tally.broken[claim]:,} of them" if tally.broken[claim] else ""
            typer.echo(f"{tally.checked[claim]:>16,} {claim.text}{but}")
            for example in tally.examples.get(claim, ()):
                typer.echo(f"{'':>19}! {example}")
        unjudged = {claim: each for claim, each in tally.unjudged.items() if claim.promise == promise}
        for round, why in dict.fromkeys(unjudged.values()):
            typer.echo(f"{'not judged':>16} from round {round}, since {why}:")
            for claim in (claim for claim, each in unjudged.items() if each == (round, why)):
                typer.echo(f"{'':>19}{claim.text}")
    for title, counts in ("Notes", tally.notes), ("Gaps", +tally.gaps):
        for index, (note, count) in enumerate(sorted(counts.items())):
            typer.echo(f"{'' if index else title:<5}{count:>11,} {note}")
    if tally.broken:
        raise typer.Exit(1)
    if tally.unjudged or +tally.gaps:
        raise typer.Exit(EXIT_UNJUDGED)
