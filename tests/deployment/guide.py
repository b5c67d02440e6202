"""Runs the deployment guide's own commands, with a folder standing in for each machine."""

import contextlib
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[2]
GUIDE = (ROOT / "docs/deployment.md").read_text()
NEEDS_ROOT = ("apt-get", "useradd", "chown", "systemctl", "/etc/systemd", "/usr/local/bin")


def code(heading: str, language: str, block: int = 0) -> str:
    section = GUIDE.split(f"## {heading}")[1].split("\n## ")[0]
    return re.findall(rf"```{language}\n(.*?\n)```", section, re.DOTALL)[block]


def commands(heading: str, block: int = 0) -> list[str]:
    return code(heading, "sh", block).splitlines()


class Machine:
    """Machines of one kind share an installation, and only the first of them has to make it."""

    def __init__(self, home: Path, installation: Path, stack: contextlib.ExitStack) -> None:
        self.home, self.installation, self._stack = home, installation, stack
        (home / "var").mkdir(parents=True)
        (home / "dist").symlink_to(home.parent / "source/dist")
        # A good etcd on the PATH spares the download. Nothing else of the development set-up is there.
        (home / "bin").mkdir()
        (home / "bin/python3").symlink_to(Path(sys.executable).resolve())
        (home / "bin/etcd").symlink_to(
            shutil.which("etcd", path=Path(sys.executable).parent) or shutil.which("etcd")
        )
        inherited = {key: value for key, value in os.environ.items() if not key.startswith("PYTHON")}
        self.environment = inherited | {
            "PATH": f"{installation}/bin:{home}/bin:/usr/bin:/bin",
            "PIP_CONSTRAINT": str(home.parent / "locked.txt"),
            "PIP_NO_COMPILE": "0",  # Oddly, this is what switches compiling off.
        }
        self.words = {"/opt/lowmere": str(installation), "/var/lib": f"{home}/var", " -o lowmere": ""}
        self.words["/etc/lowmere-"] = f"{home}/lowmere-"

    def write(self, name: str, heading: str, own: dict[str, str]) -> None:
        """Write the section's TOML, with the reader's `own` names in place of the examples."""
        text = code(heading, "toml")
        for example, ours in own.items():
            assert example in text
            text = text.replace(example, ours)
        (self.home / name).write_text(text)

    def follow(self, heading: str, block: int = 0, *, install: bool = True) -> None:
        lines = [line for line in commands(heading, block) if not any(word in line for word in NEEDS_ROOT)]
        done = self.run("\n".join(line for line in lines if install or "pip install" not in line))
        assert done.returncode == 0, f"{heading}\n{done.stdout}\n{done.stderr}"

    def run(self, script: str) -> subprocess.CompletedProcess:
        command = ["bash", "-ec", self._here(script)]
        return subprocess.run(command, cwd=self.home, env=self.environment, capture_output=True, text=True)

    def start(self, unit: str) -> subprocess.Popen:
        """As systemd would."""
        text = (ROOT / f"deploy/systemd/{unit}.service").read_text()
        command = self._here(re.search(r"^ExecStart=(.*)", text, re.MULTILINE)[1]).split()
        environment = dict(self.environment)
        for path in map(Path, re.findall(r"^EnvironmentFile=-(.*)", self._here(text), re.MULTILINE)):
            environment |= dict(line.split("=") for line in path.read_text().split()) if path.exists() else {}
        process = self._stack.enter_context(subprocess.Popen(command, cwd="/", env=environment))
        self._stack.callback(process.terminate)
        return process

    def _here(self, script: str) -> str:
        for word, ours in self.words.items():
            script = script.replace(word, ours)
        return re.sub(r"^sudo (-u lowmere )?", "", script, flags=re.MULTILINE)


def build(folder: Path, stack: contextlib.ExitStack, from_git: bool = False) -> None:
    """The wheel, in folder/source/dist. Its dependencies will be the locked versions."""
    pins = re.findall(r"^(\w\S*==[^\\\n]*)", (ROOT / "requirements.lock").read_text(), re.MULTILINE)
    (folder / "locked.txt").write_text("\n".join(pins))
    source = Machine(folder / "source", folder / "nothing", stack)
    (source.home / "dist").unlink()
    for name in "src", "scripts", "deploy", "examples":
        shutil.copytree(ROOT / name, source.home / name, ignore=shutil.ignore_patterns("__pycache__"))
    for name in "pyproject.toml", "README.md", "LICENSE":
        shutil.copy(ROOT / name, source.home)
    if from_git:
        commit = "git -c user.name=test -c user.email=test@example.org commit -qm release"
        assert not source.run(f"git init -q && git add . ':!bin' && {commit}").returncode
        source.words["dist ."] = f"dist git+file://localhost{source.home}"
    source.follow("1. Build")
