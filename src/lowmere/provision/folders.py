"""A new co-op's files, and the folders that replicas, farms and meters run from. Each can be copied whole."""

import hashlib
import re
import tempfile
import zlib
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from lowmere.core.grid.site import Feeder, Site
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import SignedReplicaList
from lowmere.core.protocol.settings import Settings
from lowmere.core.secagg.mask_keys import mask_public_key, public_key, sign_card
from lowmere.errors import UserError
from lowmere.farm.config import FarmConfig
from lowmere.farm.state_file import StateFile
from lowmere.meter.config import REPLICA_LIST, MeterConfig
from lowmere.provision.keys import CoopKeys
from lowmere.provision.operator import write_operator
from lowmere.replica.config import ApiConfig, ReplicaConfig, read_replica_config
from lowmere.replica.signer.signing import RecordFile, SigningRecord
from lowmere.runtime.config import write_config
from lowmere.runtime.files import sync_folder, writing
from lowmere.runtime.pki.authority import write_certificate, write_key, write_secret
from lowmere.runtime.pki.tls import TlsFiles
from lowmere.store.catalogue import Bootstrap
from lowmere.store.credentials import new_operator
from lowmere.store.etcd.config import MemberConfig, Peer
from lowmere.store.etcd.recovery import mark_new_cluster

DEFAULT_PORT = 7400
_SERVER = re.compile(r"([a-z0-9][a-z0-9_-]{0,31})=([A-Za-z0-9][A-Za-z0-9.-]{0,252})(?::(\d{1,5}))?")


@dataclass(frozen=True)
class Server:
    """A replica's machine. Its ports, from `port` on: three for the store, the API's, and the workers'."""

    name: str
    host: str
    port: int
    workers: int

    @classmethod
    def parse(cls, text: str, workers: int) -> "Server":
        """The server that NAME=HOST[:PORT] describes. Raises UserError."""
        if not (match := _SERVER.fullmatch(text)):
            raise UserError(f"the replica {text!r} must look like north=10.0.0.1 or north=a.example.org:7400")
        server = cls(match[1], match[2], int(match[3] or DEFAULT_PORT), workers)
        if server.port < 1 or server.last_port > 65535:
            raise UserError(f"the ports of replica {server.name} must lie between 1 and 65535")
        return server

    @property
    def listen_host(self) -> str:
        """The address to listen on: all of them, since `host` may be a router's, or loopback."""
        return self.host if self.host.startswith("127.") else "0.0.0.0"

    @property
    def last_port(self) -> int:
        """The highest port that it uses: its last worker's."""
        return self.farm_port + self.workers - 1

    @property
    def api_port(self) -> int:
        """The port of the operator's API and page."""
        return self.port + 3

    @property
    def api_url(self) -> str:
        """The address of the operator's API and page."""
        return f"https://{self.host}:{self.api_port}"

    @property
    def farm_port(self) -> int:
        """The port of its first worker, which farms and meters connect to."""
        return self.port + 4

    def worker_for(self, site_id: str) -> str:
        """The host:port of the relay that a farm uses on this replica. Farms are spread over them all."""
        return f"{self.host}:{self.farm_port + zlib.crc32(site_id.encode()) % self.workers}"

    def peer(self) -> Peer:
        """Its store's addresses, as the other replicas reach them."""
        return Peer(self.name, *(f"https://{self.host}:{self.port + offset}" for offset in range(3)))


def write_replica(
    folder: Path,
    keys: CoopKeys,
    bootstrap: Bootstrap,
    server: Server,
    servers: Sequence[Server],
    listen_host: str,
) -> Path:
    """Writes the folder of one of a new cluster's replicas, and returns the path of its config."""
    peers, replica_list = [each.peer() for each in servers], keys.first_list(each.name for each in servers)
    path = write_replica_files(folder, keys, server, peers, listen_host, bootstrap, replica_list)
    member = read_replica_config(path).member
    mark_new_cluster(member)
    RecordFile(member.data_dir).write(SigningRecord(is_complete=True))
    return path


