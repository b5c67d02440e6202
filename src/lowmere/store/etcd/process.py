"""The etcd process: finding a good program, starting it and stopping it."""

import asyncio
import contextlib
import ctypes
import logging
import os
import re
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import NoReturn

from lowmere.store.client import MAX_OPERATIONS, MAX_REQUEST_BYTES
from lowmere.store.etcd.config import MemberConfig, SetupError
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.polling import sleep_to_poll

OLDEST_PATCH, ADVISED_PATCH = 28, 37  # of 3.5; scripts/install-etcd has the same rules
LOOK_S, FROZEN_LOOKS = 1.0, 45  # It counts looks, so a pause of the whole machine kills nothing.
MAX_LOG_BYTES = 16 * 2**20
# Go's monitor thread naps for 20 µs, many times, whenever etcd has run. With this slack the naps merge.
TIMER_SLACK_NS = 1_000_000
_PR_SET_PDEATHSIG, _PR_SET_TIMERSLACK = 1, 29


def find_etcd(configured: str | None = None) -> str:
    """The configured program, or else a good one on the PATH or beside Python: an advised one first."""
    found = [shutil.which("etcd"), shutil.which("etcd", path=Path(sys.executable).parent)]
    good, flaws = {}, []
    for program in [configured] if configured else filter(None, found):
        try:
            good[program] = _patch_of(program)
        except SetupError as flaw:
            flaws.append(f"{program} {flaw}.")
    if good:
        return max(good, key=lambda program: good[program] >= ADVISED_PATCH)
    raise SetupError(
        f"{' '.join(flaws) or 'No etcd was found.'} Lowmere needs etcd 3.5.{OLDEST_PATCH} or a later 3.5: "
        "put one on the PATH or name it in `member.etcd`. `lowmere-install-etcd` fetches one."
    )


def advice_on(program: str) -> str:
    """A warning about a good program that is older than the advised one; else empty."""
    if (patch := _patch_of(program)) >= ADVISED_PATCH:
        return ""
    return (
        f"{program} is etcd 3.5.{patch}, and 3.5.{ADVISED_PATCH} fixes known bugs in it. "
        "`lowmere-install-etcd --upgrade` fetches that"
    )


def _patch_of(program: str) -> int:
    """The last number of a good program's version. Raises SetupError with the flaw of any other."""
    try:
        output = subprocess.run([program, "--version"], capture_output=True, text=True, check=False).stdout
    except OSError as error:
        raise SetupError(f"can't be run: {error.strerror}") from None
    match = re.search(r"etcd Version: ((\d+)\.(\d+)\.(\d+))", output)
    if not match:
        raise SetupError("is not etcd")
    version = tuple(map(int, match.groups()[1:]))
    if version < (3, 5, OLDEST_PATCH):
        raise SetupError(
            f"is version {match[1]}, which has known bugs that can give stale reads or lose writes"
        )
    if version >= (3, 6):
        raise SetupError(f"is version {match[1]}, whose log format Lowmere has not been tested with")
    return version[2]


