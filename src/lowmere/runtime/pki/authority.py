"""A small certificate authority. Keys are P-256, the cheapest handshake that both etcd and OpenSSL offer."""

import hashlib
import ipaddress
import os
from collections.abc import Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.asymmetric.types import PublicKeyTypes
from cryptography.hazmat.primitives.serialization import load_der_public_key
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from lowmere.errors import UserError

REPLICA_AUTHORITY = "Lowmere replica "  # begins the name of each replica's own authority
AUTHORITY_LIFE = timedelta(days=30 * 365)
CERTIFICATE_LIFE = timedelta(days=2 * 365)
CLOCK_SLACK = timedelta(days=1)
SIGNS_CERTIFICATES = x509.KeyUsage(
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    key_cert_sign=True,
    crl_sign=True,
    encipher_only=False,
    decipher_only=False,
)


@dataclass(frozen=True)
class Authority:
    """A certificate authority: its private key and its certificate."""

    key: ec.EllipticCurvePrivateKey
    certificate: x509.Certificate

    @classmethod
    def create(cls, name: str, levels_below: int = 0) -> Self:
        """A new self-signed authority, which may have `levels_below` levels of authorities under it."""
        key = new_key()
        builder = _authority(name, _name(name), key.public_key(), levels_below)
        return cls(key, builder.sign(key, hashes.SHA256()))

    def delegate(self, name: str, key: ec.EllipticCurvePrivateKey) -> "Authority":
        """An intermediate authority. This one must have been created with a level below it."""
        builder = _authority(name, self.certificate.subject, key.public_key()).add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key()), critical=False
        )
        return Authority(key, builder.sign(self.key, hashes.SHA256()))

    @classmethod
    def load(cls, stem: Path) -> Self:
        """The authority in `stem`.key and `stem`.crt."""
        return cls(load_key(Path(f"{stem}.key")), read_certificate(f"{stem}.crt"))

    def save(self, stem: Path) -> None:
        """Writes the authority to `stem`.key and `stem`.crt."""
        write_key(Path(f"{stem}.key"), self.key)
        write_certificate(Path(f"{stem}.crt"), self.certificate)

    def sign(
        self,
        name: str,
        key: ec.EllipticCurvePublicKey,
        hosts: Sequence[str] = (),
        life: timedelta = CERTIFICATE_LIFE,
        meter_of: str | None = None,
        start: datetime | None = None,
    ) -> x509.Certificate:
        """A client certificate. With `hosts` it is a server's too; with `meter_of`, that feeder's meter's."""
        uses = [ExtendedKeyUsageOID.CLIENT_AUTH]
        builder = _builder(_name(name, meter_of), self.certificate.subject, key, life, start).add_extension(
            x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key()), critical=False
        )
        if hosts:
            uses.append(ExtendedKeyUsageOID.SERVER_AUTH)
            builder = builder.add_extension(x509.SubjectAlternativeName(map(_host, hosts)), critical=False)
        builder = builder.add_extension(x509.ExtendedKeyUsage(uses), critical=False)
        return builder.sign(self.key, hashes.SHA256())

    def admit(self, name: str, key: ec.EllipticCurvePublicKey, meter_of: str | None = None) -> bytes:
        """A newcomer's certificate, as PEM. It starts when our own does, in case our clock is ahead."""
        start = self.certificate.not_valid_before_utc
        return certificate_pem(self.sign(name, key, meter_of=meter_of, start=start))

    def renew(self, name: str, key: ec.EllipticCurvePublicKey, meter_of: str | None = None) -> bytes:
        """A client certificate and then our own, as PEM, so that the client can check the signature."""
        return certificate_pem(self.sign(name, key, meter_of=meter_of)) + certificate_pem(self.certificate)

    def issue(self, name: str, stem: Path, hosts: Sequence[str] = (), meter_of: str | None = None) -> None:
        """Write a new key and its certificate to `stem`.key and `stem`.crt."""
        key = new_key()
        write_key(Path(f"{stem}.key"), key)
        write_certificate(Path(f"{stem}.crt"), self.sign(name, key.public_key(), hosts, meter_of=meter_of))


def replica_authority_name(name: str, since: int) -> str:
    """The name of the authority that a replica has had from replica list number `since`."""
    return f"{REPLICA_AUTHORITY}{name} {since}"


def issuer_of(certificate: x509.Certificate) -> str:
    """The name of the authority that signed a certificate."""
    return "".join(str(each.value) for each in certificate.issuer.get_attributes_for_oid(NameOID.COMMON_NAME))


