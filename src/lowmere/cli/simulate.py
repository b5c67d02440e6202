"""`lowmere simulate` and `lowmere study`."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TypeVar

import typer

from lowmere.cli.inputs import Insist, reviewed_fleet
from lowmere.cli.progress import shown_progress
from lowmere.errors import UserError
from lowmere.runtime.files import writing

if TYPE_CHECKING:
    from lowmere.lab.cluster.simulation import SimulationResult
    from lowmere.lab.fleet.faults import Faults
    from lowmere.lab.fleet.folder import Fleet
    from lowmere.lab.run.folder import RunFolder
    from lowmere.lab.run.summary import Summary
    from lowmere.lab.study.study import StudyOptions

T = TypeVar("T")
FleetFolder = Annotated[Path, typer.Argument(help="The fleet folder.")]
OutOption = Annotated[
    Path, typer.Option(help="The run folder to write. When it ends, an earlier run there moves to previous/.")
]
# With a file, a run shows whether the promises hold under those faults; no gain was measured. Off by default,
# since the faults must suit the fleet. Give one before trusting a result.
# journal/measurements/random-faults.md has what such runs found.
FaultsFile = Annotated[Path | None, typer.Option(help="A faults file.")]
RoundsOption = Annotated[int | None, typer.Option(min=1, help="Hours to run.", show_default="all")]
RuleOption = Annotated[str, typer.Option(help="The merge rule.")]
SeedOption = Annotated[
    int, typer.Option(min=0, max=2**63 - 1, help="The seed for the farms' own randomness.")
]


def _for_sizes(text: str, default: str | bool = False) -> Any:
    return typer.Option(help=text, show_default=default, rich_help_panel="With --sizes")


def simulate(
    fleet: FleetFolder,
    out: OutOption,
    faults: FaultsFile = None,
    rounds: RoundsOption = None,
    replicas: Annotated[int, typer.Option(help="1, 3 or 5.")] = 3,
    rule: RuleOption = "default",
    seed: SeedOption = 0,
    upload_window: Annotated[
        float | None, typer.Option(help="Real seconds for uploads.", show_default="1, or more on few cores")
    ] = None,
    farms_per_process: Annotated[
        int | None,
        typer.Option(min=1, help="Pack farms together.", show_default="one process a core"),
    ] = None,
    history: Annotated[bool, typer.Option(help="Record what `lowmere verify` needs.")] = True,
    insist: Insist = False,
) -> None:
    """Run real replicas and farms on this machine, with simulated time and batteries."""
    from lowmere.lab.cluster.simulation import Simulation, SimulationOptions
    from lowmere.lab.fleet.faults import NO_FAULTS, read_faults

    farms = reviewed_fleet(fleet, insist)
    planned = read_faults(faults, farms, replicas) if faults else NO_FAULTS
    options = SimulationOptions(rounds, replicas, rule, seed, upload_window, farms_per_process, history)
    simulation = Simulation(farms, out, options, planned)
    typer.echo(
        f"Starting {_count(replicas, 'replica')} and {_count(len(farms.site_ids), 'farm')} on "
        f"{_count(len(farms.feeders), 'feeder')}, for {_count(simulation.rounds, 'round')}."
    )
    folder = simulation.folder
    result = _run_with_progress(simulation.run, simulation.rounds, folder, lambda: print_page(folder.path))
    print_result(result, farms, planned, simulation.rounds, out)


def study(
    fleet: FleetFolder,
    out: OutOption,
    faults: FaultsFile = None,
    rounds: RoundsOption = None,
    rule: RuleOption = "default",
    seed: SeedOption = 0,
    check: Annotated[
        bool, typer.Option(help="Apply the cap check. Without it, what the rule proposes is published.")
    ] = True,
    processes: Annotated[
        int | None, typer.Option(min=1, show_default="by cores", help="How many processes run the farms.")
    ] = None,
    sizes: Annotated[
        str | None,
        typer.Option(help="Compare these batteries, in kWh with commas, into sizes.csv and sizes.png."),
    ] = None,
    battery_price: Annotated[float | None, _for_sizes("What a kWh of battery costs, installed.")] = None,
    fixed_cost: Annotated[float | None, _for_sizes("What each battery costs besides.", "0")] = None,
    years: Annotated[float | None, _for_sizes("A battery's life.", "12")] = None,
    interest: Annotated[float | None, _for_sizes("The interest a year.", "0.06")] = None,
    weeks_of_year: Annotated[int | None, _for_sizes("How many weeks stand for the year.", "12")] = None,
    insist: Insist = False,
) -> None:
    """Run the same farm and merge code with no sockets or store, for long experiments."""
    from lowmere.lab.fleet.faults import NO_FAULTS, read_faults
    from lowmere.lab.study.study import Study, StudyOptions

    terms = {"price_per_kwh": battery_price, "fixed_cost": fixed_cost, "years": years, "interest": interest}
    given = {name: figure for name, figure in terms.items() if figure is not None}
    if sizes is None and (given or weeks_of_year is not None):
        raise UserError("a battery's price, life, interest and weeks go with --sizes, such as --sizes 25,50")
    farms, options = reviewed_fleet(fleet, insist), StudyOptions(rounds, rule, seed, check, processes)
    planned = read_faults(faults, farms, None) if faults else NO_FAULTS
    if sizes is not None:
        _compare_sizes(farms, out, options, planned, sizes, given, weeks_of_year)
        return
    experiment = Study(farms, out, options, planned)
    summary = _run_with_progress(experiment.run, experiment.rounds, experiment.folder)
    skipped = [("Not applied", f"{each}, which needs `simulate`") for each in experiment.skipped_faults]
    _print([*_figures(summary, farms), *skipped, ("Run folder", str(out))])


def _compare_sizes(
    fleet: "Fleet",
    out: Path,
    options: "StudyOptions",
    faults: "Faults",
    sizes: str,
    terms: dict[str, float],
    weeks: int | None,
) -> None:
    from lowmere.lab.report.sizes import WEEKS, Purchase, compare_sizes
    from lowmere.lab.report.sizes_output import table, write_sizes

    try:
        sizes_kwh = [float(each) for each in sizes.split(",")]
    except ValueError:
        raise UserError(f"--sizes is {sizes!r}; expected kWh with commas between, such as 25,50") from None
    if "price_per_kwh" not in terms:
        raise UserError("--sizes needs --battery-price, which is what a kWh of battery costs, installed")
    if options.rounds:
        raise UserError("--sizes studies whole weeks, so give --weeks-of-year in place of --rounds")
    purchase, weeks = Purchase(**terms), WEEKS if weeks is None else weeks
    with writing(out):
        out.mkdir(parents=True, exist_ok=True)
    with shown_progress("Study") as show:
        sizing = compare_sizes(fleet, sizes_kwh, purchase, weeks, options, faults, show)
    typer.echo(table(sizing, purchase, fleet.currency))
    with writing(out):
        write_sizes(sizing, fleet.currency, out)
    typer.echo(f"The table and the plot are in {out}.")


def print_page(out: Path) -> None:
    """The token follows a `#`, so a browser keeps it to itself until the page logs in with it."""
    from lowmere.lab.run.folder import OPERATOR
    from lowmere.provision.operator import read_operator_config

    config = read_operator_config(out / OPERATOR)
    first, *others = config.replicas
    _print(
        [
            ("Page", f"{first}/#token={config.token}"),
            *(("", f"or {url}") for url in others),
            ("Commands", f"lowmere status --config {out / OPERATOR}"),
        ]
    )


def print_result(
    result: "SimulationResult", fleet: "Fleet", faults: "Faults", rounds: int, out: Path
) -> None:
    """Prints a simulation's figures, the faults that it met, and where its folder is."""
    _print([*_figures(result.summary, fleet), *_faults(result, faults, rounds), ("Run folder", str(out))])


