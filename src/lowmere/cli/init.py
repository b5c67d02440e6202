"""`lowmere init`."""

import itertools
import re
import time
from collections.abc import Iterable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from lowmere.cli.inputs import Insist, conclude
from lowmere.cli.remote import Json, show
from lowmere.errors import UserError

if TYPE_CHECKING:
    from lowmere.provision.folders import Server

Timing = Annotated[
    float | None,
    typer.Option(help="A timing in seconds: see the settings reference. By default it follows --round-s."),
]

MOST_REMARKS = 20  # of each kind
NEXT = """\
Wrote {folder}, for {farms} farm(s) on {feeders} feeder(s). Next:
  1. Keep a safe copy of all of {folder}: it can't be made again. Keep {folder}/keys off the replicas.
  2. Copy each replica's folder to its machine, and start them all with `lowmere replica replica.toml`:
{replicas}
  3. In {folder}, run `lowmere status`, then `lowmere tariff set` or `lowmere tariff load`.
  4. Run `lowmere farms invite --all tokens.csv`, and at each farm `lowmere farm join TOKEN --out FOLDER`."""


def init(
    folder: Annotated[Path, typer.Argument(help="A new folder for the co-op's keys and configs.")],
    replica: Annotated[
        list[str],
        typer.Option(
            metavar="NAME=HOST[:PORT]",
            help="Give 1, 3 or 5. Each uses 4 ports from PORT (7400) on, and one more per worker.",
        ),
    ],
    feeders: Annotated[
        Path,
        typer.Option(
            help="feeder_id, cap_kw; and if wanted metered (0 or 1), meters, response_s, "
            "safety, design_rise, design_shift_h, firm_cap_kw, uninstalled_peak_kw, losses, guard, "
            "export_cap_kw"
        ),
    ] = Path("feeders.csv"),
    sites: Annotated[
        list[Path],
        typer.Option(
            help="site_id, feeder_id, share_kw, battery_kwh, battery_kw, efficiency, wear_per_kwh, "
            "import_kw; and if wanted export_kw, backup_kwh, "
            "branch_id, curtails, installed (0 or 1), tariff_id, timeout_s. "
            "Give it again for each further file."
        ),
    ] = [Path("sites.csv")],  # noqa: B006
    branches: Annotated[
        Path | None,
        typer.Option(help="branch_id, feeder_id, cap_kw. By default, any branches.csv beside --feeders."),
    ] = None,
    workers: Annotated[int, typer.Option(min=1, max=64, help="Worker processes on each replica.")] = 1,
    operator: Annotated[str, typer.Option(help="Your name, in the record of changes.")] = "operator",
    timezone: Annotated[str, typer.Option(help="The farms' time zone, such as Europe/Dublin.")] = "UTC",
    currency: Annotated[str, typer.Option(help="The currency of prices and battery wear, such as EUR.")] = "",
    rule: Annotated[str, typer.Option(help="The merge rule.")] = "default",
    round_s: Annotated[int, typer.Option(min=1, max=3600, help="Short rounds are for trials.")] = 3600,
    upload_window_s: Timing = None,
    check_window_s: Timing = None,
    grace_s: Timing = None,
    patience_s: Timing = None,
    insist: Insist = False,
    json: Json = False,
) -> None:
    """Make a co-op's keys, a folder for each replica, and the first operator's config."""
    import msgspec

    from lowmere.core.grid.site import ONE_METER_NOTE, checked_id
    from lowmere.core.grid.time import checked_timezone
    from lowmere.core.limits.export import export_share
    from lowmere.core.limits.reserve import room_taken
    from lowmere.core.protocol.price_book import checked_currency
    from lowmere.core.protocol.settings import Settings, Timings
    from lowmere.core.secagg.keepers import MIN_SUM
    from lowmere.learning.rules import rule_named
    from lowmere.provision.folders import write_coop
    from lowmere.provision.review import InputReview
    from lowmere.provision.rosters import read_rosters
    from lowmere.replica.config import read_replica_config
    from lowmere.replica.monitoring.roster_room import unseen_room

    servers = _servers(replica, workers)
    site_ids, rosters = read_rosters(feeders, sites, checked_id, is_real=True, branches=branches)
    review = InputReview()
    review.figures(feeders, sites, branches, rosters, {})
    conclude(review, insist)
    if not re.fullmatch(r"[\w.@-]{1,64}", operator):
        raise UserError("--operator must be one word of letters, digits and . @ - _")
    given = {"upload_window_s": upload_window_s, "check_window_s": check_window_s}
    given |= {"grace_s": grace_s, "patience_s": patience_s}
    wanted = msgspec.to_builtins(Timings.for_round(round_s)) | {
        k: v for k, v in given.items() if v is not None
    }
    try:
        rule_named(rule)
        checked_timezone(timezone)
        checked_currency(currency)
        timings = msgspec.convert(wanted, Timings)
    except ValueError as error:
        raise UserError(str(error).replace("`$.", "`")) from None
    if max(timings.upload_window_s + timings.check_window_s, timings.patience_s) >= round_s:
        raise UserError(
            "a round must be longer than --patience-s, and than --upload-window-s plus --check-window-s"
        )
    epoch_s = time.time() // round_s * round_s
    settings = Settings(epoch_s, round_s, rule, timings, timezone=timezone, currency=currency)
    write_coop(folder, settings, rosters, servers, operator)
    configs = {each.name: str(folder / "replicas" / each.name / "replica.toml") for each in servers}
    places = "\n".join(
        f"       {folder}/replicas/{each.name} to {each.host}, ports {each.port} to {each.last_port}"
        f", and UDP too from {each.farm_port}"
        for each in servers
    )
    warnings = _first_few(
        f"\nWarning: feeder {each.feeder_id} has {len(each.installed_sites)} farm(s), and publishes nothing "
        f"until {MIN_SUM} are running. Add more with `lowmere farms add`."
        for each in rosters
        if len(each.installed_sites) < MIN_SUM
    )
    warnings += _first_few(
        f"\nFeeder {each.feeder_id} has sites that are not installed, and no uninstalled_peak_kw. Their "
        f"connections' sum of {each.uninstalled_kw:g} kW stands for it: see `lowmere feeders set-check`."
        for each in rosters
        if each.uninstalled_peak_kw is None and each.uninstalled_kw
    )
    warnings += _first_few(
        f"\nFeeder {each.feeder_id} is metered: run `lowmere meters add {each.feeder_id} NAME` for "
        + (
            f"its meter.\nNote that {ONE_METER_NOTE}."
            if each.meters == 1
            else f"each of its {each.meters} meters."
        )
        for each in rosters
        if each.metered
    )
    unseen = {each.feeder_id: room for each in rosters if (room := unseen_room(each))}
    warnings += _first_few(
        f"\nFeeder {feeder_id} is steered by its farms' summed draw. Its reserves take {room.in_words()}."
        for feeder_id, room in unseen.items()
    )
    warnings += _first_few(
        f"\nBranch {branch.branch_id} of {each.feeder_id} has a cap of {branch.cap_kw:g} kW, "
        f"of which its reserves take up to {room_taken(each.summed_on(branch)).total_kw:.0f} kW."
        for each in rosters
        for branch in each.summed_branches
    )
    if unsummed := sum(len(each.branches) - len(each.summed_branches) for each in rosters):
        warnings += (
            f"\n{unsummed} branch(es) have no sum, so their farms charge only into what their peaks leave."
        )
    warnings += _first_few(
        f"\nFeeder {each.feeder_id} may export {each.export_cap_kw:g} kW. With no live signal, its farms "
        f"keep to {share:.0%} of their export_kw, so their drivers must be able to limit solar."
        for each in rosters
        if (share := export_share(each)) is not None
    )
    if any(read_replica_config(Path(each)).needs_its_copy for each in configs.values()):
        warnings += (
            "\nA lone replica starts only with `outside_copy` in its replica.toml: the path of an empty file "
            "on storage that outlives its machine."
        )
    elif len({each.host for each in servers}) > 1:
        warnings += (
            "\nEach replica keeps a copy of the store on its own machine. To survive the loss of every "
            "machine, set `outside_copy` in each replica.toml to an empty file on other storage."
        )
    show(
        {
            "operator": str(folder / "operator.toml"),
            "keys": str(folder / "keys"),
            "replicas": configs,
            "unseen": unseen,
        },
        json,
        NEXT.format(folder=folder, farms=len(site_ids), feeders=len(rosters), replicas=places) + warnings,
    )


def _first_few(remarks: Iterable[str]) -> str:
    """Remarks of one kind, each of which begins with a newline."""
    every = list(remarks)
    more = f"\nThe like holds for {len(every) - MOST_REMARKS:,} more." * (len(every) > MOST_REMARKS)
    return "".join(every[:MOST_REMARKS]) + more


def _servers(replicas: list[str], workers: int) -> list["Server"]:
    from lowmere.provision.folders import Server

    servers = [Server.parse(text, workers) for text in replicas]
    if len(servers) not in (1, 3, 5):
        raise UserError(f"give --replica 1, 3 or 5 times, not {len(servers)}")
    for one, other in itertools.combinations(servers, 2):
        if one.name == other.name:
            raise UserError(f"two replicas are called {one.name}")
        if one.host == other.host and one.port <= other.last_port and other.port <= one.last_port:
            raise UserError(f"the ports of {one.name} and {other.name} overlap: each needs {4 + workers}")
    return servers
