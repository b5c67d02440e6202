"""How a program reaches the operator's API: which replica it asks, whom it believes, and when it gives up."""

import contextlib
import http.client
import logging
import math
import re
import ssl
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from datetime import date
from http import HTTPStatus
from pathlib import Path
from typing import Any, BinaryIO, TypeVar
from urllib.parse import parse_qsl, quote, urlsplit

import msgspec

from lowmere.errors import Denied, Unavailable, UserError
from lowmere.operator.commands import IN_DOUBT, Commands, note_change

T = TypeVar("T")

UNCHANGED = ", and nothing was changed"
LATER_FORMAT = "written in format "  # how a replica tells of a record that it is too old to read
# How a replica refuses a route, a field or a role that it has never heard of.
UNKNOWN_TO_IT = re.compile(r"404: Not Found|bad body: (Object contains unknown field|Invalid enum value)")
CONNECT_S = 3.0
PATIENCE_S = 15.0  # for a store that stalls, as on a slow disk or in an election
AGAIN_S = 0.25
MOST_OVERTAKEN = 100  # times that a change is sent to one replica, while others keep coming first
NOT_FINAL = HTTPStatus.REQUEST_TIMEOUT, HTTPStatus.PRECONDITION_FAILED, HTTPStatus.MISDIRECTED_REQUEST
ANSWER_S = 40.0  # A replica that has lost power closes nothing.
WHOLE_STORE_S = 600.0  # for the paths below, whose work grows with the whole co-op
WHOLE_STORE_PATHS = "/api/v1/backup", "/api/v1/restore", "/api/v1/replicas/confirmation"
AT_ONCE = 32  # requests of one login. The API cuts off its oldest connection beyond 64, even in mid-change.


class NoQuorum(Unavailable):
    """No replica could answer, but one of them told of the outage: see `Outage` in the API."""

    def __init__(self, message: str, outage: Any) -> None:
        super().__init__(message)
        self.outage = outage


class TooLarge(UserError):
    """The change does not fit in one request or in one write to the store. Its parts may."""


_REFUSALS: dict[int, type[UserError]] = {401: Denied, 403: Denied, 413: TooLarge}
_turns: dict[str, threading.Semaphore] = {}  # by login


class _Failure(msgspec.Struct):
    error: str
    is_unchanged: bool = False
    outage: Any = None


@dataclass(frozen=True)
class Connection:
    """The operator's API, reached as an operator.toml says. Paths start after `/api/v1/`."""

    config: Path = Path("operator.toml")
    tell: Callable[[str], object] = logging.getLogger("lowmere.operator").warning  # given each side remark

    def ask(self, method: str, path: str, body: object = None, into: Any = Any, **choice: Any) -> Any:
        """The decoded answer. `choice` is any of the options of the function `ask`."""
        return ask(self.config, method, f"/api/v1/{path}", body, into=into, **choice)

    def get(self, path: str, into: type[T], **choice: Any) -> T:
        """The answer to a GET, as that type."""
        return ask(self.config, "GET", f"/api/v1/{path}", None, into=into, **choice)

    def warn(self, warnings: Iterable[str]) -> None:
        """Tells of each as a warning."""
        for each in warnings:
            self.tell(f"Warning: {each}")

    def change(self, method: str, path: str, body: object = None, insist: bool = False) -> str:
        """Makes a change, and returns the sentence that the API answers with."""
        return str(self.ask(method, f"{path}?insist=true" if insist else path, body)["message"])


