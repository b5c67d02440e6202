"""What `lowmere why` shows of a slot with no fallback allowance."""

import re

import msgspec
import pytest

from lowmere.cli.terms_text import terms_lines
from lowmere.core.protocol.breakdown import breakdowns, checked_caps_kw
from lowmere.core.protocol.records import Evidence
from tests.limits.coop import CAP_KW, FARMS, Coop, steady_kw


def shown(load_kw: float) -> str:
    coop = Coop(demand_kw=steady_kw(load_kw)).run()
    evidence = Evidence(
        "f", 1, 0, 0, 1, coop.published, "", coop.limit, coop.result, (), b"", (), 1, {}, 0, 0
    )
    firm, bold = msgspec.to_builtins(breakdowns(evidence))
    return "\n".join(terms_lines({"firm": firm, "bold": bold, "caps_kw": checked_caps_kw(evidence)}, 0))


def test_the_table_has_the_shortfall_that_the_sentence_under_it_names():
    text = shown(0.85 * CAP_KW / FARMS)
    spare_kw = float(re.search(r"with guard and cut +(\S+)", text)[1])
    over_kw = float(re.search(r"(\S+)\sover\sthe\scap", text)[1].replace(",", ""))
    assert over_kw > 0 and spare_kw == pytest.approx(-over_kw, abs=0.6)
    assert "with guard and cut" not in shown(0.1 * CAP_KW / FARMS)
