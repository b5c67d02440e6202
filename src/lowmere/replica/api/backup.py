"""Backing the store up, and restoring it."""

import asyncio
import io

from aiohttp import web

from lowmere.replica.api.login import shown_digest
from lowmere.replica.api.operators import store_revision
from lowmere.replica.api.routes import Conflict, RequestContext, Routes, Stale
from lowmere.replica.history import History
from lowmere.store import layout
from lowmere.store.after_theft import for_review
from lowmere.store.backup import Backup, pack, read_store
from lowmere.store.backup_file import parts_of, read_backup
from lowmere.store.client import Get, NoneNewer, under
from lowmere.store.logins import Operator
from lowmere.store.recovery_marker import marker_in
from lowmere.store.restore import TURNED_BACK, StoreChanged, check_cluster, restore
from lowmere.store.restored import Restored
from lowmere.store.segments import segments_in
from lowmere.store.votes import VOTE_S

routes = Routes(use_the_clock=True)

PATIENCE_S = 540.0  # for one to come and its restore to begin; less than a command waits


@routes.get("/api/v1/backup", role="operator")
async def take_backup(call: RequestContext) -> web.Response:
    """A backup file, as `application/octet-stream`. Rounds go on while it is taken."""
    (before,) = await call.client.read(Get(layout.GAP))
    values = await read_store(call.client, VOTE_S)
    if marker_in(before).is_restoring or [before] != await call.client.read(Get(layout.GAP)):
        raise Conflict("a restore is unfinished; finish it before you take a backup")
    data = await asyncio.to_thread(pack, Backup(call.config.member.cluster_id, call.clock.now_s(), values))
    segments = segments_in(values)
    parts = parts_of(data, segments, History(call.config).fetch) if segments else data
    return web.Response(body=parts, headers={"Cache-Control": "no-store"})


@routes.post("/api/v1/restore", role="operator")
async def restore_backup(call: RequestContext, force: bool = False) -> Restored:
    """Restore the backup file that is the request's body. If it is interrupted, send it again.

    `force` goes ahead even if that undoes changes which the backup lacks.
    """
    opened = await asyncio.to_thread(read_backup, io.BytesIO(await call.request.read()))
    check_cluster(backup := opened.backup, call.config.member.cluster_id)
    backup = backup.with_timetable_of(listed := call.config.replica_list_cache().replicas)
    caller = Operator(call.who, "operator", shown_digest(call.request))
    backup = for_review(backup, listed, bytes.fromhex(call.config.cluster_key), force=force, caller=caller)
    # Nothing that it could undo may be stored once its caller may have given up.
    since = call.caller.since if call.caller else None
    since = await store_revision(call) if since is None else since
    spans = [Get(layout.NOTICE)] if force else [*map(under, TURNED_BACK), Get(layout.DELETED)]
    call.conditions.extend(NoneNewer(span.key, span.end, since) for span in spans)
    if segments_in(backup.values):
        await asyncio.to_thread(History(call.config).take_in, backup.values, opened.source)
    conditions = await call.with_login()
    try:
        return await restore(
            call.client,
            backup,
            call.who,
            call.clock.now_s(),
            force=force,
            conditions=conditions,
            source=History(call.config).source_with(backup.values),
        )
    except StoreChanged:
        raise Stale from None
