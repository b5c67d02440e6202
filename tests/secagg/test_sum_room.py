"""No roster is taken whose sum could wrap round."""

import numpy as np
import pytest

from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.secagg.ranges import GridConnection, ValueKind
from lowmere.provision.review import InputReview
from lowmere.provision.rosters import SITE_COLUMNS, read_rosters
from lowmere.runtime.tables.cells import BadInput
from lowmere.store.credentials import Register
from lowmere.store.roster_rule import misfit
from tests.secagg.test_masks import LENGTH, Farms

CAP_KW, CONNECTION_KW, MOST = 45_000, 90_000, 177


def read(folder, count):
    (folder / "feeders.csv").write_text(f"feeder_id,cap_kw\nf,{CAP_KW}\n")
    rows = [f"{i},f,1,10,5,0.9,0,{CONNECTION_KW},0" for i in range(count)]
    (folder / "sites.csv").write_text("\n".join([",".join([*SITE_COLUMNS, "import_kw", "export_kw"]), *rows]))
    return read_rosters(folder / "feeders.csv", folder / "sites.csv", is_real=True)


def register(count):
    sites = (Site(f"{i:03}", 1.0, Battery(10, 5, 0.9, 0), CONNECTION_KW, 0.0) for i in range(count))
    return Register(Feeder("f", CAP_KW, tuple(sites)), {}, ())


def test_the_largest_roster_that_is_read_has_a_true_sum(tmp_path):
    read(tmp_path, MOST)
    farms = Farms(MOST, GridConnection(CONNECTION_KW, 0), kind=ValueKind.DRAW)
    summed = farms.reveal(farms.collect(np.full((MOST, LENGTH), 1e12)))
    assert summed == pytest.approx(MOST * CONNECTION_KW, rel=0.001)


def test_a_larger_one_is_not_read(tmp_path):
    with pytest.raises(BadInput, match=r"sites\.csv: the connections of feeder f would need 100%"):
        read(tmp_path, MOST + 1)


def test_no_change_makes_a_larger_one_but_one_that_is_stored_can_be_mended():
    assert "secure sum can hold" in misfit(register(MOST), register(MOST + 1), 0)
    assert misfit(register(MOST + 2), register(MOST + 1), 0) is None


def test_a_review_does_not_refuse_a_roster_for_the_export_that_it_leaves_out(tmp_path):
    feeders, sites = tmp_path / "feeders.csv", tmp_path / "sites.csv"
    feeders.write_text("feeder_id,cap_kw\nf,900000\n")
    rows = (f"{number},f,90,400,100,0.95,0.03,150" for number in range(10_000))
    sites.write_text("\n".join([",".join([*SITE_COLUMNS, "import_kw"]), *rows]))
    assert len(read_rosters(feeders, sites, is_real=True)[0]) == 10_000
    (review := InputReview()).rosters(feeders, sites)
    assert not review.doubts
