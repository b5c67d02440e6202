"""A script may import any module of the simulator first."""

import graphlib
import re
from pathlib import Path


def test_the_simulators_modules_import_each_other_in_no_circle():
    imports = {}
    for path in Path(__file__).parent.glob("*.py"):
        lines = re.findall(r"^from tests\.schedules\.whole(?:\.(\w+))? import (.*)", path.read_text(), re.M)
        imports[path.stem] = {name for module, names in lines for name in (module or names).split(", ")}
    order = list(graphlib.TopologicalSorter(imports).static_order())
    assert order.index("plant") < order.index("world")
