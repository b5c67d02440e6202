"""Logging, for every long-running process."""

import logging


def log_to_stderr(process: str, level: int = logging.INFO) -> None:
    logging.basicConfig(level=level, format=f"%(asctime)s %(levelname)s {process} %(message)s", force=True)
