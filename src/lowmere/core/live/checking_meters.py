"""Meters that check a live sum of draws: a feeder's lone one, and all those of a feeder with branches.

A reading less the sum would show a farm that is missing from it, so they keep their readings (P5). Each says
only by how much it reads more than the sum with all its reserves. That excess is reserved too. It also says
whether it reads over a cap, which a sum can miss while the load is in its reserves. If two keep saying so,
part of the reserves counts as load for a while. If one does, large farms' floors do.

Each also says whether it vouches for the sum without the guard. While one does and none objects, most of the
guard is freed: if that meter is sound no farm is hiding load, and if it is the one fault, the sum is true.
One that reads less than the sum allows vouches for nothing. journal/decisions/one-meter-vouches.md has the
trials.
"""

import math
from collections.abc import Collection, Iterator
from typing import NamedTuple

from msgspec import Struct

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.bounded import Bounded
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.live.means import Flow
from lowmere.core.live.meters import ALARM_AFTER_S, METERS_NEEDED
from lowmere.core.live.regulator import Measurement
from lowmere.core.secagg.live.values import TICK_S

ANSWER_LIFE_S = 30.0
# A meter answers by the lower half of its last 10 s, so it tells too little while batteries step up.
HELD_ANSWERS = 12  # An excess ends only after so many lower ones.
CONFIRMED_AFTER = 3  # sums in a row that miss what two meters read
CONFIRMING_S = 2 * CONFIRMED_AFTER * TICK_S  # those sums, and the time for batteries to answer
CONFIRMED_STEP = 0.25  # of the cap: the overload that is then assumed. Finer steps would trace a farm.
JUST_OVER_KW = 1.0  # by which a flow is taken to pass its cap, when a meter says only that it does
DOUBTED_S = 900.0  # after an objection, nobody is asked to vouch: more answers would trace the hidden load
TOLERANCE, TOLERATED_NOISE = 0.02, 3.0  # of the cap, and times the sum's noise: a sound meter's difference


class Question(NamedTuple):
    """What the meters are asked after a sum. `Compare` carries it."""

    allowed_kw: float
    cap_kw: float
    unguarded_kw: float | None
    branch_id: str
    caps_kw: tuple[float, float | None]
    least_kw: float | None = None


class Answer(NamedTuple):
    """What a meter says to a question."""

    over_sum_kw: float  # by how much it reads more than the sum, if that is beyond the reserves; or 0
    vouches: bool | None = None  # None if that was not asked
    over_cap: int = 0  # 1 if it reads over the import cap, and -1 if over the export cap
    cap_kw: float = 0.0  # that cap, when it was asked
    is_about_a_sum: bool = True  # or else there was none, and only `over_cap` counts
    under_sum_kw: float = 0.0  # as `over_sum_kw`, towards export


