"""The messages that a farm sends, in a farmer's words. `summary.MESSAGE_MEANINGS` has each kind's fields."""

from typing import NamedTuple


class SentGroup(NamedTuple):
    """Kinds of message that serve one purpose."""

    title: str
    holds: str
    kinds: tuple[str, ...]


SENT_GROUPS = (
    SentGroup(
        "Keeping in touch",
        "the farm's name, its listed sizes, its public keys, the time, and which caps it has heard",
        ("Application", "Hello", "Ping", "Renew", "EditionWanted"),
    ),
    SentGroup(
        "Health reports",
        "the software's version, which parts have a fault, and how fast the battery answers",
        ("HealthReport",),
    ),
    SentGroup(
        "What it has learned",
        "small changes to the shared settings, two scores, and the farm's rounded peak for each four hours",
        ("Update",),
    ),
    SentGroup(
        "Hourly figures",
        "the farm's load, plan, bids and saving, masked so that only the feeder's sum can be read",
        ("MaskedShare",),
    ),
    SentGroup(
        "Live readings",
        "the farm's draw or the battery's power, masked in the same way, and any load beyond its connection",
        ("TickReport", "Report"),
    ),
    SentGroup(
        "Help with the masks",
        "random numbers with which farms hide and check each other's figures; no reading of this farm",
        ("PadStock", "Stock", "Sketch", "StockSketch", "MaskTotal", "EntryAnswer", "TickAnswer"),
    ),
    SentGroup(
        "Receipts",
        "that the farm has saved the co-op's new limits, or a copy of them that the co-op had lost",
        ("Ack", "SiteConfigAck", "NewerVersion"),
    ),
    SentGroup(
        "Asking for the weather",
        "the farm's place to about 10 km, which goes to the weather service and not to the co-op",
        ("WeatherRequest",),
    ),
)
