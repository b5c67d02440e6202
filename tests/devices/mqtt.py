"""A real Mosquitto broker, and a meter and battery that speak through it."""

import contextlib
import getpass
import json
import os
import shutil
import signal
import socket
import subprocess
import threading
import time

from paho.mqtt.client import Client, MQTTv5
from paho.mqtt.enums import CallbackAPIVersion

from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.runtime.pki.authority import Authority

USERNAME, PASSWORD = "lowmere", "moo cow"


def _program(name):
    found = shutil.which(name, path=f"{os.environ['PATH']}:/usr/sbin")
    assert found, f"{name} is missing: run scripts/install-test-tools"
    return found


class Broker:
    """`with Broker(folder) as broker:`. `port` is open to all; `tls_port` wants TLS and a password."""

    def __init__(self, folder, rules="topic readwrite #"):
        self._folder, self._rules = folder / "mosquitto", rules
        self.ca = self._folder / "ca.crt"

    def __enter__(self):
        self._claim = contextlib.ExitStack()
        self.port = self._claim.enter_context(claim_ports())
        self.tls_port = self.port + 1
        self._configure()
        self.start()
        return self

    def __exit__(self, *error):
        with self._claim:
            self.kill()

    def start(self):
        with (self._folder / "log").open("a") as log:
            command = [_program("mosquitto"), "-c", "mosquitto.conf"]
            self._process = subprocess.Popen(command, cwd=self._folder, stderr=log)
        while self._process.poll() is None:
            with contextlib.suppress(OSError), socket.create_connection((LOOPBACK, self.tls_port)):
                return
            time.sleep(0.02)
        raise AssertionError((self._folder / "log").read_text())

    def kill(self):
        self._process.kill()
        self._process.wait()

    def pause(self):
        self._process.send_signal(signal.SIGSTOP)

    def resume(self):
        self._process.send_signal(signal.SIGCONT)

    def _configure(self):
        self._folder.mkdir(parents=True)
        authority = Authority.create("a farm's broker")
        authority.save(self._folder / "ca")
        authority.issue("broker", self._folder / "broker", [LOOPBACK])
        add_user = [_program("mosquitto_passwd"), "-c", "-b", "passwords", USERNAME, PASSWORD]
        subprocess.run(add_user, cwd=self._folder, check=True)
        (self._folder / "rules").write_text(self._rules + "\n")
        (self._folder / "mosquitto.conf").write_text(
            f"user {getpass.getuser()}\nper_listener_settings true\nset_tcp_nodelay true\n"
            f"listener {self.port} {LOOPBACK}\nallow_anonymous true\nacl_file rules\n"
            f"listener {self.tls_port} {LOOPBACK}\npassword_file passwords\n"
            "certfile broker.crt\nkeyfile broker.key\n"
        )


class MqttFarm:
    """`with MqttFarm(broker) as farm:` reports ten times a second. Set the public attributes at any time.

    Like many real ones, the battery counts discharging as positive, in watts.
    """

    def __init__(self, broker):
        self.demand_kw, self.solar_kw, self.percent = 20.0, 0.0, 50.0
        self._silent, self._reporting = set(), threading.Lock()
        self.heard = []  # every message on the broker that is not one of our reports
        self.delay_s = 0.0  # with which commands reach the battery
        self._port, self._ended = broker.port, threading.Event()
        self.command = (0.0, 0.0)  # the last: kW, and the Unix time at which it ends

    def __enter__(self):
        self.subscribed = threading.Event()
        self._client = Client(CallbackAPIVersion.VERSION2, protocol=MQTTv5)
        self._client.on_connect = lambda client, *_: client.subscribe("#", qos=1)
        self._client.on_subscribe = lambda *_: self.subscribed.set()
        self._client.on_disconnect = lambda *_: self.subscribed.clear()
        self._client.on_message = lambda client, data, message: self._hear(message)
        self._client.reconnect_delay_set(0.2, 0.2)
        self._client.connect(LOOPBACK, self._port)
        self._client.loop_start()
        assert self.subscribed.wait(30), "the broker did not take our subscription"
        self._thread = threading.Thread(target=self._report, daemon=True)
        self._thread.start()
        return self

    def __exit__(self, *error):
        self._ended.set()
        self._thread.join()
        self._client.disconnect()
        self._client.loop_stop()

    @property
    def silent(self):
        """Topics on which nothing is reported. Once it is set, no report on them follows."""
        return self._silent

    @silent.setter
    def silent(self, topics):
        with self._reporting:
            self._silent = topics

    @property
    def driver_table(self):
        """The [driver] table of a farm's config."""
        return {
            "kind": "mqtt",
            "host": LOOPBACK,
            "port": self._port,
            "grid": {"topic": "meter", "path": "meters.0.power", "unit": "W"},
            "solar": {"topic": "solar", "unit": "kW"},
            "battery": {"topic": "battery", "path": "power", "unit": "W", "sign": -1},
            "stored": {"topic": "battery", "path": "soc", "unit": "%"},
            "setpoint": {"topic": "battery/set", "unit": "W", "sign": -1},
        }

    @property
    def battery_kw(self):
        """What the battery is doing. Charging is positive."""
        battery_kw, until_s = self.command
        return battery_kw if time.time() < until_s else 0.0

    def publish(self, topic, payload, retain=False):
        """Returns once the broker has it."""
        self._client.publish(topic, payload, qos=1, retain=retain).wait_for_publish(30)

    def _hear(self, message):
        if message.topic == "battery/set":
            time.sleep(self.delay_s)
            command = json.loads(message.payload)
            until_s = min(time.time() + command["hold_s"], command["expires_s"])
            self.command = (-command["power"] / 1e3, until_s)
        if message.topic not in ("meter", "solar", "battery"):
            self.heard.append(message)

    def _report(self):
        while not self._ended.wait(0.1):
            battery_kw = self.battery_kw
            reports = {
                "meter": {"meters": [{"power": 1e3 * (self.demand_kw - self.solar_kw + battery_kw)}]},
                "solar": self.solar_kw,
                "battery": {"power": -1e3 * battery_kw, "soc": self.percent},
            }
            with self._reporting:  # And whoever hears a report knows that we hear too.
                for topic in reports.keys() - self.silent if self.subscribed.is_set() else ():
                    self._client.publish(topic, json.dumps(reports[topic]))
