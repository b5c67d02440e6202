"""Routes for the logins of operators and viewers, and for the audit log."""

from datetime import UTC, datetime
from typing import Annotated

from msgspec import Meta

from lowmere.core.protocol.codec import encode
from lowmere.replica.answers.logins import PAGE_CHANGES, ListedAuditEntry, NewToken, OperatorAccount
from lowmere.replica.api.caller import revision_base
from lowmere.replica.api.feeders import read_sizes
from lowmere.replica.api.routes import Conflict, Done, NotFound, RequestContext, Routes
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, read_changes_by_id
from lowmere.store.audit_kind import AuditKind
from lowmere.store.client import Get, Put, RevisionIs
from lowmere.store.credentials import new_operator, read_operators
from lowmere.store.logins import Operator
from lowmere.store.recovery_marker import marker_in

routes = Routes()


@routes.get("/api/v1/changes", role="viewer")
async def list_changes(
    call: RequestContext,
    limit: Annotated[int, Meta(ge=1, le=PAGE_CHANGES)] = 50,
    before: Annotated[str, Meta(pattern=r"^([0-9]{20}(-[0-9a-z]{1,32})?)?(?!\n)$")] = "",
) -> list[ListedAuditEntry]:
    """Every change, with who made it, newest first. With `before`, those that are older than that `id`."""
    changes = await read_changes_by_id(call.client, limit, call.fetch_segment, before)
    return [
        ListedAuditEntry(
            datetime.fromtimestamp(each.time_s, UTC),
            each.who,
            each.what,
            each.kind,
            each.target,
            each.value,
            id,
        )
        for id, each in changes.items()
    ]


@routes.get("/api/v1/revision", role="viewer", for_networks=True)
async def store_revision(call: RequestContext) -> int:
    """The store's revision, to send with a change in the header `Lowmere-Since`.

    However late that change arrives, it then undoes nothing that was stored after this: it gets a 412.
    """
    found = await call.client.txn((), [Get(layout.GAP)])
    return revision_base(marker_in(*found.items)) + found.revision


@routes.get("/api/v1/operators", role="viewer")
async def list_operators(call: RequestContext) -> list[OperatorAccount]:
    """Who may log in."""
    return [OperatorAccount(each.name, each.role, each.feeders) for each in await operators_of(call)]


@routes.post("/api/v1/operators", role="operator")
async def add_operator(call: RequestContext, body: OperatorAccount) -> NewToken:
    """Give someone a token of their own."""
    operators = await operators_of(call)
    if any(each.name == body.name for each in operators):
        raise Conflict(f"{body.name} already has a token; remove it first")
    feeders = tuple(dict.fromkeys(body.feeders))
    if feeders and (unknown := set(feeders).difference(await read_sizes(call))):
        raise NotFound(f"`feeders`: there is no feeder {min(unknown)[:80]}")
    added, token = new_operator(body.name, body.role, feeders)
    role = f"network operator of {', '.join(feeders)}" if feeders else body.role
    what = AuditEvent(f"added {body.name} as {role}", AuditKind.LOGIN, body.name)
    await call.commit(what, Put(layout.OPERATORS, encode([*operators, added])))
    return NewToken(body.name, token)


@routes.delete("/api/v1/operators/{name}", role="operator")
async def remove_operator(call: RequestContext, name: str) -> Done:
    """Make someone's token worthless."""
    operators = await operators_of(call)
    others = [each for each in operators if each.name != name]
    if len(others) == len(operators):
        raise NotFound(f"there is no login called {name}")
    if not any(each.role == "operator" for each in others):
        raise Conflict(f"{name} is the last operator; add another first")
    what = AuditEvent(f"removed the login of {name}", AuditKind.LOGIN_REMOVED, name)
    await call.commit(what, Put(layout.OPERATORS, encode(others)))
    return Done(f"{name} can no longer log in.")


async def operators_of(call: RequestContext) -> tuple[Operator, ...]:
    """Every login. A later `commit` depends on them."""
    operators, revision = await read_operators(call.client)
    call.conditions.append(RevisionIs(layout.OPERATORS, revision))
    return operators
