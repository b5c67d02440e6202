"""Branches and an export cap on a real replica and the wall clock, as an operator sets them."""

import pytest

from lowmere.core.grid.site import Battery, Branch, Feeder, Site
from tests.deployment.coop import running_coop

pytestmark = pytest.mark.cluster
BRANCH_KW, EXPORT_KW = 450.0, 600.0
SITES = tuple(
    Site(f"farm-{n:02}", 40, Battery(400, 40, 0.95, 0.01), 80, 120 * (n >= 10), branch_id="mill" * (n < 10))
    for n in range(20)
)
FEEDER = Feeder(
    "feeder", 1600, SITES, losses=0.0, branches=(Branch("mill", BRANCH_KW),), export_cap_kw=EXPORT_KW
)


def test_an_operator_changes_cuts_and_removes_them_and_unsafe_layouts_are_refused(tmp_path):
    with running_coop(tmp_path, feeders=(FEEDER,)) as coop:
        ids = [site.site_id for site in SITES]
        for arguments, words in (
            (("feeders", "set-branch", "feeder", "mill", 450, *ids[:7]), "would have 7 farm(s)"),
            (("feeders", "set-branch", "feeder", "yard", 450, *ids[10:18]), "2 farm(s) of feeder feeder"),
            (("feeders", "set-branch", "feeder", "mill", 399), "over its cap of 399 kW"),
            (("feeders", "set-branch", "feeder", "mill", 450, "nobody"), "has no farm nobody"),
            (("farms", "change", ids[0], "--share-kw=100"), "the shares on branch mill"),
            (("caps", "add", "feeder", 300, "--branch=yard"), "has no branch yard"),
            (("meters", "add", "feeder", "m1", "--branch=yard"), "has no branch yard"),
            (("meters", "add", "feeder", "m1", "--branch=mill", "--api"), "would show single farms"),
            (("caps", "add", "feeder", 500, "--branch=mill"), "below the branch's 450 kW"),
            (("feeders", "set-export-cap", "feeder", "nan"), "must be a finite number"),
            (("feeders", "set-export-cap", "feeder", 600_000), "Is it in W"),
            (("feeders", "set-branch", "feeder", "mill", 450_000), "Is it in W"),
            (("feeders", "set-branch", "feeder", "Mill", 400), "no site is on 'Mill'"),
        ):
            assert words in coop.run(*arguments).stderr
        coop.ask("meters", "add", "feeder", "m1", "--branch=mill")
        assert coop.run("meters", "list").stdout.startswith("feeder  not metered\n  m1  invited")
        assert coop.ask("meters", "list")[0]["meters"][0]["branch_id"] == "mill"
        assert "still has meter m1" in coop.run("feeders", "remove-branch", "feeder", "mill").stderr
        coop.ask("meters", "revoke", "feeder", "m1")
        coop.ask("feeders", "set-branch", "feeder", "yard", 500, *ids[10:])
        coop.ask("feeders", "remove-branch", "feeder", "mill")
        coop.ask("feeders", "set-export-cap", "feeder", 600_000, "--insist")
        coop.ask("feeders", "set-export-cap", "feeder", "none")
        coop.ask("farms", "change", ids[10], "--share-kw=30")
        shown = coop.run("feeders", "show-constraints", "feeder").stdout
        assert shown == "branch yard: 500 kW, firm cap 250 kW, 10 site(s)\nexport cap: none\n"
        coop.ask("caps", "add", "feeder", 300, "--branch=yard")
        assert [cap["branch_id"] for cap in coop.ask("caps", "list", "feeder")] == ["yard"]
        assert coop.status()[1]["feeders"][0]["cap_kw"] == FEEDER.cap_kw
