"""What the operator tells a feeder's cap check: how careful to be, and what it may assume."""

from msgspec.structs import replace

from lowmere.core.grid.plausibility import check_setting_doubts
from lowmere.core.grid.site import Amount, DesignRise, DesignShift, Guard, Losses, Safety
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.records import Head
from lowmere.replica.answers.feeders import CheckSettings
from lowmere.replica.api.feeders import register_of
from lowmere.replica.api.routes import Conflict, Done, PartialChange, RequestContext, Routes, refuse_doubts
from lowmere.replica.monitoring.roster_room import unseen_room
from lowmere.store.audit import AuditEvent
from lowmere.store.audit_kind import AuditKind
from lowmere.store.client import Get, Put, value_of
from lowmere.store.layout import FeederKeys

routes = Routes()


class CheckSettingsChange(PartialChange, frozen=True, forbid_unknown_fields=True):
    """What is left out stays as it is."""

    safety: Safety | None = None
    design_rise: DesignRise | None = None
    design_shift_h: DesignShift | None = None
    firm_cap_kw: Amount | None = None
    uninstalled_peak_kw: Amount | None = None
    losses: Losses | None = None
    guard: Guard | None = None


@routes.get("/api/v1/feeders/{feeder_id}/check-settings", role="viewer")
async def get_check_settings(call: RequestContext, feeder_id: str) -> CheckSettings:
    """What a feeder's cap check must withstand and may assume, and the room that its reserves take."""
    feeder = (await register_of(call, feeder_id)).feeder
    (heads,) = await call.client.read(Get(FeederKeys(feeder_id).head))
    head = value_of(heads, Head, None)
    return CheckSettings(
        feeder.safety,
        feeder.design_rise,
        feeder.design_shift_h,
        feeder.lowest_cap_kw,
        feeder.firm_cap_kw is not None,
        len(feeder.sites) - len(feeder.installed_sites),
        feeder.uninstalled_kw,
        feeder.uninstalled_peak_kw is not None,
        feeder.losses,
        feeder.guard,
        unseen_room(feeder, head.merge_state if head else b""),
    )


@routes.post("/api/v1/feeders/{feeder_id}/check-settings", role="operator")
async def set_check_settings(
    call: RequestContext, feeder_id: str, body: CheckSettingsChange, insist: bool = False
) -> Done:
    """Change the settings of a feeder's cap check, from the next round.

    A farm that is cut off keeps the fallback that it was last given.
    """
    given = body.given()
    words = ", ".join(
        f"{key} {value if isinstance(value, str) else format(value, 'g')}" for key, value in given.items()
    )
    what = AuditEvent(f"set the cap check of feeder {feeder_id}: {words}", AuditKind.FEEDER, feeder_id)
    register = await register_of(call, feeder_id)
    feeder = replace(register.feeder, **given)
    refuse_a_firm_cap_above(feeder.cap_kw, body.firm_cap_kw)
    refuse_doubts((each for each in check_setting_doubts(feeder) if each.field in given), insist)
    message = f"From the next round, the cap check of feeder {feeder_id} has {words}."
    if feeder.lowest_cap_kw < register.feeder.lowest_cap_kw:
        message += " Farms that are cut off keep a fallback that was sized under the old firm cap."
    if body.guard == "declared":
        message += " A farm that declares a low peak and then hides more can now breach the cap."
    await call.commit(what, Put(FeederKeys(feeder_id).roster, encode(feeder)))
    return Done(message)


def refuse_a_firm_cap_above(cap_kw: float, firm_cap_kw: float | None) -> None:
    """Raises Conflict if a feeder's or a branch's new firm cap is above its cap."""
    if (firm_cap_kw or 0) > cap_kw:
        raise Conflict(f"`firm_cap_kw`: found {firm_cap_kw:g}; expected at most the cap of {cap_kw:g}")
