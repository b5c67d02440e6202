"""`lowmere meter run`: read the source, send each reading, and renew the certificate."""

import asyncio
import logging
import random
from contextlib import aclosing
from pathlib import Path
from typing import NoReturn

from lowmere.client.addresses import Addresses
from lowmere.client.meter_session import MeterSession
from lowmere.client.renewal import LOOK_S, install_renewal, is_due_for_renewal
from lowmere.clock import Clock
from lowmere.devices.meters import samples
from lowmere.meter.config import open_source, read_meter_config
from lowmere.protocol.codec import Malformed

log = logging.getLogger(__name__)

WATCH_S = 1.0
UNSENT_WARNING_S = 5.0  # so that a takeover is not logged as an outage


class MeterApp:
    """Reads one feeder's meter. Create it inside a running event loop; a bad config raises BadConfig."""

    def __init__(self, path: Path, clock: Clock) -> None:
        self._config = config = read_meter_config(path)
        self._source, self._clock = open_source(path, config, clock), clock
        self._addresses, self._tls = Addresses(config.replicas, path.resolve().parent), config.tls.client()
        self._link = MeterSession(self._addresses.all(), self._tls, clock, config.kept_list())
        self._fields = {"feeder": config.feeder_id}
        self._is_reading = False

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._link.run())
            tasks.create_task(self._keep_renewed())
            tasks.create_task(self._watch_link())
            await self._keep_reading()

    async def _keep_reading(self) -> None:
        """Nothing is sent in place of a missing reading: the owner takes silence for a fault."""
        trouble = ""
        async with aclosing(samples(self._source, self._config.period_s)) as results:
            async for result in results:
                if isinstance(result, str):
                    if not trouble or self._is_reading:
                        log.warning("no reading: %s", result, extra=self._fields)
                    trouble, self._is_reading = result, False
                    continue
                self._link.send_sample(result)
                if not self._is_reading:
                    log.info("reading the meter, which shows %.1f kW", result.kw, extra=self._fields)
                self._is_reading = True

    async def _watch_link(self) -> NoReturn:
        """Logs where readings go, and keeps the replicas' addresses for the next start."""
        link, logged, sent_s = self._link, "", self._clock.uptime_s()
        while True:
            await asyncio.sleep(WATCH_S)
            await asyncio.to_thread(self._addresses.learn, [[each] for each in link.named], random.Random())
            if link.owner or not self._is_reading:
                sent_s = self._clock.uptime_s()
            if link.refusal:
                level, state = logging.ERROR, f"the cluster turns this meter away: {link.refusal}"
            elif link.owner:
                level, state = logging.INFO, f"sending readings to {link.owner}"
            elif self._clock.uptime_s() > sent_s + UNSENT_WARNING_S:
                level, state = logging.WARNING, "no owner takes the readings"
            else:
                continue
            if state != logged:
                detail = f" (last trouble: {link.trouble})" if level == logging.WARNING else ""
                log.log(level, "%s%s", logged := state, detail, extra=self._fields)

    async def _keep_renewed(self) -> NoReturn:
        files = self._config.tls
        while True:
            try:
                if is_due_for_renewal(files):
                    install_renewal(files, await self._link.renewed_certificate(), self._tls)
            except (OSError, ValueError, Malformed) as error:
                log.warning("the certificate was not renewed: %s", error, extra=self._fields)
            await asyncio.sleep(LOOK_S)
