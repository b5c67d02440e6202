"""Hostile fleets: each case spoils an ordinary fleet of any size, with at least three days to run.

Days and hours count from the first round. The cheap window is from 20:00, just after evening milking.
"""

from dataclasses import replace as changed
from functools import partial

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.site import DAY, UNSTATED_KW
from lowmere.lab.fleet.faults import Chances, Faults, SiteEvent
from lowmere.lab.fleet.folder import HISTORY, CapChange

FOREVER = 10_000


def at(day, hour=0.0):
    """A column of the traces."""
    return HISTORY + day * DAY + round(4 * hour)


class Case:
    def __init__(self, fleet):
        # The connections are sized after the spoiling, so that they spare the feeder nothing.
        unstated = partial(replace, import_kw=UNSTATED_KW, export_kw=UNSTATED_KW)
        feeders = tuple(replace(f, sites=tuple(map(unstated, f.sites))) for f in fleet.feeders)
        self.fleet = changed(
            fleet, feeders=feeders, demand_kw=fleet.demand_kw.copy(), solar_kw=fleet.solar_kw.copy()
        )
        self.demand_kw, self.solar_kw = self.fleet.demand_kw, self.fleet.solar_kw
        self.faults = Faults(1, Chances(late=0.04, reconnect=0.04, duplicate=0.05, stale_base=0.02))
        self.everyone = np.arange(len(fleet.site_ids))
        self.half = self.everyone[::2]
        self.largest = np.argsort(-np.nanmean(fleet.demand_kw, 1))[: max(2, len(self.everyone) // 10)]

    def cut_off(self, rows, start, rounds=FOREVER):
        sites = frozenset(self.fleet.site_ids[row] for row in rows)
        event = SiteEvent((start - HISTORY) // 4 + 1, "cut_off", sites, rounds)
        self.faults = replace(self.faults, site_events=(*self.faults.site_events, event))
        return self

    def cap(self, part, start, hours, notice_h):
        first = self.fleet.first_interval + start
        end, announced = first + round(4 * hours), first - round(4 * notice_h)
        caps = [CapChange(f.feeder_id, first, end, part * f.cap_kw, announced) for f in self.fleet.feeders]
        self.fleet = changed(self.fleet, caps=(*self.fleet.caps, *caps))
        return self

    def weather(self, start, demand=1.0, sun=1.0):
        self.demand_kw[:, start:] *= demand
        self.solar_kw[:, start:] *= sun
        return self

    def grow(self, per_day):
        self.demand_kw[:, HISTORY:] *= 1 + per_day * np.arange(self.demand_kw.shape[1] - HISTORY) / DAY
        return self

    def shift(self, hours):
        self.demand_kw[:, at(1) :] = np.roll(self.demand_kw, 4 * hours, 1)[:, at(1) :]
        return self

    def cheap(self, first_hour, last_hour, price, start=0):
        """From `start` on, these are the only cheap hours."""
        bought, sold = self.fleet.import_price.copy(), self.fleet.export_price.copy()
        hour = np.arange(len(bought)) % DAY / 4
        bought[start:] = np.where((hour >= first_hour) & (hour < last_hour), price, bought.clip(0.26))[start:]
        self.fleet = changed(self.fleet, import_price=bought, export_price=np.minimum(sold, bought))
        return self

    def batteries(self, scale, without=()):
        def resized(site):
            by = 0.0 if self.fleet.row(site.site_id) in without else scale
            battery = replace(site.battery, kwh=by * site.battery.kwh, kw=by * site.battery.kw)
            return replace(site, battery=battery)

        feeders = tuple(replace(f, sites=tuple(map(resized, f.sites))) for f in self.fleet.feeders)
        self.fleet = changed(self.fleet, feeders=feeders)
        return self

    def meters(self, rows, start, end, demand_kw):
        self.demand_kw[rows, start:end] = demand_kw
        return self

    def scatter(self, chance, factor):
        self.demand_kw[np.random.default_rng(0).random(self.demand_kw.shape) < chance] *= factor
        return self


def _flickering(case):
    """A third of the farms at a time miss one to three rounds, while the cold tightens the allowance."""
    for turn in range(12):
        case.cut_off(case.everyone[turn % 3 :: 3], at(1, 14 + 3 * turn), 1 + turn % 3)
    return case.weather(at(1, 16), demand=1.2)


def _tight(case):
    """Charging is cheapest on the evening milking, so that there is little room to be wrong in."""
    return case.cheap(16, 20, 0.05)


def _few_large(case):
    """No ceiling absorbs a surprise at the three farms in four that have no battery."""
    return case.batteries(6, without=case.everyone[case.everyone % 4 > 0])


# Load alone leaves room in these, so most rounds must publish.
ROOMY = {
    "drift": lambda c: _tight(c).grow(0.03),
    "cold-at-once": lambda c: c.weather(at(1, 20), demand=1.25, sun=0.1),
    "clocks-forward": lambda c: _tight(c).shift(-1),
    "clocks-back": lambda c: _tight(c).shift(1),
    "dark-after-sunny": lambda c: c.weather(0, sun=3).weather(at(1), sun=0.01).cheap(10, 15, -0.05),
    "cheap-hours-move-onto-milking": lambda c: c.cheap(5, 9, -0.1, start=at(1)),
    "few-batteries": lambda c: _tight(c).batteries(3, without=c.everyone[c.everyone % 4 > 0]).grow(0.03),
    "small-batteries": lambda c: _tight(c).batteries(0.3).weather(at(1, 10), demand=1.15),
    "largest-batteries-never-heard": lambda c: c.batteries(2).cut_off(c.largest, at(0)),
    "gaps-and-negatives": lambda c: _tight(c).scatter(0.05, np.nan).scatter(0.06, -1),
    "meters-wake-from-zero": lambda c: _tight(c).meters(c.everyone[::3], at(-4), at(1), 0.0),
}
HOSTILE = {
    "cold-on-the-peak": lambda c: _tight(c).weather(at(1, 17), demand=1.25, sun=0.1),
    "few-batteries-cold-at-once": lambda c: _few_large(c).weather(at(1, 20), demand=1.25, sun=0.1),
    "few-batteries-cold-on-the-peak": lambda c: _few_large(_tight(c)).weather(at(1, 17), 1.25, sun=0.1),
    "few-batteries-cold-and-dark-noon": lambda c: _few_large(c).cheap(9, 14, -0.1).weather(at(1, 9), 1.3, 0),
    "few-batteries-clocks-back": lambda c: _few_large(c).shift(1).weather(at(1), demand=1.1),
    "few-batteries-clocks-forward": lambda c: _few_large(c).cheap(2, 6, 0.05).shift(-1).weather(at(1), 1.1),
    "few-batteries-half-cut-off": lambda c: _few_large(c).cut_off(c.everyone[1::2], at(0, 3)).grow(0.1),
    "meters-wake-from-a-dead-week": lambda c: _few_large(c).meters(c.largest, 0, at(1, 18), 0.0),
    "mixed-rollout": lambda c: _flickering(_tight(c)),
    "largest-silent": lambda c: _tight(c).cut_off(c.largest, at(0, 12)).grow(0.04),
    "largest-never-heard": lambda c: _tight(c).batteries(1.5, without=c.largest).cut_off(c.largest, at(0)),
    "largest-have-no-history": lambda c: (
        _tight(c).batteries(1.5, without=c.largest).meters(c.largest, 0, at(0), np.nan)
    ),
    "half-cut-off-while-load-grows": lambda c: _tight(c).cut_off(c.half, at(0, 12)).grow(0.08),
    "load-alone-over-the-cap": lambda c: c.weather(0, sun=3).grow(0.25).cheap(10, 19, 0.05),
    "deep-cap-at-short-notice": lambda c: c.cap(0.4, at(1, 20.25), 3.5, notice_h=0.25),
    "cap-of-nothing": lambda c: c.cap(0.0, at(1, 20), 2, notice_h=5),
    "overlapping-caps": lambda c: c.cap(0.8, at(1, 6.5), 40, 30).cap(0.55, at(1, 21.75), 1.5, 1),
    "cap-with-half-deaf": lambda c: c.cut_off(c.half, at(0, 22)).cap(0.5, at(1, 19), 30, notice_h=2),
    "deep-cap-with-half-deaf": lambda c: c.cut_off(c.half, at(0, 22)).cap(0.3, at(1, 19), 30, notice_h=6),
    "cap-as-a-quarter-drops-out": lambda c: c.cut_off(c.half[::2], at(1, 20), 6).cap(0.6, at(1, 20), 4, 0),
    "cap-while-no-sum-can-be-had": lambda c: c.cut_off(c.everyone[6:], at(1)).cap(0.6, at(1, 19), 30, 2),
    "cap-under-midday-surplus": lambda c: c.cut_off(c.half, at(1)).cap(0.15, at(2, 9), 7, notice_h=3),
}
CUT_OFF = {
    "all-in-fallback-and-cold": lambda c: c.cut_off(c.everyone, at(0, 12)).weather(at(1), 1.35).shift(1),
    "cap-with-all-deaf": lambda c: c.cut_off(c.everyone, at(0, 22)).cap(0.5, at(1, 19), 30, notice_h=2),
    "deep-cap-days-ahead-all-deaf": lambda c: c.cut_off(c.everyone, at(0, 6)).cap(0.1, at(2), 24, 44),
}
