"""The deployment guide with its root steps: five machines with real systemd, and the service user.

The commands run as they are written, but for short rounds. The machines can reach no package registry, so
their image holds python3-venv, the locked wheels and etcd. Step 2 is run once, and all boot from its result.
"""

import contextlib
import csv
import json
import re
import shutil
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from packaging.requirements import Requirement

from examples import trial
from tests.deployment.containers import (
    HOME,
    Container,
    NoContainers,
    check_host,
    connect,
    install_debian,
    on_host,
)
from tests.deployment.coop import eventually
from tests.deployment.guide import GUIDE, ROOT, build, commands

pytestmark = pytest.mark.cluster

DRIVER = b'[driver]\nkind = "trace"\npath = "meter.csv"\n'


def script(heading: str, block: int = 0) -> str:
    return "\n".join(commands(heading, block))


def make_image(folder: Path) -> Path:
    """A machine on which steps 1 and 2 have been done."""
    image = folder / "image"
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        built = pool.submit(build, folder, stack)
        install_debian(image)
        built.result()
        python = on_host("chroot", image, "python3", "--version").split()[1]
        wheel = next((folder / "source/dist").glob("*.whl"))
        # pip would judge the lock's markers by its own Python, and not by the image's.
        pins = map(Requirement, (folder / "locked.txt").read_text().splitlines())
        theirs = [
            each for each in pins if not each.marker or each.marker.evaluate({"python_full_version": python})
        ]
        (folder / "for-image.txt").write_text("\n".join(f"{each.name}{each.specifier}" for each in theirs))
        on_host(
            *(folder / "source/build/bin/pip", "download", f"{wheel}[server,modbus,mqtt]"),
            *("--constraint", folder / "for-image.txt", "--dest", image / "srv/wheels"),
            *("--python-version", python, "--only-binary", ":all:"),
        )
        (image / "etc/pip.conf").write_text("[global]\nno-index = true\nfind-links = /srv/wheels\n")
        etcd = shutil.which("etcd", path=Path(sys.executable).parent) or shutil.which("etcd")
        shutil.copy(etcd, image / "usr/local/bin")
        shutil.copytree(wheel.parent, image / HOME.lstrip("/") / "dist")
        Container("image", image, stack, keeps_writes=True).must(script("2. Install"))
    return image


@pytest.fixture
def machines(tmp_path):
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path)
        try:
            check_host()
            image = make_image(tmp_path)
            booted = [Container(name, image, stack) for name in ("engineer", "brook", "a", "b", "c")]
        except NoContainers as reason:
            pytest.skip(str(reason))
        connect(booted)
        yield booted
        for machine in booted:  # Shown if the test has failed.
            print(machine.run("sudo journalctl --unit 'lowmere-*' --lines 40").stdout.decode())


def test_the_deployment_guide_with_its_root_steps(machines, tmp_path):
    engineer, farm, *servers = machines
    trial.write(tmp_path)
    the_service_user_has_no_home_and_cannot_write_the_install(farm)
    start_replicas(engineer, servers)
    engineer.write("tariff.csv", (tmp_path / "tariff.csv").read_bytes())
    engineer.must(script("5. Set prices"))
    engineer.must(script("5. Set prices", 2))
    (invitation,) = csv.DictReader(engineer.must("cat tokens.csv").decode().splitlines())
    start_farm(farm, invitation["token"], (tmp_path / "meter.csv").read_bytes())

    # One farm is too few to publish, so both forms of `status` may exit with 1, for "needs attention".
    hears_a_new_round(farm)
    status, rounds = commands("8. Watch it")
    assert engineer.run(status).stdout.startswith(b"Rounds are running.")
    engineer.must(rounds)
    assert servers[0].run(script("8. Watch it", 1)).stdout.startswith(b"Rounds are running.")
    assert (
        b"Permission denied" in servers[0].run("lowmere status /var/lib/lowmere-replica/replica.toml").stderr
    )

    engineer.must(script("9. Back up"))
    restore_after_every_disk_is_lost(engineer, servers)
    hears_a_new_round(farm)
    the_playbooks_update_and_roll_back_over_ssh(engineer, farm, tmp_path)
    systemd_restarts_a_killed_controller(farm)
    engineer.must(script("When you need them"))


def the_service_user_has_no_home_and_cannot_write_the_install(machine: Container) -> None:
    machine.must("test ! -e ~lowmere")
    assert machine.must("cd / && sudo -u lowmere find /opt/lowmere -writable") == b""


