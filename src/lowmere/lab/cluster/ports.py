"""Ports for a replica. They lie below the ephemeral range, so nothing takes them while it is down."""

import contextlib
import random
import socket
from collections.abc import Iterator
from pathlib import Path

from lowmere.errors import UserError

LOOPBACK = "127.0.0.1"
BLOCK = 16
_LOWEST = 10_000
_FEWEST_BLOCKS = 64


def blocks_below(ephemeral: int) -> range:
    """The first port of each block below `ephemeral`. If too few fit there, blocks above it are used too."""
    end = ephemeral if ephemeral >= _LOWEST + _FEWEST_BLOCKS * BLOCK else 2 * _LOWEST
    return range(_LOWEST, end - BLOCK, BLOCK)


@contextlib.contextmanager
def claim_ports() -> Iterator[int]:
    """The first of BLOCK - 1 free ports. We listen on the one before, which keeps other simulations off."""
    ephemeral = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    blocks = blocks_below(ephemeral)
    for first in random.sample(blocks, len(blocks)):
        with contextlib.ExitStack() as claim:
            try:
                claim.enter_context(socket.create_server((LOOPBACK, first)))
                for port in range(first + 1, first + BLOCK):
                    socket.create_server((LOOPBACK, port)).close()
            except OSError:
                continue
            yield first + 1
            return
    raise UserError(f"there are no {BLOCK} free ports in a row from {blocks.start} to {blocks.stop}")
