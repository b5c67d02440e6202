"""The relay's compiled book, fed seeded batches of real datagrams among junk, forgeries and replays.

The farms' end is `Sealer`, so the relay's calls into libcrypto are checked against another library's.
"""

import ctypes
import random
from collections import Counter, defaultdict
from unittest.mock import Mock

import pytest

from lowmere.core.protocol.datagrams.batch import SENDER_BYTES, Datagrams
from lowmere.core.protocol.datagrams.boots import (
    MOST_BOOTS,
    PAYLOAD_START,
    REQUESTS_PER_TICK,
    seal_all,
    take_all,
)
from lowmere.core.protocol.datagrams.cipher import load_cipher
from lowmere.core.protocol.datagrams.messages import (
    REORDERING,
    REPLIES_PER_NONCE,
    REQUEST,
    SIGNALS_PER_NONCE,
    STAMP_BYTES,
    WAIT_STEP_S,
    Arrival,
    Kind,
    Replies,
)
from lowmere.core.protocol.datagrams.relay import ReplyBook, warm_up_book
from lowmere.core.protocol.datagrams.sealing import (
    FORMAT,
    MAX_DATAGRAM_BYTES,
    NAME_BYTES,
    TAG_BYTES,
    Sealer,
    farm_key,
    nonce_in,
    with_any_key,
)
from lowmere.core.secagg.live.values import TICK_S
from lowmere.errors import UserError

SECRET, NAME, BOOT = b"replica", bytes(range(NAME_BYTES)), b"boot-one"
LONGEST = MAX_DATAGRAM_BYTES - PAYLOAD_START - TAG_BYTES  # payload


def sealed(name: bytes, nonce: bytes, contents: bytes) -> bytes:
    return Sealer(farm_key(SECRET, name)).seal_request(nonce, contents)


def request(counter: int, payload: bytes = b"", kind: Kind = Kind.KEPT, name: bytes = NAME) -> bytes:
    return sealed(name, BOOT + counter.to_bytes(4), REQUEST.pack(0, kind, 0) + payload)


def take(book: ReplyBook, now_s: float, *datagrams: bytes) -> list[Arrival]:
    return book.take(now_s, Datagrams.of((b"", each) for each in datagrams), False).get("north", [])


@pytest.fixture
def book() -> ReplyBook:
    (book := ReplyBook(SECRET, bytes(12))).register("north", NAME)
    return book


