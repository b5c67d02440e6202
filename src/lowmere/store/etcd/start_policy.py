"""Whether and how this replica's etcd member may run. Observations in, one action and a sentence out.

etcd can't tell a stale disk from a normal restart, and a stale voter can undo a confirmed write. So
a disk is trusted only with the proof of `resume.py`. Any other stopped member has three ways in:

- The others have a quorum: leave, come back empty as a learner with a new id, catch up, be promoted.
- Nobody has: once every replica answers, exactly a majority runs, the most advanced log among them.
  They can elect nobody without that log's vote, so nobody who lacks a confirmed write. If a change of voters
  that the log leaves undecided is in the way, the log is committed first, as its election would have it.
- Every replica is marked as new and none has been in an election: found the cluster.

A disk that fails its checks reports no log, and so is treated as an empty one. A running member whose
database is found damaged stops. If the others need it for their quorum, it first goes on without clients
and without leading, so that only its log is used, until one more of them votes.

The voters are always all the replicas or all but one, so among 3 or 5 their quorum is a majority of
the replicas. A replica is added only while all the others vote, and then counts as that one. A removed
replica's member goes before any other may leave.
"""

from collections.abc import Iterable, Mapping
from enum import Enum, auto

from msgspec import Struct
from msgspec.structs import replace

from lowmere.store.etcd.membership import Member, Membership
from lowmere.store.etcd.status import Status

# How long a replica outside the voters may hold up another's rejoin.
STUCK_PATIENCE_S = 2.0
COPYING_PATIENCE_S = 120.0

RECOVER = "run the recovery (`lowmere recover`), which goes on from the most advanced log that is left"
NO_LEADER = "A majority is running but has no leader. If this lasts, check peer links."


class Action(Enum):
    """What a supervisor can do in one turn."""

    WAIT = auto()
    FOUND = auto()
    START = auto()  # with the disk as it is
    COMMIT = auto()  # the whole of the stopped member's log
    STOP = auto()
    RESTART = auto()  # only a learner, and on the disk that it was just using
    SHUT_OUT_CLIENTS = auto()  # restart a damaged member with its client port closed
    HAND_OVER = auto()  # pass the lead to another member
    MARK_LEAVING = auto()
    REMOVE = auto()
    JOIN = auto()  # be added as a learner, set the disk aside and start empty
    PROMOTE = auto()
    SETTLE_IN = auto()  # record that all the others know of this new replica
    ADD_PLACEHOLDER = auto()  # add a voter that never starts, in an absent replica's name


class NextStep(Struct, frozen=True):
    """The action for one turn, and the sentence that tells the operator why."""

    action: Action
    sentence: str
    member: Member | None = None
    name: str = ""  # the replica to add a placeholder for


class Observation(Struct, frozen=True):
    """All that a supervisor has seen in one turn: its own state, the others' and the membership."""

    names: tuple[str, ...]  # of all the replicas
    me: Status
    others: Mapping[str, Status]  # those that answered just now
    membership: Membership | None = None  # as a quorum confirmed it just now
    blocked_s: float = 0.0  # how long the same other replica has been outside the voters
    turns_had: int = (
        0  # how often, since it last voted, this one has begun a rejoin after waiting for another
    )
    learner_id: int = 0  # the id that our running member joined with
    caught_up: bool = False  # it has applied all that was committed when it joined
    is_mute: bool = False  # it has never answered a client, and has not been restarted for that yet
    is_in_member_list: bool = True  # under this name and at this address, and with these keys
    is_informed: bool = True  # Since it started, enough others have answered to tell it of any revocation.
    is_unsound: bool = False  # Its database was found damaged while it ran.
    has_clients: bool = True


