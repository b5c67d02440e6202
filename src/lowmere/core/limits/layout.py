"""Which layouts of branches and export caps can be held."""

import math
from collections import Counter

from lowmere.core.grid.site import SHARE_ROUNDING, UNSTATED_KW, Feeder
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


def layout_problem(feeder: Feeder) -> str | None:
    """Why this roster must be refused, and what to do about it; None if it need not be."""
    name, known = f"feeder {feeder.feeder_id}", {HEAD, *(branch.branch_id for branch in feeder.branches)}
    if found := tree_problem(feeder):
        return found[1]
    if stray := next((site for site in feeder.sites if site.branch_id not in known), None):
        return f"{stray.site_id} would be on branch {stray.branch_id}, but {name} has no such branch"
    for branch in feeder.branches:
        own, place = feeder.on_branch(branch), f"branch {branch.branch_id} of {name}"
        if (shares_kw := math.fsum(site.share_kw for site in own.sites)) > own.cap_kw * (1 + SHARE_ROUNDING):
            return (
                f"the shares on {place} would be {shares_kw:.10g} kW, over its cap of {own.cap_kw:.10g} kW. "
                "Lower them first"
            )
        if problem := _export_problem(own, branch.export_cap_kw, place):
            return problem
    return _export_problem(feeder, feeder.export_cap_kw, name)


def _export_problem(feeder: Feeder, cap_kw: float | None, place: str) -> str | None:
    is_stated = all(site.export_kw < UNSTATED_KW for site in feeder.sites)
    if cap_kw is None or not is_stated or feeder.uncurtailed_kw <= cap_kw:
        return None
    return (
        f"the sites of {place} that can't curtail or are not installed may export "
        f"{feeder.uncurtailed_kw:.10g} kW, over its export cap of {cap_kw:.10g} kW. "
        "List their true export_kw, which is 0 for a site that generates nothing"
    )


def unsummed_warning(before: Feeder, after: Feeder) -> str:
    """A sentence for each branch or section that a change leaves with too few farms for a sum; or none.

    Such a change is not refused: the roster must be true, and every roll-out passes through it.
    """
    were, unsummed = _unsummed(before), {each.branch_id for each in after.branches} - {*after.tree.summed}
    lost = "".join(
        f" Warning: branch {name} loses its sum, so nothing will measure it, and its farms will charge less."
        for name in before.tree.summed
        if name in unsummed
    )
    return lost + "".join(
        f" Warning: only {count} installed farm(s) are on {f'branch {name}' if name else 'no branch'}, and a "
        f"sum needs {MIN_SUM}, so they get no grant until more are installed or the branches are changed."
        for name, count in _unsummed(after).items()
        if count != were.get(name)
    )


def _unsummed(feeder: Feeder) -> dict[str, int]:
    names = HEAD, *feeder.tree.summed
    return {
        names[at]: count for at, count in Counter(feeder.sections).items() if names[1:] and count < MIN_SUM
    }
