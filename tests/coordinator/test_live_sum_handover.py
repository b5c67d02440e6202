"""What an owner's live sum stores, tells and withholds, around the pure machines of tests/secagg."""

import asyncio
import math
from types import SimpleNamespace

import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.interface import Decision
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.live_sum.absences import Absences
from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.protocol.live_sum.record import SumRecord
from lowmere.core.protocol.messages import Absence, to_farm
from lowmere.core.secagg.live.values import CARRY_TICKS, TICK_S, PlainSum, Ranges
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.replica.owner.absence_notices import AbsenceNotices
from lowmere.replica.owner.live_sum import LiveSum
from lowmere.replica.owner.signal_sender import SignalSender
from lowmere.store.backup import read_store
from lowmere.store.feeder_log import FeederLog, Fenced
from lowmere.store.layout import FeederKeys
from lowmere.store.recovery_marker import RecoveryMarker
from tests.coordinator.test_monitor import ROSTER, Store, roster, scene  # noqa: F401
from tests.secagg.live_rig import START_S, Feeder

SITES = tuple(f"farm-{number}" for number in range(10))
RANGES = Ranges.of_draws([0] * 10, [100] * 10)


class Line:
    """A session, which keeps what is written to it."""

    def __init__(self) -> None:
        self.heard = []

    def write(self, framed: bytes) -> None:
        self.heard.append(to_farm(framed[{126: 4, 127: 10}.get(framed[1], 2) :]))


async def test_the_record_is_stored_only_under_the_owners_fence_and_is_in_no_backup(scene):  # noqa: F811
    (feeder := Feeder()).run(1)
    keys, store = FeederKeys(ROSTER.feeder_id), scene.store
    log = FeederLog(store, ROSTER.feeder_id, store.put(keys.owner, b""))
    await log.put_sum_record(feeder.record)
    successor = FeederLog(store, ROSTER.feeder_id, store.put(keys.owner, b""))
    with pytest.raises(Fenced):
        await log.put_sum_record(SumRecord())
    assert (await successor.live_sum())[1] == feeder.record
    store.put(keys.owner, b"")
    backup = await read_store(store)
    assert keys.roster in backup and keys.epochs not in backup


@pytest.mark.parametrize("changed", ["", "replica_list", "recovery_epoch", "first_round"])
def test_a_record_names_the_signed_replica_list_and_the_recovery(changed):
    def context(**changes: object) -> bytes:
        named = {"replica_list": b"signed", "recovery_epoch": 0, "first_round": 0} | changes
        store = SimpleNamespace(**named, replicas=SimpleNamespace(majority=2))
        live_sum = LiveSum("f", 1, SimulatedClock(START_S), {}, None, print)
        live_sum.resume(SumRecord(), store, store)
        live_sum.machine.follow(0.0, SumPlan(SITES, RANGES, 0.0))
        return live_sum.machine.record().context

    assert (context(**{changed: 1}) == context()) == (not changed)


@pytest.mark.parametrize("has_lease", [False, True])
def test_the_keepers_are_asked_only_under_the_signals_lease(has_lease):
    store = SimpleNamespace(replica_list=b"", replicas=SimpleNamespace(majority=2))
    live_sum = LiveSum("f", 1, SimulatedClock(START_S), {}, None, print)
    live_sum.resume(SumRecord(), store, RecoveryMarker())
    live_sum.signals = SimpleNamespace(has_lease=has_lease)
    assert live_sum.machine.may_ask() == has_lease


def test_a_farm_that_came_back_with_no_session_is_told_of_each_absence_before_every_open_until_it_answers():
    sessions, plain = {}, PlainSum(RANGES, 0.0, np.random.default_rng(0))
    notices, away = AbsenceNotices(sessions), [*range(1, 30), *range(40, 70)]
    for tick in range(90):
        kw = np.r_[np.nan if tick in away else 1.0, np.ones(9)]
        notices.note(SITES, plain.tick(tick, START_S + TICK_S * tick, kw))
    spells = [(CARRY_TICKS + 1, 30), (CARRY_TICKS + 40, 70)]
    absences = [Absence(START_S + TICK_S * first, START_S + TICK_S * end) for first, end in spells]
    record, notices = notices.record, AbsenceNotices(sessions)  # of the next owner
    notices.record = decode(encode(record), Absences)

    def told_before(round: int) -> list[Absence]:
        sessions[SITES[0]] = line = Line()
        notices.tell_before_open(START_S + 3600 * round, round, SITES)
        return line.heard

    assert told_before(1) == absences
    assert told_before(2) == absences
    notices.answered(SITES[0], 1)
    assert told_before(3) == absences
    notices.answered(SITES[0], 3)
    assert told_before(4) == []


def test_an_absence_that_ends_after_an_open_is_not_acknowledged_by_the_answer_to_it():
    record = Absences(ended={"farm": Absence(1, 9)}, past=[("farm", 1, 2), ("farm", 7, 9)])
    record.acknowledge("farm", 2)
    assert list(record.so_far(10, ["farm"])) == [("farm", Absence(7, 9))]


@pytest.mark.parametrize("is_timed", [False, True])
def test_a_sum_that_its_owner_has_not_timed_gives_its_cut_but_no_increment(is_timed):
    decision = Decision(0.25, 0.5, 0.0, 0.0, 10.0, 0.0, True)._replace(export_cut=0.0, export_increment=0.5)
    loop = SimpleNamespace(
        site_ids=SITES,
        is_metered=False,
        constraints=[None],
        read_sum=lambda *_: None,
        decisions=lambda now_s, connected: [(connected, decision)],
    )
    lease, key = SimpleNamespace(is_held=lambda: True), Ed25519PrivateKey.generate()
    datagrams = SimpleNamespace(reached=lambda site_ids: [False] * len(site_ids), signal=list)
    editions = SimpleNamespace(current=(1, 1, 1))
    sender = SignalSender("f", 1, key, loop, lease, SimulatedClock(START_S), datagrams, editions)
    reading = PlainSum(RANGES, 0.0, np.random.default_rng(0)).tick(1, START_S, np.ones(10))
    sender.read_sum(reading._replace(is_timed=is_timed))
    assert sender.last.cut and bool(sender.last.increment) == bool(sender.last.export[1]) == is_timed


async def test_a_wait_that_is_lost_in_the_wall_clocks_rounding_counts_as_over():
    clock, advanced = SimulatedClock(START_S), []
    clock.uptime_s = lambda: 100.0
    live_sum = LiveSum("f", 1, clock, {}, FeederLoop(), print)
    live_sum.machine.deals._window_due_s = math.nextafter(100.0, math.inf)

    def advance(now_s: float) -> None:
        advanced.append(now_s)
        if now_s >= live_sum.machine.wake_s:
            live_sum.machine.deals._window_due_s = math.inf

    live_sum.machine.advance = advance
    running = asyncio.create_task(live_sum.run())
    for _ in range(20):
        await asyncio.sleep(0)
    running.cancel()
    assert len(advanced) == 1
