"""The client's calls for the meters of feeders and branches."""

import contextlib
from collections.abc import Sequence

from msgspec import Struct

from lowmere.errors import UserError
from lowmere.operator.connection import Calls, feeder_path, segment
from lowmere.operator.logins import bound_tokens
from lowmere.replica.answers.feeders import FeederMeters, MeterAdded


class InvitedMeter(Struct, frozen=True, omit_defaults=True):
    """A new meter's token, which is given this once."""

    feeder_id: str
    meter_id: str
    turned_on: bool  # This meter made the feeder metered.
    token: str  # for `lowmere meter join`; or for a control system, the one that `tokens` are made from
    urls: tuple[str, ...] = ()  # to which a control system posts readings
    tokens: dict[str, str] = {}  # a control system's for each replica, if they could be made


class Meters(Calls):
    """The meters of feeders and branches."""

    def add(
        self, feeder: str, meter: str, *, posts_to_api: bool = False, days: float = 14, branch: str = ""
    ) -> InvitedMeter:
        """Makes a token for `lowmere meter join`, or with `posts_to_api`, one that can only post readings."""
        from lowmere.core.protocol.joining import MeterToken
        from lowmere.operator.revoked_keys import known_replicas
        from lowmere.provision.operator import read_operator_config, trusted_der

        api, path = self._api, f"{feeder_path(feeder)}/meters"
        body = {"meter_id": meter, "posts_to_api": posts_to_api, "life_s": days * 86400, "branch_id": branch}
        added, operator = api.ask("POST", path, body, MeterAdded), read_operator_config(api.config)
        if added.turned_on:
            api.tell(f"Feeder {feeder} is now metered.")
        if added.note:
            api.tell(f"Add a second meter. {added.note}" if added.is_too_few else added.note)
        if not posts_to_api:
            known = known_replicas(api.config, operator)
            token = MeterToken(feeder, meter, added.secret, operator.replicas, trusted_der(operator), known)
            return InvitedMeter(feeder, meter, added.turned_on, token.text())
        urls = tuple(f"{url}/api/v1/{path}/{segment(meter)}/readings" for url in operator.replicas)
        bound = {}
        with contextlib.suppress(UserError):  # The token is given only this once, so nothing may stop that.
            bound = bound_tokens(api, added.secret)
        return InvitedMeter(feeder, meter, added.turned_on, added.secret, urls, bound)

    def list(self, feeder: str = "") -> Sequence[FeederMeters]:
        """Each feeder's loop settings and meters, or one feeder's."""
        return self._api.get(f"meters?feeder_id={segment(feeder)}", list[FeederMeters])

    def revoke(self, feeder: str, meter: str) -> str:
        """Shuts a meter's key or token out for good."""
        return self._api.change("POST", f"{feeder_path(feeder)}/meters/{segment(meter)}/revoke")
