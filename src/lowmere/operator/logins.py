"""The client's calls for logins and their tokens."""

from collections.abc import Sequence

from lowmere.errors import UserError
from lowmere.operator.connection import Calls, Connection, segment
from lowmere.replica.answers.logins import NewToken, OperatorAccount


class Logins(Calls):
    """Who may log in."""

    def add(self, name: str, *, viewer: bool = False, feeders: Sequence[str] | None = None) -> NewToken:
        """Makes a login. Its token is given this once. With `feeders`, it has only their caps and proofs."""
        if feeders is not None and not len(feeders):
            raise UserError("`feeders` is empty; name at least one, or leave it out for a full operator")
        if viewer and feeders is not None:
            raise UserError("a login is a viewer's, or is for some feeders only; it can't be both")
        account: dict[str, object] = {"name": name, "role": "viewer" if viewer else "operator"}
        account |= {} if feeders is None else {"role": "network", "feeders": feeders}
        made: NewToken = self._api.ask("POST", "operators", account, NewToken)
        return made

    def list(self) -> Sequence[OperatorAccount]:
        """Everyone's name and role."""
        return self._api.get("operators", list[OperatorAccount])

    def remove(self, name: str) -> str:
        """Removes a login. Its token stops working at once."""
        return self._api.change("DELETE", f"operators/{segment(name)}")


def bound_tokens(api: Connection, token: str | None) -> dict[str, str]:
    """The token's bound form for each replica in the list that is in force, by name. None is our own."""
    from lowmere.operator.revoked_keys import kept_list
    from lowmere.provision.operator import read_operator_config
    from lowmere.runtime.pki.replica_list_cache import HEADER
    from lowmere.runtime.pki.tokens import TOKEN_BYTES, bind, can_be_bound

    operator = read_operator_config(api.config)
    token = operator.token if token is None else token
    if not can_be_bound(token):
        raise UserError(
            f"the token has {len(token)} characters, but only one of {2 * TOKEN_BYTES} can be bound; "
            "make a new one with `lowmere operators add` or `lowmere meters add --api`"
        )
    text = api.ask("GET", "replicas")["replica_list"]
    if kept := kept_list(api.config, operator):
        kept.hear({HEADER: text})
    if not kept or not kept.signed:
        raise UserError(f"{api.config} needs this cluster's `cluster_key`; copy it from any replica.toml")
    return {each.name: bind(token, each.tls_key) for each in kept.replicas.replicas}