def decide(seen: Observation) -> NextStep:
    """The next step for this replica's member, by the rules at the top of this module."""
    step = _decide(seen)
    if seen.me.state == "waiting" and step.action is not Action.WAIT and not seen.is_informed:
        step = _wait("Waiting for more replicas to answer, in case one's keys have been revoked.")
    if seen.me.damage:
        damage = f"This replica's data is damaged ({seen.me.damage}), so it counts as an empty disk."
        return replace(step, sentence=f"{damage} {step.sentence}")
    return step


def _decide(seen: Observation) -> NextStep:
    if not seen.is_in_member_list:
        return NextStep(
            Action.WAIT if seen.me.state == "waiting" else Action.STOP,
            "Not known to be one of the cluster's replicas. A new one waits for `lowmere replicas add`, "
            "or to reach the others; one that has been replaced or removed can be switched off.",
        )
    if seen.me.state == "voting":
        return _wait("Voting.")
    if seen.is_unsound and seen.me.state != "waiting":
        return _withdraw(seen)
    if seen.membership is None:
        return _without_quorum(seen)
    if seen.me.state == "waiting":
        return _rejoin(seen, seen.membership)
    return _catch_up(seen, seen.membership)


def blocker(seen: Observation, membership: Membership) -> str | None:
    """Another replica that is outside the voters."""
    voters = {member.name for member in membership.members if not member.is_learner}
    return next((name for name in seen.names if name != seen.me.name and name not in voters), None)


def awaited_by_best_log(seen: Observation) -> set[str]:
    """The silent replicas, if nobody has a quorum and ours is the most advanced log of those that answer."""
    everyone = [seen.me, *seen.others.values()]
    if seen.membership or any(each.state == "voting" for each in everyone) or seen.me.state != "waiting":
        return set()
    is_best = seen.me.log and not any(is_ahead(each, seen.me) for each in everyone)
    return set(seen.names) - {each.name for each in everyone} if is_best else set()


def known_commit(seen: Observation) -> int:
    """How much of our log is surely committed. The rest may have been overruled by silent replicas."""
    log = seen.me.log
    assert log
    holders = _holders(
        [seen.me, *seen.others.values()], seen.me.recovery_epoch, log.voters & log.committed_voters
    )
    ends = [each.log.last_index for each in holders if each.log and each.log.last_term == log.last_term]
    quorum = max(_quorums(seen.me))
    return max(log.commit, ends[quorum - 1] if len(ends) >= quorum else 0)


def rank(status: Status) -> tuple[int, int, int, int, str]:
    """Higher for the more advanced log, as Raft compares them. The rest makes everyone break ties alike."""
    return (*_position(status), status.log.commit if status.log else 0, status.name)


def is_ahead(status: Status, other: Status) -> bool:
    """Whether the first log may hold entries that the other lacks."""
    return _position(status) > _position(other)


def _position(status: Status) -> tuple[int, int, int]:
    term, index = (status.log.last_term, status.log.last_index) if status.log else (0, 0)
    return status.recovery_epoch, term, index


def _rejoin(seen: Observation, membership: Membership) -> NextStep:
    for member in membership.members:
        if member.id == membership.leaving:
            if _would_end_the_store(seen.me, member, membership):
                return _wait(
                    f"This replica's log was lost while {member.name} was rejoining, and the store now needs "
                    f"{member.name}. To bring this one back, stop {member.name}, and {RECOVER}."
                )
            return NextStep(Action.REMOVE, f"Removing the old member of {member.name}.", member)
    if left_over := membership.left_over():
        return NextStep(
            Action.MARK_LEAVING, f"Ending the membership of the removed {left_over.name}.", left_over
        )
    for member in membership.members:
        if member.is_former and member.is_learner:  # etcd has room for only one learner.
            return NextStep(Action.MARK_LEAVING, f"Ending the rejoin of the replaced {member.name}.", member)
    if membership.newcomer == seen.me.name:
        return _settle_in(seen)
    mine = membership.named(seen.me.name)
    if mine is None:
        return NextStep(Action.JOIN, "Joining as a learner, with an empty disk.")
    if name := blocker(seen, membership):
        return _make_room(seen, name, membership.named(name))
    return NextStep(Action.MARK_LEAVING, "Leaving the cluster, to catch up before voting again.", mine)


