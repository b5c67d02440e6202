"""The public facts of one feeder."""

import msgspec

from lowmere.battery.physics import Site


class Feeder(msgspec.Struct, frozen=True):
    feeder_id: str
    cap_kw: float
    sites: tuple[Site, ...]  # sorted by site_id
