"""The compiled part of a relay's `ReplyBook`: it opens, counts and seals a batch of datagrams in one call.

A farm is a row of `FARM`, and one of MOST_BOOTS `BOOT`s. As Python objects they were scattered over 6 KB, and
cache misses took most of a relay's time. See journal/decisions/a-compiled-relay.md.

The input is hostile, so every index is checked. `sealing.py` has the layout of a datagram.
"""

import struct

import numba
import numpy as np

from lowmere.core.protocol.datagrams.batch import SENDER_BYTES
from lowmere.core.protocol.datagrams.cipher import aes_gcm
from lowmere.core.protocol.datagrams.messages import (
    REORDERING,
    REPLIES_PER_NONCE,
    REQUEST,
    SIGNALS_PER_NONCE,
    STAMP_BYTES,
    Kind,
)
from lowmere.core.protocol.datagrams.sealing import (
    BOOT_BYTES,
    FORMAT,
    HEADER_END,
    HINT_BYTES,
    KEY_BYTES,
    MAX_DATAGRAM_BYTES,
    NONCE_BYTES,
    NONCE_END,
    TAG_BYTES,
)
from lowmere.core.secagg.live.values import TICK_S

REQUESTS_PER_TICK = 6  # from one boot of a farm
MOST_BOOTS = 3  # of one farm at a time. Each is counted apart, so that an old one's replays cost it nothing.
PAYLOAD_START = HEADER_END + REQUEST.size  # in an opened request
NOT_KEPT, ASKS_FOR_LIST = -1, -2  # in place of an index of `kept_s`
_FORMAT, _WINDOW = FORMAT[0], 2**REORDERING - 1
_KIND_AT, _ASKS_FOR_LIST, _KEPT = HEADER_END + 2, int(Kind.ASKS_FOR_LIST), int(Kind.KEPT)
_CLEAR_END = NONCE_END + HINT_BYTES  # of a reply
# A boot's last requests are a ring. A question about the list has a place after it, and displaces none.
_LIST_PLACE, _PLACES = REQUESTS_PER_TICK, REQUESTS_PER_TICK + 1

FARM = np.dtype([("keys", np.uint8, 2 * KEY_BYTES), ("is_heard", np.bool_)])  # since the last sweep
# One run of a farm's program.
BOOT = np.dtype(
    [
        ("boot", np.int64),
        ("counted_from_s", np.float64),  # minus infinity while the record is unused
        ("newest", np.uint32),  # counter
        ("seen", np.uint32),  # bit n is set if the counter n before the newest has been taken, as in RFC 4303
        ("count", np.uint8),  # of its requests since `counted_from_s`
        ("next_place", np.uint8),
        # Of the last report, and of any newer datagram. The book has their bytes.
        ("was_over_tls", np.uint8, 2),
        ("kept_s", np.float64, 2),
        # Of each request that may be answered.
        ("counters", np.uint32, _PLACES),
        ("replies_left", np.uint8, (_PLACES, 2)),  # by whether they are signals
        ("senders", np.uint8, (_PLACES, SENDER_BYTES)),
    ],
    align=True,
)
# A reply that is to be sealed, with the start and the end of its payload among all the payloads.
WANTED = np.dtype(
    [
        ("row", np.int64),
        ("stamp", np.int64),
        ("start", np.int64),
        ("end", np.int64),
        ("is_signal", np.int64),
        ("header", np.uint8, HEADER_END - len(FORMAT)),
    ]
)
pack_wanted = struct.Struct(f"=5q{HEADER_END - len(FORMAT)}s").pack


