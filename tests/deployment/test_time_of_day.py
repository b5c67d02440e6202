"""Tests of this folder, and the programs that they start, share a clock that starts at 10:01 UTC."""

import subprocess
import sys
import time

from tests.time_of_day import now


def test_a_test_and_its_program_start_at_the_fixed_time_of_day():
    before_s = time.time()
    program_s = float(subprocess.check_output([sys.executable, "-c", "import time; print(time.time())"]))
    assert before_s <= program_s <= time.time()
    assert "10:01" <= f"{now():%H:%M}" < "10:15"
