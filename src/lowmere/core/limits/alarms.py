"""What the cap check tells the operator about the feeder's load, its farms and its sums."""

import numpy as np

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Bools, Floats
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.grid.tariff import RoundInputs, caps_kw
from lowmere.core.limits.inequality import Terms
from lowmere.core.limits.reserve import FarmBounds
from lowmere.core.limits.summed import Summed

OVER_LISTING = "it reports more load than its listed connection"  # why such a farm is named
MOST_TOLD = 3  # farms beyond their connections that get an alarm each
HOURS_NOISE_TAIL = 3.5  # The mean of an hour's values is further above its own mean once in 100,000.
OVERSTATED = 2.0  # times all farms' highest demand together: more than rounding and a day's change explain


def overloads(load_kw: Floats, load_alone: Terms, cap_kw: Floats, noise_kw: float) -> tuple[Alarm, ...]:
    """What a sum shows of the load. Nothing pages: the sum may hold guesses, and the live loop measures."""
    raised = []
    hours = (np.arange(DAY)[:, None] + np.arange(INTERVALS_PER_HOUR)) % DAY
    over_kw = (load_kw - cap_kw)[hours].mean(1) - HOURS_NOISE_TAIL * noise_kw
    if over_kw.max() > 0:
        text = f"with idle batteries, load is forecast to be over the cap, by at least {_most(over_kw)}"
        raised.append(Alarm(AlarmKind.OVERLOAD_FORECAST, text))
    if (is_over := load_alone.total_kw > cap_kw).any():
        first = slot_in_words(int(is_over.argmax()))
        text = f"forecast load and reserves are over the cap even with no charging, first at {first}"
        raised.append(Alarm(AlarmKind.NO_ROOM_TO_CHARGE, text))
    return tuple(raised)


def withheld_overload(
    farms: FarmBounds, unsummed_kw: Floats, checked: Bools, load_alone: Terms, cap_kw: Floats
) -> tuple[Alarm, ...]:
    """A notice if the load would fit but for what one checked farm has withheld, given as farm x slot."""
    if (over_kw := load_alone.total_kw - cap_kw).max() <= 0:
        return ()
    if (spare_kw := (unsummed_kw * checked[:, None] - over_kw).min(1)).max() < 0:
        return ()
    text = (
        f"the load would fit but for the time that {farms.site_ids[spare_kw.argmax()]} left out of its "
        "readings: import its history, or if it can't be trusted, overrule it"
    )
    return (Alarm(AlarmKind.NO_ROOM_TO_CHARGE, text),)


def overstated_peaks(summed: Summed, farms: FarmBounds, checked: Bools) -> tuple[Alarm, ...]:
    """A notice if a checked farm declares a usual peak that all of them together have never reached."""
    declared_kw = farms.usual_kw.max(1) * (checked & ~farms.is_unheard)
    if declared_kw.max() <= OVERSTATED * max(demand_kw := summed.days_kw.max(), 1.0):
        return ()
    text = (
        f"{farms.site_ids[declared_kw.argmax()]} may overstate its peak: it declares "
        f"{declared_kw.max():.0f} kW, and all checked farms together used at most {demand_kw:.0f} kW"
    )
    return (Alarm(AlarmKind.PEAKS_OVERSTATED, text),)


def without_a_sum(load_alone: Terms, outlook: RoundInputs) -> tuple[Alarm, ...]:
    """What farms' usual peaks say when there is no sum.

    Peaks need not coincide, so they often add up to more than the usual cap. That pages only under a
    temporary cap, which nothing has checked and the feeder has no record of keeping.
    """
    over_kw = load_alone.total_kw - caps_kw(outlook)
    over_lowered_kw = np.where(np.isclose(caps_kw(outlook), outlook.nominal_cap_kw), 0, over_kw)
    words = "if farms' reported peaks coincide, load will be over the cap, by"
    if over_lowered_kw.max() > 0:
        text = f"a temporary cap could not be checked, and {words} {_most(over_lowered_kw)}"
        charging_kw = load_alone.absent_charging_kw[over_lowered_kw.argmax()]
        text += ", with what silent farms may charge" * bool(charging_kw)
        return (Alarm(AlarmKind.TEMPORARY_CAP_UNCHECKED, text),)
    over_kw -= load_alone.absent_charging_kw
    return (Alarm(AlarmKind.PEAKS_OVER_CAP, f"{words} {_most(over_kw)}"),) if over_kw.max() > 0 else ()


def beyond_connections(farms: FarmBounds) -> tuple[Alarm, ...]:
    """An alarm for each of the farms that declare most beyond their connections, and one for the rest."""
    over = np.flatnonzero(farms.is_over_listing)
    worst = over[np.argsort(-farms.beyond_kw[over], kind="stable")]
    texts = [
        f"{farms.site_ids[i]} reports a peak of {farms.import_kw[i] + farms.beyond_kw[i]:.0f} kW, beyond its "
        f"listed connection of {farms.import_kw[i]:.0f} kW. The excess is reserved for: check the roster"
        for i in worst[:MOST_TOLD]
    ]
    if more := len(worst[MOST_TOLD:]):
        texts.append(f"more farms report peaks beyond their listed connections: {more}")
    return tuple(Alarm(AlarmKind.BEYOND_CONNECTION, text) for text in texts)


def on_branch(branch_id: str, alarm: Alarm) -> Alarm:
    """The alarm, as one about this branch."""
    return Alarm(alarm.kind, f"on branch {branch_id}, {alarm.text}")


def slot_in_words(slot: int) -> str:
    """The time of day at which a slot starts."""
    return f"{slot // 4:02}:{slot % 4 * 15:02} UTC"


def _most(over_kw: Floats) -> str:
    return f"{over_kw.max():.0f} kW at {slot_in_words(int(over_kw.argmax()))}"
