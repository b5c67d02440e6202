"""A relay's book of farms' datagrams, as a pure machine: which it takes, and where their replies go.

It can't be used to flood a third party. What does not open gets nothing, each nonce is taken once, and a
nonce earns only a few replies, at the address that it came from. Those rules are compiled, in `boots.py`.
This file gives each farm that is heard a row there, and makes and reads the owners' messages.
"""

from collections import defaultdict

import numpy as np

from lowmere.core.protocol.datagrams.batch import Datagrams
from lowmere.core.protocol.datagrams.boots import (
    ASKS_FOR_LIST,
    BOOT,
    FARM,
    MOST_BOOTS,
    PAYLOAD_START,
    WANTED,
    pack_wanted,
    seal_all,
    take_all,
)
from lowmere.core.protocol.datagrams.cipher import load_cipher
from lowmere.core.protocol.datagrams.messages import REQUEST, WAIT_STEP_S, Arrival, Replies
from lowmere.core.protocol.datagrams.sealing import (
    FORMAT,
    HEADER_END,
    NAME_BYTES,
    NONCE_BYTES,
    farm_key,
    with_any_key,
)
from lowmere.core.secagg.live.values import CARRY_TICKS, TICK_S

KEPT_S = CARRY_TICKS * TICK_S  # for which a farm's last report is kept for a new owner
_NAME_START, _NAME_END = len(FORMAT), len(FORMAT) + NAME_BYTES
_KEPT_PER_ROW = 2 * MOST_BOOTS
_NO_ROW, _LEAST_ROWS = -1, 64


