"""Making a co-op match a folder of rosters, and writing that folder."""

import time
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from dataclasses import dataclass, field
from datetime import date
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from lowmere.core.grid.holidays import digest_of
from lowmere.core.grid.roster_diff import Difference, differences, holiday_differences, homes_of, summary
from lowmere.core.grid.site import Feeder
from lowmere.errors import UserError
from lowmere.operator.connection import Connection, in_parts, segment
from lowmere.provision.exported_rows import note_rows, note_waits, others_waits, renew_note, undoing
from lowmere.provision.roster_folder import RosterFolder, write_folder
from lowmere.replica.answers.rosters import (
    MOST_FARMS,
    PAGE_FARMS,
    PAGE_FEEDERS,
    GroupResult,
    NewRoster,
    NewRosters,
    RosterPage,
    StoredRoster,
)

Progress = Callable[[int, int], object]  # is given how many feeders are done, and of how many
LOOK_S = 0.5


class Exported(Struct, frozen=True):
    """How much `export` wrote."""

    folder: str
    feeders: int
    branches: int
    farms: int


class Applied(Struct, frozen=True):
    """What `apply` did, or in a dry run what it would do."""

    differences: list[Difference]  # between the co-op as it was and the folder
    notes: list[str]
    # The feeders that stay as they are until farms have confirmed lower shares, and those farms.
    waiting: dict[str, list[str]]


class _Group(NamedTuple):
    """Feeders that change together, since they exchange farms."""

    rosters: list[NewRoster]
    farms: int  # before or after, whichever is more


def export(connection: Connection, folder: Path) -> Exported:
    """Writes feeders.csv, sites.csv, branches.csv and holidays.csv into a folder that has none of them."""
    feeders = [each.roster for each in read_stored(connection).values()]
    holidays = connection.ask("GET", "holidays", into=list[date])
    write_folder(folder, feeders, holidays)
    note_rows(folder, feeders, holidays)
    farms, branches = sum(len(each.sites) for each in feeders), sum(len(each.branches) for each in feeders)
    return Exported(str(folder), len(feeders), branches, farms)


def apply(
    connection: Connection,
    folder: Path,
    *,
    dry_run: bool = False,
    consent: bool | Callable[[Applied], bool] = False,
    insist: bool = False,
    wait_s: float = 0.0,
    progress: Progress = lambda done, total: None,
) -> Applied:
    """See `Client.apply`. Nothing is changed until the cluster has checked all of it."""
    stored = read_stored(connection)
    before = {feeder_id: each.roster for feeder_id, each in stored.items()}
    listed = RosterFolder.read(folder, before)
    after = listed.over(before, {site_id for each in stored.values() for site_id in each.joined})
    holidays_before: list[date] = connection.ask("GET", "holidays", into=list[date])
    holidays = holidays_before if listed.holidays is None else listed.holidays
    found = differences(before, after) + holiday_differences(holidays_before, holidays)
    review = listed.review(before, after.values())
    review.doubts += [
        f"{folder} is out of date, and would undo a later change: {each}. Export again, into a new folder."
        for each in undoing(folder, before, holidays_before, found)
    ]
    for warning in review.conclude(insist):
        connection.tell(f"Warning: {warning}")
    lowering = {name for name, each in stored.items() if each.is_lowering}
    kept_waits = sorted(name for name in others_waits(folder, lowering) if before[name] == after.get(name))
    groups = _groups(stored, after, lowering.difference(kept_waits))
    for name in kept_waits:
        connection.tell(f"Farms of feeder {name} keep to lower shares, which another folder waits for.")
    trial = _Sending(connection, f"rosters?insist={str(insist).lower()}&dry_run=true")
    trial.send(groups)
    plan = Applied(found, trial.notes, trial.waiting)
    if dry_run:
        return plan
    grave = [each for each in found if each.needs_consent]
    if grave and not (consent(plan) if callable(consent) else consent):
        raise UserError(
            f"this needs your consent, so nothing was changed: {summary(grave)}. First: {grave[0]}"
        )
    sending = _Sending(
        connection,
        f"rosters?insist={str(insist).lower()}",
        progress,
        sum(len(each.rosters) for each in groups),
    )
    note_waits(folder, trial.waiting)
    if has_new_holidays := holidays != holidays_before:  # They go first, so that a refusal changes nothing.
        connection.ask("POST", f"holidays?replaces={digest_of(holidays_before)}", holidays)
    try:
        left, until_s = sending.send(groups), time.monotonic() + wait_s
        while left and time.monotonic() < until_s:
            time.sleep(LOOK_S)
            left = sending.send(left)
    except UserError as error:
        how_far = f"{sending.done:,} of {sending.total:,} feeder(s) were changed, each of them whole"
        how_far += ", and so were the holidays" * has_new_holidays
        how_far += f", and {len(sending.waiting):,} more have farms on lower shares" * bool(sending.waiting)
        error.args = (f"{how_far}; run this again. It stopped because: {error}",)
        raise
    unchanged = [each for name, each in before.items() if name in sending.waiting]
    changed = [each for name, each in after.items() if name not in sending.waiting]
    renew_note(folder, unchanged + changed, listed.holidays or (), sending.waiting)
    return Applied(found, sending.notes, sending.waiting)