def spoilt(chance: random.Random, data: bytes) -> bytes:
    """Something like this datagram, which must not be taken."""
    name, nonce, at = data[1 : 1 + NAME_BYTES], chance.randbytes(12), chance.randrange(len(data))
    return chance.choice(
        [
            data[:at],
            data + chance.randbytes(chance.choice([1, 16, 3000])),
            data[:at] + bytes([data[at] ^ 1 << chance.randrange(8)]) + data[at + 1 :],
            data[:at] + chance.randbytes(len(data) + 1 - at),
            chance.randbytes(chance.choice([0, 1, 17, 49, 2048])),
            sealed(name, nonce, bytes(chance.randrange(REQUEST.size))),
            sealed(name, nonce, bytes(REQUEST.size + LONGEST + 1)),
            sealed(chance.randbytes(NAME_BYTES), nonce, bytes(9)),
        ]
    )


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(8))
def test_each_real_datagram_is_taken_once_and_answered_within_its_budget_at_its_first_sender(seed):
    chance = random.Random(seed)
    feeders = {chance.randbytes(NAME_BYTES): chance.choice("abc") for _ in range(80)}
    boots = {name: [chance.randbytes(8) for _ in range(chance.randint(1, MOST_BOOTS))] for name in feeders}
    book, counters = ReplyBook(SECRET, b"\xff" * 11 + b"\x00"), Counter()
    for feeder_id in "abc":
        book.register(feeder_id, b"".join(name for name in feeders if feeders[name] == feeder_id))
    real, first_senders, nonces = dict[bytes, Arrival](), dict[bytes, bytes](), set[bytes]()
    for tick in range(6):
        fresh = {}
        for name in feeders:
            for boot in boots[name] * chance.randrange(3):
                counters[boot] += chance.choice([1, 1, 2, REORDERING // 2 - 1])
                nonce, receipt = boot + counters[boot].to_bytes(4), chance.getrandbits(16)
                kind, waited = chance.choice([0, 1, 3, 255]), chance.randrange(256)
                payload = chance.randbytes(chance.choice([0, 1, 40, 40, LONGEST]))
                data = sealed(name, nonce, REQUEST.pack(receipt, kind, waited) + payload)
                fresh[data] = Arrival(name + nonce, receipt, payload, False, waited * WAIT_STEP_S)
        real |= fresh
        flood = [*fresh, *chance.choices(list(real), k=300)]
        flood += [spoilt(chance, data) for data in chance.choices(flood, k=300)]
        chance.shuffle(flood)
        taken = list[tuple[str, Arrival]]()
        while flood:
            size = chance.choice([1, 2, 50, 256])
            batch, flood = [(chance.randbytes(SENDER_BYTES), data) for data in flood[:size]], flood[size:]
            for sender, data in batch:
                if data in real:
                    first_senders.setdefault(real[data].header, sender)
            by_feeder = book.take(TICK_S * tick, Datagrams.of(batch), False)
            taken += [(feeder_id, each) for feeder_id in by_feeder for each in by_feeder[feeder_id]]
        assert Counter(taken) == Counter((feeders[a.header[:NAME_BYTES]], a) for a in fresh.values())

        expected = defaultdict(list)  # by sender: its header, and the contents of its replies
        for _, arrival in taken:
            for count in range(chance.randrange(6)):
                payload, stamp = chance.randbytes(chance.choice([0, 40, 1500])), chance.getrandbits(48)
                unasked = arrival.header[:-4] + chance.randbytes(4), chance.randbytes(len(arrival.header))
                requests = [(header, stamp) for header in (*unasked, arrival.header)]
                book.unsealed += [Replies(each, 1, payload, True, requests) for each in "abcd"]
                if count < SIGNALS_PER_NONCE:
                    contents = stamp.to_bytes(STAMP_BYTES) + payload
                    expected[first_senders[arrival.header]].append((arrival.header, contents))
        for sender, data in book.seal().each():
            header, contents = expected[sender].pop(0)
            sealer = Sealer(farm_key(SECRET, header[:NAME_BYTES]))
            assert sealer.open_reply(header[NAME_BYTES:], data) == contents and nonce_in(data) not in nonces
            nonces.add(nonce_in(data))
        assert not any(expected.values())


@pytest.mark.parametrize("newest", [REORDERING, 2**31, 2**32 - 1])
def test_a_request_is_taken_until_it_falls_out_of_the_window(book, newest):
    late, too_late = request(newest - REORDERING + 1), request(newest - REORDERING)
    taken = take(book, 0, request(newest), too_late, late, late)
    assert [int.from_bytes(each.header[-4:]) for each in taken] == [newest, newest - REORDERING + 1]


def test_only_a_boots_last_requests_are_answered_and_a_question_about_the_list_displaces_none(book):
    headers = [take(book, TICK_S * n, request(n))[0].header for n in range(REQUESTS_PER_TICK + 1)]
    assert not take(book, 99, request(9, kind=Kind.ASKS_FOR_LIST)) and len(book.seal().senders) == 1
    for header in headers:
        book.unsealed += [Replies("north", 1, b"", False, [(header, 0)] * 2 * REPLIES_PER_NONCE)]
        assert len(book.seal().senders) == (0 if header == headers[0] else REPLIES_PER_NONCE)


def test_forgeries_in_a_sites_name_take_no_room_in_the_book(book):
    book.register("north", with_any_key(NAME))
    for number in range(1000):
        assert not take(book, 0, FORMAT + NAME[:8] + number.to_bytes(8) + bytes(40))
    assert not book._rows["north"] and not book._lately and len(book._farms) < 100


def test_a_farm_that_gets_an_idle_farms_row_inherits_nothing(book):
    book.register("north", NAME + (other := NAME[::-1]))
    (old,) = take(book, 0, request(5, b"old"))
    book.forget_idle()
    assert len(book.replay(0, "north")) == 1
    book.forget_idle()
    (new,) = take(book, 0, request(0, b"new", Kind.PASSED_ON, other))
    book.unsealed += [Replies("north", 1, b"", True, [(old.header, 0), (other + old.header[-12:], 0)])]
    assert book.replay(0, "north") == [new] and not len(book.seal().senders)


def test_the_warm_up_compiles_all_that_a_tick_needs(book):
    warm_up_book()
    (arrival,) = take(book, 0, request(0))
    book.unsealed.append(Replies("north", 1, b"signal", True, [(arrival.header, 0)]))
    assert len(book.seal().senders) == len(take_all.signatures) == len(seal_all.signatures) == 1


def test_a_machine_with_no_libcrypto_is_told_what_to_install(monkeypatch):
    monkeypatch.setattr(ctypes, "CDLL", Mock(side_effect=OSError))
    monkeypatch.setattr("ctypes.util.find_library", lambda _: None)
    with pytest.raises(UserError, match="install the package `openssl`"):
        load_cipher.__wrapped__()
