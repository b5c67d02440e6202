"""Planting a fault by judging a sound run against a fleet that asks for something else."""

import json

from lowmere.lab.checker.run import verify_run


def broken_on(run, fleet):
    """What `verify` finds broken once the run's folder says that it was run on this fleet."""
    manifest = json.loads((run / "run.json").read_text())
    (run / "run.json").write_text(json.dumps(manifest | {"fleet_sha256": fleet.sha256()}))
    return verify_run(run, fleet, processes=1).broken
