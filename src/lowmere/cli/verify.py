"""`lowmere verify`."""

from pathlib import Path
from typing import Annotated

import typer

EXIT_UNJUDGED = 5  # 2 to 4 are in errors.py


def verify(
    run: Annotated[Path, typer.Argument(help="A run folder from `lowmere simulate`.")],
    fleet: Annotated[
        Path | None, typer.Option(help="Its fleet folder.", show_default="the run's own")
    ] = None,
    processes: Annotated[int | None, typer.Option(min=1, show_default="cores")] = None,
) -> None:
    """Check a run's recorded history against each promise.

    Exits with 1 if any is broken, or else with 5 if an operator's change left part of one unjudged.
    """
    from lowmere.lab.checker.invariants import PROMISES, Invariant
    from lowmere.lab.checker.run import verify_run
    from lowmere.lab.fleet.folder import read_fleet

    tally = verify_run(run, read_fleet(fleet) if fleet else None, processes)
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
        for claim, (round, why) in tally.unjudged.items():
            if claim.promise == promise:
                typer.echo(f"{'not judged:':>16} {claim.text}, from round {round}, since {why}")
    for index, (note, count) in enumerate(sorted(tally.notes.items())):
        typer.echo(f"{'' if index else 'Notes':<5}{count:>11,} {note}")
    if tally.broken:
        raise typer.Exit(1)
    if tally.unjudged:
        raise typer.Exit(EXIT_UNJUDGED)
