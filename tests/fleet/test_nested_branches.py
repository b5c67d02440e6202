"""A file of branches that puts one branch under another is not read as two that are side by side."""

import pytest

from lowmere.provision.review import InputReview
from lowmere.runtime.tables.table import BadInput


def warnings_of(folder, column, cell):
    (folder / "feeders.csv").write_text("feeder_id,cap_kw\nnorth,900\n")
    (folder / "branches.csv").write_text(
        f"branch_id,feeder_id,cap_kw,{column}\nspur,north,500,\ntx,north,300,{cell}\n"
    )
    (folder / "sites.csv").write_text(
        "site_id,feeder_id,share_kw,battery_kwh,battery_kw,efficiency,wear_per_kwh,import_kw,branch_id\n"
        + "".join(f"f{n},north,20,100,40,0.95,0.03,69,{'tx' if n < 8 else 'spur'}\n" for n in range(16))
    )
    (review := InputReview()).rosters(folder / "feeders.csv", folder / "sites.csv")
    return review.conclude(insist=False)


@pytest.mark.parametrize("column", ["Parent", "Fed from", "Übergeordnet"])
def test_a_column_that_names_another_branch_is_refused(tmp_path, column):
    with pytest.raises(BadInput, match=r"branches.csv, row 3, .* 'spur'.* name the column parent_id"):
        warnings_of(tmp_path, column, "spur")


@pytest.mark.parametrize("cell", ["north", "tx", "by the mill"])
def test_any_other_unknown_column_only_gives_a_warning(tmp_path, cell):
    (warning,) = warnings_of(tmp_path, "Fed from", cell)
    assert "is ignored" in warning


@pytest.mark.parametrize(
    ("parent", "problem"),
    [("tx", "would lie inside itself: tx in tx"), ("south-spur", "A parent must be on the same feeder")],
)
def test_a_loop_or_an_unknown_parent_is_refused_with_its_row(tmp_path, parent, problem):
    with pytest.raises(BadInput, match=f"branches.csv, row 3, column parent_id: .*{problem}"):
        warnings_of(tmp_path, "parent_id", parent)


def test_a_branchs_meters_are_not_said_to_be_ignored(tmp_path):
    assert not warnings_of(tmp_path, "meters", "2")
