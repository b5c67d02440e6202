"""The bytes of a datagram. Farms keep their keys, so these vectors may change only with the format."""

import hashlib
import hmac

import pytest

from lowmere.core.protocol.datagrams.messages import WAIT_STEP_S, Arrival, Replies
from lowmere.core.protocol.datagrams.sealing import Sealer, farm_key, farm_name, key_as_text, key_from_text
from tests.datagrams.book import Book

CLUSTER_KEY, FINGERPRINT, SECRET = (bytes(range(first, first + 32)) for first in (0, 32, 64))
ASKED, ANSWERING = bytes(range(12)), bytes(range(12, 24))
NAME = bytes.fromhex("975821ac381ffd91ce69964be895ea47")
KEYS = bytes.fromhex("b1d1ad0a719174fcfb8cfe6e5f1bf582c00bf0b6a4017f1c10cf2bb01c765f38")
REQUEST = bytes.fromhex(
    "01975821ac381ffd91ce69964be895ea47000102030405060708090a0b5009f63761b6c509d7634562b1c678fa60a4d73cc449"
)
REPLY = bytes.fromhex("010c0d0e0f10111213141516170a0b00e66d843d3650f2efd961fd68d5613d3cf777ca5ef2")
SEALER = Sealer(farm_key(SECRET, NAME))


def relay() -> Book:
    """One whose next nonce is ANSWERING."""
    (book := Book(SECRET, (int.from_bytes(ANSWERING) - 1).to_bytes(12))).register("north", NAME)
    return book


def opened(data: bytes) -> tuple[str, Arrival] | bytes | None:
    return relay().take_one(0, data, "", False)


def test_names_keys_and_datagrams_match_their_vectors():
    assert farm_name(CLUSTER_KEY, "farm-1", FINGERPRINT) == NAME
    assert farm_key(SECRET, NAME).secret == KEYS
    assert SEALER.seal_request(ASKED, b"report") == REQUEST
    arrival = Arrival(NAME + ASKED, int.from_bytes(b"re"), b"rt", False, ord("o") * WAIT_STEP_S)
    assert (book := relay()).take_one(0, REQUEST, "farm", False) == ("north", arrival)
    replies = Replies("north", 1, b"", True, [(NAME + ASKED, int.from_bytes(b"signal"))])
    assert book.seal_one(replies) == [("farm", REPLY)]
    assert SEALER.open_reply(ASKED, REPLY) == b"signal"


def test_the_keys_are_those_of_rfc_5869():
    extracted = hmac.digest(bytes(32), SECRET, hashlib.sha256)
    assert hmac.digest(extracted, b"lowmere datagram keys" + NAME + b"\x01", hashlib.sha256) == KEYS


@pytest.mark.parametrize("sealed", [REQUEST, REPLY], ids=["request", "reply"])
def test_a_datagram_that_is_changed_or_cut_short_does_not_open(sealed):
    flipped = [sealed[:i] + bytes([sealed[i] ^ 1]) + sealed[i + 1 :] for i in range(len(sealed))]
    for data in flipped + [sealed[:end] for end in range(len(sealed))]:
        assert (opened(data) if sealed is REQUEST else SEALER.open_reply(ASKED, data)) is None


def test_a_reply_opens_for_no_other_nonce_replica_or_direction():
    assert SEALER.open_reply(b"\xff" + ASKED[1:], REPLY) is None
    assert Sealer(farm_key(b"another replica", NAME)).open_reply(ASKED, REPLY) is None
    assert SEALER.open_reply(ASKED, REQUEST) is None and opened(REPLY) is None


def test_a_header_gives_its_keys_back_and_a_damaged_one_gives_none():
    text = key_as_text(farm_key(SECRET, NAME))
    assert key_from_text(text) == farm_key(SECRET, NAME)
    assert [key_from_text(each) for each in ("", text[:-8], "é")] == [None] * 3
