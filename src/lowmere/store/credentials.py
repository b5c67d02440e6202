"""A feeder's roster and register, which are read and changed together.

The roster says who draws from the feeder. The register says who may speak for them, and whose share may
still be in use though it was lowered.
"""

from dataclasses import dataclass
from functools import cached_property

from msgspec import Struct

from lowmere.clock import INTERVAL_S
from lowmere.grid.site import Feeder, Site
from lowmere.limits.scales import FALLBACK_LIFE
from lowmere.protocol.codec import decode, encode
from lowmere.store.client import Client, Get, Put, RevisionIs, revision_of, value_of
from lowmere.store.layout import FeederKeys

# A farm that has heard nothing for FALLBACK_LIFE never charges. The hour more is for clocks that differ.
SHARE_RELEASE_S = FALLBACK_LIFE * INTERVAL_S + 3600


class Enrolment(Struct, frozen=True, array_like=True):
    # The fingerprint of the one TLS key that may speak for the farm; empty until it joins. None admits any
    # certificate in its name: a simulation makes those itself.
    key: bytes | None = None
    revoked: bool = False
    invitation_key: bytes = b""
    invited_until_s: float = 0.0  # 0 once the invitation is used
    held_kw: float = 0.0  # an earlier, higher share, which the farm may still be using
    held_until_s: float = 0.0
    mask_key: bytes = b""  # on the one card that it may show, since its invitation could sign any number
    must_rotate: bool = False  # The operator has asked for new keys, and the farm has yet to show them.

    def held_at(self, now_s: float) -> float:
        return self.held_kw if now_s < self.held_until_s else 0.0


NEW = Enrolment(key=b"")


@dataclass(frozen=True)
class Register:
    feeder: Feeder
    enrolments: dict[str, Enrolment]
    revisions: tuple[int, int]  # of the roster and the register

    @cached_property
    def sites(self) -> dict[str, Site]:
        return {site.site_id: site for site in self.feeder.sites}

    def of(self, site_id: str) -> Enrolment:
        return self.enrolments.get(site_id) or Enrolment()

    def taken_kw(self, site_id: str, now_s: float) -> float:
        return max(self.sites[site_id].share_kw, self.of(site_id).held_at(now_s))

    def unchanged(self) -> list[RevisionIs]:
        keys = FeederKeys(self.feeder.feeder_id)
        return list(map(RevisionIs, (keys.roster, keys.register), self.revisions))

    def put(self, changed: dict[str, Enrolment]) -> Put:
        return put_enrolments(self.feeder.feeder_id, self.enrolments | changed)


def put_enrolments(feeder_id: str, enrolments: dict[str, Enrolment]) -> Put:
    return Put(FeederKeys(feeder_id).register, encode(enrolments))


async def read_register(
    client: Client, feeder_id: str, known: Register | None = None, deadline_s: float | None = None
) -> Register | None:
    """None if there is no such feeder. It is cheap, and gives `known` itself, if that is still right."""
    keys = FeederKeys(feeder_id)
    gets = [Get(keys.roster), Get(keys.register)]
    unchanged = known.unchanged() if known else [RevisionIs(keys.roster, 0)]
    result = await client.txn(unchanged, (), gets, deadline_s)
    if result.succeeded:
        return known
    (roster,), register = result.items
    enrolments: dict[str, Enrolment] = value_of(register, dict[str, Enrolment], {})
    return Register(decode(roster.value, Feeder), enrolments, (roster.revision, revision_of(register)))
