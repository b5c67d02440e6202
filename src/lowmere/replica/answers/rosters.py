"""The API's bodies for reading and replacing whole rosters."""

from typing import Annotated

from msgspec import Meta, Struct

from lowmere.core.grid.site import Feeder

PATH = "/api/v1/rosters"
PAGE_FARMS, PAGE_FEEDERS = 10_000, 100  # in one answer, or one request, unless moves tie more together
MOST_FARMS = 20_000  # on the feeders of one request, whose rosters and registers are stored in one write


class StoredRoster(Struct, frozen=True):
    """A feeder's roster, as the cluster has it."""

    roster: Feeder
    digest: str
    is_lowering: bool  # Some of its farms keep to lower shares, for a change that has yet to be made.
    joined: list[str]  # the farms that have controllers, and so stay installed


class RosterPage(Struct, frozen=True):
    """Some feeders' rosters, in the order of their ids."""

    rosters: list[StoredRoster]
    is_last: bool
    edition: int  # changes whenever a feeder or a farm comes, goes or moves. Pages must agree on it.


class NewRoster(Struct, frozen=True, forbid_unknown_fields=True):
    """What one feeder's roster is to be."""

    feeder_id: str
    roster: Feeder | None  # None removes the feeder. The fields that no file states are not read.
    replaces: str = ""  # the digest of its present roster; empty for a new feeder


class NewRosters(Struct, frozen=True, forbid_unknown_fields=True):
    """Groups of rosters. Each group is stored whole or not at all, and a farm can move only within one."""

    groups: Annotated[list[Annotated[list[NewRoster], Meta(min_length=1)]], Meta(min_length=1)]


class GroupResult(Struct, frozen=True):
    """What became of one group."""

    is_made: bool  # If not, none of its rosters has changed, and it can be sent again.
    waits_for: list[str]  # the farms that have yet to confirm lower shares
    notes: list[str]
