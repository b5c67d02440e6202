"""How commands ask the replicas, against a stand-in for the API whose answers the test chooses."""

import contextlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from lowmere.errors import Unavailable, UserError
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.operator import connection
from lowmere.provision.operator import read_operator_config, write_operator

DONE, NO_QUORUM = (200, 1), (503, {"error": "no quorum"})


@contextlib.contextmanager
def stand_in(folder, answer):
    """An operator.toml for a server at which `answer(request)` gives a status, a body and any headers."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            status, body, *headers = answer(self)
            data = body if isinstance(body, bytes) else json.dumps(body).encode()
            self.send_response(status)
            for header in ("Content-Length", len(data)), *headers:
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(data)

        def do_POST(self):
            self.do_GET()

    with ThreadingHTTPServer((LOOPBACK, 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            url = f"http://{LOOPBACK}:{server.server_port}"
            yield write_operator(folder / "operator.toml", [url], "0" * 48, None)
        finally:
            server.shutdown()


@pytest.mark.parametrize("method", ["GET", "POST"])
@pytest.mark.parametrize("first", ["times out", "has no quorum"])
async def test_a_command_outlasts_a_stall(tmp_path, monkeypatch, method, first):
    asked, connect = [], connection._connect

    def stall(*arguments):
        monkeypatch.setattr(connection, "_connect", connect)
        raise TimeoutError

    def answer(request):
        asked.append(request.command)
        return NO_QUORUM if first == "has no quorum" and len(asked) == 1 else DONE

    if first == "times out":
        monkeypatch.setattr(connection, "_connect", stall)
    with stand_in(tmp_path, answer) as config:
        assert connection.ask(config, method, "/api/v1/to-share", into=int) == DONE[1]
    assert asked.count("POST") == (method == "POST")


def test_a_change_that_may_have_been_made_is_not_sent_again(tmp_path):
    sent = []

    def answer(request):
        return DONE if request.command == "GET" else sent.append(request.path) or NO_QUORUM

    with stand_in(tmp_path, answer) as config, pytest.raises(Unavailable, match="may or may not"):
        connection.ask(config, "POST", "/api/v1/to-share", into=dict)
    assert len(sent) == 1


OLD_OR_BROKEN = {
    "can't read the store": (
        503,
        {"error": "written in format 4, but this Lowmere reads format 3: upgrade it"},
    ),
    "lacks the route": (404, b"404: Not Found"),
    "lacks a field": (400, {"error": "bad body: Object contains unknown field `new`"}),
    "has a fault": (500, {"error": "this replica failed to answer", "is_unchanged": True}),
}


@pytest.mark.parametrize("fault", OLD_OR_BROKEN)
@pytest.mark.parametrize("method", ["GET", "POST"])
def test_one_old_or_broken_replica_blocks_no_command(tmp_path, method, fault):
    def answer(request):
        return DONE if request.path.endswith("/revision") else OLD_OR_BROKEN[fault]

    (other := tmp_path / "other").mkdir()
    with stand_in(tmp_path, answer) as old, stand_in(other, lambda _: (200, 7)) as sound:
        urls = [read_operator_config(each).replicas[0] for each in (old, sound)]
        both = write_operator(tmp_path / "both.toml", urls, "0" * 48, None)
        assert connection.ask(both, method, "/api/v1/to-share", into=int) == 7
        with pytest.raises(UserError, match=r"nothing was changed|upgrade every replica first"):
            connection.ask(old, method, "/api/v1/to-share", into=int)
