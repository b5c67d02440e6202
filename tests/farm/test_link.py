"""A farm's link: finding its owner, keeping addresses, and renewing its certificate."""

import asyncio
import contextlib
import gc
import itertools
import random
from datetime import timedelta
from pathlib import Path
from types import SimpleNamespace

import pytest

from lowmere.client.addresses import MAX_LEARNT, Addresses
from lowmere.client.renewal import install_renewal
from lowmere.client.session import Session
from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.datagrams.messages import Sealed
from lowmere.core.protocol.messages import OwnerChanged, Ping, Pong, TryAnother, Welcome
from lowmere.runtime.pki.authority import Authority, certificate_pem, load_key, new_key
from lowmere.runtime.pki.tls import TlsFiles
from tests.schedules.loop import JumpingLoop

PATIENCE_S = 1.0
CHANCE = random.Random(0)


class BreaksAtPing:
    datagrams = None

    def __init__(self):
        self._welcomes, self._broken = [Welcome(1, 0.01)], asyncio.Event()

    async def send(self, message):
        if isinstance(message, Ping):
            self._broken.set()
            raise ConnectionResetError

    async def receive(self):
        if self._welcomes:
            return self._welcomes.pop()
        await self._broken.wait()
        raise ConnectionResetError


def test_a_connection_that_breaks_during_a_ping_leaves_no_watcher_behind():
    errors, wires = [], []

    async def connect_five_times():
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))

        def dial(address):
            wires.append(BreaksAtPing())
            return contextlib.nullcontext(wires[-1])

        speaker = SimpleNamespace(hello=lambda: None, is_owed_a_message=lambda: True)
        running = asyncio.create_task(Session(["replica"], dial, speaker, 1.0).run())
        while len(wires) < 5 and not running.done():
            await asyncio.sleep(0.01)
        assert running.cancel()
        gc.collect()

    asyncio.run(connect_five_times())
    assert errors == []


class Scripted:
    """Says these things, and then nothing, as a paused replica does."""

    datagrams = None

    def __init__(self, *messages):
        self._messages, self.sent_s = list(messages), []

    async def send(self, message):
        self.sent_s.append(asyncio.get_running_loop().time())

    async def receive(self):
        message = self._messages.pop(0) if self._messages else await asyncio.Future()
        if isinstance(message, OSError):
            raise message
        return message


def dials(answer, count):
    """When and where a farm dials, in virtual time. `answer` gives None for a handshake that hangs."""
    made, enough = [], asyncio.Event()

    @contextlib.asynccontextmanager
    async def dial(address):
        made.append((asyncio.get_running_loop().time(), address))
        if len(made) == count:
            enough.set()
        yield answer(address) or await asyncio.Future()

    async def run():
        speaker = SimpleNamespace(hello=lambda: None, is_owed_a_message=lambda: True)
        running = asyncio.create_task(Session(["a", "b", "c"], dial, speaker, PATIENCE_S).run())
        await enough.wait()
        running.cancel()

    with asyncio.Runner(loop_factory=JumpingLoop) as runner:
        runner.run(run())
    return [(address, then_s - at_s) for (at_s, address), (then_s, _) in itertools.pairwise(made)]


def run_farm(dial, seconds, replicas="abc", patience_s=PATIENCE_S, is_owed=True):
    """Run a farm for so long, in virtual time. Returns the address at which it is then welcome."""

    async def run():
        speaker = SimpleNamespace(hello=lambda: None, hear=lambda _: None, is_owed_a_message=lambda: is_owed)
        running = asyncio.create_task((link := Session(replicas, dial, speaker, patience_s)).run())
        await asyncio.sleep(seconds)
        assert running.cancel()
        return link.owner

    with asyncio.Runner(loop_factory=JumpingLoop) as runner:
        return runner.run(run())


def now_s():
    return asyncio.get_running_loop().time()


def test_a_paused_replica_costs_no_more_each_time_while_the_others_have_no_owner():
    made = dials(lambda address: None if address == "a" else Scripted(TryAnother()), 60)
    assert 0 < max(spent_s for address, spent_s in made if address == "a") <= 4 * PATIENCE_S


@pytest.mark.parametrize(("lasts_s", "is_at_once"), [(1.5 * PATIENCE_S, True), (0.1 * PATIENCE_S, False)])
def test_a_farm_redials_at_once_unless_its_sessions_keep_breaking(lasts_s, is_at_once):
    class Breaks(Scripted):
        async def receive(self):
            if self._messages:
                return await super().receive()
            await asyncio.sleep(lasts_s)
            raise ConnectionResetError

    made = dials(lambda address: Breaks(Welcome(1, PATIENCE_S)), 10)
    assert all(spent_s == pytest.approx(lasts_s) for _, spent_s in made) == is_at_once


