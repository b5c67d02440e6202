"""`scripts/install-etcd` on a machine whose package mirrors have no good etcd."""

import hashlib
import os
import platform
import re
import subprocess
import tarfile
from pathlib import Path

import pytest

SCRIPT = Path(__file__).parents[2] / "scripts/install-etcd"


@pytest.mark.parametrize("is_intact", [True, False])
def test_the_etcd_projects_release_is_installed_only_if_its_checksum_holds(tmp_path, is_intact):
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
    done = subprocess.run([SCRIPT, tmp_path / "bin"], env=os.environ | settings, capture_output=True)
    assert (done.returncode == 0, (tmp_path / "bin/etcd").exists()) == (is_intact, is_intact)