class CheckingMeters(Struct, dict=True, omit_defaults=True):
    """What the meters of one feeder or branch have answered."""

    answers: dict[str, tuple[float, Answer]] = {}  # the last of each meter, with its time
    # By meter, its last answers about a sum: when, and by how much it read more than the sum, or less.
    differences: dict[str, list[tuple[float, float]]] = {}
    objected_s: float | None = None
    missed: int = 0  # sums in a row
    confirmed: tuple[float, float] | None = None  # when two showed load that the sum lacks; its kW

    def __post_init__(self) -> None:
        self._vouched_s: dict[str, float] = {}  # by meter, if its last answer did
        self._first_asked_s, self._asked_s = math.inf, -math.inf

    def keep_only(self, meter_ids: Collection[str]) -> None:
        """Forget what any other meter said."""
        self.answers = {each: answer for each, answer in self.answers.items() if each in meter_ids}
        self._vouched_s = {each: at_s for each, at_s in self._vouched_s.items() if each in meter_ids}
        self.differences = {each: held for each, held in self.differences.items() if each in meter_ids}

    def note_question(self, now_s: float) -> None:
        """Note that the meters are asked something. Their silence shows nothing otherwise."""
        self._first_asked_s, self._asked_s = min(self._first_asked_s, now_s), now_s

    def about_sum(self, now_s: float, asked: Question, seen: Measurement, least_kw: float) -> Question:
        """A question about the caps, and about the last signal's sum, whose least is `least_kw`."""
        reserve_kw = sum(seen.reserves_kw.values()) - seen.reserves_kw.get("meter_excess_kw", 0.0)
        counted_kw = float(seen.draw_kw + reserve_kw)
        slack_kw = tolerated_kw(asked.caps_kw[0], seen.noise_kw)
        unguarded_kw = float(counted_kw - seen.reserves_kw.get("guard_kw", 0.0) + slack_kw)
        return asked._replace(
            allowed_kw=counted_kw + float(seen.freed_kw),
            unguarded_kw=None if self.is_doubted(now_s) else unguarded_kw,
            least_kw=float(least_kw - slack_kw * (asked.caps_kw[1] is None)),  # An export cap allows none.
        )

    def read(self, now_s: float, meter_id: str, answer: Answer) -> None:
        """Take an answer."""
        self.answers[meter_id] = now_s, answer
        self._vouched_s[meter_id] = now_s if answer.vouches and not answer.under_sum_kw else -math.inf
        if not answer.is_about_a_sum:
            return
        differs = answer.over_sum_kw or -answer.under_sum_kw
        self.differences[meter_id] = [*self.differences.get(meter_id, ()), (now_s, differs)][-HELD_ANSWERS:]
        if answer.vouches is False:
            self.objected_s = now_s

    def alarms(self, meter_ids: Collection[str]) -> Iterator[Alarm]:
        """For each meter that has long given no answer, or has long told of an excess."""
        due_s = self._asked_s - ALARM_AFTER_S
        for meter_id in sorted(meter_ids):
            answered_s = self.answers[meter_id][0] if meter_id in self.answers else -math.inf
            held = self.differences.get(meter_id, ())
            differing = [(at_s, kw) for at_s, kw in held if kw and answered_s - at_s < HELD_ANSWERS * TICK_S]
            if max(answered_s, self._first_asked_s) <= due_s:
                yield Alarm(AlarmKind.METER_FAULT, f"meter {meter_id} has no reading that can be used")
            elif len(differing) >= CONFIRMED_AFTER and differing[-1][0] - differing[0][0] >= ALARM_AFTER_S:
                more, what = (
                    ("less import or more export", "solar") if differing[-1][1] < 0 else ("more", "load")
                )
                text = f"meter {meter_id} reads {more} than the farms' sum and its reserves"
                yield Alarm(AlarmKind.METERS_DIFFER, f"{text}, so it is wrong, or some {what} is not summed")

    def is_answering(self, now_s: float) -> bool:
        """Whether any meter has lately said if it reads over the cap."""
        return any(abs(now_s - at_s) <= ANSWER_LIFE_S for at_s, _ in self.answers.values())

    def over_cap(self, now_s: float, cap_kw: float, side: int) -> list[str]:
        """The meters that read over this cap: on import if `side` is 1, and on export if it is -1."""
        return [
            meter_id
            for meter_id, (at_s, each) in self.answers.items()
            if each.over_cap == side and each.cap_kw >= cap_kw and abs(now_s - at_s) <= ANSWER_LIFE_S
        ]

    def checked(self, now_s: float, summed: Flow, cap_kw: float, side: int) -> Flow:
        """A sum's flow, raised to over its cap if a meter reads that. It takes two to be sure."""
        if under_kw := max(self.beyond_sum_kw(now_s, -1).values(), default=0.0):
            read_kw, (least_kw, most_kw) = summed.kw - side * under_kw, summed.bounds
            summed = summed._replace(bounds=Bounded(min(least_kw, read_kw), max(most_kw, read_kw)))
        if not (meters := self.over_cap(now_s, cap_kw, side)):
            return summed
        over_kw, (least_kw, most_kw) = cap_kw + JUST_OVER_KW, summed.bounds_alone
        kw, most_kw = max(summed.kw, over_kw), max(most_kw, over_kw)
        bounds = Bounded(max(least_kw, over_kw) if len(meters) >= METERS_NEEDED else least_kw, most_kw)
        lifted_kw = min(summed.lifted_kw, kw - over_kw)  # The meter shows only that it is over the cap.
        return Flow(
            kw,
            bounds,
            f"only the meter {meters[0]} shows it",
            untold_kw=max(most_kw - summed.unreserved_kw - kw, 0.0) + lifted_kw,
            unreserved_kw=summed.unreserved_kw,
            lifted_kw=lifted_kw,
        )

    def beyond_sum_kw(self, now_s: float, side: int) -> dict[str, float]:
        """By meter, the most that it has lately read beyond the sum in one direction, if past its bounds."""
        return {
            meter_id: max(0.0, *lately_kw)
            for meter_id, held in self.differences.items()
            if (lately_kw := [side * kw for at_s, kw in held if abs(now_s - at_s) < DOUBTED_S])
        }

    def judged(self, now_s: float, seen: Measurement, cap_kw: float) -> Measurement:
        """A sum's measurement, with the overload that two witnesses confirm as load. Call it for each sum.

        The sum itself is one, for as much as it reads over the cap.
        """
        sure_kw, (at_s, kw) = seen.draw_kw - seen.unsure_kw, self.confirmed or (-math.inf, 0.0)
        kw = kw if _is_held(now_s, at_s) else 0.0
        meters = len(self.over_cap(now_s, cap_kw, 1))
        is_over = meters + (sure_kw + seen.lifted_kw > cap_kw and seen.lifted_kw > kw) >= METERS_NEEDED
        self.missed = (self.missed + 1) * (is_over and sure_kw <= cap_kw + 2 * seen.noise_kw)
        if self.missed == CONFIRMED_AFTER:
            step_kw = (1 + CONFIRMED_STEP) * cap_kw - sure_kw
            kw = max(kw, float(step_kw if meters >= METERS_NEEDED else seen.lifted_kw))
            self.missed, self.confirmed = 0, (now_s, kw)
        elif kw:
            kw += min(_make_up_kw(now_s, at_s, kw), CONFIRMED_STEP * cap_kw)
        return seen._replace(unsure_kw=seen.unsure_kw - min(kw, seen.unsure_kw + seen.reserve_kw))

    def is_doubted(self, now_s: float) -> bool:
        """Whether a meter has lately refused to vouch."""
        return self.objected_s is not None and abs(now_s - self.objected_s) < DOUBTED_S

    def freed_kw(self, now_s: float, guard_kw: float, unnoticed_kw: float, response_s: float) -> float:
        """The part of the guard that need not be reserved now."""
        is_vouched_for = any(abs(now_s - at_s) <= ANSWER_LIFE_S for at_s in self._vouched_s.values())
        if not is_vouched_for or self.is_doubted(now_s):
            return 0.0
        return freeable_kw(guard_kw, unnoticed_kw, response_s)


