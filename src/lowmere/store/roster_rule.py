"""What a new roster does to a feeder's register, and whether its shares fit. It does no I/O.

A farm that has not heard of a change goes on using its old share, so that stays taken until the farm confirms
the new one, or for `SHARE_RELEASE_S`. No roster is stored unless all that is taken fits under every cap.
"""

import math
from collections.abc import Mapping

from msgspec.structs import replace

from lowmere.core.grid.site import Feeder, Site, is_refitted
from lowmere.core.limits.layout import layout_problem
from lowmere.core.secagg.ranges import part_of_sum_room, too_large_to_sum
from lowmere.store.credentials import NEW, SHARE_RELEASE_S, Enrolment, Register

SUM_ERROR_KW = 1e-8  # of adding floats


def with_roster(
    before: Register,
    feeder: Feeder,
    now_s: float,
    caps_end_s: float,
    asked_kw: Mapping[str, float],
    arrivals: Mapping[str, Enrolment],
) -> Register:
    """The register once `feeder` is its roster.

    `caps_end_s` is when its last temporary cap ends. Farms in `asked_kw` are told that share in place of the
    roster's. `arrivals` has the enrolments of farms that come from other feeders.
    """
    told = replace(before.feeder, sites=tuple(map(before.as_told, before.sites)))
    held = Register(told, before.enrolments, before.revisions)
    held = _with(held, _with_rises_undone(held, feeder.cap_kw))
    if now_s < caps_end_s:
        until_s = min(caps_end_s, now_s + SHARE_RELEASE_S)
        held = _with(held, _holding_parts_of_the_feeder(held, feeder.cap_kw, now_s, until_s))
        held = _with(held, _holding_parts_of_branches(held, feeder, now_s, until_s))
    enrolments = {}
    for site in feeder.sites:
        if (site_id := site.site_id) not in held.sites:
            enrolments[site_id] = arrivals.get(site_id, NEW)
        elif site != held.sites[site_id] or site_id in asked_kw or held.of(site_id).asked_kw is not None:
            enrolments[site_id] = _changed(held, site, asked_kw.get(site_id), now_s)
        elif site_id in held.enrolments:
            enrolments[site_id] = held.enrolments[site_id]
    # An overruling is about the connection as it was listed then.
    same = {s.site_id for s in feeder.sites if s.import_kw == before.sites.get(s.site_id, s).import_kw}
    overruled = tuple(site_id for site_id in feeder.overruled if site_id in same)
    return Register(replace(feeder, overruled=overruled), enrolments, before.revisions)


def _with(register: Register, changed: Mapping[str, Enrolment]) -> Register:
    """The register with these enrolments changed."""
    if not changed:
        return register
    return Register(register.feeder, {**register.enrolments, **changed}, register.revisions)


def on_another_feeder(register: Register, site_id: str, now_s: float) -> Enrolment:
    """A farm's enrolment once it is moved. Its keys name its feeder, so it must join again.

    Until then its controller hears nothing, and takes its old share with it.
    """
    was = register.of(site_id)
    if not may_use_a_share(was, now_s):
        return replace(NEW, revoked=was.revoked)
    held_kw = max(register.as_told(site_id).share_kw, was.held_at(now_s))
    return replace(NEW, revoked=was.revoked, held_kw=held_kw, held_until_s=now_s + SHARE_RELEASE_S)


def may_use_a_share(enrolment: Enrolment, now_s: float) -> bool:
    """Whether a controller may have been told of a share, here or on the farm's last feeder."""
    return enrolment.key != NEW.key or enrolment.held_at(now_s) > 0


def once_confirmed(register: Register) -> Register:
    """The register as it will be when every farm has confirmed the share that it is told."""
    holders = {name: each for name, each in register.enrolments.items() if each.held_kw}
    return _with(register, {name: each.freed() for name, each in holders.items()})


def _changed(before: Register, site: Site, asked_kw: float | None, now_s: float) -> Enrolment:
    """The enrolment of a farm with new figures. `before` has the share that it has been told so far."""
    was, enrolment = before.sites[site.site_id], replace(before.of(site.site_id), asked_kw=asked_kw)
    if is_refitted(was, replace(site, branch_id=was.branch_id)):
        enrolment = replace(enrolment, refitted_s=now_s)
    share_kw = site.share_kw if asked_kw is None else asked_kw
    if share_kw == was.share_kw:
        return enrolment
    taken_kw = before.taken_kw(site.site_id, now_s)
    heard_kw = max(enrolment.held_at(now_s) / enrolment.held_rise, was.share_kw)  # the most, unscaled
    is_held = share_kw < taken_kw and may_use_a_share(enrolment, now_s)
    if not (is_held or heard_kw > max(taken_kw, share_kw)):  # after a rise of its branch's cap
        return replace(enrolment.freed(), held_rise=1.0)
    rise = taken_kw / heard_kw if taken_kw and heard_kw else 1.0
    return replace(enrolment, held_kw=taken_kw, held_until_s=now_s + SHARE_RELEASE_S, held_rise=rise)


