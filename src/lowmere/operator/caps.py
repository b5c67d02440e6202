"""The client's calls for temporary caps."""

from collections.abc import Mapping, Sequence
from datetime import datetime
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any

from lowmere.errors import UserError
from lowmere.operator.connection import Calls, Connection, TooLarge, feeder_path, in_parts, segment

if TYPE_CHECKING:
    from lowmere.replica.answers.caps import ListedCap

MOST_TOGETHER = 20_000  # caps of several feeders in one change, so that a replica checks them in seconds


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
        try:
            return _load(self._api, by_feeder, insist)
        except UserError as error:
            named = f", feeder {next(iter(by_feeder))}" if len(by_feeder) == 1 else ""
            error.args = (f"{file}{named}: {error}",)
            raise

    def list(self, feeder: str) -> "Sequence[ListedCap]":
        """The caps that are in force or to come."""
        from lowmere.replica.answers.caps import ListedCap

        return self._api.get(f"{feeder_path(feeder)}/caps", list[ListedCap])

    def cancel(self, feeder: str, id: str) -> str:
        """Cancels a cap or a schedule."""
        return self._api.change("DELETE", f"{feeder_path(feeder)}/caps/{segment(id)}")


def _load(api: Connection, by_feeder: Mapping[str, Sequence[Any]], insist: bool) -> str:
    """Loads the caps in one change. If they don't fit in one, all are checked before any part is stored."""
    said, stored = list[str](), list[str]()

    def post(feeder_ids: Sequence[str], is_dry_run: bool = False) -> None:
        query, (first, *others) = f"insist={insist}&dry_run={is_dry_run}".lower(), feeder_ids
        body = {feeder_id: by_feeder[feeder_id] for feeder_id in feeder_ids}
        if not others:
            message = api.change("POST", f"{feeder_path(first)}/caps/load?{query}", body[first])
        elif sum(map(len, body.values())) <= MOST_TOGETHER:
            message = api.change("POST", f"caps/load?{query}", body)
        else:
            raise TooLarge
        if not is_dry_run:
            said.append(message)
            stored.extend(feeder_ids)

    try:
        post(list(by_feeder))
    except TooLarge:
        in_parts(list(by_feeder), partial(post, is_dry_run=True))
        try:
            in_parts(list(by_feeder), post)
        except UserError as error:
            if stored:
                how_far = f"the caps of its first {len(stored):,} feeder(s), up to {stored[-1]}, are stored"
                error.args = (f"{how_far}; run this again. It stopped because: {error}",)
            raise
    return "\n".join(said)