class ReplyBook:
    """Opens registered farms' datagrams, and seals owners' replies. Times are the relay's uptime."""

    def __init__(self, replica_secret: bytes, first_nonce: bytes) -> None:
        """`first_nonce` must be random, since a replica's relays share its keys, and outlive none of them."""
        self._secret, self._nonce = replica_secret, np.frombuffer(bytearray(first_nonce), np.uint8)
        self._cipher = load_cipher()
        self.list_number = 0  # of the replica list that the relay goes by
        self._names: dict[str, bytes] = {}  # joined, by feeder
        self._feeders: dict[bytes, str] = {}  # by name
        self._rows: dict[str, dict[bytes, int]] = {}  # of the farms that have been heard, by feeder and name
        self._lately: dict[bytes, int] = {}  # those heard since the last `register`, by name
        self._free_rows: list[int] = []
        self._farms, self._boots = np.zeros(0, FARM), np.zeros((0, MOST_BOOTS), BOOT)
        self._feeder_ids: list[str] = []  # by row
        self._kept: list[bytes] = []  # opened datagrams, in the order of the boots' `kept_s`
        self.unsealed: list[Replies] = []  # Add owners' replies here, and then call `seal`.

    def register(self, feeder_id: str, names: bytes) -> None:
        """Serve these names for a feeder, joined, in place of its last ones and of any other feeder's."""
        for name in _each_name(self._names.get(feeder_id, b"")):
            if self._feeders.get(name) == feeder_id:
                del self._feeders[name]
        self._names[feeder_id] = names
        self._feeders.update(dict.fromkeys(_each_name(names), feeder_id))
        rows, self._lately = self._rows.setdefault(feeder_id, {}), {}
        self._forget(rows, [name for name in rows if self._feeder_of(name) != feeder_id])

    def take(self, now_s: float, datagrams: Datagrams, is_over_tls: bool) -> dict[str, list[Arrival]]:
        """Each feeder's datagrams, but for those that are junk, forged, repeated or one too many.

        They are decrypted where they lie. Questions about the list are answered, in `unsealed`.
        """
        sealed, starts = datagrams.data.tobytes(), datagrams.bounds[:-1].tolist()
        names = [sealed[start + _NAME_START : start + _NAME_END] for start in starts]
        lately, added = self._lately, list[bytes]()
        rows = [lately[name] if name in lately else self._row_of(name, added) for name in names]
        state = self._cipher, self._farms, self._boots
        taken = take_all(*state, float(now_s), is_over_tls, np.array(rows, np.int64), *datagrams)
        for name in added:
            if not self._farms["is_heard"][row := lately[name]]:  # or forgeries could fill the book
                self._forget(self._rows[self._feeder_ids[row]], [name])
        opened, arrivals = datagrams.data.tobytes(), defaultdict[str, list[Arrival]](list)
        for row, start, end, kept in taken.tolist():
            request = opened[start:end]
            if kept == ASKS_FOR_LIST:
                answer = request[_NAME_START:HEADER_END], self.list_number
                self.unsealed.append(Replies(self._feeder_ids[row], 0, b"", False, [answer]))
                continue
            if kept >= 0:
                self._kept[kept] = request
            arrivals[self._feeder_ids[row]].append(_arrival(request, is_over_tls))
        return arrivals

    def seal(self) -> Datagrams:
        """The datagrams for `unsealed`, each with the sender of the request that it answers."""
        unsealed, self.unsealed, wanted, end = self.unsealed, [], [], 0
        for replies in unsealed:
            rows, is_signal = self._rows.get(replies.feeder_id, {}), replies.is_signal
            start, end = end, end + len(replies.payload)
            for header, stamp in replies.requests:
                row = rows.get(header[:NAME_BYTES], _NO_ROW)
                wanted.append(pack_wanted(row, stamp, start, end, is_signal, header))
        payloads = np.frombuffer(bytearray().join([replies.payload for replies in unsealed]), np.uint8)
        state = self._cipher, self._farms, self._boots, self._nonce
        return Datagrams(*seal_all(*state, np.frombuffer(bytearray().join(wanted), WANTED), payloads))

    def replay(self, now_s: float, feeder_id: str) -> list[Arrival]:
        """For a feeder's new owner: each farm's last report and last datagram, with their ages."""
        rows = np.array(list(self._rows.get(feeder_id, {}).values()), np.int64)
        kept = (_KEPT_PER_ROW * rows[:, None] + np.arange(_KEPT_PER_ROW)).ravel()
        kept_s, was_over_tls = (self._boots[field][rows].ravel() for field in ("kept_s", "was_over_tls"))
        order = np.argsort(kept_s, kind="stable")
        return [
            _arrival(self._kept[kept[each]], bool(was_over_tls[each]), now_s - float(kept_s[each]))
            for each in order[now_s <= kept_s[order] + KEPT_S].tolist()
        ]

    def forget_idle(self) -> None:
        """Drop the farms that have sent nothing since the last call. Leave KEPT_S between calls."""
        is_heard = self._farms["is_heard"].tolist()
        for rows in self._rows.values():
            self._forget(rows, [name for name, row in rows.items() if not is_heard[row]])
        self._farms["is_heard"] = False

    def _row_of(self, name: bytes, added: list[bytes]) -> int:
        """The row of a name, if any register has it. If the row is new, the name is put in `added`."""
        if len(name) < NAME_BYTES or not (feeder_id := self._feeder_of(name)):
            return _NO_ROW
        if (row := self._rows[feeder_id].get(name)) is None:
            if not self._free_rows:
                self._add_rows()
            row = self._rows[feeder_id][name] = self._free_rows.pop()
            self._farms[row] = np.frombuffer(farm_key(self._secret, name).secret, np.uint8), False
            self._boots["counted_from_s"][row] = self._boots["kept_s"][row] = -np.inf
            self._feeder_ids[row] = feeder_id
            added.append(name)
        self._lately[name] = row
        return row

    def _add_rows(self) -> None:
        count = len(self._farms)
        more = max(count // 4, _LEAST_ROWS)
        self._farms = np.concatenate([self._farms, np.zeros(more, FARM)], dtype=FARM)
        self._boots = np.concatenate([self._boots, np.zeros((more, MOST_BOOTS), BOOT)], dtype=BOOT)
        self._feeder_ids += [""] * more
        self._kept += [b""] * (_KEPT_PER_ROW * more)
        self._free_rows += reversed(range(count, count + more))

    def _forget(self, rows: dict[bytes, int], names: list[bytes]) -> None:
        for name in names:
            self._free_rows.append(rows.pop(name))
            self._lately.pop(name, None)

    def _feeder_of(self, name: bytes) -> str | None:
        return self._feeders.get(name) or self._feeders.get(with_any_key(name))


def warm_up_book() -> None:
    """Compile the book, or load it from the cache, so that no tick waits for that."""
    (book := ReplyBook(b"", bytes(NONCE_BYTES))).take(0.0, Datagrams.of([]), is_over_tls=False)
    book.seal()


def _arrival(request: bytes, is_over_tls: bool, age_s: float = 0.0) -> Arrival:
    receipt, _, waited = REQUEST.unpack_from(request, HEADER_END)
    header, payload = request[_NAME_START:HEADER_END], request[PAYLOAD_START:]
    return Arrival(header, receipt, payload, is_over_tls, waited * WAIT_STEP_S, age_s)


def _each_name(names: bytes) -> list[bytes]:
    return [names[start : start + NAME_BYTES] for start in range(0, len(names), NAME_BYTES)]
