"""Which members start when every replica answers and none has a quorum. `start_policy` has the rules."""

from collections.abc import Iterable

from msgspec.structs import replace

from lowmere.store.etcd.status import Status
from lowmere.store.etcd.steps import NO_LEADER, RECOVER, Action, NextStep, in_words, wait


def rank(status: Status) -> tuple[int, int, int, int, str]:
    """Higher for the more advanced log, as Raft compares them. The rest makes everyone break ties alike."""
    return (*_position(status), status.log.commit if status.log else 0, status.name)


def is_ahead(status: Status, other: Status) -> bool:
    """Whether the first log may hold entries that the other lacks."""
    return _position(status) > _position(other)


def _position(status: Status) -> tuple[int, int, int]:
    term, index = (status.log.last_term, status.log.last_index) if status.log else (0, 0)
    return status.recovery_epoch, term, index


def known_commit(me: Status, others: Iterable[Status]) -> int:
    """How much of our log is surely committed. The rest may have been overruled by silent replicas."""
    log = me.log
    assert log
    holders = _holders([me, *others], me.recovery_epoch, log.voters & log.committed_voters)
    ends = [each.log.last_index for each in holders if each.log and each.log.last_term == log.last_term]
    quorum = max(_quorums(me))
    return max(log.commit, ends[quorum - 1] if len(ends) >= quorum else 0)


def restart(me: Status, everyone: list[Status]) -> NextStep:
    """Every replica answers, and none has a quorum."""
    if not isinstance(found := _starters(everyone), NextStep):
        return _fill_majority(me, everyone, *found)
    best = max(everyone, key=rank)
    if not _starts_once_decided(everyone):
        return _level(me, best, everyone) or found
    if me != best:
        return wait(f"Waiting for {best.name} to decide the change of voters in its log.")
    action = Action.COMMIT if me.state == "waiting" else Action.STOP
    return NextStep(action, "Deciding the change of voters in this log, which is the most advanced.")


def _starts_once_decided(everyone: list[Status]) -> bool:
    best, *rest = sorted(everyone, key=rank, reverse=True)
    if not (log := best.log) or len(_holders(everyone, best.recovery_epoch, log.voters)) < len(log.voters):
        return False
    # Nobody can be elected without this log, so none of it can be overruled.
    decided = replace(best, log=replace(log, commit=log.last_index, committed_voters=log.voters))
    return not isinstance(_starters([decided, *rest]), NextStep)


def _level(me: Status, best: Status, everyone: list[Status]) -> NextStep | None:
    """Has the stopped voters copy the most advanced log, if the store could then restart."""
    if not (log := best.log):
        return None
    levelled = {
        each.name: replace(each, log=replace(log, member_id=each.log.member_id))
        for each in _holders(everyone, best.recovery_epoch, log.voters)
        if each.state == "waiting" and not each.is_failing and is_ahead(best, each)
        if each.log
    }
    after = [levelled.get(each.name, each) for each in everyone]
    if not levelled or (isinstance(_starters(after), NextStep) and not _starts_once_decided(after)):
        return None
    if me.name not in levelled:
        return wait(f"Waiting for {in_words(levelled)} to copy the end of the log of {best.name}.")
    return NextStep(Action.COPY_LOG, f"Copying the end of the log of {best.name}.", name=best.name)