class Etcd:
    """A running etcd process. Start it from a thread that outlives it: it is killed when that ends."""

    def __init__(
        self, program: str, config: MemberConfig, disk: MemberDisk, peer_urls: Iterable[str], is_new: bool
    ) -> None:
        """`peer_urls` are those of the cluster's members. If it is new, a disk without a log founds it."""
        self.peer_urls, self.is_new = tuple(peer_urls), is_new
        flags = _flags(config, disk, self.peer_urls, is_new)
        self.log_path = disk.root / "etcd.log"
        prctl, parent = ctypes.CDLL(None).prctl, os.getpid()

        def prepare_child() -> None:
            prctl(_PR_SET_TIMERSLACK, ctypes.c_ulong(TIMER_SLACK_NS))
            prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
            if os.getppid() != parent:
                os._exit(1)

        with self.log_path.open("ab") as log:
            self._process = subprocess.Popen(
                [program, *(f"--{flag}={value}" for flag, value in flags.items())],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env={key: value for key, value in os.environ.items() if not _steers_etcd(key)}
                | {"GOMAXPROCS": str(config.threads)},
                preexec_fn=prepare_child,
            )
        self.pid = self._process.pid

    def exit_code(self) -> int | None:
        """The exit code, negative for a signal; None while it runs."""
        return self._process.poll()

    def cpu_ticks(self) -> int | None:
        """The processor time that it has used; None if that can't be read."""
        with contextlib.suppress(OSError):
            user, system = Path(f"/proc/{self.pid}/stat").read_text().rpartition(")")[2].split()[11:13]
            return int(user) + int(system)
        return None

    def kill(self) -> None:
        """Kills etcd, without waiting for its end."""
        self._process.kill()

    def trim_log(self) -> None:
        """Moves etcd.log's contents to etcd.log.1 once they pass MAX_LOG_BYTES."""
        if self.log_path.stat().st_size > MAX_LOG_BYTES:
            shutil.copyfile(self.log_path, f"{self.log_path}.1")
            os.truncate(self.log_path, 0)

    async def stop(self, grace_s: float) -> None:
        """Stops etcd, and kills it after `grace_s`. Given the time, a leader hands over first."""
        self._process.terminate()
        try:
            for _ in range(int(grace_s / 0.02)):
                if self.exit_code() is not None:
                    break
                await asyncio.sleep(0.02)
        finally:
            self._process.kill()
            self._process.wait()


async def kill_when_frozen(running: Callable[[], Etcd | None]) -> NoReturn:
    """Kills an etcd that has stopped using the processor, so that its supervisor starts another.

    Even an idle one runs its timers and answers its supervisor. Its silence alone would not do as a sign: it
    answers nobody while it opens or defragments a large database.
    """
    last, looks = None, 0
    while True:
        await sleep_to_poll(LOOK_S)
        ticks = etcd.cpu_ticks() if (etcd := running()) else None
        last, looks = ticks, looks + 1 if ticks == last and ticks is not None else 0
        if etcd and looks == FROZEN_LOOKS:
            logging.getLogger(__name__).error("etcd is frozen, so it is killed")
            etcd.kill()


def _steers_etcd(variable: str) -> bool:
    return variable.startswith("ETCD_") or variable.upper().endswith("_PROXY")


def _flags(
    config: MemberConfig, disk: MemberDisk, peer_urls: Iterable[str], is_new: bool
) -> dict[str, object]:
    # The others tell etcd their real names themselves.
    names = {
        url: config.name if url == config.me.peer_url else f"other/{n}" for n, url in enumerate(peer_urls)
    }
    host = f"[{config.listen_host}]" if ":" in config.listen_host else config.listen_host
    tls = {
        "cert-file": config.tls.certificate,
        "key-file": config.tls.key,
        "trusted-ca-file": config.tls.trusted,
        "client-cert-auth": "true",
    }
    return {
        "name": config.name,
        "data-dir": disk.etcd_dir,
        "listen-peer-urls": f"https://{host}:{config.peer_port}",
        "listen-client-urls": f"https://{host}:{config.client_port}",
        "initial-advertise-peer-urls": config.me.peer_url,
        "advertise-client-urls": config.me.client_url,
        "initial-cluster": ",".join(f"{name}={url}" for url, name in names.items()),
        "initial-cluster-state": "new" if is_new else "existing",
        "initial-cluster-token": config.cluster_id,
        **tls,
        **{f"peer-{flag}": value for flag, value in tls.items()},
        "tls-min-version": "TLS1.3",
        # Only replicas have this authority's certificates, and their addresses may be translated.
        "experimental-peer-skip-client-san-verification": "true",
        "heartbeat-interval": config.heartbeat_ms,
        "election-timeout": config.election_ms,
        # etcd's own check refuses any change while a member is down. `start_policy` takes its place.
        "strict-reconfig-check": "false",
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": f"{config.compaction_s}s",
        # A write is safe once it is in the log, from which etcd redoes whatever its database lacks.
        "backend-batch-interval": "10s",
        "snapshot-count": config.snapshot_entries,
        "max-txn-ops": MAX_OPERATIONS,
        "max-request-bytes": MAX_REQUEST_BYTES,
        "quota-backend-bytes": config.quota_bytes,
        "socket-reuse-address": "true",
        "log-level": "warn",
    }
