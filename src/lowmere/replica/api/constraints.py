"""Routes to list and change a feeder's branches and its export cap."""

from collections import Counter

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.grid.plausibility import branch_doubts, export_cap_doubts
from lowmere.core.grid.site import Amount, Branch, Feeder, checked_id
from lowmere.core.limits.export import export_share
from lowmere.replica.answers.farms import CapKw
from lowmere.replica.answers.feeders import ListedBranch, ListedConstraints
from lowmere.replica.api.check_settings import refuse_a_firm_cap_above
from lowmere.replica.api.feeders import register_of
from lowmere.replica.api.roster_change import change_to
from lowmere.replica.api.routes import Conflict, Done, NotFound, RequestContext, Routes, refuse_doubts
from lowmere.replica.ownership.heartbeat import refuse_if_outvoted
from lowmere.store.audit import AuditEvent
from lowmere.store.audit_kind import AuditKind

routes = Routes(use_the_clock=True)


class BranchChange(Struct, frozen=True, forbid_unknown_fields=True):
    """A new branch, or new figures for one."""

    branch_id: str
    cap_kw: CapKw
    site_ids: tuple[str, ...] | None = None  # all the sites that are on it; None leaves them as they are
    firm_cap_kw: Amount | None = None  # None leaves it as it is; it is 0 at first
    move: bool = False  # whether sites may be taken off other branches, whose caps then no longer hold them

    def __post_init__(self) -> None:
        checked_id(self.branch_id)


class NewExportCap(Struct, frozen=True, forbid_unknown_fields=True):
    """A feeder's new export cap."""

    export_cap_kw: Amount | None  # None lifts it


@routes.get("/api/v1/feeders/{feeder_id}/constraints", role="viewer")
async def list_constraints(call: RequestContext, feeder_id: str) -> ListedConstraints:
    """A feeder's branches and its export cap. The status says which of them binds."""
    await refuse_if_outvoted(call.client)
    feeder = (await register_of(call, feeder_id)).feeder
    sites = Counter(site.branch_id for site in feeder.sites)
    branches = [
        ListedBranch(each.branch_id, each.cap_kw, feeder.on_branch(each).lowest_cap_kw, sites[each.branch_id])
        for each in feeder.branches
    ]
    return ListedConstraints(branches, feeder.export_cap_kw, export_share(feeder))


@routes.post("/api/v1/feeders/{feeder_id}/branches", role="operator")
async def set_branch(call: RequestContext, feeder_id: str, body: BranchChange, insist: bool = False) -> Done:
    """Add a branch, or change its cap or its sites. It is refused if a sum would cover under eight farms.

    A site is on one branch at most, so one that is on another is refused without `move`. The live signal
    goes by the change at once. Unless the cap only rises, farms go to their shares until a round has been
    checked against it.
    """
    register, name = await register_of(call, feeder_id), body.branch_id
    was = register.feeder
    members = {site.site_id for site in was.sites if site.branch_id == name}
    wanted = members if body.site_ids is None else set(body.site_ids)
    if unknown := wanted - register.sites.keys():
        raise NotFound(f"feeder {feeder_id} has no farm {min(unknown)[:80]}")
    leaving = _departures(was, body, wanted)
    branches = {each.branch_id: each for each in was.branches}
    old = branches.get(name)
    refuse_a_firm_cap_above(body.cap_kw, body.firm_cap_kw)
    firm_kw = old.firm_cap_kw if old and body.firm_cap_kw is None else body.firm_cap_kw
    branches[name] = Branch(name, body.cap_kw, firm_kw, old.meters if old else 0)
    moved = dict.fromkeys(members, "") | dict.fromkeys(wanted, name)
    sites = tuple(replace(site, branch_id=moved.get(site.site_id, site.branch_id)) for site in was.sites)
    feeder = replace(was, sites=sites, branches=tuple(branches[each] for each in sorted(branches)))
    change = await change_to(call, register, feeder)
    refuse_doubts(branch_doubts(feeder, branches[name]), insist)
    consequence = change.fallback
    if was.has_two_meters:
        consequence += " The farms' live sum now steers the feeder, and its meters only check that."
    words = f"a cap of {body.cap_kw:g} kW and {len(wanted)} site(s)"
    words += "".join(f", and {count} site(s) left branch {branch}" for branch, count in leaving.items())
    event = AuditEvent(f"gave branch {name} of feeder {feeder_id} {words}", AuditKind.FEEDER, feeder_id)
    await call.commit(event, *change.writes)
    return Done(f"Branch {name} has {words}.{consequence}{change.warning}")


