"""What a restore reports."""

from datetime import datetime

from msgspec import Struct


class Restored(Struct, frozen=True):
    """What a restore did, and when rounds go on."""

    taken: datetime
    whole: bool  # The store had lost changes, so rosters, logins and orders are the backup's too.
    keys_written: int
    first_round: int  # that can't have begun before the restore
    resumes: datetime  # when that round starts
    awaits_review: bool = False  # None does before `lowmere replicas confirm`.
    skips_rounds: bool = True  # None before it is run, since the store may have lost some.
    token: str = ""  # of a new operator, where `--replica` could bring back none of the backup's logins
