"""Routes that show the money that farms have saved together."""

import asyncio
from datetime import datetime, time, timedelta
from typing import Annotated
from zoneinfo import ZoneInfo

from msgspec import Meta

from lowmere.core.grid.time import local_time
from lowmere.core.protocol.savings import DaysSaving
from lowmere.core.protocol.settings import Settings
from lowmere.replica.api.feeders import for_feeders, named_feeders, read_settings
from lowmere.replica.api.routes import RequestContext, Routes
from lowmere.store.feeder_log import count_evidence, read_evidence

routes = Routes()

SEARCHED_ROUNDS = 24  # of a day whose last round had no sum


@routes.get("/api/v1/feeders/{feeder_id}/savings", role="viewer")
async def list_savings(
    call: RequestContext, feeder_id: str, days: Annotated[int, Meta(ge=1, le=30)] = 30
) -> list[DaysSaving]:
    """What a feeder's farms saved on each day up to yesterday, newest first.

    Each figure is from the next day's first secure sum, with that sum's noise, and without its absent farms.
    A day before the feeder's first round is left out.
    """
    await named_feeders(call.client, feeder_id)
    settings = await read_settings(call)
    found = await asyncio.gather(*(_last_summed(call, feeder_id, settings, ago) for ago in range(days)))
    return [each for each in found if each]


@routes.get("/api/v1/savings", role="viewer")
async def list_yesterdays_savings(call: RequestContext) -> dict[str, DaysSaving]:
    """What each feeder's farms saved yesterday. A feeder that has had no secure sum today is left out."""
    sizes, settings = await named_feeders(call.client, None), await read_settings(call)
    found = await for_feeders(call, sizes, lambda call, each: _last_summed(call, each, settings, 0))
    return {feeder_id: each for feeder_id, each in found.items() if each}


async def _last_summed(
    call: RequestContext, feeder_id: str, settings: Settings, days_ago: int
) -> DaysSaving | None:
    """The saving that a feeder last summed on that day."""
    day = local_time(call.clock.now_s(), settings.timezone).date() - timedelta(days_ago)
    midnights = (datetime.combine(day + timedelta(n), time(), ZoneInfo(settings.timezone)) for n in (0, 1))
    before, last = (settings.round_at(each.timestamp() - 0.001) for each in midnights)
    for limit in (1, SEARCHED_ROUNDS) if last > max(before, 0) else ():
        found = await read_evidence(
            call.client, feeder_id, max(before, 0) + 1, limit, True, last, call.fetch_segment
        )
        found.sort(key=lambda each: -each.round)
        if saving := next((each.saving for each in found if each.saving), None):
            return saving if before > 0 and await count_evidence(call.client, feeder_id, 1, before) else None
        if not found:
            break
    return None
