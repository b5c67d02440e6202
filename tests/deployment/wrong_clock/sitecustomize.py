"""On a program's PYTHONPATH, this moves its wall clock.

It adds the seconds in the file $CLOCK_ERROR_FILE, which may change, and those in $CLOCK_OFFSET_S.
"""

import os
import time

_offset_s, _true_ns = float(os.environ.get("CLOCK_OFFSET_S", 0)), time.time_ns
time.time = lambda: time.time_ns() / 1e9 + _offset_s

if "CLOCK_ERROR_FILE" in os.environ:
    from pathlib import Path

    _file = Path(os.environ["CLOCK_ERROR_FILE"])
    time.time_ns = lambda: _true_ns() + int(_file.read_text()) * 10**9
