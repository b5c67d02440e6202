"""Sending an application to join to the replicas' API, as farms and feeder meters do."""

import http.client
import ssl
import urllib.error
import urllib.request
from collections.abc import Sequence
from typing import TypeVar

import msgspec

from lowmere.errors import Unavailable, UserError

ANSWER_S = 10.0  # and then the next replica is asked, which is harmless
T = TypeVar("T")


def apply_to(urls: Sequence[str], trusted: bytes, path: str, application: object, answer: type[T]) -> T:
    """The first answer from these replicas' APIs. `trusted` is as in a token."""
    tls = ssl.create_default_context(cadata=trusted or None)
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    )
    failures = []
    for url in urls:
        request = urllib.request.Request(
            url + path, msgspec.json.encode(application), {"Content-Type": "application/json"}
        )
        try:
            try:
                with opener.open(request, timeout=ANSWER_S) as response:
                    return msgspec.json.decode(response.read(), type=answer)
            except urllib.error.HTTPError as failure:
                reason = msgspec.json.decode(failure.read(), type=dict[str, str]).get("error")
                raise (UserError if failure.code < 500 else ConnectionError)(reason) from None
        except (OSError, http.client.HTTPException, msgspec.DecodeError) as error:
            failures.append(f"{url}: {error}")
    raise Unavailable("no replica could answer; run this again later.\n  " + "\n  ".join(failures))
