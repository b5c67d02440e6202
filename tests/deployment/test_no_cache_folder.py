"""Lowmere for a user who can write none of numba's cache folders, as the guide's service user can't."""

import os
import shutil
import subprocess
import sys

import pytest

from tests.deployment.guide import ROOT

IMPORT_EVERYTHING = """
import importlib, pkgutil, lowmere
for module in pkgutil.walk_packages(lowmere.__path__, "lowmere."):
    importlib.import_module(module.name)
from lowmere.core.grid.added_later import double
print(double(21), len(double.signatures))
"""


@pytest.fixture
def python(tmp_path):
    """Runs Python on a copy of the package. A file is in each cache folder's place, to stop root too."""
    package = tmp_path / "install/lowmere"
    shutil.copytree(ROOT / "src/lowmere", package, ignore=shutil.ignore_patterns("__pycache__"))
    (package / "core/grid/added_later.py").write_text(
        "import numba\n@numba.njit(cache=True)\ndef double(number): return 2 * number\n"
    )
    for module in list(package.rglob("__init__.py")):
        module.with_name("__pycache__").touch()
    (tmp_path / "no-home").touch()
    (tmp_path / "tmp").mkdir()
    places = {"PYTHONPATH": package.parent, "HOME": tmp_path / "no-home", "TMPDIR": tmp_path / "tmp"}

    def run(*arguments: str, **variables: object) -> subprocess.CompletedProcess:
        environment = {"PATH": os.defpath} | places | variables
        return subprocess.run(
            [sys.executable, *arguments], env=environment, cwd=tmp_path, capture_output=True, text=True
        )

    return run


@pytest.mark.parametrize("variables", [{}, {"NUMBA_CACHE_DIR": "no-home/cache"}])
def test_every_module_loads_and_functions_compile_with_nothing_written(python, tmp_path, variables):
    before = set(tmp_path.rglob("*"))
    done = python("-c", IMPORT_EVERYTHING, **variables)
    assert done.stdout == "42 1\n", done.stderr
    assert set(tmp_path.rglob("*")) == before


@pytest.mark.parametrize("variable", ["HOME", "NUMBA_CACHE_DIR", "XDG_CACHE_HOME"])
def test_a_folder_that_can_be_written_is_used_and_numba_is_not_loaded_early(python, tmp_path, variable):
    script = "import sys, lowmere; assert 'numba' not in sys.modules\n"
    script += "from lowmere.core.grid.added_later import double; double(21)"
    done = python("-c", script, **{variable: tmp_path / "own"})
    assert done.returncode == 0, done.stderr
    assert list((tmp_path / "own").rglob("added_later.double*.nbi"))


@pytest.mark.parametrize("command", ["farm status farm.toml", "farm join token --out farm", "status r.toml"])
def test_commands_get_as_far_as_their_input(python, command):
    done = python("-c", "from lowmere.cli.main import main; main()", *command.split())
    assert (done.returncode, done.stderr[:9]) == (2, "lowmere: "), done.stderr