def ask(
    config: Path,
    method: str,
    path: str,
    body: object = None,
    *,
    into: type[T],
    shun: str = "",
    only: str = "",
    is_patient: bool = True,
    save_to: BinaryIO | None = None,
) -> T:
    """The answer of the first replica that can give one. Raises UserError, Denied or Unavailable.

    `into=bytes` gives the answer as it came. A body of bytes is sent as it is, and any other as JSON.
    With `save_to`, a GET's answer is written there instead.
    Unless `is_patient`, each replica is asked only once.

    The replica called `shun` is not asked. Nor is one whose keys were revoked.
    With `only`, no other address is.
    """
    from lowmere.operator.revoked_keys import RevocationCheck, replicas_certificate
    from lowmere.provision.operator import read_operator_config
    from lowmere.runtime.pki.authority import fingerprint
    from lowmere.runtime.pki.tls import trusting
    from lowmere.runtime.pki.tokens import bind, can_be_bound

    operator = read_operator_config(config)
    try:
        tls = trusting(operator.trusted)
    except OSError as error:
        raise UserError(f"{config}: `trusted`: {error}") from None
    data = body if body is None or isinstance(body, bytes) else _as_json(body)
    revocations = RevocationCheck(config, operator, lambda url: _connect(url, tls))
    turns = _turns.setdefault(operator.token, threading.Semaphore(AT_ONCE))

    def ask_one(url: str) -> tuple[int, bytes]:
        with turns, contextlib.closing(_connect(url, tls)) as connection:
            if shun and _name_of(connection) == shun:
                raise ConnectionError(f"that is {shun} itself")
            token = operator.token
            if certificate := replicas_certificate(connection):
                bound = bind(token, fingerprint(certificate.public_key()))
                if not revocations.is_current(certificate):
                    return _ask_of_outage(connection, bound)
                token = bound if can_be_bound(token) else token
            headers = _headers(token)
            if method == "GET":
                return _exchange(connection, method, path, data, headers, save_to)
            return _change(connection, method, path, data, headers)

    with turns:
        urls = [only] if only else revocations.in_order()
    answer = _first_answer(urls, ask_one, PATIENCE_S if is_patient else 0)
    if _is_a_change(method, path):
        note_change(is_confirmed=True)
    return answer if into is bytes else msgspec.json.decode(answer, type=into)  # type: ignore[return-value]


def _is_a_change(method: str, path: str) -> bool:
    return method != "GET" and ("dry_run", "true") not in parse_qsl(urlsplit(path).query)


def _as_json(body: object) -> bytes:
    for name, value in body.items() if isinstance(body, dict) else ():
        if isinstance(value, float) and not math.isfinite(value):  # JSON would make it "left out".
            raise UserError(f"`{name}`: found {value}; expected a finite number")
    return msgspec.json.encode(body, enc_hook=_as_plain)


def _as_plain(value: Any) -> object:
    """The built-in form of one of numpy's or pandas's values."""
    if isinstance(value, date):
        return value.isoformat()
    if not hasattr(value, "tolist") or type(plain := value.tolist()) is type(value):
        raise UserError(f"found {value!r:.80}, a {type(value).__name__}; expected a number, a text or a time")
    if isinstance(plain, float) and not math.isfinite(plain):
        raise UserError(f"found {plain}; expected a finite number")
    return plain


