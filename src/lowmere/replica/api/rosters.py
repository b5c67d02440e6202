"""Routes to read and replace whole rosters, many feeders at a time: what `export` and `apply` use."""

import asyncio
import hashlib
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import chain, islice, pairwise

from msgspec.structs import replace

from lowmere.core.grid.plausibility import Doubt
from lowmere.core.grid.roster_diff import KEPT_BY_THE_CLUSTER, differences, homes_of, roster_doubts, summary
from lowmere.core.grid.site import MAX_AMOUNT, SHARE_ROUNDING, Feeder, checked_id
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.price_book import checked_tariff_id
from lowmere.errors import UserError
from lowmere.replica.answers.rosters import (
    MOST_FARMS,
    PAGE_FARMS,
    PAGE_FEEDERS,
    PATH,
    GroupResult,
    NewRoster,
    NewRosters,
    RosterPage,
    StoredRoster,
)
from lowmere.replica.api.caps import caps_in_words
from lowmere.replica.api.feeders import for_feeders, read_sizes, register_of
from lowmere.replica.api.operators import operators_of
from lowmere.replica.api.roster_change import (
    Arrivals,
    Misfit,
    Stored,
    checked,
    must_stay_installed,
    resized,
    writes_for,
)
from lowmere.replica.api.routes import Conflict, RequestContext, Routes, Stale, refuse_doubts
from lowmere.replica.api.tariff import unknown_tariff_doubts
from lowmere.replica.monitoring.each_feeder import for_each
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store import layout
from lowmere.store.audit import AuditEvent
from lowmere.store.audit_kind import AuditKind
from lowmere.store.client import Delete, Operation, Put, under
from lowmere.store.credentials import Register, put_enrolments
from lowmere.store.draws import last_draws
from lowmere.store.logins import without_feeder
from lowmere.store.roster_rule import on_another_feeder, once_confirmed, with_roster

routes = Routes(use_the_clock=True)
MOST_DOUBTS = 5
MOST_AUDITED = 50  # differences that one entry of the audit log spells out


@routes.get(PATH, role="viewer")
async def list_rosters(call: RequestContext, after: str = "") -> RosterPage:
    """The rosters of the next feeders whose ids come `after` this one."""
    ((listing,),) = await call.read(layout.FEEDERS)
    sizes, page, farms = decode(listing.value, dict[str, int]), list[str](), 0
    later = sorted(each for each in sizes if each > after)
    for feeder_id in later[:PAGE_FEEDERS]:
        if (farms := farms + sizes[feeder_id]) > PAGE_FARMS and page:
            break
        page.append(feeder_id)
    is_same_listing = list(call.conditions)
    registers = (await for_feeders(call, {each: sizes[each] for each in page}, register_of)).values()
    if not (await call.client.txn(is_same_listing, ())).succeeded:
        raise Stale  # A farm could be listed on two feeders.
    rosters = [
        StoredRoster(each.feeder, _digest(each.feeder), bool(each.asked_kw), _joined(each))
        for each in registers
    ]
    return RosterPage(rosters, len(page) == len(later), listing.revision)


@dataclass
class _Group:
    """What is stored for one group of feeders, and what is said of it."""

    before: dict[str, Feeder] = field(default_factory=dict)  # both empty while it waits
    after: dict[str, Feeder] = field(default_factory=dict)
    writes: list[Operation] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)
    waits_for: list[str] = field(default_factory=list)

    def new_farms(self) -> set[str]:
        """The farms that were on none of its feeders."""
        return _site_ids(*self.after.values()) - _site_ids(*self.before.values())


def _site_ids(*feeders: Feeder) -> set[str]:
    return {site.site_id for feeder in feeders for site in feeder.sites}


@routes.post(PATH, role="operator")
async def set_rosters(
    call: RequestContext, body: NewRosters, insist: bool = False, dry_run: bool = False
) -> list[GroupResult]:
    """Add, replace and remove feeders' rosters, in one write. If any is refused, none is stored.

    If a group needs room that its farms still hold, they are told their lower shares, and its rosters stay as
    they are. Send it again once they have confirmed.
    """
    _refuse_malformed([each for group in body.groups for each in group])
    sizes = await read_sizes(call)  # This is what keeps an id to one feeder.
    groups = await asyncio.gather(*(_prepare(call, sizes, each, insist) for each in body.groups))
    before = {name: feeder for group in groups for name, feeder in group.before.items()}
    after = {name: feeder for group in groups for name, feeder in group.after.items()}
    were, are = homes_of(before.values()), homes_of(after.values())
    new = {site_id for group in groups for site_id in group.new_farms()}
    if new and (found := await call.homes.any_listed(call.client, new, sizes.keys())):
        raise Conflict("{} is already on feeder {}".format(*found))
    tariff_ids = {site.tariff_id for _, site in are.values()} - {site.tariff_id for _, site in were.values()}
    if tariff_ids and not insist:
        refuse_doubts(await unknown_tariff_doubts(call, *sorted(tariff_ids)), insist)
    writes, removed = [write for group in groups for write in group.writes], before.keys() - after.keys()
    writes += await _out_of_logins(call, groups) if removed else []
    if writes and not dry_run:
        if before.keys() != after.keys() or any(
            _site_ids(before[name]) != _site_ids(after[name]) for name in after
        ):
            writes.append(
                resized({name: sizes[name] for name in sizes if name not in removed}, after.values())
            )
        last = await for_each(sorted(removed), lambda each: last_draws(call.client, each))
        tidying = [*chain.from_iterable(last.values()), *_tidying(sorted(removed))]
        await call.commit(_event(before, after, groups), *writes, tidying=tidying)
    return [GroupResult(bool(each.before or each.after), each.waits_for, each.notes) for each in groups]


