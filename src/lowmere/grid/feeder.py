"""The public facts of one feeder."""

from typing import Annotated

import msgspec

from lowmere.grid.site import Site

SHARE_ROUNDING = 1e-6  # Of the cap: enough for shares that were once float32.
MAX_RESPONSE_S = 60.0  # slower batteries can't be steered within an interval
RESPONSE_STEP_S = 5  # Farms measure and report their response times no more finely.
MAX_METERS = 9
MAX_ID_BYTES = 64  # as much as a certificate's name holds
ONE_METER_RISK = (
    "one meter is trusted alone: if it reads low, the feeder can be over its cap for an hour or more, unseen"
)


class Feeder(msgspec.Struct, frozen=True):
    feeder_id: str
    cap_kw: float
    sites: tuple[Site, ...]  # sorted by site_id
    metered: bool = False  # A meter at its head reports its draw, so it has a live signal.
    # The least time that the live loop allows for batteries to answer a signal. Farms may report more.
    response_s: Annotated[float, msgspec.Meta(ge=0, le=MAX_RESPONSE_S)] = 5.0
    least_noise_kw: float = 0.0  # the highest floor in its farms' tokens; it outlasts a lowered cap
    # Farms whose listed connection the operator holds to be right, whatever load they report beyond it.
    overruled: tuple[str, ...] = ()
    # How many meters it goes by. The bold allowance needs two to report, unless this is 1.
    meters: Annotated[int, msgspec.Meta(ge=1, le=MAX_METERS)] = 2

    @property
    def trusts_one_meter(self) -> bool:
        """Whether the operator has chosen to run ONE_METER_RISK."""
        return self.metered and self.meters == 1


def checked_id(text: str) -> str:
    """A farm's or a feeder's id that can go in a certificate and in a URL's path."""
    if (
        not text.strip(". ")
        or not text.isprintable()
        or {"{", "}"} & set(text)
        or len(text.encode()) > MAX_ID_BYTES
    ):
        raise ValueError(f"{text[:80]!r} is not an id of 1 to {MAX_ID_BYTES} printable bytes, without braces")
    return text
