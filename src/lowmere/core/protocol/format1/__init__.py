"""What releases up to 0.4.1 stored, converted as it is read. `codec.decode` is the only caller.

Nothing is rewritten in place, so signatures and versions' digests hold as they were. A type that is not
listed here has only gained fields. What an earlier check allowed is not carried over, since today's farms
would read it by other rules: they charge again with the first round that this release checks.
"""

from collections.abc import Callable
from typing import Any

from lowmere.core.live.record import DrawRecord
from lowmere.core.protocol.farm.state import Saved
from lowmere.core.protocol.format1.draw_record import converted_draw_record
from lowmere.core.protocol.format1.evidence import converted_evidence
from lowmere.core.protocol.format1.outcomes import converted_outcome, converted_policy
from lowmere.core.protocol.format1.state import (
    converted_entry,
    converted_head,
    converted_orders,
    converted_saved,
)
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.policy import Policy
from lowmere.core.protocol.records import Entry, Evidence, Head

CONVERTERS: dict[Any, Callable[[bytes], Any]] = {
    Policy: converted_policy,
    Outcome: converted_outcome,
    Evidence: converted_evidence,
    Head: converted_head,
    Entry: converted_entry,
    Overrides: converted_orders,
    Saved: converted_saved,
    DrawRecord: converted_draw_record,
}
