"""Each farm's last health report, which its feeder's owner stores for the operator and for the next owner.

No round reads these records. If they are lost, farms report again when they next connect.
"""

import math
import time
from collections import Counter, defaultdict
from importlib.metadata import version

from msgspec import Struct

from lowmere.core.protocol.codec import encode
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.replica.owner.status_records.counts import NO_TIMER, ReportCounts
from lowmere.store.client import Client, Put, RevisionIs, read_record
from lowmere.store.layout import FeederKeys
from lowmere.store.ordered_writes import OrderedWriter

# A farm may change its report as often as it likes, and name any version.
WRITE_EVERY_S = 5.0  # at most, for a feeder
MOST_VERSIONS = 5  # that are counted by name
OTHER_VERSIONS = "(other)"  # No farm can send this.
SOFTWARE = version("lowmere")


class Report(Struct, frozen=True):
    """A farm's `HealthReport`, as it is stored."""

    software: str
    faults: tuple[str, ...]
    response_s: int | None = 0  # as in `HealthReport`

    @property
    def is_faulty(self) -> bool:
        """Whether anything has failed. An inverter with no timer holds its caps while the farm runs."""
        return any(fault != NO_TIMER for fault in self.faults)


class ReportGroup(Struct, frozen=True):
    """The farms that gave one report. Most give the same."""

    report: Report
    site_ids: tuple[str, ...]


async def read_reports(client: Client, feeder_id: str) -> dict[str, Report]:
    """Each farm's last report, by its id."""
    return by_farm(await read_record(client, FeederKeys(feeder_id).reports, list[ReportGroup]) or [])


def by_farm(groups: list[ReportGroup]) -> dict[str, Report]:
    """A feeder's stored reports, by each farm's id."""
    return {site_id: group.report for group in groups for site_id in group.site_ids}


def count_reports(reports: dict[str, Report]) -> ReportCounts:
    """The reports, which are by farm, as counts of farms."""
    versions = Counter(report.software for report in reports.values())
    ranked = sorted(versions, key=lambda each: (each != SOFTWARE, -versions[each], each))
    software = {each: versions[each] for each in ranked[:MOST_VERSIONS]}
    if rest := ranked[MOST_VERSIONS:]:
        software[OTHER_VERSIONS] = sum(versions[each] for each in rest)
    faults = Counter(fault for report in reports.values() for fault in report.faults)
    faulty = sum(report.is_faulty for report in reports.values())
    return ReportCounts(faulty, dict(sorted(faults.items())), software)


class ReportRecorder:
    """Stores the reports that one owner receives. For other farms, the last owner's record stands."""

    def __init__(self, client: Client, owner: Owner) -> None:
        self._client, self._owner, self._keys = client, owner, FeederKeys(owner.feeder_id)
        self._reports: dict[str, Report] | None = None
        self._stored: dict[str, Report] | None = None  # None while that is in doubt
        self._revisions: tuple[int, int] | None = None  # of the register, when all was last stored
        self._writer, self._written_s = OrderedWriter(client, owner.fence), -math.inf

    @property
    def has_news(self) -> bool:
        """Whether `record` may have anything to do."""
        register = self._owner.roster_sync.register
        return bool(register and (self._owner.new_reports or register.revisions != self._revisions))

    async def record(self) -> None:
        """Store the reports if they have changed, at most every WRITE_EVERY_S."""
        owner, machine, register = self._owner, self._owner.machine, self._owner.roster_sync.register
        if not machine or not register or time.monotonic() < self._written_s + WRITE_EVERY_S:
            return
        if self._reports is None:
            self._reports = self._stored = await read_reports(self._client, owner.feeder_id)
            owner.live_loop.responses.inherit(
                {site_id: each.response_s for site_id, each in self._reports.items()}
            )
        if not self.has_news:
            return
        new, owner.new_reports, self._revisions = owner.new_reports, {}, None
        heard = {
            site_id: Report(each.software, tuple(sorted(set(each.faults))), each.response_s)
            for site_id, each in new.items()
        }
        self._reports = {
            site_id: report
            for site_id, report in (self._reports | heard).items()
            if site_id in register.sites and not register.of(site_id).revoked
        }
        if self._reports != self._stored:
            self._stored, self._written_s = None, time.monotonic()
            await self._writer.txn([RevisionIs(self._keys.owner, owner.fence)], self._puts(self._reports))
        self._stored, self._revisions = self._reports, register.revisions

    def _puts(self, reports: dict[str, Report]) -> list[Put]:
        farms: defaultdict[Report, list[str]] = defaultdict(list)
        for site_id, report in reports.items():
            farms[report].append(site_id)
        groups = [ReportGroup(report, tuple(site_ids)) for report, site_ids in farms.items()]
        return [
            Put(self._keys.reports, encode(groups)),
            Put(self._keys.report_counts, encode(count_reports(reports))),
        ]
