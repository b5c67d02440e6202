"""Routes for the co-op's public holidays, which farms' forecasts allow for."""

from datetime import date
from typing import Annotated

from msgspec import Meta

from lowmere.core.grid.holidays import MOST_HOLIDAYS, day_of, digest_of
from lowmere.replica.api.routes import Conflict, Done, RequestContext, Routes
from lowmere.replica.ownership.heartbeat import refuse_if_outvoted
from lowmere.store import layout
from lowmere.store.audit import AuditEvent
from lowmere.store.catalogue import put_holidays, read_holidays

routes = Routes()


@routes.get("/api/v1/holidays", role="viewer")
async def list_holidays(call: RequestContext) -> list[date]:
    """The public holidays, in order."""
    await refuse_if_outvoted(call.client)
    return await read_holidays(call.client)


@routes.post("/api/v1/holidays", role="operator")
async def set_holidays(
    call: RequestContext, body: Annotated[list[date], Meta(max_length=MOST_HOLIDAYS)], replaces: str = ""
) -> Done:
    """Replace the public holidays. They are dates in the co-op's time zone, and change no price or limit.

    Any `replaces` must be the SHA-256 of the present dates, in order and joined by commas.
    """
    await call.read(layout.HOLIDAYS)  # so that the commit fails if they change after the comparison
    if replaces and replaces != digest_of(await read_holidays(call.client)):
        raise Conflict("the holidays have been changed since they were read; export them again")
    dates = sorted(set(body))
    what = f"set {len(dates)} holiday(s), from {dates[0]} to {dates[-1]}" if dates else "removed all holidays"
    await call.commit(AuditEvent(what), put_holidays(map(day_of, dates)))
    return Done(f"{what[0].upper()}{what[1:]}. Farms get them now.")
