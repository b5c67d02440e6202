"""What the command line does and loads before it asks the API anything."""

import subprocess
import sys
from importlib.metadata import version


def test_the_version_is_printed():
    command = [sys.executable, "-c", "from lowmere.cli.main import main; main()", "--version"]
    assert subprocess.check_output(command, text=True) == f"lowmere {version('lowmere')}\n"
