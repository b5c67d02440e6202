"""`lowmere apply` and `lowmere export`: all of a co-op's rosters, as one folder."""

import contextlib
import functools
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from lowmere.cli.inputs import Insist
from lowmere.cli.progress import shown_progress
from lowmere.cli.remote import ApiClient
from lowmere.errors import Unavailable

if TYPE_CHECKING:
    from lowmere.operator.rosters import Applied

MOST_SHOWN = 20  # lines of each kind, but every one that needs consent
Folder = Annotated[
    Path, typer.Argument(help="Of feeders.csv, sites.csv, branches.csv and holidays.csv.", file_okay=False)
]


def export(api: ApiClient, folder: Folder) -> None:
    """Write the co-op's feeders, branches, farms and holidays into a new folder, for `apply`."""
    done = api.client.export(folder)
    api.show(
        done,
        f"{folder} holds {done.feeders:,} feeder(s), {done.branches:,} branch(es), {done.farms:,} farm(s).",
    )


def apply(
    api: ApiClient,
    folder: Folder,
    dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Check it, and only show the difference.")
    ] = False,
    yes: Annotated[
        bool, typer.Option("--yes", help="Consent to removals, and to farms leaving the caps above them.")
    ] = False,
    wait_s: Annotated[float, typer.Option(min=0, help="How long farms have to confirm lower shares.")] = 30,
    insist: Insist = False,
) -> None:
    """Add, change, move and remove farms, branches, feeders and holidays, until the co-op matches a folder.

    Each feeder changes whole or not at all. If this is interrupted, run it again.
    """

    def ask(plan: "Applied") -> bool:
        typer.echo("\n".join(_lines(plan)), err=True)
        if not sys.stdin.isatty():
            typer.echo("To consent to the lines marked !, add --yes.", err=True)
        return sys.stdin.isatty() and typer.confirm("Do you consent to the lines marked !", err=True)

    with contextlib.ExitStack() as stack:
        bar = functools.cache(lambda: stack.enter_context(shown_progress("Feeder")))  # after the question
        done = api.client.apply(
            folder,
            dry_run=dry_run,
            consent=yes or ask,
            insist=insist,
            wait_s=wait_s,
            progress=lambda count, total: bar()(count, total),
        )
    lines = _lines(done) + _waiting_lines(done)
    if done.waiting and not dry_run:
        typer.echo("\n".join(lines), err=True)
        raise Unavailable(
            f"{len(done.waiting):,} feeder(s) still wait, and the rest match {folder}. Run this again once "
            "those farms are in touch, or after a week"
        )
    if dry_run:
        lines.append("This was a dry run, so nothing was changed.")
    else:
        lines.append(f"The co-op matches {folder}.{_next_step(done)}")
    api.show(done, "\n".join(lines))


def _lines(done: "Applied") -> list[str]:
    from lowmere.core.grid.roster_diff import summary

    plain = [f"  {each}" for each in done.differences if not each.needs_consent]
    grave = [f"! {each}" for each in done.differences if each.needs_consent]
    return [
        *_some(plain),
        *grave,
        *_some(done.notes),
        f"In all: {summary(done.differences) or 'no difference'}.",
    ]


def _waiting_lines(done: "Applied") -> list[str]:
    lines = [
        f"Feeder {feeder_id} waits for {len(farms)} farm(s) to confirm lower shares: {', '.join(farms[:5])}"
        for feeder_id, farms in done.waiting.items()
    ]
    return _some(lines)


def _some(lines: list[str]) -> list[str]:
    more = len(lines) - MOST_SHOWN
    return [*lines[:MOST_SHOWN], f"  and {more:,} more, which --json lists"] if more > 1 else lines


def _next_step(done: "Applied") -> str:
    if not any(each.kind == "farm" and each.action in ("add", "move") for each in done.differences):
        return ""
    return " Farms that were added or moved need tokens: `lowmere farms invite --new tokens.csv`."
