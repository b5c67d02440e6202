"""`scripts/install-etcd` on a machine whose package mirrors have no good etcd."""

import hashlib
import os
import platform
import re
import subprocess
import tarfile
from pathlib import Path

import pytest

from lowmere.store.etcd.process import advice_on
from tests.store.test_process import program_of_version

SCRIPT = Path(__file__).parents[2] / "scripts/install-etcd"


def install(tmp_path, is_intact, *options):
    release = re.search(r"^upstream=(\S+)", SCRIPT.read_text(), re.MULTILINE)[1]
    name = f"etcd-{release}-linux-{ {'x86_64': 'amd64', 'aarch64': 'arm64'}[platform.machine()] }"
    (folder := tmp_path / "releases" / release).mkdir(parents=True)
    (program := tmp_path / "etcd").write_text(f"#!/bin/sh\necho etcd Version: {release[1:]}\n")
    program.chmod(0o755)
    with tarfile.open(archive := folder / f"{name}.tar.gz", "w:gz") as tar:
        tar.add(program, f"{name}/etcd")
    digest = hashlib.sha256(archive.read_bytes() if is_intact else b"another").hexdigest()
    (folder / "SHA256SUMS").write_text(f"{digest}  {archive.name}\n")
    settings = {"ETC_APT": str(tmp_path), "ETCD_RELEASES": folder.parent.as_uri(), "PATH": "/usr/bin:/bin"}
    command = [SCRIPT, *options, tmp_path / "bin"]
    return subprocess.run(command, env=os.environ | settings, capture_output=True, text=True)


@pytest.mark.parametrize("is_intact", [True, False])
def test_the_etcd_projects_release_is_installed_only_if_its_checksum_holds(tmp_path, is_intact):
    done = install(tmp_path, is_intact)
    assert (done.returncode == 0, (tmp_path / "bin/etcd").exists()) == (is_intact, is_intact)


@pytest.mark.parametrize(
    ("options", "can_fetch", "is_upgraded", "warns"),
    [([], True, False, False), (["--upgrade"], True, True, False), (["--upgrade"], False, False, True)],
)
def test_an_older_etcd_is_kept_unless_an_upgrade_is_asked_for_and_can_be_had(
    tmp_path, options, can_fetch, is_upgraded, warns
):
    program = program_of_version(tmp_path / "bin", "3.5.30")
    done = install(tmp_path, can_fetch, *options)
    assert (done.returncode, not advice_on(program), "Warning" in done.stderr) == (0, is_upgraded, warns)
