"""What any run makes of its fleet and its seed: farms' secrets, the calendar, the tariff and the caps."""

import hashlib

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.price_book import PriceBook
from lowmere.core.protocol.settings import Prices
from lowmere.errors import UserError
from lowmere.lab.fleet.folder import HISTORY, Fleet
from lowmere.learning.rules import rule_names

NOTICE = 11 * INTERVALS_PER_HOUR  # A day's prices are known from 13:00 the day before.


def check_request(fleet: Fleet, rule: str, rounds: int | None) -> None:
    """Raise UserError if the rule is unknown, or the traces are too short for so many rounds."""
    if rule not in rule_names():
        raise UserError(f"--rule is {rule!r}, but the rules are {', '.join(rule_names())}")
    if rounds and rounds > fleet.rounds:
        raise UserError(f"--rounds is {rounds}, but the traces end after {fleet.rounds}")


def farm_secret(seed: int, site_id: str) -> bytes:
    """A simulated farm's secret. All its randomness comes from that, so the same seed gives the same run."""
    return hashlib.sha256(f"lowmere simulated farm {seed} {site_id}".encode()).digest()


def first_interval_of(fleet: Fleet, round: int) -> int:
    """The interval, counted from the Unix epoch, with which a round's hour starts. Rounds count from 1."""
    return fleet.first_interval + HISTORY + (round - 1) * INTERVALS_PER_HOUR


def tariff_days(fleet: Fleet) -> list[Prices]:
    """The fleet's prices, a day at a time, each with the interval in which it is announced."""
    first, days = fleet.first_interval, []
    for tariff_id in fleet.tariff_ids:
        bought, sold, terms = fleet.tariff(tariff_id)
        for midnight in () if terms else range(first - first % DAY, first + len(bought), DAY):
            start = max(midnight, first)
            span = slice(start - first, midnight + DAY - first)
            days.append(Prices(start, pack(bought[span]), pack(sold[span]), midnight - NOTICE, tariff_id))
    return days


def price_book(fleet: Fleet) -> PriceBook:
    """The fleet's tariffs, as a co-op would hold them."""
    terms = {tariff_id: each.terms for tariff_id, each in fleet.tariffs.items() if each.terms}
    return PriceBook(tariff_days(fleet), terms, fleet.timezone, fleet.currency, holidays=fleet.holidays)


def temporary_caps(fleet: Fleet, feeder_id: str) -> list[TemporaryCap]:
    """The fleet's temporary caps on one feeder."""
    return [
        TemporaryCap(
            cap.start,
            cap.end,
            cap.cap_kw,
            cap.announced,
            "",
            cap.branch_id,
            site_id=cap.site_id,
            direction=cap.direction,
        )
        for cap in fleet.caps
        if cap.feeder_id == feeder_id
    ]


def announced_in_mid_round(fleet: Fleet, interval: int) -> list[str]:
    """The feeders that get a new cap in this interval, unless a round starts with it."""
    if (interval - first_interval_of(fleet, 1)) % INTERVALS_PER_HOUR == 0:
        return []
    return sorted({cap.feeder_id for cap in fleet.caps if cap.announced == interval < cap.end})
