"""Telling the operator that one farm's load has jumped, from the peaks that it reports."""

import numpy as np
from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.grid.arrays import unpack
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.grid.tariff import RoundInputs
from lowmere.limits.load_jumps import large_load_kw
from lowmere.limits.scales import DAY_PARTS
from lowmere.limits.state import CheckState, Jump

TOLD_AFTER = 2 * INTERVALS_PER_HOUR  # A load that only switches on and off has usually gone by then.
TOLD_FOR = DAY  # intervals
MOST_NAMED = 3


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
        and outlook.now - jump.interval < TOLD_FOR
        and unpack(peaks[site_id]).max() > jump.from_kw + least_kw
    }
    return replace(state, peaks=peaks, jumps=new | lasting)


def jump_alarms(state: CheckState, now: int) -> tuple[Alarm, ...]:
    """A notice for each of the largest jumps that have lasted until interval `now`."""
    lasting = [site_id for site_id, jump in state.jumps.items() if now - jump.interval >= TOLD_AFTER]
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
