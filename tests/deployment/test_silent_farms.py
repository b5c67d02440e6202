"""A farm that hangs between hourly rounds closes no connection, and must be named all the same."""

import signal

import pytest

from lowmere.core.protocol.settings import Timings
from tests.deployment.coop import SITES, eventually, running_coop
from tests.deployment.farms import running_farms

pytestmark = pytest.mark.cluster


def test_a_farm_that_answers_nothing_is_called_silent_until_it_answers_again(tmp_path):
    timings = Timings(upload_window_s=1, grace_s=1)
    with running_coop(tmp_path, round_s=3600, timings=timings) as coop:
        eventually(lambda: coop.ask("rounds", "feeder"))  # No check is left to give up on it.
        config = coop.write_farm(SITES[0])
        config.with_name("meter.csv").write_text("time,demand_kw,solar_kw\n")
        config.write_text(config.read_text() + '[driver]\nkind = "trace"\npath = "meter.csv"\n')
        farm = coop.start("farm", "run", config)

        def silent() -> list[str]:
            return coop.status("--feeder", "feeder")[1].get("silent")

        with running_farms(coop, SITES[1:]):
            eventually(lambda: silent() == [], 300)
            farm.send_signal(signal.SIGSTOP)
            try:
                eventually(lambda: silent() == ["farm-0"])
            finally:
                farm.send_signal(signal.SIGCONT)
            eventually(lambda: silent() == [])