def _starters(everyone: list[Status]) -> tuple[list[Status], int] | NextStep:
    """Those that may start, the most advanced first, and how many must; or else why to wait."""
    best = _best(everyone)
    if best.log is None:
        return wait(
            "No replica has a usable log. For a new cluster, create it on every replica; "
            "otherwise put the disks back, or restore a backup (`lowmere restore FILE --replica CONFIG`).",
        )
    # While a change of members is undecided, only those who vote either way can be counted on. But a second
    # or fourth voter is needed only once its promotion is committed, which the rest can do without it.
    quorum, committed_quorum = _quorums(best)
    either_way = best.log.voters & best.log.committed_voters
    sure = _holders(
        everyone, best.recovery_epoch, best.log.voters if quorum > committed_quorum else either_way
    )
    maybe = _holders(everyone, best.recovery_epoch, best.log.voters | best.log.committed_voters)
    majority = max((len(everyone) + 1) // 2, quorum, committed_quorum)
    sure = _harmless([status for status in sure if not status.is_failing], best, majority)
    if len(sure) < majority:
        lost = in_words(status.name for status in everyone if status not in sure)
        return wait(f"No quorum, and no working voter on {lost}. Repair that, or {RECOVER}.")
    if is_ahead(maybe[0], sure[0]):
        if maybe[0].is_failing:
            return wait(
                f"The latest log is on {maybe[0].name}, where etcd keeps failing. See its etcd.log. "
                "If its disk is beyond repair, move its data folder away.",
            )
        return wait(f"The latest log is on {maybe[0].name}, which may not vote: {RECOVER}.")
    return sure, majority


def _best(everyone: list[Status]) -> Status:
    """The log that a restart must not lose anything of.

    A fourth voter's may be alone in holding its promotion. Then any confirmed write is on two of the rest.
    """
    best, *rest = sorted(everyone, key=rank, reverse=True)
    is_unpromoted = best.log and best.log.member_id not in best.log.committed_voters
    if is_unpromoted and len(rest) == 3 and all(each.log and is_ahead(best, each) for each in rest):
        return rest[0]
    return best


def _fill_majority(me: Status, everyone: list[Status], voters: list[Status], majority: int) -> NextStep:
    running = [status for status in everyone if status.state != "waiting"]
    if len(started := [status for status in voters if status in running]) >= majority:
        # The only one that could win may have yet to hear of a change of voters, and so lack votes.
        known = me.log.committed_voters if me.log else frozenset()
        if (
            me == started[0] != voters[0]
            and len(_holders(running, me.recovery_epoch, known)) <= len(known) // 2
        ):
            return NextStep(Action.STOP, f"Stopping, so that {voters[0].name} can start with its later log.")
        return wait(NO_LEADER)
    # One more running member could make a quorum that leaves out the most advanced log.
    if extra := [status for status in running if status not in voters]:
        if me in extra and (me.log or me.damage):
            return NextStep(Action.STOP, "Stopping until the voters have a quorum again.")
        return wait(f"Waiting for {in_words(status.name for status in extra)} to stop.")
    chosen = [status for status in voters if status not in running][: majority - len(running)]
    if me in chosen:
        return NextStep(Action.START, "No quorum, and this log is among the most advanced: starting with it.")
    return wait(f"Waiting for {in_words(status.name for status in chosen)} to restore the quorum.")


def _harmless(candidates: list[Status], best: Status, majority: int) -> list[Status]:
    """The candidates, less any that would let lagging disks, which may remember fewer voters, elect alone."""
    kept: list[Status] = []
    for status in candidates:
        lagging = [each.log for each in (*kept, status) if each.log and _position(each) != _position(best)]
        ids = {log.member_id for log in lagging}
        remembered = [voters for log in lagging for voters in (log.voters, log.committed_voters)]
        if all(min(len(ids & voters), majority - 1) <= len(voters) // 2 for voters in remembered):
            kept.append(status)
    return kept


def _quorums(status: Status) -> list[int]:
    """How many votes this log needs, whichever way an undecided change of members goes."""
    assert status.log
    return [len(voters) // 2 + 1 for voters in (status.log.voters, status.log.committed_voters)]


def _holders(everyone: list[Status], recovery_epoch: int, ids: frozenset[int]) -> list[Status]:
    """The replicas whose disks belong to these members, the most advanced first."""
    holders = [
        status
        for status in everyone
        if status.recovery_epoch == recovery_epoch and status.log and status.log.member_id in ids
    ]
    return sorted(holders, key=rank, reverse=True)
