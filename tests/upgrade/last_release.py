"""The last release's own programs, taken from this repository's history and run on today's libraries."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]
COMMIT, VERSION = "15875472", "0.7.0"
PROGRAM = """#!{python}
import os, sys
# Its children must find this release too.
os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, ["{source}", os.environ.get("PYTHONPATH")]))
sys.path.insert(0, "{source}")
if __name__ == "__main__":
    from lowmere.cli.main import main
    main()
"""


def install(folder: Path) -> Path:
    """Unpacks the release in `folder`, and returns its `lowmere` program."""
    parts = "src", "docs_site", "pyproject.toml"
    archive = subprocess.run(["git", "archive", COMMIT, *parts], cwd=ROOT, capture_output=True)
    if archive.returncode:
        give_up = pytest.fail if os.environ.get("CI") else pytest.skip
        give_up(f"this copy of the repository has no history back to {COMMIT}")
    subprocess.run(["tar", "-x"], input=archive.stdout, cwd=folder, check=True)
    source, program = folder / "src", folder / "lowmere"
    (metadata := source / f"lowmere-{VERSION}.dist-info").mkdir()
    (metadata / "METADATA").write_text(f"Metadata-Version: 2.1\nName: lowmere\nVersion: {VERSION}\n")
    program.write_text(PROGRAM.format(python=sys.executable, source=source))
    program.chmod(0o755)
    return program


def output_of(checkout: Path, code: str) -> str:
    """What Python code prints when it imports `lowmere` and `docs_site` from a checkout."""
    env = os.environ | {"PYTHONPATH": f"{checkout / 'src'}{os.pathsep}{checkout}"}
    return subprocess.check_output([sys.executable, "-c", code], cwd=checkout, env=env, text=True)
