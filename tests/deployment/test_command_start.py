"""What the command line does and loads before it asks the API anything."""

import socket
import subprocess
import sys
from importlib.metadata import version

import pytest

from lowmere.provision.operator import write_operator


def test_the_version_is_printed():
    command = [sys.executable, "-c", "from lowmere.cli.main import main; main()", "--version"]
    assert subprocess.check_output(command, text=True) == f"lowmere {version('lowmere')}\n"


@pytest.mark.parametrize("command", ["status", "rounds north", "why north", "pause", "farms list"])
def test_an_operators_command_loads_no_large_library(tmp_path, command):
    with socket.socket() as unserved:  # It refuses the connection, so the command ends at once.
        unserved.bind(("127.0.0.1", 0))
        urls = [f"https://127.0.0.1:{unserved.getsockname()[1]}"]
        write_operator(tmp_path / "operator.toml", urls, "00", None, bytes(32))
        arguments = [sys.executable, "-Ximporttime", "-c", "from lowmere.cli.main import main; main()"]
        said = subprocess.run([*arguments, *command.split()], cwd=tmp_path, capture_output=True, text=True)
    assert "no replica could answer" in said.stderr
    loaded = {line.rpartition("|")[2].strip() for line in said.stderr.splitlines()}
    assert "typer" in loaded and not loaded & {"aiohttp", "numba", "pyarrow", "pandas", "matplotlib", "rich"}
    assert "numpy" not in loaded or command == "status"  # whose answer holds tariffs
