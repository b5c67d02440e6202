"""The owner's side of passing on the awards of farms that hear no signal.

Such a farm gives up its award, and says how much of the checked sum that frees. The signal then adds

    passed on = the kW returned / the battery kW of the farms that have returned nothing

times its battery's kW to each other farm's award. So the awards together stay within what P3 checked (P8).
An award stays on its own branch, and in its own round. It still takes a grant to release any of it.
A new owner knows of none, and asks again. journal/passing-awards-on.md has the trials.
"""

from collections.abc import Iterator

import numpy as np

from lowmere.core.grid.arrays import Bools
from lowmere.core.grid.site import Feeder
from lowmere.core.live.interface import Decision

SIGNALS_MISSED = 3  # in a row, before a farm is asked: its last grant has then lapsed
ASK_EVERY = 30  # signals


class ReturnedAwards:
    """What farms have returned of one round's awards. Arrays are by installed farm."""

    def __init__(self, round: int, feeder: Feeder) -> None:
        self.round, self._is_open = round, True
        self._lay_out(feeder, {})

    def _lay_out(self, feeder: Feeder, returned_kw: dict[str, float]) -> None:
        self._sites = feeder.installed_sites
        self._places = {site.site_id: place for place, site in enumerate(self._sites)}
        self._battery_kw = np.array([site.battery.kw for site in self._sites], float)
        self._sections = np.array(feeder.sections, np.int64)
        self._returned_kw = np.array([returned_kw.get(site_id, 0.0) for site_id in self._places])
        self._signals_to_go = np.full(len(self._sites), SIGNALS_MISSED)  # until it is next asked

    def follow(self, feeder: Feeder) -> None:
        """Take the roster. Once it has changed, farms may go by other figures, so nothing is passed on."""
        if feeder.installed_sites != self._sites:
            self._is_open = False
            self._lay_out(feeder, dict(zip(self._places, self._returned_kw.tolist(), strict=True)))

    def take(self, site_id: str, round: int, part: float) -> None:
        """Take a farm's word that it frees this part of its battery's kW, which bounds a lie (P7)."""
        if round == self.round and (place := self._places.get(site_id)) is not None:
            self._returned_kw[place] = self._returned_kw[place] or part * self._battery_kw[place]

    def to_ask(self, signalled: Bools, has_room: Bools) -> Bools:
        """The farms to ask now, of those that were just `signalled` and whose caps leave room for more."""
        self._signals_to_go = np.where(signalled, self._signals_to_go - 1, SIGNALS_MISSED)
        asked: Bools = (self._signals_to_go <= 0) & has_room & (self._returned_kw == 0) & self._is_open
        self._signals_to_go[asked] = ASK_EVERY
        return asked

    def applied_to(self, recipients: Bools, decision: Decision) -> Iterator[tuple[Bools, Decision]]:
        """The decision for one section's farms, with what is passed on there.

        Those that returned their awards get a signal that releases none, since a disk can forget.
        """
        has_returned = self._returned_kw > 0
        if (without := recipients & has_returned).any():
            yield without, decision._replace(releases_awards=False)
        if self._is_open and recipients.any():
            section = self._sections == self._sections[recipients.argmax()]
            part = self._returned_kw @ section / max(self._battery_kw @ (section & ~has_returned), 1e-9)
            decision = decision._replace(sale_round=self.round, passed_on=min(float(part), 1.0))
        yield recipients & ~has_returned, decision
