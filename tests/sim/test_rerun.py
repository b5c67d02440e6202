"""A second run in the same folder never loses the first, or leaves its report beside new data."""

import contextlib
import itertools
import json
from pathlib import Path

import pytest
from typer.testing import CliRunner

from lowmere.cli.main import app
from lowmere.errors import UserError
from lowmere.lab.fleet.folder import write_fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.run.folder import RunFolder
from lowmere.lab.study.study import Study

FLEET = generate(8, 1, 8, 3)


def files(folder: Path) -> dict[str, bytes]:
    return {path.name: path.read_bytes() for path in folder.iterdir() if path.is_file()}


def study(folder: Path, rounds: int):
    arguments = ["study", str(folder / "fleet"), "--out", str(folder / "run"), "--rounds", str(rounds)]
    return CliRunner().invoke(app, arguments)


@pytest.fixture
def first(tmp_path):
    write_fleet(FLEET, tmp_path / "fleet")
    assert study(tmp_path, 1).exit_code == 0
    (tmp_path / "run/report.html").write_text("of the first run")
    return files(tmp_path / "run")


def test_a_rerun_sets_the_last_run_aside_with_its_report(tmp_path, first):
    assert f"the earlier one in {tmp_path}/run/previous" in study(tmp_path, 2).stderr
    assert files(tmp_path / "run/previous") == first
    second = files(tmp_path / "run")
    assert json.loads(second["run.json"])["rounds"] == 2 and "report.html" not in second
    study(tmp_path, 1)
    assert files(tmp_path / "run/previous") == second and not (tmp_path / "run/next").exists()


@pytest.mark.parametrize("error", [KeyboardInterrupt, ZeroDivisionError])
def test_ctrl_c_or_a_crash_leaves_the_last_run_as_it_was(tmp_path, first, monkeypatch, error):
    def fail(*arguments):
        raise error

    with monkeypatch.context() as patch:
        patch.setattr(Study, "_play", fail)
        done = study(tmp_path, 2)
    assert done.exit_code and f"no results. The earlier run in {tmp_path}/run is as it was" in done.stderr
    assert files(tmp_path / "run") == first
    assert study(tmp_path, 2).exit_code == 0 and files(tmp_path / "run/previous") == first


def test_a_crash_at_any_move_of_the_swap_loses_neither_run(tmp_path, monkeypatch):
    replace = Path.replace
    for fatal in itertools.count():
        out, moves = tmp_path / str(fatal), itertools.count()
        for name in "oldest", "old":
            RunFolder(out, FLEET, 1, {"name": name}).finish({})
        (out / "report.html").write_text("of the old run")
        old, new = files(out), RunFolder(out, FLEET, 2, {"name": "new"})

        def failing(source, target, moves=moves, fatal=fatal):
            if source.suffix != ".new" and next(moves) == fatal:  # Writing the manifest is no move.
                raise KeyboardInterrupt
            return replace(source, target)

        with monkeypatch.context() as patch, contextlib.suppress(KeyboardInterrupt):
            patch.setattr(Path, "replace", failing)
            new.finish({})
        RunFolder(out, FLEET, 1, {})
        assert files(out / "previous") == old
        assert files(out).keys() == old.keys() - {"report.html"} and b'"new"' in files(out)["run.json"]
        if next(moves) <= fatal:
            break
    assert fatal > 5


@pytest.mark.parametrize("manifest", ['{"experiment": 1}', '{"finished": true}', "[1]"])
def test_another_programs_run_json_does_not_make_its_folder_ours(tmp_path, manifest):
    (tmp_path / "run.json").write_text(manifest)
    (tmp_path / "operator.toml").write_text("precious")
    before = files(tmp_path)
    with pytest.raises(UserError, match="not a run folder"):
        RunFolder(tmp_path, FLEET, 1, {})
    assert files(tmp_path) == before


def test_a_folder_of_the_users_that_is_called_previous_is_not_written_over(tmp_path):
    RunFolder(tmp_path, FLEET, 1, {}).finish({})
    (tmp_path / "previous").mkdir()
    (tmp_path / "previous/rounds.parquet").write_text("precious")
    with pytest.raises(UserError, match="previous is not empty"):
        RunFolder(tmp_path, FLEET, 1, {})


def test_two_runs_do_not_share_a_folder(tmp_path):
    running = RunFolder(tmp_path, FLEET, 1, {})
    with pytest.raises(UserError, match="another run is being written"):
        RunFolder(tmp_path, FLEET, 1, {})
    running.finish({})
    assert RunFolder(tmp_path, FLEET, 1, {}).replaces_a_run
