"""Every command, option, setting, route, field and metric of the last release's reference is still there."""

import pytest

from tests.upgrade import last_release

NAMES = r"""
import re
from docs_site import references

for page in "commands", "settings", "api", "metrics":
    heading = ""
    for line in getattr(references, page)().splitlines():
        if line.startswith("#"):
            print(page, heading := line.lstrip("# "))
        elif cell := re.match(r"\| *`([^`]+)`", line):
            for name in cell[1].split(" / "):
                print(f"{page} {heading}: {name}")
"""


@pytest.mark.slow
def test_no_name_of_the_last_releases_reference_is_gone(tmp_path):
    last_release.install(tmp_path)
    old, new = (
        set(last_release.output_of(checkout, NAMES).splitlines())
        for checkout in (tmp_path, last_release.ROOT)
    )
    assert {"commands lowmere caps add: --insist", "settings farm.toml: shadow"} <= old
    assert sorted(old - new) == []
