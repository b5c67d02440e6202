"""The client's calls for feeders and their branches."""

import math
from collections.abc import Sequence

from lowmere.core.grid.site import Guard
from lowmere.operator.connection import Calls, feeder_path, segment
from lowmere.replica.answers.feeders import CheckSettings, ListedConstraints


class Feeders(Calls):
    """Feeders: their permanent caps, cap checks and live loops. A figure that is None stays as it is."""

    def add(self, feeder: str, cap_kw: float, *, insist: bool = False) -> str:
        """Adds a feeder with no farms."""
        return self._api.change("POST", "feeders", {"feeder_id": feeder, "cap_kw": cap_kw}, insist)

    def set_cap(
        self, feeder: str, cap_kw: float, *, least_noise_kw: float | None = None, insist: bool = False
    ) -> str:
        """Changes a feeder's cap for good, if its shares fit."""
        body = {"cap_kw": cap_kw, "least_noise_kw": least_noise_kw}
        return self._api.change("POST", f"{feeder_path(feeder)}/nominal-cap", body, insist)

    def set_branch(
        self,
        feeder: str,
        branch: str,
        cap_kw: float,
        sites: Sequence[str] | None = None,
        *,
        firm_cap_kw: float | None = None,
        parent: str | None = None,
        export_cap_kw: float | None = None,
        move: bool = False,
        insist: bool = False,
    ) -> str:
        """Gives some of a feeder's farms a cap of their own. With `move`, they may leave other branches.

        What is None stays as it is. An empty `parent` is the feeder, and an infinite `export_cap_kw` is none.
        """
        body: dict[str, object] = {"branch_id": branch, "cap_kw": cap_kw, "firm_cap_kw": firm_cap_kw}
        body["site_ids"] = sites if sites is not None and len(sites) else None
        body |= {"move": True} if move else {}
        body |= {} if parent is None else {"parent_id": parent}
        if export_cap_kw is not None:
            body["export_cap_kw"] = None if export_cap_kw == math.inf else export_cap_kw
        return self._api.change("POST", f"{feeder_path(feeder)}/branches", body, insist)

    def remove_branch(self, feeder: str, branch: str) -> str:
        """Stops holding a branch's cap. Its farms and branches pass to its parent."""
        return self._api.change("DELETE", f"{feeder_path(feeder)}/branches/{segment(branch)}")

    def set_export_cap(self, feeder: str, kw: float | None, *, insist: bool = False) -> str:
        """Limits a feeder's export. None lifts the limit."""
        return self._api.change("POST", f"{feeder_path(feeder)}/export-cap", {"export_cap_kw": kw}, insist)

    def show_constraints(self, feeder: str) -> ListedConstraints:
        """A feeder's branches and its export cap."""
        return self._api.get(f"{feeder_path(feeder)}/constraints", ListedConstraints)

    def set_loop(
        self,
        feeder: str,
        *,
        metered: bool | None = None,
        meters: int | None = None,
        response_s: float | None = None,
    ) -> str:
        """Sets whether the signal goes by meters, how many there should be, or the batteries' delay."""
        body = {"metered": metered, "meters": meters, "response_s": response_s}
        return self._api.change("POST", f"{feeder_path(feeder)}/loop", body)

    def set_check(
        self,
        feeder: str,
        *,
        safety: float | None = None,
        design_rise: float | None = None,
        design_shift_h: float | None = None,
        firm_cap_kw: float | None = None,
        uninstalled_peak_kw: float | None = None,
        losses: float | None = None,
        guard: Guard | None = None,
        insist: bool = False,
    ) -> str:
        """Sets what the cap check must withstand, and what it may assume, from the next round."""
        body = {"safety": safety, "design_rise": design_rise, "design_shift_h": design_shift_h}
        body |= {"firm_cap_kw": firm_cap_kw, "uninstalled_peak_kw": uninstalled_peak_kw, "losses": losses}
        path = f"{feeder_path(feeder)}/check-settings"
        return self._api.change("POST", path, {**body, "guard": guard}, insist)

    def show_check(self, feeder: str) -> CheckSettings:
        """The settings of a feeder's cap check."""
        return self._api.get(f"{feeder_path(feeder)}/check-settings", CheckSettings)
