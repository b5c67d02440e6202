"""The month's proof: a feeder's draw and cap in each quarter-hour, signed for the network operator."""

import asyncio
import csv
import io
import itertools
from collections.abc import Iterable
from datetime import datetime, tzinfo
from typing import Annotated

from msgspec import Meta

from lowmere.core.grid.site import Feeder
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.means import interval_verdict
from lowmere.core.live.record import DrawRecord
from lowmere.core.live.status import EXPORT, IMPORT, constraint_name
from lowmere.core.protocol.proof import SignedProof, sign_proof
from lowmere.replica.api.feeders import read_settings
from lowmere.replica.api.routes import NotFound, RequestContext, Routes
from lowmere.replica.ownership.heartbeat import refuse_if_outvoted
from lowmere.replica.signer.signing import read_credentials
from lowmere.runtime.tables.times import zone_named
from lowmere.runtime.tables.writing import as_text_cell
from lowmere.store.client import read_record
from lowmere.store.draws import Draws, RecordedDraw, draws_in, merged, read_draws
from lowmere.store.layout import FeederKeys
from lowmere.store.upgrade import is_upgraded

routes = Routes()

Month = Annotated[str, Meta(pattern=r"^2\d{3}-(0[1-9]|1[0-2])$")]
COLUMNS = (
    *("feeder_id", "constraint", "start", "measured_by", "measured_s", "draw_kw", "least_kw", "most_kw"),
    *("cap_kw", "over_cap", "excess_kw", "doubt", "binding_s"),
)
OVER_CAP = {"under": "no", "may_be_over": "possibly", "over": "yes", "not_measured": "unknown"}  # by verdict
RECORDED_WITHIN_S = 60  # of an interval's end


@routes.get("/api/v1/feeders/{feeder_id}/proof", role="operator", for_networks=True)
async def get_proof(
    call: RequestContext, feeder_id: str, month: Month, timezone: str = "", until_s: int | None = None
) -> SignedProof:
    """A month's draws and caps as CSV, with this replica's signature.

    If the replicas' tables of the present month end at different times, ask them all for one `until_s`.
    """
    await refuse_if_outvoted(call.client)
    zone, (year, number) = (
        zone_named(timezone or (await read_settings(call)).timezone),
        map(int, month.split("-")),
    )
    start_s = datetime(year, number, 1, tzinfo=zone).timestamp()
    end_s = datetime(year + number // 12, number % 12 + 1, 1, tzinfo=zone).timestamp()
    now_s = call.clock.now_s()
    end_s = min(end_s, now_s, now_s - RECORDED_WITHIN_S if until_s is None else max(until_s, 0))
    intervals = range(int(start_s // INTERVAL_S), int(end_s // INTERVAL_S))
    draws = await _recorded(call, feeder_id, intervals) if intervals else {}
    if not any(draws.values()):
        raise NotFound(f"no whole quarter-hour of a feeder {feeder_id} is recorded for {month}")
    caps = []
    if not await is_upgraded(
        call.client
    ):  # 0.7.0 adds today's caps, and a majority must sign the same table.
        caps = _caps_of(await read_record(call.client, FeederKeys(feeder_id).roster, Feeder))
    table = await asyncio.to_thread(proof_table, feeder_id, intervals, draws, zone, caps)
    signed = sign_proof(table.encode(), read_credentials(call.config))
    return SignedProof(table, int(intervals.stop * INTERVAL_S), signed)


async def _recorded(call: RequestContext, feeder_id: str, intervals: range) -> Draws:
    """With what is so far only in the last owner's record, as after an outage. The next will file that."""
    record = await read_record(call.client, FeederKeys(feeder_id).live, DrawRecord)
    unfiled = {at: each for at, each in draws_in(record).items() if at[0] in intervals} if record else {}
    filed = await read_draws(call.client, feeder_id, intervals.start, intervals.stop, call.fetch_segment)
    return merged(filed, unfiled)


def _caps_of(feeder: Feeder | None) -> list[str]:
    """The names of the constraints that it has besides its import cap."""
    if not feeder:
        return []
    names = [constraint_name("branch", each.branch_id) for each in feeder.branches]
    names += [
        constraint_name(EXPORT, each.branch_id) for each in feeder.branches if each.export_cap_kw is not None
    ]
    return names + [EXPORT] * (feeder.export_cap_kw is not None)


def proof_table(
    feeder_id: str,
    intervals: range,
    draws: Draws,
    zone: tzinfo | None,
    caps: Iterable[str] = (),
) -> str:
    """One row for each interval and each constraint that has a record or is among `caps`, measured or not."""
    writer = csv.DictWriter(text := io.StringIO(), COLUMNS, extrasaction="ignore")
    writer.writeheader()
    names = dict.fromkeys([IMPORT, *sorted({name for _, name in draws}.union(caps))])
    for name, interval in itertools.product(names, intervals):
        start = datetime.fromtimestamp(interval * INTERVAL_S, zone).isoformat(timespec="minutes")
        writer.writerow(
            {"feeder_id": as_text_cell(feeder_id), "constraint": name, "start": start}
            | _figures(draws.get((interval, name)))
        )
    return text.getvalue()


def _figures(draw: RecordedDraw | None) -> dict[str, str]:
    if not draw:
        return {"measured_by": "nothing", "measured_s": "0", "over_cap": OVER_CAP["not_measured"]}
    bounds, draw_kw, cap_kw = draw.bounds, draw.mean_w / 1000, draw.cap_w / 1000
    verdict = interval_verdict(bounds, cap_kw, draw.covered_s)
    figures_kw = {"draw_kw": draw_kw, "least_kw": bounds.least, "most_kw": bounds.most, "cap_kw": cap_kw}
    figures_kw["excess_kw"] = max(draw_kw - cap_kw, 0)
    return {name: f"{kw:.3f}" for name, kw in figures_kw.items()} | {
        "measured_by": "feeder meters and " * draw.has_both_sources
        + ("feeder meters" if draw.is_metered else "sum of farms"),
        "measured_s": str(draw.covered_s),
        "over_cap": OVER_CAP[verdict],
        "doubt": _doubt(draw) if verdict == "may_be_over" else "",
        "binding_s": "" if draw.binding_s is None else str(draw.binding_s),
    }


def _doubt(draw: RecordedDraw) -> str:
    if not draw.is_bounded:
        return "an earlier release recorded it"
    doubts = [f"{INTERVAL_S - draw.covered_s:.0f} s were not measured"] * (draw.covered_s < INTERVAL_S)
    doubts += ["a sum can't see all load"] * (not draw.is_metered)
    return ", and ".join(doubts) or "the meters differed, or they or the clock were in doubt"
