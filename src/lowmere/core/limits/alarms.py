"""What the cap check tells the operator about the feeder's load, its farms and its sums.

Only one forecast pages: that load will be over the cap with idle batteries, which no policy can cure. One
sum can't show that, since it is noisy and scales the whole day by the last two hours' demand. So:

    forecast(t) = lowest week's mean load(t) + lowest rise for recent demand(t) - what noise could still add

Each is the lowest in the last SUMS sums. The noise is exponential and never negative, so the lowest of
n sums has a mean noise of noise_kw / n. Arrays are per slot.
"""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Floats, pack, slots_from, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs, caps_kw
from lowmere.core.limits import settings
from lowmere.core.limits.fleet_bounds import Group
from lowmere.core.limits.load_jumps import large_load_kw
from lowmere.core.limits.scales import BID_SPAN, DAY_PARTS
from lowmere.core.limits.state import CheckState, Jump
from lowmere.core.limits.worst_case import CheckVector, read_check_vector
from lowmere.core.secagg.layout import SumLayout

SUMS = 3
MOST_NAMED = 3  # farms whose jumps get a notice each
NOISE_TAIL = 30  # standard deviations that the sum's noise never reaches
NOISE_BOUND = 9.0  # times its mean: one value of noise in 8,000 is larger
# A quarter-hour is at most twice its half-hour's mean, which is at most 4/3 of what is interpolated from
# it, and a peak is rounded up by at most 5%.
PEAK_OVER_SUM = 2 * 4 / 3 * 1.05


def with_forecast(
    state: CheckState, summed: CheckVector, now: int, assumed_kw: float, noise_kw: float
) -> CheckState:
    """The state with this sum's expected load, less what was `assumed_kw` for farms with no readings.

    Noise in the recent demand would scale the whole day, most of all in a quiet hour, so it is taken off.
    """
    recent_kw = summed.recent_kw - NOISE_BOUND * noise_kw / SUMS
    rise_kw = summed._replace(recent_kw=recent_kw).expected_load_kw(now) - summed.draw_kw[-1]
    forecast_kw = pack([summed.draw_kw[-1] - settings.BACK_OFF_FROM * assumed_kw, rise_kw])
    return replace(state, forecasts_kw=(*state.forecasts_kw, forecast_kw)[-SUMS:])


def overload_alarms(state: CheckState, outlook: RoundInputs, noise_kw: float) -> tuple[Alarm, ...]:
    """An alarm if the last sums all forecast more load than the cap, by more than their noise."""
    lowest_kw = unpack(b"".join(state.forecasts_kw)).reshape(-1, 2, DAY).min(0).sum(0)
    over_kw = lowest_kw - NOISE_BOUND * noise_kw / len(state.forecasts_kw) - caps_kw(outlook)
    if over_kw.max() <= 0:
        return ()
    text = f"with idle batteries, load is forecast to be over the cap, by at least {_most(over_kw)}"
    return (Alarm(AlarmKind.OVERLOAD_FORECAST, text),)


def unchecked_alarms(reported_kw: Floats, silent_kw: Floats, outlook: RoundInputs) -> tuple[Alarm, ...]:
    """What the peaks that farms have reported say when there is no sum.

    Peaks need not coincide, so they often add up to more than the usual cap. That pages only under a
    temporary cap, which nothing has checked and the feeder has no record of keeping. Silent farms haven't
    heard of such a cap, so what they may charge, `silent_kw`, counts against it too.
    """
    over_kw = reported_kw - caps_kw(outlook)
    over_lowered_kw = np.where(np.isclose(caps_kw(outlook), outlook.nominal_cap_kw), 0, over_kw + silent_kw)
    words = "if farms' reported peaks coincide, load will be over the cap, by"
    if over_lowered_kw.max() > 0:
        text = f"a temporary cap could not be checked, and {words} {_most(over_lowered_kw)}"
        text += ", with what silent farms may charge" * bool(silent_kw[over_lowered_kw.argmax()])
        return (Alarm(AlarmKind.TEMPORARY_CAP_UNCHECKED, text),)
    return (Alarm(AlarmKind.PEAKS_OVER_CAP, f"{words} {_most(over_kw)}"),) if over_kw.max() > 0 else ()


def overstated_peaks(
    peaks: Mapping[str, bytes], checked: Sequence[str], summed: CheckVector
) -> tuple[Alarm, ...]:
    """A notice if a checked farm reports a peak that the demand of all of them together can't hold.

    False peaks swell the reserve. Their total shows nothing, since honest ones can be twice the demand.
    """
    ids = sorted(site_id for site_id in checked if site_id in peaks)
    peaks_kw = unpack(b"".join(peaks[site_id] for site_id in ids)).reshape(-1, DAY_PARTS)
    demand_kw = summed.demand_kw.reshape(DAY_PARTS, -1).max(1)
    excess_kw = peaks_kw - np.maximum(PEAK_OVER_SUM * demand_kw, 1.0)  # No peak is reported as under 1 kW.
    if excess_kw.max(initial=0) <= 0:
        return ()
    row, part = np.unravel_index(excess_kw.argmax(), excess_kw.shape)
    text = (
        f"{ids[row]} may overstate its peak: it reports {peaks_kw[row, part]:.0f} kW at a time of day when "
        f"all checked farms together use {demand_kw[part]:.0f} kW"
    )
    return (Alarm(AlarmKind.PEAKS_OVERSTATED, text),)


