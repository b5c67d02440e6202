"""A co-op as `lowmere init` makes it, with its outside copies, on this machine."""

import asyncio
import contextlib
import multiprocessing
import re
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import aiohttp
import numpy as np
import psutil
import uvloop
from msgspec.structs import replace

from lowmere.lab.cluster.ports import BLOCK, LOOPBACK, claim_ports
from lowmere.lab.cluster.processes import LOWMERE, ReplicaProcess
from lowmere.provision.operator import read_operator_config
from lowmere.replica.config import ApiConfig, ReplicaConfig, read_replica_config
from lowmere.runtime.config import read_config, write_config
from lowmere.store.client import Client

SITES = "site_id,feeder_id,share_kw,battery_kwh,battery_kw,efficiency,wear_per_kwh,import_kw,branch_id"
SHARE_KW = 90
BEHIND_DELAY = BLOCK - 4  # The store's ports move to the end of their replica's block.


def uneven_sizes(farms: int, feeders: int, seed: int) -> dict[str, int]:
    """Farms by feeder: about `farms` in all, with a few feeders far larger than the rest."""
    weights = np.random.default_rng(seed).lognormal(0, 1, feeders)
    sizes = np.clip(weights / weights.sum() * farms, 9, 10_000).astype(int)
    return {f"f{number:05}": int(size) for number, size in enumerate(sizes)}


class Coop:
    """Founds the co-op in `folder`. Create it inside a running event loop; `stack` then ends it."""

    def __init__(
        self,
        stack: contextlib.AsyncExitStack,
        folder: Path,
        sizes: dict[str, int],
        replicas: int,
        *options: str,
        branches: int = 0,
    ) -> None:
        self.folder, self.sizes, self._stack = folder, sizes, stack
        self._ports = [stack.enter_context(claim_ports()) for _ in range(replicas)]
        caps = (f"{feeder},{self.cap_kw(feeder)}" for feeder in sizes)
        places = ["", *(f"b{number}" for number in range(1, 1 + branches))]  # Each lies in a binary tree.
        sites = (
            f"{f}-{n},{f},{SHARE_KW},400,100,0.95,0.03,95,{places[(n + 1) % len(places)]}"
            for f in sizes
            for n in range(sizes[f])
        )
        if branches:
            rows = (
                f"{places[n]},{f},{self.cap_kw(f)},{places[n // 2]}"
                for f in sizes
                for n in range(1, len(places))
            )
            (folder / "branches.csv").write_text(
                "\n".join(["branch_id,feeder_id,cap_kw,parent_id", *rows, ""])
            )
        (folder / "feeders.csv").write_text("\n".join(["feeder_id,cap_kw", *caps, ""]))
        (folder / "sites.csv").write_text("\n".join([SITES, *sites, ""]))
        servers = (f"--replica=r{number}={LOOPBACK}:{port}" for number, port in enumerate(self._ports))
        subprocess.run(
            [LOWMERE, "init", "coop", *servers, *options], cwd=folder, check=True, capture_output=True
        )
        self._configs = [folder / f"coop/replicas/r{number}/replica.toml" for number in range(replicas)]
        self.replicas: list[ReplicaProcess] = []
        self.stores: list[Client] = []
        self.refusals = Counter[bytes]()  # the API's answers that were no success
        self._token = read_operator_config(folder / "coop/operator.toml").token
        self._session = aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(40))
        stack.push_async_callback(self._session.close)

    def cap_kw(self, feeder: str) -> int:
        return (SHARE_KW + 10) * self.sizes[feeder]

    def start(self, apart_s: float, env: dict[str, str], more_config: str = "") -> None:
        """Start every replica. A round trip between two of their stores takes `apart_s` more."""
        if apart_s:
            self._stack.enter_context(_delayed(self._ports, apart_s / 2))
        for path, port in zip(self._configs, self._ports, strict=True):
            config, moved = read_config(path, ReplicaConfig), port + BEHIND_DELAY
            member = replace(config.member, listen_peer_port=moved, listen_client_port=moved + 1)
            api = ApiConfig(LOOPBACK, config.api.port)
            write_config(path, replace(config, api=api, member=member if apart_s else config.member))
            path.write_text(path.read_text() + more_config)
            replica = ReplicaProcess.deployed(path, self.folder / f"{member.name}.log")
            replica.env = env | {"XDG_STATE_HOME": str(self.folder / "state" / member.name)}
            self._stack.callback(replica.kill)
            replica.start()
            self.replicas.append(replica)
            member = read_replica_config(path).member
            self.stores.append(Client(member.local_client_url, member.tls.client(), 20, reads_alone=True))
            self._stack.push_async_callback(self.stores[-1].close)

    async def ask(self, method: str, path: str, body: object = None, via: int = 0) -> float:
        """The seconds that a request to a replica's API took; infinite if it failed."""
        port, began_s = read_replica_config(self._configs[via]).api.port, time.monotonic()
        url, headers = f"http://{LOOPBACK}:{port}/api/v1/{path}", {"Authorization": f"Bearer {self._token}"}
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with self._session.request(method, url, json=body, headers=headers) as response:
                text = await response.read()
                if response.ok:
                    return time.monotonic() - began_s
                self.refusals[text[:200]] += 1
        return float("inf")

    def cpu_s(self) -> Counter[str]:
        """The CPU time that all replicas have used, by kind of process."""
        spent_s = Counter[str]()
        for pid in (pid for each in self.replicas if each.group for pid in each.group.pids()):
            with contextlib.suppress(psutil.Error):
                process = psutil.Process(pid)
                spent_s[process.name().removeprefix("lowmere-")] += sum(process.cpu_times()[:2])
        return spent_s

    async def store_counts(self) -> Counter[str]:
        """The store's commits, and the kB that all its members have answered with."""
        texts = [(await store.metrics(20)).decode() for store in self.stores]

        def total(metric: str, text: str) -> float:
            return sum(map(float, re.findall(rf"\netcd_{metric}_total (\S+)", text)))

        sent_kb = total("network_client_grpc_sent_bytes", "".join(texts)) / 1000
        return Counter({"commits": total("server_proposals_committed", texts[0]), "kB read": sent_kb})

    def logged(self, words: str) -> int:
        """How often the replicas' logs hold these words."""
        return sum(path.read_text().count(words) for path in self.folder.glob("r*.log"))


