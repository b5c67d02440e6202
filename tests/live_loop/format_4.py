"""Writes a record of the draw as stores hold it from an upgrade of 0.6.0 to 0.7.0."""

from typing import Any

from msgspec.structs import replace

from lowmere.core.formats.draw_record import _GAIN_FIELDS, _INTERVAL_FIELDS, _Findings, _Format4, _Handover
from lowmere.core.live.backfill import Gaps
from lowmere.core.live.record import DrawRecord
from lowmere.core.live.status import IMPORT, constraint_name
from lowmere.core.protocol.codec import encode


def encode_as_format_4(record: DrawRecord) -> bytes:
    """The record's bytes, of which 0.6.0 reads the part that it knows."""
    state, findings = record.loop.state, {}
    for branch_id, summed in state.sums.items():
        checking, now_s = summed.checking, record.now_s
        name = constraint_name("branch" if branch_id else IMPORT, branch_id)
        findings[name] = _Findings(
            objected_s=checking.objected_s,
            excesses={meter: (now_s, kw) for meter, kw in checking.beyond_sum_kw(now_s, 1).items() if kw},
            confirmed=checking.confirmed,
            gaps=gaps if (gaps := state.constraints[name].gaps) != Gaps() else None,
        )
    meters, gain = state.meters, state.meters.gain_check.finding
    findings[IMPORT] = replace(
        findings.get(IMPORT, _Findings()),
        gain=gain and gain[:_GAIN_FIELDS],
        hidden_s=meters.lag.hidden_s,
        about=meters.suspects,
        metered_since_s=meters.backfill.metered_since_s,
    )
    intervals: dict[str, Any] = {
        name: {at: each[:_INTERVAL_FIELDS] for at, each in found.items()}
        for name, found in state.intervals.items()
    }
    loop = _Handover(record.loop.status, intervals, findings)
    figures = record.fence, record.round, record.wall_s, record.now_s
    return encode(_Format4(*figures, loop, record.inherited_alarms, state=state))
