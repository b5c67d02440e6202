"""A stand-in for ENTSO-E's API, which replays a recorded answer."""

import contextlib
import re
import sys
import threading
import time
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

RECORDED = Path(__file__).with_name("belgium-2024-10-08.xml").read_text()
START = datetime(2024, 10, 7, 22, tzinfo=UTC)
EUR_PER_MWH = [float(each) for each in re.findall(r"<price.amount>(.*?)<", RECORDED)]  # by hour
BELGIUM, TOKEN = "10YBE----------2", "a-secret-token"
REFUSAL = """<?xml version="1.0" encoding="UTF-8"?>
<Acknowledgement_MarketDocument xmlns="urn:iec62325.351:tc57wg16:451-1:acknowledgementdocument:7:0">
<Reason><code>999</code><text>{}</text></Reason>
</Acknowledgement_MarketDocument>"""


def moved(start: datetime, days: int) -> str:
    """The recorded answer with its day repeated from `start`, as one series for each day."""
    series = re.search(r"<TimeSeries>.*</TimeSeries>", RECORDED, re.DOTALL)[0]

    def dated(text: str, first: datetime, count: int) -> str:
        times = {"2024-10-07T22:00Z": first, "2024-10-08T22:00Z": first + timedelta(days=count)}
        return re.sub("|".join(times), lambda found: f"{times[found[0]]:%Y-%m-%dT%H:%MZ}", text)

    before, after = RECORDED.split(series)
    each_day = (dated(series, start + timedelta(days=day), 1) for day in range(days))
    return dated(before, start, days) + "".join(each_day) + after


def cheapest_now(days: int = 3) -> str:
    """The recorded day from yesterday on, moved so that its cheapest hour began with this quarter-hour."""
    hour = datetime.fromtimestamp(time.time() // 900 * 900, UTC)
    return moved(hour - timedelta(days=1, hours=EUR_PER_MWH.index(min(EUR_PER_MWH))), days)


class Entsoe(ThreadingHTTPServer):
    """Answers requests for Belgium with `document`, or with `status` if that is an error."""

    def __init__(self, document: str, port: int = 0, host: str = "127.0.0.1") -> None:
        super().__init__((host, port), _Handler)
        self.document, self.status, self.asked = document, 200, []
        self.env = {
            "ENTSOE_API_KEY": TOKEN,
            "ENTSOE_ENDPOINT_URL": f"http://{host}:{self.server_port}/api",
        }


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        query = dict(parse_qsl(urlsplit(self.path).query))
        self.server.asked.append(query)
        status, body = self.server.status, self.server.document
        if query.get("securityToken") != TOKEN:
            status, body = 401, REFUSAL.format("Authentication failed.")
        elif (query.get("documentType"), query.get("in_Domain")) != ("A44", BELGIUM):
            body = REFUSAL.format("No matching data found for Data item ENERGY_PRICES [12.1.D]")
        self.send_response(status)
        self.send_header("Content-Type", "text/xml")
        self.end_headers()
        self.wfile.write(body.encode())

    def log_message(self, *arguments: object) -> None:
        pass


@contextlib.contextmanager
def replaying(document: str, port: int = 0, host: str = "127.0.0.1") -> Iterator[Entsoe]:
    with Entsoe(document, port, host) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()


if __name__ == "__main__":
    with Entsoe(cheapest_now(), int(sys.argv[1])) as alone:
        print(*(f"{name}={value}" for name, value in alone.env.items()), sep="\n", flush=True)
        alone.serve_forever()
