"""A summary for the farmer: what the farm is doing, what it has saved, and what it has sent."""

import os
from pathlib import Path
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.grid.site import DAY
from lowmere.farm.config import FarmConfig
from lowmere.farm.database import FarmDatabase, SentMessage, Total
from lowmere.farm.pending import PendingFile
from lowmere.farm.status import RunningStatus, ask, is_claimed
from lowmere.runtime.clock import INTERVAL_S

MESSAGE_MEANINGS = {
    "Application": "the farm's name and public keys, to join the co-op",
    "WeatherRequest": "to the weather service: the farm's place to 0.1 degrees, and any key for that service",
    "HealthReport": "its software's version, which parts have a fault, and its battery's response time",
    "Hello": "the farm's name, public keys and public sizes, and the time by its clock",
    "Ping": "'are you there?', and the time by its clock",
    "EditionWanted": "that it lacks the newest caps and orders, and its public sizes",
    "Update": "a step for each learned parameter, two scores, its hours of sun, and rounded peaks in kW",
    "MaskedShare": "its load, bids, plan and saving, masked so that only the feeder's sum can be read",
    "Sketch": "as a keeper, its part in checking other farms' proofs",
    "MaskTotal": "as a keeper, the sum of other farms' masks",
    "Ack": "that it has saved a round's outcome",
    "SiteConfigAck": "that it has saved a changed share, battery, connection or part of a cap",
    "Renew": "its name and public key, to renew its certificate or get one for a new key",
    "NewerVersion": "the co-op's own signed outcome, given back after a restore",
    "PadStock": "shares of an hour's one-time pads for the live sum; no reading",
    "TickReport": "its draw or battery power under a one-time pad, and any load beyond its connection",
    "StockSketch": "as a keeper: its part in checking other farms' pads",
    "EntryAnswer": "as a keeper: its share of the live sum, with noise",
}
# The last release's names for three of those.
MESSAGE_MEANINGS |= {
    "Stock": MESSAGE_MEANINGS["PadStock"],
    "Report": MESSAGE_MEANINGS["TickReport"],
    "TickAnswer": MESSAGE_MEANINGS["EntryAnswer"],
}


class Saving(Struct, frozen=True):
    """Money saved against an idle battery, after wear. Energy that is still stored counts as a cost."""

    day: float
    week: float
    in_all: float  # Only this has the saving on demand charges, which go by the month.


class FarmSummary(Struct, frozen=True):
    """What `lowmere farm status` shows."""

    site_id: str
    feeder_id: str
    state: Literal["running", "not answering", "stopped"]
    shadow: bool
    problems: list[str]
    live: RunningStatus | None
    saving: Saving | None
    sent_totals: list[Total]
    sent: list[SentMessage]


def summarise_farm(config: FarmConfig, now_s: float, messages: int | None) -> FarmSummary:
    """A farm's summary, with its last `messages` other than pings; or if None, every one that is kept."""
    folder = Path(config.data_dir)
    live, logbook, now = ask(folder), FarmDatabase(folder), int(now_s // INTERVAL_S)
    shadow, troubles = (live.shadow, dict(live.troubles)) if live else (config.shadow, {})
    try:
        saving = Saving(*(logbook.saving(first, shadow) for first in (now - DAY + 1, now - 7 * DAY + 1, 0)))
        peaks = logbook.peaks(range(now + 31 * DAY), shadow)
        saving = replace(saving, in_all=saving.in_all + sum(each.saving for each in peaks))
        pending = left.messages if (left := PendingFile(folder).load()) else []
        totals, sent = logbook.totals(pending), logbook.messages(messages, pending)
    except OSError as error:
        saving, totals, sent = None, [], []
        troubles.setdefault("logbook", str(error))
    if live and live.fallback:
        troubles["fallback"] = live.fallback
    is_mute = not live and is_claimed(folder)
    if is_mute and os.statvfs(folder).f_flag & os.ST_RDONLY:
        troubles["disk"] = f"{folder} is read-only, so the controller can save nothing, and can't answer"
    return FarmSummary(
        site_id=config.site.site_id,
        feeder_id=config.feeder_id,
        state="running" if live else "not answering" if is_mute else "stopped",
        shadow=shadow,
        problems=[f"{part}: {sentence}" for part, sentence in troubles.items()],
        live=live,
        saving=saving,
        sent_totals=totals,
        sent=sent,
    )
