"""What changes to the roster do to a branch, on a real replica."""

import pytest

from tests.deployment.coop import running_coop
from tests.deployment.test_constraints import FEEDER

pytestmark = pytest.mark.cluster


def test_the_operator_is_warned_as_a_branch_dwindles_and_its_caps_go_with_it(tmp_path):
    with running_coop(tmp_path, feeders=(FEEDER,)) as coop:
        said = []
        for site in FEEDER.sites[:3]:
            coop.ask("farms", "revoke", site.site_id)
            said.append(coop.run("farms", "change", site.site_id, "--not-installed").stdout)
        assert said[1] == "farm-01 is changed.\n"
        assert "only 7 installed farm(s) are on branch mill" in said[2]
        assert "only 6 installed" in coop.run("farms", "remove", "farm-09").stdout
        eight = [site.site_id for site in FEEDER.sites[:8]]
        assert "only 5 installed" in coop.run("feeders", "set-branch", "feeder", "mill", 450, *eight).stdout

        coop.ask("caps", "add", "feeder", 1200)
        coop.ask("caps", "add", "feeder", 300, "--branch=mill")
        coop.ask("feeders", "remove-branch", "feeder", "mill")
        assert [cap["cap_kw"] for cap in coop.ask("caps", "list", "feeder")] == [1200]


def test_cut_off_farms_keep_their_parts_of_a_branch_whose_cap_rises_under_a_temporary_one(tmp_path):
    with running_coop(tmp_path, feeders=(FEEDER,)) as coop:
        coop.ask("caps", "add", "feeder", 300, "--branch=mill")
        coop.ask("feeders", "set-branch", "feeder", "mill", 900)
        assert "over its cap of 900" in coop.run("farms", "change", "farm-00", "--share-kw=300").stderr
