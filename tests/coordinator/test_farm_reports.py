"""How owners keep farms' health reports, on a model of the store."""

import pytest
from msgspec.structs import replace

from lowmere.coordinator.status_records.farm_reports import SOFTWARE, Report, count_reports, read_reports
from lowmere.protocol.codec import encode
from lowmere.protocol.messages import HealthReport
from lowmere.store.client import Put, StoreUnavailable
from tests.coordinator.test_monitor import FARMS, OWNER_KEY, ROSTER, WORKER_IDS, roster, scene  # noqa: F401

DEAD, WELL = HealthReport("1.0", ("meter", "battery", "meter")), HealthReport("1.0", ())


@pytest.fixture
def prompt(scene, monkeypatch):  # noqa: F811
    monkeypatch.setattr("lowmere.coordinator.status_records.farm_reports.WRITE_EVERY_S", 0)
    return scene


async def faults_after(scene, reports):  # noqa: F811
    scene.owner.new_reports |= reports
    await scene.recorder.record()
    stored = await read_reports(scene.store, ROSTER.feeder_id)
    return {site_id: report.faults for site_id, report in stored.items() if report.faults}


async def test_a_new_owner_keeps_the_reports_of_absent_farms_and_the_old_one_can_change_none(prompt):
    await faults_after(prompt, dict.fromkeys(FARMS[:2], DEAD))
    await prompt.take_over()
    assert await faults_after(prompt, {FARMS[1]: WELL}) == {FARMS[0]: ("battery", "meter")}
    assert (await prompt.feeder()).reports.faults == {"battery": 1, "meter": 1}
    prompt.store.put(OWNER_KEY, encode(WORKER_IDS[1]))
    assert FARMS[0] in await faults_after(prompt, {FARMS[0]: WELL})


async def test_a_new_owner_allows_for_the_slow_batteries_that_the_last_one_heard_of(prompt):
    await faults_after(prompt, dict.fromkeys(FARMS, HealthReport("1.0", (), 35)))
    await prompt.take_over()
    responses = prompt.owner.feedback.responses
    responses.begin(ROSTER)
    assert responses.allowed_s == ROSTER.response_s
    await faults_after(prompt, {})
    assert responses.allowed_s == 35


@pytest.mark.parametrize("is_applied", [False, True])
async def test_a_write_that_times_out_is_put_right(prompt, monkeypatch, is_applied):
    await faults_after(prompt, {FARMS[0]: WELL})

    async def time_out(*arguments):
        if is_applied:
            prompt.store.apply(*arguments, ())
        raise StoreUnavailable("timed out")

    with monkeypatch.context() as patch, pytest.raises(StoreUnavailable):
        patch.setattr(prompt.store, "txn", time_out)
        await faults_after(prompt, {FARMS[0]: DEAD})
    assert bool(await faults_after(prompt, {FARMS[0]: WELL} if is_applied else {})) != is_applied


async def test_a_revoked_farms_report_is_dropped(prompt):
    assert await faults_after(prompt, {FARMS[0]: DEAD})
    register = prompt.owner.roster_sync.register
    await prompt.store.txn((), [register.put({FARMS[0]: replace(register.of(FARMS[0]), revoked=True)})])
    await prompt.owner.roster_sync.refresh()
    assert not await faults_after(prompt, {})


async def test_a_farm_that_keeps_changing_its_report_causes_no_more_writes(prompt, monkeypatch):
    monkeypatch.setattr("lowmere.coordinator.status_records.farm_reports.WRITE_EVERY_S", 600)
    for number in range(50):
        await faults_after(prompt, {FARMS[0]: HealthReport(str(number), ())})
    assert sum(isinstance(each, Put) and "/reports/" in each.key for each in prompt.store.operations) == 1


def test_invented_versions_are_counted_together_and_never_crowd_out_the_owners():
    reports = {f"farm-{n}": Report(f"9.{n // 2}", ()) for n in range(100)} | {"honest": Report(SOFTWARE, ())}
    counts = count_reports(reports).software
    assert (len(counts), counts[SOFTWARE], counts["(other)"]) == (6, 1, 92)
