"""An authority that the user names is trusted on every Python, even if it states no key usage."""

import ssl
from datetime import UTC, datetime

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from lowmere.runtime.pki.tls import trusting

PEM = serialization.Encoding.PEM


def certificate(name, key, authority_key, extension):
    subject, issuer = (x509.Name.from_rfc4514_string(f"CN={each}") for each in (name, "farm"))
    dates = datetime(2020, 1, 1, tzinfo=UTC), datetime(2120, 1, 1, tzinfo=UTC)
    builder = x509.CertificateBuilder(issuer, subject, key.public_key(), x509.random_serial_number(), *dates)
    return builder.add_extension(extension, False).sign(authority_key, hashes.SHA256()).public_bytes(PEM)


@pytest.fixture
def shake_hands(tmp_path, monkeypatch):
    """Connects to a broker whose authority is home-made, with the defaults of Python 3.13."""

    def strict(create=ssl.create_default_context, **options):
        (context := create(**options)).verify_flags |= ssl.VERIFY_X509_STRICT
        return context

    monkeypatch.setattr(ssl, "create_default_context", strict)
    root, own = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
    (tmp_path / "ca").write_bytes(certificate("farm", root, root, x509.BasicConstraints(True, None)))
    names = x509.SubjectAlternativeName([x509.DNSName("broker.farm")])
    secret = own.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    (tmp_path / "own").write_bytes(certificate("broker.farm", own, root, names) + secret)
    (serving := ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)).load_cert_chain(tmp_path / "own")

    def shake_hands(context, host):
        up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
        client = context.wrap_bio(down, up, server_hostname=host)
        for side in client, serving.wrap_bio(up, down, True):
            with pytest.raises(ssl.SSLWantReadError):
                side.do_handshake()
        client.do_handshake()
        return client.getpeercert()["subjectAltName"]

    return shake_hands


def test_a_named_authority_is_trusted_for_the_right_name_only(shake_hands, tmp_path):
    assert shake_hands(trusting(tmp_path / "ca"), "broker.farm") == (("DNS", "broker.farm"),)
    for context, host in [
        (trusting(tmp_path / "ca"), "other.farm"),
        (trusting(), "broker.farm"),
        (ssl.create_default_context(cafile=tmp_path / "ca"), "broker.farm"),
    ]:
        with pytest.raises(ssl.SSLCertVerificationError):
            shake_hands(context, host)
