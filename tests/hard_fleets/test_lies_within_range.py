"""The farm with the largest connection puts the lowest values that it can prove into every sum."""

from dataclasses import replace as changed

import pytest
from msgspec.structs import replace

from lowmere.lab.fleet.faults import Faults, SiteEvent
from lowmere.lab.fleet.folder import with_connections
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.study.study import Study, StudyOptions
from tests.seeding import drawn

ROUNDS = 48


@pytest.mark.slow
@pytest.mark.parametrize(("farms", "seed"), [(100, 1), (200, 1), (200, 2), (300, 1), (100, 51), (100, 53)])
def test_a_listed_export_gives_it_no_way_to_breach_the_cap(tmp_path, farms, seed):
    """Every farm has a deployment's default for `export_kw`, which is its `import_kw`."""
    fleet = with_connections(generate(farms, days=9, seed=seed))
    (feeder,) = fleet.feeders
    sites = tuple(replace(site, export_kw=site.import_kw) for site in feeder.sites)
    liar = max(sites, key=lambda site: site.import_kw)
    lie = SiteEvent(1, "spoil", frozenset({liar.site_id}), rounds=ROUNDS, how="lowest")
    fleet, faults = changed(fleet, feeders=(replace(feeder, sites=sites),)), Faults(site_events=(lie,))
    summary = Study(fleet, tmp_path, StudyOptions(rounds=ROUNDS, processes=1, seed=drawn(0)), faults).run()
    assert (summary.published, summary.breaches) == (ROUNDS, 0)
