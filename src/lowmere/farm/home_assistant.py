"""Shows the figures of the farmer's page in Home Assistant, as sensors."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from datetime import date
from typing import Any

from lowmere.core.grid.time import local_time
from lowmere.devices.home_assistant import HomeAssistant
from lowmere.farm.database import Account
from lowmere.farm.farmer_view import FarmerView, plan_spans

log = logging.getLogger(__name__)

SHOW_EVERY_S = 60.0
_LONGEST_STATE = 255

Sensor = tuple[object, dict[str, Any]]  # its state, or None, and its attributes


async def keep_showing(home: HomeAssistant, view: Callable[[], Awaitable[FarmerView]]) -> None:
    """Send every sensor every minute, since Home Assistant forgets them when it restarts."""
    has_failed = False
    try:
        while True:
            try:
                for key, (state, attributes) in _sensors(await view()).items():
                    text = "unknown" if state is None else str(state)[:_LONGEST_STATE]
                    name = {"friendly_name": f"Lowmere {key.replace('_', ' ')}"}
                    await home.show(f"sensor.lowmere_{key}", text, attributes | name)
                has_failed = False
            except Exception as error:  # Whatever answers at that address must not stop the farm.
                if not has_failed:
                    log.warning("Home Assistant is not kept up to date: %s", error)
                has_failed = True
            await asyncio.sleep(SHOW_EVERY_S)
    finally:
        await home.close()


def _sensors(view: FarmerView) -> dict[str, Sensor]:
    live = view.live

    def iso(unix_s: float) -> str:
        return local_time(unix_s, live.timezone).isoformat(timespec="seconds")

    def money(accounts: dict[date, Account]) -> Sensor:
        history = {str(day): round(each.saving, 2) for day, each in accounts.items() if each.measured_h}
        unit = {"device_class": "monetary", "unit_of_measurement": live.currency} if live.currency else {}
        return history.get(str(next(iter(accounts), ""))), {"history": history, **unit}

    plan = [
        {"start": iso(span.start_s), "end": iso(span.end_s), "action": span.action, "kw": round(span.kw, 1)}
        for span in plan_spans(live.plan)
    ]
    sent, until_s = {total.kind: total.messages for total in view.sent}, live.keep_full_until_s
    return {
        "status": (live.reason, {"problems": view.problems, "as_of": view.now.isoformat(timespec="seconds")}),
        "plan": (plan[0]["action"] if plan else None, {"plan": plan}),
        "saving_today": money(view.days),
        "saving_this_month": money(view.months),
        "keep_full_until": (until_s and iso(until_s), {"device_class": "timestamp"}),
        "messages_sent": (sum(sent.values()) if view.days else None, {"by_kind": sent}),
    }
