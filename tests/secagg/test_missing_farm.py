"""The feeder's meter less the sum is the draw of the farms that are not in it (P5)."""

import numpy as np
import pytest

from lowmere.core.protocol.merge import CheckedMerge
from lowmere.core.protocol.policy import sum_layout
from lowmere.lab.fleet.faults import Faults, SiteEvent
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.study.study import Study, StudyOptions


@pytest.mark.slow
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/the-meter-less-the-sum.md")
def test_a_farm_that_is_missing_alone_can_not_be_read(tmp_path, monkeypatch):
    fleet, decide, pairs = generate(12, days=9, meter=True), CheckedMerge.decide, []
    target = int(np.nanmean(fleet.demand_kw, 1).argmax())
    true_kw = (fleet.demand_kw - fleet.solar_kw)[target]

    def tap(merge, proposal, active, outlook, checked, summed_kw, metering):
        if summed_kw is not None and len(metering.measured_kw):
            others_kw = sum_layout(proposal.candidates).unpack(summed_kw)["last_hour_kw"]
            end = outlook.now - fleet.first_interval
            pairs.extend(zip(true_kw[end - 4 : end], metering.measured_kw - others_kw, strict=True))
        return decide(merge, proposal, active, outlook, checked, summed_kw, metering)

    monkeypatch.setattr(CheckedMerge, "decide", tap)
    away = SiteEvent(0, "cut_off", frozenset([fleet.site_ids[target]]), fleet.rounds)
    Study(fleet, tmp_path / "run", StudyOptions(processes=1), Faults(site_events=(away,))).run()
    explained = np.corrcoef(np.array(pairs)[np.isfinite(pairs).all(1)].T)[0, 1] ** 2
    assert not explained > 0.25, f"{explained:.0%} of its variance is read"