def refusal_notices(active: Floats, safe: Floats, idle_passes: np.ndarray) -> tuple[Alarm, ...]:
    """What a refusal means for the `active` allowance, given the highest that passed."""
    notices = []
    if (failing := (active > safe) | ~idle_passes).any():
        first = slot_in_words(int(failing.argmax()))
        text = f"the active version no longer passes, first at {first}, so its allowance is cut there"
        notices.append(Alarm(AlarmKind.VERSION_TIGHTENED, text))
    if not idle_passes.all():
        first = slot_in_words(int(idle_passes.argmin()))
        text = f"the forecast of load, with its reserve, fails the check with no charging, first at {first}"
        notices.append(Alarm(AlarmKind.NO_ROOM_TO_CHARGE, text))
    return tuple(notices)


def with_peaks(state: CheckState, peaks: dict[str, bytes], outlook: RoundInputs) -> CheckState:
    """The state with these peaks, and with the jumps of the last day that they still show."""
    ids = [site_id for site_id in peaks if site_id in state.peaks]
    old_kw, new_kw = (
        unpack(b"".join(each[site_id] for site_id in ids)).reshape(-1, DAY_PARTS).max(1)
        for each in (state.peaks, peaks)
    )
    least_kw = large_load_kw(outlook.nominal_cap_kw) / 2
    new = {ids[i]: Jump(outlook.now, float(old_kw[i])) for i in np.flatnonzero(new_kw > old_kw + least_kw)}
    lasting = {
        site_id: jump
        for site_id, jump in state.jumps.items()
        if site_id in peaks
        and outlook.now - jump.interval < DAY
        and unpack(peaks[site_id]).max() > jump.from_kw + least_kw
    }
    return replace(state, peaks=peaks, jumps=new | lasting)


def jump_alarms(state: CheckState, now: int) -> tuple[Alarm, ...]:
    """A notice for each of the largest jumps that have lasted until interval `now`.

    A load that only switches on and off has usually gone by then.
    """
    lasting = [site_id for site_id, jump in state.jumps.items() if now - jump.interval >= settings.RECENT]
    peaks_kw = {site_id: float(unpack(state.peaks[site_id]).max()) for site_id in lasting}
    largest = sorted(peaks_kw, key=lambda i: (state.jumps[i].from_kw - peaks_kw[i], i))[:MOST_NAMED]
    return tuple(
        Alarm(
            AlarmKind.LOAD_JUMPED,
            f"the peak that {site_id} reports has jumped from {state.jumps[site_id].from_kw:.0f} kW to "
            f"{peaks_kw[site_id]:.0f} kW, which leaves less room for charging",
        )
        for site_id in largest
    )


def implausible_sum(
    summed_kw: Floats,
    layout: SumLayout,
    checked: Group,
    outlook: RoundInputs,
    noise_kw: float,
    one_farm_kw: float,
) -> str | None:
    """Why honest farms can't have made this sum, if they can't. One liar can move it by `one_farm_kw`."""
    if summed_kw.shape != (layout.length,) or not np.isfinite(summed_kw).all():
        return "the sum is implausible: it is not a row of finite values of the right length"
    sections = layout.unpack(summed_kw)
    summed = read_check_vector(sections)
    idle_kw, slack_kw = summed.draw_kw[-1], NOISE_TAIL * noise_kw + one_farm_kw
    charging_kw = np.append(
        summed.draw_kw - idle_kw, summed.bid_kw - idle_kw[slots_from(outlook.now)[:BID_SPAN]]
    )
    if np.abs(idle_kw).max() > 5 * outlook.nominal_cap_kw + slack_kw:
        return "the sum is implausible: the load is many times the cap"
    least_kw = min(sections["demand_kw"].min(), summed.recent_kw, summed.event_kw.min(initial=0))
    if charging_kw.min() < -slack_kw or least_kw < -slack_kw:
        return "the sum is implausible: it falls as charging rises, or holds a negative amount"
    # A liar can overstate its own peak, and prove an export. It can't take the others' demand out of the sum.
    load_kw = min(idle_kw.max() + one_farm_kw, summed.demand_kw.max())
    if load_kw < 0.1 * min(checked.peak_kw.max() - checked.largest_peak_kw, checked.scale_kw):
        return "the sum is implausible: the load is far below the peaks that the same farms reported"
    return None


def slot_in_words(slot: int) -> str:
    """The time of day at which a slot starts."""
    return f"{slot // 4:02}:{slot % 4 * 15:02} UTC"


def _most(over_kw: Floats) -> str:
    return f"{over_kw.max():.0f} kW at {slot_in_words(int(over_kw.argmax()))}"
