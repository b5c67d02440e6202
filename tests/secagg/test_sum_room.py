"""No roster is taken whose sum could wrap round."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY, MAX_DESIGN_SHIFT_H, Battery, Feeder, Site
from lowmere.core.limits.check import CapCheck
from lowmere.core.limits.worst_case import check_layout
from lowmere.core.protocol.messages import Check
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.settings import outlook_at
from lowmere.core.secagg.masks import MAX_VALUES
from lowmere.core.secagg.ranges import GridConnection, ValueKind
from lowmere.lab.checker.unmasking import TableLayout
from lowmere.provision.rosters import SITE_COLUMNS, read_rosters
from lowmere.replica.api.farms import _must_fit
from lowmere.replica.api.routes import Conflict
from lowmere.runtime.clock import WallClock
from lowmere.runtime.tables.cells import BadInput
from lowmere.store.credentials import Register
from tests.secagg.test_masks import LENGTH, Farms

CAP_KW, CONNECTION_KW, MOST = 45_000, 5900, 56


def read(folder, count):
    (folder / "feeders.csv").write_text(f"feeder_id,cap_kw\nf,{CAP_KW}\n")
    rows = [f"{i},f,1,10,5,0.9,0,{CONNECTION_KW}" for i in range(count)]
    (folder / "sites.csv").write_text("\n".join([",".join([*SITE_COLUMNS, "import_kw"]), *rows]))
    return read_rosters(folder / "feeders.csv", folder / "sites.csv", is_real=True)


def register(count):
    sites = (Site(f"{i:03}", 1.0, Battery(10, 5, 0.9, 0), import_kw=CONNECTION_KW) for i in range(count))
    return Register(Feeder("f", CAP_KW, tuple(sites)), {}, ())


def test_the_largest_roster_that_is_read_has_a_true_sum_of_variances(tmp_path):
    read(tmp_path, MOST)
    farms = Farms(MOST, GridConnection(CONNECTION_KW, CONNECTION_KW), kind=ValueKind.VARIANCE)
    summed = farms.reveal(farms.collect(np.full((MOST, LENGTH), 1e12)))
    assert summed == pytest.approx(MOST * (CONNECTION_KW / 3.5) ** 2 / 10, rel=0.001)


def test_a_larger_one_is_not_read(tmp_path):
    with pytest.raises(BadInput, match=r"sites\.csv: the connections of feeder f would need 101%"):
        read(tmp_path, MOST + 1)


def test_no_change_makes_a_larger_one_but_one_that_is_stored_can_be_mended():
    call = SimpleNamespace(clock=WallClock())
    with pytest.raises(Conflict, match="secure sum can hold"):
        _must_fit(call, register(MOST), register(MOST + 1))
    _must_fit(call, register(MOST + 2), register(MOST + 1))


def test_every_check_up_to_the_longest_fits_in_one_sum_and_verify_reads_it_alike():
    """The longest is that of `go-back` on a metered feeder, with the widest design event."""
    feeder = replace(register(12).feeder, metered=True, design_shift_h=MAX_DESIGN_SHIFT_H)
    outlook = outlook_at(20_000 * DAY, CAP_KW, (), ())
    longest = CapCheck(feeder).propose(b"", outlook, {}, STARTING_POLICY.allowances).candidates
    for count in range(2, len(longest) + 1):
        layout = check_layout(longest[:count])
        assert layout.length <= MAX_VALUES
        policies = tuple(replace(STARTING_POLICY, allowances=each) for each in longest[:count])
        assert np.array_equal(TableLayout("f", Check(1, 1, 0, policies, (), 0.0, b"")).kinds, layout.kinds)
