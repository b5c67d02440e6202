"""A replica's config. Relative paths start from the config's folder."""

import os
import ssl
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

from cryptography import x509
from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.runtime.config import Hex, read_config
from lowmere.runtime.pki.authority import Authority, certificate_pem, load_key
from lowmere.runtime.pki.replica_list_cache import ReplicaListCache
from lowmere.runtime.pki.tls import TlsFiles, trusting
from lowmere.store.etcd.config import MemberConfig
from lowmere.store.etcd.member_list import current_peers


class ApiConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """Where the API listens. Without a certificate it is plain HTTP, and only for this machine."""

    listen_host: str
    port: Annotated[int, Meta(ge=1, le=65535)]
    # With `key`, the API uses TLS, and may serve other machines; no gain was measured. Off by default for
    # simulations, which stay on loopback. A real replica needs it, and its folder is written with both. No
    # journal entry covers the default; journal/fixes/keys/tls-at-the-api.md has the TLS version.
    certificate: str | None = None
    key: str | None = None
    # On, a login's own token is taken as well as one that is bound to this replica; no gain was measured. Off
    # by default, since a stolen replica could use it at the others. Turn it on behind a proxy that ends TLS,
    # where commands can't bind theirs. See journal/decisions/a-token-for-each-replica.md.
    unbound_tokens: bool | None = None

    def __post_init__(self) -> None:
        if bool(self.certificate) != bool(self.key):
            raise ValueError("certificate and key go together")
        if not self.certificate and self.listen_host not in ("127.0.0.1", "::1"):
            raise ValueError(
                f"listen_host must be 127.0.0.1 unless certificate and key are set, not {self.listen_host}"
            )

    def tls(self) -> ssl.SSLContext | None:
        """The server's TLS context; None for plain HTTP."""
        if not self.certificate:
            return None
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        context.num_tickets = 0  # No command resumes a session, and each ticket costs CPU.
        context.load_cert_chain(self.certificate, self.key)
        return context


Fraction = Annotated[float, Meta(ge=0, le=1)]
XmlText = Annotated[str, Meta(pattern="^[^<>&]+$")]


