"""Why the battery is doing what it does, in one sentence for the farmer. Pure: one turn's figures go in."""

import math
from typing import NamedTuple

from lowmere.core.control.decide import Limit
from lowmere.core.control.health import Condition
from lowmere.core.control.planner import Targets
from lowmere.core.control.step import Bounds
from lowmere.core.grid.site import Site

IDLE_KW = 0.5
_NEAR = 0.02  # of the battery's kWh: a level that is this near has been reached
_FOR_EXPORT = "to keep the feeder's export under its cap"
_OVER_LIMIT = "the farm's mean draw is over the limit that now applies"
_LIMITS = {
    Limit.CLOSED: "the co-op's hourly check, which closed charging",
    Limit.SITE: "the network operator's limit for this farm",
    Limit.CONNECTION: "the farm's connection",
    Limit.DRAW: "the farm's award from the co-op",
    Limit.GRANT_ENDING: "a late live signal",
}
_FOR_PEAK = "to hold down the peak that sets the month's demand charge"
_VERBS = {  # before the battery has followed its setpoint, and after
    "charge": ("Starting to charge", "Charging"),
    "discharge": ("Starting to discharge", "Discharging"),
    "idle": ("Stopping", "Idle"),
}


class Situation(NamedTuple):
    """What the control step went by, and what it decided."""

    site: Site
    targets: Targets
    bounds: Bounds
    bound: Limit | Condition | None  # that its setpoint has reached
    grant_kw: float  # the most that it may charge; negative if it is asked to discharge
    load_kw: float
    stored_kwh: float
    setpoint_kw: float
    keeps_full: bool
    price: str  # in words; empty if none is known
    is_refilling: bool
    is_cut_off: bool  # from the co-op
    is_shedding: bool  # by the last signal, since the feeder's export was over its cap
    mean_load_kw: float = 0.0  # in this quarter-hour so far
    measured_kw: float | None = None  # of the battery, which follows its setpoint late; None in shadow mode
    is_refused: bool = False  # It is cut off because the co-op turned it away.
    binding: str | None = None  # the branch whose cap is the tightest, or "" for the feeder; None if unknown

    @property
    def why_cut_off(self) -> str:
        """Why it hears nothing from the co-op."""
        return "it has been turned away by the co-op" if self.is_refused else "it can't reach the co-op"

    @property
    def network(self) -> str:
        """Whose room is short. Only a fresh signal says which of the caps above the farm that is."""
        if self.binding is not None:
            return f"its branch ({self.binding})" if self.binding else "the feeder"
        return f"its branch ({self.site.branch_id}) or the feeder" if self.site.branch_id else "the feeder"

    @property
    def usable_kwh(self) -> float:
        """What is stored above the backup."""
        return self.stored_kwh - self.site.backup_kwh

    @property
    def near_kwh(self) -> float:
        """A difference in charge that is too small to speak of."""
        return _NEAR * self.site.battery.kwh


class Holder(NamedTuple):
    """What bounds a battery. The first two fields are as in a `Situation`."""

    bound: Limit | Condition | None
    binding: str | None
    lacks_signal: bool = False

    @property
    def in_words(self) -> str:
        """A few, for a table; none if nothing bounds it."""
        if not isinstance(self.bound, Limit):
            return "a fault on the farm" if self.bound else ""
        if self.lacks_signal and self.bound in (Limit.GRANT, Limit.DRAW, Limit.CLOSED):
            return "the limit for a farm with no live signal"
        caps = {None: "the cap of its branch or of the feeder", "": "the feeder's cap"}
        return _LIMITS.get(self.bound) or caps.get(self.binding, f"the cap of branch {self.binding}")


def action_of(battery_kw: float, idle_kw: float = IDLE_KW) -> str:
    """The word for a battery's power: charge, discharge or idle."""
    return "charge" if battery_kw > idle_kw else "discharge" if battery_kw < -idle_kw else "idle"


def reason(now: Situation) -> str:
    """What the battery does and why. It holds no figure that keeps changing.

    It begins with Charging, Discharging or Idle once the measured power agrees, and until then with
    Starting or Stopping.
    """
    action = action_of(now.setpoint_kw)
    has_followed = now.measured_kw is None or action_of(now.measured_kw) == action
    verb = _VERBS[action][has_followed]
    purpose, limit = _why_it_would_charge(now), _what_limits(now)
    held = f" It is held back, as {limit}." if limit else ""
    if action == "discharge":
        return f"{verb} {_why_discharging(now)}.{held}"
    if action == "charge":
        return f"{verb} {purpose or 'to reach the level that it planned'}.{held}"
    if isinstance(now.bound, Condition):
        return f"{verb}: {limit}."
    if purpose and limit:
        return f"{verb}. It would charge {purpose}, but {limit}."
    return f"{verb}: {_why_idle(now)}."