def _would_end_the_store(me: Status, leaving: Member, membership: Membership) -> bool:
    """Whether two voters would be left, and one is ours, whose log is gone. The mark can't be taken back."""
    voters, mine = [each for each in membership.members if not each.is_learner], membership.named(me.name)
    if not mine or len(voters) != 3 or mine == leaving or mine.is_learner or leaving.is_learner:
        return False
    return not me.log or me.log.member_id != mine.id


def _settle_in(seen: Observation) -> NextStep:
    """A replica that had not heard of us could restart the store without asking for our log."""
    aware = {
        name
        for name, each in seen.others.items()
        if each.member_list and each.member_list.named(seen.me.name)
    }
    if unaware := set(seen.names) - aware - {seen.me.name}:
        return _wait(f"Waiting for {_list(unaware)} to learn of this new replica.")
    return NextStep(Action.SETTLE_IN, "All the others know of this new replica.")


def _make_room(seen: Observation, name: str, learner: Member | None) -> NextStep:
    """Another replica is outside the voters. If it is stuck, put it back among them as a voter that is down.

    That voter has a new id and has promised nothing, so it is safe, and it leaves the quorum's size as it is.
    Among four it would raise the quorum to three, with only two running.
    """
    may_be_copying = name in seen.others and not seen.others[name].is_failing
    # It doubles, or two whose copies both take longer would end each other's for ever.
    patience_s = COPYING_PATIENCE_S * 2**seen.turns_had if may_be_copying else STUCK_PATIENCE_S
    if seen.blocked_s < patience_s or len(seen.names) % 2 == 0:
        return _wait(f"Waiting for {name} to finish rejoining, as only one may at a time.")
    if learner:
        return NextStep(Action.MARK_LEAVING, f"Ending the stalled rejoin of {name}.", learner)
    return NextStep(Action.ADD_PLACEHOLDER, f"Adding a placeholder voter for {name}.", name=name)


def _withdraw(seen: Observation) -> NextStep:
    """Stopping at once could end the quorum in another's rejoin, and only `recover` mends that."""
    voters = [each for each in seen.membership.members if not each.is_learner] if seen.membership else []
    voting = [
        each for each in voters if each.name in seen.others and seen.others[each.name].state == "voting"
    ]
    is_voter = any(each.name == seen.me.name for each in voters) if voters else seen.me.state != "catching_up"
    if not is_voter or len(voting) > len(voters) // 2:
        return NextStep(Action.STOP, "Stopping, to copy the store afresh.")
    if seen.has_clients:
        return NextStep(Action.SHUT_OUT_CLIENTS, "Closing its port to clients.")
    if not voters:
        # They may have elected since we looked, and let a stopped voter leave, which then can't stand in.
        running = [each for each in (seen.me, *seen.others.values()) if each.state == "no_quorum"]
        return _wait(NO_LEADER) if len(running) > len(seen.names) // 2 else _without_quorum(seen)
    if seen.me.is_leader and voting:
        return NextStep(Action.HAND_OVER, f"Passing the lead to {voting[0].name}.", voting[0])
    return _wait(
        "It answers nobody, but the others need its log for their quorum until one more of them votes."
    )


def _catch_up(seen: Observation, membership: Membership) -> NextStep:
    mine = membership.named(seen.me.name)
    my_id = seen.me.log.member_id if seen.me.log else seen.learner_id
    if mine is None or my_id not in (0, mine.id):
        return NextStep(Action.STOP, "This member has been removed from the cluster; stopping it to rejoin.")
    if not mine.is_learner:
        return _wait("The others have a quorum. If this lasts, check the peer links.")
    if seen.caught_up:
        return NextStep(Action.PROMOTE, "Caught up; becoming a voter.", mine)
    # etcd serves nobody until it has applied its own announcement. If the snapshot that it was sent
    # already holds that, it notices only after 6 s.
    if seen.is_mute and seen.me.log and mine.id in seen.me.log.learners:
        return NextStep(Action.RESTART, "The learner has its snapshot but does not answer; restarting it.")
    return _wait("Catching up as a learner. If this lasts, check the peer links and the disk.")


