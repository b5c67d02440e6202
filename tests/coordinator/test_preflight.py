"""Each way of spoiling a replica's folder is refused, by the name of its key."""

import contextlib
import re
import socket
from collections.abc import Callable, Iterator
from datetime import timedelta
from pathlib import Path

import pytest

from lowmere.core.protocol.settings import Settings
from lowmere.lab.cluster.local import cluster_folders
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.replica.preflight import check_replica
from lowmere.runtime.config import BadConfig
from lowmere.runtime.pki.authority import Authority, load_key, new_key, write_certificate, write_key
from lowmere.store.catalogue import Bootstrap

KEYS = CoopKeys.create()
Spoil = Callable[[Path], object]


@pytest.fixture
def config(tmp_path: Path) -> Iterator[Path]:
    with cluster_folders(tmp_path, KEYS, Bootstrap(Settings(0), ()), ["north"], workers=2) as configs:
        (path,) = configs.values()
        check_replica(read_replica_config(path))
        yield path


def edit(pattern: str, new: str) -> Spoil:
    return lambda path: path.write_text(re.sub(pattern, new, path.read_text(), count=1, flags=re.M))


def write(name: str, data: bytes) -> Spoil:
    return lambda path: (path.parent / name).write_bytes(data)


def expire(path: Path) -> None:
    key = load_key(path.with_name("replica.key")).public_key()
    write_certificate(
        path.with_name("replica.crt"), KEYS.replicas.sign("north", key, [LOOPBACK], timedelta(hours=-1))
    )


def expire_the_authority(path: Path) -> None:
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("lowmere.runtime.pki.authority.AUTHORITY_LIFE", timedelta(hours=-1))
        patch.setattr("lowmere.runtime.pki.authority.new_key", lambda: KEYS.replicas.key)
        write_certificate(path.with_name("replicas.crt"), Authority.create("Lowmere replicas", 1).certificate)


def openadr(lines: str, url: str = "https://vtn.example") -> Spoil:
    table = f'\n[openadr]\nurl = "{url}"\nven_name = "co-op"\n{lines}\n'
    return lambda path: path.write_text(path.read_text() + table)


def overlap(path: Path) -> None:
    edit(r"^port = \d+", f"port = {read_replica_config(path).farm_port + 1}")(path)


@pytest.mark.parametrize(
    ("spoil", "said"),
    [
        (lambda path: path.with_name("signing.key").unlink(), "`signing_key`: can't read"),
        (write("signing.key", b"short"), "`signing_key`.*5 bytes"),
        (write("replica.crt", b"junk"), "`member.tls.certificate`.*not a certificate"),
        (write("replica.key", b"junk"), "`member.tls.key`.*not a private key"),
        (
            lambda path: write_key(path.with_name("replica.key"), new_key()),
            "`member.tls.key`.*not the key of",
        ),
        (lambda path: write_key(path.with_name("farms.key"), new_key()), "`farm_authority_key`.*not the key"),
        (expire, "`member.tls.certificate`.*renew it"),
        (expire_the_authority, "`member.tls.trusted`.*expired.*new co-op"),
        (edit('"replicas.crt"', '"farms.crt"'), "`member.tls.trusted`.*not the authority"),
        (edit("^host = .*", 'host = "elsewhere"'), "`host`.*not elsewhere"),
        (edit("^listen_host = .*", 'listen_host = "192.0.2.1"'), "`api.listen_host`: can't listen"),
        (openadr("", "http://vtn.example"), "`url`: found 'http://vtn.example'.*`openadr`"),
        (openadr("simple_levels = [90, 75, 50]"), "openadr.simple_levels"),
        (openadr("poll_s = 1"), "`poll_s`.*`openadr`"),
        (openadr('trusted = "none.crt"'), "`openadr.trusted`: can't read"),
        (openadr('trusted = "signing.key"'), "`openadr.trusted`.*no certificate"),
        (openadr('certificate = "replica.crt"\nkey = "signing.key"'), "`openadr.key`.*not the key"),
        (overlap, "`farm_port` and `api.port` both use"),
        (edit("^farm_port = .*", "farm_port = 65535"), "`farm_port`: can't listen"),
        (edit("^data_dir = .*", 'data_dir = "founding/data"'), "`member.data_dir`.*not a folder"),
        (edit("^cluster_id = .*", 'cluster_id = "other"'), "`member.data_dir`.*holds the data of"),
        (edit(r"^\[member\]", '[member]\netcd = "/missing"'), "`member.etcd`.*install-etcd"),
        (write("founding", b"\x01junk"), "`founding`.*can't be read"),
        (write("founding", b"\x09"), "`founding`.*format 9.*upgrade"),
        (write("data/owner.json", b'{"format": 2}'), "`member.data_dir`.*format 2.*upgrade"),
        (write("member-list.json", b'{"format": 2}'), "`member.member_list_file`.*format 2.*upgrade"),
    ],
)
def test_it_names_the_key(config: Path, spoil: Spoil, said: str) -> None:
    spoil(config)
    with pytest.raises(BadConfig, match=said):
        check_replica(read_replica_config(config))


def test_a_port_in_use_is_named(config: Path) -> None:
    settings = read_replica_config(config)
    taken = socket.create_server((LOOPBACK, settings.farm_port + 1))
    with contextlib.closing(taken), pytest.raises(BadConfig, match=r"`farm_port`.*already in use"):
        check_replica(settings)


def test_a_port_that_an_outgoing_connection_could_take_is_refused_unless_it_is_reserved(config, monkeypatch):
    kernel, port = config.parent, read_replica_config(config).farm_port + 1
    monkeypatch.setattr("lowmere.replica.preflight.KERNEL", kernel, raising=False)
    (kernel / "ip_local_port_range").write_text(f"{port}\t60999\n")
    (kernel / "ip_local_reserved_ports").write_text("\n")
    check_replica(read_replica_config(config))  # on loopback
    config.write_text(re.sub("(?m)^listen_host = .*", 'listen_host = "0.0.0.0"', config.read_text()))
    with pytest.raises(BadConfig, match=f"`farm_port`: an outgoing connection could take port {port}"):
        check_replica(read_replica_config(config))
    (kernel / "ip_local_reserved_ports").write_text(f"22,{port - 5}-{port}\n")
    check_replica(read_replica_config(config))