def in_parts(items: Sequence[T], send: Callable[[Sequence[T]], object]) -> None:
    """Sends the items in one change; or if that is too large, each half likewise."""
    try:
        send(items)
    except TooLarge:
        if len(items) == 1:
            raise
        in_parts(items[: len(items) // 2], send)
        in_parts(items[len(items) // 2 :], send)


def _first_answer(
    urls: Sequence[str], ask_one: Callable[[str], tuple[int, bytes]], patience_s: float
) -> bytes:
    """Asks each replica in turn, and goes round again while one of them may only be held up.

    A replica that is too old for the request, or for the store, is passed over.
    """
    until_s = time.monotonic() + patience_s
    while True:
        failures, may_pass, outage = [], False, None
        too_new = list[str]()  # refusals by replicas that may only be older than this command
        for url in urls:
            try:
                status, answer = ask_one(url)
            except (OSError, http.client.HTTPException) as error:
                failures.append(f"{url}: {error}")
                may_pass |= isinstance(error, TimeoutError)
                continue
            if status == HTTPStatus.OK:
                return answer
            if UNKNOWN_TO_IT.match(_failure(answer).error):
                too_new.append(_refusal(url, answer))
            elif status < 500 and status not in NOT_FINAL and not _is_outdated(answer):
                raise _REFUSALS.get(status, UserError)(_refusal(url, answer))
            failures.append(f"{url}: {_failure(answer).error}")
            outage = outage or _failure(answer).outage
            is_held_up = status in (HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.PRECONDITION_FAILED)
            may_pass |= is_held_up and not _is_outdated(answer)
        if not may_pass or time.monotonic() >= until_s:
            if too_new and not may_pass:
                raise UserError(too_new[0])
            message = "\n  ".join([f"no replica could answer{UNCHANGED}.", *failures])
            raise NoQuorum(message, outage) if outage else Unavailable(message)
        time.sleep(AGAIN_S)


def _is_outdated(answer: bytes) -> bool:
    """Whether the replica can't read the store.

    It has then changed nothing, whatever it says: a change first reads the heartbeats, for its date.
    """
    return _failure(answer).error.startswith(LATER_FORMAT)


def _refusal(url: str, answer: bytes) -> str:
    error = _failure(answer).error
    advice = f". If {url} runs an earlier release than this command, upgrade every replica first"
    return error + advice * bool(UNKNOWN_TO_IT.match(error))


class Calls(Commands):
    """A group of the client's calls."""

    def __init__(self, api: Connection) -> None:
        self._api = api


def segment(name: str) -> str:
    """A name as part of a path."""
    return quote(name, safe="")


def feeder_path(feeder: str) -> str:
    """The API's path to one feeder."""
    return f"feeders/{segment(feeder)}"


def _connect(url: str, tls: ssl.SSLContext) -> http.client.HTTPConnection:
    scheme, address, *_ = urlsplit(url)
    if scheme == "http":
        return http.client.HTTPConnection(address, timeout=CONNECT_S)
    return http.client.HTTPSConnection(address, timeout=CONNECT_S, context=tls)


def _name_of(connection: http.client.HTTPConnection) -> str:
    from lowmere.runtime.pki.tls import common_name

    connection.connect()
    certificate = connection.sock.getpeercert() if isinstance(connection.sock, ssl.SSLSocket) else None
    return common_name(certificate) if certificate else ""


def _headers(token: str) -> dict[str, str]:
    return {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}


def _ask_of_outage(connection: http.client.HTTPConnection, bound_token: str) -> tuple[int, bytes]:
    """Its word that it has no quorum, which is all that is believed of a replica that may be revoked."""
    status, answer = _exchange(connection, "GET", "/api/v1/status", None, _headers(bound_token))
    if status != HTTPStatus.SERVICE_UNAVAILABLE:
        raise TimeoutError(
            "most replicas don't answer, so its keys may have been revoked, and it is not believed. "
            "Bring the addresses in operator.toml up to date, or run this in the co-op's folder"
        )
    return status, answer


def _change(
    connection: http.client.HTTPConnection,
    method: str,
    path: str,
    data: bytes | None,
    headers: dict[str, str],
) -> tuple[int, bytes]:
    """A change's status and answer. It is sent only to a replica that has just given the store's revision.

    A paused replica accepts connections, and one without a quorum can't say what it stored. With that
    revision, the change can undo none that is made after this command has given up.
    """
    for _ in range(MOST_OVERTAKEN):
        connection.request("GET", "/api/v1/revision", headers=headers)
        response = connection.getresponse()
        status, answer = response.status, response.read()
        if status == HTTPStatus.OK:
            since = {"Lowmere-Since": answer.decode(errors="replace")}
            status, answer = _exchange(connection, method, path, data, headers | since)
        if status != HTTPStatus.PRECONDITION_FAILED:
            break
    return status, answer


def _exchange(
    connection: http.client.HTTPConnection,
    method: str,
    path: str,
    data: bytes | None,
    headers: dict[str, str],
    save_to: BinaryIO | None = None,
) -> tuple[int, bytes]:
    """One request's status and answer. Raises Unavailable if a change may have been made."""
    try:
        connection.request(method, path, data, headers)
        connection.sock.settimeout(WHOLE_STORE_S if path.startswith(WHOLE_STORE_PATHS) else ANSWER_S)
        response = connection.getresponse()
        if save_to and response.status == 200:
            _save(response, save_to)
        status, answer = response.status, response.read()
    except (OSError, http.client.HTTPException) as error:
        if not _is_a_change(method, path):
            raise
        raise _in_doubt(error) from None
    if (
        status >= 500
        and _is_a_change(method, path)
        and not (_failure(answer).is_unchanged or _is_outdated(answer))
    ):
        raise _in_doubt(_failure(answer).error)
    return status, answer


def _in_doubt(reason: object) -> Unavailable:
    note_change(is_confirmed=False)
    return Unavailable(f"{reason}: {IN_DOUBT}")


def _save(response: http.client.HTTPResponse, file: BinaryIO) -> None:
    file.seek(0)
    file.truncate()
    while block := response.read(2**20):
        try:
            file.write(block)
        except OSError as error:  # It is no fault of the replica's.
            raise UserError(f"can't write the answer: {error.strerror}") from None
    if response.length:
        raise http.client.IncompleteRead(b"", response.length)


def _failure(answer: bytes) -> _Failure:
    try:
        return msgspec.json.decode(answer, type=_Failure)
    except msgspec.DecodeError:
        return _Failure(answer[:200].decode(errors="replace"))
