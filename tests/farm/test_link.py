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

from lowmere.client import session
from lowmere.client.addresses import MAX_LEARNT, Addresses
from lowmere.client.renewal import install_renewal
from lowmere.client.session import Session
from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.messages import Ping, Pong, Redirect, Signal, Welcome
from lowmere.runtime.pki.authority import Authority, certificate_pem, load_key, new_key
from lowmere.runtime.pki.tls import TlsFiles
from tests.schedules.loop import JumpingLoop

PATIENCE_S = 1.0
CHANCE = random.Random(0)


class BreaksAtPing:
    def __init__(self):
        self._welcomes, self._broken = [Welcome(None, 0.01)], asyncio.Event()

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

        speaker = SimpleNamespace(hello=lambda lost: None, is_owed_a_message=lambda: True)
        running = asyncio.create_task(Session(["replica"], dial, speaker, 1.0).run())
        while len(wires) < 5 and not running.done():
            await asyncio.sleep(0.01)
        assert running.cancel()
        gc.collect()

    asyncio.run(connect_five_times())
    assert errors == []


class Scripted:
    """Says these things, and then nothing, as a paused replica does."""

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
        speaker = SimpleNamespace(hello=lambda lost: None, is_owed_a_message=lambda: True)
        running = asyncio.create_task(Session(["a", "b", "c"], dial, speaker, PATIENCE_S).run())
        await enough.wait()
        running.cancel()

    with asyncio.Runner(loop_factory=JumpingLoop) as runner:
        runner.run(run())
    return [(address, then_s - at_s) for (at_s, address), (then_s, _) in itertools.pairwise(made)]


def test_a_paused_replica_costs_no_more_each_time_while_the_others_have_no_owner():
    made = dials(lambda address: None if address == "a" else Scripted(Redirect(None)), 60)
    assert 0 < max(spent_s for address, spent_s in made if address == "a") <= 4 * PATIENCE_S


def test_a_line_too_slow_for_any_handshake_is_given_ever_longer():
    made = dials(lambda address: None, 16)
    assert made[-1][1] > 16 * PATIENCE_S


def test_a_farm_that_has_backed_off_still_follows_a_redirect_at_once():
    answers = itertools.chain([Redirect(None)] * 10, [Redirect("owner")], itertools.repeat(Redirect(None)))
    made = dials(lambda address: Scripted(next(answers)), 13)
    assert made[10][1] == 0
    assert made[11][0] == "owner"


def test_a_farm_that_was_cut_off_waits_no_longer_than_others_for_an_owner_that_hangs():
    answers = iter([*[None] * 9, Scripted(Redirect("owner"))])
    address, waited_s = dials(lambda address: next(answers, None), 12)[10]
    assert address == "owner"
    assert waited_s <= (session.TURN_WAIT + 2) * PATIENCE_S  # with the pause before the next dial


def test_an_owner_that_is_named_again_after_a_timeout_is_given_longer():
    made = dials(lambda address: None if address == "owner" else Scripted(Redirect("owner")), 7)
    assert made[5][1] >= 4 * session.TURN_WAIT * PATIENCE_S


def test_replicas_that_name_each_other_are_not_dialled_without_pause():
    made = dials(lambda address: Scripted(Redirect("a" if address == "b" else "b")), 40)
    assert all(spent_s > 0 for _, spent_s in made[1:])


@pytest.mark.parametrize("patience_s", [1e-9, 86400])
def test_no_welcome_keeps_a_farm_from_waiting_for_a_handshake_or_from_trying_one(patience_s):
    wires = iter([Scripted(Welcome(None, patience_s), ConnectionResetError())])
    made = dials(lambda address: next(wires, None), 50)
    assert 10 < max(spent_s for _, spent_s in made) < 300


@pytest.fixture
def virtual_time(monkeypatch):
    def now_s():
        return asyncio.get_running_loop().time()

    monkeypatch.setattr(session, "time", SimpleNamespace(monotonic=now_s, time=now_s))


def test_the_standby_named_last_is_dialled_while_the_owner_is_silent_and_greeted_after(virtual_time):
    owner = Scripted(Welcome("old", PATIENCE_S), Welcome("new", PATIENCE_S))
    standby = Scripted(Redirect(None))
    wires = iter([owner, standby])
    made = dials(lambda address: next(wires, None), 3)
    assert made[0][1] < 1.5 * PATIENCE_S
    assert made[1][0] == "new"
    assert 2 * PATIENCE_S <= standby.sent_s[0] < 2.1 * PATIENCE_S


def test_an_owner_that_pauses_just_after_our_handshake_is_soon_left(virtual_time):
    wires = iter([Scripted(Welcome("standby", PATIENCE_S), ConnectionResetError()), Scripted()])
    made = dials(lambda address: next(wires, None), 3)
    assert made[0][0] == made[1][0]
    assert made[1][1] < 2.1 * PATIENCE_S


class Signalling(Scripted):
    """Sends a signal every 10 s, and then says nothing unless it `answers` pings."""

    def __init__(self, signals, answers=False):
        super().__init__()
        self._inbox, self._answers = asyncio.Queue(), answers
        self._inbox.put_nowait(Welcome("standby", 5.0))
        for number in range(signals):
            signal = Signal(1, number, 0, 0, 0, 0, 5, 0, True)
            asyncio.get_running_loop().call_later(10 * number, self._inbox.put_nowait, signal)

    async def send(self, message):
        await super().send(message)
        if self._answers:
            self._inbox.put_nowait(Pong())

    async def receive(self):
        return await self._inbox.get()


def between_rounds(seconds, *arguments):
    """When a farm that is owed no message pings a `Signalling` owner, and when it greets the standby."""

    async def run():
        owner, standby = Signalling(*arguments), Scripted()
        speaker = SimpleNamespace(
            hello=lambda lost: None, hear=lambda _: None, is_owed_a_message=lambda: False
        )

        def dial(address):
            return contextlib.nullcontext(standby if address == "standby" else owner)

        running = asyncio.create_task(Session(["owner"], dial, speaker, 5.0).run())
        await asyncio.sleep(seconds)
        running.cancel()
        return owner.sent_s[1:], standby.sent_s

    with asyncio.Runner(loop_factory=JumpingLoop) as runner:
        return runner.run(run())


def test_signals_need_no_pings_and_their_silence_sends_a_farm_to_the_standby_within_seconds(virtual_time):
    pings_s, greeted_s = between_rounds(520, 51)
    assert pings_s == [pytest.approx(511, abs=0.01)]
    assert greeted_s[0] == pytest.approx(513, abs=0.2)


def test_when_a_live_owner_stops_signalling_the_farm_stays_and_soon_stops_asking(virtual_time):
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
