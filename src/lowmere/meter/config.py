"""A feeder meter's config. Relative paths start from the config's folder."""

from pathlib import Path
from typing import Annotated, Any

from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.devices.meters import MeterSource, open_meter
from lowmere.runtime.clock import Clock
from lowmere.runtime.config import BadConfig, Hex, naming, read_config
from lowmere.runtime.pki.checks import check_tls
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache
from lowmere.runtime.pki.tls import TlsFiles

TLS_FILES = TlsFiles("meter.crt", "meter.key", "replicas.crt")
REPLICA_LIST = "replica-list"  # a file beside those
PERIOD_S = 1.0
Period = Annotated[float, Meta(ge=0.2, le=5)]
HostAndPort = Annotated[str, Meta(pattern=r"^([\w.-]+|\[[0-9a-fA-F:.]+\]):[0-9]{1,5}$")]


class MeterConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """The contents of meter.toml."""

    feeder_id: str  # The certificate decides both ids. These are for the installer and the log.
    meter_id: str
    cap_kw: Annotated[float, Meta(gt=0)]  # as it joined; only for judging whether readings are plausible
    replicas: Annotated[tuple[HostAndPort, ...], Meta(min_length=1)]  # host:port
    cluster_key: Hex  # public; checks the replica list
    tls: TlsFiles = TLS_FILES
    period_s: Period = PERIOD_S  # between readings
    source: dict[str, Any] | None = None  # see devices/meters/

    def replica_list_cache(self) -> ReplicaListCache:
        """The newest replica list that this meter has heard, which is kept beside its certificates."""
        return ReplicaListCache(
            bytes.fromhex(self.cluster_key), Path(self.tls.trusted).with_name(REPLICA_LIST)
        )


def read_meter_config(path: Path) -> MeterConfig:
    """The config, with absolute paths. Raises BadConfig if it or its certificates can't be used."""
    config = read_config(path, MeterConfig)
    config = replace(config, tls=config.tls.within(path.resolve().parent))
    with naming(path):
        for address in config.replicas:
            if not 0 < int(address.rpartition(":")[2]) < 2**16:
                raise BadConfig(f"`replicas`: the port of {address} must be from 1 to 65535")
        check_tls("tls", config.tls)
        if len(config.cluster_key) != 64:
            raise BadConfig("`cluster_key` must be 64 hex digits")
    return config


def open_source(path: Path, config: MeterConfig, clock: Clock) -> MeterSource:
    """The source in the config at `path`. Raises BadConfig, naming the key. It touches no device."""
    with naming(path):
        if config.source is None:
            raise BadConfig("`source` is missing: add a [source] table, which says how to reach the meter")
        return open_meter(config.source, path.resolve().parent, clock)
