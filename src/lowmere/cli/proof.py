"""`lowmere proof` and `lowmere check-proof`: a month's signed record, for the network operator."""

from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Any

import typer

from lowmere import operator
from lowmere.cli.inputs import FeederId
from lowmere.cli.remote import ApiClient, Json, as_json, show
from lowmere.runtime.clock import duration_in_words

MOST_LISTED = 20  # excesses, of those in the file


def proof(
    api: ApiClient,
    feeder: FeederId,
    month: Annotated[str, typer.Argument(help="Such as 2027-03: this month, or one of the last 13.")],
    out: Annotated[Path | None, typer.Option(help="FEEDER-MONTH.csv, if left out.", dir_okay=False)] = None,
    timezone: Annotated[str, typer.Option(help="The time zone of the month, if not the co-op's.")] = "",
) -> None:
    """Write each quarter-hour's draw and cap as CSV, and the replicas' signatures beside it."""
    made = api.client.proof(feeder, month, out, timezone)
    file = Path(made.file)
    how = f"To check them: lowmere check-proof {file.name} --key {made.key}"
    if not made.countersigned:
        how += f" --replica-list {made.replica_list}"
    api.show(made, "\n".join([*_lines(as_json(made)), f"Wrote {file} and {file}.sig. {how}"]))


def check_proof(
    file: Annotated[
        Path, typer.Argument(help="The CSV, with its .sig beside it.", exists=True, dir_okay=False)
    ],
    key: Annotated[str, typer.Option(help="The co-op's public key, which you had from it beforehand.")],
    replica_list: Annotated[
        int | None,
        typer.Option(
            min=1,
            help="The number of the co-op's replica list, which you had from it. Older lists are refused. "
            "A proof that the co-op did not countersign needs it.",
        ),
    ] = None,
    json: Json = False,
) -> None:
    """Check that most of a co-op's replicas signed a month's proof, and summarise it. It needs no network."""
    found = as_json(operator.check_proof(file, key, replica_list))
    show(found, json, "\n".join(_lines(found)))


def _lines(found: dict[str, Any]) -> Iterator[str]:
    yield "{feeder_id} ({constraints}), in the quarter-hours that start from {first} to {last}:".format_map(
        found
    )
    counts = "{no} within the cap, {yes} over it, {possibly} possibly over it, {unknown} not measured enough."
    yield counts.format_map(found["over_cap"])
    for row in found["excesses"][:MOST_LISTED]:
        yield "  {start}  {constraint}: {draw_kw} kW ({least_kw} to {most_kw}), cap {cap_kw} kW".format_map(
            row
        )
    if (more := len(found["excesses"]) - MOST_LISTED) > 0:
        yield f"  and {more} more, which are in the file"
    if times := [f"{name} for {duration_in_words(each_s)}" for name, each_s in found["binding_s"].items()]:
        yield f"Caps that bound, and so held farms back: {', '.join(times)}."
    yield f"Signed by {', '.join(found['signed_by'])}, of the co-op's replica list {found['replica_list']}."
    yield f"{'Countersigned' if found['countersigned'] else 'Not countersigned'} with the co-op's own key."
