"""Which layouts of branches and export caps can be held, and held without exposing a farm (P5)."""

import math
from collections import Counter

from lowmere.core.grid.site import MAX_BRANCHES, SHARE_ROUNDING, UNSTATED_KW, Feeder
from lowmere.core.grid.tree import HEAD
from lowmere.core.secagg.keepers import MIN_SUM


def tree_problem(feeder: Feeder) -> tuple[str, str] | None:
    """The first branch that has no place in a tree, and why."""
    name, parents = f"feeder {feeder.feeder_id}", {each.branch_id: each.parent_id for each in feeder.branches}
    for branch_id, parent_id in parents.items():
        if parent_id != HEAD and parent_id not in parents:
            why = f"would lie inside {parent_id[:80]}, but {name} has no such branch"
            return branch_id, f"branch {branch_id} {why}. A parent must be on the same feeder"
        if parents.get((path := feeder.tree.path(branch_id))[-1]) == branch_id:
            return (
                branch_id,
                f"branch {branch_id} of {name} would lie inside itself: {' in '.join((*path, branch_id))}",
            )
    return None


def is_flat(feeder: Feeder) -> bool:
    """Whether the last release can hold its branches: all summed, none inside another, and none on export."""
    is_summed = {site.branch_id for site in feeder.sites} <= {HEAD, *feeder.tree.summed}
    return is_summed and all(not each.parent_id and each.export_cap_kw is None for each in feeder.branches)


def layout_problem(feeder: Feeder) -> str | None:
    """Why this roster must be refused, and what to do about it; None if it need not be.

    Replicas learn a total for each branch and one for the rest, and with branches never a meter's reading.
    So every sum or difference that they can form covers whole groups, and each group needs MIN_SUM farms.
    Keepers open no group's total until that many are running.
    """
    name, known = f"feeder {feeder.feeder_id}", {"", *(branch.branch_id for branch in feeder.branches)}
    if found := tree_problem(feeder):
        return found[1]
    if any(each.parent_id or each.export_cap_kw is not None for each in feeder.branches):
        return f"{name} would have a branch inside another, or one with an export cap, and those are not held"
    if len(feeder.branches) > MAX_BRANCHES:
        return f"{name} would have {len(feeder.branches)} branches; expected at most {MAX_BRANCHES}"
    if stray := next((site for site in feeder.sites if site.branch_id not in known), None):
        return f"{stray.site_id} would be on branch {stray.branch_id}, but {name} has no such branch"
    farms = Counter(site.branch_id for site in feeder.sites)
    for branch in feeder.branches:
        if 0 < (count := farms[branch.branch_id]) < MIN_SUM:
            return (
                f"branch {branch.branch_id} of {name} would have {count} farm(s), and a sum of "
                f"under {MIN_SUM} would expose them. Join it with a neighbouring branch, under the lower cap"
            )
        shares_kw = math.fsum(site.share_kw for site in feeder.sites if site.branch_id == branch.branch_id)
        if shares_kw > branch.cap_kw * (1 + SHARE_ROUNDING):
            return (
                f"the shares on branch {branch.branch_id} of {name} would be {shares_kw:.10g} kW, over its "
                f"cap of {branch.cap_kw:.10g} kW. Lower them first"
            )
    if feeder.branches and 0 < farms[""] < MIN_SUM:
        return (
            f"{farms['']} farm(s) of {name} would be on no branch, and the feeder's sum less the "
            f"branches' would expose them. Leave none or at least {MIN_SUM} outside the branches"
        )
    is_stated = all(site.export_kw < UNSTATED_KW for site in feeder.sites)
    if feeder.export_cap_kw is not None and is_stated and feeder.uncurtailed_kw > feeder.export_cap_kw:
        return (
            f"the sites of {name} that can't curtail or are not installed may export "
            f"{feeder.uncurtailed_kw:.10g} kW, over its export cap of {feeder.export_cap_kw:.10g} kW. "
            "List their true export_kw, which is 0 for a site that generates nothing"
        )
    return None


def unsummed_warning(before: Feeder, after: Feeder) -> str:
    """A sentence for each group that a change leaves with too few installed farms for a sum; or none.

    Such a change is not refused: the roster must be true, and every roll-out passes through it.
    """
    were = _unsummed(before)
    return "".join(
        f" Warning: only {count} installed farm(s) are on {f'branch {name}' if name else 'no branch'}, and a "
        f"sum needs {MIN_SUM}, so they get no grant until more are installed or the branches are changed."
        for name, count in _unsummed(after).items()
        if count != were.get(name)
    )


def _unsummed(feeder: Feeder) -> dict[str, int]:
    farms = Counter(site.branch_id for site in feeder.installed_sites)
    return {name: count for name, count in farms.items() if feeder.branches and count < MIN_SUM}
