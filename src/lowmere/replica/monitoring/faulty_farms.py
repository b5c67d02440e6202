"""The farms that report a fault now: their names, when each began, and the alarm about them."""

from itertools import islice

from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.replica.monitoring.health import FeederHealth, Health
from lowmere.replica.owner.status_records.farm_reports import read_reports
from lowmere.runtime.clock import duration_in_words
from lowmere.store.client import Client

MOST_NAMED = 5  # of a feeder's farms
MANY_FAULTY = 0.1  # of a feeder's farms: the cap then rests on batteries that may not answer

Faults = dict[str, tuple[str, ...]]  # by farm


class FaultyFarms:
    """Reads a feeder's reports, which name all of its farms, only when they have changed."""

    def __init__(self) -> None:
        self._known: dict[str, tuple[int, Faults]] = {}  # by feeder, with the revision of its counts

    async def read(self, client: Client, feeder_id: str, revision: int) -> Faults:
        """The first few farms with a fault. `revision` is that of the feeder's `ReportCounts`."""
        if feeder_id not in self._known or self._known[feeder_id][0] != revision:
            reports = sorted((await read_reports(client, feeder_id)).items())
            faults = ((site_id, report.faults) for site_id, report in reports if report.is_faulty)
            self._known[feeder_id] = revision, dict(islice(faults, MOST_NAMED))
        return self._known[feeder_id][1]


def fault_keys(feeder: FeederHealth) -> dict[str, str]:
    """Each named farm's key in `Health.since_s`."""
    return {site_id: f"farm {feeder.feeder_id} {site_id}" for site_id in feeder.faulty_farms}


def with_fault_times(health: Health) -> Health:
    """The health, with each alarm about farms' faults dated by the oldest fault that still lasts."""
    since_s = dict(health.since_s)
    for feeder in health.feeders:
        if 0 < feeder.reports.faulty == len(feeder.faulty_farms):
            since_s.pop(key := f"{_kind(feeder)} {feeder.feeder_id}", None)
            if began_s := [since_s[each] for each in fault_keys(feeder).values() if each in since_s]:
                since_s[key] = min(began_s)
    return replace(health, since_s=since_s)


def fault_alarm(health: Health, feeder: FeederHealth) -> Alarm:
    """The alarm or notice for a feeder on which any farm reports a fault."""
    faulty, named = feeder.reports.faulty, []
    for site_id, key in fault_keys(feeder).items():
        lasted_s = max(health.now_s - health.since_s.get(key, health.now_s), 0.0)
        age = f"for {duration_in_words(lasted_s)}" if lasted_s else "new"
        named.append(f"{site_id} ({', '.join(feeder.faulty_farms[site_id])}; {age})")
    counts = ", ".join(f"{fault} {farms}" for fault, farms in feeder.reports.faults.items())
    text = f"a fault is reported by {faulty} of {feeder.farms} farms ({counts}): {', '.join(named)}"
    if faulty > len(named):
        text += f", and {faulty - len(named)} more that `lowmere status --feeder {feeder.feeder_id}` names"
    return Alarm(_kind(feeder), f"{text}. Have someone there run `lowmere farm status farm.toml`")


def _kind(feeder: FeederHealth) -> AlarmKind:
    is_many = feeder.reports.faulty > MANY_FAULTY * feeder.farms
    return AlarmKind.MANY_FARM_FAULTS if is_many else AlarmKind.FARM_FAULT
