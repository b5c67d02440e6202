"""What a feeder's owner and a relay say to each other about its secure sums.

    each check     HoldShares   ->  HeldShares      all of each farm's answer, but for its masked words
                   AddShares    ->  PartialSum      once with the challenge; again if any farm is left out
    each owner     Resume       ->  LastAsked
    each tick      Asking       ->  Reserved        or LastAsked, if another owner came first

The owner takes each share of a check from the first relay that tells of it, and asks only that relay about
it. So none counts twice. A relay never replaces a share, and none moves to another, so none changes after a
challenge.
"""

from typing import Annotated

from msgspec import Meta

from lowmere.core.protocol.codec import Message
from lowmere.core.protocol.messages import Check, MaskedShare, Reason
from lowmere.core.secagg.live.shares import Tick


class HoldShares(Message, frozen=True):
    """Hold the answers to this check, and drop those to any earlier one."""

    feeder_id: str
    check: Check


class HeldShares(Message, frozen=True):
    """Each farm, its answer less the masked words, and the reason if the relay does not hold those."""

    shares: list[tuple[str, MaskedShare, Reason | None]]


class AddShares(Message, frozen=True):
    """Asks for the total of these farms' shares; and with a challenge, for their sketches too."""

    round: int
    attempt: int
    site_ids: tuple[str, ...]
    sections: bytes  # each farm's
    challenge: int | None


class PartialSum(Message, frozen=True):
    """A relay's answer to `AddShares`. The keepers' masks still hide it."""

    round: int
    attempt: int
    farms: int  # A second question is about fewer farms than the first, so this tells the answers apart.
    total: bytes  # section x value
    sketches: bytes  # farm x OWN_WORDS


class Resume(Message, frozen=True):
    """A new owner's question: which tick of the live sum was last put to the keepers?"""

    fence: int = 0  # An owner of 0.7.0 sends none.


class LastAsked(Message, frozen=True):
    """A relay's answer to `Resume`. By then it passes on nothing from an earlier owner."""

    tick: Annotated[int, Meta(ge=0, lt=2**39)]  # so that later ticks still fit a `Tick`


class Asking(Message, frozen=True):
    """Goes to every relay before a tick's entry goes to the keepers."""

    tick: Tick
    fence: int = 0  # as in `Resume`


class Reserved(Message, frozen=True):
    """A relay's answer to the first `Asking` about a tick. It gives no other owner one."""

    tick: Tick
    has_later_owner: bool = False  # It has heard from one with a higher fence.


class HoldStocks(Message, frozen=True):
    """An owner of 0.7.0 sends this to each relay that a farm comes through. It needs no answer.

    A relay that could not read it would drop the link, and with it the farm's session.
    """


RoundToRelay = HoldShares | AddShares
TickToRelay = Resume | Asking
ToRelay = RoundToRelay | TickToRelay | HoldStocks
RoundFromRelay = HeldShares | PartialSum
TickFromRelay = LastAsked | Reserved
FromRelay = RoundFromRelay | TickFromRelay