class OpenAdrConfig(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The network operator's OpenADR server, whose events become temporary caps."""

    url: str  # up to and including /OpenADR2/Simple/2.0b; for OpenADR 3, what comes before /events
    ven_name: XmlText  # the co-op's name at that server
    ven_id: XmlText | None = None  # only if the network operator gave one
    certificate: str | None = None  # path of this client's
    key: str | None = None  # path of that certificate's key
    trusted: str | None = None  # path of the server's authority; the system's authorities if left out
    # Signs each message too. Off, since TLS already names the client; turn it on if the server demands it.
    # See journal/decisions/openadr.md.
    xml_signatures: bool = False
    resources: dict[
        str, str
    ] = {}  # by the server's name for it: a feeder's, branch's or site's id, or FEEDER/ID
    simple_levels: tuple[Fraction, Fraction, Fraction] | None = None  # of the cap, at levels 1, 2 and 3
    alarm_after_s: Annotated[float, Meta(gt=0, le=86400)] = 120.0  # how long the server may go unheard
    program_id: str | None = None  # With this, the server is one of OpenADR 3, and these may be given too:
    client_id: str | None = None
    client_secret: str | None = None  # path of a file that holds it
    token_url: str | None = None  # if it is not the server's own /auth/token

    def __post_init__(self) -> None:
        for key, text in ("url", self.url), ("token_url", self.token_url or self.url):
            url = urlsplit(text)
            is_local = url.scheme == "http" and url.hostname in ("127.0.0.1", "::1", "localhost")
            if not (is_local or (url.scheme == "https" and url.hostname)):
                raise ValueError(f"`{key}`: found {text!r}; expected https://, or http:// on this machine")
        if bool(self.client_id) != bool(self.client_secret) or (self.client_id and not self.program_id):
            raise ValueError("`client_id` and `client_secret` go together, and need `program_id`")
        if bool(self.certificate) != bool(self.key):
            raise ValueError("`certificate` and `key` go together")
        if self.xml_signatures and not self.key:
            raise ValueError("`xml_signatures` needs `certificate` and `key`")

    @property
    def shown_url(self) -> str:
        """The `url` as it is stored and shown: without a user, password or query, which may be secrets."""
        url = urlsplit(self.url)
        return f"{url.scheme}://{url.netloc.rpartition('@')[2]}{url.path}"

    def within(self, folder: Path) -> "OpenAdrConfig":
        """The same, with paths that start from `folder`."""
        paths = {name: getattr(self, name) for name in ("certificate", "key", "trusted", "client_secret")}
        return replace(self, **{name: str(folder / path) for name, path in paths.items() if path})

    def tls(self) -> ssl.SSLContext:
        """The client's TLS context."""
        context = trusting(self.trusted)
        if self.certificate:
            context.load_cert_chain(self.certificate, self.key, password="")
        return context


class ReplicaConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """The contents of a replica's config file."""

    host: str  # as farms reach it
    farm_port: Annotated[int, Meta(ge=1, le=65535)]  # relay n listens on this port plus n
    workers: Annotated[int, Meta(ge=1, le=64)]
    signing_key: str  # path of its own
    cluster_key: Hex  # public; checks the replica list
    replica_list: str  # path of the highest that it has seen; workers replace it with any newer one
    enrolment_key: Hex  # public
    farm_tls: TlsFiles
    farm_authority_key: str  # path of the key behind farm_tls.trusted, for farms that join or renew
    api: ApiConfig
    member: MemberConfig
    founding: str | None = None  # a founder's: path of the settings and rosters that the cluster starts with
    # A backup file on storage that outlives this machine's disk. With it, a change that this replica confirms
    # survives the loss or rollback of every replica's disk. Left out, the copy is in the user's state folder,
    # which outlives only the replica's folder. Only the operator knows a better place, so set it on every
    # real replica. A lone one can't start without it, except on loopback. See
    # journal/decisions/an-outside-copy.md.
    outside_copy: str | None = None
    openadr: OpenAdrConfig | None = None  # only if the network operator sends caps that way

    @property
    def is_on_loopback(self) -> bool:
        """Whether its clients and the other replicas are all on this machine, as in a trial."""
        return self.host == "localhost" or self.host.startswith("127.")

    @property
    def takes_unbound_tokens(self) -> bool:
        """Only where binding protects nothing, or commands can't see which replica they are talking to."""
        shows_its_key = self.api.certificate == self.member.tls.certificate
        return bool(self.api.unbound_tokens) or self.is_on_loopback or not shows_its_key

    @property
    def needs_its_copy(self) -> bool:
        """Whether it is alone and serves other machines, so that only `outside_copy` can vouch for it."""
        return not self.is_on_loopback and len(current_peers(self.member)) == 1

    def replica_list_cache(self) -> ReplicaListCache:
        """The highest replica list that this replica has seen, kept in its folder."""
        return ReplicaListCache(bytes.fromhex(self.cluster_key), Path(self.replica_list))

    def farm_authority(self) -> Authority:
        """The authority with which this replica signs farms' and meters' certificates."""
        certificate = x509.load_pem_x509_certificate(Path(self.farm_tls.trusted).read_bytes())
        return Authority(load_key(Path(self.farm_authority_key)), certificate)

    def tls_for_farm_port(self, name: str, meter_of: str | None = None) -> ssl.SSLContext:
        """A client's context with this replica's key, under the only authority that farms' ports accept."""
        own = self.member.tls
        certificate = self.farm_authority().sign(
            name, load_key(Path(own.key)).public_key(), meter_of=meter_of
        )
        # The ssl module reads certificates only from files. A pipe works on a full disk too.
        reader, writer = os.pipe()
        with os.fdopen(reader, "rb") as file:
            with os.fdopen(writer, "wb") as pipe:
                pipe.write(certificate_pem(certificate))
            return TlsFiles(f"/proc/self/fd/{file.fileno()}", own.key, own.trusted).client()


def read_replica_config(path: Path) -> ReplicaConfig:
    """The config in this file, with absolute paths. Raises BadConfig."""
    config, folder = read_config(path, ReplicaConfig), path.resolve().parent
    member, api = config.member, config.api
    if api.certificate and api.key:
        api = replace(api, certificate=str(folder / api.certificate), key=str(folder / api.key))
    return replace(
        config,
        signing_key=str(folder / config.signing_key),
        replica_list=str(folder / config.replica_list),
        founding=config.founding and str(folder / config.founding),
        outside_copy=config.outside_copy and str(folder / config.outside_copy),
        openadr=config.openadr and config.openadr.within(folder),
        farm_tls=config.farm_tls.within(folder),
        farm_authority_key=str(folder / config.farm_authority_key),
        api=api,
        member=replace(
            member,
            data_dir=str(folder / member.data_dir),
            member_list_file=str(folder / member.member_list_file),
            tls=member.tls.within(folder),
            cluster_key=config.cluster_key,
            replica_list=str(folder / config.replica_list),
        ),
    )
