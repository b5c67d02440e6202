"""The health of a farm's battery and figures: every condition, what it allows, and how it ends.

A figure is one device's reported value. The checks only report what they find, and `decide.py` only applies
this table. A condition lasts while its check finds it. The exception is trust in the cross-check of setpoint,
battery and meter: a stopped battery shows nothing, so that has the states and transitions below.
"""

import math
from collections.abc import Iterable
from enum import Enum, auto
from typing import NamedTuple

from lowmere.core.control.meter_validator import LEAST_MOVE_KW, PLAIN_MOVE

PAUSE_S, LONGEST_PAUSE_S = 18.0, 300.0  # The first outlasts a command, so the device's own timer ends that.
FORGIVEN_S = 900.0  # with no new fault, after which the last is not shown, and the pause is short again
SHOWN_S = 30.0  # after its pause, at least: a meter with no sign passes any trial that exports nothing
NONE, TENTH, FULL = 0.0, 2.0, math.inf  # of the battery's power, in units of `least_step_kw`


class Effect(NamedTuple):
    """What a condition does."""

    why: str  # for the farmer, after "It is held back, as"
    charge: float = FULL
    discharge: float = FULL
    part: str = ""  # under which `farm status` and the co-op are shown a fault; empty if it is none
    is_gap: bool = False  # Demand is not recorded.
    is_unsummed: bool = False  # The draw is kept out of the live sum.


class Condition(Effect, Enum):
    """Everything that can be wrong or in doubt. Of two faults of one part, the later row is shown."""

    # battery_controller.py and meter_validator.py, which give their own sentence for each part
    UNREADABLE = Effect("it has no readings and clock that it can trust", NONE, NONE)
    LOAD_MAY_BE_HIDDEN = Effect("its meter reads far less than on other days", NONE, NONE)
    OUTPUT_LIMITED = Effect("its inverter has no timer, and so is always held at its fallback limit")
    # checks.py
    METER_LATE = Effect("its meter's readings may be old", TENTH, FULL, "meter")
    METER_IN_WATTS = Effect("its meter reads far beyond its connection", is_gap=True, is_unsummed=True)
    # rescaled.py
    METER_WILD = Effect("its meter often gives impossible figures", NONE, NONE)
    METER_FAINT = Effect("it is testing a meter that reads almost nothing", TENTH, NONE)
    UNIT_IN_DOUBT = Effect("a figure's unit may have changed", is_gap=True)
    OUT_OF_STEP = Effect("one of its figures trails the others")
    SOLAR_FALSE = Effect("its solar figure is false", part="solar", is_gap=True)
    METER_FALSE = Effect("its meter's figure is false", part="meter", is_gap=True, is_unsummed=True)
    # cross_check.py, and `Health` below
    STOPPED = Effect("it was stopped when its figures disagreed", NONE, NONE)
    ON_TRIAL = Effect("it is testing whether its figures agree", TENTH, TENTH)
    EASED = Effect("it is easing off to test its meter")
    OVERDUE = Effect("it is slow to stop")
    RUNS_WHILE_FAULTY = Effect("its figures have yet to pass their test", is_gap=True)
    RUNS_WHILE_SUSPECT = Effect("its meter has yet to pass its test")  # Demand is held back until it has.
    METER_DISPROVED = Effect("its meter did not follow it", part="meter", is_gap=True, is_unsummed=True)
    POWER_DISPROVED = Effect("its power figure did not follow it", part="battery")
    OVERRUN = Effect("it ran harder than it was told to", part="setpoint")
    # checks.py
    UNTRIED = Effect("`lowmere farm check` has not tried it", NONE, NONE, "battery")
    LISTING_REFUSED = Effect("its driver refuses the co-op's listing", NONE, NONE, "battery")
    TIMEOUT_UNLISTED = Effect("the co-op keeps no room for its long timeout", NONE, NONE, "battery")
    # battery_response.py
    CHARGE_UNSEEN = Effect("no figure shows it charging", NONE, FULL)
    DISCHARGE_UNSEEN = Effect("no figure shows it discharging", FULL, NONE)
    POWER_FAINT = Effect("its power figure may be 1,000 times too small", TENTH, TENTH)
    STALLED = Effect("it has not answered its commands to discharge")
    AWAITS_METER = Effect("the meter may be stuck, so slow charging waits for its figure to change", NONE)
    POWER_MAY_BE_HIDDEN = Effect("its power figure may be stuck at 0", is_gap=True)


class Finding(NamedTuple):
    """A condition that a check has found."""

    condition: Condition
    sentence: str = ""  # for the installer, if it is a fault
    charge_kw: float = math.inf  # These two limit the battery further than the condition's row does.
    discharge_kw: float = math.inf


class Scale(Enum):
    """What is known of figures that `lowmere farm check` could not try, and that may hide demand."""

    PROVED = auto()
    UNPROVED = auto()  # The farm counts at its connection.
    DOUBTED = auto()  # It also charges nothing. So it is if nobody has said whether it has solar panels.


