"""Routes to add and change feeders and their farms. No change may take the shares over the cap."""

from datetime import UTC, datetime

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.grid.plausibility import USUAL_PRICE, cap_doubts, new_cap_doubts, site_doubts
from lowmere.core.grid.roster_diff import uninstalled_peak_after
from lowmere.core.grid.site import (
    MAIN_TARIFF,
    Amount,
    Battery,
    Efficiency,
    Feeder,
    Site,
    Timeout,
    checked_new_id,
)
from lowmere.core.protocol.price_book import checked_tariff_id
from lowmere.core.secagg.noise import NoiseFloor
from lowmere.replica.answers.farms import CapKw, EnrolmentStatus, FarmRow, ListedFarm
from lowmere.replica.api.feeders import chosen, for_feeders, home_of, put_roster, read_sizes, register_of
from lowmere.replica.api.roster_change import Stored, change_to, checked, resized, writes_for
from lowmere.replica.api.routes import (
    Conflict,
    Done,
    PartialChange,
    RequestContext,
    Routes,
    Stale,
    refuse_doubts,
)
from lowmere.replica.api.tariff import unknown_tariff_doubts
from lowmere.replica.owner.status_records.farm_reports import read_reports
from lowmere.replica.ownership.heartbeat import refuse_if_outvoted
from lowmere.store.all_feeders import for_all
from lowmere.store.audit import AuditEvent
from lowmere.store.audit_kind import AuditKind
from lowmere.store.credentials import NEW, Register

routes = Routes(use_the_clock=True)

NEEDS_THE_INSTALLER = (
    " The farm uses no higher connection or lower backup than is in its farm.toml, "
    "so its installer may have to change that too."
)


class NewFarm(FarmRow, frozen=True, forbid_unknown_fields=True):
    """A farm to put on a roster: a row of sites.csv."""

    def __post_init__(self) -> None:
        checked_new_id(self.site_id)
        checked_tariff_id(self.tariff_id)


class FarmChange(PartialChange, frozen=True):
    """New figures for a farm. What is left out stays as it is."""

    share_kw: Amount | None = None
    battery_kwh: Amount | None = None
    battery_kw: Amount | None = None
    efficiency: Efficiency | None = None
    wear_per_kwh: Amount | None = None
    import_kw: CapKw | None = None
    export_kw: Amount | None = None
    backup_kwh: Amount | None = None
    installed: bool | None = None
    tariff_id: str | None = None
    curtails: bool | None = None
    timeout_s: Timeout | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.tariff_id is not None:
            checked_tariff_id(self.tariff_id)


class Overruling(Struct, frozen=True, forbid_unknown_fields=True):
    """Whether to begin or to end the overruling of a farm's reported load."""

    undo: bool = False


class NewFeeder(Struct, frozen=True, forbid_unknown_fields=True):
    """A feeder to add."""

    feeder_id: str
    cap_kw: CapKw

    def __post_init__(self) -> None:
        checked_new_id(self.feeder_id)


class NewCap(Struct, frozen=True, forbid_unknown_fields=True):
    """A feeder's new nominal cap."""

    cap_kw: CapKw
    least_noise_kw: NoiseFloor | None = None  # Farms whose own floor is then above the noise refuse checks.


@routes.get("/api/v1/farms", role="viewer")
async def list_farms(call: RequestContext, feeder_id: str = "", site_id: str = "") -> list[ListedFarm]:
    """Every farm, or those of one feeder, or one farm."""
    await refuse_if_outvoted(call.client)
    sizes = await read_sizes(call)
    no_farm_moved = list(call.conditions)
    if site_id:
        registers = [await home_of(call, site_id)]
    else:
        registers = list((await for_feeders(call, chosen(sizes, feeder_id or None), register_of)).values())
    listed, farms = {each.feeder.feeder_id: len(each.sites) for each in registers}, []
    by_feeder = await for_all(call.client, listed, read_reports)
    for register, reports in zip(registers, by_feeder.values(), strict=True):
        for each in [site_id] if site_id else register.sites:
            farm, report = _listed(call, register, each), reports.get(each)
            farms.append(replace(farm, software=report.software, faults=report.faults) if report else farm)
    if not (await call.client.txn(no_farm_moved, ())).succeeded:
        raise Stale  # It could be listed on both feeders.
    return farms


