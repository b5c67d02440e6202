"""A running farm's status. It is served on a Unix socket in the data folder, to spare the disk."""

import asyncio
import contextlib
import fcntl
import logging
import math
import os
import socket
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from pathlib import Path
from typing import Literal, get_args

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.grid.cap_schedule import Direction, lowest_by_step_kw
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.grid.time import CAP_STEP_S, CAP_STEPS
from lowmere.core.protocol.codec import Malformed, decode_json, encode_json
from lowmere.errors import UserError

log = logging.getLogger(__name__)

SOCKET = "status.socket"
ANSWER_S = 10.0


class PlannedStep(Struct, frozen=True):
    """One interval of the plan."""

    start_s: float
    import_price: float
    load_kw: float  # expected
    battery_kw: float
    ceiling_kw: float | None  # None where charging is closed


class ImportLimit(Struct, frozen=True):
    """Which of its two import limits the farm keeps to now."""

    kind: Literal["firm", "bold"]
    why: str
    signal: float | None = None  # the level of a fresh live signal that it obeys


class OwnLimit(Struct, frozen=True):
    """A limit that the network operator has set for this farm, and that is in force."""

    direction: Direction
    kw: float
    until_s: float | None  # when it ends or changes; None if not within a week
    branch_id: str = ""  # if it is the farm's part of that branch's cap

    @property
    def in_words(self) -> str:
        """Without its end."""
        whose = f"the cap of branch {self.branch_id}" if self.branch_id else "the network operator"
        return f"{whose} limits this farm's {self.direction} to {self.kw:.4g} kW"


def own_limits(outlook: RoundInputs | None, site_id: str, now_s: float) -> list[OwnLimit]:
    """The farm's own limits at this time."""
    found = (_own_limit(outlook, site_id, each, now_s) for each in get_args(Direction) if outlook)
    return list(filter(None, found))


def _own_limit(outlook: RoundInputs, site_id: str, direction: Direction, now_s: float) -> OwnLimit | None:
    now, past = divmod(step := int(now_s // CAP_STEP_S), CAP_STEPS)
    limits = outlook.site_limits or ()
    spans = (replace(outlook, site_limits=(each,)).site_spans(site_id, direction) for each in limits)
    each_kw = np.array([lowest_by_step_kw(own, now, 7 * DAY)[past:] for own in spans])
    if not limits or (limit_kw := each_kw.min(0))[0] == math.inf:
        return None
    steps, lowest = int((limit_kw != limit_kw[0]).argmax()), limits[int(each_kw[:, 0].argmin())]
    return OwnLimit(
        direction, float(limit_kw[0]), (step + steps) * CAP_STEP_S if steps else None, lowest.branch_id
    )


class RunningStatus(Struct, frozen=True):
    """What a running farm says of itself."""

    shadow: bool
    connected_to: str | None
    version: int | None  # that it runs
    round: int  # the last whose outcome it heard
    fallback: str | None  # why
    share_kw: float  # as listed
    import_kw: float
    backup_kwh: float
    reserve_kwh: float  # that the inverter says it keeps by itself
    troubles: dict[str, str]  # by part: link, meter, solar, battery, clock, check, disk, history...
    remark: str  # such as a silent solar inverter, which is no trouble at night
    load_kw: float | None  # the draw with an idle battery
    setpoint_kw: float
    battery_kw: float | None  # as measured
    response_s: int | None  # that the battery takes to answer a setpoint, once that has been measured
    stored_kwh: float | None
    ceiling_kw: float | None  # by `limit`
    limit: ImportLimit
    plan: list[PlannedStep]
    within_kw: float | None = None  # in fallback: the share, as any temporary cap scales it
    grant_kw: float | None = None  # the most that it may charge now; negative if it is asked to discharge
    reason: str = ""  # what the battery is doing and why, for the farmer
    keep_full_until_s: float | None = None
    battery_kwh: float = 0.0
    timezone: str = "UTC"
    currency: str = ""
    refusal: str = ""  # why the co-op turned it away, such as that it has been revoked
    own_limits: list[OwnLimit] = []
    asked_kw: float = 0.0  # the charging that its plan asks for now
    held_by: str = ""  # the limit that keeps it under that, in words


def claim(folder: Path) -> int:
    """Lock a data folder for as long as the returned file descriptor is open. Raises UserError."""
    folder.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor = os.open(folder, os.O_RDONLY)
    for _ in range(10):  # `is_claimed` holds the lock for an instant.
        with contextlib.suppress(BlockingIOError):
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return descriptor
        time.sleep(0.05)
    os.close(descriptor)
    raise UserError(f"another controller is running on {folder}")


def is_claimed(folder: Path) -> bool:
    """Whether a controller is running on this data folder."""
    try:
        with _opened(folder) as descriptor:
            fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    except FileNotFoundError:
        pass
    return False


@contextlib.asynccontextmanager
async def answering(folder: Path, describe: Callable[[], Awaitable[RunningStatus]]) -> AsyncIterator[None]:
    """Send the status to whoever connects, reading nothing. If it can't listen, the farm runs without it."""

    async def answer(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer):
            data = encode_json(await describe())
            if not writer.is_closing():
                writer.write(data)

    with contextlib.ExitStack() as stack:
        try:
            listener = stack.enter_context(socket.socket(socket.AF_UNIX))
            (folder / SOCKET).unlink(missing_ok=True)
            with _opened(folder) as descriptor:
                listener.bind(_address(descriptor))
            (folder / SOCKET).chmod(0o600)
            stack.callback((await asyncio.start_unix_server(answer, sock=listener)).close)
        except OSError as error:
            log.error("`lowmere farm status` will get no answer: %s", error)
        yield


def ask(folder: Path) -> RunningStatus | None:
    """The status of the controller on this data folder; None if none answers."""
    try:
        with _opened(folder) as descriptor, socket.socket(socket.AF_UNIX) as client:
            client.settimeout(ANSWER_S)
            client.connect(_address(descriptor))
            return decode_json(b"".join(iter(lambda: client.recv(2**16), b"")), RunningStatus)
    except PermissionError:
        raise UserError(f"{folder} is another user's; run this as the controller's user") from None
    except (OSError, Malformed):
        return None


def _address(folder_descriptor: int) -> str:
    """A socket's path may have only 107 bytes, and the folder's may be longer."""
    return f"/proc/self/fd/{folder_descriptor}/{SOCKET}"


@contextlib.contextmanager
def _opened(folder: Path) -> Iterator[int]:
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)
