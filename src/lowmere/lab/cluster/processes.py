"""A program and all that it starts, which can be signalled as one and never outlives us."""

import contextlib
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil

# The watcher's input ends when we do, even by SIGKILL. It is outside the group, since a group may be paused.
_WATCHER = 'read -r group; read -r _; kill -s KILL -- "-$group"'


class ProcessGroup:
    def __init__(self, module: str, *arguments: object, log: Path) -> None:
        self._log = log
        self._watcher = subprocess.Popen(
            ["/bin/sh", "-c", _WATCHER],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        with log.open("ab") as output:
            self._leader = subprocess.Popen(
                [sys.executable, "-m", module, *map(str, arguments)],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                start_new_session=True,
                env={"OPENBLAS_NUM_THREADS": "1", **os.environ},
            )
        assert self._watcher.stdin
        self._watcher.stdin.write(f"{self._leader.pid}\n".encode())

    def pids(self) -> list[int]:
        return [pid for pid in psutil.pids() if _group_of(pid) == self._leader.pid]

    def failure(self) -> str | None:
        """What to tell the user, if the program has ended by itself."""
        if self._leader.poll() is None:
            return None
        last_words = self._log.read_text(errors="replace").strip().rpartition("\n")[2]
        return f"a process ended with code {self._leader.returncode}; {self._log} ends: {last_words}"

    def signal(self, number: signal.Signals) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._leader.pid, number)

    def kill_those_with(self, argument: str) -> None:
        for pid in self.pids():
            with contextlib.suppress(psutil.NoSuchProcess):
                if argument in (member := psutil.Process(pid)).cmdline():
                    member.kill()

    def kill(self) -> None:
        """Returns once every member has let go of its ports and files."""
        self.signal(signal.SIGKILL)
        self._watcher.kill()
        self._watcher.communicate()
        self._leader.wait()
        for pid in self.pids():
            with contextlib.suppress(psutil.NoSuchProcess):
                member = psutil.Process(pid)
                while member.status() != psutil.STATUS_ZOMBIE or member.num_threads() > 1:
                    time.sleep(0.002)


def _group_of(pid: int) -> int | None:
    try:
        return os.getpgid(pid)
    except OSError:
        return None