def _is_held(now_s: float, confirmed_s: float) -> bool:
    """Whether an overload still counts. It is tested again as an interval begins, with time to make up."""
    return confirmed_s - DOUBTED_S < now_s < ((confirmed_s + DOUBTED_S / 2) // INTERVAL_S + 1) * INTERVAL_S


def _make_up_kw(now_s: float, confirmed_s: float, over_kw: float) -> float:
    """The load that counts besides, for the time that it took to confirm an overload in this interval.

    It waits until meters could have confirmed more. Sooner, it would hide from them that more is there.
    """
    from_s, end_s = confirmed_s + CONFIRMING_S, (confirmed_s // INTERVAL_S + 1) * INTERVAL_S
    return over_kw * CONFIRMING_S / (end_s - from_s) if from_s <= now_s < end_s else 0.0


def freeable_kw(guard_kw: float, unnoticed_kw: float, response_s: float) -> float:
    """The part of the guard that a meter frees by vouching.

    What stays covers a lie that can go unnoticed, and a whole one until the meter and the batteries answer.
    """
    late_s = ANSWER_LIFE_S + TICK_S + response_s
    return max(guard_kw * (1 - late_s / INTERVAL_S) - unnoticed_kw, 0.0)


def tolerated_kw(cap_kw: float, noise_kw: float) -> float:
    """By how much a meter may read more than a sum and still vouch for it."""
    return TOLERANCE * cap_kw + TOLERATED_NOISE * noise_kw


def unnoticed_kw(cap_kw: float, noise_kw: float) -> float:
    """The most that a farm can hide from a meter for long.

    No farm knows a sum's noise, so the meter objects to any more than this at one sum in six, or oftener.
    """
    return tolerated_kw(cap_kw, noise_kw) - noise_kw
