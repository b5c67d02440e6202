"""The OpenADR 3 client (the VEN): it logs in by OAuth 2, and lists one programme's events."""

from base64 import b64encode
from collections.abc import AsyncIterator, Iterable, Iterator, Mapping
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Any
from urllib.parse import quote_plus

import aiohttp

from lowmere.replica.config import OpenAdrConfig
from lowmere.replica.openadr.events import DEADLINE_S, USUAL_POLL_S, Event, EventList, ServerFailure
from lowmere.replica.openadr.events3 import is_over, read_event
from lowmere.runtime.clock import Clock, WallClock

PAGE = 50  # the most events that the standard lets one request ask for
MOST_EVENTS = 50_000  # that have not ended: a week of daily ones for several thousand feeders
MOST_LISTED = 1_000_000
QUERY_BYTES = 2000  # of targets in one request. Proxies refuse a request line of over 8 KB, and some less.

GRANT, LOGIN = "client_credentials", "`openadr.client_id` and its secret"
ACTIVE = "active", "true"
REFUSALS = (
    HTTPStatus.BAD_REQUEST,
    HTTPStatus.FORBIDDEN,
    HTTPStatus.REQUEST_URI_TOO_LONG,
    HTTPStatus.UNPROCESSABLE_ENTITY,
)

Query = list[tuple[str, str]]


class _Refused(ServerFailure):
    """The server does not take this request, as one of version 3.0 may not take the parameters of 3.1."""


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

    async def close(self) -> None:
        """Close the connection."""
        await self._session.close()

    def forget_registration(self) -> None:
        """Log in again before the next request."""
        self._token = ""

    async def events(self, feeder_ids: list[str]) -> EventList:
        """All the programme's events, but for those that have ended.

        A server of version 3.1 may list an event that has targets only if the request names one of them.
        """
        config = self._config
        targets = sorted({config.ven_name, *config.resources, *feeder_ids})
        try:
            found, doubt = await self._listed(targets)
        except (aiohttp.ClientError, OSError) as error:
            raise ServerFailure(str(error) or "it did not answer in time") from None
        by_id = {str(each["id"]): partial(read_event, each, config.ven_name) for each in found}
        return EventList("", [Event(*each) for each in by_id.items()], doubt)

    async def answer(self, listed: EventList, opts_in: Mapping[str, bool]) -> None:
        """OpenADR 3 has no answer to an event."""

    async def _listed(self, targets: list[str]) -> tuple[list[Any], str]:
        """The events, and a sentence if those that have targets may be missing."""
        try:
            found, shown = await self._current([ACTIVE])
        except _Refused:
            if self._takes_3_1:
                raise
            return (await self._current([]))[0], ""  # Version 3.0 hides none.
        self._takes_3_1 = True
        self._lists_targeted_events |= bool(shown) or any(each.get("targets") for each in found)
        try:
            for query in _target_queries(each for each in targets if each not in shown):
                found += (await self._current([ACTIVE, *query]))[0]
        except _Refused as refusal:
            doubt = f"OpenADR events may be missed, and none is cancelled: asked by their targets, {refusal}"
            return found, "" if self._lists_targeted_events else doubt
        return found, ""

    async def _current(self, query: Query) -> tuple[list[Any], set[str]]:
        """The listed events that have not ended, and the only target of each listed event that has one.

        Some servers list every event that they ever had, so ended ones are dropped as the pages come.
        """
        found, shown, now_s = list[Any](), set[str](), self._clock.now_s()
        async for event in self._all_pages(query):
            if len(targets := event.get("targets") or []) == 1:
                shown.add(str(targets[0]))
            if not is_over(event, self._config.ven_name, now_s):
                found.append(event)
            if len(found) > MOST_EVENTS:
                raise ServerFailure(f"it lists more than {MOST_EVENTS:,} events that have not ended")
        return found, shown

    async def _all_pages(self, query: Query) -> AsyncIterator[Any]:
        """Each page begins with the last event of the one before, which shows that none has moved past.

        Otherwise one that is deleted between two pages would hide another, whose caps would be cancelled.
        """
        last: list[Any] = []
        for skip in range(0, MOST_LISTED, PAGE - 1):
            if not isinstance(page := await self._page(query, skip), list):
                raise ServerFailure("it answered a request for events with no list")
            if page[: len(last)] != last:
                raise ServerFailure("its list of events changed while it was read")
            for event in page[len(last) :]:
                yield event
            if len(page) < PAGE:
                return
            last = page[PAGE - 1 : PAGE]
        raise ServerFailure(f"it lists more than {MOST_LISTED:,} events; ask for old ones to be deleted")

    async def _page(self, query: Query, skip: int) -> Any:
        had_token = bool(self._token)
        if self._config.client_secret and not had_token:
            await self._log_in(Path(self._config.client_secret).read_text().strip())
        page = [("programID", self._config.program_id or ""), ("skip", str(skip)), ("limit", str(PAGE))]
        headers = {"Authorization": f"Bearer {self._token}"} if self._token else {}
        asked = self._session.get(
            f"{self._url}/events", params=page + query, headers=headers, allow_redirects=False
        )
        async with asked as response:
            if not had_token or response.status not in (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN):
                return await _json(response, "a request for events")
        self.forget_registration()  # Tokens expire.
        return await self._page(query, skip)

    async def _log_in(self, secret: str) -> None:
        """OpenADR puts the secret in the form, but an OAuth server need take only HTTP Basic (RFC 6749)."""
        url, client_id = self._config.token_url or f"{self._url}/auth/token", self._config.client_id or ""
        post, grant = partial(self._session.post, url, allow_redirects=False), {"grant_type": GRANT}
        async with post(data=grant | {"client_id": client_id, "client_secret": secret}) as response:
            if response.status not in (*REFUSALS, HTTPStatus.UNAUTHORIZED):
                self._token = (await _json(response, LOGIN))["access_token"]
                return
        basic = b64encode(f"{quote_plus(client_id)}:{quote_plus(secret)}".encode()).decode()
        async with post(data=grant, headers={"Authorization": f"Basic {basic}"}) as response:
            self._token = (await _json(response, LOGIN))["access_token"]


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


async def _json(response: aiohttp.ClientResponse, what: str) -> Any:
    if response.status != HTTPStatus.OK:
        is_refused = response.status in REFUSALS
        raise (_Refused if is_refused else ServerFailure)(
            f"it answered {what} with {response.status} {response.reason}"
        )
    return await response.json()