def _departures(was: Feeder, change: BranchChange, wanted: set[str]) -> Counter[str]:
    """How many sites the change takes off each branch. Raises Conflict if it can't have been meant."""
    name, sizes = change.branch_id, Counter(site.branch_id for site in was.sites)
    taken = [site for site in was.sites if site.site_id in wanted and site.branch_id not in ("", name)]
    if taken and not change.move:
        raise Conflict(
            f"{len(taken)} of these sites are on another branch, such as {taken[0].site_id} on "
            f"{taken[0].branch_id}. One branch can't hold another, so that branch's cap would no longer "
            "hold them. If they have really been moved off it, add --move"
        )
    leaving = Counter(site.branch_id for site in taken)
    if emptied := [branch for branch, count in leaving.items() if count == sizes[branch]]:
        raise Conflict(f"branch {emptied[0]} would have no sites; use `lowmere feeders remove-branch` first")
    return leaving + Counter(
        name for site in was.sites if site.branch_id == name and site.site_id not in wanted
    )


@routes.delete("/api/v1/feeders/{feeder_id}/branches/{branch_id}", role="operator")
async def remove_branch(call: RequestContext, feeder_id: str, branch_id: str) -> Done:
    """Stop holding a branch's cap, and cancel its temporary caps. Its farms stay on the feeder."""
    register = await register_of(call, feeder_id)
    was = register.feeder
    if (others := tuple(each for each in was.branches if each.branch_id != branch_id)) == was.branches:
        raise NotFound(f"feeder {feeder_id} has no branch {branch_id}")
    sites = tuple(replace(site, branch_id="") if site.branch_id == branch_id else site for site in was.sites)
    change = await change_to(call, register, replace(was, sites=sites, branches=others))
    what = f"removed branch {branch_id} of feeder {feeder_id}{change.cancelled}"
    await call.commit(AuditEvent(what, AuditKind.FEEDER, feeder_id), *change.writes)
    done = f"Branch {branch_id} is removed, and its cap is no longer held."
    return Done(done + " Its temporary caps are cancelled." * bool(change.lost_caps) + change.warning)


@routes.post("/api/v1/feeders/{feeder_id}/export-cap", role="operator")
async def set_export_cap(
    call: RequestContext, feeder_id: str, body: NewExportCap, insist: bool = False
) -> Done:
    """Set or lift a feeder's export cap. Under a lower one, farms have no shares until the next round."""
    register, kw = await register_of(call, feeder_id), body.export_cap_kw
    change = await change_to(call, register, feeder := replace(register.feeder, export_cap_kw=kw))
    refuse_doubts(export_cap_doubts(feeder), insist)
    words = "no export cap" if kw is None else f"an export cap of {kw:g} kW"
    what = AuditEvent(f"gave feeder {feeder_id} {words}{change.cancelled}", AuditKind.FEEDER, feeder_id)
    await call.commit(what, *change.writes)
    was_kw = register.feeder.export_cap_kw
    if kw is not None and (was_kw is None or kw < was_kw):
        when = "It holds at once: until the next round, farms export only what the live signal allows."
    else:
        when = "Each farm's share follows with the next round's outcome."
    return Done(
        f"Feeder {feeder_id} has {words}. {when}"
        + " Its timed caps on export are cancelled." * bool(change.lost_caps)
    )
