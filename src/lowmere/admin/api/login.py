"""Authentication of operators and viewers, by token or by the dashboard's cookie."""

import contextlib
import hmac
from pathlib import Path

from aiohttp import web

from lowmere.protocol.codec import Malformed, decode, encode
from lowmere.store.client import Client, StoreUnavailable
from lowmere.store.credentials import Operator, Role, read_operators, token_sha256

COOKIE = "lowmere"  # good for reading only, so another site can't make a browser change things


def bearer_token(request: web.Request) -> str:
    """The token in the request's `Authorization` header; empty if there is none."""
    return request.headers.get("Authorization", "").removeprefix("Bearer ")


class Logins:
    """Checks logins against the store, and keeps a copy of them in a file.

    Health matters most when there is no quorum, so viewers are then let in by that copy.
    """

    def __init__(self, client: Client, copy: Path) -> None:
        self._client, self._copy = client, copy
        self._known: tuple[Operator, ...] = ()
        with contextlib.suppress(OSError, Malformed):
            self._known = decode(copy.read_bytes(), tuple[Operator, ...])

    async def name(self, request: web.Request, role: Role) -> str:
        """The name of whoever sent the request. Raises an HTTP 401 or 403 unless they have the role."""
        token = bearer_token(request)
        cookie = request.cookies.get(COOKIE, "") if (request.method, role) == ("GET", "viewer") else ""
        if not token and not cookie:
            raise web.HTTPUnauthorized(text="send a token as `Authorization: Bearer TOKEN`")
        try:
            await self.refresh()
        except StoreUnavailable:
            if role != "viewer" or not self._known:
                raise
        shown = token_sha256(token or cookie)
        found = next(
            (
                each
                for each in self._known
                if hmac.compare_digest(each.token_sha256 if token else each.cookie_sha256, shown)
            ),
            None,
        )
        if not found:
            raise web.HTTPUnauthorized(text="this token is not known, or has been removed")
        if role == "operator" and found.role != role:
            raise web.HTTPForbidden(text=f"{found.name} is a viewer, and may only look")
        return found.name

    async def refresh(self) -> None:
        """Read the logins from the store, and update the copy."""
        operators, revision = await read_operators(self._client)
        if not revision:
            raise StoreUnavailable("the cluster is still being founded")
        if operators != self._known:
            self._known = operators
            with contextlib.suppress(OSError):
                self._copy.write_bytes(encode(operators))