def test_a_handshake_on_a_very_slow_line_is_given_all_the_time_that_it_needs():
    @contextlib.asynccontextmanager
    async def dial(address):
        await asyncio.sleep(100)
        yield Signalling(0, answers=True)

    assert run_farm(dial, 101)


@pytest.mark.parametrize("hangs_in", ["handshake", "greeting"])
def test_a_farm_that_was_cut_off_soon_gets_past_a_replica_that_hangs(hangs_in):
    hung = []

    @contextlib.asynccontextmanager
    async def dial(address):
        if now_s() >= 1000:
            hung.append(address)
        if not hung or (address == hung[0] and hangs_in == "handshake"):
            await asyncio.Future()
        yield Scripted() if address == hung[0] else Signalling(0, answers=True)

    assert run_farm(dial, 1000 + 20 * PATIENCE_S) not in (None, hung[0])


def test_replicas_that_have_no_owner_are_not_dialled_without_pause():
    made = dials(lambda address: Scripted(TryAnother()), 40)
    assert all(spent_s > 0 for _, spent_s in made)


@pytest.mark.parametrize("patience_s", [1e-9, 86400])
def test_no_welcome_keeps_a_farm_from_waiting_for_a_handshake_or_from_trying_one(patience_s):
    wires = [Scripted(Welcome(1, patience_s), ConnectionResetError())]

    @contextlib.asynccontextmanager
    async def dial(address):
        await asyncio.sleep(0 if wires else 10)
        yield wires.pop() if wires else Signalling(0, answers=True)

    assert run_farm(dial, 20)


def test_another_replica_is_dialled_while_ours_is_silent_and_greeted_after():
    other = Scripted(TryAnother())
    wires = iter([Scripted(Welcome(1, PATIENCE_S)), other])
    made = dials(lambda address: next(wires, None), 3)
    assert made[0][1] <= 1.5 * PATIENCE_S + 0.01
    assert made[1][0] != made[0][0]
    assert 2 * PATIENCE_S <= other.sent_s[0] < 2.1 * PATIENCE_S


def test_a_replica_that_pauses_just_after_our_handshake_is_soon_left():
    other = Scripted(TryAnother())
    wires = iter([Scripted(Welcome(1, PATIENCE_S), ConnectionResetError()), Scripted(), other])
    made = dials(lambda address: next(wires, None), 4)
    assert made[0][0] == made[1][0] != made[2][0]
    assert other.sent_s[0] < 2.1 * PATIENCE_S


def test_farms_spread_out_again_after_two_relays_were_down():
    def dial(address):
        if address != "a" and now_s() < 3000:
            raise ConnectionRefusedError
        return contextlib.nullcontext(Signalling(0, answers=True))

    assert run_farm(dial, 2999, is_owed=False) == "a"
    assert any(run_farm(dial, 4300, is_owed=False) in ("b", "c") for _ in range(20))


def test_a_farm_greets_the_next_owner_on_the_same_connection():
    wires = [wire := Scripted(Welcome(1, 5.0), OwnerChanged(), Welcome(2, 5.0))]
    assert run_farm(lambda address: contextlib.nullcontext(wires.pop()), 30, is_owed=False)
    assert len(wire.sent_s) == 2


def test_in_a_round_a_silent_replica_is_left_within_three_seconds():
    wires = [other := Signalling(0, answers=True), Signalling(0)]
    assert run_farm(lambda address: contextlib.nullcontext(wires.pop()), 10, patience_s=5.0)
    assert other.sent_s[0] == pytest.approx(3, abs=0.1)


def test_a_line_that_is_slower_than_the_waits_gets_longer_ones_until_it_stays_connected():
    made = []

    class Slow(Signalling):
        async def send(self, message):
            asyncio.get_running_loop().call_later(20, self._inbox.put_nowait, Pong())

    def dial(address):
        made.append(now_s())
        return contextlib.nullcontext(Slow(0))

    assert run_farm(dial, 600, "a", patience_s=5.0) and made[-1] < 60


class Signalling(Scripted):
    """Sends a signal every 10 s, and then says nothing unless it `answers` pings."""

    def __init__(self, signals, answers=False, replicas=()):
        super().__init__()
        self._inbox, self._answers = asyncio.Queue(), answers
        self._inbox.put_nowait(Welcome(1, 5.0, replicas))
        for number in range(signals):
            asyncio.get_running_loop().call_later(10 * number, self._inbox.put_nowait, Sealed(b"signal"))

    async def send(self, message):
        await super().send(message)
        if self._answers:
            self._inbox.put_nowait(Pong())

    async def receive(self):
        return await self._inbox.get()


