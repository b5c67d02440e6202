import asyncio
import contextlib
import json
import logging
import select
import socket
import subprocess
import sys
import threading

import uvloop

from lowmere.farm.config import read_farm_config
from lowmere.replica.config import read_replica_config
from lowmere.runtime.logs import log_to_stderr
from tests.deployment.coop import SITES, Coop

PROGRAM = """
import logging
from lowmere.runtime.logs import log_to_stderr
log_to_stderr("a/0")
logging.info("round %d:\\nrefused", 7, extra={"feeder": "north", "round": 7})
try:
    1 / 0
except ZeroDivisionError:
    logging.exception("failed")
"""


def test_off_a_terminal_each_record_is_one_line_of_json_with_its_fields():
    done = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True, check=True)
    first, second = map(json.loads, done.stderr.splitlines())
    assert first.pop("time").endswith("+00:00")
    assert first == {
        "level": "INFO",
        "process": "a/0",
        "message": "round 7:\nrefused",
        "feeder": "north",
        "round": 7,
    }
    assert second["level"] == "ERROR" and "ZeroDivisionError" in second["traceback"]


def test_a_dial_that_is_given_up_just_as_its_handshake_ends_logs_no_traceback(tmp_path, monkeypatch, caplog):
    """As when a process wakes from a pause to find both the server's answer and its own timeout."""
    monkeypatch.setattr(logging, "basicConfig", lambda **_: None)  # which would remove pytest's handlers
    monkeypatch.setattr(logging.getLogger("asyncio"), "filters", [])
    log_to_stderr("a/0")
    with contextlib.ExitStack() as stack:
        coop = Coop(tmp_path, stack)
        server = read_replica_config(coop.configs[0]).farm_tls.server()
        client = read_farm_config(coop.write_farm(SITES[0])).tls.client()

    def answer(line):
        with contextlib.suppress(OSError), line:
            server.wrap_socket(line, server_side=True).close()

    async def give_up(turns):
        loop, (ours, theirs) = asyncio.get_running_loop(), socket.socketpair()
        dial = loop.create_connection(asyncio.Protocol, sock=ours, ssl=client, server_hostname="127.0.0.1")
        dialling = asyncio.create_task(dial)
        for _ in range(turns):
            await asyncio.sleep(0)
        if select.select([theirs], [], [], 0)[0]:
            threading.Thread(target=answer, args=(theirs,)).start()
            select.select([ours], [], [], 60)
        dialling.cancel()
        await asyncio.wait([dialling])
        await asyncio.sleep(0)

    for turns in range(1, 5):
        uvloop.run(give_up(turns))
    assert "SSL protocol" not in caplog.text
    logging.getLogger("asyncio").error("Fatal error on SSL protocol", exc_info=RuntimeError("another"))
    assert "another" in caplog.text
