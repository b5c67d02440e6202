"""Whether the farms that must hold a cap by themselves will: one on export, or on a single site."""

import re
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

from lowmere.core.grid.cap_schedule import Direction
from lowmere.core.grid.site import Feeder, Site, uncurtailed_kw
from lowmere.core.limits.export import unproved_in_sun
from lowmere.core.limits.state import load_state
from lowmere.core.protocol.messages import NO_SOLAR_LIMIT
from lowmere.core.protocol.records import Head
from lowmere.replica.owner.status_records.farm_reports import SOFTWARE, Report, read_reports
from lowmere.store.client import Client, read_record
from lowmere.store.credentials import NEW, Register, read_register
from lowmere.store.layout import FeederKeys

_BEFORE_SITE_LIMITS = re.compile(r"0\.[0-6]\b")  # Lowmere's versions
_LIMIT_FAULT = "limit"  # of a farm that is in shadow mode, or that can't curtail
# In place of the reports of farms that can hear no cap.
NOT_JOINED, SHUT_OUT = Report("", ("not joined",)), Report("", ("shut out",))


def unable_farms(reports: Mapping[str, Report]) -> dict[str, Report]:
    """The reports that say that a farm holds no limit of its own, or none on its solar."""
    return {
        site_id: report
        for site_id, report in reports.items()
        if _BEFORE_SITE_LIMITS.match(report.software) or NO_SOLAR_LIMIT.intersection(report.faults)
    }


async def read_unable(client: Client, feeder: Feeder, now: int) -> dict[str, Report]:
    """`unable_farms`, and those that the last round found not to curtail. Uncapped, they report no fault."""
    head = await read_record(client, FeederKeys(feeder.feeder_id).head, Head)
    unproved = unproved_in_sun(feeder, load_state(head.merge_state), now) if head else ()
    reported = unable_farms(await read_reports(client, feeder.feeder_id))
    register = await read_register(client, feeder.feeder_id)
    deaf = dict(_deaf_farms(register)) if register else {}
    return dict.fromkeys(unproved, Report(SOFTWARE, ("solar",))) | reported | deaf


def _deaf_farms(register: Register) -> Iterator[tuple[str, Report]]:
    """The installed farms with no keys that work here. One that was moved has brought a share along."""
    for site_id in (each for each, site in register.sites.items() if site.installed):
        enrolment = register.of(site_id)
        if enrolment.revoked or enrolment.key == NEW.key:
            yield site_id, SHUT_OUT if enrolment.revoked or enrolment.held_kw else NOT_JOINED


class Holders(NamedTuple):
    """What is known of the sites under a feeder's, a branch's or one site's caps."""

    is_one_site: bool = False
    unlimited_kw: float = 0.0  # the export connections of those that are listed with nothing to limit them
    obstacle: str = ""  # a sentence about one that holds no limit
    unable: tuple[Site, ...] = ()  # those that are listed as curtailing, and don't

    @classmethod
    def of(cls, sites: Sequence[Site], unable: Mapping[str, Report], is_one_site: bool) -> "Holders":
        """Among several, a farm that can't curtail comes off a cap first, so the others hold what is left."""
        reported = [site for site in sites if site.site_id in unable]
        obstacles = (_obstacle(site.site_id, unable[site.site_id], is_one_site) for site in reported)
        obstacle = next(filter(None, obstacles), "")
        if is_one_site and not (obstacle or sites[0].installed):
            obstacle = f"{sites[0].site_id} has no controller yet, so nothing holds its limit."
        curtailing = tuple(
            site
            for site in reported
            if site.installed and site.curtails and unable[site.site_id] != NOT_JOINED
        )
        return cls(is_one_site, uncurtailed_kw(sites), obstacle, curtailing)

    def why_unheld(self, direction: Direction, cap_kw: float) -> str:
        """A sentence, if they may pass such a cap; else empty."""
        if direction != "export":
            return self.obstacle * self.is_one_site
        if (kw := self.unlimited_kw) > cap_kw:
            return f"sites that are listed as not curtailing, or not installed, may export {kw:g} kW there."
        if self.obstacle or (kw := kw + sum(site.connection_kw[1] for site in self.unable)) <= cap_kw:
            return self.obstacle
        names = self.unable[0].site_id + f" and {len(self.unable) - 1} more" * (len(self.unable) > 1)
        return f"{names} can't limit solar, so {kw:g} kW may be exported there."


def _obstacle(site_id: str, report: Report, is_one_site: bool) -> str:
    """A farm whose battery is steered, and that reports `limit`, lacks only a limit on its solar."""
    if _BEFORE_SITE_LIMITS.match(report.software):
        return f"{site_id} runs Lowmere {report.software}, and holds this only once upgraded."
    if report in (NOT_JOINED, SHUT_OUT):
        return f"{site_id} has no keys here, and holds this only once it has joined." * is_one_site
    is_unsteered = _LIMIT_FAULT in report.faults and report.response_s == 0
    return f"{site_id} reports that it can't hold a limit of its own." * (is_one_site and is_unsteered)


def holders_of(feeder: Feeder, branch_id: str, site_id: str, unable: Mapping[str, Report]) -> Holders:
    """Those of one target."""
    sites = [site for site in feeder.sites_under(branch_id) if site_id in ("", site.site_id)]
    return Holders.of(sites, unable, bool(site_id and sites))
