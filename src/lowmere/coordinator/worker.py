"""A worker process: it beats, takes the feeders that fall to it, and sends other farms on."""

import asyncio
import logging
import secrets
import time
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lowmere.clock import Clock
from lowmere.coordinator import gateway, placement
from lowmere.coordinator.config import ReplicaConfig
from lowmere.coordinator.gateway import Connection, frame
from lowmere.coordinator.owner import Owner, Probe
from lowmere.coordinator.placement import Seat
from lowmere.coordinator.presence import DEAD_AFTER_BEATS, Presence, View
from lowmere.protocol.codec import decode
from lowmere.protocol.messages import Hello, Redirect, Rejected, Welcome
from lowmere.protocol.settings import Timings
from lowmere.store.catalogue import Founding, found
from lowmere.store.client import Client, StoreUnavailable

log = logging.getLogger(__name__)

HELLO_S = 10.0
# Long enough to sit out an election, and for a standby to notice that the owner is gone.
PATIENCE_BEATS = 2 * DEAD_AFTER_BEATS
RETAKE_S = 5.0


async def _run_apart(owner: Owner) -> None:
    """A fault in one feeder, such as in a merge rule from another package, must not stop the others."""
    try:
        await owner.run()
    except Exception:
        log.exception("feeder %s has failed, and will be loaded again", owner.feeder_id)
        await asyncio.sleep(RETAKE_S)


