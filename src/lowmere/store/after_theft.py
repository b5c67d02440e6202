"""What a feeder keeps of its stored keys and orders, once a thief could have written any of them (P7).

What the operator can judge is kept, to be reviewed. What nobody can judge goes, unless it proves itself.
"""

import contextlib
import math
from functools import lru_cache

from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.core.protocol.messages import SignedReplicaList
from lowmere.core.protocol.overrides import GoBack, Overrides
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.replica_list import ReplicaList, verify_list
from lowmere.errors import UserError
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, change
from lowmere.store.audit_kind import AuditKind
from lowmere.store.backup import Backup
from lowmere.store.client import Client, Put, RevisionIs
from lowmere.store.credentials import (
    NEW,
    SHARE_RELEASE_S,
    Enrolment,
    KeyClaim,
    MeterEnrolment,
    Register,
    new_operator,
    read_operators,
    token_sha256,
)
from lowmere.store.layout import FeederKeys
from lowmere.store.logins import Operator
from lowmere.store.recovery_marker import RecoveryMarker

SHUT_OUT_METER = MeterEnrolment(key=b"", revoked=True)  # Nothing shows whose key or token a meter's was.


def kept_enrolments(
    register: Register, claims: dict[str, bytes], enrolment_key: bytes
) -> dict[str, Enrolment]:
    """Each farm's enrolment, with no open invitation, and with no keys unless it claimed them itself.

    `claims` are the stored ones, by key.
    """
    feeder_id, kept = register.feeder.feeder_id, {}
    keys = FeederKeys(feeder_id)
    for site_id in register.sites:
        was, claim = register.of(site_id), claims.get(keys.claim(site_id), b"")
        if not _is_proved(claim, feeder_id, site_id, was, enrolment_key):
            was = replace(was, key=NEW.key, mask_key=b"", must_rotate=False)
        rise = was.held_rise if 0 < was.held_rise < math.inf else 1.0  # Held shares are divided by it.
        kept[site_id] = replace(was, invitation_key=b"", invited_until_s=0.0, held_rise=rise)
    return kept


@lru_cache(maxsize=2**17)  # A confirmation reviews every farm three times.
def _is_proved(
    claim: bytes, feeder_id: str, site_id: str, enrolment: Enrolment, enrolment_key: bytes
) -> bool:
    with contextlib.suppress(Malformed):
        return decode(claim, KeyClaim).proves(feeder_id, site_id, enrolment, enrolment_key)
    return False


def kept_orders(stored: Overrides, first_round: int) -> Overrides:
    """The orders that stop things, which may be the operator's own, and one to learn afresh.

    Going back works in a pause, and lasts until a version of `first_round` or later is published.
    """
    return Overrides(
        paused=stored.paused,
        to_share=stored.to_share,
        share_through=min(stored.share_through, first_round - 1),
        go_back=GoBack(0, STARTING_POLICY, first_round - 1),
    )


def kept_gap(stored: RecoveryMarker, recovery_epoch: int, now_s: float) -> RecoveryMarker:
    """The marker, with no claim to a recovery that is yet to come, and no longer a bar than one sets."""
    return replace(
        stored,
        recovery_epoch=min(stored.recovery_epoch, recovery_epoch),
        no_rises_until_s=min(now_s + SHARE_RELEASE_S, stored.no_rises_until_s),  # This order drops a NaN.
    )


def for_review(
    backup: Backup, ours: ReplicaList, cluster_key: bytes, *, force: bool, caller: Operator | None = None
) -> Backup:
    """The backup as it may be restored. One from before a theft's confirmation may hold what that dropped.

    That raises UserError, unless forced. It then holds the rounds until it is confirmed again, and brings
    back no login but the one that confirmed, or failing that the `caller`'s. During a hold any backup will
    do: the confirmation is still to come.
    """
    if not ours.charge_from_s or ours.holds_charging:
        return backup
    with contextlib.suppress(Malformed):
        signed = decode(backup.values.get(layout.REPLICA_LIST, b""), SignedReplicaList)
        if verify_list(signed, cluster_key).charge_from_s == ours.charge_from_s:
            return backup
    if not force:
        raise UserError(
            "the backup is from before `lowmere replicas confirm`, so it may hold what a thief wrote, or "
            "tokens that it saw. If there is no later one, add --force, and then confirm again. In an empty "
            "store it brings back the token in the co-op's operator.toml.before-NUMBER"
        )
    kept = [caller] if caller else []
    with contextlib.suppress(Malformed):
        logins = decode(backup.values.get(layout.OPERATORS, b""), tuple[Operator, ...])
        if own := [each for each in logins if token_sha256(each.token_sha256) == ours.confirmed_by]:
            kept = [replace(own[0], role="operator")]
    return replace(backup, values=backup.values | {layout.UNREVIEWED: b"", layout.OPERATORS: encode(kept)})


async def add_login_if_none(client: Client, who: str) -> str:
    """The token of a new operator, if a restore for review has left no login. Otherwise it is empty."""
    logins, revision = await read_operators(client)
    if logins:
        return ""
    login, token = new_operator("restorer", "operator")
    event = AuditEvent(f"added {login.name} as operator", AuditKind.LOGIN, login.name)
    writes = [Put(layout.OPERATORS, encode([login]))]
    return token if await change(client, who, event, [RevisionIs(layout.OPERATORS, revision)], writes) else ""
