"""Routes to list and change a feeder's branches and its export cap."""

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import replace

from lowmere.core.grid.plausibility import branch_doubts, export_cap_doubts
from lowmere.core.grid.site import Amount, Branch, Feeder, checked_new_id
from lowmere.core.limits.export import export_share
from lowmere.core.limits.layout import tree_problem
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
NO_SUM = " It has no sum of its own, so its farms charge only into what their declared peaks leave."


class BranchChange(Struct, frozen=True, forbid_unknown_fields=True):
    """A new branch, or new figures for one."""

    branch_id: str
    cap_kw: CapKw
    site_ids: tuple[str, ...] | None = None  # all that are directly on it; None leaves them as they are
    firm_cap_kw: Amount | None = None  # None leaves it as it is; it is 0 at first
    move: bool = False  # whether sites may be taken off other branches, whose caps then no longer hold them
    parent_id: str | None = None  # of the branch that it lies inside, or empty; None leaves it as it is
    export_cap_kw: Amount | UnsetType | None = UNSET  # None lifts it; if left out, it stays as it is

    def __post_init__(self) -> None:
        checked_new_id(self.branch_id)


class NewExportCap(Struct, frozen=True, forbid_unknown_fields=True):
    """A feeder's new export cap."""

    export_cap_kw: Amount | None  # None lifts it


@routes.get("/api/v1/feeders/{feeder_id}/constraints", role="viewer")
async def list_constraints(call: RequestContext, feeder_id: str) -> ListedConstraints:
    """A feeder's branches and its export cap. The status says which of them binds."""
    await refuse_if_outvoted(call.client)
    feeder = (await register_of(call, feeder_id)).feeder
    branches = [
        ListedBranch(
            each.branch_id,
            each.cap_kw,
            feeder.on_branch(each).lowest_cap_kw,
            len(feeder.sites_under(each.branch_id)),
            each.parent_id,
            each.export_cap_kw,
            each.branch_id in feeder.tree.summed,
        )
        for each in sorted(feeder.branches, key=lambda each: feeder.tree.path(each.branch_id)[::-1])
    ]
    return ListedConstraints(branches, feeder.export_cap_kw, export_share(feeder))


@routes.post("/api/v1/feeders/{feeder_id}/branches", role="operator")
async def set_branch(call: RequestContext, feeder_id: str, body: BranchChange, insist: bool = False) -> Done:
    """Add a branch, or change its caps, its sites or its parent.

    A change that takes a site from under another branch's caps is refused without `move`. The live signal
    goes by the change at once. Unless the cap only rises, farms go to their shares until a round has been
    checked against it.
    """
    register, name = await register_of(call, feeder_id), body.branch_id
    was = register.feeder
    if unknown := set(body.site_ids or ()) - register.sites.keys():
        raise NotFound(f"feeder {feeder_id} has no farm {min(unknown)[:80]}")
    refuse_a_firm_cap_above(body.cap_kw, body.firm_cap_kw)
    feeder, branch = _with_branch(was, body)
    leaving, change = _departures(was, feeder, body), await change_to(call, register, feeder)
    refuse_doubts(branch_doubts(feeder, branch), insist)
    feeder, consequence = change.after.feeder, change.fallback
    if was.has_two_meters and not feeder.has_two_meters:
        consequence += " The farms' live sum now steers the feeder, and its meters only check that."
    words = f"a cap of {body.cap_kw:g} kW and {len(feeder.sites_under(name))} site(s)"
    words += f", inside branch {branch.parent_id}" * bool(branch.parent_id)
    words += "" if branch.export_cap_kw is None else f", with an export cap of {branch.export_cap_kw:g} kW"
    consequence += NO_SUM * (name not in feeder.tree.summed)
    words += "".join(f", and {count} site(s) left branch {branch}" for branch, count in leaving.items())
    event = AuditEvent(f"gave branch {name} of feeder {feeder_id} {words}", AuditKind.FEEDER, feeder_id)
    await call.commit(event, *change.writes)
    return Done(f"Branch {name} has {words}.{consequence}{change.warning}")


def _with_branch(was: Feeder, change: BranchChange) -> tuple[Feeder, Branch]:
    """The feeder and the branch after a change. A listed site on a branch inside this one stays there."""
    name, branches = change.branch_id, {each.branch_id: each for each in was.branches}
    given = {"firm_cap_kw": change.firm_cap_kw, "parent_id": change.parent_id}
    figures: dict[str, object] = {field: value for field, value in given.items() if value is not None}
    figures |= {} if change.export_cap_kw is UNSET else {"export_cap_kw": change.export_cap_kw}
    branches[name] = branch = replace(branches.get(name, Branch(name, 0)), cap_kw=change.cap_kw, **figures)
    feeder = replace(was, branches=tuple(branches[each] for each in sorted(branches)))
    if problem := tree_problem(feeder):
        raise Conflict(problem[1])
    if change.site_ids is None:
        return feeder, branch
    wanted, sites = set(change.site_ids), []
    for site in was.sites:
        if site.site_id in wanted:
            place = site.branch_id if name in feeder.tree.path(site.branch_id) else name
        else:
            place = branch.parent_id if site.branch_id == name else site.branch_id
        sites.append(replace(site, branch_id=place))
    return replace(feeder, sites=tuple(sites)), branch


def _departures(was: Feeder, feeder: Feeder, change: BranchChange) -> dict[str, int]:
    """How many sites the change takes from under each branch. Raises Conflict if it can't have been meant."""
    leaving = {}
    for name in (each.branch_id for each in was.branches):
        staying = {site.site_id for site in feeder.sites_under(name)}
        if not (left := [site.site_id for site in was.sites_under(name) if site.site_id not in staying]):
            continue
        if name != change.branch_id and not change.move:
            raise Conflict(
                f"{len(left)} of these sites are on another branch, such as {left[0]} on {name}, whose cap "
                "would no longer hold them. If one branch lies inside the other, give the inner one "
                "--parent. If they have really been moved off it, add --move"
            )
        if name != change.branch_id and not staying:
            raise Conflict(f"branch {name} would have no sites; use `lowmere feeders remove-branch` first")
        leaving[name] = len(left)
    return leaving


@routes.delete("/api/v1/feeders/{feeder_id}/branches/{branch_id}", role="operator")
async def remove_branch(call: RequestContext, feeder_id: str, branch_id: str) -> Done:
    """Stop holding a branch's caps, and cancel its temporary ones. What is on it passes to its parent."""
    register = await register_of(call, feeder_id)
    was = register.feeder
    if (parent_id := {each.branch_id: each.parent_id for each in was.branches}.get(branch_id)) is None:
        raise NotFound(f"feeder {feeder_id} has no branch {branch_id}")
    sites = tuple(replace(s, branch_id=parent_id) if s.branch_id == branch_id else s for s in was.sites)
    kept = (each for each in was.branches if each.branch_id != branch_id)
    others = tuple(replace(b, parent_id=parent_id) if b.parent_id == branch_id else b for b in kept)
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
