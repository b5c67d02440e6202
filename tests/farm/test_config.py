"""Reading farm.toml."""

import re

from lowmere.farm.config import read_farm_config
from tests.farm.rig import SITE, farm_toml


def test_a_file_with_a_byte_order_mark_and_no_floor_of_noise_opens_with_a_floor(tmp_path):
    path = farm_toml(tmp_path)
    path.write_text(re.sub("least_noise_kw.*\n", "", path.read_text()), "utf-8-sig")
    assert read_farm_config(path).identity().least_noise_kw == 0.015 * SITE.share_kw
