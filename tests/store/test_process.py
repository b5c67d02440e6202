import os
import sys
from pathlib import Path

import pytest

from lowmere.store.etcd.config import SetupError
from lowmere.store.etcd.process import advice_on, find_etcd


def program_of_version(folder: Path, version: str) -> str:
    folder.mkdir(exist_ok=True)
    (folder / "etcd").write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    (folder / "etcd").chmod(0o755)
    return str(folder / "etcd")


@pytest.mark.parametrize("version", ["3.4.23", "3.5.1", "3.5.16", "3.5.27", "3.6.0", "3.6.9"])
def test_a_bad_version_is_refused_by_name(tmp_path: Path, version: str) -> None:
    with pytest.raises(SetupError, match=f"is version {version}.*needs etcd 3.5.28"):
        find_etcd(program_of_version(tmp_path, version))


@pytest.mark.parametrize(("on_path", "chosen"), [("3.5.28", "path"), ("3.4.23", "venv")])
def test_the_path_comes_first_unless_its_etcd_is_bad(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, on_path: str, chosen: str
) -> None:
    program_of_version(tmp_path / "path", on_path)
    program_of_version(tmp_path / "venv", "3.5.30")
    monkeypatch.setenv("PATH", str(tmp_path / "path"), prepend=os.pathsep)
    monkeypatch.setattr(sys, "executable", str(tmp_path / "venv" / "python"))
    assert find_etcd() == str(tmp_path / chosen / "etcd")


def test_the_advised_release_comes_before_an_older_one_on_the_path(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    older = program_of_version(tmp_path / "path", "3.5.30")
    advised = program_of_version(tmp_path / "venv", "3.5.37")
    monkeypatch.setenv("PATH", str(tmp_path / "path"), prepend=os.pathsep)
    monkeypatch.setattr(sys, "executable", str(tmp_path / "venv" / "python"))
    assert (find_etcd(), advice_on(advised)) == (advised, "")
    assert "--upgrade" in advice_on(older)
