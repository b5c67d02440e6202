"""On a program's PYTHONPATH, this adds the seconds in the file $CLOCK_ERROR_FILE to its wall clock."""

import os
import time
from pathlib import Path

_file, _true_ns = Path(os.environ["CLOCK_ERROR_FILE"]), time.time_ns
time.time_ns = lambda: _true_ns() + int(_file.read_text()) * 10**9
time.time = lambda: time.time_ns() / 1e9
