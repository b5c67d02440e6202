"""What a supervisor must load before it can answer."""

import subprocess
import sys


def test_a_supervisor_loads_no_numerical_code() -> None:
    script = "import sys, lowmere.store.etcd.supervisor; print(*{'numpy', 'numba'} & sys.modules.keys())"
    assert subprocess.check_output([sys.executable, "-c", script], text=True).split() == []
