"""The OpenADR 3 client (the VEN): it logs in by OAuth 2, and lists one programme's events."""

import asyncio
import hashlib
from base64 import b64encode
from collections import defaultdict
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping, Sequence
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import quote, quote_plus

import aiohttp
import msgspec

from lowmere.replica.config import OpenAdrConfig
from lowmere.replica.openadr.events import (
    DEADLINE_S,
    USUAL_POLL_S,
    Event,
    EventList,
    Request,
    ServerFailure,
    Unusable,
)
from lowmere.replica.openadr.events3 import end_of, lacks_units, read_event
from lowmere.replica.openadr.times import has_ended
from lowmere.runtime.clock import Clock, WallClock

PAGE = 50  # the most events that the standard lets one request ask for
MOST_EVENTS = 50_000  # that have not ended: a week of daily ones for several thousand feeders
MOST_LISTED = 1_000_000
QUERY_BYTES = 2000  # of targets in one request. Proxies refuse a request line of over 8 KB, and some less.

GRANT, LOGIN = "client_credentials", "`openadr.client_id` and its secret"
ACTIVE = "active", "true"
NO_DEFAULTS = b"{}"  # a programme that gives no units
NO_ANSWER = "it did not answer in time"
NOT_SERVED = HTTPStatus.NOT_FOUND, HTTPStatus.METHOD_NOT_ALLOWED, HTTPStatus.NOT_IMPLEMENTED
REFUSALS = (
    HTTPStatus.BAD_REQUEST,
    HTTPStatus.FORBIDDEN,
    HTTPStatus.REQUEST_URI_TOO_LONG,
    HTTPStatus.UNPROCESSABLE_ENTITY,
)

Query = list[tuple[str, str]]


class _Refused(ServerFailure):
    """The server does not take this request, as one of version 3.0 may not take the parameters of 3.1."""


class _NotFound(ServerFailure):
    """The server has no such object or route, or hides it from this client."""


class _Head(msgspec.Struct):
    id: Any
    targets: Any = None


class _Listed(NamedTuple):
    """What the list needs to know of an event."""

    event_id: str
    targets: int  # how many
    only_target: str
    end_s: float
    lacks_units: bool
    digest: bytes
    text: bytes = b""  # It is not kept between polls.


