"""Open bugs that belong to no other file."""

import contextlib

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.messages import FromFarm
from tests.open_bugs import still_open
from tests.protocol.test_formats import released


@still_open("replicas speak only the newest wire format")
def test_a_farm_on_0_4_1_takes_part_during_the_upgrade():
    greeting = None
    with contextlib.suppress(Malformed):
        greeting = decode(released("Hello")[0], FromFarm)
    assert greeting
