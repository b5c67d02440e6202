"""The one way in which feeders, branches and farms are added, changed, moved and removed.

A route says what a feeder's roster is to be. `change_to` checks that, and gives the writes that make it so.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from lowmere.core.grid.section_moves import with_kept_sections
from lowmere.core.grid.site import Feeder, Site
from lowmere.core.limits.layout import unsummed_warning
from lowmere.core.protocol.caps import TemporaryCap, target_problem
from lowmere.core.protocol.codec import encode
from lowmere.replica.api.caps import caps_in, caps_in_words, fall_back_until_checked
from lowmere.replica.api.feeders import put_roster
from lowmere.replica.api.meters import POSTED_READINGS, usable_meters
from lowmere.replica.api.routes import Conflict, RequestContext
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store import layout
from lowmere.store.client import Delete, Operation, Put
from lowmere.store.credentials import (
    Enrolment,
    MeterEnrolment,
    Meters,
    Register,
    meters_in,
    put_enrolments,
)
from lowmere.store.roster_rule import misfit, with_roster


class Misfit(Conflict):
    """The shares or the branches of a roster don't fit, or not while old shares are still taken."""


@dataclass(frozen=True)
class Stored:
    """What a change to a feeder's roster rests on. A new feeder has an empty roster."""

    register: Register
    caps: tuple[TemporaryCap, ...] = ()
    meters: Meters | None = None

    @classmethod
    async def read(cls, call: RequestContext, register: Register) -> "Stored":
        """That of a feeder whose register has been read."""
        keys = layout.FeederKeys(feeder_id := register.feeder.feeder_id)
        caps, meters = await call.read(keys.caps, keys.meters)
        return cls(register, tuple(caps_in(caps, 0)), meters_in(feeder_id, meters))

    @classmethod
    def empty(cls, feeder: Feeder) -> "Stored":
        """That of a feeder that has yet to be added."""
        return cls(Register(replace(feeder, sites=(), branches=()), {}, (0, 0)))

    def caps_end_s(self) -> float:
        """When the last of its temporary caps on summed import ends; 0 if it has none."""
        return max((cap.end for cap in self.caps if cap.is_checked_by_rounds), default=0) * INTERVAL_S


@dataclass(frozen=True)
class Arrivals:
    """What farms bring from other feeders."""

    enrolments: Mapping[str, Enrolment] = field(default_factory=dict)
    caps: Sequence[TemporaryCap] = ()  # on single sites


@dataclass(frozen=True)
class RosterChange:
    """A checked change to one feeder. Each text is empty, or begins with a space or a comma."""

    after: Register
    writes: list[Operation]
    lost_caps: list[TemporaryCap]  # in force or to come, on what the roster no longer has
    fallback: str  # a sentence, if farms go to their shares until a round has been checked
    warning: str

    @property
    def cancelled(self) -> str:
        """A clause about the lost caps."""
        return f", and cancelled {caps_in_words(self.lost_caps)}" if self.lost_caps else ""


def checked(
    stored: Stored,
    feeder: Feeder,
    now_s: float,
    *,
    asked_kw: Mapping[str, float] | None = None,
    arrivals: Arrivals | None = None,
    rounding: float = 0.0,
) -> Register:
    """The register with this roster. Raises Misfit, or another Conflict.

    By default, a farm that is asked to keep to a lower share goes on doing so unless its share changes.
    """
    before, was = stored.register, stored.register.feeder
    for site in feeder.sites:
        must_stay_installed(before, site)
    _check_meters(stored.meters.enrolments if stored.meters else {}, was, feeder)
    if asked_kw is None:
        same = {s.site_id for s in feeder.sites if s.share_kw == before.sites.get(s.site_id, s).share_kw}
        asked_kw = {site_id: kw for site_id, kw in before.asked_kw.items() if site_id in same}
    after = with_roster(
        before, feeder, now_s, stored.caps_end_s(), asked_kw, (arrivals or Arrivals()).enrolments
    )
    if problem := misfit(before, after, now_s, rounding):
        raise Misfit(problem)
    feeder = with_kept_sections(was, after.feeder, set(filter(before.has_a_controller, before.sites)))
    return Register(feeder, after.enrolments, after.revisions)


