"""Logging, for every long-running process: plain lines on a terminal, otherwise one JSON object a line."""

import json
import logging
import sys
from datetime import UTC, datetime

FIELDS = ("feeder", "round", "version", "farm")  # that a call may add with `extra`


def log_to_stderr(process: str, level: int = logging.INFO) -> None:
    """Sends this process's log to stderr, with `process` as its name in each line."""
    handler = logging.StreamHandler()
    plain = logging.Formatter(f"%(asctime)s %(levelname)s {process} %(message)s")
    handler.setFormatter(plain if sys.stderr.isatty() else _JsonLines(process))
    logging.basicConfig(level=level, handlers=[handler], force=True)
    logging.getLogger("asyncio").addFilter(_is_not_an_abandoned_handshake)


def _is_not_an_abandoned_handshake(record: logging.LogRecord) -> bool:
    """If a dial is given up just as its handshake ends, uvloop closes the socket and then writes to it."""
    error = record.exc_info[1] if record.exc_info else None
    is_closed = isinstance(error, RuntimeError) and str(error).endswith("the handler is closed")
    return not (is_closed and record.getMessage().startswith("Fatal error on SSL protocol"))


class _JsonLines(logging.Formatter):
    def __init__(self, process: str) -> None:
        super().__init__()
        self._process = process

    def format(self, record: logging.LogRecord) -> str:
        line = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname,
            "process": self._process,
            "message": record.getMessage(),
            **{field: getattr(record, field) for field in FIELDS if hasattr(record, field)},
        }
        if record.exc_info:
            line["traceback"] = self.formatException(record.exc_info)
        return json.dumps(line, default=str)
