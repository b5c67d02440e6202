"""What passes between the live loop, the hourly round and the farms. None of them holds another.

round -> loop   `CapsInForce` when a round opens or the operator changes something; `RoundChecked` after it
loop -> round   `Measured`, for the evidence of a round
loop -> farms   a `Decision`, every few seconds
"""

from typing import NamedTuple

from lowmere.alarms import Alarm
from lowmere.core.grid.site import Feeder
from lowmere.core.grid.tariff import RoundInputs

NO_LEASE = -1.0  # as an `export_cut`: the signal says nothing of export


class CapsInForce(NamedTuple):
    """The feeder, prices and caps that hold from now on."""

    feeder: Feeder
    outlook: RoundInputs
    opened: RoundInputs | None = None  # that the last round opened with; some farms may have heard no more
    alarms: tuple[Alarm, ...] = ()  # of caps on export that farms may not hold


class RoundChecked(NamedTuple):
    """The check's state after the last decided round. It has the farms' bounds, and the room sold."""

    merge_state: bytes


class SentToShares(NamedTuple):
    """An order has just sent every farm to its share, which ends their awards at once."""


RoundNews = CapsInForce | RoundChecked | SentToShares


class Measured(NamedTuple):
    """What the live loop saw in the four intervals before a round. It is recorded, and decides nothing."""

    draw_kw: bytes = b""  # packed means; NaN where unknown
    cap_kw: bytes = b""  # in force in each
    alarms: tuple[Alarm, ...] = ()


class Decision(NamedTuple):
    """What one signal tells every farm. `control/grant.py` has what a farm makes of it."""

    cut: float  # the part of its measured charging that a battery must give up, from 0 to 1
    increment: float  # the part of its kW that it may add, from 0 to 1
    discharge: float  # the part of its kW that it must discharge besides; or under 0, that it may give up
    reading_age_s: float  # of the oldest figure that the decision rests on
    response_s: float  # after which the owner takes an increment to show in readings
    pause_s: float  # for which a farm that loses the signal must not climb to its fallback allowance
    releases_awards: bool  # If not, grants can only keep farms under their fallback allowances.
    export_cut: float = NO_LEASE  # the part of its measured export that a farm must give up
    export_increment: float = 0.0  # the part of its export connection that it may add
    export_shed: float = 0.0  # the part that it must give up even under its share; or under 0, may take back
