"""A network operator's OpenADR server: OpenLEADR's own, in a thread, with TLS and client certificates."""

import asyncio
import contextlib
import socket
import threading
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path

from openleadr import OpenADRServer, objects, utils

from lowmere.runtime.pki.authority import Authority

VEN_ID = "co-op"


def event(
    event_id, values, *, start=None, hours=1.0, signal=("LOAD_DISPATCH", "setpoint"), scale="k", **more
):
    """An event with one interval of `hours` for each value. With no `scale`, it states no unit."""
    start, length = start or datetime.now(UTC), timedelta(hours=hours)
    power = objects.Measurement("powerReal", "RealPower", "W", scale=scale or "k")
    power.power_attributes = objects.PowerAttributes()
    intervals = [objects.Interval(start + n * length, length, value) for n, value in enumerate(values)]
    targets = [{"resource_id": each} for each in more.pop("resources", ())]
    return objects.Event(
        objects.EventDescriptor(event_id, 0, "oadr://caps", "far", **more),
        [objects.EventSignal(intervals, *signal, "signal", measurement=power if scale else None)],
        targets=targets or [{"ven_id": VEN_ID}],
        active_period=objects.ActivePeriod(start, len(values) * length),
    )


class Vtn:
    """It writes a client's `ven.crt`, `ven.key` and `vtn-authority.crt` in `folder`."""

    def __init__(self, folder: Path, loop: asyncio.AbstractEventLoop, host: str, port: int) -> None:
        authority, self._loop, self._folder = Authority.create("network operator"), loop, folder
        authority.save(folder / "vtn-authority")
        authority.issue("vtn", folder / "vtn", [host])
        authority.issue("ven", folder / "ven")
        self.url = f"https://{host}:{port}/OpenADR2/Simple/2.0b"
        self.answers: list[tuple[str, int, str]] = []  # event, modification, and optIn or optOut
        known = {"fingerprint": utils.certificate_fingerprint((folder / "ven.crt").read_text())}
        self.server = OpenADRServer(
            "VTN",
            http_host=host,
            http_port=port,
            http_cert=folder / "vtn.crt",
            http_key=folder / "vtn.key",
            http_ca_file=folder / "vtn-authority.crt",
            requested_poll_freq=timedelta(seconds=1),
            ven_lookup=lambda ven_id: known | {"ven_id": ven_id, "registration_id": "registered"},
        )
        self.server.add_handler(
            "on_create_party_registration",
            lambda offer: offer["ven_name"] == "lowmere" and (VEN_ID, "registered"),
        )
        handlers = self.server.services["event_service"].handlers
        handle = handlers["oadrCreatedEvent"]

        def record(payload):
            for each in payload["event_responses"]:
                self.answers.append((each["event_id"], each["modification_number"], each["opt_type"]))
            return handle(payload)

        handlers["oadrCreatedEvent"] = record

    def table(self, more: str = "") -> str:
        """The `[openadr]` table of a replica that follows it."""
        files = {"certificate": "ven.crt", "key": "ven.key", "trusted": "vtn-authority.crt"}
        paths = "".join(f'{key} = "{self._folder / name}"\n' for key, name in files.items())
        return (
            f'\n[openadr]\nurl = "{self.url}"\nven_name = "lowmere"\nxml_signatures = true\n{paths}{more}\n'
        )

    def start(self) -> None:
        asyncio.run_coroutine_threadsafe(self.server.run(), self._loop).result()

    def stop(self) -> None:
        asyncio.run_coroutine_threadsafe(self.server.stop(), self._loop).result()

    def send(self, new: objects.Event) -> None:
        """Add an event, or modify the one with its id."""
        event_id = new.event_descriptor.event_id
        for old in self.server.events.get(VEN_ID, []):
            if old.event_descriptor.event_id == event_id:
                new.event_descriptor.modification_number = old.event_descriptor.modification_number + 1
        self.server.events[VEN_ID] = [*self._others(event_id), new]
        self.server.events_updated[VEN_ID] = True

    def cancel(self, event_id: str) -> None:
        self.server.cancel_event(VEN_ID, event_id)

    def drop(self, event_id: str) -> None:
        """Take an event off the list without a word, which the standard counts as cancelling it."""
        self.server.events[VEN_ID] = self._others(event_id)

    def _others(self, event_id: str) -> list[objects.Event]:
        return [
            each for each in self.server.events.get(VEN_ID, []) if each.event_descriptor.event_id != event_id
        ]


@contextlib.contextmanager
def running_vtn(folder: Path, host: str = "127.0.0.1") -> Iterator[Vtn]:
    with socket.create_server((host, 0)) as free:
        port = free.getsockname()[1]
    loop = asyncio.new_event_loop()
    thread = threading.Thread(target=loop.run_forever, daemon=True)
    thread.start()
    vtn = Vtn(folder, loop, host, port)
    vtn.start()
    try:
        yield vtn
    finally:
        vtn.stop()
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