def write_replica_files(
    folder: Path,
    keys: CoopKeys,
    server: Server,
    peers: Sequence[Peer],
    listen_host: str,
    bootstrap: Bootstrap | None,
    replica_list: SignedReplicaList,
    since: int = 1,
) -> Path:
    """Writes a replica's keys and config, and returns the path of the config.

    It gets the keys of replica list number `since`. A replica that joins later has no `bootstrap`, so that it
    can never found a cluster, and is not in `replica_list` until it is admitted.
    """
    folder.mkdir(mode=0o700, parents=True)
    own = keys.of_replica(server.name, since)
    write_key(folder / "replica.key", own.tls)
    (folder / "replica.crt").write_bytes(own.certificates(server.host))
    (folder / "replica-list").write_bytes(encode(replica_list))
    write_certificate(folder / "replicas.crt", keys.replicas.certificate)
    keys.farms.save(folder / "farms")
    write_secret(folder / "signing.key", own.signing)
    if bootstrap:
        (folder / "founding").write_bytes(encode(bootstrap))
    member = MemberConfig(
        name=server.name,
        cluster_id=hashlib.sha256(public_key(keys.signing)).hexdigest()[:16],
        data_dir="data",
        peers=tuple(peers),
        tls=TlsFiles("replica.crt", "replica.key", "replicas.crt"),
        listen_host=listen_host,
        is_founder=bootstrap is not None,
        threads=server.workers,
    )
    config = ReplicaConfig(
        host=server.host,
        farm_port=server.farm_port,
        workers=server.workers,
        signing_key="signing.key",
        cluster_key=public_key(keys.signing).hex(),
        replica_list="replica-list",
        enrolment_key=public_key(keys.enrolment).hex(),
        founding="founding" if bootstrap else None,
        farm_tls=TlsFiles("replica.crt", "replica.key", "farms.crt"),
        farm_authority_key="farms.key",
        api=ApiConfig(listen_host, server.api_port, "replica.crt", "replica.key"),
        member=member,
    )
    path = folder / "replica.toml"
    write_config(path, config)
    return path


def write_farm(
    folder: Path,
    keys: CoopKeys,
    feeder_id: str,
    site: Site,
    servers: Sequence[Server],
    secret: bytes,
    settings: Settings,
    least_noise_kw: float = 0.0,
) -> Path:
    """Writes the folder of a farm that needs no invitation, and returns the path of its config."""
    folder.mkdir(mode=0o700, parents=True)
    keys.farms.issue(site.site_id, folder / "farm")
    write_certificate(folder / "replicas.crt", keys.replicas.certificate)
    write_secret(folder / "secret", secret)
    config = FarmConfig(
        feeder_id=feeder_id,
        replicas=tuple(server.worker_for(site.site_id) for server in servers),
        data_dir="data",
        secret="secret",
        card_signature=sign_card(
            keys.enrolment, site.site_id, feeder_id, mask_public_key(secret)
        ).signature.hex(),
        enrolment_key=public_key(keys.enrolment).hex(),
        cluster_key=public_key(keys.signing).hex(),
        replica_list=encode(keys.first_list(server.name for server in servers)).hex(),
        epoch_s=settings.epoch_s,
        round_s=settings.round_s,
        site=site,
        tls=TlsFiles("farm.crt", "farm.key", "replicas.crt"),
        least_noise_kw=least_noise_kw,
    )
    (folder / config.data_dir).mkdir(mode=0o700)
    StateFile(folder / config.data_dir).save_first_listing(site)
    write_config(folder / "farm.toml", config)
    return folder / "farm.toml"


def write_meter(
    folder: Path, keys: CoopKeys, feeder_id: str, cap_kw: float, meter_id: str, servers: Sequence[Server]
) -> Path:
    """Writes the folder of a meter that needs no invitation, and returns the path of its config.

    The config has no source. `Bootstrap.meters` must name the meter.
    """
    folder.mkdir(mode=0o700, parents=True)
    keys.farms.issue(meter_id, folder / "meter", meter_of=feeder_id)
    write_certificate(folder / "replicas.crt", keys.replicas.certificate)
    replicas = tuple(f"{server.host}:{server.farm_port}" for server in servers)
    (folder / REPLICA_LIST).write_bytes(encode(keys.first_list(server.name for server in servers)))
    config = MeterConfig(feeder_id, meter_id, cap_kw, replicas, public_key(keys.signing).hex())
    write_config(folder / "meter.toml", config)
    return folder / "meter.toml"


def write_coop(
    folder: Path, settings: Settings, feeders: tuple[Feeder, ...], servers: Sequence[Server], operator: str
) -> None:
    """Writes a new co-op's keys and configs, all or none, and never over anything."""
    with writing(folder):
        if folder.exists() and any(folder.iterdir()):
            raise UserError(f"{folder} is not empty; name a new folder")
        folder.parent.mkdir(parents=True, exist_ok=True)
        with tempfile.TemporaryDirectory(prefix=".lowmere-", dir=folder.parent) as scratch:
            draft, keys = Path(scratch) / "coop", CoopKeys.create()
            first, token = new_operator(operator, "operator")
            bootstrap = Bootstrap(settings, feeders, (first,), by_invitation=True)
            keys.save(draft / "keys")
            for server in servers:
                home = draft / "replicas" / server.name
                write_replica(home, keys, bootstrap, server, servers, server.listen_host)
            write_certificate(draft / "replicas.crt", keys.replicas.certificate)
            urls = [each.api_url for each in servers]
            write_operator(draft / "operator.toml", urls, token, "replicas.crt", public_key(keys.signing))
            for path in (*draft.rglob("*"), draft):
                sync_folder(path)
            draft.rename(folder)
            sync_folder(folder.parent)
