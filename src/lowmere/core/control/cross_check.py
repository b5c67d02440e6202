"""The cross-check of a live battery: its setpoint, its power figure and the farm's meter must move together.

`lowmere farm check` tests that once. But an update can reverse a sign, and a figure can freeze, and the
control step would then drive the battery the wrong way. This file only gathers the evidence. `health.py` says
what follows: a pause, and then a trial at a tenth of the battery's power, until both figures follow a step.
"""

import math
from collections import deque
from typing import NamedTuple

from lowmere.core.control.battery_response import LEAST_KW
from lowmere.core.control.commands import KEPT_S, CommandHistory
from lowmere.core.control.health import (
    TENTH,
    Condition,
    Evidence,
    Finding,
    Health,
    Trust,
    least_step_kw,
    present,
)
from lowmere.core.control.meter_validator import LAG_S, LEAST_MOVE_KW
from lowmere.core.control.setpoint_step import MATCH, STILL, TRAILS_S, Moment, Step, matches
from lowmere.core.grid.samples import Sample
from lowmere.core.grid.site import RESPONSE_STEP_S

LATE_S = 30.0  # that any battery may take to answer, however prompt it has been
STRIKES = 3  # steps in a row that only one figure follows, where a change of load could explain one
LARGE = 10.0  # times the least step that can be judged
EASE_EVERY = 12  # response times: the least between two steps that are made only to test the meter


class Fault(NamedTuple):
    """What disagreed."""

    condition: Condition
    sentence: str
    false_kw: float = 0.0  # the battery's figure, if the meter has shown that to be false


