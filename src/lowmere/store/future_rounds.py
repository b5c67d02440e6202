"""Withdrawing rounds that a wrong clock opened before their time, so that rounds can go on from the present.

Only refused rounds are withdrawn. They gave no version a number, so none can come to mean two policies.
"""

from msgspec.structs import replace

from lowmere.limits.state import dump_state, load_state
from lowmere.protocol.codec import encode
from lowmere.protocol.records import Head
from lowmere.store.audit import AuditEvent, change
from lowmere.store.client import Client, Delete, Get, Operation, Put, RevisionIs, unchanged, value_of
from lowmere.store.feeder_log import Fenced, Tip, last_outcome
from lowmere.store.layout import LAST, FeederKeys


async def withdraw_future_rounds(client: Client, feeder_id: str, fence: int, first_round: int) -> bool:
    """Remove the rounds from `first_round` on, and say whether that was done. It is not if there are none,
    or if one published a version. Afterwards the owner must load the feeder again."""
    keys = FeederKeys(feeder_id)
    tips, heads = await client.read(Get(keys.tip), Get(keys.head))
    tip, outcome = value_of(tips, Tip, Tip()), last_outcome(heads[0].value) if heads else None
    if tip.round < first_round or (outcome and outcome.version >= first_round):
        return False
    decided_round = tip.decided_round if tip.decided_round < first_round else 0
    writes: list[Operation] = [
        Put(keys.tip, encode(Tip(fence, first_round - 1, 0, decided_round))),
        Delete(keys.entry(first_round if decided_round else 0), keys.entry(LAST)),
        Delete(keys.evidence(first_round), keys.evidence(LAST)),
        Delete(keys.roll),
    ]
    if (head := value_of(heads, Head, None)) and not decided_round:
        state = dump_state(replace(load_state(head.merge_state), period=0))
        writes.append(Put(keys.head, encode(replace(head, merge_state=state, withdrawn_from=first_round))))
    what = f"withdrew the rounds of {feeder_id} from {first_round} to {tip.round}, which were in the future"
    conditions = [RevisionIs(keys.owner, fence), unchanged(keys.tip, tips)]
    if not await change(client, f"the owner of {feeder_id}", AuditEvent(what), conditions, writes):
        raise Fenced
    return True
