"""A run names its fleet by a digest. If a new field changed that, no earlier run would open."""

import pytest

from tests.upgrade import last_release

DIGESTS = """
from msgspec.structs import replace
from dataclasses import replace as with_fields
from lowmere.core.grid.site import Branch
from lowmere.lab.fleet.synthetic import generate

fleet = generate(16, days=8)
(feeder,) = fleet.feeders
sites = tuple(replace(site, branch_id="hill" * (n < 8)) for n, site in enumerate(feeder.sites))
branched = replace(feeder, sites=sites, branches=(Branch("hill", feeder.cap_kw),), export_cap_kw=100.0)
print(fleet.sha256(), with_fields(fleet, feeders=(branched,)).sha256())
"""


@pytest.mark.slow
def test_a_fleet_has_the_digest_that_the_last_release_gave_it(tmp_path):
    last_release.install(tmp_path)
    old = last_release.output_of(tmp_path, DIGESTS)
    assert len(set(old.split())) == 2 and last_release.output_of(last_release.ROOT, DIGESTS) == old
