"""The signals, setpoints and proof rows of whole co-ops on fixed seeds, and their comparison.

A trace has one line for each signal, change of setpoint and row of the proof, in plain words and numbers,
so that it outlasts changes to the code's own types.
"""

import csv
import lzma
from collections.abc import Iterator
from itertools import zip_longest
from pathlib import Path

from lowmere.core.grid.time import time_at
from lowmere.core.protocol.signal_messages import Signal
from tests.schedules.history import OwnerSaid, Sampled
from tests.schedules.whole import plant
from tests.schedules.whole.harsh import drawn_harsh
from tests.schedules.whole.operating import FEEDER
from tests.schedules.whole.scenario import drawn
from tests.schedules.whole.truth import check_the_proof
from tests.schedules.whole.world import World

SCENARIOS = {
    scenario.kind.replace(" ", "-"): scenario
    for draw, kinds in ((drawn, plant.KINDS), (drawn_harsh, plant.HARSH_KINDS))
    for scenario in (draw(seed, False) for seed in range(len(kinds)))
}
STREAMS = "signal", "setpoint", "proof"
SIGNAL_FIELDS = "cut", "increment", "discharge", "response_s", "pause_s", "releases_awards", "export"
PROOF_COLUMNS = "start", "constraint", "cap_kw", "least_kw", "most_kw", "over_cap"


def played(name: str) -> list[str]:
    """The trace of one scenario, with today's code."""
    rows = []

    async def read_the_proof(world):
        await check_the_proof(world)
        proof = await world.operator.call("GET", f"{FEEDER}/proof?month={time_at(plant.FIRST):%Y-%m}")
        table = csv.DictReader(proof["table"].splitlines())
        rows.extend(row for row in table if row["start"] >= f"{time_at(plant.FIRST):%Y-%m-%dT%H:%M}")

    world = World(SCENARIOS[name]).run(read_the_proof)
    assert not world.breach, world.breach
    proof = ("proof " + " ".join(f"{column}={row[column]}" for column in PROOF_COLUMNS) for row in rows)
    return [*_decisions(world.history), *proof]


def _decisions(history) -> Iterator[str]:
    signals, setpoints = set(), {}
    for now_s, event in history:
        match event:
            case OwnerSaid(message=Signal() as signal):
                figures = " ".join(f"{name}={getattr(signal, name)}" for name in SIGNAL_FIELDS)
                if (key := (signal.fence, signal.issued, figures)) not in signals:
                    signals.add(key)
                    yield f"signal at {now_s:.1f} s to {event.site_id}: {figures}"
            case Sampled(site_id=site_id, battery_kw=battery_kw):
                if setpoints.get(site_id) != (setpoint := f"{round(battery_kw, 2) + 0.0:.2f}"):
                    setpoints[site_id] = setpoint
                    yield f"setpoint at {now_s:.1f} s of {site_id}: {setpoint} kW"


def differences(recorded: list[str], now: list[str]) -> list[str]:
    """For each kind of line, the first that differs. Later ones may only follow from it."""
    found = []
    for stream in STREAMS:
        pairs = zip_longest(*([line for line in each if line.startswith(stream)] for each in (recorded, now)))
        if pair := next((pair for pair in pairs if pair[0] != pair[1]), None):
            found.append(f"  was: {pair[0] or 'nothing'}\n  now: {pair[1] or 'nothing'}")
    return found


def read(folder: Path, name: str) -> list[str]:
    return lzma.decompress((folder / f"{name}.txt.xz").read_bytes()).decode().splitlines()


def write(folder: Path, name: str, trace: list[str]) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    (folder / f"{name}.txt.xz").write_bytes(lzma.compress("\n".join([*trace, ""]).encode()))
