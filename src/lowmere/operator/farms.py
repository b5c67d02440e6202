"""The client's calls for single farms."""

from collections.abc import Sequence
from pathlib import Path
from typing import TypedDict, Unpack

from lowmere.core.grid.plausibility import USUAL_BATTERY
from lowmere.errors import UserError
from lowmere.operator import invitations
from lowmere.operator.connection import Calls, segment
from lowmere.replica.answers.farms import ListedFarm

NO_BATTERY = {"battery_kwh": 0, "battery_kw": 0} | USUAL_BATTERY


class Figures(TypedDict, total=False):
    """A farm's figures, as in sites.csv. One that is None counts as left out."""

    share_kw: float | None
    import_kw: float | None
    export_kw: float | None
    battery_kwh: float | None
    battery_kw: float | None
    efficiency: float | None
    wear_per_kwh: float | None
    backup_kwh: float | None
    installed: bool | None
    tariff_id: str | None
    curtails: bool | None
    timeout_s: float | None


class Farms(Calls):
    """The farms on the rosters, and their keys."""

    def list(self, feeder: str = "") -> Sequence[ListedFarm]:
        """Every farm's figures, standing, software and faults; or those of one feeder's farms."""
        return self._api.get(f"farms?feeder_id={segment(feeder)}", list[ListedFarm])

    def add(
        self, site_id: str, feeder: str, *, branch: str = "", insist: bool = False, **figures: Unpack[Figures]
    ) -> str:
        """Puts a farm on a roster, if its share fits. It needs at least `share_kw` and `import_kw`."""
        place = {"site_id": site_id, "feeder_id": feeder, "branch_id": branch}
        said = self._api.change("POST", "farms", place | NO_BATTERY | (given := _given(figures)), insist)
        assumed = [f"{name} = {figure:g}" for name, figure in USUAL_BATTERY.items() if name not in given]
        return f"Assumed {' and '.join(assumed)}. {said}" if assumed and given.get("battery_kwh") else said

    def change(self, site_id: str, *, insist: bool = False, **figures: Unpack[Figures]) -> str:
        """Changes the figures that are given."""
        return self._api.change("POST", _path(site_id), _given(figures), insist)

    def overrule(self, site_id: str, *, undo: bool = False) -> str:
        """Stops reserving for load that a farm reports beyond its connection."""
        return self._api.change("POST", f"{_path(site_id)}/overrule", {"undo": undo})

    def invite(self, site_id: str, *, days: float = 14, keys: Path | str | None = None) -> str:
        """A token for `lowmere farm join`, which voids the farm's earlier one."""
        listed = self._api.get(f"farms?site_id={_named(site_id)}", list[ListedFarm])
        (tokens,) = invitations.invite(self._api, self._keys(keys), days, listed, {})
        return tokens[site_id]

    def invite_all(self, file: Path | str, *, days: float = 14, keys: Path | str | None = None) -> int:
        """Writes a token for each farm that has yet to join into a new CSV file. Returns how many."""
        return invitations.invite_into_file(self._api, self._keys(keys), days, self.list(), Path(file))

    def invite_new(self, file: Path | str, *, days: float = 14, keys: Path | str | None = None) -> int:
        """Adds a token to a CSV file for each farm with neither keys nor a token. It voids and loses none."""
        return invitations.invite_new(self._api, self._keys(keys), days, self.list(), Path(file))

    def rotate(self, site_id: str) -> str:
        """Has a farm replace its own keys."""
        return self._api.change("POST", f"{_path(site_id)}/rotate")

    def rotate_all(self) -> str:
        """Has every farm that has joined replace its own keys."""
        return self._api.change("POST", "rotate-farms", {})

    def revoke(self, site_id: str) -> str:
        """Shuts a farm's keys out for good. It stays on the roster, and is reserved for."""
        return self._api.change("POST", f"{_path(site_id)}/revoke")

    def remove(self, site_id: str) -> str:
        """Takes a farm that no longer draws from the feeder off its roster."""
        return self._api.change("DELETE", _path(site_id))

    def _keys(self, given: Path | str | None) -> Path:
        return Path(given or self._api.config.parent / "keys")


def _path(site_id: str) -> str:
    return f"farms/{_named(site_id)}"


def _named(site_id: str) -> str:
    if not site_id:  # The API would take that for every farm.
        raise UserError("`site_id` is empty; name one farm")
    return segment(site_id)


def _given(figures: Figures) -> dict[str, object]:
    return {name: value for name, value in figures.items() if value is not None}