def start_replicas(engineer: Container, servers: list[Container]) -> None:
    for name, first_column in ("feeders.csv", "feeder_id"), ("sites.csv", "site_id"):
        table = re.search(rf"^    {first_column},.*\n(    .+\n)+", GUIDE, re.MULTILINE)[0]
        engineer.write(name, textwrap.dedent(table).encode())
    engineer.must(script("3. Make the co-op") + " --round-s 6")
    engineer.write(".profile", commands("5. Set prices")[0].encode())  # as if in one shell from there on
    for server in servers:
        server.must(
            "mkdir replica && tar -xpC replica", engineer.must(f"tar -cC coop/replicas/{server.name} .")
        )
        server.must(script("4. Start the replicas"))
    eventually(lambda: engineer.run("lowmere changes").returncode == 0)


def start_farm(farm: Container, token: str, history: bytes) -> None:
    farm.must(f"TOKEN={token}\n" + script("6. At each farm"))
    farm.write("driver.toml", DRIVER)
    farm.write("meter.csv", history)
    farm.must(script("6. At each farm", 2))


def last_round_heard(farm: Container) -> int:
    done = farm.run(script("6. At each farm", 3) + " --json")
    assert done.stdout, done.stderr.decode()
    return (json.loads(done.stdout)["live"] or {}).get("round") or 0


def hears_a_new_round(farm: Container) -> None:
    before = eventually(lambda: last_round_heard(farm), within_s=600)  # The first start compiles.
    eventually(lambda: last_round_heard(farm) > before)


def restore_after_every_disk_is_lost(engineer: Container, servers: list[Container]) -> None:
    prices = engineer.must("lowmere tariff show --json")
    for server in servers:
        server.must("sudo systemctl stop lowmere-replica && sudo rm -r /var/lib/lowmere-replica/data")
    for server in servers:
        server.must("sudo systemctl start lowmere-replica")
    eventually(lambda: b"No replica has a usable log" in servers[0].run(script("8. Watch it", 1)).stdout)
    servers[0].write("lowmere.backup", engineer.must("cat lowmere.backup"))
    servers[0].must(script("When you need them", 1), b"y\n")
    eventually(lambda: engineer.run("lowmere changes").returncode == 0)
    assert json.loads(engineer.must("lowmere tariff show --json"))[-1] == json.loads(prices)[-1]


def the_playbooks_update_and_roll_back_over_ssh(engineer: Container, farm: Container, folder: Path) -> None:
    """With the real wheel. Ansible is the host's, on the engineer's network."""
    on_host("ssh-keygen", "-qN", "", "-t", "ed25519", "-f", folder / "key")
    farm.must("mkdir -m 700 .ssh && cat > .ssh/authorized_keys", (folder / "key.pub").read_bytes())
    (folder / "known").write_bytes(b"brook.example " + farm.must("cat /etc/ssh/ssh_host_ed25519_key.pub"))
    (folder / "farms.ini").write_text("[farms]\nbrook ansible_host=brook.example ansible_user=admin\n")
    address = farm.must("getent hosts brook.example").split()[0].decode()
    ssh = f"-o HostName={address} -o HostKeyAlias=brook.example -o UserKnownHostsFile={folder}/known"

    def play(playbook: str, **settings: object) -> None:
        on_host(
            *("nsenter", "--target", engineer.pid, "--net", "env", "LC_ALL=C.UTF-8", "ANSIBLE_SSH_ARGS=-C"),
            *(f"ANSIBLE_HOME={folder}/ansible", "ansible-playbook", "-i", folder / "farms.ini"),
            *("--private-key", folder / "key", f"--ssh-common-args={ssh}"),
            *(
                ROOT / "deploy/ansible" / playbook,
                "-e",
                json.dumps(settings | {"try_every_s": 3, "tries": 200}),
            ),
        )

    wheel = next((folder / "source/dist").glob("*.whl"))
    version = wheel.name.split("-")[1]
    program = "cat /proc/$(systemctl show --value --property MainPID lowmere-farm)/cmdline"
    play("update-farms.yml", wheel=str(wheel), soak_s=0)
    assert farm.must(program).startswith(f"/opt/lowmere-releases/{version}-".encode())
    hears_a_new_round(farm)
    play("roll-back-farms.yml", version=version)
    assert farm.must("realpath /opt/lowmere") == b"/opt/lowmere-releases/first\n"
    assert farm.must(program).startswith(b"/opt/lowmere/bin/")
    hears_a_new_round(farm)


def systemd_restarts_a_killed_controller(farm: Container) -> None:
    restarts = "systemctl show --value --property NRestarts lowmere-farm"
    assert farm.must(restarts) == b"0\n"
    farm.must("sudo systemctl kill --kill-whom main --signal KILL lowmere-farm")
    eventually(lambda: farm.must(restarts) == b"1\n")
    hears_a_new_round(farm)
