"""Debian machines with real systemd, in systemd-nspawn containers that can reach only each other."""

import contextlib
import os
import platform
import shutil
import subprocess
from pathlib import Path

from tests.deployment.coop import eventually

PATH = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
PROGRAMS = ("apt-get", "debootstrap", "systemd-nspawn", "ip", "nsenter", "setpriv", "unshare")
PROGRAMS += ("ansible-playbook", "ssh")
PACKAGES = "systemd,systemd-sysv,dbus,sudo,python3-venv,openssh-server"
HOME = "/home/admin"


class NoContainers(Exception):
    """This machine can't run them. The message says why."""


def on_host(*command: object) -> str:
    """The output of a command that must succeed."""
    environment = os.environ | {"PATH": PATH}
    done = subprocess.run(list(map(str, command)), env=environment, input="", capture_output=True, text=True)
    assert done.returncode == 0, f"{command}\n{done.stdout[-2000:]}\n{done.stderr}"
    return done.stdout


def check_host() -> None:
    if os.geteuid():
        raise NoContainers("containers need root")
    if missing := [name for name in PROGRAMS if not shutil.which(name, path=PATH)]:
        raise NoContainers(f"containers need {', '.join(missing)}; run scripts/install-test-tools")
    if (system := platform.freedesktop_os_release()["ID"]) != "debian":
        raise NoContainers(f"the container is made from this machine's own mirror, which is {system}'s")
    probe = subprocess.run(["unshare", "-mnpf", "true"], capture_output=True, text=True)
    if probe.returncode:
        raise NoContainers(f"this machine allows no new namespaces: {probe.stderr.strip()}")


def install_debian(image: Path) -> None:
    """This machine's release, from its own mirror. Its user `admin` has sudo and a private home."""
    release = platform.freedesktop_os_release()["VERSION_CODENAME"]
    query = "--no-release-info", "--format", "$(REPO_URI)", f"Release: {release}", "Component: main"
    if not (mirrors := on_host("apt-get", "indextargets", *query).split()):
        raise NoContainers(f"apt's configuration names no mirror for {release}")
    debootstrap = "unshare", "--mount", "debootstrap"  # so that a killed run leaves nothing mounted
    on_host(*debootstrap, "--variant=minbase", f"--include={PACKAGES}", release, image, mirrors[0])
    on_host("chroot", image, "useradd", "--create-home", "--key", "HOME_MODE=0700", "admin")
    (image / "etc/sudoers.d/admin").write_text("Defaults !fqdn\nadmin ALL=(ALL:ALL) NOPASSWD: ALL\n")


class Container:
    """Booted from `image`. Its writes go to memory and end with it, unless `keeps_writes`."""

    def __init__(self, name: str, image: Path, stack: contextlib.ExitStack, keeps_writes: bool = False):
        self.name, log = name, image.with_name(f"{name}.log")
        # nspawn takes over the control group that it starts in, so each needs its own.
        joins = "".join(f"echo $$ > {group}/cgroup.procs; " for group in _new_control_groups(name, stack))
        command = ["sh", "-ec", f'{joins} exec "$@"', "sh", "setpriv", "--pdeathsig=TERM", "systemd-nspawn"]
        command += [f"--directory={image}", f"--machine=lowmere-{os.getpid()}-{name}", "--boot"]
        command += ["--register=no", "--keep-unit", "--private-network", "--link-journal=no"]
        command += ["--console=read-only", *([] if keeps_writes else ["--volatile=overlay"])]
        with log.open("w") as output:
            self._nspawn = subprocess.Popen(
                command, env={"PATH": PATH}, stdin=subprocess.DEVNULL, stdout=output, stderr=output
            )
        stack.callback(self._power_off)
        eventually(lambda: self._nspawn.poll() is not None or self._has_booted())
        if self._nspawn.poll() is not None:
            raise NoContainers(f"systemd-nspawn could not boot a container: {log.read_text()[-500:]}")

    @property
    def pid(self) -> str:
        """Of its systemd, as the host sees it."""
        return Path(f"/proc/{self._nspawn.pid}/task/{self._nspawn.pid}/children").read_text().strip()

    def run(self, script: str, stdin: bytes = b"") -> subprocess.CompletedProcess[bytes]:
        """As `admin`, from a login with none of the host's environment."""
        enter = ["nsenter", "--target", self.pid, "--all", "env", "--chdir", HOME]
        become = ["setpriv", "--reuid=admin", "--regid=admin", "--init-groups", "--reset-env"]
        command = [*enter, *become, "bash", "-leo", "pipefail", "-c", script]
        return subprocess.run(command, env={"PATH": PATH}, input=stdin, capture_output=True)

    def must(self, script: str, stdin: bytes = b"") -> bytes:
        """The output of a script that must succeed."""
        done = self.run(script, stdin)
        assert done.returncode == 0, f"on {self.name}:\n{script}\n{(done.stdout + done.stderr).decode()}"
        return done.stdout

    def write(self, name: str, contents: bytes) -> None:
        self.must(f"cat > {name}", contents)

    def ip(self, command: str) -> None:
        on_host("nsenter", "--target", self.pid, "--net", "ip", *command.split())

    def _has_booted(self) -> bool:
        return self.run("systemctl is-system-running").stdout.strip() in (b"running", b"degraded")

    def _power_off(self) -> None:
        self._nspawn.terminate()
        try:
            self._nspawn.wait(60)
        except subprocess.TimeoutExpired:
            self._nspawn.terminate()  # The second one kills the container.
            self._nspawn.wait()


def connect(containers: list[Container]) -> None:
    """Puts them on one bridge, which is inside the first. Each is known to all as NAME.example."""
    hub, hosts = containers[0], ""
    hub.ip("link add hub up type bridge")
    for number, container in enumerate(containers, 1):
        hub.ip(f"link add port{number} up master hub type veth peer name eth0 netns {container.pid}")
        container.ip(f"address add 192.0.2.{number}/24 dev eth0")
        container.ip("link set eth0 up")
        hosts += f"192.0.2.{number} {container.name}.example\n"
    for container in containers:
        container.must("sudo tee -a /etc/hosts", hosts.encode())


def _new_control_groups(name: str, stack: contextlib.ExitStack) -> list[Path]:
    """One below our own in each hierarchy that systemd uses, of version 1 or 2."""
    root = Path("/sys/fs/cgroup")
    unified = root if (root / "cgroup.controllers").exists() else root / "unified"
    hierarchies, groups = {"": unified, "name=systemd": root / "systemd"}, []
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controller, own = line.split(":", 2)
        if controller in hierarchies and hierarchies[controller].exists():
            groups.append(hierarchies[controller] / own.lstrip("/") / f"lowmere-{os.getpid()}-{name}")
            try:
                groups[-1].mkdir()
            except OSError as error:
                raise NoContainers(f"this machine allows no new control group: {error}") from None
            stack.callback(_remove_control_group, groups[-1])
    return groups


def _remove_control_group(group: Path) -> None:
    for folder, _, _ in os.walk(group, topdown=False):
        Path(folder).rmdir()