async def _prepare(
    call: RequestContext, sizes: Mapping[str, int], wanted: Sequence[NewRoster], insist: bool
) -> _Group:
    """The writes for one group: its rosters, or the lower shares that must be confirmed first."""
    by_id = {each.feeder_id: each for each in wanted}
    own = {name: sizes.get(name, 0) for name in by_id}
    stored = await for_feeders(call, own, lambda call, name: _read(call, by_id[name], name in sizes))
    before = {name: each.register.feeder for name, each in stored.items() if name in sizes}
    after, now_s = _as_kept(stored, [each.roster for each in wanted if each.roster]), call.clock.now_s()
    were = {site_id: site for site_id, (_, site) in homes_of(before.values()).items()}
    for feeder_id, feeder in after.items():
        doubts = () if insist else islice(roster_doubts(before.get(feeder_id), feeder, were), MOST_DOUBTS)
        refuse_doubts(
            (Doubt(each.field, f"{kind} {name}: {each.sentence}") for kind, name, each in doubts), insist
        )
    try:
        registers = _checked(stored, after, now_s)
    except Misfit:
        return _lowering(stored, after, now_s)
    group = _Group(before, after)
    changes = await for_feeders(
        call,
        {name: own[name] for name in registers},
        lambda call, name: writes_for(call, stored[name], registers[name][0], registers[name][1].caps),
    )
    for feeder_id, change in changes.items():
        register, arrivals = registers[feeder_id]
        group.writes += change.writes
        lost = [
            cap for cap in change.lost_caps if not any(cap in each.caps for _, each in registers.values())
        ]
        text = f" Farms bring their own limits with them: {caps_in_words(arrivals.caps)}." * bool(
            arrivals.caps
        )
        text += f" Caps whose targets have gone are cancelled: {caps_in_words(lost)}." * bool(lost)
        was = stored[feeder_id].register
        if back := [each for each in was.asked_kw if register.sites.get(each) == was.sites.get(each)]:
            text += f" {len(back)} farm(s) that kept to lower shares have their own again."
        if text := text + change.fallback + change.warning:
            group.notes.append(f"Feeder {feeder_id}:{text}")
    for keys in map(layout.FeederKeys, sorted(before.keys() - after.keys())):
        group.writes += map(Delete, (keys.roster, keys.register, keys.meters, keys.caps, keys.orders))
    return group


async def _out_of_logins(call: RequestContext, groups: Sequence[_Group]) -> list[Operation]:
    """Takes removed feeders out of network logins, which would else reach later ones of the same names."""
    logins = were = await operators_of(call)
    for group in groups:
        for name in sorted(group.before.keys() - group.after.keys()):
            if losers := [each.name for each in logins if name in each.feeders]:
                group.notes.append(f"Feeder {name}: It is taken out of the logins of {', '.join(losers)}.")
                logins = without_feeder(logins, name)
    return [] if logins == were else [Put(layout.OPERATORS, encode(logins))]


async def _read(call: RequestContext, wanted: NewRoster, is_listed: bool) -> Stored:
    if not is_listed and wanted.roster and not wanted.replaces:
        return Stored.empty(wanted.roster)
    register = await register_of(call, wanted.feeder_id) if is_listed else None
    if not register or _digest(register.feeder) != wanted.replaces:
        raise Conflict(f"feeder {wanted.feeder_id} was changed after its roster was read; start again")
    return await Stored.read(call, register)


def _as_kept(stored: Mapping[str, Stored], feeders: Sequence[Feeder]) -> dict[str, Feeder]:
    """The rosters by feeder_id, with what no file states."""
    kept = {}
    for feeder in feeders:
        register = stored[feeder.feeder_id].register
        was = register.feeder if register.revisions[0] else Feeder(feeder.feeder_id, feeder.cap_kw, ())
        kept[feeder.feeder_id] = replace(feeder, **{name: getattr(was, name) for name in KEPT_BY_THE_CLUSTER})
    return kept


