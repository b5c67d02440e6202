"""The deployment guide from end to end: the installed wheel, the wall clock, and no simulator."""

import contextlib
import csv
import json
import random
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from examples import trial
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from tests.deployment.coop import eventually
from tests.deployment.guide import Machine, build, commands
from tests.devices.modbus import SubstationMeter, exported_watts
from tests.devices.mqtt import Broker, MqttFarm
from tests.devices.sunspec import SunSpecFarm

pytestmark = [pytest.mark.cluster, pytest.mark.timeout(1500)]

FARM_TOML = "/var/lib/lowmere-farm/farm.toml"


class Deployment:
    def __init__(self, folder, stack: contextlib.ExitStack) -> None:
        self.folder, self.stack = folder, stack
        build(folder, stack)
        self.engineer = Machine(folder / "engineer", folder / "opt-engineer", stack)
        self.servers = {name: Machine(folder / name, folder / "opt-server", stack) for name in "abc"}
        self.farms = {name: Machine(folder / name, folder / "opt-farm", stack) for name in trial.FARMS}
        with ThreadPoolExecutor() as pool:
            firsts = self.engineer, self.servers["a"], self.farms["ash"]
            list(pool.map(lambda machine: machine.follow("2. Install"), firsts))
        self.modbus = stack.enter_context(SunSpecFarm())
        self.mqtt = stack.enter_context(MqttFarm(stack.enter_context(Broker(folder))))
        self.modbus.percent = self.mqtt.percent = 5.0
        self.running = {}

    def start_replicas(self) -> None:
        engineer = self.engineer
        trial.write(engineer.home)
        engineer.words |= {
            f"{n}.example": f"{LOOPBACK}:{self.stack.enter_context(claim_ports())}" for n in "abc"
        }
        engineer.words["lowmere init"] = "lowmere init --round-s 6"
        engineer.environment["LOWMERE_OPERATOR"] = "coop/operator.toml"
        engineer.follow("3. Make the co-op")
        for name, server in self.servers.items():
            shutil.copytree(engineer.home / "coop/replicas" / name, server.home / "replica")
            server.follow("4. Start the replicas", install=name == "a")
            self.running[name] = server.start("lowmere-replica")
        eventually(lambda: engineer.run("lowmere changes").returncode == 0)
        engineer.follow("5. Load prices")

    def start_farms(self) -> None:
        with (self.engineer.home / "tokens.csv").open() as file:
            tokens = {row["site_id"]: row["token"] for row in csv.DictReader(file)}
        drivers = {"ash": self.modbus.driver_table, "croft": self.mqtt.driver_table}
        for name, farm in self.farms.items():
            farm.environment["TOKEN"] = tokens[name]
            farm.follow("6. At each farm", install=name == "ash")
            driver = drivers.get(name, {"kind": "trace", "path": str(farm.home / "meter.csv")})
            (farm.home / "driver.toml").write_bytes(msgspec.toml.encode({"driver": driver}))
            shutil.copy(self.engineer.home / "meter.csv", farm.home)
            farm.follow("6. At each farm", 1)
            farm.follow("6. At each farm", 3)  # It goes live.
            self.running[name] = farm.start("lowmere-farm")
            if name == "ash":  # It compiles for all of them.
                eventually(lambda: self.live("ash"), within_s=600)

    def ask(self, command: str):
        done = self.engineer.run(f"lowmere {command} --json")
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)

    def live(self, name: str) -> dict | None:
        return json.loads(self.farms[name].run(f"lowmere farm status {FARM_TOML} --json").stdout)["live"]

    def next_round(self, **wanted) -> dict:
        """One that is decided after now, and that the Modbus farm has heard of."""
        after = max((each["round"] for each in self.ask("rounds north --last 1")), default=0)

        def decided():
            rounds = self.ask("rounds north")
            return [each for each in rounds if each["round"] > after and wanted.items() <= each.items()]

        found = eventually(decided)[0]
        eventually(lambda: self.live("ash")["round"] >= found["round"])
        return found

    @property
    def register_kw(self) -> float:
        """Model 704's setpoint: in tens of watts here, and negative for charging."""
        return -self.modbus.controls.WSet.value / 100