class Worker:
    """Make it inside a running loop."""

    def __init__(self, config: ReplicaConfig, index: int, clock: Clock, probe: Probe | None = None) -> None:
        self._config, self._clock, self._probe = config, clock, probe
        self._port = config.farm_port + index
        self._seat = Seat(config.member.name, index, f"{config.host}:{self._port}", secrets.token_hex(8))
        self._key = Ed25519PrivateKey.from_private_bytes(Path(config.signing_key).read_bytes())
        self._enrolment_key = bytes.fromhex(config.enrolment_key)
        self._client = Client(config.member.local_client_url, config.member.tls.client())
        self._presence = Presence(self._client)
        self._tenures: dict[str, tuple[Owner, asyncio.Task[None]]] = {}
        self._view: View | None = None
        self._view_asked_s = self._view_got_s = 0.0
        self._standbys: dict[str, Seat] | None = None
        self._timings = Timings(beat_s=0.25)  # until the store has been read
        self._news = asyncio.Event()

    async def run(self) -> None:
        config = self._config
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(
                    gateway.serve(
                        config.member.listen_host, self._port, config.farm_tls.server(), self._converse
                    )
                )
                while True:
                    await self._turn(tasks)
                    self._news.set()
                    self._news = asyncio.Event()
                    await asyncio.sleep(self._timings.beat_s)
        finally:
            await self._client.close()

    async def _turn(self, tasks: asyncio.TaskGroup) -> None:
        asked_s = time.monotonic()
        has_given_up = self._view is None and self._view_got_s > 0
        try:
            deadline_s = max(2 * self._timings.beat_s, 0.5)
            view = await self._presence.beat(self._seat, deadline_s, has_given_up=has_given_up)
            if view is None:
                await found(self._client, decode(Path(self._config.founding).read_bytes(), Founding))
                return
            self._view, self._standbys, self._timings = view, None, view.settings.timings
            self._view_asked_s, self._view_got_s = asked_s, time.monotonic()
            await self._take_and_leave(view, tasks)
        except StoreUnavailable as error:
            if self._view and time.monotonic() - self._view_got_s > PATIENCE_BEATS * self._timings.beat_s:
                log.warning("no quorum here, so sending the farms elsewhere: %s", error)
                self._view = None
                for feeder_id in list(self._tenures):
                    self._leave(feeder_id)

    async def _take_and_leave(self, view: View, tasks: asyncio.TaskGroup) -> None:
        for feeder_id, (owner, task) in list(self._tenures.items()):
            if task.done() or view.fences.get(feeder_id) != owner.fence or self._seat not in view.live:
                self._leave(feeder_id)
        for feeder_id, seat in placement.place(view.sizes, view.owners, view.live).items():
            if seat != self._seat or feeder_id in self._tenures:
                continue
            if fence := await self._presence.assign(feeder_id, view.fences.get(feeder_id, 0), seat):
                log.info("took feeder %s", feeder_id)
                owner = Owner(
                    feeder_id,
                    fence,
                    self._client,
                    self._key,
                    self._clock,
                    self._probe,
                    compare_clocks=self._compare_clocks,
                )
                self._tenures[feeder_id] = owner, tasks.create_task(_run_apart(owner))
        if self._tenures and (move := placement.handover(view.sizes, view.owners, view.live, self._seat)):
            await self._hand_over(*move)

    async def _compare_clocks(self) -> None:
        """By then every live worker has been seen afresh, and if we are outvoted our tenures have ended."""
        for _ in range(DEAD_AFTER_BEATS + 1):
            since_s = time.monotonic()
            while self._view_got_s < since_s:
                await self._news.wait()

    async def _hand_over(self, feeder_id: str, taker: Seat) -> None:
        """Only between rounds, so that it costs the farms nothing but a new connection."""
        owner = self._owner_of(feeder_id)
        if owner and owner.machine and owner.machine.idle:
            log.info("handing feeder %s to %s", feeder_id, taker.address)
            await self._presence.assign(feeder_id, owner.fence, taker)
            self._leave(feeder_id)

    def _leave(self, feeder_id: str) -> None:
        self._tenures.pop(feeder_id)[1].cancel()

    def _owner_of(self, feeder_id: str) -> Owner | None:
        return self._tenures[feeder_id][0] if feeder_id in self._tenures else None

    async def _converse(self, connection: Connection) -> None:
        try:
            hello = await asyncio.wait_for(connection.receive(), HELLO_S)
        except TimeoutError:
            return
        if not isinstance(hello, Hello):
            if hello:
                connection.reject(
                    hello if isinstance(hello, Rejected) else Rejected(0, "unexpected", "say Hello")
                )
            return
        card = hello.card
        if card.site_id != connection.site_id or not card.is_signed_by(self._enrolment_key):
            connection.reject(Rejected(0, "unknown", "the card does not match the certificate"))
            return
        owner = await self._find_owner(hello)
        if not owner or not owner.machine:
            seat = self._live_owner(card.feeder_id)
            connection.write(frame(Redirect(seat.address if seat and seat != self._seat else None)))
        elif card.site_id not in owner.machine.terms.site_ids:
            connection.reject(Rejected(0, "unknown", f"not on the roster of feeder {card.feeder_id}"))
        else:
            connection.write(frame(Welcome(self._standby(card.feeder_id), self._timings.patience_s)))
            await owner.attend(owner.machine, connection, card)

    async def _find_owner(self, hello: Hello) -> Owner | None:
        """Our tenure of the farm's feeder. A farm that has lost its owner may wait here for the takeover."""
        feeder_id, hello_s = hello.card.feeder_id, time.monotonic()
        while time.monotonic() < hello_s + PATIENCE_BEATS * self._timings.beat_s:
            owner, seat = self._owner_of(feeder_id), self._live_owner(feeder_id)
            if owner and not owner.loaded.is_set():
                await owner.loaded.wait()
                continue
            # A rebooted farm can't tell an old version from the newest, so first prove that we still own.
            if owner and (not hello.rebooted or self._view_asked_s > hello_s):
                return owner
            if not self._view or (seat and seat != self._seat and seat.address != hello.lost):
                break
            await self._news.wait()
        return None

    def _live_owner(self, feeder_id: str) -> Seat | None:
        seat = self._view.owners.get(feeder_id) if self._view else None
        return seat if self._view and seat in self._view.live else None

    def _standby(self, feeder_id: str) -> str | None:
        if self._view and self._standbys is None:
            view = self._view
            owners = view.owners | dict.fromkeys(self._tenures, self._seat)
            self._standbys = placement.standbys(view.sizes, owners, view.live, self._seat.replica)
        seat = (self._standbys or {}).get(feeder_id)
        return seat.address if seat else None