class Ven3:
    """One connection to the server. Create it inside a running event loop. Raises ServerFailure."""

    poll_s = USUAL_POLL_S

    def __init__(self, config: OpenAdrConfig, clock: Clock | None = None) -> None:
        self._clock = clock or WallClock()
        self._config, self._url, self._token = config, config.url.rstrip("/"), ""
        connector, timeout = aiohttp.TCPConnector(ssl=config.tls()), aiohttp.ClientTimeout(DEADLINE_S)
        self._session = aiohttp.ClientSession(connector=connector, timeout=timeout)
        self._takes_3_1 = False  # whether it has answered a request with that version's parameters
        self._lists_targeted_events = False  # even when the request names no target
        self._known: dict[
            bytes, _Listed
        ] = {}  # by digest: the last poll's events, so that none is read twice
        self._seen: dict[bytes, _Listed] = {}  # this poll's

    async def close(self) -> None:
        """Close the connection."""
        await self._session.close()

    def forget_registration(self) -> None:
        """Log in again before the next request."""
        self._token = ""

    async def events(self, feeder_ids: Sequence[str], inner_ids: Sequence[str] = ()) -> EventList:
        """All the programme's events, but for those that have ended.

        A server of version 3.1 may list an event that has targets only if the request names one of them.
        Branches and sites, the `inner_ids`, are many, so they are named only if it may be such a server.
        """
        config = self._config
        targets = sorted({config.ven_name, *config.resources, *feeder_ids})
        try:
            found, doubt = await self._listed(targets, inner_ids)
        except (aiohttp.ClientError, OSError) as error:
            raise ServerFailure(str(error) or NO_ANSWER) from None
        programme = await self._programme() if any(each.lacks_units for each in found) else NO_DEFAULTS
        self._known, self._seen = self._seen, {}
        parts = defaultdict[str, dict[bytes, _Listed]](dict)
        for each in found:
            parts[each.event_id][each.digest] = each
        return EventList("", [self._joined(list(own.values()), programme) for own in parts.values()], doubt)

    def _joined(self, parts: list[_Listed], programme: bytes | ServerFailure) -> Event:
        """One event, from each way in which it was shown. Each has only the targets that were asked for."""
        *others, last = parts
        defaults = programme if last.lacks_units else NO_DEFAULTS

        def read(now_s: float) -> Request:
            if isinstance(defaults, ServerFailure):
                raise Unusable(
                    f"`units` are missing, and the server did not give its programme's: {defaults}"
                )
            return read_event(
                last.text, self._config.ven_name, now_s, [each.text for each in others], defaults
            )

        if isinstance(defaults, ServerFailure):
            return Event(last.event_id, read)
        return Event(
            last.event_id,
            read,
            digest=b"".join(each.digest for each in parts) + hashlib.sha256(defaults).digest(),
        )

    async def _programme(self) -> bytes | ServerFailure:
        """The programme, whose units are its events' defaults. One that is not shown to us has none."""
        try:
            text = await self._get(
                f"programs/{quote(self._config.program_id or '', safe='')}", [], "its programme"
            )
            return text if isinstance(msgspec.json.decode(text), dict) else NO_DEFAULTS
        except (_Refused, _NotFound):
            return NO_DEFAULTS
        except (ServerFailure, msgspec.DecodeError, aiohttp.ClientError, OSError) as failure:
            return ServerFailure(str(failure) or NO_ANSWER)

    async def answer(self, listed: EventList, opts_in: Mapping[str, bool]) -> None:
        """OpenADR 3 has no answer to an event. No report is ever sent, even if an event asks for one."""

    async def _listed(self, targets: list[str], inner_ids: Sequence[str]) -> tuple[list[_Listed], str]:
        """The events, and a sentence if those that have targets may be missing."""
        self._seen = {}
        try:
            found, shown = await self._current([ACTIVE])
        except _Refused:
            if self._takes_3_1:
                raise
            return (await self._current([]))[0], ""  # Version 3.0 hides none.
        self._takes_3_1 = True
        self._lists_targeted_events |= any(each.targets for each in self._seen.values())
        targets = targets if self._lists_targeted_events else list(dict.fromkeys([*targets, *inner_ids]))
        try:
            for query in _target_queries(each for each in targets if each not in shown):
                found += (await self._current([ACTIVE, *query]))[0]
        except _Refused as refusal:
            doubt = f"OpenADR events may be missed, and none is cancelled: asked by their targets, {refusal}"
            return found, "" if self._lists_targeted_events else doubt
        return found, ""

    async def _current(self, query: Query) -> tuple[list[_Listed], set[str]]:
        """The listed events that have not ended, and the only target of each listed event that has one.

        Some servers list every event that they ever had, so ended ones are dropped as the pages come.
        """
        found, shown, now_s = list[_Listed](), set[str](), self._clock.now_s()
        async for text in self._all_pages(query):
            if not (listed := self._known.get(digest := hashlib.sha256(text).digest())):
                listed = _listed_as(text, digest)
                await asyncio.sleep(0)  # The API shares this process.
            self._seen[digest] = listed
            if listed.targets == 1:
                shown.add(listed.only_target)
            if not has_ended(listed.end_s, now_s):
                found.append(listed._replace(text=text))
            if len(found) > MOST_EVENTS:
                raise ServerFailure(f"it lists more than {MOST_EVENTS:,} events that have not ended")
        return found, shown

    async def _all_pages(self, query: Query) -> AsyncIterator[bytes]:
        """Each page begins with the last event of the one before, which shows that none has moved past.

        Otherwise one that is deleted between two pages would hide another, whose caps would be cancelled.
        """
        last: list[bytes] = []
        for skip in range(0, MOST_LISTED, PAGE - 1):
            try:
                page = list(
                    map(bytes, msgspec.json.decode(await self._page(query, skip), type=list[msgspec.Raw]))
                )
            except msgspec.DecodeError:
                raise ServerFailure("it answered a request for events with no list") from None
            if list(map(_id_of, page[: len(last)])) != list(map(_id_of, last)):
                raise ServerFailure("its list of events changed while it was read")
            for event in page[len(last) :]:
                yield event
            if len(page) < PAGE:
                return
            last = page[PAGE - 1 : PAGE]
        raise ServerFailure(f"it lists more than {MOST_LISTED:,} events; ask for old ones to be deleted")

    async def _page(self, query: Query, skip: int) -> bytes:
        page = [("programID", self._config.program_id or ""), ("skip", str(skip)), ("limit", str(PAGE))]
        return await self._get("events", page + query, "events")

    async def _get(self, path: str, query: Query, what: str) -> bytes:
        had_token = bool(self._token)
        if self._config.client_secret and not had_token:
            await self._log_in(Path(self._config.client_secret).read_text().strip())
        headers = {"Authorization": f"Bearer {self._token}"} if self._token else {}
        asked = self._session.get(f"{self._url}/{path}", params=query, headers=headers, allow_redirects=False)
        async with asked as response:
            if not had_token or response.status not in (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN):
                return await _accepted(response, f"a request for {what}").read()
        self.forget_registration()  # Tokens expire.
        return await self._get(path, query, what)

    async def _log_in(self, secret: str) -> None:
        """OpenADR puts the secret in the form, but an OAuth server need take only HTTP Basic (RFC 6749)."""
        url, client_id = self._config.token_url or f"{self._url}/auth/token", self._config.client_id or ""
        post, grant = partial(self._session.post, url, allow_redirects=False), {"grant_type": GRANT}
        async with post(data=grant | {"client_id": client_id, "client_secret": secret}) as response:
            if response.status not in (*REFUSALS, HTTPStatus.UNAUTHORIZED):
                self._token = (await _accepted(response, LOGIN).json())["access_token"]
                return
        basic = b64encode(f"{quote_plus(client_id)}:{quote_plus(secret)}".encode()).decode()
        async with post(data=grant, headers={"Authorization": f"Basic {basic}"}) as response:
            self._token = (await _accepted(response, LOGIN).json())["access_token"]


def _id_of(text: bytes) -> str:
    return str(msgspec.json.decode(text, type=_Head).id)


def _listed_as(text: bytes, digest: bytes) -> _Listed:
    head = msgspec.json.decode(text, type=_Head)
    targets = head.targets if isinstance(head.targets, list) else []
    return _Listed(
        str(head.id),
        len(targets),
        str(targets[0]) if targets else "",
        end_of(text),
        lacks_units(text),
        digest,
    )


def _target_queries(targets: Iterable[str]) -> Iterator[Query]:
    """The targets, in queries of about QUERY_BYTES at most."""
    query, size = Query(), 0
    for target in targets:
        query.append(("targets", target))
        if (size := size + len(f"&targets={quote_plus(target)}")) > QUERY_BYTES:
            yield query
            query, size = Query(), 0
    if query:
        yield query


def _accepted(response: aiohttp.ClientResponse, what: str) -> aiohttp.ClientResponse:
    if response.status != HTTPStatus.OK:
        other = _NotFound if response.status in NOT_SERVED else ServerFailure
        raise (_Refused if response.status in REFUSALS else other)(
            f"it answered {what} with {response.status} {response.reason}"
        )
    return response
