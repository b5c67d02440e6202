"""The deployment guide from end to end: the installed wheel, the wall clock, and no simulator.

It starts at the height of milking, when the feeder has least room. Later every machine's clock is put forward
together, to a quiet hour, which also ends a quarter-hour for the month's proof. To the owner that is an
outage, which ends in the middle of another quarter-hour. A second, short jump skips the wait for that one's
end. tests/schedules/whole/test_outages.py waits it out on simulated time, from other minutes too.
"""

import contextlib
import csv
import json
import math
import random
import re
import shutil
import signal
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle
from pathlib import Path

import msgspec
import pytest

from examples import trial
from lowmere.core.grid.time import INTERVAL_S, local_time, time_at
from lowmere.farm.going_live import record_pass
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from tests.deployment.coop import eventually
from tests.deployment.guide import Machine, build, commands
from tests.devices.home_assistant import SETPOINT, HomeAssistant
from tests.devices.modbus import SubstationMeter, exported_watts
from tests.devices.mqtt import Broker, MqttFarm
from tests.devices.sunspec import SunSpecFarm
from tests.openadr.vtn import event, running_vtn
from tests.tariffs.entsoe import server as entsoe

pytestmark = [pytest.mark.cluster, pytest.mark.timeout(1200 + INTERVAL_S)]  # See `after_any_gap`.

FARM_TOML = "/var/lib/lowmere-farm/farm.toml"
AT_EACH_FARM = "6. At each farm"
OUTAGE_ENDS_S = 420  # into a quarter-hour
CAP_KW, DEVICES_LOAD_KW = 900, 20
RESERVED_KW = 250 + 0.03 * CAP_KW  # the guard, which is the largest connection, and losses
EUR_PER_MWH = [*range(0, 70, 10), *[300] * 17]  # by hour from the start, so that it pays to charge at once


def market(first_interval: int) -> str:
    prices = cycle(EUR_PER_MWH)
    document = entsoe.moved(time_at(first_interval - trial.DAY), 3)
    return re.sub(r"(?<=<price.amount>)[^<]*", lambda _: str(next(prices)), document)


