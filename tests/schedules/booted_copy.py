"""The rule that a restart loosens nothing: a copy of a farm, booted from its disk, is as restricted as it."""

import numpy as np

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.farm.active_limits import LimitSelector
from lowmere.core.protocol.farm.local import ActiveLimits, binding_share_kw
from lowmere.core.protocol.farm.machine import Clocks, FarmMachine, Saved
from lowmere.core.protocol.farm.trust import Trust


def assert_a_boot_loosens_nothing(farm: FarmMachine, disk: Saved, moment: Clocks) -> None:
    trust = Trust(farm.trust.installed, farm.trust.identity, disk)
    limits = LimitSelector(trust)
    booted, running = limits.active_limits(moment), farm.limits.active_limits(moment)
    now = int(moment.now_s // 900)
    kept = {
        "no charging": booted.limit is None and booted.restrictions == booted.restrictions.closed(),
        "the share": binding_share_kw(trust.site, now, booted) <= binding_share_kw(farm.site, now, running),
        "the caps": (_row(booted, "share_scale") <= _row(running, "share_scale")).all(),
        "the discharge": (_row(booted, "required_discharge") >= _row(running, "required_discharge")).all(),
        "the listing": trust.site == farm.site,
        "the prices": limits.outlook == farm.limits.outlook,
        "the hold on charging": limits.is_charging_held >= farm.limits.is_charging_held,
        "the pause": disk.pause_s >= farm.battery.signal.held.pause_s,
    }
    assert all(kept.values()), f"a boot of {farm.site.site_id} forgets {[k for k in kept if not kept[k]]}"


def _row(active: ActiveLimits, name: str) -> np.ndarray:
    return unpack(getattr(active.restrictions, name)).reshape(DAY)
