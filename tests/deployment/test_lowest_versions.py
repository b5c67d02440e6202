"""The programs run on the lowest version of each library that pyproject.toml declares."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
TESTS = (
    "tests/cluster/test_programs.py::test_one_replica_and_eight_farms_publish_and_save_a_version",
    "tests/runtime/test_tables.py",
    "tests/farm/test_import.py",
)


@pytest.mark.cluster
def test_a_co_op_runs_on_the_lowest_declared_versions(tmp_path):
    ours, python = Path(sys.executable).parent, tmp_path / "venv/bin/python"
    environment = os.environ | {
        "PATH": f"{os.environ['PATH']}:{ours}",
        "NUMBA_CACHE_DIR": str(tmp_path / "cache"),
    }
    install = ours / "uv", "pip", "install", "--quiet", "--python", python
    for command in (
        (ours / "uv", "venv", "--quiet", "--python", sys.executable, tmp_path / "venv"),
        (*install, "--resolution", "lowest-direct", ".[modbus,mqtt,nem12,sim]"),
        (*install, "pytest", "pytest-asyncio", "pytest-timeout", "hypothesis"),
        (python.with_name("lowmere"), "farm", "import", "--help"),
        (python, "-m", "pytest", "-q", "-p", "no:cacheprovider", "--basetemp", tmp_path / "inner", *TESTS),
    ):
        done = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True)
        assert done.returncode == 0, f"{command}\n{done.stdout[-4000:]}\n{done.stderr[-4000:]}"