@numba.njit(cache=True, boundscheck=True)
def take_all(cipher, farms, boots, now_s, is_over_tls, rows, data, bounds, senders):  # type: ignore[no-untyped-def]
    """Opens the datagrams in place, each by the farm in `rows`, and returns those that are taken.

    Each is its row, its start, the end of its payload, and its index in all the boots' `kept_s`.
    """
    taken, count = np.empty((len(rows), 4), np.int64), 0
    for number in range(len(rows)):
        row, datagram = rows[number], data[bounds[number] : bounds[number + 1]]
        if row < 0 or not _open(cipher, farms[row].keys[:KEY_BYTES], datagram):
            continue
        nonce = datagram[HEADER_END - NONCE_BYTES : HEADER_END]
        place = _place_of(boots[row], nonce)
        if place < 0:
            place = _add_boot(boots[row], nonce, now_s, is_over_tls)
        counter, kind = _number(nonce[BOOT_BYTES:]), datagram[_KIND_AT]
        if place < 0 or not _admits(boots[row, place], now_s, counter):
            continue
        boot, farms[row].is_heard = boots[row, place], True
        _note_request(boot, counter, kind == _ASKS_FOR_LIST, senders[number])
        kept = ASKS_FOR_LIST if kind == _ASKS_FOR_LIST else NOT_KEPT
        if kept == NOT_KEPT and counter == boot.newest:
            which = 0 if kind == _KEPT else 1
            boot.kept_s[1] = -np.inf
            boot.kept_s[which], boot.was_over_tls[which] = now_s, is_over_tls
            kept = 2 * (MOST_BOOTS * row + place) + which
        taken[count, 0], taken[count, 1] = row, bounds[number]
        taken[count, 2], taken[count, 3] = bounds[number + 1] - TAG_BYTES, kept
        count += 1
    return taken[:count]


@numba.njit(cache=True, boundscheck=True)
def seal_all(cipher, farms, boots, last_nonce, wanted, payloads):  # type: ignore[no-untyped-def]
    """The arrays of `Datagrams` for those replies that their requests have earned. It advances the nonce."""
    most_bytes = 0
    for reply in wanted:
        most_bytes += _CLEAR_END + STAMP_BYTES + reply.end - reply.start + TAG_BYTES
    data, bounds = np.empty(most_bytes, np.uint8), np.empty(len(wanted) + 1, np.int64)
    senders, count = np.empty((len(wanted), SENDER_BYTES), np.uint8), 0
    associated, bounds[0] = np.empty(_CLEAR_END + NONCE_BYTES, np.uint8), 0
    for reply in wanted:
        answered = reply.header[-NONCE_BYTES:]
        place = _place_of(boots[reply.row], answered) if reply.row >= 0 else -1
        if place < 0:
            continue
        boot = boots[reply.row, place]
        request = _spend_reply(boot, _number(answered[BOOT_BYTES:]), reply.is_signal)
        if request < 0:
            continue
        payload = payloads[reply.start : reply.end]
        sealed = data[bounds[count] :][: _CLEAR_END + STAMP_BYTES + len(payload) + TAG_BYTES]
        _advance(last_nonce)
        _write_reply(sealed, associated, last_nonce, answered, reply.stamp, payload)
        key, text = farms[reply.row].keys[KEY_BYTES:], sealed[_CLEAR_END:-TAG_BYTES]
        if aes_gcm(cipher, np.bool_(True), key, last_nonce, associated, text, sealed[-TAG_BYTES:]):
            _copy(boot.senders[request], senders[count])
            bounds[count + 1] = bounds[count] + len(sealed)
            count += 1
    return data[: bounds[count]], bounds[: count + 1], senders[:count]


@numba.njit(cache=True, boundscheck=True)
def _open(cipher, key, datagram):  # type: ignore[no-untyped-def]
    if not PAYLOAD_START + TAG_BYTES <= len(datagram) <= MAX_DATAGRAM_BYTES or datagram[0] != _FORMAT:
        return False
    clear, text, tag = datagram[:HEADER_END], datagram[HEADER_END:-TAG_BYTES], datagram[-TAG_BYTES:]
    return aes_gcm(cipher, np.bool_(False), key, clear[-NONCE_BYTES:], clear, text, tag)


@numba.njit(cache=True, boundscheck=True)
def _write_reply(reply, associated, nonce, answered, stamp, payload):  # type: ignore[no-untyped-def]
    """Lays out a reply's plain text, and the bytes that are authenticated with it."""
    reply[0] = _FORMAT
    _copy(nonce, reply[1:])
    _copy(answered[-HINT_BYTES:], reply[NONCE_END:])
    for index in range(STAMP_BYTES):
        reply[_CLEAR_END + index] = stamp >> 8 * (STAMP_BYTES - 1 - index) & 0xFF
    _copy(payload, reply[_CLEAR_END + STAMP_BYTES :])
    _copy(reply[:_CLEAR_END], associated)
    _copy(answered, associated[_CLEAR_END:])


