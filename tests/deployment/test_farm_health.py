"""A real farm's meter and battery die, and the operator of real replicas is told."""

import contextlib
import re
import shutil
import time
from importlib.metadata import version

import msgspec
import pytest

from lowmere.core.protocol.messages import HealthReport
from lowmere.farm.going_live import record_pass
from lowmere.operator.connection import ask
from tests.deployment.coop import SITES, eventually, running_coop
from tests.deployment.farms import running_farms
from tests.devices.mqtt import Broker, MqttFarm

pytestmark = [pytest.mark.cluster, pytest.mark.tools]


def test_a_dead_meter_reaches_the_operator_and_outlives_the_owner_and_the_farm(tmp_path):
    with contextlib.ExitStack() as stack:
        coop = stack.enter_context(running_coop(tmp_path, replicas=3))
        devices = stack.enter_context(MqttFarm(stack.enter_context(Broker(tmp_path))))
        config = coop.write_farm(SITES[0], "farm")
        config.write_bytes(config.read_bytes() + msgspec.toml.encode({"driver": devices.driver_table}))
        record_pass(config)
        farm = coop.start("farm", "run", config)
        others = stack.enter_context(running_farms(coop, SITES[1:]))
        now = int(time.time() // 900)
        coop.load_tariff(dict.fromkeys(range(now, now + 96), 0.2), 0.1)

        def reported() -> tuple:
            time.sleep(0.4)
            listed = ask(coop.operator, "GET", "/api/v1/farms?site_id=farm-0", into=list)[0]
            return listed["software"], *listed["faults"]

        ours = version("lowmere")
        eventually(lambda: reported() == (ours,), 300)
        eventually(lambda: coop.status()[0] == 0)

        devices.silent = {"meter"}
        eventually(lambda: reported() == (ours, "meter"))
        eventually(lambda: "a fault is reported by 1 of 9 farms (meter 1)" in coop.run("status").stdout)
        done = coop.run("status", "--feeder", "feeder")
        assert done.returncode == 1 and "faults: farm-0 (meter)" in done.stdout
        assert f"software {ours}  FAULT: meter" in coop.run("farms", "list").stdout
        metrics = coop.metrics()
        assert 'lowmere_feeder_farms_by_fault{fault="meter",feeder="feeder"} 1.0' in metrics
        assert f'lowmere_feeder_farms_by_software{{feeder="feeder",software="{ours}"}} 1.0' in metrics
        sent = coop.run("farm", "status", config, "--sent").stdout
        assert re.search(rf"bytes: \(software {re.escape(ours)}, faults \(meter\), response_s \w+\)", sent)

        farm.kill()
        owner = coop.status()[1]["feeders"][0]["owner"]
        others[0].link._report = HealthReport("0.0.1", ())  # It goes out only with the next connection.
        coop.replicas[int(owner.removeprefix("replica-")[0])].process.kill()
        eventually(lambda: "the software of 1 of 9 farms is not the replicas'" in coop.run("status").stdout)
        detail = coop.status("--feeder", "feeder")[1]
        assert detail["feeder"]["owner"] != owner
        assert (detail["faults"], detail["other_software"]) == ({"farm-0": ["meter"]}, {"farm-1": "0.0.1"})

        devices.silent = {"battery"}
        coop.start("farm", "run", config)
        eventually(lambda: reported() == (ours, "battery"))
        devices.silent = set()
        eventually(lambda: reported() == (ours,))


def test_two_controllers_with_copies_of_one_folder_back_off_and_the_operator_is_told(tmp_path):
    with contextlib.ExitStack() as stack:
        coop = stack.enter_context(running_coop(tmp_path, replicas=1))
        config = coop.write_farm(SITES[0], "farm")
        config.with_name("meter.csv").write_text("time,demand_kw,solar_kw\n")
        config.write_text(config.read_text() + '[driver]\nkind = "trace"\npath = "meter.csv"\n')
        configs = config, shutil.copytree(config.parent, tmp_path / "copy") / config.name
        for each in configs:
            coop.start("farm", "run", each)
        eventually(lambda: "duplicate" in coop.run("status", "--feeder", "feeder").stdout, 300)
        shown = "".join(coop.run("farm", "status", each, "--sent").stdout for each in configs)
        assert "! duplicate: another controller" in shown and shown.count(" Hello to ") < 40