class CrossCheck:
    """Give it each sample. It tells `health` of its evidence."""

    def __init__(self, health: Health, commands: CommandHistory) -> None:
        self._health, self._commands = health, commands
        self.false_kw = 0.0  # the battery's figure, while it still shows a power that was disproved
        self._false_sentence = ""
        self.followed_s = -math.inf  # when both figures were last seen to have followed a step
        self._moments: deque[Moment] = deque()
        self._steps: list[Step] = []
        self._least_step_kw = LEAST_MOVE_KW
        self._strikes = self._mirrored = 0  # steps in a row
        self._is_overdue = False  # to slow down, by its usual response time
        self._eased_kw = math.inf  # the most power, during a step that is made only as a test
        self._eased_s = -math.inf
        self._least_draw_kw = math.inf  # since a clean step was last followed
        self._meter_lag_s = 0.0  # behind the battery's figure, in the steps that both have followed

    def findings(self) -> list[Finding]:
        """Those of the last sample."""
        is_running = bool(self._moments) and abs(self._moments[-1].battery_kw) >= self._least_step_kw
        is_negative = bool(self._moments) and self._moments[-1].draw_kw < self._moments[-1].battery_kw
        is_told = self._health.is_faulty and any(self._commands.sent_kw(self._commands.last.sent_s - KEPT_S))
        found = present(
            {
                Condition.RUNS_WHILE_FAULTY: is_told,
                Condition.RUNS_WHILE_SUSPECT: self._health.is_suspect and (is_running or is_negative),
                Condition.OVERDUE: self._is_overdue,
            }
        )
        if self._eased_kw < math.inf:
            found.append(Finding(Condition.EASED, "", self._eased_kw, self._eased_kw))
        return found

    def stop(self, now_s: float, fault: Finding, false_kw: float = 0.0) -> None:
        """Report a fault, and count evidence afresh."""
        self._health.disprove(now_s, fault)
        self._strikes, self.false_kw, self._false_sentence = 0, false_kw, fault.sentence

    def checked(self, sample: Sample, rated_kw: float, response_s: float) -> Sample:
        """Take a sample. It is returned with no figure for the battery's power, if that is false."""
        if not math.isfinite(sum(sample[:3])):
            return sample
        self._least_step_kw = least_step_kw(rated_kw)
        if not self._is_false(sample.battery_kw):
            self.false_kw = 0.0
            self._judge(sample.taken_s, sample, response_s)
        if self._is_false(sample.battery_kw):
            self._moments.clear()
            return sample._replace(battery_kw=math.nan, trouble=self._false_sentence)
        return sample

    def _is_false(self, battery_kw: float) -> bool:
        """Whether it still shows the power that the meter disproved. For a stopped battery, 0 is true."""
        return abs(self.false_kw) > self._least_step_kw and abs(battery_kw / self.false_kw - 1) < STILL

    def _judge(self, now_s: float, sample: Sample, response_s: float) -> None:
        is_told = now_s <= self._commands.last.ends_s  # If not, it may run by its own programme.
        told_kw = self._commands.last.kw if is_told or self._health.is_faulty else sample.battery_kw
        now = Moment(now_s, told_kw, sample.battery_kw, sample.grid_kw + sample.solar_kw, sample.grid_kw)
        if abs(told_kw) > LEAST_KW and matches(now.battery_kw, told_kw):
            self._health.note_obeyed(now_s)
        if self._has_flipped(now):
            self._health.note(Evidence.OPPOSED)
        self._least_draw_kw = min(self._least_draw_kw, now.draw_kw) if told_kw < 0 else now.draw_kw
        if now_s < self._health.paused_until_s:
            self._moments.clear()
        if is_told and self._since(now_s - LAG_S):
            self._begin_step(now, response_s)
            self._is_overdue = bool(self._overrun(now, response_s))
            if fault := self._judge_steps(now, response_s) or self._overrun(now, max(response_s, LATE_S)):
                self.stop(now_s, Finding(*fault[:2]), fault.false_kw)
            elif self._may_have_begun_to_export(now):
                eased_kw = max(-told_kw - TENTH * self._least_step_kw, 0.0)
                self._eased_kw, self._eased_s = min(self._eased_kw, eased_kw), now_s
            elif abs(told_kw) <= self._eased_kw and not self._awaits_steps(now_s):
                self._ease_if_untested(now, response_s)
        else:
            self._steps, self._is_overdue, self._eased_kw = [], False, math.inf
        self._moments.append(now)
        while self._moments[0].time_s < now_s - KEPT_S:
            self._moments.popleft()

    def _has_flipped(self, now: Moment) -> bool:
        """Whether the meter has jumped to the opposite of its last figure, with the battery steady."""
        if not (recent := self._since(now.time_s - LAG_S)) or abs(now.grid_kw) < self._least_step_kw:
            return False
        powers_kw = [now.battery_kw, *(each.battery_kw for each in recent)]
        is_opposite = abs(now.grid_kw + recent[-1].grid_kw) < MATCH * abs(now.grid_kw)
        return is_opposite and max(powers_kw) - min(powers_kw) < abs(now.grid_kw)

    def _may_have_begun_to_export(self, now: Moment) -> bool:
        """Whether the meter has jumped to import under a discharge. A reversed one shows export so."""
        last, step_kw = self._moments[-1], self._least_step_kw
        most_export_kw = now.draw_kw - now.grid_kw - now.battery_kw  # with no demand at all
        is_jump = last.grid_kw < step_kw and 2 * step_kw < now.grid_kw < most_export_kw + step_kw
        return is_jump and max(now.told_kw, now.battery_kw) < -2 * step_kw

    def _awaits_steps(self, now_s: float) -> bool:
        """Whether a test must wait. Soon after a fault, a discharge that only grows does not hold it up."""
        may_relapse = self._health.had_recent_fault(now_s) and not self._health.is_faulty
        return any(step.kw > 0 or not may_relapse for step in self._steps)

    def _since(self, start_s: float) -> list[Moment]:
        return [each for each in self._moments if each.time_s >= start_s]

    def _begin_step(self, now: Moment, response_s: float) -> None:
        """Watch a change of setpoint that is large enough. On trial, a slow ramp counts as one."""
        before = self._moments[-1]
        is_ramp = self._health.is_faulty or (
            self._health.is_suspect and abs(now.told_kw - before.told_kw) < self._least_step_kw
        )
        if is_ramp and not any(step.is_trial or self._health.is_faulty for step in self._steps):
            before = max(
                reversed(self._since(now.time_s - 2 * TRAILS_S)),
                key=lambda each: abs(now.told_kw - each.told_kw),
            )
        if abs(kw := now.told_kw - before.told_kw) < self._least_step_kw:
            return
        earlier = self._since(before.time_s - response_s - TRAILS_S)
        is_test = before.time_s == self._eased_s
        is_clean = is_test or self._load_swing_kw(before.time_s - TRAILS_S) < MATCH * abs(kw)
        is_clean &= all((each.told_kw - before.told_kw) / kw < MATCH for each in earlier)
        is_clean |= is_test and self._health.had_recent_fault(now.time_s)
        self._steps.append(Step(before, kw, now.time_s, is_clean, is_test, self._health.is_suspect))

    def _ease_if_untested(self, now: Moment, response_s: float) -> None:
        """Make a step if none will come: on trial, or when a rise in the draw may really be export."""
        step_kw, recent = (1 + MATCH) * self._least_step_kw, self._since(now.time_s - 2 * TRAILS_S)
        has_risen = all(each.draw_kw > self._least_draw_kw + step_kw and each.told_kw < 0 for each in recent)
        is_on_trial = self._health.trust is not Trust.SOUND
        self._eased_kw = 0.0 if is_on_trial and abs(now.told_kw) >= self._least_step_kw else math.inf
        every_s = 2 * TRAILS_S if self._health.had_recent_fault(now.time_s) else EASE_EVERY * response_s
        if has_risen and now.told_kw < -step_kw and now.time_s > self._eased_s + every_s:
            step_kw = max(step_kw, self._load_swing_kw(now.time_s - TRAILS_S) / MATCH)
            self._eased_kw = min(self._eased_kw, max(-now.told_kw - step_kw, 0.0))
            self._eased_s = now.time_s

    def _load_swing_kw(self, start_s: float) -> float:
        loads_kw = [each.draw_kw - each.battery_kw for each in self._since(start_s)]
        return max(loads_kw) - min(loads_kw) if len(loads_kw) > 1 else math.inf

    def _judge_steps(self, now: Moment, response_s: float) -> Fault | None:
        for step in self._steps[:]:
            step.note(now)
            is_evidence = not self._may_trail(step, now)
            if is_evidence and step.is_opposed(now):
                self._health.note(Evidence.OPPOSED)
            age_s = now.time_s - step.seen_s
            change = f"when its setpoint moved by {step.kw:+.1f} kW"
            if not step.battery_followed and age_s > RESPONSE_STEP_S and step.meter_followed_s == math.inf:
                self._strikes = 0
            if step.is_followed:
                self._pass(step, now)
            elif is_evidence and step.is_mirrored(now, self._is_suspected(step, now)):
                self._mirrored += 1
                # Behind a late meter, a switching load has longer to fake a step.
                is_plain = not self._meter_lag_s and (
                    step.is_trial or abs(step.kw) > LARGE * self._least_step_kw
                )
                if self._mirrored < STRIKES - is_plain:
                    self._steps.clear()  # A load may have switched. A stop is safe, and is the next test.
                    self._eased_kw = 0.0 if now.told_kw else math.inf
                    return None
                if step.battery_followed:
                    return _reversed_meter(change)
                sentence = f"its power moved the wrong way {change}: check its sign"
                return Fault(Condition.POWER_DISPROVED, sentence, now.battery_kw)
            elif (
                step.battery_moved_s == math.inf
                and now.time_s - step.meter_followed_s > TRAILS_S
                and age_s > response_s + RESPONSE_STEP_S
            ):
                self._steps.remove(step)
                # The longer the meter took, the likelier that a load switched, behind a battery that refuses.
                self._strikes = (
                    self._strikes + 1 if step.meter_followed_s < step.seen_s + RESPONSE_STEP_S else 0
                )
                is_plain = step.shows_frozen(now) and not step.is_beyond_battery(self._least_step_kw)
                if self._strikes >= STRIKES or is_plain:
                    sentence = f"its power is frozen: only the meter followed {change}"
                    return Fault(Condition.POWER_DISPROVED, sentence, now.battery_kw)
            elif age_s > response_s + 2 * TRAILS_S:
                return self._expire(step, now, change)
            elif (
                step.shows_frozen(now)
                and step.meter_followed_s < math.inf
                and not step.is_beyond_battery(self._least_step_kw)
            ):
                self._eased_kw = min(self._eased_kw, abs(now.told_kw))  # The load would seem to be back.
        return None

    def _is_suspected(self, step: Step, now: Moment) -> bool:
        """Whether any opposite move of the meter counts against it, and not only one of the step's size."""
        return (self._mirrored > 0 and not self._meter_lag_s) or (
            step.is_clean and self._health.had_recent_fault(now.time_s)
        )

    def _expire(self, step: Step, now: Moment, change: str) -> Fault | None:
        """End a step that the meter has not followed, though even a late one has settled by now."""
        self._steps.remove(step)
        # A meter that does not move at all is left to the validator.
        is_blind = step.battery_followed and 0 < step.meter_moved_kw < STILL * abs(step.kw)
        self._strikes = self._strikes + 1 if is_blind else 0
        self._mirrored = (
            self._mirrored + 1 if step.is_trial and step.is_timely and step.is_opposed(now) else 0
        )
        if self._mirrored:
            self._steps.clear()  # One change of load must not count twice.
        if self._mirrored >= STRIKES:
            return _reversed_meter(change)
        if self._strikes >= STRIKES:
            sentence = f"it did not show the battery, {change}: check the grid's unit"
            return Fault(Condition.METER_DISPROVED, sentence)
        return None

    def _pass(self, step: Step, now: Moment) -> None:
        """Both figures have followed a step. A load may have faked that, if the demand is left below 0."""
        self._steps.remove(step)
        self._strikes, self._mirrored, self.followed_s = 0, 0, now.time_s
        is_passed = step.is_trial and now.draw_kw - now.battery_kw >= -abs(step.kw)
        self._health.note(Evidence.TRIAL_PASSED if is_passed else Evidence.FOLLOWED)
        lag_s = min(max(step.meter_followed_s - step.battery_moved_s, 0.0), TRAILS_S)
        self._meter_lag_s = lag_s if step.is_clean else max(lag_s, self._meter_lag_s)
        self._least_draw_kw = now.draw_kw if step.is_clean else self._least_draw_kw

    def _may_trail(self, step: Step, now: Moment) -> bool:
        """Whether a late meter can't be showing the step yet, or may be showing an earlier opposite move."""
        if now.time_s < step.battery_moved_s + self._meter_lag_s - RESPONSE_STEP_S:
            return True
        start_s = step.before.time_s - self._meter_lag_s - RESPONSE_STEP_S
        earlier = [each for each in self._since(start_s) if each.time_s < step.before.time_s]
        return self._meter_lag_s > 0 and any(
            (each.battery_kw - step.before.battery_kw) / step.kw > MATCH for each in earlier
        )

    def _overrun(self, now: Moment, response_s: float) -> Fault | None:
        """The fault of a battery that runs harder than any recent setpoint asks, or the other way."""
        is_known = self._moments[0].time_s <= (start_s := now.time_s - response_s - TRAILS_S)
        recent = [*self._since(start_s), now]
        # Until it has had time to answer, it may still be doing what it did before it was first told.
        told_kw = [0.0 if is_known else recent[0].battery_kw, 0.0, *(each.told_kw for each in recent)]
        told_kw += self._commands.sent_kw(start_s)  # A silent meter leaves gaps.
        told_kw += self._commands.stored_kw(start_s)  # A renewed timer runs it until the next arrives.
        least_kw, most_kw = (1 + MATCH) * min(told_kw), (1 + MATCH) * max(told_kw)
        if least_kw - self._least_step_kw <= now.battery_kw <= most_kw + self._least_step_kw:
            return None
        last = self._moments[-1]
        draw_kw, battery_kw = now.draw_kw - last.draw_kw, now.battery_kw - last.battery_kw
        is_false = abs(draw_kw - battery_kw) > abs(draw_kw) + self._least_step_kw
        return Fault(
            Condition.OVERRUN,
            f"the battery ignores its commands: it reads {now.battery_kw:z.1f} kW, and was told "
            f"{now.told_kw:z.1f} kW (charging is positive); check the signs and units of both",
            now.battery_kw if is_false else 0.0,
        )


def _reversed_meter(change: str) -> Fault:
    return Fault(Condition.METER_DISPROVED, f"it moved against the battery, {change}: check the grid's sign")