def must_stay_installed(register: Register, site: Site) -> None:
    """Raises Conflict if a farm of this register that has a controller would be listed with none."""
    was = None if site.installed else register.sites.get(site.site_id)
    if was and was.installed and register.has_a_controller(site.site_id):
        raise Conflict(f"{site.site_id} has a controller that may charge. If that is gone, revoke it first")


async def change_to(call: RequestContext, register: Register, feeder: Feeder) -> RosterChange:
    """The change that gives a feeder this roster. Raises Conflict."""
    stored = await Stored.read(call, register)
    return await writes_for(call, stored, checked(stored, feeder, call.clock.now_s()))


async def writes_for(
    call: RequestContext, stored: Stored, after: Register, brought: Sequence[TemporaryCap] = ()
) -> RosterChange:
    """The change that stores a register which was `checked`, and the caps that farms have `brought`."""
    before, feeder, now_s = stored.register, after.feeder, call.clock.now_s()
    keys, fallback = layout.FeederKeys(feeder.feeder_id), ""
    writes: list[Operation] = [put_roster(feeder)]
    if after.enrolments != before.enrolments or not before.revisions[0]:
        writes.append(put_enrolments(feeder.feeder_id, after.enrolments))
    writes += [Delete(keys.claim(each)) for each in before.sites.keys() - after.sites.keys()]
    if before.revisions[0] and _is_tighter(before, feeder):
        orders, fallback = await fall_back_until_checked(call, feeder.feeder_id)
        writes += orders
    kept = [cap for cap in stored.caps if not target_problem(feeder, *cap.target)]
    if (caps := (*kept, *brought)) != stored.caps:
        writes.append(Put(keys.caps, encode(caps)))
    if not before.revisions[0]:  # A forced restore or a thief may have left keys in a new feeder's place.
        found = await call.read(keys.roster, keys.register, keys.meters, keys.caps, keys.orders)
        writes += map(Delete, {item.key for items in found for item in items} - {each.key for each in writes})
    gone = [
        cap for cap in stored.caps if cap.end > now_s // INTERVAL_S and target_problem(feeder, *cap.target)
    ]
    return RosterChange(after, writes, gone, fallback, unsummed_warning(before.feeder, feeder))


def resized(sizes: Mapping[str, int], feeders: Iterable[Feeder]) -> Put:
    """The write that lists the feeders. Whatever adds, moves or removes a farm must make it."""
    return Put(layout.FEEDERS, encode({**sizes, **{each.feeder_id: len(each.sites) for each in feeders}}))


def _check_meters(meters: Mapping[str, MeterEnrolment], was: Feeder, feeder: Feeder) -> None:
    old, new = ({branch.branch_id for branch in each.branches} for each in (was, feeder))
    for branch_id in sorted(old - new):
        if own := usable_meters(meters, branch_id):
            raise Conflict(f"branch {branch_id} still has meter {min(own)}; revoke it first")
    if new - old and (
        posting := [name for name, each in usable_meters(meters, "").items() if each.posts_to_api]
    ):
        raise Conflict(f"{POSTED_READINGS}. Revoke meter {min(posting)} first, and use `lowmere meter`")


def _is_tighter(before: Register, feeder: Feeder) -> bool:
    """Whether it has a cap that no round has been checked against: a new or lower one, or on other farms."""
    was, caps_kw = before.feeder, {each.branch_id: each.cap_kw for each in feeder.branches}
    were_kw = {each.branch_id: each.cap_kw for each in was.branches}
    if feeder.cap_kw < was.cap_kw or any(kw < were_kw.get(name, math.inf) for name, kw in caps_kw.items()):
        return True
    places = {
        (before.sites[s.site_id].branch_id, s.branch_id) for s in feeder.sites if s.site_id in before.sites
    }
    return any(caps_kw.keys() & was.tree.path(old) != set(feeder.tree.path(new)) for old, new in places)
