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
def posting_readings(coop: Coop, kw: float) -> Iterator[Posting]:
    """Adds a meter, and posts twice a second. Each reading is under 0.4 kW above `kw`, so none is stuck."""
    added = coop.ask("meters", "add", FEEDER.feeder_id, "scada", "--api")
    posting, stop, tls = Posting(kw), threading.Event(), ssl.create_default_context(cafile=coop.trusted)
    headers = {"Authorization": f"Bearer {added['token']}", "Content-Type": "application/json"}

    def post(kw: float) -> None:
        for url in added["urls"]:
            body = json.dumps({"kw": kw + 0.4 * random.random(), "time": time.time()}).encode()
            with contextlib.suppress(OSError):
                request = urllib.request.Request(url, body, headers)
                return urllib.request.urlopen(request, timeout=2, context=tls).close()
        return None

    def run() -> None:
        while not stop.wait(0.5):
            if (kw := posting.kw) is not None:
                post(kw)

    thread = threading.Thread(target=run)
    thread.start()
    try:
        yield posting
    finally:
        stop.set()
        thread.join()
