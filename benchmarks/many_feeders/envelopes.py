"""A network operator that sends every feeder a new day of 5-minute limits at once, by OpenADR 3."""

import asyncio
import json
import time
from datetime import UTC, datetime

from benchmarks.many_feeders.coop import Coop
from lowmere.replica.api.caps import caps_in
from lowmere.store import layout
from lowmere.store.client import Item, under
from tests.openadr.vtn3 import Vtn3

STEPS = 288
LOOK_S = 2


def table(server: Vtn3) -> str:
    """What a replica's config needs to follow this server."""
    return f'\n[openadr]\nurl = "{server.url}"\nven_name = "co-op"\nprogram_id = "1"\n'


def _event(event_id: str, feeder: str, cap_kw: float) -> str:
    kind, start = "IMPORT_CAPACITY_LIMIT", datetime.fromtimestamp(time.time() // 300 * 300, UTC)
    values = (round(cap_kw * (0.7 + (hash((event_id, n)) % 300) / 1000), 1) for n in range(STEPS))
    return json.dumps(
        {
            "id": event_id,
            "targets": [feeder],
            "payloadDescriptors": [{"payloadType": kind, "units": "KW"}],
            "intervalPeriod": {"start": start.isoformat(), "duration": "PT5M"},
            "intervals": [
                {"id": n, "payloads": [{"type": kind, "values": [kw]}]} for n, kw in enumerate(values)
            ],
        }
    )


async def send(coop: Coop, server: Vtn3, edition: int, patience_s: float) -> tuple[list[float], list[float]]:
    """Replaces every event. Returns when each feeder's caps were stored, and what `status` took meanwhile."""
    stored_s, looks = dict.fromkeys(coop.sizes, float("inf")), []

    def note(items: list[Item], _: int) -> None:
        for item in (each for each in items if each.writes):
            if any(cap.event_id == f"{edition}-{layout.feeder_of(item.key)}" for cap in caps_in([item], 0)):
                stored_s[layout.feeder_of(item.key)] = time.monotonic() - began_s

    watching = asyncio.create_task(coop.stores[0].watch_events(under(layout.CAPS), 0, note))
    server.events = {f: (_event(f"{edition}-{f}", f, coop.cap_kw(f)), [f]) for f in coop.sizes}
    began_s = time.monotonic()
    while max(stored_s.values()) > patience_s > time.monotonic() - began_s:
        looks.append(await coop.ask("GET", "status"))
        await asyncio.sleep(LOOK_S)
    watching.cancel()
    return list(stored_s.values()), looks
