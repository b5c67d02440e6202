"""The cluster's replicas, as the API lists them."""

from msgspec import Struct

from lowmere.replica.monitoring.health import Health, ReplicaHealth
from lowmere.store.etcd.config import Peer
from lowmere.store.etcd.member_list import MemberList


class Replicas(Struct, frozen=True):
    """The cluster's replicas, and whether one may be stopped."""

    settled: bool  # Every replica votes, signs and has a worker, so a change may take its next step.
    advice: str
    replicas: tuple[ReplicaHealth, ...]
    addresses: tuple[Peer, ...]
    replica_list: str  # the highest that the co-op has signed, in base64
    member_list: MemberList
    now_s: float  # by this replica's clock


class Outage(Replicas, frozen=True):
    """All that is told while there is no quorum, to those who had a login when it could last be checked."""

    health: Health
