"""The wheel holds all that an installation outside the checkout needs."""

import re
import tomllib
from pathlib import Path
from zipfile import ZipFile

from hatchling.builders.wheel import WheelBuilder

ROOT = Path(__file__).parents[2]


def files_in(folder: Path) -> set[str]:
    paths = (path for path in folder.rglob("*") if path.is_file() and "__pycache__" not in path.parts)
    return {str(path.relative_to(folder.parent)) for path in paths}


def test_the_wheel_has_the_package_the_examples_the_units_and_etcds_installer(tmp_path):
    (path,) = WheelBuilder(str(ROOT)).build(directory=str(tmp_path), versions=["standard"])
    with ZipFile(path) as wheel:
        modes = {each.filename.split(".data/")[-1]: each.external_attr >> 16 for each in wheel.infolist()}
    shared = {
        f"data/share/lowmere/{name}" for each in ("deploy", "examples") for name in files_in(ROOT / each)
    }
    assert files_in(ROOT / "src/lowmere") | shared <= modes.keys()
    assert modes["scripts/lowmere-install-etcd"] & 0o111 == 0o111


def test_the_manual_names_every_extra():
    extras = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["optional-dependencies"]
    assert extras.keys() - {"dev"} <= set(
        re.findall(r"`([\w-]+)`", (ROOT / "docs/installing.md").read_text())
    )
