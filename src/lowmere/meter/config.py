"""A feeder meter's config. Relative paths start from the config's folder."""

from importlib import import_module
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.clock import Clock
from lowmere.config import BadConfig, Hex, explain, naming, read_config
from lowmere.devices.meters.source import MeterSource
from lowmere.pki.checks import check_tls
from lowmere.pki.replica_list_cache import ReplicaListCache
from lowmere.pki.tls import TlsFiles

TLS_FILES = TlsFiles("meter.crt", "meter.key", "replicas.crt")
REPLICA_LIST = "replica-list"  # a file beside those
HostAndPort = Annotated[str, Meta(pattern=r"^([\w.-]+|\[[0-9a-fA-F:.]+\]):[0-9]{1,5}$")]


class MeterConfig(Struct, frozen=True, forbid_unknown_fields=True):
    feeder_id: str  # The certificate decides both ids. These are for the installer and the log.
    meter_id: str
    cap_kw: Annotated[float, Meta(gt=0)]  # as it joined; only for judging whether readings are plausible
    replicas: Annotated[tuple[HostAndPort, ...], Meta(min_length=1)]  # host:port
    cluster_key: Hex  # public; checks the replica list
    tls: TlsFiles = TLS_FILES
    period_s: Annotated[float, Meta(ge=0.2, le=5)] = 1.0  # between readings
    source: dict[str, Any] | None = None  # see sources/

    def kept_list(self) -> ReplicaListCache:
        return ReplicaListCache(
            bytes.fromhex(self.cluster_key), Path(self.tls.trusted).with_name(REPLICA_LIST)
        )


def read_meter_config(path: Path) -> MeterConfig:
    """The config, with absolute paths. Raises BadConfig if it or its certificates can't be used."""
    config = read_config(path, MeterConfig)
    config = replace(config, tls=config.tls.within(path.resolve().parent))
    with naming(path):
        check_tls("tls", config.tls)
        if len(config.cluster_key) != 64:
            raise BadConfig("`cluster_key` must be 64 hex digits")
    return config


# By kind: the module, which is also the extra that it needs, and the class of its config.
_KINDS = {
    "sunspec": ("modbus", "SunSpecMeterConfig"),
    "modbus": ("modbus", "RegisterConfig"),
    "mqtt": ("mqtt", "MqttMeterConfig"),
}


def open_source(path: Path, config: MeterConfig, clock: Clock) -> MeterSource:
    """The source in the config at `path`. Raises BadConfig, naming the key. It touches no device."""
    with naming(path):
        if config.source is None:
            raise BadConfig("`source` is missing: add a [source] table, which says how to reach the meter")
        keys = dict(config.source)
        if not isinstance(kind := keys.pop("kind", None), str) or kind not in _KINDS:
            raise BadConfig(f"`source.kind` is {kind!r}, but must be one of {', '.join(sorted(_KINDS))}")
        module, name = _KINDS[kind]
        try:
            settings_type = getattr(import_module(f"lowmere.devices.meters.{module}"), name)
            settings = msgspec.convert(keys, settings_type)
        except ImportError as error:
            raise BadConfig(f"{error}: run pip install 'lowmere[{module}]'") from None
        except msgspec.ValidationError as error:
            raise BadConfig(f"[source]: {explain(error, settings_type, 'source')}") from None
        source: MeterSource = settings.open(path.resolve().parent, clock)
        return source
