"""The playbooks in deploy/ansible, under real Ansible and pip. Farms are folders; systemd is a stand-in.

Releases are tiny wheels whose `lowmere` prints a status of the real program's type.
"""

import json
import os
import subprocess
import sys
import zipfile
from pathlib import Path

import msgspec
import pytest

from lowmere.farm.summary import FarmSummary

pytestmark = [pytest.mark.slow, pytest.mark.tools]

PLAYBOOKS = Path(__file__).parents[2] / "deploy/ansible"
SYSTEMCTL = """#!/bin/sh
cd "$(dirname "$0")"
if [ "$1" != show ] || [ -e crashes ]; then echo "$1" >> log; fi
[ "$1" != show ] || wc -l < log
"""


def program(problems, code):
    status = msgspec.json.encode(
        FarmSummary("dairy", "feeder", "running", False, problems, None, None, [], [])
    )
    return f"def main():\n    print({status.decode()!r})\n    raise SystemExit({code})\n"


class Fleet:
    """Each farm has the deployment guide's install, and a meter that was faulty already."""

    def __init__(self, folder, names):
        self.folder, self.names = folder, names
        first = f"#!{sys.executable}\n{program(['meter: silent'], 1)}main()\n"
        for name in names:
            (folder / name / "lowmere/bin").mkdir(parents=True)
            for path, text in ("lowmere/bin/lowmere", first), ("systemctl", SYSTEMCTL):
                (folder / name / path).write_text(text)
                (folder / name / path).chmod(0o755)
        (folder / "no-ssh").write_text("#!/bin/sh\nexit 255\n")
        (folder / "no-ssh").chmod(0o755)
        hosts = [f"{name} ansible_connection=local" for name in names]
        hosts.insert(1, f"away ansible_ssh_executable={folder}/no-ssh")
        (folder / "farms.ini").write_text("\n".join(["[farms]", *hosts]))

    def update(self, version, problems=("meter: stuck",), code=1):
        wheel, info = self.folder / f"lowmere-{version}-py3-none-any.whl", f"lowmere-{version}.dist-info"
        files = {
            "stand_in.py": program(list(problems), code),
            f"{info}/METADATA": f"Metadata-Version: 2.1\nName: lowmere\nVersion: {version}\n",
            f"{info}/WHEEL": "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n",
            f"{info}/entry_points.txt": "[console_scripts]\nlowmere = stand_in:main\n",
            f"{info}/RECORD": "",
        }
        with zipfile.ZipFile(wheel, "w") as archive:
            for name, text in files.items():
                archive.writestr(zipfile.ZipInfo(name), text)
        return self.play("update-farms.yml", wheel=str(wheel))

    def play(self, playbook, **settings):
        own = f"{self.folder}/{{{{ inventory_hostname }}}}"
        settings |= {"prefix": f"{own}/lowmere", "systemctl": f"{own}/systemctl", "ansible_become": False}
        settings["as_user"] = ""
        settings |= {"soak_s": 0, "tries": 1, "try_every_s": 0, "ansible_python_interpreter": sys.executable}
        command = ["ansible-playbook", "-i", "farms.ini", PLAYBOOKS / playbook, "-e", json.dumps(settings)]
        env = {"LC_ALL": "C.UTF-8", "ANSIBLE_PIPELINING": "1", "PIP_NO_INDEX": "1"}
        env |= dict.fromkeys(("ANSIBLE_HOME", "ANSIBLE_REMOTE_TMP"), str(self.folder / "ansible"))
        done = subprocess.run(
            command, cwd=self.folder, env=os.environ | env, input="", capture_output=True, text=True
        )
        self.said = done.stdout + done.stderr
        return done.returncode == 0

    def versions(self):
        return [(self.folder / name / "lowmere").resolve().name.split("-")[0] for name in self.names]

    def starts(self):
        return [(self.folder / name / "log").read_text().count("start") for name in self.names]


def test_farms_are_updated_once_past_one_that_is_away_and_can_be_rolled_back(tmp_path):
    fleet = Fleet(tmp_path, "ab")
    for _ in range(2):
        assert fleet.update("2.0"), fleet.said
        assert (
            fleet.versions() == ["2.0", "2.0"] and fleet.starts() == [1, 1] and "SKIPPED: away" in fleet.said
        )
    assert fleet.play("roll-back-farms.yml", version="2.0"), fleet.said
    assert fleet.versions() == ["first", "first"] and fleet.starts() == [2, 2]


@pytest.mark.parametrize("fault", ["link: refused", "does not run", "crashes"])
def test_an_unhealthy_release_is_rolled_back_and_reaches_no_later_wave(tmp_path, fault):
    fleet = Fleet(tmp_path, "ab")
    (tmp_path / "a" / fault).touch()
    assert not fleet.update("2.0", [fault] * (":" in fault), 3 if fault == "does not run" else 1)
    assert "back on its old one" in fleet.said, fleet.said
    assert fleet.versions() == ["first", "lowmere"] and not (tmp_path / "b/log").exists()
    assert (tmp_path / "a/log").read_text().count("start") == 2
