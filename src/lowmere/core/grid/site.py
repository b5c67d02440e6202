"""The public figures of farms and feeders: batteries, connections, shares and caps."""

from collections.abc import Iterable
from functools import cached_property
from itertools import compress
from typing import Annotated, ClassVar, Literal

import msgspec

from lowmere.core.grid.tree import HEAD, Tree

INTERVALS_PER_HOUR = 4
DAY = 96  # intervals

MAX_AMOUNT = 1e9
UNSTATED_KW = MAX_AMOUNT  # a connection whose size has not been given, which limits nothing
UNSTATED = 15.0  # times the larger of a farm's share and its battery's kW: what is reserved for such a one
MOST_CONNECTIONS = 10.0  # times a farm's listed connection: no fuse would carry more
Amount = Annotated[float, msgspec.Meta(ge=0, le=MAX_AMOUNT)]
Efficiency = Annotated[float, msgspec.Meta(gt=0, le=1)]

SHARE_ROUNDING = 1e-6  # Of the cap: enough for shares that were once float32.
MAX_RESPONSE_S = 60.0  # slower batteries can't be steered within an interval
# A battery's timeout: how long it runs on after its last command. A grant is used for 25 s, and is over in 30
# with the usual one. A longer one must be listed, and the grant is reserved for so much longer.
USUAL_TIMEOUT_S, MAX_TIMEOUT_S = 5, 60
Timeout = Annotated[float, msgspec.Meta(ge=0, le=MAX_TIMEOUT_S)]
RESPONSE_STEP_S = 5  # Farms measure and report their response times no more finely.
MAX_METERS = 9
MAX_ID_BYTES = 64  # as much as a certificate's name holds
MAIN_TARIFF = "main"  # the tariff_id of a site that names none
ONE_METER_NOTE = "one meter frees most of the guard, but the live sum steers and keeps its other reserves"

# The operator's settings for a feeder's cap check: their ranges, and where it is not `Feeder`'s, the default.
SAFETY_RANGE = 0.5, 3.0
MAX_DESIGN_RISE = 1.0
MAX_DESIGN_SHIFT_H = 2.0
ASSUMED_LOSSES = 0.03
MAX_LOSSES = 0.5
Losses = Annotated[float, msgspec.Meta(ge=0, le=MAX_LOSSES)]
Guard = Literal["connection", "declared"]
Safety = Annotated[float, msgspec.Meta(ge=SAFETY_RANGE[0], le=SAFETY_RANGE[1])]
DesignRise = Annotated[float, msgspec.Meta(ge=0, le=MAX_DESIGN_RISE)]
DesignShift = Annotated[float, msgspec.Meta(ge=0, le=MAX_DESIGN_SHIFT_H, multiple_of=1 / INTERVALS_PER_HOUR)]


class Battery(msgspec.Struct, frozen=True):
    """A battery's size, its greatest power either way, its losses and its cost of wear."""

    kwh: Amount
    kw: Amount
    efficiency: Efficiency  # one way
    wear_per_kwh: Amount  # paid on each kWh discharged


class Site(msgspec.Struct, frozen=True):
    """One farm as the roster lists it. Charging never takes its draw above `import_kw`."""

    site_id: str
    share_kw: Amount
    battery: Battery
    import_kw: Amount = UNSTATED_KW  # the most that its connection to the grid may take
    export_kw: Amount = UNSTATED_KW  # the most that it may export
    # Above 0, the farm has that much stored when the grid fails; that gain was not measured. Off by default,
    # since only the farmer knows the need, and energy that is kept earns nothing. Set it where the battery
    # backs the farm up. See journal/fixes/farm/connection-and-backup.md.
    backup_kwh: Amount = 0.0  # kept for a power cut: the battery never discharges below this
    installed: bool = True  # False: it draws from the feeder, but has no controller yet
    tariff_id: str = MAIN_TARIFF
    branch_id: str = ""  # of the innermost branch that it is on, if any
    curtails: bool = True  # whether its controller can limit its solar. Only an export cap asks it to.
    # Stated, a battery whose timeout can't be set to the second can go live. Unstated by default, since the
    # feeder keeps room for it: see journal/decisions/batteries-with-long-timeouts.md.
    timeout_s: Timeout | None = None

    @property
    def overrun_s(self) -> float:
        """For how much longer than usual its battery may run on, if its controller dies."""
        return max((self.timeout_s or 0.0) - USUAL_TIMEOUT_S, 0.0)

    @property
    def connection_kw(self) -> tuple[float, float]:
        """The most that it can import and export. A figure that is not stated is guessed."""
        guess_kw = UNSTATED * max(self.share_kw, self.battery.kw)
        import_kw, export_kw = (
            kw if kw < UNSTATED_KW else guess_kw for kw in (self.import_kw, self.export_kw)
        )
        return float(import_kw), float(export_kw)

    @property
    def usable_kwh(self) -> float:
        """The part of the battery that is above its backup."""
        return max(self.battery.kwh - self.backup_kwh, 0.0)