@numba.njit(cache=True, boundscheck=True)
def _place_of(boots, nonce):  # type: ignore[no-untyped-def]
    """Which of a farm's boots this nonce is from, or -1."""
    for place in range(MOST_BOOTS):
        if boots[place].boot == _number(nonce[:BOOT_BYTES]) and boots[place].counted_from_s > -np.inf:
            return place
    return -1


@numba.njit(cache=True, boundscheck=True)
def _add_boot(boots, nonce, now_s, is_over_tls):  # type: ignore[no-untyped-def]
    """The place of a new boot's record, or -1 if there is no room.

    An idle one makes way. Any does for a datagram over TLS, which can't be a replay of an earlier boot's.
    """
    idlest = 0
    for place in range(MOST_BOOTS):
        if boots[place].counted_from_s < boots[idlest].counted_from_s:
            idlest = place
    boot = boots[idlest]
    if not is_over_tls and now_s < boot.counted_from_s + 2 * TICK_S:
        return -1
    boot.boot, boot.counted_from_s = _number(nonce[:BOOT_BYTES]), now_s
    boot.count = boot.newest = boot.seen = 0
    boot.kept_s[0] = boot.kept_s[1] = -np.inf
    for place in range(_PLACES):
        boot.replies_left[place, 0] = boot.replies_left[place, 1] = 0
    return idlest


@numba.njit(cache=True)
def _admits(boot, now_s, counter):  # type: ignore[no-untyped-def]
    """Whether a request is new, and within the limit. If so, it is counted."""
    if now_s >= boot.counted_from_s + TICK_S:
        boot.counted_from_s, boot.count = now_s, 0
    if boot.count >= REQUESTS_PER_TICK:
        return False
    ahead = counter - boot.newest
    if ahead > 0:
        boot.newest, boot.seen = counter, (boot.seen << ahead | 1) & _WINDOW if ahead < REORDERING else 1
    elif -ahead >= REORDERING or boot.seen >> -ahead & 1:
        return False
    else:
        boot.seen |= 1 << -ahead
    boot.count += 1
    return True


@numba.njit(cache=True, boundscheck=True)
def _note_request(boot, counter, asks_for_list, sender):  # type: ignore[no-untyped-def]
    """Gives a request the replies that it earns, in place of the oldest request's."""
    if asks_for_list:
        place, others, signals = _LIST_PLACE, 1, 0
    else:
        place, others, signals = boot.next_place, REPLIES_PER_NONCE, SIGNALS_PER_NONCE
        boot.next_place = (place + 1) % REQUESTS_PER_TICK
    boot.counters[place], boot.replies_left[place, 0], boot.replies_left[place, 1] = counter, others, signals
    _copy(sender, boot.senders[place])


@numba.njit(cache=True, boundscheck=True)
def _spend_reply(boot, counter, is_signal):  # type: ignore[no-untyped-def]
    """The place of this request, which is left with one reply fewer; or -1 if it has none left."""
    for place in range(_PLACES):
        if boot.counters[place] == counter and boot.replies_left[place, is_signal]:
            boot.replies_left[place, is_signal] -= 1
            return place
    return -1


@numba.njit(cache=True, boundscheck=True)
def _advance(nonce):  # type: ignore[no-untyped-def]
    """Adds one to a big-endian number."""
    for index in range(len(nonce) - 1, -1, -1):
        nonce[index] += 1
        if nonce[index]:
            return


@numba.njit(cache=True)
def _number(big_endian):  # type: ignore[no-untyped-def]
    number = 0
    for byte in big_endian:
        number = number << 8 | byte
    return number


@numba.njit(cache=True, boundscheck=True)
def _copy(source, into):  # type: ignore[no-untyped-def]
    """numba takes seconds to compile an assignment to a slice."""
    for index in range(len(source)):
        into[index] = source[index]
