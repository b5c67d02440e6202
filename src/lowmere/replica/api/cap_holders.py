"""Whether the farms that must hold a cap by themselves will: one on export, or on a single site."""

import re
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from lowmere.core.grid.cap_schedule import Direction
from lowmere.core.grid.site import Feeder, Site, uncurtailed_kw
from lowmere.replica.owner.status_records.farm_reports import Report

_BEFORE_SITE_LIMITS = re.compile(r"0\.[0-6]\b")  # Lowmere's versions
_LIMIT_FAULT = "limit"  # of a farm that is in shadow mode, or not set up to curtail


def unable_farms(reports: Mapping[str, Report]) -> dict[str, Report]:
    """The reports that say that a farm holds no limit of its own."""
    return {
        site_id: report
        for site_id, report in reports.items()
        if _BEFORE_SITE_LIMITS.match(report.software) or _LIMIT_FAULT in report.faults
    }


class Holders(NamedTuple):
    """What is known of the sites under a feeder's, a branch's or one site's caps."""

    is_one_site: bool = False
    unlimited_kw: float = 0.0  # the export connections of those that are listed with nothing to limit them
    obstacle: str = ""  # a sentence about one that holds no limit

    @classmethod
    def of(cls, sites: Sequence[Site], unable: Mapping[str, Report], is_one_site: bool) -> "Holders":
        """Among several, a farm that reports a fault comes off a cap first, so the others hold it."""
        unlimited_kw = uncurtailed_kw(sites)
        for name in (site.site_id for site in sites if site.site_id in unable):
            if _BEFORE_SITE_LIMITS.match(version := unable[name].software):
                sentence = f"{name} runs Lowmere {version}, and holds this only once upgraded."
                return cls(is_one_site, unlimited_kw, sentence)
            if is_one_site:
                return cls(
                    is_one_site, unlimited_kw, f"{name} reports that it can't hold a limit of its own."
                )
        if is_one_site and not sites[0].installed:
            return cls(
                True, unlimited_kw, f"{sites[0].site_id} has no controller yet, so nothing holds its limit."
            )
        return cls(is_one_site, unlimited_kw)

    def why_unheld(self, direction: Direction, cap_kw: float) -> str:
        """A sentence, if they may pass such a cap; else empty."""
        if direction == "export" and (kw := self.unlimited_kw) > cap_kw:
            return f"sites that are listed as not curtailing, or not installed, may export {kw:g} kW there."
        return self.obstacle if direction == "export" or self.is_one_site else ""


def holders_of(feeder: Feeder, branch_id: str, site_id: str, unable: Mapping[str, Report]) -> Holders:
    """Those of one target."""
    sites = [site for site in feeder.sites_under(branch_id) if site_id in ("", site.site_id)]
    return Holders.of(sites, unable, bool(site_id and sites))