def between_rounds(seconds, *arguments):
    """When a farm that is owed no message pings a `Signalling` replica, and when it greets another."""
    wires = {}

    def dial(address):
        wire = Scripted() if address == "b" else Signalling(*arguments, replicas=(("b",),))
        return contextlib.nullcontext(wires.setdefault(address, wire))

    run_farm(dial, seconds, "a", 5.0, is_owed=False)
    return wires["a"].sent_s[1:], wires.get("b", Scripted()).sent_s


def test_signals_need_no_pings_and_their_silence_sends_a_farm_elsewhere_within_seconds():
    pings_s, greeted_s = between_rounds(515, 51)
    assert pings_s == [pytest.approx(511, abs=0.01)]
    assert greeted_s[0] == pytest.approx(513, abs=0.2)


def test_when_a_live_owner_stops_signalling_the_farm_stays_and_soon_stops_asking():
    pings_s, greeted_s = between_rounds(64, 2, True)
    assert (len(pings_s), greeted_s) == (2, [])


def test_a_farm_keeps_new_addresses_and_forgets_those_that_were_left(tmp_path: Path) -> None:
    addresses = Addresses(["a:2"], tmp_path)
    addresses.learn([["a:1", "a:2"]], CHANCE)
    assert not list(tmp_path.iterdir())
    addresses.learn([["a:1", "a:2"], ["b:1"], ["c:1"]], CHANCE)
    addresses.learn([], CHANCE)  # as from an older replica
    assert Addresses(["a:2"], tmp_path).all() == ["a:2", "b:1", "c:1"]
    addresses.learn([["a:1", "a:2"], ["moved:1"], ["c:1"]], CHANCE)
    assert Addresses(["a:2"], tmp_path).all() == ["a:2", "moved:1", "c:1"]


def test_a_damaged_or_unwritable_file_costs_only_what_was_learnt(tmp_path: Path) -> None:
    (tmp_path / "replicas.json").write_text("{")
    assert Addresses(["a:1"], tmp_path).all() == ["a:1"]
    addresses = Addresses(["a:1"], tmp_path / "missing")
    addresses.learn([["b:1"]], CHANCE)
    assert addresses.all() == ["a:1", "b:1"]


def test_an_owner_can_neither_hide_the_other_replicas_nor_bury_them(tmp_path: Path) -> None:
    addresses = Addresses(["a:1"], tmp_path)
    addresses.learn([["a:1"], ["b:1"], ["c:1"]], CHANCE, adds=True)
    addresses.learn([[f"false:{port}"] for port in range(1000)], CHANCE, adds=True)
    kept = Addresses(["a:1"], tmp_path).all()
    assert kept[:3] == ["a:1", "b:1", "c:1"] and len(kept) == MAX_LEARNT
    addresses.distrust()
    addresses.learn([["b:1"], ["c:1"]], CHANCE, adds=True)
    assert addresses.all() == ["a:1", "b:1", "c:1"]


# Every replica holds the farms' authority, so a farm or meter checks a new certificate before it uses it.


@pytest.mark.parametrize("meter_of", [None, "north"])
def test_a_certificate_that_would_lock_its_holder_out_is_refused(tmp_path, meter_of):
    ours, other = Authority.create("farms"), Authority.create("farms")
    ours.save(tmp_path / "farms")
    ours.issue("hill", tmp_path / "own", meter_of=meter_of)
    files = TlsFiles("own.crt", "own.key", "farms.crt").within(tmp_path)
    key = load_key(Path(files.key)).public_key()
    held = Path(files.certificate).read_bytes()
    tls = files.client()

    def answer(**options):
        certificate = ours.sign("hill", key, meter_of=meter_of, **options)
        return certificate_pem(certificate) + certificate_pem(ours.certificate)

    for bad in (
        answer(life=timedelta(minutes=1)),
        answer(life=timedelta(days=9999)),
        answer(hosts=["another-use"]),
        other.renew("hill", key, meter_of),
        Authority(other.key, ours.certificate).renew("hill", key, meter_of),
        ours.renew("glen", key, meter_of),
        ours.renew("hill", key, "south"),
        ours.renew("hill", new_key().public_key(), meter_of),
        certificate_pem(other.sign("hill", key, meter_of=meter_of)),
        b"junk",
    ):
        with pytest.raises(Malformed):
            install_renewal(files, bad, tls)
        assert Path(files.certificate).read_bytes() == held
    install_renewal(files, answer(), tls)
    assert Path(files.certificate).read_bytes() != held
