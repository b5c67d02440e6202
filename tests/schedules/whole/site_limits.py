"""Holds each farm that must have heard its own timed limit to that limit."""

from collections import Counter
from collections.abc import Collection, Mapping, Set

from tests.schedules.checker import Breach
from tests.schedules.whole.plant import Flow

OVER_S = 30  # for which a prompt farm may be over its limit, as after a step in load
SLACK_KW = 1.0

Limit = tuple[str, str, float]  # the direction, the site and its kW


class SiteLimitRules:
    def __init__(self, late_s: float) -> None:
        self.cases = Counter[str]()  # seconds that were judged, by direction
        self._most_s = OVER_S + 2 * late_s
        self._confirmed_s: dict[Limit, float] = {}
        self._kept_s: dict[Limit, float] = {}  # when each that has been heard was last kept
        self._timed: set[Limit] = set()

    def confirmed(self, now_s: float, direction: str, site_id: str, cap_kw: float) -> None:
        self._confirmed_s.setdefault((direction, site_id, cap_kw), now_s)

    def cancelled(self) -> None:
        self._confirmed_s.clear()
        self._kept_s.clear()

    def signalled(self, now_s: float, site_id: str, known_s: float) -> None:
        """The farm has heard from an owner that knew all that was confirmed by `known_s`."""
        for limit, at_s in self._confirmed_s.items():
            if limit[1] == site_id and at_s < known_s:
                self._kept_s.setdefault(limit, now_s)

    def stepped(self, now_s: float, limits: Set[Limit]) -> None:
        """These timed limits are in force, and their farms must have heard them."""
        for limit in self._timed - limits:
            del self._kept_s[limit]
        self._kept_s |= dict.fromkeys(limits - self._timed, now_s)
        self._timed = limits

    def lost_by(self, site_ids: Collection[str]) -> None:
        """Their disks are lost or old, which is limit L7."""
        self._confirmed_s = {
            each: at_s for each, at_s in self._confirmed_s.items() if each[1] not in site_ids
        }
        self._kept_s = {each: at_s for each, at_s in self._kept_s.items() if each[1] not in site_ids}

    def flowed(self, now_s: float, farms: Mapping[str, Flow]) -> None:
        """No charging or curtailment passes a limit on import, and no sun that can be cut one on export."""
        for limit, kept_s in self._kept_s.items():
            direction, site_id, cap_kw = limit
            flow = farms[site_id]
            draw_kw = flow.load_kw + flow.battery_kw
            if direction == "import":
                over_kw = draw_kw - max(cap_kw, flow.idle_kw)
            else:
                over_kw = -draw_kw - max(cap_kw, -flow.dark_kw)
            self.cases[direction] += 1
            if over_kw <= SLACK_KW or not flow.is_sound:
                self._kept_s[limit] = now_s
            elif now_s - kept_s > self._most_s:
                raise Breach(
                    f"SITE_LIMIT: {site_id} draws {draw_kw:.1f} kW, with an {direction} limit of {cap_kw}"
                )
