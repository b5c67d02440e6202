"""The public facts of one feeder."""

import msgspec

from lowmere.grid.site import Site

SHARE_ROUNDING = 1e-6  # Of the cap: enough for shares that were once float32.
MAX_ID_BYTES = 64  # as much as a certificate's name holds


class Feeder(msgspec.Struct, frozen=True):
    feeder_id: str
    cap_kw: float
    sites: tuple[Site, ...]  # sorted by site_id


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
