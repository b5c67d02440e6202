"""Asking the user about inputs that look wrong."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from lowmere.lab.fleet.folder import Fleet
    from lowmere.provision.review import InputReview

Insist = Annotated[
    bool, typer.Option("--insist", help="Accept figures or columns that were refused as likely mistakes.")
]
Timezone = Annotated[
    str | None, typer.Option(help="The zone of times that have no offset, such as UTC or Europe/Dublin.")
]
FeederId = Annotated[str, typer.Argument(help="The feeder's feeder_id.")]


def conclude(review: "InputReview", insist: bool) -> None:
    """Refuses the review's doubts unless the user insists, and prints its warnings."""
    for warning in review.conclude(insist):
        typer.echo(f"Warning: {warning}", err=True)


def reviewed_fleet(folder: Path, insist: bool) -> "Fleet":
    """Reads a fleet folder, and refuses its likely mistakes unless the user insists."""
    from lowmere.lab.fleet.folder import read_fleet, review_fleet

    fleet = read_fleet(folder)
    conclude(review_fleet(fleet, folder), insist)
    return fleet
