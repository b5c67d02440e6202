"""A small feeder. Its farms' replays are real. Their training and planning are not, since they are slow."""

import random
from functools import cache

import numpy as np

from lowmere.grid.feeder import Feeder
from lowmere.grid.history import Readings, Week
from lowmere.grid.site import DAY, Battery, Site
from lowmere.limits import worst_case as allowance
from lowmere.protocol.farm import Identity
from lowmere.protocol.policy import DAY_PARTS, MAX_STEP, PARAMETERS, Contribution, Floats, Policy, pack
from lowmere.protocol.settings import Settings, TemporaryCap, Timings
from lowmere.protocol.timetable import Timetable
from lowmere.secagg.cards import Card, mask_public_key, public_key, sign_card
from lowmere.secagg.masks import Keyring

FEEDER_ID, CAP_KW, PEAK_KW = "feeder", 600.0, 30.0
FIRST = 20_000 * DAY
SIGNING, ENROLMENT = b"s" * 32, b"e" * 32
SITES = {f"farm-{i:02}": Site(f"farm-{i:02}", 50, Battery(100, 50, 0.95, 0.03)) for i in range(12)}
SMALLEST_ROSTER = 9


def settings(rng: random.Random) -> Settings:
    """Old entries are deleted as soon as may be, and the day, and so the keepers, may change."""
    timings = Timings(upload_window_s=rng.choice((1, 4)), check_window_s=4, grace_s=rng.choice((0.5, 2)))
    return Settings((FIRST - 4 * rng.randrange(8)) * 900, timings=timings, log_rounds=2)


def roster(rng: random.Random) -> Feeder:
    site_ids = sorted(rng.sample(list(SITES), rng.randint(SMALLEST_ROSTER, len(SITES))))
    return Feeder(FEEDER_ID, CAP_KW, tuple(SITES[site_id] for site_id in site_ids))


def caps(rng: random.Random, first: int, end: int) -> tuple[TemporaryCap, ...]:
    """Now and then, a cap that some rounds can't meet."""
    start = rng.randrange(first, end)
    cap = TemporaryCap(start, min(start + 6, end), rng.choice((100.0, 400.0)), start - 4)
    return (cap,) if rng.random() < 0.3 else ()


@cache
def card(site_id: str) -> Card:
    return sign_card(ENROLMENT, site_id, FEEDER_ID, mask_public_key(_secret(site_id)))


@cache
def identity(site_id: str, timetable: Timetable) -> Identity:
    return Identity(card(site_id), _secret(site_id), public_key(ENROLMENT), public_key(SIGNING), timetable)


def _secret(site_id: str) -> bytes:
    return site_id.encode().ljust(32, b".")


# A keyring holds nothing but the keys that it has agreed, which are the same in every schedule.
keyring = cache(Keyring)


def replay_kw(site_id: str, candidates: tuple[Policy, ...]) -> Floats:
    return allowance.replay(SITES[site_id], _week(site_id), FIRST, candidates, CAP_KW)


def contribution(rng: random.Random) -> Contribution:
    """Never the same twice, as after a reboot."""
    step = [rng.uniform(-MAX_STEP, MAX_STEP) for _ in PARAMETERS]
    return Contribution(pack(step), rng.random(), rng.random() / 10, pack([PEAK_KW] * DAY_PARTS))


class QuickPilot:
    def __init__(self, site_id: str, rng: random.Random) -> None:
        self._site_id, self._rng = site_id, rng

    def train(self, *_: object) -> Contribution:
        return contribution(self._rng)

    def replay(self, candidates: tuple[Policy, ...], *_: object) -> Floats:
        return replay_kw(self._site_id, candidates)

    def observe(self, *_: object) -> None:
        """Every week is the same."""

    def setpoint(self, *_: object) -> float:
        return 0.0


@cache
def _week(site_id: str) -> Week:
    readings, rng = Readings(unknown_kw=50.0), np.random.default_rng(int(site_id[-2:]))
    readings.record(FIRST - 7 * DAY, rng.uniform(PEAK_KW / 2, PEAK_KW, 7 * DAY), np.zeros(7 * DAY))
    return readings.week_before(FIRST)
