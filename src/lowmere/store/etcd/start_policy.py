"""Whether and how this replica's etcd member may run. Observations in, one action and a sentence out.

etcd can't tell a stale disk from a normal restart, and a stale voter can undo a confirmed write. So
a disk is trusted only with the proof of `resume.py`. Any other stopped member has three ways in:

- The others have a quorum: leave, come back empty as a learner with a new id, catch up, be promoted.
- Nobody has: once every replica answers, exactly a majority runs, the most advanced log among them.
  They can elect nobody without that log's vote, so nobody who lacks a confirmed write. If a change of voters
  that the log leaves undecided is in the way, the log is committed first, as its election would have it.
  If its own member can't run or stand, stopped members first copy what they lack of it, and its snapshot
  if their own logs end before that.
- Every replica is marked as new and none has been in an election: found the cluster.

A disk that fails its checks reports no log, and so is treated as an empty one. A running member whose
database is found damaged stops. If the others need it for their quorum, it first goes on without clients
and without leading, so that only its log is used, until one more of them votes.

The voters are always all the replicas or all but one, so among 3 or 5 their quorum is a majority of
the replicas. A replica is added only while all the others vote, and then counts as that one. A removed
replica's member goes before any other may leave. Among four, two may be outside: the quorum is still two.
"""

from collections.abc import Mapping

from msgspec import Struct
from msgspec.structs import replace

from lowmere.store.etcd.membership import Member, Membership
from lowmere.store.etcd.restart_policy import is_ahead, restart
from lowmere.store.etcd.status import Status
from lowmere.store.etcd.steps import NO_LEADER, RECOVER, Action, NextStep, in_words, wait

# How long a replica outside the voters may hold up another's rejoin.
STUCK_PATIENCE_S = 2.0
COPYING_PATIENCE_S = 120.0

LEAVING = "Leaving the cluster, to catch up before voting again."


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
    void_mark: int = 0  # the revision of a leaving mark since which this replica has restarted the others


def decide(seen: Observation) -> NextStep:
    """The next step for this replica's member, by the rules at the top of this module."""
    step = _decide(seen)
    if seen.me.state == "waiting" and step.action is not Action.WAIT and not seen.is_informed:
        step = wait("Waiting for more replicas to answer, in case one's keys have been revoked.")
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
        return wait("Voting.")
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


def _rejoin(seen: Observation, membership: Membership) -> NextStep:
    for member in membership.members:
        if member.id == membership.leaving:
            if _would_end_the_store(seen.me, member, membership):
                return _leave_instead(seen, member, membership)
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
        if learner := next((each for each in membership.members if each.is_learner), None):
            return _make_room(seen, learner.name, membership)
        return NextStep(Action.JOIN, "Joining as a learner, with an empty disk.")
    if not mine.is_learner and (name := blocker(seen, membership)):
        return _make_room(seen, name, membership)
    return NextStep(Action.MARK_LEAVING, LEAVING, mine)


def _leave_instead(seen: Observation, leaving: Member, membership: Membership) -> NextStep:
    """Takes over the mark of a voter that the quorum needs. A late removal of it would leave one voter."""
    if seen.void_mark == membership.leaving_revision:
        return NextStep(Action.MARK_LEAVING, LEAVING, membership.named(seen.me.name))
    why = f"This replica's log was lost while {leaving.name} was leaving"
    return NextStep(Action.RESTART_OTHERS, f"{why}. Restarting the others, to call that off.")


def _would_end_the_store(me: Status, leaving: Member, membership: Membership) -> bool:
    """Whether two voters would be left, and one is ours, whose log is gone."""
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
        return wait(f"Waiting for {in_words(unaware)} to learn of this new replica.")
    return NextStep(Action.SETTLE_IN, "All the others know of this new replica.")


def _make_room(seen: Observation, name: str, membership: Membership) -> NextStep:
    """Another replica is outside the voters. If it is stuck, put it back among them as a voter that is down.

    That voter has a new id and has promised nothing, so it is safe, and it leaves the quorum's size as it is.
    Among four it would raise the quorum to three, with only two running, so this one leaves all the same.
    """
    may_be_copying = name in seen.others and not seen.others[name].is_failing
    # It doubles, or two whose copies both take longer would end each other's for ever.
    patience_s = COPYING_PATIENCE_S * 2**seen.turns_had if may_be_copying else STUCK_PATIENCE_S
    if seen.blocked_s >= patience_s and len(seen.names) > 2:
        if learner := membership.named(name):
            return NextStep(Action.MARK_LEAVING, f"Ending the stalled rejoin of {name}.", learner)
        if len(seen.names) % 2:
            return NextStep(Action.ADD_PLACEHOLDER, f"Adding a placeholder voter for {name}.", name=name)
        if sum(not each.is_learner for each in membership.members) == 3:
            return NextStep(Action.MARK_LEAVING, LEAVING, membership.named(seen.me.name))
    return wait(f"Waiting for {name} to finish rejoining, as only one may at a time.")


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
        return wait(NO_LEADER) if len(running) > len(seen.names) // 2 else _without_quorum(seen)
    if seen.me.is_leader and voting:
        return NextStep(Action.HAND_OVER, f"Passing the lead to {voting[0].name}.", voting[0])
    return wait(
        "It answers nobody, but the others need its log for their quorum until one more of them votes."
    )


def _catch_up(seen: Observation, membership: Membership) -> NextStep:
    mine = membership.named(seen.me.name)
    my_id = seen.me.log.member_id if seen.me.log else seen.learner_id
    if mine is None or my_id not in (0, mine.id):
        return NextStep(Action.STOP, "This member has been removed from the cluster; stopping it to rejoin.")
    if not mine.is_learner:
        return wait("The others have a quorum. If this lasts, check the peer links.")
    if seen.caught_up:
        return NextStep(Action.PROMOTE, "Caught up; becoming a voter.", mine)
    # etcd serves nobody until it has applied its own announcement. If the snapshot that it was sent
    # already holds that, it notices only after 6 s.
    if seen.is_mute and seen.me.log and mine.id in seen.me.log.learners:
        return NextStep(Action.RESTART, "The learner has its snapshot but does not answer; restarting it.")
    return wait("Catching up as a learner. If this lasts, check the peer links and the disk.")


def _without_quorum(seen: Observation) -> NextStep:
    everyone = [seen.me, *seen.others.values()]
    if voting := [status.name for status in everyone if status.state == "voting"]:
        return wait(f"Can't confirm the quorum of {in_words(voting)}. If this lasts, check links.")
    if silent := set(seen.names) - {status.name for status in everyone}:
        if all(status.is_new for status in everyone):
            return wait(
                f"New, and no answer from {in_words(silent)}. "
                "A cluster is founded once all its replicas run.",
            )
        return wait(
            f"No quorum, and no answer from {in_words(silent)}, where the latest writes may be. "
            f"Start or reconnect {in_words(silent)}. Only if that can never be done, {RECOVER}.",
        )
    if all(status.is_new for status in everyone):
        if seen.me.state == "waiting":
            return NextStep(Action.FOUND, "Founding the cluster.")
        return wait("Waiting for the new cluster's first election.")
    return restart(seen.me, everyone)
