import json
import subprocess
import sys

PROGRAM = """
import logging
from lowmere.logs import log_to_stderr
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
