"""A feeder's farms as arrays, and what public figures and reported peaks say about any group of them."""

from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.core.grid.history import MAX_READING_KW
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.limits import settings
from lowmere.core.limits.peaks import MOST_ROUNDED_DOWN
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.limits.state import Jump
from lowmere.core.secagg.ranges import GridConnection

CONNECTION_SLACK = 1.1  # a report may be this far over the farm's connection, since it is rounded
OVER_LISTING = "it reports more load than its listed connection"  # why such a farm is named
MOST_TOLD = 3  # farms beyond their connections that get an alarm each


class OverListing(NamedTuple):
    """Farms that report more load than their listed connections, to which the secure sum clips them."""

    peaks_kw: Floats = np.zeros((0, DAY_PARTS))  # farm x part of the day
    import_kw: Floats = np.zeros(0)

    def excess_kw(self, factor: float, counted: float | Floats = 1.0) -> Floats:
        """Per slot, the sum over farms of max(factor * peak - counted * import_kw, 0).

        `counted` is the part of their connections that is in the sum or the reserve already.
        """
        raised_kw = factor * np.repeat(self.peaks_kw, DAY // DAY_PARTS, axis=1)
        excess_kw: Floats = (raised_kw - counted * self.import_kw[:, None]).clip(0).sum(0)
        return excess_kw


class Group:
    """Some of a feeder's farms. Arrays are per slot."""

    def __init__(self, kwh: Floats, kw: Floats, scale_kw: Floats, peaks_kw: Floats) -> None:
        self.count = len(kwh)
        self.import_kw = self.export_kw = 0.0  # by their listed connections; set only for absent farms
        self.highest_kw = np.zeros(DAY)  # their highest demand, as far as earlier sums showed it
        self.guessed_kw = np.zeros(DAY)  # the part of `peak_kw` that is of farms which never reported
        self.hidden_kw = np.zeros(DAY)  # the part of `peak_kw` that only `Roster._hidden_kw` vouches for
        self.over_listing = OverListing()  # `peak_kw` counts these farms only as far as their connections
        self.scale_kw = float(scale_kw.sum())
        self.peak_kw = np.repeat(peaks_kw.sum(0), DAY // DAY_PARTS)
        self.largest_peak_kw = float(peaks_kw.max(initial=0))
        self.peak_squares = np.repeat((peaks_kw**2).sum(0), DAY // DAY_PARTS)
        # What all would charge is concave in the allowance, with a bend where each reaches its full power.
        owners = (kwh > 0) & (kw > 0)
        order = np.argsort(kw[owners] / kwh[owners], kind="stable")
        kwh, kw = kwh[owners][order], kw[owners][order]
        self.kwh = float(kwh.sum())
        self._bends = np.concatenate([[0], kw / kwh])
        self._bends_kw = np.concatenate([[0], kw.cumsum() + kw / kwh * (self.kwh - kwh.cumsum())])

    def charging_kw(self, allowance: Floats) -> Floats:
        """sum over farms of clip(allowance * kWh, 0, kW)"""
        return np.asarray(np.interp(allowance, self._bends, self._bends_kw))

    def allowance_for(self, charging_kw: Floats) -> Floats:
        """The least allowance at which the group could charge `charging_kw`; 0 if that is not positive."""
        return np.asarray(np.interp(charging_kw, self._bends_kw, self._bends))


class Roster:
    """A feeder's installed farms as arrays, to be split into the checked farms and the rest."""

    def __init__(self, feeder: Feeder) -> None:
        sites = feeder.installed_sites
        self._index = {site.site_id: index for index, site in enumerate(sites)}
        self._kwh = np.array([site.battery.kwh for site in sites], np.float64)
        self._kw = np.array([site.battery.kw for site in sites], np.float64)
        self._scale_kw = np.maximum([site.share_kw for site in sites], self._kw)
        self._share_kw = np.array([site.share_kw for site in sites], np.float64)
        connections_kw = np.array([GridConnection.of(site) for site in sites], np.float64).reshape(-1, 2)
        self._import_kw, self._export_kw = connections_kw.T
        self._most_kw = CONNECTION_SLACK * self._import_kw
        self._overruled = self._index.keys() & feeder.overruled
        self.widest_kw = float(connections_kw.sum(1).max(initial=0))  # the most that one farm can move a sum
        self._cap_kw = max(feeder.cap_kw - feeder.uninstalled_kw, 0.0)  # what installed farms can fill
        self.count = len(sites)
        self.kwh = float(self._kwh[self._kw > 0].sum())
        self.batteries = Group(self._kwh, self._kw, self._scale_kw, np.zeros((self.count, DAY_PARTS)))

    def remember(self, peaks: Mapping[str, bytes], reports: Mapping[str, bytes]) -> dict[str, bytes]:
        """The peaks of the farms now on the feeder.

        A report that no meter could have made leaves the last one standing. Those of a farm that the operator
        has overruled are cut to its connection.
        """
        ids = [site_id for site_id, report in reports.items() if report and site_id in self._index]
        reported_kw = unpack(b"".join(reports[site_id] for site_id in ids)).reshape(-1, DAY_PARTS)
        plausible = (reported_kw.min(1) >= 0) & (reported_kw.max(1) <= 2 * MAX_READING_KW)
        known = {**peaks, **{ids[row]: reports[ids[row]] for row in np.flatnonzero(plausible)}}
        for site_id in known.keys() & self._overruled:
            known[site_id] = pack(unpack(known[site_id]).clip(max=self._import_kw[self._index[site_id]]))
        return {site_id: known[site_id] for site_id in self._index if site_id in known}

    def over_connection(self, peaks: Mapping[str, bytes]) -> dict[str, float]:
        """The highest peak of each farm that is further beyond its connection than rounding explains."""
        ids = [site_id for site_id in peaks if site_id in self._index]
        highest_kw = unpack(b"".join(peaks[site_id] for site_id in ids)).reshape(-1, DAY_PARTS).max(1)
        over = np.flatnonzero(highest_kw > self._most_kw[self._rows(ids)])
        return {ids[row]: float(highest_kw[row]) for row in over}

    def connection_alarms(self, peaks_kw: Mapping[str, float]) -> tuple[Alarm, ...]:
        """A sentence for each of the largest peaks from `over_connection`, and one for the rest."""
        listed_kw = {i: self._import_kw[self._index[i]] for i in peaks_kw if i in self._index}
        worst = sorted(listed_kw, key=lambda i: (listed_kw[i] - peaks_kw[i], i))
        texts = [
            f"{site_id} reports a peak of {peaks_kw[site_id]:.0f} kW, beyond its listed connection of "
            f"{listed_kw[site_id]:.0f} kW. The excess is reserved for: check the roster"
            for site_id in worst[:MOST_TOLD]
        ]
        if more := len(worst[MOST_TOLD:]):
            texts.append(f"more farms report peaks beyond their listed connections: {more}")
        return tuple(Alarm(AlarmKind.BEYOND_CONNECTION, text) for text in texts)

    def missing_from(self, checked: Iterable[str]) -> list[str]:
        """The farms with batteries that are not among these."""
        return sorted(i for i in self._index.keys() - set(checked) if self._kwh[self._index[i]])

    def outside(self, site_ids: Iterable[str]) -> set[str]:
        """The farms that are not among these."""
        return self._index.keys() - set(site_ids)

    def import_kw_of(self, site_ids: Iterable[str]) -> float:
        """The most that these farms can draw together."""
        return float(self._import_kw[self._rows(site_ids)].sum())

    def most_demand_kw(self, peaks: Mapping[str, bytes], site_ids: set[str]) -> Floats:
        """By slot, the most that these farms' mean demand can be: their peaks, each within its connection."""
        peaks_kw, unreported = self._peaks_kw({i: peaks[i] for i in site_ids if i in peaks})
        means_kw = np.where(unreported[:, None], np.inf, MOST_ROUNDED_DOWN * peaks_kw)
        most_kw = np.minimum(means_kw, self._import_kw[:, None])[self._rows(site_ids)]
        return np.repeat(most_kw.sum(0), DAY // DAY_PARTS)

    def batteries_of(self, site_ids: Iterable[str]) -> Group:
        """These farms, with no load."""
        rows = self._rows(site_ids)
        return Group(self._kwh[rows], self._kw[rows], self._scale_kw[rows], np.zeros((len(rows), DAY_PARTS)))

    def most_hidden_kw(self, peaks: Mapping[str, bytes], checked: Iterable[str], allowance: Floats) -> Floats:
        """Candidate x slot: the most that any one checked farm draws, and so could leave out of the sum.

        That is its reported peak and its charging, within its connection.
        """
        rows = self._rows(checked)
        load_kw = np.repeat(self._peaks_kw(peaks)[0][rows], DAY // DAY_PARTS, axis=1)
        kwh, kw, import_kw = (each[rows, None] for each in (self._kwh, self._kw, self._import_kw))
        draws_kw = (np.minimum(load_kw + (each * kwh).clip(0, kw), import_kw) for each in allowance)
        return np.array([each.max(0, initial=0) for each in draws_kw])

    def split(
        self,
        peaks: Mapping[str, bytes],
        checked: Iterable[str],
        without_readings: Iterable[str] = (),
        jumps: Mapping[str, Jump] | None = None,
    ) -> tuple[Group, Group]:
        """The checked farms and the rest. Farms `without_readings` have lost them since their `peaks`.

        Farms that never reported are guessed from the others' peaks before any `jumps`. A jump is rounded up,
        and makes no other herd smaller.
        """
        peaks_kw, unreported = self._peaks_kw(peaks)
        peaks_kw[unreported] = settings.UNREPORTED_PEAK * self._scale_kw[unreported, None]
        inside, has_lost = np.zeros((2, self.count), bool)
        inside[self._rows(checked)] = has_lost[self._rows(without_readings)] = True
        over = ~unreported & (peaks_kw.max(1) > self._import_kw)
        over_listing = [OverListing(peaks_kw[over & i], self._import_kw[over & i]) for i in (inside, ~inside)]
        peaks_kw[over] = np.minimum(peaks_kw[over], self._most_kw[over, None])
        present = Group(self._kwh[inside], self._kw[inside], self._scale_kw[inside], peaks_kw[inside])
        settled_kw = peaks_kw.copy()
        for site_id, jump in (jumps or {}).items():
            if (row := self._index.get(site_id)) is not None:
                settled_kw[row] = peaks_kw[row].clip(max=jump.from_kw)
        hidden_kw = self._hidden_kw(settled_kw[~unreported], int(unreported.sum()))
        # A checked farm with no history put its scale in the sum, and the rest is reserved for.
        usual_kw = peaks_kw[~unreported].sum(0) / max((~unreported).sum(), 1)
        newcomer_kw = np.minimum(hidden_kw, settings.UNREPORTED_MOST * usual_kw)
        newcomers_kw = (newcomer_kw - self._scale_kw[unreported & inside, None]).clip(0).sum(0)
        newcomers_kw += (peaks_kw - self._scale_kw[:, None])[has_lost & inside].clip(0).sum(0)
        guesses_kw = self._guesses_kw(settled_kw, unreported)
        peaks_kw[unreported] = np.maximum(guesses_kw, hidden_kw)
        absent = Group(self._kwh[~inside], self._kw[~inside], self._scale_kw[~inside], peaks_kw[~inside])
        absent.peak_kw += np.repeat(newcomers_kw, DAY // DAY_PARTS)
        beyond_guesses_kw = (peaks_kw[unreported] - guesses_kw)[~inside[unreported]].sum(0)
        absent.hidden_kw = np.repeat(beyond_guesses_kw, DAY // DAY_PARTS)
        absent.guessed_kw = np.repeat(peaks_kw[unreported & ~inside].sum(0), DAY // DAY_PARTS)
        present.over_listing, absent.over_listing = over_listing
        absent.import_kw = float(self._import_kw[~inside].sum())
        absent.export_kw = float(self._export_kw[~inside].sum())
        return present, absent

    def _peaks_kw(self, peaks: Mapping[str, bytes]) -> tuple[Floats, NDArray[np.bool_]]:
        """The reported peaks as farm x part of the day, and which farms have none, and so a row of zeros."""
        ids = [site_id for site_id in peaks if site_id in self._index]
        peaks_kw, unreported = np.zeros((self.count, DAY_PARTS)), np.ones(self.count, bool)
        peaks_kw[self._rows(ids)] = unpack(b"".join(peaks[i] for i in ids)).reshape(-1, DAY_PARTS)
        unreported[self._rows(ids)] = False
        return peaks_kw, unreported

    def _guesses_kw(self, peaks_kw: Floats, unreported: NDArray[np.bool_]) -> Floats:
        """Guesses shrink towards the shares where they would overfill the feeder and refuse every round."""
        guesses_kw: Floats = peaks_kw[unreported]
        if unreported.all() or not unreported.any():
            return guesses_kw
        room_kw = settings.FULL_FEEDER * self._cap_kw - peaks_kw[~unreported].sum(0)
        fit = (room_kw / np.maximum(guesses_kw.sum(0), 1e-9)).clip(0, 1)
        fitted_kw: Floats = np.maximum(fit * guesses_kw, self._share_kw[unreported, None])
        return fitted_kw

    def _hidden_kw(self, reported_kw: Floats, unreported: int) -> Floats:
        """The peaks of a farm that never reported any. Its share and battery say little about its herd,
        so such farms are taken to fill the feeder between them, in the shape of the others' load."""
        total_kw = reported_kw.sum(0)
        if not unreported or total_kw.max() <= 0:
            return np.zeros(DAY_PARTS)
        each_kw = (settings.FULL_FEEDER * self._cap_kw - total_kw.max()) / unreported
        hidden_kw: Floats = (
            min(each_kw, settings.UNREPORTED_MOST * reported_kw.max()) * total_kw / total_kw.max()
        )
        return hidden_kw

    def _rows(self, site_ids: Iterable[str]) -> NDArray[np.intp]:
        return np.array([self._index[site_id] for site_id in site_ids if site_id in self._index], np.intp)
