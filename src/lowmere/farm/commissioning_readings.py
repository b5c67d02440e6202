"""The verdicts of `lowmere farm check`, and what it can tell from readings alone, with the battery idle."""

from typing import NamedTuple

from lowmere.core.grid.site import Site
from lowmere.devices.batteries import DeviceSample

IMPLAUSIBLE = 2.0  # times a rating
# Of the farm's size. A power that is 1,000 times too small is under this, and so is an inverter's night draw.
FAINT = 0.01
POWER_TOLERANCE = 0.3  # of a power on a display, which is read a little earlier than the driver's
# In percent: the most by which a late or rounded gauge differs from the display, and the least charge at
# which a wrong unit differs by more.
DISPLAY_TOLERANCE, LEAST_PERCENT = 2.0, 10.0


class Failed(Exception):
    """The installation is wrong, and must not go live. The message says what to change."""


class Undecided(Exception):
    """The check could not be finished. The message says why."""


class Displays(NamedTuple):
    """What the installer read on the devices' own displays; None where nothing was given."""

    percent: float | None = None
    grid_kw: float | None = None
    solar_kw: float | None = None


def refuse_wrong_readings(sample: DeviceSample, site: Site, shown: Displays) -> None:
    """Raise Failed for a figure that is impossible, or that differs from its display."""
    for name, kw, rated_kw in (
        ("grid", sample.grid_kw, max(site.import_kw, site.export_kw if sample.grid_kw < 0 else 0)),
        ("battery", sample.battery_kw, site.battery.kw),
        ("solar", sample.solar_kw, sum(site.connection_kw) + site.battery.kw),
    ):
        if abs(kw) > IMPLAUSIBLE * rated_kw:
            raise Failed(f"{name} reads {kw:,.0f} kW, and is rated at {rated_kw:g}: check its unit")
    if sample.solar_kw < -_faint_kw(site):
        raise Failed(f"solar reads {sample.solar_kw:.1f} kW: reverse the solar's sign")
    for name, kw, shown_kw in (
        ("grid", sample.grid_kw, shown.grid_kw),
        ("solar", sample.solar_kw, shown.solar_kw),
    ):
        if shown_kw is not None and not abs(kw - shown_kw) <= POWER_TOLERANCE * max(
            abs(shown_kw), _faint_kw(site)
        ):
            raise Failed(f"{name} reads {kw:.3g} kW, and its display {shown_kw:g}: check its unit and sign")
    part = sample.stored_kwh / (site.battery.kwh or 1)
    if (
        site.battery.kwh
        and shown.percent is not None
        and not abs(100 * part - shown.percent) <= DISPLAY_TOLERANCE
    ):
        raise Failed(
            f"the charge reads {part:.1%}, and the battery's display {shown.percent:g}%: "
            "check the charge's unit, and the battery's `kwh`"
        )


def rule_out_small_units(idle: DeviceSample, site: Site, shown: Displays, has_battery: bool) -> None:
    """Raise Undecided for a power that no step of the battery will test, and no display confirms."""
    faint = {}
    if shown.solar_kw is None and 0 < idle.solar_kw < _faint_kw(site):
        faint["solar"] = idle.solar_kw
    if shown.grid_kw is None and not has_battery and abs(idle.grid_kw) < _faint_kw(site):
        faint["grid"] = idle.grid_kw
    if shown.grid_kw is None and not has_battery and idle.solar_kw > max(idle.grid_kw, 0.0):
        raise Undecided("in this much sun, the grid's sign could be either way: give --grid-kw")
    for name, kw in faint.items():
        raise Undecided(
            f"{name} reads only {kw:.3g} kW, as it would in a wrong unit: check its unit, or give "
            f"--{name}-kw, the power on its own display"
        )


def rule_out_hidden_faults(idle: DeviceSample, site: Site, shown: Displays, tolerance_kw: float) -> None:
    """Raise Undecided if a wrongly installed battery would have given the same readings."""
    if (100 * idle.stored_kwh / site.battery.kwh if shown.percent is None else shown.percent) < LEAST_PERCENT:
        raise Undecided(
            f"a charge under {LEAST_PERCENT:g}% looks alike in any unit: check the charge's unit, or if "
            "the battery is that empty, charge it and try again"
        )
    is_unwatched = shown.percent is not None and abs(shown.grid_kw or 0.0) < _faint_kw(site)
    if is_unwatched and idle.solar_kw > 0 and idle.solar_kw + tolerance_kw > idle.grid_kw:
        raise Undecided(
            "in this much sun, the readings would be the same with every sign reversed: give --grid-kw, "
            "or try again at a terminal without --percent"
        )


def untried_scales(
    idle: DeviceSample, site: Site, shown: Displays, needs_display: bool, is_watched: bool
) -> dict[str, float | None]:
    """`Pass.untried_kw`. With `needs_display`, only a display shows a scale; if not, any plain power does."""
    plain_kw = None if needs_display else _faint_kw(site)
    is_unconfirmed, untried = needs_display and not is_watched, {}
    expected_kw = (0.0 if is_unconfirmed else idle.solar_kw) if shown.solar_kw is None else shown.solar_kw
    if not abs(idle.solar_kw - expected_kw) < POWER_TOLERANCE * expected_kw:  # 0 is alike in any unit.
        untried["solar"] = plain_kw
    if is_unconfirmed and shown.grid_kw is None and not (site.battery.kwh and site.battery.kw):
        untried["grid"] = plain_kw
    return untried


def _faint_kw(site: Site) -> float:
    return FAINT * max(site.share_kw, site.battery.kw, 10.0)
