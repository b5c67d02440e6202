"""The farms that have sent a bad message since the last outcome, stored for the next owner."""

import asyncio
import contextlib
from collections.abc import Container
from functools import partial
from typing import NoReturn

from msgspec import Struct

from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.messages import NAMED_FOR, Reason
from lowmere.store.client import Client, Get, Put, RevisionIs, value_of
from lowmere.store.feeder_log import FeederLog, persist
from lowmere.store.layout import FeederKeys
from lowmere.store.ordered_writes import OrderedWriter


class _Named(Struct, frozen=True):
    decided_round: int = -1  # the last before they did so. The next outcome names them.
    reasons: dict[str, Reason] = {}  # each farm's first


class NamedFarms:
    """One owner's record. Each farm causes at most one write in a round, and no round waits for one."""

    def __init__(self, client: Client, log: FeederLog, feeder_id: str, fence: int) -> None:
        self._log, self._keys, self._fence = log, FeederKeys(feeder_id), fence
        self._writer, self._has_news, self._named = OrderedWriter(client, fence), asyncio.Event(), _Named()

    async def inherit(self) -> dict[str, Reason]:
        """Those that an earlier owner found, and that no outcome has named yet."""
        (items,) = await self._log.read(Get(self._keys.named))
        with contextlib.suppress(Malformed):
            self._named = value_of(items, _Named, _Named())
        self.keep_only(())
        return dict(self._named.reasons)

    def keep_only(self, unnamed: Container[str]) -> None:
        """After each outcome, keep the farms whose messages came too late for it, as it was being stored."""
        if self._named.decided_round != self._log.decided_round:
            reasons = {site_id: each for site_id, each in self._named.reasons.items() if site_id in unnamed}
            self._named = _Named(self._log.decided_round, reasons)
            if reasons:
                self._has_news.set()

    def note(self, site_id: str, reason: Reason) -> None:
        """Note a rejection. It is stored if no honest farm would have earned it."""
        if reason in NAMED_FOR and site_id not in (reasons := self._named.reasons):
            reasons[site_id] = reason
            self._has_news.set()

    async def keep_stored(self) -> NoReturn:
        """Store the record whenever it has grown, until cancelled."""
        ours = [RevisionIs(self._keys.owner, self._fence)]
        while True:
            await self._has_news.wait()
            self._has_news.clear()
            await persist(partial(self._writer.txn, ours, [Put(self._keys.named, encode(self._named))], ()))
