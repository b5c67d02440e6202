"""Every replica's folder holds the farms' authority, so a revoked one can still sign any certificate."""

import asyncio
import contextlib
from datetime import UTC, datetime, timedelta

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ed25519, rsa
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.x509.oid import ExtensionOID, NameOID
from msgspec.structs import replace

from lowmere.client.connection import dialler
from lowmere.core.protocol.messages import Hello, Rejected, Renew
from lowmere.replica.config import read_replica_config
from lowmere.runtime.pki.authority import Authority, key_pem, new_key, write_certificate

pytestmark = pytest.mark.cluster
REPLICAS, FEEDERS = 3, ["odd", "twin"]


@pytest.fixture(scope="module")
def stolen(coop) -> Authority:
    authority = read_replica_config(coop.configs["r2"]).farm_authority()
    coop.ask("replicas", "list", "--wait", 120)
    coop.ask("replicas", "remove", "r2")
    coop.ask("replicas", "list", "--wait", 120)
    return authority


def forged(coop, authority: Authority, farm, subject: dict, key, host: bytes = b"a"):
    """The farm's config, with a certificate of the thief's making."""
    name = x509.Name([x509.NameAttribute(*each) for each in subject.items()])
    now, issuer = datetime.now(UTC), authority.certificate.subject
    dates = now - timedelta(days=1), now + timedelta(days=1)
    builder = x509.CertificateBuilder(issuer, name, key.public_key(), x509.random_serial_number(), *dates)
    hosts = x509.UnrecognizedExtension(ExtensionOID.SUBJECT_ALTERNATIVE_NAME, b"\x30\x03\x82\x01" + host)
    builder = builder.add_extension(hosts, critical=not subject)
    write_certificate(certificate := coop.folder / "forged.crt", builder.sign(authority.key, SHA256()))
    (key_file := coop.folder / "forged.key").write_bytes(key_pem(key))
    return replace(farm, tls=replace(farm.tls, certificate=str(certificate), key=str(key_file)))


async def test_a_certificate_that_cant_be_read_costs_no_farm_its_connection(coop, stolen):
    farm = coop.join("odd-1")
    oddities = (
        ({NameOID.COMMON_NAME: "odd-2"}, b"\xff"),
        ({NameOID.ORGANIZATIONAL_UNIT_NAME: "odd"}, b"a"),
        ({}, b"a"),
    )
    async with coop.running(farm) as controller:
        owner = controller.link.owner
        for subject, host in oddities:
            dial = dialler(forged(coop, stolen, farm, subject, new_key(), host).tls.client())
            async with dialler(farm.tls.client())(owner) as bystander:
                with contextlib.suppress(OSError):
                    async with asyncio.timeout(30), dial(owner):
                        pytest.fail("it was let in")
                await bystander.send(Renew(farm.identity().card))
                assert (await bystander.receive()).certificate


async def test_a_certificate_in_a_farms_name_opens_nothing(coop, stolen):
    farm = coop.join("twin-1")
    card, subject = farm.identity().card, {NameOID.COMMON_NAME: "twin-1"}
    for key in new_key(), rsa.generate_private_key(65537, 2048), ed25519.Ed25519PrivateKey.generate():
        for first in Hello(card, True), Renew(card):
            assert isinstance(await coop.greeting(forged(coop, stolen, farm, subject, key), first), Rejected)
    assert await coop.admits(farm)