def test_the_deployment_guide(tmp_path, capfd):
    with contextlib.ExitStack() as stack:
        coop = Deployment(tmp_path, stack)
        coop.start_replicas()
        coop.start_farms()
        coop.next_round(outcome="published", sites_checked=9)
        eventually(lambda: coop.farms["ash"].run(commands("6. At each farm", 2)[0]).returncode == 0)
        coop.engineer.follow("8. Watch it")
        assert not any(each["alarms"] for each in coop.ask("rounds north --last 720"))
        nothing_secret_or_large_is_where_it_should_not_be(coop)
        the_setpoint_follows_the_cap(coop)
        coop.engineer.follow("9. Back up")
        a_revoked_farm_is_shut_out_and_a_backup_restored(coop)
        a_dead_controller_leaves_no_battery_charging(coop)
        for name in "main", "second":
            a_feeder_meter_is_checked_and_started(coop, name)
        eventually(lambda: "sending readings to" in capfd.readouterr().err)


def nothing_secret_or_large_is_where_it_should_not_be(coop: Deployment) -> None:
    farm = coop.farms["ash"]
    assert farm.run("python -c 'import lowmere; print(lowmere.__file__)'").stdout.startswith(
        str(farm.installation)
    )
    for package in "pyarrow", "matplotlib", "highspy", "prometheus_client":
        assert farm.run(f"python -c 'import {package}'").returncode
    assert "lowmere[sim]" in farm.run("lowmere fleet fleet").stderr
    assert farm.run('lowmere farm join "$TOKEN" --out again').returncode == 2
    private = [(farm.home / "var/lowmere-farm" / name).read_bytes() for name in ("secret", "farm.key")]
    for machine in coop.engineer, coop.servers["a"]:
        files = [path for path in machine.home.rglob("*") if path.is_file() and "bin" not in path.parts]
        assert not any(secret in path.read_bytes() for path in files for secret in private)


def the_setpoint_follows_the_cap(coop: Deployment) -> None:
    """Lifting a cap frees the batteries with the next outcome, even while the version is held."""
    eventually(lambda: min(coop.register_kw, coop.mqtt.battery_kw) > 40)
    coop.ask("caps add north 500")
    coop.next_round(outcome="published", cap_kw=500)
    eventually(lambda: max(coop.register_kw, coop.mqtt.battery_kw) < 36)  # a ninth of 500 kW, less the load
    coop.ask("pause")
    coop.ask(f"caps cancel north {coop.ask('caps list north')[0]['id']}")
    held = coop.next_round(outcome="refused", cap_kw=900)
    eventually(lambda: min(coop.register_kw, coop.mqtt.battery_kw) > 40)
    assert coop.live("ash")["version"] == held["version"]

    coop.ask("resume")
    eventually(lambda: coop.live("ash")["version"] > held["version"])


def a_revoked_farm_is_shut_out_and_a_backup_restored(coop: Deployment) -> None:
    revoke, restore = commands("When you need them")
    assert coop.engineer.run(revoke).returncode == 0
    eventually(lambda: not coop.live("brook")["connected_to"])
    last_heard = coop.live("brook")["round"]
    before = coop.next_round(outcome="published", sites_checked=8)

    prices = coop.ask("tariff show")
    (coop.engineer.home / "wrong.csv").write_text(f"time,import_price,export_price\n{prices[0]['time']},9,9")
    coop.ask("tariff load wrong.csv --insist")
    assert coop.ask("tariff show") != prices
    assert coop.engineer.run(restore).returncode == 0
    assert coop.ask("tariff show") == prices

    coop.running["a"].terminate()
    after = coop.next_round(outcome="published", sites_checked=8)
    assert coop.live("ash")["version"] >= after["version"] > before["version"]
    assert coop.ask(f"why north {before['round']}")["policy_sha256"] == before["policy_sha256"]
    assert coop.live("brook")["round"] == last_heard


def a_dead_controller_leaves_no_battery_charging(coop: Deployment) -> None:
    eventually(lambda: coop.modbus.battery_kw > 0 and coop.mqtt.battery_kw > 0)
    for name in "ash", "croft":
        coop.running[name].send_signal(signal.SIGKILL)
    eventually(lambda: coop.modbus.battery_kw == coop.mqtt.battery_kw == 0)


def a_feeder_meter_is_checked_and_started(coop: Deployment, name: str) -> None:
    substation = Machine(coop.folder / f"{name}-meter", coop.farms["ash"].installation, coop.stack)
    device = coop.stack.enter_context(SubstationMeter(lambda: exported_watts(random.uniform(399, 401))))
    (substation.home / "source.toml").write_bytes(msgspec.toml.encode({"source": device.source_table}))
    coop.engineer.words["north main"] = f"north {name}"
    coop.engineer.follow("7. At the substation")
    substation.environment |= {"TOKEN": (coop.engineer.home / "meter-token").read_text(), "PANEL_KW": "400"}
    substation.follow("7. At the substation", 1, install=False)
    substation.follow("7. At the substation", 2)
    substation.start("lowmere-meter")
