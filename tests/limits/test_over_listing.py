"""Each allowance leaves room for the load that a farm reports beyond its listed connection."""

import numpy as np
import pytest

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import DAY, Battery, Feeder, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.bids import NO_SALE, ceilings
from lowmere.core.limits.check import CapCheck, CheckDecision
from lowmere.core.limits.scales import BID_SPAN, CLOSED, DAY_PARTS
from lowmere.core.protocol.policy import STARTING_POLICY

CAP_KW, LOAD_KW, IMPORT_KW, KWH, FARMS = 10_000.0, 10.0, 200.0, 1000.0, 100
SITES = tuple(Site(f"{i:03}", 100, Battery(KWH, 190, 0.95, 0), IMPORT_KW, 0) for i in range(FARMS))
IDS = [site.site_id for site in SITES]
OUTLOOK = RoundInputs(20_000 * DAY, 20_000 * DAY, b"", b"", CAP_KW, pack(np.full(DAY, CAP_KW)))


def settled(peak_kw: float, checked: list[str], overruled: tuple[str, ...] = ()) -> CheckDecision:
    """The tenth round in which farm 000 reports this peak. In the sum, every farm's load is LOAD_KW."""
    check = CapCheck(Feeder("f", CAP_KW, SITES, metered=True, overruled=overruled), noise_kw=0)
    peaks = {i: pack(np.full(DAY_PARTS, peak_kw if i == IDS[0] else LOAD_KW)) for i in IDS}
    state = b""
    for _ in range(10):
        trial = check.propose(state, OUTLOOK, peaks)
        firm = np.array([unpack(each.firm) for each in trial.candidates])
        bid = ceilings(unpack(trial.candidates[0].headroom))[:, :BID_SPAN]
        sections = {name: np.full(shape, LOAD_KW) for name, shape in trial.layout.shapes.items()}
        sections["draw_kw"], sections["bid_kw"] = (LOAD_KW + (KWH * k).clip(0, 190) for k in (firm, bid))
        sections["variance"] *= 0
        sections["bid_days_kw"] *= 0
        summed_kw = len(checked) * trial.layout.pack(**sections) if checked else None
        found = check.check(trial, STARTING_POLICY.allowances, OUTLOOK, checked, summed_kw)
        state = found.state
    return found


@pytest.mark.parametrize(
    ("allowance", "checked", "room_kw"),
    [
        ("allowance", IDS, CAP_KW),
        ("allowance", IDS[1:], CAP_KW),
        ("allowance", [], CAP_KW),
        ("fallback_allowance", IDS, CAP_KW / 2),
        ("fallback_allowance", [], CAP_KW / 2),
    ],
    ids=["firm", "firm, absent", "no sum", "fallback", "fallback, no sum"],
)
def test_charging_fits_beside_the_excess(allowance, checked, room_kw):
    peak_kw = 2000.0
    found = settled(peak_kw, checked)
    charging_kw = FARMS * KWH * unpack(getattr(found.limit, allowance)).max()
    assert 0 < charging_kw <= room_kw - FARMS * LOAD_KW - (peak_kw - IMPORT_KW)
    assert found.result.over_listing == (IDS[0],)


@pytest.mark.parametrize("checked", [IDS, IDS[1:]], ids=["in the sum", "absent"])
def test_a_sale_fits_beside_the_excess(checked):
    peak_kw = 2000.0
    found = settled(peak_kw, checked)
    rates = ceilings(unpack(found.allowances.headroom))[:, 0]
    rate = np.interp(unpack(found.limit.cleared).min(), range(NO_SALE + 1), [*rates, 0])
    assert 0 < FARMS * KWH * rate <= CAP_KW - FARMS * LOAD_KW - (peak_kw - IMPORT_KW)
    assert found.result.over_listing == (IDS[0],)


@pytest.mark.parametrize("checked", [IDS, IDS[1:]], ids=["in the sum", "absent"])
def test_an_excess_over_the_cap_refuses_the_round_but_makes_no_battery_discharge(checked):
    found = settled(10 * CAP_KW, checked)
    assert not found.allowances and (unpack(found.limit.allowance) == CLOSED).all()
    assert not unpack(found.limit.required_discharge).any()


def test_an_overruled_farm_counts_as_its_connection():
    assert settled(10 * CAP_KW, IDS, overruled=(IDS[0],)) == settled(IMPORT_KW, IDS)


def test_candidates_and_bids_make_room_at_once_for_load_newly_reported_beyond_a_listing():
    check, state = CapCheck(Feeder("f", CAP_KW, SITES, metered=True), noise_kw=0), settled(LOAD_KW, IDS).state
    usual, beyond = (
        check.propose(state, OUTLOOK, {IDS[0]: pack(np.full(DAY_PARTS, peak_kw))}).candidates[0]
        for peak_kw in (LOAD_KW, IMPORT_KW + 1000)
    )
    for name in "firm", "headroom":
        room_kw = FARMS * KWH * (unpack(getattr(usual, name)) - unpack(getattr(beyond, name)))
        assert room_kw == pytest.approx(1000, abs=1), name
