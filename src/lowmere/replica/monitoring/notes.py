"""What the API stores for the operator's page: its own address, and when each alarm began.

Both can be lost, and are then made again.
"""

import asyncio
import logging
from typing import NoReturn

from lowmere.core.protocol.codec import encode
from lowmere.replica.config import ReplicaConfig
from lowmere.replica.monitoring.diagnosis import since_key
from lowmere.replica.monitoring.faulty_farms import fault_keys
from lowmere.replica.monitoring.health import Health
from lowmere.replica.monitoring.monitor import Monitor
from lowmere.store import layout
from lowmere.store.client import Put, StoreUnavailable
from lowmere.store.ordered_writes import OrderedWriter

log = logging.getLogger(__name__)

EVERY_S = 30.0
UNTIL_NOTED_S = 1.0  # instead, until the store has this replica's address


async def keep_notes(config: ReplicaConfig, monitor: Monitor) -> NoReturn:
    """Looks at the cluster's health now and then, and stores what has changed."""
    api = config.api
    host = config.host if api.certificate else api.listen_host
    url = f"{'https' if api.certificate else 'http'}://{f'[{host}]' if ':' in host else host}:{api.port}"
    wait_s = UNTIL_NOTED_S
    while True:
        await asyncio.sleep(wait_s)
        try:
            if (health := await monitor.health()).quorum:
                if writes := notes_due(health, url):
                    await OrderedWriter(monitor.source).txn((), writes)
                wait_s = EVERY_S
        except StoreUnavailable:
            pass
        except Exception as error:  # Whatever is stored, the API must go on: a restore is made through it.
            log.warning("can't note when alarms began: %r", error)
            wait_s = EVERY_S


def notes_due(health: Health, url: str) -> list[Put]:
    """The writes that bring the store up to date. Only its leader dates alarms, since views may differ."""
    me, writes = health.answered_by, []
    if health.pages.get(me) != url:
        writes.append(Put(layout.PAGES + me, encode(url)))
    keys = [since_key(each) for each in (*health.alarms, *health.notices)]
    keys += [key for feeder in health.feeders for key in fault_keys(feeder).values()]
    since_s = {key: min(health.since_s.get(key, health.now_s), health.now_s) for key in keys}
    if since_s != health.since_s and any(each.is_leader and each.name == me for each in health.replicas):
        writes.append(Put(layout.ALARMS_SINCE, encode(since_s)))
    return writes