def read_stored(connection: Connection) -> dict[str, StoredRoster]:
    """Every feeder's roster, by feeder_id. Each farm is on one of them, whatever is moved meanwhile."""
    found, edition = dict[str, StoredRoster](), None
    while True:
        page: RosterPage = connection.ask(
            "GET", f"rosters?after={segment(max(found, default=''))}", into=RosterPage
        )
        if edition not in (None, page.edition):
            found, edition = {}, None
            continue
        found |= {each.roster.feeder_id: each for each in page.rosters}
        if page.is_last:
            return found
        edition = page.edition


def _groups(
    stored: Mapping[str, StoredRoster], after: Mapping[str, Feeder], lowering: Set[str]
) -> list[_Group]:
    """The feeders that must change, or end their `lowering`, with those that exchange farms together."""
    together = {
        name: [name]
        for name in sorted(stored.keys() | after.keys())
        if name not in stored or name in lowering or stored[name].roster != after.get(name)
    }
    homes = homes_of(stored[name].roster for name in together if name in stored)
    for name in together:
        for site in after[name].sites if name in after else ():
            if (home := homes.get(site.site_id)) and (other := together[home[0].feeder_id]) is not together[
                name
            ]:
                together[name] += other
                together.update(dict.fromkeys(other, together[name]))
    return [_group(sorted(names), stored, after) for first, names in together.items() if first == names[0]]


def _group(names: Sequence[str], stored: Mapping[str, StoredRoster], after: Mapping[str, Feeder]) -> _Group:
    farms = sum(len(after[name].sites) for name in names if name in after)
    if farms > MOST_FARMS:
        raise UserError(
            f"{len(names)} feeder(s) with {farms:,} farms, from {names[0]} on, would change in one write; "
            f"expected at most {MOST_FARMS:,}. Moves tie feeders together, so move fewer farms at a time"
        )
    rosters = [
        NewRoster(name, after.get(name), stored[name].digest if name in stored else "") for name in names
    ]
    return _Group(
        rosters, max(farms, sum(len(stored[name].roster.sites) for name in names if name in stored))
    )


def _batches(groups: Sequence[_Group]) -> Iterator[list[_Group]]:
    batch, farms, feeders = list[_Group](), 0, 0
    for group in groups:
        farms, feeders = farms + group.farms, feeders + len(group.rosters)
        if batch and (farms > PAGE_FARMS or feeders > PAGE_FEEDERS):
            yield batch
            batch, farms, feeders = [], group.farms, len(group.rosters)
        batch.append(group)
    if batch:
        yield batch


@dataclass
class _Sending:
    """Sends groups to the API, and keeps what it answers."""

    connection: Connection
    path: str
    progress: Progress = lambda done, total: None
    total: int = 0
    done: int = 0
    notes: list[str] = field(default_factory=list)
    waiting: dict[str, list[str]] = field(default_factory=dict)

    def send(self, groups: Sequence[_Group]) -> list[_Group]:
        """Returns those that wait for farms to confirm lower shares."""
        for batch in _batches(groups):
            in_parts(batch, self._send_together)
        return [each for each in groups if each.rosters[0].feeder_id in self.waiting]

    def _send_together(self, groups: Sequence[_Group]) -> None:
        results = self.connection.ask(
            "POST", self.path, NewRosters([each.rosters for each in groups]), into=list[GroupResult]
        )
        for group, result in zip(groups, results, strict=True):
            self.notes += result.notes
            for each in group.rosters:
                if result.is_made:
                    self.done += 1
                    self.waiting.pop(each.feeder_id, None)
                else:
                    self.waiting[each.feeder_id] = result.waits_for
        self.progress(self.done, self.total)
