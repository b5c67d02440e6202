"""What must be true of a replica's config and its machine before any process is started."""

import contextlib
import importlib
import socket
import ssl
from pathlib import Path
from urllib.parse import urlsplit

from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.datagrams.cipher import load_cipher
from lowmere.core.protocol.replica_list import verify_list
from lowmere.replica.config import OpenAdrConfig, ReplicaConfig
from lowmere.replica.signer.signing import read_credentials
from lowmere.runtime.config import BadConfig
from lowmere.runtime.pki.checks import (
    check_file,
    check_folder,
    check_issuer,
    check_key,
    check_pair,
    check_tls,
    check_unexpired,
    hosts_of,
)
from lowmere.store.catalogue import Bootstrap
from lowmere.store.etcd.config import MemberConfig, SetupError
from lowmere.store.etcd.disk import MemberDisk
from lowmere.store.etcd.member_list import read_member_list
from lowmere.store.etcd.process import find_etcd

KERNEL = Path("/proc/sys/net/ipv4")  # Its settings for ports hold for IPv6 too.
MAX_FOUNDING_BYTES = 2**29  # several times the rosters of the largest co-op that `init` takes


def check_replica(config: ReplicaConfig) -> None:
    """Check a replica's keys, folders and ports. Raises BadConfig, naming the setting."""
    load_cipher()
    _check_keys(config)
    _check_store(config.member)
    _check_ports(config)
    if config.openadr:
        _check_openadr(config.openadr)
    if config.member.is_founder and not config.founding:
        raise BadConfig("`founding` is missing, though `member.is_founder` is true")
    if config.founding:
        try:
            decode(check_file("founding", config.founding, most_bytes=MAX_FOUNDING_BYTES), Bootstrap)
        except Malformed as error:
            raise BadConfig(f"`founding`: {config.founding} can't be read: {error}") from None


def _check_openadr(openadr: OpenAdrConfig) -> None:
    try:
        for client in "ven2", "ven3":
            importlib.import_module(f"lowmere.replica.openadr.{client}")
    except ImportError as error:
        raise BadConfig(f"`openadr` needs more installed ({error}): add the extra `openadr`") from None
    for key in "certificate", "key", "trusted", "client_secret":
        if path := getattr(openadr, key):
            check_file(f"openadr.{key}", path)
    try:
        ssl.create_default_context(cafile=openadr.trusted)
    except ssl.SSLError:
        raise BadConfig(f"`openadr.trusted`: {openadr.trusted} holds no certificate in PEM") from None
    try:
        openadr.tls()
    except ssl.SSLError:
        expected = f"the key of {openadr.certificate}, in PEM and with no passphrase"
        raise BadConfig(f"`openadr.key`: {openadr.key} is not {expected}") from None


def _check_keys(config: ReplicaConfig) -> None:
    member, api = config.member, config.api
    check_file("signing_key", config.signing_key, size=32)
    check_file("replica_list", config.replica_list)
    try:
        own = read_credentials(config)
        verify_list(own.replica_list, own.cluster_key)
    except (Malformed, ValueError) as error:
        raise BadConfig(f"`replica_list` is damaged, or does not fit `cluster_key`: {error}") from None
    check_tls("member.tls", member.tls)
    check_unexpired("member.tls.certificate", member.tls.certificate)
    check_issuer("member.tls", member.tls)
    check_unexpired("member.tls.trusted", member.tls.trusted, "only a new co-op gets a new authority")
    check_tls("farm_tls", config.farm_tls)
    check_key("farm_authority_key", config.farm_authority_key, config.farm_tls.trusted)
    if api.certificate and api.key:
        check_pair("api", api.certificate, api.key)
    _check_host("host", config.host, config.farm_tls.certificate)
    for url in (member.me.peer_url, member.me.client_url, member.me.supervisor_url):
        _check_host("member.peers", urlsplit(url).hostname or "", member.tls.certificate)


def _check_host(key: str, host: str, certificate: str) -> None:
    if host.lower() not in (hosts := hosts_of(certificate)):
        raise BadConfig(f"`{key}`: {certificate} is for {', '.join(sorted(hosts)) or 'no host'}, not {host}")


def _check_store(member: MemberConfig) -> None:
    check_folder("member.data_dir", member.data_dir)
    check_folder("member.member_list_file", Path(member.member_list_file).parent)
    for key, check in (
        ("member.etcd", lambda: find_etcd(member.etcd)),
        ("member.data_dir", MemberDisk(member).recovery_epoch),
        ("member.member_list_file", lambda: read_member_list(member)),
    ):
        try:
            check()
        except (SetupError, OSError) as error:
            raise BadConfig(f"`{key}`: {error}") from None


def _check_ports(config: ReplicaConfig) -> None:
    member, host = config.member, ("member.listen_host", config.member.listen_host)
    store_ports = (
        ("peer", member.listen_peer_port, member.peer_port),
        ("client", member.listen_client_port, member.client_port),
        ("supervisor", member.listen_supervisor_port, member.supervisor_port),
    )
    wanted = [
        *(
            (f"member.listen_{use}_port" if own else f"{use}_url", host, port)
            for use, own, port in store_ports
        ),
        ("api.port", ("api.listen_host", config.api.listen_host), config.api.port),
        *(("farm_port", host, config.farm_port + index) for index in range(config.workers)),
    ]
    users: dict[int, str] = {}
    for key, (host_key, address), port in wanted:
        if users.setdefault(port, key) != key:
            raise BadConfig(f"`{key}` and `{users[port]}` both use port {port}; each worker takes one")
        _try_port(host_key, address, 0)
        _try_port(key, address, port)
        if not address.startswith("127.") and _is_outgoing(port):  # A trial on loopback takes what is free.
            raise BadConfig(
                f"`{key}`: an outgoing connection could take port {port} during a restart; choose one "
                "outside net.ipv4.ip_local_port_range, or add it to net.ipv4.ip_local_reserved_ports"
            )


def _is_outgoing(port: int) -> bool:
    """Whether the kernel may give this port to an outgoing connection."""

    def holds(setting: str) -> bool:
        try:
            text = (KERNEL / setting).read_text()
        except OSError:
            return False
        spans = (each.replace("-", " ").split() for each in text.split(","))
        return any(int(span[0]) <= port <= int(span[-1]) for span in spans if span)

    return holds("ip_local_port_range") and not holds("ip_local_reserved_ports")


def _try_port(key: str, host: str, port: int) -> None:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    with contextlib.closing(socket.socket(family)) as trial:
        trial.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            trial.bind((host, port))
        except (OSError, OverflowError, TypeError) as error:
            raise BadConfig(f"`{key}`: can't listen on {host}{f':{port}' if port else ''}: {error}") from None
