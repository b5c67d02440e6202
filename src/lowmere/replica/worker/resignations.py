"""The feeders that a worker can't serve, because its owner fails or farms can't reach it."""

import asyncio
import logging
import math
import time
from weakref import WeakKeyDictionary

from lowmere.core.protocol.settings import Settings
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.replica.owner.roster_sync import key_refusal
from lowmere.replica.ownership.heartbeat import ClusterView
from lowmere.replica.ownership.placement import Resignation
from lowmere.replica.ownership.reach import FORGET_S, MOST_STRAYS, Reach, Stray, is_out_of_reach
from lowmere.runtime.clock import Clock

log = logging.getLogger(__name__)

RETAKE_S = 5.0  # between a failure and the next worker's try, which may fail too
# Only owning a feeder again can show that the fault is over, and if it isn't that may cost a round.
REST_ROUNDS = 24
# A farm whose message made an owner fail is turned away for so long, or it could do so without end (P7).
SUSPECT_S = 600.0
MAX_REASON = 200  # characters


class Resignations:
    """Decides which feeders a worker resigns. Its heartbeats say so, and another worker then takes them."""

    def __init__(self, clock: Clock) -> None:
        self.standing: dict[str, Resignation] = {}  # by feeder
        self._clock = clock
        self._reach: WeakKeyDictionary[Owner, Reach] = WeakKeyDictionary()
        self._strays: dict[str, Stray] = {}  # for the next heartbeat
        self._told: dict[str, Stray] = {}  # in the last
        self._strayed_s = -math.inf  # when any relay last told of one
        self._suspects_s: dict[str, float] = {}  # by farm: the uptime until which it is turned away

    async def run_owner(self, owner: Owner, settings: Settings) -> bool:
        """Run an owner, and return whether it failed. That, as in a rule, must not stop other feeders."""
        try:
            await owner.run()
        except Exception as error:
            log.exception("feeder %s has failed, and is given up", owner.feeder_id, extra=owner.fields)
            if owner.guard.suspect:
                self._suspects_s[owner.guard.suspect] = self._clock.uptime_s() + SUSPECT_S
            await asyncio.sleep(RETAKE_S)
            self._resign(owner, settings, f"it failed with {_first_of(error)!r}")
            return True
        return False

    def is_suspect(self, site_id: str) -> bool:
        """Whether this farm's message has lately made one of our owners fail."""
        return self._clock.uptime_s() < self._suspects_s.get(site_id, -math.inf)

    def arrived(self, owner: Owner, site_id: str) -> None:
        """Note that a farm has reached one of our owners."""
        self._reach.setdefault(owner, Reach()).arrived(time.monotonic(), site_id)

    def sent_away(self, stray: Stray) -> None:
        """Note a farm for which our relay had no owner."""
        if len(self._strays) < MOST_STRAYS:
            self._strays[stray.site_id] = stray

    def take_strays(self) -> tuple[Stray, ...]:
        """The farms that were sent away since the call before last.

        Workers beat together, so an owner may read every other heartbeat just before it is stored.
        """
        strays, self._told, self._strays = self._strays | self._told, self._strays, {}
        return tuple(strays.values())[:MOST_STRAYS]

    def review(self, view: ClusterView, owners: list[Owner]) -> None:
        """Resign the feeders that more farms could reach elsewhere, and forget what is old or disproved."""
        round = view.settings.round_at(self._clock.now_s())
        self.standing = {
            feeder_id: each
            for feeder_id, each in self.standing.items()
            if abs(round - each.round) < REST_ROUNDS and feeder_id in view.sizes
        }
        self._strayed_s = time.monotonic() if view.strays else self._strayed_s
        if not self.standing and time.monotonic() >= self._strayed_s + FORGET_S:
            return
        for owner in owners:
            with owner.guard:
                self._review_reach(view, owner, time.monotonic())

    def _review_reach(self, view: ClusterView, owner: Owner, now_s: float) -> None:
        if not (machine := owner.machine) or not (register := owner.roster_sync.register):
            return
        reach, earlier = self._reach.setdefault(owner, Reach()), self.standing.get(owner.feeder_id)
        for replica, stray in view.strays:
            site_id = stray.site_id
            if site_id in register.sites and not key_refusal(register, site_id, stray.fingerprint):
                reach.strayed(now_s, [site_id], view.timings, replica)
        cut_off = reach.cut_off(now_s, view.timings)
        elsewhere = reach.most_at_one_replica(now_s, cut_off)
        if elsewhere and is_out_of_reach(elsewhere, owner.in_touch() - cut_off):
            if not earlier or earlier.fence != owner.fence:
                self._resign(owner, view.settings, f"{len(cut_off)} farms could not reach it")
        elif earlier and machine.decided_round >= earlier.round:
            del self.standing[owner.feeder_id]

    def _resign(self, owner: Owner, settings: Settings, reason: str) -> None:
        log.warning("leaving feeder %s to another worker: %s", owner.feeder_id, reason, extra=owner.fields)
        round = settings.round_at(self._clock.now_s())
        self.standing[owner.feeder_id] = Resignation(owner.fence, round, reason[:MAX_REASON])


def _first_of(error: BaseException) -> BaseException:
    return _first_of(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error
