import configparser
import shlex
import subprocess
from pathlib import Path

import pytest

from lowmere.lab.cluster.processes import LOWMERE

UNITS = Path(__file__).parents[2] / "deploy" / "systemd"
pytestmark = pytest.mark.parametrize("name", sorted(path.name for path in UNITS.glob("*.service")))


def installed(name: str, folder: Path) -> Path:
    """With the program where it is here, since systemd checks that it exists."""
    text = (UNITS / name).read_text().replace("/opt/lowmere/bin/lowmere", str(LOWMERE))
    (folder / name).write_text(text)
    return folder / name


def service(unit: Path) -> configparser.SectionProxy:
    parser = configparser.ConfigParser()
    parser.read(unit)
    return parser["Service"]


def analyze(*arguments: object) -> tuple[int, str]:
    done = subprocess.run(["systemd-analyze", *map(str, arguments)], capture_output=True, text=True)
    return done.returncode, done.stdout + done.stderr


@pytest.mark.tools
def test_systemd_has_no_complaint(tmp_path: Path, name: str) -> None:
    unit = installed(name, tmp_path)
    code, said = analyze("verify", unit)
    assert code == 0 and name not in said, said

    # A misspelt key is only a warning, so the exit code alone would prove little.
    unit.write_text(unit.read_text().replace("ProtectHome", "ProtectHone"))
    assert name in analyze("verify", unit)[1]


@pytest.mark.tools
def test_it_is_hardened_but_can_write_its_folder_and_numbas_cache(tmp_path: Path, name: str) -> None:
    unit = installed(name, tmp_path)
    code, said = analyze("security", "--offline=true", "--threshold=25", unit)  # of 100
    assert code == 0, said
    keys = service(unit)
    variables = dict(each.split("=") for each in keys["Environment"].split())
    assert variables.pop("NUMBA_CACHE_DIR") == f"/var/cache/{keys['CacheDirectory']}"
    folders = [Path(shlex.split(keys["ExecStart"])[-1]).parent]
    if name == "lowmere-replica.service":
        folders.append(Path(variables.pop("XDG_STATE_HOME"), "lowmere"))
    assert folders == [Path("/var/lib", each) for each in keys["StateDirectory"].split()] and not variables


def test_a_bad_config_ends_with_the_code_that_stops_restarts(tmp_path: Path, name: str) -> None:
    keys = service(installed(name, tmp_path))
    (config := tmp_path / "bad.toml").write_text("colour = 'red'")
    done = subprocess.run([*shlex.split(keys["ExecStart"])[:-1], config], capture_output=True, text=True)
    assert "`colour`" in done.stderr
    assert done.returncode == int(keys["RestartPreventExitStatus"])
