"""A network operator's control system, which posts a feeder's draw to whichever replica takes it."""

import contextlib
import json
import random
import ssl
import threading
import time
import urllib.request
from collections.abc import Iterator
from dataclasses import dataclass

from tests.deployment.coop import FEEDER, Coop


@dataclass
class Posting:
    kw: float | None  # None while it is silent


@contextlib.contextmanager
def posting_readings(coop: Coop, kw: float, meter_ids=("scada", "spare")) -> Iterator[Posting]:
    """Adds meters, which post twice a second. Each reading is under 0.4 kW above `kw`, so none is stuck."""
    meters = [coop.ask("meters", "add", FEEDER.feeder_id, each, "--api") for each in meter_ids]
    posting, stop, tls = Posting(kw), threading.Event(), ssl.create_default_context(cafile=coop.trusted)

    def post(meter: dict, kw: float) -> None:
        headers = {"Authorization": f"Bearer {meter['token']}", "Content-Type": "application/json"}
        for url in meter["urls"]:
            body = json.dumps({"kw": kw + 0.4 * random.random(), "time": time.time()}).encode()
            with contextlib.suppress(OSError):
                request = urllib.request.Request(url, body, headers)
                return urllib.request.urlopen(request, timeout=2, context=tls).close()
        return None

    def run() -> None:
        while not stop.wait(0.5):
            if (kw := posting.kw) is not None:
                for meter in meters:
                    post(meter, kw)

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield posting
    finally:
        stop.set()
        thread.join()
