"""`lowmere meter run`: read the source, send each reading, and renew the certificate."""

import asyncio
import logging
import random
from contextlib import aclosing
from pathlib import Path
from typing import NoReturn

from lowmere.client.addresses import Addresses
from lowmere.client.meter_session import MeterSession
from lowmere.client.renewal import keep_renewed
from lowmere.devices.meters import samples
from lowmere.meter.config import open_source, read_meter_config
from lowmere.meter.delay_check import UNTIMED, lacks_pass
from lowmere.runtime.clock import Clock
from lowmere.runtime.config import BadConfig

log = logging.getLogger(__name__)

WATCH_S = 1.0
UNSENT_WARNING_S = 5.0  # so that a takeover is not logged as an outage


class MeterApp:
    """Reads one feeder's meter. Create it inside a running event loop; a bad config raises BadConfig."""

    def __init__(self, path: Path, clock: Clock) -> None:
        self._config = config = read_meter_config(path)
        self._source, self._clock = open_source(path, config, clock), clock
        if lacks_pass(path, config):
            raise BadConfig(f"{path}: `source.is_prompt` is unproved. {UNTIMED}")
        self._addresses, self._tls = Addresses(config.replicas, path.resolve().parent), config.tls.client()
        self._session = MeterSession(self._addresses.all(), self._tls, clock, config.replica_list_cache())
        self._fields = {"feeder": config.feeder_id}
        self._is_reading = False

    async def run(self) -> None:
        """Read and send until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._session.run())
            tasks.create_task(
                keep_renewed(self._config.tls, self._tls, self._addresses, self._session.new_certificate)
            )
            tasks.create_task(self._watch_session())
            await self._keep_reading()

    async def _keep_reading(self) -> None:
        """Send each reading, and nothing in place of a missing one: the owner takes silence for a fault."""
        trouble = ""
        async with aclosing(samples(self._source, self._config.period_s)) as results:
            async for result in results:
                if isinstance(result, str):
                    if not trouble or self._is_reading:
                        log.warning("no reading: %s", result, extra=self._fields)
                    trouble, self._is_reading = result, False
                    continue
                self._session.send_sample(result)
                if not self._is_reading:
                    log.info("reading the meter, which shows %.1f kW", result.kw, extra=self._fields)
                self._is_reading = True

    async def _watch_session(self) -> NoReturn:
        """Logs where readings go, and keeps the replicas' addresses for the next start."""
        session, logged, sent_s = self._session, "", self._clock.uptime_s()
        while True:
            await asyncio.sleep(WATCH_S)
            await asyncio.to_thread(
                self._addresses.learn, [[each] for each in session.named], random.Random()
            )
            if session.owner or not self._is_reading:
                sent_s = self._clock.uptime_s()
            if session.refusal:
                level, state = logging.ERROR, f"the cluster turns this meter away: {session.refusal}"
            elif session.owner:
                level, state = logging.INFO, f"sending readings to {session.owner}"
            elif self._clock.uptime_s() > sent_s + UNSENT_WARNING_S:
                level, state = logging.WARNING, "no owner takes the readings"
            else:
                continue
            if state != logged:
                detail = f" (last trouble: {session.trouble})" if level == logging.WARNING else ""
                log.log(level, "%s%s", logged := state, detail, extra=self._fields)
