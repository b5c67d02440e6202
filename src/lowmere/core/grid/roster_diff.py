"""How two sets of rosters differ, in words, and which of the new figures are likely mistakes."""

from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from datetime import date
from functools import partial
from typing import Any, Literal, TypeVar

from msgspec import Struct
from msgspec.structs import asdict

from lowmere.core.grid.plausibility import (
    USUAL_PRICE,
    Doubt,
    branch_doubts,
    cap_doubts,
    check_setting_doubts,
    export_cap_doubts,
    new_cap_doubts,
    site_doubts,
)
from lowmere.core.grid.site import UNSTATED_KW, Branch, Feeder, Site

T = TypeVar("T", Feeder, Site)
Action = Literal["add", "change", "move", "remove"]
Kind = Literal["feeder", "branch", "farm", "holiday"]
KEPT_BY_THE_CLUSTER = "least_noise_kw", "overruled", "kept_sections"  # No file states these fields.


class Difference(Struct, frozen=True):
    """One thing that a new roster does to one feeder, branch, farm or holiday."""

    action: Action
    kind: Kind
    name: str
    feeder_id: str  # that it is on afterwards; for a removal, that it was on. A holiday has none.
    details: str = ""
    needs_consent: bool = False  # It removes something, or takes a farm from under a limit.

    def __str__(self) -> str:
        place = f" {'to' if self.action == 'move' else 'on'} {self.feeder_id}"
        place *= self.kind in ("branch", "farm")
        return f"{self.action} {self.kind} {self.name}{place}{': ' * bool(self.details)}{self.details}"


def figures_of(thing: Feeder | Branch | Site) -> dict[str, Any]:
    """Its own figures, by the names of their columns."""
    figures = asdict(thing)
    if isinstance(thing, Site):
        battery = figures.pop("battery")
        figures |= {"battery_kwh": battery.kwh, "battery_kw": battery.kw}
        figures |= {"efficiency": battery.efficiency, "wear_per_kwh": battery.wear_per_kwh}
    elif isinstance(thing, Feeder):
        for name in ("sites", "branches", *KEPT_BY_THE_CLUSTER):
            del figures[name]
    return figures


def homes_of(feeders: Iterable[Feeder]) -> dict[str, tuple[Feeder, Site]]:
    """Each farm's feeder and figures, by site_id."""
    return {site.site_id: (feeder, site) for feeder in feeders for site in feeder.sites}


def differences(before: Mapping[str, Feeder], after: Mapping[str, Feeder]) -> list[Difference]:
    """All that differs, feeder by feeder. Both are by feeder_id."""
    were, are, found = homes_of(before.values()), homes_of(after.values()), list[Difference]()
    for feeder_id in sorted(before.keys() | after.keys()):
        old, new = before.get(feeder_id), after.get(feeder_id)
        found += _of_the_network(feeder_id, old, new)
        for site in new.sites if new else ():
            assert new
            if site.site_id not in were:
                found.append(
                    Difference("add", "farm", site.site_id, feeder_id, f"share_kw {site.share_kw:g}")
                )
            elif difference := _of_a_farm(*were[site.site_id], new, site):
                found.append(difference)
        gone = (site.site_id for site in (old.sites if old else ()) if site.site_id not in are)
        found += (Difference("remove", "farm", site_id, feeder_id, needs_consent=True) for site_id in gone)
    return found


def holiday_differences(before: Collection[date], after: Collection[date]) -> list[Difference]:
    """The holidays that are added or removed. They change no price or limit, so none needs consent."""
    return [
        Difference("add" if day in after else "remove", "holiday", day.isoformat(), "")
        for day in sorted(set(before) ^ set(after))
    ]


def summary(found: Iterable[Difference]) -> str:
    """How many there are of each kind, such as `add 2 farms, remove 1 branch`."""
    counts = Counter((each.action, each.kind) for each in found)
    plurals = {"feeder": "feeders", "branch": "branches", "farm": "farms", "holiday": "holidays"}
    return ", ".join(
        f"{action} {count:,} {kind if count == 1 else plurals[kind]}"
        for (action, kind), count in sorted(counts.items())
    )


