"""The check of one feeder's secure aggregation (P5, P7): keepers' totals, and who was summed or named."""

from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from itertools import compress
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.limits.alarms import OVER_LISTING
from lowmere.core.protocol.messages import NAMED_FOR, Check, Query
from lowmere.core.protocol.records import Evidence
from lowmere.lab.checker.invariants import Invariant
from lowmere.lab.checker.keeper import MAX_CHECKS, MIN_SUM
from lowmere.lab.checker.observations import RoundObservations, Subtotal
from lowmere.lab.checker.run_data import Lost, RunData
from lowmere.lab.checker.unmasking import (
    DRAW,
    PRIME,
    UNIT_KW,
    IntegerArray,
    TableLayout,
    noise_of_group,
    pad_of_group,
    section_of,
    wrapped_seeds,
)

ROUNDING_SIGMAS = 3.0  # times the root of the steps' squares: what a bound gains for its farms' rounding

Expect = Callable[[Invariant, object, int, str], None]  # the claim, whether it holds, the round, an example


class Recomputed(NamedTuple):
    """A round's sum as the farms' histories give it, in kW, in the order of its sections."""

    summed_kw: Floats  # what the owner should have found
    noiseless_kw: Floats  # the farms' true values, cut to their connections
    true_kw: Floats  # those with the same noise
    risen_kw: Floats  # day x slot: their demand, with the design rise
    parts: dict[str, "Recomputed"]  # by branch, with "" for the farms on none

    def of_sections(self, names: list[str]) -> "Recomputed | None":
        """The sum of these branches' sections; None if none of them has one."""
        if not (parts := {name: self.parts[name] for name in names if name in self.parts}):
            return None
        by_field = zip(*(each[:4] for each in parts.values()), strict=True)
        summed_kw, noiseless_kw, true_kw, risen_kw = (np.sum(each, 0) for each in by_field)
        return Recomputed(summed_kw, noiseless_kw, true_kw, risen_kw, parts)


def judge_attempts(round: int, told: RoundObservations, expect: Expect) -> None:
    """Checks that each attempt of a round has one set of farms and one challenge.

    Two sets would give away the farms that differ, and each challenge shows a little.
    """
    for attempt, sets in Counter(attempt for attempt, *_ in told.sets).items():
        expect(Invariant.ONE_SET, sets == 1, round, f"{sets} sets for attempt {attempt}")
    for attempt, count in Counter(attempt for attempt, _ in told.challenges).items():
        expect(Invariant.ONE_CHALLENGE, count == 1, round, f"{count} challenges for attempt {attempt}")
    for attempt, _ in told.checks:
        expect(
            Invariant.FEW_CHECKS, 1 <= attempt <= MAX_CHECKS, round, f"farms were asked for attempt {attempt}"
        )
    for attempt, left_out, _ in told.sets:
        _judge_ranges(round, attempt, told.queried[attempt] - set(left_out), told, expect)


def judge_farms(archive: RunData, evidence: Evidence, told: RoundObservations, expect: Expect) -> None:
    """Checks that no farm in a round's sum was out of range, and that no honest farm was named."""
    round = evidence.round
    _judge_ranges(round, evidence.attempts, set(evidence.checked), told, expect)
    # A message may be late, and is then held against its farm in the next round.
    honest = {
        each
        for each, reason in evidence.named.items()
        if reason != OVER_LISTING  # An honest farm may be named for that, which is a claim of its own.
        and not _is_hostile(archive, each, round)
        and not (reason in NAMED_FOR.values() and _is_hostile(archive, each, round - 1))
    }
    expect(Invariant.NAMED, not honest, round, f"{sorted(honest)[:3]} did nothing wrong")


def subtotal_of(archive: RunData, told: RoundObservations) -> Subtotal:
    """The checked farms' draws. Of a farm that drew again after a reboot, the one that keepers were given."""
    whole, given = Subtotal(), set[bytes]()
    whole.add(told.summed)
    for name in told.queries if told.redrawn else ():
        with suppress(Lost):
            if isinstance(query := archive.read_large(name), Query):
                given.update(wrapped_seeds(query.seeds))
    for draws in told.redrawn.values():
        for seeds, part in draws.items():
            if given.intersection(wrapped_seeds(seeds)):
                whole.add(part)
    return whole


def recompute(
    archive: RunData, feeder_id: str, check: Check, whole: Subtotal, told: RoundObservations, expect: Expect
) -> Recomputed:
    """The sum of a check, given every farm in it. Each keeper's total is judged on the way."""
    layout, (site_ids, by_farm) = (
        TableLayout(feeder_id, check),
        zip(*sorted(whole.seeds.items()), strict=True),
    )
    feeder = archive.fleet.feeder_of(site_ids[0])
    sections = [section_of(archive.fleet.site(site_id), feeder) for site_id in site_ids]
    noise = np.zeros_like(whole.shares)
    for number, (group, seeds) in enumerate(zip(check.keepers, zip(*by_farm, strict=True), strict=True)):
        for section, count in Counter(sections).items():
            expect(Invariant.KEEPER, count >= MIN_SUM, check.round, f"section {section} has {count} farms")
            its_seeds = compress(seeds, np.equal(sections, section))
            noise[number, section] = noise_of_group(layout, its_seeds, check.noise_kw)
        due = (whole.shares + noise)[number, : max(sections) + 1].ravel()
        due += pad_of_group(layout, [*seeds, bytes(sections if feeder.tree.summed else ())], len(due))
        for keeper in (card.site_id for card in group):
            total = told.totals.get((check.attempt, keeper))
            if total is not None and not archive.is_made_to("spoil", keeper, check.round):
                _judge_total(check.round, keeper, total, due, expect)
    noise_kw = noise.sum(0) * UNIT_KW
    rounding_kw = np.minimum(whole.steps_kw, ROUNDING_SIGMAS * whole.squared_steps**0.5)
    summed_kw = whole.values_kw + noise_kw + rounding_kw * (layout.kinds != DRAW)
    true_kw, ids = whole.true_kw + noise_kw, ["", *feeder.tree.summed]
    parts = {
        ids[n]: Recomputed(summed_kw[n], whole.true_kw[n], true_kw[n], whole.risen_kw[n], {})
        for n in set(sections)
    }
    return Recomputed(summed_kw.sum(0), whole.true_kw.sum(0), true_kw.sum(0), whole.risen_kw.sum(0), parts)


def _judge_total(round: int, keeper: str, total: bytes, due: IntegerArray, expect: Expect) -> None:
    words = np.frombuffer(total, "<u4") if len(total) == 4 * len(due) else due + PRIME // 2
    wrong = ((words - due + 1) % PRIME > 2).sum()  # The noise's last unit may be rounded the other way.
    expect(
        Invariant.NOISE, not wrong, round, f"{wrong} of {keeper}'s totals are not its shares plus the noise"
    )


def _judge_ranges(
    round: int, attempt: int, summed: set[str], told: RoundObservations, expect: Expect
) -> None:
    if summed:
        unfit = sorted(each for number, each in told.out_of_range if number == attempt and each in summed)
        expect(Invariant.IN_RANGE, not unfit, round, f"{unfit[:3]} were in the sum of attempt {attempt}")


def _is_hostile(archive: RunData, site_id: str, round: int) -> bool:
    return archive.is_made_to("spoil", site_id, round) or archive.is_made_to("lie", site_id, round)