def _print(lines: list[tuple[str, str]]) -> None:
    for label, text in lines:
        typer.echo(f"{label:<12}{text}")


def _run_with_progress(
    run: Callable[[Callable[[int], None]], T],
    total: int,
    folder: "RunFolder",
    on_start: Callable[[], None] = lambda: None,
) -> T:
    with shown_progress("Round") as show:

        def on_round(round: int) -> None:
            if not round:
                on_start()
            show(round, total)

        with telling_what_is_left(folder):
            return run(on_round)


@contextlib.contextmanager
def telling_what_is_left(folder: "RunFolder") -> Iterator[None]:
    """Says what the folder holds after Ctrl-C or a failure, and what became of an earlier run."""
    try:
        yield
    except KeyboardInterrupt:
        typer.echo(f"Stopped. {folder.describe()}", err=True)
        raise typer.Exit(130) from None
    except Exception:
        typer.echo(f"Failed. {folder.describe()}", err=True)
        raise
    finally:
        folder.release()
    if folder.replaces_a_run:
        typer.echo(folder.describe(), err=True)


def _figures(summary: "Summary", fleet: "Fleet") -> list[tuple[str, str]]:
    export = f"; export reached {summary.peak_export_over_cap:.1%} of it" * (summary.peak_export_over_cap > 0)
    if summary.other_peaks:
        name, peak = max(summary.other_peaks.items(), key=lambda each: each[1])
        export += f"; {name} reached {peak:.1%} of its own cap"
    if summary.may_be_over:
        export += f"; {summary.may_be_over} quarter-hour(s) may be over the export cap, by gaps in the traces"
    lines = [
        ("Rounds", f"{summary.published} published, {summary.refused} refused, {summary.missed} missed"),
        ("Feeder", f"peak {summary.peak_over_cap:.1%} of the cap, breaches: {summary.breaches}{export}"),
        (
            "Saving",
            f"{fleet.money(summary.saving)} against idle batteries; {summary.fallback_share:.1%} in fallback",
        ),
    ]
    if summary.turnaround_p50_s is not None:
        lines += [
            ("Turnaround", f"p50 {summary.turnaround_p50_s:.2f} s, p99 {summary.turnaround_p99_s:.2f} s")
        ]
    return lines


def _faults(result: "SimulationResult", faults: "Faults", rounds: int) -> list[tuple[str, str]]:
    from msgspec.structs import asdict

    events = [
        (each.round, f"{each.do} replica {', '.join(map(str, each.replicas))} ({each.point or 'no phase'})")
        for each in result.injected
    ]
    events += [
        (each.round, f"{each.do} {_count(len(each.sites), 'farm')} for {_count(each.rounds, 'round')}")
        for each in faults.site_events
        if each.round <= rounds
    ]
    texts = [f"round {round}: {text}".replace("_", " ") for round, text in sorted(events)]
    if len(texts) > 12:
        texts[10:] = [f"and {len(texts) - 10} more"]
    if chances := [f"{chance:.0%} {name}" for name, chance in asdict(faults.chances).items() if chance]:
        texts.insert(0, f"each round: {', '.join(chances)}".replace("_", " "))
    lines = [("" if index else "Faults", text) for index, text in enumerate(texts)]
    return lines + [("Gave up", note) for note in result.notes[:10]]


def _count(number: int, thing: str) -> str:
    return f"{number:,} {thing}{'' if number == 1 else 's'}"