def roster_doubts(
    was: Feeder | None,
    feeder: Feeder,
    were: Mapping[str, Site],
    usual_price: float = USUAL_PRICE,
    peaks_kw: Mapping[str, float] | None = None,
) -> Iterator[tuple[Kind, str, Doubt]]:
    """The likely mistakes in a roster, each with what it is about. `were` has the farms' earlier figures.

    A figure that was as doubtful before has been accepted already.
    """
    doubts = _feeder_doubts(feeder) or (list(new_cap_doubts(feeder.cap_kw, was.cap_kw)) if was else [])
    yield from (("feeder", feeder.feeder_id, each) for each in _new(doubts, was, feeder, _feeder_doubts))
    peak_kw = feeder.uninstalled_peak_kw
    if was and peak_kw == was.uninstalled_peak_kw != (most_kw := uninstalled_peak_after(was, feeder.sites)):
        sentence = (
            f"found {peak_kw:g}, as before; expected up to {most_kw:g}, since more sites are not installed."
        )
        yield "feeder", feeder.feeder_id, Doubt("uninstalled_peak_kw", sentence)
    for branch in feeder.branches:
        old = next((each for each in was.branches if each == branch), None) if was else None
        accepted = set(branch_doubts(was, old)) if was and old else set()
        yield from (
            ("branch", branch.branch_id, each)
            for each in branch_doubts(feeder, branch)
            if each not in accepted
        )
    for site in feeder.sites:
        if site != (before := were.get(site.site_id)):
            check = partial(site_doubts, cap_kw=feeder.cap_kw, usual_price=usual_price)
            found = list(check(site, peak_kw=peaks_kw[site.site_id] if peaks_kw else 0.0))
            if site.export_kw == site.import_kw:  # It may only have been left out.
                found = [each for each in found if each.field != "export_kw"]
            yield from (("farm", site.site_id, each) for each in _new(found, before, site, check))


def _feeder_doubts(feeder: Feeder) -> list[Doubt]:
    return [*cap_doubts(feeder), *check_setting_doubts(feeder), *export_cap_doubts(feeder)]


def _new(
    doubts: Iterable[Doubt], old: T | None, new: T, check: Callable[[T], Iterable[Doubt]]
) -> Iterator[Doubt]:
    for doubt in doubts:
        is_same = old is not None and figures_of(old)[doubt.field] == figures_of(new)[doubt.field]
        if not (old is not None and is_same and any(each.field == doubt.field for each in check(old))):
            yield doubt


def uninstalled_peak_after(was: Feeder, sites: Iterable[Site]) -> float | None:
    """A feeder's stated peak of its uninstalled sites, plus the connections of those that it was not for."""
    counted = {site.site_id for site in was.sites if not site.installed}
    more_kw = [site.connection_kw[0] for site in sites if not site.installed and site.site_id not in counted]
    is_raised = more_kw and was.uninstalled_peak_kw is not None
    return was.uninstalled_kw + sum(more_kw) if is_raised else was.uninstalled_peak_kw


def _of_the_network(feeder_id: str, old: Feeder | None, new: Feeder | None) -> Iterator[Difference]:
    if not new:
        details = "its meters and temporary caps go too"
        yield Difference("remove", "feeder", feeder_id, feeder_id, details, needs_consent=True)
        return
    if not old:
        yield Difference("add", "feeder", feeder_id, feeder_id, f"cap_kw {new.cap_kw:g}")
    elif details := _changes(old, new):
        yield Difference("change", "feeder", feeder_id, feeder_id, details, _lifts_a_cap(old, new))
    were = {each.branch_id: each for each in old.branches} if old else {}
    for branch in new.branches:
        if not (was := were.pop(branch.branch_id, None)):
            yield Difference("add", "branch", branch.branch_id, feeder_id, f"cap_kw {branch.cap_kw:g}")
        elif details := _changes(was, branch):
            yield Difference(
                "change", "branch", branch.branch_id, feeder_id, details, _lifts_a_cap(was, branch)
            )
    for branch_id, was in were.items():
        details = f"its cap of {was.cap_kw:g} kW is no longer held"
        yield Difference("remove", "branch", branch_id, feeder_id, details, needs_consent=True)


def _of_a_farm(old: Feeder, was: Site, new: Feeder, site: Site) -> Difference | None:
    is_moved = old.feeder_id != new.feeder_id
    if site == was and not is_moved and old.branches == new.branches:
        return None
    still_above = () if is_moved else new.tree.path(site.branch_id)
    left = [f"branch {name}" for name in old.tree.path(was.branch_id) if name not in still_above]
    left += [f"feeder {old.feeder_id}"] * is_moved
    details = [_changes(was, site), f"no longer under the caps of {' and '.join(left)}" * bool(left)]
    if not any(details):
        return None
    action: Action = "move" if is_moved else "change"
    return Difference(
        action, "farm", site.site_id, new.feeder_id, "; ".join(filter(None, details)), bool(left)
    )


def _lifts_a_cap(old: Feeder | Branch, new: Feeder | Branch) -> bool:
    return old.export_cap_kw is not None and new.export_cap_kw is None


def _changes(old: Feeder | Branch | Site, new: Feeder | Branch | Site) -> str:
    were = figures_of(old)
    changed = ((name, were[name], value) for name, value in figures_of(new).items() if value != were[name])
    return ", ".join(f"{name} {_shown(was)} -> {_shown(value)}" for name, was, value in changed)


def _shown(value: object) -> str:
    if value in (None, "", UNSTATED_KW):
        return "none"
    return f"{value:.10g}" if isinstance(value, int | float) else str(value)
