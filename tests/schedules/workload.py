"""A small feeder. Its farms' parts of the hourly sum are real; their slow training and planning are not."""

import random
from functools import cache

import numpy as np
from msgspec.structs import replace

from lowmere.core.control.step import IDLE
from lowmere.core.grid.arrays import Floats, pack
from lowmere.core.grid.history import MeterHistory, Week
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.grid.time import Timetable
from lowmere.core.limits.gaps import Gaps
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.limits.summed import own_load
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.farm.machine import FarmMachine
from lowmere.core.protocol.farm.state import Identity
from lowmere.core.protocol.settings import Settings, Timings
from lowmere.core.secagg.mask_keys import SignedMaskKey, mask_public_key, public_key, sign_card
from lowmere.core.secagg.masks import Keyring
from lowmere.learning.update import MAX_STEP, PARAMETERS, LocalUpdate
from tests.protocol.replicas import credentials

FEEDER_ID, CAP_KW, PEAK_KW, IMPORT_KW = "feeder", 900.0, 30.0, 90.0
FIRST = 20_000 * DAY
SIGNING, ENROLMENT = b"s" * 32, b"e" * 32
REPLICAS = credentials(SIGNING, "abc")
SITES = {
    f"farm-{i:02}": Site(f"farm-{i:02}", 50, Battery(100, 50, 0.95, 0.03), IMPORT_KW, 10) for i in range(12)
}
FEEDER = Feeder(FEEDER_ID, CAP_KW, tuple(SITES.values()), firm_cap_kw=CAP_KW)
SMALLEST_ROSTER = 9


def settings(rng: random.Random) -> Settings:
    """Old entries are deleted as soon as may be, and the day, and so the keepers, may change."""
    timings = Timings(upload_window_s=rng.choice((1, 4)), check_window_s=4, grace_s=rng.choice((0.5, 2)))
    return Settings((FIRST - 4 * rng.randrange(8)) * 900, timings=timings, log_rounds=2)


def roster(rng: random.Random) -> Feeder:
    site_ids = sorted(rng.sample(list(SITES), rng.randint(SMALLEST_ROSTER, len(SITES))))
    return replace(FEEDER, sites=tuple(SITES[site_id] for site_id in site_ids))


def caps(rng: random.Random, first: int, end: int) -> tuple[TemporaryCap, ...]:
    """Now and then, a cap that some rounds can't meet."""
    start = rng.randrange(first, end)
    cap = TemporaryCap(start, min(start + 6, end), rng.choice((100.0, 400.0)), start - 4)
    return (cap,) if rng.random() < 0.3 else ()


@cache
def card(site_id: str) -> SignedMaskKey:
    return sign_card(ENROLMENT, site_id, FEEDER_ID, mask_public_key(secret(site_id)))


@cache
def identity(site_id: str, timetable: Timetable) -> Identity:
    keys = public_key(ENROLMENT), public_key(SIGNING)
    return Identity(card(site_id), secret(site_id), *keys, timetable, REPLICAS[0].replica_list)


def secret(site_id: str) -> bytes:
    return site_id.encode().ljust(32, b".")


# A keyring holds nothing but the keys that it has agreed, which are the same in every schedule.
keyring = cache(Keyring)


@cache
def values_kw(site_id: str) -> Floats:
    """The farm's part of every hourly sum. It bids nothing."""
    return own_load(SITES[site_id], week(site_id), FIRST, ()).idle_kw


def contribution(rng: random.Random) -> LocalUpdate:
    """Never the same twice, as after a reboot."""
    step = [rng.uniform(-MAX_STEP, MAX_STEP) for _ in PARAMETERS]
    return LocalUpdate(
        pack(step),
        rng.random(),
        rng.random() / 10,
        pack([PEAK_KW] * DAY_PARTS),
        PEAK_KW,
        True,
        step[0] + 0.05,
        step[1] / 4,
    )


@cache
def week(site_id: str) -> Week:
    readings, rng = MeterHistory(unknown_kw=50.0), np.random.default_rng(int(site_id[-2:]))
    readings.record(FIRST - 7 * DAY, rng.uniform(PEAK_KW / 2, PEAK_KW, 7 * DAY), np.zeros(7 * DAY))
    return readings.week_before(FIRST)


def make_quick(machine: FarmMachine, rng: random.Random) -> None:
    """Every week is the same, updates are random, and the battery is idle."""
    site_id = machine.site.site_id
    machine.round._local_update = lambda *_: contribution(rng)
    machine.round._check_vector = lambda *_: values_kw(site_id)
    machine.round._gaps = lambda *_: Gaps()
    machine.round._prepare = lambda *_: None
    machine.round._bids_in = lambda *_: None
    machine.battery._step_inputs = lambda *_: IDLE
