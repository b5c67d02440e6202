"""The farm's program, with a cache of compiled code that is damaged or can't grow."""

import os
import shutil
import subprocess
import sys

import pytest

from tests.deployment.guide import ROOT

# The real program, but for the size of what it compiles and runs.
STAND_INS = {
    "lowmere/tiny.py": "import numba\n@numba.njit(cache=True)\ndef double(number): return 2 * number\n",
    "sitecustomize.py": """
import sys, types
from lowmere.tiny import double

class FarmApp:
    def __init__(self, *_): pass
    async def run(self): print(double(21), "loaded" if double.stats.cache_hits else "compiled")

for name, contents in {
    "lowmere.core.protocol.farm.local": {"warm_up": lambda: print(double(1), file=open("warm-ups", "a"))},
    "lowmere.farm.app": {"FarmApp": FarmApp},
    "lowmere.farm.going_live": {"read_pass": lambda _: None},
    "lowmere.farm.config": {
        "driver_of": print,
        "read_farm_config": lambda _: types.SimpleNamespace(site=types.SimpleNamespace(site_id="farm")),
    },
}.items():
    sys.modules[name] = types.SimpleNamespace(**contents)
""",
}
FULL = "ulimit -f 0;"  # No file can grow, as on a full disk.
INSTALL = 'env -u NUMBA_CACHE_DIR "$0" -Bc "from lowmere.cli.main import main; main()" farm compile >&2 &&'
CRASHES = b"cos\n_exit\n(I70\ntR."  # a pickle that ends the process, as damaged machine code can


@pytest.fixture
def start(tmp_path):
    shutil.copytree(ROOT / "src/lowmere", tmp_path / "lowmere", ignore=shutil.ignore_patterns("__pycache__"))
    for name, text in STAND_INS.items():
        (tmp_path / name).write_text(text)
    environment = os.environ | {"NUMBA_CACHE_DIR": str(tmp_path / "cache")}
    environment["PYTHONPATH"] = os.pathsep.join([str(tmp_path), *sys.path[1:]])

    def run(before: str = "") -> str:
        command = ["sh", "-c", f'{before} exec "$0" -BPm lowmere.farm farm.toml', sys.executable]
        done = subprocess.run(command, env=environment, cwd=tmp_path, capture_output=True, text=True)
        assert done.returncode == 0, done.stderr
        return done.stdout.strip()

    return run


@pytest.mark.slow
@pytest.mark.parametrize(("files", "contents"), [("*.nbc", b""), ("*.nbi", b""), ("*.nbc", CRASHES)])
def test_a_damaged_cache_is_mended(start, tmp_path, files, contents):
    assert start() == "42 loaded"
    [path] = (tmp_path / "cache").rglob(files)
    path.write_bytes(contents)
    assert start() == "42 loaded"


def test_a_second_start_runs_no_warm_up(start, tmp_path):
    assert [start(), start()] == ["42 loaded"] * 2
    assert (tmp_path / "warm-ups").read_text() == "2\n"


def test_a_first_start_takes_the_code_that_was_compiled_at_install(start, tmp_path):
    assert start(INSTALL) == "42 loaded"
    assert (tmp_path / "warm-ups").read_text() == "2\n"


@pytest.mark.slow
def test_damaged_code_in_the_install_is_compiled_again(start, tmp_path):
    start(INSTALL)
    shutil.rmtree(tmp_path / "cache")
    [path] = (tmp_path / "lowmere").rglob("*.nbc")
    path.write_bytes(CRASHES)
    assert start() == "42 loaded"


def test_it_runs_with_a_cold_cache_on_a_full_disk(start):
    assert start(FULL) == "42 compiled"


def test_a_change_in_another_file_that_was_compiled_into_a_function_is_noticed(tmp_path):
    header = "import numba, lowmere.core.control\n__name__ = 'lowmere.core.control'\n"
    (tmp_path / "outer.py").write_text(
        f"{header}from inner import scaled\n@numba.njit(cache=True)\ndef step(kw): return scaled(kw)\n"
    )

    def run(factor: int) -> str:
        inner = f"{header}FACTOR = {factor}\n@numba.njit(cache=True)\ndef scaled(kw): return FACTOR * kw\n"
        (tmp_path / "inner.py").write_text(inner)
        script = "from outer import step; print(step(21), bool(step.stats.cache_hits))"
        return subprocess.check_output([sys.executable, "-Bc", script], cwd=tmp_path, text=True).strip()

    assert [run(2), run(3), run(3)] == ["42 False", "63 False", "63 True"]


def test_code_from_before_an_upgrade_is_not_run_if_its_replacement_was_listed_but_never_written(tmp_path):
    def run(factor: int) -> str:
        header = "import numba, lowmere.core.control\n__name__ = 'lowmere.core.control'\n"
        source, path = (
            f"{header}@numba.njit(cache=True)\ndef step(kw): return {factor} * kw\n",
            tmp_path / "a.py",
        )
        if not path.exists() or path.read_text() != source:
            path.write_text(source)
        script = "from a import step; print(step(21))"
        return subprocess.check_output([sys.executable, "-Bc", script], cwd=tmp_path, text=True).strip()

    assert run(2) == "42"
    [saved] = tmp_path.rglob("*.nbc")
    old_code = saved.read_bytes()
    assert run(3) == "63"
    saved.write_bytes(old_code)
    assert run(3) == "63"
