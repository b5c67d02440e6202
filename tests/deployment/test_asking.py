"""How commands ask the replicas, against a stand-in for the API whose answers the test chooses."""

import contextlib
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from lowmere.errors import Unavailable
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.operator import connection
from lowmere.provision.operator import write_operator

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