@routes.post("/api/v1/farms", role="operator")
async def add_farm(call: RequestContext, body: NewFarm, insist: bool = False) -> Done:
    """Put a farm on a feeder's roster. It is reserved for from the next round, and joins by invitation."""
    what = f"added farm {body.site_id} to feeder {body.feeder_id}, with a share of {body.share_kw:g} kW"
    event = AuditEvent(what, AuditKind.FARM_ADDED, f"{body.feeder_id}/{body.site_id}")
    sizes = await read_sizes(call)  # This is what keeps an id to one feeder.
    if home := await call.homes.find(call.client, body.site_id):
        raise Conflict(f"{body.site_id} is already on feeder {home.feeder.feeder_id}")
    register = await register_of(call, body.feeder_id)
    change = await change_to(call, register, _with(register, _site(body)))
    refuse_doubts(site_doubts(_site(body), register.feeder.cap_kw, USUAL_PRICE), insist)
    refuse_doubts(await unknown_tariff_doubts(call, body.tariff_id), insist)
    await call.commit(event, *change.writes, resized(sizes, [change.after.feeder]))
    raised, warning = _raised_peak_in_words(register.feeder, change.after.feeder), change.warning
    return Done(
        f"{body.site_id} is on the roster.{raised}{warning} Next: `lowmere farms invite {body.site_id}`."
    )


@routes.post("/api/v1/farms/{site_id}", role="operator")
async def change_farm(call: RequestContext, site_id: str, body: FarmChange, insist: bool = False) -> Done:
    """Change a farm's share, battery, connection, backup or tariff, or whether it is installed.

    A lowered share is free for others once the farm has confirmed it, or after a week.
    """
    changes = (
        f"{key} {value:{'' if isinstance(value, str) else 'g'}}" for key, value in body.given().items()
    )
    what = f"changed farm {site_id}: " + ", ".join(changes)
    register, now_s = await home_of(call, site_id), call.clock.now_s()
    was, site = register.sites[site_id], _site(replace(_listed(call, register, site_id), **body.given()))
    change = await change_to(call, register, _with(register, site))
    doubts = site_doubts(site, register.feeder.cap_kw, USUAL_PRICE)
    accepted = {each.field for each in site_doubts(was, register.feeder.cap_kw, USUAL_PRICE)}
    refuse_doubts((each for each in doubts if each.field not in accepted - body.given().keys()), insist)
    refuse_doubts(await unknown_tariff_doubts(call, body.tariff_id or MAIN_TARIFF), insist)
    event = AuditEvent(what, AuditKind.FARM_CHANGED, site_id, body.share_kw)
    await call.commit(event, *change.writes)
    held_kw = change.after.of(site_id).held_at(now_s)
    held = f" Its old {held_kw:g} kW stay taken until it confirms, or for a week." if held_kw else ""
    is_looser = site.import_kw > was.import_kw or site.backup_kwh < was.backup_kwh
    raised = _raised_peak_in_words(register.feeder, change.after.feeder)
    return Done(f"{site_id} is changed.{held}{raised}{NEEDS_THE_INSTALLER * is_looser}{change.warning}")


@routes.post("/api/v1/farms/{site_id}/overrule", role="operator")
async def overrule_farm(call: RequestContext, site_id: str, body: Overruling) -> Done:
    """Hold a farm's listed import_kw to be right, and stop reserving for load that it reports beyond that.

    If the load is real, the cap can then be breached. The order ends when the farm's import_kw is changed.
    """
    register = await home_of(call, site_id)
    listed = f"its listed {register.sites[site_id].import_kw:g} kW"
    others = set(register.feeder.overruled) - {site_id}
    feeder = replace(register.feeder, overruled=tuple(sorted(others if body.undo else others | {site_id})))
    if body.undo:
        what = f"ended the overruling of farm {site_id}"
        done = f"From its next report, load of {site_id} beyond {listed} is reserved for."
    else:
        what = f"overruled farm {site_id}: it draws no more than {listed}"
        done = (
            f"From the next round, nothing is reserved for {site_id} beyond {listed}. If it really "
            f"draws more, the cap can be breached. `lowmere farms overrule {site_id} --undo` undoes this."
        )
    await call.commit(AuditEvent(what), put_roster(feeder))
    return Done(done)


@routes.delete("/api/v1/farms/{site_id}", role="operator")
async def remove_farm(call: RequestContext, site_id: str) -> Done:
    """For a farm that no longer draws from the feeder: nothing is reserved for it, and its share is free."""
    sizes = await read_sizes(call)
    register = await home_of(call, site_id)
    others = tuple(site for site in register.feeder.sites if site.site_id != site_id)
    change = await change_to(call, register, replace(register.feeder, sites=others))
    event = AuditEvent(f"removed farm {site_id}{change.cancelled}", AuditKind.FARM_REMOVED, site_id)
    await call.commit(event, *change.writes, resized(sizes, [change.after.feeder]))
    warning = " Its own limits are cancelled. `lowmere apply` moves a farm with them." * bool(
        change.lost_caps
    )
    warning += change.warning
    return Done(f"{site_id} is off the roster, and its share is free.{warning}")


