"""What the operator has set for a feeder, and what follows from it. It changes only between rounds."""

from dataclasses import dataclass
from typing import NamedTuple

from msgspec.structs import replace

from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.merge import CheckedMerge
from lowmere.core.protocol.settings import Settings
from lowmere.core.secagg.noise import noise_on
from lowmere.core.secagg.ranges import GridConnection


class RoundDelays(NamedTuple):
    """How much later than the first feeder's a feeder's rounds open, and their uploads are due."""

    opening_s: float = 0.0
    deadline_s: float = 0.0  # never less than `opening_s`


@dataclass(frozen=True)
class RoundConfig:
    """The settings and the roster that a round is run with."""

    settings: Settings
    feeder: Feeder
    merge: CheckedMerge
    site_ids: frozenset[str]  # the installed farms, which are all that a round waits for
    noise_kw: float
    connections: dict[str, GridConnection]  # by farm
    sections: dict[str, int]  # by installed farm: as in `Feeder.sections`

    @classmethod
    def of(cls, settings: Settings, feeder: Feeder) -> "RoundConfig":
        """The config for this feeder, with its merge rule, its noise and its farms' connections."""
        noise_kw = max(noise_on(feeder), feeder.least_noise_kw)
        site_ids = frozenset(site.site_id for site in feeder.installed_sites)
        merge = CheckedMerge(feeder, settings.rule, noise_kw)
        connections = {site.site_id: GridConnection.of(site) for site in feeder.sites}
        sections = dict(zip((site.site_id for site in feeder.installed_sites), feeder.sections, strict=True))
        return cls(settings, feeder, merge, site_ids, noise_kw, connections, sections)


def with_noise_floor(feeder: Feeder) -> Feeder:
    """The feeder as it is once its farms have been invited at its present cap."""
    return replace(feeder, least_noise_kw=noise_on(feeder))
