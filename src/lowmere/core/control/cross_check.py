"""The cross-check of a live battery: its setpoint, its power figure and the farm's meter must move together.

`lowmere farm check` tests that once. But an update can reverse a sign, and a figure can freeze, and the
control step would then drive the battery the wrong way. So when they disagree, the battery is stopped for a
while. It is then on probation, at a tenth of its power, until both figures have followed a step.
One sign of a reversed meter starts that probation too, though a load could explain it, but shows no fault.
"""

import math
from collections import deque
from typing import NamedTuple

from lowmere.core.control.meter_validator import LAG_S, LEAST_MOVE_KW, PLAIN_MOVE
from lowmere.core.control.setpoint_step import MATCH, STILL, TRAILS_S, Moment, Step
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import MAX_RESPONSE_S, RESPONSE_STEP_S

LATE_S = 30.0  # that any battery may take to answer, however prompt it has been
STRIKES = 3  # steps in a row that only one figure follows, where a change of load could explain one
PROBATION, LARGE = 2.0, 10.0  # times the least step that can be judged
PAUSE_S, LONGEST_PAUSE_S = 18.0, 300.0  # The first outlasts a command, so the device's own timer ends that.
FORGIVEN_S = 900.0  # with no new fault, after which the last is not shown, and the pause is short again
SHOWN_S = 30.0  # after its pause, at least: a meter with no sign passes any trial that exports nothing
EASE_EVERY = 12  # response times: the least between two steps that are made only to test the meter


class Fault(NamedTuple):
    """What disagreed."""

    part: str  # as `farm status` names it
    sentence: str
    false_kw: float | None = None  # the battery's figure, if the meter has shown that to be false


