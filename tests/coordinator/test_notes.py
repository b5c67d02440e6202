"""When alarms began, as the store's leader notes it."""

from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.protocol.codec import decode
from lowmere.replica.monitoring.health import Health, ReplicaHealth
from lowmere.replica.monitoring.notes import notes_due

REPLICAS = ReplicaHealth("a", "voting", "", is_leader=True), ReplicaHealth("b", "voting", "")
ALARMS = Alarm(AlarmKind.OVER_CAP, "new figures", "north"), Alarm(AlarmKind.OVER_CAP, "", "south")
BEFORE = {"over_cap north": 10.0, "no_owner north": 20.0}
HEALTH = Health(True, True, "a", 99.0, REPLICAS, alarms=ALARMS, since_s=BEFORE, pages={"a": "u", "b": "u"})


def test_an_alarm_keeps_its_time_while_it_lasts_and_loses_it_when_it_ends():
    (put,) = notes_due(HEALTH, "u")
    assert (since_s := decode(put.value, dict)) == {"over_cap north": 10, "over_cap south": 99}
    assert not notes_due(replace(HEALTH, since_s=since_s, now_s=130.0), "u")


def test_a_replica_that_does_not_lead_dates_no_alarm():
    assert not notes_due(replace(HEALTH, answered_by="b"), "u")
