"""The farm with the largest connection puts the lowest values that it can prove into every sum."""

from dataclasses import replace as changed

import pytest
from msgspec.structs import replace

from lowmere.lab.fleet.faults import Faults, SiteEvent
from lowmere.lab.fleet.folder import with_connections
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.study.study import Study, StudyOptions

ROUNDS = 48


@pytest.mark.slow
def test_a_listed_export_gives_it_no_way_to_breach_the_cap(tmp_path):
    """Every farm has a deployment's default for `export_kw`, which is its `import_kw`."""
    fleet = with_connections(generate(100, days=9, seed=1))
    (feeder,) = fleet.feeders
    sites = tuple(replace(site, export_kw=site.import_kw) for site in feeder.sites)
    liar = max(sites, key=lambda site: site.import_kw)
    lie = SiteEvent(1, "spoil", frozenset({liar.site_id}), rounds=ROUNDS, how="lowest")
    fleet, faults = changed(fleet, feeders=(replace(feeder, sites=sites),)), Faults(site_events=(lie,))
    summary = Study(fleet, tmp_path, StudyOptions(rounds=ROUNDS, processes=1), faults).run()
    assert (summary.published, summary.breaches) == (ROUNDS, 0)
