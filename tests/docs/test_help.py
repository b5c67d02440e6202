"""What `--help` shows."""

import pytest
from typer.testing import CliRunner

from lowmere.cli.main import app


@pytest.mark.parametrize("command", ["", "farm", "farm check", "status", "fleet out"])
def test_a_flag_is_shown_with_no_type(command):
    shown = CliRunner().invoke(app, [*command.split(), "--help"]).output
    assert "Usage" in shown and "bool" not in shown.lower()
