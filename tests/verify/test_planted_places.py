"""A planted bug whose line has gone, or whose names have, fails here at once, without a cluster."""

import subprocess
import sys
from pathlib import Path

import pytest

import lowmere
from tests.verify import test_operated, test_planted_bugs, test_planted_live_bugs
from tests.verify.test_planted_bugs import Bug, planted_text

MODULES = test_operated, test_planted_bugs, test_planted_live_bugs


def bugs_in(value: object) -> list[Bug]:
    if isinstance(value, Bug):
        return [value, *bugs_in(value.also)]
    parts = value.values() if isinstance(value, dict) else value if isinstance(value, tuple | list) else ()
    return [bug for part in parts for bug in bugs_in(part)]


@pytest.mark.parametrize("module", MODULES, ids=lambda module: module.__name__.rpartition(".")[2])
def test_every_planted_bug_has_its_place_in_the_source(module, tmp_path):
    bugs = bugs_in({name: value for name, value in vars(module).items() if name.isupper()})

    assert bugs
    for number, bug in enumerate(bugs):
        path = Path(lowmere.__file__).parent / bug.file
        (tmp_path / f"{number}_{path.name}").write_text(planted_text(bug, path))
    undefined_names = [
        sys.executable,
        "-m",
        "ruff",
        "check",
        "--isolated",
        "--no-cache",
        "--select=F821,F823",
    ]
    found = subprocess.run([*undefined_names, tmp_path], capture_output=True, text=True)
    assert not found.returncode, found.stdout + found.stderr
