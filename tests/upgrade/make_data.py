"""Runs a small co-op with an earlier Lowmere, and keeps what it stored and said in FOLDER, beside this file.

    cd RELEASE && PYTHONPATH=. .venv/bin/python THIS_FILE FOLDER

RELEASE is a checkout of that Lowmere after `make setup`. Nothing is written in it. The co-op has published
and refused rounds, with no meter and with two, and ends with an order to go back that has yet to be obeyed.
"""

import asyncio
import contextlib
import gzip
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import msgspec
from old_coop import DATA, fixed_keys

from lowmere.provision.keys import CoopKeys
from lowmere.store import layout
from lowmere.store.client import under
from tests.deployment.coop import eventually, running_coop, store_of
from tests.deployment.farms import running_farms

# The data must lie in the past of whoever reads it, and its certificates must be valid meanwhile.
DAYS_AGO = 600
OUT = DATA / sys.argv[1]
READINGS = "/api/v1/feeders/feeder/meters/{}/readings"


@contextlib.contextmanager
def two_meters(coop):
    tokens = {name: coop.ask("meters", "add", "feeder", name, "--api")["token"] for name in ("a", "b")}
    stop = threading.Event()

    def post():
        while not stop.wait(0.5):
            for name, token in tokens.items():
                body = json.dumps({"kw": 180 + time.time() % 3, "time": time.time()}).encode()
                coop.request("POST", READINGS.format(name), token, body)

    (thread := threading.Thread(target=post)).start()
    yield
    stop.set()
    thread.join()


def await_round(coop, is_wanted):
    def latest():
        found = json.loads(coop.run("why", "feeder", "--json").stdout or "{}")
        return found if "outcome" in found else None

    return eventually(lambda: (found := latest()) and is_wanted(found) and found)


async def whole_store(coop):
    async with store_of(coop.configs[0]) as client:
        return {item.key: item.value for item in (await client.read(under(layout.ROOT)))[0]}


def keep(name, data):
    (OUT / f"{name}.gz").write_bytes(gzip.compress(data, mtime=0))


def main(folder):
    CoopKeys.create = fixed_keys
    OUT.mkdir(exist_ok=True)
    with running_coop(folder, round_s=5) as coop:
        await_round(coop, lambda found: not found["summed_kw"])
        now = int(time.time() // 900)
        coop.load_tariff({each: 0.05 if each < now + 8 else 0.35 for each in range(now, now + 192)}, 0.02)
        with running_farms(coop):
            first = await_round(coop, lambda found: found["outcome"] == "published")
            coop.ask("caps", "add", "feeder", 100, "--insist")
            await_round(coop, lambda found: found["outcome"] == "refused" and found["summed_kw"])
            for cap in coop.ask("caps", "list", "feeder"):
                coop.ask("caps", "cancel", "feeder", cap["id"])
            with two_meters(coop):
                await_round(coop, lambda found: found["outcome"] == "published" and found["bold"])
                last = await_round(coop, lambda found: True)["round"] + 1
                await_round(coop, lambda found: found["outcome"] == "published" and found["round"] > last)
        await_round(coop, lambda found: found["outcome"] == "refused")  # so that the version stays as it is
        coop.ask("go-back", "feeder", first["round"])
        rounds = coop.ask("rounds", "feeder", "--last", 100)
        coop.ask("backup", "backup")
        store = asyncio.run(whole_store(coop))
        said = {"rounds": rounds, "why": {}, "why_text": {}}
        for number in (each["round"] for each in rounds):
            said["why"][number] = json.loads(coop.run("why", "feeder", number, "--json").stdout)
            said["why_text"][number] = coop.run("why", "feeder", number).stdout
        keep("said.json", json.dumps(said).encode())
        keep("backup", (folder / "backup").read_bytes())
        keep("store.msgpack", msgspec.msgpack.encode(store))
        keep("saved", max(folder.glob("farm-0/data/saved*")).read_bytes())
        shutil.copy(coop.replicas[0].disk / "signed.json", OUT)


if __name__ == "__main__":
    if "CLOCK_ERROR_FILE" in os.environ:
        main(Path(os.environ["CLOCK_ERROR_FILE"]).parent)
    else:
        with tempfile.TemporaryDirectory() as scratch:
            (error := Path(scratch, "clock-error")).write_text(str(-DAYS_AGO * 86400))
            paths = f"{Path.cwd()}:{Path.cwd() / 'src'}:{Path.cwd() / 'tests/deployment/wrong_clock'}"
            env = os.environ | {
                "CLOCK_ERROR_FILE": str(error),
                "PYTHONPATH": paths,
                "XDG_STATE_HOME": scratch,
            }
            subprocess.run([sys.executable, *sys.argv], env=env, check=True)