def _checked(
    stored: Mapping[str, Stored], after: Mapping[str, Feeder], now_s: float
) -> dict[str, tuple[Register, Arrivals]]:
    """Each feeder's new register, and what comes to it from the others. Raises Conflict."""
    homes, found = {site_id: each for each in stored.values() for site_id in each.register.sites}, {}
    for feeder_id, feeder in after.items():
        own, enrolments, caps = stored[feeder_id], {}, []
        for site in feeder.sites:
            if (home := homes.get(site.site_id, own)) is not own:
                must_stay_installed(home.register, site)
                enrolments[site.site_id] = on_another_feeder(home.register, site.site_id, now_s)
                caps += [c for c in home.caps if c.site_id == site.site_id and c.end > now_s // INTERVAL_S]
        arrivals = Arrivals(enrolments, caps)
        register = checked(own, feeder, now_s, asked_kw={}, arrivals=arrivals, rounding=SHARE_ROUNDING)
        found[feeder_id] = register, arrivals
    return found


def _lowering(stored: Mapping[str, Stored], after: Mapping[str, Feeder], now_s: float) -> _Group:
    """Tells farms the lower shares that they will have. Raises Conflict if that would not be enough."""
    wanted, group, hoped = homes_of(after.values()), _Group(), {}
    for feeder_id, each in stored.items():
        was, asked_kw = each.register, {}
        for site_id in was.sites.keys() & wanted.keys():
            if (share_kw := wanted[site_id][1].share_kw) < was.sites[site_id].share_kw:
                asked_kw[site_id] = share_kw
        register = with_roster(was, was.feeder, now_s, 0.0, asked_kw, {})
        if register.enrolments != was.enrolments:
            group.writes.append(put_enrolments(feeder_id, register.enrolments))
        group.waits_for += register.holders(now_s)
        hoped[feeder_id] = Stored(once_confirmed(register), each.caps, each.meters)
    _checked(hoped, after, now_s)
    return group


def _event(before: Mapping[str, Feeder], after: Mapping[str, Feeder], groups: Sequence[_Group]) -> AuditEvent:
    found, names = differences(before, after), sorted(before.keys() | after.keys())
    parts = [
        f"changed the rosters of {', '.join(names)}: {summary(found) or 'no shares stay lowered'}"
    ] * bool(names)
    spelt = sorted(found, key=lambda each: not each.needs_consent)[:MOST_AUDITED]
    parts += [*map(str, spelt), *(note for group in groups for note in group.notes)]
    if waited := [site_id for group in groups for site_id in group.waits_for]:
        parts.append(f"told {len(waited)} farm(s) of lower shares: {', '.join(waited[:MOST_AUDITED])}")
    return AuditEvent(
        "; ".join(parts) or "told farms of lower shares",
        AuditKind.FEEDER,
        names[0] if len(names) == 1 else "",
    )


def _tidying(removed: Sequence[str]) -> Iterator[Operation]:
    """Deletes what removed feeders' owners wrote for the moment, and fences them.

    Their history stays, so that no version's number is used twice if they are added again (P1).
    """
    for keys in map(layout.FeederKeys, removed):
        yield from map(Delete, (keys.owner, keys.progress, keys.roll, keys.reports, keys.report_counts))
        yield from map(Delete, (keys.live, keys.absences, keys.epochs, keys.named, keys.clock))
        yield from (Delete(keys.disputed_clock), Delete(keys.claims, under(keys.claims).end))
    if removed:
        yield Put(layout.MOVED, b"")


def _joined(register: Register) -> list[str]:
    return [site_id for site_id in register.sites if register.has_a_controller(site_id)]


def _digest(feeder: Feeder) -> str:
    """Names all that files state of a roster."""
    return hashlib.sha256(encode(replace(feeder, least_noise_kw=0.0, overruled=()))).hexdigest()[:32]


def _refuse_malformed(wanted: Sequence[NewRoster]) -> None:
    """Raises UserError for what the reader of the files would refuse, and a roster's types allow."""
    feeders = [each.roster for each in wanted if each.roster]
    site_ids = [site.site_id for feeder in feeders for site in feeder.sites]
    if len(site_ids) > MOST_FARMS:
        raise UserError(f"one request may list {MOST_FARMS:,} farms, and not {len(site_ids):,}")
    if len({each.feeder_id for each in wanted}) < len(wanted) or len(set(site_ids)) < len(site_ids):
        raise UserError("a feeder or a farm is listed twice")
    for each in wanted:
        try:
            _check_figures(checked_id(each.feeder_id), each.roster)
        except ValueError as error:
            raise UserError(f"the roster of feeder {each.feeder_id[:80]}: {error}") from None


def _check_figures(feeder_id: str, feeder: Feeder | None) -> None:
    if not feeder:
        return
    if feeder.feeder_id != feeder_id:
        raise ValueError("it names another feeder")
    for ids in ([each.site_id for each in feeder.sites], [each.branch_id for each in feeder.branches]):
        if any(one >= other for one, other in pairwise(map(checked_id, ids))):
            raise ValueError("its sites and branches must each be sorted by id")
    for cap_kw in (feeder.cap_kw, *(each.cap_kw for each in feeder.branches)):
        if not 0 < cap_kw <= MAX_AMOUNT:
            raise ValueError(f"`cap_kw`: found {cap_kw:g}; expected over 0, and at most {MAX_AMOUNT:g}")
    for site in feeder.sites:
        checked_tariff_id(site.tariff_id)
        if not site.import_kw or site.backup_kwh > site.battery.kwh:
            raise ValueError(
                f"{site.site_id} needs an import_kw over 0, and a backup_kwh within its battery_kwh"
            )
