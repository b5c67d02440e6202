"""The OpenAPI description, made from the routes themselves so that it can't go out of date."""

import inspect
from collections.abc import Sequence
from importlib.metadata import version
from typing import Any

import msgspec
from aiohttp import web

from lowmere.replica.api.routes import Failure, Route

FAILURES = (
    "400: bad input. 401: no valid token. 403: not allowed. 404: no such thing. 408: it took too long. "
    "409: ruled out by the cluster's state. 412: see `/api/v1/revision`. "
    "421: this replica's clock is wrong, so ask another. None of those changed anything. "
    "503: no quorum, and a change may or may not be made, unless the answer says `is_unchanged`."
)


def describe(routes: Sequence[Route]) -> dict[str, Any]:
    """The OpenAPI 3.1 document for these routes."""
    kinds = [Failure, *(kind for each in routes for kind in each.types.values() if _is_data(kind))]
    kinds = [kind for kind in kinds if kind is not routes[0].types["call"]]
    schemas, components = msgspec.json.schema_components(kinds, ref_template="#/components/schemas/{name}")
    schema_of = dict(zip(kinds, schemas, strict=True))
    paths: dict[str, dict[str, Any]] = {}
    for route in routes:
        paths.setdefault(route.path, {})[route.method.lower()] = _operation(route, schema_of)
    return {
        "openapi": "3.1.0",
        "info": {"title": "Lowmere operator's API", "version": version("lowmere")},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        },
    }


def _is_data(kind: Any) -> bool:
    return not (inspect.isclass(kind) and issubclass(kind, web.StreamResponse))


def _operation(route: Route, schema_of: dict[Any, Any]) -> dict[str, Any]:
    def content(kind: Any) -> dict[str, Any]:
        return {"content": {"application/json": {"schema": schema_of[kind]}}} if _is_data(kind) else {}

    summary, _, more = (inspect.getdoc(route.handler) or "").partition("\n\n")
    needs = f"`{route.role}`" + ", or `network` for its own feeders" * route.for_networks
    operation = {
        "operationId": route.handler.__name__,
        "summary": summary,
        "description": f"{more} Needs the role {needs}.".strip() if route.role else more,
        "security": [{"token": []}] if route.role else [],
        "parameters": [
            {
                "name": each.name,
                "in": "path" if f"{{{each.name}}}" in route.path else "query",
                "required": each.default is each.empty,
                "schema": schema_of[route.types[each.name]],
            }
            for each in route.parameters
        ],
        "responses": {
            "200": {"description": "Done.", **content(route.types["return"])},
            "default": {"description": FAILURES, **content(Failure)},
        },
    }
    if "body" in route.types:
        operation["requestBody"] = content(route.types["body"])
    return operation