class Trust(Enum):
    """How far the cross-check trusts the battery's and the meter's figures."""

    SOUND = auto()
    SUSPECT = auto()  # The meter's sign may have changed, though a load could explain what was seen.
    FAULTY = auto()
    FAULTY_AND_SUSPECT = auto()


class Evidence(Enum):
    """What the cross-check can see."""

    OPPOSED = auto()  # The meter jumped to its opposite, or answered one step of the battery the wrong way.
    DISPROVED = auto()  # No load can explain the figures.
    FOLLOWED = auto()  # Both figures followed a step.
    TRIAL_PASSED = auto()  # They followed a step that began while the meter was suspect.


TRANSITIONS = {
    (Trust.SOUND, Evidence.OPPOSED): Trust.SUSPECT,
    (Trust.SOUND, Evidence.DISPROVED): Trust.FAULTY,
    (Trust.SUSPECT, Evidence.DISPROVED): Trust.FAULTY_AND_SUSPECT,
    (Trust.SUSPECT, Evidence.TRIAL_PASSED): Trust.SOUND,
    (Trust.FAULTY, Evidence.OPPOSED): Trust.FAULTY_AND_SUSPECT,
    (Trust.FAULTY, Evidence.FOLLOWED): Trust.SOUND,
    (Trust.FAULTY, Evidence.TRIAL_PASSED): Trust.SOUND,
    (Trust.FAULTY_AND_SUSPECT, Evidence.FOLLOWED): Trust.SUSPECT,
    (Trust.FAULTY_AND_SUSPECT, Evidence.TRIAL_PASSED): Trust.SOUND,
}


class Health:
    """One farm's conditions at its last sample, and its state of trust."""

    def __init__(self) -> None:
        self.found: dict[Condition, Finding] = {}
        self.trust = Trust.SOUND
        self.paused_until_s = -math.inf
        self._pause_s = PAUSE_S
        self._fault: Finding | None = None  # the cross-check's last

    def __contains__(self, condition: Condition) -> bool:
        return condition in self.found

    @property
    def is_faulty(self) -> bool:
        """Whether the cross-check's last fault has yet to be cleared by a step."""
        return self.trust in (Trust.FAULTY, Trust.FAULTY_AND_SUSPECT)

    @property
    def is_suspect(self) -> bool:
        """Whether the meter's sign is in doubt."""
        return self.trust in (Trust.SUSPECT, Trust.FAULTY_AND_SUSPECT)

    @property
    def is_gap(self) -> bool:
        """Whether the last sample's demand must not be recorded."""
        return any(each.is_gap for each in self.found)

    @property
    def troubles(self) -> dict[str, str]:
        """The sentence for each faulty part."""
        return {each.part: self.found[each].sentence for each in Condition if each.part and each in self}

    def had_recent_fault(self, now_s: float) -> bool:
        """Whether the cross-check has lately found a fault."""
        return now_s < self.paused_until_s + FORGIVEN_S

    def note(self, evidence: Evidence) -> None:
        """Take the transition for this evidence, if there is one."""
        self.trust = TRANSITIONS.get((self.trust, evidence), self.trust)

    def disprove(self, now_s: float, fault: Finding) -> None:
        """Stop the battery for a pause, which doubles if faults repeat. It is then on trial."""
        self._pause_s = min(2 * self._pause_s, LONGEST_PAUSE_S) if self.had_recent_fault(now_s) else PAUSE_S
        self._fault, self.paused_until_s = fault, now_s + self._pause_s
        self.note(Evidence.DISPROVED)

    def note_obeyed(self, now_s: float) -> None:
        """The battery runs as it was told, so it no longer overruns. Only a whole step ends its trial."""
        if (
            self._fault
            and self._fault.condition is Condition.OVERRUN
            and now_s > self.paused_until_s + SHOWN_S
        ):
            self._fault = None

    def update(self, now_s: float, findings: Iterable[Finding]) -> None:
        """Replace the conditions with a new sample's findings, and those that follow from the trust."""
        self.found = {each.condition: each for each in findings}
        if now_s < self.paused_until_s:
            self.found[Condition.STOPPED] = Finding(Condition.STOPPED)
        elif self.trust is not Trust.SOUND:
            self.found[Condition.ON_TRIAL] = Finding(Condition.ON_TRIAL)
        if self._fault and now_s < self.paused_until_s + (FORGIVEN_S if self.is_faulty else SHOWN_S):
            self.found[self._fault.condition] = self._fault


def present(conditions: dict[Condition, bool]) -> list[Finding]:
    """A finding for each condition that is marked true."""
    return [Finding(condition) for condition, is_found in conditions.items() if is_found]


def least_step_kw(rated_kw: float) -> float:
    """The least move of a battery that even a coarse meter must show."""
    return max(PLAIN_MOVE * rated_kw, LEAST_MOVE_KW)
