"""The client's calls for temporary caps."""

from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING

from lowmere.errors import UserError
from lowmere.operator.connection import Calls, feeder_path, segment

if TYPE_CHECKING:
    from lowmere.replica.answers.caps import ListedCap


class Caps(Calls):
    """Temporary caps on feeders, branches and sites."""

    def add(
        self,
        feeder: str,
        kw: float,
        *,
        start: datetime | None = None,
        end: datetime | None = None,
        branch: str = "",
        site: str = "",
        export: bool = False,
        insist: bool = False,
    ) -> str:
        """Lowers a cap, by default from now until it is cancelled. Times need a time zone."""
        cap = {"cap_kw": kw, "start": start, "end": end, "branch_id": branch, "site_id": site}
        cap["direction"] = "export" if export else "import"
        return self._api.change("POST", f"{feeder_path(feeder)}/caps", cap, insist)

    def load(
        self, file: Path | str, *, feeder: str = "", timezone: str | None = None, insist: bool = False
    ) -> str:
        """Loads a CSV file of caps that repeat or have dates. `feeder` is for rows that name none."""
        from lowmere.provision.caps_file import COLUMNS, KNOWN_COLUMNS, REMARKS, read_caps
        from lowmere.provision.review import InputReview
        from lowmere.runtime.tables.times import zone_named

        by_feeder = read_caps(file := Path(file), feeder, zone_named(timezone))
        (review := InputReview()).columns(file, COLUMNS, (*KNOWN_COLUMNS, *REMARKS), is_strict=True)
        self._api.warn(review.conclude(insist))
        for cap in (each for own in by_feeder.values() for each in own if timezone and "schedule" in each):
            cap["schedule"]["timezone"] = timezone

        def post(feeder_id: str, is_dry_run: bool) -> str:
            path = f"{feeder_path(feeder_id)}/caps/load?" + f"insist={insist}&dry_run={is_dry_run}".lower()
            try:
                return self._api.change("POST", path, by_feeder[feeder_id])
            except UserError as error:
                error.args = (f"{file}, feeder {feeder_id}: {error}",)
                raise

        for feeder_id in list(by_feeder)[1:]:  # so that a mistake for any feeder changes none
            post(feeder_id, is_dry_run=True)
        return "\n".join(post(feeder_id, is_dry_run=False) for feeder_id in by_feeder)

    def list(self, feeder: str) -> "Sequence[ListedCap]":
        """The caps that are in force or to come."""
        from lowmere.replica.answers.caps import ListedCap

        return self._api.get(f"{feeder_path(feeder)}/caps", list[ListedCap])

    def cancel(self, feeder: str, id: str) -> str:
        """Cancels a cap or a schedule."""
        return self._api.change("DELETE", f"{feeder_path(feeder)}/caps/{segment(id)}")
