"""`status` calls a farm never heard only if the last check did, since a restore loses acknowledgements."""

import pytest
from msgspec.structs import replace

from lowmere.replica.monitoring import last_decisions
from lowmere.store.feeder_log import read_evidence
from tests.coordinator import test_monitor
from tests.coordinator.test_monitor import FARMS

roster, scene = test_monitor.roster, test_monitor.scene


@pytest.mark.parametrize(
    ("checked", "are_all_known", "never_heard"),
    [(0, False, len(FARMS)), (len(FARMS) - 2, False, 2), (len(FARMS) - 2, True, 0), (0, True, 0)],
)
async def test_farms_that_the_last_check_knew_are_not_called_never_heard(
    scene, monkeypatch, checked, are_all_known, never_heard
):
    async def as_restored(*arguments, **options):
        (found,) = await read_evidence(*arguments, **options)
        terms = {name: kw for name, kw in found.verdict.idle_terms.items() if name != "unheard_kw"}
        verdict = replace(found.verdict, idle_terms=terms) if are_all_known else found.verdict
        return [replace(found, checked=FARMS[:checked], verdict=verdict)]

    monkeypatch.setattr(last_decisions, "read_evidence", as_restored)
    await scene.recorder.record()
    assert (await scene.feeder()).never_heard == never_heard
