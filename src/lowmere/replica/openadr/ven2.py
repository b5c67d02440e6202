"""The OpenADR 2.0b client (the VEN), which pulls events from the network operator's server (the VTN).

OpenLEADR writes and signs the messages, and checks answers against the standard's schema. Its own client is
not used: that answers events before they are stored, hides failures, and reads the ID 4.10 as the number 4.1.
"""

import contextlib
import re
from collections.abc import Mapping, Sequence
from http import HTTPStatus
from pathlib import Path
from uuid import uuid4
from xml.etree.ElementTree import Element
from xml.sax.saxutils import escape

import aiohttp
from openleadr.messaging import create_message, validate_xml_schema

from lowmere.replica.config import OpenAdrConfig
from lowmere.replica.openadr.events import DEADLINE_S, USUAL_POLL_S, EventList, ServerFailure
from lowmere.replica.openadr.events2 import elements_at, read_list, tag_of, text_at
from lowmere.replica.openadr.times import end_after

LEAST_POLL_S = 1.0
MOST_CHARACTERS = 300  # of the reason for a failure
# The standard's schema has a bracket out of place, so it refuses P1W and takes 1W.
_WEEKS = re.compile(rb"(?<=>)\+?P?(\d+)W(?=</(\w+:)?duration>)")


class Ven2:
    """One connection to the server. Create it inside a running event loop. Raises ServerFailure."""

    def __init__(self, config: OpenAdrConfig) -> None:
        self._config = config
        paths = {"cert": config.certificate, "key": config.key} if config.xml_signatures else {}
        self._signing = {name: Path(path).read_bytes() for name, path in paths.items() if path}
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=config.tls(), force_close=True),
            headers={"Content-Type": "application/xml"},
            timeout=aiohttp.ClientTimeout(DEADLINE_S),
        )
        self._ven_id = ""  # that the server gave at registration, escaped for XML
        self._answered: set[tuple[str, int, bool]] = set()
        self.poll_s = USUAL_POLL_S  # as the server asks

    async def close(self) -> None:
        """Close the connection."""
        await self._session.close()

    def forget_registration(self) -> None:
        """Register again before the next request, as after a failure or another replica's turn."""
        self._ven_id = ""

    async def events(self, feeder_ids: Sequence[str], inner_ids: Sequence[str] = ()) -> EventList | None:
        """The server's whole list of events. None if it sent no list, which cancels nothing."""
        if not self._ven_id:
            await self._register()
        polled = read_answer(await self._post("OadrPoll", "oadrPoll"))
        if tag_of(polled) in ("oadrRequestReregistration", "oadrCancelPartyRegistration"):
            await self._register()
        # A poll brings each change once, and the replica that got it may have died. So ask for all.
        asked = read_answer(await self._post("EiEvent", "oadrRequestEvent", reply_limit=None))
        if tag_of(asked) not in ("oadrDistributeEvent", "oadrResponse"):
            raise ServerFailure(f"it answered a request for events with {tag_of(asked)}")
        lists = (read_list(each) for each in (asked, polled) if tag_of(each) == "oadrDistributeEvent")
        return next(lists, None)

    async def answer(self, listed: EventList, opts_in: Mapping[str, bool]) -> None:
        """Opt in or out of each event that wants an answer and has not had this one."""
        due = {(e.event_id, e.modification, opts_in[e.event_id]) for e in listed.events if e.wants_answer}
        fine = {"response_code": 200, "response_description": "OK", "request_id": escape(listed.request_id)}
        for event_id, modification, is_in in due - self._answered:
            opt = {
                "event_id": escape(event_id),
                "modification_number": modification,
                "opt_type": "optIn" if is_in else "optOut",
            }
            if body := await self._post(
                "EiEvent", "oadrCreatedEvent", response=fine, event_responses=[fine | opt]
            ):
                read_answer(body)
        self._answered = due

    async def _register(self) -> None:
        config, self._ven_id, self._answered = self._config, "", set()
        body = await self._post(
            "EiRegisterParty",
            "oadrCreatePartyRegistration",
            ven_id=config.ven_id,
            ven_name=config.ven_name,
            xml_signature=config.xml_signatures,
            http_pull_model=True,
            report_only=False,
            profile_name="2.0b",
            transport_name="simpleHttp",
            transport_address=None,
            registration_id=None,
        )
        answer = read_answer(body)
        if not (text_at(answer, "registrationID") and text_at(answer, "venID")):
            raise ServerFailure(f"it refused to register `openadr.ven_name` {config.ven_name!r}")
        self._ven_id = escape(text_at(answer, "venID"))
        asked = text_at(answer, "oadrRequestedOadrPollFreq/duration")
        self.poll_s = max(end_after(0, asked), LEAST_POLL_S) if asked else USUAL_POLL_S
        # It offers no reports, but the profile requires it to say so. Events don't depend on the answer.
        with contextlib.suppress(ServerFailure):
            await self._post("EiReport", "oadrRegisterReport", reports=[], report_request_id=0)

    async def _post(self, service: str, kind: str, **fields: object) -> bytes:
        usual = {"ven_id": self._ven_id, "request_id": str(uuid4())}
        message = create_message(kind, **self._signing, **usual | fields)
        try:
            async with self._session.post(
                f"{self._config.url.rstrip('/')}/{service}", data=message
            ) as response:
                if response.status != HTTPStatus.OK:
                    raise ServerFailure(f"it answered {kind} with {response.status} {response.reason}")
                return await response.read()
        except (aiohttp.ClientError, OSError) as error:
            raise ServerFailure(str(error)[:MOST_CHARACTERS] or "it did not answer in time") from None


def read_answer(body: bytes) -> Element:
    """The message in an answer of the server's. Raises ServerFailure if it is invalid or reports an error."""
    if not body:
        raise ServerFailure("its answer was empty")
    body = _WEEKS.sub(lambda weeks: b"P%dD" % (7 * int(weeks[1])), body)
    try:
        (message,) = elements_at(validate_xml_schema(body), "oadrSignedObject/*")
    except (SyntaxError, ValueError) as error:
        raise ServerFailure(f"its answer is not valid OpenADR 2.0b: {error}"[:MOST_CHARACTERS]) from None
    if (code := text_at(message, "eiResponse/responseCode")) not in ("", "200"):
        reason = text_at(message, "eiResponse/responseDescription")[:MOST_CHARACTERS]
        raise ServerFailure(f"it answered {code} {reason}")
    return message
