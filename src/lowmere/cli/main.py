"""The `lowmere` program. Commands import what they need when they run, so that a farm loads little."""

import json
import os
import sys

import typer

from lowmere.cli.apart import direct, part
from lowmere.cli.backup import backup, restore
from lowmere.cli.caps import caps
from lowmere.cli.farm import farm
from lowmere.cli.farms import farms, feeders
from lowmere.cli.fleet import fleet
from lowmere.cli.health import recover
from lowmere.cli.init import init
from lowmere.cli.operators import changes, operators
from lowmere.cli.replicas import replicas
from lowmere.cli.report import compare, report
from lowmere.cli.rounds import go_back, pause, resume, rounds, to_share, why
from lowmere.cli.run import replica
from lowmere.cli.simulate import simulate, study
from lowmere.cli.status import status
from lowmere.cli.tariff import tariff
from lowmere.cli.verify import verify

app = typer.Typer(
    help="Farms on one feeder learn together how to run their batteries, under a checked cap.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
for command in (
    fleet,
    simulate,
    direct,
    part,
    study,
    report,
    verify,
    compare,
    init,
    replica,
    status,
    recover,
    rounds,
    why,
    pause,
    to_share,
    resume,
    go_back,
    changes,
    backup,
    restore,
):
    app.command()(command)
app.add_typer(farm, name="farm")
app.add_typer(farms, name="farms")
app.add_typer(feeders, name="feeders")
app.add_typer(replicas, name="replicas")
app.add_typer(tariff, name="tariff")
app.add_typer(caps, name="caps")
app.add_typer(operators, name="operators")


def main() -> None:
    # Arrays here are small, and processes many: a pool of threads in each would only get in the way.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from lowmere.errors import UserError

    try:
        app()
    except UserError as error:
        print(f"lowmere: {error}", file=sys.stderr)
        if "--json" in sys.argv:
            print(json.dumps({"error": str(error)}))
        sys.exit(error.exit_code)
