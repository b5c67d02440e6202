"""The OpenADR 2.0b client (the VEN), which pulls events from the network operator's server (the VTN).

OpenLEADR makes, checks and parses the messages. Its own loop is not used: that keeps events in one process's
memory, answers before they are stored, and hides failures.
"""

import logging
import re
from collections.abc import Awaitable, Mapping
from functools import partial
from typing import Any

import aiohttp
from openleadr import OpenADRClient, utils

from lowmere.replica.coordinator.config import OpenAdrConfig
from lowmere.replica.openadr.events import DEADLINE_S, USUAL_POLL_S, Event, EventList, ServerFailure
from lowmere.replica.openadr.events2 import read_event

LEAST_POLL_S = 1.0
MOST_CHARACTERS = 300  # of the library's reason for a failure


class _LastWarning(logging.Handler):
    """Keeps the library's last warning, which is its only word on why a request failed."""

    text = ""

    def emit(self, record: logging.LogRecord) -> None:
        self.text = record.getMessage().partition(" with data ")[0][:MOST_CHARACTERS]


_warning = _LastWarning(logging.WARNING)
logging.getLogger("openleadr").addHandler(_warning)
logging.getLogger("openleadr").propagate = False


def _parse_duration(value: Any, parse: Any = utils.parse_duration) -> Any:
    """OpenLEADR reads a length in weeks as zero, which means no end."""
    weeks = re.fullmatch(r"\+?P(\d+)W", str(value))
    return parse(f"P{7 * int(weeks[1])}D" if weeks else value)


utils.parse_duration = _parse_duration


class Ven2:
    """One connection to the server. Create it inside a running event loop. Raises ServerFailure."""

    def __init__(self, config: OpenAdrConfig) -> None:
        self._config = config
        signs = {"cert": config.certificate, "key": config.key} if config.xml_signatures else {}
        self._client = OpenADRClient(config.ven_name, config.url, show_fingerprint=False, **signs)
        self._client.client_session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=config.tls(), force_close=True),
            headers={"Content-Type": "application/xml"},
            timeout=aiohttp.ClientTimeout(DEADLINE_S),
        )
        self._answered: set[tuple[str, int, bool]] = set()
        self.poll_s = USUAL_POLL_S  # as the server asks

    async def close(self) -> None:
        """Close the connection."""
        await self._client.client_session.close()

    def forget_registration(self) -> None:
        """Register again before the next request, as after a failure or another replica's turn."""
        self._client.registration_id = None

    async def events(self) -> EventList | None:
        """The server's whole list of events. None if it sent no list, which cancels nothing."""
        client = self._client
        if not client.registration_id:
            await self._register()
        kind, polled = await _answer(client.poll())
        if kind in ("oadrRequestReregistration", "oadrCancelPartyRegistration"):
            await self._register()
        # A poll brings each change once, and the replica that got it may have died. So ask for all.
        answers = await _answer(client.request_event()), (kind, polled)
        if answers[0][0] not in ("oadrDistributeEvent", "oadrResponse"):
            raise ServerFailure(f"it answered a request for events with {answers[0][0]}")
        return next((_listed(body) for kind, body in answers if kind == "oadrDistributeEvent"), None)

    async def answer(self, listed: EventList, opts_in: Mapping[str, bool]) -> None:
        """Opt in or out of each event that wants an answer and has not had this one."""
        due = {(e.event_id, e.modification, opts_in[e.event_id]) for e in listed.events if e.wants_answer}
        for event_id, modification, is_in in due - self._answered:
            _warning.text, opt = "", "optIn" if is_in else "optOut"
            await self._client.created_event(listed.request_id, event_id, opt, modification)
            if _warning.text:
                raise ServerFailure(f"it did not take the answer to event {event_id}: {_warning.text}")
        self._answered = due

    async def _register(self) -> None:
        client = self._client
        client.ven_id, self._answered = self._config.ven_id, set()
        await _answer(client.create_party_registration(xml_signature=self._config.xml_signatures))
        if not (client.registration_id and client.ven_id):
            raise ServerFailure(f"it refused to register `openadr.ven_name` {self._config.ven_name!r}")
        self.poll_s = max(client.poll_frequency.total_seconds(), LEAST_POLL_S)
        await client.register_reports([])  # It offers none, but the profile requires it to say so.


async def _answer(request: Awaitable[Any]) -> tuple[str, dict[str, Any]]:
    _warning.text = ""
    kind, body = await request or (None, None)
    if kind is None or body is None:
        raise ServerFailure(_warning.text.removesuffix(":") or "its answer was empty")
    if (response := body.get("response", {})).get("response_code", 200) != 200:
        raise ServerFailure(f"it answered {response['response_code']} {response.get('response_description')}")
    return kind, body


def _listed(body: Mapping[str, Any]) -> EventList:
    events = [
        Event(
            str(about["event_id"]),
            partial(read_event, each),
            about["modification_number"],
            each["response_required"] == "always",
        )
        for each in body.get("events", ())
        for about in [each["event_descriptor"]]
    ]
    return EventList(str(body.get("request_id") or ""), events)
