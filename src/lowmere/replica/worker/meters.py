"""Feeder meters' connections to a worker: who may send readings, and passing those to the feeder's owner."""

import asyncio
import contextlib
import logging
from collections import Counter
from collections.abc import Callable, Collection
from dataclasses import dataclass
from functools import partial
from typing import NoReturn

from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.meter_messages import (
    AskMean,
    Compare,
    Directions,
    Excess,
    FeederReading,
    FromMeter,
    MeterReceipt,
    MeterRefused,
    MeterRenewed,
    PastMean,
    RenewMeter,
    from_meter,
)
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.link.gateway import frame
from lowmere.replica.owner.feeder_owner import Owner, each_guarded
from lowmere.replica.ownership import placement
from lowmere.replica.ownership.heartbeat import ClusterView
from lowmere.replica.worker.relayed_session import RelayedSession
from lowmere.runtime.clock import Clock
from lowmere.store.client import Client, StoreUnavailable
from lowmere.store.credentials import Meters, read_meters

log = logging.getLogger(__name__)

SILENCE_S = 120.0  # after which a connection is closed; a meter pings far more often
MAX_LEAD_S = 1.0  # A reading from further in the future shows that the meter's uptime has jumped.


@dataclass(eq=False)
class _Meter:
    """One admitted connection."""

    feeder_id: str
    connection: RelayedSession
    directions: tuple[bool, tuple[str, ...]] | None = None  # as last sent