@routes.post("/api/v1/feeders", role="operator")
async def add_feeder(call: RequestContext, body: NewFeeder, insist: bool = False) -> Done:
    """Add a feeder with no farms. Its rounds are refused until it has enough for a secure sum."""
    feeder = Feeder(body.feeder_id, body.cap_kw, ())
    refuse_doubts(cap_doubts(feeder), insist)
    what = f"added feeder {feeder.feeder_id}, with a cap of {feeder.cap_kw:g} kW"
    event = AuditEvent(what, AuditKind.FEEDER, feeder.feeder_id)
    sizes = await read_sizes(call)
    if feeder.feeder_id in sizes:
        raise Conflict(f"there is already a feeder {feeder.feeder_id}")
    stored = Stored.empty(feeder)
    change = await writes_for(call, stored, checked(stored, feeder, call.clock.now_s()))
    await call.commit(event, *change.writes, resized(sizes, [feeder]))
    return Done(f"Feeder {feeder.feeder_id} is added. Next: `lowmere farms add`.")


@routes.post("/api/v1/feeders/{feeder_id}/nominal-cap", role="operator")
async def set_nominal_cap(call: RequestContext, feeder_id: str, body: NewCap, insist: bool = False) -> Done:
    """Change a feeder's cap for good. It is refused if the shares don't fit.

    The live signal goes by it at once. Under a lower one, farms go to their shares until a round has been
    checked against it.
    """
    register = await register_of(call, feeder_id)
    feeder = replace(register.feeder, cap_kw=body.cap_kw)
    if body.least_noise_kw is not None:
        feeder = replace(feeder, least_noise_kw=body.least_noise_kw)
    change = await change_to(call, register, feeder)
    refuse_doubts(list(cap_doubts(feeder)) or new_cap_doubts(body.cap_kw, register.feeder.cap_kw), insist)
    consequence = change.fallback
    if body.cap_kw > register.feeder.cap_kw and change.after.enrolments != register.enrolments:
        consequence = " Under a temporary cap, each farm keeps its part of the cap until it confirms this."
    what = f"set the cap of feeder {feeder_id} to {body.cap_kw:g} kW"
    event = AuditEvent(what, AuditKind.NOMINAL_CAP, feeder_id, body.cap_kw)
    await call.commit(event, *change.writes)
    return Done(f"The cap of feeder {feeder_id} is {body.cap_kw:g} kW.{consequence}")


def _with(register: Register, site: Site) -> Feeder:
    """The roster with this farm added or changed."""
    sites = register.sites | {site.site_id: site}
    peak_kw = uninstalled_peak_after(register.feeder, [site])
    return replace(
        register.feeder, sites=tuple(sites[each] for each in sorted(sites)), uninstalled_peak_kw=peak_kw
    )


def _raised_peak_in_words(before: Feeder, after: Feeder) -> str:
    if after.uninstalled_peak_kw == before.uninstalled_peak_kw:
        return ""
    return (
        f" With its connection, the uninstalled sites' peak is taken as {after.uninstalled_peak_kw:g} kW: "
        f"correct that with `lowmere feeders set-check {after.feeder_id} --uninstalled-peak-kw`."
    )


def _listed(call: RequestContext, register: Register, site_id: str) -> ListedFarm:
    site, enrolment, now_s = register.sites[site_id], register.of(site_id), call.clock.now_s()
    battery, is_invited = site.battery, now_s < enrolment.invited_until_s
    unjoined: EnrolmentStatus = "invited" if is_invited else "new"
    return ListedFarm(
        site_id,
        register.feeder.feeder_id,
        site.share_kw,
        battery.kwh,
        battery.kw,
        battery.efficiency,
        battery.wear_per_kwh,
        site.import_kw,
        site.export_kw,
        site.backup_kwh,
        site.installed,
        tariff_id=site.tariff_id,
        branch_id=site.branch_id,
        curtails=site.curtails,
        timeout_s=site.timeout_s,
        standing="revoked" if enrolment.revoked else unjoined if enrolment.key == NEW.key else "joined",
        invited_until=datetime.fromtimestamp(int(enrolment.invited_until_s), UTC) if is_invited else None,
        held_kw=enrolment.held_at(now_s),
        must_rotate=enrolment.must_rotate and not enrolment.revoked,
        asked_kw=enrolment.asked_kw,
        overruled=site_id in register.feeder.overruled,
    )


def _site(row: FarmRow) -> Site:
    """The farm as the roster holds it. Raises Conflict if its backup is more than its battery."""
    battery = Battery(row.battery_kwh, row.battery_kw, row.efficiency, row.wear_per_kwh)
    if row.backup_kwh > battery.kwh:
        raise Conflict(f"backup_kwh would be {row.backup_kwh:g}, above the battery_kwh of {battery.kwh:g}")
    export_kw = row.import_kw if row.export_kw is None else row.export_kw
    return Site(
        row.site_id,
        row.share_kw,
        battery,
        row.import_kw,
        export_kw,
        row.backup_kwh,
        row.installed,
        tariff_id=row.tariff_id,
        branch_id=row.branch_id,
        curtails=row.curtails,
        timeout_s=row.timeout_s,
    )
