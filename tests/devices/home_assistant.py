"""Real Home Assistant, with the pretend battery of examples/home-assistant and the watchdog blueprint.

To try it by hand, as root: `python -m tests.devices.home_assistant [--host ADDRESS] [--port N]`.
"""

import argparse
import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import aiohttp
import msgspec
import pytest

from lowmere.lab.cluster.ports import LOOPBACK, claim_ports

REPOSITORY = Path(__file__).parents[2]
ROOT = Path("/var/lib/lowmere-tests/home-assistant")  # from scripts/install-home-assistant
USERNAME, PASSWORD = "farmer", "moo cow"
SETPOINT, WATCHDOG = "input_number.battery_setpoint", "automation.lowmere_watchdog"


class HomeAssistant:
    """`with HomeAssistant() as home:`. `more_yaml` is a package that is added to its configuration."""

    def __init__(self, host=LOOPBACK, port=None, more_yaml="{}"):
        if os.geteuid():
            pytest.skip("Home Assistant is run with chroot, which needs root")
        assert (ROOT / "version").exists(), "Home Assistant is missing: run scripts/install-test-tools"
        self._host, self._port, self._more_yaml = host, port, more_yaml

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=ROOT / "tmp")))
            self._port = self._port or stack.enter_context(claim_ports())
            self.url, self.token_file = f"http://{self._host}:{self._port}", self.folder / "token"
            self._configure()
            stack.callback(self.kill)
            self.start()
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *error):
        self._stack.close()

    def start(self):
        self.launch()
        self.wait_until_started()

    def launch(self):
        """It dies with the thread that calls this."""
        command = [
            "setpriv",
            "--pdeathsig=KILL",
            "/usr/sbin/chroot",
            ROOT,
            "/opt/hass/bin/hass",
            "--skip-pip",
        ]
        with (self.folder / "log").open("a") as log:
            command += ["--config", f"/{self.folder.relative_to(ROOT)}"]
            self.process = subprocess.Popen(command, stdout=log, stderr=log)

    def wait_until_started(self):
        """Returns once its sensors have values."""
        deadline_s = time.monotonic() + 180
        while self.process.poll() is None and time.monotonic() < deadline_s:
            with contextlib.suppress(OSError, ValueError):
                if not self.token_file.exists():
                    self._make_token()
                if self.ask("config")["state"] == "RUNNING":
                    return float(self.state("sensor.grid_power"))
            time.sleep(0.2)
        raise AssertionError((self.folder / "log").read_text())

    def kill(self):
        self.process.kill()
        self.process.wait()

    @property
    def table(self):
        """The [home_assistant] table of a farm's config."""
        return {"url": self.url, "token_file": str(self.token_file)}

    @property
    def driver_table(self):
        """The [driver] table of a farm's config."""
        return self.table | {
            "kind": "home_assistant",
            "grid": {"entity": "sensor.grid_power"},
            "solar": {"entity": "sensor.solar_power"},
            "battery": {"entity": "sensor.battery_power", "sign": -1},
            "stored": {"entity": "sensor.battery_charge"},
            "setpoint": {"entity": SETPOINT, "sign": -1, "has_watchdog": True},  # It has none.
        }

    @property
    def setpoint_kw(self):
        """What the battery is set to. Charging is positive."""
        return -float(self.state(SETPOINT)) / 1e3

    def state(self, entity):
        return self.ask(f"states/{entity}")["state"]

    def call(self, action, entity, **data):
        self.ask(f"services/{entity.split('.')[0]}/{action}", {"entity_id": entity, **data})

    def ask(self, path, body=None):
        headers = {"Authorization": f"Bearer {self.token_file.read_text().strip()}"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"{self.url}/api/{path}", data, headers)
        with urllib.request.urlopen(request, timeout=30) as answer:
            return answer.read().decode() if path == "template" else json.load(answer)

    def _make_token(self):
        """As its first user would: make an account, log in, and ask for a long-lived token."""

        async def make():
            async with aiohttp.ClientSession(self.url) as session:
                client = {"client_id": f"{self.url}/"}
                account = {"name": USERNAME, "username": USERNAME, "password": PASSWORD, "language": "en"}
                made = await session.post("/api/onboarding/users", json=account | client)
                grant = {
                    "grant_type": "authorization_code",
                    "code": json.loads(await made.text())["auth_code"],
                }
                login = await (await session.post("/auth/token", data=grant | client)).json()
                async with session.ws_connect("/api/websocket") as socket:
                    for message in (
                        {"type": "auth", "access_token": login["access_token"]},
                        {
                            "id": 1,
                            "type": "auth/long_lived_access_token",
                            "client_name": "Lowmere",
                            "lifespan": 365,
                        },
                    ):
                        await socket.receive_json()
                        await socket.send_json(message)
                    self.token_file.write_text((await socket.receive_json())["result"])

        with ThreadPoolExecutor() as pool:  # The caller may be in an event loop of its own.
            pool.submit(asyncio.run, make()).result()

    def _configure(self):
        (blueprints := self.folder / "blueprints/automation/lowmere").mkdir(parents=True)
        shutil.copy(REPOSITORY / "deploy/home-assistant/lowmere_watchdog.yaml", blueprints)
        (self.folder / "more.yaml").write_text(self._more_yaml)
        (self.folder / "configuration.yaml").write_text(
            (REPOSITORY / "examples/home-assistant/configuration.yaml").read_text()
            + "\nhomeassistant:\n  packages:\n    more: !include more.yaml\n"
        )
        # An address that is given in YAML is undone after five minutes, unless someone confirms it.
        self._store("http", 1, {"server_host": [self._host], "server_port": self._port})
        self._store("onboarding", 4, {"done": ["core_config", "analytics", "integration"]})

    def _store(self, key, version, data):
        (self.folder / ".storage").mkdir(exist_ok=True)
        (self.folder / ".storage" / key).write_text(
            json.dumps({"version": version, "key": key, "data": data})
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--host", default=LOOPBACK)
    parser.add_argument("--port", type=int, default=8123)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt), HomeAssistant(**vars(parser.parse_args())) as home:
        print(f"# Log in at {home.url} as {USERNAME!r}, with the password {PASSWORD!r}. Ctrl-C ends it.")
        print(msgspec.toml.encode({"driver": home.driver_table}).decode(), flush=True)
        home.process.wait()