def stricter_of(listed: Site, installed: Site) -> Site:
    """The listed site, with the lower of the two connections and the higher of the two backups (P8).

    Drivers turn a percentage into kWh by the listed battery. So if that is the larger, the installed backup
    grows with it, and stays the same part of the real battery. One too small to hold it keeps its real size.
    """
    if 0 < listed.battery.kwh < installed.backup_kwh:
        real = msgspec.structs.replace(listed.battery, kwh=installed.battery.kwh)
        listed = msgspec.structs.replace(listed, battery=real)
    growth = max(listed.battery.kwh / installed.battery.kwh, 1.0) if installed.battery.kwh else 1.0
    return msgspec.structs.replace(
        listed,
        import_kw=min(listed.import_kw, installed.import_kw),
        backup_kwh=max(listed.backup_kwh, min(growth * installed.backup_kwh, listed.battery.kwh)),
    )


def is_refitted(was: Site, now: Site) -> bool:
    """Whether anything but the share and the tariff differs."""
    return msgspec.structs.replace(now, tariff_id=was.tariff_id, share_kw=was.share_kw) != was


def uncurtailed_kw(sites: Iterable[Site]) -> float:
    """The summed export connections of those that are listed with nothing to limit their solar."""
    return sum(site.connection_kw[1] for site in sites if not (site.installed and site.curtails))


def stored_after(battery: Battery, stored_kwh: float, power_kw: float) -> float:
    """The energy in the battery after one interval at `power_kw` (positive is charging)."""
    if power_kw == 0:
        return stored_kwh
    flow_kw = power_kw * battery.efficiency if power_kw > 0 else power_kw / battery.efficiency
    return min(max(stored_kwh + flow_kw / INTERVALS_PER_HOUR, 0.0), battery.kwh)


class Branch(msgspec.Struct, frozen=True):
    """Caps on some of a feeder's sites, such as a spur's or a transformer's. They cover its branches too."""

    branch_id: str
    cap_kw: float
    firm_cap_kw: Amount | None = None  # as a feeder's
    # One frees most of its guard: journal/decisions/one-meter-vouches.md. None by default, since they
    # must be fitted. Adding or revoking one sets this.
    meters: Annotated[int, msgspec.Meta(ge=0, le=MAX_METERS)] = 0
    parent_id: str = HEAD  # of the branch that it lies inside, if any
    export_cap_kw: Amount | None = None  # the most that its sites may export; None for no limit


