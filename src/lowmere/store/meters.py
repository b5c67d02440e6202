"""The meters at a feeder's head, and the one key that may speak for each. Readings are never stored."""

from dataclasses import dataclass

from msgspec import Struct

from lowmere.protocol.codec import encode
from lowmere.store.client import Client, Get, Put, RevisionIs, revision_of, value_of
from lowmere.store.layout import FeederKeys


class MeterEnrolment(Struct, frozen=True):
    # The fingerprint of its TLS key; empty until it joins. None admits any certificate in its name: a
    # simulation makes those itself.
    key: bytes | None = None
    revoked: bool = False  # That key is shut out, though the meter may have been invited to join again.
    posts_to_api: bool = False  # It is a control system with a token, and not `lowmere meter`.
    invitation_sha256: str = ""
    invited_until_s: float = 0.0  # 0 once the invitation is used


@dataclass(frozen=True)
class Meters:
    """One feeder's meters, as of one revision."""

    feeder_id: str
    enrolments: dict[str, MeterEnrolment]  # by meter id
    revision: int = 0

    def refusal(self, meter_id: str, fingerprint: bytes) -> str | None:
        """Why this TLS key may not speak for the meter."""
        if not (enrolment := self.enrolments.get(meter_id)):
            return f"feeder {self.feeder_id} has no meter {meter_id}"
        if enrolment.revoked:
            return "this meter has been revoked"
        if enrolment.key not in (None, fingerprint):
            return "this is not the key that the meter last joined with"
        return None

    def unchanged(self) -> RevisionIs:
        return RevisionIs(FeederKeys(self.feeder_id).meters, self.revision)

    def put(self, changed: dict[str, MeterEnrolment]) -> Put:
        return Put(FeederKeys(self.feeder_id).meters, encode(self.enrolments | changed))


async def read_meters(client: Client, feeder_id: str) -> Meters:
    """A feeder's meters; there are none if there is no such feeder."""
    (items,) = await client.read(Get(FeederKeys(feeder_id).meters))
    return Meters(feeder_id, value_of(items, dict[str, MeterEnrolment], {}), revision_of(items))