def listed_since(certificate: x509.Certificate) -> int | None:
    """The list number of the keys in a replica's certificate; None if it is from elsewhere."""
    issuer = issuer_of(certificate)
    return int(issuer.rpartition(" ")[2]) if issuer.startswith(REPLICA_AUTHORITY) else None


def trust_anchor(name: str, compressed_key: bytes) -> x509.Certificate:
    """A certificate for a file of trusted authorities, made from an authority's public key alone.

    TLS libraries don't check the signature of a certificate that they are told to trust, so any key signs it.
    Its dates are wide, since this machine's clock may be wrong now and right later.
    """
    key = ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), compressed_key)
    dates = datetime(2000, 1, 1, tzinfo=UTC), datetime(9999, 1, 1, tzinfo=UTC)
    builder = x509.CertificateBuilder(_name(name), _name(name), key, x509.random_serial_number(), *dates)
    return _as_authority(builder, key, 0).sign(new_key(), hashes.SHA256())


def compressed(key: ec.EllipticCurvePublicKey) -> bytes:
    """A public key as a compressed curve point, of 33 bytes."""
    return key.public_bytes(serialization.Encoding.X962, serialization.PublicFormat.CompressedPoint)


def new_key() -> ec.EllipticCurvePrivateKey:
    """A new P-256 private key."""
    return ec.generate_private_key(ec.SECP256R1())


def read_certificate(path: str) -> x509.Certificate:
    """The first certificate in a PEM file."""
    return x509.load_pem_x509_certificate(Path(path).read_bytes())


def write_certificate(path: Path, certificate: x509.Certificate) -> None:
    """Writes a certificate as PEM."""
    path.write_bytes(certificate_pem(certificate))


def certificate_pem(certificate: x509.Certificate) -> bytes:
    """A certificate as PEM."""
    return certificate.public_bytes(serialization.Encoding.PEM)


def public_der(key: PublicKeyTypes) -> bytes:
    """A public key as DER (SubjectPublicKeyInfo)."""
    return key.public_bytes(serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo)


def fingerprint(key: PublicKeyTypes) -> bytes:
    """The SHA-256 of a public key's DER, by which the store and the replica list name it."""
    return hashlib.sha256(public_der(key)).digest()


def load_key(path: Path) -> ec.EllipticCurvePrivateKey:
    """The elliptic-curve private key in a PEM file."""
    key = serialization.load_pem_private_key(path.read_bytes(), None)
    if not isinstance(key, ec.EllipticCurvePrivateKey):
        raise ValueError(f"{path} is not a P-256 key")
    return key


def write_key(path: Path, key: ec.EllipticCurvePrivateKey) -> None:
    """Writes a private key as PEM, for its owner alone to read."""
    write_secret(path, key_pem(key))


def key_pem(key: ec.EllipticCurvePrivateKey) -> bytes:
    """A private key as unencrypted PEM (PKCS #8)."""
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def write_secret(path: Path, secret: bytes) -> None:
    """Writes a new file that only its owner can read, from the moment that it exists."""
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "wb") as file:
        file.write(secret)


def _name(name: str, unit: str | None = None) -> x509.Name:
    units = [] if unit is None else [x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, unit)]
    return x509.Name([*units, x509.NameAttribute(NameOID.COMMON_NAME, name)])


def _host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _as_authority(
    builder: x509.CertificateBuilder, key: ec.EllipticCurvePublicKey, levels_below: int
) -> x509.CertificateBuilder:
    return (
        builder.add_extension(x509.BasicConstraints(ca=True, path_length=levels_below), critical=True)
        .add_extension(SIGNS_CERTIFICATES, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key), critical=False)
    )


def _authority(
    name: str, issuer: x509.Name, key: ec.EllipticCurvePublicKey, levels_below: int = 0
) -> x509.CertificateBuilder:
    return _as_authority(_builder(_name(name), issuer, key, AUTHORITY_LIFE), key, levels_below)


def _builder(
    subject: x509.Name,
    issuer: x509.Name,
    key: ec.EllipticCurvePublicKey,
    life: timedelta,
    start: datetime | None = None,
) -> x509.CertificateBuilder:
    now = datetime.now(UTC)
    return x509.CertificateBuilder(
        issuer, subject, key, x509.random_serial_number(), start or now - CLOCK_SLACK, now + life
    )


def offered_key(der: bytes) -> ec.EllipticCurvePublicKey:
    """The P-256 public key that a joining farm or meter sent as DER. Raises UserError."""
    try:
        key = load_der_public_key(der)
    except (ValueError, UnsupportedAlgorithm):
        key = None
    if not isinstance(key, ec.EllipticCurvePublicKey) or not isinstance(key.curve, ec.SECP256R1):
        raise UserError("`tls_key` must be a P-256 public key, as DER")
    return key