class Feeder(msgspec.Struct, frozen=True, cache_hash=True, dict=True):
    """One feeder as the roster lists it: its cap on the summed draw, its farms, and its meters."""

    FORMAT: ClassVar[int] = 4

    feeder_id: str
    cap_kw: float
    sites: tuple[Site, ...]  # sorted by site_id
    # With two meters the live loop needs no guard and no other reserve: `reserve.room_taken` says what that
    # frees. See journal/decisions/the-guard.md. Off by default, since it needs meters at the feeder's head.
    # Adding the first turns it on.
    metered: bool = False  # A meter at its head reports its draw.
    # The least time that the live loop allows for batteries to answer a signal. Farms may report more.
    response_s: Annotated[float, msgspec.Meta(ge=0, le=MAX_RESPONSE_S)] = 5.0
    # Above 0, sums keep enough noise for farms to answer after the cap is lowered; that gain was not
    # measured. It is 0 until a farm is invited, and the invitation sets it. See
    # journal/decisions/cheating-replicas.md.
    least_noise_kw: float = 0.0  # the highest floor in its farms' tokens; it outlasts a lowered cap
    # Farms whose listed connection the operator holds to be right, whatever load they report beyond it.
    overruled: tuple[str, ...] = ()
    # How many meters it is meant to have. With fewer than two, the live sum steers it.
    meters: Annotated[int, msgspec.Meta(ge=1, le=MAX_METERS)] = 2
    safety: Safety = 1.0  # multiplies the design rise
    # The design event, which the fallback allowance must withstand with no warning: all farms' demand rises
    # by this fraction, and their routines move by this many hours, either way.
    design_rise: DesignRise = 0.28
    design_shift_h: DesignShift = 1.0
    # Stated, it lets farms charge from the grid with no signal. Unstated by default, and then 0, since a farm
    # that is cut off can't hear of a cut. State it once the network operator has given its word.
    # journal/fixes/cap-check/an-assumed-firm-cap.md has the gain.
    firm_cap_kw: Amount | None = None  # the network operator's word that no temporary cap is lower
    # Stated, it is reserved in place of those sites' connections, which leave no room to charge until most
    # are installed. Unstated by default, since only the operator has the records, and too low a figure
    # breaches the cap. State it during a roll-out. See journal/fixes/live-loop/uninstalled-sites.md.
    uninstalled_peak_kw: Amount | None = None  # the highest summed load of the sites that are not installed
    # With no meter: line losses and other load that no farm measures, as a part of the farms' summed draw.
    losses: Losses = ASSUMED_LOSSES
    # With no meter: "connection" reserves for the most that one farm can hide. "declared" trusts farms'
    # declared peaks, so it covers a failed meter but not a planned lie. It gained 0.02 of the optimum on one
    # small fleet, and lost 0.07 on another. Choose it where a large connection is mostly unused, and its
    # owner is trusted. See journal/decisions/the-guard.md.
    guard: Guard = "connection"
    branches: tuple[Branch, ...] = ()  # sorted by branch_id
    export_cap_kw: Amount | None = None  # the most that it may export; None for no limit
    # The farms that are not summed where a new roster would have them, each with its section's branch.
    kept_sections: tuple[tuple[str, str], ...] = ()

    @property
    def has_two_meters(self) -> bool:
        """Whether it is meant to be steered by its meters. A summed branch needs the live sum of draws."""
        return self.metered and self.meters >= 2 and not self.tree.summed

    @property
    def smallest_cap_kw(self) -> float:
        """The lowest of its own nominal cap and its summed branches'."""
        return min([self.cap_kw, *(branch.cap_kw for branch in self.summed_branches)])

    @property
    def section_count(self) -> int:
        """How many totals its secure sums have: the head's, and each summed branch's. Any may be empty."""
        return 1 + len(self.tree.summed)

    @cached_property
    def sections(self) -> tuple[int, ...]:
        """By installed site, the number of the total that it is in."""
        return tuple(compress(self.tree.sections, (site.installed for site in self.sites)))

    @cached_property
    def summed_branches(self) -> tuple[Branch, ...]:
        """The branches that have sums, in the order of their sections. Parents come first."""
        by_id = {branch.branch_id: branch for branch in self.branches}
        return tuple(by_id[branch_id] for branch_id in self.tree.summed)

    @cached_property
    def tree(self) -> Tree:
        """How its branches lie inside each other, and which have sums."""
        parents = {branch.branch_id: branch.parent_id for branch in self.branches}
        places = [site.branch_id if site.branch_id in parents else HEAD for site in self.sites]
        kept = dict(self.kept_sections)
        rows = {row: kept[site.site_id] for row, site in enumerate(self.sites) if site.site_id in kept}
        return Tree(parents, places, rows)

    def sites_under(self, branch_id: str) -> tuple[Site, ...]:
        """The sites that a branch's caps cover, with those of the branches inside it."""
        return self._sites_by_branch.get(branch_id, ()) if branch_id else self.sites

    @cached_property
    def _sites_by_branch(self) -> dict[str, tuple[Site, ...]]:
        found: dict[str, list[Site]] = {}
        for site in self.sites:
            for branch_id in self.tree.path(site.branch_id):
                found.setdefault(branch_id, []).append(site)
        return {branch_id: tuple(sites) for branch_id, sites in found.items()}

    def on_branch(self, branch: Branch) -> "Feeder":
        """One of its branches, as a feeder of its own with no meter."""
        sites = self.sites_under(branch.branch_id)
        connections_kw = sum(site.connection_kw[0] for site in sites if not site.installed)
        return msgspec.structs.replace(
            self,
            cap_kw=branch.cap_kw,
            firm_cap_kw=branch.firm_cap_kw,
            sites=sites,
            metered=False,
            uninstalled_peak_kw=min(connections_kw, self.uninstalled_kw),
            branches=(),
            export_cap_kw=None,
        )

    def summed_on(self, branch: Branch) -> "Feeder":
        """`on_branch`, as the sections below it show it. Its other farms count as if not installed."""
        whole, below = self.on_branch(branch), self.tree.sections_below(branch.branch_id)
        seen = {site.site_id for site, at in zip(self.sites, self.tree.sections, strict=True) if at in below}
        loose_kw = sum(site.connection_kw[0] for site in whole.installed_sites if site.site_id not in seen)
        sites = (s if s.site_id in seen else msgspec.structs.replace(s, installed=False) for s in whole.sites)
        peak_kw = whole.uninstalled_kw + loose_kw
        return msgspec.structs.replace(whole, sites=tuple(sites), uninstalled_peak_kw=peak_kw)

    @property
    def lowest_cap_kw(self) -> float:
        """The lowest temporary cap that may come while a farm can't hear of it."""
        return min(self.firm_cap_kw or 0.0, self.cap_kw)

    @cached_property
    def installed_sites(self) -> tuple[Site, ...]:
        """The sites that have a controller, and so take part in rounds."""
        return tuple(site for site in self.sites if site.installed)

    @cached_property
    def connections_kw(self) -> tuple[float, float]:
        """The most that all its sites can import together, and export."""
        each_kw = [site.connection_kw for site in self.sites]
        return sum(kw for kw, _ in each_kw), sum(kw for _, kw in each_kw)

    @property
    def farms_by_tariff(self) -> dict[str, int]:
        """For each tariff that a site is on, how many of its sites are installed."""
        counts: dict[str, int] = {}
        for site in self.sites:
            counts[site.tariff_id] = counts.get(site.tariff_id, 0) + site.installed
        return counts

    @property
    def uncurtailed_kw(self) -> float:
        """That of all its sites."""
        return uncurtailed_kw(self.sites)

    @cached_property
    def uninstalled_kw(self) -> float:
        """The most that the uninstalled sites draw together: the operator's figure, or their connections."""
        each_kw = [site.connection_kw[0] for site in self.sites if not site.installed]
        return sum(each_kw) if self.uninstalled_peak_kw is None or not each_kw else self.uninstalled_peak_kw


def checked_id(text: str) -> str:
    """The text, if it can be a farm's or a feeder's id in a certificate and a URL; else ValueError."""
    if (
        not text.strip(". ")
        or not text.isprintable()
        or {"{", "}"} & set(text)
        or len(text.encode()) > MAX_ID_BYTES
    ):
        raise ValueError(f"{text[:80]!r} is not an id of 1 to {MAX_ID_BYTES} printable bytes, without braces")
    return text


def checked_new_id(text: str) -> str:
    """As `checked_id`, for one that is being added. A roster's file could not keep a space at either end."""
    if checked_id(text) != text.strip():
        raise ValueError(f"{text!r} begins or ends with a space; expected {text.strip()!r}")
    return text
