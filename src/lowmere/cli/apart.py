"""`lowmere direct` and `lowmere part`: a simulation on separate machines."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from lowmere.cli.inputs import Insist, reviewed_fleet
from lowmere.cli.simulate import (
    FaultsFile,
    FleetFolder,
    OutOption,
    RoundsOption,
    RuleOption,
    SeedOption,
    print_page,
    print_result,
    telling_what_is_left,
)


class NodeRole(StrEnum):
    """What one `lowmere part` runs."""

    REPLICA = "replica"
    FARMS = "farms"


def direct(
    fleet: FleetFolder,
    out: OutOption,
    listen: Annotated[str, typer.Option(help="HOST:PORT for the parts.")],
    replica: Annotated[list[str], typer.Option(help="Each replica's host, and the first of its ports.")],
    farm_parts: Annotated[int, typer.Option(min=1, help="How many parts share the farms.")] = 1,
    farms_per_process: Annotated[int, typer.Option(min=1, help="Pack farms together.")] = 1,
    workers: Annotated[int, typer.Option(min=1, max=64, help="On each replica.")] = 1,
    faults: FaultsFile = None,
    rounds: RoundsOption = None,
    rule: RuleOption = "default",
    seed: SeedOption = 0,
    history: Annotated[bool, typer.Option(help="Record what `lowmere verify` needs.")] = True,
    upload_window: Annotated[float, typer.Option(min=0.01, help="Real seconds for uploads.")] = 2.0,
    check_window: Annotated[float, typer.Option(min=0.01, help="The most seconds to wait for a sum.")] = 60.0,
    grace: Annotated[float, typer.Option(min=0.01, help="The most seconds to wait for one farm.")] = 2.0,
    patience: Annotated[
        float, typer.Option(min=0.01, help="Seconds that a farm waits for an overdue message.")
    ] = 1.0,
    beat: Annotated[float, typer.Option(min=0.01, help="Seconds between a worker's heartbeats.")] = 0.25,
    # Above 0, it slows a run down; no gain was measured. Off by default, so that a run takes no longer than
    # its rounds need. Set it to watch a run, or to cause faults by hand. No journal entry covers it: see
    # docs/how-to/separate-machines.md.
    shortest_round: Annotated[float, typer.Option(min=0, help="Real seconds that an hour lasts.")] = 0.0,
    longest_round: Annotated[
        float, typer.Option(min=0.01, help="Real seconds after which a round is given up.")
    ] = 60.0,
    insist: Insist = False,
) -> None:
    """Pace a simulation whose replicas and farms are started with `lowmere part`, on any machines."""
    from lowmere.core.protocol.settings import Timings
    from lowmere.lab.cluster.runner import Pace
    from lowmere.lab.cluster.simulation import RemoteOptions, Simulation, SimulationOptions
    from lowmere.lab.fleet.faults import NO_FAULTS, read_faults
    from lowmere.provision.folders import Server
    from lowmere.runtime.logs import log_to_stderr

    if check_window < grace:
        raise typer.BadParameter("it must be at least --grace", param_hint="--check-window")
    servers = tuple(
        Server(f"replica-{number}", *_address(each, "--replica"), workers)
        for number, each in enumerate(replica)
    )
    timings = Timings(upload_window, check_window, grace, patience, beat)
    pace = Pace(shortest_round, longest_round)
    remote = RemoteOptions(*_address(listen, "--listen"), servers, farm_parts, timings, pace)
    farms = reviewed_fleet(fleet, insist)
    planned = read_faults(faults, farms, len(servers)) if faults else NO_FAULTS
    options = SimulationOptions(rounds, len(servers), rule, seed, upload_window, farms_per_process, history)
    log_to_stderr("runner")
    simulation = Simulation(farms, out, options, planned, remote)
    print_page(simulation.folder.path)
    with telling_what_is_left(simulation.folder):
        result = simulation.run()
    print_result(result, farms, planned, simulation.rounds, out)


def part(
    role: Annotated[NodeRole, typer.Argument(help="What to run on this machine.")],
    number: Annotated[int, typer.Argument(min=0, help="Which replica, or which share of the farms.")],
    director: Annotated[str, typer.Option(help="HOST:PORT of `lowmere direct`.")],
    data: Annotated[Path, typer.Option(help="The folder for configs and saved state.")],
    records: Annotated[Path, typer.Option(help="The folder for logs and history, best on another disk.")],
) -> None:
    """Run one replica, or a share of the farms, for `lowmere direct`. After a crash, run it again."""
    import asyncio

    from lowmere.lab.cluster.node import Node
    from lowmere.runtime.logs import log_to_stderr

    log_to_stderr(f"{role} {number}")
    _address(director, "--director")
    asyncio.run(Node(director, role.value, number, data, records).run())


def _address(text: str, option: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 2**16:
        raise typer.BadParameter(f"{text!r} must look like HOST:PORT", param_hint=option)
    return host, int(port)
