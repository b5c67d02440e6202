"""What a supervisor can be told to do in one turn."""

from collections.abc import Iterable
from enum import Enum, auto

from msgspec import Struct

from lowmere.store.etcd.membership import Member

RECOVER = "run the recovery (`lowmere recover`), which goes on from the most advanced log that is left"
NO_LEADER = "A majority is running but has no leader. If this lasts, check peer links."


class Action(Enum):
    """What a supervisor can do in one turn."""

    WAIT = auto()
    FOUND = auto()
    START = auto()  # with the disk as it is
    COMMIT = auto()  # the whole of the stopped member's log
    COPY_LOG = auto()  # what the stopped member lacks of another replica's
    RESTART_OTHERS = auto()  # so that no request to remove a member is still on its way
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
    name: str = ""  # the replica to add a placeholder for, or to copy from


def wait(sentence: str) -> NextStep:
    """The step that does nothing, and says why."""
    return NextStep(Action.WAIT, sentence)


def in_words(names: Iterable[str]) -> str:
    """Replicas' names, for a sentence."""
    return " and ".join(sorted(names))
