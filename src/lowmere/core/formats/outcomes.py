"""Policies, limits and outcomes in format 1. Their allowances are not carried over."""

from typing import Any

import msgspec
from msgspec import Raw, Struct

from lowmere.core.limits.envelope import SafetyLimits
from lowmere.core.protocol.codec import Number, converts
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.policy import STARTING_POLICY, Policy


class _Policy(Struct, frozen=True):
    parameters: bytes


class Limits(Struct, frozen=True):
    """The fields of an outcome's limits that are still read."""

    issued: int
    allowance: bytes
    share_scale: bytes
    required_discharge: bytes
    cleared: bytes = b""
    nominal_cap_kw: float = 0.0
    firm_cap_kw: float = 0.0

    def converted(self) -> SafetyLimits:
        """The same shares and required discharge, with no charging allowed and nothing sold."""
        caps_kw = self.nominal_cap_kw, self.firm_cap_kw
        return SafetyLimits(
            self.issued, *caps_kw, self.share_scale, required_discharge=self.required_discharge
        )


class _Outcome(Struct, frozen=True, array_like=True):
    feeder_id: str
    round: Number
    start_s: float
    length_s: float
    version: Number
    policy: Raw
    limit: Limits
    lost_before: Number = 0


@converts(Policy, 1)
def converted_policy(body: bytes | Raw) -> Policy:
    """The same parameters and digest. Like version 0, it leaves the allowance to each outcome's limits."""
    parameters = msgspec.msgpack.decode(body, type=_Policy).parameters
    return Policy(parameters, STARTING_POLICY.allowance, tail=b"\x01" + bytes(body))


@converts(Outcome, 1)
def converted_outcome(body: bytes) -> Outcome:
    """The same round and version, under which no farm charges."""
    old = msgspec.msgpack.decode(body, type=_Outcome)
    policy = converted_policy(old.policy) if old.version else STARTING_POLICY
    times = old.round, old.start_s, old.length_s
    return Outcome(old.feeder_id, *times, old.version, policy, old.limit.converted(), old.lost_before)


def with_fields(body: bytes | Raw, **new: Any) -> Raw:
    """A struct that is stored by name, with these values in place of its own."""
    return Raw(msgspec.msgpack.encode(msgspec.msgpack.decode(body, type=dict[str, Raw]) | new))
