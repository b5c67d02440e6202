"""Each replica's own memory of the farms' latest keys, which another replica's thief can't rewrite (P7).

A claim proves that keys came from a farm's invitation. But a copy of the farm's folder from before a rotation
holds that too, so nothing in the store tells its keys from the latest. A replica therefore remembers the keys
of each invitation, and takes others for the farm's only if the ones that it remembers have signed them. After
a theft it disputes every other claim, and the confirmation shuts those keys out.

It looks only now and then, but etcd counts each key's writes. A write that the replica did not see may have
been a rotation, so it then disputes all keys of that invitation. So it does once a later invitation is used.
"""

import asyncio
import contextlib
import hashlib
import itertools
import logging
from collections.abc import Callable, Iterable, Set
from pathlib import Path
from typing import NamedTuple

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.key_changes import leads_to
from lowmere.runtime.files import write_atomically
from lowmere.store import layout
from lowmere.store.all_feeders import for_all, pages_of
from lowmere.store.client import Client, Get, Item, Put, StoreUnavailable, read_record, unchanged, under
from lowmere.store.credentials import KeyClaim
from lowmere.store.notices import keep_watching
from lowmere.store.pages import read_items, read_span

log = logging.getLogger(__name__)

LOOK_S = 2.0
UNPROMPTED_TURNS = 15  # between looks, should the watch have failed
REST_S_PER_CLAIM = 0.001  # that the last look read, if that is longer

Keys = tuple[bytes, bytes]  # the TLS key's fingerprint, and the mask key
UNKNOWN: Keys = b"", b""  # No keys follow from these.


class _Seen(NamedTuple):
    """One farm's stored claim, when it was last read."""

    created: int  # as in `Item`
    writes: int
    invitation: bytes


class LatestKeys:
    """Follows the stored claims, and keeps what it has seen in `file`. `name` is this replica's."""

    def __init__(self, client: Client, name: str, file: Path) -> None:
        self._client, self._key, self._file = client, layout.DISPUTES + name, file
        self._latest: dict[bytes, Keys] = {}  # by invitation
        with contextlib.suppress(OSError, Malformed):
            self._latest = decode(file.read_bytes(), dict[bytes, Keys])
        self._seen_file, self._seen = file.with_name(f"{file.name}-writes"), dict[str, _Seen]()  # by key
        with contextlib.suppress(OSError, Malformed):
            self._seen = decode(self._seen_file.read_bytes(), dict[str, _Seen])
        self._saved = dict(self._latest), dict(self._seen)
        self._registers: dict[str, int] = {}  # their revisions, when their claims were last read

    async def follow(self, is_on_hold: Callable[[], bool]) -> None:
        """Looks whenever a register is written, until cancelled. `is_on_hold`: a confirmation is due."""
        claims, has_news = 0, asyncio.Event()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(keep_watching(self._client, under(layout.REGISTERS), lambda _: has_news.set()))
            for turn in itertools.count():
                await asyncio.sleep(max(LOOK_S, REST_S_PER_CLAIM * claims))
                if not (has_news.is_set() or is_on_hold() or turn % UNPROMPTED_TURNS == 0):
                    claims = 0
                    continue
                has_news.clear()
                try:
                    claims = await self.look(is_on_hold())
                except StoreUnavailable:
                    has_news.set()
                except OSError as error:  # such as a full disk
                    log.error("the farms' latest keys could not be noted: %s", error)
                except Exception:  # Whatever a thief has stored, the API must go on.
                    log.exception("the farms' latest keys could not be noted")

    async def look(self, is_on_hold: bool) -> int:
        """Reads the claims that may have changed, and counts them. On hold it stores which it disputes."""
        sizes = await read_record(self._client, layout.FEEDERS, dict[str, int]) or {}
        registers, disputed, count = await self._client.revisions([under(layout.REGISTERS)]), [], 0
        due = {
            feeder_id: size
            for feeder_id, size in sizes.items()
            if is_on_hold
            or registers.get(key := layout.FeederKeys(feeder_id).register, 0) != self._registers.get(key)
        }
        for page in pages_of(due):
            for feeder_id, claims in (await for_all(self._client, page, read_claims)).items():
                disputed += await asyncio.to_thread(self._disputed, claims)
                key = layout.FeederKeys(feeder_id).register
                self._registers[key], count = registers.get(key, 0), count + len(claims)
        if is_on_hold:
            (stored,) = await self._client.read(Get(self._key))
            if (value := encode(disputed)) != (stored[0].value if stored else encode([])):
                await self._client.txn([unchanged(self._key, stored)], [Put(self._key, value)])
        if self._saved != (self._latest, self._seen):  # In this order, a crash between forgets no dispute.
            await asyncio.to_thread(write_atomically, self._file, encode(self._latest), 0o600)
            await asyncio.to_thread(write_atomically, self._seen_file, encode(self._seen), 0o600)
            self._saved = dict(self._latest), dict(self._seen)
        return count

    def _disputed(self, claims: Iterable[Item]) -> list[bytes]:
        return [_name(each.value) for each in claims if not self._take(each)]

    def _take(self, stored: Item) -> bool:
        """Remembers a claim's keys, unless they don't follow from the last. Returns whether it did."""
        try:
            claim = decode(stored.value, KeyClaim)
        except Malformed:
            return False
        invitation, keys = claim.card.invitation_key, (claim.fingerprint, claim.card.key)
        if seen := self._seen.get(stored.key):
            if stored.created != seen.created or not 0 <= stored.writes - seen.writes <= 1:
                self._latest[invitation] = UNKNOWN
            if invitation != seen.invitation:
                self._latest[seen.invitation] = UNKNOWN
        self._seen[stored.key] = _Seen(stored.created, stored.writes, invitation)
        last = self._latest.get(invitation, keys)
        if last != keys and not leads_to(claim.changes, last[0], claim.fingerprint, claim.card):
            return False
        self._latest[invitation] = keys
        return True


async def read_claims(client: Client, feeder_id: str) -> list[Item]:
    """A feeder's stored claims."""
    return await read_items(client, under(layout.FeederKeys(feeder_id).claims))


async def read_disputes(client: Client) -> set[bytes]:
    """The names of the claims that any replica disputes."""
    disputed = set[bytes]()
    for value in (await read_span(client, under(layout.DISPUTES))).values():
        with contextlib.suppress(Malformed):  # A thief wrote it.
            disputed.update(decode(value, list[bytes]))
    return disputed


def undisputed(claims: Iterable[Item], disputes: Set[bytes]) -> dict[str, bytes]:
    """The claims by key, without the disputed ones."""
    return {each.key: each.value for each in claims if _name(each.value) not in disputes}


def _name(claim: bytes) -> bytes:
    return hashlib.sha256(claim).digest()
