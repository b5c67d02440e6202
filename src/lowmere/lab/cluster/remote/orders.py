"""What the director and a part say to each other. It is all data: a part writes its own configs."""

from msgspec import Struct

from lowmere.grid.site import Site
from lowmere.lab.cluster.framed import Framed
from lowmere.protocol.settings import Settings
from lowmere.provision.folders import Server
from lowmere.store.catalogue import Bootstrap


class NodeCommand(Struct, frozen=True, array_like=True, tag=True):
    pass


class ReplicaHello(NodeCommand, frozen=True):
    number: int


class FarmsHello(NodeCommand, frozen=True):
    number: int
    disk_id: str  # new whenever the records start again from nothing


class Coop(Struct, frozen=True):
    run_id: str
    keys: dict[str, bytes]  # the files of CoopKeys
    servers: tuple[Server, ...]
    stage_port: int


class BeReplica(NodeCommand, frozen=True):
    coop: Coop
    founding: Bootstrap
    is_new: bool  # Once the cluster runs, an empty disk must join it and not found another.


class FarmEnrolment(Struct, frozen=True, array_like=True):
    row: int
    feeder_id: str
    site: Site
    least_noise_kw: float


class BeFarms(NodeCommand, frozen=True):
    coop: Coop
    settings: Settings
    seed: int
    first_host: int
    end_host: int
    farms: tuple[FarmEnrolment, ...]
    shipped_bytes: dict[str, int]  # of each history file on this disk


class Chunk(NodeCommand, frozen=True):
    name: str
    data: bytes


class NodeRefusal(NodeCommand, frozen=True):
    reason: str


class End(NodeCommand, frozen=True):
    pass


AnyOrder = ReplicaHello | FarmsHello | BeReplica | BeFarms | Chunk | NodeRefusal | End


class Line(Framed[AnyOrder]):
    kinds = AnyOrder


def farm_folder(row: int) -> str:
    """Within a farms part's folder, which is where its hosts run."""
    return f"farm-{row}"
