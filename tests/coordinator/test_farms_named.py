"""Alarms about farms say which farms, since when, and what to do."""

from msgspec.structs import replace

from lowmere.core.protocol.messages import HealthReport
from lowmere.replica.monitoring.notes import notes_due
from tests.coordinator import test_monitor
from tests.coordinator.test_monitor import FARMS, WELL, faults_after

roster, scene, prompt = test_monitor.roster, test_monitor.scene, test_monitor.prompt
DEAD = HealthReport("1.0", ("meter",))


async def fault_alarm(scene):
    """Its text and its time, as they are shown before the store's leader next notes what is new."""
    health = await scene.monitor.current_health()
    leader = replace(health.replicas[0], name=health.answered_by, is_leader=True)
    await scene.store.txn((), notes_due(replace(health, replicas=(leader,)), "url"))
    (alarm,) = (each for each in health.alarms + health.notices if "a fault is reported" in each.text)
    return alarm.text, health.since_s.get(f"{alarm.kind} {alarm.feeder_id}")


async def test_the_alarm_names_the_farms_that_are_at_fault_now_and_goes_by_their_own_times(prompt):
    first, second = FARMS[:2]
    began_s = prompt.clock.now_s()
    for site_id in first, second:
        await faults_after(prompt, {site_id: DEAD})
        assert f"{site_id} (meter; new)" in (await fault_alarm(prompt))[0]
        prompt.clock._now_s += 90
    assert (await fault_alarm(prompt))[1] == began_s
    await faults_after(prompt, {first: WELL})
    text, since_s = await fault_alarm(prompt)
    assert since_s == began_s + 90 and first not in text
    assert f"{second} (meter; for 90 s)" in text and "lowmere farm status" in text


async def test_the_alarm_names_five_of_many_farms_and_counts_the_rest(prompt):
    await faults_after(prompt, dict.fromkeys(FARMS, DEAD))
    text, _ = await fault_alarm(prompt)
    assert sum(each in text for each in FARMS) == 5 and f"and {len(FARMS) - 5} more" in text
