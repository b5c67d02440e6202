"""What farms, keepers and the owner must agree on for a secure sum, and what a farm holds each check to."""

import hashlib
from operator import attrgetter

from msgspec import UNSET
from msgspec.structs import replace

from lowmere.core.grid.site import Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.grid.time import Timetable
from lowmere.core.limits.summed import LAYOUT
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import Check, Query
from lowmere.core.secagg.masks import Refusal, SumContext

# Attempts in one round, by all its owners together. Each is another noisy look at the same readings.
MAX_CHECKS = 6
MAX_ATTEMPTS = 3  # by one owner
MAX_GROWTH = 2.0  # how many times the installed battery or connection a farm lets the roster list


def outlook_digest(outlook: RoundInputs) -> bytes:
    """The SHA-256 of the time and the caps that a check is about. It is the same on every tariff."""
    common = replace(outlook.without_prices(), nominal_cap_kw=float(outlook.nominal_cap_kw))
    # No farm's values depend on these, and the last release's outlooks lack them.
    common = replace(
        common.with_limits({}), export_cap_kw=UNSET, export_caps=UNSET, stepped_caps=UNSET, parents=UNSET
    )
    common = replace(common, holidays=UNSET)
    return hashlib.sha256(encode(common)).digest()


def sum_context(feeder_id: str, asked: Check | Query) -> SumContext:
    """The context of the sum that a check asks for, or that a keeper is asked about."""
    if isinstance(asked, Query):
        subject, kinds = asked.subject, asked.kinds
    else:
        subject = hashlib.sha256(encode((asked.candidates, asked.outlook_sha256))).digest()
        kinds = LAYOUT.kinds.tobytes()
    return SumContext(encode((feeder_id, asked.round, asked.attempt)), subject, kinds, asked.noise_kw)


def noise_factor(attempt: int) -> float:
    """How many times the feeder's noise an attempt has. Those that only a second owner needs have twice it.

    A round's sums together then leave over a third of the noise. See
    journal/measurements/replaced-tests-restored.md.
    """
    return 1.0 if attempt <= MAX_ATTEMPTS else 2.0


def enforce_privacy_budget(
    asked: Check | Query, timetable: Timetable, now_s: float, least_noise_kw: float
) -> None:
    """Raises Refusal for a sum that is about another time, over the round's budget, or short of noise."""
    if asked.round < (earliest := timetable.earliest_round(now_s)):
        raise Refusal(f"`round` is {asked.round}, but by the farm's clock it must be at least {earliest}")
    if not 1 <= asked.attempt <= MAX_CHECKS:
        raise Refusal(f"`attempt` is {asked.attempt}, but a round has at most {MAX_CHECKS}")
    if not asked.noise_kw >= (least_noise_kw := noise_factor(asked.attempt) * least_noise_kw):
        raise Refusal(f"`noise_kw` is {asked.noise_kw:g}, but must be at least {least_noise_kw:g}")


def refuse_if_outgrown(listed: Site, installed: Site) -> None:
    """Raises Refusal if the replicas list a battery or connection far larger than the installer confirmed.

    Those bound a farm's part of the sum, so false ones would lift it out of the noise. The farm still runs
    by the listing, and is reserved for by it, so a true one is safe while it waits for the installer.
    """
    for field in "battery.kwh", "battery.kw", "import_kw", "export_kw":
        found, confirmed = map(attrgetter(field), (listed, installed))
        if found > MAX_GROWTH * confirmed:
            raise Refusal(
                f"`site.{field}` is listed as {found:g}, over {MAX_GROWTH:g} times the {confirmed:g} in "
                "farm.toml; if the listing is right, put it in farm.toml and restart the controller"
            )
