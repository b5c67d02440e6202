"""Whether whoever asked for a change still waits for it.

Someone who has given up may since have made another change, which the late one must not undo. So this is
asked after a change has read the store, and the transaction requires that none of that has changed. Whatever
is stored after the question then fails the transaction, however long the replica is paused in between.
"""

import zlib
from collections.abc import Iterable

from aiohttp import web

from lowmere.errors import UserError
from lowmere.runtime.clock import WallClock
from lowmere.store.client import Condition, RevisionIs
from lowmere.store.recovery_marker import RecoveryMarker

SINCE = "Lowmere-Since"  # the header that holds a revision of the store, from `GET /api/v1/revision`
OVERTAKEN = "another change came first, so nothing was changed"
REVISIONS = 2**40  # A client's number is the store's revision, plus a multiple of this.
REVISION_BASE = web.RequestKey("revision_base", int)  # that multiple, as of the request's login


def revision_base(marker: RecoveryMarker) -> int:
    """What is added to revisions for clients. It changes with each loss, after which they are used again.

    The sum is exact in JavaScript too.
    """
    lost = marker.no_rises_until_s
    return REVISIONS * (1 + zlib.crc32(repr(lost).encode()) % (2**13 - 1)) if lost else 0


class Caller:
    """The sender of one request, who is taken to wait for `patience_s` unless they hang up.

    A request can also be held up on its way, or in a machine whose clocks stand still. So commands send
    `SINCE`: nothing that was stored after it is changed, unless they are still there to ask again.
    """

    def __init__(self, request: web.Request, patience_s: float) -> None:
        self._request, self.patience_s = request, patience_s
        self._until_s = WallClock().uptime_s() + patience_s
        self.may_have_changed = False  # anything in the store
        # Keys in which this change undoes nothing, unless another key that it reads was written too.
        self.only_adds_to: set[str] = set()

    @property
    def since(self) -> int | None:
        """The revision in the request's header, until some of its changes have been made."""
        if SINCE not in self._request.headers or self.may_have_changed:
            return None
        try:
            revision = int(self._request.headers[SINCE]) - self._request.get(REVISION_BASE, 0)
        except ValueError:
            raise UserError(f"the header `{SINCE}` must be a whole number") from None
        return revision if 0 <= revision < REVISIONS else 0

    def check(self, conditions: Iterable[Condition]) -> None:
        """Raises an HTTP error unless a change that has read this much may still be made."""
        transport, since = self._request.transport, self.since
        if not transport or transport.is_closing() or WallClock().uptime_s() > self._until_s:
            raise web.HTTPRequestTimeout(text=f"the change could not be made within {self.patience_s:g} s")
        read = (each for each in conditions if isinstance(each, RevisionIs))
        revisions = (each.revision for each in read if each.key not in self.only_adds_to)
        if since is not None and max(revisions, default=0) > since:
            raise web.HTTPPreconditionFailed(text=OVERTAKEN)

    def on_overtaken(self) -> None:
        """Raises an HTTP 412 if the request may not be decided again on a later state of the store."""
        if self.since is not None and not self.only_adds_to:  # If it does, `check` tells what came first.
            raise web.HTTPPreconditionFailed(text=OVERTAKEN)
