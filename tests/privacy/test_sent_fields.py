"""Every field that a farm or a viewer is sent has been reviewed, and is listed in sent_fields.toml (P5)."""

import tomllib
from collections import Counter
from pathlib import Path

import pytest
from msgspec import defstruct, inspect
from msgspec.structs import asdict, replace

from lowmere.core.limits.gaps import Gaps
from lowmere.core.live.constraint_log import overload_alarm
from lowmere.core.live.status import ConstraintStatus
from lowmere.core.protocol.editions.pieces import Orders
from lowmere.core.protocol.messages import SUM_FORMAT, MaskedShare, ToFarm
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.policy import Extension
from lowmere.core.secagg.ranges import GridConnection
from lowmere.farm.buffered_writer import in_plain
from lowmere.replica.api.server import ROUTES
from lowmere.replica.config import OpenAdrConfig
from lowmere.replica.monitoring.draw import DrawNow, LiveDraw
from lowmere.replica.monitoring.draw_records import means_only

REVIEWED = tomllib.loads(Path(__file__).with_name("sent_fields.toml").read_text())
SENT = {
    "farm": [ToFarm, Outcome, Extension, Orders],  # The last three travel as bytes inside messages.
    "viewer": [route.types["return"] for route in ROUTES if route.role == "viewer"],
}


def fields_in(*kinds):
    """Each field of these types and of those inside them, as Type.field."""
    found, waiting = set(), list(inspect.multi_type_info(kinds))
    while waiting:
        kind = waiting.pop()
        if hasattr(kind, "cls") and hasattr(kind, "fields"):
            new = {f"{kind.cls.__name__}.{field.name}": field.type for field in kind.fields}
            waiting += [inner for name, inner in new.items() if name not in found]
            found |= new.keys()
        else:
            parts = (each if isinstance(each, tuple) else (each,) for each in asdict(kind).values())
            waiting += [inner for part in parts for inner in part if isinstance(inner, inspect.Type)]
    return found


@pytest.mark.parametrize("reader", SENT)
def test_every_field_that_is_sent_has_been_reviewed_once(reader):
    groups = (group.items() for group in REVIEWED[reader].values())
    listed = Counter(f"{kind}.{name}" for group in groups for kind, names in group for name in names.split())
    sent = fields_in(*SENT[reader])
    new, gone = sorted(sent - listed.keys()), sorted(listed.keys() - sent)
    assert not new, f"review what {new} show a {reader}, and list them in sent_fields.toml"
    assert not gone and max(listed.values()) == 1


def test_a_field_is_found_however_deep_it_is():
    inner = defstruct("Inner", [("kw", float)])
    outer = defstruct("Outer", [("by_farm", dict[str, tuple[int, list[inner | None]]])])
    assert fields_in(outer | None) == {"Outer.by_farm", "Inner.kw"}


def live_draw(kw):
    """A draw that has long been over its cap of 100 kW. Each field that viewers must not get holds `kw`."""
    own, of_cap = (dict.fromkeys(names.split(), kw) for names in REVIEWED["viewer"]["withheld"].values())
    of_cap |= {"source": "meters", "doubt": ""}
    status = ConstraintStatus("import", "", 100.0, verdict="over", over_cap_s=kw, **of_cap)
    now = DrawNow(**dict.fromkeys(DrawNow.__struct_fields__, 0) | own)
    now = replace(now, draw_kw=kw, unused_kw=kw, over_cap_s=kw, reserves=(), constraints=(), caps=(status,))
    return LiveDraw(**dict.fromkeys(LiveDraw.__struct_fields__, ()) | {"now": now, "last_mean_kw": 90.0})


def test_neither_a_viewers_figures_nor_an_alarms_text_follow_the_live_draw():
    low, high = live_draw(700.0), live_draw(900.0)
    assert low != high and means_only(low) == means_only(high)
    assert overload_alarm(low.now.caps[0]) == overload_alarm(high.now.caps[0]) is not None


def test_the_openadr_address_that_is_stored_and_shown_has_no_password():
    config = OpenAdrConfig("https://coop:s3cret@vtn.example:8443/OpenADR2/Simple/2.0b?key=s3cret", "co-op")
    assert config.shown_url == "https://vtn.example:8443/OpenADR2/Simple/2.0b"


def test_a_farms_record_of_a_masked_share_lists_all_that_goes_in_the_clear():
    gaps = Gaps(b"\1", b"\2", 3, b"\4", (5,))
    listed = in_plain(MaskedShare(1, 1, b"x", b"x", GridConnection(9, 9), SUM_FORMAT, gaps))
    assert [listed.get(name) for name in Gaps.__struct_fields__] == [[1], [2], 3, [4], [5]]
