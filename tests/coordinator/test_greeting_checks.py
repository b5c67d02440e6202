"""A farm's first message, and above all one in another wire format."""

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.live_sum.messages import Ready
from lowmere.core.protocol.messages import Hello
from lowmere.core.secagg.live.shares import NONCE_BYTES
from lowmere.core.secagg.mask_keys import public_key
from lowmere.replica.link.greeting import OtherFormat, read_greeting
from tests.protocol.test_formats import released
from tests.schedules import workload

SITE_ID = next(iter(workload.SITES))
HELLO = Hello(workload.card(SITE_ID), False)


def read(data):
    return read_greeting(data, SITE_ID, public_key(workload.ENROLMENT))


def test_a_greeting_in_our_format_is_read():
    assert read(encode(HELLO)) == HELLO


@pytest.mark.parametrize(
    ("data", "advice"),
    [
        (released("Hello")[0], "upgrade this farm"),
        (encode(Hello(HELLO.card, False, live_sum=Ready(bytes(NONCE_BYTES), ()))), "upgrade this farm"),
        (bytes([Hello.FORMAT + 1]) + encode(["Hello", *range(20)])[1:], "upgrade the replicas"),
    ],
    ids=["earlier", "with no datagrams", "later"],
)
def test_another_wire_format_is_refused_in_words_that_the_first_release_can_read(data, advice):
    assert read(data) == OtherFormat(data[0])
    rejection = read(data).rejection()
    assert rejection.detail.endswith(advice) and encode(rejection)[0] == 1


@pytest.mark.parametrize("data", [b"", b"\x09", b"\x09\x91\xa4Ping", encode(HELLO)[:20]])
def test_junk_is_not_taken_for_another_format(data):
    assert read(data).reason == "malformed"
