"""What earlier releases stored, converted as it is read.

Each converter registers itself with `codec.converts`, for one type and the formats that it reads. A format
with no converter is read as it is: its type has only gained fields since.

Nothing is rewritten in place, so signatures and versions' digests hold as they were. What format 1's check
allowed is not carried over, since today's farms would read it by other rules: they charge again with the
first round that this release checks.
"""

from lowmere.core.formats import draw_record, evidence, outcomes, state

__all__ = ["draw_record", "evidence", "outcomes", "state"]