class CrossCheck:
    """Give it each sample and each command. It says how much power the battery may be given."""

    def __init__(self) -> None:
        self.fault: Fault | None = None  # until both figures have followed a step
        self._last_fault: Fault | None = None
        self._moments: deque[Moment] = deque()
        self._commands: deque[tuple[float, float]] = deque()  # when each was sent, and its kW
        self._steps: list[Step] = []
        self._told_kw, self._told_until_s = 0.0, -math.inf
        self._least_step_kw = LEAST_MOVE_KW
        self._strikes = self._mirrored = 0  # steps in a row
        self._pause_s, self._paused_until_s = PAUSE_S, -math.inf
        self._is_overdue = False  # to slow down, by its usual response time
        self._eased_kw = math.inf  # the most power, during a step that is made only as a test
        self._eased_s = -math.inf
        self._least_draw_kw = math.inf  # since a clean step was last followed
        self._meter_lag_s = 0.0  # behind the battery's figure, in the steps that both have followed
        self._is_doubted = False  # The meter's sign may have changed. Only a step can tell.

    @property
    def may_be_false(self) -> bool:
        """Whether the last sample rests on a figure that has yet to pass its trial."""
        is_running = bool(self._moments) and abs(self._moments[-1].battery_kw) >= self._least_step_kw
        is_negative = bool(self._moments) and self._moments[-1].draw_kw < self._moments[-1].battery_kw
        is_told = any(kw for _, kw in self._commands)
        return (bool(self.fault) and is_told) or (self._is_doubted and (is_running or is_negative))

    @property
    def _is_on_probation(self) -> bool:
        return bool(self.fault) or self._is_doubted

    def troubles(self, now_s: float) -> dict[str, str]:
        """The sentence for the faulty part, if any."""
        shown_s = FORGIVEN_S if self.fault else SHOWN_S
        is_shown = now_s < self._paused_until_s + shown_s
        return {self._last_fault.part: self._last_fault.sentence} if is_shown and self._last_fault else {}

    def _is_recent(self, now_s: float) -> bool:
        """Whether there has lately been a fault."""
        return now_s < self._paused_until_s + FORGIVEN_S

    def confirm_doubt(self, now_s: float, sentence: str) -> None:
        """The meter has failed another check. If its sign was in doubt, that is now a fault."""
        if self._is_doubted and not self.fault:
            self._stop(now_s, Fault("meter", sentence))

    def must_stop(self, now_s: float, setpoint_kw: float) -> bool:
        """Whether the battery must be stopped with no timer renewed, since it may not be taking its zeros."""
        return now_s < self._paused_until_s or (self._is_overdue and not setpoint_kw)

    def allowed_kw(self, now_s: float, wanted_kw: float) -> float:
        """As much of a setpoint as may be sent."""
        most_kw = min(self._eased_kw, PROBATION * self._least_step_kw if self._is_on_probation else math.inf)
        return 0.0 if now_s < self._paused_until_s else min(max(wanted_kw, -most_kw), most_kw) + 0.0

    def commanded(self, now_s: float, setpoint_kw: float, hold_s: float) -> None:
        """The driver has taken a command. One that failed has no `hold_s`, as nothing is known of it."""
        self._told_kw, self._told_until_s = setpoint_kw, now_s + hold_s
        self._commands.append((now_s, setpoint_kw))
        while self._commands[0][0] < now_s - 2 * MAX_RESPONSE_S:
            self._commands.popleft()

    def checked(self, now_s: float, sample: DeviceSample, rated_kw: float, response_s: float) -> DeviceSample:
        """Take a sample. It is returned with no figure for the battery's power, if that is false."""
        if not math.isfinite(sum(sample[:3])):
            return sample
        self._least_step_kw = least_step_kw(rated_kw)
        if not self._is_false(sample.battery_kw):
            self.fault = self.fault and self.fault._replace(false_kw=None)
            self._judge(now_s, sample, response_s)
        if self.fault and self._is_false(sample.battery_kw):
            self._moments.clear()
            return sample._replace(battery_kw=math.nan, trouble=self.fault.sentence)
        return sample

    def _is_false(self, battery_kw: float) -> bool:
        """Whether it still shows the power that the meter disproved. For a stopped battery, 0 is true."""
        false_kw = (self.fault and self.fault.false_kw) or 0.0
        return abs(false_kw) > self._least_step_kw and abs(battery_kw / false_kw - 1) < STILL

    def _judge(self, now_s: float, sample: DeviceSample, response_s: float) -> None:
        is_told = now_s <= self._told_until_s  # If not, it may run by its own programme.
        told_kw = self._told_kw if is_told or self.fault else sample.battery_kw
        now = Moment(now_s, told_kw, sample.battery_kw, sample.grid_kw + sample.solar_kw, sample.grid_kw)
        self._is_doubted |= self._has_flipped(now)
        self._least_draw_kw = min(self._least_draw_kw, now.draw_kw) if told_kw < 0 else now.draw_kw
        if now_s < self._paused_until_s:
            self._moments.clear()
        if is_told and self._since(now_s - LAG_S):
            self._begin_step(now, response_s)
            self._is_overdue = bool(self._overrun(now, response_s))
            if fault := self._judge_steps(now, response_s) or self._overrun(now, max(response_s, LATE_S)):
                self._stop(now_s, fault)
            elif self._may_have_begun_to_export(now):
                eased_kw = max(-told_kw - PROBATION * self._least_step_kw, 0.0)
                self._eased_kw, self._eased_s = min(self._eased_kw, eased_kw), now_s
            elif abs(told_kw) <= self._eased_kw and not self._awaits_steps(now_s):
                self._ease_if_untested(now, response_s)
        else:
            self._steps, self._is_overdue, self._eased_kw = [], False, math.inf
        self._moments.append(now)
        while self._moments[0].time_s < now_s - 2 * MAX_RESPONSE_S:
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
        may_relapse = self._is_recent(now_s) and not self.fault
        return any(step.kw > 0 or not may_relapse for step in self._steps)

    def _since(self, start_s: float) -> list[Moment]:
        return [each for each in self._moments if each.time_s >= start_s]

    def _begin_step(self, now: Moment, response_s: float) -> None:
        """Watch a change of setpoint that is large enough. On probation, a slow ramp counts as one."""
        before = self._moments[-1]
        is_ramp = self.fault or (self._is_doubted and abs(now.told_kw - before.told_kw) < self._least_step_kw)
        if is_ramp and not any(step.is_trial or self.fault for step in self._steps):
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
        is_clean |= is_test and self._is_recent(now.time_s)
        self._steps.append(Step(before, kw, now.time_s, is_clean, is_test, self._is_doubted))

    def _ease_if_untested(self, now: Moment, response_s: float) -> None:
        """Make a step if none will come: on probation, or when a rise in the draw may really be export."""
        step_kw, recent = (1 + MATCH) * self._least_step_kw, self._since(now.time_s - 2 * TRAILS_S)
        has_risen = all(each.draw_kw > self._least_draw_kw + step_kw and each.told_kw < 0 for each in recent)
        self._eased_kw = (
            0.0 if self._is_on_probation and abs(now.told_kw) >= self._least_step_kw else math.inf
        )
        every_s = 2 * TRAILS_S if self._is_recent(now.time_s) else EASE_EVERY * response_s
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
            self._is_doubted |= is_evidence and step.is_opposed(now)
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
                    return Fault("meter", f"it moved against the battery, {change}: check the grid's sign")
                return Fault(
                    "battery", f"its power moved the wrong way {change}: check its sign", now.battery_kw
                )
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
                    return Fault(
                        "battery", f"its power is frozen: only the meter followed {change}", now.battery_kw
                    )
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
            step.is_clean and self._is_recent(now.time_s)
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
            return Fault("meter", f"it moved against the battery, {change}: check the grid's sign")
        if self._strikes >= STRIKES:
            return Fault("meter", f"it did not show the battery, {change}: check the grid's unit")
        return None

    def _pass(self, step: Step, now: Moment) -> None:
        """Both figures have followed a step. A load may have faked that, if the demand is left below 0."""
        self._steps.remove(step)
        self.fault, self._strikes, self._mirrored = None, 0, 0
        self._is_doubted &= not step.is_trial or now.draw_kw - now.battery_kw < -abs(step.kw)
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
        told_kw += [kw for sent_s, kw in self._commands if sent_s >= start_s]  # A silent meter leaves gaps.
        least_kw, most_kw = (1 + MATCH) * min(told_kw), (1 + MATCH) * max(told_kw)
        if least_kw - self._least_step_kw <= now.battery_kw <= most_kw + self._least_step_kw:
            return None
        last = self._moments[-1]
        draw_kw, battery_kw = now.draw_kw - last.draw_kw, now.battery_kw - last.battery_kw
        is_false = abs(draw_kw - battery_kw) > abs(draw_kw) + self._least_step_kw
        return Fault(
            "setpoint",
            f"the battery ignores its commands: it reads {now.battery_kw:z.1f} kW, and was told "
            f"{now.told_kw:z.1f} kW (charging is positive); check the signs and units of both",
            now.battery_kw if is_false else None,
        )

    def _stop(self, now_s: float, fault: Fault) -> None:
        is_repeated = self._is_recent(now_s)
        self._pause_s = min(2 * self._pause_s, LONGEST_PAUSE_S) if is_repeated else PAUSE_S
        self.fault = self._last_fault = fault
        self._strikes, self._paused_until_s = 0, now_s + self._pause_s


def least_step_kw(rated_kw: float) -> float:
    """The least move of a battery that even a coarse meter must show."""
    return max(PLAIN_MOVE * rated_kw, LEAST_MOVE_KW)
