"""Records what a machine and its processes are doing, second by second, as the kernel counts it.

Each line is written at once, so that a machine that loses power leaves those before.
"""

import contextlib
import json
import threading
import time
from collections.abc import Callable
from pathlib import Path

import psutil

Processes = Callable[[], dict[str, psutil.Process]]  # by a name that begins with the kind, such as relay-4711


def record_usage(out: Path, machine: str, processes: Processes = dict) -> None:
    """Add a line of running totals to the machine's file each second, until this process ends."""

    def record() -> None:
        with (out / f"usage-{machine}.jsonl").open("a", buffering=1) as file:
            while True:
                time.sleep(1 - time.time() % 1)
                line = {"machine": machine, "at_s": time.time(), "totals": _totals()}
                print(json.dumps(line | {"processes": _by_process(processes())}), file=file)

    threading.Thread(target=record, daemon=True).start()


def _totals() -> dict[str, float]:
    cpu, disk, counters = psutil.cpu_times(), psutil.disk_io_counters(), _network_counters()
    # Only the busiest counts, since a tunnel's bytes pass through two.
    cards = [card for name, card in psutil.net_io_counters(pernic=True).items() if name != "lo"]
    return {
        "user_s": cpu.user + cpu.nice,
        "kernel_s": cpu.system + cpu.irq + cpu.softirq,
        "disk_wait_s": cpu.iowait,
        "idle_s": cpu.idle,
        "stolen_s": cpu.steal,
        "written_bytes": disk.write_bytes if disk else 0,
        "sent_bytes": max((card.bytes_sent for card in cards), default=0),
        "received_bytes": max((card.bytes_recv for card in cards), default=0),
        "segments": counters["TcpOutSegs"],
        "resent_segments": counters["TcpRetransSegs"],
        "accepted": counters["TcpPassiveOpens"],
        "datagrams": counters["UdpInDatagrams"],
        "dropped_datagrams": counters["UdpRcvbufErrors"],
    }


def _network_counters() -> dict[str, int]:
    """Linux's, which come as a line of names and a line of values for each protocol."""
    lines = [
        line.split()
        for name in ("snmp", "netstat")
        for line in Path("/proc/net", name).read_text().splitlines()
    ]
    return {
        names[0].rstrip(":") + name: int(value)
        for names, values in zip(lines[::2], lines[1::2], strict=True)
        for name, value in zip(names[1:], values[1:], strict=True)
    }


def _by_process(processes: dict[str, psutil.Process]) -> dict[str, tuple[float, ...]]:
    """Each one's seconds in its own code and in the kernel's, and those that it waited for a core."""
    found = {}
    for name, process in processes.items():
        with contextlib.suppress(psutil.Error, OSError):
            waited_ns = Path(f"/proc/{process.pid}/schedstat").read_text().split()[1]
            found[name] = *process.cpu_times()[:2], round(int(waited_ns) / 1e9, 3)
    return found
