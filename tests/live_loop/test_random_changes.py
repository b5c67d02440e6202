"""Random runs of outcomes, owners, meters and quarter-hours, beside unchecked load (SIG-4)."""

import random
from collections import deque

import numpy as np
import pytest

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.live.controller import Broadcast, FeederController
from lowmere.core.live.interface import CapsInForce, FeedbackInputs, RoundChecked
from lowmere.core.protocol.signal import LIFE_S

CAP_KW, FIRST = 900.0, 20_000 * DAY
CHANGES = "outcome", "outcome", "meters", "owner", "silence"


class Run:
    """Batteries charge all they may, up to `response_s` late. With no signal they keep to what it left."""

    def __init__(self, seed, response_s):
        self._random, self._response_s = random.Random(seed), response_s
        self._load_kw = self._random.choice([500, 600, 750])
        self._first_s = FIRST * 900 + self._random.randrange(600, 780)
        self._choose_allowances()
        self._change_owner()
        self._sent, self._sent_s, self._status = None, 0, None
        self._meters, self._unowned_until_s, self._silent_until_s = 2, 0, 0

    def play(self):
        """The charging in each second, and the load beside it."""
        rng, allowed_kw, draws_kw = self._random, 0.0, [self._load_kw]
        on_its_way_kw, phase = deque([0.0] * rng.randint(1, self._response_s - 1)), rng.randrange(5)
        changes = {self._first_s + rng.randrange(60, 330): rng.choice(CHANGES) for _ in range(6)}
        for now_s in range(self._first_s, self._first_s + 420):
            self._change(now_s, changes.get(now_s))
            if now_s >= self._unowned_until_s and (now_s % 5 == phase or changes.get(now_s) == "outcome"):
                for meter_id in "ab"[: self._meters * (now_s % 5 == phase and now_s >= self._silent_until_s)]:
                    self._live.read(now_s, meter_id, now_s, draws_kw[-1] + rng.gauss(0, 1))
                if sent := self._live.tick(now_s):
                    self._sent, self._sent_s = sent, now_s
                self._status = self._live.status(now_s)
            sent, slot = self._sent, now_s // 900 % DAY
            if sent and sent.level is not None and now_s < self._sent_s + LIFE_S:
                span_kw = (self._firm_kw if sent.firm_only else self._bold_kw)[slot]
                allowed_kw = sent.level * (span_kw if sent.level > 0 else 450)
            else:
                allowed_kw = min(max(allowed_kw, 0.0), self._firm_kw[slot])
            on_its_way_kw.append(allowed_kw)
            draws_kw.append(self._load_kw + on_its_way_kw.popleft())
        return np.array(draws_kw) - self._load_kw, self._load_kw

    def _change(self, now_s, change):
        is_owned = now_s >= self._unowned_until_s
        if change == "outcome" and is_owned:
            self._choose_allowances()
            self._tell_outcome()
            self._sent = None  # A signal is bound to its round.
        elif change == "meters":
            self._meters = 3 - self._meters
        elif change == "silence":
            self._silent_until_s = now_s + self._random.randrange(5, 30)
        elif change == "owner" and is_owned and (last := self._status):
            self._unowned_until_s = now_s + self._random.randrange(3, 15)
            self._change_owner()
            sent, room_kw = Broadcast(last.level, last.firm_only), (last.firm_room_kw, last.bold_room_kw)
            self._live.resume(self._sent_s + LIFE_S, sent, room_kw)

    def _choose_allowances(self):
        self._bold_kw = np.resize([self._random.choice([0.0, 100, 200, 400, 650]) for _ in range(4)], DAY)
        self._firm_kw = self._bold_kw * np.resize([self._random.choice([0.2, 0.7, 1]) for _ in range(4)], DAY)

    def _tell_outcome(self):
        rows_kw = np.full(DAY, 200.0), self._bold_kw, self._bold_kw + 1, self._firm_kw
        self._live.follow(RoundChecked(FeedbackInputs(*rows_kw, 1.0, True)))

    def _change_owner(self):
        self._live, prices = FeederController(), pack(np.full(2 * DAY, 0.06))
        outlook = RoundInputs(FIRST, FIRST, prices, prices, CAP_KW, pack(np.full(DAY, CAP_KW)))
        self._live.follow(CapsInForce(Feeder("f", CAP_KW, (), True, self._response_s), outlook))
        self._tell_outcome()


@pytest.mark.parametrize("response_s", [5, 35])
def test_no_run_of_changes_passes_the_cap(response_s):
    """The last seeds are those of rare orders of events, which a part of the rule is there for."""
    runs = [Run(seed, response_s).play() for seed in (*range(100), 179, 213, 441, 1257, 1941, 1967)]
    assert max(load_kw + charging_kw.max() for charging_kw, load_kw in runs) < CAP_KW
    assert np.mean([charging_kw.mean() for charging_kw, _ in runs]) > 100