def _without_quorum(seen: Observation) -> NextStep:
    everyone = [seen.me, *seen.others.values()]
    if voting := [status.name for status in everyone if status.state == "voting"]:
        return _wait(f"Can't confirm the quorum of {_list(voting)}. If this lasts, check links.")
    if silent := set(seen.names) - {status.name for status in everyone}:
        if all(status.is_new for status in everyone):
            return _wait(
                f"New, and no answer from {_list(silent)}. A cluster is founded once all its replicas run.",
            )
        return _wait(
            f"No quorum, and no answer from {_list(silent)}, where the latest writes may be. "
            f"Start or reconnect {_list(silent)}. Only if that can never be done, {RECOVER}.",
        )
    if all(status.is_new for status in everyone):
        if seen.me.state == "waiting":
            return NextStep(Action.FOUND, "Founding the cluster.")
        return _wait("Waiting for the new cluster's first election.")
    return _restart(seen.me, everyone)


def _restart(me: Status, everyone: list[Status]) -> NextStep:
    """Every replica answers, and none has a quorum."""
    if not isinstance(found := _starters(everyone), NextStep):
        return _fill_majority(me, everyone, *found)
    best, *rest = sorted(everyone, key=rank, reverse=True)
    if not (log := best.log) or len(_holders(everyone, best.recovery_epoch, log.voters)) < len(log.voters):
        return found
    # Nobody can be elected without this log, so none of it can be overruled.
    decided = replace(best, log=replace(log, commit=log.last_index, committed_voters=log.voters))
    if isinstance(_starters([decided, *rest]), NextStep):
        return found
    if me != best:
        return _wait(f"Waiting for {best.name} to decide the change of voters in its log.")
    action = Action.COMMIT if me.state == "waiting" else Action.STOP
    return NextStep(action, "Deciding the change of voters in this log, which is the most advanced.")


def _starters(everyone: list[Status]) -> tuple[list[Status], int] | NextStep:
    """Those that may start, the most advanced first, and how many must; or else why to wait."""
    best = _best(everyone)
    if best.log is None:
        return _wait(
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
        lost = _list(status.name for status in everyone if status not in sure)
        return _wait(f"No quorum, and no working voter on {lost}. Repair that, or {RECOVER}.")
    if is_ahead(maybe[0], sure[0]):
        if maybe[0].is_failing:
            return _wait(
                f"The latest log is on {maybe[0].name}, where etcd keeps failing. See its etcd.log. "
                "If its disk is beyond repair, move its data folder away.",
            )
        return _wait(f"The latest log is on {maybe[0].name}, which may not vote: {RECOVER}.")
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
        return _wait(NO_LEADER)
    # One more running member could make a quorum that leaves out the most advanced log.
    if extra := [status for status in running if status not in voters]:
        if me in extra and (me.log or me.damage):
            return NextStep(Action.STOP, "Stopping until the voters have a quorum again.")
        return _wait(f"Waiting for {_list(status.name for status in extra)} to stop.")
    chosen = [status for status in voters if status not in running][: majority - len(running)]
    if me in chosen:
        return NextStep(Action.START, "No quorum, and this log is among the most advanced: starting with it.")
    return _wait(f"Waiting for {_list(status.name for status in chosen)} to restore the quorum.")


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


def _wait(sentence: str) -> NextStep:
    return NextStep(Action.WAIT, sentence)


def _list(names: Iterable[str]) -> str:
    return " and ".join(sorted(names))
