"""Mutual TLS. Replicas and farms have separate authorities, so a farm's certificate opens nothing on etcd."""

import asyncio
import ssl
from functools import lru_cache
from pathlib import Path
from typing import Any, cast

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePublicKey
from msgspec import Struct


class TlsFiles(Struct, frozen=True, forbid_unknown_fields=True):
    """Paths of PEM files: who we are, and the one authority whose certificates we accept."""

    certificate: str
    key: str
    trusted: str

    def within(self, folder: Path) -> "TlsFiles":
        """The same files, with relative paths starting from `folder`."""
        return TlsFiles(str(folder / self.certificate), str(folder / self.key), str(folder / self.trusted))

    def client(self) -> ssl.SSLContext:
        """A TLS 1.3 context for opening connections."""
        return self._context(ssl.PROTOCOL_TLS_CLIENT)

    def server(self) -> ssl.SSLContext:
        """A TLS 1.3 context for accepting connections, which demands a client's certificate."""
        context = self._context(ssl.PROTOCOL_TLS_SERVER)
        context.num_tickets = 0  # Nobody resumes a session, and each ticket costs CPU.
        return context

    def _context(self, side: int) -> ssl.SSLContext:
        context = ssl.SSLContext(side)
        context.minimum_version = ssl.TLSVersion.TLSv1_3
        # As strong as our certificates. Some systems would choose P-384, at several times the cost.
        context.set_ecdh_curve("prime256v1")
        context.verify_mode = ssl.CERT_REQUIRED
        context.load_cert_chain(self.certificate, self.key)
        context.load_verify_locations(self.trusted)
        return context


def trusting(file: Path | str | None = None, certificates: bytes | None = None) -> ssl.SSLContext:
    """A client's context that trusts the authority which the user named, or else the system's.

    From 3.13, Python refuses an authority that states no key usage, as one from `openssl req -x509` doesn't.
    One that the user named is trusted for that reason alone. Names and dates are still checked.
    """
    context = ssl.create_default_context(cafile=file, cadata=certificates)
    if file or certificates:
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context


def peer_key(transport: asyncio.BaseTransport) -> EllipticCurvePublicKey:
    """The public key in a verified peer's certificate. Only a forged one holds another kind."""
    return _key_in(transport.get_extra_info("ssl_object").getpeercert(binary_form=True))


@lru_cache(maxsize=512)  # A connection's key is asked for more than once.
def _key_in(der: bytes) -> EllipticCurvePublicKey:
    return cast(EllipticCurvePublicKey, x509.load_der_x509_certificate(der).public_key())


def common_name(peer_certificate: dict[str, Any]) -> str:
    """The name that a verified peer's certificate gives it."""
    return _subject(peer_certificate)["commonName"]


def metered_feeder(peer_certificate: dict[str, Any]) -> str | None:
    """The feeder whose meter a verified peer is, or None if it is a farm."""
    return _subject(peer_certificate).get("organizationalUnitName")


def _subject(peer_certificate: dict[str, Any]) -> dict[str, str]:
    return dict(field[0] for field in peer_certificate["subject"])
