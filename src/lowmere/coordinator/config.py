"""A replica's config. Relative paths start from the config's folder."""

from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.config import Hex, read_config
from lowmere.store.supervisor import MemberConfig
from lowmere.trust.tls import TlsFiles


class ReplicaConfig(Struct, frozen=True, forbid_unknown_fields=True):
    host: str  # as farms reach it
    farm_port: Annotated[int, Meta(ge=1, le=65535)]  # worker n listens on this port plus n
    workers: Annotated[int, Meta(ge=1, le=64)]
    signing_key: str  # path
    enrolment_key: Hex  # public
    founding: str  # path of the settings and rosters that a new cluster starts with
    farm_tls: TlsFiles
    member: MemberConfig


def read_replica_config(path: Path) -> ReplicaConfig:
    config, folder = read_config(path, ReplicaConfig), path.resolve().parent
    member = config.member
    return replace(
        config,
        signing_key=str(folder / config.signing_key),
        founding=str(folder / config.founding),
        farm_tls=config.farm_tls.within(folder),
        member=replace(member, data_dir=str(folder / member.data_dir), tls=member.tls.within(folder)),
    )
