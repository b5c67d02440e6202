"""No command takes a revoked replica's word, whether or not its operator has the co-op's folder."""

import contextlib
import shutil
import socket
import ssl
import threading
import urllib.request
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from msgspec.structs import replace

from lowmere.client.joining import apply_to
from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.joining import METER_JOIN_PATH, KnownReplicas, MeterToken
from lowmere.core.protocol.replica_list import sign_list
from lowmere.core.protocol.settings import Settings
from lowmere.errors import Unavailable
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.operator.connection import ask
from lowmere.operator.revoked_keys import known_replicas
from lowmere.provision.folders import Server, write_coop
from lowmere.provision.operator import read_operator_config, trusted_der
from lowmere.provision.replicas import CoopFolder
from lowmere.replica.config import read_replica_config
from lowmere.runtime.pki.replica_list_cache import HEADER, list_as_text


@contextlib.contextmanager
def api_with(config, signed, tokens, posted=None):
    """The address of a server with this replica's certificate and list. It notes who was shown a token."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            tokens.extend([config.member.name] * ("Authorization" in self.headers))
            self.send_response(200)
            self.send_header(HEADER, list_as_text(signed))
            self.end_headers()

        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if posted is not None:
                posted.append(body)
            tokens.append(config.member.name)
            self.send_response(200)
            self.end_headers()
            self.wfile.write(b"{}")

    with ThreadingHTTPServer((LOOPBACK, 0), Handler) as server:
        server.socket = config.api.tls().wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"{LOOPBACK}:{server.server_port}"
        finally:
            server.shutdown()


class Theft:
    """Replica a was stolen and removed. It is the first in operator.toml, b is the second, and c is down."""

    def __init__(self, folder, stack, is_forged=False):
        self.home, self.tokens, self.posted = folder / "coop", [], []
        servers = [Server(name, LOOPBACK, 7400 + 10 * number, 1) for number, name in enumerate("abc")]
        write_coop(self.home, Settings(0.0), (Feeder("north", 100, ()),), servers, "engineer")
        self.coop, toml = CoopFolder(self.home / "operator.toml"), self.home / "operator.toml"
        a, b = (read_replica_config(self.home / f"replicas/{name}/replica.toml") for name in "ab")
        self.coop.adopt(old := a.replica_list_cache().signed)
        if is_forged:
            listed = a.replica_list_cache().replicas
            old = sign_list(type(listed)(99, listed.replicas), bytes(32))
        self.revoking, self.honest = self.coop.lists.draft("a", None, is_stolen=True), contextlib.ExitStack()
        thief = stack.enter_context(api_with(a, old, self.tokens, self.posted))
        honest = stack.enter_context(self.honest).enter_context(api_with(b, self.revoking, self.tokens))
        toml.write_text(
            toml.read_text()
            .replace(":7423", ":1")
            .replace(f"{LOOPBACK}:7403", thief)
            .replace(f"{LOOPBACK}:7413", honest)
        )
        self.colleague = shutil.copytree(
            self.home, folder / "colleague", ignore=shutil.ignore_patterns("keys")
        )


def run_in(folder):
    ask(folder / "operator.toml", "GET", "/api/v1/operators", into=bytes)


def test_the_co_ops_own_list_keeps_the_token_from_a_thief_that_answers_alone(tmp_path):
    with contextlib.ExitStack() as stack:
        theft = Theft(tmp_path, stack)
        theft.coop.adopt(theft.revoking)
        theft.honest.close()
        with pytest.raises(Unavailable, match="not in the replica list"):
            run_in(theft.home)
    assert theft.tokens == []


@pytest.mark.parametrize("is_forged", [False, True])
def test_a_colleague_hears_of_the_revocation_first_and_remembers_it(tmp_path, is_forged):
    with contextlib.ExitStack() as stack:
        theft = Theft(tmp_path, stack, is_forged)
        run_in(theft.colleague)
        theft.honest.close()
        with pytest.raises(Unavailable, match="not in the replica list"):
            run_in(theft.colleague)
    assert theft.tokens == ["b"]


@pytest.mark.real_time
def test_a_command_passes_over_a_replica_that_hangs_while_most_answer(tmp_path, monkeypatch):
    monkeypatch.setattr("lowmere.operator.connection.CONNECT_S", 3600)
    monkeypatch.setattr("lowmere.operator.revoked_keys.MAJORITY_S", 3600)
    with contextlib.ExitStack() as stack:
        theft, paused = Theft(tmp_path, stack), stack.enter_context(socket.create_server((LOOPBACK, 0)))
        toml = theft.colleague / "operator.toml"
        first, *_, down = read_operator_config(toml).replicas
        text = toml.read_text().replace(f'"{first}"', f'"https://{LOOPBACK}:{paused.getsockname()[1]}"')
        toml.write_text(text.replace(f'"{down}"', f'"{first}"'))
        run_in(theft.colleague)
    assert theft.tokens == ["b"]


def test_the_api_takes_nothing_older_than_tls_1_3(tmp_path):
    with contextlib.ExitStack() as stack:
        operator = read_operator_config(Theft(tmp_path, stack).home / "operator.toml")
        tls = ssl.create_default_context(cafile=operator.trusted)
        urllib.request.urlopen(operator.replicas[1], context=tls).close()
        tls.maximum_version = ssl.TLSVersion.TLSv1_2
        with pytest.raises(OSError):
            urllib.request.urlopen(operator.replicas[1], context=tls).close()


def test_a_meter_that_joins_shows_its_secret_to_no_replica_that_was_revoked_before(tmp_path):
    with contextlib.ExitStack() as stack:
        theft = Theft(tmp_path, stack)
        run_in(theft.colleague)
        operator = read_operator_config(config := theft.colleague / "operator.toml")
        token = MeterToken("north", "main", "secret", operator.replicas, trusted_der(operator))
        for known, taker in (known_replicas(config, operator), "b"), (KnownReplicas(0, (b"older",)), "a"):
            apply_to(replace(token, known=known), METER_JOIN_PATH, {}, dict)
            assert theft.tokens[1:] == [taker]  # Keys that are newer than a token are no thief's.
            theft.tokens.pop()


def test_a_second_theft_never_brings_back_the_token_of_the_first_confirmation(tmp_path):
    """A backup from before the first has the first token again, and the second thief has seen the next."""
    with contextlib.ExitStack() as stack:
        theft, tokens = Theft(tmp_path, stack), []
        first = (toml := theft.home / "operator.toml").read_text()
        for name in "ab":
            theft.coop.adopt(theft.coop.lists.draft(name, None, is_stolen=True))
            for _ in range(2):  # The second try follows a lost answer.
                toml.write_text(first)
                signed = theft.coop.lists.confirmation(1.0)
                with theft.coop.changing_token() as token:
                    tokens.append(token)
            theft.coop.adopt(signed)
    assert tokens[0] == tokens[1] != tokens[2] == tokens[3]


def test_the_token_that_earlier_backups_know_is_kept(tmp_path):
    with contextlib.ExitStack() as stack:
        theft = Theft(tmp_path, stack)
        before = read_operator_config(theft.home / "operator.toml").token
        with theft.coop.changing_token():
            pass
    assert [read_operator_config(each).token for each in theft.home.glob("operator.toml.*")] == [before]


def test_a_command_that_never_heard_of_the_revocation_does_not_believe_a_thief_that_answers_alone(tmp_path):
    with contextlib.ExitStack() as stack:
        theft = Theft(tmp_path, stack)
        theft.honest.close()
        with pytest.raises(Unavailable, match="most replicas don't answer"):
            ask(theft.colleague / "operator.toml", "GET", "/api/v1/operators", into=bytes, is_patient=False)


def test_a_thief_at_two_addresses_is_no_majority_and_gets_no_change(tmp_path):
    with contextlib.ExitStack() as stack:
        theft = Theft(tmp_path, stack)
        thief, honest, _ = read_operator_config(toml := theft.colleague / "operator.toml").replicas
        toml.write_text(toml.read_text().replace(honest, thief))
        with pytest.raises(Unavailable, match="most replicas don't answer"):
            ask(toml, "POST", "/api/v1/operators", {}, into=bytes, is_patient=False)
    assert theft.posted == []


def test_the_co_ops_own_folder_needs_only_one_replica(tmp_path):
    with contextlib.ExitStack() as stack:
        theft = Theft(tmp_path, stack)
        theft.honest.close()
        run_in(theft.home)
    assert theft.tokens == ["a"]
