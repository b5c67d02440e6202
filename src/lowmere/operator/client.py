"""The client that programs and commands use to operate a co-op.

Types and libraries are imported when a call needs them, so that a command starts quickly.
"""

import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec

from lowmere.errors import Unavailable, UserError
from lowmere.operator import backup, proof
from lowmere.operator.caps import Caps
from lowmere.operator.commands import Commands
from lowmere.operator.connection import Connection, NoQuorum, feeder_path, segment
from lowmere.operator.farms import Farms
from lowmere.operator.feeders import Feeders
from lowmere.operator.holidays import Holidays
from lowmere.operator.logins import Logins, bound_tokens
from lowmere.operator.meters import Meters
from lowmere.operator.replicas import ReplicaSet, skip_rounds
from lowmere.operator.tariffs import Tariffs
from lowmere.replica.answers.logins import PAGE_CHANGES, ListedAuditEntry
from lowmere.replica.answers.rounds import RoundDetail, RoundSummary
from lowmere.store.restored import Restored

if TYPE_CHECKING:
    from lowmere.operator.rosters import Applied, Exported
    from lowmere.replica.monitoring.health import FeederDetail, Health


class Client(Commands):
    """One co-op, reached as an operator.toml says. Each method does what the command of its name does.

    A call goes to the first replica that can answer, and whose keys have not been revoked. A change returns
    once a majority has stored it. Calls raise UserError for bad input, Denied for a bad login, and
    Unavailable with no quorum or once part of the work is done. `tell` is given what a command would print
    on stderr.
    """

    def __init__(
        self, config: Path | str = "operator.toml", tell: Callable[[str], object] = Connection.tell
    ) -> None:
        self._api = api = Connection(Path(config), tell)
        self.caps, self.farms, self.feeders, self.meters = Caps(api), Farms(api), Feeders(api), Meters(api)
        self.operators, self.replicas, self.tariff = Logins(api), ReplicaSet(api), Tariffs(api)
        self.holidays = Holidays(api)

    def apply(
        self,
        folder: Path | str,
        *,
        dry_run: bool = False,
        consent: "bool | Callable[[Applied], bool]" = False,
        insist: bool = False,
        wait_s: float = 30.0,
        progress: Callable[[int, int], object] = lambda done, total: None,
    ) -> "Applied":
        """Makes the co-op's rosters and holidays those of a folder. If it fails, run it again.

        A difference that `needs_consent` is refused without `consent`, which may be a function of the dry
        run. Farms have `wait_s` to confirm lower shares; feeders that are then still `waiting` stay as they
        were. `progress` is given how many feeders are done, and of how many.
        """
        from lowmere.operator.rosters import apply

        return apply(
            self._api,
            Path(folder),
            dry_run=dry_run,
            consent=consent,
            insist=insist,
            wait_s=wait_s,
            progress=progress,
        )

    def export(self, folder: Path | str) -> "Exported":
        """Writes the co-op's feeders, branches, farms and holidays into a new folder, for `apply`."""
        from lowmere.operator.rosters import export

        return export(self._api, Path(folder))

    def status(self) -> "Health":
        """The cluster's health. With no quorum, it is what a replica that is cut off can see."""
        from lowmere.replica.monitoring.health import Health

        try:
            return self._api.get("status", Health, is_patient=False)
        except NoQuorum as error:
            return msgspec.convert(error.outage["health"], Health)
        except Unavailable as error:
            advice = "On a replica's machine, try `lowmere status replica.toml`."
            raise Unavailable(f"{error}\n{advice}") from None

    def feeder_status(self, feeder: str) -> "FeederDetail":
        """One feeder's health, with its late, silent and faulty farms by name."""
        from lowmere.replica.monitoring.health import FeederDetail

        return self._api.get(feeder_path(feeder), FeederDetail)

    def rounds(self, feeder: str, last: int = 24) -> list[RoundSummary]:
        """How a feeder's latest rounds ended, newest first."""
        return self._api.get(f"{feeder_path(feeder)}/rounds?limit={last}&waiting=true", list[RoundSummary])

    def why(self, feeder: str, round: int | None = None, branch: str = "") -> RoundDetail:
        """The terms of a round's check, for the feeder or one branch. By default it is the latest round."""
        if round is None:
            if not (latest := self.rounds(feeder, 1)):
                raise UserError(f"no round of {feeder} has been decided yet")
            round = latest[0].round
        query = f"waiting=true&branch_id={segment(branch)}"
        return self._api.get(f"{feeder_path(feeder)}/rounds/{round}?{query}", RoundDetail)

    def pause(self, feeder: str | None = None) -> str:
        """Publishes no more versions, on one feeder or all."""
        return self._api.change("POST", "pause", {"feeder_id": feeder})

    def to_share(self, feeder: str | None = None) -> str:
        """Holds every connected farm to its share of the cap, on one feeder or all."""
        return self._api.change("POST", "to-share", {"feeder_id": feeder})

    def resume(self, feeder: str | None = None) -> str:
        """Undoes `pause` and `to_share`."""
        return self._api.change("POST", "resume", {"feeder_id": feeder})

    def go_back(self, feeder: str, version: int, *, pause: bool = False) -> str:
        """Gives the next version an earlier one's parameters. With `pause`, nothing is published after it."""
        body = {"version": version, "pause": pause}
        return self._api.change("POST", f"{feeder_path(feeder)}/go-back", body)

    def changes(self, last: int = 50) -> list[ListedAuditEntry]:
        """Who changed what, newest first."""
        found, before = list[ListedAuditEntry](), ""
        while True:
            limit = min(last - len(found), PAGE_CHANGES)
            page = self._api.get(f"changes?limit={limit}&before={segment(before)}", list[ListedAuditEntry])
            found += page
            is_last = len(page) < limit or len(found) == last
            if page and not page[-1].id and (before or not is_last):
                raise UserError(f"to read over {PAGE_CHANGES:,} changes, upgrade every replica first")
            if is_last:
                return found
            before = page[-1].id

    def tokens(self, token: str | None = None) -> dict[str, str]:
        """A token's bound form for each replica, by name. By default it is this login's."""
        return bound_tokens(self._api, token)

    def proof(
        self, feeder: str, month: str, out: Path | str | None = None, timezone: str = ""
    ) -> "proof.WrittenProof":
        """Writes a month's draws and caps as CSV, with a majority's signatures beside it."""
        return proof.write_proof(self._api, feeder, month, Path(out) if out else None, timezone)

    def backup(self, file: Path | str) -> "backup.WrittenBackup":
        """Copies the store to a file. An earlier backup there is replaced."""
        return backup.write_backup(self._api, Path(file))

    def restore(
        self, file: Path | str, *, force: bool = False, consent: Callable[[], object] = lambda: None
    ) -> Restored:
        """Puts back a backup's tariffs and caps, and whatever the store has lost.

        `consent` is called once the file has been checked, and may raise to stop it.
        """
        return backup.restore(self._api, Path(file), force, consent)

    def confirm_clock(self) -> str:
        """Vouches for the replicas' clocks. They must agree with this machine's."""
        now = datetime.fromtimestamp(time.time(), UTC)
        return self._api.change("POST", "confirm-clock", {"now": now.isoformat()})

    def skip_rounds(self, consent: Callable[[str], object] = lambda question: None) -> str:
        """Goes on after wrong clocks have published a version in the future. It can't be undone.

        `consent` is given the question, and may raise to stop it.
        """
        return skip_rounds(self._api, consent)