def _with_rises_undone(register: Register, cap_kw: float) -> dict[str, Enrolment]:
    """The enrolments that change if this cap is lower: what was held as a part of the cap falls with it."""
    fall, enrolments = cap_kw / register.feeder.cap_kw, {}
    for site_id, each in register.enrolments.items() if fall < 1 else ():
        rise = max(each.held_rise * fall, min(each.held_rise, 1.0))
        enrolments[site_id] = replace(each, held_kw=each.held_kw / each.held_rise * rise, held_rise=rise)
    return enrolments


def _holding_parts_of_the_feeder(
    register: Register, cap_kw: float, now_s: float, until_s: float
) -> dict[str, Enrolment]:
    """If this cap is higher, the joined farms' enrolments, each holding the same part of it as of the last.

    One that doesn't hear of the rise keeps that part of any temporary cap.
    """
    rise = cap_kw / register.feeder.cap_kw
    return {
        site_id: replace(
            each,
            held_kw=rise * register.taken_kw(site_id, now_s),
            held_until_s=max(each.held_until_s, until_s),
            held_rise=rise * (each.held_rise if each.held_at(now_s) else 1.0),
        )
        for site_id in register.sites
        if rise > 1 and (each := register.of(site_id)).key != NEW.key
    }


def _holding_parts_of_branches(
    register: Register, feeder: Feeder, now_s: float, until_s: float
) -> dict[str, Enrolment]:
    """Likewise for the farms under branches whose caps rise. What they hold of the feeder's cap stays."""
    was, caps_kw, held = register.feeder, {each.branch_id: each.cap_kw for each in feeder.branches}, {}
    rises = {each.branch_id: caps_kw.get(each.branch_id, 0.0) / each.cap_kw for each in was.branches}
    for site_id, site in register.sites.items():
        each, taken_kw = register.of(site_id), register.taken_kw(site_id, now_s)
        rise = max((rises[name] for name in was.tree.path(site.branch_id)), default=0.0)
        if rise > 1 and each.key != NEW.key and taken_kw:
            of_branch_kw = rise * max(site.share_kw, each.held_at(now_s) / each.held_rise)
            held_until_s = max(each.held_until_s, until_s)
            held[site_id] = replace(
                each, held_kw=taken_kw, held_until_s=held_until_s, held_rise=taken_kw / of_branch_kw
            )
    return held


def misfit(before: Register, after: Register, now_s: float, rounding: float = 0.0) -> str | None:
    """Why a change takes the shares over a cap or the connections over the sum, or further; else None.

    A file's rounded shares may be over the cap by `rounding` of it, so the stored ones may be a hair over.
    """
    feeder = after.feeder
    if part_of_sum_room(feeder) > max(part_of_sum_room(before.feeder), 1):
        return too_large_to_sum(feeder)
    if problem := layout_problem(_as_held_of_branches(after, now_s)):
        return problem
    was_kw, taken_kw = (math.fsum(each.taken_kw(i, now_s) for i in each.sites) for each in (before, after))
    if (
        taken_kw - feeder.cap_kw
        <= max(was_kw - before.feeder.cap_kw, rounding * feeder.cap_kw) + SUM_ERROR_KW
    ):
        return None
    problem = f"the shares of feeder {feeder.feeder_id} would be {taken_kw:.10g} kW"
    problem += f", over a cap of {feeder.cap_kw:.10g} kW"
    if holders := after.holders(now_s):
        problem += f", counting the old shares of {', '.join(holders[:5])}, until they confirm their new ones"
    return problem


def _as_held_of_branches(register: Register, now_s: float) -> Feeder:
    """The roster with the shares that are not yet given up. A rise of the feeder's cap is no branch's."""
    if not (feeder := register.feeder).branches:
        return feeder
    held_kw = {name: each.held_at(now_s) / each.held_rise for name, each in register.enrolments.items()}
    sites = (replace(s, share_kw=max(s.share_kw, held_kw.get(s.site_id, 0))) for s in feeder.sites)
    return replace(feeder, sites=tuple(sites))
