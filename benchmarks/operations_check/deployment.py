"""The co-op of the check of operations: one feeder, with little room to spare."""

import contextlib
from pathlib import Path
from typing import Any

import aiohttp

from benchmarks.driver.coop import Coop, Patience
from lowmere.provision.operator import OperatorConfig, read_operator_config
from tests.operations_check.record import FEEDER

SHARE_KW, SPARE_KW = 50, 12  # So little is spare that racing changes of share often can't both fit.
BATTERY = {"battery_kwh": 100, "battery_kw": 50, "efficiency": 0.95, "wear_per_kwh": 0.03, "import_kw": 500}
PATIENCE = Patience(aiohttp.ClientTimeout(60), repeat_s=240, settle_s=120)


class Deployment(Coop):
    def __init__(self, folder: Path, farms: int, round_s: int, stack: contextlib.AsyncExitStack) -> None:
        super().__init__(folder, round_s, PATIENCE, stack)
        self.sites = [f"farm-{number}" for number in range(farms)]
        self.cap_kw = SHARE_KW * farms + SPARE_KW
        self.recovery_epoch = 0  # how often every disk has been lost
        self.write_table("feeders.csv", [{"feeder_id": FEEDER, "cap_kw": self.cap_kw}])
        listing = {"feeder_id": FEEDER, "share_kw": SHARE_KW, **BATTERY}
        self.write_table("sites.csv", [{"site_id": site, **listing} for site in self.sites])

    def operator(self) -> OperatorConfig:
        return read_operator_config(self.office / "operator.toml")

    def keep(self, op: str, status: int, answer: Any, body: Any = None) -> dict[str, Any]:
        """All that was sent and answered, but of a backup only its size."""
        answer, body = ({"bytes": len(part)} if isinstance(part, bytes) else part for part in (answer, body))
        return {"recovery_epoch": self.recovery_epoch, "answer": answer, "body": body}
