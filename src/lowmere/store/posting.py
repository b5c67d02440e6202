"""Short POST requests on a connector's pooled connections, without the rest of aiohttp's client.

A session builds each request afresh, and allows for redirects, cookies and proxies. That is about half the
CPU of a call to the store. See journal/decisions/where-the-extra-cpu-went.md.
"""

from collections.abc import Callable, Mapping
from functools import lru_cache

import aiohttp
from aiohttp.http import HttpProcessingError
from yarl import URL

from lowmere.runtime.pki.keyed_response import server_key_of

MOST_URLS = 64  # whose requests are kept ready
_NO_TIMEOUT = aiohttp.ClientTimeout()


class Poster:
    """Posts with the same headers to a few URLs. Create it inside a running event loop."""

    def __init__(self, connector: aiohttp.BaseConnector, headers: Mapping[str, str]) -> None:
        self._connector = connector
        self._request_to = lru_cache(MOST_URLS)(lambda url: _request_to(url, headers))

    async def post(self, url: str, data: bytes, check_key: Callable[[bytes], None]) -> tuple[int, bytes]:
        """The answer's status and body, however long they take. Raises aiohttp.ClientError or OSError.

        `check_key` is given the fingerprint of the server's key before the body is read, and may raise.
        """
        request, head = self._request_to(url)
        connection = await self._connector.connect(request, traces=[], timeout=_NO_TIMEOUT)
        try:
            protocol, transport = connection.protocol, connection.transport
            if protocol is None or transport is None or transport.is_closing():
                raise aiohttp.ServerDisconnectedError
            server_key = server_key_of(transport)
            protocol.set_response_params(read_until_eof=True, auto_decompress=False)
            transport.write(b"%sContent-Length: %d\r\n\r\n%s" % (head, len(data), data))
            message, payload = await protocol.read()
            if message.code < 200:  # Its true answer would be taken for the next request's.
                raise aiohttp.ClientError(f"the server answered {message.code}, which was not asked for")
            check_key(server_key)
            body = await payload.read()
            connection.release()
            return message.code, body
        except HttpProcessingError as error:
            raise aiohttp.ClientError(f"the answer is not HTTP: {error.message}") from None
        finally:
            connection.close()  # unless it has been released


def _request_to(url: str, headers: Mapping[str, str]) -> tuple[aiohttp.ClientRequest, bytes]:
    """What the connector needs of a request, and its lines up to its length."""
    try:
        parsed = URL(url)
        request = aiohttp.ClientRequest("POST", parsed)
    except ValueError:
        raise aiohttp.InvalidURL(url) from None
    if parsed.scheme not in ("http", "https"):
        raise aiohttp.InvalidURL(url)
    lines = [f"POST {parsed.raw_path_qs} HTTP/1.1", f"Host: {request.headers['Host']}"]
    lines += [f"{name}: {value}" for name, value in headers.items()]
    return request, "".join(line + "\r\n" for line in lines).encode()