class MeterServer:
    """Serves meters on one worker, whether or not it owns their feeder. Keep `run` going."""

    def __init__(
        self, config: ReplicaConfig, client: Client, clock: Clock, owner_of: Callable[[str], Owner | None]
    ) -> None:
        self._config, self._client, self._clock, self._owner_of = config, client, clock, owner_of
        self._replicas = config.replica_list_cache()
        self._view: ClusterView | None = None
        self._standbys: dict[str, dict[str, placement.WorkerId]] = {}  # by the replica that would fail
        self._admitted: set[_Meter] = set()
        # For each feeder whose meters have come here: its count of changes when they were read, and them.
        self._known: dict[str, tuple[int, Meters]] = {}
        self._changes = Counter[str | None]()  # by feeder; None is all of them
        self._has_news = asyncio.Event()

    def notice(self, feeder_ids: Collection[str] | None) -> None:
        """Note that the operator has changed these feeders; None is all of them."""
        self._changes.update([None] if feeder_ids is None else feeder_ids)
        self._has_news.set()

    def follow(self, view: ClusterView | None) -> None:
        """Take the worker's latest view, after it has taken and left feeders. None means no quorum."""
        if not (view and self._view) or (view.owners, view.live) != (self._view.owners, self._view.live):
            self._standbys = {}
        self._view = view
        self._has_news.set()
        for meter in self._admitted:
            self._direct(meter)

    def tell(self, feeder_id: str, compare: Compare | None) -> None:
        """Tell a feeder's meters whether its owner here now wants readings, and send them its question."""
        for meter in (each for each in self._admitted if each.feeder_id == feeder_id):
            self._direct(meter)
            if compare and compare.branch_id == self._branch_of(meter):
                meter.connection.write(frame(compare))

    def _branch_of(self, meter: _Meter) -> str | None:
        enrolment = self._known[meter.feeder_id][1].enrolments.get(meter.connection.site_id)
        return enrolment.branch_id if enrolment else None

    def _wants_readings(self, meter: _Meter, owner: Owner) -> bool:
        """Only the head's meters ever steer. A branch's readings would show its few farms (P5)."""
        return owner.live_sum.wants_readings and self._branch_of(meter) == ""

    async def run(self) -> NoReturn:
        """Applies each revocation, whether or not its meter is sending."""
        while True:
            await self._has_news.wait()
            self._has_news.clear()
            with contextlib.suppress(StoreUnavailable):
                for feeder_id in list(self._known):
                    await self._meters_of(feeder_id)

    async def converse(self, feeder_id: str, connection: RelayedSession) -> None:
        """Serve one meter until its connection ends. Both ids are from its certificate."""
        meter = _Meter(feeder_id, connection)
        try:
            if await self._admits(meter, read_again=True):
                connection.admit()
                self._admitted.add(meter)
                self._direct(meter)
                await self._listen(meter)
        except Malformed as error:
            connection.write(frame(MeterRefused(f"a message can't be read: {error}")))
        except (StoreUnavailable, TimeoutError):
            connection.close()
        finally:
            self._admitted.discard(meter)

    async def _listen(self, meter: _Meter) -> None:
        connection = meter.connection
        while True:
            async with asyncio.timeout(SILENCE_S):
                data = await connection.receive_bytes()
            if not isinstance(data, bytes):
                return
            message = from_meter(data)
            if owner := self._owner_of(meter.feeder_id):
                await owner.loaded.wait()
            if not await self._admits(meter, read_again=isinstance(message, RenewMeter)):
                return
            if isinstance(message, RenewMeter):
                authority = self._config.farm_authority()
                certificate = authority.renew(connection.site_id, connection.key, meter_of=meter.feeder_id)
                connection.write(frame(MeterRenewed(certificate)))
            else:
                owners = [self._owner_of(meter.feeder_id)]
                is_taken = any(each_guarded(owners, partial(self._take, meter, message)))
                connection.write(frame(MeterReceipt(self._clock.uptime_s(), is_taken)))

    def _take(self, meter: _Meter, reading: FromMeter, owner: Owner) -> bool:
        if isinstance(reading, PastMean):
            now_s, meter_id = self._clock.now_s(), meter.connection.site_id
            owner.live_loop.read_mean(now_s, meter_id, reading.covered_s, reading.kw)
        if not isinstance(reading, FeederReading | Excess):
            return False
        if isinstance(reading, Excess):
            return owner.live_sum.read_excess(reading, meter.connection.site_id)
        age_s = self._clock.uptime_s() - reading.taken_s
        if not self._wants_readings(meter, owner) or age_s < -MAX_LEAD_S:
            return False
        owner.read_meter(meter.connection.site_id, self._clock.now_s() - max(age_s, 0.0), reading.kw)
        if last_s := owner.live_loop.ask_for_mean(self._clock.now_s(), meter.connection.site_id):
            meter.connection.write(frame(AskMean(self._clock.uptime_s() - last_s)))
        return True

    async def _admits(self, meter: _Meter, *, read_again: bool) -> bool:
        meters, connection = await self._meters_of(meter.feeder_id, read_again=read_again), meter.connection
        if reason := self._refusal(meters, connection):
            connection.write(frame(MeterRefused(reason)))
        self._tell_owner(meters)  # It may have taken the feeder since they were read.
        return not reason

    def _refusal(self, meters: Meters, connection: RelayedSession) -> str | None:
        """Why a connection may not speak for its meter. A listed replica may, for one that posts to APIs."""
        enrolment, key = meters.enrolments.get(connection.site_id), connection.fingerprint
        if enrolment and enrolment.posts_to_api and enrolment.key:
            self._replicas.refresh()
            key = enrolment.key if self._replicas.name_of(key) else key
        return meters.refusal(connection.site_id, key)

    async def _meters_of(self, feeder_id: str, *, read_again: bool = False) -> Meters:
        """The feeder's meters, as of the last change that the worker has heard of, or later."""
        if not self._view:
            raise StoreUnavailable("this worker has no quorum")
        notice, known = self._changes[None] + self._changes[feeder_id], self._known.get(feeder_id)
        if known and known[0] == notice and not read_again:
            return known[1]
        meters = await read_meters(self._client, feeder_id)
        if self._known.get(feeder_id) is not known:  # Another read has come back, and may be the newer.
            return await self._meters_of(feeder_id, read_again=read_again)
        if not known and not meters.enrolments:  # Any replica's folder can make a certificate for any feeder.
            return meters
        if not known or known != (notice, meters):
            self._known[feeder_id] = notice, meters
            self._shut_out(meters)
        return meters

    def _shut_out(self, meters: Meters) -> None:
        for meter in [each for each in self._admitted if each.feeder_id == meters.feeder_id]:
            meter_id = meter.connection.site_id
            if reason := self._refusal(meters, meter.connection):
                log.warning("meter %s is cut off: %s", meter_id, reason, extra={"feeder": meter.feeder_id})
                meter.connection.write(frame(MeterRefused(reason)))
                meter.connection.close()
        self._tell_owner(meters)

    def _tell_owner(self, meters: Meters) -> None:
        """Tell the owner which meters are enrolled, so that it forgets what a revoked one read."""
        if (owner := self._owner_of(meters.feeder_id)) and owner.machine:
            with owner.guard:
                owner.follow_meters(meters)

    def _standby(self, view: ClusterView, feeder_id: str) -> placement.WorkerId | None:
        if not (owner := view.owners.get(feeder_id)):
            return None
        if owner.replica not in self._standbys:
            chosen = placement.standbys(view.sizes, view.owners, view.live, owner.replica, view.resigned)
            self._standbys[owner.replica] = chosen
        return self._standbys[owner.replica].get(feeder_id)

    def _direct(self, meter: _Meter) -> None:
        if not (view := self._view):
            meter.connection.close()
            return
        both = view.owners.get(meter.feeder_id), self._standby(view, meter.feeder_id)
        workers = {each.address for each in both if each and each in view.live}
        workers |= {addresses[0] for addresses in placement.addresses(view.live)}
        owner = self._owner_of(meter.feeder_id)
        directions = bool(owner and self._wants_readings(meter, owner)), tuple(sorted(workers))
        if directions != meter.directions:
            meter.directions = directions
            meter.connection.write(frame(Directions(self._clock.uptime_s(), *directions)))