class Deployment:
    def __init__(self, folder, stack: contextlib.ExitStack) -> None:
        self.folder, self.stack = folder, stack
        build(folder, stack, from_git=True)
        self.engineer = Machine(folder / "engineer", folder / "opt-engineer", stack)
        self.servers = {name: Machine(folder / name, folder / "opt-server", stack) for name in "abc"}
        self.farms = {name: Machine(folder / name, folder / "opt-farm", stack) for name in trial.FARMS}
        with ThreadPoolExecutor() as pool:
            firsts = self.engineer, self.servers["a"], self.farms["ash"]
            list(pool.map(lambda machine: machine.follow("2. Install"), firsts))
        self.modbus = stack.enter_context(SunSpecFarm())
        self.mqtt = stack.enter_context(MqttFarm(stack.enter_context(Broker(folder))))
        self.modbus.percent = self.mqtt.percent = 5.0
        self.home_assistant = stack.enter_context(HomeAssistant())
        self.home_assistant.call("set_value", "input_number.battery_level", value=12)
        self.vtn, self.running = stack.enter_context(running_vtn(folder)), {}
        self.put_clocks_forward(0)
        seam = Path(__file__).with_name("wrong_clock")
        self.clock = {"PYTHONPATH": str(seam), "CLOCK_ERROR_FILE": str(folder / "ahead")}
        for machine in self.engineer, *self.servers.values(), *self.farms.values():
            machine.environment |= self.clock

    def put_clocks_forward(self, seconds: int) -> None:
        self.ahead_s = seconds
        (self.folder / "next").write_text(str(seconds))
        (self.folder / "next").replace(self.folder / "ahead")

    def skip_to(self, into_s: int) -> None:
        """Put the clocks to so long after this quarter-hour's start, unless they are past that."""
        skipped_s = into_s - (int(time.time()) + self.ahead_s) % INTERVAL_S
        self.put_clocks_forward(self.ahead_s + max(skipped_s, 0))
        eventually(lambda: self.engineer.run("lowmere confirm-clock").returncode == 0)

    def start_replicas(self) -> None:
        engineer = self.engineer
        trial.write(engineer.home, until_milking=0)
        exchange = self.stack.enter_context(entsoe.replaying(market(int(time.time() // INTERVAL_S))))
        engineer.words |= {
            f"{n}.example": f"{LOOPBACK}:{self.stack.enter_context(claim_ports())}" for n in "abc"
        }
        engineer.words["lowmere init"] = "lowmere init --round-s 6"
        engineer.environment["LOWMERE_OPERATOR"] = "coop/operator.toml"
        engineer.follow("3. Make the co-op")
        for name, server in self.servers.items():
            shutil.copytree(engineer.home / "coop/replicas" / name, server.home / "replica")
            server.follow("4. Start the replicas", install=name == "a")
            server.environment |= exchange.env
            server.environment["MARKET_TOKEN"] = server.environment.pop("ENTSOE_API_KEY")
            server.follow("4. Start the replicas", 1, install=name == "a")
            url = {"https://vtn.example/OpenADR2/Simple/2.0b": self.vtn.url}
            server.write("openadr.toml", "4. Start the replicas", url)
            for file in "ven.crt", "ven.key", "vtn-authority.crt":
                shutil.copy(self.folder / file, server.home)
            server.follow("4. Start the replicas", 2, install=name == "a")
            self.running[name] = server.start("lowmere-replica")
        eventually(lambda: engineer.run("lowmere changes").returncode == 0)
        engineer.follow("5. Set prices")
        engineer.write("tariff.toml", "5. Set prices", {"IE_SEM": "BE"})
        engineer.follow("5. Set prices", 1)

    def start_farms(self) -> None:
        with (self.engineer.home / "tokens.csv").open() as file:
            tokens = {row["site_id"]: row["token"] for row in csv.DictReader(file)}
        drivers = {"ash": self.modbus.driver_table, "croft": self.mqtt.driver_table}
        for name, farm in self.farms.items():
            farm.environment["TOKEN"] = tokens[name]
            farm.follow(AT_EACH_FARM, install=name == "ash")
            driver = drivers.get(name, {"kind": "trace", "path": str(farm.home / "meter.csv")})
            (farm.home / "driver.toml").write_bytes(msgspec.toml.encode({"driver": driver}))
            if name == "dale":
                self.use_home_assistant(farm)
            shutil.copy(self.engineer.home / "meter.csv", farm.home)
            farm.follow(AT_EACH_FARM, 2)
            if name == "dale":  # The whole check times a watchdog to 3 s, which a busy machine can't keep to.
                farm.words["--go-live"] = "--read-only --percent 12"
                farm.follow(AT_EACH_FARM, 4)
            farm.run(f"sed -i 's/^shadow = true/shadow = false/' {FARM_TOML}")
            record_pass(Path(farm.run(f"echo {FARM_TOML}").stdout.strip()))
            self.running[name] = farm.start("lowmere-farm")
            if name == "ash":  # It compiles for all of them.
                eventually(lambda: self.live("ash"), within_s=600)

    def use_home_assistant(self, farm: Machine) -> None:
        own = {"http://homeassistant.local:8123": self.home_assistant.url}
        own['"number.battery_setpoint"'] = f'"{SETPOINT}", has_watchdog = true'  # as it is on this computer
        farm.write("driver.toml", AT_EACH_FARM, own)
        shutil.copy(self.home_assistant.token_file, farm.home / "home-assistant-token")
        farm.follow(AT_EACH_FARM, 1)

    def ask(self, command: str):
        done = self.engineer.run(f"lowmere {command} --json")
        assert done.returncode == 0, done.stderr
        return json.loads(done.stdout)

    def live(self, name: str) -> dict | None:
        return json.loads(self.farms[name].run(f"lowmere farm status {FARM_TOML} --json").stdout)["live"]

    def prices(self) -> list[dict]:
        """From the start of today to the market's last, which stays the same at midnight."""
        return self.ask("tariff show --days 3")

    def load_last_price(self, price: float) -> None:
        row = f"{self.prices()[-1]['time']},{price},{price}"
        (self.engineer.home / "price.csv").write_text(f"time,import_price,export_price\n{row}")
        self.ask("tariff load price.csv --insist")

    def measured(self, figure: str) -> float:
        """A figure of the feeder's latest reading; NaN if there is none."""
        (feeder,) = json.loads(self.engineer.run("lowmere status --json").stdout).get("feeders") or [{}]
        return ((feeder.get("live") or {}).get("now") or {}).get(figure) or math.nan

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

    @property
    def charging_kw(self) -> tuple[float, ...]:
        """By each of the three real drivers."""
        return self.register_kw, self.mqtt.battery_kw, self.home_assistant.setpoint_kw

    def charges(self) -> bool:
        return min(self.modbus.battery_kw, *self.charging_kw) > 0

    def unmeasured_s(self) -> int:
        """The time for which `status` says that charging waits; 0 if it gives no such reason."""
        said = self.engineer.run("lowmere status").stdout
        found = re.search(r"charging waits: (\d+) s of this quarter-hour were not measured", said)
        return int(found[1]) if found else 0

    def after_any_gap(self, condition: Callable[[], bool]) -> None:
        """A takeover or a stall can leave a gap in the live sum. Only that excuses a quarter-hour's wait."""
        eventually(lambda: condition() or self.unmeasured_s())
        eventually(condition, within_s=-(time.time() + self.ahead_s) % INTERVAL_S + 120)

    def uses_the_room(self) -> bool:
        """Whether each of those takes 90% of a ninth of what the cap leaves, after reserves and load."""
        now = trial.stamp(int((time.time() + self.ahead_s) // INTERVAL_S))
        traced_kw = float((self.engineer.home / "meter.csv").read_text().split(f"{now},")[1].split(",")[0])
        return min(self.charging_kw) > 0.9 * (CAP_KW - RESERVED_KW - 6 * traced_kw - 3 * DEVICES_LOAD_KW) / 9


def test_the_deployment_guide(tmp_path, capfd):
    with contextlib.ExitStack() as stack:
        coop = Deployment(tmp_path, stack)
        coop.start_replicas()
        coop.start_farms()
        coop.next_round(outcome="published", sites_checked=9)
        eventually(lambda: coop.farms["ash"].run(commands(AT_EACH_FARM, 3)[0]).returncode == 0)
        coop.engineer.follow("8. Watch it")
        assert not any(each["alarms"] for each in coop.ask("rounds north --last 720"))
        nothing_secret_or_large_is_where_it_should_not_be(coop)
        first_month = this_month()
        the_network_operators_cap_is_obeyed(coop)
        the_setpoint_follows_the_cap(coop)
        the_caps_are_proved_hours_later(coop, first_month)
        charging_resumes_by_the_end_of_the_quarter_hour(coop)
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


def this_month() -> str:
    return f"{local_time(time.time(), 'Europe/Dublin'):%Y-%m}"


def the_network_operators_cap_is_obeyed(coop: Deployment) -> None:
    coop.after_any_gap(coop.uses_the_room)
    eventually(lambda: coop.measured("draw_kw") > 500)
    coop.vtn.send(event("storm", [500], resources=["FDR-0417"]))
    eventually(lambda: ("storm", 0, "optIn") in coop.vtn.answers)
    list_caps, _ = commands("8. Watch it", 2)
    assert "storm" in coop.engineer.run(list_caps).stdout
    eventually(lambda: max(coop.charging_kw) < 10)  # The load and the guard alone fill it.
    eventually(lambda: coop.measured("cap_kw") == 500 and coop.measured("draw_kw") < 500)
    coop.vtn.cancel("storm")
    coop.after_any_gap(coop.uses_the_room)


def the_caps_are_proved_hours_later(coop: Deployment, first_month: str) -> None:
    """Farms come back from the clocks' jump at different moments, so their grants may then be unequal."""
    _, prove = commands("8. Watch it", 2)
    load_alone_kw = 6 * trial.demand_kw(0) + 3 * DEVICES_LOAD_KW
    eventually(lambda: coop.measured("mean_kw") > 1.25 * load_alone_kw, within_s=600)
    months = {first_month, this_month()}
    coop.skip_to(4 * 3600 + OUTAGE_ENDS_S)
    eventually(lambda: coop.unmeasured_s() >= OUTAGE_ENDS_S)

    def is_proved() -> bool:
        rows, key = [], msgspec.toml.decode((coop.engineer.home / "coop/operator.toml").read_bytes())
        for month in months:
            if not coop.engineer.run(prove.replace("$(date +%Y-%m)", month)).returncode:
                check = f"lowmere check-proof north-{month}.csv --key {key['cluster_key']}"
                assert coop.engineer.run(check).returncode == 0
                rows += csv.DictReader((coop.engineer.home / f"north-{month}.csv").read_text().splitlines())
        rows = [row for row in rows if row["measured_by"] == "sum of farms"]
        assert all(row["over_cap"] != "yes" for row in rows)
        has_charged = any(float(row["draw_kw"]) > 1.2 * load_alone_kw for row in rows)
        return has_charged and any(float(row["cap_kw"]) < CAP_KW for row in rows)

    eventually(is_proved)


def charging_resumes_by_the_end_of_the_quarter_hour(coop: Deployment) -> None:
    """Until then, room is kept free for the outage."""
    coop.skip_to(INTERVAL_S - 30)
    eventually(lambda: (time.time() + coop.ahead_s) % INTERVAL_S < INTERVAL_S - 30)
    eventually(lambda: coop.unmeasured_s() < OUTAGE_ENDS_S / 2)
    coop.after_any_gap(coop.charges)


def the_setpoint_follows_the_cap(coop: Deployment) -> None:
    """Lifting a cap frees the batteries with the next outcome, even while the version is held."""
    coop.after_any_gap(coop.uses_the_room)
    coop.ask("caps add north 500")
    coop.next_round(outcome="published", cap_kw=500)
    eventually(lambda: max(coop.charging_kw) < 36)  # a ninth of 500 kW, less the load
    coop.ask("pause")
    coop.ask(f"caps cancel north {coop.ask('caps list north')[0]['id']}")
    held = coop.next_round(outcome="refused", cap_kw=900)
    coop.after_any_gap(coop.uses_the_room)
    assert coop.live("ash")["version"] == held["version"]

    coop.ask("resume")
    eventually(lambda: coop.live("ash")["version"] > held["version"])


def a_revoked_farm_is_shut_out_and_a_backup_restored(coop: Deployment) -> None:
    revoke, restore = commands("When you need them")
    assert coop.engineer.run(revoke).returncode == 0
    eventually(lambda: not coop.live("brook")["connected_to"])
    last_heard = coop.live("brook")["round"]
    before = coop.next_round(outcome="published", sites_checked=8)

    prices = coop.prices()
    coop.load_last_price(9)
    assert coop.prices()[-1] != prices[-1]
    assert coop.engineer.run(restore).returncode == 0
    assert coop.prices() in (prices, prices[trial.DAY :])  # Midnight may have passed.

    coop.running["a"].terminate()
    after = coop.next_round(outcome="published", sites_checked=8)
    assert coop.live("ash")["version"] >= after["version"] > before["version"]
    assert coop.ask(f"why north {before['round']}")["policy_sha256"] == before["policy_sha256"]
    assert coop.live("brook")["round"] == last_heard


def a_dead_controller_leaves_no_battery_charging(coop: Deployment) -> None:
    coop.after_any_gap(coop.charges)
    for name in "ash", "croft", "dale":
        coop.running[name].send_signal(signal.SIGKILL)
    eventually(lambda: coop.modbus.battery_kw == coop.mqtt.battery_kw == coop.home_assistant.setpoint_kw == 0)


def a_feeder_meter_is_checked_and_started(coop: Deployment, name: str) -> None:
    substation = Machine(coop.folder / f"{name}-meter", coop.farms["ash"].installation, coop.stack)
    device = coop.stack.enter_context(SubstationMeter(lambda: exported_watts(random.uniform(399, 401))))
    (substation.home / "source.toml").write_bytes(msgspec.toml.encode({"source": device.source_table}))
    coop.engineer.words["north main"] = f"north {name}"
    coop.engineer.follow("7. At the substation")
    substation.environment |= {"TOKEN": (coop.engineer.home / "meter-token").read_text(), "PANEL_KW": "400"}
    substation.environment |= coop.clock
    substation.follow("7. At the substation", 1, install=False)
    substation.follow("7. At the substation", 2)
    substation.start("lowmere-meter")