def _why_discharging(now: Situation) -> str:
    """A limit is named as the cause only if the farm's own figures are over it."""
    if now.usable_kwh > now.targets.keep_kwh:
        return f"to run the farm, since grid power costs more now ({now.price}) than what it has stored"
    if now.grant_kw < 0:
        return f"to relieve {now.network}, whose load is over its cap"
    if max(now.load_kw, now.mean_load_kw) > now.bounds.site_limit_kw <= now.bounds.share_kw:
        return "to keep within the network operator's limit for this farm"
    if now.load_kw > now.bounds.share_kw:
        return "to keep the farm within its fixed share of the feeder"
    if max(now.load_kw, now.mean_load_kw) > now.targets.peak_limit_kw:
        return _FOR_PEAK
    if now.targets.required_discharge:
        return f"to relieve {now.network}, whose load is forecast to be over its cap"
    if now.mean_load_kw > now.bounds.share_kw:
        return "to make up for load above the farm's fixed share earlier in this quarter-hour"
    cause = f"{now.why_cut_off}, and so has a lower limit" if now.is_cut_off else _OVER_LIMIT
    return f"to give back this quarter-hour's charge, since {cause}"


def _why_it_would_charge(now: Situation) -> str:
    """Empty if it has no wish to."""
    battery, targets = now.site.battery, now.targets
    near_kwh = 0.0 if now.setpoint_kw > IDLE_KW else now.near_kwh
    if now.is_refilling:
        return "to refill the backup for power cuts"
    if now.keeps_full:
        return "because keep full is on" if now.stored_kwh < battery.kwh - near_kwh else ""
    is_spare = now.load_kw < -IDLE_KW and now.setpoint_kw <= IDLE_KW - now.load_kw
    if is_spare and now.usable_kwh < targets.from_surplus_kwh - near_kwh:
        return "from the farm's spare solar power"
    if max(now.usable_kwh, 0.0) < targets.from_grid_kwh - near_kwh:
        if math.isfinite(targets.peak_limit_kw):
            return f"at {now.price}, to use when power is dear or {_FOR_PEAK}"
        return f"while power is cheap ({now.price}), to use when it is dear"
    is_capped = math.isfinite(now.bounds.export_share_kw)
    is_own = now.bounds.export_kw < now.site.connection_kw[1] and now.load_kw < -now.bounds.export_kw
    purpose = (
        "to keep its export within the network operator's limit for this farm" if is_own else _FOR_EXPORT
    )
    return purpose if is_capped and now.setpoint_kw > IDLE_KW else ""


def _what_limits(now: Situation) -> str:
    """Empty if nothing does."""
    if isinstance(now.bound, Condition):
        return now.bound.why
    if now.is_cut_off and abs(now.setpoint_kw) <= IDLE_KW:
        return f"{now.why_cut_off}, which grants the room for that"
    if now.bound:
        return now.bound.value.format(network=now.network)
    is_at_peak = max(now.load_kw, now.mean_load_kw) + now.setpoint_kw > now.targets.peak_limit_kw - IDLE_KW
    return "more would raise the month's demand charge" if is_at_peak and now.setpoint_kw >= -IDLE_KW else ""


def _why_idle(now: Situation) -> str:
    is_full = now.stored_kwh >= now.site.battery.kwh - now.near_kwh
    if now.keeps_full:
        return "keep full is on" + ", and the battery is full" * is_full
    if not now.price:
        return "the co-op has sent no prices to plan by"
    if now.usable_kwh <= now.near_kwh:
        left = "only the backup for power cuts is left" if now.site.backup_kwh else "the battery is empty"
        return f"{left}, and it is waiting for a better time to charge"
    if now.load_kw <= IDLE_KW:
        return "the farm needs nothing from the grid" + ", and the battery is full" * is_full
    if now.is_shedding and now.usable_kwh > now.targets.keep_kwh:
        return f"the farm is using its neighbours' solar, {_FOR_EXPORT}"
    return f"its charge is worth more later than power costs now ({now.price})"