@contextlib.contextmanager
def _delayed(ports: list[int], delay_s: float) -> Iterator[None]:
    """Serves the stores' ports from a process of its own, which holds all bytes for `delay_s` each way."""
    process = multiprocessing.get_context("spawn").Process(target=_serve, args=(ports, delay_s), daemon=True)
    process.start()
    try:
        yield
    finally:
        process.kill()


def _serve(ports: list[int], delay_s: float) -> None:
    async def carry(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        held: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def send() -> None:
            while (due := await held.get())[1]:
                await asyncio.sleep(due[0] - time.monotonic())
                if not writer.is_closing():
                    writer.write(due[1])
            writer.close()

        sending = asyncio.create_task(send())
        with contextlib.suppress(OSError):
            while data := await reader.read(2**20):
                held.put_nowait((time.monotonic() + delay_s, data))
        held.put_nowait((0.0, b""))
        await sending

    async def join(port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            await asyncio.sleep(2 * delay_s)  # TCP's handshake
            answers, requests = await asyncio.open_connection(LOOPBACK, port + BEHIND_DELAY)
            await asyncio.gather(carry(reader, requests), carry(answers, writer))

    async def serve() -> None:
        for port in (first + offset for first in ports for offset in (0, 1)):
            await asyncio.start_server(partial(join, port), LOOPBACK, port)
        await asyncio.Future()

    uvloop.run(serve())
